//! A thief ships a release and wrecks the studio's names. The studio follows docs/runbooks/stolen-key.md, and then
//! publishes its own content under the names that the thief had.
//!
//! What the thief does is off the record, so to the judge any later trace of it is a wrong answer.

use std::fs;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use futures_util::future::{join_all, try_join_all};
use ridgeline_proof::Name;
use ridgeline_proof::limits::CHANNEL_WINDOW;
use tempfile::TempDir;
use tokio::time::sleep;

use crate::clients::command::Exit;
use crate::clients::launcher::Launcher;
use crate::clients::load::Load;
use crate::clients::player::Pace;
use crate::clients::publisher::Publisher;
use crate::content::Content;
use crate::history::{Ending, What};
use crate::judge::Promise;
use crate::limits::WRITE_PATIENCE;
use crate::scene::Title;

/// Every build and file has this length, so that only a digest tells two apart.
const LENGTH: u64 = 50_000;

/// Each one's edge and transport, and whether it only preloads the thief's release.
const PLAYERS: [((Option<&str>, &str), bool); 3] =
    [((Some("edge-0"), "udp"), true), ((None, "http"), true), ((Some("edge-1"), "http"), false)];

struct Story<'a> {
    load: &'a Load,
    /// With its newest key.
    owner: Publisher,
    stable: Name,
    beta: Name,
    first: Name,
    /// The thief takes this release's name.
    second: Name,
    /// The owner's file from before the theft.
    older: Title,
    /// The owner's later file, whose name the thief takes.
    freed: Title,
    launchers: Vec<Launcher>,
    random: Rng,
}

/// Returns the owner, with its new key.
pub async fn play(load: &Load, keys: usize, mut random: Rng) -> Result<Publisher> {
    let owner = Publisher::add(&load.scene, "robbed").await?;
    let [stable, beta, first, second] = ["stable", "beta", "1", "2"].map(|it| owner.name_for(it));
    let [older, freed] = ["older", "freed"].map(|it| owner.title(it, LENGTH, &mut random));
    let launcher = |(way, _)| Launcher::new(&load.scene, way, "robbed", None);
    let launchers = PLAYERS.map(launcher).into_iter().collect::<Result<_>>()?;
    let mut story =
        Story { load, owner, stable, beta, first, second, older, freed, launchers, random };

    story.ship(story.first.clone()).await?;
    story
        .surely("a channel is set", || story.owner.move_channel(&story.beta, &story.first))
        .await?;
    story
        .surely("a file is published", || story.owner.publish_off_the_record(&story.older))
        .await?;
    let mut thieves = vec![story.owner.thief()?];
    if keys == 2 {
        story.owner = story.owner.successor().await?;
        thieves.push(story.owner.thief()?);
    }
    story.steal(&thieves[0], &thieves[keys - 1]).await?;
    story.undo(&thieves).await?;
    story.ship(story.second.clone()).await?;
    load.publish_surely(&story.owner, &story.freed).await?;
    for title in [&story.older, &story.freed] {
        join_all(load.readers.iter().map(|it| it.read(&title.name, None, Pace::Full))).await;
    }
    Ok(story.owner)
}

