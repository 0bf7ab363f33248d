//! A channel moves only from where its mover saw it.

use std::fs;

use super::start;
use crate::common::{Outcome, Overlay, eventually};

impl Overlay {
    fn stable(&self) -> String {
        self.line("channel show /studio/stable").succeeds()["release"].as_str().unwrap().to_owned()
    }
}

#[test]
fn a_rerun_of_a_publish_does_not_overwrite_a_rollback() {
    let overlay = start();
    ["one", "two"].into_iter().for_each(|build| overlay.build(build));
    overlay.line("publish one /studio/1 --channel /studio/stable").succeeds();
    let publish = "publish two /studio/2 --channel /studio/stable";
    for _ in 0..2 {
        overlay.line(publish).succeeds();
    }
    overlay.line("channel set /studio/stable /studio/1").succeeds();
    for options in ["", " --dry-run", " --if-at /studio/1"] {
        let refused = overlay.line(&format!("{publish}{options}")).fails_with(1);
        assert!(refused.contains("the root key moved it to /studio/1"), "{refused}");
    }
    assert_eq!(overlay.stable(), "/studio/1");

    // Promotion to a channel that has not moved meanwhile is no rerun. Nor is one with --if-at.
    overlay.line("publish two /studio/2 --channel /studio/beta").succeeds();
    overlay.line("channel set /studio/next /studio/1").succeeds();
    overlay.line("publish two /studio/2 --channel /studio/next").fails_with(1);
    overlay.line("publish two /studio/2 --channel /studio/next --if-at /studio/1").succeeds();
}

#[test]
fn a_rerun_of_a_publish_serves_no_build_that_was_withdrawn() {
    let overlay = start();
    ["one", "two"].into_iter().for_each(|build| overlay.build(build));
    overlay.line("publish one /studio/1 --channel /studio/stable").succeeds();
    let publish = "publish two /studio/2 --channel /studio/stable";
    overlay.line(publish).succeeds();
    overlay.line("channel set /studio/stable /studio/1").succeeds();
    overlay.line("retire /studio/2").succeeds();
    assert!(overlay.line(publish).fails_with(1).contains("/studio/2 stays retired"));
    assert_eq!(overlay.names(""), ["/studio/1"]);

    overlay.line("retire /studio/2 --now").succeeds();
    let uploaded = overlay.uploaded();
    overlay.line(publish).fails_with(1);
    for rerun in ["two /studio/2", "two /studio/2 --dry-run", "two/game /studio/2/game"] {
        assert!(overlay.line(&format!("publish {rerun}")).fails_with(1).contains("--revive"));
    }
    assert_eq!(overlay.names(""), ["/studio/1"]);
    assert_eq!(overlay.uploaded(), uploaded);
    overlay.line("publish two /studio/2 --revive").succeeds();
    assert_eq!(overlay.get("/studio/2/game", &[]).unwrap(), b"two");
}

#[test]
fn a_rerun_of_a_publish_brings_back_nothing_that_was_retired() {
    let overlay = start();
    overlay.build("one");
    for job in ["one /studio/1", "one/game /studio/clip"] {
        let (_, name) = job.split_once(' ').unwrap();
        overlay.line(&format!("publish {job}")).succeeds();
        overlay.line(&format!("retire {name}")).succeeds();
        for options in ["", " --dry-run", " --channel /studio/new"] {
            let refused = overlay.line(&format!("publish {job}{options}")).fails_with(1);
            assert!(refused.contains("--revive"), "{refused}");
        }
        assert!(overlay.names("--all").is_empty());
    }
    overlay.line("publish one /studio/1 --revive").succeeds();
    assert_eq!(overlay.get("/studio/1/game", &[]).unwrap(), b"one");
}

#[cfg(feature = "planted-bugs")]
#[test]
fn a_rerun_overwrites_no_rollback_while_the_leader_is_of_the_last_version() {
    use ridgeline_overlay::local::Tweak;
    use ridgeline_proof::testing::name;
    use ridgeline_publisher::Item;
    use ridgeline_publisher::channel::{Announcement, MoveError};

    let overlay = Overlay::start_with(|plan| {
        (plan.registries, plan.cores, plan.edges) = (1, 1, 1);
        plan.tweaks.push(Tweak::env("registry", "RIDGELINE_LAB", "previous-level"));
    });
    super::interruptions::block_on(async {
        let publisher = overlay.studio().await;
        let client = publisher.registry();
        let stable = name("/studio/stable");
        for release in ["/studio/1", "/studio/2"].map(name) {
            publisher.publish(vec![Item::bytes(release.clone(), b"x".to_vec())]).await.unwrap();
            client.move_channel(stable.clone(), release).await.unwrap();
        }
        let release = name("/studio/3");
        let begin = async || Announcement::begin(client, &stable, &release, None).await.unwrap();
        begin().await.record().await.unwrap();
        begin().await.foresee().unwrap();
        client.move_channel(stable.clone(), name("/studio/1")).await.unwrap();
        assert!(matches!(begin().await.foresee(), Err(MoveError::Overtaken { .. })));
    });
}

