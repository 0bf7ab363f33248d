//! Frames that leave together, and where their bytes are until then.
//!
//! A burst keeps no content in memory. If that is purged or evicted before its time, it is not sent.

use std::ops::Range;
use std::sync::Weak;

use bytes::Bytes;
use ridgeline_proof::KeyId;
use ridgeline_proof::limits::SEGMENT_BYTES;
use ridgeline_relay::{FramedRun, Run};
use ridgeline_wire::datagram::{Label, RunLayout, SEGMENT_FRAMES, encode_frames};

use crate::asks::dishonest;

pub(super) struct Burst {
    pub frames: Range<u16>,
    pub source: Source,
}

pub(super) enum Source {
    Ready(Weak<FramedRun>),
    /// A framed piece, and the next if the burst goes on in that.
    Pieces(Weak<Run>, Option<Weak<Run>>),
    Unframed(Box<Unframed>),
}

impl Source {
    /// Whether it can be sent from where it lies.
    pub fn is_framed(&self) -> bool {
        !matches!(self, Self::Unframed(_))
    }
}

/// Content that is copied into frames as it leaves.
pub(super) struct Unframed {
    pub key: KeyId,
    pub label: Label,
    pub layout: RunLayout,
    pub proof: Option<Bytes>,
    /// In order, each with verified segments.
    pub pieces: Vec<(Weak<Run>, Range<u32>)>,
}

impl Unframed {
    /// Appends `frames`, as far as memory still has them.
    pub fn encode(&self, frames: &Range<u16>, buffer: &mut Vec<u8>) {
        let Self { label, layout, .. } = *self;
        let start = buffer.len();
        if let Some(proof) = &self.proof {
            let counted = layout.counted_proof(&dishonest::proof(proof.clone()));
            encode_frames(label, (layout.proof_frames().start, &counted), frames, (buffer, start));
        }
        for (piece, segments) in &self.pieces {
            let Some(piece) = piece.upgrade().filter(|piece| !piece.is_discarded()) else { return };
            let honest = piece.bytes(segments);
            let altered = dishonest::payload(&honest);
            let payloads = altered.as_deref().unwrap_or(&honest).chunks(SEGMENT_BYTES);
            let firsts = layout.frames_of(segments.clone()).step_by(SEGMENT_FRAMES.into());
            for segment in firsts.zip(payloads) {
                encode_frames(label, segment, frames, (buffer, start));
            }
        }
    }
}
