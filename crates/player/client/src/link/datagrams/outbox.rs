//! The datagrams that a session has yet to send.

use bytes::Bytes;
use ridgeline_proof::Time;
use ridgeline_wire::datagram::{
    FRAME_BYTES, Header, Kind, MESSAGE_BYTES_MAX, NO_CHALLENGE, Request,
};

use super::copies::Copies;
use super::limits::{COPIES_APART, COPIES_MAX};

#[derive(Debug)]
pub(super) struct Outbox {
    /// With the latest token and challenge.
    pub header: Header,
    pub copies: Copies,
    /// Whether no later request will follow these. Only a time-out would show their loss.
    pub is_urgent: bool,
    /// Whether an earlier try of these has had no answer.
    is_insistent: bool,
    pub last_sent: Time,
    credential: Bytes,
    /// Datagrams that are full, and the one that is being filled.
    full: Vec<Vec<u8>>,
    open: Vec<u8>,
    /// Datagrams that were sent, each with the copies that are still to follow, and when the next do.
    echoes: Vec<(Vec<u8>, u32)>,
    echo_at: Time,
}

/// A hello is as long as a frame, and so is its answer. So no session opens on a path that drops frames.
pub(super) fn hello(session: u64) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(FRAME_BYTES);
    Header::hello(session).encode(&mut bytes);
    bytes.resize(FRAME_BYTES, 0);
    bytes
}

impl Outbox {
    pub fn new(now: Time, welcome: Header, credential: Bytes, copies: Copies) -> Self {
        Self {
            header: Header { kind: Kind::Requests, challenge: NO_CHALLENGE, ..welcome },
            copies,
            is_urgent: false,
            is_insistent: false,
            last_sent: now,
            credential,
            full: Vec::new(),
            open: Vec::new(),
            echoes: Vec::new(),
            echo_at: now,
        }
    }

    pub fn push(&mut self, request: &Request<'_>) {
        if self.open.len() + Request::ENCODED_BYTES_MAX > MESSAGE_BYTES_MAX {
            self.full.push(std::mem::take(&mut self.open));
        }
        self.confirm();
        request.encode(&mut self.open);
    }

    /// The same for a request that has had no answer.
    pub fn push_again(&mut self, request: &Request<'_>) {
        self.push(request);
        self.is_insistent = true;
    }

    /// Makes sure that a datagram leaves, which returns the edge's challenge.
    pub fn confirm(&mut self) {
        if !self.open.is_empty() {
            return;
        }
        self.header.encode(&mut self.open);
        if self.header.challenge == NO_CHALLENGE {
            Request::Credential(&self.credential).encode(&mut self.open);
        }
    }

    /// Asks for a new token, in case the player's address has changed.
    pub fn greet_again(&mut self) {
        self.full.push(hello(self.header.session));
        self.is_insistent = true;
    }

    /// A new token is tried at once. If it is for a new address, the edge says that it has no session.
    pub fn take_token(&mut self, token: u64) {
        if std::mem::replace(&mut self.header.token, token) != token {
            self.confirm();
        }
    }

    /// Gives `send` each datagram that is due. Says when the next copy is.
    pub fn flush(&mut self, now: Time, mut send: impl FnMut(&[u8])) -> Option<Time> {
        if now >= self.echo_at {
            self.echoes.retain_mut(|(datagram, left)| {
                send(datagram);
                *left -= 1;
                *left > 0
            });
            self.echo_at = now + COPIES_APART;
        }
        let is_urgent = std::mem::take(&mut self.is_urgent);
        let mut copies = if std::mem::take(&mut self.is_insistent) {
            COPIES_MAX.min(2 * self.copies.count() + 1)
        } else if is_urgent {
            self.copies.count_if_urgent()
        } else {
            self.copies.count()
        };
        if !self.open.is_empty() {
            copies = copies.max(self.copies.take_least());
            self.full.push(std::mem::take(&mut self.open));
            self.last_sent = now;
        }
        for datagram in self.full.drain(..) {
            send(&datagram);
            if copies > 1 {
                self.echoes.push((datagram, copies - 1));
            }
        }
        Some(self.echo_at).filter(|_| !self.echoes.is_empty())
    }
}
