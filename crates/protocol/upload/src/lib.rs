//! How a publisher hands trees to an origin, and origins to each other. It does no I/O, and
//! trusts no sender: a [`Layout`] or a [`Sketch`] that could not be a tree does not decode.
//!
//! On an upload link, every [`Request`] gets one [`Reply`], in order:
//!
//! 1. [`Request::Offer`] asks which bytes of some trees the origin lacks. A publisher first offers
//!    whole runs, and then offers again, cut into chunks, the runs that the origin did not know.
//! 2. [`Request::Put`] sends those bytes. The origin adds the ones that it has, checks the tree
//!    against its root and syncs it. [`Request::Build`] and [`Request::Pull`] do the same with bytes
//!    that the origin makes itself, or fetches from a peer.
//! 3. [`Request::Seal`] shows the bindings, which the origin checks against the trees it holds.
//! 4. [`Request::Sign`] gets the receipt. It is a step of its own because sealing a large file
//!    takes seconds, and a receipt must be fresh.
//!
//! A busy origin puts [`Success::Working`] between its replies. On a repair link, the requests are
//! those of [`Fetch`].
//!
//! Payload bytes travel end to end, in raw frames of any length but zero.

mod layout;
pub mod limits;
mod messages;
mod ranges;
mod sketch;

pub use layout::{Layout, Run, Slot, leaves_of};
pub use messages::{
    Described, Fetch, Kept, Need, Offered, Purged, Put, Refused, Reply, Request, Stored, Success,
};
pub use ranges::Ranges;
pub use sketch::{Chunk, Fingerprint, Piece, RunSketch, Sketch};
