//! What a dishonest relay can send in place of a true answer, each with the check that it meets.

use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use ridgeline_proof::catalogue::{self, Act, ChannelMove, Entry, EntryProof, Head, Page};
use ridgeline_proof::merkle::{Frontier, Tree};
use ridgeline_proof::testing::{made_local, name};
use ridgeline_proof::{
    Attestation, BoundFile, ChannelRow, Hash, Nonce, NonceTree, Row, RowProof, Table, Tables, Time,
    UploadId, VerifiedRoot, codec,
};
use ridgeline_wire::follow::{Elsewhere, Round, RoundReply, RoundRequest};

use super::{Decoder, encode_each, message};
use crate::limits::REPLICAS;
use crate::registry::{CAST, Registry};

pub const ALL: &[Decoder] = &[
    Decoder { name: "run-proof", samples: run_proofs, feed: run_proof },
    Decoder {
        name: "attestation",
        samples: || encode_each([&ROUND.attestation]),
        feed: attestation,
    },
    Decoder {
        name: "local-attestation",
        samples: || encode_each([&*LOCAL]),
        feed: local_attestation,
    },
    Decoder {
        name: "certified-attestation",
        samples: || vec![CERTIFIED.attestation.clone().encode()],
        feed: certified_attestation,
    },
    Decoder { name: "round-reply", samples: rounds, feed: round },
    Decoder {
        name: "row-proof",
        samples: row_proofs,
        feed: |bytes| row(bytes, &CAST.tables.keys) | row(bytes, &CHANNELS),
    },
    Decoder { name: "catalogue-entry", samples: entry_samples, feed: entry },
    Decoder { name: "entry-proof", samples: entry_proofs, feed: entry_proof },
    Decoder { name: "catalogue-page", samples: pages, feed: page },
];

const NONCE: Nonce = Nonce { value: Hash([5; 32]), drawn: Time::ZERO };

static ROOTS: LazyLock<Vec<VerifiedRoot>> =
    LazyLock::new(|| CAST.editions.iter().map(|[first, _]| first.signed.roots(0)[0]).collect());

/// As an overlay without seats makes it.
static ROUND: LazyLock<Round> = LazyLock::new(|| {
    let mut round = CERTIFIED.clone();
    round.attestation.certificate = None;
    round
});

static CERTIFIED: LazyLock<Round> = LazyLock::new(|| {
    let tree = NonceTree::new(vec![Hash::ZERO, NONCE.value, Hash([1; 32])]);
    let request =
        RoundRequest { nonce: tree.root(), have: Tables::default().head(), urgent: false };
    let round = Registry::new().round(REPLICAS.start, &request).expect("it leads");
    Round { attestation: tree.attest(1, &round.attestation), ..round }
});

static LOCAL: LazyLock<Attestation> =
    LazyLock::new(|| made_local(ROUND.attestation.clone(), Duration::from_millis(300)));

static CHANNELS: LazyLock<Table<ChannelRow>> = LazyLock::new(|| {
    let row = |number| ChannelRow { channel: name(&format!("/a/{number}")), release: name("/a/b") };
    (0..5).fold(Table::default(), |table, number| table.with(row(number)).expect("a few rows"))
});

static LOG: LazyLock<(Vec<Bytes>, Tree, Head)> = LazyLock::new(|| {
    let encoded: Vec<Bytes> = encode_each(entries()).into_iter().map(Into::into).collect();
    let tree = Tree::new(encoded.iter().map(|entry| catalogue::leaf(entry)).collect());
    let head = Head { size: encoded.len() as u64, root: tree.root() };
    (encoded, tree, head)
});

/// Each file's last run: some are short, and their paths differ.
fn run_proofs() -> Vec<Vec<u8>> {
    CAST.editions.iter().filter_map(|[it, _]| Some(it.signed.proofs.last()?.to_vec())).collect()
}

fn run_proof(bytes: &[u8]) -> bool {
    CAST.editions.iter().zip(&*ROOTS).any(|([edition, _], root)| {
        let last = edition.file.runs() - 1;
        let accepted =
            ridgeline_proof::ProvenRun::check(&edition.file, last, &[*root], bytes.to_vec().into())
                .is_ok();
        assert_eq!(accepted, edition.signed.proofs[last as usize] == bytes);
        accepted
    })
}

fn attestation(bytes: &[u8]) -> bool {
    message::<Attestation>(bytes).is_some_and(|attestation| is_confirmed(&attestation))
}

fn certified_attestation(bytes: &[u8]) -> bool {
    let confirmed =
        Attestation::decode(bytes).and_then(|attestation| attestation.check(&CAST.anchor, &NONCE));
    confirmed.is_ok_and(|confirmed| confirmed.meets(Some(&CAST.seating)))
}

