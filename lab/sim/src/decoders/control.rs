//! Messages on control links, whose senders may hold a stolen key or a captured relay's.

use ridgeline_control::{Credential, Purpose};
use ridgeline_proof::catalogue::compaction::{
    GapProof, SignedCompaction, Statement, are_ordered, subtrees,
};
use ridgeline_proof::catalogue::withdrawals::{SignedWithdrawals, Withdrawals};
use ridgeline_proof::catalogue::{Cosignature, Cosignatures};
use ridgeline_proof::catalogue::{Entry, EntryProof, Head, leaf};
use ridgeline_proof::testing::{label, member, name, operator, seating, secret};
use ridgeline_proof::{
    Binding, Challenge, Hash, Kind, PayloadHash, Receipt, Revocation, Role, Tables, UploadId, codec,
};
use ridgeline_registry::fuzzing;
use ridgeline_registry_client::{
    self as registry, Answer, Change, ChangeId, Commit, NameState, Query,
};
use ridgeline_upload::limits::TREE_BYTES_MAX;
use ridgeline_upload::{
    self as upload, Chunk, Described, Fetch, Fingerprint, Layout, Need, Offered, Put, Refused, Run,
    Sketch, Success,
};
use ridgeline_wire::follow::{
    BindingsReply, BindingsRequest, CatalogueRequest, PageRequest, RoundRequest, SeatingReply,
    SeatingReport, SparseRequest, WithdrawalsReply,
};
use ridgeline_wire::served::{Amount, Item, NumberedReport, Report, Stretch, Tally};

use super::{Decoder, encode_each, message};
use crate::registry::CAST;

pub const ALL: &[Decoder] = &[
    Decoder { name: "greeting", samples: greetings, feed: greeting },
    Decoder { name: "follower-request", samples: follower_requests, feed: follower_request },
    Decoder { name: "catalogue-request", samples: catalogue_requests, feed: catalogue_request },
    Decoder { name: "compaction", samples: compactions, feed: compaction },
    Decoder { name: "withdrawals", samples: withdrawals_replies, feed: withdrawals_reply },
    Decoder { name: "bindings", samples: bindings_replies, feed: bindings_reply },
    Decoder { name: "seating", samples: seating_replies, feed: seating_reply },
    Decoder { name: "served", samples: served_reports, feed: served_report },
    Decoder { name: "gap-proof", samples: gap_proofs, feed: gap_proof },
    Decoder { name: "registry-request", samples: registry_requests, feed: registry_request },
    Decoder { name: "registry-reply", samples: registry_replies, feed: registry_reply },
    Decoder { name: "upload-request", samples: upload_requests, feed: upload_request },
    Decoder { name: "upload-reply", samples: upload_replies, feed: upload_reply },
    Decoder { name: "raft", samples: fuzzing::samples, feed: fuzzing::read },
];

const UPLOAD: UploadId = UploadId([4; 16]);
const CHALLENGE: Challenge = Challenge { clock: 1, issued_ms: 2 };

fn binding() -> Binding {
    (**CAST.editions[1][0].file).clone()
}

fn receipt() -> ridgeline_proof::Signed<Receipt> {
    let (origin, bindings) = (label("origin-0"), Receipt::hash_bindings(&[binding()]));
    operator().sign(&Receipt {
        weight: None,
        origin,
        incarnation: 0,
        upload: UPLOAD,
        challenge: CHALLENGE,
        bindings,
    })
}

fn greetings() -> Vec<Vec<u8>> {
    encode_each([
        (Credential::Node(CAST.credentials[0].clone()), Purpose::Rounds),
        (Credential::Publisher(CAST.editions[0][0].key.row.grant.clone()), Purpose::Upload),
        (Credential::Operator, Purpose::Registry),
    ])
}

/// The records are parsed unverified too, since the fuzzer cannot sign.
fn greeting(bytes: &[u8]) -> bool {
    match message::<(Credential, Purpose)>(bytes) {
        Some((Credential::Node(member), _)) => member.peek_unverified().is_ok(),
        Some((Credential::Publisher(grant), _)) => grant.peek_unverified().is_ok(),
        other => other.is_some(),
    }
}

