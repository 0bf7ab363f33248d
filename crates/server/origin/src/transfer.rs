//! A tree's payloads on a link, the same for uploads and for repair.

use ridgeline_control::{LinkError, LinkReader, LinkWriter};
use ridgeline_upload::limits::PIECE_BYTES;

use crate::limits::FRAME_TIME_MAX;

/// Receives frames that add up to `bytes`, and hands each to `take`.
pub async fn receive(
    reader: &mut LinkReader,
    mut bytes: usize,
    mut take: impl FnMut(&[u8]) -> Result<(), LinkError>,
) -> Result<(), LinkError> {
    while bytes > 0 {
        let frame = reader.meter().while_moving(FRAME_TIME_MAX, reader.recv_bytes()).await?;
        let left = bytes.checked_sub(frame.len()).filter(|_| !frame.is_empty());
        bytes = left.ok_or(LinkError::Malformed)?;
        take(&frame)?;
    }
    Ok(())
}

pub async fn send(writer: &mut LinkWriter, payloads: &[u8]) -> Result<(), LinkError> {
    for piece in payloads.chunks(PIECE_BYTES) {
        writer.meter().while_moving(FRAME_TIME_MAX, writer.send_bytes(piece)).await?;
    }
    Ok(())
}
