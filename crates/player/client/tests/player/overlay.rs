//! What the registry and the origins hold, in memory.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use ridgeline_proof::catalogue::{self, Entry, EntryProof, Head};
use ridgeline_proof::merkle::Tree;
use ridgeline_proof::testing::{
    TestFile, TestKey, attest, content, label, made_local, mirrors_row, name, operator,
};
use ridgeline_proof::{
    Attestation, Binding, Bulletin, ChannelRow, Hash, KeyRow, Kind, Member, Mirror, Name, NameId,
    Paywall, Publisher, Revocation, Tables, codec,
};
use ridgeline_wire::{Ask, BINDING_PAGE_BYTES, MEMBERS_PER_PAGE, Refusal};

pub const SEGMENT: usize = ridgeline_proof::limits::SEGMENT_BYTES;

/// What an edge sends for one ask.
#[derive(Clone, Debug)]
pub enum Answer {
    Record(Bytes),
    Run { proof: Bytes, payloads: Bytes, end: End },
}

/// What follows the payloads of a run.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum End {
    Done,
    Refused(Refusal),
    /// Nothing, for ever.
    Withheld,
}

#[derive(Clone, Default)]
pub struct Overlay(Arc<Mutex<State>>);

#[derive(Clone, Default)]
struct State {
    tables: Tables,
    log: Vec<Bytes>,
    /// Each name's place in the log, and its segments.
    files: HashMap<NameId, (usize, TestFile)>,
    /// The place of each name's latest retire.
    retires: HashMap<NameId, usize>,
}

impl Overlay {
    /// A copy that later changes leave alone.
    pub fn snapshot(&self) -> Self {
        Self(Arc::new(Mutex::new(self.0.lock().clone())))
    }

    /// Publishes `length` bytes under the studio's first key.
    pub fn publish(&self, text: &str, length: usize) -> (Name, Vec<u8>) {
        let bytes = content(length as u64, length);
        self.sign(text, &bytes, 1);
        (name(text), bytes)
    }

    pub fn sign(&self, text: &str, bytes: &[u8], key: u32) {
        let (key, state) = (TestKey::new("studio", key), &mut *self.0.lock());
        if state.tables.keys.get(&key.row.id).is_none() {
            state.tables.keys = state.tables.keys.with(key.row.clone()).unwrap();
        }
        let signed = key.sign_file(text, bytes);
        state.log.push(codec::encode(&Entry::Bind((*signed.file).clone())).into());
        state.files.insert(signed.file.name_id(), (state.log.len() - 1, signed));
    }

    /// Binds a name as a release, which can be opened but not read.
    pub fn publish_release(&self, text: &str) -> Name {
        self.bind(text, |binding| binding.kind = Kind::Release)
    }

    /// Binds a name to a changed copy of a small file's binding.
    pub fn bind(&self, text: &str, change: impl FnOnce(&mut Binding)) -> Name {
        let (name, _) = self.publish(text, 1);
        let state = &mut *self.0.lock();
        let (position, signed) = &state.files[&name.id()];
        let mut binding = (*signed.file).clone();
        change(&mut binding);
        state.log[*position] = codec::encode(&Entry::Bind(binding)).into();
        name
    }

    pub fn retire(&self, name: &Name) {
        let state = &mut *self.0.lock();
        state.retires.insert(name.id(), state.log.len());
        state.log.push(codec::encode(&Entry::Retire(name.clone())).into());
    }

    /// The proof of any entry, however old, as the answer to an ask for a name's latest.
    pub fn entry(&self, position: usize, size: u64) -> Result<Answer, Refusal> {
        Ok(Answer::Record(self.0.lock().prove(position, size as usize)?.into()))
    }

    pub fn revoke(&self, key: u32) {
        let row = TestKey::new("studio", key).row;
        let revocation = Some(operator().sign(&Revocation { key: row.id }));
        let keys = &mut self.0.lock().tables.keys;
        *keys = keys.with(KeyRow { revocation, ..row }).unwrap();
    }

    /// Adds a member, or replaces the one of its id.
    pub fn admit(&self, member: Member) {
        let members = &mut self.0.lock().tables.members;
        *members = members.with(member).unwrap();
    }

    /// Puts these mirrors in force, in place of any others.
    pub fn set_mirrors(&self, mirrors: &[Mirror]) {
        self.charge_for(&[]);
        let keys = &mut self.0.lock().tables.keys;
        *keys = keys.with(mirrors_row(mirrors)).unwrap();
    }

