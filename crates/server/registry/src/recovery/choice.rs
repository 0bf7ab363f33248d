//! Chooses the state that an era begins from: the replica's own or a backup, or an origin's copy if that
//! reaches further.

use std::io;
use std::path::Path;

use ridgeline_proof::{Branch, Hash, Label, Member, PublicKey, Role, SignedSeating, era};
use ridgeline_witness::Proof;

use super::cores::Cores;
use super::origins::Origins;
use super::replay::replay;
use super::verdict::Findings;
use crate::copies::{Digest, Heard, Milestone, Position, keepers};
use crate::state::{Ledger, State};

/// The folder in which a copy is replayed, inside the replica's.
pub(super) const REPLAYED: &str = "replayed";

/// A state, and the files that have its names.
pub(super) struct Candidate {
    pub(super) state: State,
    pub(super) ledger: Ledger,
    /// The hashes of the log from this entry on, which may never have been committed.
    pub(super) unsure: (u64, Vec<Hash>),
    /// The origin that it is from.
    pub(super) origin: Option<Label>,
}

impl Candidate {
    pub(super) fn committed(state: State, ledger: Ledger) -> Self {
        Self { unsure: (ledger.sequence() + 1, Vec::new()), state, ledger, origin: None }
    }

    fn position(&self) -> Position {
        let rank = self.ledger.seats().in_force.as_ref().map(|it| it.rank()).unwrap_or_default();
        Position { rank, era: self.ledger.era, sequence: self.ledger.sequence() }
    }

    /// Whether it has all of the log up to `end`, or belongs to a later era.
    fn includes(&self, end: &Milestone) -> bool {
        let (first, hashes) = &self.unsure;
        let is_unsure = end.position().era == self.ledger.era && end.sequence() >= *first;
        if !is_unsure {
            return self.position() >= end.position();
        }
        let own = hashes.get((end.sequence() - first) as usize);
        own.is_some_and(|own| match end.digest() {
            Digest::Log(hash) => hash == *own,
            Digest::State(hash) => self.state.fingerprint_at(end.sequence()) == Some(hash),
        })
    }
}

/// The end of the furthest copy that an origin has shown.
fn furthest<'a>(origins: &'a Origins) -> Option<&'a Milestone> {
    origins.answers().filter_map(|(_, it)| it.end.as_ref()).max_by_key(|end| end.position())
}

/// Whether `ledger` is from a recovery that never came into force, and may lack some of the log up to `end`.
fn is_stillborn(ledger: &Ledger, origins: &Origins, end: &Milestone) -> bool {
    let has_all =
        |branch: Branch| branch.era == end.position().era && branch.sequence >= end.sequence();
    ledger.era > end.position().era
        && !ledger.holds_back_delivery()
        && unfollowed_branch(ledger, origins).is_some_and(|branch| !has_all(branch))
}

/// What the era of `ledger` began from, unless the origins have followed that era. One origin's unsigned word is not enough.
fn unfollowed_branch(ledger: &Ledger, origins: &Origins) -> Option<Branch> {
    let words = origins.answers().filter_map(|(_, it)| it.heard).filter(|it| it.era >= ledger.era);
    let is_followed = furthest(origins).is_some_and(|end| end.position().era >= ledger.era)
        || words.count() >= origins.all().count().clamp(1, 2);
    Some(ledger.seats().in_force.as_ref()?.era?.branch).filter(|_| !is_followed)
}

/// Replays the furthest copy in `data_dir`, unless `own` has all of it.
pub(super) fn further_than(
    own: Option<&Candidate>,
    origins: &Origins,
    data_dir: &Path,
    anchor: &PublicKey,
) -> io::Result<Option<Candidate>> {
    let Some(end) = furthest(origins) else { return Ok(None) };
    if own.is_some_and(|own| era::are_rivals(own.ledger.era, end.position().era)) {
        return Err(io::Error::other(
            "the origins hold the log of a registry that was founded at another time. To put this \
             state in its place, add --rewind",
        ));
    }
    if own.is_some_and(|own| is_stillborn(&own.ledger, origins, end)) {
        return Err(io::Error::other(
            "this state is of an era that no origin has followed, and the registry may have gone on \
             in the one before. To replay that, run `registry recover --force` with an empty data \
             folder. To keep this state, add --rewind",
        ));
    }
    if own.is_some_and(|own| own.includes(end)) {
        return Ok(None);
    }
    let reaches_it = |it: &Milestone| it.position() == end.position();
    let mut failures = Vec::new();
    for (origin, _) in origins.answers().filter(|(_, it)| it.end.as_ref().is_some_and(reaches_it)) {
        tracing::info!("replaying the copy of {}, up to entry {}", origin.id, end.sequence());
        let folder = data_dir.join(REPLAYED);
        let fetched = origins.fetch(origin, data_dir);
        match fetched.and_then(|copy| replay(copy, end.position(), &folder, anchor)) {
            Ok(state) => {
                let ledger = Ledger::clone(&state.ledger());
                let origin = Some(origin.id.clone());
                return Ok(Some(Candidate { origin, ..Candidate::committed(state, ledger) }));
            }
            Err(error) => failures.push(format!("{} ({error})", origin.id)),
        }
    }
    Err(io::Error::other(format!(
        "the furthest copy of the log cannot be replayed: {}. To do without one, add `--without ID`",
        failures.join(", ")
    )))
}

