//! What `update` and `verify` keep and refuse, to protect the player.

use std::fs;
use std::os::unix::fs::symlink;

use ridgeline_client::{Client, Config};
use ridgeline_install::{Error, Install, Outcome, RateLimit, Step};
use serde_json::{Value, json};

use super::{CHANNEL, MIB, Thing, downloaded, file, listing, make, rot, small, versions};
use crate::common::{Overlay, eventually, noise};

/// The text of each file that a report says was kept, or the target of each link, sorted.
pub fn kept(overlay: &Overlay, report: &Value) -> Vec<String> {
    let read = |path: &Value| {
        let path = overlay.path(path.as_str().unwrap());
        let target = path.read_link().map(|it| it.display().to_string());
        target.or_else(|_| fs::read_to_string(path)).unwrap()
    };
    let mut kept: Vec<_> = report["displaced"].as_array().unwrap().iter().map(read).collect();
    kept.sort();
    kept
}

/// Updates through the library, and does something once the download is over.
pub fn update_meanwhile(
    overlay: &Overlay,
    act: impl Fn() + Send + Sync + 'static,
) -> Result<Outcome, Error> {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(Config::of(overlay.config()).unwrap()).unwrap();
        let install = Install::new(client, overlay.path("game")).with_progress(move |now| {
            if now.step == Step::Checking {
                act();
            }
        });
        install.update(&CHANNEL.parse().unwrap()).await
    })
}

#[test]
fn what_the_game_saves_during_the_download_is_kept() {
    let overlay = small();
    overlay.release("1", &[("dropped", file("1")), ("replaced", file("1"))]);
    overlay.update();
    overlay.release("2", &[("new", file("2")), ("replaced", file("2"))]);
    let (game, paths) = (overlay.path("game"), ["dropped", "new", "replaced"]);
    let outcome = update_meanwhile(&overlay, move || make(&game, &paths.map(|it| (it, file(it)))));
    overlay.assert_installed("2");
    assert_eq!(kept(&overlay, &json!(outcome.unwrap())), paths);
}

#[test]
fn a_link_that_the_player_repoints_during_the_download_is_kept() {
    let (overlay, link) = (small(), |target: &str| Thing::Link(target.into()));
    let links = ["dropped", "replaced", "untouched"].map(|it| (it, link("a")));
    overlay.release("1", &[&links[..], &[("a", file("1"))]].concat());
    overlay.update();
    overlay.release("2", &[("a", file("2")), ("replaced", link("./a"))]);
    let (game, paths) = (overlay.path("game"), ["dropped", "replaced"]);
    let outcome = update_meanwhile(&overlay, move || {
        for path in paths {
            fs::remove_file(game.join(path)).unwrap();
            symlink(format!("my {path}"), game.join(path)).unwrap();
        }
    });
    overlay.assert_installed("2");
    assert_eq!(kept(&overlay, &json!(outcome.unwrap())), ["my dropped", "my replaced"]);
}

#[test]
fn a_shipped_file_that_the_player_changed_is_kept_whatever_the_release_does_with_it() {
    let (overlay, game) = (small(), "game");
    let paths = ["dropped", "folder next", "replaced", "same", "same time", "untouched"];
    let mut first = paths.map(|path| (path, file("v1 "))).to_vec();
    first.push(("link", Thing::Link("same".into())));
    overlay.release("1", &first);
    overlay.update();
    paths[..4].iter().for_each(|it| fs::write(overlay.path(game).join(it), it).unwrap());
    rot(&overlay.path("game/same time"), 0);
    fs::remove_file(overlay.path("game/link")).unwrap();
    symlink("my target", overlay.path("game/link")).unwrap();

    let mut second =
        ["folder next/a", "replaced", "same time", "untouched"].map(|it| (it, file("v2"))).to_vec();
    second.push(("same", file("v1 ")));
    overlay.release("2", &second);
    let report = overlay.update();
    overlay.assert_installed("2");
    let expected = ["dropped", "folder next", "my target", "replaced", "rot", "same"];
    assert_eq!(kept(&overlay, &report), expected);

    fs::write(overlay.path("game/same"), "again").unwrap();
    assert_eq!(kept(&overlay, &overlay.line("verify game").succeeds()), ["again"]);
    assert_eq!(kept(&overlay, &report), expected, "an earlier copy is never overwritten");
}

