//! One relay's data path: the product's cache, fetcher and checks, behind the least of drivers.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::task::Waker;

use bytes::Bytes;
use fastrand::Rng;
use ridgeline_follower::Lease;
use ridgeline_proof::{BoundFile, KeyId, Member, NameId, Time};
use ridgeline_relay::fetch::{self, Fetcher, ParentId};
use ridgeline_relay::limits::{REDIAL_EVERY, SILENCE_MAX};
use ridgeline_relay::{
    Cache, Claim, Macs, Metrics, Roots, Run, Settings, Store, Unverified, Wait, read_stored,
};
use ridgeline_wire::frame::{Header, Kind};
use ridgeline_wire::{BindingTag, Refusal, Span};

use crate::lies::flip;
use crate::network::{Event, Network, Process, Request};
use crate::registry::{CAST, Registry};
use crate::relay::{Deed, Machine};

/// By key, name and run: a proof, and payloads by index.
pub type StoredRuns = BTreeMap<(KeyId, NameId, u32), (Bytes, BTreeMap<u32, Bytes>)>;

/// Who waits for segments.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Waiter {
    /// With the number of its ask.
    Player(u64),
    /// With its connection, and the id of its ask.
    Child(Process, u64, u32),
}

/// Segments that a relay gave out or kept.
pub struct Given {
    pub key: KeyId,
    pub indexes: Range<u32>,
    pub proof: Bytes,
    pub payloads: Bytes,
}

impl Given {
    fn of(run: &Run, indexes: Range<u32>) -> Option<Self> {
        let proof = run.proof().filter(|_| run.verified(&indexes) == indexes)?.encoded().clone();
        let payloads = Bytes::copy_from_slice(&run.bytes(&indexes));
        Some(Self { key: run.file().key, indexes, proof, payloads })
    }

    /// The frames that answer ask `id`.
    pub fn frames(&self, id: u32) -> Vec<u8> {
        let frame = |kind, body: &[u8], last| {
            [&Header { id, kind, length: body.len(), last }.encode(), body].concat()
        };
        let data = (!self.indexes.is_empty()).then(|| frame(Kind::Data, &self.payloads, true));
        [frame(Kind::Proof, &self.proof, data.is_none()), data.unwrap_or_default()].concat()
    }
}

struct Wish {
    waiter: Waiter,
    file: Arc<BoundFile>,
    span: Span,
    /// The asker has another binding.
    is_stale: bool,
    run: Weak<Run>,
    /// A run that is in no cache.
    _own: Option<Arc<Run>>,
}

/// What the node is, as its data path sees it.
pub struct Node<'a> {
    pub process: Process,
    pub now: Time,
    pub lease: &'a Lease,
    pub machine: &'a mut Machine,
}

pub struct Content {
    pub cache: Cache,
    macs: Macs,
    roots: Roots,
    fetcher: Fetcher,
    wishes: Vec<Wish>,
    /// Claims that have yet to be read from the disk or fetched.
    claims: Vec<Claim>,
    /// By parent, the open connection and when it was made.
    connections: BTreeMap<ParentId, (u64, Time)>,
    next_dial: Time,
}

impl Content {
    pub fn new(me: &Member, random: &mut Rng) -> Self {
        // Some relays check few signatures.
        let signature_checks_per_second = if random.bool() { 16_000 } else { 5 };
        let signature_checks_per_second = signature_checks_per_second.try_into().expect("not zero");
        let settings =
            Settings { verified_roots: 64, signature_checks_per_second, ..Settings::default() };
        Self {
            macs: Macs::new(4096).expect("the key has its length"),
            cache: Cache::new(0, Default::default()).expect("a few megabytes of addresses"),
            roots: Roots::new(&settings, Metrics::default()),
            fetcher: Fetcher::new(me.clone(), Metrics::default()),
            wishes: Vec::new(),
            claims: Vec::new(),
            connections: BTreeMap::new(),
            next_dial: Time::ZERO,
        }
    }

    /// The catalogue is as new as the node's bulletin.
    pub fn want(
        &mut self,
        lease: &Lease,
        registry: &Registry,
        (name, span, binding): (NameId, Span, Option<BindingTag>),
        waiter: Waiter,
    ) {
        let sequence = lease.view().map_or(0, |view| view.bulletin.sequence);
        let file = registry.edition(CAST.publisher_of(&name), sequence).file.clone();
        let is_stale = binding.is_some_and(|tag| tag != BindingTag::of(&file, span.run()));
        self.wishes.push(Wish { waiter, file, span, is_stale, run: Weak::new(), _own: None });
    }

