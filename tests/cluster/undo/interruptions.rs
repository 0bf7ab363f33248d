//! Commands that are cut short, or overtaken, between their steps.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::sync::{Arc, Mutex};

use ridgeline_control::Identity;
use ridgeline_proof::limits::SEGMENT_BYTES;
use ridgeline_proof::testing::{label, name};
use ridgeline_proof::{Kind, UploadId};
use ridgeline_publisher::{Form, Item, Publisher, Statement};
use ridgeline_registry_client::limits::NAMES_MAX;
use ridgeline_registry_client::{Known, Life, Log, RegistryClient, Span};
use rustix::process::{Pid, Signal, kill_process};

use super::start;
use crate::common::{Outcome, Overlay, eventually, noise};

pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Runtime::new().unwrap().block_on(future)
}

impl Overlay {
    pub async fn studio(&self) -> Publisher {
        Publisher::connect(self.config(), &label("studio")).await.unwrap()
    }

    /// Runs a command that uploads, and calls `meanwhile` before it can commit.
    fn overtake(&mut self, words: &str, meanwhile: impl FnOnce(&Self)) -> Outcome {
        let uploaded = |it: &Self| it.metrics("origin-0").unwrap().get("origin_bytes_uploaded");
        let is_whole = |it: ridgeline_watch::Metrics| {
            it.sum("under_replicated_trees") + it.sum("origin_entries_behind") == 0.0
        };
        eventually("origin-0 is whole", || self.metrics("origin-0").is_ok_and(is_whole));
        ["origin-1", "origin-2"].iter().for_each(|id| self.kill(id).unwrap());
        let (before, mut command) = (uploaded(self), self.command());
        command.current_dir(self.path("")).args(words.split(' '));
        let slow = std::thread::spawn(move || Outcome::of(&mut command));
        eventually("the upload has begun", || uploaded(self) > before);
        meanwhile(self);
        ["origin-1", "origin-2"].iter().for_each(|id| self.restart(id).unwrap());
        slow.join().unwrap()
    }
}

fn manifest() -> Item {
    Item::bytes(name("/studio/1"), "manifest").of_kind(Kind::Release)
}

/// An overlay with a release too large for one change, under a revoked key, and with a new key.
fn with_large_revoked_release() -> Overlay {
    let overlay = start();
    fs::create_dir(overlay.path("many")).unwrap();
    (0..=NAMES_MAX).for_each(|at| fs::write(overlay.path(&format!("many/{at:05}")), "x").unwrap());
    // The first commit then ends in the middle of a tree, which shows that the second belongs with it.
    fs::write(overlay.path("many/00000"), noise(0, SEGMENT_BYTES + 1)).unwrap();
    overlay.line("publish many /studio/1").succeeds();
    overlay.revoke_key();
    overlay.add_key("");
    overlay
}

/// Checks that when that release was last under the revoked key, its last file no longer was.
async fn assert_release_changed_last(overlay: &Overlay) {
    let publisher = overlay.studio().await;
    let is_unchanged = async |size, text: &str| {
        let (span, mut key) = (Span::One(name(text)), None);
        let note = |it: Known| key = Some(it.binding.key);
        publisher.registry().survey_between(0..size, span, note).await.unwrap();
        key == Some(overlay.key)
    };
    let (mut before, mut after) = (NAMES_MAX as u64 + 100, 1 << 20);
    while !is_unchanged(before, "/studio/1").await {
        before -= 1;
    }
    assert!(!is_unchanged(after, "/studio/1").await);
    while before + 1 < after {
        let middle = (before + after) / 2;
        *if is_unchanged(middle, "/studio/1").await { &mut before } else { &mut after } = middle;
    }
    assert!(!is_unchanged(before, &format!("/studio/1/{NAMES_MAX:05}")).await);
}

#[test]
fn a_release_is_signed_again_only_after_its_last_file() {
    let overlay = with_large_revoked_release();
    overlay.line("key resign").succeeds();
    block_on(assert_release_changed_last(&overlay));
}

#[test]
fn a_large_release_is_freed_only_after_its_last_file() {
    let overlay = with_large_revoked_release();
    overlay.line("retire /studio/1 --now --free --recursive").succeeds();
    block_on(assert_release_changed_last(&overlay));
}

