//! What a power cut leaves of a download. This test needs root and a loop device.

use std::fs::{self, File};

use super::small;
use crate::common::{Mount, run, text};

#[test]
fn a_file_that_get_has_replaced_stays_replaced() {
    let overlay = small();
    overlay.publish("/studio/news", b"new");
    let (image, at_the_cut) = (overlay.path("disk.img"), overlay.path("cut.img"));
    File::create(&image).and_then(|image| image.set_len(16 << 20)).unwrap();
    run("mkfs.ext4", &["-q", text(&image)]);
    let _disk = Mount::new(overlay.path("disk"), &["-o", "loop,commit=300", text(&image)]);
    fs::write(overlay.path("disk/news"), "old").unwrap();
    run("sync", &["--file-system", text(&overlay.path("disk"))]);

    overlay.line("get /studio/news -o disk/news").succeeds();
    fs::copy(&image, &at_the_cut).unwrap();
    let _after = Mount::new(overlay.path("after"), &["-o", "loop", text(&at_the_cut)]);
    assert_eq!(fs::read_to_string(overlay.path("after/news")).unwrap(), "new");
}
