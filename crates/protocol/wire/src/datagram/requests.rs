//! What a player sends after a header of the kind [`Requests`](super::Kind::Requests).
//!
//! Each ask has a number, which rises through the session. An edge takes each number once, so an ask
//! can be sent several times, alone or beside later ones. To have frames sent again takes a new number.

use std::ops::Range;
use std::time::Duration;

use bytes::BufMut;
use ridgeline_proof::limits::{FILE_BYTES_MAX, RUN_BYTES};
use ridgeline_proof::{Invalid, NameId};

use super::{
    CREDENTIAL_BYTES_MAX, ITEM_HEADER_BYTES, Label, RECORD_FRAMES_MAX, RUN_FRAMES_MAX,
    decode_items, put_item_header,
};
use crate::ask::take;
use crate::{Ask, Span, Voucher};

/// How fast an edge is to send an ask's frames. The default is all at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pacing {
    /// The most frames that leave together, or 0 for any number.
    pub burst: u8,
    /// After a burst the session sends no frames of runs for this long, for each frame of the burst.
    /// The edge's clock has steps of about a millisecond, and makes up for them.
    pub micros_per_frame: u16,
}

impl Pacing {
    /// The pause after a burst of `frames`.
    pub fn pause_after(self, frames: usize) -> Duration {
        Duration::from_micros(u64::from(self.micros_per_frame) * frames as u64)
    }
}

/// An ask for consecutive frames of one run. A session's asks are answered in the order of their
/// arrival, except that those which must be fetched step aside.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FramesAsk {
    /// Its number in the session.
    pub number: u32,
    /// What the frames are to be labelled with.
    pub label: Label,
    /// See [`RunLayout`](super::RunLayout). Frames that the run does not have are left out.
    pub frames: Range<u16>,
    /// The file.
    pub name: NameId,
    /// The run's number in the file.
    pub run: u32,
    /// How fast to send them.
    pub pacing: Pacing,
    /// The player has asked for them before. Those that were sent then do not count again in `usage`.
    pub is_repair: bool,
    /// A paid name needs it after an [`Ask::StrictChallenge`].
    pub voucher: Option<Voucher>,
}

/// An ask for a record, which comes [counted](super::encode_counted), in frames from 0 on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordAsk {
    /// Its number in the session.
    pub number: u32,
    /// A secret label, since a forged record would cost a signature check.
    pub label: Label,
    /// Frames that the record does not have are left out. Two answers to one ask for a bulletin differ,
    /// so their frames cannot be joined.
    pub frames: Range<u16>,
    /// Any ask but one for a run. `None` is one that this build does not know.
    pub ask: Option<Ask>,
}

/// Says that the player will soon ask for these segments, so that an edge that lacks them can fetch
/// them in time. It has no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Intent {
    /// Its number in the session, which it shares with no ask.
    pub number: u32,
    /// The file.
    pub name: NameId,
    /// The segments.
    pub span: Span,
}

/// One item of a player's datagram: `kind (1) | length (2) | fields`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request<'a> {
    /// `number (4) | label (5) | first frame (2) | end (2) | name (32) | run (4) | burst (1) |
    /// microseconds (2) | 1 for a repair or else 0 | any voucher (16)`
    Frames(FramesAsk),
    /// `number (4) | label (5) | first frame (2) | end (2) | 1 if the ask is marked or else 0 | ask`
    Record(RecordAsk),
    /// Drops what is left of the ask or intent with this number. Nothing confirms it.
    Cancel(u32),
    /// The player's ticket. It comes first in every datagram that has no challenge to return.
    Credential(&'a [u8]),
    /// Ends the session. It counts only beside a true challenge.
    Close,
    /// `number (4) | name (32) | first segment (4) | count (1)`
    Intent(Intent),
}

impl<'a> Request<'a> {
    /// The longest encoding of any but a credential.
    pub const ENCODED_BYTES_MAX: usize =
        ITEM_HEADER_BYTES + ASK_START_BYTES + 1 + Ask::ENCODED_BYTES_MAX;

