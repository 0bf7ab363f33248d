//! The decoders of what an origin reads from its disk, for the fuzzers.

use ridgeline_proof::{Hash, Kind, codec};
use ridgeline_upload::{Layout, Run, Sketch};

use super::coverage::Extent;
use super::record::{Header, Located, Part};
use super::{Dispute, Outline, TreeRow};

const AT: Extent = Extent { pack: 1, offset: 0, len: 0 };

/// The header of a small valid record.
pub fn sample_record() -> Vec<u8> {
    let (name, payload) = ("/studio/a".parse().expect("a valid name"), b"payload");
    let (length, digest) = (payload.len() as u64, Hash::of(payload));
    let run = Run { name, kind: Kind::File, length, digest, first: 0, count: 1 };
    let layout = Layout::try_from(vec![run]).expect("a whole file");
    let hashes = layout.hash_payloads(payload);
    let (root, sketch) = (layout.tree(&hashes).root(), Sketch::new(&layout, &hashes));
    let parts = vec![Part::Own(3), Part::Borrowed(Extent { pack: 0, offset: 9, len: 4 })];
    Header { root, layout, hashes, sketch, parts }.encode()
}

/// Reads `bytes` as a row of the index and as a record. Returns whether they are a valid record.
pub fn read_record(bytes: &[u8]) -> bool {
    let _ = (TreeRow::decode(&Hash::ZERO, bytes), TreeRow::decode_first_format(bytes));
    let _ = TreeRow::decode_second_format(&Hash::ZERO, bytes);
    let Some(located) = Located::parse(bytes, AT) else { return false };
    let root = located.header.root;
    let outline = Outline::check(located, &root);
    outline
        .is_some_and(|it| it.payloads(0..1).is_some_and(|first| it.map.locate(first).count() > 0))
}

/// A row of the index's table of disputes.
pub fn sample_dispute() -> Vec<u8> {
    codec::encode(&Dispute {
        root: Hash::of(b"root"),
        leaves: 2..5,
        name: "/studio/a".parse().expect("a valid name"),
        digest: Hash::of(b"payload"),
        bound_at: 7,
        ended_at: 900,
        until: std::time::Duration::from_millis(86_400_500),
    })
}

/// Returns whether `bytes` are such a row.
pub fn read_dispute(bytes: &[u8]) -> bool {
    codec::decode::<Dispute>(bytes).is_ok()
}
