//! What is measured, on which servers, and against which goals.

use clap::ValueEnum;
use ridgeline_traffic::library::Library;
use ridgeline_traffic::rig::Tuning;
use serde::Serialize;

const MIB: u64 = 1 << 20;

/// The requests on each connection of [`Work::SmallPipelined`].
pub(super) const IN_FLIGHT: usize = 32;

/// The memory cache for each worker. For one, it is a relay's default.
const MEMORY_MIB: usize = 1024;

/// The memory cache of [`Work::BeyondMemory`], whose files are ten times as large.
const SMALL_MEMORY_MIB: usize = 128;

/// The same for [`Work::RealPlayersDisk`].
const REAL_MEMORY_MIB: usize = 192;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum, strum::Display)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Work {
    #[strum(to_string = "Real players")]
    RealPlayers,
    #[strum(to_string = "16 MiB files, cached")]
    Large,
    #[strum(to_string = "16 KiB files, cached")]
    Small,
    #[strum(to_string = "16 KiB files, cached, 32 in flight")]
    SmallPipelined,
    #[strum(to_string = "16 MiB files, cold, two tiers")]
    ColdLarge,
    #[strum(to_string = "16 MiB files, cold, two tiers, real disk")]
    ColdLargeDisk,
    #[strum(to_string = "16 KiB files, cold, two tiers")]
    ColdSmall,
    #[strum(to_string = "Ten times the memory cache")]
    BeyondMemory,
    #[strum(to_string = "Ten times the memory cache, real disk")]
    BeyondMemoryDisk,
    #[strum(to_string = "Real players, ten times the memory cache, real disk")]
    RealPlayersDisk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum, strum::Display)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Server {
    #[strum(to_string = "Ridgeline")]
    Ridgeline,
    #[strum(to_string = "Ridgeline HTTP")]
    Http,
    #[strum(to_string = "Ridgeline HTTPS")]
    Https,
    #[strum(to_string = "nginx")]
    Nginx,
    #[strum(to_string = "nginx, stock CUBIC")]
    NginxCubic,
    #[strum(to_string = "nginx, stock BBR")]
    NginxBbr,
    #[strum(to_string = "nginx, huge pages")]
    NginxHugePages,
    #[strum(to_string = "nginx HTTPS")]
    NginxHttps,
    #[strum(to_string = "Varnish")]
    Varnish,
    #[strum(to_string = "iroh-blobs")]
    Iroh,
    #[strum(to_string = "Ridgeline, flooded")]
    Flooded,
    #[strum(to_string = "nginx, flooded")]
    NginxFlooded,
    #[strum(to_string = "Ridgeline, four workers")]
    FourWorkers,
}

/// What a server is given. Servers that are given the same are measured on one cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Machine {
    /// One core for everything.
    OneCore,
    /// One worker, one receive core, and the full flood.
    Flooded,
    /// Four cores for everything, with four times the memory, the players and the cold files.
    FourCores,
}

/// On this work, the first server should reach this multiple of the second.
pub(super) const GOALS: &[(Work, Server, f64, Server)] = &[
    (Work::RealPlayers, Server::Ridgeline, 1.0, Server::Nginx),
    (Work::RealPlayers, Server::Https, 1.3, Server::NginxHttps),
    (Work::BeyondMemoryDisk, Server::Ridgeline, 0.75, Server::Nginx),
    (Work::ColdLargeDisk, Server::Ridgeline, 1.5, Server::Nginx),
    (Work::ColdSmall, Server::Ridgeline, 3.0, Server::Nginx),
    (Work::ColdLarge, Server::FourWorkers, 3.5, Server::Ridgeline),
    (Work::Small, Server::Ridgeline, 1.6, Server::Nginx),
    (Work::SmallPipelined, Server::Ridgeline, 3.0, Server::Nginx),
    (Work::Large, Server::Ridgeline, 1.2, Server::Nginx),
    (Work::Large, Server::Https, 1.6, Server::NginxHttps),
    (Work::Large, Server::FourWorkers, 3.5, Server::Ridgeline),
];