    /// Appends the encoding.
    pub fn encode(&self, to: &mut impl BufMut) {
        match self {
            Self::Frames(ask) => {
                let voucher = ask.voucher.as_ref().map_or(&[][..], |voucher| &voucher.0);
                put_item_header(0, ASK_START_BYTES + 40 + voucher.len(), to);
                put_ask_start(ask.number, ask.label, &ask.frames, to);
                to.put_slice(&ask.name.0);
                to.put_u32(ask.run);
                to.put_u8(ask.pacing.burst);
                to.put_u16(ask.pacing.micros_per_frame);
                to.put_u8(ask.is_repair.into());
                to.put_slice(voucher);
            }
            Self::Record(RecordAsk { number, label, frames, ask }) => {
                let mut fields = vec![u8::from(ask.is_some_and(|ask| ask.is_marked()))];
                match ask {
                    Some(ask) => ask.encode(&mut fields),
                    None => fields.push(u8::MAX),
                }
                put_item_header(1, ASK_START_BYTES + fields.len(), to);
                put_ask_start(*number, *label, frames, to);
                to.put_slice(&fields);
            }
            Self::Cancel(number) => {
                put_item_header(2, 4, to);
                to.put_u32(*number);
            }
            Self::Credential(credential) => {
                put_item_header(3, credential.len(), to);
                to.put_slice(credential);
            }
            Self::Close => put_item_header(4, 0, to),
            Self::Intent(Intent { number, name, span }) => {
                put_item_header(5, 41, to);
                to.put_u32(*number);
                to.put_slice(&name.0);
                to.put_u32(span.indexes().start);
                to.put_u8(span.indexes().len() as u8);
            }
        }
    }

    /// The requests in what follows a header. Those of unknown kinds are skipped.
    pub fn decode_all(body: &'a [u8]) -> impl Iterator<Item = Result<Self, Invalid>> {
        decode_items(body, |kind, mut fields| {
            Ok(Some(match kind {
                0 => Self::Frames(take_frames_ask(&mut fields)?),
                1 => Self::Record(take_record_ask(&mut fields)?),
                2 => Self::Cancel(u32::from_be_bytes(take(&mut fields)?)),
                3 if fields.len() > CREDENTIAL_BYTES_MAX => return Err(Invalid::Malformed),
                3 => Self::Credential(fields),
                4 => Self::Close,
                5 => Self::Intent(Intent {
                    number: u32::from_be_bytes(take(&mut fields)?),
                    name: NameId(take(&mut fields)?),
                    span: Span::decode(&mut fields)?,
                }),
                _ => return Ok(None),
            }))
        })
    }
}

/// The fields that both kinds of ask start with: a number, a label and frames.
const ASK_START_BYTES: usize = 4 + 5 + 4;

fn put_ask_start(number: u32, label: Label, frames: &Range<u16>, to: &mut impl BufMut) {
    to.put_u32(number);
    label.encode(to);
    to.put_u16(frames.start);
    to.put_u16(frames.end);
}

fn take_frames(from: &mut &[u8], end_max: u16) -> Result<Range<u16>, Invalid> {
    let frames = u16::from_be_bytes(take(from)?)..u16::from_be_bytes(take(from)?);
    if frames.is_empty() || frames.end > end_max { Err(Invalid::Malformed) } else { Ok(frames) }
}

fn take_flag(from: &mut &[u8]) -> Result<bool, Invalid> {
    let [flag @ (0 | 1)] = take(from)? else { return Err(Invalid::Malformed) };
    Ok(flag == 1)
}

fn take_frames_ask(from: &mut &[u8]) -> Result<FramesAsk, Invalid> {
    let ask = FramesAsk {
        number: u32::from_be_bytes(take(from)?),
        label: Label::decode(from)?,
        frames: take_frames(from, RUN_FRAMES_MAX)?,
        name: NameId(take(from)?),
        run: u32::from_be_bytes(take(from)?),
        pacing: Pacing {
            burst: u8::from_be_bytes(take(from)?),
            micros_per_frame: u16::from_be_bytes(take(from)?),
        },
        is_repair: take_flag(from)?,
        voucher: take(from).ok().map(Voucher),
    };
    let is_in_a_file = u64::from(ask.run) < FILE_BYTES_MAX / RUN_BYTES as u64;
    if is_in_a_file { Ok(ask) } else { Err(Invalid::Malformed) }
}

fn take_record_ask(from: &mut &[u8]) -> Result<RecordAsk, Invalid> {
    let number = u32::from_be_bytes(take(from)?);
    let label = Label::decode(from)?;
    let frames = take_frames(from, RECORD_FRAMES_MAX)?;
    let is_marked = take_flag(from)?;
    if from.first().is_some_and(|kind| *kind >= Ask::KINDS) {
        return Ok(RecordAsk { number, label, frames, ask: None });
    }
    let ask = Ask::decode(from)?;
    if ask.as_run().is_some() {
        return Err(Invalid::Malformed);
    }
    Ok(RecordAsk { number, label, frames, ask: Some(if is_marked { ask.marked() } else { ask }) })
}
