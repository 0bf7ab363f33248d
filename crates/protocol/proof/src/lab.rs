//! Switches that plant a bug, make a node dishonest or turn a defence off, for the lab's tests.
//!
//! | Planted bug | Is found by `lab check` with | Breaks |
//! |---|---|---|
//! | `skip-verification` | `--faults lies`; in the checker's own environment, `forged-datagrams` or `forged-http` | P1; P3 |
//! | `ack-one-replica` | `--faults lone-origin`, on a seed that leaves `origin-0` alone, such as 1 | P2 |
//! | `origin-healthy-early` | `--faults replace-disks` | P2 |
//! | `pulls-keep-nothing` | any run | P2 |
//! | `free-shared-bytes` | any run; `sim --origins` | P2 |
//! | `erase-a-neighbour`, `erase-without-abort` | `sim --origins` | P2 |
//! | `found-again` | `--aim stale-seeds` | P2 |
//! | `lease-never-lapses` | `--scenario cut-off` | P4 |
//! | `count-forgotten-replies` | `--faults forgotten-ack --registries 5` | P2 |
//! | `ack-few-witnesses` | `--aim split-witnesses` | P4, P6, Retire |
//! | `ack-before-copy` | `--aim lost-registry` | Replay |
//! | `never-ages`, `age-from-reply` | `sim --registry` | P4, P6 |
//! | `one-seat-is-a-quorum` | `sim` | Seats |
//! | `stale-not-found` | any run | P6 |
//! | `free-for-all` | any run | Tickets |
//! | `mirrors-get-all` | `--mirrors` | What mirrors get |
//! | `mirrors-never-leave` | `--mirrors`, in the checker's own environment | Mirrors |
//! | `trust-preload-by-name` | `--aim one-key` | Releases |
//!
//! | Other switch | Effect |
//! |---|---|
//! | `alter-payloads`, `alter-proofs`, `invent-roots`, `stall`, `say-not-found` | A relay answers asks dishonestly |
//! | `replay-bulletins`, `withhold-keys`, `local-for-full` | A core lies in rounds |
//! | `obey-anyone` | A stolen leader logs changes of names from any node |
//! | `receipts-outlive-disk` | The registry takes receipts from before an origin's restart |
//! | `previous-level` | A program's control links are those of the last release |
//! | `heir-is-not-asked` | The registry lets a group be removed before its heir has copied it |
//! | `keep-moment` | A command signs its first order from the first moment that it learnt, as if that were new |
//! | `other-zstd` | What an origin packs comes out otherwise than for a publisher |
//! | `alter-supplies` | An origin gives its peers wrong bytes |
//! | `no-holes` | An origin's file system cannot punch holes |
//! | `slow-sync`, `fail-sync` | A replica's syncs are slow; an origin's fail |
//! | `no-signature-ration`, `no-root-cache`, `no-shunning`, `no-scan-resistance`, `no-read-ahead` | As named |

use std::sync::LazyLock;

/// Whether this build has the feature `planted-bugs`. In any other every switch is off, so no
/// environment can make it lie or break a promise, and the compiler removes what a switch guards.
// The switches show that the checker finds a broken promise, and what each defence is worth; they
// gain a user nothing. They are off because each one breaks a promise or a defence. Turn them on
// only in the lab. journal/promise-checker.md records how often each bug was caught.
pub const HAS_SWITCHES: bool = cfg!(feature = "planted-bugs");

/// The switches that are asked for: the comma-separated environment variable `RIDGELINE_LAB`.
pub fn switches() -> &'static str {
    static ON: LazyLock<String> =
        LazyLock::new(|| std::env::var("RIDGELINE_LAB").unwrap_or_default());
    &ON
}

/// Whether the switch `name` is on.
#[inline]
pub fn switch(name: &str) -> bool {
    HAS_SWITCHES && switches().split(',').any(|on| on == name)
}

/// Whether the bug `name` is planted.
#[inline]
pub fn planted(name: &str) -> bool {
    switch(name)
}
