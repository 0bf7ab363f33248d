//! What happens to a packet. This module is compiled twice: into the kernel's programs, and into
//! this crate, which shares [`Tables`] with them and tests them against it.
//!
//! It uses only `core`, and has no loop without a small bound, so that the kernel can verify it.

pub mod cookie;
pub mod kernel;
pub mod limits;
pub mod memory;
pub mod newcomers;
#[cfg(target_arch = "bpf")]
#[path = "../../../kernel/src/note.rs"]
pub mod note;
mod options;
pub mod packet;
pub mod rations;
mod reply;
mod sightings;
pub mod tables;
mod thinning;
pub mod tokens;
pub mod trial;
pub mod word;

#[cfg(not(target_arch = "bpf"))]
pub use ridgeline_kernel::note;

use self::limits::{
    DOUBTFUL, HELPER_SHIFT, LATE_BYTES_MAX, POSITION_BYTES, REPEATED_SYNS, STRAYS, WINDOW_BYTES_MAX,
};
use self::memory::Trace;
use self::packet::{ACK, Frame, Kind, Packet, RST, SYN};
use self::tables::{Duty, PortClaim, Role, Slot, Tables};
use self::word::blurred;

/// What the rules need to know of the machine.
pub trait Host {
    /// Nanoseconds on the monotonic clock. It may move in steps of a few milliseconds.
    fn now(&self) -> u64;
    /// Whether the node that took this slot is still running.
    fn is_alive(&self, slot: u32) -> bool;
    /// The TCP socket to which the kernel would give this packet.
    fn socket(&self, packet: &Packet) -> Socket;
    /// Whether some program would be given this datagram.
    fn wants_datagram(&self, packet: &Packet) -> bool;
    /// Arranges for the packet to go to the kernel on another processor, and says whether it can.
    fn hand_over(&self, processor: u32) -> bool;
}

/// A TCP socket, as the kernel has it at one moment. Numbers that its state lacks are zero: the
/// verifier refuses a program that moves the unset fields of an enum.
#[derive(Clone, Copy)]
pub struct Socket {
    /// What it is.
    pub state: State,
    /// The oldest byte that the peer has not acknowledged.
    pub unacknowledged: u32,
    /// The byte after the last that was sent. It may lag a little.
    pub sent: u32,
    /// The byte after the last that was written.
    pub written: u32,
    /// The next byte expected from the peer.
    pub expected: u32,
    /// What the congestion control's [`note`] says, or 0 if it leaves none.
    pub awaited: u32,
}

/// What kind of socket a packet would go to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    /// None: the port is closed.
    Closed,
    /// There is no connection, but the port takes new ones.
    Listening,
    /// The same, and its queue of handshakes is nearly full.
    Crowded,
    /// There is none, and the packet returns a SYN cookie that the kernel itself gave out.
    GaveCookie,
    /// The kernel has answered a SYN. The acknowledgement of what was written ends the handshake.
    Opening,
    /// A connection.
    Open,
    /// One that has sent its SYN, or is in TIME-WAIT. What it expects is not known.
    OneSided,
}

impl Socket {
    /// One with nothing unacknowledged.
    #[inline(always)]
    pub const fn new(state: State, written: u32) -> Self {
        Self { state, unacknowledged: written, sent: written, written, expected: 0, awaited: 0 }
    }
}

/// What is done with one of a node's packets, and why. Each has a counter.
#[derive(Clone, Copy, PartialEq, Eq)]
#[cfg_attr(test, derive(Debug, Hash))]
pub enum Verdict {
    /// Passed: it fits a connection.
    Fits,
    /// Passed: the same, on a processor that has more time than this one.
    HandedOver,
    /// Passed: a SYN for the kernel to answer.
    Syn,
    /// Passed: the same, in a flood on a path where a cookie might be lost.
    FloodSyn,
    /// Passed: it completes a handshake.
    Handshake,
    /// Passed so that the kernel resets its sender: it belongs to no connection.
    Stray,
    /// Passed: a datagram that the edge answers with a token.
    Hello,
    /// Passed: a datagram with a true token.
    Requests,
    /// Sent back: a SYN, turned into a SYN-ACK with a cookie.
    Cookie,
    /// Sent back: a hello, turned into a welcome with a token.
    Welcome,
    /// Dropped: any other datagram.
    Datagram,
    /// Dropped: a player's copy of a datagram that has just passed.
    Copy,
    /// Dropped: it has a true token, but the edge is overrun and its source sends more than others.
    TooManyRequests,
    /// Dropped: a fragment of an IP packet.
    Fragment,
    /// Dropped: no TCP would send it.
    Malformed,
    /// Dropped: it belongs to no connection.
    NoConnection,
    /// Dropped: it belongs to a connection that has just been closed.
    Closed,
    /// Dropped: it has a connection's addresses and ports, but not its sequence numbers.
    OutOfWindow,
    /// Dropped: an ICMP error about something that the node has not just sent.
    ForgedIcmp,
    /// Dropped: it would open a debtor's connection before there is a request.
    Deferred,
    /// Dropped: it would open a connection past a debtor's ration.
    Rationed,
    /// Dropped: an honest acknowledgement that a later one will repeat.
    Thinned,
}

