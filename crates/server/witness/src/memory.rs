//! What one witness knows. No I/O, and every signature has been checked.

use std::collections::BTreeMap;
use std::sync::Arc;

use ridgeline_proof::limits::{KEYS_MAX, UNLOGGED_REVOCATIONS_MAX};
use ridgeline_proof::{
    Bulletin, Hash, KeyId, KeyRow, Places, PublicKey, Rank, Seating, SecretKey, SignedSeating,
    Tables, Word, codec, lab,
};

use crate::head::{Head, Position, State};
use crate::limits::WAITING_STATES_MAX;
use crate::message::{Acknowledged, Holdings, Life, News, Report, Rows, Stamp, Want};
use crate::rule::{Heard, Rule};

/// Each with its grant, so that it proves itself.
pub(crate) type Revocations = Arc<BTreeMap<KeyId, KeyRow>>;

/// What a witness must not forget.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Kept {
    pub head: Option<Arc<Head>>,
    /// Every one that it has seen, in any era.
    pub revocations: Revocations,
    /// The latest seating under which it has counted, if it has forgotten nothing since.
    pub counted_under: Option<SignedSeating>,
    /// The latest seating under which something is known to have been acknowledged.
    pub settled: Rank,
}

impl Kept {
    fn counts(&self) -> bool {
        self.head.as_ref().is_some_and(|head| Some(head.seating()) == self.counted_under.as_ref())
    }
}

/// How much a message may carry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Length {
    Short,
    Any,
}

pub(crate) struct Memory {
    me: PublicKey,
    kept: Kept,
    /// What is on its disk.
    pub stored: Kept,
    /// Those of the kept head.
    tables: Option<Tables>,
    /// Later states. It holds one once the host has its entries, so that relays can get those.
    waiting: BTreeMap<Position, State>,
    /// The era and the size of the host's catalogue, once it trusts that.
    entries: Option<(u64, u64)>,
    /// The era and the last entry of the host's copy of the log.
    pub log: Option<(u64, u64)>,
    /// The host has no room for that copy, and no recovery counts on it.
    pub is_excused_from_log: bool,
    /// The revocations that `tables` lack.
    unlogged: Vec<KeyRow>,
    revocations_digest: Hash,
    acknowledged: Acknowledged,
    /// From its folder, for as long as it has no head of that seating.
    first_seating: Option<SignedSeating>,
    /// Rows that it was sent did not lead to their head's tables.
    pub wants_all_rows: bool,
    /// The last write has failed.
    pub cannot_store: bool,
    stamp: Stamp,
    /// The life in which each recovering witness last asked.
    helped: BTreeMap<PublicKey, Life>,
    /// Of those that it has copied everything from, since its start.
    reports: BTreeMap<PublicKey, Report>,
}

impl Memory {
    pub fn new(me: PublicKey, life: Life, stored: Kept, tables: Option<Tables>) -> Self {
        let mut memory = Self {
            me,
            acknowledged: Acknowledged { seating: stored.settled, ..Acknowledged::default() },
            kept: stored.clone(),
            stored,
            tables,
            waiting: BTreeMap::new(),
            entries: None,
            log: None,
            is_excused_from_log: lab::planted("ack-before-copy"),
            unlogged: Vec::new(),
            revocations_digest: Hash::ZERO,
            first_seating: None,
            wants_all_rows: false,
            cannot_store: false,
            stamp: (life, 0),
            helped: BTreeMap::new(),
            reports: BTreeMap::new(),
        };
        memory.sort_revocations();
        memory.review();
        memory
    }

    pub fn kept(&self) -> &Kept {
        &self.kept
    }

    /// The latest that it knows.
    pub fn seating(&self) -> Option<&SignedSeating> {
        let held = self.kept.head.as_deref().map(Head::seating);
        self.first_seating.as_ref().filter(|first| first.is_later_than(held)).or(held)
    }

    pub fn expect(&mut self, seating: &SignedSeating) {
        seating.replace_earlier(&mut self.first_seating);
    }

    pub fn held(&self) -> Option<State> {
        Some(State { head: self.kept.head.clone()?, tables: self.tables.clone()? })
    }

    /// The latest state whose tables it has, held or not.
    pub fn latest(&self) -> Option<State> {
        self.waiting.values().next_back().cloned().or_else(|| self.held())
    }

    /// The same, of those up to `position`.
    pub fn latest_up_to(&self, position: Position) -> Option<State> {
        let waiting = self.waiting.range(..=position).next_back().map(|(_, state)| state.clone());
        waiting.or_else(|| self.held().filter(|held| held.head.position() <= position))
    }

    pub fn counts(&self) -> bool {
        self.kept.counts()
    }

