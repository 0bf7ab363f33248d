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
use tokio::task::JoinHandle;

use crate::Fault;
use crate::limits::{IDLE_LINKS_MAX, REPLIES_OWED_MAX};

type Address = (Label, SocketAddr);
type Halves = (Sender, Receiver);

/// The links that no upload is using. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Lines(Arc<Mutex<HashMap<Address, Spare>>>);

/// Those to one origin.
#[derive(Default)]
struct Spare {
    idle: Vec<Halves>,
    opening: Option<JoinHandle<Result<Halves, Fault>>>,
}

impl Lines {
    /// Begins to open a link to the origin, unless there is one to spare.
    pub(crate) fn call_ahead(&self, identity: &Identity, origin: &Member) {
        let Ok(address) = address_of(origin) else { return };
        let mut all = self.0.lock();
        let spare = all.entry(address.clone()).or_default();
        if spare.idle.is_empty() && spare.opening.is_none() {
            spare.opening = Some(tokio::spawn(connect(identity.clone(), address)));
        }
    }

    /// A spare link to the origin, or a new one.
    pub(crate) async fn open(&self, identity: &Identity, origin: &Member) -> Result<Line, Fault> {
        let address = address_of(origin)?;
        let mut spare = self.0.lock().get_mut(&address).and_then(|spare| spare.idle.pop());
        if spare.is_none() {
            let opening = self.0.lock().get_mut(&address).and_then(|spare| spare.opening.take());
            spare = match opening {
                // A failure that may be old says nothing about the origin now.
                Some(opening) if opening.is_finished() => opening.await.ok().and_then(Result::ok),
                Some(opening) => opening.await.ok().transpose()?,
                None => None,
            };
        }
        let is_reused = spare.is_some();
        let halves = match spare {
            Some(halves) => halves,
            None => connect(identity.clone(), address.clone()).await?,
        };
        Ok(Line { halves: Some(halves), is_reused, address, home: self.clone() })
    }
}

fn address_of(origin: &Member) -> Result<Address, Fault> {
    Ok((origin.id.clone(), origin.addresses.publish.ok_or(Fault::Impostor)?))
}

async fn connect(identity: Identity, (origin, address): Address) -> Result<Halves, Fault> {
    let link = dial(&identity, address, Purpose::Upload).await?;
    if link.peer().member().is_none_or(|peer| peer.id != origin) {
        return Err(Fault::Impostor);
    }
    let (reader, writer) = link.split();
    let receiver = Receiver { reader, replies: 0, unwanted: 0 };
    Ok((Sender { writer, requests: 0, is_torn: false }, receiver))
}

pub(crate) struct Sender {
    writer: LinkWriter,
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

    /// Makes one request, and fails if the origin shows no life for `patience`.
    pub(crate) async fn call(
        &mut self,
        request: &Request,
        patience: Duration,
    ) -> Result<Success, Fault> {
        Ok(self.call_each(&[request], patience).await?.remove(0)?)
    }

    /// Makes a few requests in one round trip, and gives the reply to each. Only the first may be long.
    pub(crate) async fn call_each(
        &mut self,
        requests: &[&Request],
        patience: Duration,
    ) -> Result<Vec<Reply>, Fault> {
        let meter = self.meter();
        let (sender, receiver) = self.halves();
        let moved = Notify::new();
        let calls = async {
            for request in requests {
                sender.send(&ridgeline_proof::codec::encode(request), true).await?;
            }
            let mut replies = Vec::new();
            for _ in requests {
                replies.push(receiver.reply(&moved).await?);
            }
            Ok::<_, LinkError>(replies)
        };
        Ok(unless_stalled(patience, &meter, &moved, calls).await??)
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
        let idle = &mut home.entry(self.address.clone()).or_default().idle;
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