fn follower_requests() -> Vec<Vec<u8>> {
    let round = RoundRequest { nonce: Hash::ZERO, have: CAST.tables.head(), urgent: true };
    vec![codec::encode(&round), codec::encode(&PageRequest { from: 3, size: 900 })]
}

fn follower_request(bytes: &[u8]) -> bool {
    let changes = message::<RoundRequest>(bytes).map(|it| CAST.tables.changes_since(&it.have));
    changes.is_some() | message::<PageRequest>(bytes).is_some()
}

fn catalogue_requests() -> Vec<Vec<u8>> {
    let page = SparseRequest { positions: 3..900, gaps: vec![3..70, 71..800], size: 900 };
    encode_each([
        CatalogueRequest::Page(page),
        CatalogueRequest::Gaps { size: 900_000, skipped: 1 << 18 },
        CatalogueRequest::Compaction { after: 900 },
        CatalogueRequest::Withdrawals(PageRequest { from: 3, size: 900 }),
        CatalogueRequest::Bindings(BindingsRequest {
            size: 900,
            names: vec![(name("/a/b").id(), 2)],
        }),
        CatalogueRequest::Replicas,
        CatalogueRequest::Seating(SeatingReport {
            latest: Some(seating(0, 1, &[0])),
            is_stored: true,
        }),
    ])
}

fn catalogue_request(bytes: &[u8]) -> bool {
    match codec::decode(bytes) {
        Ok(CatalogueRequest::Page(SparseRequest { positions, gaps, .. })) => {
            are_ordered(&gaps, positions) && gaps.iter().all(|gap| subtrees(gap).count() <= 128)
        }
        other => other.is_ok(),
    }
}

fn served_reports() -> Vec<Vec<u8>> {
    let items = [Item::Release(name("/a/1")), Item::File(name("/a/b")), Item::Other];
    let rows = Vec::from(items.map(|item| (label("a"), item, Amount { bytes: 9, downloads: -1 })));
    let stretch = Stretch { run: 9, counted: 3, until: 4, age_ms: 1000 };
    vec![codec::encode(&rows), codec::encode(&(&rows, stretch))]
}

fn served_report(bytes: &[u8]) -> bool {
    let numbered = codec::decode(bytes).map(|NumberedReport(report, _)| report);
    let Ok(Report(rows)) = numbered.or_else(|_| codec::decode(bytes)) else { return false };
    let mut tally = Tally::default();
    tally.extend(rows.iter().chain(&rows).cloned());
    assert!(tally.take().len() <= rows.len());
    true
}

fn signed_compaction() -> SignedCompaction {
    let replica = member("registry-0", Role::Registry, ([127, 0, 0, 1], 1).into());
    let signer = (&secret("registry-0"), operator().sign(&replica));
    SignedCompaction::sign(signer, 7, 900, vec![3..70, 71..800, 810..811])
}

fn cosignatures(statement: &impl ridgeline_proof::Record) -> Option<Cosignatures> {
    Some(Cosignatures(vec![Cosignature::sign(&secret("registry-1"), statement)]))
}

/// Without and with another seat's signature.
fn signed_compactions() -> [SignedCompaction; 2] {
    let statement = Statement::new(7, 900, signed_compaction().peek_unverified().1);
    [signed_compaction(), signed_compaction().with(cosignatures(&statement))]
}

fn compactions() -> Vec<Vec<u8>> {
    encode_each(signed_compactions())
}

fn compaction(bytes: &[u8]) -> bool {
    let checked = message::<SignedCompaction>(bytes).map(|it| it.check(&operator().public()));
    let Some(Ok(compaction)) = checked else { return false };
    assert_eq!((compaction.size(), compaction.gaps()), signed_compaction().peek_unverified());
    true
}

fn withdrawals() -> Withdrawals {
    let head = Head { size: 900, root: Hash::ZERO };
    Withdrawals {
        head,
        positions: 3..800,
        root_before: Hash::ZERO,
        names: vec![name("/a/b").id().into()],
    }
}

fn withdrawals_replies() -> Vec<Vec<u8>> {
    let replica = member("registry-0", Role::Registry, ([127, 0, 0, 1], 1).into());
    let signer = (&secret("registry-0"), operator().sign(&replica));
    let signed = SignedWithdrawals::sign(signer, &withdrawals());
    encode_each([Some(signed.clone()), Some(signed.with(cosignatures(&withdrawals())))])
}

