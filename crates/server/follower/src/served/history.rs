//! What a core has been told that edges served, in numbered batches.
//!
//! A replica stores the number that it has counted up to with its sums, and a copy of those has it
//! too. So whatever became of its disk or of a reply, the core goes on from just there.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use ridgeline_proof::random_bytes;
use ridgeline_wire::served::{Served, Stretch, Tally};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::limits::{BATCHES_AGE_MAX, BATCHES_ROWS_MAX, REPORT_SPAN_MAX};

#[derive(Default)]
pub(super) struct History {
    /// Tells these numbers from those of the core's other runs.
    run: u64,
    /// Oldest first. Old ones are merged, but never across a place where a replica is.
    batches: VecDeque<Batch>,
    /// Whether the last batch takes more rows, which it does until a report has it.
    is_open: bool,
    replicas: HashMap<SocketAddr, Cursor>,
}

struct Batch {
    numbers: Range<u64>,
    began: Instant,
    tally: Tally,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Cursor {
    /// What the replica last said that it has counted up to.
    counted: u64,
    /// Where its next report begins.
    next: u64,
    /// The end of a report that has had no answer.
    offered: Option<u64>,
}

/// A [`History`] in a file.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredHistory {
    run: u64,
    /// The numbers, the age and the rows of each.
    batches: Vec<(Range<u64>, Duration, Vec<Served>)>,
    replicas: HashMap<SocketAddr, Cursor>,
}

impl StoredHistory {
    pub(super) fn load(self, now: Instant, since_stored: Duration) -> History {
        let mut batches = VecDeque::new();
        for (numbers, age, rows) in self.batches {
            let began = now.checked_sub(age.saturating_add(since_stored)).unwrap_or(now);
            let mut tally = Tally::default();
            tally.extend(rows);
            batches.push_back(Batch { numbers, began, tally });
        }
        History { run: self.run, batches, is_open: false, replicas: self.replicas }
    }
}

impl History {
    pub(super) fn replicas(&self) -> impl Iterator<Item = SocketAddr> {
        self.replicas.keys().copied()
    }

    pub(super) fn run(&self) -> u64 {
        self.run
    }

    pub(super) fn has_news(&self) -> bool {
        self.replicas().any(|replica| self.has_news_for(replica))
    }

    pub(super) fn store(&self, now: Instant) -> StoredHistory {
        let store = |it: &Batch| (it.numbers.clone(), now - it.began, it.tally.rows().collect());
        let batches = self.batches.iter().map(store).collect();
        StoredHistory { run: self.run, batches, replicas: self.replicas.clone() }
    }

    pub(super) fn set_replicas(&mut self, replicas: &[SocketAddr]) {
        self.replicas.retain(|address, _| replicas.contains(address));
        for &address in replicas {
            self.replicas.entry(address).or_default();
        }
    }

    /// Takes rows that each of `replicas` must count.
    pub(super) fn add(&mut self, now: Instant, rows: Vec<Served>, replicas: &[SocketAddr]) {
        self.set_replicas(replicas);
        if self.batches.is_empty() {
            self.run = u64::from_le_bytes(random_bytes());
        }
        if !std::mem::replace(&mut self.is_open, true) {
            self.merge_old(now);
            let (end, tally) = (self.end(), Tally::default());
            self.batches.push_back(Batch { numbers: end..end + 1, began: now, tally });
        }
        self.batches.back_mut().expect("one is open").tally.extend(rows);
    }

    fn end(&self) -> u64 {
        self.batches.back().map_or(0, |last| last.numbers.end)
    }

    fn merge_old(&mut self, now: Instant) {
        let (mut rows, mut at) = (self.batches.iter().map(|it| it.tally.rows().len()).sum(), 1);
        while let Some(later) = self.batches.get(at)
            && (BATCHES_ROWS_MAX < rows || now - later.began > BATCHES_AGE_MAX)
        {
            let is_here =
                |it: &Cursor| [Some(it.next), it.offered].contains(&Some(later.numbers.start));
            if self.replicas.values().any(is_here) {
                at += 1;
                continue;
            }
            let mut later = self.batches.remove(at).expect("it was just found");
            let earlier = &mut self.batches[at - 1];
            rows -= earlier.tally.rows().len() + later.tally.rows().len();
            earlier.tally.extend(later.tally.take());
            earlier.numbers.end = later.numbers.end;
            rows += earlier.tally.rows().len();
        }
    }

    pub(super) fn has_news_for(&self, replica: SocketAddr) -> bool {
        self.replicas.get(&replica).is_some_and(|it| it.next < self.end())
    }

