//! What an exchange needs in order to outlive a connection, and to travel by datagrams.

use std::ops::Range;
use std::task::Waker;
use std::time::Duration;

use bytes::{Buf, Bytes};
use ridgeline_proof::limits::SEGMENT_BYTES;
use ridgeline_wire::frame::{Kind, LEVEL_2, Request};
use ridgeline_wire::{Advice, Ask, Span};

use super::{Answer, Exchange, opening_words};
use crate::error::Fault;
use crate::link::Transport;

impl Exchange {
    /// Takes note that a way to the edge has opened.
    pub fn begin(&mut self, transport: Transport) {
        self.transport = Some(transport);
        self.sessions.send_modify(|count| *count += 1);
    }

    /// Makes the output that of a new connection, with all that open asks still lack.
    pub fn restart(&mut self) {
        self.output = opening_words(&self.ticket);
        self.frame = None;
        self.cuts.clear();
        self.hurried.clear();
        self.traffic.advice = Advice::default();
        self.voucher_key = None;
        self.held_for = Duration::ZERO;
        let may_have_sent = self.traffic.handshake.is_some();
        let mut unrepeatable = Vec::new();
        for (&id, answer) in self.answers.iter_mut().filter(|(_, answer)| answer.end.is_none()) {
            answer.skips_proof = answer.expected == Kind::Data;
            answer.awaits_length = false;
            answer.requested = 0;
            answer.is_hurried = false;
            let ask = match answer.ask {
                Ask::Run { name, span } => {
                    let rest = span.indexes().start + answer.segments..span.indexes().end;
                    Ask::Run { name, span: Span::starting(rest) }
                }
                // The edge could count it twice.
                Ask::Downloaded { .. } if may_have_sent => {
                    unrepeatable.push(id);
                    continue;
                }
                ask => ask,
            };
            Request::Ask(id, ask).encode(&mut self.output);
        }
        for id in unrepeatable {
            self.close(id, Err(Fault::Left));
        }
    }

    /// The same for a connection that has said its opening words already.
    pub fn restart_after_hello(&mut self) {
        self.restart();
        self.output.advance(opening_words(&self.ticket).len());
    }

    /// An exchange with the same ticket and no asks.
    pub fn twin(&self) -> Self {
        Self {
            held: self.held.clone(),
            ..Self::new(&self.ticket, self.timeout, self.tally.clone())
        }
    }

    /// Whether open asks lack so many bytes that are known to exist.
    pub fn has_to_bring(&self, bytes: u64) -> bool {
        let lacking = |answer: &Answer| {
            let (_, span, _) = answer.ask.as_run().filter(|_| answer.end.is_none())?;
            let next = u64::from(span.indexes().start + answer.segments) * SEGMENT_BYTES as u64;
            Some(answer.file_length?.saturating_sub(next).min(answer.allowance as u64))
        };
        self.traffic.queued >= bytes
            && self.answers.values().filter_map(lacking).sum::<u64>() >= bytes
    }

    /// Whether there has been news for the writer since it left its waker.
    pub fn has_woken_writer(&self) -> bool {
        self.writer.is_none()
    }

    pub fn is_open(&self, id: u32) -> bool {
        self.answers.get(&id).is_some_and(|answer| answer.end.is_none())
    }

    /// Takes a datagram of the edge as a sign of life.
    pub fn note_datagram(&mut self) {
        self.silent_for = Duration::ZERO;
        self.traffic.silent = Duration::ZERO;
        self.traffic.is_greeted = true;
        self.level = self.level.max(LEVEL_2.into());
    }

    /// Takes note that requests wait for their next turn, which explains the edge's silence.
    pub fn note_line(&mut self) {
        self.is_in_line = true;
    }

    pub fn count_wire_bytes(&mut self, bytes: usize) {
        self.traffic.arrived += bytes as u64;
        self.tally.count_wire(bytes);
    }

