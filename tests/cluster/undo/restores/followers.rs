//! Publishers that run on through a restore publish again what it has lost.

use std::fs;
use std::process::Child;

use super::{restore, start};
use crate::common::{Overlay, eventually};

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Adds a piece to `out` and to its playlist, and waits until that is published.
fn add_piece(overlay: &Overlay, number: usize) {
    let put = |file: &str, text: &str| {
        fs::write(overlay.path("next"), text).unwrap();
        fs::rename(overlay.path("next"), overlay.path("out").join(file)).unwrap();
    };
    put(&format!("{number}.ts"), &number.to_string());
    let listed = String::from_iter((0..=number).map(|at| format!("#EXTINF:1,\n{at}.ts\n")));
    put("index.m3u8", &format!("#EXTM3U\n{listed}"));
    await_piece(overlay, number);
}

fn await_piece(overlay: &Overlay, number: usize) {
    let name = format!("/studio/live/{number}.ts");
    eventually(&name, || overlay.line(&format!("ls {name}")).code == 0);
}

fn check_follower(words: &str) {
    let mut overlay = start();
    fs::create_dir(overlay.path("out")).unwrap();
    let mut command = overlay.command();
    let _running =
        Running(command.current_dir(overlay.path("")).args(words.split(' ')).spawn().unwrap());
    add_piece(&overlay, 0);
    overlay.line("registry backup backup").succeeds();
    add_piece(&overlay, 1);
    add_piece(&overlay, 2);
    if !words.contains("--each") {
        let playlist = || overlay.curl("edge-0", "/studio/live/index.m3u8", &["-L"]).1;
        eventually("the channel has moved", || playlist().ends_with(b"2.ts\n"));
    }
    restore(&mut overlay, "backup");
    add_piece(&overlay, 3);
    await_piece(&overlay, 1);
}

#[test]
fn a_stream_publishes_again_the_pieces_that_a_restore_has_lost() {
    check_follower("publish --follow out/index.m3u8 /studio/live --as-found");
}

#[test]
fn a_followed_folder_publishes_again_the_files_that_a_restore_has_lost() {
    check_follower("publish --each --follow out /studio/live --unchanged-for 0 --exclude *.m3u8");
}
