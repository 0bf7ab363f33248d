//! One ask, as frames: which have yet to be requested, and the parts that the others add up to.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use ridgeline_proof::Invalid;
use ridgeline_proof::limits::{RUN_SEGMENTS, SEGMENT_BYTES};
use ridgeline_wire::datagram::{
    FRAME_PAYLOAD_BYTES, Label, PROOF_FRAMES, RECORD_FRAMES_MAX, RunLayout, SEGMENT_FRAMES,
    decode_counted, frames_of_counted,
};
use ridgeline_wire::frame::Kind;
use ridgeline_wire::{Ask, Span};

use super::limits::{BLIND_FRAMES_EXTRA, MEMBER_PAGE_FRAMES};

/// The bytes that frames leave out count as zeros. This is a segment whose frames were all empty.
pub(super) static ZEROS: [u8; SEGMENT_BYTES] = [0; SEGMENT_BYTES];

#[derive(Debug)]
pub(super) struct Wanted {
    pub ask: Ask,
    pub label: Label,
    /// The number under which the edge was told of all its segments.
    pub intent: Option<u32>,
    /// Whether it goes before older asks.
    pub is_hurried: bool,
    /// The frames to request, the most urgent first.
    unrequested: VecDeque<Stretch>,
    extent: Extent,
    /// The record, or the run's proof until that is handed on.
    head: Option<Part>,
    /// The frames of the segments that have not been handed on, and what has come of them.
    rest: Range<u16>,
    segments: VecDeque<Part>,
}

/// Which frames the answer has.
#[derive(Clone, Copy, Debug)]
enum Extent {
    /// Its first frame tells.
    Record,
    /// The file's length is not known yet. Its frames are expected to end here.
    Guessed(u16),
    Known(RunLayout),
}

/// Frames for one request.
#[derive(Clone, Debug)]
pub(super) struct Stretch {
    pub frames: Range<u16>,
    pub is_repair: bool,
}

/// The frames of one record, proof or segment, each in its place.
#[derive(Debug, Default)]
struct Part {
    bytes: Vec<u8>,
    /// A bit for each frame that has come.
    arrived: u16,
}

impl Part {
    fn put(&mut self, place: u16, payload: &[u8]) {
        let start = usize::from(place) * FRAME_PAYLOAD_BYTES;
        let end = start + payload.len();
        if start == self.bytes.len() {
            self.bytes.extend_from_slice(payload);
        } else {
            self.bytes.resize(end.max(self.bytes.len()), 0);
            self.bytes[start..end].copy_from_slice(payload);
        }
        self.arrived |= 1 << place;
    }

    fn has(&self, places: Range<u16>) -> bool {
        let bits = (1 << places.end) - (1 << places.start);
        self.arrived & bits == bits
    }

    /// The record or proof that starts at this place, if all of it has come.
    fn counted(&self, first: u16) -> Result<Option<Bytes>, Invalid> {
        if !self.has(first..first + 1) {
            return Ok(None);
        }
        let bytes = &self.bytes[usize::from(first) * FRAME_PAYLOAD_BYTES..];
        if !self.has(first..first + frames_of_counted(bytes)?) {
            return Ok(None);
        }
        Ok(Some(Bytes::copy_from_slice(decode_counted(bytes)?)))
    }
}

pub(super) fn secret_label() -> Label {
    Label::new(u64::from_le_bytes(ridgeline_proof::random_bytes()))
}

impl Wanted {
    pub fn record(ask: Ask) -> Self {
        let mut wanted = Self::new(ask, secret_label(), Extent::Record, 0..0);
        wanted.want(0..RECORD_FRAMES_MAX);
        wanted
    }

    /// Until [`Self::set_length`], only about `guess` frames are requested.
    pub fn run(ask: Ask, span: Span, label: Label, guess: u16) -> Self {
        let start = PROOF_FRAMES + (span.indexes().start % RUN_SEGMENTS) as u16 * SEGMENT_FRAMES;
        let end = start + span.indexes().len() as u16 * SEGMENT_FRAMES;
        let mut wanted = Self::new(ask, label, Extent::Guessed(guess), start..end);
        if start == PROOF_FRAMES {
            wanted.want(0..end);
        } else {
            wanted.want(0..PROOF_FRAMES);
            wanted.want(start..end);
        }
        wanted
    }

    fn new(ask: Ask, label: Label, extent: Extent, rest: Range<u16>) -> Self {
        Self {
            ask,
            label,
            intent: None,
            is_hurried: false,
            unrequested: VecDeque::new(),
            extent,
            head: Some(Part::default()),
            rest,
            segments: VecDeque::new(),
        }
    }

