//! Handing a batch of bursts to the kernel, and what is done about each way in which it refuses one.
//!
//! No refusal is remembered. One route that cannot take bursts, or one moment without room for sends that
//! make no copy, costs the bursts that meet it and no others.

use std::io::{IoSlice, IoSliceMut};
use std::net::{IpAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::rc::Rc;
use std::sync::{Arc, Once};

use nix::errno::Errno;
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg,
    sendmmsg,
};
use ridgeline_proof::Time;
use ridgeline_relay::Run;
use ridgeline_wire::datagram::FRAME_BYTES;

use super::in_flight::InFlight;
use super::socket::{batch_headers, set_option};
use crate::limits::{BATCH, COPIED_BURSTS, REPORT_PATIENCE, REPORTS_EVERY};

/// From `linux/errqueue.h`.
const SO_EE_ORIGIN_ZEROCOPY: u8 = 5;

/// What all sends of one system call have in common.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Manner {
    pub own_address: Option<IpAddr>,
    pub is_zero_copy: bool,
}

/// The bytes of one burst, which lie in one or two places.
pub(super) struct Parts<'a> {
    slices: [IoSlice<'a>; 2],
    /// Those places' memory is used again once nobody holds these.
    pieces: [Option<&'a Arc<Run>>; 2],
}

impl<'a> Parts<'a> {
    /// Bytes that are never written again, or are sent with a copy.
    pub fn one(bytes: &'a [u8]) -> Self {
        Self { slices: [bytes, &[]].map(IoSlice::new), pieces: [None; 2] }
    }

    pub fn of_pieces(
        first: &'a Arc<Run>,
        second: Option<&'a Arc<Run>>,
        frames: &Range<u16>,
    ) -> Self {
        let pieces = [Some(first), second];
        let bytes = pieces.map(|piece| piece.map_or(&[][..], |piece| piece.frames(frames)));
        Self { slices: bytes.map(IoSlice::new), pieces }
    }

    pub fn len(&self) -> usize {
        self.slices[0].len() + self.slices[1].len()
    }
}

impl<'a> AsRef<[IoSlice<'a>]> for Parts<'a> {
    fn as_ref(&self) -> &[IoSlice<'a>] {
        &self.slices[..1 + usize::from(!self.slices[1].is_empty())]
    }
}

/// Counts of the bursts of one batch.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Outcome {
    pub zero_copy: u64,
    pub failed: u64,
}

/// The system calls for one batch, whose bursts are known by their places.
trait Kernel {
    /// Gives how many it took. The error is the first one's.
    fn send(&mut self, bursts: Range<usize>, is_zero_copy: bool) -> nix::Result<usize>;

    /// Sends each frame of a burst as a datagram of its own.
    fn send_frames(&mut self, burst: usize) -> nix::Result<()>;

    /// Frees the room that reports of finished sends take, and says whether there were any.
    fn read_reports(&mut self) -> bool;
}

fn send_batch(kernel: &mut impl Kernel, count: usize, wants_zero_copy: bool) -> Outcome {
    let mut outcome = Outcome::default();
    let mut next = 0;
    let mut copy_until = if wants_zero_copy { 0 } else { count };
    while next < count {
        let is_zero_copy = next >= copy_until;
        let end = if is_zero_copy { count } else { copy_until.min(count) };
        match kernel.send(next..end, is_zero_copy) {
            Ok(sent) => {
                outcome.zero_copy += if is_zero_copy { sent as u64 } else { 0 };
                next += sent;
            }
            // Unfinished sends and their reports fill `net.core.optmem_max`, or no more pages may be locked.
            Err(Errno::ENOBUFS) if is_zero_copy => {
                if !kernel.read_reports() {
                    copy_until = next + COPIED_BURSTS;
                }
            }
            // The burst lies in too many pages.
            Err(Errno::EMSGSIZE) if is_zero_copy => copy_until = next + 1,
            // Its route goes through IPsec, or on an older kernel to a card that computes no checksums.
            Err(Errno::EIO) => {
                outcome.failed += u64::from(kernel.send_frames(next).is_err());
                next += 1;
            }
            Err(_) => {
                outcome.failed += 1;
                next += 1;
            }
        }
    }
    outcome
}

pub(super) struct SendingSocket {
    socket: Rc<UdpSocket>,
    headers: MultiHeaders<SockaddrStorage>,
    reports: MultiHeaders<()>,
    has_zero_copy: bool,
    has_segmentation: bool,
    /// Sends without a copy since the kernel's reports of them were last read.
    unreported: u64,
    /// When they are next read for the sake of `in_flight`, however few they are.
    reports_due: Time,
    in_flight: InFlight<Arc<Run>>,
}

