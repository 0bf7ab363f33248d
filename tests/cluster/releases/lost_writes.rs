//! Disks that fail a write after they have accepted it, or that hide another disk. These tests need root.

use std::fs::{self, File};
use std::io::Read;

use super::long_files::{LONG, patched};
use super::{MIB, Thing, file, listing, make, small};
use crate::common::{Mount, Overlay, noise, run, text};

/// An ext4 at `disk`, whose blocks are taken from a host when they are first written.
struct ThinDisk<'a> {
    overlay: &'a Overlay,
    _disk: Mount,
    host: Mount,
}

impl<'a> ThinDisk<'a> {
    fn new(overlay: &'a Overlay) -> Self {
        let host = Mount::tmpfs(overlay.path("host"), 200);
        let image = host.0.join("image");
        fs::write(&image, vec![0; 128 * MIB]).unwrap();
        let eager = "nodiscard,lazy_itable_init=0,lazy_journal_init=0";
        run("mkfs.ext4", &["-q", "-b", "4096", "-E", eager, text(&image)]);
        // The file system's own tables and its journal come first, and must not fail.
        run("fallocate", &["--length", "16M", text(&image)]);
        run("fallocate", &["--punch-hole", "--offset", "16M", "--length", "112M", text(&image)]);
        let disk = Mount::new(overlay.path("disk"), &["-o", "loop,commit=300", text(&image)]);
        Self { overlay, _disk: disk, host }
    }

    fn while_the_host_is_full(&self, act: impl FnOnce()) {
        self.host.leave_free(MIB as u64);
        act();
        fs::remove_file(self.host.0.join("filler")).unwrap();
    }

    /// Mounts what has reached the device.
    fn after_a_power_cut(&self) -> Mount {
        run("cp", &[text(&self.host.0.join("image")), text(&self.overlay.path("cut.img"))]);
        Mount::image(self.overlay, "ext4", "cut")
    }
}

fn assert_a_rerun_writes_again(command: &str, path: &str) {
    let overlay = small();
    let pack = noise(1, 24 * MIB);
    overlay.release("1", &[("pack", Thing::File(pack.clone()))]);
    let disk = ThinDisk::new(&overlay);
    disk.while_the_host_is_full(|| drop(overlay.line(command).fails_with(1)));
    overlay.line(command).succeeds();
    assert!(fs::read(disk.after_a_power_cut().0.join(path)).unwrap() == pack);
}

#[test]
fn an_update_writes_again_what_it_failed_to_sync() {
    assert_a_rerun_writes_again("update /studio/stable disk/game", "game/pack");
}

#[test]
fn a_get_writes_again_what_it_failed_to_sync() {
    assert_a_rerun_writes_again("get /studio/1/pack -o disk/pack", "pack");
}

/// So it is after a kill just behind the failed sync.
#[test]
fn bytes_are_written_again_though_another_program_was_told_of_their_loss() {
    let overlay = small();
    let pack = noise(1, 16 * MIB);
    overlay.release("1", &[("pack", Thing::File(pack.clone()))]);
    let disk = ThinDisk::new(&overlay);
    let name = ridgeline_proof::Hash::of(b"pack").to_string();
    let left = [format!("game/.ridgeline/stage/{name:.32}"), format!(".ridgeline-{name:.16}.part")];
    fs::create_dir_all(overlay.path("disk/game/.ridgeline/stage")).unwrap();
    disk.while_the_host_is_full(|| {
        for path in &left {
            make(&overlay.path("disk"), &[(path, Thing::File(pack.clone()))]);
            File::open(overlay.path("disk").join(path)).unwrap().sync_all().unwrap_err();
        }
    });
    overlay.line("update /studio/stable disk/game").succeeds();
    overlay.line("get /studio/1/pack -o disk/pack").succeeds();
    let cut = disk.after_a_power_cut();
    let is_whole = ["game/pack", "pack"].map(|path| fs::read(cut.0.join(path)).unwrap() == pack);
    assert_eq!(is_whole, [true; 2]);
}

/// Shows the folder `disk` as `game`, through FUSE.
fn through_fuse(overlay: &Overlay) -> Mount {
    make(&overlay.path(""), &[("disk", Thing::Folder), ("game", Thing::Folder)]);
    run("bindfs", &[text(&overlay.path("disk")), text(&overlay.path("game"))]);
    Mount(overlay.path("game"))
}

#[test]
fn very_many_files_on_fuse_outlast_a_power_cut() {
    let overlay = small();
    let paths = Vec::from_iter((0..4200).map(|number| format!("data/{}/{number}", number % 16)));
    overlay.release("1", &Vec::from_iter(paths.iter().map(|path| (path.as_str(), file(path)))));
    let disk = ThinDisk::new(&overlay);
    let _game = through_fuse(&overlay);
    overlay.update();
    assert!(listing(&disk.after_a_power_cut().0.join("data")) == listing(&overlay.path("1/data")));
}

#[test]
fn a_pack_that_is_open_beneath_fuse_keeps_its_bytes() {
    let overlay = small();
    let _game = through_fuse(&overlay);
    let old = noise(1, LONG);
    overlay.release("1", &[("pack", Thing::File(old.clone()))]);
    overlay.update();
    overlay.release("2", &[("pack", Thing::File(patched(&old)))]);
    let mut opened = File::open(overlay.path("disk/pack")).unwrap();
    overlay.update();
    let mut seen = Vec::new();
    opened.read_to_end(&mut seen).unwrap();
    assert!(seen == old);
    overlay.assert_installed("2");
}
