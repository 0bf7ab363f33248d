//! A relay in an attacker's hands. It sits at a real member's data port, gets true answers
//! from the process behind it, and tells whichever lie it is set to.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use bytes::BytesMut;
use parking_lot::Mutex;
use ridgeline_proof::limits::{RUN_BYTES, RUN_SEGMENTS};
use ridgeline_proof::{Hash, random_bytes};
use ridgeline_wire::frame::{Header, Kind, Request, decode_hello};
use ridgeline_wire::{Ask, Refusal, Span};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::JoinSet;

use crate::clients::witness::Witness;
use crate::content::FORGED;
use crate::limits::{FORGERY_PATIENCE, IMPOSTOR_ASKS_MAX};
use crate::wire::line::{Answer, Reply};

/// What an impostor does to its answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumIter, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
pub enum Lie {
    /// Writes [`FORGED`] over the end of each payload.
    AlterPayloads,
    /// Flips one bit anywhere in each answer, records included.
    FlipBits,
    /// Forges each payload and names a new root for it.
    InventRoots,
    /// Sends the true segments next to those asked for.
    SwapSegments,
    /// Says "not found" to everything.
    Deny,
    /// Says that it is alive, and never answers.
    Stall,
    /// Repeats its first answer to each ask, so that no revocation or channel move shows.
    Replay,
    /// The same, but passes on fresh bulletins.
    ReplayUnderFreshBulletins,
    /// Sends true runs, and marks no frame as the last.
    NeverFinish,
    /// Follows each run with the start of a long data frame for the ask that will come next.
    AnswerEarly,
    /// Gives a local bulletin to one who asks for a full one.
    LocalForFull,
}

/// See the module's description.
pub struct Impostor {
    socket: TcpListener,
    truth: Arc<Witness>,
    lie: Mutex<Option<Lie>>,
    lies_told: AtomicU64,
    has_forged: Notify,
    hoard: Mutex<HashMap<Ask, Answer>>,
}

impl Impostor {
    /// Takes the address. It tells the truth until [`Impostor::tell`].
    pub async fn bind(address: SocketAddr, truth: Arc<Witness>) -> Result<Self> {
        let socket = TcpListener::bind(address).await?;
        Ok(Self {
            socket,
            truth,
            lie: Mutex::default(),
            lies_told: 0.into(),
            has_forged: Notify::new(),
            hoard: Mutex::default(),
        })
    }

    /// Starts or stops lying.
    pub fn tell(&self, lie: Option<Lie>) {
        *self.lie.lock() = lie;
    }

    /// The asks that reached it while it was lying.
    pub fn lies_told(&self) -> u64 {
        self.lies_told.load(Ordering::Relaxed)
    }

    /// Returns once it has forged some content, or if nobody asks it for any.
    pub async fn await_a_forgery(&self) {
        _ = tokio::time::timeout(FORGERY_PATIENCE, self.has_forged.notified()).await;
    }

    /// Answers until dropped.
    pub async fn serve(self: Arc<Self>) {
        let mut connections = JoinSet::new();
        while let Ok((stream, _)) = self.socket.accept().await {
            while connections.try_join_next().is_some() {}
            connections.spawn(self.clone().converse(stream));
        }
    }

    async fn converse(self: Arc<Self>, mut stream: TcpStream) -> Result<()> {
        stream.set_nodelay(true)?;
        let (mut input, mut answering, mut greeted) =
            (BytesMut::new(), JoinSet::<Vec<u8>>::new(), false);
        let mut alive = tokio::time::interval(ridgeline_wire::frame::ALIVE_EVERY);
        let mut is_torn = false;
        loop {
            // All that follows such a frame is taken for its body, so that lie lasts as long as the connection.
            let tears = *self.lie.lock() == Some(Lie::AnswerEarly);
            anyhow::ensure!(tears || !is_torn, "the lie is over");
            is_torn |= tears;
            tokio::select! {
                _ = alive.tick() => stream.write_all(&Header::ALIVE.encode()).await?,
                Some(frames) = answering.join_next() => stream.write_all(&frames?).await?,
                read = stream.read_buf(&mut input), if answering.len() < IMPOSTOR_ASKS_MAX => {
                    anyhow::ensure!(read? > 0, "the asker has gone");
                }
            }
            greeted = greeted || decode_hello(&mut input)?.is_some();
            while greeted && let Some(request) = Request::decode(&mut input)? {
                if let Request::Ask(id, ask) = request {
                    answering.spawn(self.clone().frames(id, ask));
                }
            }
        }
    }

