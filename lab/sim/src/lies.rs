//! What a core in an attacker's hands, credentials included, tells its edges.

use fastrand::Rng;
use ridgeline_proof::{Bulletin, NameId};
use ridgeline_wire::follow::{Round, RoundRequest};
use ridgeline_wire::frame::Header;
use ridgeline_wire::{Refusal, Span};

use crate::limits::REPLICAS;
use crate::registry::{CAST, attest};

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumIter, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
pub enum Lie {
    /// Repeats the first round that it answered.
    ReplayBulletins,
    /// Passes on fresh bulletins without the changed keys.
    WithholdKeys,
    /// Passes on the changed keys without their revocations.
    StripRevocations,
    /// Signs a bulletin for the child's nonce and tables, with its own key or a stolen seat's.
    ForgeBulletins,
    FlipBits,
    /// Sends other segments, or the same under the other key.
    SwapSegments,
    Deny,
}

pub struct Liar {
    pub lie: Lie,
    first: Option<Round>,
}

impl Liar {
    pub fn new(lie: Lie) -> Self {
        Self { lie, first: None }
    }

    pub fn twist_round(
        &mut self,
        me: usize,
        asked: &RoundRequest,
        round: &mut Round,
        random: &mut Rng,
    ) {
        match self.lie {
            Lie::ReplayBulletins => *round = self.first.get_or_insert(round.clone()).clone(),
            Lie::WithholdKeys => round.changes.keys.clear(),
            Lie::StripRevocations => {
                round.changes.keys.iter_mut().for_each(|(_, row)| row.revocation = None);
            }
            Lie::ForgeBulletins => {
                let real = round.attestation.bulletin.peek_unverified().expect("a true bulletin");
                let bulletin = Bulletin { nonces: asked.nonce, tables: asked.have, ..real };
                let stolen = REPLICAS.start;
                let mut attestation = match random.u8(..5) {
                    0 => attest(me, me, [stolen], &bulletin),
                    1 => attest(me, stolen, [], &bulletin),
                    2 => attest(stolen, stolen, [stolen], &bulletin),
                    _ => attest(stolen, stolen, [], &bulletin),
                };
                attestation.certificate.take_if(|_| random.u8(..4) == 0);
                *round = Round { attestation, changes: Default::default() };
            }
            Lie::FlipBits | Lie::SwapSegments | Lie::Deny => {}
        }
    }

    /// A liar keeps every segment under every key, revoked or not. `None` leaves it to the relay.
    pub fn answer(
        &self,
        id: u32,
        (name, span): (NameId, Span),
        random: &mut Rng,
    ) -> Option<Vec<u8>> {
        let editions = &CAST.editions[CAST.publisher_of(&name)];
        let truth = editions[0].give(span).frames(id);
        match self.lie {
            Lie::FlipBits => Some(flip(&truth, random).into()),
            Lie::SwapSegments => {
                let (edition, indexes) = (&editions[random.usize(..2)], span.indexes());
                let first = (indexes.start + random.u32(..2)) % edition.file.segments();
                Some(edition.give(Span::starting(first..first + indexes.len() as u32)).frames(id))
            }
            Lie::Deny => {
                let why = random.choice([Refusal::NotFound, Refusal::Revoked])?;
                Some(Header::refused(id, why).encode().into())
            }
            Lie::ForgeBulletins => None,
            _ => Some(truth),
        }
    }
}

/// Flips one bit: half the time in the header or the proof, which are a small part of the whole.
pub fn flip(encoded: &[u8], random: &mut Rng) -> bytes::Bytes {
    let mut bytes = encoded.to_vec();
    let within = if random.bool() { bytes.len().min(200) } else { bytes.len() };
    bytes[random.usize(..within)] ^= 1 << random.u8(..8);
    bytes.into()
}
