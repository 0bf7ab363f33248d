//! This machine's players: a process each, which is `ridgeline update`, or curl for nginx.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, anyhow};
use ridgeline_config::file;
use ridgeline_proof::Time;
use toml::Table;
use walkdir::WalkDir;

use crate::cast::{Host, Kind};
use crate::child::{self, Exit, Process, all_at_once, at_once, sleep_until};
use crate::limits::STEP_TIME_MAX;
use crate::record::{Ending, Played};
use crate::site::{CHANNEL, Site};
use crate::{game, nginx};

/// The share of its line's rate that a launcher has seen arrive as content.
const RATE_SEEN: f64 = 0.94;

pub struct Players<'a> {
    site: &'a Site<'a>,
    hosts: Vec<&'a Host>,
}

impl<'a> Players<'a> {
    pub fn of(site: &'a Site<'a>) -> Self {
        Self { site, hosts: site.own(|kind| kind == Kind::Player) }
    }

    /// Readies those who will hold this version, at which the channel must stand. Each finds the
    /// files in place and runs its launcher once, so all that it remembers is its own.
    pub fn install(&self, version: usize) -> Result<()> {
        let release = self.site.cast.game.release(version);
        let holders: Vec<_> = self.hosts.iter().filter(|it| it.holds == Some(version)).collect();
        let deadline = Time::now() + STEP_TIME_MAX;
        let one = |player: &&&Host| {
            game::write(&self.install_folder(player), &release)?;
            let exit = self.run(player, &mut self.launcher(player), deadline)?;
            let outcome = exit.outcome(&self.site.folders.log(player));
            outcome
                .map_err(|why| anyhow!("{} cannot take version {version}: {why}", player.id()))?;
            self.let_time_pass(player)
        };
        at_once(&holders, one).map(drop)
    }

    /// A player who comes back knows its line's rate, and its survey of the regions has expired.
    fn let_time_pass(&self, player: &Host) -> Result<()> {
        let cache = WalkDir::new(self.site.folders.home(player).join("cache"));
        let files = cache.into_iter().flatten().map(walkdir::DirEntry::into_path);
        for path in files.filter(|path| path.extension().is_some_and(|it| it == "measured")) {
            let mut known: Table = file::read_toml(&path)?;
            let rate = (player.bytes_per_second() * RATE_SEEN) as i64;
            known.insert("line_bytes_per_second".into(), rate.into());
            known.insert("expiry_unix_seconds".into(), 1.into());
            fs::write(path, known.to_string())?;
        }
        Ok(())
    }

    /// Has each start at its time, and waits for them all.
    pub fn play(&self, start: Time, give_up: Duration) -> Result<BTreeMap<usize, Played>> {
        let edges = self.site.args.peer.map(|_| nginx::assign(self.site.cast));
        let one = |player: &&Host| {
            let mut command = match &edges {
                Some(edges) => self.curl(player, edges[player.number]),
                None => self.launcher(player),
            };
            sleep_until(start + Duration::from_secs_f64(player.start_seconds));
            let began = Time::now();
            let exit = self.run(player, &mut command, start + give_up)?;
            let outcome = exit.outcome(&self.site.folders.log(player));
            let report = &outcome.as_ref().map(|json| json["report"].clone()).unwrap_or_default();
            let need = self.site.cast.game.need(player.holds) as f64;
            let played = Played {
                began: (began - start).as_secs_f64(),
                ended: (exit.at - start).as_secs_f64(),
                processor_seconds: exit.processor_time.as_secs_f64(),
                queued_seconds: exit.queued.seconds(),
                launcher: self.launcher_number(player),
                bytes: if edges.is_some() {
                    need
                } else {
                    report["wire_bytes"].as_f64().unwrap_or(0.0)
                },
                stalled_seconds: report["stalled_ms"].as_f64().unwrap_or(0.0) / 1e3,
                // Until it has been checked.
                ending: outcome.map_or_else(Ending::Failed, |_| Ending::Wrong),
            };
            Ok((player.index, played))
        };
        Ok(all_at_once(&self.hosts, one)?.into_iter().collect())
    }

    /// Compares every byte of each install that was reported as done.
    pub fn check(&self, played: &mut BTreeMap<usize, Played>) {
        let game = &self.site.cast.game;
        let mut expected = BTreeMap::new();
        for (&index, played) in played.iter_mut().filter(|it| it.1.ending == Ending::Wrong) {
            let player = &self.site.cast.hosts[index];
            let expected = match self.site.args.peer {
                Some(_) => {
                    expected.entry(player.holds).or_insert_with(|| game.patches(player.holds))
                }
                None => expected.entry(None).or_insert_with(|| game.release(game.newest())),
            };
            if game::read(&self.install_folder(player)).is_ok_and(|found| found == *expected) {
                played.ending = Ending::Right;
            }
        }
    }

    fn install_folder(&self, player: &Host) -> PathBuf {
        self.site.folders.home(player).join("game")
    }

    fn launcher_number(&self, player: &Host) -> usize {
        player.number % self.site.programs.launchers.len()
    }

    fn launcher(&self, player: &Host) -> Command {
        let Site { args, programs, folders, .. } = self.site;
        let mut command = child::command(&programs.launchers[self.launcher_number(player)]);
        command.args(["--json", "--config"]).arg(folders.launcher().join("ridgeline.toml"));
        command.args(["update", CHANNEL]).arg(self.install_folder(player));
        command.args(args.via.iter().flat_map(|via| ["--via", via]));
        command.env("XDG_CACHE_HOME", folders.home(player).join("cache"));
        command
    }

    fn curl(&self, player: &Host, edge: &Host) -> Command {
        let mut command = child::command(Path::new("curl"));
        command.args(["-q", "-sSf", "--remote-name-all", "--create-dirs", "--output-dir"]);
        command.arg(self.install_folder(player));
        for version in player.holds.map_or(0, |held| held + 1)..=self.site.cast.game.newest() {
            command.arg(format!("http://{}/{}", nginx::address(edge), game::patch_name(version)));
        }
        command
    }

    fn run(&self, player: &Host, command: &mut Command, deadline: Time) -> Result<Exit> {
        let log = self.site.folders.log(player);
        self.site.net.at(player, || Process::start(command, &log))??.finish(deadline)
    }
}
