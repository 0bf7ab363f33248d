//! The rules are tested in this process. With `root-tests`, the kernel's programs are then compared
//! with them, and tried on real connections.

mod frames;
#[cfg(feature = "root-tests")]
mod installed;
#[cfg(feature = "root-tests")]
mod link;
#[cfg(feature = "root-tests")]
mod live;
mod model;
#[cfg(feature = "root-tests")]
mod network;
mod newcomers;
#[cfg(feature = "root-tests")]
mod paths;
mod thinning;
mod tokens;
#[cfg(feature = "root-tests")]
mod twin;
mod verdicts;
