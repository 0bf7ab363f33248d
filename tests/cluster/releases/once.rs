//! Files that are shipped once, and parts that are new, through rollbacks and thefts.

use std::fs;

use serde_json::json;

use super::player::{kept, update_meanwhile};
use super::{CHANNEL, Thing, file, listing, make, small};
use crate::common::{Overlay, eventually};

const ONCE: &str = "once = ['settings']\n";
const RECLAIM: &str = "reclaim = ['settings']\n";

impl Overlay {
    /// Publishes files whose text is the `version`, with this text as `parts.toml` unless it is empty.
    pub(super) fn release_in_parts(&self, version: &str, paths: &str, parts: &str) {
        make(&self.path(version), &Vec::from_iter(paths.split(' ').map(|it| (it, file(version)))));
        fs::write(self.path("parts.toml"), parts).unwrap();
        let option = if parts.is_empty() { "--allow-kind-change" } else { "--parts parts.toml" };
        let publish = format!("publish {version} /studio/{version} --channel {CHANNEL} {option}");
        self.line(&publish).succeeds();
    }

    pub(super) fn text_at(&self, path: &str) -> String {
        fs::read_to_string(self.path("game").join(path)).unwrap()
    }

    fn retire_and_wait(&self, version: &str) {
        self.line(&format!("retire /studio/{version}")).succeeds();
        eventually("edges have heard", || {
            self.get(&format!("/studio/{version}/game"), &[]) == Err(3)
        });
    }

    fn replace_key(&self) {
        self.revoke_key();
        self.line("key add studio").succeeds();
    }
}

#[test]
fn the_players_settings_outlast_a_rollback_to_a_release_that_ships_them_as_any_file() {
    let overlay = small();
    overlay.release_in_parts("1", "game settings", "");
    overlay.release_in_parts("2", "game settings", ONCE);
    overlay.update();
    fs::write(overlay.path("game/settings"), "mine").unwrap();
    for version in ["1", "2"] {
        overlay.line(&format!("channel set {CHANNEL} /studio/{version}")).succeeds();
        for line in ["update /studio/stable game", "verify game", "update /studio/stable game"] {
            overlay.line(line).succeeds();
            assert_eq!([overlay.text_at("game"), overlay.text_at("settings")], [version, "mine"]);
        }
    }
}

#[test]
fn a_file_that_was_shipped_once_by_mistake_is_updated_again() {
    let overlay = small();
    overlay.release_in_parts("1", "game pack", "");
    overlay.update();
    for (version, parts) in [("2", "once = ['pack']"), ("3", "once = ['pack']"), ("4", "")] {
        overlay.release_in_parts(version, "game pack", parts);
        overlay.update();
        assert_eq!(overlay.text_at("pack"), if parts.is_empty() { "4" } else { "1" });
    }
    fs::write(overlay.path("game/pack"), "damaged").unwrap();
    overlay.line("verify game").succeeds();
    overlay.assert_installed("4");
}

#[test]
fn settings_that_the_game_writes_during_their_download_stay() {
    let overlay = small();
    overlay.release_in_parts("1", "game user/settings", ONCE);
    let game = overlay.path("game");
    update_meanwhile(&overlay, move || make(&game, &[("user/settings", file("mine"))])).unwrap();
    assert_eq!(overlay.text_at("user/settings"), "mine");
}

#[test]
fn an_update_with_nothing_to_do_writes_nothing_after_a_file_was_shipped_once() {
    let overlay = small();
    overlay.release_in_parts("1", "game settings", ONCE);
    overlay.update();
    let state = listing(&overlay.path("game/.ridgeline"));
    overlay.update();
    assert_eq!(listing(&overlay.path("game/.ridgeline")), state);
}

#[test]
fn what_a_thief_has_shipped_once_goes_and_the_players_settings_stay() {
    let overlay = small();
    overlay.release_in_parts("1", "game settings", ONCE);
    overlay.update();
    fs::write(overlay.path("game/settings"), "mine").unwrap();
    overlay.release_in_parts("evil", "game settings plugins/hook", "once = ['*']");
    overlay.update();
    overlay.release_in_parts("later", "game settings", ONCE);
    overlay.update();
    overlay.replace_key();
    overlay.release_in_parts("2", "game settings", ONCE);
    overlay.update();
    make(&overlay.path("2"), &[("settings", file("mine"))]);
    overlay.assert_installed("2");
}