    /// The last entry that a copy of this era's log must have to be whole. `None` until it has heard of the era,
    /// and while it may have forgotten a change that was acknowledged on its word.
    pub fn owed_entry(&self, era: u64) -> Option<u64> {
        let head = self.kept.head.as_ref().filter(|head| head.bulletin.era == era)?;
        let is_named = head.seating().witness_place(&self.me).is_some();
        (self.counts() || !is_named).then_some(head.bulletin.sequence)
    }

    pub fn recovering(&self) -> Option<Life> {
        Some(self.stamp.0).filter(|_| self.kept.counted_under.is_none())
    }

    pub fn rule(&self, seating: &Seating) -> Rule {
        Rule::new(seating, self.kept.settled)
    }

    pub fn revocations_digest(&self) -> Hash {
        self.revocations_digest
    }

    pub fn acknowledged(&self) -> Acknowledged {
        self.acknowledged
    }

    /// The revocations of keys that are valid in the state which it holds.
    pub fn unlogged(&self) -> impl Iterator<Item = &KeyRow> {
        let has_key = |row: &&KeyRow| self.key(row.id).is_some();
        self.unlogged.iter().filter(has_key)
    }

    pub fn key(&self, id: KeyId) -> Option<&KeyRow> {
        self.tables.as_ref()?.keys.get(&id)
    }

    /// Whether taking this head, with its tables, would change anything.
    pub fn lacks(&self, head: &Head) -> bool {
        let position = head.position();
        let is_news = |held: &Arc<Head>| {
            head.continues(held) && (position > held.position() || self.tables.is_none())
        };
        !self.waiting.contains_key(&position) && self.kept.head.as_ref().is_none_or(is_news)
    }

    /// Takes a head, and its tables if they are at hand.
    pub fn take(&mut self, head: Arc<Head>, tables: Option<Tables>) {
        if !self.lacks(&head) {
            return;
        }
        let is_same_seating = self.kept.counted_under.as_ref() == Some(head.seating());
        if let Some(tables) = &tables {
            self.wants_all_rows = false;
            if self.latest().is_none_or(|known| known.tables.keys.head() != tables.keys.head()) {
                self.revoke(tables.keys.rows().filter(|row| row.is_revoked()));
            }
        }
        // One that does not count must take over all that the others hold.
        if !self.counts() || !is_same_seating {
            return self.hold(head, tables);
        }
        let Some(tables) = tables else { return };
        if self.tables.is_none() {
            return self.hold(head, Some(tables));
        }
        if self.waiting.len() >= WAITING_STATES_MAX {
            self.waiting.pop_last();
        }
        self.waiting.insert(head.position(), State { head, tables });
        self.hold_what_is_copied();
    }

    /// Takes note that the host has so many entries of this era's catalogue.
    pub fn note_entries(&mut self, era: u64, size: u64) {
        self.entries = Some((era, size));
        self.hold_what_is_copied();
        self.review();
    }

    fn hold_what_is_copied(&mut self) {
        let is_copied = |state: &&State| {
            self.has_entries(state.head.bulletin.era, state.head.bulletin.catalogue.size)
        };
        if let Some(State { head, tables }) = self.waiting.values().rfind(is_copied).cloned() {
            self.hold(head, Some(tables));
        }
    }

    fn has_entries(&self, era: u64, size: u64) -> bool {
        size == 0 || self.entries.is_some_and(|ours| ours.0 == era && ours.1 >= size)
    }

    fn hold(&mut self, head: Arc<Head>, tables: Option<Tables>) {
        let keys = |tables: &Option<Tables>| tables.as_ref().map(|tables| tables.keys.head());
        let have_keys_changed = keys(&self.tables) != keys(&tables);
        self.waiting.retain(|position, _| *position > head.position());
        let is_named = |head: &Head| head.seating().witness_place(&self.me).is_some();
        // While it was away, changes were acknowledged as if it would never count again.
        if is_named(&head) && !self.kept.head.as_deref().is_some_and(is_named) {
            self.kept.counted_under = None;
        }
        self.kept.head = Some(head);
        self.tables = tables;
        if have_keys_changed {
            self.sort_revocations();
        }
        self.review();
    }

