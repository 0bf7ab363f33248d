//! Ordinary HTTP requests to one server, on connections that are kept for the next.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use http_body_util::Empty;
use hyper::body::Incoming;
use hyper::client::conn::http1::SendRequest;
use hyper::header::{HOST, HeaderMap};
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::dial::{self, Dialler, Stream};
use super::proxy::Proxy;
use super::throttle::{Socket, Throttle};
use super::tls;
use crate::limits::INTERIM_RESPONSES_MAX;

pub(super) type Connection = SendRequest<Empty<Bytes>>;

#[derive(Debug)]
pub(super) struct Server {
    dialler: Dialler,
    /// Its `host:port`, and the same as requests name it.
    target: String,
    authority: String,
    is_tls: bool,
    proxy: Option<Proxy>,
    throttles: Vec<Arc<Throttle>>,
    idle: Mutex<Vec<Connection>>,
}

impl Server {
    /// One at `target`, which is `host:port`.
    pub fn new(dialler: Dialler, target: String, proxy: Option<Proxy>) -> Self {
        let authority = target.clone();
        Self {
            dialler,
            target,
            authority,
            is_tls: false,
            proxy,
            throttles: Vec::new(),
            idle: Mutex::default(),
        }
    }

    /// The same one as a URL names it.
    pub fn named(self, authority: &str, is_tls: bool) -> Self {
        Self { authority: authority.to_owned(), is_tls, ..self }
    }

    /// The same one, read no faster than these allow.
    pub fn held_to(self, throttles: Vec<Arc<Throttle>>) -> Self {
        Self { throttles, ..self }
    }

    /// Keeps a connection whose response has been read to its end.
    pub fn keep(&self, connection: Connection) {
        self.idle.lock().push(connection);
    }

    /// Fails unless the status is one of success. An idle connection may be closed at any moment, so a
    /// request that fails with one is repeated on a new one (RFC 9112, 9.3.1).
    pub async fn get(
        &self,
        path: &str,
        headers: &HeaderMap,
    ) -> io::Result<(Connection, Response<Incoming>)> {
        let idle = std::iter::from_fn(|| self.idle.lock().pop()).find(|it| !it.is_closed());
        if let Some(mut connection) = idle {
            match self.get_on(&mut connection, path, headers).await {
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                outcome => return Ok((connection, outcome?)),
            }
        }
        let mut connection = self.connect().await?;
        let response = self.get_on(&mut connection, path, headers).await?;
        Ok((connection, response))
    }

    pub async fn connect(&self) -> io::Result<Connection> {
        let stream = match self.forwarder() {
            Some(proxy) => proxy.reach(self.dialler).await.map_err(|why| proxy.blame(why))?,
            None => self.dialler.connect(&self.target, self.proxy.as_ref()).await?.stream,
        };
        let stream = Socket::new(stream, self.throttles.clone());
        if self.is_tls {
            return speak_http(Box::pin(tls::secure(stream, &self.target)).await?).await;
        }
        speak_http(stream).await
    }

    pub async fn get_on(
        &self,
        connection: &mut Connection,
        path: &str,
        headers: &HeaderMap,
    ) -> io::Result<Response<Incoming>> {
        let origin = self.forwarder().map(|_| format!("http://{}", self.authority));
        let mut get = Request::get(origin.unwrap_or_default() + path).header(HOST, &self.authority);
        for (name, value) in headers {
            get = get.header(name, value);
        }
        let aborted = |error| io::Error::new(io::ErrorKind::ConnectionAborted, error);
        let mut send = async |get: hyper::http::request::Builder| {
            connection.ready().await.map_err(aborted)?;
            let mut get = get.body(Empty::new()).map_err(io::Error::other)?;
            let (count, mut counted) = watch::channel(0);
            hyper::ext::on_informational(&mut get, move |_| count.send_modify(|count| *count += 1));
            let response = tokio::select! {
                biased;
                response = connection.send_request(get) => response.map_err(aborted)?,
                Ok(_) = counted.wait_for(|count| *count > INTERIM_RESPONSES_MAX) => {
                    return Err(io::Error::other("it sends interim responses without end"));
                }
            };
            match response.status().as_u16() {
                200 | 206 => Ok(response),
                _ => Err(dial::refused_by_either(&response)),
            }
        };
        match self.forwarder() {
            Some(proxy) => proxy.authorised(get, |get| send(get)).await,
            None => send(get).await,
        }
    }

    /// The proxy that passes each request on. With TLS there is a tunnel instead.
    fn forwarder(&self) -> Option<&Proxy> {
        self.proxy.as_ref().filter(|_| !self.is_tls)
    }
}

async fn speak_http(stream: impl Stream) -> io::Result<Connection> {
    let handshake = dial::http().handshake(TokioIo::new(stream));
    let (sender, connection) = handshake.await.map_err(io::Error::other)?;
    // It ends when the sender and any response are dropped.
    tokio::spawn(connection);
    Ok(sender)
}
