//! Bots with real addresses that ask by datagram, under true tokens.

use std::net::{IpAddr, SocketAddrV4, UdpSocket};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};
use std::{io, thread};

use ridgeline_wire::datagram::{
    self, Datagram, FRAME_BYTES, FramesAsk, Header, Label, NO_CHALLENGE, Pacing, RUN_FRAMES_MAX,
    Request,
};

use super::packets::Forge;
use super::scout::Intel;
use super::{BATCH, Kind, Plan, Progress, Sources, Stream};
use crate::limits::{PACKETS_PER_BOT, TOKEN_BOTS_MAX};

/// How often a bot asks for a new token.
const HELLO_EVERY: Duration = Duration::from_secs(1);

/// Datagrams that a bot reads before it asks again.
const READS_MAX: usize = 256;

/// One in this many of a junk bot's datagrams replays the token of another bot.
const REPLAYS_ONE_IN: u64 = 8;

/// The bursts of all bots that ask for crumbs fall due at multiples of this.
const CRUMBS_EVERY: Duration = Duration::from_millis(450);

/// The frames of the short ask that sets that time, or that keeps a chattering bot's name good.
const FEW_FRAMES: u16 = 12;

/// One in this many of a chattering bot's datagrams has such an ask.
const ASKS_ONE_IN: u64 = 64;

/// The bots of one kind that one thread drives.
#[derive(Debug)]
pub(super) struct TokenBots {
    kind: Kind,
    /// Datagrams a second.
    rate: f64,
    bots: Vec<Bot>,
}

#[derive(Debug)]
struct Bot {
    socket: UdpSocket,
    header: Header,
    greeted_at: Instant,
    last_number: u32,
}

/// Shares the bots of one stream among the plan's threads, and has each ask for its token.
pub(super) fn recruit(
    Stream { kind, rate }: Stream,
    plan: &Plan,
    (sources, target): (Sources, SocketAddrV4),
) -> io::Result<Vec<TokenBots>> {
    let count = match sources {
        Sources::FirstPlayer => 1,
        _ => (rate.div_ceil(PACKETS_PER_BOT) as usize).min(TOKEN_BOTS_MAX),
    };
    let threads = plan.threads.min(count);
    let squad = |thread| {
        let numbers = (thread..count).step_by(threads);
        let bots = numbers.map(|number| Bot::new(sources.address(target, number as u16), target));
        Ok(TokenBots {
            kind,
            rate: rate as f64 / threads as f64,
            bots: bots.collect::<io::Result<_>>()?,
        })
    };
    (0..threads).map(squad).collect()
}

impl TokenBots {
    pub fn run(mut self, plan: &Plan, intel: &Intel, progress: &Progress) {
        let mut forge = Forge::new(intel);
        let mut packet = Vec::new();
        let mut sent = 0;
        let mut last_token = 0;
        let started = Instant::now();
        while progress.goes_on(plan, started) {
            let due = (started.elapsed().as_secs_f64() * self.rate) as u64;
            if due <= sent {
                thread::sleep(Duration::from_micros(200));
            }
            let batch = sent..due.clamp(sent, sent + BATCH as u64);
            sent = batch.end;
            for number in batch {
                let count = self.bots.len();
                let bot = &mut self.bots[number as usize % count];
                bot.keep_up();
                let mut header = bot.header;
                match self.kind {
                    Kind::TokenJunk if forge.rng.u64(..REPLAYS_ONE_IN) == 0 => {
                        header.token = last_token;
                    }
                    Kind::TokenUnread => {
                        header.challenge = NO_CHALLENGE;
                        header.session = forge.rng.u64(..);
                    }
                    Kind::TokenStrays => header.challenge = forge.rng.u32(NO_CHALLENGE + 1..),
                    _ => {}
                }
                last_token = bot.header.token;
                packet.clear();
                header.encode(&mut packet);
                bot.add_requests(self.kind, &mut forge, started, &mut packet);
                progress.sent.fetch_add(bot.socket.send(&packet).is_ok().into(), Ordering::Relaxed);
            }
            progress.junk_asks.fetch_add(std::mem::take(&mut forge.junk_asks), Ordering::Relaxed);
        }
    }
}

impl Bot {
    fn new(address: IpAddr, target: SocketAddrV4) -> io::Result<Self> {
        let socket = UdpSocket::bind((address, 0))?;
        socket.connect(target)?;
        socket.set_nonblocking(true)?;
        let header = Header { kind: datagram::Kind::Requests, ..Header::hello(fastrand::u64(..)) };
        let mut bot = Self { socket, header, greeted_at: Instant::now(), last_number: 0 };
        bot.greet();
        Ok(bot)
    }

    fn add_requests(
        &mut self,
        kind: Kind,
        forge: &mut Forge,
        started: Instant,
        packet: &mut Vec<u8>,
    ) {
        let ask = forge.hot_run();
        let (name, span, _) = ask.as_run().expect("it is for a run");
        let run = span.run();
        let mut add = |frames: u16, pacing: Pacing| {
            self.last_number += 1;
            let number = self.last_number;
            let label = Label::common(name, run);
            let frames = 0..frames;
            let ask = FramesAsk {
                number,
                label,
                frames,
                name,
                run,
                pacing,
                is_repair: false,
                voucher: None,
            };
            Request::Frames(ask).encode(packet);
        };
        match kind {
            Kind::TokenJunk => forge.false_names_by_datagram(packet),
            Kind::TokenCrumbs => {
                let period = CRUMBS_EVERY.as_micros();
                let wait = period - started.elapsed().as_micros() % period;
                let micros_per_frame = (wait / u128::from(FEW_FRAMES)) as u16;
                add(FEW_FRAMES, Pacing { burst: 0, micros_per_frame });
                add(RUN_FRAMES_MAX, Pacing { burst: 1, micros_per_frame: 0 });
            }
            Kind::TokenChatter if forge.rng.u64(..ASKS_ONE_IN) == 0 => {
                add(FEW_FRAMES, Pacing::default());
            }
            Kind::TokenChatter | Kind::TokenStrays => {
                Request::Cancel(forge.rng.u32(..)).encode(packet);
            }
            _ => forge.ask_by_datagram(packet, ask),
        }
    }

    fn greet(&mut self) {
        let mut hello = Vec::new();
        Header::hello(self.header.session).encode(&mut hello);
        // It tries again in a second.
        let _ = self.socket.send(&hello);
        self.greeted_at = Instant::now();
    }

    /// Reads what has come, and keeps the latest token and challenge.
    fn keep_up(&mut self) {
        if self.greeted_at.elapsed() >= HELLO_EVERY {
            self.greet();
        }
        let mut bytes = [0; FRAME_BYTES];
        for _ in 0..READS_MAX {
            let Ok(length) = self.socket.recv(&mut bytes) else { return };
            if let Ok(Datagram::Message(header, _)) = Datagram::decode(&bytes[..length]) {
                self.header.token = header.token;
                if header.kind == datagram::Kind::Notices {
                    self.header.challenge = header.challenge;
                }
            }
        }
    }
}
