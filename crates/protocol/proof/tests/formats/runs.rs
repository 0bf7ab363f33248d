use bytes::Bytes;
use proptest::prelude::*;
use proptest::sample::Index;
use ridgeline_proof::limits::{
    PROOF_BYTES_MAX, RUN_BYTES, RUN_SEGMENTS, SEGMENT_BYTES, TREE_LEAVES_MAX,
};
use ridgeline_proof::merkle::{Tree, range_path_length, range_root};
use ridgeline_proof::testing::{TestFile, TestKey, content, name};
use ridgeline_proof::{
    Binding, BoundFile, Digester, Hash, Invalid, Kind, PayloadHash, ProvenRun, SignedRoot,
    VerifiedRoot, proof_bytes,
};

use crate::{flipped, hashes};

/// Lengths that cluster at the edges of segments and runs.
fn lengths() -> impl Strategy<Value = usize> {
    let rest = prop_oneof![Just(0), Just(1), Just(SEGMENT_BYTES - 1), 0..SEGMENT_BYTES];
    let segments = prop_oneof![0..12_usize, 62..67_usize];
    (segments, rest).prop_map(|(segments, rest)| segments * SEGMENT_BYTES + rest)
}

/// Starts that put a run in one tree, or across two.
fn first_leaves() -> impl Strategy<Value = u32> {
    prop_oneof![Just(0), 0..TREE_LEAVES_MAX, TREE_LEAVES_MAX - 66..TREE_LEAVES_MAX]
}

fn signed(length: usize, first_leaf: u32) -> TestFile {
    TestKey::new("fern", 0).sign_file_at("/fern/patch", &content(1, length), first_leaf)
}

fn prove(signed: &TestFile, file: &BoundFile, run: u32, proof: &[u8]) -> Result<(), Invalid> {
    ProvenRun::check(file, run, &signed.roots(0), Bytes::copy_from_slice(proof)).map(drop)
}

fn rebound(signed: &TestFile, change: impl FnOnce(&mut Binding)) -> Result<BoundFile, Invalid> {
    let mut binding = Binding::clone(&signed.file);
    change(&mut binding);
    BoundFile::new(binding)
}

proptest! {
    #[test]
    fn any_stretch_of_leaves_leads_to_the_root(size in 1..200_usize, first: Index, count: Index) {
        let (leaves, first) = (hashes(size), first.index(size));
        let (tree, range) = (Tree::new(leaves.clone()), first..first + 1 + count.index(size - first));
        let mut path = tree.range_path(range.clone()).into_iter();
        prop_assert_eq!(path.len(), range_path_length(first as u32..range.end as u32, size as u32));
        let root = range_root(leaves[range].to_vec(), first as u32, size as u32, &mut path);
        prop_assert_eq!((root, path.next()), (Some(tree.root()), None));
    }

    #[test]
    fn verified_payloads_are_the_file_and_give_its_digest(length in lengths(), at in first_leaves()) {
        let (signed, mut digester, mut whole) = (signed(length, at), Digester::default(), Vec::new());
        for run in (0..signed.file.runs()).map(|run| signed.run(run)) {
            prop_assert!(run.encoded().len() <= PROOF_BYTES_MAX);
            prop_assert_eq!(run.encoded().len(), proof_bytes(&signed.file, run.indexes().start / RUN_SEGMENTS));
            run.payload_hashes().iter().for_each(|hash| digester.push(PayloadHash(*hash)));
            let verified = run.admit(run.indexes().start, signed.payloads(run.indexes())).unwrap();
            whole.extend(verified.into_payloads());
        }
        prop_assert!(whole == content(1, length));
        prop_assert_eq!(digester.finish(), Hash::of(&whole));
    }

    #[test]
    fn a_changed_proof_never_verifies(length in lengths(), at in first_leaves(), bit: Index, cut: Index) {
        let signed = signed(length, at);
        let (proof, prove) = (&signed.proofs[0], |proof: &[u8]| prove(&signed, &signed.file, 0, proof));
        prop_assert!(prove(proof).is_ok());
        prop_assert!(prove(&flipped(proof, bit)).is_err());
        prop_assert!(prove(&proof[..cut.index(proof.len())]).is_err());
        prop_assert!(prove(&[proof, &[0; 32][..]].concat()).is_err());
    }

    #[test]
    fn a_changed_payload_never_verifies(length in lengths(), first: Index, count: Index, bit: Index) {
        let signed = signed(length + 1, 0);
        let (run, first) = (signed.run(0), first.index(signed.run(0).indexes().len()));
        let (first, end) = (first as u32, first + 1 + count.index(run.indexes().len() - first));
        let bytes = signed.payloads(first..end as u32);
        prop_assert_eq!(run.admit(first, &bytes[..]).unwrap().indexes(), first..end as u32);
        prop_assert_eq!(run.admit(first, flipped(&bytes, bit)).unwrap_err(), Invalid::BadPayload);
        prop_assert!(run.admit(first, [&bytes, &[0][..]].concat()).is_err());
        prop_assert!(run.admit(first + 1, &bytes[..]).is_err());
    }

    #[test]
    fn a_run_stands_for_no_other_file(length in lengths(), change in 0..4) {
        let signed = signed(length, 0);
        let other = rebound(&signed, |binding| match change {
            0 => binding.name = name("/fern/Patch"),
            1 => binding.kind = Kind::Release,
            2 => binding.digest = Hash::ZERO,
            _ => binding.length = binding.length.checked_sub(1).unwrap_or(1),
        });
        prop_assert!(prove(&signed, &other.unwrap(), 0, &signed.proofs[0]).is_err());
    }

    #[test]
    fn a_root_with_a_changed_bit_has_no_signature(bit: Index) {
        let (key, tree) = (TestKey::new("fern", 0), signed(1, 0).file.trees[0]);
        let bytes = [&tree.root.0[..], &tree.leaves.to_le_bytes(), &tree.signature.0].concat();
        let bytes = flipped(&bytes, bit);
        let mut forged = tree;
        forged.root.0.copy_from_slice(&bytes[..32]);
        forged.leaves = u32::from_le_bytes(bytes[32..36].try_into().unwrap());
        forged.signature.0.copy_from_slice(&bytes[36..]);
        prop_assert!(VerifiedRoot::check(&tree, &key.granted).is_ok());
        prop_assert_eq!(VerifiedRoot::check(&forged, &key.granted), Err(Invalid::BadSignature));
    }
}

