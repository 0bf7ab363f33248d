//! What witnesses send each other.

use ridgeline_proof::Hash;
use ridgeline_proof::testing::{bulletin, certificate};
use ridgeline_witness::{Head, State, fuzzing};

use super::Decoder;
use crate::limits::REPLICAS;
use crate::registry::CAST;

pub const ALL: &[Decoder] = &[Decoder { name: "witness", samples, feed: fuzzing::decode }];

fn samples() -> Vec<Vec<u8>> {
    let bulletin = bulletin(Hash::ZERO, 1, &CAST.tables);
    let endorsements = certificate(&bulletin, &CAST.seating, &CAST.secrets[REPLICAS]).endorsements;
    let state = State { head: Head { bulletin, endorsements }.into(), tables: CAST.tables.clone() };
    let revoked = CAST.editions[0][0].key.revoked_row();
    fuzzing::samples(&CAST.secrets[REPLICAS.start], state, &revoked).into()
}
