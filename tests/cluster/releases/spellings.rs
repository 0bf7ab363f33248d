//! Installs on a disk that takes two spellings for one name. These tests need root, FUSE and zfs-fuse.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use serde_json::json;

use super::{CHANNEL, Thing, file, listing, make, small};
use crate::common::{Outcome, Overlay, text};

const DECOMPOSED: &str = "e\u{301}";
const COMPOSED: &str = "\u{e9}";

/// A ZFS disk that minds case, but not how accents are composed. Its daemon and its mount are in
/// namespaces of their own, which end when this is dropped.
struct Zfs {
    keeper: Child,
    top: PathBuf,
}

impl Zfs {
    fn new(overlay: &Overlay) -> Self {
        let script = r#"mount -t tmpfs none /run && mount -t tmpfs none /var/lib && mkdir /run/lock
            truncate -s 128M "$0.img"
            zfs-fuse --no-daemon --no-kstat-mount >&2 &
            for try in $(seq 600); do zpool list >/dev/null 2>&1 && break; sleep 0.1; done
            zpool create -o cachefile=none -O normalization=formD -m "$0" player "$0.img" >&2
            echo ready; read end
            # If it has ended, its id may be another process's by now.
            ! grep -qs "^PPid:.$$\$" /proc/$!/status || kill -9 $!"#;
        let (mut keeper, top) = (Command::new("unshare"), overlay.path("disk"));
        keeper.args(["--mount", "sh", "-c", script, text(&top)]);
        let mut keeper = keeper.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        BufReader::new(keeper.stdout.take().unwrap()).read_line(&mut String::new()).unwrap();
        let disk = Self { top: format!("/proc/{}/root{}", keeper.id(), text(&top)).into(), keeper };
        fs::write(disk.top.join(DECOMPOSED), "").unwrap();
        fs::remove_file(disk.top.join(COMPOSED)).expect("the disk takes both for one name");
        disk
    }

    fn update(&self, overlay: &Overlay) -> Outcome {
        overlay.ridgeline(&["update", CHANNEL, text(&self.top.join("game"))])
    }
}

impl Drop for Zfs {
    fn drop(&mut self) {
        // Waiting closes its input.
        let _ = self.keeper.wait();
    }
}

#[test]
fn a_release_with_two_spellings_of_one_name_is_refused_before_any_change() {
    let (overlay, one, other) = (small(), DECOMPOSED, COMPOSED);
    let disk = Zfs::new(&overlay);
    make(&disk.top, &[(".profile", file("the player's"))]);
    overlay.release("1", &[(&format!("data/{one}/{one}/x"), file("1"))]);
    disk.update(&overlay).succeeds();
    let before = listing(&disk.top);

    let escape = [
        (&*format!("data/{one}"), Thing::Link("..".into())),
        (&format!("data/{other}/{one}"), Thing::Link("..".into())),
        (&format!("data/{other}/{other}/.profile"), file("the thief's")),
    ];
    overlay.release("2", &escape);
    let outcome = disk.update(&overlay);
    assert_eq!(listing(&disk.top), before);
    assert!(outcome.fails_with(1).contains("the same file on this disk"));
}

#[test]
fn a_name_whose_accent_is_recomposed_stays_installed() {
    let overlay = small();
    let disk = Zfs::new(&overlay);
    for (version, accent) in [("1", DECOMPOSED), ("2", COMPOSED), ("3", DECOMPOSED)] {
        let paths = [format!("caf{accent}.map"), format!("{accent}t{accent}/map")];
        overlay.release(version, &paths.each_ref().map(|path| (path.as_str(), file("a level"))));
        assert_eq!(disk.update(&overlay).succeeds()["displaced"], json!([]));
        assert_eq!(listing(&disk.top.join("game")), listing(&overlay.path(version)));
    }
}
