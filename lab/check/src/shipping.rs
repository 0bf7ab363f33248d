//! The other story in every run: a studio ships releases, rolls back and retires old ones, while
//! launchers follow its channel. Most releases come with a delta. Publishers and launchers are killed
//! at random. The story is played twice at once, and one of the two games is secret.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use futures_util::future::join_all;
use parking_lot::Mutex;
use ridgeline_proof::Name;
use ridgeline_registry_client::limits::NAMES_MAX;
use tempfile::TempDir;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use crate::clients::launcher::Launcher;
use crate::clients::load::Load;
use crate::game::{Game, VERSION};
use crate::history::Ending;
use crate::judge::Promise;
use crate::limits::{PUBLISHER_PAUSE, RECOVERY_PATIENCE, RETRY, WRITE_PATIENCE};

/// The first two keep to honest edges, so their refusals count.
const LAUNCHERS: [(Option<&str>, &str); 4] =
    [(Some("edge-0"), "udp"), (Some("edge-1"), "http"), (None, "udp"), (None, "http")];

/// A release that the studio has tried to publish.
#[derive(Clone)]
struct Release {
    name: Name,
    /// Of content that no other release has.
    seed: u64,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// Its publish or its retire was not acknowledged.
    Unknown,
    Live,
    Retired,
}

pub struct Shipping {
    load: Load,
    channel: Name,
    /// The file with the game's secret, if it has one.
    secret: Option<String>,
    launchers: Vec<Launcher>,
    game: Mutex<Game>,
    releases: Mutex<Vec<Release>>,
}

impl Shipping {
    /// Ships a first release, so that the channel always has one. Half of the launchers install it, and
    /// a second has a delta, so that the faults meet both first installs and patches on a slow machine.
    ///
    /// A launcher that keeps to one edge asks no mirror, so with `mirrors` the secret game has the others too.
    pub async fn prepare(
        load: &Load,
        (is_secret, mirrors): (bool, bool),
        random: Rng,
    ) -> Result<Arc<Self>> {
        let game = if is_secret { "secret" } else { "game" };
        let count = if is_secret && !mirrors { 2 } else { LAUNCHERS.len() };
        let secret = if is_secret { Some(load.studio.new_secret(game).await?) } else { None };
        let launcher = |way: &_| Launcher::new(&load.scene, *way, game, secret.clone());
        let shipping = Self {
            load: load.clone(),
            channel: load.studio.name_for(game),
            launchers: LAUNCHERS[..count].iter().map(launcher).collect::<Result<_>>()?,
            secret,
            game: Mutex::new(Game::new(random)),
            releases: Mutex::default(),
        };
        let first = shipping.ship_surely(None).await?;
        let launchers = shipping.launchers.iter();
        join_all(
            launchers
                .map(|launcher| launcher.update(&shipping.channel, load.scene.patience))
                .step_by(2),
        )
        .await;
        shipping.ship_surely(Some(&first)).await?;
        Ok(Arc::new(shipping))
    }

    /// Ships a release of another game, which nobody reads. Gives the seed of content that only it has.
    pub async fn ship_unread(load: &Load, number: u64) -> Result<u64> {
        let (name, source) = (
            load.studio.name_for(&format!("unread-{number}")),
            tempfile::tempdir_in(&load.scene.dir)?,
        );
        let own =
            block_in_place(|| Game::new(Rng::with_seed(number)).build(&name, 0, source.path()))?;
        let goal = (Promise::Progress, "a release can be shipped".to_owned());
        let ship =
            || load.studio.ship(&name, source.path(), &["--public"], sleep(load.scene.patience));
        load.scene.demand(goal, WRITE_PATIENCE, ship).await;
        Ok(own.seed)
    }

