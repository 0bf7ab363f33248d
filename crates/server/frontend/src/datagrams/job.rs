//! An ask for frames whose file is known, and how its next burst is made.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use ridgeline_proof::Time;
use ridgeline_proof::limits::{RUN_BYTES, SEGMENT_BYTES};
use ridgeline_relay::{Cursor, Fate, FramedRun, Listed};
use ridgeline_wire::datagram::{
    FramesAsk, Label, PROOF_FRAMES, Pacing, RunLayout, SEGMENT_FRAMES, encode_frames,
};
use ridgeline_wire::{Refusal, Span};

use super::outbox::Outbox;
use super::socket::Route;
use crate::asks::dishonest;
use crate::limits::BURST_FRAMES_MAX;
use crate::session::Session;

pub(super) struct Job {
    pub number: u32,
    pub listed: Rc<Listed>,
    pub run: u32,
    /// Those that have yet to be sent. The run has them all.
    pub frames: Range<u16>,
    pub pacing: Pacing,
    pub is_repair: bool,
    label: Label,
    layout: RunLayout,
}

/// Frames that have been put in the outbox.
pub(super) struct Burst {
    pub frames: Range<u16>,
    /// Their length, with headers and padding.
    pub bytes: usize,
}

impl Job {
    pub fn new(ask: &FramesAsk, listed: Rc<Listed>) -> Result<Self, Refusal> {
        let FramesAsk { number, label, run, pacing, is_repair, .. } = *ask;
        let layout = RunLayout::new(listed.file.length, run).ok_or(Refusal::PastEnd)?;
        let all = layout.frames();
        let frames = ask.frames.start.max(all.start)..ask.frames.end.min(all.end);
        if frames.is_empty() {
            return Err(Refusal::PastEnd);
        }
        Ok(Self { number, listed, run, frames, pacing, is_repair, label, layout })
    }

    pub fn common_label(&self) -> Label {
        Label::common(self.listed.file.name_id(), self.run)
    }

    /// Its pace, which is infinite if it has none.
    pub fn bytes_per_second(&self) -> f64 {
        FRAME_PAYLOAD_BYTES as f64 / self.pacing.pause_after(1).as_secs_f64()
    }

    /// Whether its next frame is one of the proof.
    pub fn wants_proof(&self) -> bool {
        self.frames.start < PROOF_FRAMES
    }

    /// The segments that its frames are of. There are none if it wants only the proof.
    pub fn span(&self) -> Span {
        Span::starting(self.layout.segments_of(self.frames.clone()))
    }

    /// Where in the file the content of these frames is.
    pub fn file_bytes(&self, frames: Range<u16>) -> Range<u64> {
        let start = u64::from(self.run) * RUN_BYTES as u64;
        let within = self.layout.bytes_of(frames);
        start + within.start as u64..start + within.end as u64
    }

    /// Whether its next burst may leave now: the lease holds, the key is valid and the name is live.
    pub fn check(&mut self, now: Time, session: &Session) -> Result<(), Refusal> {
        let edition = session.directory().edition(now)?;
        if edition != self.listed.edition {
            match session.directory().fate(now, &self.listed.file) {
                Fate::Bound(_) => Rc::make_mut(&mut self.listed).edition = edition,
                Fate::Withdrawn => return Err(Refusal::NotFound),
                Fate::Unknown => {}
            }
        }
        session.may_have(now, &self.listed.file)
    }

    /// Its run's ready frames, if they will do.
    pub fn ready_frames(&self, cursor: &mut Cursor) -> Option<Arc<FramedRun>> {
        let will_do = self.label == self.common_label() && !dishonest::alters();
        if will_do { cursor.framed() } else { None }
    }

    /// Puts up to `most` of its next frames in the outbox: the `ready` ones, for their time of the pacing
    /// clock, or else copies. `None` if memory lacks the first.
    pub fn send_burst(
        &mut self,
        ready: Option<(Arc<FramedRun>, Duration)>,
        cursor: &mut Cursor,
        most: usize,
        (outbox, to): (&mut Outbox, Route),
    ) -> Option<Burst> {
        let paced = if self.pacing.burst == 0 { u16::MAX } else { self.pacing.burst.into() };
        let count = self.frames.len().min(most).min(paced.min(BURST_FRAMES_MAX).into());
        let frames = self.frames.start..self.frames.start + count as u16;
        let burst = match ready {
            Some((run, time)) => {
                Burst { bytes: outbox.add_ready_at(time, to, run, frames.clone()), frames }
            }
            None => self.copy(cursor, frames, (outbox, to))?,
        };
        let begun = |frame: u16| frame.saturating_sub(PROOF_FRAMES).div_ceil(SEGMENT_FRAMES);
        cursor.count((begun(burst.frames.end) - begun(burst.frames.start)).into());
        self.frames.start = burst.frames.end;
        Some(burst)
    }

    /// Frames as many of `frames` as lie together in memory.
    fn copy(
        &self,
        cursor: &mut Cursor,
        mut frames: Range<u16>,
        (outbox, to): (&mut Outbox, Route),
    ) -> Option<Burst> {
        let proof = if self.wants_proof() { Some(cursor.proof()?) } else { None };
        let segments = self.layout.segments_of(frames.clone());
        let payload = cursor.take(segments.clone(), self.is_repair);
        let honest = payload.as_deref().unwrap_or_default();
        let altered = dishonest::payload(honest);
        let content = altered.as_deref().unwrap_or(honest);
        let count = content.len().div_ceil(SEGMENT_BYTES) as u32;
        let here = self.layout.frames_of(segments.start..segments.start + count);
        frames.end = frames.end.min(here.end);
        if frames.is_empty() {
            return None;
        }
        let bytes = outbox.add(to, |buffer| {
            let start = buffer.len();
            if let Some(proof) = proof {
                let counted = self.layout.counted_proof(&dishonest::proof(proof));
                let first = self.layout.proof_frames().start;
                encode_frames(self.label, (first, &counted), &frames, (buffer, start));
            }
            for segment in here.step_by(SEGMENT_FRAMES.into()).zip(content.chunks(SEGMENT_BYTES)) {
                encode_frames(self.label, segment, &frames, (buffer, start));
            }
        });
        Some(Burst { frames, bytes })
    }
}
