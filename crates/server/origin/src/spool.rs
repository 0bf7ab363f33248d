//! Receives the bytes of an uploaded tree, at whatever pace its sender has.
//!
//! A tree is checked and stored from memory, and there is memory for only a few. So the others arrive
//! in files with no name, and take memory only once they are whole. Such a file is gone within
//! seconds, usually before the kernel has written it to the disk. See journal/taking-uploads.md.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use ridgeline_control::{LinkError, LinkReader};
use ridgeline_durable::blocking;
use ridgeline_upload::Put;
use ridgeline_upload::limits::PIECE_BYTES;

use crate::intake::Room;
use crate::store::Incoming;
use crate::uploader::Uploader;
use crate::{Replica, transfer};

/// Receives the bytes that follow `put`.
pub async fn receive(
    uploader: &Uploader,
    reader: &mut LinkReader,
    put: Put,
) -> Result<io::Result<(Incoming, Room)>, LinkError> {
    if !put.is_consistent() {
        return Err(LinkError::Malformed);
    }
    let Uploader { replica, key } = uploader;
    let (mut left, memory) = (put.sent.ranges.bytes() as usize, put.memory_bytes());
    if let Some(_early) = replica.intake.try_early(key, memory) {
        let room = replica.intake.admit(key, memory).await;
        let mut incoming = Incoming::new(put).ok_or(LinkError::Malformed)?;
        while let Some(piece) = next_piece(uploader, reader, &mut left).await? {
            incoming.push(&piece);
        }
        return Ok(Ok((incoming, room)));
    }

    let spool = Spool::receive(uploader, reader, left).await?;
    let room = replica.intake.admit(key, memory).await;
    let mut incoming = Incoming::new(put).ok_or(LinkError::Malformed)?;
    Ok(blocking(move || spool?.read(incoming.fill()).map(|()| (incoming, room))).await)
}

async fn next_piece(
    uploader: &Uploader,
    reader: &mut LinkReader,
    left: &mut usize,
) -> Result<Option<Bytes>, LinkError> {
    let piece = transfer::next_piece(reader, left).await?;
    // A thief must not keep the owner's room after the revocation by sending slowly.
    if uploader.is_revoked() { Err(LinkError::Stranger) } else { Ok(piece) }
}

/// Bytes that have arrived, and take little memory yet.
pub enum Spool {
    /// No longer than the frame that each link may have in memory anyway.
    Short(Vec<u8>),
    Long(Arc<SpoolFile>),
}

/// Counts against the disk's room until it is dropped.
pub struct SpoolFile {
    replica: Replica,
    file: File,
    bytes: i64,
}

impl Spool {
    /// Receives so many bytes. After a failure of the disk it still reads them all, since closing with bytes
    /// unread would reset the link, and the refusal with it.
    pub async fn receive(
        uploader: &Uploader,
        reader: &mut LinkReader,
        mut left: usize,
    ) -> Result<io::Result<Self>, LinkError> {
        let mut spool = uploader.replica.blocking(move |replica| Self::new(replica, left)).await;
        while let Some(piece) = next_piece(uploader, reader, &mut left).await? {
            if let Ok(open) = &mut spool
                && let Err(error) = open.write(piece).await
            {
                spool = Err(error);
            }
        }
        Ok(spool)
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Short(bytes) => bytes.len(),
            Self::Long(spool) => spool.bytes as usize,
        }
    }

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

    async fn write(&mut self, piece: Bytes) -> io::Result<()> {
        match self {
            Self::Short(bytes) => bytes.write_all(&piece),
            Self::Long(spool) => {
                let spool = spool.clone();
                blocking(move || (&spool.file).write_all(&piece)).await
            }
        }
    }

    /// Blocks.
    pub fn read(self, into: &mut [u8]) -> io::Result<()> {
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
