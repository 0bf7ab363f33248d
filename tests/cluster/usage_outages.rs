//! `usage` through outages and restarts.

use std::fs;

use crate::common::{Overlay, eventually};

/// Gives an overlay that has counted one download, and served another while `down` was.
fn with_an_unreported_download(down: &str) -> Overlay {
    let mut overlay =
        Overlay::start_with(|it| (it.registries, it.origins, it.cores, it.edges) = (1, 1, 1, 1));
    overlay.publish("/studio/a", &[7; 1000]);
    assert_eq!(overlay.curl("edge-0", "/studio/a", &[]).0, 200);
    await_bytes(&overlay, 1000);
    overlay.kill(down).unwrap();
    assert_eq!(overlay.curl("edge-0", "/studio/a", &[]).0, 200);
    overlay
}

#[track_caller]
fn await_bytes(overlay: &Overlay, bytes: u64) {
    eventually("usage is right", || {
        overlay.line("usage").succeeds()["publishers"][0]["bytes"] == bytes
    });
}

fn has_backlog(overlay: &Overlay, id: &str) -> bool {
    let mut files = fs::read_dir(&overlay.node(id).unwrap().data_dir).unwrap().flatten();
    files.any(|file| file.file_name().to_string_lossy().starts_with("unreported-"))
}

#[test]
fn usage_outlasts_a_cores_restart_while_the_registry_is_down() {
    let mut overlay = with_an_unreported_download("registry-0");
    ["edge-0", "core-0"].iter().for_each(|id| _ = overlay.stop(id).unwrap());
    ["registry-0", "core-0"].iter().for_each(|id| overlay.revive(id));
    await_bytes(&overlay, 2000);
}

#[test]
fn what_an_edge_has_kept_through_its_crashes_is_counted_once() {
    let mut overlay = with_an_unreported_download("core-0");
    eventually("it has saved its figures", || has_backlog(&overlay, "edge-0"));
    overlay.kill("edge-0").unwrap();
    ["core-0", "edge-0"].iter().for_each(|id| overlay.revive(id));
    await_bytes(&overlay, 2000);
    overlay.revive("edge-0");
    eventually("it serves", || overlay.curl("edge-0", "/studio/a", &["-r", "0-9"]).0 == 206);
    await_bytes(&overlay, 2010);
}

#[test]
fn a_backup_without_the_figures_fails_and_replaces_none() {
    let mut overlay = with_an_unreported_download("registry-0");
    let figures = overlay.node("registry-0").unwrap().data_dir.join("served.redb");
    fs::remove_file(&figures).and_then(|()| fs::create_dir(&figures)).unwrap();
    overlay.revive("registry-0");
    assert!(overlay.line("registry backup backup").fails_with(1).contains("backup.without-usage"));
    assert!(!overlay.path("backup").exists());
    fs::rename(overlay.path("backup.without-usage"), overlay.path("backup")).unwrap();
    overlay.rewind_registry();
}