#[test]
fn a_thiefs_settings_go_though_the_game_has_saved_them_and_an_update_is_killed() {
    let overlay = small();
    overlay.release_in_parts("1", "game settings", ONCE);
    overlay.update();
    overlay.release_in_parts("evil", "game settings", "");
    overlay.update();
    fs::write(overlay.path("game/settings"), "evil, and louder").unwrap();
    overlay.replace_key();
    overlay.release_in_parts("2", "game settings", ONCE);
    overlay.kill_update_at("game/game");
    overlay.update();
    overlay.assert_installed("2");
    fs::write(overlay.path("game/settings"), "mine").unwrap();
    assert_eq!(overlay.update()["changed"], json!([]));
}

#[test]
fn a_key_that_is_replaced_takes_away_no_file_of_a_release_that_is_signed_again() {
    let overlay = small();
    overlay.release_in_parts("1", "game settings", ONCE);
    overlay.update();
    overlay.replace_key();
    overlay.line("key resign studio").succeeds();
    overlay.release_in_parts("2", "game settings", ONCE);
    overlay.update();
    assert_eq!(overlay.text_at("settings"), "1");
}

#[test]
fn parts_that_are_new_or_renamed_take_no_file_from_a_player() {
    let overlay = small();
    for (version, parts) in [
        ("1", "part.en = { paths = ['en'], default = true }"),
        ("2", "part.fr.paths = ['fr']\npart.voices.paths = ['en', 'fr']"),
        ("3", "part.english.paths = ['en']\npart.french.paths = ['fr']"),
        ("4", "part.maps = { paths = ['map'], required = true, later = true }"),
    ] {
        overlay.release_in_parts(version, "en fr game map", parts);
        overlay.line("update /studio/stable game --first-parts").succeeds();
        overlay.assert_installed(version);
    }
}

#[test]
fn a_game_that_replaces_another_does_not_get_its_choice_of_parts() {
    let overlay = small();
    let parts = "part.en = { paths = ['en'], default = true }\npart.hd.paths = ['hd']";
    fs::write(overlay.path("parts.toml"), parts).unwrap();
    for game in ["fern", "moss"] {
        make(&overlay.path(game), &["en", "game", "hd"].map(|path| (path, file(game))));
        let names = format!("/studio/{game}-1 --channel /studio/{game} --game {game}");
        overlay.line(&format!("publish {game} {names} --parts parts.toml")).succeeds();
    }
    overlay.line("update /studio/fern game --with hd --without en").succeeds();
    let has = || ["game/en", "game/hd"].map(|part| overlay.path(part).exists());

    overlay.line("publisher add buyer").succeeds();
    overlay
        .line("publish fern /buyer/1 --channel /buyer/fern --game fern --parts parts.toml")
        .succeeds();
    overlay.line("update /buyer/fern game --replace").succeeds();
    assert_eq!(has(), [false, true], "the same game keeps them under another publisher");

    let listed = overlay.line("parts /studio/moss game").succeeds();
    assert_eq!([0, 1].map(|part| listed["parts"][part]["chosen"] == true), [true, false]);
    let preloaded = overlay.line("update /studio/moss game --download-only").succeeds();
    assert_eq!(preloaded["parts"], json!(["en"]));
    overlay.line("update /studio/moss game --replace").succeeds();
    assert_eq!(has(), [true, false], "it has the other game's parts");
}

#[test]
fn settings_behind_a_link_that_is_displaced_are_written() {
    let overlay = small();
    overlay.release_in_parts("1", "game user/settings", ONCE);
    let own = [("other/settings", file("mine")), ("user", Thing::Link("other".into()))];
    make(&overlay.path("game"), &own);
    overlay.update();
    assert_eq!(overlay.text_at("user/settings"), "1");
}

#[test]
fn the_players_settings_outlast_a_rollback_from_a_release_that_is_retired() {
    let overlay = small();
    overlay.release_in_parts("1", "game settings", "");
    overlay.release_in_parts("2", "game settings", ONCE);
    overlay.update();
    fs::write(overlay.path("game/settings"), "mine").unwrap();
    overlay.line("channel set /studio/stable /studio/1").succeeds();
    overlay.retire_and_wait("2");
    overlay.update();
    assert_eq!(overlay.text_at("settings"), "mine");
}

