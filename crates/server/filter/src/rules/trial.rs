//! Proves that a path carries the replies that XDP sends.
//!
//! Such a reply goes back to the hardware address that its SYN came from, past routes, VLAN offload
//! and the firewall. On many hosts it is lost, and nothing tells the program so. A path is therefore
//! *proved* only once a cookie that was sent on it has become a connection.

use super::limits::{
    LOST_COOKIES_MAX, PATHS, SAMPLE_PERIOD, SAMPLED_SYNS, SEEN_SYN_PERIOD, SEEN_SYN_WORDS,
    TRIAL_GAP_DOUBLINGS, TRIAL_GAP_FIRST, TRIAL_GAP_PROVED,
};
use super::packet::Frame;
use super::word::{Word, mix};

/// What one slot knows of its paths. A connection or a source is given as a secret hash.
#[repr(C)]
pub struct Trials {
    /// The connection that a cookie has just opened, if its path has to be proved.
    opening: Word,
    /// The source that got the last trial's cookie, until the trial has ended.
    source: Word,
    next_at: Word,
    /// Trials since the last one that succeeded.
    unproved: Word,
    /// Those of them whose source came in by the kernel's handshake.
    lost: Word,
    /// Connections that the kernel has let in on paths that were not proved. A proof counts as many.
    passed_by: Word,
    /// A path that falls in another's place has that one proved again.
    proved: [Word; PATHS],
}

/// The connections whose SYNs have lately had a cookie, while the trials know nothing.
/// A forger seldom repeats a SYN. A player does if its cookie was lost, and the kernel answers that one.
#[repr(C)]
pub struct SeenSyns([Word; SEEN_SYN_WORDS]);

impl SeenSyns {
    /// Notes a connection, and says whether it is sure to be new. Each word has a period and 32 marks.
    #[inline(always)]
    pub(super) fn insert(&self, connection: u64, now: u64) -> bool {
        let word = &self.0[(connection >> 46) as usize % SEEN_SYN_WORDS];
        let mark = 1 << (connection >> 41 & 31);
        let empty = (now / SEEN_SYN_PERIOD) << 32;
        let before = word.get().max(empty);
        word.set(before | mark);
        before & mark == 0
    }
}

/// The neighbour that a frame came from, and the address that it is for.
#[derive(Clone, Copy)]
pub(super) struct Path(u64);

impl Path {
    #[inline(always)]
    pub fn of(frame: &impl Frame, local: u64) -> Self {
        // The shift leaves the six bytes of the source's hardware address.
        Self(mix(local, frame.get(6).map_or(0, u64::from_le_bytes) << 16) | 1)
    }
}

impl Trials {
    /// Forgets everything, for a new node or a new interface.
    pub fn clear(&self) {
        let words = [&self.opening, &self.source, &self.next_at, &self.unproved, &self.lost];
        words.into_iter().chain([&self.passed_by]).chain(&self.proved).for_each(|word| word.set(0));
    }

    /// Whether cookies seem not to arrive.
    pub fn are_failing(&self) -> bool {
        self.lost.get() >= LOST_COOKIES_MAX
    }

    #[inline(always)]
    pub(super) fn is_proved(&self, path: Path) -> bool {
        self.place(path).get() == path.0
    }

    /// Whether to give this source's SYN a cookie though there is no flood. If that is lost, the
    /// kernel answers the next SYN. So a trial can cost a second, and they get rarer as they fail.
    #[inline(always)]
    pub(super) fn begin(&self, source: u64, now: u64) -> bool {
        let is_due = now >= self.next_at.get();
        if is_due {
            let unproved = self.unproved.get();
            self.next_at.set(now + (TRIAL_GAP_FIRST << unproved.min(TRIAL_GAP_DOUBLINGS)));
            self.unproved.set(unproved + 1);
            self.source.set(source);
        }
        is_due
    }

    /// Whether a cookie may be out to this source, outside a flood.
    #[inline(always)]
    pub(super) fn is_running(&self, source: u64) -> bool {
        self.source.get() == source
    }

    /// Whether to give this connection's SYN a cookie in a flood on a path that is not proved. Most
    /// SYNs are false then, so a share of all is tried. The share moves on, and so misses a repeat.
    #[inline(always)]
    pub(super) fn is_sampled(connection: u64, now: u64) -> bool {
        ((connection >> 32) + now / SAMPLE_PERIOD).is_multiple_of(SAMPLED_SYNS)
    }

    /// Whether too few have connected to tell anything of any path, as after a start, or where the
    /// players use datagrams.
    #[inline(always)]
    pub(super) fn know_nothing(&self) -> bool {
        self.lost.get() == 0 && self.passed_by.get() < LOST_COOKIES_MAX
    }

    #[inline(always)]
    pub(super) fn note_cookie_returned(&self, path: Path, source: u64, connection: u64) {
        if !self.is_proved(path) || self.is_running(source) {
            self.opening.set(connection);
        }
    }

    #[inline(always)]
    pub(super) fn note_kernel_handshake(&self, path: Path, source: u64) {
        if !self.is_proved(path) {
            self.passed_by.set(self.passed_by.get() + 1);
        }
        if self.is_running(source) {
            self.source.set(0);
            self.lost.set(self.lost.get() + 1);
            self.place(path).set(0);
        }
    }

    /// Whether this connection, if it is open, proves its path.
    #[inline(always)]
    pub(super) fn awaits(&self, connection: u64) -> bool {
        self.opening.get() == connection
    }

    #[inline(always)]
    pub(super) fn prove(&self, path: Path, now: u64) {
        self.place(path).set(path.0);
        self.next_at.set(now + TRIAL_GAP_PROVED);
        self.passed_by.set(LOST_COOKIES_MAX);
        for word in [&self.opening, &self.source, &self.unproved, &self.lost] {
            word.set(0);
        }
    }

    #[inline(always)]
    fn place(&self, path: Path) -> &Word {
        &self.proved[(path.0 >> 48) as usize % PATHS]
    }

    /// The node has reset this connection unread, so no later packet can prove its path. If a cookie
    /// opened it, cookies work, and the next SYN can be tried at no cost.
    #[cfg(not(target_arch = "bpf"))]
    pub fn note_refused(&self, connection: u64) {
        if self.awaits(connection) {
            let words = [&self.opening, &self.source, &self.unproved, &self.lost, &self.next_at];
            words.into_iter().for_each(|word| word.set(0));
        }
    }
}
