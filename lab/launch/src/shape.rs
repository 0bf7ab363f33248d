//! The workload: regions, links, players and the patch.

use anyhow::{Result, ensure};
use ridgeline_traffic::options::within;
use serde::Serialize;

use crate::limits::PLAYERS_MAX;

/// The regions, in the order in which they are used.
pub const REGIONS: [&str; 5] = ["eu", "us-east", "us-west", "asia", "mid-east"];

/// Between hosts of those regions, with empty queues.
pub const ROUND_TRIP_MS: [[u64; 5]; 5] = [
    [20, 80, 140, 200, 100],
    [80, 20, 65, 200, 170],
    [140, 65, 20, 130, 230],
    [200, 200, 130, 20, 150],
    [100, 170, 230, 150, 20],
];

/// Between a player and the mirror, wherever the player is.
pub const MIRROR_ROUND_TRIP_MS: u64 = 30;

/// A shape with a name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Named {
    /// Six players for each edge of 40 Mbit/s take 50 MB
    #[default]
    Even,
    /// Thirty players for each edge, so that none can fill one
    Dense,
    /// All the players are in the first region, and need the others' edges
    OneRegion,
    /// A patch of 300 files, half of them edits. A quarter of the players missed up to three more
    RealPatch,
    /// Edges of 10, 20, 40 and 90 Mbit/s
    Unequal,
    /// Edges that are not told their uplink's rate
    Untold,
    /// Forty launchers a second take 4 MiB from a region of 110 edges
    Herd,
    /// Edges of 18 Mbit/s, which carry a third of the demand, and a mirror
    Overflow,
    /// Edges of 240 Mbit/s, which the lines half fill, and a mirror
    Room,
    /// One new player on 1 Gbit/s takes 1 GB from a mirror that has it
    OneLine,
}

/// A named shape, and changes to it.
#[derive(Debug, Default, clap::Args)]
#[group(id = "workload")]
pub struct Options {
    /// The workload. The options below change it
    #[arg(long, value_enum, default_value_t)]
    shape: Named,
    /// It decides the content, and when each player starts
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Regions, 65 to 230 ms apart
    #[arg(long, value_name = "N", value_parser = within(1, REGIONS.len() as u64))]
    regions: Option<usize>,
    /// Edges in each region
    #[arg(long, value_name = "N", value_parser = within(1, 2000))]
    edges: Option<usize>,
    /// Players for each edge
    #[arg(long, value_name = "N", value_parser = within(1, 1000))]
    players_per_edge: Option<usize>,
    /// The patch's size
    #[arg(long, value_name = "N", value_parser = within(1, 1000))]
    megabytes: Option<usize>,
    /// The edges' uplinks, dealt out in turn
    #[arg(long, value_name = "MBIT/S,...", value_parser = within(1, 1000), value_delimiter = ',')]
    uplinks: Vec<usize>,
    /// The players' lines, dealt out in turn to seven players each
    #[arg(long, value_name = "MBIT/S,...", value_parser = within(1, 1000), value_delimiter = ',')]
    lines: Vec<usize>,
    /// The time within which all players start
    #[arg(long, value_name = "SECONDS", value_parser = within(0, 600))]
    start_within: Option<usize>,
    /// Divide all sizes and rates by this. The launch lasts as long, and asks less of the machine
    #[arg(long, value_name = "N", value_parser = within(1, 10))]
    shrink: Option<usize>,
    /// Put nginx before the edges as a mirror, by HTTPS, which this share of launchers asks first
    #[arg(long, value_name = "PERCENT", value_parser = within(0, 100))]
    mirror: Option<usize>,
    /// A quarter of the way in, stop the leader, an origin, a core in each region and a tenth of the
    /// edges, and flood one edge in 22
    #[arg(long)]
    faults: bool,
}

/// Rates are in Mbit/s, and count Ethernet's header.
#[derive(Clone, Debug, Serialize)]
pub struct Shape {
    pub name: Named,
    pub seed: u64,
    pub regions: usize,
    /// The players are in so many of the first regions.
    pub crowded_regions: usize,
    pub edges_per_region: usize,
    pub players_per_edge: usize,
    pub uplinks: Vec<u32>,
    pub edges_know_uplinks: bool,
    pub lines: Vec<f64>,
    pub start_within_seconds: f64,
    /// The first release.
    pub base_bytes: u64,
    pub patch_bytes: u64,
    pub patch_files: usize,
    /// Earlier patches, which some players lack. Each has a fifth of the size.
    pub earlier_patches: usize,
    pub has_faults: bool,
    /// If there is a mirror, its share.
    pub mirror_percent: Option<usize>,
    /// Whether it has the patch before the launch.
    pub is_mirror_warm: bool,
}

