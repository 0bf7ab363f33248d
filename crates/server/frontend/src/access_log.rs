//! An edge's access log: one JSON object a line. A thread of its own writes it, and a worker that
//! finds its queue full drops the line.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::net::IpAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use ridgeline_metrics::Counter;
use ridgeline_proof::Name;
use serde::Serialize;

/// Lines that may wait for the disk.
const QUEUE_LINES: usize = 32_768;

/// The writer sleeps between batches, so that no worker ever has to wake it.
const WRITE_EVERY: Duration = Duration::from_millis(100);

/// How long a process that ends waits for the last batch. The disk may hang.
const LAST_WRITE_WITHIN: Duration = Duration::from_secs(2);

/// A longer path is cut, since it is no name.
pub(crate) const PATH_BYTES_MAX: usize = 3 * ridgeline_proof::limits::NAME_BYTES_MAX;

/// What was asked for, and the answer.
#[derive(Serialize)]
#[serde(tag = "protocol", rename_all = "snake_case")]
pub(crate) enum Access {
    Http {
        method: String,
        path: String,
        status: u16,
        length: u64,
        sent: u64,
        first_byte_ms: f64,
        duration_ms: f64,
    },
    /// An ask for content that was taken up.
    Asks { name: Name, offset: u64, length: u64 },
}

#[derive(Serialize)]
struct Line {
    unix_ms: u64,
    address: IpAddr,
    #[serde(flatten)]
    access: Access,
}

pub(crate) struct AccessLog {
    queue: SyncSender<Line>,
    dropped: Counter,
    /// Dropping it has the writer finish. Nothing is sent on either.
    stop: Option<SyncSender<()>>,
    stopped: Mutex<Receiver<()>>,
}

impl Drop for AccessLog {
    fn drop(&mut self) {
        self.stop = None;
        let _ = self.stopped.lock().recv_timeout(LAST_WRITE_WITHIN);
    }
}

impl AccessLog {
    /// Fails if the file cannot be opened now. Later failures only count as drops.
    pub fn start(path: &Path, dropped: Counter) -> io::Result<Self> {
        open(path)?;
        let ((queue, lines), path, lost) =
            (sync_channel(QUEUE_LINES), path.to_owned(), dropped.clone());
        let ((stop, stopping), (running, stopped)) = (sync_channel(0), sync_channel(0));
        std::thread::Builder::new().name("access-log".into()).spawn(move || {
            write(&path, &lines, &stopping, &lost);
            drop(running);
        })?;
        Ok(Self { queue, dropped, stop: Some(stop), stopped: Mutex::new(stopped) })
    }

    pub fn note(&self, address: IpAddr, access: Access) {
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        if self.queue.try_send(Line { unix_ms, address, access }).is_err() {
            self.dropped.inc();
        }
    }
}

/// The log holds players' addresses, so other users cannot read it.
fn open(path: &Path) -> io::Result<File> {
    File::options().create(true).append(true).mode(0o640).open(path)
}

/// Each batch opens the file anew, so it can be rotated by renaming it.
fn write(path: &Path, lines: &Receiver<Line>, stopping: &Receiver<()>, dropped: &Counter) {
    let (mut was_failing, mut is_last) = (false, false);
    while !is_last {
        is_last = stopping.recv_timeout(WRITE_EVERY) != Err(RecvTimeoutError::Timeout);
        let batch: Vec<_> = lines.try_iter().take(QUEUE_LINES).collect();
        if batch.is_empty() {
            continue;
        }
        let written = append(path, &batch);
        if let Err(error) = &written {
            dropped.inc_by(batch.len() as u64);
            if !was_failing {
                tracing::warn!("cannot write the access log {}: {error}", path.display());
            }
        }
        was_failing = written.is_err();
    }
}

/// Each write is of whole lines, since two of a node's processes share the file after a restart.
fn append(path: &Path, batch: &[Line]) -> io::Result<()> {
    let mut file = BufWriter::with_capacity(1 << 16, open(path)?);
    for line in batch {
        let mut text = serde_json::to_vec(line)?;
        text.push(b'\n');
        file.write_all(&text)?;
    }
    file.flush()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_writers_of_one_file_leave_whole_lines() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let line = |unix_ms| {
            let (method, path) = ("GET".into(), "/studio/\"patch\"\n".into());
            let access = Access::Http {
                method,
                path,
                status: 200,
                length: 1,
                sent: 1,
                first_byte_ms: 0.1,
                duration_ms: 0.2,
            };
            Line { unix_ms, address: [192, 0, 2, 1].into(), access }
        };
        let batch = Vec::from_iter((0..QUEUE_LINES as u64).map(line));
        std::thread::scope(|scope| {
            (0..2).for_each(|_| _ = scope.spawn(|| append(file.path(), &batch).unwrap()));
        });
        let text = std::fs::read_to_string(file.path()).unwrap();
        let is_whole = |line: &&str| serde_json::from_str::<serde_json::Value>(line).is_ok();
        assert_eq!(text.lines().filter(is_whole).count(), 2 * QUEUE_LINES);
    }
}
