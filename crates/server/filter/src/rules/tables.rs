//! The memory that the kernel's programs share with every node on their interface.
//!
//! All zeros is its empty state. The programs take no lock, so two processors that use a bucket at
//! the same moment may both be given its last share.

use core::hash::Hasher;

use siphasher::sip::SipHasher13;

use super::limits::{
    CLAIMS_PER_PORT, COOKIE_LIFE, DOUBTFUL, HANDSHAKE_TIME, HANDSHAKES, HELPED_GROUPS, PROCESSORS,
    SECOND, SLOTS, STRAYS,
};
use super::memory::Memory;
use super::packet::{Address, Kind, Packet};
use super::rations::Rations;
use super::sightings::Sightings;
use super::tokens::{DatagramRules, Sources};
use super::trial::{SeenSyns, Trials};
use super::word::{Word, blurred};
use super::{Host, Verdict};

/// The port whose claims are on every port of an address.
pub const ANY_PORT: u16 = 0;

/// Everything that the programs keep.
#[repr(C)]
pub struct Tables {
    /// One for each address of each node.
    pub slots: [Slot; SLOTS],
    /// For each port number, a [`PortClaim`] in each byte that is not zero.
    pub ports: [Word; 1 << 16],
    /// For the port of each outgoing connection, the number of the worker that reads it.
    pub readers: [Word; 1 << 16],
    /// What is known of connections.
    pub memory: Memory,
    /// Who is in debt.
    pub rations: Rations,
    /// Who sends datagrams.
    pub sources: Sources,
    /// Until when a segment that returns a cookie may be on its way to the second program.
    pub admitting_until: Word,
    handshakes: [Handshake; HANDSHAKES],
    pub(super) seen_syns: SeenSyns,
    /// By processor, slot and verdict.
    counts: [[[Word; 32]; SLOTS]; PROCESSORS],
}

const _: () = assert!((Verdict::Thinned as usize) < 32 && CLAIMS_PER_PORT == 8);

/// One address of one node.
#[repr(C, align(64))]
pub struct Slot {
    /// The address, with zeros where `mask` has them.
    pub address: [Word; 2],
    /// The bits of a packet's destination that must match.
    pub mask: [Word; 2],
    /// The secret of its cookies, and of its places in the tables.
    pub key: [Word; 2],
    /// The interface's MTU.
    pub mtu: Word,
    /// Not zero if the host's TCP sends timestamps.
    pub sends_timestamps: Word,
    /// What those of its cookies add to the clock.
    pub timestamp_offset: Word,
    /// Until when there is a flood of SYNs, or zero if there never was.
    pub flood_until: Word,
    /// Until when some network is rationed.
    pub rations_until: Word,
    /// The secret of its places in [`Memory`] and among the sightings.
    pub salt: Word,
    /// Until when each of its connections is sure to have a sighting.
    pub census_until: Word,
    pub(super) unanswered_syns: Bucket,
    pub(super) repeated_syns: Bucket,
    pub(super) strays: Bucket,
    pub(super) doubtful: Bucket,
    /// Which datagrams it takes.
    pub datagrams: DatagramRules,
    /// For each group of connections and each [`Duty`], the number of its helper plus one, or zero.
    pub helpers: [[Word; Duty::COUNT]; HELPED_GROUPS],
    /// Where its cookies arrive.
    pub trials: Trials,
    /// The connections that it may have.
    pub sightings: Sightings,
}

/// What a helper takes.
#[derive(Clone, Copy)]
pub enum Duty {
    /// Players' acknowledgements, in every second shift.
    EarlyShift,
    /// The same in the others.
    LateShift,
    /// What parents send. Each worker's connections are one group, which its own core helps with.
    Parents,
}

impl Duty {
    /// How many there are.
    pub const COUNT: usize = 3;
}

#[repr(C)]
struct Handshake {
    peer: Word,
    /// The acknowledgement and sequence numbers of the segment that completed it.
    numbers: Word,
    until: Word,
}

/// A node's interest in a port: its slot in the low five bits, and its [`Role`] above them.
#[derive(Clone, Copy)]
pub struct PortClaim(pub u8);

