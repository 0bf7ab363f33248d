use ridgeline_proof::limits::{PROOF_HEADER_BYTES, RUN_BYTES, SEGMENT_BYTES, TREE_LEAVES_MAX};
use ridgeline_proof::{Hash, NameId};

use super::*;
use crate::{Ask, Refusal, Span};

const NAME: NameId = NameId([0xff; 32]);

fn record(ask: Option<Ask>) -> Request<'static> {
    Request::Record(RecordAsk { number: 8, label: Label::new(u64::MAX), frames: 0..12, ask })
}

#[test]
fn requests_come_back_as_they_were_sent_and_unknown_ones_are_skipped() {
    let sent = [
        Request::Credential(b"ticket"),
        Request::Frames(FramesAsk {
            number: 7,
            label: Label::common(NAME, 3),
            frames: 0..RUN_FRAMES_MAX,
            name: NAME,
            run: 3,
            pacing: Pacing { burst: 12, micros_per_frame: 900 },
            is_repair: true,
            voucher: None,
        }),
        record(Some(Ask::LocalBulletin { nonce: Hash([1; 32]) })),
        record(Some(Ask::Channel { channel: NAME, table: Hash([1; 32]) })),
        record(None),
        Request::Cancel(7),
        Request::Close,
        Request::Intent(Intent { number: 9, name: NAME, span: Span::starting(3..9) }),
    ];
    let header = Header { kind: Kind::Requests, challenge: 1, session: 2, token: 3 };
    let mut bytes = Vec::new();
    header.encode(&mut bytes);
    assert_eq!(bytes.len(), HEADER_BYTES);
    for request in &sent {
        bytes.extend([99, 0, 2, 7, 7]);
        let before = bytes.len();
        request.encode(&mut bytes);
        assert!(bytes.len() - before <= Request::ENCODED_BYTES_MAX);
    }
    let Ok(Datagram::Message(got, body)) = Datagram::decode(&bytes) else { panic!() };
    assert_eq!(got, header);
    assert_eq!(Request::decode_all(body).collect::<Result<Vec<_>, _>>().unwrap(), sent);
}

#[test]
fn a_run_cannot_be_asked_for_as_a_record_and_nothing_is_read_after_an_error() {
    let mut bytes = Vec::new();
    record(Some(Ask::Run { name: NAME, span: Span::starting(0..1) })).encode(&mut bytes);
    Request::Close.encode(&mut bytes);
    assert_eq!(Vec::from_iter(Request::decode_all(&bytes)), [Err(Invalid::Malformed)]);
}

#[test]
fn notices_come_back_as_they_were_sent() {
    let sent = [
        Notice::Refused(1, Refusal::Revoked),
        Notice::Fetching(2),
        Notice::InLine { first: 3, last: 9 },
        Notice::Unconfirmed,
        Notice::Closed,
        Notice::Advice(crate::Advice::new(Duration::from_millis(1500), true)),
        Notice::TurnedAway(Refusal::Busy),
    ];
    let mut bytes = Vec::new();
    for notice in sent {
        notice.encode(&mut bytes);
    }
    assert_eq!(Notice::decode_all(&bytes).collect::<Result<Vec<_>, _>>().unwrap(), sent);
}

#[test]
fn a_frame_with_the_highest_label_is_not_taken_for_a_message() {
    let frame = Frame { label: Label::new(u64::MAX), index: RUN_FRAMES_MAX - 1, payload: b"abc" };
    let bytes = [&Frame::header(frame.label, frame.index)[..], frame.payload].concat();
    assert_eq!(Datagram::decode(&bytes), Ok(Datagram::Frame(frame)));
}

#[test]
fn a_runs_frames_cover_its_bytes_exactly_once() {
    let cases = [
        (0, 1..2),
        (1, 1..3),
        (FRAME_PAYLOAD_BYTES + 1, 1..4),
        (SEGMENT_BYTES, 1..14),
        (21 * SEGMENT_BYTES, 1..254),
        (21 * SEGMENT_BYTES + 1, 0..255),
        (RUN_BYTES, 0..RUN_FRAMES_MAX),
    ];
    for (bytes, frames) in cases {
        let run = u32::from(bytes > 0);
        let layout = RunLayout::new((run as usize * RUN_BYTES + bytes) as u64, run).unwrap();
        assert_eq!(layout.frames(), frames);
        let mut covered = 0;
        for frame in PROOF_FRAMES..frames.end {
            let place = layout.bytes_of(frame..frame + 1);
            assert_eq!(place.start, covered);
            assert!((1..=FRAME_PAYLOAD_BYTES).contains(&place.len()));
            let segment = run * 64 + (covered / SEGMENT_BYTES) as u32;
            assert_eq!(layout.segments_of(frame..frame + 1), segment..segment + 1);
            assert!(layout.frames_of(segment..segment + 1).contains(&frame));
            covered = place.end;
        }
        assert_eq!(covered, bytes);
    }
    assert_eq!(RunLayout::new(RUN_BYTES as u64, 1), None);
}

#[test]
fn the_longest_proof_of_a_whole_run_fits_two_frames() {
    // A path has a node for each set bit in the counts of the leaves before and after the run.
    let after = |end: u32| (TREE_LEAVES_MAX - end).count_ones();
    let mut nodes_max = 0;
    for start in 0..TREE_LEAVES_MAX {
        for in_first_tree in 1..=(TREE_LEAVES_MAX - start).min(64) {
            let end = if in_first_tree == 64 { start + 64 } else { 64 - in_first_tree };
            nodes_max = nodes_max.max(start.count_ones() + after(end));
        }
    }
    let proof = vec![7; PROOF_HEADER_BYTES + 32 * (64 + nodes_max as usize)];
    let mut counted = encode_counted(&proof);
    assert_eq!(frames_of_counted(&counted), Ok(PROOF_FRAMES));
    counted.resize(2 * FRAME_PAYLOAD_BYTES, 0);
    assert_eq!(decode_counted(&counted), Ok(&proof[..]));
}
