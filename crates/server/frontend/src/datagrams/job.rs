//! An ask for frames whose file is known, and how its next burst is made.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use ridgeline_proof::Time;
use ridgeline_proof::limits::RUN_BYTES;
use ridgeline_relay::{Fate, Form, FramedRun, Listed, Reading};
use ridgeline_wire::datagram::{
    FRAME_PAYLOAD_BYTES, FramesAsk, Label, PROOF_FRAMES, Pacing, RunLayout, SEGMENT_FRAMES,
};
use ridgeline_wire::{Refusal, Span};

use super::burst::{Burst, Source, Unframed};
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
    pub fn ready_frames(&self, cursor: &mut Reading) -> Option<Arc<FramedRun>> {
        if self.takes_common_frames() { cursor.framed() } else { None }
    }

    fn takes_common_frames(&self) -> bool {
        self.label == self.common_label() && !dishonest::alters()
    }

    /// Takes up to `most` of its next frames: the `ready` ones, or else as many as memory's pieces have.
    /// `None` if it lacks the first.
    pub fn next_burst(
        &mut self,
        ready: Option<Arc<FramedRun>>,
        cursor: &mut Reading,
        most: usize,
    ) -> Option<Burst> {
        let paced = if self.pacing.burst == 0 { u16::MAX } else { self.pacing.burst.into() };
        let count = self.frames.len().min(most).min(paced.min(BURST_FRAMES_MAX).into());
        let mut frames = self.frames.start..self.frames.start + count as u16;
        let source = match ready {
            Some(run) => Source::Ready(Arc::downgrade(&run)),
            None => self.find_pieces(cursor, &mut frames)?,
        };
        let begun = |frame: u16| frame.saturating_sub(PROOF_FRAMES).div_ceil(SEGMENT_FRAMES);
        cursor.count_sent((begun(frames.end) - begun(frames.start)).into());
        self.frames.start = frames.end;
        Some(Burst { frames, source })
    }

    /// Cuts `frames` down to those that memory has, if it has the first.
    fn find_pieces(&self, cursor: &mut Reading, frames: &mut Range<u16>) -> Option<Source> {
        let Self { label, layout, .. } = *self;
        let proof = if self.wants_proof() { Some(cursor.proof_here()?) } else { None };
        let mut segments = layout.segments_of(frames.clone());
        let mut pieces = Vec::<(_, Range<u32>)>::new();
        while !segments.is_empty()
            && let Some((piece, taken)) =
                cursor.find(&self.listed, segments.clone(), self.is_repair)
        {
            segments.start = taken.end;
            // Another worker may have verified more of a piece since it was first found.
            let earlier = pieces.pop_if(|(last, _)| Arc::ptr_eq(last, &piece));
            pieces.push((piece, earlier.map_or(taken.start, |(_, it)| it.start)..taken.end));
        }
        frames.end = frames.end.min(layout.frames_of(segments).start);
        if frames.start >= frames.end {
            return None;
        }
        let are_framed = proof.is_none()
            && self.takes_common_frames()
            && pieces.iter().all(|(piece, _)| piece.form() == Form::Framed);
        let weak = |(piece, _): &(_, _)| Arc::downgrade(piece);
        Some(match &pieces[..] {
            [only] if are_framed => Source::Pieces(weak(only), None),
            [first, second] if are_framed => Source::Pieces(weak(first), Some(weak(second))),
            _ => {
                let pieces = Vec::from_iter(pieces.iter().map(|it| (weak(it), it.1.clone())));
                let key = self.listed.file.key;
                Source::Unframed(Box::new(Unframed { key, label, layout, proof, pieces }))
            }
        })
    }
}
