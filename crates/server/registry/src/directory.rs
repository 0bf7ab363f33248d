//! Who may connect, and where the other replicas are.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use ridgeline_control::OUTGOING;
use ridgeline_proof::{
    Hash, Invalid, Label, Member, PublicKey, Role, Seat, SignedSeating, Standing,
};
use tokio::time::Instant;

use crate::state::{Ledger, State};

/// The member table, filled out with records that a replica with little state has from elsewhere.
pub(crate) struct Directory {
    anchor: PublicKey,
    state: Arc<State>,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    has_joined: bool,
    /// From the settings, and from other replicas at start-up.
    hearsay: BTreeMap<Label, Member>,
    /// The latest from its settings, from other replicas and from origins.
    seating: Option<SignedSeating>,
    /// The origins that have reported since the start, and the seating that each has stored.
    origins: BTreeMap<Label, Option<SignedSeating>>,
    /// Replicas that a longer log than ours has removed, which it does only to expelled ones.
    removed: BTreeSet<Label>,
    /// Replicas that stand in the way of an overdue record, and until when they are refused.
    shunned: Option<(Vec<Label>, Instant)>,
    /// The admitted addresses, and the root of the member table that they are for.
    addresses: Option<(Hash, HashSet<IpAddr>)>,
}

impl Directory {
    pub(crate) fn new(anchor: PublicKey, state: Arc<State>) -> Self {
        Self { anchor, state, known: Mutex::default() }
    }

