//! A paid folder, which players without a ticket keep asking for while edges crash and lose their disks.

use std::sync::Arc;

use anyhow::{Result, ensure};
use fastrand::Rng;
use futures_util::future::join_all;
use hyper::Method;
use ridgeline_config::Edge;
use ridgeline_proof::Name;
use ridgeline_wire::{Ask, Span};
use serde_json::Value;
use tokio::time::{sleep, timeout};

use crate::clients::command::{self, Exit};
use crate::clients::load::Load;
use crate::clients::publisher::Publisher;
use crate::history::What;
use crate::judge::Promise;
use crate::limits::{ASK_PATIENCE, PUBLISHER_PAUSE, RECOVERY_PATIENCE, WRITE_PATIENCE};
use crate::rig::DISHONEST_EDGE;
use crate::scene::Scene;
use crate::wire::http;
use crate::wire::line::Line;

/// One paid file, which the judge otherwise knows nothing of.
pub struct Shop {
    scene: Arc<Scene>,
    pub seller: Publisher,
    pub name: Name,
    bytes: Vec<u8>,
}

impl Shop {
    pub async fn open(scene: &Arc<Scene>, mut random: Rng) -> Result<Self> {
        let seller = Publisher::add(scene, "seller").await?;
        let bytes = Vec::from_iter((0..40_000).map(|_| random.u8(..)));
        let shop = Self { scene: scene.clone(), name: seller.name_for("paid"), seller, bytes };
        let [source, key] = ["paid", "login.pem"].map(|file| shop.path(file));
        let (public, start) = (Self::public_key(scene), scene.recorder.now());
        std::fs::write(&source, &shop.bytes)?;
        let name = shop.name.as_str();
        for step in [
            &["ticket", "key", &key, "--public", &public][..],
            &[
                "publisher",
                "set",
                shop.seller.name.as_str(),
                "--ticket-keys",
                &public,
                "--require-ticket",
                name,
            ],
            &["publish", &source, name],
        ] {
            let goal = (Promise::Progress, format!("`{}` works for a paid name", step[0]));
            let works = || async { shop.run(step).await.is_some() };
            ensure!(scene.demand(goal, WRITE_PATIENCE, works).await, "{name} could not be sold");
        }
        scene.recorder.record(start, What::Sale { folder: name.to_owned() });
        Ok(shop)
    }

    /// The file with the key that checks its tickets.
    pub fn public_key(scene: &Scene) -> String {
        scene.dir.join("login.pub").to_string_lossy().into_owned()
    }

    /// A ticket for the file.
    pub async fn ticket(&self) -> Option<String> {
        let (key, name) = (self.path("login.pem"), self.name.as_str());
        let minted = self.run(&["ticket", "mint", "buyer", "--key", &key, "--names", name]).await?;
        minted["ticket"].as_str().map(str::to_owned)
    }

    /// Asks every honest edge without a ticket, until the load stops.
    pub async fn play(&self, load: &Load) -> Result<()> {
        let members = self.scene.config.members()?;
        let honest =
            members.iter().filter_map(Edge::of).filter(|edge| edge.id.as_str() != DISHONEST_EDGE);
        let pester = async |edge: Edge| {
            let line = Line::new(edge.udp, None, ASK_PATIENCE);
            let mut has_served = false;
            while !load.stop.is_cancelled() {
                let (answer, _) =
                    line.ask(Ask::Run { name: self.name.id(), span: Span::starting(0..1) }).await;
                let request = http::request(edge.http, Method::GET, self.name.as_str(), None);
                let response = timeout(ASK_PATIENCE, request).await;
                has_served |= !answer.head.is_empty()
                    || matches!(response, Ok(Ok((response, _))) if response.status().is_success());
                sleep(PUBLISHER_PAUSE).await;
            }
            self.scene.require(
                Promise::Tickets,
                &format!("{} wants a ticket", edge.id),
                !has_served,
            );
        };
        join_all(honest.map(pester)).await;
        Ok(())
    }

    /// Once all is healed, a player with a ticket must get the file.
    pub async fn read_back(&self) {
        let copy = self.path("bought");
        let buy = || async {
            let mut config = ridgeline_client::Config::of(&self.scene.config).ok()?;
            config.ticket = self.ticket().await?.as_str().into();
            let reader = ridgeline_client::Client::new(config).ok()?.get(&self.name).await.ok()?;
            reader.save(copy.as_ref(), |_, _| ()).await.ok()?;
            std::fs::read(&copy).ok()
        };
        let goal = (Promise::Tickets, "a ticket opens the paid name".to_owned());
        self.scene
            .demand(goal, RECOVERY_PATIENCE, || async { buy().await.as_ref() == Some(&self.bytes) })
            .await;
    }

    fn path(&self, file: &str) -> String {
        self.scene.dir.join(file).to_string_lossy().into_owned()
    }

    async fn run(&self, arguments: &[&str]) -> Option<Value> {
        let scene = &self.scene;
        match command::run(scene, scene.config.path(), arguments, sleep(scene.patience)).await {
            Exit::Done(json) => Some(json),
            Exit::Failed(..) | Exit::Killed => None,
        }
    }
}
