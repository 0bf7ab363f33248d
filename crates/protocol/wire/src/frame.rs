//! Asks and answers over a TCP connection. Numbers are big-endian.
//!
//! The asker writes a hello and then requests, without waiting. The relay writes frames, each an
//! 8-byte [`Header`] and a body. Frames of different asks interleave; those of one ask keep their
//! order. The relay's first frame is [`Kind::Alive`] if it admits the asker, and otherwise a
//! refusal with the id [`CONNECTION`], after which it closes.
//!
//! The protocol grows by [`LEVEL`]s. An asker states its own after the hello, and a relay answers
//! with [`Header::greeting`]. Neither relies on what the other's level lacks.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use ridgeline_proof::Invalid;
use ridgeline_proof::limits::{PROOF_BYTES_MAX, RUN_BYTES};

use crate::ask::take;
use crate::{Advice, Ask, RECORD_BYTES_MAX, Refusal};

/// The HTTP path that upgrades a connection to this framing. No publisher's name starts with a dot,
/// so it hides no file.
pub const ASKS_PATH: &str = "/.ridgeline/asks";

/// The `upgrade` header of that request.
pub const ASKS_PROTOCOL: &str = "ridgeline/2";

/// What a hello starts with: the protocol and its version.
const MAGIC: [u8; 4] = *b"RDG\x02";

/// The longest credential in a hello: a player's ticket, or a child relay's proof of membership.
pub const CREDENTIAL_BYTES_MAX: usize = 8192;

/// The asks that one connection may have open. At the bound the relay stops reading from it.
pub const ASKS_OPEN_MAX: usize = 1024;

/// While an ask is open, a relay that has nothing else to send writes [`Kind::Alive`] this often.
pub const ALIVE_EVERY: Duration = Duration::from_millis(200);

/// After [`Kind::InLine`], its next frame may take this long instead.
pub const IN_LINE_FOR: Duration = Duration::from_secs(2);

/// The id of frames that are about the connection itself. No ask may use it.
pub const CONNECTION: u32 = 0;

/// The length of a frame before its body.
pub const HEADER_BYTES: usize = 8;

/// How much of the protocol this build knows. A peer that states no level has level 0, and resets a
/// connection that carries anything newer.
///
/// From level 1 on, a relay refuses an ask of an unknown kind as [`Refusal::Unavailable`]. An asker
/// reads an unknown refusal as that too, and a frame of an unknown kind as a sign of life.
/// Level 3 has [`Ask::Demand`] and [`Kind::Advice`].
pub const LEVEL: u8 = 3;

/// From this level on, a parent takes [`Ask::RunOf`], and sends an idle child a sign of life every
/// [`HEARTBEAT_EVERY`]. A player sends [`Ask::Downloaded`], so its reads of a manifest are no downloads.
pub const LEVEL_2: u8 = 2;

/// See [`LEVEL_2`].
pub const HEARTBEAT_EVERY: Duration = Duration::from_secs(1);

/// Ids from here up are never an ask's. To "cancel" one is to send a note, which level 0 skips.
pub const NOTES: u32 = 0xffff_fe00;

/// The note that the next ask has its newer meaning.
const MARK: u32 = NOTES;

/// The notes that state a level, in their last byte.
const LEVELS: u32 = 0xffff_ff00;

/// Asks of these kinds are unknown here, and have a length (1) before their fields, so that they can be skipped.
const LATER_KINDS: std::ops::Range<u8> = Ask::KINDS..CANCEL;

const CANCEL: u8 = 0xff;
const LAST: u8 = 0x80;

/// Appends a hello: `"RDG" | 2 | length (2) | credential`. One that is too long counts as none.
pub fn encode_hello(credential: &[u8], to: &mut impl BufMut) {
    let credential = if credential.len() <= CREDENTIAL_BYTES_MAX { credential } else { &[] };
    to.put_slice(&MAGIC);
    to.put_u16(credential.len() as u16);
    to.put_slice(credential);
}

