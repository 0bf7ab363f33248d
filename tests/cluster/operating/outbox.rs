//! Submitting a whole outbox, of which most has been delivered before.

use std::fs;

use ridgeline_client::{Client, Config};
use ridgeline_config::file;

use super::start;
use crate::common::{Outcome, Overlay, eventually, text};

impl Overlay {
    pub fn submit_all(&self) -> Outcome {
        self.submit_all_with(&[])
    }

    fn submit_all_with(&self, options: &[&str]) -> Outcome {
        let files = file::list(&self.path("cluster/outbox")).unwrap();
        let mut words = vec!["overlay", "submit", "--as", "cluster/nodes/core-0/node.toml"];
        words.extend(files.iter().map(|path| text(path)));
        self.ridgeline(&[&words, options].concat())
    }
}

#[test]
fn dead_witnesses_are_expelled_behind_a_revocation_that_waits_for_them() {
    let mut overlay = start([3, 7, 1, 1]);
    let seating = overlay.config().seating().unwrap().unwrap();
    let gone = Vec::from_iter(seating.origins.iter().skip(1).map(|it| it.seat.id.as_str()));
    gone.iter().for_each(|id| overlay.kill(id).unwrap());
    overlay.take_the_root_key_offline();
    overlay.revoke_key();
    for id in &gone {
        overlay.line(&format!("overlay expel {id} --force")).succeeds();
    }
    overlay.line(&format!("overlay stopped {}", gone.join(" "))).succeeds();
    overlay.submit_all_with(&["--force"]).fails_with(5);
    overlay.submit_all_with(&["--force"]).succeeds();
}

#[test]
fn a_revocation_is_delivered_behind_a_file_whose_replicas_are_gone() {
    let mut overlay = start([1, 1, 1, 1]);
    overlay.publish("/studio/a", b"a");
    let (present, gone) = (overlay.config().registries[0], overlay.claim_ports().unwrap() + 1);
    overlay.take_the_root_key_offline();
    overlay.line("key add studio").succeeds();
    let oldest = overlay.path("cluster/outbox/000001.toml");
    let parcel = fs::read_to_string(&oldest).unwrap();
    assert!(parcel.contains(&present.to_string()));
    fs::write(oldest, parcel.replace(&present.to_string(), &format!("127.0.0.1:{gone}"))).unwrap();

    overlay.revoke_key();
    assert_eq!(overlay.submit_all().succeeds()["changes"], 2);
    eventually("the key is refused", || overlay.curl("edge-0", "/studio/a", &[]).0 == 410);
}

#[test]
fn a_change_that_cannot_wait_in_the_outbox_is_refused() {
    let overlay = start([1, 1, 1, 1]);
    fs::write(overlay.path("file"), "file").unwrap();
    overlay.line("publish file /studio/1 --channel /studio/stable").succeeds();
    overlay.line("publish file /studio/folder/2").succeeds();
    overlay.line("publish file /studio/3").succeeds();
    overlay.line("retire /studio/3").succeeds();
    overlay.take_the_root_key_offline();
    let state = || ["channel list", "ls /studio"].map(|words| overlay.line(words).succeeds());
    let before = state();
    for change in [
        "channel set /studio/stable /studio/folder/2",
        "channel delete /studio/stable",
        "publish file /studio/4 --channel /studio/stable",
        "retire /studio/folder/2",
        "retire /studio/folder/2 --now",
        "retire /studio/3 --undo",
        "expire /studio/folder --after 1d",
    ] {
        let refusal = overlay.line(change).fails_with(1);
        assert!(refusal.contains("have an `outbox`"), "{change}: {refusal}");
    }
    overlay.line("publish file /studio/4 --dry-run").succeeds();
    assert_eq!(state(), before);
}

#[test]
fn changes_that_later_ones_replaced_can_be_submitted_again() {
    let overlay = start([1, 1, 1, 2]);
    overlay.take_the_root_key_offline();
    let key = overlay.line("key add studio").succeeds()["key_id"].take();
    let revoke = format!("key revoke {}", key.as_str().unwrap());
    for change in ["overlay drain edge-0", "overlay resume edge-0", &revoke] {
        overlay.line(change).succeeds();
    }
    overlay.submit_all().succeeds();
    overlay.submit_all().succeeds();

    // Without the file that replaced it, it cannot be told from a change that never took effect.
    fs::remove_file(overlay.path("cluster/outbox/000003.toml")).unwrap();
    assert!(overlay.submit_all().fails_with(1).contains("higher serial"));
}

