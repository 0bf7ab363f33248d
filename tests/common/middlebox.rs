//! A NAT in front of an edge's data port, which passes TCP as it is and can mistreat datagrams.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard};

use ridgeline_proof::{Budget, NameId, Time};
use ridgeline_wire::Refusal;
use ridgeline_wire::datagram::{Datagram, Frame, Header, Kind, Label, Notice, Request};
use tokio::net::{TcpListener, TcpStream, UdpSocket};

use super::{Overlay, eventually, noise};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Treatment {
    Pass,
    Block,
    /// Drops one datagram in twenty, each way.
    Lose,
    /// Drops datagrams that a path of 1,280 bytes would not carry, and tells nobody.
    DropLarge,
    /// Sends from other ports.
    Rebind,
    /// Sends from another address.
    Move,
    /// Sends what a forger off the path could, ahead of each frame of this file.
    Forge(NameId),
    /// Changes every frame of content, as only the edge or someone on the path could.
    Corrupt,
    /// Passes datagrams from the edge at 2 Mbit/s, and drops the rest.
    Throttle,
    /// Passes datagrams, and answers no connection.
    BlockTcp,
}

pub struct Middlebox {
    pub address: SocketAddr,
    shared: Arc<Shared>,
}

struct Shared {
    treatment: Mutex<Treatment>,
    record: Mutex<Record>,
}

/// What has passed.
#[derive(Default)]
struct Record {
    /// The bytes of the edge's datagrams, and the treatment that is due after so many.
    answered_bytes: usize,
    change: Option<(usize, Treatment)>,
    /// The frames that were asked for as repairs, each with its run.
    repaired: HashSet<(Label, u16)>,
    /// The edge's datagrams, if they are wanted.
    answers: Option<Vec<Vec<u8>>>,
}

impl Record {
    fn note_requests(&mut self, datagram: &[u8]) {
        let Ok(Datagram::Message(Header { kind: Kind::Requests, .. }, body)) =
            Datagram::decode(datagram)
        else {
            return;
        };
        for request in Request::decode_all(body) {
            if let Ok(Request::Frames(ask)) = request
                && ask.is_repair
            {
                self.repaired.extend(ask.frames.map(|frame| (ask.label, frame)));
            }
        }
    }
}

impl Shared {
    fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock().unwrap()
    }

    /// The treatment of this datagram of the edge.
    fn note_answer(&self, datagram: &[u8]) -> Treatment {
        let record = &mut *self.record();
        record.answered_bytes += datagram.len();
        if let Some(answers) = &mut record.answers {
            answers.push(datagram.to_vec());
        }
        let treatment = &mut *self.treatment.lock().unwrap();
        if let Some((_, next)) = record.change.take_if(|(due, _)| record.answered_bytes > *due) {
            *treatment = next;
        }
        *treatment
    }
}

impl Treatment {
    fn passes(self, datagram: &[u8]) -> bool {
        match self {
            Self::Block => false,
            Self::Lose => fastrand::u8(..20) > 0,
            Self::DropLarge => datagram.len() <= 1232,
            _ => true,
        }
    }

    /// Flows from before a change of this are forgotten.
    fn mapping(self) -> u8 {
        match self {
            Self::Rebind => 1,
            Self::Move => 2,
            _ => 0,
        }
    }

    /// What the player gets for one datagram of the edge.
    fn apply(self, datagram: &[u8]) -> Vec<Vec<u8>> {
        let Ok(Datagram::Frame(frame)) = Datagram::decode(datagram) else {
            return vec![datagram.to_vec()];
        };
        let falsified = [&Frame::header(frame.label, frame.index)[..], &[1; 1366]].concat();
        match self {
            Self::Forge(name) if (0..64).any(|run| Label::common(name, run) == frame.label) => {
                let mut refusal = Vec::new();
                Header { kind: Kind::Notices, ..Header::hello(7) }.encode(&mut refusal);
                Notice::TurnedAway(Refusal::Unavailable).encode(&mut refusal);
                vec![falsified, refusal, datagram.to_vec()]
            }
            Self::Corrupt if frame.index >= 12 => vec![falsified],
            _ => vec![datagram.to_vec()],
        }
    }
}

impl Middlebox {
    /// Listens on `host` until the runtime ends.
    pub async fn start(host: IpAddr, edge: SocketAddr, first: Treatment) -> Self {
        let (listener, front) = loop {
            let listener = TcpListener::bind((host, 0)).await.unwrap();
            if let Ok(front) = UdpSocket::bind(listener.local_addr().unwrap()).await {
                break (listener, Arc::new(front));
            }
        };
        let address = front.local_addr().unwrap();
        let shared = Arc::new(Shared { treatment: first.into(), record: Mutex::default() });
        tokio::spawn(pass_connections(listener, edge, first));
        tokio::spawn(pass_requests(front, edge, shared.clone()));
        Self { address, shared }
    }