fn local_attestation(bytes: &[u8]) -> bool {
    let Some(attestation) = message::<Attestation>(bytes) else { return false };
    let nonce = Nonce { drawn: Time::ZERO + Duration::from_secs(9), ..NONCE };
    let accepted = attestation.check_local(&CAST.anchor, &nonce).is_ok();
    let is_true =
        is_confirmed(&attestation) || codec::encode(&attestation) == codec::encode(&*LOCAL);
    assert_eq!(accepted, is_true);
    accepted
}

fn is_confirmed(attestation: &Attestation) -> bool {
    let accepted = attestation.check(&CAST.anchor, &NONCE).is_ok();
    let is_true = codec::encode(attestation) == codec::encode(&ROUND.attestation);
    // A true bulletin may come with a false certificate.
    assert!(accepted == is_true || is_true && attestation.certificate.is_some());
    accepted
}

fn rounds() -> Vec<Vec<u8>> {
    let elsewhere = Elsewhere { leader: Some(CAST.members[0].id.clone()) };
    encode_each([Ok(ROUND.clone()), Err(elsewhere), Ok(CERTIFIED.clone())])
}

fn round(bytes: &[u8]) -> bool {
    let reply = message::<RoundReply>(bytes);
    let Some(Ok(Round { attestation, changes })) = reply else { return reply.is_some() };
    let Ok(tables) = Tables::default().apply(changes, &CAST.tables.head()) else { return false };
    assert_eq!(codec::encode(&tables.all_rows()), codec::encode(&CAST.tables.all_rows()));
    is_confirmed(&attestation)
}

fn row_proofs() -> Vec<Vec<u8>> {
    fn first<R: Row>(table: &Table<R>) -> Vec<Vec<u8>> {
        encode_each(table.rows().next().and_then(|row| table.prove(&row.key())))
    }
    [first(&CAST.tables.keys), first(&CHANNELS)].concat()
}

fn row<R: Row + PartialEq>(bytes: &[u8], table: &Table<R>) -> bool {
    let truth = table.rows().next().expect("the table has rows");
    let proved =
        message::<RowProof<R>>(bytes).and_then(|it| it.check(&truth.key(), &table.head()).ok());
    proved.inspect(|row| assert_eq!(row, truth)).is_some()
}

fn entries() -> impl Iterator<Item = Entry> {
    let bindings = CAST.editions.iter().map(|[it, _]| Entry::Bind((**it.file).clone()));
    bindings.chain([Entry::Retire(name("/a/b")), Entry::Abort(UploadId([1; 16]))])
}

/// One entry of every kind.
fn entry_samples() -> Vec<Vec<u8>> {
    let by = Act { key: None, unix_seconds: 1 };
    let moved = ChannelMove { channel: name("/a/c"), from: None, to: Some(name("/a/b")), by };
    let held = Entry::Hold { name: name("/a/b"), by };
    encode_each(entries().chain([
        held,
        Entry::Free(name("/a/b")),
        Entry::Channel(moved),
        Entry::Revive { name: name("/a/b"), by },
        Entry::Placed { group: "main".parse().ok(), entries: 2 },
    ]))
}

/// A thief can sign a binding of any shape.
fn entry(bytes: &[u8]) -> bool {
    let entry = message::<Entry>(bytes);
    let Some(Entry::Bind(binding)) = entry else { return entry.is_some() };
    let Ok(file) = BoundFile::new(binding) else { return false };
    for index in [0, file.segments() / 2, file.segments() - 1] {
        let place = file.place(index).expect("an index in the file");
        assert!(place.leaf < place.tree.leaves);
    }
    assert!(file.place(file.segments()).is_err());
    true
}

fn entry_proofs() -> Vec<Vec<u8>> {
    let (encoded, tree, _) = &*LOG;
    encode_each([EntryProof {
        position: 1,
        path: tree.path(1).collect(),
        entry: encoded[1].clone(),
    }])
}

fn entry_proof(bytes: &[u8]) -> bool {
    let truth = &*CAST.editions[1][0].file;
    let (length, proof) = (EntryProof::encoded_length(bytes), message::<EntryProof>(bytes));
    assert!(proof.is_none() || length == Ok(bytes.len()));
    let proved = proof.and_then(|it| it.check(&truth.name_id(), &LOG.2).ok());
    proved.inspect(|file| assert_eq!(file, truth)).is_some()
}

fn pages() -> Vec<Vec<u8>> {
    let (encoded, tree, _) = &*LOG;
    let page =
        |last| Ok(Page { entries: encoded[..=last].to_vec(), path: tree.path(last).collect() });
    encode_each::<Result<Page, Elsewhere>>([0, 2, encoded.len() - 1].map(page))
}

fn page(bytes: &[u8]) -> bool {
    let Some(Ok(page)) = message::<Result<Page, Elsewhere>>(bytes) else { return false };
    let accepted = page.check(&Frontier::default(), &LOG.2).is_ok();
    assert!(!accepted || LOG.0.starts_with(&page.entries));
    accepted
}
