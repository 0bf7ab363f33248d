//! With `--mirrors`, an honest, a stale and a lying mirror carry the folders of every other story. The
//! operator keeps changing and removing them, and they keep reaching for what is not theirs.

mod leaving;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use fastrand::Rng;
use futures_util::future::join_all;
use ridgeline_client::{Client, for_caches};
use ridgeline_config::Edge;
use ridgeline_proof::limits::CHANNEL_WINDOW;
use ridgeline_proof::{Label, Name};
use ridgeline_wire::mirror::RunAddress;
use serde_json::Value;
use strum::IntoEnumIterator;
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep;

pub use self::leaving::Leaving;
use crate::clients::command::{self, Exit};
use crate::clients::load::Load;
use crate::clients::player::{Pace, Reader};
use crate::faults::{TARGET, node};
use crate::game::FOLDERS;
use crate::history::{Player, What};
use crate::judge::Promise;
use crate::limits::{PUBLISHER_PAUSE, RECOVERY_PATIENCE, RETRY, WRITE_PATIENCE};
use crate::rig::mirror::{Conduct, Mirror, Trick};
use crate::scene::{Scene, Title};
use crate::selling::Shop;
use crate::shipping::Shipping;

/// Of each of the three, so that nearly every launcher asks one first.
const SHARE: u8 = 33;

/// Mirrors are known by their secrets. They fetch from the address that players call from too.
const UNUSED_ADDRESS: &str = "127.0.0.254";

/// Over two runs, since a launcher may ask an edge for the first.
const SAMPLE_BYTES: u64 = 2_200_000;

/// The honest edges that each mirror's own player keeps to.
const EDGES: [&str; 3] = ["edge-1", TARGET, "edge-1"];

pub struct Mirroring {
    scene: Arc<Scene>,
    /// The honest one, which alone is purged; the stale one; and the lying one.
    mirrors: [Arc<Mirror>; 3],
    /// It alone carries the folder that [`Leaving`] sells.
    leaver: Arc<Mirror>,
    /// The folders of each mirror in force, by its URL. One operator gives one order at a time.
    ordered: Mutex<BTreeMap<String, Vec<String>>>,
    _serving: JoinSet<()>,
}

impl Mirroring {
    /// The operator has added none of them yet.
    pub async fn start(scene: &Arc<Scene>, mut random: Rng) -> Result<Self> {
        let mut serving = JoinSet::new();
        let mut start = async |id| Mirror::start(scene, id, random.fork(), &mut serving).await;
        let mirrors = [start("honest").await?, start("stale").await?, start("lying").await?];
        let leaver = start("leaving").await?;
        let ordered = Mutex::default();
        Ok(Self { scene: scene.clone(), mirrors, leaver, ordered, _serving: serving })
    }

    /// For each mirror a player that asks it first, and is held to all that one of an honest edge is.
    pub fn readers(&self) -> Result<Vec<Reader>> {
        self.mirrors.iter().zip(EDGES).map(|(mirror, edge)| self.reader(mirror, edge)).collect()
    }

    /// Adds the mirrors, and sees each carry a file, each trick cost only time, and both games pass
    /// through. No other fault has begun.
    pub async fn prepare(
        &self,
        load: &Load,
        games: [&Shipping; 2],
        mut random: Rng,
    ) -> Result<Leaving> {
        let sample = load.studio.title("mirrored", SAMPLE_BYTES, &mut random);
        load.publish_surely(&load.studio, &sample).await?;
        for mirror in &self.mirrors {
            self.order(mirror, self.scene.publishers(), SHARE).await?;
        }
        for mirror in &self.mirrors {
            self.require_carried(mirror, &sample).await?;
        }
        let stock = async {
            let stale = self.reader(&self.mirrors[1], TARGET)?;
            for title in self.scene.listed() {
                stale.read(&title.name, None, Pace::Full).await;
            }
            join_all(games.map(|game| self.require_game_carried(game))).await;
            anyhow::Ok(())
        };
        let (leaving, (), ()) = tokio::try_join!(
            Leaving::prepare(self, load, random),
            self.play_each_trick(&sample),
            stock
        )?;
        Ok(leaving)
    }

    /// Plays until the load stops, and to the end of the story of the one that is `leaving`.
    pub async fn play(
        &self,
        load: &Load,
        shop: &Shop,
        leaving: Leaving,
        random: Rng,
    ) -> Result<()> {
        // None is dropped if another fails, or an order could take effect off the record.
        let (changed, coveted, left) = tokio::join!(
            self.change_often(load, leaving.folder(), random),
            self.covet(load, shop),
            leaving.play(self, load)
        );
        changed.and(coveted).and(left)
    }

