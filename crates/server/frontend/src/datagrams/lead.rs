//! How far a session's intents have been read past what it has been sent.
//!
//! It goes by places in files, since a player also asks for bytes out of its intents' order, or with no intent.
//! A mere count would take those for bytes that were read ahead, and read further ahead by as much, for good.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use ridgeline_proof::limits::SEGMENT_BYTES;
use ridgeline_proof::{BoundFile, payload_bytes};

use crate::limits::LEAD_STRETCHES_MAX;

struct Stretch {
    /// The number of the intent, or of the ask that had got ahead of its intent.
    number: u32,
    file: Arc<BoundFile>,
    bytes: Range<u64>,
}

/// What has been read and not sent, in order.
#[derive(Default)]
pub(super) struct Lead(VecDeque<Stretch>);

impl Lead {
    pub fn bytes(&self) -> usize {
        self.0.iter().map(|it| (it.bytes.end - it.bytes.start) as usize).sum()
    }

    pub fn add(&mut self, number: u32, file: &Arc<BoundFile>, indexes: Range<u32>) {
        let start = u64::from(indexes.start) * SEGMENT_BYTES as u64;
        let end = start + payload_bytes(file.length, indexes.start, indexes.len() as u32) as u64;
        match self.0.back_mut() {
            _ if start == end => {}
            Some(last) if last.number == number && last.bytes.end == start => last.bytes.end = end,
            _ => {
                // A session that is sent none of it must not make the list grow.
                let is_full = self.0.len() == LEAD_STRETCHES_MAX;
                self.0.pop_back_if(|_| is_full);
                self.0.push_back(Stretch { number, file: file.clone(), bytes: start..end });
            }
        }
    }

    /// The player has also passed over whatever lies before these bytes.
    pub fn note_sent(&mut self, file: &Arc<BoundFile>, sent: &Range<u64>) {
        let overlaps = |it: &Stretch| {
            Arc::ptr_eq(&it.file, file) && it.bytes.start < sent.end && sent.start < it.bytes.end
        };
        let Some(at) = self.0.iter().position(overlaps) else { return };
        self.0.drain(..at);
        while let Some(first) = self.0.front_mut().filter(|it| overlaps(it)) {
            first.bytes.start = sent.end;
            self.0.pop_front_if(|first| first.bytes.is_empty());
        }
    }

    pub fn retain(&mut self, stays: impl Fn(u32) -> bool) {
        self.0.retain(|it| stays(it.number));
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::limits::{RUN_BYTES, RUN_SEGMENTS};
    use ridgeline_proof::testing::{TestKey, content};

    use super::*;

    const SEGMENT: u64 = SEGMENT_BYTES as u64;

    fn file(name: &str) -> Arc<BoundFile> {
        TestKey::new("game", 0).sign_file(name, &content(0, 2 * RUN_BYTES + 5)).file.into()
    }

    #[test]
    fn only_what_was_read_ahead_shortens_it_by_being_sent() {
        let (patch, other, mut lead) = (file("/game/patch"), file("/game/other"), Lead::default());
        lead.add(1, &patch, 60..62);
        lead.add(1, &patch, 62..64);
        lead.add(2, &patch, 64..66);
        lead.add(3, &patch, 2 * RUN_SEGMENTS..2 * RUN_SEGMENTS + 1);
        for (file, sent, left) in [
            (&patch, 0..60 * SEGMENT, 6 * SEGMENT + 5),
            (&other, 60 * SEGMENT..61 * SEGMENT, 6 * SEGMENT + 5),
            (&patch, 59 * SEGMENT..60 * SEGMENT + 5, 6 * SEGMENT),
            // A repair.
            (&patch, 60 * SEGMENT..60 * SEGMENT + 5, 6 * SEGMENT),
            // The player passes over some.
            (&patch, 63 * SEGMENT..65 * SEGMENT, SEGMENT + 5),
            (&patch, 128 * SEGMENT..128 * SEGMENT + 5, 0),
        ] {
            lead.note_sent(file, &sent);
            assert_eq!(lead.bytes() as u64, left, "{sent:?}");
        }
    }

    #[test]
    fn intents_that_are_never_sent_take_bounded_room_and_go_when_cancelled() {
        let (patch, mut lead) = (file("/game/patch"), Lead::default());
        (0..10 * LEAD_STRETCHES_MAX as u32).for_each(|number| lead.add(number, &patch, 0..1));
        assert_eq!(lead.0.len(), LEAD_STRETCHES_MAX);
        lead.retain(|number| number == 7);
        assert_eq!(lead.bytes(), SEGMENT_BYTES);
    }
}