/// Takes a hello off the front of `from`, if a whole one is there, and gives its credential.
pub fn decode_hello(from: &mut BytesMut) -> Result<Option<Bytes>, Invalid> {
    let Some([magic @ .., high, low]) = from.first_chunk::<6>() else { return Ok(None) };
    let length = usize::from(u16::from_be_bytes([*high, *low]));
    if *magic != MAGIC || length > CREDENTIAL_BYTES_MAX {
        return Err(Invalid::Malformed);
    }
    Ok((from.len() >= 6 + length).then(|| from.split_to(6 + length).freeze().slice(6..)))
}

/// What an asker writes after its hello: an id (4) of its own choosing, and an ask or the byte 255.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    /// Opens an ask.
    Ask(u32, Ask),
    /// Closes one. Frames that are already on their way still arrive, and nothing confirms it.
    Cancel(u32),
    /// States the asker's [`LEVEL`].
    Level(u8),
    /// Opens an ask of a kind that this build does not know.
    Unknown(u32),
}

impl Request {
    /// The longest encoding: a mark, an id and an ask.
    pub const ENCODED_BYTES_MAX: usize = 5 + 4 + Ask::ENCODED_BYTES_MAX;

    /// Appends the encoding.
    pub fn encode(&self, to: &mut impl BufMut) {
        match *self {
            Self::Ask(id, ask) => {
                if ask.is_marked() {
                    Self::Cancel(MARK).encode(to);
                }
                to.put_u32(id);
                ask.encode(to);
            }
            Self::Cancel(id) => {
                to.put_u32(id);
                to.put_u8(CANCEL);
            }
            Self::Level(level) => Self::Cancel(LEVELS | u32::from(level)).encode(to),
            Self::Unknown(id) => {
                to.put_u32(id);
                to.put_slice(&[LATER_KINDS.end - 1, 0]);
            }
        }
    }

    /// Takes a request off the front of `from`, if a whole one is there.
    pub fn decode(from: &mut BytesMut) -> Result<Option<Self>, Invalid> {
        let mut rest = &from[..];
        let request = match Self::take(&mut rest) {
            Ok(Self::Cancel(MARK)) => Self::take(&mut rest).map(|next| match next {
                Self::Ask(id, ask) => Self::Ask(id, ask.marked()),
                other => other,
            }),
            plain => plain,
        };
        match request {
            Ok(Self::Ask(CONNECTION, _) | Self::Unknown(CONNECTION)) => Err(Invalid::Malformed),
            Ok(request) => {
                from.advance(from.len() - rest.len());
                Ok(Some(request))
            }
            Err(_) if from.len() < Self::ENCODED_BYTES_MAX => Ok(None),
            Err(invalid) => Err(invalid),
        }
    }

    fn take(from: &mut &[u8]) -> Result<Self, Invalid> {
        let id = u32::from_be_bytes(take(from)?);
        match **from {
            [CANCEL, ..] => {
                from.advance(1);
                Ok(if id >= LEVELS { Self::Level(id as u8) } else { Self::Cancel(id) })
            }
            [kind, length, ..] if LATER_KINDS.contains(&kind) => {
                let length = 2 + usize::from(length);
                if length > Ask::ENCODED_BYTES_MAX.min(from.len()) {
                    return Err(Invalid::Malformed);
                }
                from.advance(length);
                Ok(Self::Unknown(id))
            }
            _ => Ok(Self::Ask(id, Ask::decode(from)?)),
        }
    }
}

/// What a frame's body is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// An encoded attestation, row proof or page of a binding.
    Record,
    /// The proof of a run. It comes before any of the run's data.
    Proof,
    /// The payloads of the ask's next segments, whole. An empty file's one segment has no bytes.
    Data,
    /// No body. The relay is working on the open asks: they are queued, not lost.
    Alive,
    /// No body. The same, to a player who has a long wait for its turn: see [`IN_LINE_FOR`].
    InLine,
    /// No body. A sign of life too, which has this in place of the length.
    Advice(Advice),
    /// No body. It may come after part of the answer, which stays good.
    Refused(Refusal),
}

/// The start of a frame: `id (4) | kind (1) | length (3)`. A refusal has its reason in place of the
/// length, and the top bit of the kind marks an ask's last frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// The ask that it answers, or [`CONNECTION`].
    pub id: u32,
    /// What follows.
    pub kind: Kind,
    /// How many bytes follow.
    pub length: usize,
    /// Whether this frame closes the ask.
    pub last: bool,
}

