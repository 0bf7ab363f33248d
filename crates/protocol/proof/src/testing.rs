//! An operator, publishers and signed content in a few lines, for tests. Keys come from their
//! owners' names, so every run sees the same bytes.

use std::net::SocketAddr;
use std::ops::Range;

use bytes::Bytes;

use crate::catalogue::Head;
use crate::limits::{RUN_SEGMENTS, SEGMENT_BYTES, TREE_LEAVES_MAX};
use crate::merkle::{Frontier, Tree};
use crate::{
    Addresses, Attestation, Binding, BoundFile, Branch, Bulletin, Certificate, Era, FileId, Grant,
    GrantedKey, Hash, KeyRow, Kind, Label, Member, Mirror, MirrorAction, MirrorOrder, Mirrors,
    Name, NoncePath, PayloadHash, ProvenRun, Revocation, Role, Seating, SecretKey, SignedRoot,
    SignedSeating, Standing, Stretch, Tables, VerifiedRoot, encode_proof, era, segment_count,
};

/// The key of whoever is called `owner`.
pub fn secret(owner: &str) -> SecretKey {
    SecretKey::from_seed(Hash::of(owner.as_bytes()).0)
}

/// The operator's root key.
pub fn operator() -> SecretKey {
    secret("operator")
}

/// Parses a label that is known to be valid.
pub fn label(text: &str) -> Label {
    text.parse().expect("a valid label")
}

/// Parses a name that is known to be valid.
pub fn name(text: &str) -> Name {
    text.parse().expect("a valid name")
}

/// `length` bytes that depend on `seed` and never repeat.
pub fn content(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

/// An active node with the key `secret(id)` and `address` for control and admin.
pub fn member(id: &str, role: Role, address: SocketAddr) -> Member {
    Member {
        id: label(id),
        role,
        key: secret(id).public(),
        region: label("main"),
        group: (role == Role::Origin).then(|| label("main")),
        addresses: Addresses {
            control: address,
            publish: None,
            udp: None,
            http: None,
            https: None,
            admin: address,
            ipv6: None,
            outgoing: Vec::new(),
        },
        standing: Standing::Active,
        serial: 1,
    }
}

/// For openraft's tests of storage, which number their nodes.
impl From<u64> for Label {
    fn from(number: u64) -> Self {
        label(&format!("node-{number}"))
    }
}

/// For the same tests.
impl Default for Member {
    fn default() -> Self {
        member("node", Role::Registry, ([127, 0, 0, 1], 0).into())
    }
}

/// A mirror of one folder.
pub fn mirror(url: &str, folder: &str, share: u8) -> Mirror {
    let url = url.parse().expect("a valid URL");
    Mirror { url, folders: vec![folder.to_owned()], share, addresses: Vec::new(), secret: None }
}

/// The row of the table of keys that puts these mirrors in force.
pub fn mirrors_row(mirrors: &[Mirror]) -> KeyRow {
    let sign = |mirror| {
        operator().sign(&MirrorOrder { serial: 1, era: 0, action: MirrorAction::Add(mirror) })
    };
    Mirrors::row(mirrors.iter().cloned().map(sign).collect())
}

/// A bulletin of era 0 with an empty catalogue.
pub fn bulletin(nonces: Hash, sequence: u64, tables: &Tables) -> Bulletin {
    let catalogue = Head::of(&Frontier::default());
    Bulletin { nonces, era: 0, sequence, tables: tables.head(), catalogue }
}

/// The record of `registry-AT`.
pub fn replica(at: usize) -> Member {
    member(&format!("registry-{at}"), Role::Registry, ([127, 0, 0, 1], 1).into())
}

/// The operator's seating of these [`replica`]s, for this era. A restore began from nothing.
pub fn seating(era: u64, number: u64, replicas: &[usize]) -> SignedSeating {
    let branch = Branch { era: 0, sequence: 0, catalogue: Head::of(&Frontier::default()) };
    let era = Some(Era { number: era, branch, replica: replica(0).key })
        .filter(|_| era >= era::SIGNED_START);
    let replicas = Vec::from_iter(replicas.iter().map(|&at| replica(at)));
    SignedSeating::sign(&operator(), Seating::of(era, number, &replicas))
}

/// The bulletin as the first of the `signers` gives it for its own nonce root. Those of them that have
/// a seat endorse it, and give their word for it.
pub fn certify(bulletin: Bulletin, seating: &SignedSeating, signers: &[usize]) -> Attestation {
    let issuer = replica(signers[0]);
    let keys = Vec::from_iter(signers.iter().map(|&at| secret(replica(at).id.as_str())));
    Attestation {
        bulletin: keys[0].sign(&bulletin),
        replica: operator().sign(&issuer),
        path: NoncePath::default(),
        certificate: Some(certificate(&bulletin, seating, &keys).into()),
    }
}

/// All that the holders of these keys can sign for a bulletin, as seats and as witnesses.
pub fn certificate<'a>(
    bulletin: &Bulletin,
    seating: &SignedSeating,
    keys: impl IntoIterator<Item = &'a SecretKey>,
) -> Certificate {
    let audience = crate::Audience::All;
    let mut signatures = Vec::new();
    let mut words = Vec::new();
    for key in keys {
        let Some(word) = crate::Word::sign(key, seating, bulletin, Vec::new()) else { continue };
        if usize::from(word.place) < seating.seats.len() {
            signatures
                .push((word.place, crate::Endorsements::sign(key, seating, bulletin, audience)));
        }
        words.push(word);
    }
    signatures.sort();
    words.sort_by_key(|word| word.place);
    let endorsements = crate::Endorsements { seating: seating.clone(), audience, signatures };
    Certificate { endorsements, words, revocations: Vec::new(), earlier_nonces: None }
}

