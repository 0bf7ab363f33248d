//! The congestion control that a node sends with, as programs for Linux.
//!
//! It makes few, large sends, keeps its pace under random loss, and needs no kernel module. This
//! crate owns the algorithm, in `control/`, and its loading. It trusts the kernel, and only saves
//! work: every promise holds without it.

#[cfg(test)]
mod control;
mod programs;
#[cfg(test)]
mod tests;

use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Context, Result};
use ridgeline_kernel::btf::{self, Btf};
use ridgeline_kernel::mapped::Mapped;

use crate::programs::Loader;

/// Two congestion controls, which any socket on the host may choose until this is dropped or the
/// process ends. They are never made a default.
#[derive(Debug)]
pub struct Controls {
    /// For anyone.
    pub player: Registered,
    /// For a child relay, whose losses may come from a flood.
    pub child: Registered,
    is_frugal: Mapped<AtomicU32>,
}

/// One congestion control.
#[derive(Debug)]
pub struct Registered {
    name: String,
    _link: OwnedFd,
}

impl Registered {
    /// What to set `TCP_CONGESTION` to.
    pub fn name(&self) -> &str {
        &self.name
    }
}

impl Controls {
    /// Needs Linux 6.10, `CAP_BPF` and `CAP_PERFMON`. Using the result needs no privilege.
    pub fn register() -> Result<Self> {
        let path = btf::PATH;
        let types = std::fs::read(path).with_context(|| format!("cannot read {path}"))?;
        let types = Btf::parse(&types).with_context(|| format!("{path} is malformed"))?;
        let loader = Loader::new(&types)?;
        // Names are host-wide, and have at most 15 letters.
        let own: String = std::iter::repeat_with(fastrand::alphanumeric).take(5).collect();
        let register = |name: String, program| {
            anyhow::Ok(Registered { _link: loader.register(&name, program)?, name })
        };
        Ok(Self {
            player: register(format!("ridgeline_{own}"), "acknowledge_player")?,
            child: register(format!("ridgelink_{own}"), "acknowledge_child")?,
            is_frugal: Mapped::new(&loader.switch)?,
        })
    }

    /// Says whether the host is short of time to receive. Players then cost it less, and have longer queues.
    pub fn set_frugal(&self, is_frugal: bool) {
        self.is_frugal.store(is_frugal.into(), Ordering::Relaxed);
    }
}
