//! What a node knows of the registry, and for how long it may act on it.

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::HashMap;
use ridgeline_proof::catalogue::{Head, Signers};
use ridgeline_proof::limits::LEASE;
use ridgeline_proof::{
    Branch, Bulletin, Confirmed, GrantedKey, KeyId, Mirrors, PublicKey, Role, Seats, SignedSeating,
    Tables, Time, era, lab,
};
use ridgeline_wire::Refusal;
use ridgeline_witness::State;
use serde::{Deserialize, Serialize};

use crate::Failure;

/// The registry's state as a bulletin gave it.
#[derive(Clone, Debug)]
pub struct View {
    /// Exactly the tables that the bulletin describes.
    pub tables: Tables,
    /// The bulletin.
    pub bulletin: Bulletin,
    /// The catalogue of the latest round, which has every acknowledged entry. The bulletin's may be
    /// longer, and if the registry has died, nobody may have the rest.
    pub acknowledged: Head,
    /// It reflects everything that was acknowledged before this time, which is on the clock of
    /// [`Time::counting_pauses`].
    pub drawn: Time,
    /// The seats that certified it. `None` in an overlay that has yet to switch to seats.
    pub seating: Option<SignedSeating>,
}

impl View {
    /// The state of one round. `tables` must be those of its bulletin.
    pub(crate) fn of(confirmed: &Confirmed, tables: Tables) -> Self {
        let bulletin = *confirmed.bulletin();
        let seating = confirmed.seating().cloned();
        Self {
            tables,
            bulletin,
            acknowledged: bulletin.catalogue,
            drawn: confirmed.drawn(),
            seating,
        }
    }

    /// Whether origins can give a lease without the replicas. They may then lack the last changes that
    /// this node has seen, if those were never acknowledged.
    pub(crate) fn may_be_behind(&self) -> bool {
        self.seating.as_ref().is_some_and(|seating| !seating.origins.is_empty())
    }

    fn continues(&self, earlier: &Self) -> bool {
        self.bulletin.era == earlier.bulletin.era
            && self.bulletin.sequence >= earlier.bulletin.sequence
            && self.bulletin.catalogue.size >= earlier.bulletin.catalogue.size
    }

    /// Whether a compaction or a list of withdrawals with these signers counts.
    pub(crate) fn believes(&self, signers: &Signers) -> bool {
        self.tables.admits(&signers.issuer) && signers.suffice(self.seating.as_deref())
    }

    /// The state that this era began from, on the root key's word. `None` if no restore or recovery
    /// under seats began it.
    pub fn branch(&self) -> Option<Branch> {
        Some(self.seating.as_ref()?.era?.branch)
    }
}

/// How far the registry is known to have got. A node keeps this across restarts, and follows no
/// other founding, no earlier era, and no registry that has lost part of this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// The era.
    pub era: u64,
    /// The last entry of the log.
    pub sequence: u64,
    /// The size of the catalogue.
    pub catalogue_size: u64,
    /// How many were ever admitted, or 0 if that is not known.
    pub(crate) replicas: usize,
}

impl Mark {
    pub(crate) fn of(bulletin: &Bulletin, tables: &Tables) -> Self {
        let Bulletin { era, sequence, catalogue, .. } = *bulletin;
        let replicas = tables.members.rows().filter(|it| it.role == Role::Registry).count();
        Self { era, sequence, catalogue_size: catalogue.size, replicas }
    }

    /// Whether `next` is at least as far on, or why it is not the registry's.
    fn is_reached_by(self, next: Self) -> Result<bool, Failure> {
        if next.era == self.era {
            // A replica may run alone from a disk that predates the others. However far it gets, it
            // never beats them, and they always beat it.
            let has_grown = self.replicas == 1 && next.replicas > 1;
            Ok(has_grown
                || next.sequence >= self.sequence
                    && next.catalogue_size >= self.catalogue_size
                    && next.replicas >= self.replicas)
        } else if era::replaces(next.era, self.era) {
            Ok(true)
        } else if era::are_rivals(next.era, self.era) {
            Err(Failure::OtherFounding)
        } else {
            Err(Failure::FormerRegistry)
        }
    }
}

/// Which keys may be used, and until when. A snapshot that the send path reads without a lock.
#[derive(Clone, Debug, Default)]
pub struct Permits {
    until: Time,
    /// `None` for a revoked key.
    keys: Arc<HashMap<KeyId, Option<GrantedKey>>>,
    /// For each key that has just been revoked, the end of the last lease under which it was valid.
    last_leases: Arc<HashMap<KeyId, Time>>,
    mirrors: Mirrors,
}

impl Permits {
    /// Whether the lease holds.
    pub fn leased(&self, now: Time) -> bool {
        now < self.until
    }

    /// The key, if the lease holds and the key is valid. One that is not known yet is
    /// [`Refusal::Busy`]: the next round may bring it.
    pub fn granted(&self, now: Time, key: KeyId) -> Result<&GrantedKey, Refusal> {
        match self.keys.get(&key) {
            Some(None) => Err(Refusal::Revoked),
            _ if !self.leased(now) => Err(Refusal::Unavailable),
            Some(Some(granted)) => Ok(granted),
            None => Err(Refusal::Busy),
        }
    }