impl Header {
    /// A sign of life.
    pub const ALIVE: Self = Self { id: CONNECTION, kind: Kind::Alive, length: 0, last: false };

    /// A sign of life that allows for a longer silence.
    pub const IN_LINE: Self = Self { kind: Kind::InLine, ..Self::ALIVE };

    /// The sign of life that answers [`Request::Level`]. Its id is the relay's level.
    pub fn greeting() -> Self {
        Self { id: LEVEL.into(), ..Self::ALIVE }
    }

    /// What an edge says when it fills or has room again, and before it refuses an ask for overload.
    pub fn advice(advice: Advice) -> Self {
        Self { kind: Kind::Advice(advice), ..Self::ALIVE }
    }

    /// Closes ask `id` with no more data.
    pub fn refused(id: u32, why: Refusal) -> Self {
        Self { id, kind: Kind::Refused(why), length: 0, last: true }
    }

    /// The encoding.
    pub fn encode(&self) -> [u8; HEADER_BYTES] {
        let (kind, length) = match self.kind {
            Kind::Record => (0, self.length),
            Kind::Proof => (1, self.length),
            Kind::Data => (2, self.length),
            Kind::Alive => (3, 0),
            Kind::Refused(why) => (4, why as usize),
            Kind::InLine => (5, 0),
            Kind::Advice(advice) => {
                let [flags, high, low] = advice.encode();
                (6, u32::from_be_bytes([0, flags, high, low]) as usize)
            }
        };
        let kind = kind | if self.last { LAST } else { 0 };
        (u64::from(self.id) << 32 | u64::from(kind) << 24 | length as u64).to_be_bytes()
    }

    /// Refuses a length that no frame of that kind has, so that a body is safe to allocate.
    pub fn decode(bytes: [u8; HEADER_BYTES]) -> Result<Self, Invalid> {
        let word = u64::from_be_bytes(bytes);
        let (id, length) = ((word >> 32) as u32, word as usize & 0xff_ffff);
        let reason = u8::try_from(length).ok().and_then(Refusal::from_repr);
        let (kind, length) = match (bytes[4] & !LAST, reason) {
            (0, _) if length <= RECORD_BYTES_MAX => (Kind::Record, length),
            (1, _) if length <= PROOF_BYTES_MAX => (Kind::Proof, length),
            (2, _) if length <= RUN_BYTES => (Kind::Data, length),
            (3, _) if length == 0 => (Kind::Alive, 0),
            (4, why) => (Kind::Refused(why.unwrap_or(Refusal::Unavailable)), 0),
            (5, _) if length == 0 => (Kind::InLine, 0),
            (6, _) => return Ok(Self::advice(Advice::decode([bytes[5], bytes[6], bytes[7]]))),
            // Later kinds have no body, and are signs of life to those who do not know them.
            (7..=15, _) => return Ok(Self::ALIVE),
            _ => return Err(Invalid::Malformed),
        };
        Ok(Self { id, kind, length, last: bytes[4] & LAST != 0 })
    }
}

