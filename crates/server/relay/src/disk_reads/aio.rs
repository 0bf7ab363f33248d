//! Direct reads into claims, which the kernel carries out while the caller does something else.
//!
//! This is Linux's own asynchronous I/O (io_submit(2)). Unlike io_uring, containers allow it, and a read
//! that ends interrupts no thread. Starting one can still block, so a worker must not.

#![expect(unsafe_code, reason = "the kernel writes to a claim's room after the call has returned")]

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use libc::{c_long, c_ulong};

use crate::Claim;
use crate::disk::Pages;
use crate::limits::BATCH_READS_MAX;

/// `struct iocb` of `linux/aio_abi.h`. The fields that are left out stay zero, which makes it a read.
#[repr(C)]
#[derive(Default)]
struct Request {
    number: u64,
    key_flags_and_operation: [u32; 3],
    file: u32,
    into: u64,
    bytes: u64,
    offset: u64,
    unused: [u64; 2],
}

/// `struct io_event`.
#[repr(C)]
#[derive(Clone, Copy, Default)]
struct Event {
    number: u64,
    request: u64,
    result: i64,
    unused: i64,
}

/// Pages for the front of a claim's room, and what the caller keeps with them.
pub(super) struct Read<T> {
    pub claim: Claim,
    pub pages: Pages,
    pub with: T,
}

/// The reads that one thread has under way.
pub(super) struct Reads<T> {
    context: c_ulong,
    /// By the number that the kernel gives back.
    begun: [Option<Read<T>>; BATCH_READS_MAX],
}

impl<T> Reads<T> {
    pub fn new() -> io::Result<Self> {
        let mut context: c_ulong = 0;
        // SAFETY: the kernel writes one word.
        check(unsafe { libc::syscall(libc::SYS_io_setup, BATCH_READS_MAX, &raw mut context) })?;
        Ok(Self { context, begun: [const { None }; _] })
    }

    pub fn count(&self) -> usize {
        self.begun.iter().flatten().count()
    }

    pub fn bytes(&self) -> usize {
        self.begun.iter().flatten().map(|read| read.pages.bytes).sum()
    }

    /// Takes reads from `next` while there is room, and starts them. Gives those that the kernel refused.
    pub fn begin(&mut self, mut next: impl FnMut() -> Option<Read<T>>) -> Vec<Read<T>> {
        let mut requests = Vec::new();
        for (number, place) in (0..).zip(&mut self.begun).filter(|(_, place)| place.is_none()) {
            let Some(read) = next() else { break };
            let Read { claim, pages, .. } = place.insert(read);
            requests.push(Request {
                number,
                file: pages.file.as_raw_fd().cast_unsigned(),
                into: claim.room()[..pages.bytes].as_mut_ptr().expose_provenance() as u64,
                bytes: pages.bytes as u64,
                offset: pages.offset,
                ..Request::default()
            });
        }
        let mut requests = Vec::from_iter(&mut requests);
        let (mut left, mut refused) = (&mut requests[..], Vec::new());
        while !left.is_empty() {
            // SAFETY: the kernel marks and copies the requests. `begun` keeps each room, which only the claim's
            // holder may touch, until the kernel has reported that read or the context has ended.
            let taken = check(unsafe {
                libc::syscall(libc::SYS_io_submit, self.context, left.len(), left.as_mut_ptr())
            });
            let taken = taken.unwrap_or(0);
            if taken == 0 {
                refused.extend(self.begun[left[0].number as usize].take());
            }
            left = &mut left[taken.max(1)..];
        }
        refused
    }

    /// The reads that have ended, each with whether it got all of its pages. If none has, it waits for up
    /// to `patience`.
    pub fn collect(&mut self, patience: Duration) -> Vec<(Read<T>, bool)> {
        let mut events = [Event::default(); BATCH_READS_MAX];
        let time = libc::timespec {
            tv_sec: patience.as_secs() as _,
            tv_nsec: patience.subsec_nanos() as _,
        };
        let (least, most, into): (c_long, _, _) = (1, events.len(), events.as_mut_ptr());
        // SAFETY: the kernel writes no more events than there is room for.
        let count = check(unsafe {
            libc::syscall(libc::SYS_io_getevents, self.context, least, most, into, &raw const time)
        });
        // Only a signal makes it fail.
        let ended = events[..count.unwrap_or(0)].iter().map(|event| {
            let read = self.begun[event.number as usize].take().expect("each read ends once");
            let is_whole = usize::try_from(event.result) == Ok(read.pages.bytes);
            (read, is_whole)
        });
        ended.collect()
    }
}

impl<T> Drop for Reads<T> {
    fn drop(&mut self) {
        // SAFETY: the context is this one's own. The call waits for the reads that are under way.
        if check(unsafe { libc::syscall(libc::SYS_io_destroy, self.context) }).is_err() {
            self.begun.iter_mut().filter_map(Option::take).for_each(std::mem::forget);
        }
    }
}

fn check(result: c_long) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::io::Write;
    use std::sync::Arc;

    use ridgeline_proof::Time;
    use ridgeline_proof::limits::SEGMENT_BYTES;

    use super::*;
    use crate::Cache;
    use crate::testing::{MIB, Sample};

    /// Every fifth file cannot be read, and the last segment is cut short.
    #[test]
    fn each_read_comes_back_once_with_its_own_bytes_or_as_failed() {
        const COUNT: u32 = 3 * BATCH_READS_MAX as u32 - 1;
        let sample = Sample::new(0, 0, COUNT as usize * SEGMENT_BYTES);
        let mut stored = tempfile::NamedTempFile::new().unwrap();
        stored.write_all(&sample.signed.bytes[..sample.signed.bytes.len() - 1]).unwrap();
        let unreadable = Arc::new(File::options().write(true).open(stored.path()).unwrap());
        let readable = Arc::new(stored.reopen().unwrap());
        let cache = Cache::new(16 * MIB as u64, Default::default()).unwrap();
        let mut waiting = (0..COUNT).map(|index| {
            let piece = cache.get_or_add(Time::ZERO, &sample.file, index..index + 1).unwrap();
            let file = if index % 5 == 2 { &unreadable } else { &readable }.clone();
            let offset = u64::from(index) * SEGMENT_BYTES as u64;
            let pages = Pages { file, offset, bytes: SEGMENT_BYTES };
            Read { claim: piece.claim(&piece.room()).unwrap(), pages, with: index }
        });

        let (mut reads, mut whole, mut failed) = (Reads::new().unwrap(), Vec::new(), Vec::new());
        while whole.len() + failed.len() < COUNT as usize {
            failed.extend(reads.begin(|| waiting.next()).iter().map(|read| read.with));
            for (Read { mut claim, with, .. }, is_whole) in reads.collect(Duration::from_secs(1)) {
                assert!(!is_whole || *claim.room() == *sample.signed.payloads(with..with + 1));
                if is_whole { &mut whole } else { &mut failed }.push(with);
            }
        }
        failed.sort_unstable();
        assert_eq!(failed, Vec::from_iter((0..COUNT).filter(|&it| it % 5 == 2 || it == COUNT - 1)));
        assert_eq!(reads.count(), 0);
    }
}
