//! Runs on this node's own disk: in its cache, or in an origin's store.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use ridgeline_proof::limits::{RUN_SEGMENTS, SEGMENT_BYTES};
use ridgeline_proof::{BoundFile, Time, VerifiedRoot};

use crate::limits::READ_SEGMENTS;
use crate::{Claim, Macs, Metrics};

/// Holds runs. The relay verifies all that it reads.
///
/// Without `wait` a read runs on a worker, and must fail with [`io::ErrorKind::WouldBlock`] sooner
/// than wait for a disk. It is then repeated with `wait`, on a thread that may block.
pub trait Store: Send + Sync + 'static {
    /// The encoded proof of run `number` of `file`, under `file.key`. `None` if the store lacks it.
    fn proof(&self, file: &BoundFile, number: u32, wait: bool) -> io::Result<Option<Bytes>>;

    /// Fills `into` with the payloads of `indexes`, which lie within one run. False if the store
    /// lacks any.
    fn payloads(
        &self,
        file: &BoundFile,
        indexes: Range<u32>,
        into: &mut [u8],
        wait: bool,
    ) -> io::Result<bool>;

    /// How many of the first of `indexes` it may have. Must not block.
    fn held(&self, _: &BoundFile, indexes: Range<u32>) -> usize {
        indexes.len()
    }

    /// Reports that what it gave for this run did not verify. Must not block.
    fn damaged(&self, file: &BoundFile, number: u32);
}

/// Why a read stopped.
enum Stop {
    Io(io::Error),
    Damaged,
}

impl Stop {
    fn report(self, store: &dyn Store, claim: &Claim, metrics: &Metrics) {
        metrics.count_drop(match self {
            Self::Io(_) => "disk_failed",
            Self::Damaged => "disk_damaged",
        });
        store.damaged(claim.run().file(), claim.run().number());
    }
}

/// Fills as much of `claim` as `store` can. False if that would have to wait for the disk.
pub fn read_stored(
    (store, macs): (&dyn Store, &Macs),
    claim: &mut Claim,
    roots: &[VerifiedRoot],
    (now, wait): (Time, bool),
    metrics: &Metrics,
) -> bool {
    let before = claim.rest().len();
    let read = read((store, macs), claim, roots, (now, wait), metrics);
    metrics.disk_segments.inc_by((before - claim.rest().len()) as u64);
    match read {
        Ok(()) => {}
        Err(Stop::Io(error)) if error.kind() == io::ErrorKind::WouldBlock && !wait => return false,
        Err(stop) => stop.report(store, claim, metrics),
    }
    true
}

/// Checks the `bytes` that have been read from `store` to the front of the claim's room, and says whether
/// they were sound.
pub(crate) fn check_read(
    (store, macs): (&dyn Store, &Macs),
    claim: &mut Claim,
    (now, bytes): (Time, usize),
    metrics: &Metrics,
) -> bool {
    let before = claim.rest().len();
    let checked = commit(claim, macs, (now, bytes), metrics);
    metrics.disk_segments.inc_by((before - claim.rest().len()) as u64);
    checked.map_err(|stop| stop.report(store, claim, metrics)).is_ok()
}

/// A few segments at a time, so that they are framed while the processor's cache still has them.
fn commit(
    claim: &mut Claim,
    macs: &Macs,
    (now, mut bytes): (Time, usize),
    metrics: &Metrics,
) -> Result<(), Stop> {
    loop {
        let step = bytes.min(READ_SEGMENTS as usize * SEGMENT_BYTES);
        let by_mac = claim.commit_stored(now, step, macs).or(Err(Stop::Damaged))?;
        metrics.mac_segments.inc_by(by_mac);
        bytes -= step;
        if bytes == 0 {
            return Ok(());
        }
    }
}

fn read(
    (store, macs): (&dyn Store, &Macs),
    claim: &mut Claim,
    roots: &[VerifiedRoot],
    (now, wait): (Time, bool),
    metrics: &Metrics,
) -> Result<(), Stop> {
    let (file, number) = (claim.run().file().clone(), claim.run().number());
    if claim.run().proof().is_none()
        && let Some(proof) = store.proof(&file, number, wait).map_err(Stop::Io)?
    {
        claim.prove(roots, proof).or(Err(Stop::Damaged))?;
    }
    let held_end = claim.rest().start + store.held(&file, claim.rest()) as u32;
    while claim.rest().start < held_end && !claim.is_in_place() {
        let (rest, proven) = (claim.rest(), claim.run().proof().is_some());
        if !proven && held_end < rest.end {
            break;
        }
        // Pieces are hashed while they are still in the processor's cache.
        let most = if proven && !wait { READ_SEGMENTS } else { RUN_SEGMENTS };
        let piece = rest.start..held_end.min(rest.start + most);
        let bytes = claim.bytes_left().min(piece.len() * SEGMENT_BYTES);
        if !store.payloads(&file, piece, &mut claim.room()[..bytes], wait).map_err(Stop::Io)? {
            break;
        }
        match proven {
            true => commit(claim, macs, (now, bytes), metrics)?,
            // They were stored under another name. A parent has only the proof to send.
            false => claim.set_in_place(true),
        }
    }
    Ok(())
}
