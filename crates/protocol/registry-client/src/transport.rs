//! Finds the leader, keeps links to it, and retries. If the leader is out of reach, a replica that
//! can reach it carries the requests.

use std::io::Write;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use ridgeline_control::limits::HANDSHAKE_TIME_MAX;
use ridgeline_control::{Identity, Link, Peer, Purpose, dial};
use ridgeline_proof::Role;
use tokio::time::{sleep, timeout};

use crate::limits::{DIAL_TIMEOUT, IDLE_LINKS_MAX, REPLY_TIMEOUT, RETRY_PAUSE};
use crate::{Answer, Error, Refusal, Reply, Request};

pub(crate) struct Transport {
    pub(crate) identity: Identity,
    replicas: Vec<SocketAddr>,
    /// Counts through `replicas` when nobody names a leader.
    turn: AtomicUsize,
    /// Links whose last request was answered, so probably to the leader.
    idle: Mutex<Vec<Link>>,
    /// How the last new link got an answer.
    worked: Mutex<Option<Way>>,
    dial_timeout: Mutex<Duration>,
}

/// A way to the leader.
#[derive(Clone, Copy)]
enum Way {
    Direct(SocketAddr),
    Through(SocketAddr),
}

impl Transport {
    pub(crate) fn new(identity: Identity, replicas: Vec<SocketAddr>) -> Self {
        Self {
            identity,
            replicas,
            turn: AtomicUsize::new(0),
            idle: Mutex::default(),
            worked: Mutex::default(),
            dial_timeout: Mutex::new(DIAL_TIMEOUT),
        }
    }

    pub(crate) async fn call(
        &self,
        request: &Request,
        patience: Duration,
    ) -> Result<Answer, Error> {
        let (answer, link) = self.reach_leader(request, patience).await?;
        let mut idle = self.idle.lock();
        if idle.len() < IDLE_LINKS_MAX {
            idle.push(link);
        }
        Ok(answer)
    }

    /// Sends a request whose answer is followed by chunks of bytes.
    pub(crate) async fn download(
        &self,
        request: &Request,
        patience: Duration,
        to: &mut impl Write,
    ) -> Result<(), Error> {
        let (_, mut link) = self.reach_leader(request, patience).await?;
        loop {
            let chunk: Bytes = within(patience, link.recv())
                .await
                .map_err(|cause| Error::Unavailable { waited: patience, cause })?;
            if chunk.is_empty() {
                return Ok(());
            }
            to.write_all(&chunk).map_err(Error::Write)?;
        }
    }

    async fn reach_leader(
        &self,
        request: &Request,
        patience: Duration,
    ) -> Result<(Answer, Link), Error> {
        let mut cause = "no replica replied".to_owned();
        let attempts = async {
            // `hinter` is the replica that named the leader which is tried next.
            let (mut way, mut hinter, mut reply_timeout) = (None, None, REPLY_TIMEOUT);
            loop {
                let (tried, named_by) = (way.take(), hinter.take());
                match self.attempt(request, tried, &mut reply_timeout).await {
                    Ok((Reply::Answered(answer), link)) => {
                        let mut worked = self.worked.lock();
                        *worked = tried.or(*worked).or(Some(Way::Direct(link.remote())));
                        return Ok((answer, link));
                    }
                    Ok((Reply::Refused(refusal), _)) => return Err(refusal.into()),
                    // Two replicas may name each other for a moment, so follow one hint at a time.
                    Ok((Reply::Elsewhere(Some(hint)), link)) if tried.is_none() => {
                        (way, hinter) = (Some(Way::Direct(hint)), Some(link.remote()));
                    }
                    Ok((Reply::Elsewhere(_), _)) => cause = "it has no leader".to_owned(),
                    Err(failure) => (cause, way) = (failure, named_by.map(Way::Through)),
                }
                self.idle.lock().clear();
                *self.worked.lock() = None;
                if way.is_none() {
                    sleep(RETRY_PAUSE).await;
                }
            }
        };
        let outcome = timeout(patience, attempts).await;
        outcome.unwrap_or(Err(Error::Unavailable { waited: patience, cause }))
    }

    async fn attempt(
        &self,
        request: &Request,
        way: Option<Way>,
        reply_timeout: &mut Duration,
    ) -> Result<(Reply, Link), String> {
        let idle = if way.is_none() { self.idle.lock().pop() } else { None };
        let mut link = match idle {
            Some(link) => link,
            None => self.open(way).await?,
        };
        let stand_in = (link.level() < request.level()).then(|| request.stand_in());
        let request = match &stand_in {
            None => request,
            Some(Some(older)) => older,
            Some(None) => return Ok((Reply::Refused(Refusal::NotUpgraded), link)),
        };
        let address = link.remote();
        match timeout(
            ridgeline_control::patience(*reply_timeout, link.round_trip()),
            link.call(request),
        )
        .await
        {
            Ok(reply) => Ok((reply.map_err(|error| format!("{address}: {error}"))?, link)),
            Err(_) => {
                *reply_timeout *= 2;
                Err(format!("{address}: no reply"))
            }
        }
    }

    async fn open(&self, way: Option<Way>) -> Result<Link, String> {
        let in_turn = || {
            let turn = self.turn.fetch_add(1, Ordering::Relaxed);
            Some(Way::Direct(self.replicas[turn.checked_rem(self.replicas.len())?]))
        };
        let way = way.or(*self.worked.lock()).or_else(in_turn);
        let (address, purpose) = match way.ok_or("no replica is configured")? {
            Way::Direct(address) => (address, Purpose::Registry),
            Way::Through(address) => (address, Purpose::Detour),
        };
        let limit = *self.dial_timeout.lock();
        let Ok(link) = timeout(limit, dial(&self.identity, address, purpose)).await else {
            *self.dial_timeout.lock() = HANDSHAKE_TIME_MAX.min(2 * limit);
            return Err(format!("{address}: no link within {limit:.1?}"));
        };
        let link = link.map_err(|cause| format!("{address}: {cause}"))?;
        // The next replica may be further away than this one.
        *self.dial_timeout.lock() =
            limit.max(ridgeline_control::patience(DIAL_TIMEOUT, link.round_trip()));
        match link.peer() {
            Peer::Node(member) if member.role == Role::Registry => Ok(link),
            _ => Err(format!("{address} is not a registry replica")),
        }
    }
}

async fn within<T, E: ToString>(
    limit: Duration,
    step: impl Future<Output = Result<T, E>>,
) -> Result<T, String> {
    timeout(limit, step).await.map_err(|_| "no reply")?.map_err(|error| error.to_string())
}
