//! Publishing and storage, on real processes.

mod collection;
mod commands;
mod disks;
mod erasing;
mod evidence;
mod groups;
mod holds;
mod ingest;
mod loose;
mod mending;
mod overload;
mod parts;
mod piecing;
mod pools;
mod protocol;
mod queued;
mod quotas;
mod refusals;
mod releases;
mod repair;
mod resign;
mod scratch;
mod sharing;
mod swaps;

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Mutex, mpsc};
use std::time::Duration;

use crate::common::{Overlay, eventually};
use ridgeline_overlay::local::Tweak;
use ridgeline_proof::testing::{label, name};
use ridgeline_publisher::{Error, Item, Progress, Publisher, Stage};
use ridgeline_upload::limits::TREE_BYTES_MAX;

const ORIGINS: [&str; 3] = ["origin-0", "origin-1", "origin-2"];

/// Two full trees and a short one.
const THREE_TREES: usize = 2 * TREE_BYTES_MAX + 1000;

/// Three origins, and one node of every other role.
fn start(tweaks: &[Tweak]) -> Overlay {
    Overlay::start_with(|plan| {
        (plan.registries, plan.cores, plan.edges) = (1, 1, 1);
        plan.tweaks = [&[hold_for(0)], tweaks].concat();
    })
}

/// Sets how long origins hold retired content. [`start`] makes that no time at all.
fn hold_for(seconds: u64) -> Tweak {
    Tweak::settings("origin", &format!("origin.hold_seconds = {seconds}"))
}

fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Runtime::new().unwrap().block_on(future)
}

async fn studio(overlay: &Overlay) -> Publisher {
    Publisher::connect(overlay.config(), &label("studio")).await.unwrap()
}

impl Overlay {
    fn metric(&self, id: &str, metric: &str) -> u64 {
        self.metrics(id).unwrap().get(metric).unwrap() as u64
    }

    fn store(&self, id: &str) -> PathBuf {
        self.node(id).unwrap().data_dir.join("store")
    }

    fn packs(&self, id: &str) -> Vec<PathBuf> {
        let packs = fs::read_dir(self.store(id).join("packs")).unwrap();
        packs.map(|pack| pack.unwrap().path()).collect()
    }

    /// The space that an origin's packs take.
    fn disk_bytes(&self, id: &str) -> u64 {
        self.packs(id).iter().flat_map(fs::metadata).map(|pack| pack.blocks() * 512).sum()
    }

    fn rot(&self, id: &str, offset: u64) {
        let pack = fs::File::options().write(true).open(&self.packs(id)[0]).unwrap();
        pack.write_all_at(b"rot", offset).unwrap();
    }

    /// Copies an origin's disk while it is stopped.
    fn copy_disk(&mut self, id: &str) -> PathBuf {
        let (disk, copy) = (self.node(id).unwrap().data_dir.clone(), self.path(id));
        self.kill(id).unwrap();
        assert!(Command::new("cp").arg("-a").args([&disk, &copy]).status().unwrap().success());
        self.revive(id);
        copy
    }

    /// Starts an origin again on a copy of its disk, or on an empty one.
    fn replace_disk(&mut self, id: &str, copy: Option<&Path>) {
        let disk = self.node(id).unwrap().data_dir.clone();
        self.kill(id).unwrap();
        fs::remove_dir_all(&disk).unwrap();
        copy.into_iter().for_each(|copy| fs::rename(copy, &disk).unwrap());
        self.revive(id);
    }

    /// No relay may have read the file before, so that it can only come from origin-0.
    #[track_caller]
    fn assert_serves_alone(&mut self, name: &str, bytes: &[u8]) {
        ORIGINS[1..].iter().for_each(|id| self.kill(id).unwrap());
        assert!(self.get(name, &[]).unwrap() == bytes);
    }

    /// One figure of `studio` in `publisher list`.
    fn listed(&self, figure: &str) -> u64 {
        let list = self.line("publisher list").succeeds();
        let publishers = list["publishers"].as_array().unwrap();
        publishers.iter().find(|it| it["name"] == "studio").unwrap()[figure].as_u64().unwrap()
    }

    /// Waits until each of these origins has exactly so many trees, and lacks none.
    #[track_caller]
    fn settle(&self, origins: &[&str], trees: u64) {
        for id in origins {
            eventually(&format!("{id} has {trees} trees"), || {
                let lacks = ["under_replicated_trees", "origin_entries_behind"];
                self.metric(id, "origin_trees") == trees
                    && lacks.iter().all(|metric| self.metric(id, metric) == 0)
            });
        }
    }

    /// Publishes `items`. It calls `meanwhile` once the upload has begun, and before that asks for receipts.
    fn publish_around(&self, items: Vec<Item>, meanwhile: impl FnOnce()) -> Result<(), Error> {
        self.upload_around(async move |it| it.publish(items).await.map(drop), meanwhile)
    }

    /// The same for any `work` that makes an upload.
    fn upload_around<T: Send + 'static>(
        &self,
        work: impl AsyncFnOnce(Publisher) -> Result<T, Error> + Send + 'static,
        meanwhile: impl FnOnce(),
    ) -> Result<T, Error> {
        let (tell_begun, begun) = mpsc::channel();
        let (go_on, pause) = mpsc::channel::<()>();
        let pause = Mutex::new(pause);
        let listener = move |progress: Progress| {
            if matches!(progress.stage, Stage::Uploading) {
                let _ = tell_begun.send(());
                let _ = pause.lock().unwrap().recv();
            }
        };
        let config = self.config().clone();
        let publishing = std::thread::spawn(move || {
            block_on(async {
                let publisher = Publisher::connect(&config, &label("studio")).await?;
                work(publisher.with_progress(listener)).await
            })
        });
        begun.recv().unwrap();
        meanwhile();
        drop(go_on);
        publishing.join().unwrap()
    }

    /// Leaves an upload of `trees` trees unfinished on origin-0, with the other origins dead.
    fn upload_to_a_minority(&mut self, name_text: &str, bytes: &[u8], trees: u64) {
        ORIGINS[1..].iter().for_each(|id| self.kill(id).unwrap());
        let item = Item::bytes(name(name_text), bytes.to_vec());
        let error = block_on(async {
            let publisher = studio(self).await.with_patience(Duration::from_secs(3));
            publisher.with_revival().publish(vec![item]).await.unwrap_err()
        });
        assert!(matches!(error, Error::NoMajority { .. }) && error.is_temporary(), "{error}");
        self.settle(&["origin-0"], trees);
    }
}
