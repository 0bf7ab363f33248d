//! A follower's copy of the catalogue, which a compaction replaces while it is being read.

use std::io;
use std::sync::Arc;

use arc_swap::ArcSwap;
use ridgeline_catalogue::Catalogue;
use ridgeline_proof::NameId;
use ridgeline_proof::catalogue::{Entry, EntryProof};

/// Each call reads the catalogue that is current then, as the [`Catalogue`] method of its name does.
pub struct CatalogueCopy(ArcSwap<Catalogue>);

#[expect(missing_docs, reason = "the type's docs describe them")]
impl CatalogueCopy {
    pub fn size(&self) -> u64 {
        self.0.load().size()
    }

    pub fn keeps(&self, position: u64) -> bool {
        self.0.load().keeps(position)
    }

    pub fn may_contain(&self, name: &NameId) -> bool {
        self.0.load().may_contain(name)
    }

    pub fn lookup(&self, name: &NameId, wait: bool) -> io::Result<Option<(u64, Entry)>> {
        self.0.load().lookup(name, wait)
    }

    pub fn latest(&self, name: &NameId, wait: bool) -> io::Result<Option<(u64, Entry)>> {
        self.0.load().latest(name, wait)
    }

    pub fn entry(&self, position: u64) -> io::Result<Entry> {
        self.0.load().entry(position)
    }

    pub fn prove(&self, position: u64, size: u64, wait: bool) -> io::Result<EntryProof> {
        self.0.load().prove(position, size, wait)
    }
}

impl CatalogueCopy {
    pub(crate) fn new(catalogue: Catalogue) -> Self {
        Self(ArcSwap::from_pointee(catalogue))
    }

    /// The catalogue of this moment. Once it is replaced, it grows no more.
    pub fn current(&self) -> Arc<Catalogue> {
        self.0.load_full()
    }

    /// Puts a [`Catalogue::successor`] in its place. Nothing may be appended meanwhile.
    pub(crate) fn replace(&self, successor: Catalogue) -> io::Result<()> {
        self.0.store(Arc::new(self.current().give_way(successor)?));
        Ok(())
    }
}