#[test]
fn a_large_release_is_deleted_only_after_its_last_file() {
    let overlay = with_large_revoked_release();
    overlay.line("retire /studio/1 --now --recursive").succeeds();
    block_on(async {
        let publisher = overlay.studio().await;
        let is_gone_before = async |size, text: &str| {
            let (span, mut is_gone) = (Span::One(name(text)), false);
            let note = |it: Known| is_gone = it.life == Life::Gone;
            publisher.registry().survey_between(0..size, span, note).await.unwrap();
            is_gone
        };
        let amid = NAMES_MAX as u64 * 3 / 2;
        assert!(is_gone_before(amid, "/studio/1/00000").await);
        assert!(!is_gone_before(amid, "/studio/1").await);
        assert!(is_gone_before(u64::MAX, "/studio/1").await);
    });
}

#[test]
fn a_release_is_not_bound_while_one_of_its_files_is_retired() {
    let overlay = start();
    overlay.publish("/studio/1/a", b"a");
    let retire = Arc::new(Mutex::new(Some(overlay.command())));
    let retire_once = move |progress: ridgeline_publisher::Progress| {
        if progress.stage == ridgeline_publisher::Stage::Uploading
            && let Some(mut command) = retire.lock().unwrap().take()
        {
            Outcome::of(command.args(["retire", "/studio/1/a"])).succeeds();
        }
    };
    block_on(async {
        let publisher = overlay.studio().await.with_progress(retire_once);
        publisher.publish(vec![Item::bytes(name("/studio/1/a"), "a"), manifest()]).await.unwrap();
        let (registry, mut entries) = (publisher.registry(), Vec::new());
        let file = Span::One(name("/studio/1/a"));
        registry.log(Log::Retires, file, 0, |at, _| entries.push(at)).await.unwrap();
        let bound = registry.known(&name("/studio/1")).await.unwrap().unwrap().first;
        assert!(matches!(entries[..], [_, revived] if revived < bound), "{entries:?} {bound}");
    });
}

#[test]
fn a_retire_that_took_only_the_manifest_is_finished_by_a_rerun() {
    let overlay = start();
    overlay.build("one");
    for (release, now) in [("/studio/1", ""), ("/studio/2", " --now")] {
        overlay.line(&format!("publish one {release}")).succeeds();
        let (config, names) = (overlay.config(), [name(release)]);
        block_on(async {
            let identity = Identity::operator(config.root_key().unwrap());
            let operator = RegistryClient::new(identity, config.registries().unwrap().to_vec());
            match now {
                "" => operator.retire(&names).await.unwrap(),
                _ => operator.purge(&names).await.unwrap(),
            }
        });
        overlay.line(&format!("retire {release}{now}")).succeeds();
        assert_eq!(overlay.names("--all"), [""; 0]);
    }
}

#[test]
fn the_rerun_of_a_publish_that_bound_only_a_file_leaves_a_rollback_alone() {
    let overlay = start();
    ["one", "two"].into_iter().for_each(|build| overlay.build(build));
    overlay.publish("/studio/4/notes", b"no file of the build");
    overlay.line("publish one /studio/1 --channel /studio/stable").succeeds();
    overlay.line("publish one /studio/2 --channel /studio/stable").succeeds();
    block_on(async {
        let statement = Statement::new(name("/studio/3"), Form::Release);
        let first_commit = vec![Item::path(name("/studio/3/game"), overlay.path("two/game"))];
        overlay.studio().await.with_statement(statement).publish(first_commit).await.unwrap();
    });
    overlay.line("channel set /studio/stable /studio/1").succeeds();
    let refused = overlay.line("publish two /studio/3 --channel /studio/stable").fails_with(1);
    assert!(refused.contains("moved it to /studio/1"), "{refused}");
    overlay.line("publish two /studio/4 --channel /studio/stable").succeeds();
}

/// Runs a publish of `source` again, after it failed before any commit and its channel was rolled back.
fn rerun_after_rollback(source: &str) -> Outcome {
    let mut overlay = start();
    overlay.build("one");
    let publish =
        |number| format!("publish {source} /studio/{number} --channel /studio/stable --no-delta");
    (1..=2).for_each(|number| _ = overlay.line(&publish(number)).succeeds());
    ["origin-1", "origin-2"].iter().for_each(|id| overlay.kill(id).unwrap());
    // On a busy machine it may give up on the registry first, before it has begun.
    eventually("it fails for lack of origins", || {
        let failed = overlay.line(&format!("{} --timeout 2", publish(3))).fails_with(5);
        failed.contains("origins are needed")
    });
    overlay.line("channel set /studio/stable /studio/1 --no-estimate").succeeds();
    overlay.revive("origin-1");
    overlay.line(&publish(3))
}

