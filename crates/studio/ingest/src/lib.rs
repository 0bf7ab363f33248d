//! A gateway that holds a publisher's key, and publishes what game servers `PUT` to it.
//!
//! It answers with success only once the publish is acknowledged, and keeps no state. So any number can
//! run at once, and one that dies loses nothing. It trusts the keys that sign tokens, and no client.

mod limits;
mod put;
mod shares;

use std::convert::Infallible;
use std::sync::Arc;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use ridgeline_proof::Name;
use ridgeline_publisher::Publisher;
use ridgeline_ticket::Keys;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, watch};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::limits::{
    ACCEPT_RETRY_PAUSE, BUFFER_BYTES_MAX, CONNECTIONS_MAX, FULL_PAUSE, HEAD_TIME_MAX, LINGER_MAX,
    NEWCOMERS_KEPT,
};
use crate::shares::Shares;

/// What a gateway publishes with, and for whom.
pub struct Gateway {
    /// Overlapping small uploads share its commits.
    pub publisher: Publisher,
    /// No token reaches outside this.
    pub folder: Name,
    /// Whose tokens count. The sender can replace them.
    pub keys: watch::Receiver<Keys>,
    /// The longest body.
    pub bytes_max: u64,
}

struct Connection {
    /// Locked while it carries a request with a valid token.
    busy: Mutex<()>,
    /// Those of the whole gateway.
    shares: Arc<Shares>,
}

impl Gateway {
    /// Takes uploads for ever, by HTTPS if there is `tls`.
    pub async fn serve(self, listener: TcpListener, tls: Option<TlsAcceptor>) -> Infallible {
        let gateway = Arc::new(self);
        let mut open = Vec::<(AbortHandle, Arc<Connection>)>::new();
        let shares = Arc::<Shares>::default();
        loop {
            let tcp = match listener.accept().await {
                Ok((tcp, _)) => tcp,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_PAUSE).await;
                    continue;
                }
            };
            // Later ones wait in the kernel's queue meanwhile.
            while !make_room(&mut open) {
                sleep(FULL_PAUSE).await;
            }
            let connection =
                Arc::new(Connection { busy: Mutex::default(), shares: shares.clone() });
            let task = tokio::spawn(gateway.clone().greet(tcp, tls.clone(), connection.clone()));
            open.push((task.abort_handle(), connection));
        }
    }

    async fn greet(
        self: Arc<Self>,
        tcp: TcpStream,
        tls: Option<TlsAcceptor>,
        connection: Arc<Connection>,
    ) {
        let _ = tcp.set_nodelay(true);
        let Some(tls) = tls else { return self.converse(tcp, &connection).await };
        match timeout(HEAD_TIME_MAX, tls.accept(tcp)).await {
            Ok(Ok(stream)) => self.converse(stream, &connection).await,
            Ok(Err(error)) => tracing::debug!(%error, "a TLS handshake failed"),
            Err(_) => tracing::debug!("a TLS handshake stalled"),
        }
    }

    async fn converse(
        &self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        connection: &Connection,
    ) {
        let service = service_fn(|request| async move {
            Ok::<_, Infallible>(self.answer(request, connection).await)
        });
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new())
            .header_read_timeout(HEAD_TIME_MAX)
            .max_buf_size(BUFFER_BYTES_MAX)
            .half_close(true);
        if let Err(error) = http.serve_connection(TokioIo::new(&mut stream), service).await {
            tracing::debug!(%error, "a connection ended");
        }
        // Closing with a body unread would reset the connection, and the client would lose our answer.
        let drain = async {
            let _ = stream.shutdown().await;
            tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
        };
        let _ = timeout(LINGER_MAX, drain).await;
    }
}

/// Says whether another connection fits among those that are `open`, oldest first.
fn make_room(open: &mut Vec<(AbortHandle, Arc<Connection>)>) -> bool {
    open.retain(|(task, _)| !task.is_finished());
    if open.len() < CONNECTIONS_MAX {
        return true;
    }
    let idle = Vec::from_iter((0..open.len()).filter(|&at| open[at].1.busy.try_lock().is_ok()));
    if idle.len() <= NEWCOMERS_KEPT {
        return false;
    }
    open.remove(idle[0]).0.abort();
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_full_gateway_displaces_no_upload_and_none_of_the_latest_newcomers() {
        let connection = || Arc::new(Connection { busy: Mutex::default(), shares: Arc::default() });
        let all = Vec::from_iter((0..CONNECTIONS_MAX).map(|_| connection()));
        let task = || tokio::spawn(std::future::pending::<()>()).abort_handle();
        let mut open = Vec::from_iter(all.iter().map(|it| (task(), it.clone())));
        let mut uploads = Vec::from_iter(
            all[..CONNECTIONS_MAX - NEWCOMERS_KEPT].iter().map(|it| it.busy.try_lock()),
        );
        assert!(!make_room(&mut open));
        assert_eq!(open.len(), CONNECTIONS_MAX);

        drop(uploads.remove(7));
        assert!(make_room(&mut open));
        assert!(!open.iter().any(|(_, it)| Arc::ptr_eq(it, &all[7])));
    }
}
