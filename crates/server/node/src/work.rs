//! Tells a process that is opening a large store from one that hangs or spins.

use std::fs;
use std::time::Duration;

use nix::time::clock_getcpuclockid;
use nix::unistd::Pid;

use crate::limits::{START_BYTES_MIN, START_WORK_MIN};

const PAGE_BYTES_MIN: u64 = 4096;

/// What a process has done so far.
#[derive(Clone, Copy)]
pub struct Work {
    time: Duration,
    /// `None` if the kernel does not show them.
    bytes: Option<u64>,
}

impl Work {
    pub fn of(process: Pid) -> Option<Self> {
        let time = clock_getcpuclockid(process).ok()?.now().ok()?.into();
        Some(Self { time, bytes: bytes_of(process) })
    }

    pub fn has_got_on_since(self, before: Self) -> bool {
        self.time >= before.time + START_WORK_MIN
            && self.bytes.zip(before.bytes).is_none_or(|(now, then)| now >= then + START_BYTES_MIN)
    }
}

/// Those that it has read and written, and those of its page faults. proc(5) has the fields.
fn bytes_of(process: Pid) -> Option<u64> {
    let read = |file| fs::read_to_string(format!("/proc/{process}/{file}")).ok();
    let field = |text: &str, at| text.split_whitespace().nth(at)?.parse::<u64>().ok();
    let (io, stat) = (read("io")?, read("stat")?);
    let (_, past_name) = stat.rsplit_once(')')?;
    let faults = field(past_name, 7)? + field(past_name, 9)?;
    Some(field(&io, 1)? + field(&io, 3)? + faults * PAGE_BYTES_MIN)
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    /// It starts no program, which would for a moment hold the locks of other tests.
    #[test]
    fn a_busy_process_gets_on_while_it_reads_and_not_while_it_only_spins() {
        let before = Work::of(Pid::this()).unwrap();
        let busy = |work| Work { time: before.time + START_WORK_MIN, ..work };
        assert!(!busy(before).has_got_on_since(before));
        let mut zeros = fs::File::open("/dev/zero").unwrap();
        (0..START_BYTES_MIN / 1024).for_each(|_| zeros.read_exact(&mut [0; 1024]).unwrap());
        assert!(busy(Work::of(Pid::this()).unwrap()).has_got_on_since(before));
    }
}
