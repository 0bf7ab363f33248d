//! How a node's next process takes over from the running one.
//!
//! 1. The successor calls at an abstract Unix socket, and names the version of its filter.
//! 2. An edge stops writing to its data folder, unlocks it, and sends its listening sockets. It goes
//!    on accepting. Any other role simply stops, since its peers go elsewhere at once.
//! 3. The successor opens the folder, gets its lease, begins to accept and hangs up.
//! 4. The edge finishes its HTTP responses, under a lease of its own, and ends.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener};
use std::os::fd::AsFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixStream};

use anyhow::{Context, Result};
use ridgeline_filter::descriptors;
use ridgeline_proof::{Hash, Label, PublicKey};
use tokio::net::UnixListener;

use crate::limits::{SUCCESSOR_GREETING_TIME_MAX, TAKE_OVER_TIME_MAX};

/// Where the running process of one node is called.
pub struct Door(net::SocketAddr);

impl Door {
    pub fn of(anchor: &PublicKey, id: &Label) -> io::Result<Self> {
        let node = Hash::of(format!("{id} {anchor}").as_bytes());
        net::SocketAddr::from_abstract_name(format!("ridgeline-node/1/{node}")).map(Self)
    }

    /// Has the running process give up the data folder. `None` if there is no such process.
    pub fn take_over(&self) -> Result<Option<Predecessor>> {
        let mut link = match UnixStream::connect_addr(&self.0) {
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => return Ok(None),
            link => link?,
        };
        link.set_read_timeout(Some(TAKE_OVER_TIME_MAX))?;
        link.write_all(&ridgeline_filter::version().to_be_bytes())?;
        let listeners =
            descriptors::receive(&link).context("the running process did not hand over")?;
        let listeners = listeners.into_iter().map(TcpListener::from).collect();
        Ok(Some(Predecessor { _link: link, listeners }))
    }

    /// Waits for a successor. A node whose door is taken runs on without one.
    pub async fn wait(&self) -> Successor {
        let listen = || {
            let listener = net::UnixListener::bind_addr(&self.0)?;
            listener.set_nonblocking(true)?;
            UnixListener::from_std(listener)
        };
        let listener = match listen() {
            Ok(listener) => listener,
            Err(error) => {
                tracing::warn!("no later process can take over from this one: {error}");
                return std::future::pending().await;
            }
        };
        loop {
            let greeted =
                listener.accept().await.and_then(|(link, _)| Successor::greet(link.into_std()?));
            match greeted {
                Ok(successor) => return successor,
                Err(_) => tokio::time::sleep(SUCCESSOR_GREETING_TIME_MAX).await,
            }
        }
    }
}

/// The earlier process, which accepts connections until this is dropped.
pub struct Predecessor {
    _link: UnixStream,
    pub listeners: Vec<TcpListener>,
}

impl Predecessor {
    pub fn take_listener(&mut self, address: SocketAddr) -> Option<TcpListener> {
        self.listeners.extract_if(.., |it| it.local_addr().ok() == Some(address)).next()
    }
}

/// The next process. It opens the data folder once it has been sent the sockets, or this is dropped.
pub struct Successor {
    link: UnixStream,
    /// Whether it can share this process's XDP program.
    pub has_same_filter: bool,
}

impl Successor {
    fn greet(mut link: UnixStream) -> io::Result<Self> {
        descriptors::check_user(&link)?;
        link.set_nonblocking(false)?;
        link.set_read_timeout(Some(SUCCESSOR_GREETING_TIME_MAX))?;
        let mut version = [0; 8];
        link.read_exact(&mut version)?;
        Ok(Self {
            link,
            has_same_filter: u64::from_be_bytes(version) == ridgeline_filter::version(),
        })
    }

    /// Blocks until it accepts on these, has died, or has had time enough.
    pub fn hand(mut self, listeners: Vec<TcpListener>) -> io::Result<()> {
        descriptors::send(&self.link, &Vec::from_iter(listeners.iter().map(AsFd::as_fd)))?;
        drop(listeners);
        self.link.set_read_timeout(Some(TAKE_OVER_TIME_MAX))?;
        self.link.read(&mut [0]).map(drop)
    }
}
