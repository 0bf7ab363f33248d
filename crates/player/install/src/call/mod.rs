//! The calls that a launcher makes, and the order of their steps.

pub(crate) mod install;
pub(crate) mod notice;
pub(crate) mod options;
pub(crate) mod request;
pub(crate) mod rollout;
pub(crate) mod steps;
pub(crate) mod untouched;