    /// Takes note of records that the operator has signed.
    pub(crate) fn learn<'a>(&self, members: impl IntoIterator<Item = &'a Member>) {
        let mut known = self.known.lock();
        for member in members {
            if known.hearsay.get(&member.id).is_none_or(|old| old.serial < member.serial) {
                known.hearsay.insert(member.id.clone(), member.clone());
                known.addresses = None;
            }
        }
    }

    /// What may be believed of a record that another replica has sent, which has no signature. Only the
    /// seating and this replica's own records count, once it knows of seats.
    pub(crate) fn believable(&self, claimed: &Member) -> Member {
        let Some(seating) = self.seating() else { return claimed.clone() };
        match seating.replicas().find(|seat| seat.id == claimed.id) {
            Some(seat) => self.record_for(seat, claimed),
            None => self.latest(&Member {
                serial: 0,
                role: Role::Registry,
                standing: Standing::Active,
                ..claimed.clone()
            }),
        }
    }

    /// The record to call a seat by. If none is known, it is `template` with what the seating says, and
    /// any signed record replaces it.
    pub(crate) fn record_for(&self, seat: &Seat, template: &Member) -> Member {
        let mut record = Member {
            id: seat.id.clone(),
            role: Role::Registry,
            key: seat.key,
            standing: Standing::Active,
            serial: 0,
            ..template.clone()
        };
        record.addresses.control = seat.address;
        self.latest(&record)
    }

    /// Where to call a replica. A seating that the log has yet to bring may know of a move.
    pub(crate) fn address_of(&self, replica: &Member) -> SocketAddr {
        let record = self.latest(replica);
        let news = self.unlogged_seating();
        let seat =
            news.iter().flat_map(|seating| seating.replicas()).find(|seat| seat.id == record.id);
        seat.map_or(record.addresses.control, |seat| seat.address)
    }

    fn unlogged_seating(&self) -> Option<SignedSeating> {
        self.seating().filter(|seating| seating.is_later_than(self.state.ledger().seats().latest()))
    }

    /// Refuses these replicas for a time, unless some are refused already. Says whether it does.
    pub(crate) fn shun(&self, replicas: &[Label], time: Duration) -> bool {
        let shunned = &mut self.known.lock().shunned;
        let is_free = shunned.as_ref().is_none_or(|(_, until)| *until <= Instant::now());
        if is_free {
            *shunned = Some((replicas.to_vec(), Instant::now() + time));
        }
        is_free
    }

    /// Ends that early.
    pub(crate) fn shun_nobody(&self) {
        self.known.lock().shunned = None;
    }

    fn is_shunned(&self, replica: &Label) -> bool {
        let shunned = &self.known.lock().shunned;
        shunned
            .as_ref()
            .is_some_and(|(replicas, until)| replicas.contains(replica) && Instant::now() < *until)
    }

    /// Takes note of a replica that calls while this one is starting.
    pub(crate) fn hear_from(&self, replica: &Member) {
        if !self.has_joined() {
            self.learn([replica]);
        }
    }

    /// From now on only the log adds replicas.
    pub(crate) fn note_joined(&self) {
        self.known.lock().has_joined = true;
    }

    pub(crate) fn has_joined(&self) -> bool {
        self.known.lock().has_joined
    }

    /// The latest seating that it has heard of. The registry may not have been given it yet.
    pub(crate) fn seating(&self) -> Option<SignedSeating> {
        let mut latest = self.known.lock().seating.clone();
        if let Some(logged) = self.state.ledger().seats().latest() {
            logged.replace_earlier(&mut latest);
        }
        latest
    }

    /// Takes note of a seating from a replica's folder. The operator may have signed an era that never
    /// began, as in a rehearsal, so that alone must not stop a replica that has state.
    pub(crate) fn learn_signed_seating(
        &self,
        seating: Option<&SignedSeating>,
    ) -> Result<(), Invalid> {
        let ledger = self.state.ledger();
        self.learn_seating(seating.filter(|new| ledger.applied.is_none() || new.covers(ledger.era)))
    }

    /// Takes note of a seating that a registry has been given, if it is later. Fails if the operator has
    /// not signed it.
    pub(crate) fn learn_seating(&self, seating: Option<&SignedSeating>) -> Result<(), Invalid> {
        if let Some(seating) = seating.filter(|new| new.is_later_than(self.seating().as_ref())) {
            seating.check(&self.anchor)?;
            seating.replace_earlier(&mut self.known.lock().seating);
        }
        Ok(())
    }

    /// Takes note that an origin has reported. Its seating must have been learned first.
    pub(crate) fn hear_origin(&self, origin: &Member, stored: Option<SignedSeating>) {
        self.known.lock().origins.insert(origin.id.clone(), stored);
    }

    /// Whether this origin has reported since the start.
    pub(crate) fn has_heard(&self, origin: &Label) -> bool {
        self.known.lock().origins.contains_key(origin)
    }

    /// Whether most origins have reported since the start, so that it knows of every voter.
    pub(crate) fn has_heard_origins(&self) -> bool {
        let ledger = self.state.ledger();
        let hearsay = Vec::from_iter(self.known.lock().hearsay.values().cloned());
        let named = ledger.tables.members.rows().chain(&hearsay);
        let origins = named.filter(|member| member.role == Role::Origin);
        let standings = BTreeMap::from_iter(
            origins.map(|origin| (&origin.id, self.latest(origin).is_expelled())),
        );
        let present = standings.values().filter(|is_expelled| !**is_expelled).count();
        // One that no record names counts too, since it may have replaced those that are named.
        let counts = |id: &&Label| standings.get(id) != Some(&true);
        present == 0 || 2 * self.known.lock().origins.keys().filter(counts).count() > present
    }

    /// Whether a replica may get a vote. Every origin must first have stored a seating that names it, so
    /// that any majority of them can tell replicas which have lost their memory.
    pub(crate) fn is_announced(&self, ledger: &Ledger, replica: &Member) -> bool {
        let Some(latest) = ledger.seats().latest() else { return true };
        if latest.seat_of(replica).is_none() {
            OUTGOING.warn(format_args!("{} has no seat; run `ridgeline overlay sync`", replica.id));
            return false;
        }
        let known = self.known.lock();
        let lacks_it = |origin: &&Member| {
            let stored = known.origins.get(&origin.id).and_then(Option::as_ref);
            stored.is_none_or(|stored| stored.replicas().all(|seat| seat.id != replica.id))
        };
        let Some(origin) = ledger.tables.serving_as(Role::Origin).find(lacks_it) else {
            return true;
        };
        OUTGOING.warn(format_args!(
            "{} gets no vote until {} has stored its seat. If that is down, start or expel it",
            replica.id, origin.id
        ));
        false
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

    /// Whether any record, seating or longer log says so.
    pub(crate) fn is_expelled(&self, member: &Member) -> bool {
        self.latest(member).is_expelled()
            || self
                .is_unlisted(member, |seating| seating.replicas().any(|seat| seat.id == member.id))
            || self.known.lock().removed.contains(&member.id)
    }

    /// Whether the latest seating leaves a replica out, and the member table cannot know better.
    fn is_unlisted(&self, replica: &Member, is_listed: impl Fn(&SignedSeating) -> bool) -> bool {
        let ledger = self.state.ledger();
        self.seating().is_some_and(|seating| {
            let is_news = seating.is_later_than(ledger.seats().latest());
            !is_listed(&seating) && (is_news || ledger.tables.members.get(&replica.id).is_none())
        })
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
        let ledger = self.state.ledger();
        let votes = ledger.membership.voter_ids().any(|id| id == latest.id);
        let is_member = if latest.is_expelled() {
            // A folder from a backup signs an expulsion with an earlier key, or one that nobody has.
            let voter = ledger.membership.get_node(&latest.id);
            votes && voter.is_some_and(|voter| has_same_or_later_key(credential, voter))
        } else {
            let is_unlisted = self.is_unlisted(credential, |seating| seating.lists(credential));
            latest.key == credential.key && (votes || !is_unlisted)
        };
        credential.role == Role::Registry
            && is_member
            && !self.is_shunned(&latest.id)
            && !self.known.lock().removed.contains(&latest.id)
    }

    /// Edges are left out: they follow cores, which keeps the registry's load apart from their number.
    pub(crate) fn admits_address(&self, address: IpAddr) -> bool {
        let is_at = |seat: &Seat| seat.address.ip() == address;
        if self.unlogged_seating().is_some_and(|seating| seating.replicas().any(is_at)) {
            return true;
        }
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

/// Raft's membership learns of a new key a moment after the member table does.
fn has_same_or_later_key(credential: &Member, voter: &Member) -> bool {
    credential.key == voter.key || credential.serial > voter.serial && !credential.is_expelled()
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::{member, operator, replica, secret};

    use super::*;
    use crate::raft::founding::first_ledger;
    use crate::raft::seat;

    #[test]
    fn the_key_in_an_expulsion_does_not_decide_who_is_heard() {
        let folder = tempfile::tempdir().unwrap();
        let anchor = operator().public();
        let state = Arc::new(State::open(folder.path(), anchor).unwrap());
        let directory = Directory::new(anchor, state.clone());
        let replaced = replica(1);
        let voting = Member { key: secret("second").public(), serial: 2, ..replica(1) };
        let later = Member { key: secret("third").public(), serial: 3, ..replica(1) };
        let expulsion = Member { standing: Standing::Expelled, serial: 9, ..replaced.clone() };
        let admitted =
            || [&replaced, &voting, &later, &expulsion].map(|peer| directory.admits_replica(peer));

        let mut ledger = first_ledger(&replica(0), &[replica(0), voting.clone()], None).unwrap();
        ledger.set_member(expulsion.clone()).unwrap();
        state.replace(ledger.clone()).unwrap();
        assert_eq!(admitted(), [false, true, true, false]);

        seat(&mut ledger, &replica(0).id, [replica(0)].into_iter());
        state.replace(ledger).unwrap();
        assert_eq!(admitted(), [false; 4]);
    }

    /// It has heard of no seating since its expulsion.
    #[test]
    fn an_expelled_origin_that_still_runs_counts_toward_no_majority() {
        let folder = tempfile::tempdir().unwrap();
        let anchor = operator().public();
        let directory =
            Directory::new(anchor, Arc::new(State::open(folder.path(), anchor).unwrap()));
        let origins = [0, 1, 2, 3].map(|number| {
            member(&format!("origin-{number}"), Role::Origin, ([127, 0, 0, 1], 7000).into())
        });
        directory.learn(&origins);
        directory.learn([&Member {
            standing: Standing::Expelled,
            serial: 9,
            ..origins[0].clone()
        }]);
        directory.hear_origin(&origins[0], None);
        directory.hear_origin(&origins[1], None);
        assert!(!directory.has_heard_origins());
        directory.hear_origin(&origins[2], None);
        assert!(directory.has_heard_origins());
    }
}
