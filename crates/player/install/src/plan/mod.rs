//! Decides where each missing byte comes from, and gets it into the stage or a preload.

pub(crate) mod cheapest;
pub(crate) mod estimate;
pub(crate) mod hotfixed;
pub(crate) mod lenders;
pub(crate) mod preloading;
pub(crate) mod supply;
