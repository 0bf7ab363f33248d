//! Compares a folder with a release, decides what must change, and refuses what must not.

pub(crate) mod changes;
pub(crate) mod disk;
pub(crate) mod found;
pub(crate) mod kinship;
pub(crate) mod layers;
pub(crate) mod links;
pub(crate) mod local;
pub(crate) mod method;
pub(crate) mod once;
pub(crate) mod outcome;
pub(crate) mod preflight;
pub(crate) mod resemblance;
pub(crate) mod running;
pub(crate) mod scope;
pub(crate) mod spelling;
pub(crate) mod standing;
pub(crate) mod work;
