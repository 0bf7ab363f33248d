//! The options of commands that do one run for each of several seeds.

use std::num::NonZero;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

#[derive(clap::Args)]
pub struct Seeds {
    /// The first run's seed. The others count up from it [default: random]
    #[arg(long)]
    seed: Option<u32>,
    /// How many runs
    #[arg(long, default_value = "1")]
    runs: NonZero<u32>,
    /// How many at once [default: as many as suit the machine]
    #[arg(long)]
    jobs: Option<NonZero<usize>>,
}

impl Seeds {
    /// Does every run, given that one keeps about `cores_per_run` cores busy.
    pub fn each<T: Send>(&self, cores_per_run: usize, run: impl Fn(u64) -> T + Sync) -> Vec<T> {
        let first = u64::from(self.seed.unwrap_or_else(|| fastrand::u32(..1_000_000_000)));
        let (next, end) = (AtomicU64::new(first), first + u64::from(self.runs.get()));
        eprintln!("seeds {first} to {}", end - 1);
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let jobs = self.jobs.map_or(cores.div_ceil(cores_per_run), NonZero::get);
        let work = || {
            let seeds = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
            seeds.take_while(|&seed| seed < end).map(&run).collect::<Vec<_>>()
        };
        thread::scope(|scope| {
            let workers: Vec<_> = (0..jobs).map(|_| scope.spawn(work)).collect();
            workers
                .into_iter()
                .flat_map(|worker| worker.join().expect("a run does not panic"))
                .collect()
        })
    }
}
