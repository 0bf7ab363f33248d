//! Two launchers keep a file open, and go on reading it. The mirror of one is removed, and its folder sold.
//! The other's file is purged everywhere but at its mirror.

use std::sync::OnceLock;

use anyhow::{Context, Result};
use fastrand::Rng;
use futures_util::future::join_all;
use ridgeline_client::{File, for_caches};
use ridgeline_proof::limits::REVOCATION_WINDOW;
use ridgeline_wire::mirror::RunAddress;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::{Mirroring, SAMPLE_BYTES, has_taken_from};
use crate::clients::command::{self, Exit};
use crate::clients::load::Load;
use crate::clients::publisher::Publisher;
use crate::history::What;
use crate::judge::Promise;
use crate::limits::{PUBLISHER_PAUSE, WRITE_PATIENCE};
use crate::selling::Shop;

/// No scenario cuts it off.
const EDGE: &str = "edge-1";

/// Its files are off the record, since they end up paid or purged.
pub struct Leaving {
    pub tenant: Publisher,
    sold: File,
    /// The studio's. The stale mirror keeps it.
    purged: File,
}

impl Leaving {
    pub(super) async fn prepare(
        mirroring: &Mirroring,
        load: &Load,
        mut random: Rng,
    ) -> Result<Self> {
        let Mirroring { scene, mirrors: [_, stale, _], leaver, .. } = mirroring;
        let tenant = Publisher::add(scene, "tenant").await?;
        mirroring.order(leaver, vec![format!("/{}", tenant.name)], 0).await?;
        let mut open = async |publisher: &Publisher, path, mirror| {
            let title = publisher.title(path, SAMPLE_BYTES, &mut random);
            let client = mirroring.client(mirror, EDGE, scene.launcher_patience, "")?;
            let goal = (Promise::Progress, format!("{} can be published", title.name));
            scene.demand(goal, WRITE_PATIENCE, || publisher.publish_off_the_record(&title)).await;
            let opened = OnceLock::new();
            let is_carried = async || {
                let Ok(file) = client.open(&title.name).await else { return false };
                read(&file).await && has_taken_from(&client, mirror) && opened.set(file).is_ok()
            };
            let goal = (Promise::Mirrors, format!("the {} mirror carries {path}", mirror.id));
            scene.demand(goal, WRITE_PATIENCE, &is_carried).await;
            opened.into_inner().with_context(|| format!("no mirror has carried {}", title.name))
        };
        let sold = open(&tenant, "sold", leaver).await?;
        let purged = open(&load.studio, "purged", stale).await?;
        Ok(Self { tenant, sold, purged })
    }

    pub(super) fn folder(&self) -> String {
        format!("/{}", self.tenant.name)
    }

    pub(super) async fn play(&self, mirroring: &Mirroring, load: &Load) -> Result<()> {
        let (over, address) =
            (CancellationToken::new(), RunAddress::of(for_caches::bound(&self.sold), 0));
        let story = async {
            let _over = over.drop_guard_ref();
            let (sold, purged, ()) = tokio::join!(
                self.remove_and_sell(mirroring, load),
                self.purge(load),
                load.stop.cancelled()
            );
            sold.and(purged)
        };
        let pester = async {
            while !over.is_cancelled() {
                join_all([&self.sold, &self.purged].map(read)).await;
                join_all(mirroring.all().map(|mirror| mirror.reach_for(&address, None))).await;
                sleep(PUBLISHER_PAUSE).await;
            }
        };
        tokio::join!(story, pester).0
    }

    /// It follows the guide, but first tries to sell too early.
    async fn remove_and_sell(&self, mirroring: &Mirroring, load: &Load) -> Result<()> {
        let (scene, leaver, folder) = (&load.scene, &mirroring.leaver, self.folder());
        mirroring.order(leaver, Vec::new(), 0).await?;
        let keys = Shop::public_key(scene);
        let name = self.tenant.name.as_str();
        let sell = ["publisher", "set", name, "--ticket-keys", &keys, "--require-ticket", &folder];
        let is_refused = !matches!(mirroring.run(&sell).await, Exit::Done(_));
        scene.require(Promise::MirrorsGet, "a folder is not sold before a purge", is_refused);

        sleep(REVOCATION_WINDOW + PUBLISHER_PAUSE).await;
        // So that both rules on removals have something to judge, however short the run is.
        let address = RunAddress::of(for_caches::bound(&self.sold), 0);
        tokio::join!(read(&self.sold), leaver.reach_for(&address, None));
        leaver.purge();
        let one_at_a_time = mirroring.ordered.lock().await;
        let purged = ["mirror", "purged", leaver.url.as_str()];
        command::settle(|| mirroring.run(&purged)).await.into_json(&purged)?;
        drop(one_at_a_time);
        let start = scene.recorder.now();
        command::settle(|| mirroring.run(&sell)).await.into_json(&sell)?;
        scene.recorder.record(start, What::Sale { folder });
        Ok(())
    }

    async fn purge(&self, load: &Load) -> Result<()> {
        let name = &for_caches::bound(&self.purged).name;
        // It waits for every origin, and each try begins anew.
        let studio = load.studio.killed_after(WRITE_PATIENCE);
        studio.insist(&["retire", name.as_str(), "--now"]).await?;
        sleep(REVOCATION_WINDOW).await;
        let goal =
            format!("a launcher that has {name} open gets it from no mirror after its purge");
        load.scene.require(Promise::Retire, &goal, !read(&self.purged).await);
        Ok(())
    }
}

/// Whether the second run came.
async fn read(file: &File) -> bool {
    let Ok(reader) = file.read(SAMPLE_BYTES / 2..SAMPLE_BYTES / 2 + 100_000) else { return false };
    reader.to_vec().await.is_ok()
}
