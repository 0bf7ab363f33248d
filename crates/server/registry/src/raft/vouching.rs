//! A replica takes a snapshot only if most of the other seats have had exactly that state.
//!
//! A snapshot brings changes without their orders, so its sender's word is not enough. The sender first
//! offers its fingerprint, and the receiver asks the seats itself. If too few can vouch, as when one of
//! three is down, the sender falls back on the entries that its log has archived.

use std::io;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ridgeline_proof::{Hash, PublicKey, Seat, Seating, SignedSeating};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::LogId;
use super::network::Request;
use crate::limits::{CALL_TIMEOUT, POLL_PAUSE};
use crate::node::Node;
use crate::state::Ledger;

/// A snapshot that a leader would send.
#[derive(Serialize, Deserialize)]
pub(super) struct Offer {
    pub(super) sequence: u64,
    pub(super) fingerprint: Hash,
    /// The receiver may have missed every seat that there is now.
    seating: Option<SignedSeating>,
}

impl Offer {
    pub(super) fn of(ledger: &Ledger) -> Self {
        let seating = ledger.seats().in_force.clone();
        Self { sequence: ledger.sequence(), fingerprint: ledger.fingerprint(), seating }
    }
}

/// The answer to an [`Offer`].
#[derive(Serialize, Deserialize)]
pub(super) enum Decision {
    Send,
    /// With the last entry that the receiver has applied.
    NotVouchedFor(Option<LogId>),
}

/// A snapshot that may be sent.
pub(super) struct Vouched {
    pub(super) fingerprint: Hash,
    backing: Backing,
}

enum Backing {
    Several,
    /// The replica with this key has the only state that there is.
    One(PublicKey),
}

impl Vouched {
    /// One replica's word is enough only where the root key has said so, or nothing is at stake.
    pub(super) fn check_sole_word(&self, ledger: &Ledger) -> io::Result<()> {
        let Backing::One(key) = self.backing else { return Ok(()) };
        let is_trusted = |seating: &SignedSeating| {
            seating.era.is_some_and(|era| era.replica == key)
                || matches!(&seating.seats[..], [only] if only.key == key)
        };
        if is_founding(ledger) || ledger.seats().in_force.as_ref().is_some_and(is_trusted) {
            return Ok(());
        }
        Err(io::Error::other(
            "no other replica has any state, so nothing shows that this one is true. If you trust \
             that replica, stop them all and run `ridgeline registry recover` on it",
        ))
    }
}

/// A founder can commit nothing until another voter has its state.
fn is_founding(ledger: &Ledger) -> bool {
    let tables = &ledger.tables;
    ledger.catalogue.size == 0
        && tables.keys.rows().next().is_none()
        && tables.publishers.rows().next().is_none()
        && tables.channels.rows().next().is_none()
}

/// What a replica says of the state after some entry.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Testimony {
    Had(Hash),
    /// It has not got so far, or has forgotten.
    Unknown,
    /// It has no state at all, or cannot tell and has no vote.
    Empty,
}

pub(super) async fn testify(node: &Node, sequence: u64) -> Testimony {
    if node.state.ledger().applied.is_none() {
        return Testimony::Empty;
    }
    let caught_up = async {
        while node.state.ledger().sequence() < sequence {
            sleep(POLL_PAUSE).await;
        }
    };
    let _ = timeout(CALL_TIMEOUT / 2, caught_up).await;
    match node.state.fingerprint_at(sequence) {
        Some(fingerprint) => Testimony::Had(fingerprint),
        None if node.state.ledger().membership.voter_ids().any(|id| id == node.me.id) => {
            Testimony::Unknown
        }
        // The leader cannot commit a later state with its help, so waiting for it might never end.
        None => Testimony::Empty,
    }
}

/// Whether this replica knows of seats that could vouch.
pub(super) fn is_needed(node: &Node) -> bool {
    let own = node.state.ledger();
    own.seats().in_force.is_some() || own.applied.is_none() && node.directory.seating().is_some()
}

