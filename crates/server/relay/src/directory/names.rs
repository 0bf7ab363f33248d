//! The catalogue's entries and proofs that are in use, kept in memory.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use foldhash::fast::RandomState;
use parking_lot::RwLock;
use prometheus_client::metrics::counter::Counter;
use quick_cache::sync::{Cache, DefaultLifecycle, GuardResult};
use quick_cache::{OptionsBuilder, Weighter};
use ridgeline_follower::CatalogueCopy;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::{BoundFile, NameId, codec};
use ridgeline_wire::Refusal;

use super::later::{Later, Need};
use crate::limits::{BINDINGS_BYTES, PROOFS_BYTES};

/// A name's latest entry.
#[derive(Clone)]
pub struct Latest {
    pub position: u64,
    /// `None` if the name is retired.
    pub file: Option<Arc<BoundFile>>,
}

impl Latest {
    fn of(position: u64, entry: Entry) -> Result<Self, Refusal> {
        let Entry::Bind(binding) = entry else { return Ok(Self { position, file: None }) };
        let file = BoundFile::new(binding).or(Err(Refusal::Unavailable))?;
        Ok(Self { position, file: Some(Arc::new(file)) })
    }
}

/// Whether a look-up may wait for the disk. Memory includes the page cache.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    Memory,
    Disk,
}

/// Why a look-up has no result.
pub enum Lack {
    Refused(Refusal),
    /// Try again with [`Reach::Disk`], on a thread that may block.
    NotInMemory,
}

impl From<Refusal> for Lack {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl From<Lack> for Refusal {
    fn from(lack: Lack) -> Self {
        match lack {
            Lack::Refused(refusal) => refusal,
            Lack::NotInMemory => Self::Busy,
        }
    }
}

impl From<io::Error> for Lack {
    /// The follower notices a damaged catalogue, and fetches it again.
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::WouldBlock => Self::NotInMemory,
            // A proof for a size that is inside a gap.
            io::ErrorKind::NotFound => Self::Refused(Refusal::Stale),
            _ => Self::Refused(Refusal::Unavailable),
        }
    }
}

/// An entry's position, and the size of the catalogue that it is proved against.
type ProofId = (u64, u64);

pub struct Names {
    latest: Cache<NameId, Latest, Footprint, RandomState>,
    proofs: Cache<ProofId, Bytes, Footprint, RandomState>,
    /// With the position of its first entry.
    later: OnceLock<(u64, RwLock<Later>)>,
    lookups: Counter,
}

impl Names {
    pub fn new(lookups: Counter) -> Self {
        Self {
            latest: cache(BINDINGS_BYTES),
            proofs: cache(PROOFS_BYTES),
            later: OnceLock::new(),
            lookups,
        }
    }

    /// Finds a name's latest entry. A false name is refused from memory, and is not remembered.
    pub fn latest(
        &self,
        catalogue: &CatalogueCopy,
        name: &NameId,
        reach: Reach,
    ) -> Result<Latest, Lack> {
        if let Some(later) = self.later.get().and_then(|(_, later)| later.read().get(name)) {
            return Ok(later?);
        }
        let is_unsure = || self.later.get().is_some_and(|(_, later)| later.read().may_lack(name));
        if !catalogue.may_contain(name) {
            return Err(if is_unsure() { Refusal::Busy } else { Refusal::NotFound }.into());
        }
        remembered(&self.latest, name, reach, |wait| {
            if is_unsure() {
                return Err(Refusal::Busy.into());
            }
            self.lookups.inc();
            let (position, entry) = catalogue.latest(name, wait)?.ok_or(Refusal::NotFound)?;
            Ok(Latest::of(position, entry)?)
        })
    }

    /// The encoded proof of an entry.
    pub fn proof(
        &self,
        catalogue: &CatalogueCopy,
        id: ProofId,
        reach: Reach,
    ) -> Result<Bytes, Lack> {
        if !catalogue.keeps(id.0) {
            // It was remembered from before a compaction.
            self.latest.clear();
            return Err(Refusal::Stale.into());
        }
        remembered(&self.proofs, &id, reach, |wait| {
            self.lookups.inc();
            Ok(codec::encode(&catalogue.prove(id.0, id.1, wait)?).into_boxed_slice().into())
        })
    }

    /// Takes entries from `first` on, which the catalogue will never have.
    pub fn note_later(&self, catalogue: &CatalogueCopy, first: u64, entries: &[Entry]) {
        let (_, later) = self.later.get_or_init(|| (first, RwLock::default()));
        for (position, entry) in (first..).zip(entries) {
            let Some(name) = entry.name().map(|name| name.id()) else { continue };
            let may_end_response = entry.withdrawn().is_some() && catalogue.may_contain(&name);
            let need = if may_end_response || self.latest.contains_key(&name) {
                Need::Essential
            } else {
                Need::Optional
            };
            let latest = Latest::of(position, entry.clone());
            let bytes = latest.as_ref().map_or(0, |latest| Footprint.weight(&name, latest));
            let is_kept = later.write().note(name, latest, bytes, need);
            if !is_kept {
                // It may just be being read.
                self.forget(&name);
            }
        }
    }

    /// Whether the first `size` entries include such a one.
    pub fn is_beyond_catalogue(&self, size: u64) -> bool {
        self.later.get().is_some_and(|(first, _)| size > *first)
    }

    pub fn forget(&self, name: &NameId) {
        self.latest.remove(name);
    }

    pub fn clear(&self) {
        self.latest.clear();
        self.proofs.clear();
    }
}

/// What `cache` has for `key`, or else what `read` gives. It is told whether it may wait for the disk.
fn remembered<K: Clone + Eq + std::hash::Hash, V: Clone>(
    cache: &Cache<K, V, Footprint, RandomState>,
    key: &K,
    reach: Reach,
    read: impl FnOnce(bool) -> Result<V, Lack>,
) -> Result<V, Lack>
where
    Footprint: Weighter<K, V>,
{
    let wait = reach == Reach::Disk;
    match cache.get_value_or_guard(key, (!wait).then_some(Duration::ZERO)) {
        GuardResult::Value(value) => Ok(value),
        // A `forget` during the read cancels the insert, so an entry that is overtaken is not kept.
        GuardResult::Guard(guard) => read(wait).inspect(|value| _ = guard.insert(value.clone())),
        GuardResult::Timeout => Err(Lack::NotInMemory),
    }
}

fn cache<K: Eq + std::hash::Hash, V: Clone>(bytes: u64) -> Cache<K, V, Footprint, RandomState>
where
    Footprint: Weighter<K, V>,
{
    // Few shards, because each must have room for the binding of the largest file.
    let options = OptionsBuilder::new().shards(4).weight_capacity(bytes).build();
    let options = options.expect("the capacity is set");
    Cache::with_options(options, Footprint, RandomState::default(), DefaultLifecycle::default())
}

#[derive(Clone)]
struct Footprint;

impl Footprint {
    /// An item's place in the cache's own tables, and the allocator's headers.
    const OVERHEAD: usize = 160;
}

impl Weighter<NameId, Latest> for Footprint {
    fn weight(&self, _: &NameId, latest: &Latest) -> u64 {
        let bytes = |file: &BoundFile| {
            size_of_val(file) + file.name.as_str().len() + size_of_val(&file.trees[..])
        };
        (Self::OVERHEAD + latest.file.as_deref().map_or(0, bytes)) as u64
    }
}

impl Weighter<ProofId, Bytes> for Footprint {
    fn weight(&self, _: &ProofId, proof: &Bytes) -> u64 {
        (Self::OVERHEAD + proof.len()) as u64
    }
}
