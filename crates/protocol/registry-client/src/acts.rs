//! Who made a change and when, as text for people.

use std::time::{Duration, SystemTime};

use ridgeline_proof::catalogue::Act;

/// When a change was made, by the registry's clock, such as `2027-01-05T03:00:00Z`.
pub fn date(act: Act) -> String {
    // The format ends with the year 9999, and a clock may show anything.
    let since_1970 = Duration::from_secs(act.unix_seconds.min(253_402_300_799));
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + since_1970).to_string()
}

/// Who made a change.
pub fn actor(act: Act) -> String {
    act.key.map_or("the root key".to_owned(), |key| format!("key {key}"))
}
