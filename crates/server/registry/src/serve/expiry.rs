//! Retires the names whose folder's expiry has come, while this replica leads.
//!
//! Ages are in the replica's own running time, as holds are in an origin's. So no change of the date,
//! no restart and no other disk can bring an expiry forward. Each can only put it off.

use std::collections::HashMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use ridgeline_durable::{blocking, state_file};
use ridgeline_proof::{Name, Signed, Time, random_bytes};
use ridgeline_registry_client::limits::name_batches;
use ridgeline_registry_client::{Ages as Older, ChangeId, Expiry};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::expiry_search::Search;
use crate::limits::{AGES_SAVE_PAUSE, EXPIRY_CHECKS, EXPIRY_PAUSE, EXPIRY_REST_FACTOR};
use crate::node::Node;
use crate::raft::ahead::{Holders, make_way};
use crate::raft::pace::{Flow, Kind, Turn, take_turn};
use crate::state::{Action, Age, Encoded, Ledger, Proposal, Step};

/// It is in the catalogue's folder, so it is set aside with that.
const FILE: &str = "catalogue/ages";
const FORMAT: u8 = 1;

/// How long ago the catalogue had each size.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Ages {
    era: u64,
    /// The replica's running time.
    now: Duration,
    /// A running time, and a size that the catalogue had by then. Both rise.
    marks: Vec<(Duration, u64)>,
}

impl Ages {
    fn advance(&mut self, by: Duration, era: u64, size: u64) {
        if self.era != era {
            *self = Self { era, ..Self::default() };
        }
        self.now += by;
        if self.marks.last().is_none_or(|&(_, last)| last < size) {
            self.marks.push((self.now, size));
        }
    }

    /// Drops the marks without which no entry would seem much younger. A few thousand are left.
    fn thin(&mut self) {
        let mut kept = Vec::<(Duration, u64)>::new();
        for mark @ (time, _) in std::mem::take(&mut self.marks) {
            if matches!(kept[..], [.., (before, _), _] if time - before <= (self.now - time) / EXPIRY_CHECKS)
            {
                kept.pop();
            }
            kept.push(mark);
        }
        self.marks = kept;
    }

    /// What another seat that has counted as long agrees to, though it notes ages at other moments.
    fn surely_older_than(&self, age: Duration) -> u64 {
        self.older_than(age.saturating_add(*EXPIRY_PAUSE.start()))
    }

    /// Every entry before this position is at least so old.
    fn older_than(&self, age: Duration) -> u64 {
        let older = self.marks.partition_point(|&(time, _)| self.now - time >= age);
        self.marks[..older].last().map_or(0, |&(_, size)| size)
    }
}

/// Which entries are at least so old. The ages of another era say nothing about this one's.
pub(super) fn older_than(node: &Node, ledger: &Ledger, age: Duration) -> Older {
    let ages = node.ages.lock();
    if ages.era != ledger.era {
        return Older { position: 0, counted: Duration::ZERO };
    }
    Older { position: ages.older_than(age), counted: ages.now }
}

/// Which entries are so many seconds old by the clocks of this replica and of a quorum.
pub(super) async fn agreed_ages(node: &Node, ledger: &Ledger, seconds: u64) -> Older {
    let own = older_than(node, ledger, Duration::from_secs(seconds));
    let mut due = Due { before: own.position, words: None };
    due.cut_to_quorum(node, seconds, own.position).await;
    Older { position: due.before, ..own }
}

/// This seat's word on which entries are so many seconds old.
pub(crate) fn sign_age(node: &Node, seconds: u64) -> Signed<Age> {
    let ledger = node.state.ledger();
    let before = older_than(node, &ledger, Duration::from_secs(seconds)).position;
    node.identity.secret().sign(&Age { seat: node.me.id.clone(), era: ledger.era, seconds, before })
}

/// Which entries are old enough for an expiry.
struct Due {
    before: u64,
    /// The seats' words for that, once they have been asked.
    words: Option<Vec<Signed<Age>>>,
}

impl Due {
    /// Cuts it back to what a quorum of seats agrees to, if the overlay needs that.
    async fn ask_seats(&mut self, node: &Node, seconds: u64) {
        if node.state.ledger().needs_orders() {
            // Holding out for more would have each folder wait for a seat that is frozen.
            let enough = node.ages.lock().surely_older_than(Duration::from_secs(seconds));
            self.cut_to_quorum(node, seconds, enough).await;
        }
    }

    /// It waits for no further seat once a quorum agrees to the position `enough`.
    async fn cut_to_quorum(&mut self, node: &Node, seconds: u64, enough: u64) {
        let ledger = node.state.ledger();
        let Some(seating) = &ledger.seats().in_force else { return };
        let others = seating.seats.iter().filter(|seat| seat.id != node.me.id);
        let others = others.filter_map(|seat| ledger.tables.members.get(&seat.id));
        let mut answers = FuturesUnordered::from_iter(
            others.map(|seat| node.peers.age(seat, ledger.era, seconds)),
        );
        let mut words = vec![sign_age(node, seconds)];
        while ledger.agreed_position(seating, seconds, &words) < enough.max(1).min(self.before)
            && let Some(answer) = answers.next().await
        {
            words.extend(answer);
        }
        self.before = self.before.min(ledger.agreed_position(seating, seconds, &words));
        self.words = Some(words);
    }
}

