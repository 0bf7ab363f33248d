//! What one machine has measured. Times are in seconds since the first player could start.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::roofline::Fault;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    pub processor: String,
    /// The places in the cast of the hosts that it had.
    pub hosts: Vec<usize>,
    /// One for each second.
    pub usage: Vec<Usage>,
    pub carrying: ByPath<Carrying>,
    /// These three are by the host's place in the cast.
    pub traffic: BTreeMap<usize, Traffic>,
    pub servers: BTreeMap<usize, Served>,
    pub players: BTreeMap<usize, Played>,
}

impl Record {
    /// The mean share of the time for which its servers waited for a processor, or its players if
    /// that is more.
    pub fn queued_share(&self) -> f64 {
        let seconds = self.usage.len().max(1) as f64;
        let servers = self.servers.values().map(|it| it.queued_seconds / seconds).sum::<f64>();
        let players = self.players.values().map(|it| it.queued_seconds / (it.ended - it.began));
        let servers = servers / self.servers.len().max(1) as f64;
        servers.max(players.sum::<f64>() / self.players.len().max(1) as f64)
    }
}

/// Shares of a machine's time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub computing: f64,
    /// What a virtual machine's host took.
    pub stolen: f64,
    /// In which the disk of its files was busy.
    pub disk: f64,
}

/// Whose packets are meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Path {
    /// To or from a player.
    Players,
    /// Between servers. Their links are so fast that a burst fills the machines' own.
    Backbone,
}

/// One for each path.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ByPath<T> {
    pub players: T,
    pub backbone: T,
}

impl<T> ByPath<T> {
    pub fn on(&mut self, path: Path) -> &mut T {
        match path {
            Path::Players => &mut self.players,
            Path::Backbone => &mut self.backbone,
        }
    }
}

/// How well a machine has stood in for the links, in packets.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Carrying {
    pub delivered: u64,
    /// Those of them that came later than the links would have brought them.
    pub late: u64,
    /// Those that the machine lost, or that were lost on the way to it. No link's queue was full.
    pub lost: u64,
    /// How late the latest was. Senders wait out a stall, so few packets show it.
    pub latest_seconds: f64,
}

impl Carrying {
    pub fn absorb(&mut self, other: Self) {
        self.delivered += other.delivered;
        self.late += other.late;
        self.lost += other.lost;
        self.latest_seconds = self.latest_seconds.max(other.latest_seconds);
    }

    pub fn late_share(&self) -> f64 {
        self.late as f64 / (self.delivered + self.lost).max(1) as f64
    }

    pub fn lost_share(&self) -> f64 {
        self.lost as f64 / (self.delivered + self.lost).max(1) as f64
    }
}

/// What has passed one host's link. Bytes count Ethernet's header.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    pub sent: Series,
    pub received: Series,
    /// The part of that which came to a relay from its parents.
    pub fetched: Series,
    /// The bytes that came from each host.
    pub sources: BTreeMap<usize, u64>,
    /// The hosts that it sent anything to.
    pub contacted: BTreeSet<usize>,
    /// The packets that were offered to a player's line.
    pub offered: u64,
    /// Those that found its queue full.
    pub overflowed: u64,
}

/// Bytes in each tenth of a second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Series(Vec<u32>);

impl Series {
    const SLOTS_PER_SECOND: f64 = 10.0;

    pub fn add(&mut self, at: f64, bytes: usize) {
        let slot = (at * Self::SLOTS_PER_SECOND) as usize;
        if self.0.len() <= slot {
            self.0.resize(slot + 1, 0);
        }
        self.0[slot] += bytes as u32;
    }

    pub fn total(&self) -> f64 {
        self.until(f64::INFINITY)
    }

    pub fn until(&self, at: f64) -> f64 {
        self.0.iter().take((at * Self::SLOTS_PER_SECOND) as usize).map(|&it| f64::from(it)).sum()
    }

    /// When the total came to so many bytes. Infinite if it never did.
    pub fn reached(&self, bytes: f64) -> f64 {
        let mut left = bytes;
        let slot = self.0.iter().position(|&more| {
            left -= f64::from(more);
            left <= 0.0
        });
        slot.map_or(f64::INFINITY, |slot| (slot + 1) as f64 / Self::SLOTS_PER_SECOND)
    }
}

/// A server's part.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Served {
    pub processor_seconds: f64,
    /// How long its threads waited for a processor.
    pub queued_seconds: f64,
    /// When a relay knew that the channel had moved, from the start of the command that moved it.
    pub heard_of_move: Option<f64>,
    /// Its refusals as busy.
    pub turned_away: f64,
    pub fault: Option<Fault>,
    /// The packets that a flood sent it in a second.
    pub flood_rate: Option<f64>,
    /// The last words of one that ended by itself.
    pub died: Option<String>,
}

/// A player's part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Played {
    pub began: f64,
    pub ended: f64,
    pub ending: Ending,
    pub processor_seconds: f64,
    /// How long its threads waited for a processor.
    pub queued_seconds: f64,
    /// Which of the launchers' programs it ran.
    pub launcher: usize,
    /// What it says it received, without the headers of IP, UDP, TCP and HTTP.
    pub bytes: f64,
    /// How long it says it waited, in waits of over a second.
    pub stalled_seconds: f64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// It reported success, and has exactly the release.
    Right,
    /// It reported success, and has something else.
    Wrong,
    Failed(String),
}

/// What the studio did before the launch.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Shipping {
    pub publish_seconds: f64,
    pub move_seconds: f64,
}
