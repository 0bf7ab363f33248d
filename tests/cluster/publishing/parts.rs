//! What `publish` says of a build whose base has parts.

use super::start;
use crate::common::{Overlay, eventually, noise};

const PARTS: &str = "[part.hd]\npaths = [\"hd.pak\"]\n";

/// Has /studio/1 on /studio/stable, and the next build in `build`.
fn with_a_divided_release() -> Overlay {
    let overlay = start(&[]);
    overlay.write("build/game", "1");
    overlay.write("build/hd.pak", noise(1, 1_000_000));
    overlay.write("parts.toml", PARTS);
    overlay.line("publish build /studio/1 --channel /studio/stable --parts parts.toml").succeeds();
    overlay.write("build/game", "2");
    overlay
}

#[test]
fn forgotten_parts_are_caught_on_a_new_channel() {
    let publish = "publish build /studio/2 --channel /studio/next --delta-from /studio/1";
    assert!(with_a_divided_release().line(publish).fails_with(1).contains("--parts"));
}

#[test]
fn an_estimate_counts_a_part_that_becomes_required() {
    let overlay = with_a_divided_release();
    overlay.line("update /studio/stable game").succeeds();
    overlay.write("parts.toml", format!("{PARTS}required = true\n"));
    let said = overlay.line("publish build /studio/2 --channel /studio/stable --parts parts.toml");
    let said = said.succeeds()["downloads"]["updates"][0]["bytes"].as_u64().unwrap();
    let mut real = 0;
    eventually("the player has the part", || {
        real = overlay.line("update /studio/stable game").succeeds()["bytes_downloaded"]
            .as_u64()
            .unwrap();
        overlay.path("game/hd.pak").exists()
    });
    assert!(real < 2 * said, "the estimate leaves out a part that becomes required");
}