#[test]
fn a_changed_file_is_replaced_only_by_a_release_that_reclaims_it() {
    let overlay = small();
    overlay.release_in_parts("1", "game settings", ONCE);
    overlay.update();
    fs::write(overlay.path("game/settings"), "mine").unwrap();
    overlay.release_in_parts("2", "game settings", "");
    overlay.update();
    assert_eq!(overlay.text_at("settings"), "mine");
    overlay.release_in_parts("3", "game settings", RECLAIM);
    let report = overlay.update();
    overlay.assert_installed("3");
    assert_eq!(kept(&overlay, &report), ["mine"]);
}

#[test]
fn a_secret_release_reclaims_a_file() {
    let overlay = small();
    overlay.line("secret new one").succeeds();
    for (version, parts) in [("1", ONCE), ("2", RECLAIM)] {
        make(&overlay.path(version), &[("settings", file(version))]);
        fs::write(overlay.path("parts.toml"), parts).unwrap();
        let options = format!("--channel {CHANNEL} --parts parts.toml --secret one");
        overlay.line(&format!("publish {version} /studio/{version} {options}")).succeeds();
        overlay.line(&format!("update {CHANNEL} game --secret one")).succeeds();
        overlay.assert_installed(version);
        fs::write(overlay.path("game/settings"), "mine").unwrap();
    }
    fs::write(overlay.path("parts.toml"), [ONCE, RECLAIM].concat()).unwrap();
    let refusal = overlay.line("publish 2 /studio/3 --parts parts.toml --secret one").fails_with(1);
    assert!(refusal.contains("both `once` and `reclaim`"), "{refusal}");
}

#[test]
fn a_thiefs_mark_protects_nothing_though_the_studio_has_marked_another_file_since() {
    let overlay = small();
    let stolen = overlay.line("key add studio").succeeds()["key_id"].take();
    overlay.release_in_parts("evil", "engine game settings", "once = ['engine']");
    overlay.update();
    fs::write(overlay.path("game/engine"), "altered").unwrap();
    // The studio's machine has no record of signing a thief's release.
    fs::remove_file(overlay.path("cluster/keys/studio/signed")).unwrap();
    overlay.line("key add studio").succeeds();
    overlay.release_in_parts("1", "engine game settings", ONCE);
    overlay.update();
    overlay.line(&format!("key revoke {}", stolen.as_str().unwrap())).succeeds();
    eventually("the thief's file goes", || {
        overlay.update();
        overlay.text_at("engine") == "1"
    });
}

#[test]
fn a_thiefs_marks_protect_no_file_from_the_release_before() {
    let overlay = small();
    overlay.release_in_parts("1", "game engine", "");
    overlay.update();
    let stolen = overlay.line("key add studio").succeeds()["key_id"].take();
    overlay.release_in_parts("evil", "game engine", "once = ['engine']");
    overlay.update();
    fs::write(overlay.path("game/engine"), "altered").unwrap();
    overlay.line("key add studio").succeeds();
    overlay.line("channel set /studio/stable /studio/1").succeeds();
    overlay.line(&format!("key revoke {}", stolen.as_str().unwrap())).succeeds();
    overlay.update();
    overlay.assert_installed("1");
}

#[test]
fn a_thiefs_file_goes_though_the_studio_uses_the_name_of_its_release() {
    let overlay = small();
    overlay.release_in_parts("1", "game hook", "once = ['hook']");
    overlay.update();
    overlay.replace_key();
    overlay.line("channel delete /studio/stable").succeeds();
    overlay.line("retire /studio/1 --now --free").succeeds();
    fs::remove_dir_all(overlay.path("1")).unwrap();
    overlay.release_in_parts("1", "game", "");
    overlay.update();
    overlay.assert_installed("1");
}

#[test]
fn a_change_of_keys_takes_away_no_edit_of_a_file_that_is_marked_later() {
    let overlay = small();
    overlay.release_in_parts("1", "game settings", "");
    overlay.update();
    fs::write(overlay.path("game/settings"), "mine").unwrap();
    overlay.release_in_parts("2", "game settings", ONCE);
    overlay.retire_and_wait("1");
    overlay.replace_key();
    overlay.line("key resign studio").succeeds();
    overlay.update();
    assert_eq!(overlay.text_at("settings"), "mine");
}

