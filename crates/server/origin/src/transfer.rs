//! A tree's payloads on a link, the same for uploads and for repair.

use bytes::Bytes;
use ridgeline_control::{LinkError, LinkReader, LinkWriter};
use ridgeline_upload::limits::PIECE_BYTES;

use crate::limits::FRAME_TIME_MAX;

/// Receives frames that add up to `bytes`, and hands each to `take`.
pub async fn receive(
    reader: &mut LinkReader,
    mut bytes: usize,
    mut take: impl FnMut(&[u8]) -> Result<(), LinkError>,
) -> Result<(), LinkError> {
    while let Some(piece) = next_piece(reader, &mut bytes).await? {
        take(&piece)?;
    }
    Ok(())
}

/// Reads and drops the bytes of a refused request. Closing with bytes unread would reset the link, and the refusal with it.
pub async fn skip(reader: &mut LinkReader, bytes: usize) -> Result<(), LinkError> {
    receive(reader, bytes, |_| Ok(())).await
}

/// Receives one frame of the bytes that are `left`, unless none are.
pub async fn next_piece(
    reader: &mut LinkReader,
    left: &mut usize,
) -> Result<Option<Bytes>, LinkError> {
    if *left == 0 {
        return Ok(None);
    }
    let frame = reader.meter().while_moving(FRAME_TIME_MAX, reader.recv_bytes()).await?;
    *left =
        left.checked_sub(frame.len()).filter(|_| !frame.is_empty()).ok_or(LinkError::Malformed)?;
    Ok(Some(frame))
}

pub async fn send(writer: &mut LinkWriter, payloads: &[u8]) -> Result<(), LinkError> {
    for piece in payloads.chunks(PIECE_BYTES) {
        writer.meter().while_moving(FRAME_TIME_MAX, writer.send_bytes(piece)).await?;
    }
    Ok(())
}
