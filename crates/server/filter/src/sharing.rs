//! How the nodes on one interface share its one XDP program.
//!
//! The first attaches it. Each node then listens on an abstract Unix socket that is named after its
//! slot, and hands the descriptors to any later node of the same user. The kernel frees the name when
//! a node dies, and detaches the program when the last descriptor is closed, so nothing is left behind.
//!
//! Any user may bind such a name. So a slot belongs to whoever has a socket in the programs' own map,
//! and a node that finds no slot's name free draws a random one, which the others find in `/proc`.

use std::collections::BTreeSet;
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

const DESCRIPTORS: usize = 8;

/// How a random ending of a socket's name begins. Any other is a slot's number.
const DRAWN: &str = "drawn-";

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
        let endings = (0..SLOTS).map(|slot| slot.to_string()).chain(drawn_endings(interface));
        let mut offers = endings.filter_map(|ending| Self::ask(interface, &ending).ok()?);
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

    fn ask(interface: &Interface, ending: &str) -> io::Result<Option<Self>> {
        // It waits only once it is connected, when it can tell a stranger from a node.
        let socket = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)?;
        socket.connect(&name(interface, ending)?)?;
        socket.set_nonblocking(false)?;
        socket.set_read_timeout(Some(SHARING_PATIENCE))?;
        let descriptors = <[_; DESCRIPTORS]>::try_from(descriptors::receive(&socket)?).ok();
        Ok(descriptors.map(|[judge, admit, tables, nodes, split, sequels, links @ ..]| Self {
            programs: Programs { judge, admit, tables, nodes, split, sequels },
            links: links.into(),
        }))
    }

    fn hand_to(&self, node: &Socket) -> io::Result<()> {
        let (Programs { judge, admit, tables, nodes, split, sequels }, links) =
            (&self.programs, self.links.lock());
        descriptors::send(
            node,
            &[judge, admit, tables, nodes, split, sequels, &links[0], &links[1]].map(AsFd::as_fd),
        )
    }
}

/// The right to one slot of an interface's tables.
#[derive(Debug)]
pub(crate) struct Membership {
    pub slot: u32,
    attached: Arc<Attached>,
    _sign_of_life: Socket,
    listener: Arc<Socket>,
    host: Option<JoinHandle<()>>,
}

impl Membership {
    /// Takes a free slot, and hands `attached` to later nodes. The programs act for that slot until
    /// this is dropped, or `sign_of_life` is closed by the node's death.
    pub fn take(
        interface: &Interface,
        attached: Arc<Attached>,
        sign_of_life: Socket,
    ) -> Result<Self> {
        let claim = |slot| bpf::insert_socket(&attached.programs.nodes, slot, &sign_of_life);
        // A later node finds a slot's name without searching `/proc`.
        let named = (0..SLOTS as u32).find_map(|slot| {
            let listener = listen(interface, &slot.to_string()).ok()?;
            claim(slot).ok().map(|()| (slot, listener))
        });
        let (slot, listener) = match named {
            Some(named) => named,
            None => {
                let listener = listen(interface, &format!("{DRAWN}{:x}", getrandom::u64()?))?;
                let is_settled = |(_, outcome): &(u32, io::Result<()>)| {
                    !outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::AlreadyExists)
                };
                let mut tries = (0..SLOTS as u32).rev().map(|slot| (slot, claim(slot)));
                let (slot, outcome) = tries
                    .find(is_settled)
                    .with_context(|| format!("all {SLOTS} slots are taken"))?;
                outcome.map(|()| (slot, listener))?
            }
        };
        let (door, shared) = (Arc::new(listener), attached.clone());
        let mut membership = Self {
            slot,
            attached,
            _sign_of_life: sign_of_life,
            listener: door.clone(),
            host: None,
        };
        let host = thread::Builder::new().name("filter-sharing".into()).spawn(move || {
            let _ = give_up_privileges();
            loop {
                match door.accept() {
                    Ok((node, _)) => drop(shared.hand_to(&node)),
                    // The listener has been shut down.
                    Err(error) if error.kind() == ErrorKind::InvalidInput => return,
                    Err(_) => thread::sleep(SHARING_PAUSE),
                }
            }
        })?;
        membership.host = Some(host);
        Ok(membership)
    }
}

impl Drop for Membership {
    fn drop(&mut self) {
        // The node may keep another descriptor of its sign of life.
        let _ = bpf::remove_socket(&self.attached.programs.nodes, self.slot);
        let _ = self.listener.shutdown(std::net::Shutdown::Both);
        let _ = self.host.take().map(JoinHandle::join);
    }
}

fn listen(interface: &Interface, ending: &str) -> io::Result<Socket> {
    let listener = Socket::new(Domain::UNIX, Type::STREAM, None)?;
    listener.bind(&name(interface, ending)?)?;
    listener.listen(SLOTS as i32)?;
    Ok(listener)
}

/// The random endings that are bound now, by nodes or by anyone else.
fn drawn_endings(interface: &Interface) -> BTreeSet<String> {
    let sockets = std::fs::read("/proc/thread-self/net/unix").unwrap_or_default();
    let (sockets, start) = (String::from_utf8_lossy(&sockets), format!("@{}", prefix(interface)));
    let endings = sockets.split_whitespace().filter_map(|word| word.strip_prefix(&start));
    endings.filter(|ending| ending.starts_with(DRAWN)).map(String::from).collect()
}

fn name(interface: &Interface, ending: &str) -> io::Result<SockAddr> {
    SockAddr::unix(format!("\0{}{ending}", prefix(interface)))
}

/// Abstract names belong to the network namespace, as an interface's name does.
fn prefix(interface: &Interface) -> String {
    format!("ridgeline-filter/{:016x}/{}/", programs::version(), interface.name)
}
