//! Bounds the memory that trees take while they arrive, are made, are checked or are read back.
//!
//! Trees that are still arriving may have half of each allowance, and further ones arrive in a
//! [spool](crate::spool). So no upload waits for another's sender.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use ridgeline_proof::{GrantedKey, Label, Name};
use ridgeline_recipe::limits::MEMORY_BYTES_MAX;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};

use crate::limits::{
    BENCHES_MAX, INTAKE_BYTES_MAX, INTAKE_BYTES_MIN, INTAKE_BYTES_PER_PUBLISHER_MAX,
    INTAKE_BYTES_PER_PUBLISHER_MIN, INTAKE_SHARE, PULL_LINKS_MAX, QUEUED_TREES_MAX,
};

/// Those who share an allowance.
#[derive(PartialEq, Eq, Hash)]
enum Sharers {
    /// A publisher's keys that are limited to no folder.
    Publisher(Label),
    /// The keys for one folder.
    Folder(Name),
    /// The keys for all of a publisher's folders.
    Folders(Label),
    Everyone,
}

/// Only valid keys get this far, so the operator bounds the allowances.
pub struct Intake {
    bytes: usize,
    bytes_per_publisher: usize,
    benches: usize,
    /// Each recipe that waits for one of everyone's benches has a clone.
    line: Arc<()>,
    allowances: Mutex<HashMap<Sharers, Allowance>>,
    /// For each allowance and peer, the trees that may be fetched at once.
    fetches: Mutex<HashMap<(Sharers, Label), Arc<Semaphore>>>,
}

#[derive(Clone)]
struct Allowance {
    memory: Arc<Semaphore>,
    /// The part of it that may wait for senders.
    arriving: Arc<Semaphore>,
    /// Each allowance may have all benches, but no more of them are in everyone's line. So they take turns.
    benches: Arc<Semaphore>,
    queue: Arc<Semaphore>,
}

/// Room for one tree, until it is dropped.
pub type Room = Vec<OwnedSemaphorePermit>;

/// The memory and the core to make and store one tree, until it is dropped.
pub struct Bench {
    own: Room,
    _everyones: OwnedSemaphorePermit,
    since: Instant,
    line: Weak<()>,
}

impl Drop for Bench {
    /// If others are waiting, its allowance rests for as long as it has worked. So long recipes gain no share.
    fn drop(&mut self) {
        if self.line.strong_count() > 1
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let (own, worked) = (std::mem::take(&mut self.own), self.since.elapsed());
            runtime.spawn(async move {
                sleep(worked).await;
                drop(own);
            });
        }
    }
}

impl Intake {
    /// For a host with this much memory, if that is known. One publisher and its folders never fill it.
    pub fn new(memory_bytes: Option<u64>) -> Self {
        let share = memory_bytes.unwrap_or(u64::MAX) / INTAKE_SHARE;
        let bytes =
            (share.min(INTAKE_BYTES_MAX as u64) as usize).max(4 * INTAKE_BYTES_PER_PUBLISHER_MIN);
        let bytes_per_publisher = (bytes / 4).min(INTAKE_BYTES_PER_PUBLISHER_MAX);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let fitting = usize::try_from(share / MEMORY_BYTES_MAX as u64).unwrap_or(usize::MAX);
        let benches = fitting.min(cores - 1).clamp(1, BENCHES_MAX);
        Self {
            bytes,
            bytes_per_publisher,
            benches,
            line: Arc::default(),
            allowances: Mutex::default(),
            fetches: Mutex::default(),
        }
    }

    /// Waits for room, first come first served.
    pub async fn admit(&self, key: &GrantedKey, bytes: usize) -> Room {
        let mut room = Room::new();
        for Allowance { memory, .. } in self.allowances_of(key) {
            room.push(memory.acquire_many_owned(charge(bytes)).await.expect("none is ever closed"));
        }
        room
    }

    /// Leave to take room for a tree before its bytes have come, if there is any to be had.
    pub fn try_early(&self, key: &GrantedKey, bytes: usize) -> Option<Room> {
        let take =
            |allowance: Allowance| allowance.arriving.try_acquire_many_owned(charge(bytes)).ok();
        self.allowances_of(key).into_iter().map(take).collect()
    }

    /// Waits for a place among the trees that are to be made or fetched.
    pub async fn queue(&self, key: &GrantedKey) -> OwnedSemaphorePermit {
        let own = self.allowances_of(key).swap_remove(0);
        own.queue.acquire_owned().await.expect("none is ever closed")
    }

