//! The kernel's description of its own types.

pub(crate) use ridgeline_kernel::btf::Btf;