/// What unchanged settings of release 1 are once that is retired, and its key replaced.
fn settings_after_a_change_of_keys(after_the_install: impl FnOnce(&Overlay)) -> String {
    let overlay = small();
    overlay.release_in_parts("1", "game settings", ONCE);
    overlay.update();
    after_the_install(&overlay);
    overlay.release_in_parts("2", "game settings", ONCE);
    overlay.release_in_parts("3", "game settings", ONCE);
    overlay.retire_and_wait("1");
    overlay.replace_key();
    overlay.line("key resign studio").succeeds();
    overlay.update();
    overlay.text_at("settings")
}

#[test]
fn a_change_of_keys_leaves_what_a_retired_release_has_shipped_once() {
    assert_eq!(settings_after_a_change_of_keys(|_| {}), "1");
}

/// Neither the player nor the publisher can tell such a release from a thief's.
#[test]
#[should_panic(expected = "known issue: an unchanged file gets today's defaults")]
fn a_change_of_keys_leaves_what_an_unrecorded_release_has_shipped_once() {
    let lose_the_record = |overlay: &Overlay| {
        fs::remove_file(overlay.path("cluster/keys/studio/signed")).unwrap();
    };
    let settings = settings_after_a_change_of_keys(lose_the_record);
    assert_eq!(settings, "1", "known issue: an unchanged file gets today's defaults");
}

#[test]
fn a_thiefs_settings_go_though_the_studio_has_built_on_that_release() {
    let overlay = small();
    overlay.line("overlay export publisher studio thief").succeeds();
    overlay.release_in_parts("1", "game settings", ONCE);
    make(&overlay.path("evil"), &[("game", file("evil")), ("settings", file("evil"))]);
    let publish = "publish evil /studio/evil --channel /studio/stable --parts parts.toml";
    overlay.line(&format!("{publish} --config thief/ridgeline.toml")).succeeds();
    overlay.update();
    assert_eq!(overlay.text_at("settings"), "evil");
    overlay.release_in_parts("2", "game settings", ONCE);
    overlay.retire_and_wait("evil");
    overlay.replace_key();
    overlay.line("key resign studio").succeeds();
    overlay.update();
    overlay.assert_installed("2");
}

#[test]
fn the_players_settings_outlast_a_return_from_a_release_that_names_no_ancestor() {
    let overlay = small();
    overlay.release_in_parts("1", "game settings", "");
    overlay.update();
    fs::write(overlay.path("parts.toml"), ONCE).unwrap();
    overlay.line("publish 1 /studio/2 --channel /studio/beta --parts parts.toml").succeeds();
    overlay.line("update /studio/beta game").succeeds();
    fs::write(overlay.path("game/settings"), "mine").unwrap();
    overlay.update();
    assert_eq!(overlay.text_at("settings"), "mine");
}

fn assert_rolls_back_to_the_first(overlay: &Overlay) {
    overlay.line("channel set /studio/stable /studio/1").succeeds();
    overlay.update();
    overlay.assert_installed("1");
}

/// Has release 3 with the settings of release 2, and no note of that.
fn as_installed_by_0_4() -> Overlay {
    let overlay = small();
    overlay.release_in_parts("1", "game settings", "");
    for version in ["2", "3"] {
        overlay.release_in_parts(version, "game settings", ONCE);
        overlay.update();
    }
    fs::remove_file(overlay.path("game/.ridgeline/once")).unwrap();
    overlay
}

#[test]
fn a_rollback_updates_an_unchanged_file_that_a_launcher_of_0_4_has_written_once() {
    assert_rolls_back_to_the_first(&as_installed_by_0_4());
}

#[test]
fn a_rollback_updates_an_untraced_file_whose_release_is_retired() {
    let overlay = as_installed_by_0_4();
    overlay.retire_and_wait("2");
    assert_rolls_back_to_the_first(&overlay);
}

#[test]
fn a_default_whose_manifest_is_nowhere_stays_until_it_is_reclaimed() {
    let overlay = as_installed_by_0_4();
    overlay.release_in_parts("4", "game settings", ONCE);
    overlay.update();
    fs::remove_file(overlay.path("game/.ridgeline/once")).unwrap();
    overlay.update_to("1");
    assert_eq!(overlay.text_at("settings"), "2");
    overlay.release_in_parts("5", "game settings", RECLAIM);
    overlay.update();
    overlay.assert_installed("5");
}