    fn want(&mut self, frames: Range<u16>) {
        if !frames.is_empty() {
            self.unrequested.push_back(Stretch { frames, is_repair: false });
        }
    }

    pub fn awaits_length(&self) -> bool {
        matches!(self.extent, Extent::Guessed(_))
    }

    /// Cuts the ask down to the frames that the run has.
    pub fn set_length(&mut self, layout: RunLayout) {
        self.extent = Extent::Known(layout);
        self.keep_to(&layout.frames());
    }

    fn keep_to(&mut self, frames: &Range<u16>) {
        self.rest = overlap(&self.rest, frames);
        self.unrequested.retain_mut(|stretch| {
            stretch.frames = overlap(&stretch.frames, frames);
            !stretch.frames.is_empty()
        });
    }

    /// Does without the proof. Nothing must have been requested yet.
    pub fn skip_proof(&mut self) {
        self.head = None;
        self.keep_to(&(PROOF_FRAMES..u16::MAX));
    }

    /// Does without the file's segments from `end` on.
    pub fn cut(&mut self, end: u32) {
        if let Extent::Known(layout) = self.extent {
            self.keep_to(&(0..layout.frames_of(end..end).end));
        }
    }

    /// The segment after the last of which these frames have a part.
    pub fn end_of(&self, frames: &Range<u16>) -> Option<u32> {
        let Extent::Known(layout) = self.extent else { return None };
        Some(layout.segments_of(frames.clone()).end)
    }

    /// Whether it waits for room on the line. Only long lists of records do.
    pub fn is_paced(&self) -> bool {
        match self.ask {
            Ask::Binding { page, .. } | Ask::Entry { page, .. } | Ask::Members { page, .. } => {
                page > 0
            }
            ask => ask.as_run().is_some(),
        }
    }

    /// Whether all answers to it are the same, so that their frames can be joined.
    pub fn is_constant(&self) -> bool {
        let is_paged =
            matches!(self.ask, Ask::Binding { .. } | Ask::Entry { .. } | Ask::Members { .. });
        is_paged
            || self.ask.as_run().is_some()
            || matches!(self.ask, Ask::Key { .. } | Ask::Channel { .. })
    }

    pub fn frames_unrequested(&self) -> usize {
        self.unrequested.iter().map(|stretch| stretch.frames.len()).sum()
    }

    /// The first frame that is to be requested again.
    pub fn next_repair(&self) -> Option<u16> {
        self.unrequested.front().filter(|next| next.is_repair).map(|next| next.frames.start)
    }

    /// Whether frames of content have come that cannot be handed on yet.
    pub fn has_part_of_a_segment(&self) -> bool {
        !self.segments.is_empty()
    }

    /// Whether even a session that is ending requests more of it. A record may hold a file's length.
    pub fn must_go_on(&self) -> bool {
        matches!(self.extent, Extent::Record)
            || (self.has_part_of_a_segment() && self.frames_to_tidy_end() > 0)
    }

    /// How many of its next frames repair or finish what has been requested.
    pub fn frames_to_tidy_end(&self) -> u16 {
        match self.unrequested.front() {
            Some(next) if next.is_repair => next.frames.len() as u16,
            Some(next) => {
                let requested = next.frames.start.saturating_sub(PROOF_FRAMES);
                requested.next_multiple_of(SEGMENT_FRAMES) - requested
            }
            None => 0,
        }
    }

    pub fn has_request(&self) -> bool {
        match (self.unrequested.front(), self.extent) {
            (None, _) => false,
            (Some(next), Extent::Guessed(end)) if next.frames.start >= end => false,
            (Some(_), _) => true,
        }
    }

    /// The next frames to request, and how many of them are expected to exist. That is at most
    /// `most`, except that a record is requested whole.
    pub fn take_request(&mut self, most: u16) -> Option<(Stretch, u16)> {
        if !self.has_request() {
            return None;
        }
        let next = self.unrequested.front_mut()?;
        let Range { start, end } = next.frames;
        let expected_end = match self.extent {
            Extent::Record => end,
            Extent::Guessed(guess) => end.min(start + most).min(guess),
            Extent::Known(_) => end.min(start + most),
        };
        let taken_end = match self.extent {
            Extent::Guessed(guess) if guess == expected_end => end.min(guess + BLIND_FRAMES_EXTRA),
            _ => expected_end,
        };
        next.frames.start = taken_end;
        let taken = Stretch { frames: start..taken_end, is_repair: next.is_repair };
        self.unrequested.pop_front_if(|next| next.frames.is_empty());
        let is_short = matches!(self.ask, Ask::Members { .. });
        Some((taken, if is_short { MEMBER_PAGE_FRAMES } else { expected_end - start }))
    }

