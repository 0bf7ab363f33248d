//! Raw asks to one node's data port. Nothing is verified, paced or sent elsewhere.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use ridgeline_control::Identity;
use ridgeline_proof::Member;
use ridgeline_wire::frame::{CONNECTION, Kind, Request, decode_frame, encode_hello};
use ridgeline_wire::{Ask, Refusal};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::limits::ASK_PATIENCE;

/// An answer, or the start of one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Answer {
    /// The record, or a run's proof.
    pub head: Bytes,
    /// A run's payloads.
    pub payloads: Vec<u8>,
}

/// What a node said to one ask.
pub type Reply = Result<Answer, Refusal>;

/// What has arrived of an answer, and who hears how it ends.
type Waiting = (Arc<Mutex<Answer>>, oneshot::Sender<Result<(), Refusal>>);

/// Any number of tasks may ask at once.
pub struct Line {
    node: SocketAddr,
    /// A child relay and its parent's record. Without them, it asks as a player.
    child: Option<(Identity, Member)>,
    /// How long an ask is waited for.
    patience: Duration,
    open: Mutex<Option<Open>>,
}

struct Open {
    asks: mpsc::UnboundedSender<(Ask, Waiting)>,
    _task: AbortOnDropHandle<io::Result<()>>,
}

impl Line {
    /// A line that connects when it is first used, and again after each failure.
    pub fn new(node: SocketAddr, child: Option<(Identity, Member)>, patience: Duration) -> Self {
        Self { node, child, patience, open: Mutex::default() }
    }

    /// All that the node sent, and whether that is its whole answer. Silence is
    /// [`Refusal::Unavailable`].
    pub async fn ask(&self, ask: Ask) -> (Answer, Result<(), Refusal>) {
        let (answer, (done, ending)) = (Arc::<Mutex<Answer>>::default(), oneshot::channel());
        {
            let mut open = self.open.lock();
            open.take_if(|open| open.asks.is_closed());
            _ = open.get_or_insert_with(|| self.connect()).asks.send((ask, (answer.clone(), done)));
        }
        let ending = timeout(self.patience, ending).await.ok().and_then(Result::ok);
        (std::mem::take(&mut *answer.lock()), ending.unwrap_or(Err(Refusal::Unavailable)))
    }

    fn connect(&self) -> Open {
        let (asks, queued) = mpsc::unbounded_channel();
        let task = tokio::spawn(converse(self.node, self.child.clone(), queued));
        Open { asks, _task: AbortOnDropHandle::new(task) }
    }
}

async fn converse(
    node: SocketAddr,
    child: Option<(Identity, Member)>,
    mut asks: mpsc::UnboundedReceiver<(Ask, Waiting)>,
) -> io::Result<()> {
    let (mut stream, credential) = match &child {
        Some((child, parent)) => (
            timeout(ASK_PATIENCE, ridgeline_control::connect(child, node)).await??,
            ridgeline_relay::credential(child, parent),
        ),
        None => (timeout(ASK_PATIENCE, TcpStream::connect(node)).await??, Bytes::new()),
    };
    stream.set_nodelay(true)?;
    let (mut input, mut output) = (BytesMut::new(), Vec::new());
    let (mut waiting, mut id) = (HashMap::<u32, Waiting>::new(), CONNECTION);
    encode_hello(&credential, &mut output);
    loop {
        stream.write_all(&std::mem::take(&mut output)).await?;
        input.reserve(64 << 10);
        tokio::select! {
            Some((ask, asker)) = asks.recv() => {
                for (abandoned, _) in waiting.extract_if(|_, (_, done)| done.is_closed()) {
                    Request::Cancel(abandoned).encode(&mut output);
                }
                id += 1;
                waiting.insert(id, asker);
                Request::Ask(id, ask).encode(&mut output);
            }
            read = stream.read_buf(&mut input) => if read? == 0 {
                return Ok(());
            },
        }
        while let Some((header, body)) = decode_frame(&mut input).map_err(io::Error::other)? {
            let Some((answer, _)) = waiting.get_mut(&header.id) else { continue };
            match header.kind {
                Kind::Data => answer.lock().payloads.extend_from_slice(&body),
                Kind::Proof | Kind::Record => answer.lock().head = body,
                Kind::Alive | Kind::InLine | Kind::Advice(_) | Kind::Refused(_) => {}
            }
            if let Some((_, done)) = header.last.then(|| waiting.remove(&header.id)).flatten() {
                _ = done.send(if let Kind::Refused(why) = header.kind { Err(why) } else { Ok(()) });
            }
        }
    }
}
