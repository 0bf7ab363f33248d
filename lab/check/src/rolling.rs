//! A game in two languages, whose releases are rolled out to two players who keep changing theirs.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use fastrand::Rng;
use ridgeline_proof::Name;
use ridgeline_release::rollout::Share;
use serde_json::Value;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::clients::command::{self, Exit};
use crate::clients::load::Load;
use crate::clients::publisher::Publisher;
use crate::judge::Promise;
use crate::limits::{RECOVERY_PATIENCE, RETRY};
use crate::scene::Scene;

const LANGUAGES: [&str; 2] = ["de", "fr"];
const PARTS: &str = "part.de.paths = ['de']\npart.fr.paths = ['fr']";

/// How long a step may take to be seen.
const STEP_DELAY: Duration = Duration::from_secs(2);

/// Each step, its percentage, and whether the early and the late player then have the new release.
const STEPS: [(&str, Option<&str>, [bool; 2]); 6] = [
    ("start", Some("10"), [true, false]),
    ("abort", None, [false, false]),
    ("start", Some("10"), [true, false]),
    ("halt", None, [true, false]),
    ("set", Some("100"), [true, true]),
    ("finish", None, [true, true]),
];

/// Plays the story, and once the load has stopped, to the end of a rollout. Every command must then
/// succeed in time. The judge knows nothing else of its names.
pub async fn play(load: &Load, random: Rng) -> Result<()> {
    let scene = &load.scene;
    // A launcher of an earlier release knows neither parts nor rollouts.
    if scene.launcher != scene.binary {
        return Ok(());
    }
    let channel = Publisher::add(scene, "roller").await?.name_for("stable");
    let stuck = CancellationToken::new();
    let story =
        Story { scene, stop: &load.stop, stuck: &stuck, channel, dir: scene.dir.join("rolling") };
    stuck.run_until_cancelled(story.roll_often(random)).await.unwrap_or(Ok(()))
}

struct Story<'a> {
    scene: &'a Scene,
    /// Cancelled when the faults are over.
    stop: &'a CancellationToken,
    /// Cancelled when a command has failed for too long after that.
    stuck: &'a CancellationToken,
    channel: Name,
    dir: PathBuf,
}

impl Story<'_> {
    async fn roll_often(&self, mut random: Rng) -> Result<()> {
        let channel = self.channel.as_str();
        let mut old = self.publish(0).await?;
        self.insist(&["channel", "set", channel, old.as_str()]).await;
        for version in 1.. {
            let new = self.publish(version).await?;
            // Half of the rollouts have no abort, which keeps a run short.
            let skipped = if random.bool() { 2 } else { 0 };
            let mut attempt = "1";
            for (step, percent, have_new) in STEPS.into_iter().skip(skipped) {
                let mut words = vec!["rollout", step, channel, new.as_str(), "--attempt", attempt];
                if step == "start" {
                    words.push("--no-estimate");
                } else if step == "abort" {
                    attempt = "2";
                }
                words.extend(percent.into_iter().flat_map(|percent| ["--percent", percent]));
                self.insist(&words).await;
                sleep(STEP_DELAY).await;
                for (is_early, has_new) in [true, false].into_iter().zip(have_new) {
                    let folder = if is_early { "early" } else { "late" };
                    let due = if has_new { &new } else { &old };
                    self.update(folder, &id_for(&new, is_early), due, &mut random).await;
                }
            }
            if self.stop.is_cancelled() {
                break;
            }
            old = new;
        }
        Ok(())
    }

    /// Every file holds the release's name.
    async fn publish(&self, version: u32) -> Result<Name> {
        let release = format!("{}-{version}", self.channel);
        fs::create_dir_all(self.path("build"))?;
        fs::write(self.path("parts.toml"), PARTS)?;
        for file in LANGUAGES.into_iter().chain(["game"]) {
            fs::write(self.dir.join("build").join(file), &release)?;
        }
        self.insist(&[
            "publish",
            &self.path("build"),
            &release,
            "--parts",
            &self.path("parts.toml"),
        ])
        .await;
        Ok(release.parse()?)
    }

    async fn update(&self, folder: &str, id: &str, due: &Name, random: &mut Rng) {
        let mut languages = LANGUAGES;
        random.shuffle(&mut languages);
        let [with, without] = languages;
        let update = ["update", self.channel.as_str(), &self.path(folder)];
        let options = ["--rollout-id", id, "--with", with, "--without", without];
        let outcome = self.insist(&[&update[..], &options].concat()).await;
        let release = outcome["release"].as_str();
        let goal = format!("the {folder} player gets {due}");
        self.scene.require(Promise::Rollouts, &goal, release == Some(due.as_str()));

        let read = |file| fs::read_to_string(self.dir.join(folder).join(file)).ok();
        let is_right = ["game", with].iter().all(|file| read(*file).as_deref() == release);
        let goal = format!("the {folder} player has only {with}, in step with the game");
        self.scene.require(Promise::Parts, &goal, is_right && read(without).is_none());
    }

    /// Repeats a command until it has been done. If a healed overlay does not do it, the story ends.
    async fn insist(&self, words: &[&str]) -> Value {
        let scene = self.scene;
        let mut healed = None;
        loop {
            let is_last = self.stop.is_cancelled()
                && healed.get_or_insert_with(Instant::now).elapsed() >= RECOVERY_PATIENCE;
            let why = match command::run(scene, scene.config.path(), words, sleep(scene.patience))
                .await
            {
                Exit::Done(json) => return json,
                Exit::Failed(_, why) => why,
                Exit::Killed => "it takes too long".to_owned(),
            };
            if is_last {
                let promise =
                    if words[0] == "rollout" { Promise::Rollouts } else { Promise::Parts };
                scene.require(promise, &format!("`{}` succeeds ({why})", words.join(" ")), false);
                self.stuck.cancel();
                return std::future::pending().await;
            }
            sleep(RETRY).await;
        }
    }

    fn path(&self, file: &str) -> String {
        self.dir.join(file).to_string_lossy().into_owned()
    }
}

/// An id that is, or is not, in the first tenth of a rollout of `release`.
fn id_for(release: &Name, is_early: bool) -> String {
    let tenth: Share = "10".parse().expect("a percentage");
    let mut ids = (0..).map(|number: u32| number.to_string());
    ids.find(|id| tenth.includes(id.as_bytes(), release) == is_early)
        .expect("there are ids of both kinds")
}
