//! What happens to a segment that belongs to no open connection.

use super::cookie::{self, Options};
use super::limits::{
    COOKIES_GO_ON_FOR, HANDSHAKE_TIME, REPEATED_SYNS, ROUND_TRIP_CLAIMED_MAX, STRAYS,
    UNANSWERED_SYNS,
};
use super::options::Offer;
use super::packet::{ACK, Frame, Kind, Packet, RST, SYN};
use super::rations::Standing;
use super::tables::Tables;
use super::trial::{Path, Trials};
use super::word::mix;
use super::{Case, Host, State, Verdict, reply};

/// What to do with a passed segment if it turns out to have reached a listening socket.
#[derive(Clone, Copy, PartialEq, Eq)]
#[cfg_attr(test, derive(Debug))]
pub enum Admission {
    /// It returns a cookie, so make a connection.
    Open(Opening),
    /// It came behind one that did, for which the listener had no room. The kernel would answer it
    /// with a reset, so drop it, and the peer will send both again.
    Drop,
}

/// What a connection from a cookie starts with.
#[derive(Clone, Copy, PartialEq, Eq)]
#[cfg_attr(test, derive(Debug))]
pub struct Opening {
    /// What the SYN asked for.
    pub options: Options,
    /// Whether the two ends send timestamps.
    pub has_timestamps: bool,
    /// The peer's timestamp, and this end's at this moment.
    pub clocks: [u32; 2],
}

/// The second look at a frame that [`judge`](super::judge) has passed. XDP cannot make a connection,
/// so this runs a little later, where a program can.
#[inline(always)]
pub fn admit(
    frame: &impl Frame,
    packet: &Packet,
    tables: &Tables,
    host: &impl Host,
) -> Option<Admission> {
    if packet.kind != Kind::Tcp || packet.flags & (SYN | RST | ACK) != ACK {
        return None;
    }
    let claim = tables.claim_on(packet, host).filter(|claim| claim.role().listens())?;
    let (slot, now) = (tables.slot(claim), host.now());
    let Some(options) = cookie::check(slot, packet, now) else {
        return (tables.bytes_after_handshake(packet, now)? > 0).then_some(Admission::Drop);
    };
    let Offer { has_timestamps, timestamps: [theirs, echoed], .. } = Offer::read(frame, packet)?;
    // The kernel takes the echo's age for the round trip, and the peer may have been idle.
    let age = slot.timestamp(now).wrapping_sub(echoed).min(ROUND_TRIP_CLAIMED_MAX);
    let clocks = [theirs, echoed.wrapping_add(age)];
    Some(Admission::Open(Opening { options, has_timestamps, clocks }))
}

impl Case<'_> {
    /// A SYN for a listening socket.
    #[inline(always)]
    pub(super) fn syn(&self, frame: &mut impl Frame, listener: State) -> Verdict {
        let Self { packet, slot, tables, now, .. } = *self;
        if !slot.unanswered_syns.take(UNANSWERED_SYNS, now) || listener == State::Crowded {
            slot.flood_until.set_if_changed(now + COOKIES_GO_ON_FOR);
        }
        let (is_flood, is_proved) = (self.is_syn_flood(), slot.trials.is_proved(self.path(frame)));
        let gets_cookie = if is_flood && slot.trials.know_nothing() {
            tables.seen_syns.insert(self.trace.hash, now)
        } else if is_flood {
            is_proved || Trials::is_sampled(self.trace.hash, now)
        } else {
            is_proved && tables.rations.standing(slot, packet, now) != Standing::Free
                || slot.trials.begin(self.source(), now)
        };
        if !gets_cookie {
            return if is_flood { Verdict::FloodSyn } else { Verdict::Syn };
        }
        if packet.is_fragment {
            return Verdict::Fragment;
        }
        match reply::answer_syn(frame, packet, slot, now) {
            Some(()) => Verdict::Cookie,
            None => Verdict::Malformed,
        }
    }

    /// Any other segment for a listening socket. A stray or a handshake has yet to pass its rations.
    #[inline(always)]
    pub(super) fn without_connection(&self, listener: State) -> Verdict {
        let Self { packet, slot, tables, now, .. } = *self;
        if packet.flags & (SYN | RST | ACK) != ACK {
            return Verdict::Stray;
        }
        if listener != State::GaveCookie && cookie::check(slot, packet, now).is_none() {
            // The first two tests spare most of a flood a look at a table that is seldom in cache.
            let follows_one = now < tables.admitting_until.get()
                && self.was_sighted()
                && tables.bytes_after_handshake(packet, now).is_some();
            return if follows_one { Verdict::Fits } else { Verdict::Stray };
        }
        Verdict::Handshake
    }

    /// The source has now proved that it receives at its address.
    #[inline(always)]
    pub(super) fn handshake(&self, frame: &impl Frame, socket: State) -> Verdict {
        let Self { packet, slot, tables, now, .. } = *self;
        if tables.bytes_after_handshake(packet, now).is_some() {
            return Verdict::Fits;
        }
        match tables.rations.standing(slot, packet, now) {
            Standing::Free => {}
            // Every protocol here begins with a request, which will complete the handshake as well.
            _ if !packet.has_data => return Verdict::Deferred,
            Standing::OverRation => return Verdict::Rationed,
            Standing::WithinRation => _ = tables.rations.take(slot, packet, now),
        }
        let is_own_cookie = matches!(socket, State::Listening | State::Crowded);
        if is_own_cookie {
            tables.admitting_until.set_if_changed(now + HANDSHAKE_TIME);
            slot.trials.note_cookie_returned(self.path(frame), self.source(), self.trace.hash);
        } else {
            slot.trials.note_kernel_handshake(self.path(frame), self.source());
        }
        // The kernel makes the connection only after this batch of packets has been judged.
        tables.note_handshake(packet, now);
        slot.unanswered_syns.give_back(UNANSWERED_SYNS);
        slot.repeated_syns.give_back(REPEATED_SYNS);
        Verdict::Handshake
    }

    /// A peer whose connection is gone learns of it from the kernel's reset. But while its cookie
    /// may be out, a stray may be from a new connection whose first segment was lost or dropped.
    #[inline(always)]
    pub(super) fn stray(&self) -> Verdict {
        let Self { packet, slot, tables, now, .. } = *self;
        let may_reset = packet.flags & RST == 0
            && !slot.had_flood_lately(now)
            && !slot.trials.is_running(self.source())
            && tables.rations.standing(slot, packet, now) == Standing::Free
            && slot.strays.take(STRAYS, now);
        match (may_reset, self.was_sighted() && self.trace.was_open_just_now()) {
            (true, true) => Verdict::Fits,
            (true, false) => Verdict::Stray,
            (false, true) => Verdict::Closed,
            (false, false) => Verdict::NoConnection,
        }
    }

    #[inline(always)]
    pub(super) fn is_syn_flood(&self) -> bool {
        self.now < self.slot.flood_until.get()
    }

    #[inline(always)]
    pub(super) fn path(&self, frame: &impl Frame) -> Path {
        Path::of(frame, self.packet.local.0.into_iter().fold(self.slot.salt.get(), mix))
    }

    #[inline(always)]
    fn source(&self) -> u64 {
        self.packet.remote.0.into_iter().fold(self.slot.salt.get(), mix)
    }
}