fn withdrawals_reply(bytes: &[u8]) -> bool {
    let Some(Some(signed)) = message::<WithdrawalsReply>(bytes) else { return false };
    let checked = signed.check(&operator().public(), 3, &withdrawals().head);
    checked.inspect(|(it, _)| assert_eq!(*it, withdrawals())).is_ok()
}

fn bindings_replies() -> Vec<Vec<u8>> {
    let entry = codec::encode(&Entry::Bind(binding())).into();
    encode_each([BindingsReply(vec![None, Some(EntryProof { position: 0, path: vec![], entry })])])
}

/// Each is checked against the catalogue that has only its entry, since the fuzzer cannot hash.
fn bindings_reply(bytes: &[u8]) -> bool {
    let Some(BindingsReply(proofs)) = message(bytes) else { return false };
    proofs.iter().flatten().all(|proof| {
        proof.check(&binding().name.id(), &Head { size: 1, root: leaf(&proof.entry) }).is_ok()
    })
}

fn seating_replies() -> Vec<Vec<u8>> {
    encode_each([Some(seating(ridgeline_proof::era::after(0, 7), 2, &[0, 1, 2]))])
}

fn seating_reply(bytes: &[u8]) -> bool {
    let Some(Some(seating)) = message::<SeatingReply>(bytes) else { return false };
    seating.check(&operator().public()).is_ok()
}

fn gap_proofs() -> Vec<Vec<u8>> {
    let checked = signed_compactions().map(|signed| signed.check(&operator().public()));
    encode_each(checked.into_iter().flat_map(|checked| checked.expect("just signed").prove(100)))
}

fn gap_proof(bytes: &[u8]) -> bool {
    let Some(proof) = message::<GapProof>(bytes) else { return false };
    assert!(proof.check(&operator().public(), None, 7, 70).is_err(), "a kept entry is in no gap");
    proof.check(&operator().public(), None, 7, 100).is_ok()
}

fn registry_requests() -> Vec<Vec<u8>> {
    let key = &CAST.editions[0][0].key.row;
    let account = CAST.tables.publishers.rows().next().expect("there are publishers");
    let commit = Commit { upload: UPLOAD, bindings: vec![binding()], receipts: vec![receipt()] };
    let changes = [
        Change::SetPublisher(operator().sign(account)),
        Change::Grant(key.grant.clone()),
        Change::Revoke(operator().sign(&Revocation { key: key.id })),
        Change::SetMember(CAST.credentials[0].clone()),
        Change::Commit(commit.clone()),
        Change::SignAgain(commit),
        Change::Retire(vec![name("/a/b")]),
        Change::KeepChannel(name("/a/stable")),
        Change::GrantAddOnly(
            ridgeline_proof::testing::operator().sign(&registry::AddOnlyGrant(key.grant.clone())),
        ),
        Change::SetExpiry(name("/a/replays"), Some(9)),
        Change::MoveChannelFrom(registry::Move {
            channel: name("/a/stable"),
            release: name("/a/b"),
            allow_kind_change: false,
            last_entry: Some(9),
            precedent: None,
        }),
        Change::MoveChannel { channel: name("/a/stable"), release: name("/a/b") },
        Change::GrantFull(operator().sign(&registry::FullGrant(key.grant.clone()))),
        Change::DeleteChannelsIf(registry::Deletion {
            channels: vec![name("/a/beta")],
            guard: name("/a/stable"),
            last_entry: Some(9),
        }),
    ];
    let queries = [
        Query::LookUp(vec![name("/a/b")]),
        Query::List { prefix: "/a/".into(), after: None },
        Query::SurveyBetween {
            entries: 3..9,
            span: registry::Span::One(name("/a/b")),
            after: None,
        },
        Query::Voters,
        Query::Confirm(registry::Question::States(vec![name("/a/b")])),
        Query::OlderThan(9),
        Query::Restrictions(label("a")),
        Query::KeyStandings(label("a"), vec![binding().key]),
        Query::Expiries { prefix: "/a/".into() },
        Query::LogSince {
            since: 9,
            log: registry::Log::Retires,
            span: registry::Span::One(name("/a/b")),
            after: None,
        },
    ];
    let changes = changes.map(|change| registry::Request::Change(ChangeId([1; 16]), change));
    encode_each(changes.into_iter().chain(queries.map(registry::Request::Query)))
}

