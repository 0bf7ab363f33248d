//! `publish --each` on the file systems of containers.

use std::fs;
use std::io::Read;
use std::process::Stdio;

use crate::common::{Mount, run, text};
use crate::{overlay, program};

#[test]
fn a_mapped_file_on_overlayfs_is_published_only_once_it_is_unmapped() {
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

    let each = || overlay.line("publish --each replays /studio/replays").succeeds();
    let at_half_time = each();
    assert!(server.wait().unwrap().success());
    assert_eq!(at_half_time["being_written"], 1);
    each();
    assert_eq!(overlay.get("/studio/replays/1.dem", &[]).unwrap(), b"onetwo");
}
