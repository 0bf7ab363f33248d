//! Finds the leader, keeps links to it, and retries. If the leader is out of reach, a replica that
//! can reach it carries the requests.

use std::io::Write;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use ridgeline_control::limits::{
    HANDSHAKE_TIME_MAX, SHORT_FRAME_BYTES_MAX, TRANSFER_BYTES_PER_SECOND_MIN,
};
use ridgeline_control::{Identity, Link, LinkError, Purpose, dial};
use ridgeline_proof::codec;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::dials::{Dials, Way};
use crate::limits::{
    DIAL_HEAD_START, DIAL_TIMEOUT, IDLE_LINKS_MAX, PROGRESS_PAUSE, REPLY_TIMEOUT, RETRY_PAUSE,
    back_off,
};
use crate::{Answer, Error, Query, Refusal, Reply, Request};

const UNWITNESSED: &str = "too few witnesses hold its latest changes, which may be in force at some \
                           edges only. `ridgeline status` shows which replicas and origins are down. \
                           If several were expelled while down, see `ridgeline overlay stopped --help`";

pub(crate) struct Transport {
    pub(crate) identity: Identity,
    pub(crate) replicas: Vec<SocketAddr>,
    /// Counts through `replicas` when nobody names a leader.
    turn: AtomicUsize,
    /// Links whose last request was answered, so probably to the leader.
    idle: Mutex<Vec<Link>>,
    /// How the last new link got an answer.
    worked: Mutex<Option<Way>>,
    dial_timeout: Mutex<Duration>,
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
        // Unboxed, the futures of our callers would pass the compiler's default limit on depth.
        let began = Instant::now();
        let (answer, link) = Box::pin(self.reach_leader(request, patience)).await?;
        tracing::debug!(kind = request.kind(), took = ?began.elapsed(), "the registry has answered");
        self.keep(link);
        Ok(answer)
    }

    fn keep(&self, link: Link) {
        let mut idle = self.idle.lock();
        if idle.len() < IDLE_LINKS_MAX {
            idle.push(link);
        }
    }

    /// Also hands the request to every replica, since the one that answers may be a thief. It waits a
    /// little for most of them to have it.
    pub(crate) async fn call_and_tell_all(
        &self,
        request: &Request,
        patience: Duration,
    ) -> Result<Answer, Error> {
        let mut copies = JoinSet::new();
        for &address in self.replicas.iter().filter(|_| self.replicas.len() > 1) {
            let identity = self.identity.clone();
            let request = request.clone();
            copies.spawn(async move {
                dial(&identity, address, Purpose::Registry).await?.call::<_, Reply>(&request).await
            });
        }
        let answer = self.call(request, patience).await;
        let most_have_it = async {
            let mut told = 0;
            while 2 * told <= self.replicas.len()
                && let Some(copy) = copies.join_next().await
            {
                told += usize::from(matches!(copy, Ok(Ok(_))));
            }
        };
        if !matches!(answer, Err(Error::Unavailable { .. })) {
            let limit = *self.dial_timeout.lock();
            let _ = timeout(limit, most_have_it).await;
        }
        answer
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
            let chunk = link.meter().while_moving(patience, link.recv::<Bytes>()).await;
            let chunk = chunk.map_err(|error| Error::Unavailable {
                waited: patience,
                cause: error.to_string(),
            })?;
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
        // A later attempt that merely fails must not hide that a change may be in force.
        let mut is_unwitnessed = false;
        let deadline = Mutex::new(Instant::now() + patience);
        let attempts = async {
            // `hinter` is the replica that named the leader which is tried next.
            let (mut way, mut hinter, mut reply_timeout) = (None, None, REPLY_TIMEOUT);
            let began = Instant::now();
            let mut dials = Dials::default();
            loop {
                let (tried, named_by) = (way.take(), hinter.take());
                match self.attempt(request, tried, &mut dials, &mut reply_timeout, &deadline).await
                {
                    Ok((Reply::Answered(answer), link)) => {
                        let mut worked = self.worked.lock();
                        *worked = tried.or(*worked).or(Some(Way::Direct(link.remote())));
                        return Ok((answer, link));
                    }
                    Ok((Reply::Refused(refusal), link)) => {
                        // After that refusal the replica may close the link.
                        if refusal != Refusal::Malformed {
                            self.keep(link);
                        }
                        return Err(refusal.into());
                    }
                    // Two replicas may name each other for a moment, so follow one hint at a time.
                    Ok((Reply::Elsewhere(Some(hint)), link)) if tried.is_none() => {
                        (way, hinter) = (Some(Way::Direct(hint)), Some(link.remote()));
                    }
                    Ok((Reply::Elsewhere(_) | Reply::UnderWay, _)) => {
                        cause = "it has no leader".to_owned()
                    }
                    Ok((Reply::Unwitnessed, _)) => {
                        is_unwitnessed = true;
                    }
                    Err(failure) => (cause, way) = (failure, named_by.map(Way::Through)),
                }
                self.idle.lock().clear();
                *self.worked.lock() = None;
                if way.is_none() {
                    sleep(back_off(RETRY_PAUSE, began.elapsed())).await;
                }
            }
        };
        let outcome = {
            let mut attempts = std::pin::pin!(attempts);
            loop {
                let until = *deadline.lock();
                let outcome = timeout_at(until, &mut attempts).await;
                if outcome.is_ok() || *deadline.lock() == until {
                    break outcome;
                }
            }
        };
        if is_unwitnessed {
            cause = UNWITNESSED.to_owned();
        }
        outcome.unwrap_or(Err(Error::Unavailable { waited: patience, cause }))
    }

    async fn attempt(
        &self,
        request: &Request,
        way: Option<Way>,
        dials: &mut Dials,
        reply_timeout: &mut Duration,
        deadline: &Mutex<Instant>,
    ) -> Result<(Reply, Link), String> {
        let idle = if way.is_none() { self.idle.lock().pop() } else { None };
        let level = request.level();
        // An older replica may have been upgraded since, which only a new link would show.
        let mut link = match idle.filter(|link| link.level() >= level) {
            Some(link) => link,
            None => self.open(way, dials).await?,
        };
        if link.level() < level {
            return Ok((Reply::Refused(Refusal::NotUpgraded), link));
        }
        let address = link.remote();
        let stall = ridgeline_control::patience(*reply_timeout, link.round_trip());
        match exchange(&mut link, request, stall, deadline).await {
            Ok(reply) => Ok((reply, link)),
            Err(LinkError::TimedOut) => {
                *reply_timeout *= 2;
                Err(format!("{address}: no reply"))
            }
            Err(error) => {
                self.revoked(request, way, dials).await.ok_or_else(|| format!("{address}: {error}"))
            }
        }
    }

    /// A replica ends the link of a revoked key sooner than read a long request. A short one is told why.
    async fn revoked(
        &self,
        request: &Request,
        way: Option<Way>,
        dials: &mut Dials,
    ) -> Option<(Reply, Link)> {
        if codec::encode(request).len() <= SHORT_FRAME_BYTES_MAX {
            return None;
        }
        let mut link = self.open(way, dials).await.ok()?;
        let question = Request::Query(Query::Challenge);
        let reply = timeout(REPLY_TIMEOUT, link.call(&question)).await.ok()?.ok()?;
        matches!(reply, Reply::Refused(Refusal::KeyRevoked(_))).then_some((reply, link))
    }

    async fn open(&self, way: Option<Way>, dials: &mut Dials) -> Result<Link, String> {
        let in_turn = || {
            let turn = self.turn.fetch_add(1, Ordering::Relaxed);
            Some(Way::Direct(self.replicas[turn.checked_rem(self.replicas.len())?]))
        };
        let wanted = way.or(*self.worked.lock());
        let first = wanted.or_else(in_turn).ok_or("no replica is configured")?;
        dials.start(&self.identity, first);
        let opened = async {
            if wanted.is_some() {
                return dials.finish(wanted).await;
            }
            if let Ok(Ok(link)) = timeout(DIAL_HEAD_START, dials.finish(None)).await {
                return Ok(link);
            }
            // Those that have refused may be back before a silent one is given up.
            loop {
                for &address in &self.replicas {
                    dials.start(&self.identity, Way::Direct(address));
                }
                if let Ok(outcome) = timeout(DIAL_TIMEOUT, dials.finish(None)).await {
                    return outcome;
                }
            }
        };
        let limit = *self.dial_timeout.lock();
        let Ok(link) = timeout(limit, opened).await else {
            *self.dial_timeout.lock() = HANDSHAKE_TIME_MAX.min(2 * limit);
            return Err(format!("{}: no link within {limit:.1?}", first.address()));
        };
        let link = link?;
        // The next replica may be further away than this one.
        *self.dial_timeout.lock() =
            limit.max(ridgeline_control::patience(DIAL_TIMEOUT, link.round_trip()));
        Ok(link)
    }
}

/// Sends a request, and waits for its last reply. Time in which its bytes move, or in which the leader
/// says that it is under way, puts off the `deadline`.
async fn exchange(
    link: &mut Link,
    request: &Request,
    stall: Duration,
    deadline: &Mutex<Instant>,
) -> Result<Reply, LinkError> {
    let (meter, counted_until) = (link.meter(), Mutex::new(Instant::now()));
    let put_off = || {
        let since = std::mem::replace(&mut *counted_until.lock(), Instant::now());
        *deadline.lock() += since.elapsed();
    };
    let replies = async {
        let mut reply = meter.while_moving(stall, link.call(request)).await?;
        while matches!(reply, Reply::UnderWay) {
            put_off();
            reply = meter.while_moving(stall, link.recv()).await?;
        }
        Ok(reply)
    };
    let look = async {
        while let Some(before) = meter.bytes() {
            sleep(PROGRESS_PAUSE).await;
            if meter.bytes() >= Some(before + u64::from(TRANSFER_BYTES_PER_SECOND_MIN)) {
                put_off();
            }
        }
        std::future::pending().await
    };
    tokio::select! {
        biased;
        reply = replies => reply,
        never = look => never,
    }
}
