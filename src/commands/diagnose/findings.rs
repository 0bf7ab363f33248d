//! What the measurements of `diagnose` mean, in words for a player.

use serde::Serialize;

use super::probe::Probe;
use crate::mirror_check::MirrorCheck;

/// One rate counts as better than another only at this many times, since each is a short sample.
const CLEARLY: f64 = 2.0;

/// A first answer takes about four round trips, so this is an edge on another continent.
const FAR_MS: f64 = 600.0;

#[derive(Serialize)]
pub(super) struct Measured {
    /// Nearest first.
    pub answers: Vec<Probe>,
    pub mirrors: Vec<MirrorCheck>,
    /// The launcher's own choice comes first.
    pub downloads: Vec<Probe>,
    pub disk_bytes_per_second: f64,
}

pub(super) fn bit_rate(bytes_per_second: f64) -> String {
    format!("{:.1} Mbit/s", bytes_per_second * 8e-6)
}

impl Measured {
    pub fn findings(&self) -> Vec<String> {
        let Some(nearest) = self.answers.first().and_then(|answer| answer.wait_ms) else {
            return vec!["Check this machine's connection, firewall and proxy. If other sites work, tell the game's support.".into()];
        };
        let mut found = Vec::new();
        let silent = self.answers.iter().filter(|answer| answer.error.is_some());
        let silent = Vec::from_iter(silent.map(Probe::source)).join(", ");
        if !silent.is_empty() {
            found.push(format!("No answer from {silent}. Downloads use the other edges."));
        }
        if nearest > FAR_MS {
            found.push(
                "Every edge is slow to answer. Turn off any VPN, and pause other downloads.".into(),
            );
        }
        found.extend(self.blocked_transport().map(str::to_owned));
        if self.downloads.iter().any(|download| download.missed_caches) {
            found.push("No cache in the config sent anything. Check that one runs there.".into());
        }
        let silent = self.mirrors.iter().filter(|it| it.error.is_some()).map(|it| &it.url);
        let failed = self.downloads.iter().filter(|it| it.error.is_some());
        for url in silent.chain(failed.filter_map(|it| it.mirror.as_ref())) {
            found.push(format!("The mirror {url} gives nothing. Downloads do without it."));
        }
        found.push(self.limit());
        found
    }

    fn blocked_transport(&self) -> Option<&'static str> {
        let mut direct = self.downloads.iter().filter(|it| it.via == "direct").peekable();
        direct.peek()?;
        if direct.all(|it| it.error.is_some()) {
            let is_http_open = self.downloads.iter().any(|it| it.error.is_none());
            return is_http_open
                .then_some("A firewall blocks the edges' data port, so downloads use HTTP.");
        }
        let has_content = self.downloads.iter().any(|it| it.transport.is_some());
        let has_udp = self.downloads.iter().any(|it| it.began_by_udp);
        (has_content && !has_udp)
            .then_some("Nothing came by UDP, which may be blocked. Downloads use TCP.")
    }

    /// What bounds a download.
    fn limit(&self) -> String {
        let Some(own) = self.downloads.first() else {
            return "To time downloads too, give the game's channel.".into();
        };
        if let Some(error) = &own.error {
            return format!("Downloads fail: {error}. Send this report to the game's support.");
        }
        let Some(rate) = own.bytes_per_second else {
            return "That file is too short to show a rate. Give a longer one.".into();
        };
        if self.disk_bytes_per_second < rate {
            return "The disk is slower than the network. Close programs that use it, or install to another.".into();
        }
        let rate_of = |probe: &Probe| probe.bytes_per_second.unwrap_or(0.0);
        // A player cannot choose a mirror.
        let routes = self.downloads.iter().filter(|it| it.mirror.is_none());
        let best = routes.max_by(|a, b| rate_of(a).total_cmp(&rate_of(b)));
        match best.filter(|best| rate_of(best) > CLEARLY * rate) {
            Some(best) => format!(
                "One route was much faster than the launcher's choice. If a second run agrees, try `--edge {} --via {}`.",
                best.source(),
                best.via
            ),
            None => format!(
                "No route gives much more than {}. If your line should, use a cable and pause other traffic.",
                bit_rate(rate)
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn probe((via, transport, rate): (&'static str, &'static str, f64)) -> Probe {
        let edge = (via != "any").then(|| "edge-0".parse().unwrap());
        let base = Probe { edge, via, ..Probe::default() };
        if transport.is_empty() {
            return Probe { error: Some("refused".into()), ..base };
        }
        Probe {
            transport: Some(transport),
            began_by_udp: transport == "udp",
            wait_ms: Some(40.0),
            bytes_per_second: Some(rate),
            ..base
        }
    }

    #[test]
    fn the_first_finding_names_the_cause() {
        for (downloads, disk, expected) in [
            (
                [("any", "udp", 9.0), ("direct", "udp", 9.0), ("tcp", "tcp", 12.0)],
                99.0,
                "No route gives",
            ),
            ([("any", "udp", 9.0), ("direct", "udp", 9.0), ("tcp", "tcp", 9.0)], 5.0, "The disk"),
            ([("any", "udp", 2.0), ("direct", "udp", 2.0), ("tcp", "tcp", 9.0)], 99.0, "--via tcp"),
            ([("any", "tcp", 9.0), ("direct", "tcp", 9.0), ("tcp", "tcp", 9.0)], 99.0, "by UDP"),
            ([("any", "http", 9.0), ("direct", "", 0.0), ("http", "http", 9.0)], 99.0, "firewall"),
            ([("any", "", 0.0), ("direct", "", 0.0), ("http", "", 0.0)], 99.0, "Downloads fail"),
        ] {
            let measured = Measured {
                answers: vec![probe(("direct", "udp", 0.0))],
                mirrors: Vec::new(),
                downloads: downloads.map(probe).into(),
                disk_bytes_per_second: disk,
            };
            let findings = measured.findings();
            assert!(findings[0].contains(expected), "{findings:?}");
        }
    }
}