impl Verdict {
    /// Whether the packet goes on to the kernel's network stack.
    pub fn passes(self) -> bool {
        (self as u8) < Self::Cookie as u8
    }
}

/// Judges a frame as it arrives, and returns the slot of the node that it is aimed at. Other
/// programs' frames give `None`. The frame is changed only if the verdict sends it back.
#[inline(always)]
pub fn judge(frame: &mut impl Frame, tables: &Tables, host: &impl Host) -> Option<(u32, Verdict)> {
    let mut packet = Packet::parse(frame)?;
    // Or Linux 6 would verify all that follows once more for fragments, though little depends on it.
    packet.is_fragment = blurred(packet.is_fragment.into(), 1) != 0;
    let claim = tables.claim_on(&packet, host)?;
    let (slot, now) = (tables.slot(claim), host.now());
    let trace = tables.memory.trace(slot, packet.remote, packet.ports(), now);
    let case = Case { packet: &packet, tables, slot, claim, trace, now };
    let verdict = match packet.kind {
        Kind::LaterFragment => Verdict::Fragment,
        Kind::Udp if claim.role() == Role::DataPort && !packet.is_fragment => {
            case.at_data_port(frame)
        }
        Kind::Udp | Kind::IcmpAboutUdp => case.datagram(host)?,
        Kind::TruncatedTcp => Verdict::Malformed,
        Kind::Tcp | Kind::IcmpAboutTcp => case.place(case.segment(frame, host)?, host),
    };
    Some((claim.slot(), verdict))
}

/// One packet, and the node that it is aimed at.
struct Case<'a> {
    packet: &'a Packet,
    tables: &'a Tables,
    slot: &'a Slot,
    claim: PortClaim,
    trace: Trace<'a>,
    now: u64,
}

