//! Counting the content that a session is sent, for `usage` and the access log.
//!
//! An edge does not learn which frames arrive. It counts a frame when it first sends it, and leaves out
//! repairs only of frames that it knows it has sent. So a player cannot make content count for nothing.

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use ridgeline_relay::Listed;
use ridgeline_wire::datagram::Label;

use super::job::Job;
use super::prefetch::prefetch;
use crate::limits::SENT_STRETCHES_MAX;
use crate::session::Session;

/// The frames that were last sent, oldest first. A run is known by its common label.
#[derive(Default)]
struct SentFrames(VecDeque<(Label, Range<u16>)>);

impl SentFrames {
    fn add(&mut self, run: Label, frames: Range<u16>) {
        match self.0.back_mut() {
            Some((last, sent)) if *last == run && sent.end == frames.start => sent.end = frames.end,
            _ => {
                if self.0.len() == SENT_STRETCHES_MAX {
                    self.0.pop_front();
                }
                self.0.push_back((run, frames));
            }
        }
    }

    fn has(&self, run: Label, frame: u16) -> bool {
        self.0.iter().rev().any(|(label, sent)| *label == run && sent.contains(&frame))
    }
}

#[derive(Default)]
pub(super) struct Usage {
    sent: SentFrames,
    /// The highest number of a repair that was the first to send some frame.
    passed_by: u32,
    /// Bytes of one file that were sent in a row, and are not reported yet.
    unreported: Option<(Rc<Listed>, Range<u64>)>,
}

impl Usage {
    pub fn prefetch_parts(&self) {
        if let Some(latest) = self.sent.0.back() {
            prefetch(latest);
        }
    }

    /// Counts `frames` of `job`, which are being sent.
    pub fn note_sent(&mut self, session: &Session, job: &Job, frames: Range<u16>) {
        let run = job.common_label();
        // A player also repairs what is only late, and the repair may then pass the original.
        if !job.is_repair && job.number >= self.passed_by {
            return self.count(session, job, frames);
        }
        for frame in frames {
            if !self.sent.has(run, frame) {
                self.passed_by = self.passed_by.max(job.number);
                self.count(session, job, frame..frame + 1);
            }
        }
    }

    fn count(&mut self, session: &Session, job: &Job, frames: Range<u16>) {
        self.sent.add(job.common_label(), frames.clone());
        let bytes = job.file_bytes(frames);
        match &mut self.unreported {
            Some((listed, last))
                if Arc::ptr_eq(&listed.file, &job.listed.file) && last.end == bytes.start =>
            {
                last.end = bytes.end;
            }
            _ => {
                self.report(session);
                self.unreported = Some((job.listed.clone(), bytes));
            }
        }
    }

    /// Hands what has been counted to the worker.
    pub fn report(&mut self, session: &Session) {
        if let Some((listed, bytes)) = self.unreported.take() {
            session.local.served.add(&listed.file, bytes.end - bytes.start, true);
            session.log_asks(&listed.file, bytes);
        }
    }
}
