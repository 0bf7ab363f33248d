use proptest::prelude::*;
use proptest::sample::Index;
use ridgeline_proof::testing::{attest, bulletin, member, operator, secret};
use ridgeline_proof::{Attestation, Hash, Invalid, Nonce, NonceTree, Role, Tables, Time, codec};

use crate::{flipped, hashes};

fn of_root(root: Hash) -> Attestation {
    attest(bulletin(root, 1, &Tables::default()))
}

fn check(attestation: &Attestation, value: Hash) -> Result<(), Invalid> {
    attestation.check(&operator().public(), &Nonce { value, drawn: Time::ZERO }).map(drop)
}

proptest! {
    #[test]
    fn a_nonce_is_attested_through_two_relays(players in 1..40_usize, player: Index, bit: Index) {
        let (nonces, player) = (hashes(players + 1), player.index(players));
        let edge = NonceTree::new(nonces[..players].to_vec());
        let core = NonceTree::new(vec![Hash::ZERO, edge.root(), Hash::ZERO]);
        let attestation = edge.attest(player, &core.attest(1, &of_root(core.root())));
        prop_assert_eq!(check(&attestation, nonces[player]), Ok(()));
        prop_assert_eq!(check(&attestation, nonces[players]), Err(Invalid::BadPath));

        let damaged = codec::decode(&flipped(&codec::encode(&attestation), bit));
        prop_assert!(damaged.and_then(|damaged| check(&damaged, nonces[player])).is_err());
    }
}

#[test]
fn only_a_registry_replica_of_this_overlay_signs_bulletins() {
    let (nonce, address) = (Hash::of(b"nonce"), ([127, 0, 0, 1], 1).into());
    let signed_by = |id: &str, role, operator: &str| {
        let mut attestation = Attestation { certificate: None, ..of_root(nonce) };
        attestation.bulletin = secret(id).sign(&attestation.bulletin.peek_unverified().unwrap());
        attestation.replica = secret(operator).sign(&member(id, role, address));
        check(&attestation, nonce)
    };
    assert_eq!(signed_by("registry-7", Role::Registry, "operator"), Ok(()));
    assert_eq!(signed_by("core-0", Role::Core, "operator"), Err(Invalid::WrongSigner));
    assert_eq!(signed_by("registry-7", Role::Registry, "outsider"), Err(Invalid::BadSignature));
}
