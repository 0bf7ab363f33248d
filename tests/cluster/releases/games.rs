//! An update must not put another game in the installed one's place, however alike the two are.

use ridgeline_client::{Config, Name};
use serde_json::json;

use super::player::kept;
use super::replaced::restored;
use super::secret_files::{meddle, use_taps};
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
    overlay.publish_alike("fern", " --game fern");
    overlay.publish_alike("moss", " --game moss");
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
fn an_edge_that_is_too_busy_to_show_a_label_lets_no_other_game_in() {
    let overlay = small();
    overlay.publish_alike("fern", " --game fern");
    overlay.publish_alike("moss", " --game moss");
    overlay.line("update /studio/fern game").succeeds();

    let label = "/studio/moss-1/.ridgeline/game".parse::<Name>().unwrap().id().0;
    // The catalogue's size follows the name, and an edge that has not come so far says "busy".
    let ask_too_much = move |bytes: &mut [u8]| {
        if let Some(at) = bytes.windows(label.len()).position(|it| *it == label) {
            bytes[at + label.len() + 5] = 1;
        }
        true
    };
    let mut config = Config::of(overlay.config()).unwrap();
    config.edges[0].udp = meddle(config.edges[0].udp, ask_too_much);
    use_taps(&overlay, &config);
    overlay.line("update /studio/moss game --via tcp --timeout 4").fails_with(5);
    overlay.assert_installed("fern");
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

    let report = overlay.line("update /studio/beta game").succeeds();
    overlay.assert_installed("beta");
    // A sequel may have a delta too.
    assert_eq!(report["restorable"], json!(["game.exe"]));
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

/// No release from before version 0.4 names a game, and a player cannot give a launcher a flag.
#[test]
fn a_beta_that_names_no_game_needs_no_flag_and_what_it_replaces_is_kept() {
    for (options_of_stable, options_of_beta) in
        [("", ""), (" --game fern", ""), ("", " --game fern")]
    {
        let overlay = small();
        make(&overlay.path("stable"), &[("dropped", file("only in stable"))]);
        overlay.publish_alike("stable", options_of_stable);
        overlay.publish_alike("beta", options_of_beta);
        overlay.update();

        let report = overlay.line("update /studio/beta game").succeeds();
        overlay.assert_installed("beta");
        // It might have been another game on the same engine.
        assert_eq!(kept(&overlay, &report), ["only in stable"]);
        assert_eq!(restored(&overlay, "game.exe"), b"stable");

        overlay.release("2", &[("game.exe", file("2"))]);
        let report = overlay.update();
        overlay.assert_installed("2");
        assert_eq!((&report["restorable"], &report["displaced"]), (&json!([]), &json!([])));
    }
}

#[test]
fn a_release_that_names_no_game_and_keeps_little_is_another_game_though_it_has_a_delta() {
    let overlay = small();
    let pak = |seed| Thing::File(noise(seed, 50_000));
    let build = |program, pack| {
        vec![("readme", file("1")), ("crash.exe", file("1")), (program, file("1")), pack]
    };
    overlay.release("1", &build("fern.exe", ("1.pak", pak(1))));
    overlay.update();
    make(&overlay.path("sequel"), &build("moss.exe", ("2.pak", pak(2))));
    make(&overlay.path("addon"), &[("readme", file("2")), ("addon.pak", pak(3))]);
    for (name, options) in [("sequel", " --delta-from /studio/1"), ("addon", "")] {
        let names = format!("/studio/{name}-1 --channel /studio/{name}");
        overlay.line(&format!("publish {name} {names}{options}")).succeeds();
        overlay.assert_other_game(&format!("update /studio/{name} game"), "1");
        overlay.assert_other_game(&format!("get /studio/{name}-1 -o game"), "1");
    }
}

/// It looks just like a beta of the same game, on a channel of its own.
#[test]
fn a_sequel_with_a_delta_and_no_label_of_its_own_deletes_no_game() {
    for options in [" --game fern", ""] {
        let overlay = small();
        make(&overlay.path("fern"), &[("fern.pak", file("only in fern"))]);
        make(&overlay.path("moss"), &[("moss.pak", file("only in moss"))]);
        overlay.publish_alike("fern", options);
        overlay.publish_alike("moss", " --delta-from /studio/fern-1");
        // The channel hands the doubt on with the label.
        overlay.line("publish moss /studio/moss-2 --channel /studio/moss").succeeds();
        for [first, second] in [["fern", "moss"], ["moss", "fern"]] {
            overlay.line(&format!("update /studio/{first} game")).succeeds();
            let report = overlay.line(&format!("update /studio/{second} game")).succeeds();
            assert_eq!(kept(&overlay, &report), [format!("only in {first}")]);
            assert!(report["warnings"].to_string().contains("has not said"), "{report}");
            assert_eq!(restored(&overlay, "game.exe"), first.as_bytes());
            std::fs::remove_dir_all(overlay.path("game")).unwrap();
        }
    }
}

#[test]
#[should_panic(expected = "known issue: a sequel takes its predecessor's place")]
fn a_sequel_with_no_label_of_its_own_replaces_no_game_unasked() {
    let overlay = small();
    overlay.publish_alike("fern", " --game fern");
    overlay.publish_alike("moss", " --delta-from /studio/fern-1");
    overlay.line("update /studio/fern game").succeeds();
    let code = overlay.line("update /studio/moss game").code;
    assert_ne!(code, 0, "known issue: a sequel takes its predecessor's place");
}

#[test]
fn the_channel_of_a_game_that_was_replaced_deletes_its_successor_no_more() {
    let overlay = small();
    make(&overlay.path("moss"), &[("moss.pak", file("only in moss"))]);
    overlay.publish_alike("fern", "");
    overlay.publish_alike("moss", "");
    overlay.line("update /studio/fern game").succeeds();
    overlay.line("update /studio/moss game --replace").succeeds();
    let report = overlay.line("update /studio/fern game").succeeds();
    assert_eq!(kept(&overlay, &report), ["only in moss"]);
}

#[test]
fn an_assumed_label_keeps_no_beta_out_and_can_be_given_later() {
    let overlay = small();
    overlay.publish_alike("fern", " --game fern");
    make(&overlay.path("2"), &[("game.exe", file("2"))]);
    overlay.line("publish 2 /studio/2 --delta-from /studio/fern-1").succeeds();
    overlay.line("channel set /studio/fern /studio/2").succeeds();
    make(&overlay.path("beta"), &[("game64.exe", file("beta"))]);
    overlay.line("publish beta /studio/beta-1 --channel /studio/beta --game fern").succeeds();
    let copies = |folder: &str| {
        overlay.line(&format!("update /studio/fern {folder}")).succeeds();
        kept(&overlay, &overlay.line(&format!("update /studio/beta {folder}")).succeeds())
    };
    assert_eq!(copies("game"), ["2"]);
    overlay.line("publish 2 /studio/2 --delta-from /studio/fern-1 --game fern").succeeds();
    assert_eq!(copies("second"), [""; 0]);
}

#[test]
fn a_label_that_was_given_spares_players_the_copies_and_comes_down_its_channel() {
    let overlay = small();
    overlay.publish_alike("fern", " --game fern");
    overlay.publish_alike("beta", " --game fern --delta-from /studio/fern-1");
    overlay.line("publish beta /studio/beta-2 --channel /studio/beta").succeeds();
    overlay.line("update /studio/fern game").succeeds();
    let report = overlay.line("update /studio/beta game").succeeds();
    assert_eq!((&report["restorable"], &report["displaced"]), (&json!([]), &json!([])));
}

#[test]
fn a_followed_channel_that_goes_to_another_game_deletes_no_install() {
    let overlay = small();
    overlay.publish_alike("fern", " --game fern");
    overlay.publish_alike("moss", " --game moss");
    overlay.line("update /studio/fern game").succeeds();

    // A player cannot give a launcher a flag, and the second move may be the undoing of a theft.
    for game in ["moss", "fern"] {
        let words = format!("channel set /studio/fern /studio/{game}-1 --allow-kind-change");
        overlay.line(&words).succeeds();
        overlay.line("update /studio/fern game").succeeds();
        overlay.assert_installed(game);
    }
    let restored = overlay.line("restore game game.exe").succeeds();
    assert_eq!(kept(&overlay, &restored), ["fern", "moss"]);
}

#[test]
fn a_release_that_follows_a_thiefs_keeps_its_games_label() {
    let overlay = small();
    overlay.line("overlay export publisher studio thief").succeeds();
    overlay.publish_alike("racer", " --game racer");
    let evil = "publish racer /studio/evil --channel /studio/racer --game evil --allow-kind-change";
    overlay.line(&format!("{evil} --config thief/ridgeline.toml")).succeeds();
    overlay.revoke_key();
    overlay.line("key add studio").succeeds();
    overlay.line("publish racer /studio/racer-2 --channel /studio/racer --no-delta").succeeds();
    assert_eq!(overlay.get("/studio/racer-2/.ridgeline/game", &[]).unwrap(), b"racer");
}

/// One key made every move, so nothing shows which was the thief's first.
#[test]
fn a_release_keeps_its_label_though_a_thief_had_moved_its_channel_to_another_game() {
    let overlay = small();
    overlay.line("overlay export publisher studio thief").succeeds();
    overlay.publish_alike("racer", " --game racer");
    overlay.publish_alike("puzzle", " --game puzzle");
    let stray = "channel set /studio/racer /studio/puzzle-1 --allow-kind-change";
    overlay.line(&format!("{stray} --config thief/ridgeline.toml")).succeeds();
    overlay.revoke_key();
    overlay.line("key add studio").succeeds();
    let publish = "publish racer /studio/racer-2 --channel /studio/racer --no-delta";
    let refused = overlay.line(publish).fails_with(1);
    assert!(refused.contains("game racer") && refused.contains("--game"), "{refused}");
    overlay.line("ls /studio/racer-2").fails_with(3);
    overlay.line(&format!("{publish} --game racer")).succeeds();
    assert_eq!(overlay.get("/studio/racer-2/.ridgeline/game", &[]).unwrap(), b"racer");
}

#[test]
fn a_release_inherits_the_label_that_the_studio_published_to_its_channel_under_a_former_key() {
    let overlay = small();
    overlay.publish_alike("racer", " --game racer");
    let renamed =
        "publish racer /studio/2 --channel /studio/racer --game rally --allow-kind-change";
    overlay.line(renamed).succeeds();
    overlay.revoke_key();
    overlay.line("key add studio").succeeds();
    overlay.line("publish racer /studio/3 --channel /studio/racer --no-delta").succeeds();
    assert_eq!(overlay.get("/studio/3/.ridgeline/game", &[]).unwrap(), b"rally");
}