fn latest_seating<'a>(ledger: &'a Ledger, origins: &'a Origins) -> Option<&'a SignedSeating> {
    let seatings = origins.answers().filter_map(|(_, it)| it.seating.as_ref());
    seatings.chain(&ledger.seats().in_force).max_by_key(|it| it.rank())
}

fn whole_copies(origins: &Origins) -> Vec<PublicKey> {
    let with_copy = origins.answers().filter(|(_, it)| it.is_whole && it.end.is_some());
    with_copy.map(|(origin, _)| origin.key).collect()
}

/// How well the copies that were shown prove that the furthest has every acknowledged change.
pub(super) fn proof(ledger: &Ledger, origins: &Origins) -> Proof {
    let Some(end) = furthest(origins) else { return Proof::Lacking };
    let under = |seating| Proof::of(&whole_copies(origins), seating, end.position().rank);
    let seatings = latest_seating(ledger, origins).into_iter().chain([end.seating()]);
    seatings.map(|seating| under(seating)).min().unwrap_or_default()
}

/// What the answers say of `ledger`, which has all of the furthest copy unless it is a rewind.
pub(super) fn findings(
    ledger: &Ledger,
    origins: &Origins,
    cores: &Cores,
    passed_over: &[Label],
) -> Findings {
    let latest = latest_seating(ledger, origins);
    let with_copy = whole_copies(origins);
    let mut needed: Vec<&Member> = keepers(ledger).collect();
    if needed.is_empty() {
        needed.extend(ledger.tables.serving_as(Role::Origin));
    }
    let witnesses = latest.iter().flat_map(|it| &it.origins).map(|origin| &origin.seat.id);
    let mut needed = Vec::from_iter(needed.iter().map(|origin| &origin.id).chain(witnesses));
    needed.sort();
    needed.dedup();
    // One that may have forgotten what it has witnessed cannot stand in for a whole copy, if others have those.
    let needs_a_copy = !with_copy.is_empty() && latest.is_some_and(|it| !it.origins.is_empty());
    let why_missing = |id: &Label| match origins.all().find(|it| it.id == *id).map(|it| &it.answer)
    {
        None => Some("it has no publish port".to_owned()),
        Some(Err(why)) => Some(why.clone()),
        Some(Ok(told)) if told.is_whole && told.end.is_some() => None,
        Some(Ok(told)) if told.heard.is_some() && (told.counts || !needs_a_copy) => None,
        Some(Ok(told)) if told.end.is_some() => Some("its copy of the log is not whole".to_owned()),
        Some(Ok(_)) => Some("it has no copy of the log".to_owned()),
    };
    let missing = needed.iter().filter(|id| !passed_over.contains(id));
    let missing = missing.filter_map(|id| Some(((*id).clone(), why_missing(id)?))).collect();

    let heard = || origins.answers().filter_map(|(_, it)| it.heard);
    let branch = unfollowed_branch(ledger, origins);
    let is_ahead = |heard: Heard| match branch.filter(|branch| branch.era == heard.era) {
        _ if heard.era == ledger.era => {
            heard.sequence > ledger.sequence() || heard.catalogue_size > ledger.catalogue.size
        }
        Some(branch) => heard.sequence > branch.sequence,
        None => !era::replaces(ledger.era, heard.era),
    };
    let of_origins = origins.answers().map(|(origin, it)| (&origin.id, it.heard));
    let of_cores = cores.iter().map(|(id, it)| (id, it.as_ref().and_then(|it| it.heard)));
    let ahead = of_origins.chain(of_cores).filter(|(_, heard)| heard.is_some_and(is_ahead));
    let silent =
        cores.iter().filter(|(_, answer)| answer.as_ref().is_none_or(|it| it.heard.is_none()));
    Findings {
        wants_rewind: false,
        proof: proof(ledger, origins),
        has_a_copy: furthest(origins).is_some(),
        missing,
        has_no_word: !needed.is_empty() && with_copy.is_empty() && heard().next().is_none(),
        ahead: ahead.map(|(id, _)| id.clone()).collect(),
        silent_cores: silent.map(|(id, _)| id.clone()).collect(),
    }
}
