//! Bots with real addresses and real connections. One that is evicted connects again.

use std::net::{IpAddr, Ipv4Addr, SocketAddrV4};
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result, ensure};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use ridgeline_config::{ClusterFile, ClusterNode, Config};
use ridgeline_node::NodeFile;
use ridgeline_proof::Role;
use ridgeline_proof::limits::{RUN_BYTES, RUN_SEGMENTS};
use ridgeline_wire::frame;

use super::bot::Line;
use super::packets::Forge;
use super::scout::Intel;
use super::{Kind, Plan, Progress, Sources, Stream, connections};
use crate::limits::{
    ADDRESSES_PER_NETWORK, BOTS_JOIN_OVER, MIMICS_PER_ADDRESS, PACKETS_PER_BOT, RECRUITING_TIME_MAX,
};
use crate::rig;

/// Packets that one bot sends in a row.
const BURST: u64 = 8;

/// The runs that a mimic asks for ahead, as a player does when it starts.
const MIMIC_ASKS: usize = ridgeline_client::limits::READ_AHEAD_FIRST / RUN_BYTES;

/// The segments in each ask of a turncoat that has yet to turn.
const POLITE_SEGMENTS: u32 = 16;

/// How many of those it reads on its first connection, and on each later one.
const POLITE_ASKS: [usize; 2] = [1, 5];

/// One bot in this many sends fakes and replays too. Those end its connection, so the rest avoid them.
const FORGERS_ONE_IN: usize = 4;

/// The least time between one bot's connections.
const RECONNECT_AFTER: Duration = Duration::from_millis(100);

/// The asks that a bot of tiny ranges keeps open.
const TINY_ASKS: usize = 32;

impl Kind {
    /// For bots that read what they ask for and then ask for more, how many asks they keep open.
    fn asks_kept_open(self) -> Option<usize> {
        match self {
            Self::Mimics | Self::SpreadMimics | Self::OnePrefix | Self::Refetch => Some(MIMIC_ASKS),
            Self::Drops | Self::SmallFiles => Some(1),
            Self::TinyRanges => Some(TINY_ASKS),
            _ => None,
        }
    }

    /// Which of the attackers' addresses a bot has.
    fn address_of(self, bot: usize) -> usize {
        match self {
            Self::Mimics => bot / MIMICS_PER_ADDRESS,
            Self::SpreadMimics => bot / MIMICS_PER_ADDRESS * 256 + bot % ADDRESSES_PER_NETWORK,
            Self::OnePrefix => bot % 256,
            Self::Refetch => 0,
            _ => bot,
        }
    }
}

/// The bots that one thread drives.
#[derive(Debug)]
pub(super) struct Squad {
    kind: Kind,
    /// Packets a second.
    rate: f64,
    target: SocketAddrV4,
    hello: Vec<u8>,
    bots: Vec<Bot>,
    /// The connections of bots that read.
    readable: Epoll,
    scratch: Vec<u8>,
}

#[derive(Debug)]
struct Bot {
    address: IpAddr,
    line: Option<Line>,
    connected: Option<Instant>,
    /// The asks that a turncoat has yet to make before it turns.
    polite_asks: usize,
}

impl Bot {
    fn is_earning(&self) -> bool {
        self.polite_asks > 0
    }
}