    pub fn cancel(&mut self, waiter: Waiter) {
        self.wishes.retain(|wish| wish.waiter != waiter);
    }

    pub fn purge(&mut self, keys: &[KeyId]) {
        let keys = keys.iter().copied().collect();
        self.roots.purge(&keys);
        self.cache.revoke(&keys);
    }

    /// Whether time alone can change anything.
    pub fn is_busy(&self) -> bool {
        let is_lost = |(id, ..): (ParentId, &Member, bool)| !self.fetcher.is_reachable(id);
        !self.wishes.is_empty() || self.fetcher.is_busy() || self.fetcher.parents().any(is_lost)
    }

    /// Takes bytes from a parent, in pieces of any size, or with `None` the end of the connection.
    pub fn receive(&mut self, now: Time, connection: u64, bytes: Option<Bytes>, random: &mut Rng) {
        let found = self.connections.iter().find(|(_, (open, _))| *open == connection);
        let Some((&id, _)) = found else { return };
        let (mut rest, mut is_open) = (bytes.as_deref().unwrap_or_default(), bytes.is_some());
        while is_open && !rest.is_empty() {
            let mut piece = &rest[..random.usize(1..=rest.len())];
            let offered = piece.len();
            is_open = self.fetcher.receive(now, id, |into| piece.read_vectored(into)).is_ok();
            rest = &rest[offered - piece.len()..];
        }
        if !is_open {
            self.close(now, id);
        }
    }

    pub fn drive(&mut self, node: &mut Node, network: &mut Network, deeds: &mut Vec<Deed>) {
        if let Some(view) = node.lease.view() {
            self.fetcher.set_tables(node.now, &view.tables);
        }
        self.fetcher.handle_timeout(node.now);
        self.answer(node, network, deeds);
        for claim in std::mem::take(&mut self.claims) {
            self.fill(node, claim, &mut network.random, deeds);
        }
        self.talk_to_parents(node, network);
        while let Some(event) = self.fetcher.poll_event() {
            match event {
                fetch::Event::Fetched(claim, _) => keep(node, &claim, deeds),
                fetch::Event::Output(_) => {}
            }
        }
        self.answer(node, network, deeds);
    }

    fn answer(&mut self, node: &Node, network: &mut Network, deeds: &mut Vec<Deed>) {
        for mut wish in std::mem::take(&mut self.wishes) {
            let allowed = node.lease.permits().granted(node.now, wish.file.key).map(drop);
            let Some(answer) = allowed.and_then(|()| self.poll(node.now, &mut wish)).transpose()
            else {
                self.wishes.push(wish);
                continue;
            };
            // The cache never fills, so now and then a run is evicted at once.
            if let Some(run) = wish.run.upgrade().filter(|_| network.random.u8(..4) == 0) {
                self.cache.discard(&run);
            }
            deeds.push(Deed::Answered(wish.waiter, wish.file.name_id(), answer));
        }
    }

    fn poll(&mut self, now: Time, wish: &mut Wish) -> Result<Option<Given>, Refusal> {
        if wish.is_stale {
            return Err(Refusal::Stale);
        }
        let (indexes, number) = (wish.span.indexes(), wish.span.run());
        let known = wish.run.upgrade().filter(|run| !run.is_discarded());
        let is_new = known.is_none();
        let run = match known {
            Some(run) => run,
            None if indexes.is_empty() => {
                wish._own.insert(Run::for_proof(wish.file.clone(), number)).clone()
            }
            None => self.cache.get_or_add(now, &wish.file, wish.file.run_indexes(number))?,
        };
        wish.run = Arc::downgrade(&run);
        if let Some(given) = Given::of(&run, indexes.clone()) {
            return Ok(Some(given));
        }
        match run.wait(&(run.verified(&indexes).end..indexes.end), Waker::noop()) {
            Wait::Failed(why) if !is_new => return Err(why),
            Wait::Listed(_) if !is_new => {}
            _ => self.claims.extend(std::iter::from_fn(|| run.claim(&indexes))),
        }
        Ok(None)
    }

