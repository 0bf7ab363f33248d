//! What the writes in a history allow, indexed for the rules.
//!
//! A write that was not acknowledged may take effect at any later time or never, so it permits
//! answers and requires none.

use std::collections::BTreeMap;
use std::ops::Range;

use ridgeline_proof::limits::{CHANNEL_WINDOW, REVOCATION_WINDOW};
use ridgeline_proof::{Hash, KeyId, Label, Name};

use crate::content::Content;
use crate::history::{Ending, Event, Install, Micros, Player, Read, What, micros};

/// Later than every event.
pub const NEVER: Micros = Micros::MAX;

/// When a write was first tried, and when it was first acknowledged, or [`NEVER`].
#[derive(Clone, Copy, Debug)]
pub struct Write {
    pub tried: Micros,
    pub acked: Micros,
}

impl Write {
    const NONE: Self = Self { tried: NEVER, acked: NEVER };

    fn of(event: &Event, acked: bool) -> Self {
        Self { tried: event.start, acked: if acked { event.end } else { NEVER } }
    }

    fn merge(&mut self, other: Self) {
        *self = Self { tried: self.tried.min(other.tried), acked: self.acked.min(other.acked) };
    }
}

/// One try at publishing a name.
#[derive(Clone, Copy, Debug)]
pub struct Attempt {
    pub write: Write,
    pub content: Content,
    pub key: KeyId,
    pub by_thief: bool,
}

#[derive(Debug, Default)]
pub struct Facts {
    pub names: BTreeMap<Name, Vec<Attempt>>,
    /// Each release with its fingerprint.
    pub releases: BTreeMap<Name, (Hash, Write)>,
    pub healed: Option<Micros>,
    seeds: BTreeMap<u64, Name>,
    revocations: BTreeMap<KeyId, Write>,
    successors: BTreeMap<KeyId, (KeyId, Write)>,
    moves: BTreeMap<Name, Vec<(Name, Write)>>,
    retires: BTreeMap<Name, Write>,
    /// For how long a retire that was logged could reach only some edges.
    split_retires: BTreeMap<Name, Range<Micros>>,
    /// The start of the last download or install of each name that honest edges completed.
    served: BTreeMap<Name, Micros>,
    absences: Vec<(Label, Range<Micros>)>,
    /// Each mirror's orders, with their folders.
    mirrors: BTreeMap<Label, Vec<(Vec<String>, Write)>>,
    /// Each paid folder, and since when.
    sales: Vec<(String, Micros)>,
}

impl Facts {
    pub fn gather(events: &[Event]) -> Self {
        let mut facts = Self::default();
        events.iter().for_each(|event| facts.add(event));
        facts
    }

    fn add(&mut self, event: &Event) {
        let write = |acked| Write::of(event, acked);
        match event.what.clone() {
            What::Publish { name, content, key, by_thief, acked } => {
                self.seeds.insert(content.seed, name.clone());
                let attempt = Attempt { write: write(acked), content, key, by_thief };
                self.names.entry(name).or_default().push(attempt);
            }
            What::Revoke { key, acked } => {
                self.revocations.entry(key).or_insert(Write::NONE).merge(write(acked));
            }
            What::Resign { old, new, acked } => {
                self.successors.entry(old).or_insert((new, Write::NONE)).1.merge(write(acked));
            }
            What::Move { channel, release, acked } => {
                self.moves.entry(channel).or_default().push((release, write(acked)));
            }
            What::Ship { release, fingerprint, acked } => {
                self.releases
                    .entry(release)
                    .or_insert((fingerprint, Write::NONE))
                    .1
                    .merge(write(acked));
            }
            What::Retire { release, acked } => {
                self.retires.entry(release).or_insert(Write::NONE).merge(write(acked));
            }
            What::SplitRetire { name } => {
                self.split_retires.insert(name, event.start..event.end);
            }
            What::Read(Read { name, player, ending: Ok(()), .. }) if player != Player::Exposed => {
                self.serve(name, event.start);
            }
            What::Install(Install { is_exposed: false, ending: Ending::Ok(release), .. }) => {
                self.serve(release, event.start);
            }
            What::MirrorOrder { mirror, folders, acked } => {
                self.mirrors.entry(mirror).or_default().push((folders, write(acked)));
            }
            What::Sale { folder } => self.sales.push((folder, event.end)),
            What::Absent { node } => self.absences.push((node, event.start..event.end)),
            What::Healed => self.healed = Some(event.end),
            _ => {}
        }
    }

    fn serve(&mut self, name: Name, start: Micros) {
        let last = self.served.entry(name).or_default();
        *last = start.max(*last);
    }

    pub fn attempts(&self, name: &Name) -> &[Attempt] {
        self.names.get(name).map_or(&[], Vec::as_slice)
    }

    pub fn name_of(&self, seed: u64) -> Option<&Name> {
        self.seeds.get(&seed)
    }

