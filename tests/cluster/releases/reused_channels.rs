//! A channel that an install once followed says nothing of its game once the studio uses it for another.

use super::{Thing, file, make, small};
use crate::common::noise;

#[test]
fn a_reused_channel_lets_no_other_game_replace_the_install() {
    for label in [" --game fern", ""] {
        let overlay = small();
        for (name, seed) in [("fern", 1), ("moss", 2)] {
            let (program, pack) = (format!("{name}.exe"), format!("{name}.pak"));
            let things = [(&*program, file(name)), (&*pack, Thing::File(noise(seed, 50_000)))];
            make(&overlay.path(name), &things);
        }
        overlay
            .line(&format!("publish fern /studio/fern-1 --channel /studio/test{label}"))
            .succeeds();
        overlay.line("update /studio/test game").succeeds();
        overlay.line("publish moss /studio/moss-1 --channel /studio/moss --game moss").succeeds();
        overlay.line("channel set /studio/test /studio/moss-1 --allow-kind-change").succeeds();

        assert!(overlay.line("update /studio/moss game").fails_with(1).contains("another game"));
        overlay.assert_installed("fern");
    }
}
