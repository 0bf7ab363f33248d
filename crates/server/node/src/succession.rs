//! How a node's next process takes over from the running one.
//!
//! 1. The successor waits for its [`Turn`], calls at the [`Door`], and names its filter's version.
//! 2. The running process stops writing to the data folder, unlocks it, and sends its listening
//!    sockets. An edge goes on accepting. Any other role has stopped, as its peers go elsewhere.
//! 3. The successor opens the folder, gets its lease, begins to accept and says so.
//! 4. The earlier process finishes its HTTP responses, under a lease of its own, and ends. If the
//!    successor has died or hangs instead, it starts again with the settings that it had.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener};
use std::os::fd::AsFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::FileExt;
use std::os::unix::net::{self, UnixStream};
use std::path::Path;

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use ridgeline_filter::descriptors;
use ridgeline_proof::SecretKey;
use tokio::io::AsyncReadExt;
use tokio::net::UnixListener;
use tokio::time::{sleep, timeout};

use crate::data_dir::open_private;
use crate::limits::{FOLDER_RELEASE_TIME_MAX, SUCCESSOR_GREETING_TIME_MAX, TAKE_OVER_TIME_MAX};
use crate::work::Work;

/// The right to start, which one process of a node has at a time. It is a lock on the data folder's
/// file `door`, which holds the name of the running process's door.
pub struct Turn(File);

impl Turn {
    /// Blocks while another process is starting.
    pub fn wait(data_dir: &Path) -> Result<Self> {
        let file = open_private(data_dir, "door")?;
        file.lock()?;
        Ok(Self(file))
    }

    /// Has the running process give up the data folder. `None` if it cannot be reached.
    pub fn take_over(&self) -> Result<Option<Predecessor>> {
        let mut name = Vec::new();
        (&self.0).read_to_end(&mut name)?;
        let door = net::SocketAddr::from_abstract_name(name);
        let Ok(mut link) = door.and_then(|door| UnixStream::connect_addr(&door)) else {
            return Ok(None);
        };
        link.set_read_timeout(Some(TAKE_OVER_TIME_MAX))?;
        link.write_all(&ridgeline_filter::version().to_be_bytes())?;
        let listeners =
            descriptors::receive(&link).context("the running process did not hand over")?;
        let listeners = listeners.into_iter().map(TcpListener::from).collect();
        Ok(Some(Predecessor { link, listeners }))
    }

    /// Any user may bind any abstract name, so each process draws one that nobody can foresee. It
    /// is written in place, which a full disk allows.
    pub fn open_door(&self) -> io::Result<Door> {
        let name = format!("ridgeline-node/2/{}", SecretKey::generate().public());
        let listener = net::UnixListener::bind_addr(&net::SocketAddr::from_abstract_name(&name)?)?;
        listener.set_nonblocking(true)?;
        self.0.write_all_at(name.as_bytes(), 0)?;
        self.0.set_len(name.len() as u64)?;
        Ok(Door(listener))
    }
}

/// Where the running process of a node is called.
pub struct Door(net::UnixListener);

impl Door {
    /// Waits for a successor, and hangs up on any that calls while there is an `objection`.
    pub async fn wait(self, objection: impl Fn() -> Option<&'static str>) -> io::Result<Successor> {
        let listener = UnixListener::from_std(self.0)?;
        loop {
            match listener.accept().await {
                Ok((link, _)) => match Successor::greet(link).await {
                    Ok(successor) => match objection() {
                        Some(why) => tracing::error!("not handing over: {why}"),
                        None => return Ok(successor),
                    },
                    Err(error) => tracing::debug!("a caller is no successor: {error}"),
                },
                Err(_) => sleep(SUCCESSOR_GREETING_TIME_MAX).await,
            }
        }
    }
}

/// The earlier process, which starts again if this is dropped before [`Predecessor::dismiss`].
pub struct Predecessor {
    link: UnixStream,
    pub listeners: Vec<TcpListener>,
}

impl Predecessor {
    /// Tells it that this process has started.
    pub fn dismiss(mut self) {
        // It may have ended already.
        let _ = self.link.write_all(&[0]);
    }
}

/// Takes the one that listens on `address` out of `listeners`.
pub fn take_listener(listeners: &mut Vec<TcpListener>, address: SocketAddr) -> Option<TcpListener> {
    listeners.extract_if(.., |it| it.local_addr().ok() == Some(address)).next()
}

/// The next process. It opens the data folder once it has been sent the sockets.
pub struct Successor {
    link: tokio::net::UnixStream,
    /// Whether it can share this process's XDP program.
    pub has_same_filter: bool,
}

impl Successor {
    async fn greet(mut link: tokio::net::UnixStream) -> io::Result<Self> {
        descriptors::check_user(&link)?;
        let version = timeout(SUCCESSOR_GREETING_TIME_MAX, link.read_u64()).await??;
        Ok(Self { link, has_same_filter: version == ridgeline_filter::version() })
    }

    /// Waits until it accepts on these, and ends it if it hangs. The error is `TimedOut` if it is still
    /// alive.
    pub async fn hand(mut self, listeners: &[TcpListener]) -> io::Result<()> {
        descriptors::send(&self.link, &Vec::from_iter(listeners.iter().map(AsFd::as_fd)))?;
        // There is none for a process in another namespace. While the link is open, no other has it.
        let process = self.link.peer_cred()?.pid().filter(|&id| id > 0).map(Pid::from_raw);
        let worked = || Work::of(process?);
        // Opening a large store may take any time.
        loop {
            let before = worked();
            if let Ok(answer) = timeout(TAKE_OVER_TIME_MAX, self.link.read_u8()).await {
                return answer.map(drop);
            }
            if worked().zip(before).is_none_or(|(after, before)| !after.has_got_on_since(before)) {
                break;
            }
        }
        if process.is_some_and(|process| kill(process, Signal::SIGKILL).is_ok()) {
            tracing::error!("the new process hangs, and has been killed");
            if timeout(FOLDER_RELEASE_TIME_MAX, self.link.read_to_end(&mut Vec::new()))
                .await
                .is_ok()
            {
                return Err(ErrorKind::ConnectionAborted.into());
            }
        }
        Err(ErrorKind::TimedOut.into())
    }
}
