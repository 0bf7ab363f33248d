//! The records of publishes: what replicas store, and what they are asked and answer about it.

use ridgeline_proof::catalogue::Act;
use ridgeline_proof::testing::{label, name};
use ridgeline_proof::{Binding, Challenge, UploadId};
use ridgeline_registry_client::{
    Answer, Change, ChangeId, ChannelStart, Commit, Committed, Event, Expiry, Fact, Form, Known,
    Life, Members, Membership, Moment, NameState, Outlook, Placements, PublishId, PublishRecord,
    Query, Refusal, Reply, Request, Run, Secrecy, Sighting, SignedOrder, Span, Statement, Terms,
    Topic, UploadClaim, Usage,
};

use super::{Decoder, encode_each, message};
use crate::registry::CAST;

pub const ALL: &[Decoder] = &[
    Decoder { name: "fact", samples: facts, feed: |bytes| message::<Fact>(bytes).is_some() },
    Decoder {
        name: "record-request",
        samples: requests,
        feed: |bytes| message::<Request>(bytes).is_some(),
    },
    Decoder {
        name: "record-reply",
        samples: replies,
        feed: |bytes| message::<Reply>(bytes).is_some(),
    },
];

const UPLOAD: UploadId = UploadId([4; 16]);

fn binding() -> Binding {
    (**CAST.editions[1][0].file).clone()
}

fn start() -> ChannelStart {
    ChannelStart { channel: name("/a/stable"), target: Some(name("/a/1")), last_move: Some(7) }
}

fn statement() -> Statement {
    Statement {
        is_live: false,
        secrecy: Secrecy::Secret,
        game: Some(label("chess")),
        delta_bases: vec![name("/a/1")],
        channel: Some(start()),
        ..Statement::new(name("/a/2"), Form::Release)
    }
}

fn facts() -> Vec<Vec<u8>> {
    let key = binding().key;
    let committed = Committed {
        publish: PublishId::new(UPLOAD, key),
        statement: Some(statement()),
        machine: Some(5),
        entries: 3,
        listed: vec![1..2, 4..6],
    };
    let events = [
        Event::Committed(committed),
        Event::Begun(name("/a/2"), start()),
        Event::HoldsEnded(2),
        Event::PurgeOrdered(order()),
        Event::Staged(vec![1, 2, 3].into()),
        Event::ExpiryChanged {
            folder: name("/a/replays"),
            was: Some(Expiry { seconds: 9, key: Some(key) }),
        },
        Event::Purged { release: name("/a/1"), delta: name("/a/r/delta") },
    ];
    let by = Act { key: Some(key), unix_seconds: 1000 };
    encode_each(events.map(|event| Fact { catalogue_size: 9, by, event }))
}

const MOMENT: Moment = Moment { era: 1, sequence: 7, catalogue_size: 9 };

fn order() -> SignedOrder {
    let author = ridgeline_control::Identity::operator(ridgeline_proof::testing::operator());
    SignedOrder::sign(&author, ChangeId([1; 16]), MOMENT, Change::Purge(vec![name("/a/2")]))
}

fn requests() -> Vec<Vec<u8>> {
    let commit = Commit { upload: UPLOAD, bindings: vec![binding()], receipts: Vec::new() };
    let claim = UploadClaim {
        upload: UPLOAD,
        folder: "/a/2".into(),
        content: binding().digest,
        names: 2,
        added: Usage { names: 2, bytes: 300 },
        history_bytes: 500,
    };
    let changes = [
        Change::Stage(
            commit.clone(),
            Terms::default(),
            ridgeline_registry_client::Part { number: 1, count: 3 },
        ),
        Change::PublishVersion(
            commit.clone(),
            Terms { statement: Some(statement()), ..Terms::default() },
        ),
        Change::Publish(commit, Terms { statement: Some(statement()), ..Terms::default() }),
        Change::ListFiles { upload: UPLOAD, statement: statement(), names: vec![name("/a/2/b")] },
        Change::SettleEra(7),
        Change::Begin(name("/a/2"), start()),
        Change::ClaimWithin(claim, 900),
        Change::Ordered(order()),
    ];
    let span = Span::Prefix("/a/".into());
    let queries = [
        Query::Records(vec![name("/a/2")]),
        Query::Members { release: name("/a/2"), after: None },
        Query::DeltasFrom { base: name("/a/1"), after: Some(3) },
        Query::Facts { topic: Topic::Starts, span: span.clone(), after: Some((name("/a/1"), 3)) },
        Query::Moment,
        Query::PurgeOrder(9),
        Query::EntriesBeforeSeats,
        Query::AwaitedOrigins,
        Query::StartedOrigins,
        Query::EarlierRuns(name("/a/2")),
        Query::CheckUnpurged(vec![name("/a/2")]),
        Query::Placements { span, after: None },
        Query::CheckSecrecy { declared: (&statement()).into(), allow_kind_change: true },
    ];
    let changes = changes.map(|change| Request::Change(ChangeId([1; 16]), change));
    let checked = Request::Checked(
        vec![Query::Channel(name("/a/stable"))],
        Query::Outlook(vec![name("/a/2")]),
    );
    encode_each(changes.into_iter().chain(queries.map(Request::Query)).chain([checked]))
}

fn replies() -> Vec<Vec<u8>> {
    let known = Known { binding: binding(), first: 9, life: Life::Live };
    let record = PublishRecord {
        later_keys: vec![known.binding.key],
        id: PublishId([2; 16]),
        key: known.binding.key,
        unix_seconds: Some(1000),
        position: 9,
        machine: None,
        secrecy: Secrecy::Secret,
        statement: Some(statement()),
    };
    let answers = [
        Answer::Records(vec![None, Some(record)]),
        Answer::Members(Members { names: vec![(known.clone(), Membership::InDoubt)], next: None }),
        Answer::Placements(Placements {
            names: vec![(known, vec![(4, Membership::Own)])],
            next: None,
        }),
        Answer::Moment(MOMENT),
        Answer::StartedOrigins(vec![ridgeline_proof::testing::label("origin-0")]),
        Answer::PurgeOrder(Some(order()), 10),
        Answer::EntriesBeforeSeats { era: 1, entries: 9 },
        Answer::Outlook(Outlook {
            tables: Default::default(),
            balance: Default::default(),
            channels: 2,
            moment: None,
            states: vec![NameState::Bound(binding()), NameState::Unknown],
            challenge: Challenge { clock: 9, issued_ms: Challenge::WEIGHING_EPOCH_MS },
        }),
        Answer::Channel(Some(Sighting {
            channel: name("/a/stable"),
            release: Some(name("/a/1")),
            last_entry: Some(3),
            last_move: None,
        })),
        Answer::Deltas(vec![(9, name("/a/2/delta"))]),
        Answer::Runs(vec![Run { catalogue_size: 9, start: Some(start()) }]),
    ];
    let refusals = [
        Refusal::UnderSecret { name: name("/a/2/b"), release: name("/a/2") },
        Refusal::NotAlone { name: name("/a/2/b"), release: name("/a/2") },
        Refusal::FollowsSecret(name("/a/2")),
    ];
    encode_each(answers.map(Reply::Answered).into_iter().chain(refusals.map(Reply::Refused)))
}