/// Shares the bots of one stream among the plan's threads. They connect, and turncoats earn their
/// good name.
pub(super) fn recruit(
    Stream { kind, rate }: Stream,
    plan: &Plan,
    intel: &Intel,
    (cluster, node): (&ClusterFile, &ClusterNode),
    (sources, target): (Sources, SocketAddrV4),
) -> Result<Vec<Squad>> {
    let mut hello = Vec::new();
    let count = if kind == Kind::DishonestChild {
        frame::encode_hello(&child_credential(&plan.config, cluster, node)?, &mut hello);
        1
    } else {
        ensure!(node.role == Role::Edge, "only an edge serves players");
        frame::encode_hello(&[], &mut hello);
        // Floods of connections may hold half of the descriptors, and all kinds of bot share the rest.
        let kinds = plan.streams.iter().filter(|it| it.kind.has_bots() || it.kind.is_tcp()).count();
        let is_alone =
            sources == Sources::FirstPlayer || matches!(kind, Kind::Drops | Kind::TinyRanges);
        let most = if is_alone { 1 } else { connections::held_max().div_ceil(kinds) };
        ((rate / PACKETS_PER_BOT) as usize).clamp(1, most)
    };
    let address = |number: usize| match kind {
        Kind::DishonestChild if rig::is_entered() => rig::WORLD.into(),
        Kind::DishonestChild => Ipv4Addr::LOCALHOST.into(),
        _ => sources.address(target, kind.address_of(number) as u16),
    };
    let kinds = plan.streams.iter().filter(|stream| stream.kind.has_bots()).count();
    let threads = plan.threads.div_ceil(kinds).min(count);
    let squads = (0..threads).map(|first| {
        let bot =
            |number| Bot { address: address(number), line: None, connected: None, polite_asks: 0 };
        let mut squad = Squad {
            kind,
            rate: rate as f64 / threads as f64,
            target,
            hello: hello.clone(),
            bots: (first..count).step_by(threads).map(bot).collect(),
            readable: Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?,
            scratch: vec![0; RUN_BYTES],
        };
        squad.prepare(&mut Forge::new(intel))?;
        Ok(squad)
    });
    squads.collect()
}

/// What the cluster's last child of `parent` would say in its hello.
fn child_credential(config: &Path, cluster: &ClusterFile, parent: &ClusterNode) -> Result<Vec<u8>> {
    ensure!(matches!(parent.role, Role::Core | Role::Origin), "it has no child relays");
    let role = if parent.role == Role::Core { Role::Edge } else { Role::Core };
    let child = cluster.nodes.iter().rfind(|node| node.role == role);
    let file = child.and_then(|child| child.command.last()).context("it has no child")?;
    let members = Config::load(config)?.members()?;
    let member =
        members.iter().find(|member| member.id == parent.id).context("it is not a member")?;
    Ok(ridgeline_relay::credential(&NodeFile::load(Path::new(file))?.identity()?, member).into())
}

impl Squad {
    pub fn run(mut self, plan: &Plan, intel: &Intel, progress: &Progress) -> Result<()> {
        let (mut forge, started, mut tried) = (Forge::new(intel), Instant::now(), 0);
        while progress.goes_on(plan, started) {
            let (mut sent, is_idle) = self.read(&mut forge)?;
            if (tried as f64) < started.elapsed().as_secs_f64() * self.rate {
                let number = forge.rng.usize(self.joined(started));
                sent += self.act(number, &mut forge)?;
                tried += BURST;
            } else if is_idle {
                thread::sleep(Duration::from_micros(100));
            }
            progress.sent.fetch_add(sent, Ordering::Relaxed);
            progress.junk_asks.fetch_add(std::mem::take(&mut forge.junk_asks), Ordering::Relaxed);
        }
        Ok(())
    }

    fn prepare(&mut self, forge: &mut Forge<'_>) -> Result<()> {
        let started = Instant::now();
        for number in 0..self.bots.len() {
            self.connect(number)?;
            while self.bots[number].is_earning() {
                ensure!(started.elapsed() < RECRUITING_TIME_MAX, "the bots get no data");
                self.act(number, forge)?;
                self.read(forge)?;
            }
        }
        Ok(())
    }

    /// Half of the bots start at once. The rest join one by one, so that connections which the
    /// target has no reason to doubt keep turning on it. Those that read all start at once.
    fn joined(&self, started: Instant) -> Range<usize> {
        let share = match self.kind.asks_kept_open() {
            Some(_) => 1.0,
            None => 0.5 + 0.5 * started.elapsed().div_duration_f64(BOTS_JOIN_OVER).min(1.0),
        };
        0..(self.bots.len() as f64 * share).ceil() as usize
    }

