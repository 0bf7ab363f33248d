//! Links to origins. They are kept between uploads, since a handshake costs more than a small one.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use ridgeline_control::{Identity, LinkError, LinkReader, LinkWriter, Meter, Purpose, dial};
use ridgeline_proof::{Label, Member};
use ridgeline_upload::{Reply, Request, Success};
use tokio::sync::Notify;

use crate::Fault;
use crate::limits::{IDLE_LINKS_MAX, REPLIES_OWED_MAX};

type Address = (Label, SocketAddr);
type Halves = (Sender, Receiver);

/// The links that no upload is using. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Lines(Arc<Mutex<HashMap<Address, Vec<Halves>>>>);

impl Lines {
    /// An idle link to the origin, or a new one.
    pub(crate) async fn open(&self, identity: &Identity, origin: &Member) -> Result<Line, Fault> {
        let address = (origin.id.clone(), origin.addresses.publish.ok_or(Fault::Impostor)?);
        let idle = self.0.lock().get_mut(&address).and_then(Vec::pop);
        let (is_reused, home) = (idle.is_some(), self.clone());
        let halves = match idle {
            Some(halves) => halves,
            None => {
                let link = dial(identity, address.1, Purpose::Upload).await?;
                if link.peer().member().is_none_or(|peer| peer.id != origin.id) {
                    return Err(Fault::Impostor);
                }
                let (level, (reader, writer)) = (link.level(), link.split());
                let receiver = Receiver { reader, replies: 0, unwanted: 0 };
                (Sender { writer, level, requests: 0, is_torn: false }, receiver)
            }
        };
        Ok(Line { halves: Some(halves), is_reused, address, home })
    }
}

pub(crate) struct Sender {
    writer: LinkWriter,
    level: u8,
    requests: usize,
    /// Whether a request has been sent only in part.
    is_torn: bool,
}

impl Sender {
    /// Sends a frame of a request, which is over with its `last` one.
    pub(crate) async fn send(&mut self, frame: &[u8], last: bool) -> Result<(), LinkError> {
        self.is_torn = true;
        self.writer.send_bytes(frame).await?;
        (self.is_torn, self.requests) = (!last, self.requests + usize::from(last));
        Ok(())
    }
}

pub(crate) struct Receiver {
    reader: LinkReader,
    replies: usize,
    /// The replies up to this many answer earlier uploads, which did not wait for them.
    unwanted: usize,
}

impl Receiver {
    /// The next reply. `moved` hears of each sign of life.
    pub(crate) async fn reply(&mut self, moved: &Notify) -> Result<Reply, LinkError> {
        loop {
            let reply = self.reader.recv().await?;
            moved.notify_one();
            if !matches!(reply, Ok(Success::Working)) {
                self.replies += 1;
                if self.replies > self.unwanted {
                    return Ok(reply);
                }
            }
        }
    }
}

/// A link in use. When it is dropped, it is kept for the next upload if it is in a fit state.
pub(crate) struct Line {
    halves: Option<Halves>,
    /// It served an earlier upload, so the origin may have closed it since.
    pub(crate) is_reused: bool,
    address: Address,
    home: Lines,
}

impl Line {
    pub(crate) fn halves(&mut self) -> &mut Halves {
        self.halves.as_mut().expect("they are taken only when it is dropped")
    }

    pub(crate) fn meter(&mut self) -> Meter {
        self.halves().1.reader.meter()
    }

    /// The highest level that both ends know.
    pub(crate) fn level(&mut self) -> u8 {
        self.halves().0.level
    }

    /// Makes one request, and fails if the origin shows no life for `patience`.
    pub(crate) async fn call(
        &mut self,
        request: &Request,
        patience: Duration,
    ) -> Result<Success, Fault> {
        let (meter, (sender, receiver), moved) = (self.meter(), self.halves(), Notify::new());
        let call = async {
            sender.send(&ridgeline_proof::codec::encode(request), true).await?;
            receiver.reply(&moved).await
        };
        Ok(unless_stalled(patience, &meter, &moved, call).await???)
    }

    /// Closes it for good.
    pub(crate) fn close(mut self) {
        self.halves = None;
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        let Some((sender, mut receiver)) = self.halves.take() else { return };
        receiver.unwanted = sender.requests;
        let mut home = self.home.0.lock();
        let idle = home.entry(self.address.clone()).or_default();
        let owed = sender.requests.saturating_sub(receiver.replies);
        if !sender.is_torn && owed <= REPLIES_OWED_MAX && idle.len() < IDLE_LINKS_MAX {
            idle.push((sender, receiver));
        }
    }
}

/// Runs `work` for as long as `moved` is notified at least once in each `patience`, or the link's
/// bytes move.
pub(crate) async fn unless_stalled<T>(
    patience: Duration,
    meter: &Meter,
    moved: &Notify,
    work: impl Future<Output = T>,
) -> Result<T, Fault> {
    let notified = async || {
        moved.notified().await;
        Ok(())
    };
    let stalled = async { while meter.while_moving(patience, notified()).await.is_ok() {} };
    tokio::select! {
        biased;
        outcome = work => Ok(outcome),
        () = stalled => Err(Fault::Stalled(patience)),
    }
}