    pub fn revoke<'a>(&mut self, rows: impl IntoIterator<Item = &'a KeyRow>) {
        let before = self.kept.revocations.len();
        for row in rows {
            if !self.kept.revocations.contains_key(&row.id) {
                Arc::make_mut(&mut self.kept.revocations).insert(row.id, row.clone());
            }
        }
        if self.kept.revocations.len() > before {
            self.sort_revocations();
        }
    }

    fn sort_revocations(&mut self) {
        let is_unlogged = |row: &&KeyRow| self.key(row.id).is_none_or(|row| !row.is_revoked());
        self.unlogged = self.kept.revocations.values().filter(is_unlogged).cloned().collect();
        self.revocations_digest = digest(&self.kept.revocations);
    }

    /// Takes the word of `from` for it, if that has a seat and the state is known. Only replicas have
    /// states acknowledged, and a stolen origin's word would pass off a change that too few hold as done.
    pub fn acknowledge(&mut self, from: PublicKey, acknowledged: Acknowledged) {
        let latest = self.latest().map(|state| state.head).or(self.kept.head.clone());
        let Some(latest) = latest else { return };
        let rank = latest.seating().rank();
        if acknowledged.seating > rank || latest.seating().seats.iter().all(|seat| seat.key != from)
        {
            return;
        }
        self.kept.settled = self.kept.settled.max(acknowledged.seating);
        if acknowledged.seating == rank
            && acknowledged.era == latest.bulletin.era
            && acknowledged.catalogue_size <= latest.bulletin.catalogue.size
        {
            self.acknowledged = self.acknowledged.max(acknowledged);
        }
    }

    /// Call it before answering a witness that may have forgotten.
    pub fn help(&mut self, asker: PublicKey, life: Life) {
        if self.helped.insert(asker, life) != Some(life) {
            self.stamp.1 = self.stamp.1.wrapping_add(1);
        }
    }

    /// Takes the report of a witness whose every news it has taken.
    pub fn hear(&mut self, from: PublicKey, report: Report) {
        self.reports.insert(from, report);
        self.review();
    }

    fn review(&mut self) {
        let Some(head) = self.kept.head.as_ref().filter(|_| !self.counts()) else { return };
        let seating = head.seating();
        if seating.witness_place(&self.me).is_none() {
            return;
        }
        let rank = Some(seating.rank());
        let own = Report { stored_under: rank, ..self.report() };
        let among = |seating: &Seating, is_wanted: &dyn Fn(&Report) -> bool| {
            let reports = self.reports.iter().chain([(&self.me, &own)]);
            let wanted = reports.filter(|(_, report)| is_wanted(report));
            Places::from_iter(wanted.filter_map(|(key, _)| seating.witness_place(key)))
        };
        let former = self.kept.counted_under.as_ref().map(|former| {
            let hands_over = |report: &Report| {
                report.stored_under == rank && report.counted_under == Some(former.rank())
            };
            // A seating in between may have acknowledged changes because the others had left.
            let stay = seating.witnesses().filter_map(|witness| former.witness_place(&witness.key));
            (former.panel(), among(former, &hands_over).intersection(stay.collect()))
        });
        let rule = self.rule(seating);
        let mut all =
            among(seating, &|report| rank == report.stored_under.max(report.counted_under));
        for (place, witness) in seating.witnesses_and_departed().enumerate() {
            let report = self.reports.get(&witness.key);
            if rule.has_left(place, report.and_then(|report| report.stored_under)) {
                all.insert(place);
            }
        }
        let heard = Heard {
            all,
            counting: among(seating, &|report| report.counted_under == rank),
            former,
            has_registry: self.entries.is_some_and(|(era, _)| era == head.bulletin.era),
        };
        if rule.lets_count(&heard) {
            self.kept.counted_under = Some(seating.clone());
        }
    }

    pub fn report(&self) -> Report {
        let stored = self.stored.head.as_ref().filter(|_| !(self.cannot_store && self.counts()));
        Report {
            stamp: self.stamp,
            counted_under: self.kept.counted_under.as_ref().map(|seating| seating.rank()),
            stored_under: stored.map(|head| head.seating().rank()),
        }
    }

    pub fn word(&self, secret: &SecretKey, nonces: Hash) -> Option<Word> {
        let head = self.kept.head.as_ref().filter(|_| self.counts() && self.tables.is_some())?;
        let revoked = Vec::from_iter(self.unlogged().map(|row| row.id));
        if revoked.len() > UNLOGGED_REVOCATIONS_MAX {
            return None;
        }
        Word::sign(secret, head.seating(), &Bulletin { nonces, ..head.bulletin }, revoked)
    }

    /// Whether it counts, and its disk has what is wanted.
    pub fn holds(&self, want: Want) -> bool {
        let is_current = self.counts() && self.stored.counted_under == self.kept.counted_under;
        let Some((stored, held)) = self.stored.head.as_ref().zip(self.kept.head.as_ref()) else {
            return false;
        };
        let is_level = self.rule(held.seating()).is_settled()
            || self.stored.revocations.len() == self.kept.revocations.len();
        is_current
            && is_level
            && match want {
                Want::News | Want::Word(_) => false,
                Want::State(position, size) => {
                    let ours = stored.position();
                    ours.era == position.era && ours >= position && self.has_entries(ours.era, size)
                }
                Want::Logged(position, size) => {
                    let has_log = |(era, last)| era == position.era && last >= position.sequence;
                    self.holds(Want::State(position, size))
                        && (self.is_excused_from_log || self.log.is_some_and(has_log))
                }
                Want::Revocation(key) => {
                    self.stored.revocations.contains_key(&key)
                        && self.key(key).is_some()
                        && stored.bulletin.tables.keys == held.bulletin.tables.keys
                }
            }
    }

    /// For a witness with these holdings, if they are known.
    pub fn news(&self, theirs: Option<&Holdings>, length: Length) -> News {
        let head = self.kept.head.as_ref();
        self.news_of(head.map(|head| (head, self.tables.as_ref())), theirs, length)
    }

    /// The same, with a given state in place of the one that it holds.
    pub fn news_of(
        &self,
        state: Option<(&Arc<Head>, Option<&Tables>)>,
        theirs: Option<&Holdings>,
        length: Length,
    ) -> News {
        let holdings = Holdings {
            position: self.kept.head.as_deref().map(Head::position),
            tables: self.tables.as_ref().filter(|_| !self.wants_all_rows).map(Tables::head),
            revocations: Some(self.revocations_digest),
        };
        let mut news = News { holdings, acknowledged: self.acknowledged, ..News::default() };
        if let Some(((head, tables), theirs)) = state.zip(theirs)
            && (Some(head.position()), tables.is_some())
                > (theirs.position, theirs.tables.is_some())
        {
            news.head = Some(head.clone());
            news.rows = tables.and_then(|tables| rows_for(theirs, head, tables, length));
        }
        if theirs.is_none_or(|theirs| theirs.revocations != holdings.revocations) {
            news.revocations = match length {
                Length::Short => self.unlogged().take(UNLOGGED_REVOCATIONS_MAX).cloned().collect(),
                Length::Any => self.kept.revocations.values().take(KEYS_MAX).cloned().collect(),
            };
        }
        news
    }
}