#[test]
fn a_rollback_updates_an_unchanged_file_that_a_killed_update_has_placed() {
    let overlay = small();
    overlay.release_in_parts("1", "engine game", "");
    overlay.update();
    overlay.release_in_parts("2", "engine game", "");
    overlay.kill_update_at("game/game");
    overlay.release_in_parts("3", "engine game", "once = ['engine']");
    overlay.update();
    assert_eq!(overlay.text_at("engine"), "2");
    assert_rolls_back_to_the_first(&overlay);
}

#[test]
fn a_killed_updates_folder_makes_way_for_a_file_that_is_shipped_once() {
    let overlay = small();
    overlay.release_in_parts("1", "engine/a game", "");
    overlay.kill_update_at("game/game");
    assert!(overlay.path("game/engine").is_dir());
    overlay.release_in_parts("2", "engine game", "once = ['engine']");
    overlay.update();
    overlay.assert_installed("2");
}

#[test]
fn verify_brings_the_parts_of_a_release_whose_name_was_freed() {
    let overlay = small();
    overlay.release_in_parts("1", "game", "");
    overlay.update();
    overlay.replace_key();
    overlay.line("channel delete /studio/stable").succeeds();
    overlay.line("retire /studio/1 --now --free").succeeds();
    overlay.release_in_parts("1", "game map", "part.maps = { paths = ['map'], required = true }");
    overlay.line("verify game").succeeds();
    overlay.assert_installed("1");
}

#[test]
#[cfg(feature = "program-tests")]
fn an_update_with_nothing_to_do_needs_no_room_after_a_change_of_keys() {
    let overlay = small();
    let disk = crate::common::Mount::tmpfs(overlay.path("game"), 64);
    overlay.release_in_parts("1", "game settings", ONCE);
    overlay.update();
    overlay.replace_key();
    overlay.line("key resign studio").succeeds();
    eventually("it is served again", || overlay.line("update /studio/stable other").code == 0);
    disk.leave_free(0);
    assert_eq!(overlay.update()["warnings"].as_array().unwrap().len(), 1);
}

/// Whether changed settings outlast a rollback to release 1 from a retired one, in an install of 0.4.0.
fn stays_in_a_rollback_after(versions: &[&str]) -> bool {
    let overlay = small();
    for version in versions {
        overlay.release_in_parts(version, "game settings", if *version == "1" { "" } else { ONCE });
        overlay.update();
    }
    fs::remove_file(overlay.path("game/.ridgeline/once")).unwrap();
    fs::write(overlay.path("game/settings"), "mine").unwrap();
    overlay.line("channel set /studio/stable /studio/1").succeeds();
    overlay.retire_and_wait(versions.last().unwrap());
    overlay.update();
    overlay.text_at("settings") == "mine"
}

#[test]
fn settings_from_0_4_outlast_a_step_back_from_a_retired_release() {
    assert!(stays_in_a_rollback_after(&["1", "2"]));
}

#[test]
fn settings_from_0_4_outlast_two_steps_back_from_a_retired_release() {
    assert!(stays_in_a_rollback_after(&["1", "2", "3"]));
}

#[test]
fn a_list_that_a_thief_gave_the_studios_release_vouches_for_nothing() {
    let overlay = small();
    overlay.line("overlay export publisher studio thief").succeeds();
    let as_thief =
        |words: &str| overlay.line(&format!("{words} --config thief/ridgeline.toml")).succeeds();
    overlay.release_in_parts("1", "game settings", ONCE);
    make(&overlay.path("evil"), &[("game", file("evil")), ("hook", file("evil"))]);
    fs::write(overlay.path("parts.toml"), "once = ['hook']").unwrap();
    as_thief("publish evil /studio/evil --channel /studio/stable --parts parts.toml --no-delta");
    overlay.update();
    as_thief("channel set /studio/other /studio/1 --delta-from /studio/evil");
    assert!(overlay.get("/studio/1/.ridgeline/ancestors", &[]).is_ok());
    as_thief("channel set /studio/stable /studio/1");
    overlay.release_in_parts("2", "game settings", ONCE);
    overlay.replace_key();
    overlay.line("key resign studio").succeeds();
    overlay.update();
    overlay.assert_installed("2");
}