impl Case<'_> {
    #[inline(always)]
    fn datagram(&self, host: &impl Host) -> Option<Verdict> {
        let is_unwanted = self.claim.role() == Role::DataPort || !host.wants_datagram(self.packet);
        is_unwanted.then_some(match self.packet.kind {
            Kind::IcmpAboutUdp => Verdict::ForgedIcmp,
            _ if self.packet.is_fragment => Verdict::Fragment,
            _ => Verdict::Datagram,
        })
    }

    #[inline(always)]
    fn segment(&self, frame: &mut impl Frame, host: &impl Host) -> Option<Verdict> {
        let Self { packet, slot, trace, now, .. } = *self;
        let is_syn = packet.flags & (SYN | RST | ACK) == SYN;
        let mut is_progress = false;
        let socket = if self.is_sure_to_be_new(is_syn) {
            Socket::new(State::Listening, 0)
        } else if let Some(verdict) = self.by_position(frame, &mut is_progress) {
            return Some(verdict);
        } else {
            is_progress = blurred(is_progress.into(), 1) != 0;
            thinning::with_end_awaited(host.socket(packet))
        };
        let is_listening =
            matches!(socket.state, State::Listening | State::Crowded | State::GaveCookie);
        if is_listening && !self.claim.role().listens() {
            return None;
        }
        if packet.kind == Kind::IcmpAboutTcp {
            return Some(icmp_error(packet.seq, socket));
        }
        let at_best = match socket.state {
            listener if is_listening && is_syn => self.syn(frame, listener),
            listener if is_listening => self.without_connection(listener),
            State::Closed => Verdict::Stray,
            // Its first SYN-ACK was lost, or the peer has started afresh on the same port.
            _ if is_syn && slot.repeated_syns.take(REPEATED_SYNS, now) => Verdict::Syn,
            _ if is_syn => Verdict::OutOfWindow,
            State::Opening if packet.flags & (RST | ACK) == ACK && packet.ack == socket.written => {
                Verdict::Handshake
            }
            State::Opening => self.doubtful(packet.flags & RST != 0),
            State::Open if self.is_needless(frame, socket, is_progress) => Verdict::Thinned,
            _ => self.on_connection(socket),
        };
        // Each of these is long, and is compiled once for each place that calls it.
        let verdict = match at_best {
            Verdict::Stray => self.stray(),
            Verdict::Handshake => self.handshake(frame, socket.state),
            other => other,
        };
        if socket.state == State::Open {
            trace.note_position(socket);
            if slot.trials.awaits(trace.hash) {
                slot.trials.prove(self.path(frame), now);
            }
        }
        if verdict.passes() && verdict != Verdict::Stray {
            slot.sightings.note(trace.hash);
        }
        Some(verdict)
    }

    /// Hands a segment that fits to its connection's helper, if it is a parent's, or only acknowledges
    /// a distant player's download. Those cost the most, and can wait. Handshakes and requests stay.
    #[inline(always)]
    fn place(&self, verdict: Verdict, host: &impl Host) -> Verdict {
        if verdict != Verdict::Fits {
            return verdict;
        }
        let is_bare = self.packet.flags == ACK && !self.packet.has_data;
        let mut group = self.trace.hash >> 32;
        let duty = match self.claim.role() {
            Role::Outgoing => {
                group = self.tables.readers[blurred(self.packet.local_port.into(), 0xffff)].get();
                Duty::Parents
            }
            _ if !is_bare || self.trace.awaited() == 0 => return verdict,
            _ if (self.now / HELPER_SHIFT).is_multiple_of(2) => Duty::EarlyShift,
            _ => Duty::LateShift,
        };
        match self.slot.helper(group, duty) {
            Some(helper) if host.hand_over(helper) => Verdict::HandedOver,
            _ => verdict,
        }
    }

    /// Whether the packet is known to have no connection. Only a flood makes it worth trusting that:
    /// a connection that has moved here from another interface is unknown until the next census.
    #[inline(always)]
    fn is_sure_to_be_new(&self, is_syn: bool) -> bool {
        let Self { slot, now, .. } = *self;
        let is_flooded = match is_syn {
            true => self.is_syn_flood(),
            false => slot.had_flood_lately(now) || !slot.strays.has_one(STRAYS, now),
        };
        is_flooded
            && self.claim.role().listens()
            && now < slot.census_until.get()
            && !self.was_sighted()
    }

    #[inline(always)]
    fn was_sighted(&self) -> bool {
        self.slot.sightings.has(self.trace.hash)
    }

    /// The verdict, if the numbers that the connection had a moment ago are enough to give it. If
    /// not, `is_progress` is set for an acknowledgement that only reaches further than the last.
    #[inline(always)]
    fn by_position(&self, frame: &impl Frame, is_progress: &mut bool) -> Option<Verdict> {
        let Packet { seq, ack, flags, .. } = *self.packet;
        let position = self.trace.position().filter(|_| flags & (SYN | ACK) == ACK)?;
        let Socket { unacknowledged, sent, expected, awaited, .. } = position;
        if within(ack, unacknowledged, sent) && near(seq, expected, WINDOW_BYTES_MAX) {
            let step = thinning::step(sent.wrapping_sub(unacknowledged));
            let Some(reach) = thinning::reach(frame, self.packet) else {
                return Some(Verdict::Fits);
            };
            let before = self.trace.replace_reach(reach);
            if thinning::is_sparing(awaited) {
                *is_progress = before < reach;
                return if *is_progress { self.by_note(position, reach) } else { None };
            }
            let is_little = thinning::adds_little(before, reach, step);
            // Near the end of what was sent, only the socket knows whether more will be acknowledged.
            return within(reach, unacknowledged, sent.wrapping_sub(step))
                .then_some(if is_little { Verdict::Thinned } else { Verdict::Fits });
        }
        let is_flooded = !self.slot.doubtful.has_one(DOUBTFUL, self.now);
        (is_flooded && !near(ack, sent, POSITION_BYTES)).then_some(Verdict::OutOfWindow)
    }

    /// The same for a frugal sender's acknowledgement that reaches further than the last. After one has
    /// passed, the socket is next looked at half a burst later, when the kernel has probably had it.
    #[inline(always)]
    fn by_note(&self, position: Socket, reach: u32) -> Option<Verdict> {
        let Socket { unacknowledged, sent, awaited, .. } = position;
        if thinning::leaves_over(reach, sent, awaited) {
            return Some(Verdict::Thinned);
        }
        if reach != self.packet.ack || reach == sent {
            return None;
        }
        let passed = self.trace.passed();
        if passed != unacknowledged && within(passed, unacknowledged, sent) {
            let is_soon = reach.wrapping_sub(passed) < passed.wrapping_sub(unacknowledged) / 2;
            return is_soon.then_some(Verdict::Thinned);
        }
        self.trace.note_passed(reach);
        Some(Verdict::Fits)
    }

    /// Whether the congestion control has no use for this acknowledgement: it awaits a later one, or
    /// the one that it awaited has been passed and is still on its way.
    #[inline(always)]
    fn is_needless(&self, frame: &impl Frame, socket: Socket, is_progress: bool) -> bool {
        let Socket { unacknowledged, sent, awaited, .. } = socket;
        let ack = self.packet.ack;
        if !thinning::is_sparing(awaited) || !within(ack, unacknowledged, sent) {
            return false;
        }
        let Some(reach) = thinning::reach(frame, self.packet) else { return false };
        let is_progress = is_progress || reach == ack && ack != unacknowledged;
        if !is_progress || !thinning::leaves_over(reach, sent, 0) {
            return false;
        }
        let passed = self.trace.passed();
        let is_on_its_way = passed != unacknowledged && within(passed, unacknowledged, sent);
        if is_on_its_way || thinning::leaves_over(reach, sent, awaited) {
            return true;
        }
        self.trace.note_passed(ack);
        false
    }

    /// Every segment that a peer sends afresh, retransmissions included, acknowledges something
    /// between `unacknowledged` and `written`. So this can delay a connection but never stop it.
    #[inline(always)]
    fn on_connection(&self, socket: Socket) -> Verdict {
        let Socket { state, unacknowledged, written, expected, .. } = socket;
        let Packet { seq, ack, flags, has_data, .. } = *self.packet;
        if state == State::Open && !near(seq, expected, WINDOW_BYTES_MAX) {
            return self.doubtful(false);
        }
        if flags & ACK == 0 {
            return self.doubtful(flags & RST != 0);
        }
        let is_late = within(ack, unacknowledged.wrapping_sub(LATE_BYTES_MAX), unacknowledged);
        if within(ack, unacknowledged, written) || is_late && !has_data && flags == ACK {
            return Verdict::Fits;
        }
        self.doubtful(is_late)
    }

    /// Overtaken data and bare resets may be real, but are also the easiest to forge. They pass
    /// while few segments are in doubt. Wrong guesses use up the ration, so the right one fails too.
    #[inline(always)]
    fn doubtful(&self, may_be_real: bool) -> Verdict {
        let is_quiet = self.slot.doubtful.take(DOUBTFUL, self.now);
        if is_quiet && may_be_real { Verdict::Fits } else { Verdict::OutOfWindow }
    }
}

/// A true error quotes a segment that is still unacknowledged.
#[inline(always)]
fn icmp_error(quoted: u32, socket: Socket) -> Verdict {
    let is_connection = matches!(socket.state, State::Open | State::OneSided);
    let is_in_flight = is_connection && within(quoted, socket.unacknowledged, socket.written);
    if is_in_flight { Verdict::Fits } else { Verdict::ForgedIcmp }
}

/// Whether `number` is from `first` to `last`, where sequence numbers wrap around.
#[inline(always)]
fn within(number: u32, first: u32, last: u32) -> bool {
    number.wrapping_sub(first) <= last.wrapping_sub(first)
}

#[inline(always)]
fn near(number: u32, other: u32, distance: u32) -> bool {
    within(number, other.wrapping_sub(distance), other.wrapping_add(distance))
}
