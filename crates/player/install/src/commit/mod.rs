//! Puts staged files in place, and takes them back.

pub(crate) mod apply;
pub(crate) mod checks;
pub(crate) mod in_place;
pub(crate) mod prepare;
pub(crate) mod replaced;
pub(crate) mod undo;
pub(crate) mod way_back;