/// What a port is to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It listens there for TCP, and holds the UDP port too.
    DataPort = 1,
    /// It listens there for TCP.
    Listener = 2,
    /// One of its outgoing connections uses it.
    Outgoing = 3,
    /// The claim is on [`ANY_PORT`]: what no program wants at this address is dropped.
    WholeAddress = 4,
}

impl Role {
    #[inline(always)]
    pub(super) fn listens(self) -> bool {
        matches!(self, Self::DataPort | Self::Listener)
    }
}

impl PortClaim {
    /// The claim of the node in `slot`.
    pub fn new(slot: u32, role: Role) -> Self {
        Self((role as u8) << 5 | slot as u8)
    }

    /// Whose it is.
    #[inline(always)]
    pub fn slot(self) -> u32 {
        u32::from(self.0) % SLOTS as u32
    }

    #[inline(always)]
    pub(super) fn role(self) -> Role {
        match self.0 >> 5 {
            1 => Role::DataPort,
            2 => Role::Listener,
            3 => Role::Outgoing,
            _ => Role::WholeAddress,
        }
    }
}

impl Tables {
    /// The claim of the running node that a packet is aimed at.
    #[inline(always)]
    pub(super) fn claim_on(&self, packet: &Packet, host: &impl Host) -> Option<PortClaim> {
        let is_udp = matches!(packet.kind, Kind::Udp | Kind::IcmpAboutUdp);
        // An outgoing connection claims no datagrams.
        let skipped_role = blurred(if is_udp { Role::Outgoing as usize } else { 0 }, 7) as u8;
        // Older verifiers do not know that swapping two bytes gives a 16-bit number.
        for port in [blurred(packet.local_port.into(), 0xffff), ANY_PORT.into()] {
            let mut claims = self.ports[port].get();
            for _ in 0..CLAIMS_PER_PORT {
                if claims == 0 {
                    break;
                }
                let claim = PortClaim(claims as u8);
                claims >>= 8;
                let applies = claim.0 != 0 && claim.0 >> 5 != skipped_role;
                if applies && self.slot(claim).has(packet.local) && host.is_alive(claim.slot()) {
                    return Some(PortClaim(blurred(claim.0.into(), 0xff) as u8));
                }
            }
        }
        None
    }

    #[inline(always)]
    pub(super) fn slot(&self, claim: PortClaim) -> &Slot {
        &self.slots[claim.slot() as usize]
    }

    #[inline(always)]
    pub(super) fn note_handshake(&self, segment: &Packet, now: u64) {
        let (handshake, peer) = self.handshake(segment);
        handshake.peer.set(peer);
        handshake.numbers.set(u64::from(segment.ack) << 32 | u64::from(segment.seq));
        handshake.until.set(now + HANDSHAKE_TIME);
    }

    /// How far into its first window this segment is, if its sender has just completed a handshake.
    #[inline(always)]
    pub(super) fn bytes_after_handshake(&self, segment: &Packet, now: u64) -> Option<u16> {
        let (handshake, peer) = self.handshake(segment);
        let numbers = handshake.numbers.get();
        let is_same = (numbers >> 32) as u32 == segment.ack && handshake.peer.get() == peer;
        let bytes = u16::try_from(segment.seq.wrapping_sub(numbers as u32)).ok();
        bytes.filter(|_| is_same && now < handshake.until.get())
    }

    #[inline(always)]
    fn handshake(&self, segment: &Packet) -> (&Handshake, u64) {
        let place = (segment.ack >> 8) as usize % HANDSHAKES;
        (&self.handshakes[place], segment.remote.0[0] ^ segment.remote.0[1] ^ segment.ports())
    }

    /// Counts a verdict. Only the processor named may call it.
    #[inline(always)]
    pub fn count(&self, processor: u32, slot: u32, verdict: Verdict) {
        let counts = &self.counts[processor as usize % PROCESSORS][slot as usize % SLOTS];
        let count = &counts[verdict as usize % 32];
        count.set(count.get() + 1);
    }

    /// Starts a slot's counts again. No running node may have it.
    pub fn clear_counts(&self, slot: u32) {
        self.counts.iter().flat_map(|counts| &counts[slot as usize]).for_each(|count| count.set(0));
    }

