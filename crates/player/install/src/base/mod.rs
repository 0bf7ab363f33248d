//! Single files, threads and progress. It knows nothing of an install.

pub(crate) mod error;
pub(crate) mod exclusive;
pub(crate) mod files;
pub(crate) mod inode;
pub(crate) mod limits;
pub(crate) mod lock;
pub(crate) mod names;
pub(crate) mod ownership;
pub(crate) mod progress;
pub(crate) mod sections;
pub(crate) mod shared_mounts;
pub(crate) mod threads;
pub(crate) mod volume;
