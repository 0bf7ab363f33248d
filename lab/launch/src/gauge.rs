//! How busy this machine is, and how fast.

use std::fs;
use std::hint::black_box;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use ridgeline_proof::{Hash, Time};
use ridgeline_traffic::meter::Meter;
use rustix::fs::{major, minor};
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::child::{all_at_once, sleep_until};
use crate::record::Usage;

const SECOND: Duration = Duration::from_secs(1);

/// Takes a reading each second.
pub struct Gauge {
    stop: Sender<()>,
    thread: JoinHandle<Result<Vec<Usage>>>,
}

impl Gauge {
    /// It also watches the disk that `folder` is on, if that is on one.
    pub fn start(start: Time, folder: &Path) -> Result<Self> {
        let device = fs::metadata(folder)?.dev();
        let disk =
            PathBuf::from(format!("/sys/dev/block/{}:{}/stat", major(device), minor(device)));
        let cores = processors()?;
        let (stop, stopped) = mpsc::channel();
        let watch = move || {
            sleep_until(start);
            let meter = Meter::rough(&cores);
            let mut seconds = Vec::new();
            let mut last = (meter.read()?, busy_millis(&disk));
            loop {
                let due = start + SECOND * (seconds.len() as u32 + 1);
                if stopped.recv_timeout(due - Time::now()) != Err(RecvTimeoutError::Timeout) {
                    return Ok(seconds);
                }
                let now = (meter.read()?, busy_millis(&disk));
                // A reading that is late stands for all the seconds that it missed.
                let missed = 1 + (Time::now() - due).as_secs() as usize;
                let usage = Usage {
                    computing: now.0.busy_since(&last.0) / cores.len() as f64,
                    stolen: now.0.stolen_share_since(&last.0),
                    disk: (now.1 - last.1) / 1e3 / missed as f64,
                };
                seconds.resize(seconds.len() + missed, usage);
                last = now;
            }
        };
        Ok(Self { stop, thread: thread::spawn(watch) })
    }

    pub fn finish(self) -> Result<Vec<Usage>> {
        drop(self.stop);
        self.thread.join().expect("a gauge does not panic")
    }
}

/// Those that this thread may use.
pub fn processors() -> Result<Vec<usize>> {
    let mask = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&processor| mask.is_set(processor)).collect())
}

/// `io_ticks`, the tenth field in the kernel's Documentation/block/stat.rst.
fn busy_millis(disk: &Path) -> f64 {
    let text = fs::read_to_string(disk).unwrap_or_default();
    text.split_whitespace().nth(9).and_then(|field| field.parse().ok()).unwrap_or(0.0)
}

/// The hashes that each processor makes in a second, while all do.
pub fn speed(processors: usize) -> Result<f64> {
    let end = Time::now() + SECOND;
    let hash = |_: &()| {
        let mut count = 0;
        while Time::now() < end {
            black_box(Hash::of(black_box(&[0; 1024])));
            count += 1;
        }
        Ok(f64::from(count))
    };
    Ok(all_at_once(&vec![(); processors], hash)?.iter().sum::<f64>() / processors as f64)
}
