//! Log lines, on their way to stderr.

use std::io::{self, IsTerminal, Write};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender, TryRecvError};
use std::sync::{Mutex, OnceLock, PoisonError};
use std::time::Duration;

use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

/// How long a node waits for one line to be written.
const WRITE_PATIENCE: Duration = Duration::from_millis(100);

/// Lines that wait while stderr hangs. Further ones are lost.
#[cfg(unix)]
const LINES_MAX: usize = 4096;

static SCRIBE: OnceLock<Scribe> = OnceLock::new();

/// `RIDGELINE_LOG` is a level, or a list such as `info,openraft=debug`.
pub fn start() {
    let default = Targets::new()
        .with_target("ridgeline", LevelFilter::INFO)
        .with_target("openraft", LevelFilter::OFF)
        .with_default(LevelFilter::WARN);
    let chosen = std::env::var("RIDGELINE_LOG").ok().and_then(|text| text.parse::<Targets>().ok());
    let lines = tracing_subscriber::fmt::layer()
        .with_writer(|| Stderr)
        .with_ansi(io::stderr().is_terminal())
        .log_internal_errors(false);
    tracing_subscriber::registry().with(lines).with(chosen.unwrap_or(default)).init();
}

/// From now on a thread of its own writes the lines, so that a hung disk or a full pipe stops no node.
#[cfg(unix)]
pub fn detach() -> io::Result<()> {
    let give_up_privileges = || drop(ridgeline_filter::give_up_privileges());
    let scribe = Scribe::start(give_up_privileges, io::stderr())?;
    SCRIBE.get_or_init(|| scribe);
    Ok(())
}

struct Stderr;

impl Write for Stderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        match SCRIBE.get() {
            Some(scribe) => scribe.write(line),
            None => io::stderr().write_all(line)?,
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Scribe {
    /// Each with a sender that is dropped once it is written.
    lines: SyncSender<(Vec<u8>, Sender<()>)>,
    /// The last line that was not written in time.
    overdue: Mutex<Option<Receiver<()>>>,
}

impl Scribe {
    #[cfg(unix)]
    fn start(prepare: fn(), mut to: impl Write + Send + 'static) -> io::Result<Self> {
        let (lines, queue) = mpsc::sync_channel::<(Vec<u8>, Sender<()>)>(LINES_MAX);
        std::thread::Builder::new().name("log".to_owned()).spawn(move || {
            prepare();
            for (line, _until_written) in queue {
                // There is nowhere else to say so.
                let _ = to.write_all(&line);
            }
        })?;
        Ok(Self { lines, overdue: Mutex::default() })
    }

    /// Waits for the line, so that a crash loses none, unless an earlier one is still stuck.
    fn write(&self, line: &[u8]) {
        let overdue = || self.overdue.lock().unwrap_or_else(PoisonError::into_inner);
        let is_stuck =
            overdue().as_ref().is_some_and(|it| it.try_recv() == Err(TryRecvError::Empty));
        let (until_written, written) = mpsc::channel();
        if self.lines.try_send((line.to_vec(), until_written)).is_ok()
            && !is_stuck
            && written.recv_timeout(WRITE_PATIENCE) == Err(RecvTimeoutError::Timeout)
        {
            *overdue() = Some(written);
        }
    }
}

#[cfg(all(test, unix))]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::time::Instant;

    use super::*;

    #[test]
    fn a_log_that_takes_nothing_holds_nobody_up_and_later_gets_the_first_lines_in_order() {
        let (reader, writer) = io::pipe().unwrap();
        let (scribe, began) = (Scribe::start(|| {}, writer).unwrap(), Instant::now());
        (0..3 * LINES_MAX).for_each(|number| scribe.write(format!("{number:1000}\n").as_bytes()));
        assert!(began.elapsed() < 300 * WRITE_PATIENCE);
        drop(scribe);
        let lines = BufReader::new(reader).lines().map(|it| it.unwrap().trim().parse().unwrap());
        let numbers: Vec<usize> = lines.collect();
        assert!(numbers.is_sorted() && (LINES_MAX..2 * LINES_MAX).contains(&numbers.len()));
    }
}