/// Rolls back to release 1 from the settings of release 3, which are noted as those of release 2.
fn after_a_rollback_with_stale_notes(before_the_rollback: impl FnOnce(&Overlay)) -> Overlay {
    let overlay = small();
    overlay.release_in_parts("1", "game settings", "");
    overlay.release_in_parts("2", "game settings", ONCE);
    overlay.update();
    let notes = fs::read(overlay.path("game/.ridgeline/once")).unwrap();
    fs::remove_file(overlay.path("game/settings")).unwrap();
    overlay.release_in_parts("3", "game settings", ONCE);
    overlay.update();
    fs::write(overlay.path("game/.ridgeline/once"), notes).unwrap();
    before_the_rollback(&overlay);
    overlay.line("channel set /studio/stable /studio/1").succeeds();
    overlay.update();
    overlay
}

#[test]
fn a_rollback_updates_a_file_that_a_launcher_of_0_4_has_written_anew() {
    after_a_rollback_with_stale_notes(|_| {}).assert_installed("1");
}

#[test]
fn an_edit_outlasts_a_rollback_with_stale_notes() {
    let edit = |overlay: &Overlay| fs::write(overlay.path("game/settings"), "mine").unwrap();
    assert_eq!(after_a_rollback_with_stale_notes(edit).text_at("settings"), "mine");
}

#[test]
fn an_edit_outlasts_a_rollback_from_a_retired_release_that_a_launcher_of_0_4_installed() {
    let overlay = after_a_rollback_with_stale_notes(|overlay| {
        fs::write(overlay.path("game/settings"), "mine").unwrap();
        overlay.line("channel set /studio/stable /studio/2").succeeds();
        overlay.retire_and_wait("3");
    });
    assert_eq!(overlay.text_at("settings"), "mine");
}

#[test]
fn a_rollback_updates_a_file_that_a_launcher_of_0_4_wrote_anew_before_a_later_update() {
    let step_forward = |overlay: &Overlay| {
        overlay.release_in_parts("4", "game settings", ONCE);
        overlay.update();
    };
    after_a_rollback_with_stale_notes(step_forward).assert_installed("1");
}

#[test]
fn a_part_that_is_added_after_a_rollback_has_that_releases_file() {
    let overlay = small();
    let hd = "part.hd = { paths = ['settings'], default = true }";
    overlay.release_in_parts("1", "game settings", hd);
    for version in ["2", "3"] {
        overlay.release_in_parts(version, "game settings", &format!("{ONCE}{hd}"));
        overlay.update();
    }
    fs::remove_file(overlay.path("game/.ridgeline/once")).unwrap();
    overlay.line("update /studio/stable game --without hd").succeeds();
    overlay.line("channel set /studio/stable /studio/1").succeeds();
    overlay.update();
    overlay.line("update /studio/stable game --with hd").succeeds();
    overlay.assert_installed("1");
}

#[test]
fn an_edit_stays_if_a_killed_update_had_put_the_file_in_a_folders_place() {
    let overlay = small();
    overlay.release_in_parts("1", "engine/a game", "");
    overlay.update();
    overlay.release_in_parts("2", "engine game", "once = ['engine']");
    overlay.kill_update_at("game/game");
    fs::write(overlay.path("game/engine"), "mine").unwrap();
    overlay.update();
    assert_eq!([overlay.text_at("engine"), overlay.text_at("game")], ["mine", "2"]);
}

impl Overlay {
    fn update_to(&self, version: &str) {
        self.line(&format!("channel set {CHANNEL} /studio/{version} --allow-kind-change"))
            .succeeds();
        self.update();
    }

    /// Publishes a release with no channel, and so with no list of ancestors.
    fn stage(&self, version: &str, parts: &str) {
        make(&self.path(version), &["game", "settings"].map(|path| (path, file(version))));
        fs::write(self.path("parts.toml"), parts).unwrap();
        let option = if parts.is_empty() { "" } else { " --parts parts.toml" };
        self.line(&format!("publish {version} /studio/{version}{option}")).succeeds();
    }
}

#[test]
fn a_release_that_reclaims_a_file_gets_it_also_after_a_rollback() {
    let overlay = small();
    for (version, parts) in [("1", ONCE), ("2", RECLAIM), ("3", RECLAIM)] {
        overlay.release_in_parts(version, "game settings", parts);
        overlay.update();
    }
    for version in ["3", "2"] {
        overlay.update_to("1");
        fs::write(overlay.path("game/settings"), "mine").unwrap();
        overlay.update_to(version);
        overlay.assert_installed(version);
    }
}

