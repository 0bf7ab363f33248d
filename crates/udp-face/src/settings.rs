//! What an operator can set.

use std::io;

use serde::{Deserialize, Serialize};

use crate::limits::WORKERS_MAX;

/// The datagram face's section of a node file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Worker threads. Each can keep one core busy.
    pub threads: usize,
    /// Whether one system call may send many datagrams (GSO).
    pub offload: bool,
    /// The share of datagrams to drop on purpose, in each direction, to stand in for a bad link.
    pub loss_percent: f64,
    /// Whether only child relays are served, as on cores and origins. It follows from the node's
    /// role, so no file sets it.
    #[serde(skip)]
    pub members_only: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self { threads: 1, offload: true, loss_percent: 0.0, members_only: false }
    }
}

impl Settings {
    pub(crate) fn check(&self) -> io::Result<()> {
        let mistake = if !(1..=WORKERS_MAX).contains(&self.threads) {
            format!("threads must be from 1 to {WORKERS_MAX}, not {}", self.threads)
        } else if !(0.0..=100.0).contains(&self.loss_percent) {
            format!("loss_percent must be from 0 to 100, not {}", self.loss_percent)
        } else {
            return Ok(());
        };
        Err(io::Error::new(io::ErrorKind::InvalidInput, mistake))
    }
}
