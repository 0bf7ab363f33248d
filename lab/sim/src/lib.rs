//! Five simulations. One seed always gives the same run, so a failure replays exactly.
//!
//! [`simulate_registry`] runs the real registry, [`simulate_origins`] real origins,
//! [`simulate_history`] real followers whose catalogues are compacted, and
//! [`simulate_crowd`] an edge's real scheduler.
//! [`simulate`] runs the real rounds, lease, pending table and memory cache of five relays, on a
//! network with false clocks, crashes and a lying core. In that one the registry, the origins, the
//! catalogue and the disks are models, which it trusts.

mod consensus;
mod content;
mod crowd;
pub mod decoders;
mod faults;
mod history;
mod hosts;
mod invariants;
mod lies;
mod limits;
mod network;
mod registry;
mod relay;
mod storage;
mod summary;
mod world;

use std::panic::{AssertUnwindSafe, catch_unwind};

pub use consensus::simulate_registry;
pub use crowd::simulate_crowd;
pub use history::simulate_history;
pub use storage::simulate_origins;
pub use summary::{Run, Summary, Tally};

/// Simulates one seed. With `trace`, every fault and answer is described to it.
pub fn simulate(seed: u64, trace: Option<&mut dyn FnMut(String)>) -> Run {
    let mut world = world::World::new(seed, trace);
    let outcome = catch_unwind(AssertUnwindSafe(|| world.run()));
    let violation = outcome.unwrap_or_else(|_| Err("the code panicked".into())).err();
    let at = world.network.now.as_secs_f64();
    Run { violation: violation.map(|detail| format!("at {at:.3} s: {detail}")), ..world.report }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_seed_breaks_a_promise() {
        // In 6117 a fetch may stay for ever with a liar, since the other core has refused it. In the
        // last five, both cores lose the registry and may wait for each other.
        for seed in (0..40).chain([6117, 7_700_620, 7_700_793, 7_700_933, 7_701_245, 7_702_086]) {
            let run = simulate(seed, None);
            assert_eq!(
                run.violation, None,
                "replay with `ridgeline lab sim --seed {seed} --trace`"
            );
            assert!(run.operations.of("segment") > 0 && run.faults.total() > 0);
        }
    }

    #[test]
    fn a_seed_replays_exactly() {
        let traced = |seed| {
            let mut lines = Vec::new();
            (simulate(seed, Some(&mut |line| lines.push(line))), lines)
        };
        assert!((0..5).all(|seed| traced(seed) == traced(seed)));
        assert_ne!(traced(1).1, traced(2).1);
    }
}