#[test]
fn a_change_is_not_passed_over_for_an_earlier_file_with_a_higher_serial() {
    let overlay = start([1, 1, 1, 1]);
    overlay.take_the_root_key_offline();
    for names in [1, 2] {
        overlay
            .line(&format!("publisher set studio --quota-bytes 1GB --quota-names {names}"))
            .succeeds();
    }
    let file = |number| overlay.path(&format!("cluster/outbox/00000{number}.toml"));
    fs::rename(file(1), file(3)).unwrap();
    assert!(overlay.submit_all().fails_with(1).contains("000003.toml"));
}

#[test]
fn an_offline_folder_from_a_backup_expels_a_node_that_has_changed_since() {
    let overlay = start([1, 1, 2, 1]);
    let record = overlay.path("cluster/members/core-0.toml");
    let backup = fs::read(&record).unwrap();
    overlay.line("overlay drain core-0").succeeds();
    overlay.line("overlay resume core-0").succeeds();
    fs::write(record, backup).unwrap();
    overlay.take_the_root_key_offline();
    overlay.line("overlay expel core-0 --force").succeeds();
    overlay.submit_all().succeeds();
    let is_leased = || overlay.metrics("core-0").unwrap().sum("follower_leased") > 0.0;
    eventually("its lease lapses", || !is_leased());
}

#[test]
fn an_offline_folder_from_a_backup_readmits_no_expelled_node() {
    let overlay = start([1, 1, 1, 2]);
    let record = overlay.path("cluster/members/edge-0.toml");
    let backup = fs::read(&record).unwrap();
    overlay.line("overlay expel edge-0 --force").succeeds();
    fs::write(record, backup).unwrap();
    overlay.take_the_root_key_offline();
    overlay.line("overlay drain edge-0").succeeds();
    overlay.line("overlay resume edge-0").succeeds();
    assert!(overlay.submit_all().fails_with(1).contains("Committed 0 changes"));
}

#[test]
fn no_origin_is_admitted_by_an_old_file_if_a_later_one_expels_it() {
    let mut overlay = start([1, 1, 1, 1]);
    overlay.take_the_root_key_offline();
    let place = format!("--host 127.0.0.1 --port {}", overlay.claim_ports().unwrap());
    overlay.line(&format!("overlay add stolen --role origin --region region-0 {place}")).succeeds();
    overlay.line("overlay expel stolen --force").succeeds();
    // So no origin could show that it is whole.
    overlay.kill("origin-0").unwrap();
    assert_eq!(overlay.submit_all().succeeds()["changes"], 1);
}

#[test]
fn an_origin_whose_expulsion_is_held_back_still_loses_its_replaced_key() {
    let overlay = start([1, 1, 1, 1]);
    let client = Client::new(Config::of(overlay.config()).unwrap()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let origin = || {
        let members = runtime.block_on(client.members()).unwrap();
        members.into_iter().find(|it| it.id.as_str() == "origin-0").unwrap()
    };
    let before = origin();
    overlay.take_the_root_key_offline();
    overlay.line("overlay rotate origin-0 --force").succeeds();
    overlay.line("overlay expel origin-0 --force").succeeds();
    overlay.submit_all().fails_with(5);
    let after = origin();
    assert!(!after.is_expelled() && after.key != before.key, "{after:?}");
}

#[test]
fn the_stored_number_of_the_last_file_is_read_and_written_as_it_was() {
    let overlay = start([1, 1, 1, 1]);
    overlay.take_the_root_key_offline();
    let last = overlay.path("cluster/outbox.last");
    fs::write(&last, "000041\n").unwrap();
    overlay.line("key add studio").succeeds();
    assert!(overlay.path("cluster/outbox/000042.toml").exists());
    assert_eq!(fs::read_to_string(last).unwrap(), "000042\n");
}