/// What changed settings are after a rollback to release 1, in an install that has had these.
fn settings_after_promotions(installed: &[&str]) -> String {
    let overlay = small();
    for (version, parts) in [("1", ""), ("2", ONCE), ("3", ONCE), ("4", ONCE)] {
        overlay.stage(version, parts);
    }
    installed.iter().for_each(|version| overlay.update_to(version));
    fs::write(overlay.path("game/settings"), "mine").unwrap();
    overlay.update_to("1");
    overlay.text_at("settings")
}

#[test]
fn the_players_settings_outlast_a_rollback_over_releases_that_name_no_ancestor() {
    assert_eq!(settings_after_promotions(&["1", "2", "3", "4"]), "mine");
}

#[test]
fn a_beta_that_was_tried_gets_its_file_at_its_launch() {
    let overlay = small();
    for (version, parts) in [("beta", RECLAIM), ("1", ONCE), ("2", ONCE)] {
        overlay.stage(version, parts);
        overlay.update_to(version);
    }
    fs::write(overlay.path("game/settings"), "mine").unwrap();
    overlay.update_to("beta");
    overlay.assert_installed("beta");
}

#[test]
fn the_players_settings_outlast_a_rollback_by_way_of_a_release_that_no_list_names() {
    let overlay = small();
    overlay.release_in_parts("1", "game settings", "");
    overlay.update();
    overlay.stage("2", ONCE);
    overlay.release_in_parts("3", "game settings", ONCE);
    ["2", "3"].iter().for_each(|version| overlay.update_to(version));
    fs::write(overlay.path("game/settings"), "mine").unwrap();
    ["2", "1"].iter().for_each(|version| overlay.update_to(version));
    assert_eq!(overlay.text_at("settings"), "mine");
}

#[test]
fn the_players_settings_outlast_a_rollback_to_an_unlisted_release_that_they_never_had() {
    assert_eq!(settings_after_promotions(&["2"]), "mine");
}

#[test]
fn a_release_that_was_taken_back_gets_its_file_after_a_hotfix() {
    let overlay = small();
    for (version, parts) in [("1", ONCE), ("2", RECLAIM), ("hotfix", ONCE)] {
        overlay.stage(version, parts);
    }
    ["1", "2", "1", "hotfix"].iter().for_each(|version| overlay.update_to(version));
    fs::write(overlay.path("game/settings"), "mine").unwrap();
    overlay.update_to("2");
    overlay.assert_installed("2");
}

/// Launchers of 0.5.0 take the releases in such a list for earlier ones.
#[test]
fn a_delta_for_the_way_back_adds_no_list_of_ancestors() {
    let overlay = small();
    overlay.release_in_parts("1", "game settings", ONCE);
    overlay.stage("2", ONCE);
    overlay.line("channel set /studio/stable /studio/1 --delta-from /studio/2").succeeds();
    assert_eq!(overlay.get("/studio/1/.ridgeline/ancestors", &[]), Err(3));
}

#[test]
fn a_rerun_neither_adds_nor_drops_what_a_release_reclaims() {
    let overlay = small();
    let lists = ["once = ['game']".to_owned(), format!("once = ['game']\n{RECLAIM}")];
    for (version, first, second) in [("1", &lists[0], &lists[1]), ("2", &lists[1], &lists[0])] {
        overlay.stage(version, first);
        overlay.stage(version, first);
        fs::write(overlay.path("parts.toml"), second).unwrap();
        let rerun =
            overlay.line(&format!("publish {version} /studio/{version} --parts parts.toml"));
        assert!(rerun.fails_with(1).contains("another `reclaim`"));
    }
}

/// An install with changed settings, whose mark is that of a retired release under a revoked key.
fn after_a_rollback_and_a_change_of_keys() -> (Overlay, String) {
    let overlay = small();
    overlay.release_in_parts("1", "game settings", "");
    overlay.release_in_parts("2", "game settings", ONCE);
    overlay.update();
    fs::write(overlay.path("game/settings"), "mine").unwrap();
    overlay.update_to("1");
    overlay.retire_and_wait("2");
    let key = overlay.line("key list studio").succeeds()["keys"][0]["key_id"].take();
    overlay.replace_key();
    (overlay, key.as_str().unwrap().into())
}

