//! A publisher, or a thief with its key, at the `ridgeline` command line.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ridgeline_config::KeyFolder;
use ridgeline_proof::{KeyId, Label, Name};
use serde_json::Value;
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::command::{self, Exit};
use crate::content::Content;
use crate::game::fingerprint;
use crate::history::{Micros, What};
use crate::judge::Promise;
use crate::limits::{RETRY, WRITE_PATIENCE};
use crate::scene::{Scene, Title};

#[derive(Clone)]
pub struct Publisher {
    scene: Arc<Scene>,
    pub name: Label,
    pub key: KeyId,
    config: PathBuf,
    is_thief: bool,
    patience: Duration,
}

impl Publisher {
    /// Opens an account. Its name is new, so a deployed overlay can be checked many times.
    pub async fn add(scene: &Arc<Scene>, stem: &str) -> Result<Self> {
        // An attempt that is cut short may still have opened its account, so each has another name.
        let new_name = || Ok(format!("check-{stem}-{:08x}", fastrand::u32(..)).parse()?);
        let config = scene.config.path().to_owned();
        let blank = Self {
            scene: scene.clone(),
            name: new_name()?,
            key: KeyId([0; 16]),
            config,
            is_thief: false,
            patience: scene.patience,
        };
        blank.with_new_key("publisher", new_name).await.inspect(|it| scene.enrol(&it.name))
    }

    /// The same publisher with a further key.
    pub async fn successor(&self) -> Result<Self> {
        self.with_new_key("key", || Ok(self.name.clone())).await
    }

    async fn with_new_key(&self, command: &str, name: impl Fn() -> Result<Label>) -> Result<Self> {
        let deadline = Instant::now() + WRITE_PATIENCE;
        loop {
            let name = name()?;
            if let Some(mut reply) = self.run(&[command, "add", name.as_str()]).await {
                return Ok(Self {
                    name,
                    key: serde_json::from_value(reply["key_id"].take())?,
                    ..self.clone()
                });
            }
            ensure!(
                Instant::now() < deadline,
                "`{command} add` fails: see {}",
                command::log(&self.scene).display()
            );
            sleep(RETRY).await;
        }
    }

    /// Someone who has copied the key, and none of the owner's records.
    pub fn thief(&self) -> Result<Self> {
        let mut config = self.scene.config.clone();
        let folder = self.scene.dir.join(format!("thief-{}", self.key));
        let stolen = config.key_folder()?.newest(&self.name)?;
        KeyFolder::new(folder.join("keys")).save(&self.name, &stolen)?;
        (config.keys, config.root_key) = (Some("keys".into()), None);
        let path = folder.join("ridgeline.toml");
        config.save(&path, "A thief's settings.")?;
        Ok(Self { config: path, is_thief: true, ..self.clone() })
    }

    /// The same publisher, whose `revoke` ends this key.
    pub fn with_key(&self, key: KeyId) -> Self {
        Self { key, ..self.clone() }
    }

    pub fn name_for(&self, path: &str) -> Name {
        format!("/{}/{path}", self.name).parse().expect("the checker's paths are plain")
    }

    pub fn title(&self, path: &str, length: u64, random: &mut fastrand::Rng) -> Title {
        Title { name: self.name_for(path), content: Content { seed: random.u64(..), length } }
    }

    /// Whether the publish was acknowledged.
    pub async fn publish(&self, title: &Title) -> bool {
        self.publish_as(&title.name, std::slice::from_ref(title)).await
    }

    /// Publishes one file as `top`, or files whose names extend it as a release, in shared trees.
    pub async fn publish_as(&self, top: &Name, titles: &[Title]) -> bool {
        let start = self.scene.recorder.now();
        let acked = self.upload(top, titles).await.is_some();
        titles.iter().for_each(|title| self.record_publish(start, title, acked));
        acked
    }

    pub fn record_publish(&self, start: Micros, title: &Title, acked: bool) {
        self.record_attempt(start, title, acked);
        if acked && !self.is_thief {
            self.scene.acknowledge(title);
        }
    }

    /// Publishes on the record, but no node is later searched for the title.
    pub async fn publish_to_retire(&self, title: &Title) -> bool {
        let (start, acked) = (self.scene.recorder.now(), self.publish_off_the_record(title).await);
        self.record_attempt(start, title, acked);
        acked
    }

    fn record_attempt(&self, start: Micros, title: &Title, acked: bool) {
        let (Title { name, content }, key, by_thief) = (title.clone(), self.key, self.is_thief);
        self.scene.recorder.record(start, What::Publish { name, content, key, by_thief, acked });
    }

    /// Publishes and retires a title off the record, so that origins are about to delete its tree.
    /// Unless this succeeds, the retire may yet take effect, and the name must not be used.
    pub async fn publish_and_retire(&self, title: &Title) -> bool {
        self.publish_off_the_record(title).await && self.retire_off_the_record(&title.name).await
    }

    pub async fn retire_off_the_record(&self, name: &Name) -> bool {
        self.run(&["retire", name.as_str()]).await.is_some()
    }

    /// Publishes a title that nobody will ask for.
    pub async fn publish_off_the_record(&self, title: &Title) -> bool {
        self.upload(&title.name, std::slice::from_ref(title)).await.is_some()
    }

    /// Retires a name that is off the record, and skips its hold.
    pub async fn retire_now(&self, name: &Name) {
        self.run(&["retire", name.as_str(), "--now"]).await;
    }