pub(super) async fn judge(node: &Node, offer: &Offer) -> io::Result<Vouched> {
    node.directory.learn_signed_seating(offer.seating.as_ref()).map_err(io::Error::other)?;
    if !is_needed(node) {
        return Ok(Vouched { fingerprint: offer.fingerprint, backing: Backing::Several });
    }
    let in_force = node.state.ledger().seats().in_force.clone();
    let mut seatings = Vec::from_iter(node.directory.seating().into_iter().chain(in_force));
    seatings.dedup();
    for seating in &seatings {
        if let Some(backing) = backing_of(node, seating, offer).await {
            return Ok(Vouched { fingerprint: offer.fingerprint, backing });
        }
    }
    Err(io::Error::other(
        "too few of the other seats have had that state. Start those that are down. If they are gone \
         for good, or are behind too, recover the registry from its furthest replica",
    ))
}

async fn backing_of(node: &Node, seating: &Seating, offer: &Offer) -> Option<Backing> {
    let is_empty = node.state.ledger().applied.is_none();
    let others = Vec::from_iter(seating.replicas().filter(|other| other.id != node.me.id));
    let seats = others.iter().filter(|other| seating.seats.contains(other)).count();
    let mut answers = FuturesUnordered::new();
    for (place, other) in others.iter().enumerate() {
        answers.push(async move { (place, ask(node, other, offer.sequence).await) });
    }
    let mut heard = vec![Testimony::Unknown; others.len()];
    while let Some((place, testimony)) = answers.next().await {
        heard[place] = testimony;
        // Drained replicas may have the state while the seats are still new.
        if [&heard[..seats], &heard]
            .iter()
            .any(|heard| suffices(heard, offer.fingerprint, is_empty))
        {
            let had = Testimony::Had(offer.fingerprint);
            let mut vouching = others.iter().zip(&heard).filter(|(_, said)| **said == had);
            return Some(match (vouching.next(), vouching.next()) {
                (Some((only, _)), None) => Backing::One(only.key),
                _ => Backing::Several,
            });
        }
    }
    None
}

async fn ask(node: &Node, seat: &Seat, sequence: u64) -> Testimony {
    let replica = node.directory.record_for(seat, &node.me);
    node.peers.poll(&replica, Request::Testimony(sequence)).await.unwrap_or(Testimony::Unknown)
}

/// `heard` has what each of the other replicas says.
fn suffices(heard: &[Testimony], fingerprint: Hash, is_receiver_empty: bool) -> bool {
    let count = |wanted| heard.iter().filter(|testimony| **testimony == wanted).count();
    let vouching = count(Testimony::Had(fingerprint));
    if is_receiver_empty {
        // At a founding and after a recovery, one replica has the only state that there is.
        2 * vouching > heard.len() - count(Testimony::Empty)
    } else {
        2 * vouching > heard.len() && vouching >= 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_replicas_word_is_enough_only_if_no_other_has_any_state() {
        let testimony = |letter| match letter {
            'v' => Testimony::Had(Hash::ZERO),
            'd' => Testimony::Had(Hash::of(b"differs")),
            'e' => Testimony::Empty,
            _ => Testimony::Unknown,
        };
        // What the others say, and whether that suffices for an empty replica and for one with state.
        for (letters, expected) in [
            ("vv", [true, true]),
            ("v?", [false, false]),
            ("vd", [false, false]),
            ("ve", [true, false]),
            ("ee", [false, false]),
            ("v", [true, false]),
            ("vvv?", [true, true]),
            ("vv??", [false, false]),
            ("vve?", [true, false]),
            ("vee?", [false, false]),
        ] {
            let heard = Vec::from_iter(letters.chars().map(testimony));
            let outcome = [true, false].map(|is_empty| suffices(&heard, Hash::ZERO, is_empty));
            assert_eq!(outcome, expected, "{letters}");
        }
    }
}
