//! Links to origins. They are kept between uploads, since a handshake costs more than a small one.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use ridgeline_control::{Identity, LinkError, LinkReader, LinkWriter, Meter, Purpose, dial};
use ridgeline_proof::{Label, Member, codec};
use ridgeline_upload::{Reply, Request, Success};
use tokio::sync::Notify;
use tokio::task::JoinHandle;

use crate::Fault;
use crate::limits::{IDLE_LINKS_MAX, REPLIES_OWED_MAX, SPARE_SILENCE_MAX};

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
        let spare_of = spare.is_some().then(|| identity.clone());
        let halves = match spare {
            Some(halves) => halves,
            None => connect(identity.clone(), address.clone()).await?,
        };
        Ok(Line { halves: Some(halves), spare_of, address, home: self.clone() })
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
    let (round_trip, level) = (link.round_trip(), link.level());
    let (reader, writer) = link.split();
    let receiver = Receiver { reader, replies: 0, unwanted: 0 };
    Ok((Sender { writer, round_trip, level, requests: 0, is_torn: false }, receiver))
}

pub(crate) struct Sender {
    writer: LinkWriter,
    round_trip: Duration,
    level: u8,
    requests: usize,
    /// Whether a request has been sent only in part.
    is_torn: bool,
}

/// One frame of a request.
pub(crate) enum Part {
    /// The request itself, encoded.
    Message(Vec<u8>),
    /// Bytes that follow it, or that are to cross the link as they are.
    Bytes(Vec<u8>),
}

impl Part {
    pub(crate) fn of(request: &Request) -> Self {
        Self::Message(codec::encode(request))
    }
}

impl Sender {
    pub(crate) fn level(&self) -> u8 {
        self.level
    }

    /// Sends a frame of a request, which is over with its `last` one.
    pub(crate) async fn send(&mut self, part: &Part, last: bool) -> Result<(), LinkError> {
        self.is_torn = true;
        match part {
            Part::Message(message) => self.writer.send_encoded(message).await?,
            Part::Bytes(bytes) => self.writer.send_bytes(bytes).await?,
        }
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
    /// Who dials again, while this is a spare link that has yet to answer. The origin may have closed it,
    /// or a firewall may have forgotten it.
    spare_of: Option<Identity>,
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
        if let Some(identity) = self.spare_of.take()
            && let Some(replies) = self.call_or_replace(identity, requests, patience).await?
        {
            return Ok(replies);
        }
        let meter = self.meter();
        let moved = Notify::new();
        let calls = exchange(self.halves(), requests, &moved);
        Ok(unless_stalled(patience, &meter, &moved, calls).await??)
    }

    /// Calls on a spare link. If that fails, or is silent while a new one opens, the new one takes its
    /// place and has yet to be asked.
    async fn call_or_replace(
        &mut self,
        identity: Identity,
        requests: &[&Request],
        patience: Duration,
    ) -> Result<Option<Vec<Reply>>, Fault> {
        let round_trip = self.halves().0.round_trip;
        let silence = ridgeline_control::patience(SPARE_SILENCE_MAX, round_trip).min(patience / 2);
        let meter = self.meter();
        let moved = Notify::new();
        let new = connect(identity, self.address.clone());
        let new = {
            let mut calls = pin!(exchange(self.halves(), requests, &moved));
            match unless_stalled(silence, &meter, &moved, &mut calls).await {
                Ok(Ok(replies)) => return Ok(Some(replies)),
                Ok(Err(_)) => new.await,
                Err(_) => tokio::select! {
                    late = unless_stalled(patience - silence, &meter, &moved, calls) => {
                        return Ok(Some(late.or(Err(Fault::Stalled(patience)))??));
                    }
                    Ok(new) = new => Ok(new),
                },
            }
        };
        tracing::debug!(origin = %self.address.0, "a spare link is dead");
        // Whatever ended it has probably ended the others.
        self.halves().0.is_torn = true;
        self.home.0.lock().entry(self.address.clone()).or_default().idle.clear();
        self.halves = Some(new?);
        Ok(None)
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

async fn exchange(
    (sender, receiver): &mut Halves,
    requests: &[&Request],
    moved: &Notify,
) -> Result<Vec<Reply>, LinkError> {
    for request in requests {
        sender.send(&Part::of(request), true).await?;
    }
    let mut replies = Vec::new();
    for _ in requests {
        replies.push(receiver.reply(moved).await?);
    }
    Ok(replies)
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

#[cfg(test)]
mod tests {
    use ridgeline_control::{Admission, Credential, Link, Listener};
    use ridgeline_proof::Role;
    use ridgeline_proof::testing::{member, operator, secret};

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(600);

    async fn origin() -> (Listener, Member) {
        let any_port = SocketAddr::from(([127, 0, 0, 1], 0));
        let mut origin = member("origin-0", Role::Origin, any_port);
        let credential = Credential::Node(operator().sign(&origin));
        let identity = Identity::new(operator().public(), secret("origin-0"), credential).unwrap();
        let anyone = Admission::members(|_| true);
        let listener = Listener::bind_counting(any_port, identity, anyone, Default::default());
        let listener = listener.await.unwrap();
        origin.addresses.publish = Some(listener.local_addr());
        (listener, origin)
    }

    async fn answer_once(listener: &mut Listener) -> Link {
        let mut link = listener.accept().await;
        link.recv::<Request>().await.unwrap();
        link.send(&Reply::Ok(Success::Done)).await.unwrap();
        link
    }

    async fn ask(lines: &Lines, origin: &Member) {
        let mut line = lines.open(&Identity::operator(operator()), origin).await.unwrap();
        let reply = line.call(&Request::Keeps(Vec::new()), PATIENCE).await;
        assert!(matches!(reply, Ok(Success::Done)));
    }

    #[tokio::test]
    async fn a_spare_link_that_is_closed_or_silent_is_replaced_within_one_call() {
        let (mut listener, origin) = origin().await;
        let lines = Lines::default();
        let mut round = async || {
            let both = async { tokio::join!(answer_once(&mut listener), ask(&lines, &origin)) };
            tokio::time::timeout(PATIENCE / 10, both).await.expect("a new link is opened").0
        };
        drop(round().await);
        let _silent = round().await;
        round().await;
    }
}
