//! What a replica counts.

use std::collections::HashSet;

use openraft::{LogIdOptionExt, LogIndexOptionExt};
use ridgeline_control::LinkError;
use ridgeline_metrics::{Counter, Family, Gauge, Labelled, count_reason, metrics};
use ridgeline_proof::Role;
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

metrics! {
    /// The replica's counters and gauges.
    pub(crate) struct Metrics {
        /// Requests received, by kind.
        requests: Labelled,
        /// Requests refused, by reason.
        refusals: Labelled,
        /// Links that ended, by reason.
        links_ended: Labelled,
        /// Bulletins signed.
        bulletins: Counter,
        /// Those of them that were local.
        local_bulletins: Counter,
        /// Snapshots taken from a leader.
        snapshots_received: Counter,
        /// Times that the index was rebuilt, or the whole state copied again, by what was wrong.
        rebuilds: Labelled,
        /// Whether the state is damaged or differs from another replica's, so that it signs nothing.
        in_doubt: Gauge,
        /// Whether this replica leads, and a majority answers it.
        leader: Gauge,
        /// Raft's term, which grows with each election, and leaps when most replicas have rebooted.
        term: Gauge,
        /// To the furthest replica.
        round_trip_milliseconds: Gauge,
        /// Replicas that vote.
        voters: Gauge,
        /// 1 while this replica is one of them.
        votes: Gauge,
        /// The registry's identity: drawn at its founding, and higher after each restore or recovery.
        era: Gauge,
        /// Which rules are in force. It rises once every replica has been upgraded.
        level: Gauge,
        /// The last log entry applied.
        sequence: Gauge,
        /// Entries in the log since it was last cut.
        log_entries: Gauge,
        /// Bytes served in the last day: by publisher, and for the largest names, percent-encoded.
        served_bytes: Family<[(&'static str, String); 2], Gauge>,
        /// Downloads in the last day, likewise.
        served_downloads: Family<[(&'static str, String); 2], Gauge>,
        /// Entries and names that expiries have read while this replica led.
        expiry_reads: Counter,
        /// Their passes.
        expiry_passes: Counter,
        /// What those took, without their waits for other replicas.
        expiry_microseconds: Counter,
        /// Entries in the catalogue.
        catalogue_entries: Gauge,
        /// Publishers that have live names, and whose group has no origin left.
        stranded_publishers: Gauge,
        /// 1 for an origin group that no publisher uses, as after its removal.
        group_is_unused: Family<[(&'static str, String); 1], Gauge>,
        /// 1 while delivery waits for `registry resume`, after a rewind.
        awaits_redo: Gauge,
    }
}

impl Metrics {
    pub(crate) fn count_request(&self, kind: &'static str) {
        self.requests.get_or_create(&[("kind", kind)]).inc();
    }

    pub(crate) fn count_refusal(&self, refusal: &Refusal) {
        count_reason(&self.refusals, refusal);
    }

    pub(crate) fn count_end(&self, reason: DropReason) {
        count_reason(&self.links_ended, reason);
    }

    pub(crate) fn observe(&self, report: &Report, is_in_touch: bool, ledger: &Ledger) {
        self.leader.set((report.state.is_leader() && is_in_touch).into());
        self.term.set(report.current_term as i64);
        // Until a change of voters is committed whole, the registry cannot do without the old ones.
        let voters = ledger.membership.get_joint_config().first();
        self.voters.set(voters.map_or(0, |voters| voters.len()) as i64);
        self.votes.set(voters.is_some_and(|voters| voters.contains(&report.id)).into());
        self.era.set(ledger.era as i64);
        self.level.set(ledger.level().into());
        self.sequence.set(ledger.sequence() as i64);
        let logged = report.last_log_index.next_index().saturating_sub(report.purged.next_index());
        self.log_entries.set(logged as i64);
        self.awaits_redo.set(ledger.holds_back_delivery().into());
        self.catalogue_entries.set(ledger.catalogue.size as i64);
        let origins = ledger.tables.serving_as(Role::Origin);
        let groups = HashSet::<_>::from_iter(origins.flat_map(|it| &it.group));
        let accounts = ledger.tables.publishers.rows();
        let used = HashSet::<_>::from_iter(accounts.flat_map(|it| it.groups()));
        for group in &groups {
            let gauge = self.group_is_unused.get_or_create(&[("group", group.to_string())]);
            gauge.set((!used.contains(group)).into());
        }
        let stranded = ledger.tables.publishers.rows().filter(|it| {
            ledger.balance(&it.name).live.names > 0
                && it.groups().iter().any(|group| !groups.contains(group))
        });
        self.stranded_publishers.set(stranded.count() as i64);
    }
}
