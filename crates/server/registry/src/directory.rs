//! Who may connect, and where the other replicas are.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use ridgeline_proof::{Hash, Label, Member, Role};

use crate::state::State;

/// The member table, filled out with records that a replica with little state has from elsewhere.
pub(crate) struct Directory {
    state: Arc<State>,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    has_joined: bool,
    /// From the settings, and from other replicas at start-up.
    hearsay: BTreeMap<Label, Member>,
    /// Replicas of which it has only their own word, and which may be stolen and long expelled.
    strangers: BTreeSet<Label>,
    /// Replicas that a longer log than ours has removed, which it does only to expelled ones.
    removed: BTreeSet<Label>,
    /// The admitted addresses, and the root of the member table that they are for.
    addresses: Option<(Hash, HashSet<IpAddr>)>,
}

impl Directory {
    pub(crate) fn new(state: Arc<State>) -> Self {
        Self { state, known: Mutex::default() }
    }

    /// Takes note of records that the operator has signed.
    pub(crate) fn learn<'a>(&self, members: impl IntoIterator<Item = &'a Member>) {
        let mut known = self.known.lock();
        for member in members {
            known.strangers.remove(&member.id);
            if known.hearsay.get(&member.id).is_none_or(|old| old.serial < member.serial) {
                known.hearsay.insert(member.id.clone(), member.clone());
                known.addresses = None;
            }
        }
    }

    /// Takes note of a replica that calls while this one is starting.
    pub(crate) fn hear_from(&self, replica: &Member) {
        let mut known = self.known.lock();
        if known.has_joined {
            return;
        }
        match known.hearsay.get(&replica.id) {
            Some(old) if old.serial >= replica.serial => return,
            Some(_) => {}
            // It has nobody else's word to go by.
            None if self.state.ledger().membership.nodes().count() <= 1 => {}
            None => _ = known.strangers.insert(replica.id.clone()),
        }
        known.hearsay.insert(replica.id.clone(), replica.clone());
        known.addresses = None;
    }

    /// From now on only the log adds replicas.
    pub(crate) fn note_joined(&self) {
        let Known { has_joined, hearsay, strangers, addresses, .. } = &mut *self.known.lock();
        hearsay.retain(|id, _| !strangers.contains(id));
        (*has_joined, *addresses) = (true, None);
    }

    pub(crate) fn has_joined(&self) -> bool {
        self.known.lock().has_joined
    }

    /// Whether only its own calls name this replica. It can make a start wait, and can stop nobody.
    pub(crate) fn is_stranger(&self, replica: &Member) -> bool {
        self.known.lock().strangers.contains(&replica.id)
            && self.state.ledger().tables.members.get(&replica.id).is_none()
    }

    /// Takes note of a replica that was expelled while this one was away.
    pub(crate) fn note_removed(&self, replica: Label) {
        self.known.lock().removed.insert(replica);
    }

    /// The replicas among those records that are not expelled.
    pub(crate) fn heard_of_replicas(&self) -> Vec<Member> {
        let mut heard_of: Vec<_> = self.known.lock().hearsay.values().cloned().collect();
        heard_of.retain(|member| member.role == Role::Registry && !self.is_expelled(member));
        heard_of
    }

    /// Whether any record or longer log says so.
    pub(crate) fn is_expelled(&self, member: &Member) -> bool {
        self.latest(member).is_expelled() || self.known.lock().removed.contains(&member.id)
    }

    /// The newest record of this member.
    pub(crate) fn latest(&self, member: &Member) -> Member {
        let (ledger, known) = (self.state.ledger(), self.known.lock());
        let records = [ledger.tables.members.get(&member.id), known.hearsay.get(&member.id)];
        let newer = records.into_iter().flatten().filter(|record| record.serial > member.serial);
        newer.max_by_key(|record| record.serial).unwrap_or(member).clone()
    }

    /// An expelled replica is heard until it has lost its vote, since that change may need it.
    pub(crate) fn admits_replica(&self, credential: &Member) -> bool {
        let latest = self.latest(credential);
        let votes = || self.state.ledger().membership.voter_ids().any(|id| id == latest.id);
        credential.role == Role::Registry
            && latest.key == credential.key
            && (!latest.is_expelled() || votes())
            && !self.known.lock().removed.contains(&latest.id)
    }

    /// Edges are left out: they follow cores, which keeps the registry's load apart from their number.
    pub(crate) fn admits_address(&self, address: IpAddr) -> bool {
        let (ledger, mut known) = (self.state.ledger(), self.known.lock());
        let (members, Known { hearsay, addresses, .. }) = (&ledger.tables.members, &mut *known);
        addresses.take_if(|(root, _)| *root != members.head().root);
        let gather = || {
            let all = members.rows().chain(hearsay.values());
            let admitted =
                all.filter(|member| member.role != Role::Edge && ledger.tables.admits(member));
            let voters = ledger.membership.nodes().map(|(_, member)| member);
            let addresses = admitted.chain(voters).flat_map(|member| member.addresses.sources());
            (members.head().root, addresses.collect())
        };
        addresses.get_or_insert_with(gather).1.contains(&address)
    }
}
