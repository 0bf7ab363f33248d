//! The traffic that runs from the first fault to the last. Each loop ends when it is told to stop.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fastrand::Rng;
use futures_util::future::join_all;
use ridgeline_proof::limits::SEGMENT_BYTES;
use ridgeline_proof::{Name, segment_count};
use ridgeline_wire::{Ask, Span};
use tokio::sync::Semaphore;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::player::{Pace, Reader};
use super::publisher::Publisher;
use super::witness::Witness;
use crate::history::What;
use crate::judge::Promise;
use crate::limits::{
    PLAYER_PAUSE, PUBLISHER_PAUSE, READ_BACK_WIDTH, RECOVERY_PATIENCE, RETRY, WRITE_PATIENCE,
};
use crate::scene::{Scene, Title};

pub const CHANNEL: &str = "stable";
const FIRST: &str = "first";

/// The clients of a run. Clones share them.
#[derive(Clone)]
pub struct Load {
    pub scene: Arc<Scene>,
    /// A publisher whose key stays valid while faults go on.
    pub studio: Publisher,
    pub readers: Arc<[Reader]>,
    pub witnesses: Arc<[Arc<Witness>]>,
    pub tasks: TaskTracker,
    pub stop: CancellationToken,
}

impl Load {
    /// Opens the studio's account and publishes its first name.
    pub async fn prepare(
        scene: &Arc<Scene>,
        readers: Vec<Reader>,
        witnesses: &[Arc<Witness>],
        random: &mut Rng,
    ) -> Result<Self> {
        let load = Self {
            scene: scene.clone(),
            studio: Publisher::add(scene, "studio").await?,
            readers: readers.into(),
            witnesses: witnesses.into(),
            tasks: TaskTracker::new(),
            stop: CancellationToken::new(),
        };
        load.publish_surely(&load.studio, &load.studio.title(FIRST, 100_000, random)).await?;
        Ok(load)
    }

    /// A name that exists and is valid for as long as faults go on.
    pub fn live_name(&self) -> Name {
        self.studio.name_for(FIRST)
    }

    pub async fn publish_surely(&self, publisher: &Publisher, title: &Title) -> Result<()> {
        let goal = (Promise::Progress, format!("{} can be published", title.name));
        let published = self.scene.demand(goal, WRITE_PATIENCE, || publisher.publish(title)).await;
        ensure!(published, "{} could not be published", title.name);
        self.scene.learn_binding(&title.name).await;
        self.scene.list(title);
        Ok(())
    }

    /// Marks the end of all faults, and reads every acknowledged name.
    pub async fn read_back(&self, patience: Duration) {
        self.scene.recorder.note(What::Healed);
        let (deadline, turns) = (Instant::now() + patience, &Semaphore::new(READ_BACK_WIDTH));
        // Each try queues anew, so that a lost name does not use up the time of those behind it.
        let read = |(title, first): (Title, usize)| async move {
            for reader in self.readers.iter().cycle().skip(first % self.readers.len()) {
                let turn = turns.acquire().await;
                if Instant::now() >= deadline || reader.read(&title.name, None, Pace::Full).await {
                    break;
                }
                drop(turn);
                sleep(RETRY).await;
            }
        };
        join_all(self.scene.acked().into_iter().zip(1..).map(read)).await;
    }

    /// A player that only ever fails breaks no other rule, so each must work at last.
    pub async fn require_service(&self, channel: &Name) {
        let live = &self.live_name();
        let served = |reader| async move {
            let reader: &Reader = reader;
            let goal = (Promise::Progress, format!("{:?} is served", reader.player()));
            let both = || async {
                reader.read(live, None, Pace::Full).await && reader.resolve(channel).await
            };
            self.scene.demand(goal, RECOVERY_PATIENCE, both).await
        };
        join_all(self.readers.iter().map(served)).await;
    }

    pub fn start(&self, random: &mut Rng) {
        for writer in 0..2 {
            self.tasks.spawn(self.clone().publish(writer, random.fork()));
        }
        self.tasks.spawn(self.clone().tempt_collection(random.fork()));
        self.tasks.spawn(self.clone().move_channel(random.fork()));
        for reader in self.readers.iter() {
            self.tasks.spawn(self.clone().play(reader.clone(), random.fork()));
        }
        for witness in self.witnesses.iter() {
            self.tasks.spawn(self.clone().listen(witness.clone(), random.fork()));
        }
    }

    /// Adds a client that does one thing ten times a second.
    pub fn repeat<C, F>(&self, client: C, operation: fn(C) -> F)
    where
        C: Clone + Send + 'static,
        F: Future<Output: Send> + Send + 'static,
    {
        let stop = self.stop.clone();
        self.tasks.spawn(async move {
            while !stop.is_cancelled() {
                operation(client.clone()).await;
                sleep(RETRY).await;
            }
        });
    }

    /// Waits for every operation under way, so that each is recorded.
    pub async fn finish(&self) {
        self.stop.cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }

