//! Recipes, by which an origin makes a tree's bytes from bytes that it has.
//!
//! A release holds the same content several times: as files, as frames, as packed chunks and as
//! patches. Its maker knows the [`Relations`] between those. For each tree that an origin lacks, the
//! publisher picks some as the steps of a [`Recipe`], and sends that in a [`Parcel`] with whatever
//! no step makes. See journal/sending-once.md.
//!
//! A recipe is only a hint. The origin takes the result if it leads to the signed root, and otherwise
//! asks for the bytes. It trusts no recipe: [`limits`] bound its memory and its work.

pub mod limits;
mod operation;
mod parcel;
mod recipe;
mod relations;

pub use operation::Operation;
pub use parcel::{Effort, Parcel};
pub use recipe::{Input, Output, Pantry, Recipe, Step};
pub use relations::{Relation, Relations, Stretch, Turn};
