//! The data port's datagrams, which anyone on the internet can send to an edge or a player.

use ridgeline_proof::limits::{FILE_BYTES_MAX, RUN_BYTES};
use ridgeline_proof::{Hash, NameId};
use ridgeline_wire::datagram::{
    Datagram, Frame, FramesAsk, Header, Intent, Kind, Label, Notice, Pacing, RecordAsk, Request,
    RunLayout, decode_counted, encode_counted, frames_of_counted,
};
use ridgeline_wire::{Ask, Refusal, Span};

use super::Decoder;

pub const ALL: &[Decoder] = &[
    Decoder { name: "datagram-requests", samples: request_samples, feed: requests },
    Decoder { name: "datagram-notices", samples: notice_samples, feed: notices },
    Decoder { name: "datagram-frame", samples: frame_samples, feed: frame },
];

const NAME: NameId = NameId([7; 32]);

fn header(kind: Kind) -> Vec<u8> {
    let mut bytes = Vec::new();
    Header { kind, challenge: 1, session: 2, token: 3 }.encode(&mut bytes);
    bytes
}

fn request_samples() -> Vec<Vec<u8>> {
    let frames = FramesAsk {
        number: 1,
        label: Label::common(NAME, 4),
        frames: 0..26,
        name: NAME,
        run: 4,
        pacing: Pacing { burst: 12, micros_per_frame: 500 },
        is_repair: false,
        voucher: None,
    };
    let ask = Some(Ask::LocalBulletin { nonce: Hash([5; 32]) });
    let record = RecordAsk { number: 2, label: Label::new(9), frames: 0..12, ask };
    let mut bytes = header(Kind::Requests);
    for request in [
        Request::Credential(b"ticket"),
        Request::Frames(frames),
        Request::Record(record),
        Request::Cancel(1),
        Request::Close,
        Request::Intent(Intent { number: 3, name: NAME, span: Span::starting(3..9) }),
    ] {
        request.encode(&mut bytes);
    }
    vec![header(Kind::Hello), bytes]
}

fn notice_samples() -> Vec<Vec<u8>> {
    let mut bytes = header(Kind::Notices);
    for notice in [
        Notice::Refused(1, Refusal::Revoked),
        Notice::Fetching(2),
        Notice::InLine { first: 3, last: 4 },
        Notice::Unconfirmed,
        Notice::Closed,
        Notice::TurnedAway(Refusal::Busy),
    ] {
        notice.encode(&mut bytes);
    }
    vec![header(Kind::Welcome), bytes]
}

fn frame_samples() -> Vec<Vec<u8>> {
    vec![[&Frame::header(Label::common(NAME, 4), 1)[..], &encode_counted(b"proof")].concat()]
}

/// Whatever an ask names lies within its run, and requests survive encoding.
fn requests(bytes: &[u8]) -> bool {
    let Ok(Datagram::Message(_, body)) = Datagram::decode(bytes) else { return false };
    let Ok(requests) = Request::decode_all(body).collect::<Result<Vec<_>, _>>() else {
        return false;
    };
    let mut encoded = Vec::new();
    for request in &requests {
        request.encode(&mut encoded);
        if let Request::Frames(ask) = request {
            let layout = RunLayout::new(FILE_BYTES_MAX, ask.run).expect("the largest file has it");
            assert!(layout.bytes_of(ask.frames.clone()).end <= RUN_BYTES);
            assert!(layout.segments_of(ask.frames.clone()).len() <= 64);
        }
    }
    assert!(Request::decode_all(&encoded).eq(requests.into_iter().map(Ok)));
    true
}

fn notices(bytes: &[u8]) -> bool {
    let Ok(Datagram::Message(_, body)) = Datagram::decode(bytes) else { return false };
    let Ok(notices) = Notice::decode_all(body).collect::<Result<Vec<_>, _>>() else { return false };
    let mut encoded = Vec::new();
    for notice in &notices {
        notice.encode(&mut encoded);
    }
    assert!(Notice::decode_all(&encoded).eq(notices.into_iter().map(Ok)));
    true
}

fn frame(bytes: &[u8]) -> bool {
    let Ok(Datagram::Frame(frame)) = Datagram::decode(bytes) else { return false };
    assert_eq!([&Frame::header(frame.label, frame.index)[..], frame.payload].concat(), bytes);
    let is_whole = decode_counted(frame.payload).is_ok();
    assert!(!is_whole || frames_of_counted(frame.payload) == Ok(1));
    is_whole
}