#[test]
fn the_rerun_of_a_publish_that_bound_nothing_leaves_a_rollback_alone() {
    assert!(rerun_after_rollback("one").fails_with(1).contains("moved it to /studio/1"));
}

#[test]
fn the_rerun_of_a_small_files_publish_that_bound_nothing_leaves_a_rollback_alone() {
    assert!(rerun_after_rollback("one/game").fails_with(1).contains("moved it to /studio/1"));
}

/// A publish ends in its checks, and the channel is rolled back. Its rerun must leave that alone.
fn refuses_the_rerun_of_a_refused_publish(meanwhile: impl FnOnce(&Overlay)) {
    let overlay = start();
    overlay.build("one");
    let publish = |number| format!("publish one /studio/{number} --channel /studio/stable");
    (1..=2).for_each(|number| _ = overlay.line(&publish(number)).succeeds());
    overlay.line(&format!("{} --exclude *", publish(3))).fails_with(1);
    overlay.line("channel set /studio/stable /studio/1 --no-estimate").succeeds();
    meanwhile(&overlay);
    assert!(overlay.line(&publish(3)).fails_with(1).contains("moved it to /studio/1"));
}

#[test]
fn the_rerun_of_a_publish_that_ended_in_its_checks_leaves_a_rollback_alone() {
    refuses_the_rerun_of_a_refused_publish(|_| {});
}

#[test]
fn a_rerun_under_a_new_key_leaves_a_rollback_alone() {
    refuses_the_rerun_of_a_refused_publish(|overlay| {
        overlay.add_key("");
        overlay.line("key resign --all").succeeds();
        overlay.revoke_key();
    });
}

#[test]
fn an_undo_that_a_retire_overtook_brings_every_file_back_when_it_is_tried_again() {
    let overlay = start();
    overlay.build("one");
    overlay.line("publish one /studio/1").succeeds();
    let (all, release) = (overlay.names("--all"), [name("/studio/1")]);
    block_on(async {
        let publisher = overlay.studio().await;
        let everything = Vec::from_iter(all.iter().map(|it| name(it)));
        publisher.registry().retire(&everything).await.unwrap();
        publisher.registry().restore(&release).await.unwrap();
        publisher.registry().retire(&release).await.unwrap();
    });
    assert_eq!(overlay.line("retire /studio/1 --undo").succeeds()["other_names"], 0);
    assert_eq!(overlay.names("--all"), all);
}

#[test]
fn a_publish_logs_its_start_once_and_sends_that_to_no_relay() {
    let overlay = start();
    overlay.build("one");
    for _ in 0..2 {
        overlay.line("publish one /studio/1 --channel /studio/now --exclude *").fails_with(1);
    }
    block_on(async {
        let publisher = overlay.studio().await;
        assert_eq!(publisher.registry().earlier_runs(&name("/studio/1")).await.unwrap().len(), 1);
        let all = Span::Prefix("/studio/".to_owned());
        publisher
            .registry()
            .log(Log::Channels, all, 0, |_, entry| panic!("{entry:?}"))
            .await
            .unwrap();
    });
}

#[test]
fn a_publish_into_a_folder_that_a_dead_one_has_claimed_may_be_tried_again() {
    let overlay = start();
    overlay.build("one");
    block_on(async {
        let publisher = overlay.studio().await;
        let items = vec![Item::bytes(name("/studio/1/game"), "one"), manifest()];
        let bindings = publisher.dry_run(items).await.unwrap().bindings;
        publisher.registry().claim(UploadId([1; 16]), &bindings).await.unwrap();
    });
    assert!(overlay.line("publish one /studio/1").fails_with(5).contains("try again"));
}

#[test]
fn a_delta_does_not_outlive_a_release_that_is_deleted_while_it_is_made() {
    let mut overlay = start();
    for number in [1, 2] {
        overlay.build(&format!("v{number}"));
        let pack = [noise(0, 200_000), noise(number, 100)].concat();
        fs::write(overlay.path(&format!("v{number}/pack")), pack).unwrap();
        overlay.line(&format!("publish v{number} /studio/{number}")).succeeds();
    }
    overlay.line("channel set /studio/stable /studio/1").succeeds();
    // Only origin-0 will be left to read from.
    eventually("it has both", || overlay.metrics("origin-0").unwrap().sum("origin_trees") == 2.0);
    let delete = |it: &Overlay| _ = it.line("retire /studio/2 --now").succeeds();
    overlay.overtake("channel set /studio/stable /studio/2 --delta", delete).fails_with(3);
    let left = [overlay.names("--all"), overlay.names("--all --held")].concat();
    assert!(left.iter().all(|name| !name.starts_with("/studio/2")), "{left:?}");
}

