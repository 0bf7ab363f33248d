//! A listening socket, and who gets through it.
//!
//! The kernel's queue is emptied as fast as it fills, so that players never wait in it behind bots.
//! A debtor's connection past its ration, or past what the debtors' line can serve, is closed
//! before anything is spent on it.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, TcpListener, TcpStream};
use std::time::Duration;

use ridgeline_proof::{Mirror, Time};
use socket2::SockRef;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::task::yield_now;
use tokio::time::sleep;

use crate::limits::{BURST, CONNECTION_COST, SWEEP_EVERY};
use crate::local::Local;
use crate::metrics::Cut;
use crate::protocol::Protocol;
use crate::scheduler::{Payer, Ration, Standing};

pub(crate) struct Door {
    listener: AsyncFd<TcpListener>,
    port: u16,
    pub protocol: Protocol,
}

impl Door {
    /// It must be called inside the worker's runtime.
    #[expect(unsafe_code, reason = "tokio's own listener registers each socket that it accepts")]
    pub fn new(listener: TcpListener, protocol: Protocol) -> io::Result<Self> {
        let port = listener.local_addr()?.port();
        // SAFETY: a `TcpListener` owns its descriptor, and this one is never replaced.
        let listener = unsafe { AsyncFd::register_with_interest(listener, Interest::READABLE) }?;
        Ok(Self { listener, port, protocol })
    }

    /// Hands each connection that is let in to `serve`, for ever.
    pub async fn keep(&self, local: &Local, serve: impl Fn(TcpStream, IpAddr)) {
        let mut time = BURST;
        loop {
            match self.accept_for(time, local, &serve).await {
                // The process has no descriptor or no memory left, until a sweep frees some.
                Err(error) if error.kind() != ErrorKind::ConnectionAborted => {
                    sleep(SWEEP_EVERY).await;
                }
                _ => {
                    // With thousands of other tasks to run, it may still have half of the time.
                    let paused = Time::now();
                    yield_now().await;
                    time = BURST.max(Time::now() - paused);
                }
            }
        }
    }

    async fn accept_for(
        &self,
        time: Duration,
        local: &Local,
        serve: impl Fn(TcpStream, IpAddr),
    ) -> io::Result<()> {
        let mut ready = self.listener.readable().await?;
        let flags = libc::SOCK_NONBLOCK | libc::SOCK_CLOEXEC;
        let started = Time::now();
        while let Ok(accepted) = ready.try_io(|it| SockRef::from(it.get_ref()).accept4(flags)) {
            let ((socket, peer), now) = (accepted?, Time::now());
            let from = peer.as_socket().ok_or(ErrorKind::ConnectionAborted)?;
            let peer = from.ip().to_canonical();
            let is_mirror = !matches!(self.protocol, Protocol::Asks) && has_mirror_at(local, peer);
            match if is_mirror { Ok(()) } else { admit(local, now, peer) } {
                Ok(()) => serve(socket.into(), peer),
                Err(reason) => {
                    local.shared.filter.note_refused(self.port, from);
                    local.turns.scheduler_mut().note_overhead(CONNECTION_COST);
                    local.shared.metrics.port(&self.protocol).cut(reason);
                }
            }
            if now - started > time {
                break;
            }
        }
        Ok(())
    }
}

pub(crate) fn has_mirror_at(local: &Local, peer: IpAddr) -> bool {
    local.shared.relay.directory().mirrors().iter().any(|mirror| fetches_from(mirror, peer))
}

pub(crate) fn fetches_from(mirror: &Mirror, peer: IpAddr) -> bool {
    mirror.addresses.iter().any(|address| address.to_canonical() == peer)
}

pub(crate) fn admit(local: &Local, now: Time, peer: IpAddr) -> Result<(), Cut> {
    let (shared, payer) = (&local.shared, Payer::at(peer));
    if local.turns.scheduler().is_short(now) {
        let admission = shared.ledger.lock().admit(now, payer);
        tell_filter(local, admission.ration);
        let finds_no_room = || {
            !local.turns.scheduler().has_room_for_debtor(payer)
                && local.terms(now, payer, Standing::Unknown).is_debtor
        };
        if !admission.is_admitted || finds_no_room() {
            return Err(Cut::Rationed);
        }
    }
    if !(shared.admits)(peer) {
        shared.ledger.lock().post(now, payer, -CONNECTION_COST.as_secs_f64());
        return Err(Cut::NotAdmitted);
    }
    Ok(())
}

/// Decides again just before a TLS handshake, which costs several connections. On a full worker a bot
/// opens many before the first is judged.
pub(crate) fn admit_handshake(local: &Local, now: Time, payer: Payer) -> Result<(), Cut> {
    if !local.turns.scheduler().is_short(now) {
        return Ok(());
    }
    let admission = local.shared.ledger.lock().admit_handshake(now, payer);
    tell_filter(local, admission.ration);
    if admission.is_admitted { Ok(()) } else { Err(Cut::Rationed) }
}

fn tell_filter(local: &Local, ration: Option<Ration>) {
    if let Some(Ration { network, prefix_len, per_second, lasts }) = ration {
        local.shared.filter.ration(network, prefix_len, per_second, lasts);
    }
}
