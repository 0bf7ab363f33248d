//! The records that a client needs before it may read, asked for in its order and never verified.

use std::task::{Poll, Waker};

use bytes::Bytes;
use ridgeline_proof::catalogue::EntryProof;
use ridgeline_proof::limits::LEASE;
use ridgeline_proof::{
    Attestation, Bulletin, Hash, KeyId, LocalBulletin, NameId, Signed, Time, codec,
};
use ridgeline_wire::{Ask, BINDING_PAGE_BYTES};

use crate::limits::RENEW_AFTER;
use crate::link::exchange::Exchange;

/// An ask was refused, or its answer made no sense.
#[derive(Debug)]
pub(super) struct Setback;

/// A bulletin, a binding and the key's row, and then a new bulletin whenever the lease ages.
#[derive(Debug, Default)]
pub(super) struct Records {
    /// The latest, and when its nonce was drawn.
    bulletin: Option<(Bulletin, Time)>,
    /// The ask for the next, and the same.
    renewal: Option<(u32, Time)>,
    has_key: bool,
    stage: Stage,
    /// The asks of that stage that are not answered yet.
    asks: Vec<u32>,
}

/// What was asked last for the file that is being opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Nothing,
    FirstPage,
    OtherPages,
    Key,
    Open,
}

impl Records {
    /// Forgets the file, and keeps the lease.
    pub fn close_file(&mut self, exchange: &mut Exchange) {
        for id in self.asks.drain(..) {
            exchange.forget(id);
        }
        self.stage = Stage::Nothing;
    }

    /// Takes answers and asks on. Says whether the file's bytes may be released now.
    pub fn poll(
        &mut self,
        now: Time,
        exchange: &mut Exchange,
        name: NameId,
        key: KeyId,
    ) -> Result<bool, Setback> {
        self.renew(now, exchange)?;
        while self.stage != Stage::Open {
            let Some((bulletin, _)) = &self.bulletin else { return Ok(false) };
            let mut answer = Bytes::new();
            while let Some(&id) = self.asks.last() {
                let Poll::Ready(taken) = take(exchange, id) else { return Ok(false) };
                self.asks.pop();
                answer = taken?;
            }
            let page = |page| Ask::Entry { name, catalogue_size: bulletin.catalogue.size, page };
            self.stage = match self.stage {
                Stage::Nothing => {
                    self.asks.push(exchange.ask(page(0)));
                    Stage::FirstPage
                }
                Stage::FirstPage => {
                    let length = EntryProof::encoded_length(&answer).or(Err(Setback))?;
                    let others = 1..length.div_ceil(BINDING_PAGE_BYTES) as u16;
                    self.asks.extend(others.map(|number| exchange.ask(page(number))));
                    Stage::OtherPages
                }
                Stage::OtherPages if !self.has_key => {
                    let table = bulletin.tables.keys.root;
                    self.asks.push(exchange.ask(Ask::Key { key, table }));
                    Stage::Key
                }
                Stage::OtherPages | Stage::Key | Stage::Open => Stage::Open,
            };
        }
        self.has_key = true;
        Ok(self.bulletin.as_ref().is_some_and(|&(_, drawn)| now < drawn + LEASE))
    }

    fn renew(&mut self, now: Time, exchange: &mut Exchange) -> Result<(), Setback> {
        let is_due = self.bulletin.as_ref().is_none_or(|&(_, drawn)| now - drawn > RENEW_AFTER);
        if is_due && self.renewal.is_none() {
            let nonce = Hash(ridgeline_proof::random_bytes());
            let ask = Ask::Certified { nonce, may_be_local: self.bulletin.is_none() };
            self.renewal = Some((exchange.ask(ask), now));
        }
        let Some((id, drawn)) = self.renewal else { return Ok(()) };
        if let Poll::Ready(answer) = take(exchange, id) {
            self.renewal = None;
            self.bulletin = Some((peek_bulletin(&answer?).ok_or(Setback)?, drawn));
        }
        Ok(())
    }
}

/// The ask is forgotten once this is ready.
fn take(exchange: &mut Exchange, id: u32) -> Poll<Result<Bytes, Setback>> {
    let answer = std::task::ready!(exchange.poll_part(id, Waker::noop()));
    exchange.forget(id);
    Poll::Ready(answer.or(Err(Setback)))
}

fn peek_bulletin(answer: &[u8]) -> Option<Bulletin> {
    let signed = Attestation::decode(answer).ok()?.bulletin;
    // Only its bytes say which of the two kinds it is.
    let as_local: Signed<LocalBulletin> = codec::decode(&codec::encode(&signed)).ok()?;
    let local = as_local.peek_unverified();
    local.map(|local| local.bulletin).or_else(|_| signed.peek_unverified()).ok()
}
