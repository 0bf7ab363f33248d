//! Reads releases from the overlay. It touches no installed file.

pub(crate) mod bound;
pub(crate) mod deltas;
pub(crate) mod download;
pub(crate) mod fetcher;
pub(crate) mod finder;
pub(crate) mod manifest;
pub(crate) mod piece;
pub(crate) mod rate;
pub(crate) mod release;
pub(crate) mod secret_file;
pub(crate) mod secrets;
pub(crate) mod wanted;
pub(crate) mod window;
