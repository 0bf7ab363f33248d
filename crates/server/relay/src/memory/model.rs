//! Every order in which threads can fill and read one run, under loom:
//! `cargo test -p ridgeline-relay --features model model::`. No other test runs with that feature.
//!
//! Loom cannot see the pool's memory, so each segment has a cell that is touched along with it. Loom
//! fails if a write to a cell is not ordered before or after every other use.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Wake, Waker};

use loom::cell::UnsafeCell;
pub use loom::sync::atomic::AtomicU64;
use ridgeline_proof::Time;
use ridgeline_proof::limits::SEGMENT_BYTES;

use super::{Cache, Run, Wait};
use crate::testing::Sample;

/// Loom's, with the interface of `parking_lot`'s.
#[derive(Default)]
pub struct Mutex<T>(loom::sync::Mutex<T>);

impl<T> Mutex<T> {
    pub fn lock(&self) -> loom::sync::MutexGuard<'_, T> {
        self.0.lock().unwrap()
    }
}

struct Shared {
    sample: Arc<Sample>,
    run: Arc<Run>,
    cells: [UnsafeCell<()>; 2],
    woken: AtomicBool,
}

// SAFETY: loom checks each use of the cells.
unsafe impl Sync for Shared {}

impl Wake for Shared {
    fn wake(self: Arc<Self>) {
        self.woken.store(true, Relaxed);
    }
}

impl Shared {
    /// Writes what it can claim of `indexes`, and gives up once `good` of them have verified.
    fn fill(&self, indexes: Range<u32>, good: usize) {
        let Some(mut claim) = self.run.claim(&indexes) else { return };
        claim.rest().for_each(|index| self.cells[index as usize].with_mut(drop));
        let bytes = self.sample.signed.payloads(claim.rest());
        claim.room().copy_from_slice(&bytes);
        claim.commit(Time::ZERO, good * SEGMENT_BYTES).unwrap();
    }

    fn read(&self) {
        let verified = self.run.verified(&(0..2));
        verified.clone().for_each(|index| self.cells[index as usize].with(drop));
        assert!(self.sample.signed.bytes.starts_with(&self.run.bytes(&verified)));
    }
}

fn check(scene: impl Fn(Arc<Shared>) + Send + Sync + 'static) {
    let sample = Arc::new(Sample::new(0, 0, SEGMENT_BYTES + 9));
    let mut model = loom::model::Builder::new();
    model.preemption_bound = Some(3);
    model.check(move || {
        let cache = Cache::new(0, Default::default()).unwrap();
        let run = cache.get_or_add(Time::ZERO, &sample.file, 0..2).unwrap();
        let (roots, proof) = (sample.signed.roots(0), sample.signed.proofs[0].clone());
        run.claim(&(0..0)).unwrap().prove(&roots, proof).unwrap();
        let cells = [(); 2].map(UnsafeCell::new);
        scene(Arc::new(Shared { sample: sample.clone(), run, cells, woken: false.into() }));
    });
}

#[test]
fn no_segment_is_written_while_anyone_else_reads_or_writes_it() {
    check(|shared| {
        let fillers = [1, 2].map(|good| {
            let shared = shared.clone();
            loom::thread::spawn(move || shared.fill(0..2, good))
        });
        // Loom would not try this read later of itself, since each filler loads the same word first.
        for _ in 0..3 {
            shared.read();
            loom::thread::yield_now();
        }
        fillers.into_iter().for_each(|filler| filler.join().unwrap());
        shared.read();
    });
}

#[test]
fn a_reader_who_was_listed_is_woken_however_the_claim_ends() {
    for good in [0, 2] {
        check(move |shared| {
            let filler = shared.clone();
            let filler = loom::thread::spawn(move || filler.fill(0..2, good));
            let waited = shared.run.wait(&(1..2), &Waker::from(shared.clone()));
            filler.join().unwrap();
            assert_eq!(matches!(waited, Wait::Listed(_)), shared.woken.load(Relaxed));
        });
    }
}