    fn connect(&mut self, number: usize) -> io::Result<()> {
        let bot = &mut self.bots[number];
        let must_rest = bot.connected.is_some_and(|at| at.elapsed() < RECONNECT_AFTER);
        if bot.line.is_some() || (must_rest && self.kind != Kind::Drops) {
            return Ok(());
        }
        let mut line = Line::new(connections::open(bot.address, self.target)?, &self.hello);
        line.socket.set_tcp_nodelay(true)?;
        if !matches!(self.kind, Kind::Unread | Kind::Sweep) {
            self.readable.add(&line.socket, EpollEvent::new(EpollFlags::EPOLLIN, number as u64))?;
        }
        let is_back = bot.connected.replace(Instant::now()).is_some();
        if self.kind == Kind::Turncoats {
            bot.polite_asks = POLITE_ASKS[usize::from(is_back)];
        }
        bot.line = line.flush().is_ok().then_some(line);
        Ok(())
    }

    /// Gives one bot a turn, and says how many packets it sent.
    fn act(&mut self, number: usize, forge: &mut Forge<'_>) -> io::Result<u64> {
        self.connect(number)?;
        let (kind, bot, mut packet) = (self.kind, &mut self.bots[number], Vec::new());
        let is_polite = kind.asks_kept_open().is_some() || bot.is_earning();
        let forges = number.is_multiple_of(FORGERS_ONE_IN);
        let Some(line) = &mut bot.line else { return Ok(0) };
        let mut has_forged = false;
        for sent in 0..BURST {
            packet.clear();
            let junk_before = forge.junk_asks;
            match (kind, forge.rng.u8(..4)) {
                _ if is_polite && line.open_asks >= kind.asks_kept_open().unwrap_or(1) => {
                    return Ok(sent);
                }
                _ if is_polite => {
                    let ask = match kind {
                        Kind::Turncoats => forge.start_of_cold_run(POLITE_SEGMENTS),
                        Kind::TinyRanges => forge.start_of_cold_run(1),
                        Kind::Refetch => forge.hot_run(),
                        Kind::Drops => forge.start_of_next_name(RUN_SEGMENTS),
                        Kind::SmallFiles => forge.start_of_next_name(1),
                        _ => forge.cold_run(),
                    };
                    forge.ask(&mut packet, ask);
                }
                (Kind::Nonces, _) => forge.asks(&mut packet, Forge::nonce),
                (Kind::Sweep, _) => forge.asks(&mut packet, Forge::cold_run),
                (Kind::Unread, _) | (Kind::DishonestChild, 0) => {
                    forge.asks(&mut packet, Forge::hot_run)
                }
                (Kind::Bots | Kind::Turncoats, which @ (0 | 1)) if forges => {
                    [Forge::replay, Forge::fake_root][usize::from(which)](forge, &mut packet);
                    has_forged = true;
                }
                _ => forge.asks(&mut packet, Forge::false_name),
            }
            let written = line.write(&packet);
            // A forgery ends the connection, so nothing after it is read.
            if has_forged || !matches!(written, Ok(true)) {
                forge.junk_asks = junk_before;
            }
            match written {
                Ok(true) => line.open_asks += usize::from(is_polite),
                Ok(false) => return Ok(sent),
                Err(_) => {
                    bot.line = None;
                    return Ok(sent);
                }
            }
        }
        Ok(BURST)
    }

    /// Reads what has come. Says how many asks were made in place of those that were answered,
    /// and whether nothing had come.
    fn read(&mut self, forge: &mut Forge<'_>) -> io::Result<(u64, bool)> {
        let (mut events, mut sent) = ([EpollEvent::empty(); 64], 0);
        let ready = self.readable.wait(&mut events, EpollTimeout::ZERO)?;
        for event in &events[..ready] {
            let (number, scratch) = (event.data() as usize, &mut self.scratch);
            let bot = &mut self.bots[number];
            let Some(line) = &mut bot.line else { continue };
            let asked = line.open_asks;
            if line.read(scratch).is_err() || (self.kind == Kind::Drops && line.has_data) {
                bot.line = None;
            } else if line.open_asks < asked {
                bot.polite_asks = bot.polite_asks.saturating_sub(1);
                if self.kind.asks_kept_open().is_some() || bot.is_earning() {
                    sent += self.act(number, forge)?;
                }
            }
        }
        Ok((sent, ready == 0))
    }
}