    /// When `name` was first acknowledged.
    pub fn acked(&self, name: &Name) -> Micros {
        self.attempts(name).iter().map(|attempt| attempt.write.acked).min().unwrap_or(NEVER)
    }

    fn revocation(&self, key: &KeyId) -> Write {
        self.revocations.get(key).copied().unwrap_or(Write::NONE)
    }

    /// From when nobody may use `key`.
    pub fn deadline(&self, key: &KeyId) -> Micros {
        self.revocation(key).acked.saturating_add(micros(REVOCATION_WINDOW))
    }

    /// Each key that `name` may have been signed with, and the write that did so.
    pub fn signers(&self, name: &Name) -> impl Iterator<Item = (KeyId, Write)> {
        self.attempts(name).iter().flat_map(|attempt| {
            std::iter::successors(Some((attempt.key, attempt.write)), |(key, _)| {
                self.successors.get(key).filter(|_| !attempt.by_thief).copied()
            })
        })
    }

    /// Whether every key that `name` could have had by `span.end` was dead by `span.start`.
    pub fn is_dead(&self, name: &Name, span: Range<Micros>) -> bool {
        let mut signers = self.signers(name).filter(|(_, write)| write.tried < span.end).peekable();
        signers.peek().is_some() && signers.all(|(key, _)| self.deadline(&key) <= span.start)
    }

    /// Whether "revoked" can have been true of `name` at some time in `span`.
    pub fn may_be_revoked(&self, name: &Name, span: Range<Micros>) -> bool {
        // A publish that was never acknowledged may be missing from the owner's records.
        let on_record = self.acked(name) != NEVER;
        self.attempts(name).iter().any(|attempt| {
            let mut key = attempt.key;
            // Past each key that was replaced before the span, or before its own revocation.
            while let Some((new, resign)) = self.successors.get(&key)
                && on_record
                && !attempt.by_thief
                && resign.acked != NEVER
                && resign.acked <= span.start.max(self.revocation(&key).tried)
            {
                key = *new;
            }
            self.revocation(&key).tried < span.end
        })
    }

    pub fn retire(&self, name: &Name) -> Write {
        self.retires.get(name).copied().unwrap_or(Write::NONE)
    }

    /// Whether no honest edge may serve `name` from `time` on.
    pub fn is_retired(&self, name: &Name, time: Micros) -> bool {
        self.retire(name).acked.saturating_add(micros(REVOCATION_WINDOW)) <= time
    }

    /// Whether a retire can have taken effect by `time`. No run undoes one that is on its record, so
    /// none has if an honest edge served the name long after. While the witnesses are split, edges on
    /// the other side cannot know of it.
    pub fn may_be_retired(&self, name: &Name, time: Micros) -> bool {
        let split = self.split_retires.get(name).filter(|split| split.contains(&time));
        let spreads_from = split.map_or(time, |split| split.end);
        let long_after = spreads_from.saturating_add(micros(REVOCATION_WINDOW));
        self.retire(name).tried < time
            && self.served.get(name).is_none_or(|&last| last < long_after)
    }

    /// Whether a look-up during `span` may find `channel` at `release`, or unset for `None`.
    pub fn may_point(&self, channel: &Name, release: Option<&Name>, span: Range<Micros>) -> bool {
        let moves = self.moves.get(channel).map_or(&[][..], Vec::as_slice);
        let settled =
            |write: &Write| write.acked.saturating_add(micros(CHANNEL_WINDOW)) <= span.start;
        let replaced =
            |acked| moves.iter().any(|(_, later)| later.tried >= acked && settled(later));
        let Some(release) = release else { return !replaced(0) };
        moves
            .iter()
            .any(|(to, write)| to == release && write.tried < span.end && !replaced(write.acked))
    }

    /// Whether an order that has `mirror` carry `name` can have been in force within a window before `span`.
    pub fn may_carry(&self, mirror: &Label, name: &Name, span: Range<Micros>) -> bool {
        let orders = self.mirrors.get(mirror).map_or(&[][..], Vec::as_slice);
        let settled =
            |write: &Write| write.acked.saturating_add(micros(REVOCATION_WINDOW)) <= span.start;
        let replaced =
            |acked| orders.iter().any(|(_, later)| later.tried >= acked && settled(later));
        orders.iter().any(|(folders, write)| {
            folders.iter().any(|folder| name.is_within(folder))
                && write.tried < span.end
                && !replaced(write.acked)
        })
    }

    /// There is no window for mirrors: a folder is sold before they come, or a window after they have left.
    pub fn is_paid(&self, name: &Name, time: Micros) -> bool {
        self.sales.iter().any(|(folder, since)| name.is_within(folder) && *since <= time)
    }

    /// Whether `node` was stopped or dead at some time in `span`.
    pub fn was_absent(&self, node: &Label, span: Range<Micros>) -> bool {
        self.absences
            .iter()
            .any(|(who, gap)| who == node && gap.start < span.end && span.start < gap.end)
    }
}
