//! A link by UDP, on which the player asks for each burst and so keeps its own pace.
//!
//! `socket` owns the socket and the clock, and all else takes the time as an argument. A `session`
//! turns the link's asks into requests: `wanted` knows which frames an ask lacks, `flight` which are
//! on their way or lost, and `pace`, which all of a client's links share, when the line has room.

mod copies;
mod flight;
#[cfg(feature = "lean")]
pub mod lean;
mod limits;
mod outbox;
mod pace;
mod session;
mod socket;
#[cfg(test)]
mod tests;
mod wanted;

pub(crate) use self::pace::Pace;
pub(super) use self::session::Ending;
pub(super) use self::socket::{Greeted, greet};
