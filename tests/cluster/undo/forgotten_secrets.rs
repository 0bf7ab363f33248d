//! A forgotten `--secret` sends nothing.

use ridgeline_draft::{Bytes, Draft, Options, Part};
use ridgeline_proof::Kind;
use ridgeline_proof::testing::name;
use ridgeline_publisher::Item;
use ridgeline_release::{Listing, Secret, delta_name};

use super::interruptions::block_on;
use super::start;
use crate::common::Overlay;

/// Has the secret `secret` and the build `one`, and has run these commands.
fn after(steps: &[&str]) -> Overlay {
    let overlay = start();
    overlay.build("one");
    ["secret new secret"].iter().chain(steps).for_each(|step| _ = overlay.line(step).succeeds());
    overlay
}

#[track_caller]
fn assert_refused(overlay: &Overlay, words: &str) {
    let (names, refused) = (overlay.names("--all"), overlay.line(words).fails_with(1));
    assert!(refused.contains("add --secret, or --public"), "{refused}");
    assert_eq!(overlay.names("--all"), names);
}

#[test]
fn after_a_rollback_to_the_older_releases_of_another_channel() {
    let overlay = after(&[
        "publish one /studio/0 --channel /studio/stable",
        "publish one /studio/1 --channel /studio/stable",
        "publish one /studio/2 --channel /studio/beta --secret secret",
    ]);
    for older in ["/studio/0", "/studio/1"] {
        overlay.line(&format!("channel set /studio/beta {older} --no-estimate")).succeeds();
        assert_refused(&overlay, "publish one /studio/3 --channel /studio/beta");
    }
    overlay.line("publish one /studio/3 --channel /studio/stable").succeeds();
}

#[test]
fn for_a_single_file_in_the_folder_or_on_the_channel_of_a_secret_one() {
    let overlay = after(&[
        "publish one/game /studio/demos/0",
        "publish one/game /studio/zips/1 --secret secret --channel /studio/zip",
    ]);
    assert_refused(&overlay, "publish one/game /studio/zips/2");
    overlay.line("channel set /studio/demo /studio/demos/0").succeeds();
    assert_refused(&overlay, "publish one/game /studio/zips/2 --channel /studio/demo");
    let on_channel = "publish one/game /studio/elsewhere/2 --channel /studio/zip";
    assert_refused(&overlay, &format!("{on_channel} --allow-kind-change"));
    overlay.line("channel set /studio/zip /studio/demos/0 --allow-kind-change").succeeds();
    assert_refused(&overlay, on_channel);
    assert_refused(&overlay, "publish one/game /studio/zips/replays/1");
    for allowed in
        ["/studio/replay", "/studio/demos/1", "/studio/zips/2 --public", "/studio/zips/2"]
    {
        overlay.line(&format!("publish one/game {allowed}")).succeeds();
    }
}

/// Publishes the names that version 0.2.0 gave a secret release.
fn publish_unmarked_secret(overlay: &Overlay, release: &str) {
    let delta = Item::bytes(delta_name(&name(release), None).unwrap(), "delta");
    let items = vec![delta, Item::bytes(name(release), "manifest").of_kind(Kind::Release)];
    block_on(async { overlay.studio().await.publish(items).await.unwrap() });
}

/// Binds one name, as a publish that then dies does.
fn bind(overlay: &Overlay, part: &str, bytes: Vec<u8>) {
    let items = vec![Item::bytes(name(part), bytes)];
    block_on(async { overlay.studio().await.publish(items).await.unwrap() });
}

fn after_unmarked_secret() -> Overlay {
    let overlay = after(&[]);
    publish_unmarked_secret(&overlay, "/studio/1");
    overlay
}

fn fill_folder(overlay: &Overlay) {
    let file = |at| Item::bytes(name(&format!("/studio/0/{at}")), "x");
    block_on(async { overlay.studio().await.publish((0..300).map(file).collect()).await.unwrap() });
}

