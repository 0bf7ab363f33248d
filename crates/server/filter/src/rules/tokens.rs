//! What happens to a datagram at an edge's data port.
//!
//! A token is a keyed hash of a player's address and port, and of the period in which it was given.
//! Its lowest bit says whether that period is odd, and the next is its [`Grade`]. The layout of datagrams
//! is that of `ridgeline_wire::datagram`, which the kernel's programs cannot use.

use core::hash::Hasher;

use siphasher::sip::SipHasher13;

use super::limits::{
    COPY_PERIOD, FALSE_TOKENS, HELLOS, MUTED_TOKENS, OPENINGS, PASSED_DATAGRAMS, SECOND, SOURCES,
    TOKEN_PERIOD, WELCOMES_BURST,
};
use super::packet::{Address, Frame};
use super::tables::{Bucket, Rate};
use super::word::{Word, mix};
use super::{Case, Verdict, reply};

/// The first four bytes of a hello.
pub const HELLO: [u8; 4] = *b"\x80RD\x02";
/// Those of a welcome.
pub const WELCOME: [u8; 4] = *b"\x81RD\x02";
/// Those of requests.
pub const REQUESTS: [u8; 4] = *b"\x82RD\x02";
/// Where in a datagram its challenge is.
const CHALLENGE_AT: usize = 4;
/// Where its session id is.
pub const SESSION_AT: usize = 8;
/// Where its token is.
pub const TOKEN_AT: usize = 16;
/// Where its requests begin.
const REQUESTS_AT: usize = 24;
/// The three bytes of an empty credential.
const NO_CREDENTIAL: u64 = 3 << 16;
/// The length of UDP's own header.
pub const UDP_BYTES: usize = 8;
/// Ethernet's preamble, checksum and gap, which add to a frame's time on the wire.
const WIRE_BYTES: u64 = 24;

/// What one slot needs to judge datagrams.
#[repr(C, align(64))]
pub struct DatagramRules {
    /// The secret of the tokens. While it is zero, the node takes no datagrams.
    pub key: [Word; 2],
    /// The nanoseconds that each source must leave between its datagrams, or zero for any rate.
    pub source_interval: Word,
    /// Until when some token is muted.
    pub muted_until: Word,
    /// What welcomes say of the packets that are lost before they are judged.
    pub lost_percent: Word,
    /// The time that 1,024 bytes of welcomes take from their part of the uplink, or zero for no limit.
    pub welcome_time: Word,
    pub(crate) hellos: Bucket,
    false_tokens: Bucket,
    openings: Bucket,
    welcomes: Bucket,
}

/// What has lately come with true tokens.
#[repr(C)]
pub struct Sources {
    /// The rate of each source. Sources that fall in one place share it.
    rates: [Bucket; SOURCES],
    /// Secret hashes of the last datagrams.
    passed: [Word; PASSED_DATAGRAMS],
    /// Tokens that the edge does not want to hear from, each with until when. One that falls in
    /// another's place ends that one's time.
    muted: [[Word; 2]; MUTED_TOKENS],
}

impl Sources {
    /// Has datagrams with this token dropped `until` then.
    pub fn mute(&self, rules: &DatagramRules, token: u64, until: u64) {
        let [muted, muted_until] = self.place_of(token);
        muted.set(token);
        muted_until.set(until);
        rules.muted_until.set_if_changed(rules.muted_until.get().max(until));
    }

    #[inline(always)]
    fn is_muted(&self, token: u64, now: u64) -> bool {
        let [muted, until] = self.place_of(token);
        muted.get() == token && now < until.get()
    }

    #[inline(always)]
    fn place_of(&self, token: u64) -> &[Word; 2] {
        &self.muted[(token >> 32) as usize % MUTED_TOKENS]
    }
}

/// How a token was given.
#[derive(Clone, Copy)]
pub enum Grade {
    /// In a welcome, which anyone gets who says hello.
    Welcome = 0,
    /// By the edge, to a session that it has let in.
    Session = 2,
}

/// The token for an address and port.
#[inline(always)]
pub fn make(key: [u64; 2], address: Address, port: u16, grade: Grade, now: u64) -> u64 {
    seal(key, address, port, grade as u64, now / TOKEN_PERIOD)
}

/// Whether `token` was given to this address and port, in this period or the last.
#[inline(always)]
pub fn check(key: [u64; 2], address: Address, port: u16, token: u64, now: u64) -> bool {
    let period = now / TOKEN_PERIOD;
    let given_in = period.wrapping_sub((period ^ token) & 1);
    token == seal(key, address, port, token & Grade::Session as u64, given_in)
}

#[inline(always)]
fn seal(key: [u64; 2], address: Address, port: u16, grade: u64, period: u64) -> u64 {
    let mut hasher = SipHasher13::new_with_keys(key[0], key[1]);
    hasher.write_u64(address.0[0]);
    hasher.write_u64(address.0[1]);
    hasher.write_u64(period << 18 | grade << 16 | u64::from(port));
    hasher.finish() << 2 | grade | period & 1
}

