//! Memory that is touched before a trial, and freed as the players arrive.
//!
//! A virtual machine's first touch of a page can cost twenty times as much as a later one. A trial that
//! got such pages would measure the host. The kernel gives out first what was freed last.

use std::io;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use memmap2::{Advice, MmapMut};

use crate::cores;

/// What is freed at once.
const PIECE_BYTES: usize = 32 << 20;

const PAGE_BYTES: usize = 4096;

pub(crate) struct Reserve(Vec<MmapMut>);

impl Reserve {
    /// Touches so many `bytes` on these `cores`, or half of what is available if that is less.
    pub fn touch(bytes: u64, cores: &[usize]) -> Result<Self> {
        let pieces = bytes.min(available_bytes()? / 2) as usize / PIECE_BYTES;
        let share = |thread| {
            let own = (thread..pieces).step_by(cores.len());
            Vec::from_iter(own.map(|_| touched(PIECE_BYTES)))
        };
        let pieces = cores::on(cores, || {
            thread::scope(|scope| {
                let threads = (0..cores.len()).map(|thread| scope.spawn(move || share(thread)));
                let threads = Vec::from_iter(threads).into_iter();
                threads
                    .flat_map(|it| it.join().expect("it does not panic"))
                    .collect::<io::Result<_>>()
            })
        })??;
        Ok(Self(pieces))
    }

    /// Takes `time`, and frees it evenly meanwhile: a guest hands pages that stay free back to its host.
    pub fn free_during(self, time: Duration) {
        let (began, pieces) = (Instant::now(), self.0.len() as u32);
        let wait_until =
            |after: Duration| sleep((began + after).saturating_duration_since(Instant::now()));
        for (piece, number) in self.0.into_iter().zip(0..) {
            wait_until(time * number / pieces);
            drop(piece);
        }
        wait_until(time);
    }
}

/// Memory whose every page is there already.
pub(crate) fn touched(bytes: usize) -> io::Result<MmapMut> {
    let mut memory = MmapMut::map_anon(bytes)?;
    // Small pages only cost more.
    let _ = memory.advise(Advice::HugePage);
    memory.iter_mut().step_by(PAGE_BYTES).for_each(|byte| *byte = 1);
    Ok(memory)
}

fn available_bytes() -> Result<u64> {
    let text = std::fs::read_to_string("/proc/meminfo")?;
    let mut words = text.split_whitespace().skip_while(|&word| word != "MemAvailable:");
    Ok(words.nth(1).context("/proc/meminfo has no MemAvailable")?.parse::<u64>()? << 10)
}