    async fn publish(self, writer: u32, mut random: Rng) {
        for number in (0..).take_while(|_| !self.stop.is_cancelled()) {
            let path = format!("{writer}-{number}/file");
            let title = self.studio.title(&path, draw_length(&mut random), &mut random);
            let rival = self.studio.title(&path, title.content.length.max(16), &mut random);
            // A third of the names are first read after healing, so no cache can hide their loss.
            let is_read = random.u8(..3) > 0;
            if is_read {
                self.scene.list(&title);
                self.read_everywhere(&title);
            }
            let acked = match random.u8(..8) {
                0 => tokio::join!(self.studio.publish(&title), self.studio.publish(&rival)).0,
                1 => self.studio.publish(&title).await & self.studio.publish(&title).await,
                2 => self.publish_in_release(&title, &mut random).await,
                _ => self.studio.publish(&title).await,
            };
            if acked && is_read {
                self.read_everywhere(&title);
                let scene = self.scene.clone();
                self.tasks.spawn(async move { scene.learn_binding(&title.name).await });
            }
            sleep(PUBLISHER_PAUSE).await;
        }
    }

    async fn publish_in_release(&self, title: &Title, random: &mut Rng) -> bool {
        let folder = title.name.as_str().split('/').nth(2).expect("a title is in a folder");
        let sibling =
            |number| self.studio.title(&format!("{folder}/{number}"), random.u64(..30_000), random);
        let titles: Vec<_> = (0..4).map(sibling).chain([title.clone()]).collect();
        self.studio.publish_as(&self.studio.name_for(folder), &titles).await
    }

    /// Leaves trees for origins to delete, and publishes them again at about the time that they do.
    async fn tempt_collection(self, mut random: Rng) {
        for number in (0..).take_while(|_| !self.stop.is_cancelled()) {
            let title =
                self.studio.title(&format!("again-{number}"), random.u64(..100_000), &mut random);
            let is_usable = if random.bool() {
                self.studio.publish_and_retire(&title).await
            } else {
                let doomed = self.studio.killed_after(Duration::from_millis(random.u64(5..60)));
                !doomed.publish(&title).await
            };
            let (load, pause) = (self.clone(), Duration::from_millis(random.u64(1500..4500)));
            self.tasks.spawn(async move {
                if is_usable && load.stop.run_until_cancelled(sleep(pause)).await.is_some() {
                    load.studio.publish(&title).await;
                }
            });
            sleep(PUBLISHER_PAUSE).await;
        }
    }

    /// Just before and just after a publish is when a remembered "not found" would show.
    fn read_everywhere(&self, title: &Title) {
        let (readers, name) = (self.readers.clone(), title.name.clone());
        self.tasks.spawn(async move {
            join_all(readers.iter().map(|reader| reader.read(&name, None, Pace::Full))).await;
        });
    }

    async fn move_channel(self, mut random: Rng) {
        let channel = self.studio.name_for(CHANNEL);
        while !self.stop.is_cancelled() {
            let acked = self.scene.acked();
            if let Some(newest) = acked.iter().rfind(|it| it.name.publisher() == self.studio.name) {
                self.studio.move_channel(&channel, &newest.name).await;
            }
            sleep(PUBLISHER_PAUSE * random.u32(1..8)).await;
        }
    }

    async fn play(self, reader: Reader, mut random: Rng) {
        let channel = self.studio.name_for(CHANNEL);
        while !self.stop.is_cancelled() {
            match self.scene.pick(&mut random) {
                Some(title) if random.u8(..5) > 0 => {
                    let range = draw_range(title.content.length, &mut random);
                    reader.read(&title.name, range, Pace::Full).await;
                }
                _ => _ = reader.resolve(&channel).await,
            }
            sleep(PLAYER_PAUSE).await;
        }
    }

    async fn listen(self, witness: Arc<Witness>, mut random: Rng) {
        while !self.stop.is_cancelled() {
            if let Some(Title { name, content }) = self.scene.pick(&mut random) {
                // Several segments in one frame are sent without a copy.
                let first = random.u32(..segment_count(content.length));
                let span = Span::starting(first..first + if random.u8(..4) == 0 { 4 } else { 1 });
                _ = witness.ask(Ask::Run { name: name.id(), span }).await;
            }
            sleep(PLAYER_PAUSE).await;
        }
    }
}

/// Empty, small, at a segment's boundary, or of many segments.
fn draw_length(random: &mut Rng) -> u64 {
    let segment = SEGMENT_BYTES as u64;
    match random.u8(..10) {
        0 => 0,
        1 | 2 => random.u64(1..segment),
        3 | 4 => random.u64(1..4) * segment + random.u64(..3) - 1,
        _ => random.u64(segment..32 * segment),
    }
}

/// Large files are read in parts, to keep a run light.
fn draw_range(length: u64, random: &mut Rng) -> Option<(u64, u64)> {
    let is_part = length > 1 << 19 || (length > 0 && random.bool());
    is_part.then(|| (random.u64(..length), random.u64(1..100_000)))
}
