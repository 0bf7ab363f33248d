//! Witnesses: who says that a state is the latest, and how many of them must.
//!
//! Every seat is a witness, and so are the few origins that the seating names. A change is acknowledged
//! only once those witnesses which lack it are too few to give a lease. So a state is fresh if enough
//! of them hold no later one.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::limits::{
    DEPARTED_MAX, LEASE_WITNESSES_MAX, SEATS_MAX, UNLOGGED_REVOCATIONS_MAX, WITNESS_ORIGINS_MAX,
    WITNESSES_OF_A_GROUP,
};
use crate::{
    Bulletin, Hash, KeyId, Member, PublicKey, Record, Role, Seat, Seating, SecretKey, Signature,
    Standing, codec, lab,
};

/// An origin that is a witness.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessOrigin {
    /// Its id, key and control port.
    pub seat: Seat,
    /// Where it takes revocations.
    pub publish: Option<SocketAddr>,
    /// That of the record which these are from.
    pub serial: u64,
}

impl WitnessOrigin {
    fn of(origin: &Member) -> Self {
        Self { seat: Seat::of(origin), publish: origin.addresses.publish, serial: origin.serial }
    }
}

/// Some of a seating's witnesses, by their places in [`Seating::witnesses`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Places(u128);

// A seating is made before its limits are checked, and all witnesses of the last may have left.
const _: () = assert!(2 * (SEATS_MAX + WITNESS_ORIGINS_MAX) + DEPARTED_MAX < u128::BITS as usize);

impl Places {
    /// Adds one.
    pub fn insert(&mut self, place: usize) {
        self.0 |= 1 << place;
    }

    /// Whether this is one of them.
    pub fn contains(self, place: usize) -> bool {
        self.0 >> place & 1 == 1
    }

    /// Those that are also among `other`.
    pub fn intersection(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    /// Every other place.
    pub fn complement(self) -> Self {
        Self(!self.0)
    }

    /// How many they are.
    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }
}

impl FromIterator<usize> for Places {
    fn from_iter<I: IntoIterator<Item = usize>>(places: I) -> Self {
        Self(places.into_iter().fold(0, |bits, place| bits | 1 << place))
    }
}

/// How many witnesses of each kind there are, and so which of them are enough.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Panel {
    /// The replicas, which have the first places.
    pub seats: usize,
    /// The origins.
    pub origins: usize,
    /// How many of those are a minority of all the overlay's origins, and so may fail together.
    #[serde(skip)]
    pub(crate) losable_origins: usize,
}

/// The most of `all` that are fewer than half.
pub(crate) fn minority(all: usize) -> usize {
    all.saturating_sub(1) / 2
}

impl Panel {
    /// That of an overlay whose origins are all witnesses.
    pub fn new(seats: usize, origins: usize) -> Self {
        Self { seats, origins, losable_origins: minority(origins) }
    }

    /// The same witnesses, in an overlay that has so many origins in all.
    pub fn among(self, all_origins: usize) -> Self {
        self.losing(minority(all_origins))
    }

    pub(crate) fn losing(self, origins: usize) -> Self {
        Self { losable_origins: origins.clamp(minority(self.origins), self.origins), ..self }
    }

    /// The number of witnesses.
    pub fn size(self) -> usize {
        self.seats + self.origins
    }

    /// The fewest honest words in a lease: three, or half of a small panel. One is enough only if it is
    /// alone, since otherwise no witness could be expelled without hearing of it.
    pub fn lease_size(self) -> usize {
        if self.size() <= 1 { 1 } else { self.size().div_ceil(2).clamp(2, LEASE_WITNESSES_MAX) }
    }

    /// Whether the words of these give a lease. They must also include half of the seats or half of
    /// the origins, so that most seats with most origins can always acknowledge. Where all of the
    /// witnessing origins may fail together, all the seats give one too.
    pub fn gives_lease(self, places: Places) -> bool {
        self.spare(places).is_some() || lab::planted("one-seat-is-a-quorum") && places.count() > 0
    }

    /// How many of these may fail, whichever they are, so that the rest still give a lease.
    pub fn spare(self, places: Places) -> Option<usize> {
        let spare = self.spare_if_honest(places)?;
        // Most seats then hold each change, so two of these do.
        if self.losable_origins == self.origins && self.kinds(places).0 == self.seats {
            return Some(spare.saturating_sub(self.liars_max()));
        }
        spare.checked_sub(self.liars_max())
    }