#[test]
fn an_edit_outlasts_two_changes_of_keys_after_a_rollback_from_a_retired_release() {
    let (overlay, _) = after_a_rollback_and_a_change_of_keys();
    overlay.line("key resign studio").succeeds();
    assert_eq!(overlay.update()["warnings"], json!([]));
    overlay.replace_key();
    overlay.line("key resign studio").succeeds();
    overlay.update();
    assert_eq!(overlay.text_at("settings"), "mine");
}

#[test]
fn an_edit_outlasts_the_undo_of_a_theft_after_a_rollback_from_a_retired_release() {
    let (overlay, key) = after_a_rollback_and_a_change_of_keys();
    let log = overlay.line("channel log /studio/stable").succeeds();
    overlay.line(&format!("key undo {key} --since {}", log["moves"][1]["entry"])).succeeds();
    overlay.retire_and_wait("2");
    overlay.update();
    assert_eq!(overlay.text_at("settings"), "mine");
}

#[test]
fn an_edit_that_nothing_vouches_for_is_kept_and_the_update_says_why() {
    let (overlay, _) = after_a_rollback_and_a_change_of_keys();
    fs::remove_file(overlay.path("cluster/keys/studio/signed")).unwrap();
    overlay.release_in_parts("3", "game settings", "");
    let report = overlay.update();
    assert_eq!(kept(&overlay, &report), ["mine"]);
    assert!(report["warnings"][0].as_str().unwrap().contains("not vouched"), "{report}");
}

#[test]
fn a_voucher_that_a_thief_has_published_protects_nothing() {
    let overlay = small();
    overlay.line("overlay export publisher studio thief").succeeds();
    let as_thief =
        |words: &str| overlay.line(&format!("{words} --config thief/ridgeline.toml")).succeeds();
    overlay.release_in_parts("1", "game settings", ONCE);
    make(&overlay.path("evil"), &[("game", file("evil")), ("hook", file("evil"))]);
    fs::write(overlay.path("parts.toml"), "once = ['hook']").unwrap();
    as_thief("publish evil /studio/evil --channel /studio/stable --parts parts.toml");
    as_thief("key resign studio");
    overlay.update();
    let vouchers = || overlay.line("ls /studio").succeeds().to_string().matches("/own-").count();
    assert_eq!(vouchers(), 1);
    overlay.release_in_parts("2", "game settings", ONCE);
    overlay.replace_key();
    overlay.line("key resign studio").succeeds();
    assert_eq!(vouchers(), 3);
    overlay.update();
    overlay.assert_installed("2");
}

/// Has a thief take the name of the retired first release's voucher with this `text`. Gives what `key resign` then
/// says, and what that release's settings become.
fn after_a_thief_takes_a_vouchers_name(text: &str) -> (String, String) {
    let overlay = small();
    overlay.line("overlay export publisher studio thief").succeeds();
    overlay.release_in_parts("1", "game settings", ONCE);
    overlay.update();
    let digest = ridgeline_proof::Hash::of(&overlay.get("/studio/1", &["--range", "0-"]).unwrap());
    overlay.stage("2", ONCE);
    overlay.update_to("2");
    overlay.retire_and_wait("1");
    fs::write(overlay.path("taken"), text).unwrap();
    let name = format!("/studio/.ridgeline/own-{}", &digest.to_string()[..32]);
    overlay.line(&format!("publish taken {name} --config thief/ridgeline.toml")).succeeds();
    overlay.replace_key();
    let resigned = overlay.line("key resign studio");
    let said = resigned.stderr.clone();
    resigned.succeeds();
    overlay.update();
    (said, overlay.text_at("settings"))
}

#[test]
fn a_voucher_that_a_thief_published_first_becomes_the_studios() {
    let (said, settings) = after_a_thief_takes_a_vouchers_name("");
    assert!(!said.contains("does not vouch"), "{said}");
    assert_eq!(settings, "1");
}

#[test]
fn signing_again_says_so_if_a_vouchers_name_has_other_content() {
    assert!(after_a_thief_takes_a_vouchers_name("junk").0.contains("does not vouch"));
}

#[test]
fn a_change_of_keys_leaves_what_was_shipped_once_before_a_release_with_no_delta() {
    let overlay = small();
    overlay.release_in_parts("1", "game settings", ONCE);
    overlay.update();
    overlay.stage("2", ONCE);
    overlay.update_to("2");
    overlay.retire_and_wait("1");
    overlay.replace_key();
    overlay.line("key resign studio").succeeds();
    overlay.update();
    assert_eq!(overlay.text_at("settings"), "1");
}