    /// Gives the studio an account in which these folders are paid. No edge here asks for a ticket.
    pub fn charge_for(&self, folders: &[&str]) {
        let folders = folders.iter().map(|&folder| folder.to_owned()).collect();
        let account = Publisher {
            name: label("studio"),
            group: label("main"),
            quota_bytes: u64::MAX,
            quota_names: u64::MAX,
            serial: 1,
            paywall: Some(Arc::new(Paywall { folders, ..Paywall::default() })),
            spread: Vec::new(),
            pool: Default::default(),
            salt: None,
        };
        let publishers = &mut self.0.lock().tables.publishers;
        *publishers = publishers.with(account).unwrap();
    }

    pub fn point(&self, channel: &str, release: &str) {
        let channels = &mut self.0.lock().tables.channels;
        *channels =
            channels.with(ChannelRow { channel: name(channel), release: name(release) }).unwrap();
    }

    /// The present state, unsigned.
    pub fn bulletin(&self, nonces: Hash) -> Bulletin {
        self.0.lock().attest(nonces).bulletin.peek_unverified().unwrap()
    }

    /// What an edge answers. One that is not `careful` takes no notice of revocations and retires.
    pub fn answer(&self, ask: &Ask, careful: bool) -> Result<Answer, Refusal> {
        let state = self.0.lock();
        let Tables { keys, channels, members, publishers } = &state.tables;
        let retired = |name| {
            state.retires.get(name).filter(|&&retire| careful && retire > state.files[name].0)
        };
        let file = |name| {
            if retired(name).is_some() {
                return Err(Refusal::NotFound);
            }
            let (position, signed) = state.files.get(name).ok_or(Refusal::NotFound)?;
            let revoked = keys.get(&signed.file.key).unwrap().revocation.is_some();
            if revoked && careful { Err(Refusal::Revoked) } else { Ok((*position, signed)) }
        };
        let record = match ask {
            Ask::Run { name, span } | Ask::VouchedRun { name, span, .. } => {
                let signed = file(name)?.1;
                let proof = signed.proofs.get(span.run() as usize).ok_or(Refusal::PastEnd)?.clone();
                let payloads = signed.payloads(span.indexes());
                return Ok(Answer::Run { proof, payloads, end: End::Done });
            }
            Ask::Entry { name, catalogue_size, .. } if retired(name).is_some() => {
                state.prove(state.retires[name], *catalogue_size as usize)?
            }
            Ask::Binding { name, catalogue_size, page }
            | Ask::Entry { name, catalogue_size, page } => {
                let proof = state.prove(file(name)?.0, *catalogue_size as usize)?;
                proof.chunks(BINDING_PAGE_BYTES).nth((*page).into()).unwrap_or_default().to_vec()
            }
            Ask::Bulletin { nonce } | Ask::Certified { nonce, .. } => state.attest(*nonce).encode(),
            Ask::LocalBulletin { nonce } => {
                made_local(state.attest(*nonce), Duration::from_millis(300)).encode()
            }
            Ask::Key { key, table } if *table == keys.head().root => {
                codec::encode(&keys.prove(key).ok_or(Refusal::NotFound)?)
            }
            Ask::Channel { channel, table } if *table == channels.head().root => {
                codec::encode(&channels.prove(channel).ok_or(Refusal::NotFound)?)
            }
            Ask::Members { table, page } if *table == members.head().root => {
                codec::encode(&members.page((*page).into(), MEMBERS_PER_PAGE))
            }
            Ask::Demand { .. } => vec![0],
            Ask::PublicAccount { table, .. } if *table == publishers.head().root => {
                codec::encode(&publishers.prove(&label("studio")).ok_or(Refusal::NotFound)?)
            }
            Ask::Downloaded { .. }
            | Ask::StrictChallenge
            | Ask::Prove(_)
            | Ask::Withdrawn { .. }
            | Ask::PublicAccount { .. } => Vec::new(),
            Ask::Gap { .. } | Ask::CertifiedGap { .. } | Ask::RunOf { .. } => {
                return Err(Refusal::NotFound);
            }
            Ask::Key { .. } | Ask::Channel { .. } | Ask::Members { .. } => {
                return Err(Refusal::Stale);
            }
        };
        Ok(Answer::Record(record.into()))
    }
}

impl State {
    fn tree(&self, size: usize) -> Tree {
        Tree::new(self.log[..size].iter().map(|entry| catalogue::leaf(entry)).collect())
    }

    fn prove(&self, position: usize, size: usize) -> Result<Vec<u8>, Refusal> {
        if position >= size {
            return Err(Refusal::Stale);
        }
        let (path, entry) = (self.tree(size).path(position).collect(), self.log[position].clone());
        Ok(codec::encode(&EntryProof { position: position as u64, path, entry }))
    }

    fn attest(&self, nonces: Hash) -> Attestation {
        let size = self.log.len();
        let catalogue = Head { size: size as u64, root: self.tree(size).root() };
        attest(Bulletin { nonces, era: 0, sequence: 0, tables: self.tables.head(), catalogue })
    }
}