    /// How many false words a lease can bear. It takes one word more for each, which only four origins
    /// can give while every replica is down. See journal/witnesses.md.
    pub fn liars_max(self) -> usize {
        usize::from(self.seats >= LEASE_WITNESSES_MAX && self.origins > LEASE_WITNESSES_MAX)
    }

    /// Whether these could give a lease with no honest word of another witness.
    pub fn can_be_misled_by(self, places: Places) -> bool {
        self.spare_if_honest(places).is_some()
    }

    /// Whether a change is safe with these: they are most, every lease has an honest word of theirs, and
    /// they cannot all lose their disks.
    pub fn acknowledges(self, holders: Places) -> bool {
        let lacking = self.others(holders);
        let (seats, origins) = self.kinds(holders);
        2 * lacking.count() < self.size()
            && !self.can_be_misled_by(lacking)
            && (seats > minority(self.seats) || origins > self.losable_origins)
    }

    /// Whether these could have the last copies of an acknowledged change, because its other holders
    /// have lost their disks.
    pub fn may_depend_on(self, places: Places) -> bool {
        let (seats, origins) = self.kinds(places);
        self.acknowledges(self.first(seats + minority(self.seats), origins + self.losable_origins))
    }

    /// Whether these can begin to count when none does, as after a power cut or under an overlay's first
    /// seating. They must be nearly all, and include a holder of each acknowledged change.
    pub fn starts_from(self, heard: Places) -> bool {
        let unheard = self.others(heard);
        let unheard_max = usize::from(self.size() >= 4 && self.origins > 0);
        unheard.count() <= unheard_max && !self.may_depend_on(unheard)
    }

    /// The places of up to so many witnesses of each kind.
    pub(crate) fn first(self, seats: usize, origins: usize) -> Places {
        (0..self.seats).take(seats).chain((self.seats..self.size()).take(origins)).collect()
    }

    /// How many of these are seats, and how many origins.
    fn kinds(self, places: Places) -> (usize, usize) {
        let below = |end: usize| Places(places.0 & ((1 << end) - 1)).count();
        (below(self.seats), below(self.size()) - below(self.seats))
    }

    fn spare_if_honest(self, places: Places) -> Option<usize> {
        let (seats, origins) = self.kinds(places);
        let to_lose_half =
            |here: usize, all: usize| (here + 1).saturating_sub(all.div_ceil(2).max(1));
        let to_lose_both = to_lose_half(seats, self.seats) + to_lose_half(origins, self.origins);
        Some((seats + origins).checked_sub(self.lease_size())?.min(to_lose_both.checked_sub(1)?))
    }

    /// All but these.
    pub fn others(self, places: Places) -> Places {
        Places(!places.0 & ((1 << self.size()) - 1))
    }
}

impl Seating {
    /// The seats, and then the origins.
    pub fn witnesses(&self) -> impl Iterator<Item = &Seat> {
        self.seats.iter().chain(self.origins.iter().map(|origin| &origin.seat))
    }

    /// The place of the witness with this key.
    pub fn witness_place(&self, key: &PublicKey) -> Option<usize> {
        self.witnesses().position(|witness| witness.key == *key)
    }

    /// The numbers of its witnesses.
    pub fn panel(&self) -> Panel {
        Panel::new(self.seats.len(), self.origins.len()).losing(self.losable_origins.unwrap_or(0))
    }

    /// States [`Seating::losable_origins`], for the witnesses that it has.
    pub fn counting_origins(mut self, members: &[Member]) -> Self {
        let all = members.iter().filter(|it| it.role == Role::Origin && !it.is_expelled()).count();
        self.losable_origins = Some(self.panel().among(all).losable_origins);
        self
    }

    /// Goes on allowing for the loss of every witnessing origin, if the `last` seating did. Delivery may
    /// rest on the seats alone by now, and must not stop because a dead origin is expelled.
    pub fn bearing_as_much_as(mut self, last: Option<&Self>) -> Self {
        let all = Some(WITNESS_ORIGINS_MAX);
        if last.is_some_and(|last| last.losable_origins == all)
            && self.origins.len() == WITNESS_ORIGINS_MAX
        {
            self.losable_origins = all;
        }
        self
    }