    fn fill(&mut self, node: &mut Node, mut claim: Claim, random: &mut Rng, deeds: &mut Vec<Deed>) {
        let (file, number) = (claim.run().file().clone(), claim.run().number());
        let key = || node.lease.permits().granted(node.now, file.key).cloned();
        let roots = match self.roots.over(node.now, &file, number, key) {
            Ok(roots) => roots,
            Err(Unverified::Wait(_)) => return self.claims.push(claim),
            Err(Unverified::Refused(why)) => return claim.fail(why),
        };
        let place = (file.key, file.name_id(), number);
        if let Some((mut proof, mut payloads)) = node.machine.disk.runs.get(&place).cloned() {
            if node.machine.bad_disk {
                let spoiled = payloads.values_mut().chain(random.bool().then_some(&mut proof));
                spoiled.for_each(|bytes| *bytes = flip(bytes, random));
            }
            let stored = Stored { proof, payloads, damaged: false.into() };
            read_stored(
                (&stored, &self.macs),
                &mut claim,
                &roots,
                (node.now, true),
                &Metrics::default(),
            );
            if stored.damaged.into_inner() {
                node.machine.disk.runs.remove(&place);
            }
        }
        match claim.is_done() {
            true => keep(node, &claim, deeds),
            false => self.fetcher.fetch(node.now, claim, roots),
        }
    }

    fn talk_to_parents(&mut self, node: &Node, network: &mut Network) {
        let port = |member: &Member| usize::from(member.addresses.control.port());
        let parents: BTreeSet<_> =
            self.fetcher.parents().map(|(id, row, _)| (id, port(row))).collect();
        let redials = node.now >= self.next_dial;
        if redials {
            self.next_dial = node.now + REDIAL_EVERY;
        }
        for &(id, _) in &parents {
            let opened = self.connections.get(&id).map(|(_, at)| *at);
            let since =
                self.fetcher.silent_since(id).or(opened.filter(|_| !self.fetcher.is_reachable(id)));
            if opened.is_some() && since.is_some_and(|since| node.now - since > SILENCE_MAX) {
                self.close(node.now, id);
            }
        }
        for (id, to) in parents {
            let bytes = Bytes::from(std::mem::take(self.fetcher.output(id)));
            let is_first = !self.connections.contains_key(&id);
            if !bytes.is_empty() || (is_first && redials && !self.fetcher.is_reachable(id)) {
                let open = || (network.random.u64(..), node.now);
                let (connection, _) = *self.connections.entry(id).or_insert_with(open);
                let (from, request) = (node.process, Request::Asks { connection, is_first, bytes });
                network.stream(connection, (from.node, to), Event::Request { from, to, request });
            }
        }
    }

    fn close(&mut self, now: Time, id: ParentId) {
        self.connections.remove(&id);
        self.fetcher.handle_closed(now, id);
    }
}

/// The disk keeps only some segments, so that parents stay busy.
fn keep(node: &mut Node, claim: &Claim, deeds: &mut Vec<Deed>) {
    let (run, file) = (claim.run(), claim.run().file());
    let Some(given) = Given::of(run, claim.filled()) else { return };
    if node.lease.permits().granted(node.now, file.key).is_ok() {
        let place = (file.key, file.name_id(), run.number());
        let (_, payloads) =
            node.machine.disk.runs.entry(place).or_insert((given.proof.clone(), BTreeMap::new()));
        let kept = claim.filled().filter(|index| index % 3 == 0);
        payloads.extend(
            kept.map(|index| (index, Bytes::copy_from_slice(&run.bytes(&(index..index + 1))))),
        );
        deeds.push(Deed::Stored(file.name_id(), given));
    }
}

/// What a disk gives back of one run.
struct Stored {
    proof: Bytes,
    payloads: BTreeMap<u32, Bytes>,
    damaged: AtomicBool,
}

impl Store for Stored {
    fn proof(&self, _: &BoundFile, _: u32, _: bool) -> io::Result<Option<Bytes>> {
        Ok(Some(self.proof.clone()))
    }

    fn payloads(
        &self,
        _: &BoundFile,
        indexes: Range<u32>,
        into: &mut [u8],
        _: bool,
    ) -> io::Result<bool> {
        let held: Option<Vec<_>> =
            indexes.map(|index| self.payloads.get(&index).cloned()).collect();
        Ok(held.map(|held| into.copy_from_slice(&held.concat())).is_some())
    }

    fn damaged(&self, _: &BoundFile, _: u32) {
        self.damaged.store(true, Ordering::Relaxed);
    }
}
