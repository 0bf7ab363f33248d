//! What an install keeps in its own folder, and the lock on that.

pub(crate) mod game;
pub(crate) mod installed;
pub(crate) mod kept;
pub(crate) mod locking;
pub(crate) mod marks;
pub(crate) mod parts;
pub(crate) mod preload;
pub(crate) mod rows;
pub(crate) mod site;
pub(crate) mod sorted;
pub(crate) mod syncing;