fn rows_for(theirs: &Holdings, head: &Head, tables: &Tables, length: Length) -> Option<Rows> {
    let is_same_era = theirs.position.is_some_and(|position| position.era == head.bulletin.era);
    let base = theirs.tables.filter(|_| is_same_era);
    let since = base.unwrap_or_else(|| Tables::default().head());
    if length == Length::Short && tables.is_far_ahead_of(&since) {
        return None;
    }
    let rows = tables.changes_since(&since);
    Some(if base.is_some() { Rows::Changed(rows) } else { Rows::All(rows) })
}

pub(crate) fn digest(revocations: &Revocations) -> Hash {
    Hash::of(&codec::encode(&Vec::from_iter(revocations.keys())))
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::{bulletin, certificate, replica, seating, secret};

    use super::*;

    #[test]
    fn one_that_is_named_again_starts_as_if_it_had_forgotten() {
        let head = |number, replicas: &[usize]| {
            let bulletin = bulletin(Hash::ZERO, number, &Tables::default());
            let endorsements =
                certificate(&bulletin, &seating(0, number, replicas), []).endorsements;
            Arc::new(Head { bulletin, endorsements })
        };
        let first = head(1, &[0, 1, 2]);
        let kept = Kept {
            counted_under: Some(first.seating().clone()),
            head: Some(first),
            ..Kept::default()
        };
        let mut memory = Memory::new(replica(2).key, Life::default(), kept, None);
        memory.take(head(2, &[0, 1]), None);
        assert!(memory.recovering().is_none());
        memory.take(head(3, &[0, 1, 2]), None);
        assert!(memory.recovering().is_some());
    }

    #[test]
    fn only_a_seat_is_believed_that_a_state_is_acknowledged() {
        let seating = seating(0, 1, &[0, 1, 2]);
        let bulletin = bulletin(Hash::ZERO, 1, &Tables::default());
        let endorsements = certificate(&bulletin, &seating, []).endorsements;
        let mut memory = Memory::new(replica(0).key, Life::default(), Kept::default(), None);
        memory.take(Arc::new(Head { bulletin, endorsements }), Some(Tables::default()));
        let claim = Acknowledged { seating: seating.rank(), ..Acknowledged::default() };

        memory.acknowledge(secret("origin-0").public(), claim);
        assert_eq!(memory.acknowledged(), Acknowledged::default());
        memory.acknowledge(replica(1).key, claim);
        assert_eq!(memory.acknowledged(), claim);
    }
}
