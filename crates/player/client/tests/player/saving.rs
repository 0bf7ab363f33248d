//! Downloads to disk: what a failure leaves, and what the next attempt keeps of it.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ridgeline_client::{Error, Name};
use ridgeline_wire::Refusal;
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Notify;

use crate::edge::{TestEdge, client, honestly, impatient, until};
use crate::overlay::{End, Overlay, SEGMENT};

/// A download of two and a half trees that failed at segment 2,300.
struct Interrupted {
    overlay: Overlay,
    edge: TestEdge,
    name: Name,
    bytes: Vec<u8>,
    folder: TempDir,
    part: PathBuf,
}

impl Interrupted {
    async fn new() -> Self {
        let (overlay, folder) = (Overlay::default(), tempfile::tempdir().unwrap());
        let (edge, (name, bytes)) =
            (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 2560 * SEGMENT + 9));
        edge.behave(until(2300, End::Refused(Refusal::Unavailable)));
        let reader = impatient(&[&edge]).get(&name).await.unwrap();
        let outcome = reader.save(&folder.path().join("out"), |_, _| {}).await;
        assert!(matches!(outcome, Err(Error::Unavailable { .. })));
        let [part] = listing(folder.path()).try_into().unwrap();
        assert!(!part.ends_with("out"));
        edge.behave(honestly);
        Self { overlay, edge, name, bytes, folder, part }
    }

    fn damage(&self, change: impl FnOnce(&mut Vec<u8>)) {
        let mut kept = fs::read(&self.part).unwrap();
        change(&mut kept);
        fs::write(&self.part, kept).unwrap();
    }

    /// Finishes the download, and says how many segments were kept.
    async fn finish(self) -> usize {
        let (path, mut reports) = (self.folder.path().join("out"), Vec::new());
        let file = client(&[&self.edge]).open(&self.name).await.unwrap();
        self.edge.take_asks();
        file.download(&path, |done, total| reports.push((done, total))).await.unwrap();
        assert!(fs::read(&path).unwrap() == self.bytes);
        assert_eq!(listing(self.folder.path()), [path]);
        assert!(reports.is_sorted() && reports.last() == Some(&(file.len(), file.len())));
        let fetched = std::collections::BTreeSet::from_iter(self.edge.take_segments());
        2561 - fetched.len()
    }
}

