//! Seatings: the operator's word on which replicas certify the registry's state, and in which era.
//!
//! A bulletin counts only with the signatures of a quorum of seats. Whoever has seen a seating in
//! force takes no earlier one, and no bulletin without one.

use std::net::SocketAddr;
use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::catalogue::Head;
use crate::limits::{DEPARTED_MAX, FORMER_PANELS_MAX, SEATS_MAX, WITNESS_ORIGINS_MAX};
use crate::{
    FormerPanel, Invalid, Label, Member, PublicKey, Record, Role, SecretKey, Signed, Standing,
    WitnessOrigin, codec, era, lab,
};

/// Orders seatings: the number of the era, and then their own.
pub type Rank = (u64, u64);

/// One replica, with the key that it signs with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// The replica.
    pub id: Label,
    /// The key in its record.
    pub key: PublicKey,
    /// Its control port, for origins that have no bulletin to learn it from.
    pub address: SocketAddr,
}

impl Seat {
    /// The seat that this replica would hold.
    pub fn of(replica: &Member) -> Self {
        Self { id: replica.id.clone(), key: replica.key, address: replica.addresses.control }
    }
}

/// The state that a restore or a recovery began from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    /// The era of that state.
    pub era: u64,
    /// Its last entry of the log.
    pub sequence: u64,
    /// Its catalogue. Every later entry was made in the new era.
    pub catalogue: Head,
}

/// An era that the operator has begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Era {
    /// See [`era::after`].
    pub number: u64,
    /// What it began from.
    pub branch: Branch,
    /// The key of the replica that had that state. Empty replicas take it on that one's word.
    pub replica: PublicKey,
}

/// What a replica asks the operator to sign an [`Era`] for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EraRequest {
    /// The low part of the era's number. It is new for each attempt, so no answer serves twice.
    pub draw: u64,
    /// The replica that has the state.
    pub replica: Seat,
    /// That state.
    pub branch: Branch,
    /// The latest seating that an origin or a core has shown it. The operator's folder may have missed that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seen: Option<SignedSeating>,
}

/// The operator's answer to an [`EraRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EraPermit {
    /// The first seating of the era.
    pub seating: SignedSeating,
    /// The present records of the replicas, and then of the origins that must be heard. A backup may lack them.
    pub replicas: Vec<Signed<Member>>,
}

/// Who speaks for the registry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Seating {
    /// `None` until the first restore or recovery under seats.
    pub era: Option<Era>,
    /// Grows with each change, so that an old seating cannot be replayed.
    pub number: u64,
    /// The active replicas.
    #[serde(deserialize_with = "codec::at_most::<SEATS_MAX, _, _>")]
    pub seats: Vec<Seat>,
    /// The drained replicas. They certify nothing, but may have the latest state.
    #[serde(deserialize_with = "codec::at_most::<SEATS_MAX, _, _>")]
    pub drained: Vec<Seat>,
    /// Whether every change needs its author's signature. No later seating of the era can take that back.
    pub signed_changes: bool,
    /// The origins that are witnesses, beside the seats.
    #[serde(deserialize_with = "codec::at_most::<WITNESS_ORIGINS_MAX, _, _>")]
    pub origins: Vec<WitnessOrigin>,
    /// The witnesses of the `former` panels that have left, and may still run.
    #[serde(deserialize_with = "codec::at_most::<DEPARTED_MAX, _, _>")]
    pub departed: Vec<Seat>,
    /// The earlier panels that might still have given leases when this was signed, oldest first.
    #[serde(deserialize_with = "codec::at_most::<FORMER_PANELS_MAX, _, _>")]
    pub former: Vec<FormerPanel>,
    /// How many of the witnessing origins are a minority of all origins. The operator states it once
    /// every node runs version 0.5, and until then fewer than half of them may fail.
    #[serde(skip)]
    pub losable_origins: Option<usize>,
}

impl Serialize for Seating {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Self::serialize(&Self { former: self.listed_panels(), ..self.clone() }, to)
    }
}

impl<'de> Deserialize<'de> for Seating {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Self::deserialize(from).map(Self::reading_notes)
    }
}

impl Record for Seating {
    const DOMAIN: &'static str = "ridgeline/1 seating";
}