#[test]
fn after_a_secret_release_with_no_mark_has_been_deleted() {
    let overlay = after_unmarked_secret();
    overlay.line("retire /studio/1 --now").succeeds();
    assert_refused(&overlay, "publish one /studio/2");
}

#[test]
fn for_a_single_file_in_the_folder_of_a_secret_one_with_no_mark() {
    let overlay = after_unmarked_secret();
    fill_folder(&overlay);
    for _ in 0..2 {
        assert_refused(&overlay, "publish one/game /studio/2");
    }
    overlay.line("publish one/game /studio/0/a").succeeds();
}

#[test]
fn for_an_add_on_under_a_secret_release() {
    let overlay = after(&["publish one /studio/game --secret secret"]);
    assert_refused(&overlay, "publish one/game /studio/game/add-on");
}

#[test]
fn beside_a_secret_file_with_no_mark_that_came_after_its_folder_was_searched() {
    let overlay = after(&[]);
    fill_folder(&overlay);
    overlay.line("publish one/game /studio/0/a").succeeds();
    publish_unmarked_secret(&overlay, "/studio/0/b");
    assert_refused(&overlay, "publish one/game /studio/0/c");
}

#[test]
fn a_secret_build_is_refused_while_a_publish_that_was_cut_short_serves_its_files() {
    let overlay = start();
    overlay.build("one");
    overlay.line("secret new secret").succeeds();
    overlay.line("publish one/game /studio/1/game").succeeds();
    overlay.publish("/studio/1/trailer", b"public");
    std::fs::write(overlay.path("one/game"), "built again").unwrap();
    let publish = "publish one /studio/1 --secret secret";
    for served in ["/studio/1/game", "/studio/1/trailer"] {
        let refused = overlay.line(publish).fails_with(1);
        assert!(refused.contains(served), "{refused}");
        overlay.line(&format!("retire {served}")).succeeds();
    }
    overlay.line(publish).succeeds();
}

#[test]
fn a_secret_build_is_refused_while_files_that_it_has_since_renamed_are_served() {
    let overlay = after(&["publish one/game /studio/1/bin/game"]);
    for path in ["one", "one/game"] {
        let refused = overlay.line(&format!("publish {path} /studio/1 --secret secret"));
        assert!(refused.fails_with(1).contains("/studio/1/bin/game"));
    }
    overlay.line("retire /studio/1 --recursive").succeeds();
    overlay.line("publish one /studio/1 --secret secret").succeeds();
}

#[test]
fn a_secret_build_is_refused_while_a_public_delta_or_block_of_its_name_is_served() {
    let overlay = after(&[]);
    for (release, part) in [("/studio/1", "block-7"), ("/studio/2", "delta-1")] {
        let (part, publish) = (
            format!("{release}/.ridgeline/{part}"),
            format!("publish one {release} --secret secret"),
        );
        bind(&overlay, &part, b"some of the build".into());
        assert!(overlay.line(&publish).fails_with(1).contains(&part));
        overlay.line(&format!("retire {part}")).succeeds();
        overlay.line(&publish).succeeds();
    }
}

#[test]
fn the_parts_that_a_secret_publish_left_do_not_stop_its_rerun() {
    let overlay = after(&["publish one /studio/1 --secret secret"]);
    let parts = Vec::from_iter(overlay.names("--all").iter().skip(1).map(|it| name(it)));
    for (release, count) in [("/studio/2", 1), ("/studio/3", parts.len())] {
        for part in parts.iter().take(count).filter(|it| !it.as_str().contains("delta")) {
            let bytes = overlay.curl("edge-0", part.as_str(), &[]).1;
            bind(&overlay, &part.as_str().replace("/studio/1", release), bytes);
        }
        overlay.line(&format!("publish one {release} --secret secret")).succeeds();
    }
}

