//! `publish --each` on the file systems of containers.

use std::fs;
use std::io::Read;
use std::process::{Child, Stdio};

use crate::common::{Mount, Overlay, run, text};
use crate::{overlay, program};

/// Mounts `replays`, where a server has then mapped a replay and written half of it. Waiting for the
/// server has it write the rest.
fn map_a_replay(overlay: &Overlay) -> (Mount, Child) {
    let layers = ["lowerdir", "upperdir", "workdir"].map(|layer| {
        fs::create_dir(overlay.path(layer)).unwrap();
        format!("{layer}={}", text(&overlay.path(layer)))
    });
    let options = ["-t", "overlay", "-o", &layers.join(","), "overlay"];
    let mount = Mount::new(overlay.path("replays"), &options);
    fs::write(overlay.path("replays/1.dem"), [0; 6]).unwrap();
    let mapper = overlay.path("mapper");
    run(
        "cc",
        &["-o", text(&mapper), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/programs/mapper.c")],
    );
    let mut server = program(overlay, text(&mapper));
    server.stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut server = server.spawn().unwrap();
    server.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    (mount, server)
}

#[test]
fn a_mapped_file_on_overlayfs_is_published_only_once_it_is_unmapped() {
    let overlay = overlay();
    let (_mount, mut server) = map_a_replay(&overlay);
    let each =
        || overlay.line("publish --each replays /studio/replays --unchanged-for 0").succeeds();
    assert_eq!(each()["being_written"], 1);
    assert!(server.wait().unwrap().success());
    assert_eq!(each()["new_names"], 1);
    assert_eq!(overlay.get("/studio/replays/1.dem", &[]).unwrap(), b"onetwo");
}

#[test]
fn a_file_on_overlayfs_that_a_hidden_process_has_mapped_is_published_whole() {
    let overlay = overlay();
    let (_mount, mut server) = map_a_replay(&overlay);
    let plain = overlay.command();
    let mut apart = program(&overlay, "unshare");
    apart.args(["--pid", "--fork", "--mount-proc"]).arg(plain.get_program()).args(plain.get_args());
    apart.envs(plain.get_envs().filter_map(|(name, value)| Some((name, value?))));
    apart.args("publish --each replays /studio/replays --unchanged-for 20".split(' '));
    let mut each = apart.current_dir(overlay.path("")).spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(4));
    assert!(server.wait().unwrap().success());
    assert!(each.wait().unwrap().success());
    overlay.line("publish --each replays /studio/replays --unchanged-for 0").succeeds();
    assert_eq!(overlay.get("/studio/replays/1.dem", &[]).unwrap(), b"onetwo");
}
