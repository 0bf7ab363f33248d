//! Switches that plant a bug, make a node dishonest or turn a defence off, for the lab's tests.

/// Whether the comma-separated environment variable `RIDGELINE_LAB` lists `name`.
#[cfg(feature = "lab")]
pub fn switch(name: &str) -> bool {
    static ON: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("RIDGELINE_LAB").unwrap_or_default());
    !ON.is_empty() && ON.split(',').any(|on| on == name)
}

/// Always off, so the compiler removes what the switch guards.
#[cfg(not(feature = "lab"))]
#[inline(always)]
pub const fn switch(_name: &str) -> bool {
    false
}
