//! The data path's framings, which anyone on the internet can send.

use std::io::Read;
use std::sync::LazyLock;

use bytes::BytesMut;
use ridgeline_proof::limits::{FILE_BYTES_MAX, RUN_BYTES, SEGMENT_BYTES};
use ridgeline_proof::testing::name;
use ridgeline_proof::{Hash, Invalid, KeyId, NameId, Time};
use ridgeline_relay::fetch::Fetcher;
use ridgeline_relay::{Cache, Metrics};
use ridgeline_wire::frame::{self, HEADER_BYTES, Header, Request};
use ridgeline_wire::mirror::RunAddress;
use ridgeline_wire::{Ask, BindingTag, Loan, Refusal, Span, Splitter, TicketProof};

use super::Decoder;
use crate::registry::CAST;

pub const ALL: &[Decoder] = &[
    Decoder { name: "hello", samples: hellos, feed: |bytes| frames(bytes, frame::decode_hello) },
    Decoder { name: "requests", samples: requests, feed: |bytes| frames(bytes, Request::decode) },
    Decoder { name: "frames", samples: answers, feed: |bytes| frames(bytes, frame::decode_frame) },
    Decoder { name: "parent-stream", samples: answers, feed: parent_stream },
    Decoder { name: "ask-path", samples: ask_paths, feed: ask_path },
    Decoder { name: "run-address", samples: run_addresses, feed: run_address },
    Decoder { name: "ask-body", samples: ask_bodies, feed: ask_body },
    Decoder { name: "http-range", samples: || vec![b"bytes=0-9, 500-, -20".into()], feed: range },
];

const NAME: NameId = NameId([7; 32]);
const ASKS: [Ask; 5] = [
    Ask::Members { table: Hash::ZERO, page: 2 },
    Ask::Binding { name: NAME, catalogue_size: 9, page: 1 },
    Ask::Bulletin { nonce: Hash::ZERO },
    Ask::Key { key: KeyId([1; 16]), table: Hash::ZERO },
    Ask::Channel { channel: NAME, table: Hash::ZERO },
];

fn hellos() -> Vec<Vec<u8>> {
    let mut hello = Vec::new();
    frame::encode_hello(b"ticket", &mut hello);
    vec![hello]
}

fn requests() -> Vec<Vec<u8>> {
    let (mut bytes, run) = (Vec::new(), Ask::Run { name: NAME, span: Span::starting(3..9) });
    (1..)
        .zip(ASKS.into_iter().chain([run]))
        .for_each(|(id, ask)| Request::Ask(id, ask).encode(&mut bytes));
    Request::Cancel(2).encode(&mut bytes);
    let (mut later, entry) = (Vec::new(), Ask::Entry { name: NAME, catalogue_size: 9, page: 1 });
    for request in [Request::Level(1), Request::Ask(1, entry), Request::Unknown(2)] {
        request.encode(&mut later);
    }
    let mut level_2 = Vec::new();
    let run_of =
        Ask::RunOf { name: NAME, span: Span::starting(3..9), binding: BindingTag([9; 16]) };
    Request::Ask(1, run_of).encode(&mut level_2);
    Request::Ask(2, Ask::Downloaded { release: NAME }).encode(&mut level_2);
    let mut certified = Vec::new();
    let ask = Ask::Certified { nonce: Hash([5; 32]), may_be_local: true };
    Request::Ask(1, ask).encode(&mut certified);
    let mut gap = Vec::new();
    Request::Ask(1, Ask::CertifiedGap { position: 9 }).encode(&mut gap);
    let mut paid = Vec::new();
    let proof = TicketProof {
        loan: Some(Loan { folder: 1, until: 9 }),
        signature: ridgeline_proof::Signature([7; 64]),
    };
    for ask in [Ask::Prove(proof), Ask::PublicAccount { key: KeyId([1; 16]), table: Hash::ZERO }] {
        Request::Ask(1, ask).encode(&mut paid);
    }
    let mut vouched = Vec::new();
    let voucher = ridgeline_wire::Voucher([9; 16]);
    Request::Ask(1, Ask::StrictChallenge).encode(&mut vouched);
    Request::Ask(2, Ask::VouchedRun { name: NAME, span: Span::starting(3..9), voucher })
        .encode(&mut vouched);
    vec![bytes, later, level_2, certified, gap, paid, vouched]
}

/// A file of one short segment, which the first ask of a connection is for.
const SMALL: usize = 2;

fn answers() -> Vec<Vec<u8>> {
    let answer = CAST.editions[SMALL][0].give(Span::starting(0..1)).frames(1);
    vec![
        [&Header::ALIVE.encode()[..], &answer, &Header::refused(2, Refusal::Busy).encode()]
            .concat(),
    ]
}