impl Case<'_> {
    /// A whole datagram for the data port.
    #[inline(always)]
    pub(super) fn at_data_port(&self, frame: &mut impl Frame) -> Verdict {
        let Self { packet, slot, now, .. } = *self;
        let rules = &slot.datagrams;
        let key = [rules.key[0].get(), rules.key[1].get()];
        let at = packet.tcp_at + UDP_BYTES;
        let Some((start, token)) = frame.get::<4>(at).zip(frame.get(at + TOKEN_AT)) else {
            return Verdict::Datagram;
        };
        let start = u32::from_le_bytes(start);
        if key[0] | key[1] == 0 {
            Verdict::Datagram
        } else if start == u32::from_le_bytes(HELLO) {
            self.hello(frame, key)
        } else if start != u32::from_le_bytes(REQUESTS) {
            Verdict::Datagram
        } else if check(key, packet.remote, packet.remote_port, u64::from_be_bytes(token), now) {
            if now < rules.muted_until.get()
                && self.tables.sources.is_muted(u64::from_be_bytes(token), now)
            {
                Verdict::TooManyRequests
            } else if self.is_copy(frame, token) {
                Verdict::Copy
            } else if u64::from_be_bytes(token) & Grade::Session as u64 == 0 && !self.may_open() {
                Verdict::TooManyRequests
            } else {
                self.with_true_token()
            }
        } else if rules.false_tokens.take(FALSE_TOKENS, now) {
            // The edge answers with a welcome, which heals a player whose address has changed.
            Verdict::Hello
        } else {
            Verdict::Datagram
        }
    }

    /// Replies from XDP do not arrive on every path, so the edge answers as many as it easily can.
    #[inline(always)]
    fn hello(&self, frame: &mut impl Frame, key: [u64; 2]) -> Verdict {
        let Self { packet, slot, now, .. } = *self;
        let rules = &slot.datagrams;
        if !self.has_room_for_welcome(frame) {
            return Verdict::Datagram;
        }
        if rules.hellos.take(HELLOS, now) {
            return Verdict::Hello;
        }
        let token = make(key, packet.remote, packet.remote_port, Grade::Welcome, now);
        match reply::answer_hello(frame, packet, token, rules.lost_percent.get() as u8) {
            Some(()) => Verdict::Welcome,
            None => Verdict::Datagram,
        }
    }

    /// A welcome is as long as its hello, whoever sends it.
    #[inline(always)]
    fn has_room_for_welcome(&self, frame: &impl Frame) -> bool {
        let rules = &self.slot.datagrams;
        let time = rules.welcome_time.get();
        let cost = || (frame.length() as u64 + WIRE_BYTES) * time / 1024;
        time == 0 || rules.welcomes.overdraw(cost(), WELCOMES_BURST, self.now)
    }

    /// Whether the same datagram has just passed. In a flood, players send each several times.
    #[inline(always)]
    fn is_copy(&self, frame: &impl Frame, token: [u8; 8]) -> bool {
        let udp_at = self.packet.tcp_at;
        let at = udp_at + UDP_BYTES;
        // UDP's length and checksum, the challenge, and the first request as far as its number.
        // Each is tested before the next is read, or Linux 6's verifier takes one to be unset.
        let Some(udp) = frame.get(udp_at) else { return false };
        let Some(challenge) = frame.get::<4>(at + CHALLENGE_AT) else { return false };
        let Some(first) = frame.get::<8>(at + REQUESTS_AT) else { return false };
        let challenge = u64::from(u32::from_le_bytes(challenge));
        // Those that open a session all begin with the same credential. Only an empty one is skipped.
        let request = match u64::from_be_bytes(first) >> 40 {
            _ if challenge != 0 => Some(first),
            NO_CREDENTIAL => frame.get(at + REQUESTS_AT + 3),
            _ => None,
        };
        let Some(request) = request else { return false };
        let start = self.slot.salt.get() ^ challenge << 32 ^ (self.now / COPY_PERIOD);
        let print = [token, udp, request].into_iter().map(u64::from_le_bytes).fold(start, mix);
        let place = &self.tables.sources.passed[(print >> 40) as usize % PASSED_DATAGRAMS];
        let was_there = place.get() == print;
        place.set(print);
        was_there
    }

    /// A fresh port gets a fresh welcome, so requests under those tokens count as new connections.
    #[inline(always)]
    fn may_open(&self) -> bool {
        let Self { packet, slot, tables, now, .. } = *self;
        tables.rations.take(slot, packet, now) && slot.datagrams.openings.take(OPENINGS, now)
    }

    /// Only a true token takes from a source's rate, so a forger cannot use that up.
    #[inline(always)]
    fn with_true_token(&self) -> Verdict {
        let Self { packet, slot, tables, now, .. } = *self;
        let interval = slot.datagrams.source_interval.get();
        if interval == 0 {
            return Verdict::Requests;
        }
        // A source is an IPv4 address, or the first 48 bits of an IPv6 address.
        let [leading, trailing] = packet.remote.0;
        let source = if packet.remote.stands_for_v4() { trailing } else { leading << 16 };
        let place = mix(mix(slot.salt.get(), source), 0) >> 40;
        let bucket = &tables.sources.rates[place as usize % SOURCES];
        match bucket.take(Rate::within(interval, SECOND / 10), now) {
            true => Verdict::Requests,
            false => Verdict::TooManyRequests,
        }
    }
}