#[test]
fn a_retire_takes_a_delta_that_came_after_it_began() {
    const ORIGINS: [&str; 3] = ["origin-0", "origin-1", "origin-2"];
    let overlay = start();
    // With a name in doubt, it lists the release's members and then waits for the manifest.
    overlay.publish("/studio/1/notes", b"notes");
    let manifest = Item::bytes(name("/studio/1"), "manifest").of_kind(Kind::Release);
    block_on(async { overlay.studio().await.publish(vec![manifest]).await.unwrap() });
    let listings = || {
        let metrics = overlay.metrics("registry-0").unwrap();
        metrics.sum_where("registry_requests", "kind", "members")
    };
    let before = listings();
    ORIGINS.iter().for_each(|id| overlay.pause(id).unwrap());
    let mut command = overlay.command();
    command.args(["retire", "/studio/1"]).stdout(Stdio::null()).stderr(Stdio::null());
    let mut retire = command.spawn().unwrap();
    eventually("it has listed the names", || listings() > before);
    kill_process(Pid::from_child(&retire), Signal::STOP).unwrap();
    ORIGINS.iter().for_each(|id| overlay.resume(id).unwrap());
    let delta = Item::bytes(name("/studio/1/.ridgeline/late"), "delta");
    let published = block_on(async { overlay.studio().await.publish(vec![delta]).await });
    kill_process(Pid::from_child(&retire), Signal::CONT).unwrap();
    assert!(retire.wait().unwrap().success());
    published.unwrap();
    assert_eq!(overlay.names("--all"), ["/studio/1/notes"]);
}

#[test]
fn freeing_a_release_takes_a_delta_that_came_after_it_began() {
    let overlay = start();
    overlay.build("one");
    overlay.line("publish one /studio/1").succeeds();
    overlay.revoke_key();
    overlay.add_key("");
    // It makes its plan, and then says that it waits for relays to drop the old content.
    let mut command = overlay.command();
    command.args(["retire", "/studio/1", "--now", "--free"]).stderr(Stdio::piped());
    let mut retire = command.stdout(Stdio::null()).spawn().unwrap();
    let mut log = BufReader::new(retire.stderr.take().unwrap()).lines().map_while(Result::ok);
    assert!(log.any(|line| line.contains("waiting")));
    kill_process(Pid::from_child(&retire), Signal::STOP).unwrap();
    let delta = Item::bytes(name("/studio/1/.ridgeline/late"), "delta");
    let published = block_on(async { overlay.studio().await.publish(vec![delta]).await });
    kill_process(Pid::from_child(&retire), Signal::CONT).unwrap();
    assert!(retire.wait().unwrap().success() && published.is_ok(), "{published:?}");
    assert_eq!([overlay.names("--all"), overlay.names("--all --held")].concat(), [""; 0]);
}

#[test]
fn a_secret_file_that_grows_during_its_publish_is_not_bound() {
    let mut overlay = start();
    overlay.line("secret new secret").succeeds();
    fs::write(overlay.path("file"), noise(1, 100_000)).unwrap();
    let grow = |it: &Overlay| fs::write(it.path("file"), noise(1, 200_000)).unwrap();
    let outcome = overlay.overtake("publish file /studio/file --secret secret --timeout 100", grow);
    assert!(outcome.fails_with(1).contains("changed while"));
    assert_eq!(overlay.names("--all"), [""; 0]);
}

#[test]
fn an_undo_that_only_has_to_sign_a_release_does_not_revive_it_without_its_files() {
    let overlay = start();
    overlay.build("one");
    overlay.line("publish one /studio/1").succeeds();
    overlay.revoke_key();
    overlay.add_key("");
    // As after a `key resign` that was cut short.
    for file in ["game", "data/level"] {
        overlay.line(&format!("retire /studio/1/{file} --undo")).succeeds();
    }
    let origins = ["origin-0", "origin-1", "origin-2"];
    origins.iter().for_each(|id| overlay.pause(id).unwrap());
    std::thread::scope(|scope| {
        scope.spawn(|| overlay.line("retire /studio/1 --undo"));
        std::thread::sleep(std::time::Duration::from_secs(1));
        let retired = overlay.line("retire /studio/1 --recursive");
        origins.iter().for_each(|id| overlay.resume(id).unwrap());
        retired.succeeds();
    });
    let live = overlay.names("--all");
    let has = |name: &str| live.iter().any(|it| it == name);
    assert!(!has("/studio/1") || has("/studio/1/game"), "{live:?}");
}
