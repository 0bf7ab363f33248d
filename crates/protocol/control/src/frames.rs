//! Cuts a stream into frames. A frame's length is known before any room is made for it.

use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio::io::AsyncReadExt;

use crate::LinkError;
use crate::limits::SHORT_FRAME_BYTES_MAX;
use crate::meter::Stream;

const LENGTH_BYTES: usize = size_of::<u32>();

/// Every method is safe to cancel.
#[derive(Debug)]
pub(crate) struct Frames {
    pub(crate) stream: Stream,
    pub(crate) bytes_max: usize,
    buffer: BytesMut,
}

impl Frames {
    pub(crate) fn new(stream: Stream) -> Self {
        Self { stream, bytes_max: SHORT_FRAME_BYTES_MAX, buffer: BytesMut::new() }
    }

    pub(crate) async fn next_length(&mut self) -> Result<usize, LinkError> {
        self.fill(LENGTH_BYTES).await?;
        let length = (&self.buffer[..]).get_u32() as usize;
        if length > self.bytes_max {
            let message = format!("a message of {length} bytes is over {}", self.bytes_max);
            return Err(io::Error::new(io::ErrorKind::InvalidData, message).into());
        }
        Ok(length)
    }

    pub(crate) async fn next(&mut self) -> Result<Bytes, LinkError> {
        let length = self.next_length().await?;
        self.fill(LENGTH_BYTES + length).await?;
        self.buffer.advance(LENGTH_BYTES);
        let frame = self.buffer.split_to(length).freeze();
        if length > SHORT_FRAME_BYTES_MAX {
            // Or an idle link would keep the memory of its last long frame.
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        Ok(frame)
    }

    /// Reads at most a short frame's worth further than it must.
    async fn fill(&mut self, bytes: usize) -> Result<(), LinkError> {
        while self.buffer.len() < bytes {
            let room = bytes.max(SHORT_FRAME_BYTES_MAX) - self.buffer.len();
            self.buffer.reserve(room);
            match self.stream.read_buf(&mut (&mut self.buffer).limit(room)).await {
                Ok(1..) => {}
                // Frames carry their length, so a missing TLS close alert hides no truncation.
                Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => {
                    return Err(error.into());
                }
                _ => return Err(LinkError::Closed),
            }
        }
        Ok(())
    }
}