    /// The same witnesses, but that a group which has too many of them gives up places to other groups.
    pub fn spread_over_groups(mut self, members: &[Member]) -> Self {
        let group = |origin: &WitnessOrigin| {
            members.iter().find(|member| member.id == origin.seat.id)?.group.as_ref()
        };
        let is_crowded = |seating: &Self, origin: &WitnessOrigin| {
            let in_group = seating.origins.iter().filter(|other| group(other) == group(origin));
            in_group.count() > WITNESSES_OF_A_GROUP
        };
        while let Some(at) = self.origins.iter().rposition(|origin| is_crowded(&self, origin)) {
            let mut fewer = self.clone();
            fewer.origins.remove(at);
            let next = self.clone().with_witnesses(members, Some(&fewer));
            match next.origins.get(fewer.origins.len()) {
                Some(newcomer) if !is_crowded(&next, newcomer) => self = next,
                _ => break,
            }
        }
        self
    }

    /// Names the origins among `members` that witness. Those of the `last` seating stay until they are
    /// expelled. Others fill the free places, from the regions that have the fewest witnesses, and
    /// from several groups if there are.
    /// Follow it with [`Seating::succeeding`].
    pub fn with_witnesses(mut self, members: &[Member], last: Option<&Self>) -> Self {
        let record = |seat: &Seat| members.iter().find(|member| member.id == seat.id);
        let renew = |origin: &WitnessOrigin| match record(&origin.seat) {
            Some(member) if member.is_expelled() => None,
            Some(member) if member.serial > origin.serial => {
                let renewed = WitnessOrigin::of(member);
                let is_same = renewed.seat == origin.seat && renewed.publish == origin.publish;
                Some(if is_same { origin.clone() } else { renewed })
            }
            _ => Some(origin.clone()),
        };
        self.origins = last.iter().flat_map(|last| &last.origins).filter_map(renew).collect();
        // Beside fewer seats, origins would be needed for a lease, and could stop delivery by failing.
        while self.seats.len() >= LEASE_WITNESSES_MAX && self.origins.len() < WITNESS_ORIGINS_MAX {
            let is_free = |member: &&Member| {
                (member.role, member.standing) == (Role::Origin, Standing::Active)
                    && self.witnesses().all(|witness| witness.id != member.id)
            };
            let crowding = |origin: &&Member| {
                let near = self.witnesses().filter_map(record);
                let near = Vec::from_iter(near.filter(|other| other.region == origin.region));
                let origins = near.iter().filter(|other| other.role == Role::Origin).count();
                let in_group = self.witnesses().filter_map(record);
                let in_group = in_group.filter(|other| other.group == origin.group).count();
                (in_group >= WITNESSES_OF_A_GROUP, near.len(), origins, origin.id.clone())
            };
            let Some(origin) = members.iter().filter(is_free).min_by_key(crowding) else { break };
            self.origins.push(WitnessOrigin::of(origin));
        }
        self
    }
}

/// What a witness signs.
#[derive(Serialize, Deserialize)]
struct Testimony {
    seating: (u64, u64),
    era: u64,
    nonces: Hash,
    sequence: u64,
    revoked: Vec<KeyId>,
}

impl Record for Testimony {
    const DOMAIN: &'static str = "ridgeline/1 word";
}

/// One witness's word on what it held after some nonces were drawn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Word {
    /// Its place in [`Seating::witnesses`].
    pub place: u8,
    /// It held no later state.
    pub sequence: u64,
    /// The keys that are valid in that state, and that it knew to be revoked.
    #[serde(deserialize_with = "codec::at_most::<UNLOGGED_REVOCATIONS_MAX, _, _>")]
    pub revoked: Vec<KeyId>,
    signature: Signature,
}

impl Word {
    /// Says that `held` has the latest state that is known. `None` if `key` is no witness's.
    pub fn sign(
        key: &SecretKey,
        seating: &Seating,
        held: &Bulletin,
        revoked: Vec<KeyId>,
    ) -> Option<Self> {
        let place = seating.witness_place(&key.public())? as u8;
        let mut word =
            Self { place, sequence: held.sequence, revoked, signature: Signature([0; 64]) };
        word.signature = key.sign_detached(&word.testimony(seating, held));
        Some(word)
    }

    /// Whether it is a true word for the bulletin's nonces, of a witness that held nothing later.
    pub fn vouches_for(&self, seating: &Seating, bulletin: &Bulletin) -> bool {
        let Some(witness) = seating.witnesses().nth(self.place.into()) else { return false };
        self.sequence <= bulletin.sequence
            && witness
                .key
                .verify_detached(&self.testimony(seating, bulletin), &self.signature)
                .is_ok()
    }

    fn testimony(&self, seating: &Seating, bulletin: &Bulletin) -> Testimony {
        Testimony {
            seating: seating.rank(),
            era: bulletin.era,
            nonces: bulletin.nonces,
            sequence: self.sequence,
            revoked: self.revoked.clone(),
        }
    }
}
