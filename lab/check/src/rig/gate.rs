//! Cuts links without root: connections run through a proxy at the advertised address.
//!
//! Each node dials from a loopback address of its own, so a gate knows both ends of a link. A cut
//! holds bytes back and closes nothing, as a real partition does, and delivers them late.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;

/// More than any part of a TLS handshake.
pub const NARROW_BYTES: usize = 3000;

/// What a cut holds back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cut {
    /// Every byte, to and from any port.
    All,
    /// Connections to control ports. Content and publishers' requests still pass.
    Control,
    /// Writes of over 3,000 bytes and what follows them, as on a path that drops large packets.
    Large,
    /// Only the connections that one end opens to the other's control port, as behind a firewall.
    ControlCalls,
    /// The same for its other ports.
    OtherCalls,
}

/// From where to where. Each is listed once for every fault that causes it.
pub type Cuts = Vec<(IpAddr, IpAddr, Cut)>;

/// One advertised port.
#[derive(Clone)]
pub struct Gate {
    pub behind: SocketAddr,
    pub is_control: bool,
    pub cuts: watch::Receiver<Cuts>,
}

impl Gate {
    pub async fn serve(self, listener: TcpListener) {
        while let Ok((caller, from)) = listener.accept().await {
            tokio::spawn(self.clone().carry(caller, from.ip()));
        }
    }

    async fn carry(self, mut caller: TcpStream, from: IpAddr) -> io::Result<()> {
        let mut up = Lane { ends: (from, self.behind.ip()), gate: self.clone() };
        let down = Lane { ends: (self.behind.ip(), from), gate: self.clone() };
        up.clear(0).await?;
        // The callee admits members by address, so it must see the caller's.
        let socket = TcpSocket::new_v4()?;
        // The kernel picks 127.0.0.1 itself, and a bind would need a port that no other socket has.
        if from != Ipv4Addr::LOCALHOST {
            socket.bind((from, 0).into())?;
        }
        let mut callee = socket.connect(self.behind).await?;
        caller.set_nodelay(true)?;
        callee.set_nodelay(true)?;
        let ((asked, answer), (answered, ask)) = (caller.split(), callee.split());
        tokio::try_join!(up.pump(asked, ask), down.pump(answered, answer)).map(drop)
    }
}

/// One direction of one connection.
struct Lane {
    ends: (IpAddr, IpAddr),
    gate: Gate,
}

impl Lane {
    /// Waits until a write of this size may pass.
    async fn clear(&mut self, bytes: usize) -> io::Result<()> {
        let (is_control, is_call) = (self.gate.is_control, self.ends.1 == self.gate.behind.ip());
        let holds = |&(from, to, cut): &_| {
            (from, to) == self.ends
                && match cut {
                    Cut::All => true,
                    Cut::Control => is_control,
                    Cut::Large => bytes > NARROW_BYTES,
                    Cut::ControlCalls => is_call && is_control,
                    Cut::OtherCalls => is_call && !is_control,
                }
        };
        let open = self.gate.cuts.wait_for(|cuts| !cuts.iter().any(holds)).await;
        open.map(drop).map_err(io::Error::other)
    }

    async fn pump(mut self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>) -> io::Result<()> {
        let mut buffer = vec![0; 64 << 10];
        loop {
            let read = from.read(&mut buffer).await;
            self.clear(*read.as_ref().unwrap_or(&0)).await?;
            match read? {
                0 => return to.shutdown().await,
                count => to.write_all(&buffer[..count]).await?,
            }
        }
    }
}
