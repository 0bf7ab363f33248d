//! The format of a release: its manifest, its blocks, its deltas, and their encryption.
//!
//! A release named `N` is a [`Manifest`] published as `N`, and each file published as `N/path`.
//! Under `N/.ridgeline/` are [`Block`]s, which hold compressed copies of the files' chunks, and
//! deltas, which make those chunks from another release's. A secret release has no plain files.
//! [`route`] finds the cheapest bytes to download for a set of chunks.
//!
//! It trusts no manifest, since a signer may be a thief: no path in a decoded one leaves its folder.

mod chunk;
mod compress;
mod cutting;
mod delta;
mod digest;
mod encoding;
mod layout;
pub mod limits;
mod listing;
mod manifest;
mod pack;
mod parts;
pub mod patch;
mod places;
pub mod reclaimed;
pub mod rollout;
mod route;
mod secret;
mod stamp;
mod windows;

use chunk::pieces;
pub use chunk::{Chunk, ChunkHash, ChunkId, Content, placed, split, total_length};
pub use cutting::cut_file;
pub use delta::{DeltaHead, DeltaIndex, Patch, PatchEntry, Selection, ancestors};
pub use digest::{ReadAt, file_digest, open_file_digest};
pub use encoding::Header;
pub use layout::{
    Block, Layout, Part, Slot, ancestors_name, blind_name, block_name, delta_name, game_name,
    given_game_name, is_delta_name, is_short_cut, parts_mark_name, reclaimed_name,
    release_of_delta, secret_mark_name, voucher_name,
};
pub use listing::{DraftError, Listing};
pub use manifest::{Entry, Manifest, ManifestError, Node, folded, is_executable, portable};
pub use pack::{
    Filter, estimate_frame, filtered_frame, pack_chunk, pack_frame, pack_manifest, plain_of_frame,
    unpack_chunks, unpack_frame, unpack_manifest,
};
pub use parts::{Audience, Group, OptionalPart, Parts, SYSTEMS};
pub use places::{ChunkReader, Places};
pub use route::{Packing, Run, cost, held_runs, read_cost, route};
pub use secret::{Secret, SecretError, TAG_BYTES};
pub use stamp::Stamp;
pub use windows::windows_objection;

/// The folder at the top of an install where its state is kept. No release has this path.
pub const STATE_FOLDER: &str = ".ridgeline";

/// An install's folder at the top of each other disk that it spans. The player may move any folder to
/// another disk, so no release has this name at any depth.
pub const LOCAL_FOLDER: &str = ".ridgeline-local";
