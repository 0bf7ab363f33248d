//! Claims, which keep a publish of many commits from being refused halfway.
//!
//! Before its first commit, such a publish claims the folder that its names are in, and its share
//! of the quota. It then checks its names once more. From there on no rival can take a name or the
//! room, so only a revocation or an abort can stop it.

use std::sync::Arc;

use ridgeline_proof::catalogue::Act;
use ridgeline_proof::{Hash, Label, Name, UploadId};
use ridgeline_registry_client::limits::FOLDER_KEY_SHARE;
use ridgeline_registry_client::{Balance, Refusal, UploadClaim, Usage};
use serde::{Deserialize, Serialize};

use super::{Draft, Failure};
use crate::limits::{CLAIM_IDLE_SECONDS, CLAIMS_PER_PUBLISHER_MAX};
use crate::state::Ledger;

/// What is left of a claim.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::state) struct Reservation {
    publisher: Label,
    claim: UploadClaim,
    /// The claim, or its latest commit.
    last: Act,
}

impl Ledger {
    /// The lengths that a publisher's claims have reserved, lapsed or not.
    pub(crate) fn claimed_bytes(&self, publisher: &Label) -> u64 {
        let own = self.claims.values().filter(|reservation| reservation.publisher == *publisher);
        own.map(|reservation| reservation.claim.added.bytes).fold(0, u64::saturating_add)
    }
}

impl Draft<'_> {
    pub(super) fn claim(
        &mut self,
        publisher: Label,
        claim: UploadClaim,
        lengths_max: Option<u64>,
    ) -> Result<(), Failure> {
        if self.ledger.is_binding(claim.upload) {
            return Err(Refusal::Claimed(claim.folder).into());
        }
        let others = self.claims().filter(|it| it.claim.upload != claim.upload);
        let standing = others.map(|it| (it.claim.upload, it.clone())).collect();
        self.ledger.claims = Arc::new(standing);
        self.end_unclaimed_stagings();
        let own = || self.claims().filter(|it| it.publisher == publisher);
        // A rerun, or a second machine with the same build, is no rival.
        let is_rival =
            |it: &&UploadClaim| it.content != claim.content && overlap(&it.folder, &claim.folder);
        let rival = own().map(|it| &it.claim).find(is_rival);
        let share = if self.is_folder_key() { FOLDER_KEY_SHARE as usize } else { 1 };
        let last = CLAIMS_PER_PUBLISHER_MAX / share - 1;
        let in_the_way = rival.or(own().nth(last).map(|it| &it.claim));
        if let Some(other) = in_the_way {
            return Err(Refusal::Claimed(other.folder.clone()).into());
        }
        // Only a folder key's word says that two of its claims are of the same content.
        let shared = (!self.is_folder_key()).then_some(claim.content);
        let mut balance = self.with_claims(&publisher, self.ledger.balance(&publisher), shared);
        balance.history_bytes = balance.history_bytes.saturating_add(claim.history_bytes);
        let quota = self.quota(&publisher)?;
        balance.check_history(&quota)?;
        balance.check_room(&quota, claim.added)?;
        if let Some(lengths_max) = lengths_max.filter(|_| claim.added.bytes > 0) {
            balance.live = balance.live + claim.added;
            balance.check_lengths(&quota, lengths_max)?;
        }
        let reservation = Reservation { publisher, claim, last: self.by };
        Arc::make_mut(&mut self.ledger.claims).insert(reservation.claim.upload, reservation);
        Ok(())
    }

    /// Keeps this key's claim from lapsing. Gives its folder, and whether it had lapsed already.
    pub(super) fn renew_claim(&mut self, upload: UploadId) -> Option<(String, bool)> {
        let has_lapsed = self.claims().all(|it| it.claim.upload != upload);
        let own = Arc::make_mut(&mut self.ledger.claims).get_mut(&upload);
        let own = own.filter(|own| own.last.key == self.by.key)?;
        own.last = self.by;
        Some((own.claim.folder.clone(), has_lapsed))
    }

    /// Refuses a new name in a claimed folder, or a new channel above one, to any upload but those
    /// that have claimed it.
    pub(super) fn check_unclaimed(&self, name: &Name, by: Option<UploadId>) -> Result<(), Refusal> {
        let is_hit = |it: &&Reservation| match by {
            Some(_) => name.is_within(&it.claim.folder),
            None => overlap(&it.claim.folder, name.as_str()),
        };
        let hits: Vec<_> = self.claims().filter(is_hit).map(|it| &it.claim).collect();
        match hits.first() {
            Some(claim) if hits.iter().all(|it| Some(it.upload) != by) => {
                Err(Refusal::Claimed(claim.folder.clone()))
            }
            _ => Ok(()),
        }
    }

    /// Takes a commit out of its upload's claim. False if there is no claim that covers it.
    pub(super) fn draw_on_claim(
        &mut self,
        upload: UploadId,
        publisher: &Label,
        (names, added): (u64, Usage),
        history_bytes: u64,
    ) -> bool {
        let is_ours = |it: &&Reservation| it.claim.upload == upload && it.publisher == *publisher;
        let Some(mut left) = self.claims().find(is_ours).cloned() else { return false };
        let UploadClaim { content, .. } = left.claim;
        let covers = added.fits(left.claim.added) && history_bytes <= left.claim.history_bytes;
        let claims = Arc::make_mut(&mut self.ledger.claims);
        if covers && names < left.claim.names {
            left.claim.names -= names;
            left.claim.added = left.claim.added - added;
            left.claim.history_bytes -= history_bytes;
            claims.insert(upload, Reservation { last: self.by, ..left });
        } else {
            claims.retain(|_, it| (&it.publisher, it.claim.content) != (publisher, content));
        }
        covers
    }

    /// The balance as it will be when the claims, but for those of `content`, are used up.
    pub(super) fn with_claims(
        &self,
        publisher: &Label,
        mut balance: Balance,
        content: Option<Hash>,
    ) -> Balance {
        let own = self.claims().filter(|it| it.publisher == *publisher);
        for Reservation { claim, .. } in own.filter(|it| Some(it.claim.content) != content) {
            balance.live = balance.live + claim.added;
            balance.history_bytes = balance.history_bytes.saturating_add(claim.history_bytes);
        }
        balance
    }

    /// A claim lapses when its publisher has died. The leader's clock tells: if that is wrong, the
    /// commits are still checked one by one.
    fn claims(&self) -> impl Iterator<Item = &Reservation> {
        self.ledger.claims.values().filter(|Reservation { last, claim, .. }| {
            (last.unix_seconds.abs_diff(self.by.unix_seconds) <= CLAIM_IDLE_SECONDS
                || self.ledger.is_binding(claim.upload))
                && last.key.is_some_and(|key| !self.ledger.tables.is_revoked(key))
        })
    }
}

pub(super) fn overlap(one: &str, other: &str) -> bool {
    let (one, other) = (format!("{one}/"), format!("{other}/"));
    one.starts_with(&other) || other.starts_with(&one)
}
