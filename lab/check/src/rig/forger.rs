//! A dishonest path to an edge, by datagrams or by HTTP. It knows no protocol, and changes the bytes
//! that the edge sends.

use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use fastrand::Rng;
use parking_lot::Mutex;
use ridgeline_wire::datagram::{FRAME_HEADER_BYTES, FRAME_PAYLOAD_BYTES};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::task::JoinSet;

use crate::content::FORGED;

const MESSAGE_BYTES_MAX: usize = 64 << 10;

/// What is done to a message: a datagram, or one read from a connection.
#[derive(Clone, Copy, Debug, strum::EnumIter)]
pub enum Forgery {
    /// Writes [`FORGED`] into one that is long enough to be content.
    AlterContent,
    /// Flips one bit anywhere.
    FlipBit,
    /// Puts the first message of that length behind its header: other content, or a stale record.
    Substitute,
}

/// See the module's description.
pub struct Forger {
    forgery: Forgery,
    pub has_forged: bool,
    first_by_length: HashMap<usize, Vec<u8>>,
    random: Rng,
}

impl Forger {
    pub fn new(forgery: Forgery, random: Rng) -> Arc<Mutex<Self>> {
        let first_by_length = HashMap::new();
        Arc::new(Mutex::new(Self { forgery, has_forged: false, first_by_length, random }))
    }

    /// Most messages pass, so that a player gets far enough to be misled.
    fn forge(&mut self, message: &mut [u8]) {
        let length = message.len();
        if length <= FRAME_HEADER_BYTES || self.random.u8(..4) != 0 {
            return;
        }
        match self.forgery {
            Forgery::AlterContent if length < FRAME_PAYLOAD_BYTES => return,
            Forgery::AlterContent => message[length / 2..][..FORGED.len()].copy_from_slice(FORGED),
            Forgery::FlipBit => message[self.random.usize(..length)] ^= 1 << self.random.u8(..8),
            Forgery::Substitute => {
                let first = self.first_by_length.entry(length).or_insert_with(|| message.to_vec());
                message[FRAME_HEADER_BYTES..].copy_from_slice(&first[FRAME_HEADER_BYTES..]);
            }
        }
        self.has_forged = true;
    }
}

/// Carries datagrams between `front` and `edge`, until dropped.
pub async fn carry_datagrams(
    forger: Arc<Mutex<Forger>>,
    front: UdpSocket,
    edge: SocketAddr,
) -> io::Result<()> {
    let back = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).await?;
    let (mut asked, mut answered) = (vec![0; MESSAGE_BYTES_MAX], vec![0; MESSAGE_BYTES_MAX]);
    let mut player = front.peek_sender().await?;
    loop {
        tokio::select! {
            received = front.recv_from(&mut asked) => {
                let length;
                (length, player) = received?;
                back.send_to(&asked[..length], edge).await?;
            }
            received = back.recv_from(&mut answered) => {
                let message = &mut answered[..received?.0];
                forger.lock().forge(message);
                front.send_to(message, player).await?;
            }
        }
    }
}

/// Carries connections between `front` and `edge`, until dropped.
pub async fn carry_connections(
    forger: Arc<Mutex<Forger>>,
    front: TcpListener,
    edge: SocketAddr,
) -> io::Result<()> {
    let mut connections = JoinSet::new();
    loop {
        connections.spawn(carry(forger.clone(), front.accept().await?.0, edge));
    }
}

async fn carry(
    forger: Arc<Mutex<Forger>>,
    mut player: TcpStream,
    edge: SocketAddr,
) -> io::Result<()> {
    let mut edge = TcpStream::connect(edge).await?;
    let ((mut asked, mut answer), (mut answered, mut ask)) = (player.split(), edge.split());
    let forge_answers = async {
        let mut buffer = vec![0; MESSAGE_BYTES_MAX];
        while let length @ 1.. = answered.read(&mut buffer).await? {
            forger.lock().forge(&mut buffer[..length]);
            answer.write_all(&buffer[..length]).await?;
        }
        answer.shutdown().await
    };
    tokio::try_join!(tokio::io::copy(&mut asked, &mut ask), forge_answers).map(drop)
}
