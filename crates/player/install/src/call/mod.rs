//! The calls that a launcher makes, and the order of their steps.

pub(crate) mod bring;
pub(crate) mod context;
pub(crate) mod finish;
pub(crate) mod install;
pub(crate) mod look;
pub(crate) mod notice;
pub(crate) mod options;
pub(crate) mod preload;
pub(crate) mod request;
pub(crate) mod retired;
pub(crate) mod rollout;
pub(crate) mod steps;
pub(crate) mod untouched;