    /// Once all is healed, the operator's orders must stand, and no mirror may have seen a secret.
    pub async fn read_back(&self, secret: &Shipping) {
        let ordered = self.ordered.lock().await.clone();
        let is_listed = async || {
            let Exit::Done(list) = self.run(&["mirror", "list"]).await else { return false };
            let row = |it: &Value| {
                serde_json::from_value([&it["url"], &it["folders"]].map(Value::clone).into()).ok()
            };
            let rows = list["mirrors"].as_array().into_iter().flatten().filter_map(row);
            rows.collect::<BTreeMap<String, Vec<String>>>() == ordered
        };
        let goal = (Promise::Mirrors, "the mirrors are those that were last ordered".to_owned());
        self.scene.demand(goal, RECOVERY_PATIENCE, &is_listed).await;
        for mirror in self.all() {
            let (names, seeds) = mirror.ever_given();
            let is_telling = |name: &Name| {
                secret.has_name(name) && name.as_str().split('/').any(|it| FOLDERS.contains(&it))
            };
            let met = !names.iter().any(is_telling)
                && !secret.seeds().iter().any(|seed| seeds.contains(seed));
            let goal = format!("the {} mirror gets secret builds only encrypted", mirror.id);
            self.scene.require(Promise::Secrets, &goal, met);
            let lied = What::Lied { node: mirror.id.clone(), answers: mirror.tricks() };
            self.scene.recorder.note(lied);
        }
    }

    fn all(&self) -> impl Iterator<Item = &Arc<Mirror>> {
        self.mirrors.iter().chain([&self.leaver])
    }

    /// Some new launcher must say that it has taken bytes from `mirror`.
    async fn require_carried(&self, mirror: &Mirror, title: &Title) -> Result<()> {
        let is_carried = async || {
            let Ok(client) = self.client(mirror, TARGET, RECOVERY_PATIENCE, "") else {
                return false;
            };
            self.reader_of(&client, TARGET).read(&title.name, None, Pace::Full).await
                && has_taken_from(&client, mirror)
        };
        let goal = (Promise::Mirrors, format!("the {} mirror carries {}", mirror.id, title.name));
        let met = self.scene.demand(goal, WRITE_PATIENCE, &is_carried).await;
        ensure!(met, "the {} mirror has carried nothing", mirror.id);
        Ok(())
    }

    async fn require_game_carried(&self, game: &Shipping) {
        let is_carried = async || {
            game.get_from_anywhere().await;
            self.all().any(|mirror| mirror.ever_given().0.iter().any(|name| game.has_name(name)))
        };
        let goal = (Promise::Mirrors, "a mirror carries a game".to_owned());
        self.scene.demand(goal, WRITE_PATIENCE, &is_carried).await;
    }

    /// Each download must succeed at its first try. Its launcher is new, and so has not yet left the mirror.
    async fn play_each_trick(&self, title: &Title) -> Result<()> {
        let liar = &self.mirrors[2];
        for trick in Trick::iter() {
            liar.behave(Conduct::Always(trick));
            let kind: &str = trick.into();
            let is_played = async || {
                let Ok(client) = self.client(liar, TARGET, RECOVERY_PATIENCE, "") else {
                    return false;
                };
                let before = liar.tricks();
                let met = self.reader_of(&client, TARGET).read(&title.name, None, Pace::Full).await;
                self.scene.require(Promise::Mirrors, &format!("{kind} costs only time"), met);
                liar.tricks() > before
            };
            let goal = (Promise::Mirrors, format!("a launcher meets {kind}"));
            ensure!(self.scene.demand(goal, WRITE_PATIENCE, &is_played).await, "none met {kind}");
            self.note_fault(kind, &liar.id);
        }
        liar.behave(Conduct::Fickle);
        Ok(())
    }

    /// No order names the `spared` folder. A mirror that was removed is added again next.
    async fn change_often(&self, load: &Load, spared: String, mut random: Rng) -> Result<()> {
        while !load.stop.is_cancelled() {
            let mirror = &self.mirrors[random.usize(..self.mirrors.len())];
            if random.u8(..3) == 0 {
                self.order(mirror, Vec::new(), 0).await?;
                load.stop.run_until_cancelled(sleep(PUBLISHER_PAUSE * random.u32(..15))).await;
            }
            let mut folders = self.scene.publishers();
            folders.retain(|folder| *folder != spared && random.u8(..8) > 0);
            let share = if random.u8(..4) == 0 { random.u8(..SHARE) } else { SHARE };
            self.order(mirror, folders, share).await?;
            self.mirrors[0].purge();
        }
        Ok(())
    }

