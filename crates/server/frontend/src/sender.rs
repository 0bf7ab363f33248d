//! A connection's socket, and the content that it still holds.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use ridgeline_proof::limits::RUN_BYTES;
use ridgeline_proof::{BoundFile, Role, Time};
use ridgeline_relay::Payload;
use ridgeline_relay::limits::SLOW_PAYLOAD_BYTES;
use ridgeline_tcp::{RetransmitFloor, Sending, set_retransmit_floor, unacknowledged};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

use crate::limits::{
    LAP_TIME, LONG_PATH, PUSHED_WHILE_STILL, QUIET_MAX, SPLICE_BYTES_MIN, TURN_BYTES_MIN,
    UNSENT_BYTES, VERY_LONG_PATH,
};
use crate::local::Local;
use crate::metrics::Cut;
use crate::pace::Pace;
use crate::protocol::Protocol;
use crate::session::Showing;
use crate::socket::{fit_to_path, widen_window};
use crate::undelivered::{Leave, Undelivered};

const AT_ONCE: Timespec = Timespec { tv_sec: 0, tv_nsec: 0 };

/// Large payloads that are remembered as about to be written. Past it, the oldest is copied.
const OFFERED_MAX: usize = RUN_BYTES / SPLICE_BYTES_MIN + 2;

pub(crate) struct Sender {
    local: Rc<Local>,
    /// After a SYN cookie it is not known until the connection is established.
    round_trip: Cell<Option<Duration>>,
    stream: RefCell<TcpStream>,
    /// Whether its time-outs are kept from doubling.
    expects_loss: Cell<bool>,
    unsent_max: Cell<usize>,
    /// What the kernel was last told of that. It is raised while a piece is written.
    kernel_bound: Cell<usize>,
    pace: RefCell<Pace>,
    last_write: Cell<Time>,
    written: Cell<u64>,
    read: Cell<u64>,
    /// What the peer was last seen to have acknowledged while nothing was written, and when.
    drained: Cell<(u64, Time)>,
    /// What had been written when it was last seen to have room. Only a write takes that away.
    had_room_at: Cell<Option<u64>>,
    undelivered: RefCell<Undelivered>,
    /// Its task, while that waits for leave to write, and since when.
    held: RefCell<Option<(Waker, Time)>>,
    /// Whether payloads reach the socket as they are, so that they need no copy.
    is_plain: bool,
    /// Large payloads that are about to be written.
    offered: RefCell<VecDeque<Payload>>,
    /// Payloads whose pages the kernel has, each with where in the stream it ends.
    spliced: RefCell<VecDeque<(u64, Payload)>>,
}

impl Sender {
    pub fn new(local: Rc<Local>, stream: TcpStream, protocol: &Protocol, now: Time) -> Self {
        // A flood loses acknowledgements, which costs more than a few packets that are sent twice.
        if local.shared.filter.is_flooded() {
            set_retransmit_floor(&stream, RetransmitFloor::Short);
        }
        Self {
            round_trip: fit_to_path(&stream, local.shared.relay.member().role == Role::Edge).into(),
            stream: stream.into(),
            expects_loss: false.into(),
            unsent_max: Pace::NEW.unsent_bytes().into(),
            kernel_bound: Pace::NEW.unsent_bytes().into(),
            pace: Pace::NEW.into(),
            last_write: now.into(),
            written: Cell::new(0),
            read: Cell::new(0),
            drained: (0, now).into(),
            had_room_at: Cell::new(None),
            undelivered: RefCell::default(),
            held: RefCell::default(),
            is_plain: local.pipe.is_some() && !matches!(protocol, Protocol::Https(_)),
            offered: RefCell::default(),
            spliced: RefCell::default(),
            local,
        }
    }

    pub fn written(&self) -> u64 {
        self.written.get()
    }

    /// The bytes that have been read from the peer.
    pub fn read(&self) -> u64 {
        self.read.get()
    }

    pub fn last_write(&self) -> Time {
        self.last_write.get()
    }

    /// How long nothing has been written or acknowledged. What the kernel holds can last a reader who
    /// has slowed down for minutes. Call it about once a lap.
    pub fn still_for(&self, now: Time) -> Duration {
        let (before, _) = self.drained.get();
        if now - self.last_write() >= LAP_TIME && before < self.written() {
            let acknowledged = self.acknowledged();
            if acknowledged > before {
                self.drained.set((acknowledged, now));
            }
        }
        now - self.last_write().max(self.drained.get().1)
    }

    /// Records that `bytes` of `payload` are about to be written. Its name was live in `edition`.
    pub fn note_payload(&self, payload: &Payload, bytes: usize, edition: u64, showing: Showing) {
        if self.is_plain && bytes >= SPLICE_BYTES_MIN && payload.is_worth_exposing() {
            let mut offered = self.offered.borrow_mut();
            let is_full = offered.len() >= OFFERED_MAX;
            offered.pop_front_if(|_| is_full);
            offered.push_back(payload.clone());
        }
        self.undelivered.borrow_mut().add(payload.file(), edition, showing, || self.acknowledged());
    }