impl Seating {
    /// Seats the active replicas among `members`. They are its only witnesses so far.
    pub fn of<'a>(
        era: Option<Era>,
        number: u64,
        members: impl IntoIterator<Item = &'a Member>,
    ) -> Self {
        let mut seating = Self {
            era,
            number,
            seats: Vec::new(),
            drained: Vec::new(),
            signed_changes: true,
            origins: Vec::new(),
            departed: Vec::new(),
            former: Vec::new(),
            losable_origins: None,
        };
        for replica in members.into_iter().filter(|member| member.role == Role::Registry) {
            match replica.standing {
                Standing::Active => seating.seats.push(Seat::of(replica)),
                Standing::Draining => seating.drained.push(Seat::of(replica)),
                Standing::Expelled => {}
            }
        }
        seating
    }

    /// How many seats must sign.
    pub fn quorum(&self) -> usize {
        if lab::planted("one-seat-is-a-quorum") { 1 } else { self.seats.len() / 2 + 1 }
    }

    /// Whether the operator has signed that every node runs version 0.5 or later.
    pub fn is_upgraded(&self) -> bool {
        self.losable_origins.is_some()
    }

    /// The number of its era, or zero if it names none.
    pub fn era_number(&self) -> u64 {
        self.era.map_or(0, |era| era.number)
    }

    /// A later seating has a greater rank.
    pub fn rank(&self) -> Rank {
        (self.era_number(), self.number)
    }

    /// Whether its seats may certify a state of this era.
    pub fn covers(&self, era: u64) -> bool {
        self.era.map_or(era < era::SIGNED_START, |own| own.number == era)
    }

    /// The place of this replica among the seats, if it holds one with this key.
    pub fn seat_of(&self, replica: &Member) -> Option<usize> {
        self.seats.iter().position(|seat| seat.id == replica.id && seat.key == replica.key)
    }

    /// Every replica that was not expelled when it was signed.
    pub fn replicas(&self) -> impl Iterator<Item = &Seat> {
        self.seats.iter().chain(&self.drained)
    }

    /// Whether this replica is one of those, with this key.
    pub fn lists(&self, replica: &Member) -> bool {
        self.replicas().any(|seat| seat.id == replica.id && seat.key == replica.key)
    }
}

/// A seating and its signature. Call [`SignedSeating::check`] on one from a peer or a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Signed<Seating>", into = "Signed<Seating>")]
pub struct SignedSeating(Arc<(Seating, Signed<Seating>)>);

impl SignedSeating {
    /// Signs a seating. The same one always gives the same bytes.
    pub fn sign(root: &SecretKey, seating: Seating) -> Self {
        let signed = root.sign(&seating);
        Self(Arc::new((seating, signed)))
    }

    /// Checks that the operator signed it.
    pub fn check(&self, anchor: &PublicKey) -> Result<(), Invalid> {
        self.0.1.open(anchor).map(drop)
    }

    /// Whether it is later than the one that is `known`, if any is.
    pub fn is_later_than(&self, known: Option<&Self>) -> bool {
        known.is_none_or(|known| self.rank() > known.rank())
    }

    /// Puts it in the place of `known` if it is later, and says whether it was.
    pub fn replace_earlier(&self, known: &mut Option<Self>) -> bool {
        let is_later = self.is_later_than(known.as_ref());
        if is_later {
            *known = Some(self.clone());
        }
        is_later
    }
}

impl Deref for SignedSeating {
    type Target = Seating;

    fn deref(&self) -> &Seating {
        &self.0.0
    }
}

impl TryFrom<Signed<Seating>> for SignedSeating {
    type Error = Invalid;

    fn try_from(signed: Signed<Seating>) -> Result<Self, Invalid> {
        Ok(Self(Arc::new((signed.peek_unverified()?, signed))))
    }
}

impl From<SignedSeating> for Signed<Seating> {
    fn from(seating: SignedSeating) -> Self {
        seating.0.1.clone()
    }
}

/// The seatings that a registry has been given. Both are `None` until an overlay switches to seats.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats {
    /// The one whose seats certify.
    pub in_force: Option<SignedSeating>,
    /// A later one, which waits for its replicas to catch up.
    pub offered: Option<SignedSeating>,
}

impl Seats {
    /// The later of the two.
    pub fn latest(&self) -> Option<&SignedSeating> {
        self.offered.as_ref().or(self.in_force.as_ref())
    }
}
