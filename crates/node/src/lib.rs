//! One node.

mod file;

pub use file::NodeFile;