#[test]
fn an_error_at_the_very_end_of_a_commit_takes_every_change_back() {
    let (overlay, [first, second]) = (small(), versions());
    overlay.release("1", &first);
    overlay.update();
    make(&overlay.path("game"), &[("bin/game", file("edited")), ("data/moved pack", file("mine"))]);
    let before = listing(&overlay.path("game"));
    overlay.release("2", &second);

    let manifest = overlay.path("game/.ridgeline/manifest.new");
    let failed = update_meanwhile(&overlay, move || _ = fs::remove_file(&manifest));
    assert!(matches!(failed, Err(Error::Disk { .. })), "{failed:?}");
    assert_eq!(listing(&overlay.path("game")), before);

    let report = overlay.update();
    overlay.assert_installed("2");
    assert_eq!(kept(&overlay, &report), ["edited", "mine"]);
    assert!(downloaded(&report) < 100_000, "the staged files are still there: {report}");
}

#[test]
fn a_folder_that_the_player_moved_and_linked_is_updated_where_it_is() {
    let (overlay, pack) = (small(), noise(1, 2 * MIB));
    overlay.release("1", &[("data/deep/pack", Thing::File(pack.clone())), ("data/a", file("1"))]);
    overlay.update();
    fs::rename(overlay.path("game/data"), overlay.path("big disk")).unwrap();
    symlink("../big disk", overlay.path("game/data")).unwrap();
    assert_eq!(overlay.line("verify game --dry-run").succeeds()["changed"], json!([]));

    let patched = Thing::File([b"new", &pack[..]].concat());
    overlay.release("2", &[("data/deep/pack", patched), ("data/b", file("2"))]);
    fs::rename(overlay.path("big disk"), overlay.path("unplugged")).unwrap();
    assert!(overlay.line("update /studio/stable game").fails_with(1).contains("missing"));
    fs::rename(overlay.path("unplugged"), overlay.path("big disk")).unwrap();
    let report = overlay.update();
    assert!(downloaded(&report) < MIB / 8, "{report}");
    assert!(overlay.path("game/data").is_symlink());
    assert_eq!(listing(&overlay.path("big disk")), listing(&overlay.path("2/data")));

    // The link is the player's, so it is kept when the release needs its path.
    overlay.release("3", &[("data", file("3"))]);
    assert_eq!(kept(&overlay, &overlay.update()), ["../big disk"]);
    overlay.assert_installed("3");
    assert!(listing(&overlay.path("big disk")).is_empty());
}

#[test]
fn an_install_of_a_retired_release_still_verifies() {
    let overlay = small();
    overlay.release("1", &[("a", Thing::File(noise(1, 50_000)))]);
    overlay.update();
    overlay.release("2", &[("a", file("2"))]);
    overlay.line("retire /studio/1").succeeds();
    overlay.line("verify game --dry-run").succeeds();
    assert_eq!(overlay.line("verify game").succeeds()["release"], "/studio/1");

    rot(&overlay.path("game/a"), 0);
    overlay.line("verify game --dry-run").fails_with(1);
    let error = overlay.line("verify game").fails_with(3);
    assert!(error.contains("a is damaged") && error.contains("retired"), "{error}");
    overlay.update();
    overlay.assert_installed("2");
}

#[test]
fn get_of_a_channel_says_what_to_do_instead() {
    let overlay = small();
    overlay.release("1", &[("a", file("1"))]);
    let error = overlay.line("get /studio/stable -o game").fails_with(3);
    assert!(error.contains("is a channel, which points to /studio/1"), "{error}");
    assert!(
        overlay.line("get /studio/none -o game").fails_with(3).contains("nothing is published")
    );
}

/// The fixture is `.ridgeline/channels` of an install that followed `/studio/beta` and then `CHANNEL`.
#[test]
fn a_stored_list_of_channels_is_still_read() {
    let overlay = small();
    overlay.release("1", &[("a", file("1"))]);
    overlay.update();
    make(&overlay.path("2"), &[("b", file("2"))]);
    overlay.line("publish 2 /studio/2 --channel /studio/beta").succeeds();
    overlay.line("update /studio/beta game").fails_with(1);
    let stored = include_bytes!("../../fixtures/install-channels-0.2.0");
    overlay.record_as_0_3_0();
    fs::write(overlay.path("game/.ridgeline/channels"), stored).unwrap();
    overlay.line("update /studio/beta game").succeeds();
    overlay.assert_installed("2");
}

