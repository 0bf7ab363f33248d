//! What an edge sends after a header of the kind [`Notices`](super::Kind::Notices), so that a player
//! can tell waiting from loss.

use bytes::BufMut;
use ridgeline_proof::Invalid;

use super::{ITEM_HEADER_BYTES, decode_items, put_item_header};
use crate::ask::take;
use crate::{Advice, Refusal};

/// One item of an edge's datagram: `kind (1) | length (2) | fields`. The numbers are those of asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notice {
    /// The ask gets no more frames. This is said once.
    Refused(u32, Refusal),
    /// The ask waits for a parent, the disk or a round, and later ones go ahead of it. This is said at
    /// once, and then every [`ALIVE_EVERY`](crate::frame::ALIVE_EVERY).
    Fetching(u32),
    /// The edge is overloaded. The asks that it has of these numbers wait for the payer's turn. This is
    /// said again within [`IN_LINE_FOR`](crate::frame::IN_LINE_FOR).
    InLine {
        /// The lowest number that waits.
        first: u32,
        /// The highest.
        last: u32,
    },
    /// Nothing more is sent until this datagram's challenge comes back. The asks are kept.
    Unconfirmed,
    /// The edge has no such session, or is about to stop. The player begins again with a new session
    /// id. This datagram's token is good for that.
    Closed,
    /// The edge opens no session for this player now.
    TurnedAway(Refusal),
    /// The edge's load. Once a session has been told that the edge is full, its notices always
    /// begin with this. It also comes just before a refusal for overload.
    Advice(Advice),
}

impl Notice {
    /// The longest encoding.
    pub const ENCODED_BYTES_MAX: usize = ITEM_HEADER_BYTES + 8;

    /// Appends the encoding.
    pub fn encode(&self, to: &mut impl BufMut) {
        let mut put = |kind: u8, fields: &[&[u8]]| {
            put_item_header(kind, fields.iter().map(|field| field.len()).sum(), to);
            for field in fields {
                to.put_slice(field);
            }
        };
        match *self {
            Self::Refused(number, why) => put(0, &[&number.to_be_bytes(), &[why as u8]]),
            Self::Fetching(number) => put(1, &[&number.to_be_bytes()]),
            Self::InLine { first, last } => put(2, &[&first.to_be_bytes(), &last.to_be_bytes()]),
            Self::Unconfirmed => put(3, &[]),
            Self::Closed => put(4, &[]),
            Self::TurnedAway(why) => put(5, &[&[why as u8]]),
            Self::Advice(advice) => put(6, &[&advice.encode()]),
        }
    }

    /// The notices in what follows a header. Those of unknown kinds are skipped.
    pub fn decode_all(body: &[u8]) -> impl Iterator<Item = Result<Self, Invalid>> {
        decode_items(body, |kind, mut fields| {
            let from = &mut fields;
            Ok(Some(match kind {
                0 => Self::Refused(take_number(from)?, take_refusal(from)?),
                1 => Self::Fetching(take_number(from)?),
                2 => Self::InLine { first: take_number(from)?, last: take_number(from)? },
                3 => Self::Unconfirmed,
                4 => Self::Closed,
                5 => Self::TurnedAway(take_refusal(from)?),
                6 => Self::Advice(Advice::decode(take(from)?)),
                _ => return Ok(None),
            }))
        })
    }
}

fn take_number(from: &mut &[u8]) -> Result<u32, Invalid> {
    take(from).map(u32::from_be_bytes)
}

fn take_refusal(from: &mut &[u8]) -> Result<Refusal, Invalid> {
    let [reason] = take(from)?;
    Ok(Refusal::from_repr(reason).unwrap_or(Refusal::Unavailable))
}