    pub fn set(&self, treatment: Treatment) {
        *self.shared.treatment.lock().unwrap() = treatment;
    }

    /// The same once the edge has sent so many bytes of datagrams. A reader cannot time that, since its
    /// client reads ahead.
    pub fn set_after(&self, bytes: usize, treatment: Treatment) {
        self.shared.record().change = Some((bytes, treatment));
    }

    /// The datagrams that the edge has sent since the last call. Before the first, none are kept.
    pub fn take_answers(&self) -> Vec<Vec<u8>> {
        self.shared.record().answers.replace(Vec::new()).unwrap_or_default()
    }

    /// The frames that were asked for as repairs.
    pub fn repaired_frames(&self) -> usize {
        self.shared.record().repaired.len()
    }
}

async fn pass_connections(listener: TcpListener, edge: SocketAddr, treatment: Treatment) {
    while let Ok((mut player, _)) = listener.accept().await {
        tokio::spawn(async move {
            if treatment == Treatment::BlockTcp {
                std::future::pending::<()>().await;
            }
            let mut edge = TcpStream::connect(edge).await?;
            player.set_nodelay(true).and(edge.set_nodelay(true))?;
            tokio::io::copy_bidirectional(&mut player, &mut edge).await
        });
    }
}

async fn pass_requests(front: Arc<UdpSocket>, edge: SocketAddr, shared: Arc<Shared>) {
    let mut flows = HashMap::new();
    let mut buffer = [0; 2000];
    while let Ok((length, player)) = front.recv_from(&mut buffer).await {
        let treatment = *shared.treatment.lock().unwrap();
        let flow = (player, treatment.mapping());
        let back = flows.entry(flow).or_insert_with(|| {
            let host = if treatment == Treatment::Move { "127.0.0.2" } else { "127.0.0.1" };
            let back = std::net::UdpSocket::bind((host, 0)).unwrap();
            back.set_nonblocking(true).unwrap();
            let back = Arc::new(UdpSocket::from_std(back).unwrap());
            tokio::spawn(pass_answers(back.clone(), front.clone(), flow, shared.clone()));
            back
        });
        if treatment.passes(&buffer[..length]) {
            shared.record().note_requests(&buffer[..length]);
            back.send_to(&buffer[..length], edge).await.unwrap();
        }
    }
}

async fn pass_answers(
    back: Arc<UdpSocket>,
    front: Arc<UdpSocket>,
    (player, mapping): (SocketAddr, u8),
    shared: Arc<Shared>,
) {
    let mut buffer = [0; 2000];
    let mut policer = Budget::new(180, 30);
    while let Ok(length) = back.recv(&mut buffer).await {
        let treatment = shared.note_answer(&buffer[..length]);
        if treatment == Treatment::Throttle && !policer.take(Time::now()) {
            continue;
        }
        if treatment.mapping() == mapping && treatment.passes(&buffer[..length]) {
            for datagram in treatment.apply(&buffer[..length]) {
                front.send_to(&datagram, player).await.unwrap();
            }
        }
    }
}

impl Overlay {
    /// Holds another program to the datagrams' promises. `get` has it fetch a name, by the settings in a file.
    pub fn check_paths(&self, get: impl Fn(&str, &str) -> Vec<u8>) {
        // It is too short to be left to TCP.
        let bytes = noise(1, 2_000_000);
        self.publish("/studio/paths", &bytes);
        let edge = ridgeline_client::Config::of(self.config()).unwrap().edges[0].udp;
        let settings = fs::read_to_string(self.config_path()).unwrap();
        assert!(settings.contains(&edge.to_string()), "{settings}");
        let sent = || self.metrics("edge-0").unwrap().sum("udp_sent_bytes") as usize;
        let runtime = tokio::runtime::Runtime::new().unwrap();
        for treatment in [Treatment::Block, Treatment::DropLarge, Treatment::Pass, Treatment::Lose]
        {
            let middlebox = runtime.block_on(Middlebox::start(edge.ip(), edge, treatment));
            let diverted = settings.replace(&edge.to_string(), &middlebox.address.to_string());
            let file = format!("{treatment:?}/ridgeline.toml");
            fs::create_dir(self.path(&file).parent().unwrap()).unwrap();
            fs::write(self.path(&file), diverted).unwrap();
            let before = sent();
            assert!(get(&file, "/studio/paths") == bytes, "{treatment:?}");
            match treatment {
                Treatment::Block | Treatment::DropLarge => assert!(sent() - before < 100_000),
                _ => eventually("most came by UDP", || sent() - before > bytes.len() / 2),
            }
        }
    }
}