    /// A buyer would ask a mirror first for the paid file. The mirrors, whose folders hold it, ask edges for
    /// it, with the buyer's ticket and without.
    async fn covet(&self, load: &Load, shop: &Shop) -> Result<()> {
        let ticket = loop {
            match load.stop.run_until_cancelled(shop.ticket()).await {
                Some(Some(ticket)) => break ticket,
                Some(None) => sleep(RETRY).await,
                None => bail!("no ticket could be minted"),
            }
        };
        let buyer = self.client(&self.mirrors[1], TARGET, self.scene.launcher_patience, &ticket)?;
        let mut address = None;
        while !load.stop.is_cancelled() {
            if let Ok(file) = buyer.open(&shop.name).await {
                address = Some(RunAddress::of(for_caches::bound(&file), 0));
                _ = file.read(..)?.to_vec().await;
            }
            for (address, ticket) in
                address.iter().flat_map(|it| [(it, None), (it, Some(&*ticket))])
            {
                join_all(self.all().map(|mirror| mirror.reach_for(address, ticket))).await;
            }
            sleep(PUBLISHER_PAUSE * 2).await;
        }
        Ok(())
    }

    /// With no folders it is a removal. It is repeated until it is acknowledged.
    async fn order(&self, mirror: &Mirror, mut folders: Vec<String>, share: u8) -> Result<()> {
        let mut ordered = self.ordered.lock().await;
        let (url, share) = (mirror.url.as_str(), share.to_string());
        folders.sort();
        let mut words = vec!["mirror", "remove", url];
        if !folders.is_empty() {
            words = vec!["mirror", "add", url, "--share", &share, "--from", UNUSED_ADDRESS];
            words.extend(folders.iter().flat_map(|folder| ["--folder", folder]));
        }
        let start = self.scene.recorder.now();
        let mut exit = self.run(&words).await;
        // A try that was cut short may have drawn a secret, and not shown it.
        words.extend((!folders.is_empty()).then_some("--new-secret"));
        if matches!(exit, Exit::Killed | Exit::Failed(Some(5), _)) {
            sleep(RETRY).await;
            exit = command::settle(|| self.run(&words)).await;
        }
        let acked = matches!(exit, Exit::Done(_));
        let order =
            What::MirrorOrder { mirror: mirror.id.clone(), folders: folders.clone(), acked };
        self.scene.recorder.record(start, order);
        if let Some(secret) = exit.into_json(&words)?["secret"].as_str() {
            mirror.set_secret(secret);
        }
        _ = if folders.is_empty() {
            ordered.remove(url)
        } else {
            ordered.insert(url.into(), folders)
        };
        Ok(())
    }

    /// A launcher of one honest `edge`, which asks `mirror` first.
    fn client(
        &self,
        mirror: &Mirror,
        edge: &str,
        patience: Duration,
        ticket: &str,
    ) -> Result<Client> {
        let members = self.scene.config.members()?;
        let edges = members.iter().filter_map(Edge::of).filter(|it| it.id.as_str() == edge);
        let mut config = ridgeline_client::Config::new(self.scene.config.anchor, edges.collect());
        (config.timeout, config.first_mirror) = (patience, Some(mirror.url.clone()));
        config.ticket = ticket.into();
        Ok(Client::new(config)?)
    }

    fn reader(&self, mirror: &Mirror, edge: &str) -> Result<Reader> {
        Ok(self.reader_of(&self.client(mirror, edge, self.scene.launcher_patience, "")?, edge))
    }

    fn reader_of(&self, client: &Client, edge: &str) -> Reader {
        Reader::of(&self.scene, Player::Library(node(edge)), client.clone())
    }

    fn note_fault(&self, kind: &str, mirror: &Label) {
        let fault = What::Fault { kind: format!("mirror-{kind}"), node: mirror.clone() };
        self.scene.recorder.note(fault);
    }

    /// `mirror add` ends by waiting for edges to hear of it.
    async fn run(&self, words: &[&str]) -> Exit {
        let doom = sleep(self.scene.patience + CHANNEL_WINDOW);
        command::run(&self.scene, self.scene.config.path(), words, doom).await
    }
}

fn has_taken_from(client: &Client, mirror: &Mirror) -> bool {
    client.report().edges.iter().any(|it| it.id == mirror.url.as_str() && it.bytes > 0)
}
