//! A link's UDP socket: the greeting that shows that datagrams get through, and then its session's task.

use std::cell::RefCell;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSliceMut, Read};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use quinn_udp::{BATCH_SIZE, RecvMeta, UdpSocketState};
use ridgeline_proof::Time;
use ridgeline_wire::datagram::{Datagram, Header, Kind};
use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::time::{Instant, Sleep, sleep, timeout};

use super::copies::Copies;
use super::limits::{
    BUFFERED_TIME_MIN, COPIES_APART, FALSE_WAKES_MAX, HELLO_AGAIN_AFTER, HELLO_ROUNDS_MAX,
    RATE_MAX, READS_AFTER_DOZE_MAX, READS_AT_ONCE, RECEIVE_BUFFER_BYTES,
};
use super::outbox::{Outbox, hello};
use super::pace::Pace;
use super::session::{Ending, Session, Surroundings};
use crate::limits::TICK;
use crate::link::exchange::Exchange;

/// The most that the system joins into one read, and a little, so that short reads do not all fall on
/// the same lines of the processor's cache.
const READ_BYTES_MAX: usize = (1 << 16) + 3072;

thread_local! {
    /// The links of a thread share the memory that they read into.
    static INPUT: RefCell<Vec<u8>> = RefCell::new(vec![0; READS_AT_ONCE * READ_BYTES_MAX]);
}

struct Received<'a> {
    bytes: &'a [u8],
    /// When the system took it in, since 1970. Only Linux says.
    date: Option<Duration>,
}

/// It is connected, so the system drops what others send, and reports a port that is closed.
#[derive(Debug)]
struct Socket {
    inner: Inner,
    /// `None` if the system refuses its options, as Wine does. Datagrams are then read one by one.
    state: Option<UdpSocketState>,
    /// The bytes a second that it is good for.
    rate_max: f64,
    /// The reads in a row that found nothing, though the runtime said that it was ready.
    false_wakes: AtomicU32,
}

#[derive(Debug)]
enum Inner {
    Watched(UdpSocket),
    /// The runtime does not know of it, and so its thread is not woken for each datagram.
    Unwatched(std::net::UdpSocket),
}