/// Takes a frame off the front of `from`, if a whole one is there. A reader that wants payloads in
/// memory of its own, or as they arrive, uses [`Header::decode`] instead.
pub fn decode_frame(from: &mut BytesMut) -> Result<Option<(Header, Bytes)>, Invalid> {
    let Some(&header) = from.first_chunk() else { return Ok(None) };
    let header = Header::decode(header)?;
    let length = HEADER_BYTES + header.length;
    Ok((from.len() >= length)
        .then(|| (header, from.split_to(length).freeze().slice(HEADER_BYTES..))))
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::NameId;

    use super::*;
    use crate::{BindingTag, Span};

    const DOWNLOADED: Ask = Ask::Downloaded { release: NameId([7; 32]) };
    const DEMAND: Ask = Ask::Demand { name: NameId([7; 32]) };

    fn run_of() -> Ask {
        let binding = BindingTag([9; 16]);
        Ask::RunOf { name: NameId([7; 32]), span: Span::starting(3..9), binding }
    }

    #[test]
    fn the_asks_of_level_2_state_their_length_so_that_level_1_can_skip_them() {
        for ask in [run_of(), DOWNLOADED, DEMAND] {
            let mut bytes = Vec::new();
            ask.encode(&mut bytes);
            assert_eq!(usize::from(bytes[1]), bytes.len() - 2, "{ask:?}");
            assert!(bytes.len() <= Ask::ENCODED_BYTES_MAX);
        }
    }

    #[test]
    fn requests_survive_being_split_anywhere() {
        let ask = Ask::Run { name: NameId([7; 32]), span: Span::starting(70..200) };
        let entry = Ask::Entry { name: NameId([7; 32]), catalogue_size: 9, page: 0 };
        let sent = [
            Request::Level(LEVEL),
            Request::Ask(1, ask),
            Request::Cancel(1),
            Request::Unknown(2),
            Request::Ask(3, entry),
            Request::Ask(4, run_of()),
            Request::Ask(5, DOWNLOADED),
            Request::Ask(6, DEMAND),
        ];
        let mut bytes = Vec::new();
        encode_hello(b"ticket", &mut bytes);
        sent.iter().for_each(|request| request.encode(&mut bytes));
        let (mut from, mut hello, mut got) = (BytesMut::new(), None, Vec::new());
        for byte in bytes {
            from.put_u8(byte);
            match hello {
                None => hello = decode_hello(&mut from).unwrap(),
                Some(_) => got.extend(Request::decode(&mut from).unwrap()),
            }
        }
        assert_eq!((&hello.unwrap()[..], &got[..]), (&b"ticket"[..], &sent[..]));
    }

    #[test]
    fn level_0_reads_a_level_and_a_mark_as_cancels_of_nothing() {
        let (name, mut new, mut old) = (NameId([7; 32]), Vec::new(), Vec::new());
        Request::Level(1).encode(&mut new);
        Request::Ask(3, Ask::Entry { name, catalogue_size: 9, page: 0 }).encode(&mut new);
        old.extend([0xff, 0xff, 0xff, 1, CANCEL, 0xff, 0xff, 0xfe, 0, CANCEL]);
        Request::Ask(3, Ask::Binding { name, catalogue_size: 9, page: 0 }).encode(&mut old);
        assert_eq!(new, old);
    }

    #[test]
    fn later_frames_and_refusals_have_a_meaning() {
        assert_eq!(Header::decode([0, 0, 0, 0, 7, 0, 1, 2]), Ok(Header::ALIVE));
        let refused = Header::decode([0, 0, 0, 3, LAST | 4, 0, 0, 99]);
        assert_eq!(refused, Ok(Header::refused(3, Refusal::Unavailable)));
    }

    #[test]
    fn advice_is_of_a_kind_that_level_2_takes_for_a_sign_of_life() {
        let advice = Header::advice(Advice::new(Duration::from_millis(515), true));
        assert_eq!(advice.encode(), [0, 0, 0, 0, 6, 1, 2, 3]);
        assert_eq!(Header::decode(advice.encode()), Ok(advice));
        assert_eq!(Advice::new(Duration::MAX, false).wait(), Duration::from_millis(65_535));
    }

    #[test]
    fn an_ask_cannot_cross_the_end_of_a_run() {
        let spans: Vec<_> = Span::cover(60..130).map(Span::indexes).collect();
        assert_eq!(spans, [60..64, 64..128, 128..130]);
        let crossing = [&[0][..], &[7; 32], &60u32.to_be_bytes(), &[5]].concat();
        assert_eq!(Ask::decode(&mut &crossing[..]), Err(Invalid::Malformed));
    }

    #[test]
    fn a_header_is_refused_if_its_body_would_be_too_long() {
        let data = Header { id: 9, kind: Kind::Data, length: RUN_BYTES, last: true };
        for header in [data, Header::ALIVE, Header::IN_LINE, Header::refused(3, Refusal::Revoked)] {
            assert_eq!(Header::decode(header.encode()), Ok(header));
        }
        for header in
            [Header { length: RUN_BYTES + 1, ..data }, Header { kind: Kind::Proof, ..data }]
        {
            assert_eq!(Header::decode(header.encode()), Err(Invalid::Malformed));
        }
    }
}
