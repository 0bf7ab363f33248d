//! How the nodes on one interface share its one XDP program.
//!
//! The first attaches it. Each node then listens on an abstract Unix socket that is named after its
//! slot, and hands the descriptors to any later node of the same user. The kernel frees the name when
//! a node dies, and detaches the program when the last descriptor is closed, so nothing is left behind.

use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Instant;

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use socket2::{Domain, SockAddr, Socket, Type};

use crate::bpf::{self, Hook};
use crate::descriptors;
use crate::limits::{SHARING_PATIENCE, SHARING_PAUSE};
use crate::placement::Interface;
use crate::programs::{self, Programs, give_up_privileges};
use crate::rules::limits::SLOTS;

const DESCRIPTORS: usize = 6;

/// The programs on one interface. They stay there as long as any process has this.
#[derive(Debug)]
pub(crate) struct Attached {
    pub programs: Programs,
    /// In the driver, and at ingress.
    links: Mutex<[OwnedFd; 2]>,
}

impl Attached {
    /// Joins the nodes that are on the interface, or else is the first.
    pub fn join_or_attach(interface: &Interface) -> Result<Self> {
        match Self::join(interface) {
            Some(joined) => Ok(joined),
            None => Self::attach(Programs::load(0)?, interface),
        }
    }

    /// Gives another node's programs if that node attached first. It needs no capability.
    fn attach(programs: Programs, interface: &Interface) -> Result<Self> {
        // Attaching can take long. This one goes first, so that whoever gets the driver's hook is
        // ready to share right after.
        let ingress = bpf::attach(&programs.admit, interface.index, Hook::Ingress);
        let links = ingress.and_then(|ingress| {
            Ok([bpf::attach(&programs.judge, interface.index, Hook::Driver)?, ingress])
        });
        let error = match links {
            Ok(links) => return Ok(Self { programs, links: links.into() }),
            Err(error) => error,
        };
        if !matches!(error.kind(), ErrorKind::ResourceBusy | ErrorKind::AlreadyExists) {
            return Err(error).context("its driver does not take the XDP program");
        }
        // It may be that of a node which started at the same moment.
        let refused = Instant::now();
        while refused.elapsed() < SHARING_PATIENCE {
            thread::sleep(SHARING_PAUSE);
            if let Some(joined) = Self::join(interface) {
                return Ok(joined);
            }
        }
        Err(anyhow!("it has another XDP program"))
    }

    /// Gets the descriptors from another node. It needs no capability.
    pub fn join(interface: &Interface) -> Option<Self> {
        let mut offers = (0..SLOTS as u32).filter_map(|slot| Self::ask(interface, slot).ok()?);
        offers.find(|offer| offer.is_on(interface))
    }

    /// False once the interface has been deleted, even if another has its name and index.
    pub fn is_on(&self, interface: &Interface) -> bool {
        bpf::interface_of(&self.links.lock()[0]) == Some(interface.index)
    }

    /// Attaches the same programs to an interface that has taken the place of theirs.
    pub fn move_to(&self, interface: &Interface) -> Result<()> {
        let moved = Self::attach(self.programs.try_clone()?, interface)?;
        let is_same = bpf::map_id(&moved.programs.tables) == bpf::map_id(&self.programs.tables);
        ensure!(is_same, "it has been made anew; restart the node to filter there");
        *self.links.lock() = moved.links.into_inner();
        Ok(())
    }

    fn ask(interface: &Interface, slot: u32) -> io::Result<Option<Self>> {
        let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
        socket.set_read_timeout(Some(SHARING_PATIENCE))?;
        socket.set_write_timeout(Some(SHARING_PATIENCE))?;
        socket.connect(&name(interface, slot)?)?;
        let descriptors = <[_; DESCRIPTORS]>::try_from(descriptors::receive(&socket)?).ok();
        Ok(descriptors.map(|[judge, admit, tables, nodes, links @ ..]| Self {
            programs: Programs { judge, admit, tables, nodes },
            links: links.into(),
        }))
    }

    fn hand_to(&self, node: &Socket) -> io::Result<()> {
        let (Programs { judge, admit, tables, nodes }, links) = (&self.programs, self.links.lock());
        descriptors::send(
            node,
            &[judge, admit, tables, nodes, &links[0], &links[1]].map(AsFd::as_fd),
        )
    }
}

/// The right to one slot of an interface's tables.
#[derive(Debug)]
pub(crate) struct Membership {
    pub slot: u32,
    listener: Arc<Socket>,
    host: Option<JoinHandle<()>>,
}

impl Membership {
    /// Takes the first free slot, and hands `attached` to later nodes.
    pub fn take(interface: &Interface, attached: Arc<Attached>) -> Result<Self> {
        let listener = Arc::new(Socket::new(Domain::UNIX, Type::STREAM, None)?);
        let is_free =
            |&slot: &u32| name(interface, slot).and_then(|name| listener.bind(&name)).is_ok();
        let slot = (0..SLOTS as u32)
            .find(is_free)
            .with_context(|| format!("all {SLOTS} slots are taken"))?;
        listener.listen(SLOTS as i32)?;
        let door = listener.clone();
        let host = thread::Builder::new().name("filter-sharing".into()).spawn(move || {
            let _ = give_up_privileges();
            loop {
                match door.accept() {
                    Ok((node, _)) => drop(attached.hand_to(&node)),
                    // The listener has been shut down.
                    Err(error) if error.kind() == ErrorKind::InvalidInput => return,
                    Err(_) => thread::sleep(SHARING_PAUSE),
                }
            }
        })?;
        Ok(Self { slot, listener, host: Some(host) })
    }
}

impl Drop for Membership {
    fn drop(&mut self) {
        let _ = self.listener.shutdown(std::net::Shutdown::Both);
        let _ = self.host.take().map(JoinHandle::join);
    }
}

/// Abstract names belong to the network namespace, as an interface's name does.
fn name(interface: &Interface, slot: u32) -> io::Result<SockAddr> {
    let (version, interface) = (programs::version(), &interface.name);
    SockAddr::unix(format!("\0ridgeline-filter/{version:016x}/{interface}/{slot}"))
}