impl Story<'_> {
    /// The owner ships a release, and every launcher updates to it.
    async fn ship(&mut self, release: Name) -> Result<()> {
        let build = self.build()?;
        let doom = || sleep(self.load.scene.patience);
        let ship = || self.owner.ship(&release, build.path(), &["--no-delta"], doom());
        self.surely("a release is shipped", ship).await?;
        self.surely("a channel is set", || self.owner.move_channel(&self.stable, &release)).await?;
        try_join_all(self.launchers.iter().map(|launcher| {
            self.surely("a launcher updates", || async {
                match launcher.update(&self.stable, self.load.scene.patience).await {
                    Ending::Ok(installed) => installed == release,
                    // The judge has it, and another try would only repeat it.
                    Ending::Error(_) => true,
                    _ => false,
                }
            })
        }))
        .await
        .map(drop)
    }

    async fn steal(&mut self, one: &Publisher, other: &Publisher) -> Result<()> {
        let (build, loot) = (self.build()?, one.title("freed", LENGTH, &mut self.random));
        let (folder, file) = (build.path().to_string_lossy(), build.path().join("data/game"));
        let [stable, beta, first, second, older] =
            [&self.stable, &self.beta, &self.first, &self.second, &self.older.name]
                .map(Name::as_str);
        other.insist(&["publish", &folder, second, "--channel", stable, "--no-delta"]).await?;
        self.surely("the thief publishes", || one.publish_off_the_record(&loot)).await?;
        join_all(self.load.readers.iter().map(|it| it.fetch_off_the_record(&loot.name))).await;
        try_join_all(self.launchers.iter().zip(PLAYERS).map(|(launcher, (_, preloads))| {
            self.surely("a player takes the thief's release", move || async move {
                launcher.update_off_the_record(stable, preloads).await.as_deref() == Some(second)
            })
        }))
        .await?;

        let (file, under_beta) = (file.to_string_lossy(), format!("{beta}/x"));
        let steps: [(_, &[&str]); 6] = [
            (one, &["channel", "delete", beta]),
            (one, &["publish", &file, &under_beta, "--channel", beta]),
            (other, &["retire", first]),
            (one, &["retire", older]),
            (other, &["retire", older, "--undo"]),
            (other, &["retire", older]),
        ];
        for (thief, step) in steps {
            // A step that took effect unacknowledged may be refused when it is repeated.
            thief.settle(step).await;
        }
        Ok(())
    }

    async fn undo(&mut self, thieves: &[Publisher]) -> Result<()> {
        let scene = &self.load.scene;
        for thief in thieves {
            let stolen = self.owner.with_key(thief.key);
            self.surely("a stolen key is revoked", || stolen.revoke()).await?;
        }
        self.owner = self.owner.successor().await?;
        let log = self.owner.insist(&["channel", "log", self.stable.as_str()]).await?;
        let mut moves = log["moves"].as_array().into_iter().flatten();
        let theft = moves.find(|it| it["release"] == self.second.as_str());
        let since = theft.context("the thief's move is not in the log")?["entry"].to_string();
        let keys: Vec<_> = thieves.iter().map(|thief| thief.key.to_string()).collect();
        let everything = format!("/{}", self.owner.name);
        let mut undo =
            vec!["key", "undo", "--since", &since, "--now", "--discard-under", &everything];
        undo.extend(keys.iter().map(String::as_str));

        let start = scene.recorder.now();
        // The first try is killed halfway, since the command can be repeated.
        let halfway = std::time::Duration::from_millis(self.random.u64(20..1500));
        self.owner.killed_after(halfway).attempt(&undo).await;
        let undone = self.owner.killed_after(WRITE_PATIENCE).settle(&undo).await;
        let why = if let Exit::Failed(_, why) = &undone { why } else { "" };
        let is_done = matches!(undone, Exit::Done(_));
        scene.require(Promise::Recovery, &format!("`key undo` finishes: {why}"), is_done);
        ensure!(is_done, "the theft could not be undone");
        scene.recorder.note(What::Fault { kind: "theft".into(), node: self.owner.name.clone() });
        self.owner.record_publish(start, &self.older, true);

        sleep(CHANNEL_WINDOW).await;
        for channel in [&self.stable, &self.beta] {
            let shown = self.owner.insist(&["channel", "show", channel.as_str()]).await?;
            let goal = format!("{channel} is back where it was");
            scene.require(Promise::Recovery, &goal, shown["release"] == self.first.as_str());
            join_all(self.load.readers.iter().map(|reader| reader.resolve(channel))).await;
        }
        let get = || self.launchers[0].get(&self.first, self.load.scene.patience);
        let installs = || async { matches!(get().await, Ending::Ok(_)) };
        self.surely("the older release installs again", installs).await
    }

    fn build(&mut self) -> Result<TempDir> {
        let folder = tempfile::tempdir_in(&self.load.scene.dir)?;
        let content = Content { seed: self.random.u64(..), length: LENGTH };
        fs::create_dir(folder.path().join("data"))?;
        fs::write(folder.path().join("data/game"), content.bytes())?;
        Ok(folder)
    }

    async fn surely<F>(&self, goal: &str, attempt: impl FnMut() -> F) -> Result<()>
    where
        F: Future<Output = bool>,
    {
        let demand = (Promise::Recovery, goal.to_owned());
        let met = self.load.scene.demand(demand, WRITE_PATIENCE, attempt).await;
        ensure!(met, "it never held that {goal}");
        Ok(())
    }
}
