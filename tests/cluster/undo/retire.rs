//! `retire` and its undo, and channels' logs.

use serde_json::json;

use super::start;

#[test]
fn a_retire_is_undone_with_no_upload_also_after_a_revocation() {
    let overlay = start();
    overlay.build("one");
    overlay.export("studio");
    overlay.on("studio", "publish one /studio/game/1").succeeds();
    let (live, uploaded) = (overlay.account()["names"].take(), overlay.uploaded());
    overlay.on("studio", "retire /studio/game/1").succeeds();
    assert_eq!(overlay.get("/studio/game/1/game", &[]), Err(3));
    assert_eq!(overlay.account()["held_names"], live);
    assert_eq!(overlay.names("/studio --held"), ["/studio/game/1"]);
    assert_eq!(overlay.on("studio", "retire /studio/game/1 --undo").succeeds()["names"], live);
    assert_eq!(overlay.get("/studio/game/1/game", &[]).unwrap(), b"one");

    overlay.on("studio", "retire /studio/game --recursive").succeeds();
    overlay.revoke_key();
    overlay.on("studio", "retire /studio/game --recursive --undo").fails_with(4);
    overlay.add_key("");
    overlay.export("studio");
    let elsewhere = overlay.line("retire /studio/game --recursive --undo").fails_with(4);
    assert!(elsewhere.contains("no record of signing"), "{elsewhere}");
    overlay.on("studio", "retire /studio/game --recursive --undo").succeeds();
    overlay.line("get /studio/game/1 -o got").succeeds();
    assert_eq!((overlay.uploaded(), overlay.account()["held_names"].take()), (uploaded, json!(0)));
}

#[test]
fn only_the_root_key_skips_the_hold() {
    let overlay = start();
    overlay.export("studio");
    overlay.publish("/studio/leak", b"secret");
    let refused = overlay.on("studio", "retire /studio/leak --now").fails_with(1);
    assert!(refused.contains("--now needs the root key"), "{refused}");
    assert!(overlay.line("retire /studio/leak --now --free").fails_with(1).contains("not revoked"));
    overlay.on("studio", "retire /studio/leak").succeeds();
    assert_eq!(overlay.line("retire /studio/leak --now").succeeds()["names"], 1);
    assert!(overlay.line("retire /studio/leak --undo").fails_with(3).contains("hold is over"));
    overlay.line("retire /studio/never --undo").fails_with(3);
}

#[test]
fn a_release_goes_and_comes_back_without_what_was_published_beside_it() {
    let overlay = start();
    overlay.build("one");
    overlay.publish("/studio/game/earlier", b"earlier");
    overlay.publish("/studio/game/old", b"old");
    overlay.line("publish one /studio/game").succeeds();
    overlay.publish("/studio/game/later", b"later");
    overlay.publish("/studio/game/mistake", b"mistake");
    overlay.line("publish one /studio/game/dlc").succeeds();
    overlay.line("retire /studio/game/mistake").succeeds();
    let before = overlay.names("/studio --all");

    for _ in 0..2 {
        overlay.line("retire /studio/game").succeeds();
        let left = ["dlc", "earlier", "later", "old"].map(|it| format!("/studio/game/{it}"));
        assert_eq!(overlay.names("/studio"), left);
    }
    overlay.line("retire /studio/game --undo").succeeds();
    assert_eq!(overlay.names("/studio --all"), before);
}

#[test]
fn a_channels_log_outlives_it() {
    let overlay = start();
    overlay.export("studio");
    overlay.build("one");
    overlay.publish("/studio/file", b"file");
    overlay.on("studio", "publish one /studio/1 --channel /studio/live").succeeds();
    let refused = overlay.line("channel set /studio/live /studio/file").fails_with(1);
    assert!(refused.contains("--allow-kind-change"), "{refused}");
    overlay.line("channel set /studio/live /studio/file --allow-kind-change").succeeds();
    assert_eq!(overlay.curl("edge-0", "/studio/live", &["-L"]), (200, b"file".to_vec()));
    overlay.on("studio", "channel delete /studio/live").succeeds();
    assert_eq!(overlay.curl("edge-0", "/studio/live", &["-L"]).0, 404);
    overlay.line("update /studio/live install").fails_with(3);
    overlay.line("channel delete /studio/live").fails_with(3);
    overlay.line("channel log /studio/never").fails_with(3);

    let log = overlay.on("studio", "channel log /studio/live").succeeds();
    let moves =
        log["moves"].as_array().unwrap().iter().map(|it| json!([it["release"], it["key_id"]]));
    let expected = json!([["/studio/1", overlay.key], ["/studio/file", null], [null, overlay.key]]);
    assert_eq!(json!(Vec::from_iter(moves)), expected);
    assert_eq!(overlay.account()["channels"], 0);
}

