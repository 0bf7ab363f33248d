//! What a replica counts.

use openraft::{LogIdOptionExt, LogIndexOptionExt};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::{Metric, Registry};
use ridgeline_control::LinkError;
use ridgeline_registry_client::Refusal;

use crate::raft::Report;
use crate::state::Ledger;

/// Why a link ended.
#[derive(Clone, Copy, Debug, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum DropReason {
    /// The peer closed it, or the connection broke.
    Closed,
    Malformed,
    /// The peer did not read or send in time.
    TooSlow,
    /// The credential is expelled or replaced, or its role has no use for this purpose.
    NotAdmitted,
    Starting,
    Stopping,
    OtherEra,
}

impl From<LinkError> for DropReason {
    fn from(error: LinkError) -> Self {
        match error {
            LinkError::Malformed => Self::Malformed,
            LinkError::TimedOut => Self::TooSlow,
            LinkError::Stranger => Self::NotAdmitted,
            LinkError::Io(_) | LinkError::Closed => Self::Closed,
        }
    }
}

type Labelled = Family<[(&'static str, &'static str); 1], Counter>;

pub(crate) struct Metrics {
    requests: Labelled,
    refusals: Labelled,
    links_ended: Labelled,
    pub(crate) bulletins: Counter,
    pub(crate) snapshots_received: Counter,
    leader: Gauge,
    term: Gauge,
    voters: Gauge,
    era: Gauge,
    sequence: Gauge,
    log_entries: Gauge,
    catalogue_entries: Gauge,
}

impl Metrics {
    pub(crate) fn register(registry: &mut Registry) -> Self {
        fn add<M: Metric + Clone + Default>(to: &mut Registry, name: &str, help: &str) -> M {
            let metric = M::default();
            to.register(name, help, metric.clone());
            metric
        }
        let to = registry.sub_registry_with_prefix("registry");
        Self {
            requests: add(to, "requests", "Requests received, by kind"),
            refusals: add(to, "refusals", "Requests refused, by reason"),
            links_ended: add(to, "links_ended", "Links that ended, by reason"),
            bulletins: add(to, "bulletins", "Bulletins signed"),
            snapshots_received: add(to, "snapshots_received", "Snapshots taken from a leader"),
            leader: add(to, "leader", "Whether this replica leads"),
            term: add(to, "term", "Raft's term, which grows with each election"),
            voters: add(to, "voters", "Replicas that vote"),
            era: add(to, "era", "Grows with each restore or forced recovery"),
            sequence: add(to, "sequence", "The last log entry applied"),
            log_entries: add(to, "log_entries", "Entries in the log since it was last cut"),
            catalogue_entries: add(to, "catalogue_entries", "Entries in the catalogue"),
        }
    }

    pub(crate) fn count_request(&self, kind: &'static str) {
        self.requests.get_or_create(&[("kind", kind)]).inc();
    }

    pub(crate) fn count_refusal(&self, refusal: &Refusal) {
        self.refusals.get_or_create(&[("reason", refusal.into())]).inc();
    }

    pub(crate) fn count_end(&self, reason: DropReason) {
        self.links_ended.get_or_create(&[("reason", reason.into())]).inc();
    }

    pub(crate) fn observe(&self, report: &Report, ledger: &Ledger) {
        self.leader.set(report.state.is_leader().into());
        self.term.set(report.current_term as i64);
        self.voters.set(report.membership_config.voter_ids().count() as i64);
        self.era.set(ledger.era as i64);
        self.sequence.set(ledger.sequence() as i64);
        let logged = report.last_log_index.next_index().saturating_sub(report.purged.next_index());
        self.log_entries.set(logged as i64);
        self.catalogue_entries.set(ledger.catalogue.size as i64);
    }
}
