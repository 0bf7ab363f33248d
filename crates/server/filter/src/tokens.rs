//! The edge's side of the rules for datagrams. It makes and checks the same tokens as XDP does.

use std::net::SocketAddr;

use crate::limits::{SOURCE_RATE_MAX, SOURCE_RATE_MIN};
use crate::rules::limits::SECOND;
use crate::rules::tokens::{self, DatagramRules, Grade};
use crate::tenant::{now, words};

/// The secret of an edge's tokens.
#[derive(Clone, Copy)]
pub struct TokenKey(pub(crate) [u64; 2]);

impl std::fmt::Debug for TokenKey {
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        to.write_str("TokenKey")
    }
}

impl TokenKey {
    /// Tokens age by a clock that starts again with the host, so `secret` must change when it does.
    /// Every process of one node must have the same, since either may filter during a hand-over.
    pub fn new(secret: [u8; 16]) -> Self {
        let secret = u128::from_le_bytes(secret);
        Self([secret as u64 | 1, (secret >> 64) as u64])
    }

    /// The tokens of this moment.
    pub fn now(self) -> Tokens {
        Tokens { key: self, now: now() }
    }
}

/// Makes and checks tokens, as of one moment.
#[derive(Clone, Copy, Debug)]
pub struct Tokens {
    key: TokenKey,
    now: u64,
}

impl Tokens {
    /// The token for a welcome.
    pub fn make(&self, peer: SocketAddr) -> u64 {
        tokens::make(self.key.0, words(peer.ip()), peer.port(), Grade::Welcome, self.now)
    }

    /// The token for a player whose session is open. Its requests do not count as a newcomer's.
    pub fn make_for_session(&self, peer: SocketAddr) -> u64 {
        tokens::make(self.key.0, words(peer.ip()), peer.port(), Grade::Session, self.now)
    }

    /// Whether a true token is of that kind.
    pub fn is_for_session(token: u64) -> bool {
        token & Grade::Session as u64 != 0
    }

    /// Whether the player was lately given `token`.
    pub fn check(&self, peer: SocketAddr, token: u64) -> bool {
        tokens::check(self.key.0, words(peer.ip()), peer.port(), token, self.now)
    }
}

pub(crate) fn limit_welcomes(rules: &DatagramRules, bytes_per_second: Option<f64>) {
    let time = bytes_per_second.map_or(0.0, |rate| (1024 * SECOND) as f64 / rate);
    rules.welcome_time.set_if_changed(time.ceil() as u64);
}

/// Halves the rate that each source may have.
pub(crate) fn tighten(rules: &DatagramRules) {
    let interval = 2 * rules.source_interval.get();
    rules.source_interval.set(interval.clamp(SECOND / SOURCE_RATE_MAX, SECOND / SOURCE_RATE_MIN));
}

/// Raises that rate by a third, and in the end lifts it.
pub(crate) fn relax(rules: &DatagramRules) {
    let interval = rules.source_interval.get() * 3 / 4;
    let is_lifted = interval < SECOND / SOURCE_RATE_MAX / 2;
    rules.source_interval.set_if_changed(if is_lifted { 0 } else { interval });
}
