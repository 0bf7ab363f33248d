//! One thread's loop: read a batch, answer it, send what arrived late.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::Arc;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use ridgeline_core::Time;
use ridgeline_wire::datagram::{Item, RequestHeader, Tag, ToRelay};
use ridgeline_wire::{Service, Waiter};

use crate::Settings;
use crate::inbox::Inbox;
use crate::limits::READ_BATCH;
use crate::metrics::{DropReason, Metrics};
use crate::outbox::{Loss, Outbox, ReplyTo};
use crate::pass::Mint;
use crate::socket::Reader;

/// Serves one socket.
pub struct Worker<S> {
    poll: Poll,
    socket: Arc<UdpSocket>,
    members_only: bool,
    mint: Arc<Mint>,
    service: Arc<S>,
    inbox: Arc<Inbox>,
    outbox: Outbox<S>,
    loss: Loss,
    metrics: Metrics,
}

impl<S: Service> Worker<S> {
    pub fn new(
        socket: UdpSocket,
        settings: &Settings,
        mint: Arc<Mint>,
        service: Arc<S>,
        metrics: Metrics,
    ) -> io::Result<Self> {
        let (poll, socket) = (Poll::new()?, Arc::new(socket));
        poll.registry().register(
            &mut SourceFd(&socket.as_raw_fd()),
            Token(0),
            Interest::READABLE,
        )?;
        Ok(Self {
            inbox: Arc::new(Inbox::new(poll.registry(), Token(1), metrics.clone())?),
            outbox: Outbox::new(socket.clone(), settings, service.clone(), metrics.clone()),
            loss: Loss::new(settings, metrics.clone()),
            members_only: settings.members_only,
            poll,
            socket,
            mint,
            service,
            metrics,
        })
    }

    pub fn inbox(&self) -> Arc<Inbox> {
        self.inbox.clone()
    }

    /// Serves until the inbox is closed.
    pub fn run(mut self) {
        let (mut reader, mut events, mut late) = (Reader::new(), Events::with_capacity(2), vec![]);
        let socket = self.socket.clone();
        while !self.inbox.is_closed() {
            let datagrams = reader.read(&socket);
            let (now, count) = (Time::now(), datagrams.len());
            self.metrics.datagrams_received.inc_by(count as u64);
            for (from, bytes) in datagrams {
                if let Err(reason) = self.receive(now, from, bytes) {
                    self.metrics.dropped(reason, 1);
                }
            }
            self.inbox.take(&mut late);
            late.drain(..).for_each(|(to, answer)| self.outbox.answer(to, 0, answer));
            self.outbox.flush();
            if count < READ_BATCH {
                // Only a signal makes this fail, and then the loop goes round again.
                let _ = self.poll.poll(&mut events, None);
            }
        }
    }

    fn receive(&mut self, now: Time, from: SocketAddr, bytes: &[u8]) -> Result<(), DropReason> {
        if self.loss.strikes() {
            return Ok(());
        }
        match ToRelay::decode(bytes).map_err(|_| DropReason::Malformed)? {
            ToRelay::Hello { tag, .. } => self.greet(now, from, tag),
            ToRelay::Request { header, items } => self.serve(now, from, header, items, bytes.len()),
        }
    }

    fn greet(&mut self, now: Time, from: SocketAddr, tag: Tag) -> Result<(), DropReason> {
        if self.members_only {
            return Err(DropReason::NotMember);
        }
        self.outbox.give_pass(from, tag, self.mint.first_pass(now, from.ip()));
        Ok(())
    }

    fn serve(
        &mut self,
        now: Time,
        from: SocketAddr,
        header: RequestHeader,
        mut items: &[u8],
        request_bytes: usize,
    ) -> Result<(), DropReason> {
        let Some(holder) = self.mint.open(now, from.ip(), header.pass) else {
            // The relay may have restarted, so offer a pass, but never more bytes than came in.
            if request_bytes >= ridgeline_wire::datagram::HELLO_BYTES_MIN {
                self.greet(now, from, header.pass.tag())?;
            }
            return Err(DropReason::BadPass);
        };
        if holder.renew {
            let pass = self.mint.issue(now, from.ip(), holder.asker);
            self.outbox.give_pass(from, pass.tag(), pass);
        }
        while !items.is_empty() {
            let Item { tag, fragments, ask } =
                Item::decode(&mut items).map_err(|_| DropReason::Malformed)?;
            let to =
                ReplyTo { address: from, tag, fragments, datagram_bytes: header.datagram_bytes };
            let mut later = || -> Waiter {
                let inbox = self.inbox.clone();
                Box::new(move |answer| inbox.deliver(to, answer))
            };
            match self.service.ask(now, &ask, holder.asker, &mut later) {
                Some(answer) => self.outbox.answer(to, 0, answer),
                None => self.outbox.hold(from, tag),
            }
        }
        Ok(())
    }
}
