//! Every kind of datagram attack against real processes, at rates that suit a small machine. These
//! check what a flood may never do; `ridgeline lab bench` measures what it costs.

mod common;

use std::time::Duration;

use common::{Overlay, eventually, noise, text};
use ridgeline_overlay::local::Tweak;
use ridgeline_traffic::attack::{Flood, Kind, Plan, Stream};

const PATCH: &str = "/studio/patch";
const NEXT: &str = "/studio/next";
const EDGE: [&str; 4] = ["--edge", "edge-0", "--via", "udp"];

fn start() -> (Overlay, Vec<u8>) {
    let overlay =
        Overlay::start_with(|plan| (plan.registries, plan.origins, plan.cores) = (1, 1, 1));
    let patch = noise(1, 2 << 20);
    overlay.publish(PATCH, &patch);
    assert_eq!(overlay.get(PATCH, &EDGE).unwrap(), patch);
    (overlay, patch)
}

fn flood(overlay: &Overlay, target: &str, kinds: &[Kind]) -> Flood {
    let flood = Flood::start(&Plan {
        config: overlay.config_path().into(),
        target: target.into(),
        streams: kinds.iter().map(|&kind| Stream { kind, rate: 6000 }).collect(),
        names: vec![PATCH.parse().unwrap()],
        unserved: vec![NEXT.parse().unwrap()],
        threads: 1,
        duration: Duration::from_secs(120),
    })
    .unwrap();
    eventually("the flood is under way", || flood.sent() > 3000);
    flood
}

#[test]
fn fakes_and_false_names_cause_no_work_behind_the_face() {
    let (overlay, patch) = start();
    let work = || {
        let metrics = overlay.metrics("edge-0").unwrap();
        ["signature_checks", "pending_created", "upstream_asks", "upstream_segments"]
            .map(|name| metrics.get(&format!("relay_{name}_total")).unwrap())
    };
    let before = work();
    let kinds = [Kind::FakeRoots, Kind::Replays, Kind::MissingNames, Kind::Hellos, Kind::Bots];
    let _flood = flood(&overlay, "edge-0", &kinds);
    eventually("bots are refused, then evicted, and junk dies in the kernel", || {
        let metrics = overlay.metrics("edge-0").unwrap();
        metrics.sum_where("relay_refusals_total", "reason", "not_found") > 1000.0
            && metrics.sum_where("udp_drops_total", "reason", "no_credit") > 0.0
            && metrics.sum("udp_kernel_drops_total") > 1000.0
    });
    assert_eq!(overlay.get(PATCH, &EDGE).unwrap(), patch);
    assert_eq!(work(), before);

    // The bots have been asking for this name all along.
    overlay.publish(NEXT, b"new");
    assert_eq!(overlay.get(NEXT, &EDGE).unwrap(), b"new");

    overlay.revoke_key();
    eventually("the edge refuses the key", || overlay.curl("edge-0", PATCH, &[]).0 == 410);
    assert_eq!(overlay.get(PATCH, &EDGE), Err(4));
}

#[test]
fn a_player_who_arrives_among_bots_with_real_passes_gets_the_file() {
    let (overlay, patch) = start();
    for kind in [Kind::Turncoats, Kind::Nonces, Kind::Unread, Kind::Sweep, Kind::Mimics] {
        let _flood = flood(&overlay, "edge-0", &[kind, Kind::Hellos]);
        assert_eq!(overlay.get(PATCH, &EDGE).unwrap(), patch, "{kind:?}");
    }
}

#[test]
fn a_core_evicts_a_dishonest_child_and_goes_on_serving_the_other() {
    let (overlay, _) = start();
    let _flood = flood(&overlay, "core-0", &[Kind::DishonestChild, Kind::FakeRoots]);
    eventually("the child is evicted", || {
        overlay.metrics("core-0").unwrap().sum_where("udp_drops_total", "reason", "no_credit") > 0.0
    });
    let uncached = noise(2, 2 << 20);
    overlay.publish("/studio/uncached", &uncached);
    assert_eq!(overlay.get("/studio/uncached", &EDGE).unwrap(), uncached);
}

#[cfg(feature = "lab")]
#[test]
fn an_edge_with_no_kernel_filter_still_serves_only_true_passes() {
    let overlay = Overlay::start_with(|plan| {
        (plan.registries, plan.origins, plan.cores, plan.threads) = (1, 1, 1, 2);
        plan.tweaks.push(Tweak::env("", "RIDGELINE_LAB", "no-lanes"));
    });
    let patch = noise(1, 2 << 20);
    overlay.publish(PATCH, &patch);
    let _flood = flood(&overlay, "edge-0", &[Kind::FakeRoots, Kind::MissingNames]);
    eventually("the junk is read and dropped", || {
        let metrics = overlay.metrics("edge-0").unwrap();
        let drops = |reason| metrics.sum_where("udp_drops_total", "reason", reason);
        assert_eq!(metrics.sum("relay_refusals_total"), 0.0);
        drops("malformed") > 500.0 && drops("bad_pass") > 500.0
    });
    assert_eq!(overlay.get(PATCH, &EDGE).unwrap(), patch);
}

#[test]
fn an_edge_accepts_the_tickets_that_the_command_mints() {
    let (mut overlay, patch) = start();
    let [login, other] = ["login.pem", "other.pem"].map(|file| overlay.path(file));
    let [public, _] = [&login, &other].map(|file| {
        overlay.ridgeline(&["ticket", "key", text(file)]).succeeds()["public_key"].clone()
    });
    assert_eq!(
        overlay.ridgeline(&["ticket", "key", text(&login)]).succeeds()["public_key"],
        public
    );
    overlay.tweak(&Tweak::settings("edge-0", &format!("udp.ticket_keys = [{public}]"))).unwrap();
    overlay.kill("edge-0").unwrap();
    overlay.revive("edge-0");

    for (key, valid) in [(&login, true), (&other, false)] {
        let minted = overlay.ridgeline(&["ticket", "mint", "ann", "--key", text(key)]).succeeds();
        let ticket = minted["ticket"].as_str().unwrap();
        let check = ["ticket", "check", ticket, "--public-key", public.as_str().unwrap()];
        assert_eq!(overlay.ridgeline(&check).code == 0, valid);
        assert_eq!(
            overlay.get(PATCH, &[&EDGE[..], &["--ticket", ticket]].concat()).unwrap(),
            patch
        );
        let metrics = overlay.metrics("edge-0").unwrap();
        assert_eq!(metrics.sum_where("udp_drops_total", "reason", "bad_ticket") == 0.0, valid);
    }
}