    /// Ships the next release, and moves the channel to it.
    async fn ship_surely(&self, base: Option<&Name>) -> Result<Name> {
        let (release, source) = self.build(0)?;
        let goal = (Promise::Progress, "a release can be shipped".to_owned());
        let ship = || async {
            self.ship(&release, &source, base, sleep(self.load.scene.patience)).await
                && self.load.studio.move_channel(&self.channel, &release).await
        };
        self.load.scene.demand(goal, WRITE_PATIENCE, ship).await;
        Ok(release)
    }

    /// Plays the story until the load stops.
    pub async fn play(&self, mut random: Rng) -> Result<()> {
        let launchers = self.launchers.iter().map(|it| self.follow(it, random.fork()));
        let launchers = join_all(launchers.collect::<Vec<_>>());
        // The files of a secret build have no names.
        let by_name = async {
            match self.secret {
                Some(_) => Ok(()),
                None => tokio::join!(self.ship_wide(), self.browse()).0,
            }
        };
        let (studio, wide, _) = tokio::join!(self.ship_often(random), by_name, launchers);
        studio.and(wide)
    }

    async fn ship_often(&self, mut random: Rng) -> Result<()> {
        while !self.load.stop.is_cancelled() {
            let (release, source) = self.build(0)?;
            let base = self.in_state(State::Live).pop().filter(|_| random.u8(..4) > 0);
            let (base, patience) =
                (base.map(|it| it.name), draw_patience(self.load.scene.patience, &mut random));
            if self.ship(&release, &source, base.as_ref(), sleep(patience)).await {
                self.load.studio.move_channel(&self.channel, &release).await;
            } else if random.bool() {
                self.ship(&release, &source, None, sleep(self.load.scene.patience)).await;
            }
            let live = self.in_state(State::Live);
            let Some(old) = random.choice(&live) else { continue };
            match random.u8(..4) {
                0 => _ = self.load.studio.move_channel(&self.channel, &old.name).await,
                1 => _ = self.launchers[0].get(&release, self.load.scene.patience).await,
                _ => self.retire(&old.name).await,
            }
            sleep(PUBLISHER_PAUSE).await;
        }
        Ok(())
    }

    /// A release of two commits, whose publisher is killed as soon as the first is seen.
    async fn ship_wide(&self) -> Result<()> {
        let (release, source) = self.build(NAMES_MAX + 100)?;
        let early: Name = format!("{release}/data/archive").parse()?;
        let is_begun = || self.load.scene.learn_binding(&early);
        while !self.load.stop.is_cancelled() && is_begun().await.is_none() {
            let first_commit = async { while is_begun().await.is_none() {} };
            self.ship(&release, &source, None, timeout(self.load.scene.patience, first_commit))
                .await;
            sleep(RETRY).await;
        }
        self.launchers[0].get(&release, self.load.scene.patience).await;
        Ok(())
    }

    async fn follow(&self, launcher: &Launcher, mut random: Rng) {
        while !self.load.stop.is_cancelled() {
            launcher
                .update(&self.channel, draw_patience(self.load.scene.patience, &mut random))
                .await;
            sleep(PUBLISHER_PAUSE * 2).await;
        }
    }

    /// Reads a file through the channel, as a browser does.
    async fn browse(&self) {
        while !self.load.stop.is_cancelled() {
            let readers = self.load.readers.iter();
            join_all(readers.map(|it| it.resolve_through(&self.channel, VERSION))).await;
            sleep(RETRY).await;
        }
    }