    /// Whether content that has yet to reach the peer `is_barred`.
    pub fn holds_any(&self, is_barred: impl Fn(&BoundFile, &Showing) -> bool) -> bool {
        self.undelivered.borrow_mut().has_any(is_barred, || self.acknowledged())
    }

    /// Whether it has something to write, and waits for the catalogue.
    pub fn is_held(&self) -> bool {
        self.held.borrow().is_some()
    }

    /// Gives the socket the room that a download needs, once the peer has shown that it reads.
    pub fn establish(&self, is_member: bool) -> io::Result<()> {
        // A handshake that lost a packet can make a short path seem long.
        let seemed_long = self.round_trip.get().is_some_and(|time| time >= LONG_PATH);
        if seemed_long && !is_member {
            let stream = &*self.stream.borrow();
            if let Some(time) = ridgeline_tcp::round_trip(stream).filter(|&time| time < LONG_PATH) {
                self.round_trip.set(Some(time));
                crate::congestion::choose_for_short_path(stream);
                if self.local.shared.filter.is_flooded() {
                    set_retransmit_floor(stream, RetransmitFloor::Short);
                }
            }
        }
        if self.round_trip.get().is_none() {
            self.round_trip.set(fit_to_path(&*self.stream.borrow(), !is_member));
        }
        if !is_member {
            widen_window(&*self.stream.borrow())?;
        }
        Ok(())
    }

    /// Says whether this host may be losing the peer's acknowledgements. A few such losses in a row
    /// would otherwise stall a download for longer than its player waits.
    pub fn expect_loss(&self, expects_loss: bool) {
        if self.expects_loss.replace(expects_loss) == expects_loss {
            return;
        }
        let stream = &*self.stream.borrow();
        if expects_loss && self.round_trip.get().is_none_or(|time| time < VERY_LONG_PATH) {
            ridgeline_tcp::retransmit_every_second_for(stream, 2 * QUIET_MAX);
        } else {
            ridgeline_tcp::retransmit_as_usual(stream);
        }
    }

    /// How it stands with the peer's window.
    pub fn sending(&self) -> Option<Sending> {
        ridgeline_tcp::sending(&*self.stream.borrow())
    }

    /// Has the kernel send what its congestion window allows, without waiting for an acknowledgement.
    pub fn push(&self) {
        // Setting it flushes pending output (tcp(7)). A socket that has failed says so at the next write.
        let _ = self.stream.borrow().set_nodelay(true);
    }

    /// How much to write at once.
    pub fn write_bytes(&self) -> usize {
        self.pace.borrow().write_bytes()
    }

    /// Whether it is handed a piece only when the socket takes all of it, so that none waits above.
    pub fn is_slow(&self) -> bool {
        self.unsent_max.get() > UNSENT_BYTES.start && self.pace.borrow().is_slow()
    }

    /// What the socket takes once it has room.
    pub fn room(&self) -> usize {
        if self.is_slow() {
            return SLOW_PAYLOAD_BYTES;
        }
        // Each piece costs a trip to the disk, so a new reader's grow as fast as it takes them.
        let earned = self.written().min(TURN_BYTES_MIN as u64) as usize;
        earned.max(self.unsent_max.get() / 2)
    }

    /// Ready once the kernel has less than half of its unsent bytes left.
    pub fn poll_room(&self, cx: &mut Context) -> Poll<()> {
        if self.had_room_at.get() == Some(self.written()) {
            return Poll::Ready(());
        }
        self.follow_pace(0);
        let stream = self.stream.borrow();
        let has_room = || has_room(&stream).then_some(()).ok_or(io::ErrorKind::WouldBlock.into());
        while let Poll::Ready(readiness) = stream.poll_write_ready(cx) {
            if readiness.is_err() || stream.try_io(Interest::WRITABLE, has_room).is_ok() {
                self.pace.borrow_mut().note_room(Time::now());
                // The kernel reports room at half of its bound, and takes bytes up to all of it.
                self.follow_pace(self.room() - self.unsent_max.get() / 2);
                self.had_room_at.set(Some(self.written()));
                return Poll::Ready(());
            }
        }
        self.pace.borrow_mut().note_full(Time::now());
        Poll::Pending
    }

    /// The bytes that the peer has acknowledged.
    pub fn acknowledged(&self) -> u64 {
        self.written().saturating_sub(unacknowledged(&*self.stream.borrow()))
    }

    /// Whether the peer has acknowledged every byte written, or has gone.
    pub fn delivered(&self) -> bool {
        let stream = self.stream.borrow();
        unacknowledged(&*stream) == 0 || stream.peer_addr().is_err()
    }

