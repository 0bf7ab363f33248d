//! Cuts a stream into frames. A frame's length is known before any room is made for it.

use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio::io::AsyncReadExt;

use crate::limits::SHORT_FRAME_BYTES_MAX;
use crate::meter::Stream;
use crate::{LinkError, squeezed};

const LENGTH_BYTES: usize = size_of::<u32>();

/// Every method is safe to cancel.
#[derive(Debug)]
pub(crate) struct Frames {
    pub(crate) stream: Stream,
    pub(crate) bytes_max: usize,
    pub(crate) takes_squeezed: bool,
    buffer: BytesMut,
}

/// What the start of a frame says.
#[derive(Clone, Copy)]
pub(crate) struct Head {
    /// That of its message.
    pub(crate) length: usize,
    /// The bytes that cross the link for it.
    pub(crate) body_bytes: usize,
    is_squeezed: bool,
}

impl Frames {
    pub(crate) fn new(stream: Stream) -> Self {
        Self {
            stream,
            bytes_max: SHORT_FRAME_BYTES_MAX,
            takes_squeezed: false,
            buffer: BytesMut::new(),
        }
    }

    pub(crate) async fn next_head(&mut self) -> Result<Head, LinkError> {
        self.fill(LENGTH_BYTES).await?;
        let stated = (&self.buffer[..]).get_u32();
        let is_squeezed = self.takes_squeezed && stated & squeezed::FLAG != 0;
        let body_bytes = if is_squeezed { stated & !squeezed::FLAG } else { stated } as usize;
        let mut length = body_bytes;
        if is_squeezed {
            self.fill(2 * LENGTH_BYTES).await?;
            let plain = squeezed::plain_length(&self.buffer[LENGTH_BYTES..], body_bytes);
            length = plain.ok_or(LinkError::Malformed)?;
        }
        if length > self.bytes_max {
            let message = format!("a message of {length} bytes is over {}", self.bytes_max);
            return Err(io::Error::new(io::ErrorKind::InvalidData, message).into());
        }
        Ok(Head { length, body_bytes, is_squeezed })
    }

    pub(crate) async fn next(&mut self) -> Result<Bytes, LinkError> {
        let Head { body_bytes, is_squeezed, .. } = self.next_head().await?;
        self.fill(LENGTH_BYTES + body_bytes).await?;
        self.buffer.advance(LENGTH_BYTES);
        let body = self.buffer.split_to(body_bytes).freeze();
        if body_bytes > SHORT_FRAME_BYTES_MAX {
            // Or an idle link would keep the memory of its last long frame.
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        match is_squeezed {
            true => squeezed::unsqueeze(&body).map(Bytes::from).ok_or(LinkError::Malformed),
            false => Ok(body),
        }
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