/// Lets the ages of one era hold in the next, which begins with the catalogue of `last`. Blocks.
pub(crate) fn carry_ages(folder: &Path, last: &Ledger, era: u64) {
    let path = folder.join(FILE);
    if let Ok(Some(ages)) = state_file::read::<Ages>(&path, FORMAT)
        && ages.era == last.era
        // Entries that are yet to come must not seem old.
        && ages.older_than(Duration::ZERO) <= last.catalogue.size
    {
        // Without it, names expire later.
        let _ = state_file::write(&path, FORMAT, &Ages { era, ..ages });
    }
}

pub(super) async fn run(node: Arc<Node>) {
    let path = node.state.folder().join(FILE);
    let saved = blocking(move || state_file::read(&path, FORMAT)).await;
    *node.ages.lock() = saved.ok().flatten().unwrap_or_default();
    tokio::select! {
        biased;
        () = keep_ages(&node, &node.ages) => {}
        Err(error) = expire_all(&node) => node.fail(error),
    }
}

async fn keep_ages(node: &Node, ages: &Mutex<Ages>) {
    let mut saved_at = node.now();
    loop {
        sleep(*EXPIRY_PAUSE.start()).await;
        let ledger = node.state.ledger();
        ages.lock().advance(*EXPIRY_PAUSE.start(), ledger.era, ledger.catalogue.size);
        if node.now() - saved_at >= AGES_SAVE_PAUSE {
            ages.lock().thin();
            let (path, ages) = (node.state.folder().join(FILE), ages.lock().clone());
            // Without it, names expire later after a restart.
            let _ = blocking(move || state_file::write(&path, FORMAT, &ages)).await;
            saved_at = node.now();
        }
    }
}

/// When to go through a folder next, and how long the last time took.
#[derive(Clone, Copy)]
struct Schedule {
    next: Time,
    worked: Duration,
}

impl Schedule {
    const AT_ONCE: Self = Self { next: Time::ZERO, worked: Duration::ZERO };

    /// One long pass alone may have been a pause of the process, or of its disk.
    fn after(self, now: Time, age: Duration, worked: Duration) -> Self {
        let pause = (age / EXPIRY_CHECKS).min(*EXPIRY_PAUSE.end());
        Self { next: now + pause.max(worked.min(self.worked) * EXPIRY_REST_FACTOR), worked }
    }
}

async fn expire_all(node: &Arc<Node>) -> io::Result<()> {
    let mut due = HashMap::<(Name, Expiry), (Schedule, Search)>::new();
    loop {
        sleep(*EXPIRY_PAUSE.start()).await;
        let ledger = node.state.ledger();
        let mut earlier = std::mem::take(&mut due);
        let leads = node.joined().is_some_and(|it| it.report().state.is_leader());
        if !leads || node.health().is_err() || node.ages.lock().era != ledger.era {
            continue;
        }
        for (folder, &expiry) in ledger.raised.expiries.iter() {
            if ledger.sections.paused_expiries.contains(folder) {
                continue;
            }
            let (of, began) = ((folder.clone(), expiry), node.now());
            let fresh = || (Schedule::AT_ONCE, Search::default());
            let (mut schedule, mut search) = earlier.remove(&of).unwrap_or_else(fresh);
            if schedule.next <= began {
                let age = Duration::from_secs(expiry.seconds);
                let before = older_than(node, &ledger, age).position;
                let waited = expire(node, &of, before, &mut search).await?;
                let worked = (node.now() - began).saturating_sub(waited);
                node.metrics.expiry_microseconds.inc_by(worked.as_micros() as u64);
                node.metrics.expiry_passes.inc();
                schedule = schedule.after(node.now(), age, worked);
            }
            due.insert(of, (schedule, search));
        }
    }
}

