//! One bot's connection: what it has yet to write, and how far it has read.

use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;

use nix::sys::socket::{MsgFlags, recv};
use ridgeline_wire::frame::{HEADER_BYTES, Header, Kind};
use socket2::Socket;

/// Reads in one turn, so that one connection cannot keep a thread from the others.
const READS_MAX: usize = 64;

#[derive(Debug)]
pub(super) struct Line {
    pub socket: Socket,
    /// Asks that have not had their last frame.
    pub open_asks: usize,
    /// Whether any content has come.
    pub has_data: bool,
    unsent: Vec<u8>,
    /// The part of the next frame's header that has come.
    header: Vec<u8>,
    /// The bytes of the current frame's body that are yet to come.
    body: usize,
}

impl Line {
    /// The socket may still be connecting.
    pub fn new(socket: Socket, hello: &[u8]) -> Self {
        Self {
            socket,
            open_asks: 0,
            has_data: false,
            unsent: hello.into(),
            header: Vec::new(),
            body: 0,
        }
    }

    /// Takes a whole packet, unless an earlier one is still waiting. Says whether it did.
    pub fn write(&mut self, packet: &[u8]) -> io::Result<bool> {
        let is_clear = self.flush()?;
        if is_clear {
            self.unsent.extend_from_slice(packet);
            self.flush()?;
        }
        Ok(is_clear)
    }

    /// Says whether all has been written.
    pub fn flush(&mut self) -> io::Result<bool> {
        if !self.unsent.is_empty() {
            match self.socket.send_with_flags(&self.unsent, nix::libc::MSG_NOSIGNAL) {
                Ok(written) => drop(self.unsent.drain(..written)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(error) => return Err(error),
            }
        }
        Ok(self.unsent.is_empty())
    }

    /// Reads what has come, and throws it away. Bodies that are larger than a small read are never
    /// copied. It fails once the relay has closed the connection.
    pub fn read(&mut self, scratch: &mut [u8]) -> io::Result<()> {
        for _ in 0..READS_MAX {
            let (length, flags) = match self.body {
                ..4096 => (4096, MsgFlags::empty()),
                body => (body.min(scratch.len()), MsgFlags::MSG_TRUNC),
            };
            match recv(self.socket.as_raw_fd(), &mut scratch[..length], flags) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(read) => self.take(&scratch[..read])?,
                Err(nix::Error::EAGAIN) => break,
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    fn take(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let skipped = self.body.min(bytes.len());
            self.body -= skipped;
            bytes = &bytes[skipped..];
            let (part, rest) = bytes.split_at(bytes.len().min(HEADER_BYTES - self.header.len()));
            self.header.extend_from_slice(part);
            bytes = rest;
            if let Some(&encoded) = self.header.first_chunk() {
                let header = Header::decode(encoded).map_err(io::Error::other)?;
                self.header.clear();
                self.body = header.length;
                self.has_data |= header.kind == Kind::Data;
                self.open_asks = self.open_asks.saturating_sub(header.last.into());
            }
        }
        Ok(())
    }
}
