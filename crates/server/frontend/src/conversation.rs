//! A connection's life: perhaps TLS, then HTTP or asks, and an orderly close.

use std::future::poll_fn;
use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use ridgeline_proof::Time;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::connection::Connection;
use crate::limits::SWEEP_EVERY;
use crate::metrics::Cut;
use crate::protocol::Protocol;
use crate::stream::Wire;
use crate::{asks, door, http};

pub(crate) async fn serve(connection: Rc<Connection>, protocol: Protocol) {
    let (mut wire, connection) = (Wire(connection.clone()), &connection);
    // Boxed, so that a connection has room only for what it speaks.
    let ending = match protocol {
        Protocol::Asks => Box::pin(speak_asks(connection, &mut wire, BytesMut::new())).await,
        Protocol::Http => Box::pin(speak_http(connection, wire)).await,
        Protocol::Https(tls) => {
            let session = async {
                poll_fn(|cx| connection.sender.poll_input(cx)).await;
                door::admit_handshake(&connection.local, Time::now(), connection.asker.payer())?;
                speak_http(connection, tls.accept(wire).await.or(Err(Cut::Handshake))?).await
            };
            Box::pin(session).await
        }
    };
    match ending {
        Ok(()) => {
            linger(connection).await;
            if connection.is_http.get() && connection.sender.has_input() {
                discard_input(Wire(connection.clone())).await;
            }
        }
        Err(reason) => connection.cut(reason),
    }
}

async fn speak_http(
    connection: &Rc<Connection>,
    stream: impl AsyncRead + AsyncWrite + Unpin,
) -> Result<(), Cut> {
    connection.set_http(true);
    let (mut stream, upgraded) = http::serve(connection, stream).await?;
    match upgraded {
        Some(early) => speak_asks(connection, &mut stream, early).await,
        // This fails only if the peer has gone, which `linger` sees too.
        None => stream.shutdown().await.or(Ok(())),
    }
}

async fn speak_asks(
    connection: &Rc<Connection>,
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    early: BytesMut,
) -> Result<(), Cut> {
    connection.set_http(false);
    asks::serve(connection, stream, early).await?;
    if stream.shutdown().await.is_ok() {
        discard_input(stream).await;
    }
    Ok(())
}

/// Closing with requests unread would reset the connection, and the peer could lose its last answers.
async fn discard_input(stream: impl AsyncRead + Unpin) {
    let mut unread = Vec::new();
    let _ =
        tokio::time::timeout(SWEEP_EVERY * 5, stream.take(1 << 16).read_to_end(&mut unread)).await;
}

/// A closed socket's bytes could no longer be taken back, so it stays open, and in the worker's
/// table, until the peer has them.
async fn linger(connection: &Connection) {
    let mut pause = Duration::from_millis(1);
    while !connection.sender.delivered() {
        tokio::time::sleep(pause).await;
        pause = (pause * 4).min(SWEEP_EVERY);
    }
}