fn listing(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[tokio::test]
async fn a_second_attempt_keeps_every_sound_segment() {
    assert_eq!(Interrupted::new().await.finish().await, 2300);
}

#[tokio::test]
async fn a_torn_last_write_costs_one_segment() {
    let download = Interrupted::new().await;
    download.damage(|kept| kept.truncate(kept.len() - 5));
    assert_eq!(download.finish().await, 2299);
}

#[tokio::test]
async fn a_resume_keeps_no_corrupt_byte() {
    let download = Interrupted::new().await;
    download.damage(|kept| {
        kept[5] ^= 1;
        kept[2200 * SEGMENT] ^= 1;
    });
    assert_eq!(download.finish().await, 1024);
}

#[tokio::test]
async fn a_resume_keeps_no_corrupt_byte_of_its_last_run() {
    let download = Interrupted::new().await;
    download.damage(|kept| kept[2299 * SEGMENT] ^= 1);
    assert_eq!(download.finish().await, 2048);
}

#[tokio::test]
async fn a_leftover_of_something_longer_is_cut_to_size() {
    let download = Interrupted::new().await;
    download.damage(|kept| kept.resize(3000 * SEGMENT, 7));
    assert_eq!(download.finish().await, 2048);
}

#[tokio::test]
async fn a_revocation_leaves_nothing_and_spares_the_old_file() {
    let Interrupted { overlay, edge, name, folder, .. } = Interrupted::new().await;
    let path = folder.path().join("out");
    fs::write(&path, "old").unwrap();
    let file = client(&[&edge]).open(&name).await.unwrap();
    overlay.revoke(1);
    assert!(matches!(file.download(&path, |_, _| {}).await, Err(Error::Revoked(_))));
    assert_eq!(fs::read(&path).unwrap(), b"old");
    assert_eq!(listing(folder.path()), [path]);
}

#[tokio::test]
async fn a_cancelled_download_can_be_started_again_at_once() {
    let download = Interrupted::new().await;
    download.damage(Vec::clear);
    let file = client(&[&download.edge]).open(&download.name).await.unwrap();
    let (path, far_enough) = (download.folder.path().join("out"), tokio::sync::Notify::new());
    let watch = |done, _| {
        if done > 8 << 20 {
            far_enough.notify_one();
        }
    };
    tokio::select! {
        _ = file.download(&path, watch) => panic!("it was not cancelled"),
        () = far_enough.notified() => assert!(!path.exists()),
    }
    assert!(download.finish().await >= 448);
}

#[tokio::test]
async fn a_second_download_to_the_same_place_is_refused() {
    let download = Interrupted::new().await;
    let first = fs::File::open(&download.part).unwrap();
    first.lock().unwrap();
    let file = client(&[&download.edge]).open(&download.name).await.unwrap();
    let error = file.download(&download.folder.path().join("out"), |_, _| {}).await.unwrap_err();
    assert!(error.to_string().ends_with("another download is writing it"), "{error}");
}

#[tokio::test]
async fn ranges_empty_files_and_long_names_are_saved() {
    let (overlay, folder) = (Overlay::default(), tempfile::tempdir().unwrap());
    let (edge, path) = (TestEdge::start(&overlay, "a"), folder.path().join("n".repeat(255)));
    let ((name, bytes), (empty, _)) =
        (overlay.publish("/studio/f", 50_000), overlay.publish("/studio/e", 0));
    let client = client(&[&edge]);
    let file = client.open(&name).await.unwrap();
    file.read_ranges([40_000..45_000, 3..9]).unwrap().save(&path, |_, _| {}).await.unwrap();
    assert_eq!(fs::read(&path).unwrap(), [&bytes[40_000..45_000], &bytes[3..9]].concat());
    client.get(&empty).await.unwrap().save(&path, |_, _| {}).await.unwrap();
    assert_eq!(fs::read(&path).unwrap(), b"");
    let error = file.download(folder.path(), |_, _| {}).await.unwrap_err();
    assert!(error.to_string().ends_with("it names a folder, not a file"), "{error}");
}

#[test]
fn a_save_that_is_cancelled_at_its_end_places_nothing_and_the_same_call_goes_on() {
    let (overlay, folder) = (Overlay::default(), tempfile::tempdir().unwrap());
    let (edge, (name, bytes)) = (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 100));
    for goes_on in [false, true] {
        let path = folder.path().join(goes_on.to_string());
        // With its one thread for the disk taken, the last sync is as slow as on a hard disk.
        let slow = Builder::new_multi_thread()
            .worker_threads(1)
            .max_blocking_threads(1)
            .enable_all()
            .build();
        let (slow, cancel) = (slow.unwrap(), Notify::new());
        let progress = |done, total| {
            if done == total {
                slow.spawn_blocking(|| std::thread::sleep(Duration::from_secs(2)));
                cancel.notify_one();
            }
        };
        slow.block_on(async {
            let reader = client(&[&edge]).get(&name).await.unwrap();
            tokio::select! {
                saved = reader.save(&path, progress) => panic!("{saved:?}"),
                () = cancel.notified() => {}
            }
        });
        if goes_on {
            let again = async { client(&[&edge]).get(&name).await?.save(&path, |_, _| {}).await };
            Runtime::new().unwrap().block_on(again).unwrap();
        }
        slow.block_on(slow.spawn_blocking(|| {})).unwrap();
        assert_eq!(fs::read(&path).ok().as_ref(), goes_on.then_some(&bytes));
    }
}
