//! Sending memory without a copy: its pages go into a pipe, and from there into the socket.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};

use ridgeline_proof::limits::RUN_BYTES;
use rustix::pipe::{
    IoSliceRaw, PipeFlags, SpliceFlags, fcntl_setpipe_size, pipe_with, splice, vmsplice,
};

/// One worker's pipe. It is empty between calls.
pub(crate) struct Pipe {
    output: OwnedFd,
    input: OwnedFd,
    null: File,
}

impl Pipe {
    /// Fails where the system or a sandbox forbids any of the calls.
    pub fn new() -> io::Result<Self> {
        let (output, input) = pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
        // A smaller pipe only means more calls.
        let _ = fcntl_setpipe_size(&input, RUN_BYTES);
        let pipe = Self { output, input, null: File::options().write(true).open("/dev/null")? };
        pipe.send(b"test", &pipe.null)?;
        Ok(pipe)
    }

    /// Sends the front of `bytes`, which the caller must never change afterwards. Gives how many,
    /// and whether the socket took all that it was offered.
    #[expect(unsafe_code, reason = "vmsplice can write to memory, given a pipe's other end")]
    pub fn send(&self, bytes: &[u8], to: impl AsFd) -> io::Result<(usize, bool)> {
        let flags = SpliceFlags::NONBLOCK;
        // SAFETY: this is the pipe's writing end, so the call only reads `bytes`.
        let piped = unsafe { vmsplice(&self.input, &[IoSliceRaw::from_slice(bytes)], flags) }?;
        let sent = splice(&self.output, None, to, None, piped, flags);
        let mut left = piped - sent.unwrap_or(0);
        while left > 0 {
            // Bytes that stayed would reach the next connection.
            left -= splice(&self.output, None, &self.null, None, left, flags)
                .expect("/dev/null takes all");
        }
        Ok((sent?, sent == Ok(piped)))
    }
}