/// Whatever a parent sends, a relay keeps the true bytes or none.
fn parent_stream(mut bytes: &[u8]) -> bool {
    static CACHE: LazyLock<Cache> =
        LazyLock::new(|| Cache::new(0, Default::default()).expect("addresses"));
    static ALONE: std::sync::Mutex<()> = std::sync::Mutex::new(());
    let (_alone, edition, now) = (ALONE.lock(), &CAST.editions[SMALL][0], Time::ZERO);
    let run = CACHE.get_or_add(now, &edition.file, 0..1).expect("nothing else is in use");
    let mut fetcher =
        Fetcher::new(CAST.members[crate::limits::EDGES.start].clone(), Metrics::default());
    fetcher.set_tables(now, &CAST.tables);
    fetcher.fetch(now, run.claim(&(0..1)).expect("it is new"), edition.signed.roots(0).into());
    let asked = fetcher.parents().map(|(id, ..)| id).find(|id| fetcher.silent_since(*id).is_some());
    while fetcher
        .receive(now, asked.expect("it has parents"), |into| bytes.read_vectored(into))
        .is_ok()
    {}
    let kept = run.bytes(&run.verified(&(0..1)));
    assert!(kept.is_empty() || *kept == *edition.signed.bytes);
    CACHE.discard(&run);
    !kept.is_empty()
}

/// However TCP cuts a stream up, the same frames come out.
fn frames<T: PartialEq>(
    bytes: &[u8],
    decode: fn(&mut BytesMut) -> Result<Option<T>, Invalid>,
) -> bool {
    let read = |piece_bytes: usize| {
        let (mut buffer, mut frames) = (BytesMut::new(), Vec::new());
        for piece in bytes.chunks(piece_bytes) {
            buffer.extend_from_slice(piece);
            loop {
                match decode(&mut buffer) {
                    Ok(Some(frame)) => frames.push(frame),
                    Ok(None) => break,
                    Err(_) => return (frames, false),
                }
            }
            assert!(buffer.len() < HEADER_BYTES + RUN_BYTES);
        }
        (frames, buffer.is_empty())
    };
    let whole = read(usize::MAX);
    assert!(whole == read(1) && whole == read(13));
    whole.1
}

fn range(bytes: &[u8]) -> bool {
    let Ok(header) = str::from_utf8(bytes) else { return false };
    let select = |length: u64| {
        let parts = ridgeline_frontend::select_ranges(header, length).unwrap_or_default();
        assert!(parts.iter().all(|part| part.start < part.end && part.end <= length));
        assert!(parts.iter().map(|part| part.end - part.start).sum::<u64>() <= length);
        !parts.is_empty()
    };
    select(0) | select(1) | select(1000) | select(FILE_BYTES_MAX)
}

fn ask_paths() -> Vec<Vec<u8>> {
    ASKS.map(|ask| Request::Ask(1, ask).to_path().into()).into()
}

fn ask_path(bytes: &[u8]) -> bool {
    let Some(request) = str::from_utf8(bytes).ok().and_then(Request::from_path) else {
        return false;
    };
    assert_eq!(Request::from_path(&request.to_path()), Some(request));
    true
}

fn run_addresses() -> Vec<Vec<u8>> {
    let address =
        |text| RunAddress { name: name(text), run: 7, binding: BindingTag([9; 16]), copy: 1 };
    ["/studio/a", "/studio/é/a b=.pak"].map(|text| address(text).to_path().into()).into()
}

/// An address has one spelling.
fn run_address(bytes: &[u8]) -> bool {
    let Some(address) = str::from_utf8(bytes).ok().and_then(RunAddress::from_path) else {
        return false;
    };
    assert_eq!(address.to_path().as_bytes(), bytes);
    assert_eq!(address.span().run(), address.run);
    true
}

fn ask_bodies() -> Vec<Vec<u8>> {
    let long = Header { id: 1, kind: frame::Kind::Data, last: true, length: SEGMENT_BYTES + 1500 };
    [answers(), vec![[&long.encode()[..], &[7; SEGMENT_BYTES + 1500]].concat()]].concat()
}

/// Whatever is cut from a body is one whole frame.
fn ask_body(bytes: &[u8]) -> bool {
    let (mut splitter, mut input) = (Splitter::default(), BytesMut::new());
    for packet in bytes.chunks(1400) {
        input.extend_from_slice(packet);
        while let Some(cut) = splitter.next_frame(&mut input).transpose() {
            let Ok(mut cut) = cut.map(BytesMut::from) else { return false };
            assert!(matches!(frame::decode_frame(&mut cut), Ok(Some(_))) && cut.is_empty());
        }
    }
    input.is_empty()
}