    /// Takes back the frames that one request did not bring, which are in order.
    pub fn note_lost(&mut self, lost: impl DoubleEndedIterator<Item = Range<u16>>) {
        if let Extent::Record = self.extent {
            if !self.is_constant() {
                self.head = Some(Part::default());
                self.label = secret_label();
            }
            self.unrequested.push_front(Stretch { frames: 0..RECORD_FRAMES_MAX, is_repair: true });
            return;
        }
        for mut frames in lost.rev() {
            // A name may be signed again between two requests, so a proof comes from one.
            if frames.start < PROOF_FRAMES && self.head.is_some() {
                self.head = Some(Part::default());
                frames = self.proof_start()..frames.end.max(PROOF_FRAMES);
            }
            // The reader waits for the earliest.
            let place = self.unrequested.partition_point(|next| next.frames.start < frames.start);
            self.unrequested.insert(place, Stretch { frames, is_repair: true });
        }
    }

    fn proof_start(&self) -> u16 {
        if let Extent::Known(layout) = self.extent { layout.proof_frames().start } else { 0 }
    }

    /// Takes a frame that was requested.
    pub fn put(&mut self, index: u16, payload: &[u8]) {
        if matches!(self.extent, Extent::Record) || index < PROOF_FRAMES {
            if let Some(head) = &mut self.head {
                head.put(index, payload);
            }
        } else if self.rest.contains(&index) {
            let place = index - self.rest.start;
            let segment = usize::from(place / SEGMENT_FRAMES);
            if self.segments.len() <= segment {
                self.segments.resize_with(segment + 1, Part::default);
            }
            let part = &mut self.segments[segment];
            if payload.is_empty() {
                part.arrived |= 1 << (place % SEGMENT_FRAMES);
                return;
            }
            if part.bytes.is_empty() {
                let frames = SEGMENT_FRAMES.min(self.rest.end - index + place % SEGMENT_FRAMES);
                part.bytes.reserve_exact(usize::from(frames) * FRAME_PAYLOAD_BYTES);
            }
            part.put(place % SEGMENT_FRAMES, payload);
        }
    }

    /// What seems to be the proof, before the file's length says where that starts.
    pub fn preview(&self) -> Option<Bytes> {
        let head = self.head.as_ref()?;
        head.counted(u16::from(!head.has(0..1))).ok()?
    }

    /// The next part of the answer, if it is whole.
    pub fn take_part(&mut self) -> Result<Option<(Kind, Bytes)>, Invalid> {
        let (kind, layout) = match self.extent {
            Extent::Guessed(_) => return Ok(None),
            Extent::Record => (Kind::Record, None),
            Extent::Known(layout) => (Kind::Proof, Some(layout)),
        };
        if let Some(head) = &self.head {
            let counted = head.counted(self.proof_start());
            let bytes = match layout {
                None => counted?,
                Some(layout) if !head.has(layout.proof_frames()) => None,
                // The reader's check fails it, and knows that it may be a forger's.
                Some(_) => Some(counted.ok().flatten().unwrap_or_default()),
            };
            self.head.take_if(|_| bytes.is_some());
            return Ok(bytes.map(|bytes| (kind, bytes)));
        }
        let frames = self.rest.start..self.rest.end.min(self.rest.start + SEGMENT_FRAMES);
        let whole = self.segments.pop_front_if(|part| part.has(0..frames.len() as u16));
        let Some((mut part, layout)) = whole.zip(layout) else { return Ok(None) };
        self.rest.start = frames.end;
        let length = layout.bytes_of(frames).len();
        if part.bytes.is_empty() {
            return Ok(Some((Kind::Data, Bytes::from_static(&ZEROS[..length]))));
        }
        part.bytes.resize(length, 0);
        Ok(Some((Kind::Data, part.bytes.into())))
    }

    pub fn is_complete(&self) -> bool {
        self.head.is_none() && self.rest.is_empty()
    }
}

pub(super) fn overlap(one: &Range<u16>, other: &Range<u16>) -> Range<u16> {
    let start = one.start.max(other.start);
    start..one.end.min(other.end).max(start)
}