/// Goes through the names that `search` finds. Only what is due goes into the log. Says how long it waited for other
/// replicas and changes, which is no work to rest from.
async fn expire(
    node: &Arc<Node>,
    of: &(Name, Expiry),
    before: u64,
    search: &mut Search,
) -> io::Result<Duration> {
    let mut old = Due { before, words: None };
    let change = |names, old: &Due| {
        let unix_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let step = Step::Expire { of: of.clone(), before: old.before, names };
        let action = match old.words.clone() {
            Some(words) => Action::Aged(unix_seconds, step, words),
            None => Action::Dated(unix_seconds, step),
        };
        Encoded::new(&Proposal {
            id: ChangeId(random_bytes()),
            key: of.1.key,
            action,
            lengths_max: None,
        })
    };
    let due = |mut names: Vec<Name>, old: &Due| {
        names.retain(node.state.ledger().expires_by(&of.0));
        let state = node.state.clone();
        let all = change(names, old);
        blocking(move || {
            let entries = state.foresee(&all)?;
            io::Result::Ok(Vec::from_iter(entries.iter().filter_map(|it| it.name().cloned())))
        })
    };
    let mut pass = std::mem::take(search).begin(&node.state.ledger(), &of.0, before);
    let mut waited = Duration::ZERO;
    while let Some(names) = pass.next(&node.state).await? {
        for batch in name_batches(&names) {
            let mut names = due(batch.to_vec(), &old).await?;
            if !names.is_empty() && old.words.is_none() {
                let began = node.now();
                old.ask_seats(node, of.1.seconds).await;
                waited += node.now() - began;
                names = due(names, &old).await?;
            }
            if names.is_empty() {
                continue;
            }
            let (early, began) = (change(names.clone(), &old), node.now());
            let turn = take_turn(node, Flow { key: of.1.key, kind: Kind::Expiry }, &early).await;
            // No release or channel may come between the last look and the log.
            let _alone = node.publishers.alone(of.0.publisher()).await;
            let seen = node.state.ledger();
            let still_due = due(names.clone(), &old).await?;
            let is_same = still_due == names;
            let change = if is_same { early } else { change(still_due, &old) };
            let _room = match is_same && matches!(turn, Turn::SentAhead) {
                true => None,
                false => make_way(node, &change, Holders::Majority).await,
            };
            let logged = node.propose(&seen, change).await;
            waited += node.now() - began;
            if logged.is_err() {
                return Ok(waited);
            }
        }
        pass.note_left(&node.state, names).await?;
    }
    node.metrics.expiry_reads.inc_by(pass.reads);
    *search = pass.end();
    Ok(waited)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pass_that_was_frozen_earns_no_rest_and_heavy_ones_do() {
        let (age, hour) = (Duration::from_secs(64), Duration::from_hours(1));
        let light = Schedule::AT_ONCE.after(Time::ZERO, age, Duration::from_millis(1));
        let frozen = light.after(Time::ZERO, age, hour);
        assert_eq!(frozen.next - Time::ZERO, Duration::from_secs(1));
        assert_eq!(frozen.after(Time::ZERO, age, hour).next - Time::ZERO, 10 * hour);
    }

    /// A leader and one other seat, in tenths of a second. The catalogue gains an entry in each.
    #[test]
    fn every_name_goes_on_time_with_no_wait_for_a_third_seat() {
        const TENTH: Duration = Duration::from_millis(100);
        let pause = EXPIRY_PAUSE.start().div_duration_f64(TENTH) as u32;
        for (seconds, phases) in
            [1, 7, 50].into_iter().flat_map(|it| (0..pause * pause).map(move |phases| (it, phases)))
        {
            let age = Duration::from_secs(seconds);
            let mut seats = [(Ages::default(), phases / pause), (Ages::default(), phases % pause)];
            let mut schedule = Schedule::AT_ONCE;
            let mut retired = 0;
            for step in 0..1000 {
                for (ages, _) in seats.iter_mut().filter(|(_, phase)| step % pause == *phase) {
                    ages.advance(*EXPIRY_PAUSE.start(), 1, u64::from(step) + 1);
                }
                let now = Time::ZERO + TENTH * step;
                let [(leader, _), (other, _)] = &seats;
                if step % pause == 0 && schedule.next <= now {
                    assert!(other.older_than(age) >= leader.surely_older_than(age));
                    retired = leader.older_than(age).min(other.older_than(age)) as u32;
                    schedule = schedule.after(now, age, Duration::ZERO);
                }
                assert!(retired == 0 || TENTH * (step + 1 - retired) >= age, "one went early");
                assert!(TENTH * (step - retired) <= age + Duration::from_secs(2), "one is late");
            }
        }
    }

    #[test]
    fn a_year_of_marks_stays_small_and_makes_no_entry_seem_older_or_much_younger() {
        const MINUTES: u64 = 365 * 24 * 60;
        let mut ages = Ages::default();
        for size in 1..=MINUTES {
            ages.advance(Duration::from_mins(1), 1, size);
            if size.is_multiple_of(100) {
                ages.thin();
            }
        }
        assert!(ages.marks.len() < 2000, "{}", ages.marks.len());
        for minutes in (0..MINUTES * 9 / 10).step_by(997) {
            let youngest = MINUTES - ages.older_than(Duration::from_mins(minutes));
            assert!((minutes..=minutes + minutes / 30).contains(&youngest), "{minutes} {youngest}");
        }
        ages.advance(Duration::from_mins(1), 2, 5);
        assert_eq!(ages.older_than(Duration::from_secs(1)), 0, "a restore begins anew");
    }
}