#[test]
fn nested_releases_keep_the_files_that_they_share() {
    let overlay = start();
    overlay.build("one");
    let (outer, inner) = ("publish one /studio/1", "publish one/data /studio/1/data");
    let (inner_first, outer_second) = ("publish one/data /studio/2/data", "publish one /studio/2");
    for (release, steps) in
        [("/studio/1", [outer, inner]), ("/studio/2", [inner_first, outer_second])]
    {
        steps.iter().for_each(|step| _ = overlay.line(step).succeeds());
        let is_whole = |name: &str| {
            let folder = tempfile::tempdir().unwrap();
            overlay.line(&format!("get {name} -o {}/got", folder.path().display())).code == 0
        };
        let refused = overlay.line(&format!("retire {release}/data --now")).fails_with(1);
        assert!(refused.contains(&format!("of the release {release};")), "{refused}");
        overlay.line(&format!("retire {release}/data")).succeeds();
        assert!(is_whole(release) && !is_whole(&format!("{release}/data")));

        // Whichever comes back brings the shared file along.
        overlay.line(&format!("retire {release}")).succeeds();
        assert_eq!(overlay.get(&format!("{release}/data/level"), &[]), Err(3));
        for name in [&format!("{release}/data"), release] {
            overlay.line(&format!("retire {name} --undo")).succeeds();
            assert!(is_whole(name), "{name}");
            overlay.line(&format!("retire {name} --recursive")).succeeds();
        }
    }
}

#[test]
fn a_release_that_has_lost_a_file_is_not_brought_back() {
    let overlay = start();
    overlay.build("one");
    overlay.publish("/studio/game/1/leak", b"gone before the release");
    overlay.line("retire /studio/game/1/leak --now").succeeds();
    for step in [
        "publish one /studio/game/1",
        "publish one /studio/game/2",
        "retire /studio/game --recursive",
        "retire /studio/game/2/game --now",
    ] {
        overlay.line(step).succeeds();
    }
    for undo in ["retire /studio/game/2 --undo", "retire /studio/game --recursive --undo"] {
        let refused = overlay.line(undo).fails_with(3);
        assert!(refused.contains("which would lack /studio/game/2/game"), "{refused}");
    }
    assert_eq!(overlay.names("/studio"), ["/studio/game/1"]);
    overlay.line("get /studio/game/1 -o got").succeeds();
}

/// The leader has counted for long enough, and its answer is that of seats which have not.
#[test]
fn a_retire_by_age_says_why_no_name_is_old_enough() {
    use std::time::Duration;

    let mut overlay = start();
    overlay.publish("/studio/n/replay", b"replay");
    let era = overlay.metrics("registry-0").unwrap().sum("registry_era") as u64;
    overlay.kill("registry-0").unwrap();
    let path = overlay.node("registry-0").unwrap().data_dir.join("catalogue/ages");
    let ages = (era, Duration::from_hours(2), Vec::<(Duration, u64)>::new());
    ridgeline_durable::state_file::write(&path, 1, &ages).unwrap();
    overlay.revive("registry-0");
    crate::common::eventually("it has read its ages, and the retire says why", || {
        let words = "retire /studio/n --recursive --older-than 1h".split(' ');
        let said = overlay.command().args(words).output().unwrap().stdout;
        String::from_utf8_lossy(&said).contains("To one with a new disk, every name is new")
    });
}

#[test]
fn what_is_old_and_not_in_use_expires() {
    let overlay = start();
    overlay.build("one");
    overlay.line("publish one /studio/n/old").succeeds();
    overlay.line("publish one /studio/n/stable --channel /studio/stable").succeeds();
    overlay.publish("/studio/n/replay", b"replay");
    let expire =
        |age: &str| overlay.line(&format!("retire /studio/n --recursive --older-than {age}"));
    assert_eq!(expire("1h").succeeds()["names"], 0);
    std::thread::sleep(std::time::Duration::from_secs(3));
    let began = std::time::Instant::now();
    overlay.publish("/studio/n/young", b"young");
    expire(&format!("{}s", began.elapsed().as_secs() + 2)).succeeds();
    assert_eq!(overlay.names("/studio"), ["/studio/n/stable", "/studio/n/young"]);
    assert_eq!(overlay.installed("/studio/stable"), "one");
}
