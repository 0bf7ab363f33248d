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
    use std::io::{Read, Write};
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn a_busy_process_gets_on_while_it_reads_and_not_while_it_only_spins() {
        const SCRIPT: &str = r#"$| = 1; print 1; <STDIN>; print 2; <STDIN>;
            open(Z, "/dev/zero"); sysread(Z, $_, 4096) for map 0, 1..999; print 3; <STDIN>"#;
        let mut perl = Command::new("perl");
        perl.args(["-e", SCRIPT]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = perl.spawn().unwrap();
        let steps = [0, 1, 2].map(|step| {
            child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
            let work = Work::of(Pid::from_raw(child.id() as i32)).unwrap();
            child.stdin.as_mut().unwrap().write_all(b"\n").unwrap();
            Work { time: START_WORK_MIN * step, ..work }
        });
        assert!(child.wait().unwrap().success());
        let gets_on = [1, 2].map(|step| steps[step].has_got_on_since(steps[step - 1]));
        assert_eq!(gets_on, [false, true]);
    }
}