    /// Counts the payload of a frame that no ask lacks.
    pub fn count_discarded(&mut self, bytes: usize) {
        self.tally.count_payload(Transport::Datagrams, bytes);
        self.traffic.discarded += bytes as u64;
    }

    /// Gives an ask for a run the length of its file.
    pub fn set_file_length(&mut self, id: u32, length: u64) {
        let Some(answer) = self.answers.get_mut(&id) else { return };
        answer.file_length = Some(length);
        answer.awaits_length = false;
        self.has_new_lengths = true;
        self.writer.take().into_iter().for_each(Waker::wake);
    }

    /// Has a new ask for a run give no proof.
    pub fn skip_proof(&mut self, id: u32) {
        let answer = self.answers.get_mut(&id).expect("it was just made");
        (answer.expected, answer.skips_proof) = (Kind::Data, true);
    }

    /// Whether an open ask needs its proof, and how many of its segments have come.
    pub fn progress(&self, id: u32) -> Option<(bool, u32)> {
        self.is_open(id).then(|| (self.needs_proof(id), self.segments(id)))
    }

    pub fn needs_proof(&self, id: u32) -> bool {
        self.answers.get(&id).is_some_and(|answer| answer.expected == Kind::Proof)
    }

    /// Takes note that frames of an ask's segments before `end` are on their way.
    pub fn note_requested(&mut self, id: u32, end: u32) {
        if let Some(answer) = self.answers.get_mut(&id)
            && let Some((_, span, _)) = answer.ask.as_run()
        {
            answer.requested = answer.requested.max(end.saturating_sub(span.indexes().start));
        }
    }

    /// How many of an ask's segments have come, or are known to be on their way.
    pub fn begun(&self, id: u32) -> u32 {
        let answer = &self.answers[&id];
        if answer.end.is_some() { answer.segments } else { answer.segments.max(answer.requested) }
    }

    /// Ends an ask after so many segments, if those are [on their way](Self::begun). Otherwise cancels it.
    pub fn cut(&mut self, id: u32, count: u32) {
        let answer = self.answers.get_mut(&id).filter(|it| it.end.is_none());
        let answer = answer.filter(|it| it.segments < count && count <= it.requested);
        let Some(answer @ &mut Answer { ask: Ask::Run { name, span }, .. }) = answer else {
            return self.cancel(id);
        };
        let Range { start, end } = span.indexes();
        let kept = start..end.min(start + count);
        let spared = (end - kept.end) as usize * SEGMENT_BYTES;
        answer.ask = Ask::Run { name, span: Span::starting(kept.clone()) };
        answer.allowance -= spared;
        answer.is_cut = true;
        self.traffic.queued -= spared as u64;
        self.cuts.push((id, kept.end));
    }

    /// Has an ask go before older ones. Only datagrams allow that, since the player requests each burst.
    pub fn hurry(&mut self, id: u32) {
        let answer = self.answers.get_mut(&id).filter(|it| it.end.is_none() && !it.is_hurried);
        if let Some(answer) = answer.filter(|_| self.transport == Some(Transport::Datagrams)) {
            answer.is_hurried = true;
            self.hurried.push(id);
            self.writer.take().into_iter().for_each(Waker::wake);
        }
    }

    pub fn file_length(&self, id: u32) -> Option<u64> {
        self.answers.get(&id)?.file_length
    }

    /// Stops timing an ask that has been answered as far as it can be without its file's length.
    pub fn await_length(&mut self, id: u32, preview: Option<Bytes>) {
        let Some(answer) = self.answers.get_mut(&id) else { return };
        answer.awaits_length = answer.file_length.is_none();
        answer.preview = preview;
    }

    /// Says whether an ask may take frames that anyone could have sent, and remembers if so.
    pub fn allow_common_label(&mut self, id: u32) -> bool {
        if let Some(answer) = self.answers.get_mut(&id) {
            answer.may_be_forged |= !self.suspects_forgery;
        }
        !self.suspects_forgery
    }

    pub fn may_be_forged(&self, id: u32) -> bool {
        self.answers[&id].may_be_forged
    }
}
