//! Turns a folder into what a publisher must publish for it.
//!
//! A [`Draft`] is made in steps: `scan` cuts the files into chunks, and `blocks` compresses them.
//! Meanwhile for each earlier release, `pairing` finds the old chunks that resemble the new ones,
//! `diff` makes a patch of each pair, and `delta` writes the patches to a file. Last,
//! `relating` says how those parts follow from each other, so that only the shortest need be sent.
//!
//! The same folder and secret always give the same manifest and blocks. An earlier release only
//! saves work on those. It need not be on this machine: what a delta needs of it is downloaded.

mod blocks;
mod budget;
mod delta;
mod diff;
mod disclosure;
mod draft;
mod later;
mod limits;
mod matching;
mod material;
mod noise;
mod pairing;
mod patching;
mod relating;
mod scan;

pub use disclosure::{Access, BaseUse};
pub use draft::{Bytes, Draft, Options, Part, Segments, Stage};
pub use later::LaterDelta;