    /// Brings a retired title back, which counts as publishing it. Its hold must not be over before
    /// `held_until`.
    pub async fn undo_retire(&self, title: &Title, held_until: Instant) {
        let (start, undo) = (self.scene.recorder.now(), ["retire", title.name.as_str(), "--undo"]);
        let exit = self.command(&undo, sleep(self.patience)).await;
        if Instant::now() < held_until {
            let goal = format!("{} can be brought back during its hold", title.name);
            let met = !matches!(exit, Exit::Failed(Some(3), _));
            self.scene.recorder.record(start, What::Demand { promise: Promise::Retire, goal, met });
        }
        self.record_publish(start, title, matches!(exit, Exit::Done(_)));
    }

    /// Has origins drop every unfinished upload of this publisher, also those still under way.
    pub async fn abort_uploads(&self) {
        self.run(&["publisher", "abort-uploads", self.name.as_str()]).await;
    }

    /// The same publisher, with each command killed after `patience`.
    pub fn killed_after(&self, patience: Duration) -> Self {
        Self { patience, ..self.clone() }
    }

    async fn upload(&self, top: &Name, titles: &[Title]) -> Option<Value> {
        let folder = tempfile::tempdir_in(&self.scene.dir).ok()?;
        let source = format!("{}/source", folder.path().display());
        for Title { name, content } in titles {
            let file = PathBuf::from(source.clone() + name.as_str().strip_prefix(top.as_str())?);
            fs::create_dir_all(file.parent()?)
                .and_then(|()| fs::write(file, content.bytes()))
                .ok()?;
        }
        self.run(&["publish", &source, top.as_str(), "--public", "--revive"]).await
    }

    /// Publishes `folder` as `release`, unless `doom` comes first and kills the command.
    pub async fn ship(
        &self,
        release: &Name,
        folder: &Path,
        options: &[&str],
        doom: impl Future,
    ) -> bool {
        let (fingerprint, start) =
            (block_in_place(|| fingerprint(folder)), self.scene.recorder.now());
        let arguments = ["publish", &folder.to_string_lossy(), release.as_str()];
        let exit = self.command(&[&arguments, options].concat(), doom).await;
        let (release, acked) = (release.clone(), matches!(exit, Exit::Done(_)));
        self.scene.recorder.record(start, What::Ship { release, fingerprint, acked });
        acked
    }

    /// Makes a secret, and gives the path of its file.
    pub async fn new_secret(&self, game: &str) -> Result<String> {
        let path = format!("{}/{game}.secret", self.scene.dir.display());
        let made = self.killed_after(WRITE_PATIENCE).run(&["secret", "new", &path]).await;
        ensure!(made.is_some(), "`secret new` fails: see {}", command::log(&self.scene).display());
        Ok(path)
    }

    /// Whether the retire was acknowledged, or `None` if it was refused and so changed nothing.
    pub async fn retire(&self, release: &Name) -> Option<bool> {
        let start = self.scene.recorder.now();
        self.scene.set_retiring(release, true);
        let acked = match self.command(&["retire", release.as_str()], sleep(self.patience)).await {
            Exit::Failed(Some(1), _) => None,
            exit => Some(matches!(exit, Exit::Done(_))),
        };
        self.scene.set_retiring(release, acked == Some(false));
        self.scene.recorder.record(start, What::Retire { release: release.clone(), acked: acked? });
        acked
    }

    pub async fn move_channel(&self, channel: &Name, release: &Name) -> bool {
        let start = self.scene.recorder.now();
        let reply = self
            .run(&["channel", "set", channel.as_str(), release.as_str(), "--no-estimate"])
            .await;
        let (channel, release) = (channel.clone(), release.clone());
        self.scene.recorder.record(start, What::Move { channel, release, acked: reply.is_some() });
        reply.is_some()
    }

    pub async fn revoke(&self) -> bool {
        let start = self.scene.recorder.now();
        let acked = self.run(&["key", "revoke", &self.key.to_string()]).await.is_some();
        self.scene.recorder.record(start, What::Revoke { key: self.key, acked });
        acked
    }

    /// Signs again what was published under `old`, which needs `--all` if that is still valid.
    pub async fn resign(&self, old: KeyId, options: &[&str]) -> bool {
        let start = self.scene.recorder.now();
        let arguments = [&["key", "resign", self.name.as_str()], options].concat();
        let acked = self.run(&arguments).await.is_some();
        self.scene.recorder.record(start, What::Resign { old, new: self.key, acked });
        acked
    }

    /// Runs a command once, off the record.
    pub async fn attempt(&self, arguments: &[&str]) -> Exit {
        self.command(arguments, sleep(self.patience)).await
    }

    /// Repeats it for as long as it times out.
    pub async fn settle(&self, arguments: &[&str]) -> Exit {
        command::settle(|| self.attempt(arguments)).await
    }

    /// The same for a command that must succeed in the end.
    pub async fn insist(&self, arguments: &[&str]) -> Result<Value> {
        self.settle(arguments).await.into_json(arguments)
    }

    /// The command's JSON, if it exits with 0 in time.
    async fn run(&self, arguments: &[&str]) -> Option<Value> {
        match self.attempt(arguments).await {
            Exit::Done(json) => Some(json),
            _ => None,
        }
    }

    async fn command(&self, arguments: &[&str], doom: impl Future) -> Exit {
        command::run(&self.scene, &self.config, arguments, doom).await
    }
}
