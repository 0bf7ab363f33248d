//! Switches that plant a bug, make a node dishonest or turn a defence off, for the lab's tests.

use std::sync::LazyLock;

/// Whether this build has the feature `planted-bugs`. In any other every switch is off, so no
/// environment can make it lie or break a promise, and the compiler removes what a switch guards.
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
