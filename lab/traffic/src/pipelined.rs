//! Players who share a connection, so that it has many requests in flight.

use std::any::Any;
use std::cell::RefCell;
use std::net::SocketAddr;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use ridgeline_client::Client;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::Mutex;
use tokio::task::unconstrained;
use tokio::time::timeout;

use crate::http::{parse_head, request};
use crate::limits::STALL_MAX;
use crate::load::{Check, Player, Players};
use crate::rig;

/// All the players on a thread get what was made for the first of them.
pub fn one_for_each_thread<P: 'static>(players: Players<P>) -> Players<Rc<P>> {
    thread_local! {
        static MADE: RefCell<Weak<dyn Any>> = RefCell::new(Weak::<()>::new());
    }
    Arc::new(move |number| {
        if let Some(made) = MADE.with_borrow(Weak::upgrade).and_then(|it| it.downcast().ok()) {
            return Ok(made);
        }
        let made = Rc::new(players(number)?);
        MADE.set(Rc::<P>::downgrade(&made));
        Ok(made)
    })
}

impl Player for Rc<Client> {
    async fn download(&mut self, check: &mut Check<'_>) -> Result<()> {
        Client::clone(self).download(check).await
    }
}

/// One HTTP connection, whose responses come in the order of their requests.
pub struct Pipeline {
    server: SocketAddr,
    source: SocketAddr,
    /// Requests gather here until a player has to wait for the server.
    unsent: RefCell<Vec<u8>>,
    /// The lock is fair, so players get it in that order too.
    stream: Mutex<Option<BufReader<TcpStream>>>,
}

/// Players that pipeline plain HTTP requests to `server`, on a connection for each thread.
pub fn http(server: SocketAddr) -> Players<Rc<Pipeline>> {
    one_for_each_thread(Arc::new(move |number| {
        let source = (rig::player_address(server.ip(), number), 0).into();
        Ok(Pipeline { server, source, unsent: RefCell::default(), stream: Mutex::new(None) })
    }))
}

impl Pipeline {
    async fn connect(&self) -> Result<BufReader<TcpStream>> {
        let socket = TcpSocket::new_v4()?;
        socket.bind(self.source)?;
        socket.set_nodelay(true)?;
        Ok(BufReader::with_capacity(256 << 10, socket.connect(self.server).await?))
    }

    async fn fill<'a>(&self, stream: &'a mut BufReader<TcpStream>) -> Result<&'a [u8]> {
        if stream.buffer().is_empty() {
            stream.write_all(&self.unsent.take()).await?;
            timeout(STALL_MAX, stream.fill_buf()).await.context("the download stalled")??;
        }
        ensure!(!stream.buffer().is_empty(), "the server closed the connection");
        Ok(stream.buffer())
    }

    /// Reads a response's head, and gives the length of its body.
    async fn read_head(&self, stream: &mut BufReader<TcpStream>) -> Result<u64> {
        let mut head = Vec::new();
        loop {
            let (bytes, earlier) = (self.fill(stream).await?, head.len());
            head.extend_from_slice(&bytes[..bytes.len().min(1024)]);
            let parsed = parse_head(&head)?;
            stream.consume(parsed.map_or(head.len(), |(head_bytes, _)| head_bytes) - earlier);
            if let Some((_, length)) = parsed {
                return Ok(length);
            }
        }
    }
}

impl Player for Rc<Pipeline> {
    async fn download(&mut self, check: &mut Check<'_>) -> Result<()> {
        self.unsent.borrow_mut().extend(request(check.name().as_str()));
        // Tokio could otherwise make it yield before it has joined the lock's queue.
        let mut turn = unconstrained(self.stream.lock()).await;
        let stream = match &mut *turn {
            Some(stream) => stream,
            None => turn.insert(self.connect().await?),
        };
        let mut left = self.read_head(stream).await? as usize;
        while left > 0 {
            let bytes = self.fill(stream).await?;
            let count = bytes.len().min(left);
            check.take(&bytes[..count])?;
            stream.consume(count);
            left -= count;
        }
        Ok(())
    }
}
