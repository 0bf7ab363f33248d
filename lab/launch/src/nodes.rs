//! This machine's Ridgeline nodes.

use std::net::SocketAddr;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ridgeline_config::file::{self, Access};
use ridgeline_proof::Time;
use ridgeline_traffic::cores;
use ridgeline_watch::probe::{self, Health};
use toml::{Table, Value};

use crate::cast::{Host, Kind};
use crate::child::{self, Process, Queued, all_at_once, last_words};
use crate::limits::{MOVE_WATCHED_FOR, STEP_TIME_MAX};
use crate::record::Served;
use crate::site::Site;

/// A node's ports, where the layout names none.
pub const CONTROL_PORT: u16 = 7400;
pub const DATA_PORT: u16 = CONTROL_PORT + 2;
pub const HTTP_PORT: u16 = CONTROL_PORT + 3;
const ADMIN_PORT: u16 = CONTROL_PORT + 5;

/// How often a node is asked while something is awaited of it.
const POLL: Duration = Duration::from_millis(200);

/// Dropping it kills it.
pub struct Node<'a> {
    site: &'a Site<'a>,
    pub host: &'a Host,
    pub process: Process,
}

/// Starts them, and waits until all are healthy. They end with this thread.
pub fn start<'a>(site: &'a Site<'a>) -> Result<Vec<Node<'a>>> {
    let nodes = site.own(Kind::is_node).into_iter().map(|host| Node::start(site, host));
    let nodes = nodes.collect::<Result<Vec<_>>>()?;
    let deadline = Time::now() + STEP_TIME_MAX;
    all_at_once(&nodes, |node| node.wait_until_healthy(deadline))?;
    Ok(nodes)
}

/// Checks `--set` before anything is started.
pub fn parse_settings(lines: &[String]) -> Result<Vec<Table>> {
    lines.iter().map(|line| line.parse().with_context(|| format!("bad setting {line:?}"))).collect()
}

impl<'a> Node<'a> {
    fn start(site: &'a Site<'a>, host: &'a Host) -> Result<Self> {
        let path = site.folders.home(host).join("node.toml");
        let mut settings: Table = file::read_toml(&path)?;
        for (section, more) in parse_settings(&settings_of(site, host))?.into_iter().flatten() {
            match (settings.entry(&section).or_insert(Table::new().into()), more) {
                (Value::Table(section), Value::Table(more)) => section.extend(more),
                _ => bail!("the setting {section} needs a section, as in serve.workers"),
            }
        }
        file::write_toml(&path, "A node of a launch.", &settings, Access::Shared)?;
        let programs = &site.programs.nodes;
        let mut command = child::command(&programs[host.number % programs.len()]);
        command.arg("node").arg(path);
        let process =
            site.net.at(host, || Process::start(&mut command, &site.folders.log(host)))??;
        Ok(Self { site, host, process })
    }

    pub fn admin(&self) -> SocketAddr {
        (self.host.address(), ADMIN_PORT).into()
    }

    fn wait_until_healthy(&self, deadline: Time) -> Result<()> {
        let id = self.host.id();
        loop {
            let why = match self.site.net.at(self.host, || probe::health(self.admin()))? {
                Health::Healthy => return Ok(()),
                Health::Degraded(why) | Health::Unhealthy(why) | Health::Down(why) => why,
            };
            if let Some(words) = self.died()? {
                bail!("{id} has ended: {words}");
            }
            ensure!(Time::now() < deadline, "{id} did not become healthy: {why}");
            sleep(POLL);
        }
    }

    fn died(&self) -> Result<Option<String>> {
        let has_ended = self.process.ends_by(Time::ZERO)?;
        Ok(has_ended.then(|| last_words(&self.site.folders.log(self.host))))
    }

    /// `None` if it does not answer, or has no such metric.
    pub fn metric(&self, name: &str) -> Option<f64> {
        self.site.net.at(self.host, || probe::metrics(self.admin())).ok()?.ok()?.get(name)
    }

    /// How long the catalogue is that it has applied.
    pub fn entries(&self) -> Option<f64> {
        self.metric("follower_catalogue_entries")
    }

    /// How long after `began` its catalogue grew past that.
    pub fn hears_of_move(&self, entries: Option<f64>, began: Time) -> Option<f64> {
        while Time::now() - began < MOVE_WATCHED_FOR {
            if self.entries() > Some(entries?) {
                return Some((Time::now() - began).as_secs_f64());
            }
            sleep(POLL);
        }
        None
    }

    /// Its totals since it started.
    pub fn totals(&self) -> Result<Served> {
        Ok(Served {
            processor_seconds: cores::time_used(self.process.id())?.as_secs_f64(),
            queued_seconds: Queued::of(self.process.id()).seconds(),
            turned_away: self.metric("serve_turned_away_total").unwrap_or(0.0),
            died: self.died()?,
            ..Served::default()
        })
    }
}

/// Many nodes share a machine, so none may size itself as if it were alone there.
fn settings_of(site: &Site, host: &Host) -> Vec<String> {
    let mut lines = vec!["filter.xdp = false".to_owned()];
    if host.kind != Kind::Registry {
        lines.extend(["relay.memory_mib = 1024", "serve.workers = 1"].map(String::from));
    }
    if matches!(host.kind, Kind::Core | Kind::Edge) {
        lines.push("relay.disk_mib = 2048".to_owned());
    }
    if host.kind == Kind::Edge {
        // A flood comes from the edge's own loopback.
        lines.push(r#"node.bind = "0.0.0.0""#.to_owned());
        if site.cast.shape.edges_know_uplinks {
            lines.push(format!("serve.uplink_mbit = {}", host.mbit));
        }
        lines.extend(site.args.settings.iter().cloned());
    }
    lines
}
