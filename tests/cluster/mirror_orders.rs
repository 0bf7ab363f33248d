//! `ridgeline mirror`, and what of it reaches a launcher. No test here fetches from a mirror.

use std::fs;

use ridgeline_client::{Client, Config};
use ridgeline_config::file;
use ridgeline_proof::{Hash, Mirrors};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::common::outages::REPLICAS;
use crate::common::{Outcome, Overlay, eventually};

const CDN: &str = "http://127.0.0.1:1/cdn";
const OTHER: &str = "http://127.0.0.1:2";
const SELL: &str = "publisher set studio --ticket-keys login.pub --require-ticket";

fn start(registries: usize) -> Overlay {
    let overlay = Overlay::start_with(|plan| {
        (plan.registries, plan.cores, plan.edges) = (registries, 1, 1);
    });
    overlay.line("ticket key login.pem --public login.pub").succeeds();
    overlay
}

/// A launcher's client, which stays open.
struct Launcher(Client, Runtime);

impl Launcher {
    fn of(overlay: &Overlay) -> Self {
        Self(Client::new(Config::of(overlay.config()).unwrap()).unwrap(), Runtime::new().unwrap())
    }

    /// Waits until it is given these URLs, each with its share.
    #[track_caller]
    fn awaits(&self, wanted: &[(&str, u8)]) -> Mirrors {
        let mut found = Mirrors::default();
        eventually("the launcher has that list", || {
            let Ok(mirrors) = self.1.block_on(self.0.mirrors()) else { return false };
            found = mirrors;
            found.iter().map(|it| (it.url.as_str(), it.share)).eq(wanted.to_vec())
        });
        found
    }
}

fn mirror(overlay: &Overlay, words: &str) -> Outcome {
    overlay.line(&format!("mirror {words}"))
}

fn prefixes(folders: &[&str]) -> Value {
    folders.iter().map(|folder| format!("{CDN}/.ridgeline/runs{folder}/")).collect()
}

fn submit(overlay: &Overlay, number: u32) -> Outcome {
    overlay.line(&format!(
        "overlay submit --as cluster/nodes/core-0/node.toml cluster/outbox/{number:06}.toml"
    ))
}

#[test]
fn a_running_launcher_follows_the_operators_orders_and_no_publishers() {
    let overlay = start(1);
    let launcher = Launcher::of(&overlay);
    launcher.awaits(&[]);
    let added = mirror(&overlay, &format!("add {CDN} --folder /studio/game/")).succeeds();
    let secret = Some(Hash::of(added["secret"].as_str().unwrap().as_bytes()));
    assert!(launcher.awaits(&[(CDN, 0)]).iter().all(|it| it.secret == secret));

    let again = mirror(&overlay, &format!("add {CDN} --folder /studio --share 30")).succeeds();
    assert_eq!((&again["secret"], &again["purge_at_mirrors"]), (&Value::Null, &json!([])));
    assert!(launcher.awaits(&[(CDN, 30)]).iter().all(|it| it.secret == secret));
    let row = json!({"url": CDN, "folders": ["/studio"], "share": 30, "from": ["127.0.0.1"]});
    assert_eq!(mirror(&overlay, "list").succeeds(), json!({"mirrors": [row], "unpurged": []}));
    assert_eq!(overlay.line("key list").succeeds()["keys"].as_array().unwrap().len(), 1);

    overlay.line("overlay export publisher studio thief").succeeds();
    overlay.publish("/studio/game-1", b"game");
    overlay.line("channel set /studio/stable /studio/game-1").succeeds();
    for (words, code, cause) in [
        (&*format!("add {OTHER} --folder /studio --config thief/ridgeline.toml"), 1, "root key"),
        (&format!("add {OTHER} --folder /studio/a --share 71"), 1, "add up to 101%"),
        (&format!("add {OTHER} --folder /nobody"), 3, "no publisher nobody"),
        (&format!("add {OTHER} --folder studio"), 2, "/publisher/path"),
        (&format!("add {OTHER} --folder /studio --share 101"), 2, "101"),
        (&format!("add {OTHER} --folder /studio/stable"), 2, "points to /studio/game-1"),
        ("add cdn.example --folder /studio", 2, "http://"),
        (&format!("remove {OTHER}"), 3, "no mirror"),
        (&format!("purged {OTHER}"), 3, "no mirror"),
    ] {
        let error = mirror(&overlay, words).fails_with(code);
        assert!(error.contains(cause), "{words}: {error}");
    }

    let removed = mirror(&overlay, &format!("remove {CDN}/")).succeeds();
    assert_eq!(removed["purge_at_mirrors"], prefixes(&["/studio"]));
    launcher.awaits(&[]);
}

#[test]
fn a_folder_is_sold_only_once_its_mirror_is_purged_and_is_then_not_mirrored() {
    let overlay = start(1);
    mirror(&overlay, &format!("add {CDN} --folder /studio/game")).succeeds();
    let is_refused = || {
        // The registry refuses it by itself.
        fs::rename(overlay.path("cluster/mirrors.toml"), overlay.path("book")).unwrap();
        let error = overlay.line(&format!("{SELL} /studio/game/dlc")).fails_with(1);
        fs::rename(overlay.path("book"), overlay.path("cluster/mirrors.toml")).unwrap();
        error.contains("mirror purged")
    };
    assert!(is_refused());
    mirror(&overlay, &format!("purged {CDN}")).succeeds();
    assert!(is_refused());
    overlay.line(&format!("{SELL} /studio/games")).succeeds();
    mirror(&overlay, &format!("remove {CDN}")).succeeds();
    assert!(is_refused());
    let unpurged = json!([{"url": CDN, "folders": ["/studio/game"]}]);
    assert_eq!(mirror(&overlay, "list").succeeds()["unpurged"], unpurged);
    mirror(&overlay, &format!("purged {CDN}")).succeeds();
    overlay.line(&format!("{SELL} /studio/game/dlc")).succeeds();

    let error = mirror(&overlay, &format!("add {CDN} --folder /studio/game/dlc/1")).fails_with(1);
    assert!(error.contains("needs a ticket"), "{error}");
    mirror(&overlay, &format!("add {CDN} --folder /studio")).succeeds();
    overlay.line("publisher set studio --quota-names 99").succeeds();
}

