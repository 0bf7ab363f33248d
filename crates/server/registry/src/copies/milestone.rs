//! The seats' word on one point of the log.

use std::io::{self, ErrorKind};

use ridgeline_proof::catalogue::{Cosignature, Cosignatures};
use ridgeline_proof::{Bulletin, Hash, PublicKey, Rank, Record, Seating, SignedSeating};
use serde::{Deserialize, Serialize};

use crate::state::Ledger;

/// Orders the states of one registry. The seating comes first, so that seats which have left outdo nobody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub(crate) rank: Rank,
    pub(crate) era: u64,
    pub(crate) sequence: u64,
}

/// What is signed of a point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Digest {
    /// The running hash of the log.
    Log(Hash),
    /// The fingerprint of the whole state, which covers that hash too.
    State(Hash),
}

/// What a seat signs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Statement {
    position: Position,
    digest: Digest,
}

impl Record for Statement {
    const DOMAIN: &'static str = "ridgeline/1 milestone";
}

impl Statement {
    pub(crate) fn of(seating: &Seating, state: &Bulletin, digest: Digest) -> Self {
        let position = Position { rank: seating.rank(), era: state.era, sequence: state.sequence };
        Self { position, digest }
    }
}

/// A statement with all that is needed to trust it, given only the anchor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Milestone {
    seating: SignedSeating,
    statement: Statement,
    signatures: Cosignatures,
}

impl Milestone {
    pub(crate) fn new(seating: SignedSeating, statement: Statement, by: Vec<Cosignature>) -> Self {
        Self { seating, statement, signatures: Cosignatures(by) }
    }

    pub(crate) fn seating(&self) -> &SignedSeating {
        &self.seating
    }

    pub(crate) fn position(&self) -> Position {
        self.statement.position
    }

    pub(crate) fn sequence(&self) -> u64 {
        self.position().sequence
    }

    pub(crate) fn digest(&self) -> Digest {
        self.statement.digest
    }

    /// Checks that a quorum of the seats of that era has signed it.
    pub(crate) fn check(&self, anchor: &PublicKey) -> io::Result<()> {
        let Self { seating, statement, signatures } = self;
        let has_signed = |key| signatures.0.iter().any(|it| it.is_by(key, statement));
        let is_true = seating.rank() == statement.position.rank
            && seating.covers(statement.position.era)
            && seating.check(anchor).is_ok()
            && seating.seats.iter().filter(|it| has_signed(&it.key)).count() >= seating.quorum();
        is_true.then_some(()).ok_or_else(|| untrue("the seats have not signed it"))
    }

    /// Checks that it is the seats' word on exactly this state.
    pub(crate) fn check_state(&self, ledger: &Ledger, anchor: &PublicKey) -> io::Result<()> {
        if self.digest() != Digest::State(ledger.fingerprint()) {
            return Err(untrue("the seats have signed another state"));
        }
        self.check(anchor)
    }
}

pub(super) fn untrue(why: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why)
}