/// Publishes a secret of one file with no statement, as version 0.3.1 did.
fn publish_unstated_secret(overlay: &Overlay, release: &str, single_file: bool) {
    let listing = Listing::of_file(&overlay.path("one/game")).unwrap();
    let secret = Some(Secret::load(&overlay.path("secret")).unwrap());
    let options = Options { secret, single_file, ..Options::default() };
    block_on(async {
        let draft = Draft::make(listing, name(release), None, Vec::new(), options).await.unwrap();
        let item = |Part { name, bytes }| match bytes {
            Bytes::Temporary(path) => Item::path(name, path),
            Bytes::Memory(bytes) => Item::bytes(name, bytes),
            other => panic!("{other:?}"),
        };
        let mut items = Vec::from_iter(draft.parts.iter().cloned().map(item));
        let manifest = Item::bytes(name(release), draft.published_manifest.clone());
        items.push(manifest.of_kind(Kind::Release));
        overlay.studio().await.publish(items).await.unwrap();
    });
}

#[test]
fn a_secret_file_from_before_0_4_does_not_take_a_releases_place_unasked() {
    let overlay = after(&["publish one /studio/new --channel /studio/stable --secret secret"]);
    publish_unstated_secret(&overlay, "/studio/file", true);
    publish_unstated_secret(&overlay, "/studio/old", false);
    let set = |words: &str| overlay.line(&format!("channel set /studio/stable {words}"));
    for present in ["/studio/old --secret secret", "/studio/new"] {
        set(present).succeeds();
        for command in ["channel set", "rollout start --percent 1"] {
            for (option, why) in [("", "with --secret"), (" --secret secret", "of another kind")] {
                let words = format!("{command} /studio/stable /studio/file{option}");
                let refused = overlay.line(&words).fails_with(1);
                assert!(refused.contains(why), "{refused}");
            }
        }
    }
    // A rollback needs no option.
    set("/studio/old").succeeds();
    set("/studio/file --allow-kind-change").succeeds();
}

#[test]
#[should_panic(expected = "known issue: a rollback with no secret is not checked")]
fn a_rollback_puts_no_secret_file_from_before_0_4_in_a_releases_place() {
    let overlay = after(&["publish one /studio/new --secret secret"]);
    publish_unstated_secret(&overlay, "/studio/file", true);
    let set = |words: &str| overlay.line(&format!("channel set /studio/stable {words}"));
    set("/studio/file").succeeds();
    set("/studio/new --allow-kind-change").succeeds();
    set("/studio/file --secret secret").fails_with(1);
    assert_eq!(
        set("/studio/file").code,
        1,
        "known issue: a rollback with no secret is not checked"
    );
}

#[test]
fn after_an_aborted_secret_rollout() {
    let overlay = after(&[
        "publish one /studio/1 --channel /studio/stable",
        "publish one /studio/2 --secret secret",
        "rollout start /studio/stable /studio/2 --percent 5 --allow-kind-change",
    ]);
    overlay.line("rollout abort /studio/stable").succeeds();
    assert_refused(&overlay, "publish one /studio/3 --channel /studio/stable");
    overlay.line("publish one /studio/3 --channel /studio/stable --public").succeeds();
    overlay.line("publish one /studio/4 --channel /studio/stable").succeeds();
}

/// The registry finds a file's conflict before its release's, if it hears of the file.
#[test]
fn under_the_name_of_a_public_release_no_file_is_looked_up() {
    let again = "publish one /studio/1";
    let overlay = after(&[again, "publish one /studio/2 --secret secret", again]);
    std::fs::write(overlay.path("one/game"), "the secret build, of another length").unwrap();
    let refused = overlay.line(again).fails_with(1);
    assert!(refused.contains("/studio/1") && !refused.contains("/studio/1/game"), "{refused}");
    assert!(overlay.line(&format!("{again} --public")).fails_with(1).contains("/studio/1/game"));
}
