//! A host that exists only in this process, for the rules to run on.

use std::cell::Cell;
use std::net::{IpAddr, SocketAddr};

use super::frames::Segment;
use crate::Settings;
use crate::census::Connection;
use crate::placement::{Interface, Place};
use crate::rules::limits::SECOND;
use crate::rules::packet::{Frame, Packet};
use crate::rules::tables::{ANY_PORT, Role, Tables};
use crate::rules::tokens::Grade;
use crate::rules::{self, Host, Socket, State, Verdict};
use crate::tenant::{furnish, note_all, words};

/// The node's addresses, in the order of their slots.
pub const NODE: [&str; 2] = ["10.20.0.2", "fd20::2"];
pub const DATA_PORT: u16 = 7000;
pub const HTTP_PORT: u16 = 80;
/// The local port of its connection to a parent.
pub const OUTGOING_PORT: u16 = 40_000;
/// Where another program listens, for TCP and UDP.
pub const OTHER_PORT: u16 = 22;

const TOKEN_KEY: crate::TokenKey = crate::TokenKey([3, 4]);

pub struct Model {
    pub tables: Box<Tables>,
    pub now: u64,
    pub is_alive: bool,
    /// The state of its listeners.
    pub listener: State,
    /// How often a socket has been looked up.
    pub lookups: Cell<u32>,
    /// The peer's address, the local port, and the socket.
    pub connections: Vec<(SocketAddr, u16, Socket)>,
}

/// A port of the node, in the family of `peer`.
pub fn node(peer: SocketAddr, port: u16) -> SocketAddr {
    SocketAddr::new(NODE[usize::from(peer.is_ipv6())].parse().unwrap(), port)
}

/// The `number`th peer of a family. In IPv6 each has its own /64.
pub fn peer(is_v6: bool, number: u16) -> SocketAddr {
    let [high, low] = number.to_be_bytes();
    let v6 = IpAddr::from([0xfd66, 0, 0, number, 0, 0, 0, 1]);
    SocketAddr::new(if is_v6 { v6 } else { [10, 66, high, low].into() }, 50_000)
}

/// Describes the node in a set of tables.
pub fn describe_node(tables: &Tables, settings: &Settings) {
    for (slot, address) in (0..).zip(NODE) {
        let mut ports = vec![
            (DATA_PORT, Role::DataPort),
            (HTTP_PORT, Role::Listener),
            (OUTGOING_PORT, Role::Outgoing),
        ];
        ports.extend(settings.whole_address.then_some((ANY_PORT, Role::WholeAddress)));
        let interface = Interface { name: String::new(), index: 0, mtu: 1500 };
        let place = Place {
            interface,
            address: address.parse().unwrap(),
            ports,
            token_key: Some(TOKEN_KEY),
            may_be_tagged: false,
        };
        furnish(tables, slot, &place, [slot as u8; 16]).unwrap();
    }
}

impl Model {
    #[expect(unsafe_code, reason = "the tables are too large to be built on the stack")]
    pub fn new(settings: &Settings) -> Self {
        // SAFETY: any bytes are a valid `Tables`.
        let tables = unsafe { Box::<Tables>::new_zeroed().assume_init() };
        describe_node(&tables, settings);
        Self {
            tables,
            now: 1000 * SECOND,
            is_alive: true,
            listener: State::Listening,
            lookups: Cell::new(0),
            connections: Vec::new(),
        }
    }

    /// Does to a set of tables what the node's census would.
    pub fn take_census(&self, tables: &Tables) {
        let listed = |&(peer, port, _): &(_, _, _)| Connection {
            local: node(peer, port),
            peer,
            is_established: true,
        };
        let connections: Vec<_> = self.connections.iter().map(listed).collect();
        tables.slots[..NODE.len()]
            .iter()
            .for_each(|slot| note_all(tables, slot, &connections, self.now));
    }

    /// Has `peer`'s path proved, as its first connection does.
    pub fn prove_path(&mut self, peer: SocketAddr) {
        let syn = Segment::syn(peer, node(peer, HTTP_PORT));
        let answer = syn.after(&self.judge(syn.frame()).1);
        assert_eq!(self.judge(answer.frame()).0, Some(Verdict::Handshake));
        let open = Socket { expected: answer.seq, ..Socket::new(State::Open, answer.ack) };
        self.connections.push((peer, HTTP_PORT, open));
        assert_eq!(self.judge(answer.frame()).0, Some(Verdict::Fits));
        self.connections.pop();
    }

    pub fn token(&self, peer: SocketAddr) -> u64 {
        rules::tokens::make(TOKEN_KEY.0, words(peer.ip()), peer.port(), Grade::Welcome, self.now)
    }

    pub fn session_token(&self, peer: SocketAddr) -> u64 {
        rules::tokens::make(TOKEN_KEY.0, words(peer.ip()), peer.port(), Grade::Session, self.now)
    }

    pub fn verdict(&self, segment: Segment) -> Verdict {
        self.judge(segment.frame()).0.expect("it is aimed at the node")
    }

    /// Sends SYNs until they are a flood, and says how many were not.
    pub fn flood(&self, is_v6: bool) -> usize {
        let syn = |number| Segment::syn(peer(is_v6, number), node(peer(is_v6, 0), HTTP_PORT));
        let is_flood = || self.now < self.tables.slots[usize::from(is_v6)].flood_until.get();
        (1..).map(|number| self.verdict(syn(number))).take_while(|_| !is_flood()).count()
    }

    /// The verdict, and the frame as it was left.
    pub fn judge(&self, mut frame: Vec<u8>) -> (Option<Verdict>, Vec<u8>) {
        let judged = rules::judge(&mut frame, &self.tables, self);
        judged.inspect(|&(slot, verdict)| self.tables.count(0, slot, verdict));
        (judged.map(|(_, verdict)| verdict), frame)
    }
}

/// Runs a test on a fresh model with a peer in IPv4, and again in IPv6.
pub fn in_both_families(settings: &Settings, test: impl Fn(&mut Model, SocketAddr)) {
    for is_v6 in [false, true] {
        test(&mut Model::new(settings), peer(is_v6, 0));
    }
}

impl Host for Model {
    fn now(&self) -> u64 {
        self.now
    }

    fn is_alive(&self, _: u32) -> bool {
        self.is_alive
    }

    fn socket(&self, packet: &Packet) -> Socket {
        self.lookups.update(|lookups| lookups + 1);
        let found = self.connections.iter().find(|(peer, port, _)| {
            (words(peer.ip()), peer.port(), *port)
                == (packet.remote, packet.remote_port, packet.local_port)
        });
        match (found, packet.local_port) {
            (Some(&(.., socket)), _) => socket,
            (None, DATA_PORT | HTTP_PORT | OTHER_PORT) => Socket::new(self.listener, 0),
            (None, _) => Socket::new(State::Closed, 0),
        }
    }

    fn wants_datagram(&self, packet: &Packet) -> bool {
        packet.local_port == OTHER_PORT
    }

    fn hand_over(&self, _: u32) -> bool {
        true
    }
}

impl Frame for Vec<u8> {
    fn length(&self) -> usize {
        self.len()
    }

    fn get<const N: usize>(&self, at: usize) -> Option<[u8; N]> {
        self.as_slice().get(at..)?.first_chunk().copied()
    }

    fn put<const N: usize>(&mut self, at: usize, bytes: [u8; N]) -> Option<()> {
        self.get_mut(at..)?.first_chunk_mut().map(|place| *place = bytes)
    }

    fn resize(&mut self, length: usize) -> Option<()> {
        Vec::resize(self, length, 0);
        Some(())
    }
}
