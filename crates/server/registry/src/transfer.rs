//! Long streams of bytes on a link: chunks, and then an empty one.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use ridgeline_control::{Link, LinkError};
use ridgeline_durable::blocking;

use crate::limits::{CHUNK_BYTES, TRANSFER_TIMEOUT};
use crate::state::{ImageWriter, State};

/// Sends an image as one stream.
pub(crate) async fn send_image(
    link: &mut Link,
    state: &Arc<State>,
    mut image: ImageWriter,
) -> Result<(), LinkError> {
    let state = state.clone();
    send_pieces(link, move || state.image_piece(&mut image)).await?;
    send_end(link).await
}

pub(crate) async fn send_pieces(
    link: &mut Link,
    mut next: impl FnMut() -> io::Result<Option<Vec<u8>>> + Send + 'static,
) -> Result<(), LinkError> {
    loop {
        let piece;
        (piece, next) = blocking(move || (next(), next)).await;
        let Some(piece) = piece? else { return Ok(()) };
        send_piece(link, piece.into()).await?;
    }
}

pub(crate) async fn send_piece(link: &mut Link, piece: Bytes) -> Result<(), LinkError> {
    for chunk in piece.chunks(CHUNK_BYTES) {
        link.meter().while_moving(TRANSFER_TIMEOUT, link.send(&piece.slice_ref(chunk))).await?;
    }
    Ok(())
}

pub(crate) async fn send_end(link: &mut Link) -> Result<(), LinkError> {
    link.meter().while_moving(TRANSFER_TIMEOUT, link.send(&Bytes::new())).await
}

/// Receives one stream into a nameless file in `folder`, which is ready to be read.
pub(crate) async fn receive_file(link: &mut Link, folder: &Path) -> Result<File, LinkError> {
    let disk_failed = |error: &io::Error| {
        ridgeline_control::OUTGOING.warn(format_args!("cannot store a registry's state: {error}"));
    };
    let file = tempfile::tempfile_in(folder).inspect_err(disk_failed)?;
    let writing = Arc::new(file.try_clone()?);
    loop {
        let chunk: Bytes = link.meter().while_moving(TRANSFER_TIMEOUT, link.recv()).await?;
        if chunk.is_empty() {
            (&file).rewind()?;
            return Ok(file);
        }
        let mut writing = writing.clone();
        blocking(move || writing.write_all(&chunk)).await.inspect_err(disk_failed)?;
    }
}
