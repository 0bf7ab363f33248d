//! Real packet loss, in a network namespace of the test's own.

use std::process::Command;

use nix::sched::{CloneFlags, unshare};
use ridgeline_traffic::loss::Loss;

use crate::common::{BINARY, Outcome, Overlay, noise};
use crate::output_of;

pub fn enter_own_network() {
    unshare(CloneFlags::CLONE_NEWNET).unwrap();
    output_of(Command::new("ip").args([
        "link",
        "set",
        "lo",
        "up",
        "mtu",
        "1500",
        "gso_max_segs",
        "1",
    ]));
}

fn retransmitted_segments() -> u64 {
    let counters = std::fs::read_to_string("/proc/thread-self/net/snmp").unwrap();
    let mut rows = counters.lines().filter(|row| row.starts_with("Tcp:")).map(|row| row.split(' '));
    let mut pairs = rows.next().unwrap().zip(rows.next().unwrap());
    pairs.find(|(name, _)| *name == "RetransSegs").unwrap().1.parse().unwrap()
}

#[test]
fn files_and_ranges_come_back_identical_over_links_that_lose_packets() {
    enter_own_network();
    let (overlay, name, bytes) = (Overlay::start(), "/studio/patch", noise(1, 40_000_001));
    let loss = Loss::start(overlay.nodes(), 2.0).unwrap();
    overlay.publish(name, &bytes);
    let across_trees = bytes[16_700_000..=16_800_000].to_vec();
    assert!(overlay.get(name, &["--range", "16700000-16800000"]) == Ok(across_trees));
    assert!(overlay.curl("edge-1", name, &[]) == (200, bytes.clone()));
    for via in ["direct", "tcp", "http"] {
        assert!(overlay.get(name, &["--via", via]) == Ok(bytes.clone()), "via {via}");
    }
    // The three downloads by TCP alone are 80,000 packets.
    assert!(retransmitted_segments() > 1000);
    drop(loss);
    assert_eq!(output_of(Command::new("nft").args(["list", "tables"])), "");
}

#[test]
fn the_promises_hold_over_such_links() {
    enter_own_network();
    Outcome::of(Command::new(BINARY).args(["lab", "check", "--loss", "1"])).succeeds();
    assert!(retransmitted_segments() > 0);
}

#[test]
fn the_promises_hold_for_far_users_over_lossy_links() {
    let check = "lab check --seed 1 --apart 100 --loss 1 --regions 3 --registries 3 \
        --scenario cut-off --faults kill,pause,cut-off";
    Outcome::of(Command::new(BINARY).args(check.split_whitespace())).succeeds();
}