impl Socket {
    fn connect(edge: SocketAddr, source: Option<IpAddr>) -> io::Result<Self> {
        let any: IpAddr = if edge.is_ipv4() {
            Ipv4Addr::UNSPECIFIED.into()
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        };
        let socket = std::net::UdpSocket::bind((source.unwrap_or(any), 0))?;
        socket.set_nonblocking(true)?;
        let state = UdpSocketState::new((&socket).into()).ok();
        // A smaller buffer only loses more when this process is held up.
        let _ = SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES);
        let buffer = SockRef::from(&socket).recv_buffer_size()? as f64;
        let rate_max = RATE_MAX.min(buffer / BUFFERED_TIME_MIN.as_secs_f64());
        socket.connect(edge)?;
        let inner = Inner::Watched(UdpSocket::from_std(socket)?);
        Ok(Self { inner, state, rate_max, false_wakes: AtomicU32::new(0) })
    }

    fn watched(&self) -> Option<&UdpSocket> {
        match &self.inner {
            Inner::Watched(socket) => Some(socket),
            Inner::Unwatched(_) => None,
        }
    }

    fn toggle_watching(self) -> io::Result<Self> {
        let inner = match self.inner {
            Inner::Watched(socket) => Inner::Unwatched(socket.into_std()?),
            Inner::Unwatched(socket) => Inner::Watched(UdpSocket::from_std(socket)?),
        };
        Ok(Self { inner, ..self })
    }

    fn bare(&self) -> SockRef<'_> {
        match &self.inner {
            Inner::Watched(socket) => socket.into(),
            Inner::Unwatched(socket) => socket.into(),
        }
    }

    /// A datagram for which the system has no room is one more loss.
    fn send(&self, datagram: &[u8]) -> io::Result<()> {
        match self.bare().send(datagram) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(()),
            outcome => outcome.map(drop),
        }
    }

    /// Gives `take` the datagrams of one system call, if any have come. Says whether more may be waiting.
    /// It fails on a socket that stays ready and empty, since every loop that waits for that would spin.
    fn receive(
        &self,
        take: impl FnOnce(&mut dyn Iterator<Item = Received<'_>>),
    ) -> io::Result<bool> {
        let read = |input: &mut Vec<u8>| {
            let was_woken = self.watched().is_some();
            if self.false_wakes.fetch_add(was_woken.into(), Relaxed) > FALSE_WAKES_MAX {
                return Err(io::Error::other("it stays ready with nothing to read"));
            }
            let mut rooms = input.chunks_mut(READ_BYTES_MAX);
            let mut rooms: [_; READS_AT_ONCE] =
                std::array::from_fn(|_| IoSliceMut::new(rooms.next().unwrap_or_default()));
            let mut reads = [RecvMeta::default(); READS_AT_ONCE];
            let (count, batch) = match &self.state {
                Some(state) => {
                    (state.recv((&*self.bare()).into(), &mut rooms, &mut reads)?, BATCH_SIZE)
                }
                None => {
                    reads[0].len = (&*self.bare()).read(&mut rooms[0])?;
                    reads[0].stride = reads[0].len;
                    (1, 1)
                }
            };
            self.false_wakes.store(0, Relaxed);
            take(&mut rooms.iter().zip(&reads[..count]).flat_map(|(room, read)| {
                let datagrams = room[..read.len].chunks(read.stride.max(1));
                datagrams.map(|bytes| Received { bytes, date: read.timestamp })
            }));
            // A short batch has emptied the socket, which spares the call that would say so.
            let is_emptied = count < READS_AT_ONCE.min(batch);
            if is_emptied { Err(ErrorKind::WouldBlock.into()) } else { Ok(()) }
        };
        let outcome = match self.watched() {
            Some(socket) => socket.try_io(Interest::READABLE, || INPUT.with_borrow_mut(read)),
            None => INPUT.with_borrow_mut(read),
        };
        match outcome {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }

    /// Waits until the system hears that the edge's port is closed. On Windows, or if it is not watched,
    /// a read says so instead.
    async fn refusal(&self) -> io::Error {
        let Some(socket) = self.watched() else { return std::future::pending().await };
        match socket.ready(Interest::ERROR).await {
            Ok(_) => ErrorKind::ConnectionRefused.into(),
            Err(error) => error,
        }
    }

    /// Waits for the answer to one of these hellos, each with its session id and when it was sent.
    async fn welcome(&self, hellos: &[(u64, Time)]) -> io::Result<(Header, usize)> {
        let answers = |datagram: Received<'_>| match Datagram::decode(datagram.bytes) {
            Ok(Datagram::Message(header, _)) if header.kind == Kind::Welcome => {
                Some((header, hellos.iter().position(|hello| hello.0 == header.session)?))
            }
            _ => None,
        };
        loop {
            let ready = self.watched().expect("a new socket is").ready(Interest::READABLE).await?;
            let mut welcome = None;
            self.receive(|datagrams| welcome = datagrams.filter_map(answers).next())?;
            if let Some(welcome) = welcome {
                return Ok(welcome);
            }
            // No read clears this readiness, so the wait above would never wait again.
            if ready.is_read_closed() {
                return Err(ErrorKind::ConnectionRefused.into());
            }
            // Nor may any other cause of waking keep the caller's time limit from running out.
            tokio::task::yield_now().await;
        }
    }
}

/// A socket on which an edge has answered a hello.
#[derive(Debug)]
pub(in crate::link) struct Greeted {
    socket: Socket,
    welcome: Header,
    copies: Copies,
    pub round_trip: Duration,
}

