//! What the program remembers of connections, so that most packets need no look at a socket.
//!
//! That look costs several times as much as all the rest, and takes the socket's memory out of its
//! worker's cache. The socket is still the truth: whatever is not known here is looked up, so a
//! collision or a full table costs only time. For the same reason the hash can be a weak one.

use super::limits::{POSITION_PERIOD, POSITIONS};
use super::packet::Address;
use super::tables::Slot;
use super::word::{Word, mix};
use super::{Socket, State};

/// The table.
#[repr(C, align(32))]
pub struct Memory {
    /// A tag and the numbers of an open [`Socket`]. The third word also has the last acknowledgement
    /// that was passed as awaited, and the fourth says how far the latest one reached.
    positions: [[Word; 4]; POSITIONS],
}

/// One connection's place in the table, at one moment.
#[derive(Clone, Copy)]
pub struct Trace<'a> {
    memory: &'a Memory,
    /// A secret hash of the connection.
    pub hash: u64,
    now: u64,
}

impl Memory {
    /// `ports` is as [`Packet::ports`](super::packet::Packet::ports) gives it.
    #[inline(always)]
    pub fn trace(&self, slot: &Slot, remote: Address, ports: u64, now: u64) -> Trace<'_> {
        let hash = [remote.0[0], remote.0[1], ports].into_iter().fold(slot.salt.get(), mix);
        Trace { memory: self, hash, now }
    }
}

impl<'a> Trace<'a> {
    #[inline(always)]
    pub(super) fn note_position(&self, position: Socket) {
        let ([first, second, third, _], tag) = self.position_and_tag();
        third.set(u64::from(position.awaited) << 32 | u64::from(self.passed()));
        first.set(tag << 32 | u64::from(position.sent));
        second.set(u64::from(position.unacknowledged) << 32 | u64::from(position.expected));
    }

    /// What was noted, unless that was in an earlier period.
    #[inline(always)]
    pub(super) fn position(&self) -> Option<Socket> {
        let ([first, second, ..], tag) = self.position_and_tag();
        let (first, second) = (first.get(), second.get());
        let (unacknowledged, expected) = ((second >> 32) as u32, second as u32);
        (first >> 32 == tag).then_some(Socket {
            state: State::Open,
            unacknowledged,
            sent: first as u32,
            written: first as u32,
            expected,
            awaited: self.awaited(),
        })
    }

    /// That field of the last position that was noted in this place.
    #[inline(always)]
    pub(super) fn awaited(&self) -> u32 {
        let ([_, _, third, _], _) = self.position_and_tag();
        (third.get() >> 32) as u32
    }

    /// The last acknowledgement that was passed because the congestion control awaited it.
    #[inline(always)]
    pub(super) fn passed(&self) -> u32 {
        let ([_, _, third, _], _) = self.position_and_tag();
        third.get() as u32
    }

    #[inline(always)]
    pub(super) fn note_passed(&self, ack: u32) {
        let ([_, _, third, _], _) = self.position_and_tag();
        third.set(u64::from(self.awaited()) << 32 | u64::from(ack));
    }

    /// Notes how far an acknowledgement reaches, and gives the same for the one before.
    #[inline(always)]
    pub(super) fn replace_reach(&self, reach: u32) -> u32 {
        let ([.., place], _) = self.position_and_tag();
        let before = place.get() as u32;
        place.set(reach.into());
        before
    }

    /// Whether a position was noted in this period or the one before.
    #[inline(always)]
    pub(super) fn was_open_just_now(&self) -> bool {
        let is_noted = |now| {
            let ([first, ..], tag) = Self { now, ..*self }.position_and_tag();
            first.get() >> 32 == tag
        };
        is_noted(self.now) || is_noted(self.now - POSITION_PERIOD)
    }

    #[inline(always)]
    fn position_and_tag(&self) -> (&'a [Word; 4], u64) {
        let place = &self.memory.positions[(self.hash >> 47) as usize % POSITIONS];
        (place, mix(self.hash, self.now / POSITION_PERIOD) >> 32)
    }
}