impl SendingSocket {
    pub fn new(socket: Rc<UdpSocket>) -> Self {
        let set = |level, name, value| set_option(&*socket, level, name, value).is_ok();
        Self {
            headers: batch_headers(&socket),
            reports: MultiHeaders::preallocate(
                BATCH,
                Some(nix::cmsg_space!(libc::sock_extended_err, libc::sockaddr_in6)),
            ),
            has_zero_copy: set(libc::SOL_SOCKET, libc::SO_ZEROCOPY, 1),
            has_segmentation: set(libc::SOL_UDP, libc::UDP_SEGMENT, FRAME_BYTES as i32),
            unreported: 0,
            reports_due: Time::ZERO,
            in_flight: InFlight::default(),
            socket,
        }
    }

    pub fn has_zero_copy(&self) -> bool {
        self.has_zero_copy
    }

    /// Sends each burst to its peer. What the kernel does not take is lost.
    pub fn send_all(
        &mut self,
        bursts: &[Parts],
        peers: &[Option<SockaddrStorage>],
        manner: Manner,
    ) -> Outcome {
        let mut batch = Batch { socket: self, bursts, peers, own_address: manner.own_address };
        let outcome = send_batch(&mut batch, bursts.len(), manner.is_zero_copy);
        self.unreported += outcome.zero_copy;
        if self.unreported >= BATCH as u64 {
            self.read_reports();
        }
        outcome
    }

    /// Lets go of the pieces that the kernel has finished with, or has kept for too long.
    pub fn release_finished(&mut self) {
        if !self.in_flight.is_empty()
            && let now = Time::now()
            && now >= self.reports_due
        {
            self.reports_due = now + REPORTS_EVERY;
            self.read_reports();
            self.in_flight.give_up(|sent| now - sent > REPORT_PATIENCE, |piece| piece.expose());
        }
    }

    fn send(
        &mut self,
        bursts: &[Parts],
        peers: &[Option<SockaddrStorage>],
        manner: Manner,
    ) -> nix::Result<usize> {
        if !manner.is_zero_copy {
            return self.send_messages(bursts, peers, manner);
        }
        if self.in_flight.has_lost_count() {
            self.read_reports();
        }
        let sent = self.send_messages(bursts, peers, manner);
        let (now, count) = (Time::now(), sent.unwrap_or(0));
        for burst in &bursts[..count] {
            self.in_flight.note_sent(now, burst.pieces.into_iter().flatten().cloned());
        }
        if count < bursts.len() {
            self.in_flight.note_refused();
        }
        sent
    }

    fn send_messages(
        &mut self,
        bursts: &[Parts],
        peers: &[Option<SockaddrStorage>],
        manner: Manner,
    ) -> nix::Result<usize> {
        let flags = if manner.is_zero_copy { libc::MSG_ZEROCOPY } else { 0 };
        let flags = MsgFlags::from_bits_retain(flags);
        let mut send_with = |control: &[ControlMessage]| {
            sendmmsg(self.socket.as_raw_fd(), &mut self.headers, bursts, peers, control, flags)
                .map(Iterator::count)
        };
        match manner.own_address {
            None => send_with(&[]),
            Some(IpAddr::V4(own)) => {
                let own = libc::in_addr { s_addr: u32::from_ne_bytes(own.octets()) };
                let info = libc::in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: own, ipi_addr: own };
                send_with(&[ControlMessage::Ipv4PacketInfo(&info)])
            }
            Some(IpAddr::V6(own)) => {
                let ipi6_addr = libc::in6_addr { s6_addr: own.octets() };
                let info = libc::in6_pktinfo { ipi6_ifindex: 0, ipi6_addr };
                send_with(&[ControlMessage::Ipv6PacketInfo(&info)])
            }
        }
    }

    /// While the socket cuts bursts, a route that cannot take them refuses single frames too.
    fn set_cutting(&self, is_on: bool) -> nix::Result<()> {
        let bytes = if is_on { FRAME_BYTES as i32 } else { 0 };
        match self.has_segmentation {
            true => set_option(&*self.socket, libc::SOL_UDP, libc::UDP_SEGMENT, bytes)
                .or(Err(Errno::EIO)),
            false => Ok(()),
        }
    }

    /// Reads all reports of finished sends, and says whether there were any.
    fn read_reports(&mut self) -> bool {
        self.unreported = 0;
        let mut has_any = false;
        loop {
            let mut nowhere: [[IoSliceMut; 0]; BATCH] = [const { [] }; BATCH];
            let socket = self.socket.as_raw_fd();
            let flags = MsgFlags::MSG_ERRQUEUE;
            let read = recvmmsg(socket, &mut self.reports, &mut nowhere, flags, None);
            let mut count = 0;
            for report in read.into_iter().flatten() {
                count += 1;
                for control in report.cmsgs().into_iter().flatten() {
                    if let ControlMessageOwned::Ipv4RecvErr(done, _)
                    | ControlMessageOwned::Ipv6RecvErr(done, _) = control
                        && done.ee_origin == SO_EE_ORIGIN_ZEROCOPY
                    {
                        self.in_flight.note_finished(done.ee_info, done.ee_data);
                    }
                }
            }
            has_any |= count > 0;
            if count < BATCH {
                self.in_flight.note_all_read();
                return has_any;
            }
        }
    }
}