#[test]
fn a_run_stands_for_no_other_run() {
    // Equal payloads, so that only the place tells the runs apart.
    let signed = TestKey::new("fern", 0).sign_file("/fern/zeros", &vec![0; 2 * RUN_BYTES]);
    assert_eq!(prove(&signed, &signed.file, 1, &signed.proofs[0]), Err(Invalid::BadPath));
    assert_eq!(prove(&signed, &signed.file, 2, &signed.proofs[0]), Err(Invalid::PastEnd));
}

#[test]
fn another_publishers_key_vouches_for_nothing() {
    let moss = TestKey::new("moss", 0);
    let tree = signed(100, 0).file.trees[0];
    assert_eq!(VerifiedRoot::check(&tree, &moss.granted), Err(Invalid::BadSignature));

    let trespass = moss.sign_file("/fern/patch", b"well signed, by the wrong studio");
    assert_eq!(prove(&trespass, &trespass.file, 0, &trespass.proofs[0]), Err(Invalid::WrongSigner));
}

#[test]
fn an_abandoned_upload_to_the_same_name_is_refused() {
    let (bound, abandoned) = (signed(100, 0), signed(99, 0));
    let proof = &abandoned.proofs[0];
    assert_eq!(prove(&abandoned, &bound.file, 0, proof), Err(Invalid::UnknownRoot));
    assert_eq!(prove(&bound, &bound.file, 0, proof), Err(Invalid::UnknownRoot));
}

#[test]
fn a_new_key_can_sign_the_old_tree() {
    let (old, key) = (signed(3 * SEGMENT_BYTES, 0), TestKey::new("fern", 1));
    let tree = SignedRoot::sign(&key.secret, old.file.trees[0].root, 3);
    let file = rebound(&old, |binding| (binding.key, binding.trees) = (key.row.id, vec![tree]));
    let (file, roots) = (file.unwrap(), [VerifiedRoot::check(&tree, &key.granted).unwrap()]);
    let prove = |proof: &[u8]| ProvenRun::check(&file, 0, &roots, proof.to_vec().into());

    let mut proof = old.proofs[0].to_vec();
    assert_eq!(prove(&proof).unwrap_err(), Invalid::OtherKey);
    proof[32..48].copy_from_slice(&key.row.id.0);
    assert_eq!(prove(&proof).unwrap().key(), key.row.id);
}

#[test]
fn a_run_across_two_trees_needs_both_roots() {
    let signed = signed(2 * SEGMENT_BYTES, TREE_LEAVES_MAX - 1);
    let prove =
        |roots| ProvenRun::check(&signed.file, 0, roots, signed.proofs[0].clone()).map(drop);
    let roots = signed.roots(0);
    assert_eq!(prove(&roots), Ok(()));
    assert_eq!(prove(&roots[..1]), Err(Invalid::UnknownRoot));
    assert_eq!(prove(&[]), Err(Invalid::UnknownRoot));
    assert!(rebound(&signed, |binding| binding.trees.truncate(1)).is_err());
}
