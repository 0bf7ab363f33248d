//! Relays and origins drop the history of names that are gone.

use std::fs;

use super::start;
use crate::common::{Overlay, eventually};

const FILES: usize = 400;

impl Overlay {
    fn large_build(&self, name: &str) {
        self.build(name);
        for at in 0..FILES {
            fs::write(self.path(&format!("{name}/data/{at}")), at.to_string()).unwrap();
        }
    }

    fn follower(&self, node: &str, metric: &str) -> f64 {
        self.metrics(node).unwrap().sum(&format!("follower_{metric}"))
    }
}

#[test]
fn relays_and_origins_keep_only_what_is_live_or_held_and_everything_still_works() {
    let mut overlay = start();
    overlay.large_build("one");
    for number in 0..10 {
        overlay.line(&format!("publish one /studio/{number} --channel /studio/stable")).succeeds();
    }
    let log = overlay.line("channel log /studio/stable").succeeds();
    overlay.line("retire /studio/3").succeeds();
    for number in [0, 1, 2, 4, 5, 6, 7, 8] {
        overlay.line(&format!("retire /studio/{number} --now")).succeeds();
    }
    // One release is live and one held. A rewrite waits until it would drop 512 entries.
    let is_small = |it: &Overlay, node| {
        it.follower(node, "compactions") > 0.0
            && it.follower(node, "catalogue_kept") < (3 * FILES + 1200) as f64
    };
    eventually("all compact", || {
        ["origin-0", "core-0", "edge-0"].iter().all(|it| is_small(&overlay, it))
    });
    assert!(overlay.follower("origin-0", "catalogue_entries") > 7000.0);

    for start in ["as it is", "restarted", "wiped"] {
        if start == "wiped" {
            overlay.wipe("edge-0");
        }
        if start != "as it is" {
            overlay.revive("edge-0");
        }
        assert_eq!(overlay.get("/studio/9/data/7", &[]).unwrap(), b"7", "{start}");
        for retired in ["/studio/3/game", "/studio/4/game"] {
            assert_eq!(overlay.get(retired, &[]), Err(3), "{start}");
            assert_eq!(overlay.curl("edge-0", retired, &[]).0, 404, "{start}");
        }
    }
    let fetched = |node| overlay.follower(node, "page_bytes");
    assert!(3.0 * fetched("edge-0") < fetched("origin-0"));

    // Each new origin reads the whole history, and then drops it.
    for id in ["origin-0", "origin-1", "origin-2"] {
        overlay.wipe(id);
        overlay.revive(id);
        let is_whole = |it: ridgeline_watch::Metrics| it.sum("under_replicated_trees") == 0.0;
        eventually("it has its trees", || overlay.metrics(id).is_ok_and(is_whole));
    }
    eventually("they compact", || {
        ["origin-0", "origin-1", "origin-2"].iter().all(|it| is_small(&overlay, it))
    });
    for id in ["core-0", "edge-0"] {
        overlay.wipe(id);
        overlay.revive(id);
    }

    overlay.line("retire /studio/3 --undo").succeeds();
    assert_eq!(overlay.line("channel log /studio/stable").succeeds(), log);
    overlay.line("channel set /studio/stable /studio/3").succeeds();
    assert_eq!(overlay.installed("/studio/stable"), "one");
    let refused = overlay.line("publish one/data/7 /studio/4/game").fails_with(1);
    assert!(refused.contains("a name never changes"), "{refused}");
    overlay.line("publish one/game /studio/4/game --revive").succeeds();
    assert_eq!(overlay.get("/studio/4/game", &[]).unwrap(), b"one");
}

#[test]
fn an_origin_that_missed_a_compaction_deletes_what_went_meanwhile_and_keeps_the_rest() {
    let mut overlay = start();
    for name in ["live", "held", "gone"] {
        overlay.publish(&format!("/studio/{name}"), name.as_bytes());
    }
    let stored = |it: &Overlay| it.metrics("origin-0").unwrap().sum("origin_bytes");
    eventually("it has all three", || stored(&overlay) == 12.0);
    overlay.stop("origin-0").unwrap();

    overlay.line("retire /studio/held").succeeds();
    overlay.line("retire /studio/gone --now").succeeds();
    overlay.large_build("one");
    for number in 0..3 {
        overlay.line(&format!("publish one /studio/{number}")).succeeds();
        overlay.line(&format!("retire /studio/{number} --recursive --now")).succeeds();
    }
    eventually("another compacts", || overlay.follower("origin-1", "catalogue_kept") < 1000.0);
    overlay.revive("origin-0");
    eventually("it compacts too", || overlay.follower("origin-0", "catalogue_kept") < 1000.0);
    let collected = |it: &Overlay| it.metrics("origin-0").unwrap().sum("origin_trees_collected");
    eventually("one tree goes", || collected(&overlay) == 1.0 && stored(&overlay) == 8.0);

    overlay.line("retire /studio/held --undo").succeeds();
    ["origin-1", "origin-2"].iter().for_each(|id| overlay.kill(id).unwrap());
    for name in ["live", "held"] {
        assert_eq!(overlay.get(&format!("/studio/{name}"), &[]).unwrap(), name.as_bytes());
    }
}