fn registry_request(bytes: &[u8]) -> bool {
    let request = message::<registry::Request>(bytes);
    let Some(registry::Request::Change(_, change)) = request else { return request.is_some() };
    match change {
        Change::SetPublisher(account) => account.peek_unverified().is_ok(),
        Change::Revoke(revocation) => revocation.peek_unverified().is_ok(),
        Change::Commit(Commit { bindings, receipts, .. })
        | Change::SignAgain(Commit { bindings, receipts, .. }) => {
            bindings.iter().all(|binding| binding.check_shape().is_ok())
                && receipts.iter().all(|receipt| receipt.peek_unverified().is_ok())
        }
        _ => true,
    }
}

fn confirmation() -> registry::Confirmation {
    use ridgeline_proof::catalogue::{Cosignature, Cosignatures};
    let finding = registry::Finding::Done(vec![ChangeId([1; 16])]);
    let signatures = Cosignatures(vec![Cosignature::sign(&operator(), &finding)]);
    let seating = ridgeline_proof::testing::seating(0, 1, &[0, 1, 2]);
    registry::Confirmation { finding, seating, signatures }
}

fn registry_replies() -> Vec<Vec<u8>> {
    encode_each([
        registry::Reply::Answered(Answer::Tables(CAST.tables.all_rows())),
        registry::Reply::Answered(Answer::Names(vec![NameState::Bound(binding())])),
        registry::Reply::Answered(Answer::Voters(vec![label("registry-0")])),
        registry::Reply::Answered(Answer::Ages(registry::Ages {
            position: 9,
            counted: std::time::Duration::from_secs(9),
        })),
        registry::Reply::Answered(Answer::Restrictions(registry::Restrictions {
            add_only_keys: vec![binding().key],
            paused_expiries: vec![name("/a/b")],
        })),
        registry::Reply::Answered(Answer::Confirmed(confirmation())),
        registry::Reply::UnderWay,
        registry::Reply::Refused(registry::Refusal::UnknownPublisher(label("a"))),
        registry::Reply::Elsewhere(Some(CAST.members[0].addresses.control)),
    ])
}

fn registry_reply(bytes: &[u8]) -> bool {
    match message::<registry::Reply>(bytes) {
        Some(registry::Reply::Answered(Answer::Tables(rows))) => {
            Tables::default().merge(rows).is_ok()
        }
        other => other.is_some(),
    }
}

fn layout() -> Layout {
    let run = |path, length, first, count| Run {
        name: name(path),
        kind: Kind::File,
        length,
        digest: Hash::ZERO,
        first,
        count,
    };
    vec![run("/a/large", 40_000, 1, 2), run("/a/empty", 0, 0, 1)].try_into().expect("a true layout")
}

fn sketch() -> Sketch {
    let mut sketch = Sketch::new(&layout(), &[PayloadHash([0; 32]); 3]);
    let chunk = |bytes| Chunk { id: Fingerprint([1; 8]), bytes };
    sketch.set_chunks(0, vec![chunk(20_000), chunk(3616)]);
    sketch
}

fn need() -> Need {
    Need { ranges: [0..9, 20_000..23_616].into_iter().collect(), sources: vec![Hash::ZERO] }
}

