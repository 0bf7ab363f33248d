//! `publish --each` on the file systems of containers.

use std::fs;
use std::io::Read;
use std::process::{Command, Stdio};

use crate::common::{Mount, Outcome, Overlay, run, text};
use crate::{overlay, program};

/// Runs `command` while a server has mapped a replay and written half of it, and again afterwards. Gives how
/// many files the first run left for later, how the second exits, and what is served in the end.
fn publish_beside_a_mapping(command: impl Fn(&Overlay) -> Command) -> (u64, i32, Vec<u8>) {
    let overlay = overlay();
    let layers = ["lowerdir", "upperdir", "workdir"].map(|layer| {
        fs::create_dir(overlay.path(layer)).unwrap();
        format!("{layer}={}", text(&overlay.path(layer)))
    });
    let options = ["-t", "overlay", "-o", &layers.join(","), "overlay"];
    let _mount = Mount::new(overlay.path("replays"), &options);
    fs::write(overlay.path("replays/1.dem"), [0; 6]).unwrap();
    let mapper = overlay.path("mapper");
    run(
        "cc",
        &["-o", text(&mapper), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/programs/mapper.c")],
    );
    let mut server = program(&overlay, text(&mapper));
    server.stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut server = server.spawn().unwrap();
    server.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();

    let each = || {
        let words = ["publish", "--each", "replays", "/studio/replays"];
        Outcome::of(command(&overlay).current_dir(overlay.path("")).args(words))
    };
    let at_half_time = each();
    assert!(server.wait().unwrap().success());
    let left = at_half_time.succeeds()["being_written"].as_u64().unwrap();
    (left, each().code, overlay.get("/studio/replays/1.dem", &[]).unwrap())
}

#[test]
fn a_mapped_file_on_overlayfs_is_published_only_once_it_is_unmapped() {
    assert_eq!(publish_beside_a_mapping(|overlay| overlay.command()), (1, 0, b"onetwo".into()));
}

#[test]
#[should_panic(expected = "known issue: half of a mapped file is published")]
fn a_file_on_overlayfs_that_a_hidden_process_has_mapped_is_published_whole() {
    let (.., served) = publish_beside_a_mapping(|overlay| {
        let plain = overlay.command();
        let mut apart = program(overlay, "unshare");
        apart.args(["--pid", "--fork", "--mount-proc"]).arg(plain.get_program());
        apart.args(plain.get_args());
        apart.envs(plain.get_envs().filter_map(|(name, value)| Some((name, value?))));
        apart
    });
    assert_eq!(served, b"onetwo", "known issue: half of a mapped file is published");
}