#[test]
fn a_purge_and_a_revocation_say_what_to_purge_at_the_mirror() {
    let overlay = start(1);
    ["/studio/a/1", "/studio/c"].iter().for_each(|name| overlay.publish(name, b"bytes"));
    mirror(&overlay, &format!("add {CDN} --folder /studio/a")).succeeds();
    let changed = mirror(&overlay, &format!("add {CDN} --folder /studio/b")).succeeds();
    assert_eq!(changed["purge_at_mirrors"], prefixes(&["/studio/a"]));
    let limited = overlay.line("key add studio --folder /studio/b/x").succeeds()["key_id"].take();
    let own = overlay.key;
    overlay.line(&format!("overlay export publisher studio home --key {own}")).succeeds();
    for (words, folders) in [
        ("retire /studio/a/1 --now", &["/studio/a/1"][..]),
        ("retire /studio/c --now", &[]),
        (&format!("key revoke {}", limited.as_str().unwrap()), &["/studio/b/x"]),
        (&format!("key revoke {own} --config home/ridgeline.toml"), &["/studio/a", "/studio/b"]),
    ] {
        assert_eq!(
            overlay.line(words).succeeds()["purge_at_mirrors"],
            prefixes(folders),
            "{words}"
        );
    }
}

#[test]
fn orders_that_were_signed_offline_outlast_a_replay_and_none_comes_back() {
    let mut overlay = start(3);
    let launcher = Launcher::of(&overlay);
    overlay.take_the_root_key_offline();
    mirror(&overlay, &format!("add {CDN} --folder /studio/a")).succeeds();
    mirror(&overlay, &format!("add {OTHER} --folder /studio/b --share 5")).succeeds();
    overlay.submit_all().succeeds();
    launcher.awaits(&[(CDN, 0), (OTHER, 5)]);
    overlay.line("registry backup backup").succeeds();
    mirror(&overlay, &format!("remove {CDN}")).succeeds();
    mirror(&overlay, &format!("purged {CDN}")).succeeds();
    assert!(submit(&overlay, 4).fails_with(1).contains("does not follow"));
    overlay.submit_all().succeeds();

    // Origins alone vouch for the list.
    REPLICAS.iter().for_each(|id| overlay.wipe(id));
    Launcher::of(&overlay).awaits(&[(OTHER, 5)]);
    let restore = "registry restore backup cluster/nodes/registry-0/node.toml";
    assert_eq!(overlay.line(restore).succeeds()["state"]["verdict"], "whole");
    REPLICAS.iter().for_each(|id| overlay.restart(id).unwrap());
    REPLICAS.iter().for_each(|id| overlay.wait_until_healthy(id).unwrap());
    assert!(submit(&overlay, 1).fails_with(1).contains("does not follow"));
    mirror(&overlay, &format!("add {OTHER} --folder /studio/b --share 6")).succeeds();
    overlay.submit_all().succeeds();
    launcher.awaits(&[(OTHER, 6)]);
}

#[test]
fn a_rewind_brings_no_removed_mirror_back_and_lets_nothing_that_one_carried_be_sold() {
    let mut overlay = start(1);
    let settings = fs::read(overlay.config_path()).unwrap();
    overlay.take_the_root_key_offline();
    mirror(&overlay, &format!("add {CDN} --folder /studio/a")).succeeds();
    overlay.submit_all().succeeds();
    overlay.line("registry backup backup").succeeds();
    mirror(&overlay, &format!("add {OTHER} --folder /studio/b")).succeeds();
    mirror(&overlay, &format!("add {OTHER} --folder /studio/c")).succeeds();
    mirror(&overlay, &format!("remove {OTHER}")).succeeds();
    mirror(&overlay, &format!("remove {CDN}")).succeeds();
    overlay.submit_all().succeeds();
    assert_eq!(file::list(&overlay.path("cluster/outbox")).unwrap().len(), 5);
    fs::write(overlay.config_path(), settings).unwrap();

    overlay.wipe("registry-0");
    let rewind = "registry restore backup cluster/nodes/registry-0/node.toml --rewind";
    assert_eq!(overlay.line(rewind).succeeds()["state"]["mirrors_taken_off"], json!([CDN]));
    overlay.revive("registry-0");
    for addition in [1, 2] {
        let outcome = submit(&overlay, addition);
        assert!(outcome.code == 0 && outcome.stderr.contains("is off"), "{}", outcome.stderr);
    }
    overlay.line("registry resume").succeeds();
    assert_eq!(mirror(&overlay, "list").succeeds()["mirrors"], json!([]));

    // The registry knows by itself: of one from the backup, one from the outbox, and one from the folder's book.
    fs::remove_file(overlay.path("cluster/mirrors.toml")).unwrap();
    for folder in ["/studio/a", "/studio/b", "/studio/c"] {
        assert!(overlay.line(&format!("{SELL} {folder}")).fails_with(1).contains("mirror purged"));
    }
    mirror(&overlay, &format!("purged {OTHER}")).succeeds();
    overlay.line(&format!("{SELL} /studio/c")).succeeds();

    mirror(&overlay, &format!("add {CDN} --folder /studio/a --share 1")).succeeds();
    Launcher::of(&overlay).awaits(&[(CDN, 1)]);
}
