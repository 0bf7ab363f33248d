//! The story in every run: a key is stolen and revoked while downloads are under way, and its
//! owner signs its own content again.

use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use futures_util::future::join_all;
use ridgeline_proof::limits::REVOCATION_WINDOW;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::clients::load::Load;
use crate::clients::player::Pace;
use crate::clients::publisher::Publisher;
use crate::judge::Promise;
use crate::limits::WRITE_PATIENCE;
use crate::scene::Title;

/// The second fits in a server's socket buffer, and the third does not.
const LENGTHS: [u64; 3] = [40_000, 1 << 20, 6 << 20];

/// A download under way, and a reader that has stopped reading.
const SLOW_READERS: [(usize, Duration); 3] =
    [(2, Duration::from_millis(100)), (1, Duration::MAX), (2, Duration::MAX)];

pub struct Theft {
    load: Load,
    /// With its newest key.
    pub owner: Publisher,
    thief: Publisher,
    titles: Vec<Title>,
    hurry: CancellationToken,
    random: Rng,
}

impl Theft {
    /// The owner and the thief publish, and every edge caches it all.
    pub async fn prepare(load: &Load, mut random: Rng) -> Result<Self> {
        let owner = Publisher::add(&load.scene, "victim").await?;
        let thief = owner.thief()?;
        let mut titles: Vec<_> =
            LENGTHS.map(|length| owner.title(&length.to_string(), length, &mut random)).into();
        titles.push(thief.title("loot", LENGTHS[0], &mut random));
        for (title, publisher) in titles.iter().zip([&owner, &owner, &owner, &thief]) {
            load.publish_surely(publisher, title).await?;
            let reads =
                load.readers.iter().map(|reader| reader.read(&title.name, None, Pace::Full));
            join_all(reads).await;
        }
        Ok(Self {
            load: load.clone(),
            owner,
            thief,
            titles,
            hurry: load.stop.child_token(),
            random,
        })
    }

    /// Starts the slow downloads, and gives them a moment to get under way.
    pub async fn begin_downloads(&mut self) {
        for reader in self.load.readers.iter() {
            for (title, pause) in SLOW_READERS {
                let (reader, name) = (reader.clone(), self.titles[title].name.clone());
                let pace = Pace::Slow(pause, self.hurry.clone());
                self.load.tasks.spawn(async move { reader.read(&name, None, pace).await });
            }
        }
        sleep(Duration::from_millis(self.random.u64(500..1300))).await;
    }

    /// Revokes the key, and returns when nobody may use it any more.
    pub async fn revoke(&mut self) -> Result<()> {
        let goal = (Promise::Progress, "a revocation is acknowledged".to_owned());
        let revoked = self.load.scene.demand(goal, WRITE_PATIENCE, || self.owner.revoke()).await;
        ensure!(revoked, "the key could not be revoked");
        sleep(REVOCATION_WINDOW).await;
        self.hurry.cancel();
        self.insist();
        let (thief, title) = (self.thief.clone(), self.thief.title("late", 100, &mut self.random));
        self.load.tasks.spawn(async move { thief.publish(&title).await });
        Ok(())
    }

    /// Every player and witness asks for the dead names, again and again until the run ends.
    fn insist(&self) {
        let names = [&self.titles[0], &self.titles[3]].map(|title| title.name.clone());
        for name in names {
            for reader in self.load.readers.iter() {
                self.load.repeat((reader.clone(), name.clone()), |(reader, name)| async move {
                    reader.read(&name, None, Pace::Full).await
                });
            }
            for witness in self.load.witnesses.iter() {
                self.load.repeat((witness.clone(), name.clone()), |(witness, name)| async move {
                    witness.segment(&name, 0).await
                });
            }
        }
    }

    /// The thief's name must stay dead, also on relays that have lost all that they knew.
    pub async fn read_back(&self) {
        let loot = &self.titles[3].name;
        join_all(self.load.readers.iter().map(|reader| reader.read(loot, None, Pace::Full))).await;
    }

    /// Gives the owner a new key, under which its names come back and the thief's do not.
    pub async fn resign(&mut self) -> Result<()> {
        let (scene, old) = (&self.load.scene, self.owner.key);
        self.owner = self.owner.successor().await?;
        let goal = (Promise::Progress, "the owner can sign its content again".to_owned());
        scene.demand(goal, WRITE_PATIENCE, || self.owner.resign(old, &[])).await;
        join_all(self.titles.iter().map(|title| scene.learn_binding(&title.name))).await;
        Ok(())
    }
}
