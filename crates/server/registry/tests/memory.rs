//! A replica's memory. This is a program of its own, since it measures the whole process.

#![cfg(target_env = "gnu")]

#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "registry/group.rs"]
mod group;

use crate::group::{Group, eventually};

fn resident_mib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let resident = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    resident.trim_end_matches("kB").trim().parse::<usize>().unwrap() >> 10
}

#[tokio::test]
async fn a_replica_gives_back_the_holes_in_its_heap() {
    let _group = Group::start(1).await;
    let before = resident_mib();
    // As large publishes do, but so much that nothing else in the process can hide it.
    let blocks: Vec<_> = (0..4096).map(|_| std::hint::black_box(vec![1_u8; 32 << 10])).collect();
    let _long_lived: Vec<_> = blocks.into_iter().step_by(32).collect();
    eventually(async || (resident_mib() < before + 64).then_some(())).await;
}