impl Work {
    /// Those on one machine are together, and Ridgeline's come first among them.
    pub fn servers(self) -> &'static [Server] {
        use Server::*;
        match self {
            Self::RealPlayers => &[Ridgeline, Http, Https, Nginx, NginxCubic, NginxBbr, NginxHttps],
            Self::Large => &[
                Ridgeline,
                Http,
                Https,
                Nginx,
                NginxHttps,
                Varnish,
                Iroh,
                Flooded,
                NginxFlooded,
                FourWorkers,
            ],
            Self::Small => &[Ridgeline, Http, Https, Nginx, NginxHttps, Varnish],
            Self::ColdLarge => &[Ridgeline, Http, Nginx, NginxHugePages, FourWorkers],
            Self::SmallPipelined | Self::ColdSmall => &[Ridgeline, Http, Nginx],
            Self::BeyondMemory => &[Ridgeline, Http, Nginx, NginxHugePages],
            Self::ColdLargeDisk | Self::BeyondMemoryDisk | Self::RealPlayersDisk => {
                &[Ridgeline, Nginx]
            }
        }
    }

    /// Whether its players are behind lines.
    pub fn is_real(self) -> bool {
        matches!(self, Self::RealPlayers | Self::RealPlayersDisk)
    }

    /// Whether it is judged by processor time, since something else bounds its rate.
    pub fn is_judged_by_cost(self) -> bool {
        self.is_real() || self == Self::ColdLargeDisk
    }

    /// Whether most hits wait for a disk.
    pub fn reads_disk(self) -> bool {
        matches!(self, Self::BeyondMemoryDisk | Self::RealPlayersDisk)
    }

    pub fn is_cold(self) -> bool {
        matches!(self, Self::ColdLarge | Self::ColdLargeDisk | Self::ColdSmall)
    }

    /// nginx sends from the page cache of a real file system half again as fast as from tmpfs.
    pub fn is_on_disk(self) -> bool {
        !matches!(self, Self::ColdLarge | Self::BeyondMemory)
    }

    /// Whether it is judged in files a second, not bytes.
    pub fn is_small(self) -> bool {
        matches!(self, Self::Small | Self::SmallPipelined | Self::ColdSmall)
    }

    pub fn library(self, label: &'static str, workers: usize, shrink: usize) -> Library {
        let (files, size) = match self {
            Self::RealPlayers | Self::Large => (32, 16 * MIB),
            Self::ColdLarge | Self::ColdLargeDisk => (48 * workers, 16 * MIB),
            Self::Small | Self::SmallPipelined | Self::ColdSmall => (16_000, 16 * 1024),
            Self::BeyondMemory | Self::BeyondMemoryDisk => (10 * SMALL_MEMORY_MIB / 16, 16 * MIB),
            Self::RealPlayersDisk => (10 * REAL_MEMORY_MIB / 16, 16 * MIB),
        };
        let library = Library::new(label, files / shrink, &[size], 1.0);
        if self == Self::RealPlayersDisk { library.entered_anywhere() } else { library }
    }

    /// For each worker.
    pub fn players(self) -> usize {
        match self {
            Self::RealPlayers => 80,
            Self::RealPlayersDisk => 140,
            Self::Large | Self::BeyondMemory | Self::BeyondMemoryDisk => 48,
            Self::Small | Self::ColdSmall => 192,
            Self::SmallPipelined => 16 * IN_FLIGHT,
            Self::ColdLarge | Self::ColdLargeDisk => 8,
        }
    }

    /// For cold work, the disk cache: a third of the files, so that it is full and evicting.
    pub fn disk_mib(self, workers: usize, shrink: usize) -> Option<u64> {
        self.is_cold().then(|| self.library("files", workers, shrink).bytes() / MIB / 3)
    }

    /// The edge's settings.
    pub fn settings(self, workers: usize, shrink: usize) -> String {
        if let Some(disk) = self.disk_mib(workers, shrink) {
            return format!("relay = {{ memory_mib = {}, disk_mib = {disk} }}", disk / 2);
        }
        let memory = match self {
            Self::BeyondMemory | Self::BeyondMemoryDisk => SMALL_MEMORY_MIB / shrink,
            Self::RealPlayersDisk => {
                let memory = REAL_MEMORY_MIB / shrink;
                return format!("relay = {{ memory_mib = {memory}, disk_mib = {} }}", 40 * memory);
            }
            _ => MEMORY_MIB * workers,
        };
        format!("relay.memory_mib = {memory}")
    }
}

impl Server {
    /// The outside programs that it needs.
    pub fn programs(self) -> &'static [&'static str] {
        match self {
            Self::Nginx
            | Self::NginxCubic
            | Self::NginxBbr
            | Self::NginxHttps
            | Self::NginxHugePages => &["setpriv", "nginx"],
            Self::NginxFlooded => &["setpriv", "nginx", "nft"],
            Self::Varnish => &["setpriv", "nginx", "varnishd"],
            Self::Iroh => &["setpriv", "iroh-peer"],
            _ => &[],
        }
    }

    /// The settings of its kernel. Ridgeline needs none.
    pub fn tuning(self, work: Work) -> Tuning {
        match (work, self) {
            (_, Self::Nginx | Self::NginxHttps) if work.is_real() => Tuning::FOR_DISTANCE,
            (_, Self::NginxBbr) => Tuning { congestion_control: "bbr", ..Tuning::STOCK },
            _ => Tuning::STOCK,
        }
    }

    pub fn is_ours(self) -> bool {
        self.programs().is_empty()
    }

    /// Whether it takes the rig, or the privilege that the rig takes.
    pub fn needs_rig(self) -> bool {
        matches!(self, Self::NginxHugePages | Self::NginxFlooded)
    }

    pub fn machine(self) -> Machine {
        match self {
            Self::Flooded | Self::NginxFlooded => Machine::Flooded,
            Self::FourWorkers => Machine::FourCores,
            _ => Machine::OneCore,
        }
    }
}

impl Machine {
    pub fn workers(self) -> usize {
        if self == Self::FourCores { 4 } else { 1 }
    }
}
