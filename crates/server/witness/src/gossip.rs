//! What a witness does unasked: it stores what it holds, and copies what the others do.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ridgeline_control::OUTGOING;
use ridgeline_durable::blocking;
use ridgeline_proof::{Hash, Places, PublicKey, Role, Seat};
use tokio::time::{Instant, sleep, sleep_until};

use crate::Witness;
use crate::limits::{
    DISK_RETRY_PAUSE, GOSSIP_INTERVAL, GOSSIP_INTERVAL_URGENT, REPORT_AGE_MAX, URGENCY_MAX,
};
use crate::memory::{Kept, Memory};
use crate::message::Want;

impl Witness {
    /// Run it for as long as the node does.
    pub async fn run(&self) -> Infallible {
        tokio::select! {
            biased;
            never = self.keep_stored() => never,
            never = self.gossip() => never,
        }
    }

    async fn gossip(&self) -> Infallible {
        let mut calls = FuturesUnordered::new();
        let mut called = BTreeSet::new();
        let mut urgent_until = Instant::now() + URGENCY_MAX;
        loop {
            for peer in self.peers() {
                if called.insert(peer.key) {
                    calls.push(self.copy_from(peer));
                }
            }
            let began = Instant::now();
            let mut pause = self.gossip_pause(began < urgent_until);
            loop {
                self.count_witnesses();
                tokio::select! {
                    biased;
                    Some(key) = calls.next() => {
                        called.remove(&key);
                    }
                    () = sleep_until(began + pause) => break,
                    () = self.is_behind.notified() => {
                        pause = GOSSIP_INTERVAL_URGENT;
                        urgent_until = Instant::now() + URGENCY_MAX;
                    }
                }
            }
        }
    }

    fn gossip_pause(&self, is_recent: bool) -> Duration {
        let memory = self.memory.lock();
        match memory.counts() && memory.held().is_some() {
            true => GOSSIP_INTERVAL,
            false if is_recent => GOSSIP_INTERVAL_URGENT,
            false => GOSSIP_INTERVAL / 4,
        }
    }

    /// The other witnesses of each seating that names this one, and those that have left and still matter.
    fn peers(&self) -> Vec<Seat> {
        let memory = self.memory.lock();
        let held = memory.kept().head.as_ref().map(|head| head.seating());
        let mut is_named = false;
        let mut peers = Vec::new();
        for seating in held.into_iter().chain(memory.seating()) {
            is_named |= seating.witness_place(&self.me.key).is_some();
            let rule = memory.rule(seating);
            let all = seating.witnesses_and_departed().enumerate();
            peers.extend(all.filter(|(place, _)| rule.concerns(*place)).map(|(_, it)| it.clone()));
        }
        drop(memory);
        self.contacts.lock().retain(|key, _| peers.iter().any(|peer| peer.key == *key));
        peers.retain(|peer| is_named && peer.id != self.me.id);
        peers
    }

    async fn copy_from(&self, peer: Seat) -> PublicKey {
        // The word keeps the link for rounds open, since a far one takes long to open.
        let keep_open = self.ask(&peer, Want::Word(Hash::ZERO), None);
        let copy = async {
            let reply = self.ask(&peer, Want::News, None).await?.reply;
            self.update(|memory| {
                let held = memory.kept().head.as_ref().map(|head| head.position());
                let theirs = reply.news.holdings.position;
                let is_same_era = held.map(|ours| ours.era) == theirs.map(|theirs| theirs.era);
                if held >= theirs && is_same_era {
                    memory.hear(peer.key, reply.report);
                }
            });
            Some(())
        };
        tokio::join!(biased; copy, keep_open);
        peer.key
    }

    fn count_witnesses(&self) {
        let memory = self.memory.lock();
        let held = memory.kept().head.as_ref().map(|head| head.seating());
        let Some(seating) = held.or(memory.seating()).cloned() else { return };
        let counts = memory.counts() && memory.held().is_some();
        let rule = memory.rule(&seating);
        self.metrics.unlogged_revocations.set(memory.unlogged().count() as i64);
        let cannot_store = memory.cannot_store;
        drop(memory);
        let contacts = self.contacts.lock();
        let mut helpers = Places::default();
        let mut storing = Places::default();
        for (place, witness) in seating.witnesses_and_departed().enumerate() {
            let is_heard = contacts.get(&witness.key).is_some_and(|contact| {
                let has_tables = contact.holdings.is_some_and(|theirs| theirs.tables.is_some());
                let report = contact.report.filter(|(_, came)| came.elapsed() < REPORT_AGE_MAX);
                let can_help = report.is_some_and(|(report, _)| report.can_help(&rule, place));
                has_tables && !contact.is_silent && can_help
            });
            if if witness.key == self.me.key { counts } else { is_heard } {
                helpers.insert(place);
            }
            let report = contacts.get(&witness.key).and_then(|contact| contact.report);
            let has_stored = report.is_some_and(|(report, _)| report.stored_under.is_some());
            if if witness.key == self.me.key { !cannot_store } else { has_stored } {
                storing.insert(place);
            }
        }
        let heard = helpers.intersection((0..rule.panel.size()).collect());
        let is_named = seating.witness_place(&self.me.key).is_some();
        self.metrics.panel.set(if is_named { rule.panel.size() as i64 } else { 0 });
        self.metrics.heard.set(heard.count() as i64);
        self.metrics.spare.set(rule.panel.spare(heard).map_or(-1, |spare| spare as i64));
        self.metrics.counts.set(counts.into());
        self.metrics.cannot_store.set(cannot_store.into());
        self.metrics.can_acknowledge.set(rule.acknowledges(helpers.intersection(storing)).into());
        self.reaches_too_few.store(!rule.acknowledges(helpers), Ordering::Relaxed);
    }

    fn is_named_in(&self, kept: &Kept) -> bool {
        kept.head.as_ref().is_some_and(|head| head.seating().witness_place(&self.me.key).is_some())
    }

    async fn keep_stored(&self) -> Infallible {
        let mut stored_tables = None;
        loop {
            let unstored = |memory: &Memory| {
                let is_named = self.is_named_in(memory.kept()) || self.is_named_in(&memory.stored);
                // A replica has them in its own state.
                let held = memory.held().filter(|_| self.me.role == Role::Origin);
                let head = held.as_ref().map(|held| held.head.bulletin.tables);
                let has_changed = *memory.kept() != memory.stored || head != stored_tables;
                (is_named && has_changed).then(|| (memory.kept().clone(), held, head))
            };
            let (kept, held, tables_head) = self.until(unstored).await;
            let tables = held.map(|held| held.tables);
            let store = self.store.clone();
            match blocking(move || store.lock().write(&kept, tables.as_ref()).map(|()| kept)).await
            {
                Ok(kept) => {
                    stored_tables = tables_head;
                    self.metrics.saves.inc();
                    self.update(|memory| {
                        memory.stored = kept;
                        memory.cannot_store = false;
                    });
                }
                Err(error) => {
                    self.memory.lock().cannot_store = true;
                    let kind = error.kind();
                    OUTGOING.warn(format_args!("the witness cannot save its state: {kind}"));
                    sleep(DISK_RETRY_PAUSE).await;
                }
            }
        }
    }
}