    /// Whether the peer will send no more. Only a write can tell whether it still reads.
    pub fn peer_has_closed(&self) -> bool {
        let stream = self.stream.borrow();
        poll(&mut [PollFd::new(&*stream, PollFlags::RDHUP)], Some(&AT_ONCE)) == Ok(1)
    }

    /// Whether the peer has sent something that has yet to be read, and has not reset the connection.
    pub fn has_input(&self) -> bool {
        let stream = self.stream.borrow();
        let mut asked = [PollFd::new(&*stream, PollFlags::IN)];
        poll(&mut asked, Some(&AT_ONCE)) == Ok(1)
            && asked[0].revents() == PollFlags::IN
            && rustix::io::ioctl_fionread(&*stream).is_ok_and(|bytes| bytes > 0)
    }

    /// Lets go of what has been delivered, and says whether the rest may still be sent.
    pub fn sweep(&self, now: Time) -> Result<(), Cut> {
        if !self.spliced.borrow().is_empty() {
            self.release_spliced();
        }
        if self.may_send(now)? == Leave::Write {
            self.push_if_stalled(now);
            if let Some((task, _)) = self.held.take() {
                // The wait was not the peer's.
                self.last_write.set(now);
                task.wake();
            }
        }
        match *self.held.borrow() {
            Some((_, since)) if now - since > QUIET_MAX => Err(Cut::NoContent),
            _ => Ok(()),
        }
    }

    /// After a time-out, our congestion control leaves room for a few new packets, which keep the player
    /// waiting and draw more acknowledgements. The kernel would send them only at the next one that arrives.
    fn push_if_stalled(&self, now: Time) {
        if self.expects_loss.get()
            && PUSHED_WHILE_STILL.contains(&(now - self.last_write()))
            && self.written() > 0
        {
            self.push();
        }
    }

    /// Makes closing orderly if nothing is left to take back. Otherwise it is a reset.
    pub fn close_in_order(&self) {
        let stream = &*self.stream.borrow();
        if unacknowledged(stream) == 0 {
            let _ = SockRef::from(stream).set_linger(None);
        }
    }

    fn may_send(&self, now: Time) -> Result<Leave, Cut> {
        let directory = self.local.shared.relay.directory();
        self.undelivered.borrow_mut().judge(now, directory, || self.acknowledged())
    }

    /// Ready once the peer has sent something, or has gone.
    pub fn poll_input(&self, cx: &mut Context) -> Poll<()> {
        self.stream.borrow().poll_read_ready(cx).map(drop)
    }

    pub fn poll_read(&self, cx: &mut Context, to: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = to.filled().len();
        let polled = Pin::new(&mut *self.stream.borrow_mut()).poll_read(cx, to);
        self.read.update(|read| read + (to.filled().len() - before) as u64);
        polled
    }

    /// Ready once the lease and the undelivered content allow a write, or never will.
    pub fn poll_leave(&self, cx: &Context, now: Time) -> Poll<Result<(), Cut>> {
        if self.may_send(now)? == Leave::Write {
            return Poll::Ready(Ok(()));
        }
        let since = self.held.take().map_or(now, |(_, since)| since);
        self.held.replace(Some((cx.waker().clone(), since)));
        Poll::Pending
    }

    /// Writes the front of `slices`, and counts it. The caller has just had [leave](Self::poll_leave).
    pub fn poll_write(
        &self,
        cx: &mut Context,
        now: Time,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let Poll::Ready(count) = self.poll_front(cx, slices)? else {
            self.pace.borrow_mut().note_full(now);
            return Poll::Pending;
        };
        self.written.update(|written| written + count as u64);
        self.last_write.set(now);
        self.pace.borrow_mut().note_written(now, count);
        Poll::Ready(Ok(count))
    }

    /// Notes that the layers above have written all that they hold.
    pub fn note_flushed(&self) {
        self.offered.borrow_mut().clear();
        self.undelivered.borrow_mut().note_flushed(self.written());
    }

