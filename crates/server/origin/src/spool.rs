//! Receives the bytes of an uploaded tree, at whatever pace its sender has.
//!
//! A tree is checked and stored from memory, and there is memory for only a few. So the others arrive
//! in files with no name, and take memory only once they are whole. Such a file is gone within
//! seconds, usually before the kernel has written it to the disk. See journal/taking-uploads.md.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use ridgeline_control::{LinkError, LinkReader};
use ridgeline_durable::blocking;
use ridgeline_proof::{GrantedKey, Time};
use ridgeline_upload::Put;
use ridgeline_upload::limits::PIECE_BYTES;
use ridgeline_wire::Refusal;

use crate::intake::Room;
use crate::store::Incoming;
use crate::{Replica, transfer};

/// Receives the bytes that follow `put`. After a failure of the disk it still reads them all, since
/// closing with bytes unread would reset the link, and the refusal with it.
pub async fn receive(
    replica: &Replica,
    key: &GrantedKey,
    reader: &mut LinkReader,
    put: Put,
) -> Result<io::Result<(Incoming, Room)>, LinkError> {
    let sent = put.sent.ranges.bytes() as usize;
    let whole = put.layout.bytes();
    if sent > whole {
        return Err(LinkError::Malformed);
    }
    // A tree that borrows is put together beside the bytes that were sent.
    let memory = whole + if sent < whole { sent } else { 0 };
    let mut left = sent;
    let mut next_piece = async || {
        let piece = transfer::next_piece(reader, &mut left).await?;
        // A thief must not keep the owner's room after the revocation by sending slowly.
        match replica.follower.may_use(Time::now(), key.id()) {
            Err(Refusal::Revoked) => Err(LinkError::Stranger),
            _ => Ok(piece),
        }
    };

    if let Some(_early) = replica.intake.try_early(key, memory) {
        let room = replica.intake.admit(key, memory).await;
        let mut incoming = Incoming::new(put).ok_or(LinkError::Malformed)?;
        while let Some(piece) = next_piece().await? {
            incoming.push(&piece);
        }
        return Ok(Ok((incoming, room)));
    }

    let mut spool = replica.blocking(move |replica| Spool::new(replica, sent)).await;
    while let Some(piece) = next_piece().await? {
        if let Ok(open) = &mut spool
            && let Err(error) = open.write(piece).await
        {
            spool = Err(error);
        }
    }
    let room = replica.intake.admit(key, memory).await;
    let mut incoming = Incoming::new(put).ok_or(LinkError::Malformed)?;
    Ok(blocking(move || spool?.read(incoming.fill()).map(|()| (incoming, room))).await)
}

enum Spool {
    /// No longer than the frame that each link may have in memory anyway.
    Short(Vec<u8>),
    Long(Arc<SpoolFile>),
}

/// Counts against the disk's room until it is dropped.
struct SpoolFile {
    replica: Replica,
    file: File,
    bytes: i64,
}

impl Spool {
    /// Blocks.
    fn new(replica: &Replica, bytes: usize) -> io::Result<Self> {
        if bytes <= PIECE_BYTES {
            return Ok(Self::Short(Vec::new()));
        }
        let file = replica.store.temporary_file()?;
        let others = replica.metrics.origin_spooled_bytes.inc_by(bytes as i64);
        let spool = SpoolFile { replica: replica.clone(), file, bytes: bytes as i64 };
        replica.store.check_room(others as u64 + bytes as u64)?;
        Ok(Self::Long(Arc::new(spool)))
    }

    async fn write(&mut self, piece: bytes::Bytes) -> io::Result<()> {
        match self {
            Self::Short(bytes) => bytes.write_all(&piece),
            Self::Long(spool) => {
                let spool = spool.clone();
                blocking(move || (&spool.file).write_all(&piece)).await
            }
        }
    }

    /// Blocks.
    fn read(self, into: &mut [u8]) -> io::Result<()> {
        match self {
            Self::Short(bytes) => into.copy_from_slice(&bytes),
            Self::Long(spool) => spool.file.read_exact_at(into, 0)?,
        }
        Ok(())
    }
}

impl Drop for SpoolFile {
    fn drop(&mut self) {
        self.replica.metrics.origin_spooled_bytes.dec_by(self.bytes);
    }
}
