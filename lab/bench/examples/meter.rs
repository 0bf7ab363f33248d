//! Shows the lab's meter against known loads on one core, beside `/proc/stat`.
//!
//! Usage: `cargo run --release -p ridgeline-bench --example meter -- CORE`, on an idle machine.
//! Each load works for a part of every period, and times that work itself. So the truth is its own
//! figure, and the cost of one timer and one waking in each period.

use std::fs::File;
use std::io::Read;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ridgeline_traffic::cores;
use ridgeline_traffic::meter::Meter;

const WINDOW: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
enum Work {
    User,
    Kernel,
}

fn main() -> Result<()> {
    let core: usize = std::env::args().nth(1).context("name a core")?.parse()?;
    println!("work, period in µs: known %, meter %, /proc/stat %");
    for (work, period_micros, share) in [
        (Work::User, 1_000_000, 0.0),
        (Work::User, 20_000, 0.1),
        (Work::Kernel, 20_000, 0.1),
        (Work::Kernel, 20_000, 0.5),
        (Work::User, 20_000, 0.97),
        (Work::User, 1000, 0.1),
        (Work::User, 200, 0.01),
    ] {
        let load = || run(work, Duration::from_micros(period_micros), share);
        let (known, exact) = measure(core, Meter::exact(&[core])?, load)?;
        let (_, rough) = measure(core, Meter::rough(&[core]), load)?;
        println!("{work:?}, {period_micros}: {known:.1}, {exact:.1}, {rough:.1}");
    }
    Ok(())
}

/// The percentage of the core that `load` says it used, and what `meter` says.
fn measure(core: usize, meter: Meter, load: impl Fn() -> Result<f64>) -> Result<(f64, f64)> {
    let before = meter.read()?;
    let known = cores::on(&[core], load)??;
    Ok((100.0 * known, 100.0 * meter.read()?.busy_since(&before)))
}

/// Returns the share of the time in which it worked.
fn run(work: Work, period: Duration, share: f64) -> Result<f64> {
    let mut zeros = File::open("/dev/zero")?;
    let mut buffer = vec![0; 1 << 20];
    let mut worked = Duration::ZERO;
    let started = Instant::now();
    while started.elapsed() < WINDOW {
        let began = Instant::now();
        while began.elapsed() < period.mul_f64(share) {
            match work {
                Work::User => std::hint::spin_loop(),
                Work::Kernel => zeros.read_exact(&mut buffer)?,
            }
        }
        worked += began.elapsed();
        thread::sleep(period.saturating_sub(began.elapsed()));
    }
    Ok(worked.div_duration_f64(started.elapsed()))
}
