//! A download that takes the place of a file, of a link's target, or of another download.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::time::Duration;

use ridgeline_client::File;
use ridgeline_proof::Hash;
use tempfile::TempDir;

use crate::edge::{TestEdge, client};
use crate::overlay::Overlay;

struct Download {
    _edge: TestEdge,
    file: File,
    bytes: Vec<u8>,
    folder: TempDir,
    out: PathBuf,
    part: PathBuf,
}

async fn download() -> Download {
    let (overlay, folder) = (Overlay::default(), tempfile::tempdir().unwrap());
    let (edge, (name, bytes)) =
        (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 100_000));
    let file = client(&[&edge]).open(&name).await.unwrap();
    let part = folder.path().join(format!(".ridgeline-{:.16}.part", Hash::of(b"out")));
    Download { _edge: edge, file, bytes, out: folder.path().join("out"), part, folder }
}

#[tokio::test]
async fn a_download_that_waited_for_another_does_not_commit_a_third_ones_part() {
    let Download { file, bytes, out, part, .. } = &download().await;
    fs::write(part, bytes).unwrap();
    let first = fs::File::open(part).unwrap();
    first.lock().unwrap();
    let others = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        fs::rename(part, out).unwrap();
        fs::write(part, "all that the third had when it was killed").unwrap();
        drop(first);
    };
    let (outcome, ()) = tokio::join!(file.download(out, |_, _| {}), others);
    assert!(fs::read(out).unwrap() == *bytes, "{outcome:?}");
}

#[tokio::test]
async fn a_download_whose_part_was_deleted_does_not_commit_the_next_ones() {
    let Download { file, out, part, .. } = &download().await;
    let swap = |done, _| {
        if done == 0 {
            fs::remove_file(part).and_then(|()| fs::write(part, "another's")).unwrap();
        }
    };
    assert!(file.download(out, swap).await.is_err());
    assert!(!out.exists() && part.exists());
}

#[tokio::test]
async fn a_link_is_written_through_even_if_its_target_is_missing() {
    let Download { file, bytes, folder, out, .. } = &download().await;
    symlink("target", out).unwrap();
    for _ in ["missing", "there"] {
        file.download(out, |_, _| {}).await.unwrap();
        assert!(out.is_symlink() && fs::read(folder.path().join("target")).unwrap() == *bytes);
    }
    let circle = folder.path().join("circle");
    symlink("circle", &circle).unwrap();
    assert!(file.download(&circle, |_, _| {}).await.is_err() && circle.is_symlink());
}

#[tokio::test]
async fn a_replaced_file_keeps_its_mode_and_a_private_one_is_never_open_to_others() {
    let Download { file, out, part, .. } = &download().await;
    let mode_of = |path: &Path| path.metadata().unwrap().permissions().mode() & 0o7777;
    fs::write(out, "old").unwrap();
    for (before, after) in [(0o700, 0o700), (0o400, 0o400), (0o4755, 0o755)] {
        fs::set_permissions(out, fs::Permissions::from_mode(before)).unwrap();
        file.download(out, |_, _| assert_eq!(mode_of(part) & 0o77, after & 0o77)).await.unwrap();
        assert_eq!(mode_of(out), after);
    }
}
