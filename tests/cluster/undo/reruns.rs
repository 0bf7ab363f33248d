//! `key undo` beside its own earlier runs, and those of the thief's publish.

use ridgeline_proof::testing::name;

use super::interruptions::block_on;
use super::start;
use super::theft::next_second;
use crate::common::Overlay;

/// Has a thief publish a release and then a replay. Returns the times before each.
fn steal(overlay: &Overlay) -> (String, String) {
    ["good", "evil"].into_iter().for_each(|build| overlay.build(build));
    ["builder", "thief"].into_iter().for_each(|machine| overlay.export(machine));
    overlay.on("builder", "publish good /studio/1 --channel /studio/stable").succeeds();
    let first = next_second();
    overlay.on("thief", "publish evil /studio/2 --channel /studio/stable").succeeds();
    let second = next_second();
    overlay.on("thief", "publish evil/game /studio/replay").succeeds();
    overlay.revoke_key();
    overlay.add_key("");
    (first, second)
}

#[test]
fn a_span_that_has_moved_on_does_not_sign_what_an_earlier_run_left_offline() {
    let overlay = start();
    let (first, second) = steal(&overlay);
    let undo = |since: &str| overlay.line(&format!("key undo {} --since {since}", overlay.key));
    undo(&format!("{first} --trust-older")).succeeds();
    // Later on, the span that meant `first` means this.
    let ago = humantime::parse_rfc3339(&second).unwrap().elapsed().unwrap().as_millis();
    undo(&format!("{ago}ms --trust-older")).fails_with(2);
    undo(&format!("{ago}ms --discard-under /studio")).fails_with(1);
    assert_eq!(overlay.get("/studio/2/game", &[]), Err(4));
    undo(&format!("{first} --trust-older --discard-under /studio")).succeeds();
    assert_eq!(overlay.names("/studio"), ["/studio/1"]);
}

#[test]
fn what_a_late_start_has_signed_is_shown_and_a_run_with_the_right_one_names_it() {
    let overlay = start();
    let (right, late) = steal(&overlay);
    let key = overlay.key.to_string();
    let words = ["key", "undo", &key, "--since", &late, "--trust-older"];
    let done = overlay.command().args(words).output().unwrap();
    assert!(String::from_utf8_lossy(&done.stdout).contains("/studio/2 (entry"), "{done:?}");
    // This one is ours after all.
    overlay.line("publish evil/game /studio/replay").succeeds();

    let undo = format!("key undo {key} --since {right} --trust-older");
    let left = overlay.line(&undo).fails_with(1);
    assert!(left.contains("/studio/2/game") && !left.contains("/studio/replay"), "{left}");
    assert_eq!(overlay.installed("/studio/stable"), "good");
    overlay.line("retire /studio/2").succeeds();
    overlay.line(&undo).succeeds();
}

/// The entry of the thief's move to a release with this file, once the key has been replaced.
fn steal_with(overlay: &Overlay, file: &[u8], before: &[&str]) -> u64 {
    overlay.build("evil");
    std::fs::write(overlay.path("evil/a"), file).unwrap();
    overlay.publish("/studio/clip", b"ours");
    overlay.export("thief");
    before.iter().for_each(|step| _ = overlay.on("thief", step).succeeds());
    overlay.on("thief", "publish evil /studio/2 --channel /studio/stable").succeeds();
    overlay.revoke_key();
    overlay.add_key("");
    overlay.line("channel log /studio/stable").succeeds()["moves"][0]["entry"].as_u64().unwrap()
}

#[test]
fn a_file_of_the_thiefs_first_release_is_not_signed_for_being_older_than_another_move() {
    let overlay = start();
    let first_commit = ["publish evil/a /studio/2/a", "channel set /studio/live /studio/clip"];
    let since = steal_with(&overlay, b"evil", &first_commit);
    for options in [" --trust-older", " --trust-older --discard-under /studio --now"] {
        let left = overlay.line(&format!("key undo {} --since {since}{options}", overlay.key));
        assert!(left.fails_with(1).contains("/studio/2/a (entry"));
        assert_eq!(overlay.get("/studio/2/a", &[]), Err(4));
    }
}

#[test]
fn a_thiefs_first_release_is_freed_whole_also_if_it_is_retired() {
    let overlay = start();
    let since = steal_with(&overlay, &vec![7; 5 << 20], &[]);
    for step in ["channel delete /studio/stable", "retire /studio/2"] {
        overlay.line(step).succeeds();
    }
    let undo = format!("key undo {} --since {since} --discard-under /studio --now", overlay.key);
    assert_eq!(overlay.line(&undo).succeeds()["not_freed"], serde_json::json!([]));
    assert_eq!([overlay.names("--all"), overlay.names("--all --held")].concat(), ["/studio/clip"]);
}

#[test]
fn a_thiefs_release_is_not_signed_for_having_been_bound_before_its_move() {
    let overlay = start();
    overlay.build("evil");
    overlay.export("thief");
    overlay.on("thief", "publish evil /studio/2").succeeds();
    overlay.on("thief", "publish evil /studio/2 --channel /studio/stable").succeeds();
    overlay.revoke_key();
    overlay.add_key("");
    let since = overlay.line("channel log /studio/stable").succeeds()["moves"][0]["entry"].take();
    let undo = format!("key undo {} --since {since} --trust-older", overlay.key);
    let left = overlay.line(&undo).fails_with(1);
    assert!(left.contains("/studio/2 (entry"), "{left}");
    assert_eq!(overlay.get("/studio/2/game", &[]), Err(4));
}

#[test]
fn a_rerun_of_an_undo_signs_what_the_first_run_only_brought_back() {
    let overlay = start();
    overlay.build("one");
    overlay.line("publish one /studio/1").succeeds();
    // A run brings back the files, then the release, and then signs them all.
    for is_release_back in [false, true] {
        let mut back = overlay.names("--all");
        let old = overlay.line("ls /studio/1").succeeds()["names"][0]["key_id"].take();
        overlay.line("retire /studio/1").succeeds();
        overlay.add_key("");
        overlay.line(&format!("key revoke {}", old.as_str().unwrap())).succeeds();
        back.retain(|it| is_release_back || it != "/studio/1");
        let back = Vec::from_iter(back.iter().map(|it| name(it)));
        block_on(async { overlay.studio().await.registry().restore(&back).await.unwrap() });

        overlay.line("retire /studio/1 --undo").succeeds();
        let listed = overlay.line("ls --all").succeeds()["names"].take();
        assert!(listed.as_array().unwrap().iter().all(|it| it["revoked"] == false), "{listed}");
        assert_eq!(overlay.line("retire /studio/1 --undo").succeeds()["names"], 0);
    }
}
