//! Lean players, who cost a quarter of a whole client because no content crosses their lines.
//!
//! Each runs the client's own session in the thread of its line (`crowd`). That thread compares every frame
//! of content as it leaves the wire (`expected`), and lets only the header travel on. The player's task in
//! the load hands it downloads through a door, and hears of their first byte and their end.

mod crowd;
mod expected;
mod tray;
mod uplink;

use std::net::Ipv4Addr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, ensure};
use ridgeline_proof::{KeyId, NameId};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

pub(super) use self::crowd::Crowd;
use self::expected::Expected;
use self::tray::{Slot, Tray};
use self::uplink::Uplink;
use super::{LastMile, SERVER, player_ipv4};
use crate::library::Library;
use crate::limits::WHOLE_CLIENT_EVERY;
use crate::load::{Check, Count, Player, Players};

/// The edge that lean players use, which is the rig's server.
#[derive(Clone, Copy, Debug)]
pub struct Edge {
    /// Its data port.
    pub port: u16,
    /// The key that has signed the library.
    pub key: KeyId,
}

/// The way to each thread of the lines.
#[derive(Debug)]
pub struct Doors {
    threads: Vec<Slot<Order>>,
    library: Arc<Library>,
}

/// The inside of one of them.
pub(super) struct Door {
    orders: Tray<Order>,
    key: KeyId,
    expected: Arc<Expected>,
    uplink: Uplink,
}

#[derive(Debug)]
enum Order {
    Start(Ipv4Addr, Download),
    Leave(Ipv4Addr),
}

#[derive(Debug)]
struct Download {
    name: NameId,
    bytes: Range<u64>,
    counted: Arc<Count>,
    news: UnboundedSender<News>,
}

#[derive(Debug)]
enum News {
    Begun(Instant),
    Finished,
    Failed(&'static str),
}

/// A player of a lean crowd.
#[derive(Debug)]
pub enum Mixed<P> {
    /// It is what every player is in other crowds.
    Whole(P),
    /// It is in the thread of its line.
    Lean(Remote),
}

/// A lean player's handle. Dropping it makes the player leave.
#[derive(Debug)]
pub struct Remote {
    address: Ipv4Addr,
    thread: Slot<Order>,
    library: Arc<Library>,
}

impl Doors {
    /// This thread must be in the rig's world.
    pub(super) fn new(
        edge: Edge,
        library: &Arc<Library>,
        threads: usize,
    ) -> Result<(Self, Vec<Door>)> {
        let expected = Arc::new(Expected::new(library.clone())?);
        let mut doors = Self { threads: Vec::new(), library: library.clone() };
        let mut insides = Vec::new();
        for _ in 0..threads {
            let orders = Tray::new();
            let uplink = Uplink::open(edge.port)?;
            doors.threads.push(orders.slot());
            insides.push(Door { orders, key: edge.key, expected: expected.clone(), uplink });
        }
        Ok((doors, insides))
    }

    /// Whether the player with this number is a whole client.
    pub fn is_whole(number: usize) -> bool {
        number % WHOLE_CLIENT_EVERY == WHOLE_CLIENT_EVERY / 2
    }

    /// A crowd that has only a few of these players, and lean ones in place of the rest.
    pub fn mix<P: Player>(self, whole: &Players<P>) -> Players<Mixed<P>> {
        let whole = whole.clone();
        Arc::new(move |number| {
            if Self::is_whole(number) {
                return whole(number).map(Mixed::Whole);
            }
            Ok(Mixed::Lean(Remote {
                address: player_ipv4(SERVER.into(), number),
                thread: self.threads[LastMile::core_of(number, self.threads.len())].clone(),
                library: self.library.clone(),
            }))
        })
    }
}

impl<P: Player> Player for Mixed<P> {
    async fn download(&mut self, check: &mut Check<'_>) -> Result<()> {
        match self {
            Self::Whole(player) => player.download(check).await,
            Self::Lean(player) => player.download(check).await,
        }
    }
}

impl Remote {
    async fn download(&mut self, check: &mut Check<'_>) -> Result<()> {
        let (file, counted) = check.delegate();
        let bytes = check.offset()..self.library.length(file);
        let (news, mut heard) = unbounded_channel();
        let download = Download { name: check.name().id(), bytes, counted, news };
        ensure!(self.thread.put(Order::Start(self.address, download)), "the lines are gone");
        loop {
            match heard.recv().await.context("the lines are gone")? {
                News::Begun(at) => check.note_begun(at),
                News::Finished => break,
                News::Failed(cause) => return Err(anyhow!(cause)),
            }
        }
        check.note_complete();
        Ok(())
    }
}

impl Drop for Remote {
    fn drop(&mut self) {
        // If the lines are gone, so is the player.
        self.thread.put(Order::Leave(self.address));
    }
}