fn upload_requests() -> Vec<Vec<u8>> {
    let (root, sources) = (Hash::ZERO, Vec::new());
    let requests = [
        upload::Request::Offer {
            upload: Some(UPLOAD),
            serial: 1,
            trees: vec![Offered { root, sketch: sketch(), sources }],
        },
        upload::Request::Put(Put { root, layout: layout(), sketch: sketch(), sent: need() }),
        upload::Request::Seal(vec![binding()]),
        upload::Request::Sign(CHALLENGE),
        upload::Request::Manifest { name: binding().name, root, offset: 1 },
    ];
    let fetches = [
        Fetch::Describe(vec![root]),
        Fetch::Read(vec![(root, need().ranges)]),
        Fetch::Absent(vec![root]),
    ];
    let publisher = binding().name.publisher();
    let purged = upload::Purged {
        files: vec![(binding().name, root)],
        folders: vec![binding().name],
        file_names: vec!["delta-1".into()],
    };
    let of_level_3 = [
        upload::Request::Purge { publisher: publisher.clone(), purged, after: Some(root) },
        upload::Request::Gaps { upload: Some(UPLOAD), roots: vec![root] },
        upload::Request::AbandonSpared(publisher),
        upload::Request::Weight(vec![root]),
        upload::Request::Keeps(vec![name("/a/b")]),
        upload::Request::Inherited { publisher: label("a"), from: label("main") },
    ];
    let fetches_of_level_3 =
        [Fetch::Gaps(vec![root]), Fetch::Hashes(root), Fetch::Inherited(label("a"))];
    [
        encode_each(requests),
        encode_each(fetches),
        encode_each(of_level_3),
        encode_each(fetches_of_level_3),
        encode_each([upload::Request::Seating]),
        encode_each([
            upload::Request::Build {
                put: Put { root, layout: layout(), sketch: sketch(), sent: need() },
                parcel_bytes: 300,
            },
            upload::Request::Pull {
                root,
                from: label("a"),
                time_max: std::time::Duration::from_secs(9),
            },
            upload::Request::Ballast(vec![0; 3]),
        ]),
    ]
    .concat()
}

fn upload_request(bytes: &[u8]) -> bool {
    let request = message::<upload::Request>(bytes);
    if let Some(upload::Request::Put(Put { layout, sketch, sent, .. })) = &request {
        walk(layout);
        assert!(sketch.pieces().all(|piece| piece.range.end <= sketch.bytes()));
        assert!(sent.ranges.bytes() <= sent.ranges.end());
    }
    request.is_some() | message::<Fetch>(bytes).is_some()
}

fn upload_replies() -> Vec<Vec<u8>> {
    let replies = [
        Ok(Success::Lacking(vec![None, Some(need())])),
        Ok(Success::Receipt(receipt())),
        Ok(Success::Bytes(vec![1])),
        Err(Refused::Disk("full".into())),
    ];
    let of_level_3: [upload::Reply; 7] = [
        Ok(Success::Kept { why: Some(upload::Kept::Spared), next: Some(Hash::ZERO) }),
        Ok(Success::Gaps(vec![None, Some(need().ranges)])),
        Ok(Success::Weight(ridgeline_proof::Weight { used: 9, added: 300 })),
        Ok(Success::ReceiptOfNewOrigin(receipt())),
        Ok(Success::Keeps(vec![true])),
        Ok(Success::Uncopied(3)),
        Ok(Success::Receipt(operator().sign(&Receipt {
            weight: Some((ridgeline_proof::Weight { used: 9, added: 300 }, 7)),
            ..receipt().peek_unverified().expect("it was just encoded")
        }))),
    ];
    let seating = ridgeline_proof::testing::seating(0, 1, &[0, 1, 2]);
    let of_level_4: [upload::Reply; 1] = [Ok(Success::Seating(Some(seating)))];
    [
        encode_each(replies),
        encode_each([Some((layout(), sketch()))]),
        encode_each(of_level_3),
        encode_each(of_level_4),
    ]
    .concat()
}

fn upload_reply(bytes: &[u8]) -> bool {
    let described = message::<Described>(bytes).inspect(|it| it.iter().for_each(|it| walk(&it.0)));
    described.is_some() | message::<upload::Reply>(bytes).is_some()
}

/// What an origin does with a layout before it has any reason to trust it.
fn walk(layout: &Layout) {
    assert!(layout.bytes() <= TREE_BYTES_MAX);
    assert_eq!(layout.slots().map(|slot| slot.bytes).sum::<usize>(), layout.bytes());
    let hashes = if layout.bytes() < 100_000 {
        layout.hash_payloads(&vec![0; layout.bytes()])
    } else {
        vec![PayloadHash([0; 32]); layout.leaves()]
    };
    assert_eq!(layout.tree(&hashes).leaves().len(), layout.leaves());
}
