//! A stand-in for the registry and the disk, which a test can make slow, out of date or unleased.

use std::collections::{HashMap, HashSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::{Condvar, Mutex, MutexGuard};
use ridgeline_proof::testing::{TestFile, TestKey, name};
use ridgeline_proof::{
    BoundFile, GrantedKey, KeyId, Label, Mirrors, Name, NameId, Paywall, Tables, Time,
};
use ridgeline_relay::{Directory, Listed, Lookup, Store};
use ridgeline_wire::served::FileCount;
use ridgeline_wire::{Ask, Priority, Refusal};

#[derive(Default)]
pub struct Shelf(Mutex<State>, Condvar);

type Change = Box<dyn FnOnce(&mut State) + Send>;

#[derive(Default)]
pub struct State {
    files: HashMap<NameId, (Listed, TestFile)>,
    keys: HashMap<KeyId, GrantedKey>,
    channels: HashMap<NameId, Name>,
    pub revoked: HashSet<KeyId>,
    pub lease_lapsed: bool,
    /// That of every publisher.
    pub paywall: Option<Arc<Paywall>>,
    pub mirrors: Mirrors,
    /// Acknowledged by the registry, and unknown here until the next round.
    pub unheard: Vec<Change>,
    /// Whether entries have arrived and are still being applied.
    pub is_applying: bool,
    /// The same for one name's entry, which the edition already counts.
    pub unapplied: Option<NameId>,
    /// Whether the catalogue is too old to say that any name is live.
    pub is_behind: bool,
    retired: HashSet<NameId>,
    entries: u64,
    pub rounds: usize,
    pub rounds_hang: bool,
    /// Whether every read has to wait for the disk, on another thread.
    pub cold: bool,
    /// A name whose reads hang until [`Shelf::unstick`].
    pub stuck: Option<NameId>,
    /// The first index that the disk lacks.
    pub lost_from: Option<u32>,
    /// The index of each segment read from the disk.
    pub asked: Vec<u32>,
    /// What the edge has reported for `usage`.
    pub served_bytes: i64,
}

impl Shelf {
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock()
    }

    pub fn unstick(&self) {
        self.state().stuck = None;
        self.1.notify_all();
    }

    fn read<T>(
        &self,
        file: &BoundFile,
        wait: bool,
        read: impl FnOnce(&mut State) -> T,
    ) -> io::Result<T> {
        let (mut state, is_stuck) =
            (self.state(), |state: &mut State| state.stuck == Some(file.name_id()));
        if !wait && (state.cold || is_stuck(&mut state)) {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        self.1.wait_while(&mut state, is_stuck);
        Ok(read(&mut state))
    }
}

impl State {
    /// Signs a file with its publisher's first key, which it returns.
    pub fn publish(&mut self, path: &str, bytes: &[u8]) -> KeyId {
        self.publish_at(path, bytes, 0, None)
    }

    /// The same, from `first_leaf` of a tree, and perhaps under another key than the first.
    pub fn publish_at(
        &mut self,
        path: &str,
        bytes: &[u8],
        first_leaf: u32,
        key: Option<u32>,
    ) -> KeyId {
        let key = TestKey::new(name(path).publisher().as_str(), key.unwrap_or(0));
        let signed = key.sign_file_at(path, bytes, first_leaf);
        let file = Arc::new(signed.file.clone());
        let listed = Listed { position: self.entries, file, edition: 0 };
        self.entries += 1;
        self.files.insert(signed.file.name_id(), (listed, signed));
        self.keys.insert(key.row.id, key.granted);
        key.row.id
    }

    pub fn signed(&self, path: &str) -> &TestFile {
        &self.files[&name(path).id()].1
    }

    pub fn retire(&mut self, path: &str) {
        self.retired.insert(name(path).id());
    }

    pub fn point(&mut self, channel: &str, release: &str) {
        self.channels.insert(name(channel).id(), name(release));
    }

    fn binding(&self, name: NameId) -> Result<Listed, Refusal> {
        if self.is_applying || self.is_behind || self.unapplied == Some(name) {
            return Err(Refusal::Busy);
        }
        let edition = self.retired.len() as u64;
        let live = self.files.get(&name).filter(|_| !self.retired.contains(&name));
        live.map(|(it, _)| Listed { edition, ..it.clone() }).ok_or(Refusal::NotFound)
    }

    fn may_use(&self, key: KeyId) -> Result<(), Refusal> {
        match (self.lease_lapsed, self.revoked.contains(&key)) {
            (true, _) => Err(Refusal::Unavailable),
            (_, true) => Err(Refusal::Revoked),
            _ => Ok(()),
        }
    }
}

impl Store for Shelf {
    fn proof(&self, file: &BoundFile, number: u32, wait: bool) -> io::Result<Option<Bytes>> {
        self.read(file, wait, |state| {
            Some(state.files[&file.name_id()].1.proofs[number as usize].clone())
        })
    }

    fn payloads(
        &self,
        file: &BoundFile,
        indexes: Range<u32>,
        into: &mut [u8],
        wait: bool,
    ) -> io::Result<bool> {
        self.read(file, wait, |state| {
            state.asked.extend(indexes.clone());
            into.copy_from_slice(&state.files[&file.name_id()].1.payloads(indexes.clone()));
            state.lost_from.is_none_or(|lost| indexes.end <= lost)
        })
    }

    fn damaged(&self, file: &BoundFile, _: u32) {
        panic!("{} did not verify", file.name);
    }
}

impl Directory for Shelf {
    fn is_ready(&self, _: Time) -> bool {
        !self.state().lease_lapsed
    }

    fn may_use(&self, _: Time, key: KeyId) -> Result<(), Refusal> {
        self.state().may_use(key)
    }

    fn granted(&self, _: Time, key: KeyId) -> Result<GrantedKey, Refusal> {
        let state = self.state();
        state.may_use(key).map(|()| state.keys[&key].clone())
    }

    fn tables(&self) -> Option<Tables> {
        Some(Tables::default())
    }

    fn paywall(&self, _: &Label) -> Option<Arc<Paywall>> {
        self.state().paywall.clone()
    }

    fn mirrors(&self) -> Mirrors {
        self.state().mirrors.clone()
    }

    fn file(&self, _: Time, name: NameId) -> Lookup<Listed> {
        let state = self.state();
        state.binding(name).and_then(|it| state.may_use(it.file.key).map(|()| it)).into()
    }

    fn binding(&self, _: Time, name: NameId) -> Lookup<Listed> {
        let state = self.state();
        if state.lease_lapsed { Err(Refusal::Unavailable) } else { state.binding(name) }.into()
    }

    fn edition(&self, _: Time) -> Result<u64, Refusal> {
        let state = self.state();
        if state.is_behind { Err(Refusal::Busy) } else { Ok(state.retired.len() as u64) }
    }

    fn files_at(&self, _: Range<u64>) -> Lookup<Vec<Arc<BoundFile>>> {
        Ok(Vec::new()).into()
    }

    fn record(&self, _: Time, _: Ask, _: Priority) -> Lookup<Bytes> {
        Ok("a record".into()).into()
    }

    fn channel(&self, channel: NameId) -> Option<Name> {
        self.state().channels.get(&channel).cloned()
    }

    fn count_served(&self, counts: Vec<(Arc<BoundFile>, FileCount)>) {
        self.state().served_bytes += counts.iter().map(|(_, count)| count.bytes).sum::<i64>();
    }

    fn catch_up(&self) -> BoxFuture<'_, ()> {
        let mut state = self.state();
        state.rounds += 1;
        if state.rounds_hang {
            return std::future::pending().boxed();
        }
        std::mem::take(&mut state.unheard).into_iter().for_each(|change| change(&mut state));
        // Like a real round, it lets time-outs run.
        tokio::task::yield_now().boxed()
    }
}