impl Drop for SendingSocket {
    fn drop(&mut self) {
        self.in_flight.give_up(|_| true, |piece| piece.expose());
    }
}

struct Batch<'a, 'bytes> {
    socket: &'a mut SendingSocket,
    bursts: &'a [Parts<'bytes>],
    peers: &'a [Option<SockaddrStorage>],
    own_address: Option<IpAddr>,
}

impl Kernel for Batch<'_, '_> {
    fn send(&mut self, bursts: Range<usize>, is_zero_copy: bool) -> nix::Result<usize> {
        if !self.socket.has_segmentation {
            return Err(Errno::EIO);
        }
        let manner = Manner { own_address: self.own_address, is_zero_copy };
        self.socket.send(&self.bursts[bursts.clone()], &self.peers[bursts], manner)
    }

    fn send_frames(&mut self, burst: usize) -> nix::Result<()> {
        static WARNING: Once = Once::new();
        WARNING.call_once(|| {
            tracing::warn!(
                "the kernel cannot cut UDP bursts on some route, so each frame costs a send there"
            );
        });
        let frames = self.bursts[burst].slices.iter().flat_map(|part| part.chunks(FRAME_BYTES));
        let frames = Vec::from_iter(frames.map(Parts::one));
        let manner = Manner { own_address: self.own_address, is_zero_copy: false };
        self.socket.set_cutting(false)?;
        let sent = self.socket.send(&frames, &vec![self.peers[burst]; frames.len()], manner);
        self.socket.set_cutting(true)?;
        sent.map(drop)
    }

    fn read_reports(&mut self) -> bool {
        self.socket.read_reports()
    }
}

#[cfg(all(test, feature = "root-tests"))]
mod on_a_link;

#[cfg(test)]
mod tests {
    use super::*;

    /// It notes how each burst left: `z` with no copy, `c` with one, and `f` frame by frame.
    #[derive(Default)]
    struct Model {
        sent: String,
        uncut: Option<usize>,
        /// The sends without a copy that it has room for, and how many more once reports are read.
        room: usize,
        reported: usize,
        /// How many a copy gives the card time to finish.
        finished_by_a_copy: usize,
    }

    impl Kernel for Model {
        fn send(&mut self, bursts: Range<usize>, is_zero_copy: bool) -> nix::Result<usize> {
            assert_eq!(bursts.start, self.sent.len());
            if self.uncut == Some(bursts.start) {
                return Err(Errno::EIO);
            }
            if is_zero_copy {
                self.room = self.room.checked_sub(1).ok_or(Errno::ENOBUFS)?;
            } else {
                self.reported += self.finished_by_a_copy;
            }
            self.sent.push(if is_zero_copy { 'z' } else { 'c' });
            Ok(1)
        }

        fn send_frames(&mut self, _: usize) -> nix::Result<()> {
            self.sent.push('f');
            Ok(())
        }

        fn read_reports(&mut self) -> bool {
            self.room += self.reported;
            std::mem::take(&mut self.reported) > 0
        }
    }

    fn manners(mut kernel: Model) -> String {
        let outcome = send_batch(&mut kernel, 16, true);
        assert_eq!(
            outcome,
            Outcome { zero_copy: kernel.sent.matches('z').count() as u64, failed: 0 }
        );
        kernel.sent
    }

    #[test]
    fn a_route_that_takes_no_bursts_costs_only_its_own() {
        let kernel = Model { uncut: Some(2), room: 99, ..Model::default() };
        assert_eq!(manners(kernel), "zzfzzzzzzzzzzzzz");
    }

    #[test]
    fn bursts_are_copied_only_while_the_kernel_has_no_room_for_the_others() {
        assert_eq!(manners(Model { reported: 99, ..Model::default() }), "zzzzzzzzzzzzzzzz");
        let kernel = Model { room: 2, finished_by_a_copy: 1, ..Model::default() };
        assert_eq!(manners(kernel), "zzcccccccczzzzzz");
        assert_eq!(manners(Model::default()), "cccccccccccccccc");
    }

    #[test]
    fn a_burst_is_cut_into_the_same_datagrams_before_and_after_one_that_went_frame_by_frame() {
        let [sender, receiver] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let bytes = [7; FRAME_BYTES + 100];
        let mut batch = Batch {
            socket: &mut SendingSocket::new(sender.into()),
            bursts: &[Parts::one(&bytes)],
            peers: &[Some(receiver.local_addr().unwrap().into())],
            own_address: None,
        };
        batch.send_frames(0).unwrap();
        assert_eq!(send_batch(&mut batch, 1, false), Outcome::default());
        let lengths = [(); 4].map(|()| receiver.recv(&mut [0; 2 * FRAME_BYTES]).unwrap());
        assert_eq!(lengths, [FRAME_BYTES, 100, FRAME_BYTES, 100]);
    }
}