    /// The next report for a replica. Until it is answered, that stays the same.
    pub(super) fn report(
        &mut self,
        now: Instant,
        to: SocketAddr,
    ) -> Option<(Vec<Served>, Stretch)> {
        let cursor = self.replicas.get_mut(&to)?;
        let wanted = cursor.next..cursor.offered.unwrap_or(u64::MAX);
        let mut batches =
            self.batches.iter().filter(|it| wanted.contains(&it.numbers.start)).peekable();
        let began = batches.peek().map_or(now, |first| first.began);
        let (mut tally, mut until) = (Tally::default(), cursor.next);
        for batch in batches.take_while(|it| it.began - began < REPORT_SPAN_MAX) {
            tally.extend(batch.tally.rows());
            until = batch.numbers.end;
        }
        cursor.offered = Some(until);
        self.is_open = false;
        let age_ms = (now - began).as_millis() as u64;
        Some((tally.take(), Stretch { run: self.run, counted: cursor.counted, until, age_ms }))
    }

    pub(super) fn answered(&mut self, by: SocketAddr, counted: u64) {
        let end = self.end();
        let Some(cursor) = self.replicas.get_mut(&by) else { return };
        // What it lacks of a merged batch is left to the other replicas, since too little is the
        // safe side: `usage` shows the most that any has.
        let mut starts = self.batches.iter().map(|it| it.numbers.start);
        let next = starts.find(|start| *start >= counted).unwrap_or(end);
        *cursor = Cursor { counted, next, offered: None };
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ridgeline_proof::testing::{label, name};
    use ridgeline_wire::served::{Amount, Item, ROWS_MAX};

    use super::*;

    const REPLICAS: [SocketAddr; 2] = [address(1), address(2)];

    const fn address(port: u16) -> SocketAddr {
        SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), port)
    }

    fn row(release: usize) -> Served {
        let item = Item::Release(name(&format!("/studio/{release}")));
        (label("studio"), item, Amount { bytes: 1, downloads: 0 })
    }

    fn bytes(rows: &[Served]) -> i64 {
        rows.iter().map(|row| row.2.bytes).sum()
    }

    /// What a replica stores.
    #[derive(Clone, Copy, Default)]
    struct Sums {
        counted: u64,
        bytes: i64,
    }

    impl Sums {
        fn hear(&mut self, history: &mut History, now: Instant, me: SocketAddr) {
            let (rows, stretch) = history.report(now, me).unwrap();
            if stretch.counted == self.counted {
                (self.counted, self.bytes) = (stretch.until, self.bytes + bytes(&rows));
            }
        }

        fn catch_up(&mut self, history: &mut History, now: Instant, me: SocketAddr) {
            loop {
                self.hear(history, now, me);
                history.answered(me, self.counted);
                if !history.has_news_for(me) {
                    break;
                }
            }
        }
    }

    #[test]
    fn lost_replies_crashes_and_copies_count_each_byte_once() {
        let (mut history, mut now) = (History::default(), Instant::now());
        let (mut sums, mut saved) = ([Sums::default(); 2], [Sums::default(); 2]);
        for step in 0..3000 {
            now += Duration::from_millis(500);
            history.add(now, vec![row(step % 7)], &REPLICAS);
            let at = step % 2;
            match step % 23 {
                0 | 11 => saved[at] = sums[at],
                3 => sums[at] = saved[at],
                7 => sums[at] = saved[1 - at],
                13 => sums[at].hear(&mut history, now, REPLICAS[at]),
                _ => sums[at].catch_up(&mut history, now, REPLICAS[at]),
            }
        }
        for (mut sums, me) in sums.into_iter().zip(REPLICAS) {
            sums.catch_up(&mut history, now, me);
            assert_eq!(sums.bytes, 3000);
        }
        assert!(history.batches.len() < 1500);
    }

    #[test]
    fn a_replica_that_is_away_for_long_costs_few_rows_and_misses_no_byte() {
        let (mut history, mut now) = (History::default(), Instant::now());
        let [mut here, mut away] = [Sums::default(); 2];
        for step in 0..40 {
            now += Duration::from_secs(1);
            history.add(now, (0..ROWS_MAX).map(row).collect(), &REPLICAS);
            here.catch_up(&mut history, now, REPLICAS[0]);
            match step {
                0..3 => away.catch_up(&mut history, now, REPLICAS[1]),
                3 => away.hear(&mut history, now, REPLICAS[1]),
                _ => {}
            }
        }
        assert!(history.batches.len() * ROWS_MAX <= BATCHES_ROWS_MAX + ROWS_MAX);
        away.catch_up(&mut history, now, REPLICAS[1]);
        assert_eq!([here.bytes, away.bytes], [40 * ROWS_MAX as i64; 2]);
    }
}
