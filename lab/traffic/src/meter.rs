//! Measures how much of some cores is in use, with interrupts, timers and all other kernel work.
//!
//! `/proc/stat` counts falling asleep and waking as work, though a busier core would not pay that,
//! and on some virtual machines it is dear. So a thread of the lowest priority spins on each core,
//! and adds up the time that is left for it.
//! See journal/a-rig-that-says-when-it-is-the-limit.md.

use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::cores::{self, Times};

/// If more than this passes between two looks at the clock, something else had the core. A look
/// takes 20 to 50 ns, and the shortest interrupt about 1,000.
const STEP_MAX: Duration = Duration::from_nanos(500);

/// How often a spinner works out its share of the core.
const SPELL: Duration = Duration::from_millis(100);

/// With less of a spell than this, a spinner rests. The kernel stops real-time threads for 50 ms
/// to feed a thread that has had under a twentieth of a second, and the rig's receiving threads are
/// real-time. So full a core seldom sleeps, and `/proc/stat` is right about it.
const SHARE_MIN: f64 = 0.08;

/// How long it then rests.
const REST: Duration = Duration::from_millis(400);

/// It measures until it is dropped.
#[derive(Debug)]
pub struct Meter {
    cores: Vec<usize>,
    shared: Arc<Shared>,
    spinners: Vec<JoinHandle<()>>,
}

#[derive(Debug, Default)]
struct Shared {
    spun_nanos: AtomicU64,
    stop: AtomicBool,
}

/// Running totals over a meter's cores.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    at: Instant,
    cores: usize,
    times: Times,
    /// The time that the spinners have had.
    pub spun: Duration,
}

impl Reading {
    /// The cores' worth of work that was done since `earlier`. Stolen time is not work.
    pub fn busy_since(&self, earlier: &Self) -> f64 {
        let unused = |reading: &Self| reading.spun + reading.times.idle + reading.times.stolen;
        (self.cores as f64 - self.rate_since(earlier, unused)).max(0.0)
    }

    /// The share of the cores' time that was work, or that a virtual machine's host took.
    pub fn fullness_since(&self, earlier: &Self) -> f64 {
        self.busy_since(earlier) / self.cores.max(1) as f64 + self.stolen_share_since(earlier)
    }

    /// The share that the host took.
    pub fn stolen_share_since(&self, earlier: &Self) -> f64 {
        self.rate_since(earlier, |reading| reading.times.stolen) / self.cores.max(1) as f64
    }

    fn rate_since(&self, earlier: &Self, total: impl Fn(&Self) -> Duration) -> f64 {
        total(self).saturating_sub(total(earlier)).div_duration_f64(self.at - earlier.at)
    }
}

impl Meter {
    /// A meter with no spinners. It is right only about cores that are nearly full.
    pub fn rough(cores: &[usize]) -> Self {
        Self { cores: cores.to_vec(), shared: Arc::default(), spinners: Vec::new() }
    }

    /// A meter that is right at any load. It needs `chrt`.
    pub fn exact(cores: &[usize]) -> Result<Self> {
        let mut meter = Self::rough(cores);
        for &core in cores {
            let shared = meter.shared.clone();
            let (sender, started) = mpsc::channel();
            let spinner = move || {
                // `/proc/stat` then shows its time as that of a program that gives way.
                let _ = rustix::process::nice(19);
                let _ = sender.send(rustix::thread::gettid().as_raw_pid());
                spin(&shared);
            };
            let thread = thread::Builder::new().name("meter".into());
            meter.spinners.push(cores::on(&[core], || thread.spawn(spinner))??);
            let id = started.recv()?.to_string();
            let lowered = Command::new("chrt").args(["--idle", "-p", "0", &id]).status();
            ensure!(lowered.context("cannot run chrt")?.success(), "chrt refused a spinner");
        }
        Ok(meter)
    }

    /// The totals now.
    pub fn read(&self) -> Result<Reading> {
        Ok(Reading {
            times: cores::times(&self.cores)?,
            spun: Duration::from_nanos(self.shared.spun_nanos.load(Ordering::Relaxed)),
            at: Instant::now(),
            cores: self.cores.len(),
        })
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.shared.stop.store(true, Ordering::Relaxed);
        for spinner in self.spinners.drain(..) {
            let _ = spinner.join();
        }
    }
}

fn spin(shared: &Shared) {
    while !shared.stop.load(Ordering::Relaxed) {
        let began = Instant::now();
        let mut spun = Duration::ZERO;
        while began.elapsed() < SPELL {
            let more = spin_briefly();
            shared.spun_nanos.fetch_add(more.as_nanos() as u64, Ordering::Relaxed);
            spun += more;
        }
        if spun.div_duration_f64(began.elapsed()) < SHARE_MIN {
            thread::sleep(REST);
        }
    }
}

/// Spins for a millisecond, and returns how much of it this thread had.
fn spin_briefly() -> Duration {
    let mut last = Instant::now();
    let end = last + Duration::from_millis(1);
    let mut spun = Duration::ZERO;
    while last < end {
        let now = Instant::now();
        let step = now - last;
        if step <= STEP_MAX {
            spun += step;
        }
        last = now;
    }
    spun
}