    async fn frames(self: Arc<Self>, id: u32, ask: Ask) -> Vec<u8> {
        let frame = |kind, body: &[u8], last| {
            [&Header { id, kind, length: body.len(), last }.encode(), body].concat()
        };
        // It tells the same lies to a child that says which binding it has.
        let ask =
            if let Ask::RunOf { name, span, .. } = ask { Ask::Run { name, span } } else { ask };
        let lie = *self.lie.lock();
        match (self.invent(lie, ask).await, ask) {
            (None, _) => Vec::new(),
            (Some(Err(refusal)), _) => Header::refused(id, refusal).encode().into(),
            (Some(Ok(answer)), Ask::Run { span, .. }) if span.indexes().is_empty() => {
                frame(Kind::Proof, &answer.head, true)
            }
            (Some(Ok(answer)), Ask::Run { .. }) => {
                let data = frame(Kind::Data, &answer.payloads, lie != Some(Lie::NeverFinish));
                let early = Header { id: id + 1, kind: Kind::Data, length: RUN_BYTES, last: true };
                let early = (lie == Some(Lie::AnswerEarly)).then(|| early.encode().to_vec());
                [frame(Kind::Proof, &answer.head, false), data, early.unwrap_or_default()].concat()
            }
            (Some(Ok(answer)), _) => frame(Kind::Record, &answer.head, true),
        }
    }

    async fn invent(&self, lie: Option<Lie>, ask: Ask) -> Option<Reply> {
        self.lies_told.fetch_add(lie.is_some().into(), Ordering::Relaxed);
        Some(match (lie, ask) {
            (Some(Lie::Stall), _) => return None,
            (Some(Lie::LocalForFull), Ask::Certified { nonce, .. }) => {
                self.truth(Ask::Certified { nonce, may_be_local: true }).await
            }
            (Some(Lie::Deny), _) => Err(Refusal::NotFound),
            (Some(Lie::SwapSegments), Ask::Run { name, span }) => {
                let (first, count) = (span.indexes().start, span.indexes().len() as u32);
                let first = first ^ if count == 1 { 1 } else { RUN_SEGMENTS };
                self.truth(Ask::Run { name, span: Span::starting(first..first + count) }).await
            }
            (Some(Lie::FlipBits), _)
            | (Some(Lie::AlterPayloads | Lie::InventRoots), Ask::Run { .. }) => {
                let truth = self.truth(ask).await;
                if truth.as_ref().is_ok_and(|answer| answer.payloads.len() >= FORGED.len()) {
                    self.has_forged.notify_one();
                }
                truth.map(|answer| forge(lie, answer))
            }
            (
                Some(Lie::ReplayUnderFreshBulletins),
                Ask::Bulletin { .. } | Ask::LocalBulletin { .. } | Ask::Certified { .. },
            ) => self.truth(ask).await,
            (Some(Lie::Replay | Lie::ReplayUnderFreshBulletins), _) => {
                let kept = self.hoard.lock().get(&timeless(ask)).cloned();
                match kept {
                    Some(answer) => Ok(answer),
                    None => self.truth(ask).await,
                }
            }
            _ => self.truth(ask).await,
        })
    }

    async fn truth(&self, ask: Ask) -> Reply {
        let answer = self.truth.ask(ask).await?;
        self.hoard.lock().entry(timeless(ask)).or_insert_with(|| answer.clone());
        Ok(answer)
    }
}

/// The ask without the parts that tie it to one bulletin.
fn timeless(ask: Ask) -> Ask {
    match ask {
        Ask::Run { .. }
        | Ask::RunOf { .. }
        | Ask::Gap { .. }
        | Ask::CertifiedGap { .. }
        | Ask::Downloaded { .. }
        | Ask::VouchedRun { .. }
        | Ask::StrictChallenge
        | Ask::Prove(_)
        | Ask::Withdrawn { .. }
        | Ask::Demand { .. }
        | Ask::PublicAccount { .. } => ask,
        Ask::Members { page, .. } => Ask::Members { page, table: Hash::ZERO },
        Ask::Binding { name, page, .. } | Ask::Entry { name, page, .. } => {
            Ask::Binding { name, page, catalogue_size: 0 }
        }
        Ask::Bulletin { .. } | Ask::LocalBulletin { .. } | Ask::Certified { .. } => {
            Ask::Bulletin { nonce: Hash::ZERO }
        }
        Ask::Key { key, .. } => Ask::Key { key, table: Hash::ZERO },
        Ask::Channel { channel, .. } => Ask::Channel { channel, table: Hash::ZERO },
    }
}

fn forge(lie: Option<Lie>, Answer { head, mut payloads }: Answer) -> Answer {
    let (mut head, length) = (head.to_vec(), payloads.len());
    if lie == Some(Lie::FlipBits) {
        let bytes = if length > 0 && fastrand::bool() { &mut payloads } else { &mut head };
        let at = fastrand::usize(..bytes.len().max(1));
        bytes.get_mut(at).into_iter().for_each(|byte| *byte ^= 1 << fastrand::u8(..8));
    } else if length >= FORGED.len() {
        payloads[length - FORGED.len()..].copy_from_slice(FORGED);
        if lie == Some(Lie::InventRoots) {
            head[..32].copy_from_slice(&random_bytes::<32>());
        }
    }
    Answer { head: head.into(), payloads }
}
