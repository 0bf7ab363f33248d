//! The second line behind the start-up rule: a replica never gives up an entry that it has applied.
//!
//! Former voters whose hosts have gone back whole can start a history of their own, since nothing
//! tells them of the others. Raft would let either history overwrite the other.

use std::io;

use ridgeline_proof::Label;

use super::LogId;
use super::network::Call;
use crate::node::Node;

/// Fails if `call` comes from a leader whose log lacks an entry that is committed here.
pub(super) fn check(node: &Node, leader: &Label, call: &Call) -> io::Result<()> {
    let ledger = node.state.ledger();
    let Some(applied) = &ledger.applied else { return Ok(()) };
    // Installing a snapshot can leave entries behind that were never committed.
    let is_log_applied = node.log.id_at(applied.index).as_ref() == Some(applied);
    let differs = |theirs: &LogId| match theirs.index.cmp(&applied.index) {
        std::cmp::Ordering::Less => {
            let ours = node.log.id_at(theirs.index).filter(|_| is_log_applied);
            theirs.leader_id > applied.leader_id || ours.is_some_and(|ours| ours != *theirs)
        }
        std::cmp::Ordering::Equal => theirs != applied,
        std::cmp::Ordering::Greater => theirs.leader_id < applied.leader_id,
    };
    let (vote, has_forked) = match call {
        Call::Append(request) | Call::AppendShort(request, _) => {
            let entries = request.entries.iter().map(|entry| &entry.log_id);
            (&request.vote, request.prev_log_id.iter().chain(entries).any(differs))
        }
        Call::Snapshot(vote, meta) => {
            let voters_since = meta.last_membership.log_id();
            let misses_voters = meta.last_log_id.as_ref().is_some_and(|last| last >= applied)
                && voters_since < ledger.membership.log_id();
            (vote, misses_voters || meta.last_log_id.iter().chain(voters_since).any(differs))
        }
        _ => return Ok(()),
    };
    // A deposed leader may have other entries, and Raft refuses it.
    if !has_forked || node.log.vote().is_none_or(|own| vote.leader_id < own.leader_id) {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "{leader} leads a history that lacks entries which this replica knows were committed, so \
         one side has started from old disks. Delete nothing. Stop every replica, run `ridgeline \
         registry recover` on each to see what it holds, and then with --force on one whose disk \
         was never replaced, whatever its term"
    )))
}