/// Sends hellos until the edge answers one. Each has its own session id, and so its own time.
pub(in crate::link) async fn greet(
    edge: SocketAddr,
    source: Option<IpAddr>,
) -> io::Result<Greeted> {
    let socket = Socket::connect(edge, source)?;
    let mut hellos = Vec::new();
    let mut wait = HELLO_AGAIN_AFTER;
    for round in 0..HELLO_ROUNDS_MAX {
        let copies = Copies::of_hello(round);
        for copy in 1..=copies {
            let session = u64::from_le_bytes(ridgeline_proof::random_bytes());
            hellos.push((session, Time::now()));
            socket.send(&hello(session))?;
            let pause = if copy == copies { wait } else { COPIES_APART };
            let answer = tokio::select! {
                biased;
                answer = timeout(pause, socket.welcome(&hellos)) => answer,
                error = socket.refusal() => return Err(error),
            };
            if let Ok(answer) = answer {
                let (welcome, lost) = answer?;
                let round_trip = Time::now() - hellos[lost].1;
                let copies = Copies::after(&welcome, lost);
                return Ok(Greeted { socket, welcome, copies, round_trip });
            }
        }
        wait = wait * 3 / 2;
    }
    Err(ErrorKind::TimedOut.into())
}

impl Greeted {
    /// Carries the asks of an exchange that has just been [restarted](Exchange::restart).
    pub async fn carry(self, exchange: &Mutex<Exchange>, pace: &Mutex<Pace>) -> Ending {
        let now = Time::now();
        let session = {
            let at =
                &mut Surroundings { now, exchange: &mut exchange.lock(), pace: &mut pace.lock() };
            let outbox = Outbox::new(now, self.welcome, at.exchange.ticket.clone(), self.copies);
            Session::new(at, outbox, self.round_trip)
        };
        let carrier = Carrier {
            session,
            exchange,
            pace,
            tick: None,
            due: now,
            alarm: now,
            polled: now,
            has_dates: false,
            is_dozing: false,
        };
        let mut open = Open { socket: Some(self.socket), carrier };
        let Err(ending) = open.run().await;
        ending
    }
}

/// A session and its socket. Dropping it closes both.
struct Open<'a> {
    socket: Option<Socket>,
    carrier: Carrier<'a>,
}

impl Open<'_> {
    async fn run(&mut self) -> Result<Infallible, Ending> {
        let mut timer = pin!(sleep(Duration::ZERO));
        loop {
            let socket = self.socket.as_ref().expect("it is put back below");
            tokio::select! {
                biased;
                polled = poll_fn(|context| self.carrier.poll(socket, context, timer.as_mut())) => polled?,
                error = socket.refusal() => return Err(broken(error)),
            }
            self.socket =
                self.socket.take().map(Socket::toggle_watching).transpose().map_err(broken)?;
        }
    }
}

impl Drop for Open<'_> {
    fn drop(&mut self) {
        let Carrier { session, pace, .. } = &mut self.carrier;
        session.close(&mut pace.lock());
        let Some(socket) = &self.socket else { return };
        // If this is lost, the edge forgets the session later.
        session.outbox.flush(Time::now(), |datagram| drop(socket.send(datagram)));
    }
}

/// A new socket finds out whether the edge is gone, or the player's network has changed.
fn broken(error: io::Error) -> Ending {
    tracing::debug!("a socket for datagrams has failed: {error}");
    Ending::Forgotten
}

struct Carrier<'a> {
    session: Session,
    exchange: &'a Mutex<Exchange>,
    pace: &'a Mutex<Pace>,
    /// When the exchange's next tick is due, while it needs any.
    tick: Option<Time>,
    /// When the session is next needed, and what the timer is set to. A copy may be due sooner.
    due: Time,
    alarm: Time,
    polled: Time,
    /// Whether the system says when each datagram came. Then a steady download can leave frames in the
    /// socket for a while, and still measure them. Waking for each would cost more than all else.
    has_dates: bool,
    is_dozing: bool,
}

