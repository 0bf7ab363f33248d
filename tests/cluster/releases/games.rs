//! An update must not put another game in the installed one's place, however alike the two are.

use super::{Thing, file, make, small};
use crate::common::{Overlay, noise};

impl Overlay {
    /// Publishes a build as `/studio/NAME-1` on the channel `/studio/NAME`. All such builds have the
    /// same paths, and most of the same bytes.
    fn publish_alike(&self, name: &str, options: &str) {
        make(
            &self.path(name),
            &[("game.exe", file(name)), ("engine", Thing::File(noise(1, 50_000)))],
        );
        self.line(&format!("publish {name} /studio/{name}-1 --channel /studio/{name}{options}"))
            .succeeds();
    }

    #[track_caller]
    fn assert_other_game(&self, line: &str, installed: &str) {
        let error = self.line(line).fails_with(1);
        assert!(error.contains("another game") && error.contains("--replace"), "{error}");
        self.assert_installed(installed);
    }
}

#[test]
fn another_game_with_the_same_paths_replaces_the_install_only_when_asked() {
    let overlay = small();
    overlay.publish_alike("fern", "");
    overlay.publish_alike("moss", "");
    overlay.line("publisher add rival").succeeds();
    overlay.line("publish fern /rival/fern-1 --channel /rival/fern").succeeds();
    overlay.line("update /studio/fern game").succeeds();

    for channel in ["/studio/moss", "/rival/fern"] {
        overlay.assert_other_game(&format!("update {channel} game"), "fern");
        overlay.assert_other_game(&format!("get {channel}-1 -o game"), "fern");
    }
    overlay.line("update /studio/moss game --replace").succeeds();
    overlay.assert_installed("moss");
    overlay.assert_other_game("update /studio/fern game", "moss");
}

#[test]
fn a_beta_that_follows_the_game_needs_no_flag_and_a_followed_channel_may_change_everything() {
    let overlay = small();
    overlay.publish_alike("fern", "");
    overlay.line("update /studio/fern game").succeeds();
    // The player is behind, and the beta follows a release that they have never had.
    make(&overlay.path("2"), &[("rewritten.exe", file("2"))]);
    overlay.line("publish 2 /studio/2 --channel /studio/fern --no-delta").succeeds();
    overlay.publish_alike("beta", " --delta-from /studio/2");

    overlay.line("update /studio/beta game").succeeds();
    overlay.assert_installed("beta");
    overlay.line("update /studio/fern game").succeeds();
    overlay.assert_installed("2");
}

#[test]
fn an_install_remembers_the_game_that_its_release_named() {
    let overlay = small();
    overlay.publish_alike("early", " --game fern");
    overlay.publish_alike("final", " --game fern");
    overlay.publish_alike("sequel", " --game moss --delta-from /studio/final-1");
    overlay.line("update /studio/early game").succeeds();
    overlay.line("channel delete /studio/early").succeeds();
    overlay.line("retire /studio/early-1").succeeds();

    overlay.line("update /studio/final game").succeeds();
    overlay.assert_other_game("update /studio/sequel game", "final");
}
