//! How many runs a connection has open at once.
//!
//! Hits are read one at a time. After a miss the runs behind it are opened too, so that their round
//! trips overlap, but no further ahead than the reader has shown that it takes.

use ridgeline_proof::lab;
use ridgeline_proof::limits::{RUN_BYTES, SEGMENT_BYTES};
use ridgeline_relay::Reading;

use crate::connection::Connection;
use crate::limits::{
    HITS_TO_END_READ_AHEAD, READ_AHEAD_BYTES_FIRST, READ_AHEAD_BYTES_MAX, READ_AHEAD_BYTES_MEMBER,
    READY_BYTES_MAX, SHORT_RANGES_PER_RUN,
};

#[derive(Default)]
pub(crate) struct ReadAhead {
    /// The hits in a row that would end it.
    hits_to_go: u32,
    /// Bytes that may still be opened, since the last [`ReadAhead::measure`].
    room: usize,
    none_open: bool,
}

/// A small file has a cost beside its bytes, and a short range of a cold run takes the memory of all
/// of it. Nothing is opened behind a miss that is filled by the piece.
fn weight(reading: &Reading) -> usize {
    if reading.is_by_the_piece() {
        return READ_AHEAD_BYTES_MAX;
    }
    reading.bytes_left().max(SEGMENT_BYTES).max(reading.run_bytes() / SHORT_RANGES_PER_RUN)
}

impl ReadAhead {
    /// Takes stock of what is open, oldest first.
    pub fn measure<'a>(
        &mut self,
        connection: &Connection,
        open: impl Iterator<Item = &'a Reading> + Clone,
    ) {
        let window = match () {
            _ if lab::switch("no-read-ahead") => RUN_BYTES,
            _ if connection.asker.is_member() => READ_AHEAD_BYTES_MEMBER,
            _ if connection.local.reader.is_overloaded() => 2 * RUN_BYTES,
            _ => {
                READ_AHEAD_BYTES_MAX.min(READ_AHEAD_BYTES_FIRST + 4 * connection.written() as usize)
            }
        };
        let window = window.min(connection.read_ahead_max());
        let ready: usize =
            open.clone().take_while(|reading| reading.has_arrived()).map(weight).sum();
        let all: usize = open.map(weight).sum();
        self.room = if ready < READY_BYTES_MAX { window.saturating_sub(all) } else { 0 };
        self.none_open = all == 0;
    }

    pub fn wants_more(&self) -> bool {
        self.none_open || (self.hits_to_go > 0 && self.room > 0)
    }

    pub fn note_opened(&mut self, reading: &Reading) {
        let is_here = reading.was_hit() || (!reading.is_done() && reading.has_arrived());
        self.hits_to_go =
            if is_here { self.hits_to_go.saturating_sub(1) } else { HITS_TO_END_READ_AHEAD };
        (self.room, self.none_open) = (self.room.saturating_sub(weight(reading)), false);
    }
}