impl Carrier<'_> {
    /// Is ready when the socket is to be watched, or no longer.
    fn poll(
        &mut self,
        socket: &Socket,
        context: &mut Context<'_>,
        mut timer: Pin<&mut Sleep>,
    ) -> Poll<Result<(), Ending>> {
        let mut has_more = false;
        if !self.is_dozing || Time::now() >= self.due || self.exchange.lock().has_woken_writer() {
            has_more = self.receive(socket)?;
            // Frames that have gathered must not pass for lost.
            for _ in 0..READS_AFTER_DOZE_MAX {
                has_more = has_more && (!self.is_dozing || self.receive(socket)?);
            }
            let now = Time::now();
            self.due = self.poll_session(context, now, socket.rate_max)?;
            let doze = self.session.may_doze.filter(|_| self.has_dates && !has_more);
            self.due = doze.map_or(self.due, |time| self.due.min(now + time));
            self.is_dozing = doze.is_some();
        }
        let now = Time::now();
        let mut sent = Ok(());
        let echo = self.session.outbox.flush(now, |datagram| sent = socket.send(datagram));
        sent.map_err(broken)?;
        let next = echo.map_or(self.due, |echo| echo.min(self.due));
        if next != self.alarm {
            self.alarm = next;
            timer.as_mut().reset(Instant::now() + (next - now));
        }
        if self.is_dozing == socket.watched().is_some() {
            return Poll::Ready(Ok(()));
        }
        let has_more =
            socket.watched().map_or(has_more, |it| it.poll_recv_ready(context).is_ready());
        // Readers get their turn first, and verify the bytes while those are in the cache.
        if timer.poll(context).is_ready() || has_more {
            self.alarm = Time::ZERO;
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }

    /// Gives the session the datagrams of one system call. Says whether more may be waiting.
    fn receive(&mut self, socket: &Socket) -> Result<bool, Ending> {
        let mut outcome = Ok(());
        let take = |datagrams: &mut dyn Iterator<Item = Received<'_>>| {
            let now = Time::now();
            let exchange = &mut *self.exchange.lock();
            let at = &mut Surroundings { now, exchange, pace: &mut self.pace.lock() };
            let today = SystemTime::UNIX_EPOCH.elapsed().ok();
            let excused = at.pace.wait_excused();
            for Received { bytes, date } in datagrams {
                self.has_dates = date.is_some();
                if let Some((date, today)) = date.zip(today) {
                    // The bounds allow for a step of the wall clock.
                    let wait = today.saturating_sub(date).min(excused);
                    let came = now.checked_sub(wait).unwrap_or_default();
                    at.now = came.max(self.polled);
                }
                at.exchange.count_wire_bytes(bytes.len());
                outcome = outcome.and_then(|()| self.session.receive(at, bytes));
            }
        };
        let has_more = socket.receive(take).map_err(broken)?;
        outcome.map(|()| has_more)
    }

    /// Says when it is needed again.
    fn poll_session(
        &mut self,
        context: &Context<'_>,
        now: Time,
        rate_max: f64,
    ) -> Result<Time, Ending> {
        let exchange = &mut *self.exchange.lock();
        if !exchange.output.is_empty() || exchange.has_new_lengths {
            self.tick.get_or_insert(now + TICK);
        }
        // A pause of this process is not held against the edge.
        let paused = (now - std::mem::replace(&mut self.polled, now)).saturating_sub(2 * TICK);
        self.session.excuse(now, paused);
        exchange.writer = None;
        if self.tick.take_if(|tick| *tick <= now).is_some()
            && (self.session.is_held_back() || exchange.handle_tick(now))
        {
            self.tick = Some(now + TICK);
        }
        exchange.writer = Some(context.waker().clone());
        let at = &mut Surroundings { now, exchange, pace: &mut self.pace.lock() };
        self.session.leave_if_outgrown(at, rate_max);
        let next = self.session.poll(at)?;
        if self.session.is_starved(at) {
            return Err(Ending::Starved);
        }
        Ok(self.tick.map_or(next, |tick| tick.min(next)))
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::net::Shutdown;
    use std::sync::Arc;

    use super::*;

    #[tokio::test]
    async fn a_session_ends_on_a_socket_that_stays_ready_with_nothing_to_read() {
        let edge = std::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let socket = Socket::connect(edge.local_addr().unwrap(), None).unwrap();
        socket.bare().shutdown(Shutdown::Read).unwrap();
        let welcome = Header::hello(1);
        let greeted = Greeted { socket, welcome, copies: Copies::new(1), round_trip: TICK };
        let exchange = Mutex::new(Exchange::new(&[], Duration::MAX, Arc::default()));
        assert_eq!(greeted.carry(&exchange, &Mutex::default()).await, Ending::Forgotten);
    }
}
