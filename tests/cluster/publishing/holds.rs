//! Origins keep retired content for the whole hold, as carefully as live content.

use std::fs;
use std::time::{Duration, Instant};

use ridgeline_overlay::local::Tweak;

use super::{ORIGINS, hold_for, start};
use crate::common::{eventually, noise};

const WEEK: u64 = 7 * 24 * 60 * 60;

#[test]
fn held_bytes_are_scrubbed_and_repaired_and_outlive_every_disk() {
    let scrub = "origin = { scrub_interval_seconds = 1, scrub_mib_per_second = 100 }";
    let mut overlay = start(&[hold_for(WEEK), Tweak::settings("origin-1", scrub)]);
    let bytes = noise(1, 1 << 20);
    overlay.publish("/studio/a", &bytes);
    overlay.settle(&ORIGINS, 1);
    overlay.line("retire /studio/a").succeeds();
    eventually("it is held", || overlay.metric("origin-1", "origin_held_bytes") == 1 << 20);
    overlay.rot("origin-1", 500_000);
    eventually("it is mended", || overlay.metric("origin-1", "origin_trees_repaired") == 1);
    for id in ORIGINS {
        overlay.replace_disk(id, None);
        overlay.settle(&[id], 1);
    }
    overlay.line("retire /studio/a --undo").succeeds();
    overlay.assert_serves_alone("/studio/a", &bytes);
}

#[test]
fn a_hold_ends_on_running_time_which_adds_up_across_restarts() {
    let (mut overlay, hold) = (start(&[hold_for(6)]), Duration::from_secs(6));
    overlay.publish("/studio/a", b"a");
    overlay.settle(&ORIGINS, 1);
    ORIGINS[1..].iter().for_each(|id| overlay.kill(id).unwrap());
    let (mut started, mut ran) = (Instant::now(), Duration::ZERO);
    overlay.line("retire /studio/a").succeeds();
    // No run is as long as the hold, and the time between runs must not count.
    eventually("the hold ends", || {
        if started.elapsed() > hold / 2 {
            overlay.kill("origin-0").unwrap();
            ran += started.elapsed();
            std::thread::sleep(hold / 2);
            started = Instant::now();
            overlay.revive("origin-0");
        }
        overlay.listed("held_names") == 0
    });
    assert!(ran + started.elapsed() >= hold, "it ended after {ran:?} and one more run");
    overlay.settle(&["origin-0"], 0);
}

#[test]
fn a_full_allowance_refuses_publishes_and_drops_nothing() {
    let overlay = start(&[hold_for(WEEK)]);
    overlay.line("publisher set studio --quota-bytes 1000").succeeds();
    for seed in [1, 2] {
        overlay.publish(&format!("/studio/{seed}"), &noise(seed, 600));
        overlay.line(&format!("retire /studio/{seed}")).succeeds();
    }
    assert_eq!((overlay.listed("bytes"), overlay.listed("held_bytes")), (0, 1200));
    fs::write(overlay.path("next"), "next").unwrap();
    for line in ["publish next /studio/next --dry-run", "publish next /studio/next"] {
        let error = overlay.line(line).fails_with(1);
        assert!(error.contains("still held takes 1200 bytes"), "{error}");
    }
    overlay.line("retire /studio/1 --now").succeeds();
    overlay.line("publish next /studio/next").succeeds();
    overlay.line("retire /studio/2 --undo").succeeds();
    assert_eq!(overlay.get("/studio/2", &[]).unwrap(), noise(2, 600));
}

#[test]
fn a_retire_that_races_a_repair_leaves_no_tree_behind() {
    let mut overlay = start(&[]);
    overlay.publish("/studio/a", b"a");
    overlay.settle(&ORIGINS, 1);
    // The repair begins, and waits for its peers until the retire has been indexed.
    ORIGINS[1..].iter().for_each(|id| overlay.pause(id).unwrap());
    overlay.replace_disk("origin-0", None);
    assert_eq!(overlay.metric("origin-0", "under_replicated_trees"), 1);
    eventually("it dials a peer", || {
        overlay.is_dialled("origin-1") || overlay.is_dialled("origin-2")
    });
    // The command asks the origins afterwards, and would wait for longer than the repair.
    std::thread::scope(|scope| {
        scope.spawn(|| overlay.line("retire /studio/a --now").succeeds());
        overlay.settle(&["origin-0"], 0);
        ORIGINS[1..].iter().for_each(|id| overlay.resume(id).unwrap());
    });
    eventually("the repair ends", || overlay.metric("origin-0", "origin_trees_repaired") == 1);
    eventually("nothing is left", || overlay.packs("origin-0").is_empty());
}

