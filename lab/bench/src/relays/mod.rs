//! Relays under stress: crowds, failing parents and disks, and millions of trees.

mod crowd;
mod faults;
mod hung_disk;
mod trees;

use std::fmt;

use anyhow::Result;
use ridgeline_config::ClusterNode;
use ridgeline_proof::Role;
use ridgeline_traffic::options::Steps;
use ridgeline_traffic::stage::Stage;
use serde::Serialize;
use serde::ser::SerializeMap;

/// What to measure.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    scenario: Scenario,
    /// A line of TOML to lay over the edges' settings; may be repeated
    #[arg(long = "set", value_name = "TOML", global = true)]
    settings: Vec<String>,
}

#[derive(Debug, clap::Subcommand)]
enum Scenario {
    /// Thousands of slow players share a patch six times the memory cache. Needs root
    Crowd(crowd::Args),
    /// The cache's disk hangs while players fetch files that are in memory. Needs root
    HungDisk(hung_disk::Args),
    /// A parent dies, freezes or lies while an edge is saturated with misses
    Faults(faults::Args),
    /// Players ask for very many trees, before and after every relay restarts
    Trees(trees::Args),
}

/// Runs `ridgeline lab relay`.
pub fn run(args: &Args, step: Steps<'_>) -> Result<Table> {
    match &args.scenario {
        Scenario::Crowd(own) => crowd::run(own, &args.settings, step),
        Scenario::HungDisk(own) => hung_disk::run(own, &args.settings, step),
        Scenario::Faults(own) => faults::run(own, &args.settings, step),
        Scenario::Trees(own) => trees::run(own, &args.settings, step),
    }
}

/// Named rows with the same named figures.
#[derive(Debug, Default, Serialize)]
pub struct Table {
    rows: Vec<Row>,
}

#[derive(Debug)]
struct Row {
    name: String,
    figures: Vec<(&'static str, f64)>,
}

impl Table {
    fn add(&mut self, name: impl ToString, figures: &[(&'static str, f64)]) {
        self.rows.push(Row { name: name.to_string(), figures: figures.to_vec() });
    }
}

impl Serialize for Row {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut map = to.serialize_map(None)?;
        map.serialize_entry("name", &self.name)?;
        self.figures.iter().try_for_each(|(column, figure)| map.serialize_entry(column, figure))?;
        map.end()
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:16}", "")?;
        for (column, _) in self.rows.iter().take(1).flat_map(|row| &row.figures) {
            write!(f, "  {column:>8}")?;
        }
        for row in &self.rows {
            write!(f, "\n{:16}", row.name)?;
            for (column, figure) in &row.figures {
                let decimals = if *figure < 100.0 && figure.fract() != 0.0 { 2 } else { 0 };
                write!(f, "  {figure:>width$.decimals$}", width = column.len().max(8))?;
            }
        }
        Ok(())
    }
}

fn nodes(stage: &Stage, role: Role) -> impl Iterator<Item = &ClusterNode> {
    stage.cluster.nodes().iter().filter(move |node| node.role == role)
}

/// A metric, summed over the nodes of one role.
fn total(stage: &Stage, role: Role, metric: &str) -> Result<f64> {
    nodes(stage, role).map(|node| Ok(stage.cluster.metrics(node.id.as_str())?.sum(metric))).sum()
}

/// Kills and starts these nodes together, and waits until all are healthy.
fn restart(stage: &mut Stage, ids: &[&str]) -> Result<()> {
    ids.iter().try_for_each(|id| stage.cluster.restart(id))?;
    ids.iter().try_for_each(|id| stage.cluster.wait_until_healthy(id))
}
