//! Whether a core or an edge can get what it has not cached.
//!
//! Every fault here clears with no traffic: a lost parent is called twice a second, and a failed
//! fetch is forgotten. Otherwise an edge that a load balancer had dropped would never come back.

use ridgeline_metrics::endpoint::Health;
use ridgeline_proof::{Role, Time};
use ridgeline_relay::Metrics;

use crate::limits::{CUT_OFF_AFTER, FAILED_FETCH_KEPT};

/// What a relay has counted about its parents.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    is_cut_off: bool,
    /// No parent has agreed to serve it since its start. One with no lease does not.
    awaits_first_parent: bool,
    failed: u64,
    /// Refusals by one parent, after which the next is asked.
    refused: u64,
    delivered: u64,
}

impl Counts {
    pub fn of(metrics: &Metrics) -> Self {
        let refused = metrics.drops.get(&[("reason", "parent_refused")]);
        Self {
            refused: refused.map_or(0, |count| count.get()),
            is_cut_off: metrics.lost_groups.get() > 0,
            awaits_first_parent: metrics.parent_greetings.get() == 0,
            failed: metrics.fetches_failed.get(),
            delivered: metrics.upstream_segments.get(),
        }
    }
}

#[derive(Default)]
pub struct Supply {
    last: Counts,
    cut_off_since: Option<Time>,
    /// When a fetch last failed or was refused, unless a parent has delivered since.
    failed_at: Option<Time>,
}

impl Supply {
    pub fn observe(&mut self, now: Time, counts: Counts) {
        let last = std::mem::replace(&mut self.last, counts);
        self.cut_off_since = counts.is_cut_off.then(|| self.cut_off_since.unwrap_or(now));
        if counts.failed > last.failed {
            self.failed_at = Some(now);
        } else if counts.delivered > last.delivered {
            self.failed_at = None;
        } else if counts.refused > last.refused {
            // Trying every parent can take longer than a player waits, and then no fetch fails.
            self.failed_at = Some(now);
        }
    }

    /// Only an edge that reaches no core is unhealthy, since another edge may reach one. A fetch
    /// that the cores fail would fail at every edge, and dropping them all would lose their caches.
    pub fn health(&self, now: Time, role: Role) -> Health {
        let is_cut_off = self.cut_off_since.is_some_and(|since| now - since >= CUT_OFF_AFTER);
        let is_failing = self.failed_at.is_some_and(|at| now - at < FAILED_FETCH_KEPT);
        let words = |fault| format!("{fault}; cached files are still served");
        match (is_cut_off, role) {
            (true, Role::Edge) => Health::Unhealthy(words("no core can be reached")),
            (false, Role::Edge) if self.last.awaits_first_parent => {
                Health::Unhealthy(words("no core has been reached yet"))
            }
            (true, _) => Health::Degraded(words("a whole group of origins cannot be reached")),
            _ if is_failing => Health::Degraded(words("its parents have failed to deliver a file")),
            _ => Health::Healthy,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// An edge's health after each of these (second, is cut off, failed, delivered).
    fn states(steps: &[(u64, bool, u64, u64)]) -> Vec<&'static str> {
        let mut supply = Supply::default();
        let state = |&(second, is_cut_off, failed, delivered)| {
            let now = Time::ZERO + Duration::from_secs(second);
            supply.observe(now, Counts { is_cut_off, failed, delivered, ..Counts::default() });
            match supply.health(now, Role::Edge) {
                Health::Healthy => "ok",
                Health::Degraded(_) => "degraded",
                Health::Unhealthy(_) | Health::Drained => "unhealthy",
            }
        };
        steps.iter().map(state).collect()
    }

    #[test]
    fn failed_fetches_keep_an_edge_in_service_and_clear_by_a_delivery_or_by_time() {
        let steps =
            [(1, false, 900, 0), (2, false, 900, 1), (3, false, 901, 1), (18, false, 901, 1)];
        assert_eq!(states(&steps), ["degraded", "ok", "degraded", "ok"]);
    }

    #[test]
    fn a_refusal_is_a_fault_only_if_no_other_parent_delivers() {
        for (delivered, is_healthy) in [(0, false), (1, true)] {
            let mut supply = Supply::default();
            supply.observe(Time::ZERO, Counts { refused: 1, delivered, ..Counts::default() });
            assert_eq!(supply.health(Time::ZERO, Role::Edge) == Health::Healthy, is_healthy);
        }
    }

    #[test]
    fn an_edge_is_unhealthy_only_while_it_stays_cut_off() {
        let steps = [(1, true), (2, false), (3, true), (5, true), (6, false)];
        let steps = steps.map(|(second, is_cut_off)| (second, is_cut_off, 0, 0));
        assert_eq!(states(&steps), ["ok", "ok", "ok", "unhealthy", "ok"]);
    }
}