/// The bulletin as `registry-0` gives it, from the only seat.
pub fn attest(bulletin: Bulletin) -> Attestation {
    certify(bulletin, &seating(bulletin.era, 1, &[0]), &[0])
}

/// Turns a full bulletin into a local one of this age, by the same replica.
pub fn made_local(mut attestation: Attestation, age: std::time::Duration) -> Attestation {
    let bulletin: Bulletin = attestation.bulletin.peek_unverified().expect("it is a full one");
    let replica = attestation.replica.peek_unverified().expect("it is a record");
    if let Some(certificate) = &mut attestation.certificate {
        std::sync::Arc::make_mut(certificate).earlier_nonces = Some(bulletin.nonces);
    }
    attestation.bulletin =
        crate::LocalBulletin { bulletin, age }.sign(&secret(replica.id.as_str()));
    attestation
}

/// A key that [`operator`] has granted to a publisher.
#[derive(Clone, Debug)]
pub struct TestKey {
    /// The private half.
    pub secret: SecretKey,
    /// Its row in the key table, not revoked.
    pub row: KeyRow,
    /// The checked grant.
    pub granted: GrantedKey,
}

impl TestKey {
    /// The publisher's key with this `number`.
    pub fn new(publisher: &str, number: u32) -> Self {
        Self::granted(label(publisher), None, number)
    }

    /// A key that may sign only names under `folder`.
    pub fn limited(folder: &str, number: u32) -> Self {
        Self::granted(name(folder).publisher(), Some(name(folder)), number)
    }

    fn granted(publisher: Label, folder: Option<Name>, number: u32) -> Self {
        let secret = secret(&format!("{publisher} {number}"));
        let grant = operator().sign(&Grant { key: secret.public(), publisher, folder });
        let row = KeyRow { id: secret.public().id(), grant, revocation: None };
        let granted = row.open(&operator().public()).expect("just signed");
        Self { secret, row, granted }
    }

    /// Its row once the operator has revoked it.
    pub fn revoked_row(&self) -> KeyRow {
        let revocation = Some(operator().sign(&Revocation { key: self.row.id }));
        KeyRow { revocation, ..self.row.clone() }
    }

    /// Signs one file, in trees of its own.
    pub fn sign_file(&self, name_text: &str, bytes: &[u8]) -> TestFile {
        self.sign_file_at(name_text, bytes, 0)
    }

    /// Signs one file that starts at `first_leaf`, as if other files came before it.
    pub fn sign_file_at(&self, name_text: &str, bytes: &[u8], first_leaf: u32) -> TestFile {
        let (name, length, digest) = (name(name_text), bytes.len() as u64, Hash::of(bytes));
        let (kind, key) = (Kind::File, self.row.id);
        let id = FileId::new(&name, kind, length, &digest);
        let payload = |index: u32| bytes.chunks(SEGMENT_BYTES).nth(index as usize).unwrap_or(&[]);
        let others = (0..first_leaf).map(|_| (Hash::ZERO, PayloadHash([0; 32])));
        let own = (0..segment_count(length)).map(|index| {
            let hash = PayloadHash::of(length, index, payload(index));
            (id.leaf(index, &hash), hash)
        });
        let all: Vec<_> = others.chain(own).collect();
        let build = |batch: &[(Hash, PayloadHash)]| {
            let (leaves, hashes): (Vec<_>, Vec<_>) = batch.iter().copied().unzip();
            (Tree::new(leaves), hashes)
        };
        let built: Vec<_> = all.chunks(TREE_LEAVES_MAX as usize).map(build).collect();
        let trees =
            built.iter().map(|(tree, _)| SignedRoot::sign_tree(&self.secret, tree)).collect();
        let binding = Binding { name, kind, length, digest, key, first_leaf, trees };
        let file = BoundFile::new(binding).expect("well shaped");
        let prove = |run: u32| {
            let from = (first_leaf + run * RUN_SEGMENTS) / TREE_LEAVES_MAX;
            let trees = built[from as usize..].iter().map(|(tree, hashes)| (tree, &hashes[..]));
            encode_proof(&file, run, &trees.collect::<Vec<_>>()).expect("just built").into()
        };
        let proofs = (0..file.runs()).map(prove).collect();
        TestFile { file, proofs, bytes: Bytes::copy_from_slice(bytes), key: self.granted.clone() }
    }
}

/// A signed file.
#[derive(Clone, Debug)]
pub struct TestFile {
    /// Its binding.
    pub file: BoundFile,
    /// The encoded proof of each of its runs.
    pub proofs: Vec<Bytes>,
    /// Its content.
    pub bytes: Bytes,
    key: GrantedKey,
}

impl TestFile {
    /// The verified roots over run `run`.
    pub fn roots(&self, run: u32) -> Vec<VerifiedRoot> {
        let check = |stretch: Stretch| VerifiedRoot::check(stretch.tree, &self.key);
        self.file.stretches(run).map(|stretch| check(stretch).expect("just signed")).collect()
    }

    /// Run `run`, proved.
    pub fn run(&self, run: u32) -> ProvenRun {
        let proof = self.proofs[run as usize].clone();
        ProvenRun::check(&self.file, run, &self.roots(run), proof).expect("just signed")
    }

    /// The payloads of these segments, as far as the file goes.
    pub fn payloads(&self, indexes: Range<u32>) -> Bytes {
        let at = |index: u32| (index as usize * SEGMENT_BYTES).min(self.bytes.len());
        self.bytes.slice(at(indexes.start)..at(indexes.end))
    }
}