impl Shape {
    pub fn named(name: Named) -> Self {
        let even = Self {
            name,
            seed: 1,
            regions: 3,
            crowded_regions: REGIONS.len(),
            edges_per_region: 8,
            players_per_edge: 6,
            uplinks: vec![40],
            edges_know_uplinks: true,
            lines: vec![10.0, 20.0, 10.0, 40.0, 20.0],
            start_within_seconds: 5.0,
            base_bytes: 2_000_000,
            patch_bytes: 50_000_000,
            patch_files: 1,
            earlier_patches: 0,
            has_faults: false,
            mirror_percent: None,
            is_mirror_warm: false,
        };
        match name {
            Named::Even => even,
            Named::Dense => {
                Self { edges_per_region: 3, players_per_edge: 30, uplinks: vec![200], ..even }
                    .shrunk(2)
            }
            Named::OneRegion => Self { crowded_regions: 1, ..even },
            Named::RealPatch => {
                Self { patch_bytes: 25_000_000, patch_files: 300, earlier_patches: 3, ..even }
            }
            Named::Unequal => Self { uplinks: vec![10, 20, 40, 90], ..even },
            Named::Untold => Self { edges_know_uplinks: false, ..even },
            Named::Herd => Self {
                regions: 1,
                edges_per_region: 110,
                players_per_edge: 8,
                uplinks: vec![100],
                start_within_seconds: 22.0,
                base_bytes: 200_000,
                patch_bytes: 4 << 20,
                ..even
            },
            Named::Overflow => Self { uplinks: vec![18], mirror_percent: Some(0), ..even },
            Named::Room => Self { uplinks: vec![240], mirror_percent: Some(0), ..even },
            Named::OneLine => Self {
                regions: 1,
                edges_per_region: 1,
                players_per_edge: 1,
                uplinks: vec![1000],
                lines: vec![1000.0],
                start_within_seconds: 0.0,
                patch_bytes: 1_000_000_000,
                mirror_percent: Some(100),
                is_mirror_warm: true,
                ..even
            },
        }
    }

    pub fn of(options: &Options) -> Result<Self> {
        let mut shape = Self::named(options.shape);
        shape.seed = options.seed;
        shape.has_faults = options.faults;
        shape.mirror_percent = options.mirror.or(shape.mirror_percent);
        shape.regions = options.regions.unwrap_or(shape.regions);
        shape.crowded_regions = shape.crowded_regions.min(shape.regions);
        shape.edges_per_region = options.edges.unwrap_or(shape.edges_per_region);
        shape.players_per_edge = options.players_per_edge.unwrap_or(shape.players_per_edge);
        if let Some(megabytes) = options.megabytes {
            shape.patch_bytes = megabytes as u64 * 1_000_000;
        }
        if let Some(seconds) = options.start_within {
            shape.start_within_seconds = seconds as f64;
        }
        if !options.uplinks.is_empty() {
            shape.uplinks = options.uplinks.iter().map(|&mbit| mbit as u32).collect();
        }
        if !options.lines.is_empty() {
            shape.lines = options.lines.iter().map(|&mbit| mbit as f64).collect();
        }
        let players = shape.players();
        ensure!(players <= PLAYERS_MAX, "that makes {players} players; the most is {PLAYERS_MAX}");
        Ok(shape.shrunk(options.shrink.unwrap_or(1) as u32))
    }

    /// An edge can be told only a whole number of Mbit/s.
    fn shrunk(mut self, by: u32) -> Self {
        self.uplinks.iter_mut().for_each(|mbit| *mbit = mbit.div_ceil(by));
        self.lines.iter_mut().for_each(|mbit| *mbit /= f64::from(by));
        self.base_bytes /= u64::from(by);
        self.patch_bytes /= u64::from(by);
        self
    }

    pub fn edges(&self) -> usize {
        self.regions * self.edges_per_region
    }

    pub fn players(&self) -> usize {
        self.edges() * self.players_per_edge
    }

    /// The mirror's caches that players reach: one for sixty of them.
    pub fn mirrors_per_region(&self) -> usize {
        let count = self.players().div_ceil(60 * self.crowded_regions);
        if self.mirror_percent.is_some() { count } else { 0 }
    }

    /// The caches behind those: one before the edges, and one for each region that has several to fill.
    pub fn shields(&self) -> usize {
        match self.mirrors_per_region() {
            count @ (0 | 1) => count,
            _ => 1 + self.crowded_regions,
        }
    }

    /// One for eleven edges, and one to be left when a fault has taken another.
    pub fn cores_per_region(&self) -> usize {
        self.edges_per_region.div_ceil(11).max(2)
    }
}

#[cfg(test)]
impl Shape {
    /// The shape that these options give.
    pub fn parse(options: &str) -> Self {
        use clap::{Args, FromArgMatches};
        let command = Options::augment_args(clap::Command::new("launch").no_binary_name(true));
        let matches = command.get_matches_from(options.split_whitespace());
        Self::of(&Options::from_arg_matches(&matches).unwrap()).unwrap()
    }
}