    /// Waits for the memory and the core to follow a recipe.
    pub async fn bench(&self, key: &GrantedKey) -> Bench {
        let take =
            async |it: Allowance| it.benches.acquire_owned().await.expect("none is ever closed");
        let mut allowances = self.allowances_of(key);
        let everyones = allowances.pop().expect("everyone's comes last");
        let mut own = Room::new();
        for allowance in allowances {
            own.push(take(allowance).await);
        }
        let _in_line = self.line.clone();
        let _everyones = take(everyones).await;
        Bench { own, _everyones, since: Instant::now(), line: Arc::downgrade(&self.line) }
    }

    /// Waits for a turn to fetch a tree from one of the group's origins. No allowance has over half of them.
    pub async fn fetch_from(&self, peer: &Label, key: &GrantedKey) -> Room {
        let mut turns = Room::new();
        for (sharers, _) in self.sharers_with(key) {
            let count =
                if sharers == Sharers::Everyone { PULL_LINKS_MAX } else { PULL_LINKS_MAX / 2 };
            let new = || Arc::new(Semaphore::new(count));
            let line =
                self.fetches.lock().entry((sharers, peer.clone())).or_insert_with(new).clone();
            turns.push(line.acquire_owned().await.expect("none is ever closed"));
        }
        turns
    }

    /// Those whom a key shares allowances with, the fewest first, each with their memory.
    fn sharers_with(&self, key: &GrantedKey) -> impl Iterator<Item = (Sharers, usize)> + use<> {
        let publisher = key.publisher().clone();
        let own = match key.folder() {
            None => vec![(Sharers::Publisher(publisher), self.bytes_per_publisher)],
            Some(folder) => vec![
                (Sharers::Folder(folder.clone()), self.bytes_per_publisher),
                (Sharers::Folders(publisher), 2 * self.bytes_per_publisher),
            ],
        };
        own.into_iter().chain([(Sharers::Everyone, self.bytes)])
    }

    fn allowances_of(&self, key: &GrantedKey) -> Vec<Allowance> {
        let mut allowances = self.allowances.lock();
        let find = |(sharers, limit): (Sharers, usize)| {
            let new = || Allowance {
                memory: Arc::new(Semaphore::new(limit)),
                arriving: Arc::new(Semaphore::new(limit / 2)),
                benches: Arc::new(Semaphore::new(self.benches)),
                queue: Arc::new(Semaphore::new(QUEUED_TREES_MAX)),
            };
            allowances.entry(sharers).or_insert_with(new).clone()
        };
        self.sharers_with(key).map(find).collect()
    }
}

fn charge(bytes: usize) -> u32 {
    bytes.max(INTAKE_BYTES_MIN) as u32
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::FutureExt;
    use ridgeline_proof::testing::{TestKey, label};

    use super::*;

    #[test]
    fn uploads_take_a_quarter_of_a_small_host_and_the_largest_tree_always_fits() {
        let taken_mib = |host_mib: u64| {
            let intake = Intake::new(Some(host_mib << 20));
            let keys = (0..40).map(|number| TestKey::new(&format!("studio-{number}"), 0).granted);
            let admit = |key| intake.admit(&key, INTAKE_BYTES_PER_PUBLISHER_MIN).now_or_never();
            let rooms = Vec::from_iter(keys.filter_map(admit));
            (rooms.len() * INTAKE_BYTES_PER_PUBLISHER_MIN) >> 20
        };
        assert_eq!([1, 512, 1024, 65_536].map(taken_mib), [128, 128, 256, 512]);
    }

    #[test]
    fn one_key_leaves_others_their_turns_at_a_peer() {
        let intake = Intake::new(None);
        let taken = |publisher, peer| {
            let key = TestKey::new(publisher, 0).granted;
            let take = |_| intake.fetch_from(&label(peer), &key).now_or_never();
            Vec::from_iter((0..QUEUED_TREES_MAX).filter_map(take))
        };
        let asks = [("thief", "a"), ("studio", "a"), ("third", "a"), ("third", "b")];
        let turns = asks.map(|(publisher, peer)| taken(publisher, peer));
        assert_eq!(turns.each_ref().map(Vec::len), [8, 8, 0, 8]);
    }

    #[tokio::test(start_paused = true)]
    async fn long_recipes_take_no_more_of_a_bench_than_short_ones() {
        let intake = Intake::new(Some(1));
        let seconds_of = async |publisher, seconds: u64| {
            let (key, end) =
                (TestKey::new(publisher, 0).granted, Instant::now() + Duration::from_secs(400));
            let mut worked = 0;
            while Instant::now() < end {
                let _bench = intake.bench(&key).await;
                sleep(Duration::from_secs(seconds)).await;
                worked += seconds;
            }
            worked
        };
        assert!(seconds_of("studio", 1).await >= 399, "one that is alone never rests");
        let (thief, studio) = tokio::join!(seconds_of("thief", 20), seconds_of("studio", 1));
        assert!(studio * 3 > thief * 2, "{studio} s against {thief}");
    }
}
