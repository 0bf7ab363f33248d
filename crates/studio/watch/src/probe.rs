//! Reads a node's admin endpoint. Each call blocks, for two seconds at most.

use std::io;
use std::net::SocketAddr;
use std::sync::LazyLock;

use ridgeline_metrics::endpoint::{DEGRADED, DRAINED};
use ureq::Agent;

use crate::Metrics;
use crate::limits::{PAGE_BYTES_MAX, PROBE_TIME_MAX};

/// A node may be in other hands, so it cannot redirect its reader elsewhere.
static AGENT: LazyLock<Agent> = LazyLock::new(|| {
    Agent::config_builder()
        .proxy(None)
        .max_redirects(0)
        .http_status_as_error(false)
        .timeout_global(Some(PROBE_TIME_MAX))
        .build()
        .into()
});

/// What `/healthz` said.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(tag = "health", content = "why", rename_all = "snake_case")]
pub enum Health {
    /// The node can do its job, though it may be drained.
    Healthy,
    /// It can do part of its job, and says what fails and what still works.
    Degraded(String),
    /// It runs, and gives this reason why it cannot.
    Unhealthy(String),
    /// It did not answer, for this reason.
    Down(String),
}

/// Asks `/healthz`.
pub fn health(admin: SocketAddr) -> Health {
    match get(admin, "healthz") {
        Ok((true, text)) => match text.strip_prefix(DEGRADED) {
            Some(why) => Health::Degraded(printable(why, 200)),
            None => Health::Healthy,
        },
        Ok((false, why)) if why == DRAINED => Health::Healthy,
        Ok((false, why)) => Health::Unhealthy(printable(&why, 200)),
        Err(error) => Health::Down(printable(&error.to_string(), 200)),
    }
}

/// A node's words go to a terminal, so they are cut to one short line without escapes.
pub(crate) fn printable(text: &str, length_max: usize) -> String {
    text.chars().filter(|c| !c.is_control()).take(length_max).collect()
}

/// Reads `/metrics`.
pub fn metrics(admin: SocketAddr) -> io::Result<Metrics> {
    match get(admin, "metrics")? {
        (true, page) => Ok(Metrics::parse(&page)),
        (false, why) => Err(io::Error::new(io::ErrorKind::PermissionDenied, printable(&why, 200))),
    }
}

fn get(admin: SocketAddr, path: &str) -> io::Result<(bool, String)> {
    let fetch = || {
        let mut response = AGENT.get(format!("http://{admin}/{path}")).call()?;
        let page = response.body_mut().with_config().limit(PAGE_BYTES_MAX).read_to_string()?;
        Ok((response.status().is_success(), page))
    };
    fetch().map_err(|error| match error {
        ureq::Error::Timeout(_) => {
            io::Error::new(io::ErrorKind::TimedOut, format!("no answer in {PROBE_TIME_MAX:?}"))
        }
        error => error.into_io(),
    })
}
