//! The links between simulated hosts. Like TCP they keep order and lose nothing: a cut holds
//! frames back until it ends.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use ridgeline_control::{Identity, Link, LinkError, Purpose, simulated};
use ridgeline_proof::Member;
use tokio::sync::mpsc::error::TryRecvError;
use tokio::sync::mpsc::{Sender, UnboundedReceiver, UnboundedSender};

use super::identity;

/// Frames from one host to another that are over `passes` bytes are held, with all that follows.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cut {
    pub from: usize,
    pub to: usize,
    pub passes: usize,
}

/// An address that is listened on.
struct Port {
    address: SocketAddr,
    host: usize,
    identity: Identity,
    accept: Sender<Link>,
}

/// One direction of one link.
struct Lane {
    from: usize,
    to: usize,
    sent: UnboundedReceiver<Bytes>,
    is_closed: bool,
    /// Each with its time of arrival. `None` closes the link.
    flying: VecDeque<(Duration, Option<Bytes>)>,
    deliver: UnboundedSender<Bytes>,
}

#[derive(Default)]
pub struct Wires {
    pub cuts: Vec<Cut>,
    /// The host whose code is running.
    pub running: usize,
    pub frames: u64,
    /// One way, for each frame.
    pub latency: Range<Duration>,
    ports: Vec<Port>,
    lanes: Vec<Lane>,
}

impl Wires {
    /// Makes wires with one of these latencies, in milliseconds, drawn from the seed. They carry
    /// all that this thread dials.
    pub fn lay(latencies: &[Range<u64>]) -> Rc<RefCell<Self>> {
        let Range { start, end } = &latencies[fastrand::usize(..latencies.len())];
        let latency = Duration::from_millis(*start)..Duration::from_millis(*end);
        let wires = Rc::new(RefCell::new(Self { latency, ..Self::default() }));
        let dialled = wires.clone();
        let dial = move |me: &Identity, to, why| dialled.borrow_mut().dial(me, to, why);
        simulated::set_dialler(Some(Box::new(dial)));
        wires
    }

    /// Opens a host's control port and its publish port.
    pub fn listen(&mut self, host: usize, member: &Member, ports: [Sender<Link>; 2]) {
        let publish = member.addresses.publish.expect("every simulated node has one");
        for (address, accept) in [member.addresses.control, publish].into_iter().zip(ports) {
            self.ports.push(Port { address, host, identity: identity(member), accept });
        }
    }

    pub fn close_ports(&mut self, host: usize) {
        self.ports.retain(|port| port.host != host);
    }

    pub fn mend(&mut self, cut: Cut) {
        self.cuts.extract_if(.., |it| *it == cut).next();
    }

    fn dial(&mut self, me: &Identity, to: SocketAddr, why: Purpose) -> Result<Link, LinkError> {
        let refused = || LinkError::Io(io::Error::from(ErrorKind::ConnectionRefused));
        let port = self.ports.iter().find(|port| port.address == to).ok_or_else(refused)?;
        let (ours, near) = simulated::link(&port.identity, to, why);
        let (theirs, far) = simulated::link(me, to, why);
        port.accept.try_send(theirs).map_err(|_| refused())?;
        let (here, there) = (self.running, port.host);
        let ways = [(here, there, near.sent, far.deliver), (there, here, far.sent, near.deliver)];
        for (from, to, sent, deliver) in ways {
            let flying = VecDeque::new();
            self.lanes.push(Lane { from, to, sent, is_closed: false, flying, deliver });
        }
        Ok(ours)
    }

    /// Takes what was sent, and delivers what is due.
    pub fn carry(&mut self, now: Duration) {
        self.lanes.retain_mut(|lane| {
            while !lane.is_closed {
                let frame = match lane.sent.try_recv() {
                    Err(TryRecvError::Empty) => break,
                    frame => frame.ok(),
                };
                lane.is_closed = frame.is_none();
                let Range { start, end } = self.latency;
                lane.flying
                    .push_back((now + start + (end - start).mul_f64(fastrand::f64()), frame));
            }
            let passes = |(due, frame): &mut (Duration, Option<Bytes>)| {
                let bytes = frame.as_ref().map_or(1, Bytes::len);
                let holds =
                    |cut: &Cut| (cut.from, cut.to) == (lane.from, lane.to) && bytes > cut.passes;
                *due <= now && !self.cuts.iter().any(holds)
            };
            while let Some((_, frame)) = lane.flying.pop_front_if(passes) {
                let Some(frame) = frame else { return false };
                self.frames += 1;
                // Its receiver may have closed the link or crashed.
                let _ = lane.deliver.send(frame);
            }
            true
        });
    }
}
