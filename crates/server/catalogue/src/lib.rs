//! The catalogue on disk: an append-only Merkle log of entries. A follower's copy has an index of
//! names, and may have gaps, where it keeps only hashes: see [`ridgeline_proof::catalogue::compaction`].
//! A registry replica's is whole and compressed: see [`Catalogue::open_archive`].
//!
//! It trusts what it is given to append; the registry has ordered it, or the follower has checked
//! it against a bulletin. It does not trust its own disk: the index is checked when opened, and an
//! entry each time that it is read. Every method but [`Catalogue::may_contain`] and
//! [`Catalogue::size`] may block, unless it is told not to wait.

mod checkpoint;
mod files;
mod index;
mod layout;
pub mod limits;
mod log;
mod packs;
mod scan;

pub use log::Catalogue;
pub use scan::{Fate, Scan};