#[test]
fn a_match_that_has_expired_leaves_no_channel() {
    let overlay = start();
    fs::write(overlay.path("list"), "1.ts").unwrap();
    for line in [
        "publish list /studio/live/1.m3u8 --channel /studio/live/now --live",
        // These stay: an ordinary channel, a second channel, and one that the expiry does not cover.
        "publish list /studio/live/2.m3u8 --channel /studio/live/plain",
        "publish list /studio/live/3.m3u8 --channel /studio/live/final --live",
        "channel set /studio/live/best /studio/live/3.m3u8",
        "publish list /studio/live/4.m3u8 --channel /studio/outside --live",
    ] {
        overlay.line(line).succeeds();
    }
    overlay.publish("/studio/live/1.ts", b"the last piece");
    overlay.line("expire /studio/live --after 1s").succeeds();
    eventually("the piece expires", || overlay.names("").iter().all(|name| !name.ends_with(".ts")));
    assert_eq!(overlay.account()["names"], 3);
    assert_eq!(overlay.get("/studio/live/now", &[]), Err(3));
    assert_eq!(overlay.account()["channels"], 4);
}

#[test]
fn a_live_stream_that_is_deleted_gives_its_history_back() {
    let overlay = start();
    let history = || overlay.account()["history_bytes"].as_u64().unwrap();
    for version in 0..3 {
        fs::write(overlay.path("list"), format!("{version}")).unwrap();
        overlay
            .line(&format!("publish list /studio/live/{version} --channel /studio/live/now"))
            .succeeds();
    }
    assert!(history() > 1000);
    overlay.line("channel delete /studio/live/now").succeeds();
    overlay.line("retire /studio/live --recursive --now").succeeds();
    // Origins may abort the uploads, which takes 18 bytes each.
    assert!(history() <= 3 * 18, "{}", history());
}

#[test]
fn a_release_has_the_game_of_the_one_before_it_on_its_channel() {
    let overlay = start();
    overlay.build("one");
    let game = |release| overlay.get(&format!("/studio/{release}/.ridgeline/game"), &[]);
    overlay.line("publish one /studio/0").succeeds();
    overlay.line("publish one /studio/1 --channel /studio/stable --game chess").succeeds();
    overlay.line("publish one /studio/2 --channel /studio/stable --no-delta").succeeds();
    overlay.line("publish one /studio/3 --delta-from /studio/2").succeeds();
    for release in 1..=3 {
        assert_eq!(game(release).unwrap(), b"chess");
    }
    overlay.line("publish one /studio/2 --game go").fails_with(1);
    overlay.line("publish one /studio/0 --channel /studio/stable --if-at /studio/2").succeeds();
    assert_eq!(game(0), Err(3));
}

#[test]
fn if_at_moves_a_channel_only_from_that_release() {
    let overlay = start();
    ["/studio/1", "/studio/2", "/studio/3"].iter().for_each(|it| overlay.publish(it, b"x"));
    overlay.line("channel set /studio/stable /studio/2 --if-at /studio/1").fails_with(1);
    overlay.line("channel set /studio/stable /studio/1").succeeds();
    for _ in 0..2 {
        overlay.line("channel set /studio/stable /studio/2 --if-at /studio/1").succeeds();
    }
    let refused = overlay.line("channel set /studio/stable /studio/3 --if-at /studio/1");
    assert!(refused.fails_with(1).contains("the root key moved it to /studio/2"));
    fs::write(overlay.path("file"), "4").unwrap();
    overlay.line("publish file /studio/4 --channel /studio/stable --if-at /studio/1").fails_with(1);
    assert_eq!((overlay.stable().as_str(), overlay.get("/studio/4", &[])), ("/studio/2", Err(3)));
}

#[test]
fn a_slow_publish_and_its_retry_leave_a_rollback_alone() {
    let mut overlay = start();
    ["/studio/1", "/studio/2"].iter().for_each(|it| overlay.publish(it, b"x"));
    overlay.line("channel set /studio/stable /studio/1").succeeds();
    fs::write(overlay.path("file"), "3").unwrap();
    let publish = "publish file /studio/3 --channel /studio/stable --timeout 100";
    let uploaded = |it: &Overlay| it.metrics("origin-0").unwrap().get("origin_bytes_uploaded");
    let before = uploaded(&overlay);
    ["origin-1", "origin-2"].iter().for_each(|id| overlay.kill(id).unwrap());
    let mut command = overlay.command();
    command.current_dir(overlay.path("")).args(publish.split(' '));
    let slow = std::thread::spawn(move || Outcome::of(&mut command));
    eventually("the upload has begun", || uploaded(&overlay) > before);
    // Away and back, so that the channel is where the publish saw it.
    overlay.line("channel set /studio/stable /studio/2").succeeds();
    overlay.line("channel set /studio/stable /studio/1").succeeds();
    ["origin-1", "origin-2"].iter().for_each(|id| overlay.revive(id));
    for outcome in [slow.join().unwrap(), overlay.line(publish)] {
        let refused = outcome.fails_with(1);
        assert!(refused.contains("the root key moved it to /studio/1"), "{refused}");
    }
    assert_eq!(overlay.get("/studio/3", &[]).unwrap(), b"3");
    let log = overlay.line("channel log /studio/stable").succeeds();
    assert_eq!(
        (overlay.stable().as_str(), log["moves"].as_array().unwrap().len()),
        ("/studio/1", 3)
    );
}

#[test]
fn a_build_machine_with_no_key_can_see_where_a_channel_points() {
    let overlay = start();
    overlay.publish("/studio/1", b"x");
    overlay.line("channel set /studio/stable /studio/1").succeeds();
    overlay.line("overlay export publisher studio ci --no-keys").succeeds();
    assert_eq!(overlay.on("ci", "channel show /studio/stable").succeeds()["release"], "/studio/1");
}