    /// The mirrors in force. Like the keys, they hold only while the lease does.
    pub fn mirrors(&self) -> &Mirrors {
        &self.mirrors
    }

    /// Whether a node that had not heard of this key's revocation would still be using it.
    pub fn was_lately_valid(&self, now: Time, key: KeyId) -> bool {
        self.last_leases.get(&key).is_some_and(|until| now < *until)
    }
}

/// Turns confirmed bulletins into [`Permits`].
///
/// A revoked key is refused at once, but the lease is not extended until the owner reports the key
/// [`Lease::purged`]. So a node that cannot purge stops serving, and none serves before it purges.
#[derive(Clone, Debug)]
pub struct Lease {
    /// What the node knew of the replicas before this start, if it has no seats.
    pub(crate) stored_replicas: Tables,
    anchor: PublicKey,
    mark: Option<Mark>,
    /// When `mark` was first heard of.
    marked: Time,
    view: Option<Arc<View>>,
    /// Only an origin hears of one that is offered.
    pub(crate) seats: Seats,
    revoked: BTreeSet<KeyId>,
    unpurged: BTreeSet<KeyId>,
    permits: Permits,
}

impl Lease {
    /// No lease, and what an earlier run knew: the registry's mark and the revoked keys.
    pub fn new(anchor: PublicKey, mark: Option<Mark>, revoked: BTreeSet<KeyId>) -> Self {
        let keys = Arc::new(revoked.iter().map(|&key| (key, None)).collect());
        let (permits, unpurged) = (Permits { keys, ..Permits::default() }, revoked.clone());
        Self {
            anchor,
            mark,
            marked: Time::ZERO,
            view: None,
            seats: Seats::default(),
            stored_replicas: Tables::default(),
            revoked,
            unpurged,
            permits,
        }
    }

    /// The operator's public key.
    pub fn anchor(&self) -> &PublicKey {
        &self.anchor
    }

    /// The newest state known.
    pub fn view(&self) -> Option<&Arc<View>> {
        self.view.as_ref()
    }

    /// How far the registry is known to have got. `None` until a node first hears of it.
    pub fn mark(&self) -> Option<Mark> {
        self.mark
    }

    /// What may be sent.
    pub fn permits(&self) -> &Permits {
        &self.permits
    }

    /// Every key ever known to be revoked, even if a restored registry has forgotten it.
    pub fn revoked(&self) -> &BTreeSet<KeyId> {
        &self.revoked
    }

    /// Revoked keys whose content the owner has yet to purge.
    pub fn unpurged(&self) -> &BTreeSet<KeyId> {
        &self.unpurged
    }

    /// Reports that nothing is cached under these keys any more.
    pub fn purged(&mut self, keys: &[KeyId]) {
        for key in keys {
            self.unpurged.remove(key);
        }
        self.extend();
    }

    /// Takes no bulletin from now on that is not certified under this seating or a later one. The
    /// caller must have checked its signature, and know that it has been in force.
    pub fn require(&mut self, seating: &SignedSeating) {
        seating.replace_earlier(&mut self.seats.in_force);
        self.seats.offered.take_if(|offered| !offered.is_later_than(Some(seating)));
    }

    /// Whether a bulletin has all that is known, or why it is not the registry's. `tables` must be
    /// its own.
    pub(crate) fn judge(&self, confirmed: &Confirmed, tables: &Tables) -> Result<bool, Failure> {
        let next = Mark::of(confirmed.bulletin(), tables);
        if era::is_planted_away() {
            return Ok(true);
        }
        let Some(mark) = self.mark else { return self.check_signers(confirmed).map(|()| true) };
        let has_all = mark.is_reached_by(next)?;
        self.check_signers(confirmed)?;
        if next.era != mark.era && confirmed.seating().is_none() {
            return Err(Failure::Uncertified);
        }
        Ok(has_all)
    }

    fn check_signers(&self, confirmed: &Confirmed) -> Result<(), Failure> {
        let known = self.view.as_ref().map_or(&self.stored_replicas, |view| &view.tables);
        match (confirmed.seating(), confirmed.meets(self.seats.in_force.as_ref())) {
            (Some(_), true) => Ok(()),
            (Some(_), false) => Err(Failure::FormerSeats),
            (None, false) => Err(Failure::Uncertified),
            (None, true) if known.admits(confirmed.replica()) => Ok(()),
            (None, true) => Err(Failure::FormerReplica),
        }
    }