    /// How many of a slot's packets a processor has judged.
    pub fn judged_by(&self, processor: usize, slot: u32) -> u64 {
        self.counts[processor % PROCESSORS][slot as usize].iter().map(Word::get).sum()
    }

    /// How often a slot has had this verdict.
    pub fn counted(&self, slot: u32, verdict: Verdict) -> u64 {
        self.counts.iter().map(|counts| counts[slot as usize][verdict as usize].get()).sum()
    }
}

impl Slot {
    /// Whether packets to `address` are this slot's.
    #[inline(always)]
    pub fn has(&self, address: Address) -> bool {
        let differs =
            |half: usize| address.0[half] & self.mask[half].get() ^ self.address[half].get();
        differs(0) | differs(1) == 0
    }

    /// The processor that does the kernel's work for a group of connections, if one helps.
    #[inline(always)]
    pub(super) fn helper(&self, group: u64, duty: Duty) -> Option<u32> {
        (self.helpers[group as usize % HELPED_GROUPS][duty as usize].get() as u32).checked_sub(1)
    }

    /// A hash under its key.
    #[inline(always)]
    pub fn hash<const N: usize>(&self, words: [u64; N]) -> u64 {
        let mut hasher = SipHasher13::new_with_keys(self.key[0].get(), self.key[1].get());
        words.into_iter().for_each(|word| hasher.write_u64(word));
        hasher.finish()
    }

    /// Whether it gets more false SYNs, strays or guesses than honest peers would cause.
    pub fn is_flooded(&self, now: u64) -> bool {
        // A bucket that a flood keeps empty has a share at the start of each tick.
        let before = now.saturating_sub(SECOND / 10);
        now < self.flood_until.get()
            || !self.strays.has_one(STRAYS, before)
            || !self.doubtful.has_one(DOUBTFUL, before)
    }

    /// Whether cookies from a flood may still come back.
    #[inline(always)]
    pub(super) fn had_flood_lately(&self, now: u64) -> bool {
        let until = self.flood_until.get();
        until != 0 && now < until + COOKIE_LIFE
    }

    /// Its clock for TCP timestamps, in milliseconds. The offset hides the host's uptime.
    #[inline(always)]
    pub(super) fn timestamp(&self, now: u64) -> u32 {
        ((now / (SECOND / 1000)) as u32).wrapping_add(self.timestamp_offset.get() as u32)
    }
}

/// How fast a [`Bucket`] fills, and how much it holds.
#[derive(Clone, Copy)]
pub struct Rate {
    interval: u64,
    credit: u64,
}

impl Rate {
    /// One for each `interval`, and a second's worth at once.
    #[inline(always)]
    pub(super) fn each(interval: u64) -> Self {
        Self { interval, credit: SECOND }
    }

    /// One for each `interval`, and as many at once as fit `credit`.
    #[inline(always)]
    pub(super) fn within(interval: u64, credit: u64) -> Self {
        Self { interval, credit }
    }

    pub(super) const fn new(per_second: u64, burst: u64) -> Self {
        Self { interval: SECOND / per_second, credit: SECOND / per_second * burst }
    }
}

/// A token bucket, kept as the time at which it will be full again. An empty one is only read.
#[repr(transparent)]
pub struct Bucket(Word);

impl Bucket {
    #[inline(always)]
    pub(crate) fn take(&self, rate: Rate, now: u64) -> bool {
        let has_one = self.has_one(rate, now);
        if has_one {
            self.0.set(self.0.get().max(now) + rate.interval);
        }
        has_one
    }

    /// Takes a share of any size while anything is left, so that small ones cannot starve large ones.
    #[inline(always)]
    pub(super) fn overdraw(&self, time: u64, credit: u64, now: u64) -> bool {
        let has_any = self.0.get() < now + credit;
        if has_any {
            self.0.set(self.0.get().max(now) + time);
        }
        has_any
    }

    #[inline(always)]
    pub(super) fn has_one(&self, rate: Rate, now: u64) -> bool {
        self.0.get() + rate.interval <= now + rate.credit
    }

    #[inline(always)]
    pub(super) fn give_back(&self, rate: Rate) {
        self.0.set(self.0.get().saturating_sub(rate.interval));
    }
}