#[test]
fn a_rate_limit_reaches_an_update_that_is_running() {
    let overlay = small();
    overlay.release("1", &[("pack", Thing::File(noise(1, 12 * MIB)))]);
    let (limit, began) = (RateLimit::default(), std::time::Instant::now());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(Config::of(overlay.config()).unwrap()).unwrap();
        let install = Install::new(client, overlay.path("game"));
        let install = install.with_changing_rate_limit(limit.clone()).with_progress(move |now| {
            if now.step == Step::Downloading && now.done > 0 {
                limit.set(5 * MIB as u64);
            }
        });
        install.update(&CHANNEL.parse().unwrap()).await.unwrap();
    });
    assert!(began.elapsed().as_secs() >= 2);
    overlay.assert_installed("1");
}

#[test]
fn progress_goes_on_from_where_a_pause_left_it() {
    let overlay = small();
    overlay.release("1", &[("pack", Thing::File(noise(1, 24 * MIB)))]);
    for is_preload in [false, true] {
        let game = overlay.path(&format!("game-{is_preload}"));
        // Gives the first report, once `pause_at` bytes are done.
        let download = |pause_at: u64| {
            let (reports, mut heard) = tokio::sync::mpsc::unbounded_channel();
            let client = Client::new(Config::of(overlay.config()).unwrap()).unwrap();
            let (install, limit) = (Install::new(client, &game), RateLimit::default());
            limit.set(8 * MIB as u64);
            let install = install.with_changing_rate_limit(limit).with_progress(move |now| {
                if now.step == Step::Downloading && now.done >= pause_at {
                    let _ = reports.send(now);
                }
            });
            let channel = CHANNEL.parse().unwrap();
            tokio::runtime::Runtime::new().unwrap().block_on(async {
                tokio::select! {
                    report = heard.recv() => report.unwrap(),
                    _ = install.preload(&channel), if is_preload => panic!("it ended"),
                    _ = install.update(&channel), if !is_preload => panic!("it ended"),
                }
            })
        };
        let (paused, resumed) = (download(12 * MIB as u64), download(0));
        assert!(resumed.done >= paused.done && resumed.done < resumed.total, "{resumed:?}");
        assert!(
            resumed.total.abs_diff(paused.total) < paused.total / 100,
            "{paused:?} {resumed:?}"
        );
    }
}

#[test]
fn an_empty_path_is_not_taken_for_the_current_folder() {
    let overlay = small();
    let install = Install::new(Client::new(Config::of(overlay.config()).unwrap()).unwrap(), "");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let error = runtime.block_on(install.preload(&CHANNEL.parse().unwrap())).unwrap_err();
    assert_eq!(error.status(), ridgeline_client::Status::BadArgument, "{error}");
}

#[test]
fn an_update_follows_a_rollback_that_retires_its_release() {
    let overlay = small();
    overlay.release("1", &[("game", file("1"))]);
    overlay.release("2", &[("game", file("2")), ("pack", Thing::File(noise(1, 8 * MIB)))]);
    let (begun, has_begun) = std::sync::mpsc::channel();
    let limit = RateLimit::default();
    limit.set(100_000);
    let client = Client::new(Config::of(overlay.config()).unwrap()).unwrap();
    let install =
        Install::new(client, overlay.path("game")).with_changing_rate_limit(limit.clone());
    let install = install.with_progress(move |now| {
        if now.step == Step::Downloading {
            let _ = begun.send(());
        }
    });
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let update = runtime.spawn(async move { install.update(&CHANNEL.parse().unwrap()).await });
    has_begun.recv().unwrap();
    overlay.line("channel set /studio/stable /studio/1").succeeds();
    overlay.line("retire /studio/2").succeeds();
    eventually("edges have heard", || overlay.get("/studio/2/pack", &["--range", "0-0"]) == Err(3));
    limit.set(0);
    assert_eq!(runtime.block_on(update).unwrap().unwrap().release.as_str(), "/studio/1");
    overlay.assert_installed("1");
}
