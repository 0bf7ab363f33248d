//! Asks and answers over UDP, between a player and an edge's data port. Numbers are big-endian.
//!
//! The player drives: it asks for a few [`Frame`]s at a time, and asks again for those that are lost.
//! The edge keeps nothing that it has sent.
//!
//! 1. The player draws a secret session id and sends [`Kind::Hello`]. The edge answers
//!    [`Kind::Welcome`] with a token for the player's address and port, and keeps no state.
//! 2. The player sends [`Kind::Requests`] with that token. The first, whose challenge is
//!    [`NO_CHALLENGE`], opens the session. An address and port have one session at an edge.
//! 3. The edge sends frames, and now and then [`Kind::Notices`] with a fresh token and challenge.
//!    The player repeats the latest of both in its requests. That shows that it still receives, and
//!    the edge sends only so much past the last challenge that has come back.
//!
//! An edge answers requests with a false token by a welcome, or in a flood not at all. So a player
//! that hears nothing sends a hello again, since its address may have changed.

mod frames;
mod notices;
mod requests;
#[cfg(test)]
mod tests;

use std::time::Duration;

use bytes::BufMut;
use ridgeline_proof::Invalid;

pub use self::frames::{
    FRAME_BYTES, FRAME_HEADER_BYTES, FRAME_PAYLOAD_BYTES, Frame, Label, PROOF_FRAMES,
    RECORD_FRAMES_MAX, RUN_FRAMES_MAX, RunLayout, SEGMENT_FRAMES, decode_counted, encode_counted,
    encode_frames, frames_of_counted,
};
pub use self::notices::Notice;
pub use self::requests::{FramesAsk, Intent, Pacing, RecordAsk, Request};
use crate::ask::take;

/// The length of a [`Header`].
pub const HEADER_BYTES: usize = 24;

/// The longest datagram of requests or notices that is sent.
pub const MESSAGE_BYTES_MAX: usize = 1232;

/// The longest credential. A player with a longer one uses TCP.
pub const CREDENTIAL_BYTES_MAX: usize = 1100;

/// A token holds for at least this long after it was sent, and at most twice as long.
pub const TOKEN_LIFE: Duration = Duration::from_nanos(1 << 34);

/// An edge forgets a session from which it has had no request for this long.
pub const SESSION_IDLE_MAX: Duration = Duration::from_secs(10);

/// The challenge of a player that has had no notices in this session.
pub const NO_CHALLENGE: u32 = 0;

/// What an edge sends before a challenge has come back. It then allows twice what is confirmed.
pub const UNCONFIRMED_BYTES_MIN: u64 = 256 << 10;

/// An ask whose number is this far below the highest that the edge has seen counts as a copy.
pub const NUMBERS_REMEMBERED: u32 = 1024;

/// The three bytes after a header's kind: the protocol and its version.
const MAGIC: [u8; 3] = *b"RD\x02";

/// What a datagram that is not a frame is. The top bit tells it from a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub enum Kind {
    /// A player wants a token. Only the session id counts. Zeros may follow, up to a frame's length.
    Hello = 0x80,
    /// The edge's answer, with that id and a token. It is as long as the hello, and so tries the path.
    /// In place of a challenge it has [`Header::lost_percent`].
    Welcome = 0x81,
    /// [`Request`]s follow. With none, it only returns a challenge and keeps the session open.
    Requests = 0x82,
    /// [`Notice`]s follow. With none, it only renews the token and the challenge.
    Notices = 0x83,
}

/// The start of every datagram but a frame: `kind (1) | "RD" | 2 | challenge (4) | session (8) | token (8)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// What it is.
    pub kind: Kind,
    /// Drawn by the edge, and returned by the player.
    pub challenge: u32,
    /// Drawn by the player. Nobody off the path knows it, so it vouches for what the edge says.
    pub session: u64,
    /// Shows that the player receives at its address and port.
    pub token: u64,
}

impl Header {
    /// That of a hello.
    pub fn hello(session: u64) -> Self {
        Self { kind: Kind::Hello, challenge: NO_CHALLENGE, session, token: 0 }
    }

    /// That of a welcome.
    pub fn welcome(session: u64, token: u64, lost_percent: u8) -> Self {
        Self { kind: Kind::Welcome, challenge: lost_percent.into(), session, token }
    }

    /// In a welcome, the share of all packets that the edge has lately had no room to receive. It is the
    /// last byte of the challenge, and 0 if the edge cannot tell.
    pub fn lost_percent(&self) -> u8 {
        self.challenge as u8
    }

    /// Appends the encoding.
    pub fn encode(&self, to: &mut impl BufMut) {
        to.put_u8(self.kind as u8);
        to.put_slice(&MAGIC);
        to.put_u32(self.challenge);
        to.put_u64(self.session);
        to.put_u64(self.token);
    }

    fn decode(from: &mut &[u8]) -> Result<Self, Invalid> {
        let [kind, magic @ ..] = take::<4>(from)?;
        Ok(Self {
            kind: Kind::from_repr(kind).filter(|_| magic == MAGIC).ok_or(Invalid::Malformed)?,
            challenge: u32::from_be_bytes(take(from)?),
            session: u64::from_be_bytes(take(from)?),
            token: u64::from_be_bytes(take(from)?),
        })
    }
}

/// Any datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Datagram<'a> {
    /// Part of a run or a record.
    Frame(Frame<'a>),
    /// A header, and the bytes for [`Request::decode_all`] or [`Notice::decode_all`].
    Message(Header, &'a [u8]),
}

impl<'a> Datagram<'a> {
    /// Decodes one whole datagram.
    pub fn decode(mut bytes: &'a [u8]) -> Result<Self, Invalid> {
        match bytes.first() {
            Some(..0x80) => Frame::decode(bytes).map(Self::Frame),
            _ if bytes.len() > FRAME_BYTES => Err(Invalid::Malformed),
            _ => Ok(Self::Message(Header::decode(&mut bytes)?, bytes)),
        }
    }
}

/// The length of a request or notice before its fields: `kind (1) | length (2)`.
const ITEM_HEADER_BYTES: usize = 3;

fn put_item_header(kind: u8, length: usize, to: &mut impl BufMut) {
    to.put_u8(kind);
    to.put_u16(length as u16);
}

/// Decodes each item of `body` from its kind and fields. `decode` gives `None` for a kind that it does
/// not know, which is skipped, as are fields past those that it knows. An error is the last item.
fn decode_items<'a, T>(
    mut body: &'a [u8],
    decode: impl Fn(u8, &'a [u8]) -> Result<Option<T>, Invalid>,
) -> impl Iterator<Item = Result<T, Invalid>> {
    let take_item = move |body: &mut &'a [u8]| {
        let [kind, length @ ..] = take::<ITEM_HEADER_BYTES>(body)?;
        let length = usize::from(u16::from_be_bytes(length));
        decode(kind, body.split_off(..length).ok_or(Invalid::Malformed)?)
    };
    std::iter::from_fn(move || {
        while !body.is_empty() {
            match take_item(&mut body) {
                Ok(None) => {}
                Ok(Some(item)) => return Some(Ok(item)),
                Err(invalid) => {
                    body = &[];
                    return Some(Err(invalid));
                }
            }
        }
        None
    })
}
