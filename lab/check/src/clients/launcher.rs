//! A player who installs releases at the command line, and records what is in the folder afterwards.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ridgeline_proof::Name;
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::command::{self, Exit};
use crate::game::{SAVE, fingerprint};
use crate::history::{Ending, Install, What};
use crate::scene::Scene;

#[derive(Clone)]
pub struct Launcher {
    scene: Arc<Scene>,
    /// The honest edge that it keeps to. With none, it may use any.
    edge: Option<&'static str>,
    via: &'static str,
    folder: PathBuf,
    /// The file with the game's secret, if it has one.
    secret: Option<String>,
}

impl Launcher {
    /// Its folder starts with a file of the player's own.
    pub fn new(
        scene: &Arc<Scene>,
        (edge, via): (Option<&'static str>, &'static str),
        game: &str,
        secret: Option<String>,
    ) -> Result<Self> {
        let folder = scene.dir.join(format!("{game}-{}-{via}", edge.unwrap_or("any")));
        let save = folder.join(SAVE);
        fs::create_dir_all(save.parent().expect("it is in the folder"))?;
        fs::write(save, SAVE)?;
        Ok(Self { scene: scene.clone(), edge, via, folder, secret })
    }

    /// Brings its folder to `channel`, unless it is killed after `patience`.
    pub async fn update(&self, channel: &Name, patience: Duration) -> Ending {
        self.install(channel, true, &self.folder, patience).await
    }

    /// Downloads `release` into an empty folder.
    pub async fn get(&self, release: &Name, patience: Duration) -> Ending {
        let folder = self.scene.dir.join(format!("copy-{:016x}", fastrand::u64(..)));
        let ending = self.install(release, false, &folder, patience).await;
        _ = block_in_place(|| fs::remove_dir_all(folder));
        ending
    }

    /// Updates, or only preloads, with no record. Returns the release that it got.
    pub async fn update_off_the_record(&self, channel: &str, preloads: bool) -> Option<String> {
        let path = self.folder.to_string_lossy();
        let mut arguments = vec!["update", channel, &path];
        arguments.extend(preloads.then_some("--download-only"));
        match self.run(&arguments, self.scene.patience).await {
            Exit::Done(json) => json["release"].as_str().map(str::to_owned),
            _ => None,
        }
    }

    async fn run(&self, arguments: &[&str], patience: Duration) -> Exit {
        let timeout = self.scene.launcher_patience.as_secs_f64().ceil().to_string();
        let mut arguments = [arguments, &["--timeout", &timeout, "--via", self.via]].concat();
        arguments.extend(self.edge.iter().flat_map(|edge| ["--edge", edge]));
        arguments.extend(self.secret.iter().flat_map(|secret| ["--secret", secret]));
        command::run(&self.scene, self.scene.config.path(), &arguments, sleep(patience)).await
    }

    async fn install(
        &self,
        asked: &Name,
        is_update: bool,
        folder: &Path,
        patience: Duration,
    ) -> Ending {
        let path = folder.to_string_lossy();
        let arguments = match is_update {
            true => vec!["update", asked.as_str(), &path],
            false => vec!["get", asked.as_str(), "--output", &path],
        };
        let (before, start) = (block_in_place(|| fingerprint(folder)), self.scene.recorder.now());
        let exit = self.run(&arguments, patience).await;
        let bytes_downloaded =
            if let Exit::Done(json) = &exit { json["bytes_downloaded"].as_u64() } else { None };
        let ending = ending(exit);
        let install = Install {
            asked: asked.clone(),
            is_update,
            is_exposed: self.edge.is_none(),
            before,
            after: block_in_place(|| fingerprint(folder)),
            lost_save: is_update
                && fs::read_to_string(folder.join(SAVE)).ok().as_deref() != Some(SAVE),
            bytes_downloaded,
            ending: ending.clone(),
        };
        self.scene.recorder.record(start, What::Install(install));
        ending
    }
}

fn ending(exit: Exit) -> Ending {
    let named = |text: &str, ending: fn(Name) -> Ending| {
        text.parse().map_or_else(|_| Ending::Error(format!("{text:?} is no name")), ending)
    };
    match exit {
        Exit::Done(json) => named(json["release"].as_str().unwrap_or(""), Ending::Ok),
        Exit::Failed(Some(3), why) => named(why.rsplit(' ').next().unwrap_or(""), Ending::NotFound),
        Exit::Failed(Some(5), _) => Ending::Unavailable,
        Exit::Failed(code, why) => Ending::Error(format!("exit {code:?}: {why}")),
        Exit::Killed => Ending::Killed,
    }
}
