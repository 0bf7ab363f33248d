//! Reading the registry's names as a tree of folders.

use std::time::SystemTime;

use anyhow::Result;
use ridgeline_registry_client::{Known, RegistryClient, Span};
pub use ridgeline_registry_client::{actor, date};

use crate::registry::failed;

/// Visits, in byte order, `path` and every name under it, retired ones included. It may leave out
/// those that were gone before the entry at `since`.
pub async fn visit(
    client: &RegistryClient,
    path: &str,
    since: u64,
    mut visit: impl FnMut(Known),
) -> Result<()> {
    let spans = path.parse().map(Span::One).into_iter().chain([Span::Prefix(format!("{path}/"))]);
    for span in spans {
        client.survey_between(since..u64::MAX, span, &mut visit).await.map_err(failed)?;
    }
    Ok(())
}

/// Whether a time must say that it is in UTC.
#[derive(PartialEq)]
pub enum Zone {
    Required,
    Optional,
}

/// Reads a UTC time, or a span before now such as `36h`.
pub fn parse_time(text: &str, zone: Zone) -> Option<SystemTime> {
    let ago = humantime::parse_duration(text).ok();
    let ago = ago.map(|span| SystemTime::now().checked_sub(span).unwrap_or(SystemTime::UNIX_EPOCH));
    // After a fraction of a second, `humantime` passes over any offset.
    let says_utc = text.ends_with('Z') || text.ends_with("+00:00");
    let is_utc = says_utc || (zone == Zone::Optional && !text.contains('+'));
    ago.or_else(|| humantime::parse_rfc3339_weak(text).ok().filter(|_| is_utc))
}
