//! What the flood filter and the congestion control both need to load their programs into Linux.
//!
//! It trusts the kernel, and decides nothing.

pub mod bpf;
pub mod btf;
pub mod mapped;
pub mod note;