    /// Takes a finished round. `tables` must be those of its bulletin.
    pub(crate) fn install(
        &mut self,
        now: Time,
        confirmed: &Confirmed,
        tables: &Tables,
    ) -> Result<(), Failure> {
        let (bulletin, drawn) = (*confirmed.bulletin(), confirmed.drawn());
        debug_assert_eq!(tables.head(), bulletin.tables);
        let is_latest = self.judge(confirmed, tables)?;
        let in_era = self.view.as_deref().filter(|view| view.bulletin.era == bulletin.era);
        // A local bulletin rests on a replica's clock. It may bring news, but never time.
        let drawn = match in_era {
            _ if !confirmed.is_local() => drawn,
            Some(view) if is_latest => view.drawn,
            _ => return Ok(()),
        };
        let news = View { drawn, ..View::of(confirmed, tables.clone()) };
        let is_earlier = |mark: Mark| {
            bulletin.sequence < mark.sequence && bulletin.catalogue.size <= mark.catalogue_size
                || in_era.is_none() && bulletin.catalogue.size < mark.catalogue_size
        };
        let is_merely_behind = news.may_be_behind() && self.mark.is_some_and(is_earlier);
        let mut next = match in_era {
            _ if is_latest => news,
            Some(view) if news.may_be_behind() && news.continues(view) => news,
            // Overlapping rounds can end in any order.
            Some(view) if drawn <= self.marked || is_merely_behind => view.clone(),
            None if is_merely_behind => news,
            _ => return Err(Failure::WentBack),
        };
        // The later state is as fresh as the later nonce.
        next.drawn = in_era.map_or(drawn, |view| drawn.max(view.drawn));
        next.acknowledged = match in_era {
            Some(view) if drawn <= view.drawn => view.acknowledged,
            _ => bulletin.catalogue,
        };
        let mut unlogged = Vec::new();
        for key in confirmed.revoked_keys().collect::<BTreeSet<_>>() {
            // A known one is checked too, since players are given the same proof.
            if let Some(row) = tables.keys.get(&key).filter(|row| !row.is_revoked()) {
                confirmed.complete(row.clone(), &self.anchor).or(Err(Failure::BadBulletin))?;
                unlogged.push(key);
            }
        }
        if let Some(seating) = confirmed.seating() {
            self.require(seating);
        }
        self.move_to(now, next, &unlogged);
        Ok(())
    }

    /// Takes a later state that seats have endorsed. It brings news, but never time. Returns whether it was any.
    pub(crate) fn hear(&mut self, now: Time, State { head, tables }: State) -> bool {
        let Some(view) = self.view.as_deref() else { return false };
        let next = View { tables, bulletin: head.bulletin, ..view.clone() };
        let is_news = view.seating.as_ref() == Some(head.seating())
            && next.bulletin.sequence > view.bulletin.sequence
            && next.continues(view);
        if is_news {
            self.move_to(now, next, &[]);
        }
        is_news
    }

    /// `unlogged` are keys that are proved to be revoked, though the tables do not say so.
    fn move_to(&mut self, now: Time, next: View, unlogged: &[KeyId]) {
        let mark = Mark::of(&next.bulletin, &next.tables);
        let is_behind = self.mark.is_some_and(|known| known.is_reached_by(mark) == Ok(false));
        if Some(mark) != self.mark && (!is_behind || era::is_planted_away()) {
            self.mark = Some(mark);
            self.marked = now;
        }
        let before = self.view.as_ref().map(|view| view.bulletin.tables);
        if before.is_none_or(|before| before.keys != next.bulletin.tables.keys)
            || unlogged.iter().any(|key| !self.revoked.contains(key))
        {
            self.read_keys(now, &next.tables, unlogged);
        }
        self.view = Some(Arc::new(next));
        self.extend();
    }

    fn read_keys(&mut self, now: Time, tables: &Tables, unlogged: &[KeyId]) {
        let last_leases = Arc::make_mut(&mut self.permits.last_leases);
        last_leases.retain(|_, until| now < *until);
        // These are kept for good, so a stolen replica must not be able to make one up.
        for row in tables.keys.rows() {
            let is_proved =
                || unlogged.contains(&row.id) || row.proved_revocation(&self.anchor).is_some();
            if !self.revoked.contains(&row.id) && is_proved() {
                self.revoked.insert(row.id);
                self.unpurged.insert(row.id);
                last_leases.insert(row.id, self.permits.until);
            }
        }
        let live =
            tables.keys.rows().filter(|row| !row.is_revoked() && !self.revoked.contains(&row.id));
        let live = live.filter_map(|row| {
            let checked = self.permits.keys.get(&row.id).cloned().flatten();
            Some((row.id, Some(checked.or_else(|| row.open(&self.anchor).ok())?)))
        });
        let revoked = self.revoked.iter().map(|&key| (key, None));
        self.permits.keys = Arc::new(live.chain(revoked).collect());
        self.permits.mirrors = Mirrors::of(tables, &self.anchor);
    }

    fn extend(&mut self) {
        if let Some(view) = self.view.as_ref().filter(|_| self.unpurged.is_empty()) {
            let never = lab::planted("lease-never-lapses").then_some(Time::from_nanos(u64::MAX));
            self.permits.until = never.unwrap_or(view.drawn + LEASE);
        }
    }
}