    pub fn poll_shutdown(&self, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.borrow_mut()).poll_shutdown(cx)
    }

    /// Fits what the kernel holds unsent to a peer that has shown that it reads. Others have the least.
    pub fn fit_unsent(&self, is_http: bool) {
        let unsent = match is_http && self.should_spare_receiver() {
            true => UNSENT_BYTES.start,
            false => self.pace.borrow().unsent_bytes(),
        };
        if self.unsent_max.replace(unsent) != unsent {
            self.follow_pace(0);
        }
    }

    /// What waits in the kernel is sent by the core that receives the next acknowledgement. In a flood
    /// that core has no time, and stock TCP is slow to repeat the SYNs and requests that it then loses.
    /// A far reader is paced by acknowledgements anyway, a slow one costs that core little, and where
    /// bytes are copied the worker is what is short.
    fn should_spare_receiver(&self) -> bool {
        let is_near = self.round_trip.get().is_some_and(|it| it < LONG_PATH);
        let is_fast = is_near && self.is_plain && !self.pace.borrow().is_slow();
        is_fast && self.local.shared.filter.is_flooded()
    }

    /// Has the kernel hold as much unsent as suits the reader, and `extra` bytes.
    fn follow_pace(&self, extra: usize) {
        let bound = self.unsent_max.get() + extra;
        if self.kernel_bound.replace(bound) != bound {
            // A socket that has failed says so at the next write.
            let _ = SockRef::from(&*self.stream.borrow()).set_tcp_notsent_lowat(bound as u32);
        }
    }

    fn release_spliced(&self) {
        let acknowledged = self.acknowledged();
        self.spliced.borrow_mut().retain(|(end, _)| *end > acknowledged);
    }

    /// Writes the front of `slices`. A large payload goes by itself, without a copy.
    fn poll_front(&self, cx: &mut Context, slices: &[IoSlice]) -> Poll<io::Result<usize>> {
        // hyper may go on for a whole body without a flush, so what is behind is let go here.
        let is_ahead = |payload: &Payload| {
            slices.iter().any(|slice| payload.as_ptr_range().contains(&slice.as_ptr()))
        };
        let behind = self.offered.borrow().iter().position(is_ahead).unwrap_or(0);
        self.offered.borrow_mut().drain(..behind);
        let offered = self.offered.borrow();
        let source = |slice: &IoSlice| {
            let holds_it = |payload: &&Payload| payload.as_ptr_range().contains(&slice.as_ptr());
            offered.iter().find(holds_it).filter(|payload| payload.expose())
        };
        let large = slices.iter().enumerate().filter(|(_, slice)| slice.len() >= SPLICE_BYTES_MIN);
        let large = large.filter_map(|(at, slice)| Some((at, source(slice)?))).next();
        let stream = self.stream.borrow();
        let (Some((at, payload)), Some(pipe)) = (large, &self.local.pipe) else {
            return poll_send(cx, &stream, || send_copies(&stream, slices, 0));
        };
        if slices[..at].iter().any(|slice| !slice.is_empty()) {
            return poll_send(cx, &stream, || send_copies(&stream, &slices[..at], libc::MSG_MORE));
        }
        let bytes = &slices[at][..slices[at].len().min(self.pace.borrow().room())];
        // A pending signal also ends a splice early, and then no report of room would follow.
        let send =
            || pipe.send(bytes, &*stream).map(|(sent, all)| (sent, all || has_room(&stream)));
        let sent = ready!(poll_send(cx, &stream, send))?;
        let is_same =
            |(_, last): &mut (u64, Payload)| last.as_ptr_range() == payload.as_ptr_range();
        let goes_on = self.spliced.borrow_mut().pop_back_if(is_same).is_some();
        if !goes_on && self.spliced.borrow().len() > 1 {
            self.release_spliced();
        }
        self.spliced.borrow_mut().push_back((self.written() + sent as u64, payload.clone()));
        Poll::Ready(Ok(sent))
    }
}

/// Asking the kernel also has it report the next room. A socket that has failed is ready.
fn has_room(stream: &TcpStream) -> bool {
    poll(&mut [PollFd::new(stream, PollFlags::OUT)], Some(&AT_ONCE)) != Ok(0)
}

/// Gives how many bytes the socket took, and whether that was all of them.
fn send_copies(stream: &TcpStream, slices: &[IoSlice], flags: i32) -> io::Result<(usize, bool)> {
    let sent =
        SockRef::from(stream).send_vectored_with_flags(slices, flags | libc::MSG_NOSIGNAL)?;
    Ok((sent, sent == slices.iter().map(|slice| slice.len()).sum::<usize>()))
}

/// Calls `send` once the socket has room. `send` gives a count, and whether there may be more room.
fn poll_send(
    cx: &mut Context,
    stream: &TcpStream,
    send: impl Fn() -> io::Result<(usize, bool)>,
) -> Poll<io::Result<usize>> {
    loop {
        ready!(stream.poll_write_ready(cx))?;
        let mut sent = None;
        // Reporting a short send as blocked saves the call that would find that out.
        let tried = stream.try_io(Interest::WRITABLE, || {
            let (count, has_room) = send()?;
            sent = Some(count);
            has_room.then_some(()).ok_or(io::ErrorKind::WouldBlock.into())
        });
        match (sent, tried) {
            (Some(count), _) => return Poll::Ready(Ok(count)),
            (None, Err(error)) if error.kind() != io::ErrorKind::WouldBlock => {
                return Poll::Ready(Err(error));
            }
            (None, _) => {}
        }
    }
}