impl super::Overlay {
    /// Whether `origin-0` has a connection to this origin's control port. Replicas call there too.
    fn is_dialled(&self, id: &str) -> bool {
        let members = self.config().members().unwrap();
        let port = members.iter().find(|it| it.id.as_str() == id).unwrap().addresses.control.port();
        let open =
            fs::read_dir(format!("/proc/{}/fd", self.node("origin-0").unwrap().pid)).unwrap();
        let open = Vec::from_iter(open.flatten().filter_map(|it| fs::read_link(it.path()).ok()));
        fs::read_to_string("/proc/net/tcp").unwrap().lines().any(|line| {
            let fields: Vec<_> = line.split_whitespace().collect();
            fields[2].ends_with(&format!(":{port:04X}"))
                && open.contains(&format!("socket:[{}]", fields[9]).into())
        })
    }
}

/// The only seat certifies whatever its thief likes.
#[test]
fn a_purge_that_the_operator_did_not_order_deletes_nothing_before_the_hold_is_over() {
    use ridgeline_registry::thief::{Lie, Thief};

    let hold = Duration::from_secs(25);
    let mut overlay = start(&[hold_for(hold.as_secs())]);
    overlay.publish("/studio/a", b"a");
    overlay.settle(&ORIGINS, 1);
    overlay.kill("registry-0").unwrap();
    let identity = crate::stolen_replicas::identity(&overlay, "registry-0");
    let thief = Thief::open(identity, &overlay.node("registry-0").unwrap().data_dir).unwrap();
    thief.believe(Lie::Purge(super::name("/studio/a"))).unwrap();
    drop(thief);
    let began = Instant::now();
    overlay.revive("registry-0");
    assert_eq!(overlay.listed("names") + overlay.listed("held_names"), 0);
    while began.elapsed() < hold - Duration::from_secs(1) {
        let trees = overlay.metric("origin-0", "origin_trees");
        assert!(
            trees == 1 || began.elapsed() >= hold,
            "it was deleted after {:?}",
            began.elapsed()
        );
        std::thread::sleep(Duration::from_millis(500));
    }
    overlay.settle(&ORIGINS, 0);
}

#[test]
fn an_origin_that_was_down_deletes_on_the_operators_order() {
    let mut overlay = start(&[hold_for(WEEK)]);
    overlay.publish("/studio/a", b"a");
    overlay.settle(&ORIGINS, 1);
    overlay.kill("origin-0").unwrap();
    overlay.line("retire /studio/a --now");
    overlay.publish("/studio/b", b"b");
    overlay.revive("origin-0");
    eventually("it is deleted", || overlay.metric("origin-0", "origin_trees_collected") == 1);
}

/// An overlay that 0.3.1 made, and its operator's command.
mod before_seats {
    use ridgeline_registry_client::{Change, Refusal, Reply};

    use super::*;
    use crate::common::Overlay;

    fn start_without_seats(registries: usize) -> Overlay {
        Overlay::start_with(|plan| {
            plan.registries = registries;
            plan.tweaks.push(hold_for(WEEK));
            plan.seats = false;
        })
    }

    fn purge_unsigned(overlay: &Overlay, name: &str) -> Reply {
        overlay.send_unsigned(Change::Purge(vec![name.parse().unwrap()]))
    }

    /// Origins would keep the bytes, so the command must not be told that it is done.
    #[test]
    fn once_there_are_seats_a_command_that_signs_no_order_cannot_purge() {
        let overlay = start_without_seats(1);
        overlay.publish("/studio/a", b"a");
        let reply = purge_unsigned(&overlay, "/studio/a");
        assert!(matches!(reply, Reply::Answered(_)), "{reply:?}");
        overlay.line("overlay seat").succeeds();
        overlay.publish("/studio/b", b"b");
        let reply = purge_unsigned(&overlay, "/studio/b");
        assert!(matches!(reply, Reply::Refused(Refusal::Unsigned)), "{reply:?}");
    }

    #[test]
    fn an_origin_that_reads_an_unsigned_purge_only_after_the_switch_deletes_the_bytes() {
        for loses_its_index in [false, true] {
            let mut overlay = start_without_seats(3);
            overlay.publish("/studio/leak", b"leak");
            overlay.publish("/studio/kept", b"kept");
            overlay.settle(&ORIGINS, 2);
            overlay.kill("origin-0").unwrap();
            let reply = purge_unsigned(&overlay, "/studio/leak");
            assert!(matches!(reply, Reply::Answered(_)), "{reply:?}");
            overlay.line("overlay seat").succeeds();
            if loses_its_index {
                let data = &overlay.node("origin-0").unwrap().data_dir;
                fs::remove_file(data.join("store/index.redb")).unwrap();
            }
            overlay.revive("origin-0");
            eventually("it is deleted", || {
                overlay.metric("origin-0", "origin_trees_collected") == 1
            });
            overlay.settle(&ORIGINS, 1);
        }
    }
}
