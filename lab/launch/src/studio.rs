//! The operator and the publisher, on the first machine. They use the command, as people would.

use std::fmt::Write;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use ridgeline_proof::Time;

use crate::cast::{Host, Kind};
use crate::child::{self, Process};
use crate::game::{self, Files};
use crate::limits::STEP_TIME_MAX;
use crate::mirror;
use crate::shape::REGIONS;
use crate::site::{CHANNEL, PUBLISHER, Site};

/// A request that begins this long after a channel has moved gets the new release.
pub const MOVE_TAKES_HOLD: Duration = Duration::from_secs(2);

pub struct Studio<'a> {
    site: &'a Site<'a>,
    host: &'a Host,
    home: PathBuf,
}

impl<'a> Studio<'a> {
    /// There is one only on the machine that has its host.
    pub fn of(site: &'a Site<'a>) -> Option<Self> {
        let host = site.own(|kind| kind == Kind::Studio).pop()?;
        Some(Self { site, host, home: site.folders.home(host) })
    }

    /// Makes the overlay, and returns the files that each machine needs, for its scratch folder.
    pub fn issue(&self, places: &[usize], machines: usize) -> Result<Vec<Files>> {
        let nodes = || self.site.cast.hosts.iter().filter(|host| host.kind.is_node());
        let mut layout = String::from("nodes = [\n");
        for host in nodes() {
            let place =
                format!(r#"region = "{}", host = "{}""#, REGIONS[host.region], host.address());
            writeln!(layout, r#"{{ id = "{}", role = "{}", {place} }},"#, host.id(), host.kind)?;
        }
        game::write(&self.home, &[("layout.toml".into(), (layout + "]\n").into())].into())?;
        self.run("overlay create layout.toml net --data state")?;
        self.run("overlay export launcher launcher")?;
        let folder = |from: &str, to: &str| {
            let files = game::read(&self.home.join(from))?.into_iter();
            anyhow::Ok(Files::from_iter(files.map(|(path, bytes)| (format!("{to}/{path}"), bytes))))
        };
        let mut kits = vec![folder("launcher", "launcher")?; machines];
        for host in nodes() {
            kits[places[host.index]]
                .extend(folder(&format!("net/nodes/{}", host.id()), &host.id())?);
        }
        Ok(kits)
    }

    /// Publishes a version, with a delta from the one before, and returns how long that took.
    pub fn publish(&self, version: usize) -> Result<Duration> {
        let build = self.home.join("build");
        game::write(&build, &self.site.cast.game.release(version))?;
        let mut line = format!("publish build /{PUBLISHER}/{version} --game game");
        match version.checked_sub(1) {
            Some(last) => write!(line, " --delta-from /{PUBLISHER}/{last}")?,
            None => drop(self.run(&format!("publisher add {PUBLISHER}"))?),
        }
        let took = self.run(&line)?;
        fs::remove_dir_all(build)?;
        Ok(took)
    }

    pub fn move_channel(&self, version: usize) -> Result<Duration> {
        self.run(&format!("channel set {CHANNEL} /{PUBLISHER}/{version} --no-estimate"))
    }

    /// Puts the mirror in force, if there is one.
    pub fn add_mirror(&self) -> Result<Duration> {
        let cast = self.site.cast;
        let Some(share) = cast.shape.mirror_percent else { return Ok(Duration::ZERO) };
        let (url, shield) = (mirror::url(), cast.all(Kind::Shield)[0].address());
        self.run(&format!("mirror add {url} --folder /{PUBLISHER} --share {share} --from {shield}"))
    }

    /// Installs the channel's release until all of it has come by the mirror. Edges help one that is cold.
    pub fn warm_mirror(&self) -> Result<Duration> {
        let began = Time::now();
        loop {
            let (outcome, _) = self.run_for_outcome(&format!("update {CHANNEL} tested"))?;
            fs::remove_dir_all(self.home.join("tested"))?;
            let sources = outcome["report"]["edges"].as_array().into_iter().flatten();
            let by_mirror = sources.filter(|it| it["transport"] == "mirror");
            let bytes: u64 = by_mirror.filter_map(|it| it["bytes"].as_u64()).sum();
            if bytes >= self.site.cast.game.need(None) / 100 * 97 {
                return Ok(Time::now() - began);
            }
            ensure!(Time::now() - began < STEP_TIME_MAX / 2, "the mirror does not become warm");
        }
    }

    fn run(&self, line: &str) -> Result<Duration> {
        Ok(self.run_for_outcome(line)?.1)
    }

    fn run_for_outcome(&self, line: &str) -> Result<(serde_json::Value, Duration)> {
        let mut command = child::command(&self.site.programs.nodes[0]);
        command.args(["--json", "--config", "net/ridgeline.toml"]).args(line.split(' '));
        command.current_dir(&self.home).env("XDG_CACHE_HOME", self.home.join("cache"));
        let log = self.site.folders.log(self.host);
        let began = Time::now();
        let process = self.site.net.at(self.host, || Process::start(&mut command, &log))??;
        let exit = process.finish(began + STEP_TIME_MAX)?;
        let outcome =
            exit.outcome(&log).map_err(|why| anyhow!("`ridgeline {line}` failed: {why}"))?;
        Ok((outcome, exit.at - began))
    }
}