    /// After healing, every launcher must reach the channel's release, and each release must be
    /// there whole or not at all, as its publish and its retire were acknowledged.
    pub async fn read_back(&self) {
        let scene = &self.load.scene;
        let update = |launcher: &'_ Launcher| {
            let (goal, launcher) = ("a launcher finishes its update".to_owned(), launcher.clone());
            async move {
                let update = || launcher.update(&self.channel, RECOVERY_PATIENCE);
                let done = || async { matches!(update().await, Ending::Ok(_)) };
                scene.demand((Promise::Releases, goal), RECOVERY_PATIENCE, done).await
            }
        };
        tokio::join!(
            join_all(self.launchers.iter().map(update)),
            self.load.require_service(&self.channel)
        );
        let releases = self.releases.lock().clone();
        let honest = self.launchers[..2].iter().cycle();
        join_all(releases.iter().zip(honest).map(|(release, it)| self.settle(release, it))).await;
    }

    async fn settle(&self, Release { name, state, .. }: &Release, launcher: &Launcher) {
        let goal = match state {
            State::Unknown => (Promise::Releases, format!("{name} is whole or not found")),
            State::Live => (Promise::P2, format!("{name} can be installed")),
            State::Retired => (Promise::Retire, format!("the retired {name} is not found")),
        };
        let settled = || async {
            match launcher.get(name, RECOVERY_PATIENCE).await {
                Ending::Ok(_) => *state != State::Retired,
                Ending::NotFound(_) => *state != State::Live,
                _ => false,
            }
        };
        self.load.scene.demand(goal, RECOVERY_PATIENCE, settled).await;
    }

    /// Downloads the newest release with a launcher that is free to choose its sources.
    pub async fn get_from_anywhere(&self) {
        if let Some((release, launcher)) =
            self.in_state(State::Live).pop().zip(self.launchers.last())
        {
            launcher.get(&release.name, self.load.scene.patience).await;
        }
    }

    /// Whether `name` lies under one of its releases.
    pub fn has_name(&self, name: &Name) -> bool {
        name.as_str().starts_with(&format!("{}-", self.channel))
    }

    /// For each release, the seed of content that only it has.
    pub fn seeds(&self) -> Vec<u64> {
        self.releases.lock().iter().map(|release| release.seed).collect()
    }

    /// The seeds of content that only retired releases had.
    pub fn retired_seeds(&self) -> Vec<u64> {
        self.in_state(State::Retired).iter().map(|release| release.seed).collect()
    }

    fn build(&self, tiles: usize) -> Result<(Name, TempDir)> {
        let (mut releases, source) =
            (self.releases.lock(), tempfile::tempdir_in(&self.load.scene.dir)?);
        let name: Name = format!("{}-{}", self.channel, releases.len()).parse()?;
        let own = block_in_place(|| self.game.lock().build(&name, tiles, source.path()))?;
        releases.push(Release { name: name.clone(), seed: own.seed, state: State::Unknown });
        Ok((name, source))
    }

    /// With a `base`, it also makes a delta from that release.
    async fn ship(
        &self,
        release: &Name,
        source: &TempDir,
        base: Option<&Name>,
        doom: impl Future,
    ) -> bool {
        let secrecy = self.secret.as_ref().map_or(vec!["--public"], |it| vec!["--secret", it]);
        let delta = base.iter().flat_map(|base| ["--delta-from", base.as_str()]);
        let options: Vec<_> = secrecy.into_iter().chain(delta).collect();
        let acked = self.load.studio.ship(release, source.path(), &options, doom).await;
        self.set_state(release, if acked { State::Live } else { State::Unknown });
        acked
    }

    async fn retire(&self, release: &Name) {
        let state = match self.load.studio.retire(release).await {
            Some(true) => State::Retired,
            Some(false) => State::Unknown,
            None => State::Live,
        };
        self.set_state(release, state);
        if state == State::Retired {
            self.launchers[0].get(release, self.load.scene.patience).await;
        }
    }

    fn set_state(&self, name: &Name, state: State) {
        self.releases
            .lock()
            .iter_mut()
            .filter(|it| it.name == *name)
            .for_each(|it| it.state = state);
    }

    fn in_state(&self, state: State) -> Vec<Release> {
        self.releases.lock().iter().filter(|release| release.state == state).cloned().collect()
    }
}

/// A third of the commands are killed at about the time that they take.
fn draw_patience(full: Duration, random: &mut Rng) -> Duration {
    if random.u8(..3) == 0 { Duration::from_millis(random.u64(5..250)) } else { full }
}
