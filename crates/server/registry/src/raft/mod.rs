//! openraft, fitted to the state machine and to control links.

pub(crate) mod ahead;
pub(crate) mod archive;
pub(crate) mod callers;
pub(crate) mod campaigns;
pub(crate) mod distances;
mod forks;
pub(crate) mod founding;
#[cfg(feature = "testing")]
pub mod fuzzing;
mod headway;
pub(crate) mod hung_disk;
mod last_commit;
mod log;
mod machine;
mod memory;
mod network;
pub(crate) mod overdue;
pub(crate) mod pace;
pub(crate) mod placement;
mod restarts;
mod runtime;
mod screening;
pub(crate) mod server;
pub(crate) mod startup;
#[cfg(test)]
pub(crate) mod storage_tests;
#[cfg(feature = "testing")]
pub mod thief;
pub(crate) mod usage;
pub(crate) mod voters;
mod vouching;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use openraft::{Config, SnapshotPolicy, alias};
use ridgeline_proof::{Label, Member};

pub(crate) use self::log::{Log, length_of};
use self::machine::Machine;
pub(crate) use self::memory::Memory;
pub(crate) use self::network::Peers;
use crate::limits::{ENTRIES_KEPT, HEARTBEAT, RAFT_LEASE, UNSAVED_ENTRIES_MAX, install_timeout};
use crate::node::Node;
use crate::state::{Encoded, Ledger, Outcome};

openraft::declare_raft_types!(
    pub(crate) Types: D = Encoded, R = Outcome, NodeId = Label, Node = Member,
        AsyncRuntime = runtime::Runtime
);

pub(crate) type Raft = openraft::Raft<Types, Machine>;
pub(crate) type LogEntry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;
pub(crate) type Report = openraft::RaftMetrics<Types>;

/// Starts Raft with campaigns turned off, until the start-up rule allows them.
async fn start(node: &Node) -> io::Result<Raft> {
    let config = Config {
        heartbeat_interval: HEARTBEAT.as_millis() as u64,
        election_timeout_min: RAFT_LEASE.as_millis() as u64 / 2,
        election_timeout_max: RAFT_LEASE.as_millis() as u64,
        enable_elect: false,
        enable_leader_restore: Some(false),
        enable_pre_vote: Some(true),
        // A replica may come back with less than it acknowledged. The start-up rule makes that safe.
        allow_log_reversion: Some(true),
        // A bulletin need only hold what was acknowledged, so it does not wait for a bulk commit.
        enable_relaxed_read: Some(true),
        snapshot_policy: SnapshotPolicy::LogsSinceLast(UNSAVED_ENTRIES_MAX),
        max_in_snapshot_log_to_keep: ENTRIES_KEPT,
        install_snapshot_timeout: install_timeout(0).as_millis() as u64,
        backoff: Some("20ms 40ms ...200ms".to_owned()),
        ..Config::default()
    };
    let config = Arc::new(config.validate().map_err(io::Error::other)?);
    let (peers, machine) = (node.peers.clone(), Machine { state: node.state.clone() });
    let raft = Raft::new(node.me.id.clone(), config, peers, node.log.clone(), machine);
    raft.await.map_err(io::Error::other)
}

/// Makes `ledger` the start of a new group with these voters, as if by one more entry. That entry
/// is in no log, so every other replica gets the ledger as a snapshot.
pub(crate) fn seat(ledger: &mut Ledger, founder: &Label, voters: impl Iterator<Item = Member>) {
    let id = match ledger.applied.take() {
        Some(last) => LogId::new(last.leader_id, last.index + 1),
        None => LogId::new(Vote::new(0, founder.clone()).leader_id, 0),
    };
    let voters: BTreeMap<_, _> = voters.map(|member| (member.id.clone(), member)).collect();
    ledger.membership = StoredMembership::new(Some(id.clone()), voters.into());
    ledger.applied = Some(id);
}
