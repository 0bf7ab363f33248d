//! Reading what an earlier process left, while the relay already serves and writes.
//!
//! The newest files come first, since they have what is in use. Until a file is read, its content is
//! fetched from a parent.

use std::fs::File;
use std::io::{self, Read};

use super::record::{self, Header, LogId, MAGIC};
use super::{Disk, list, threads};

impl Disk {
    /// Counts the folder's files against the quota, and gives them, oldest first.
    pub(super) fn open_logs(&self) -> Vec<LogId> {
        let logs = self.until_done("read the cache", || self.list()).unwrap_or_default();
        for &log in &logs {
            let length = self.path(log).metadata().map(|file| file.len());
            if !length.is_ok_and(|length| self.index.open(log, length)) {
                self.discard(log);
            }
        }
        logs
    }

    /// Puts the records of these files into the index, unless the cache is closed first.
    pub(super) fn load(&self, logs: Vec<LogId>) {
        threads::for_each("cache-load", logs, |log| self.load_one(log));
    }

    fn load_one(&self, log: LogId) {
        if self.is_closed() || self.index.log(log.number) != Some(log) {
            return;
        }
        let has_room = self.index.usage().memory < self.limit().memory;
        let headers = if has_room { self.finish(log).unwrap_or_default() } else { Vec::new() };
        if headers.is_empty() || !self.index.add(log, &headers) {
            self.discard(log);
        }
        self.note_usage();
    }

    /// The headers of a file that nobody appends to. If it has no list, it is given one.
    pub(super) fn finish(&self, log: LogId) -> io::Result<Vec<Header>> {
        let (mut file, mut magic) = (File::open(self.path(log))?, [0; MAGIC.len()]);
        file.read_exact(&mut magic)?;
        if magic != MAGIC {
            return Ok(Vec::new());
        }
        if let Some(headers) = list::read(&file)? {
            return Ok(headers);
        }
        let headers = record::scan(&file)?;
        // Bytes that belong to no record could not be erased with their name.
        if file.metadata()?.len() > list::end_of(&headers) {
            File::options().write(true).open(self.path(log))?.set_len(list::end_of(&headers))?;
        }
        self.write_list(log, &headers);
        Ok(headers)
    }

    /// A failure costs only a scan at the next start.
    pub(super) fn write_list(&self, log: LogId, headers: &[Header]) {
        let file = File::options().write(true).open(self.path(log));
        if let Err(error) = file.and_then(|file| list::write(&file, headers)) {
            tracing::debug!(%error, file = log.file_name(), "a cache file has no list");
        }
    }
}
