//! What an install has kept of earlier calls. All but the record is only a hint, and any of it may be missing.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use ridgeline_proof::Name;
use ridgeline_release::Manifest;

use crate::record::Record;

/// A release that a delta can start from, or that the disk says so of.
#[derive(Debug)]
pub(crate) struct Base {
    pub name: Name,
    /// Its manifest, which may be damaged or empty.
    pub encoded: Arc<Vec<u8>>,
    decoded: OnceLock<Option<Arc<Manifest>>>,
}

impl Base {
    pub fn new(name: Name, encoded: Vec<u8>) -> Self {
        Self { name, encoded: Arc::new(encoded), decoded: OnceLock::new() }
    }

    /// Its manifest, unless that is damaged. The first call blocks.
    pub fn manifest(&self) -> Option<&Arc<Manifest>> {
        self.decoded.get_or_init(|| Manifest::decode(&self.encoded).ok().map(Arc::new)).as_ref()
    }
}

#[derive(Debug, Default)]
pub(crate) struct Kept {
    pub installed: Option<Base>,
    pub record: Arc<Record>,
    /// The other release that was preloaded last.
    pub preloaded: Option<Base>,
    /// Where the manifests of an unfinished update and of the release before would be. They are
    /// seldom of use, so they stay on the disk.
    pub others: Vec<PathBuf>,
    /// What the caller has downloaded as the release's manifest, unchecked.
    pub given: Option<Arc<[u8]>>,
}

impl Kept {
    /// The installed release's manifest, or nothing.
    pub fn installed_manifest(&self) -> &[u8] {
        self.installed.as_ref().map_or(&[], |it| &it.encoded)
    }

    /// The releases to look for a delta from, the likeliest to have a short one first.
    pub fn bases(&self) -> impl Iterator<Item = &Base> {
        self.preloaded.iter().chain(&self.installed).filter(|it| !it.encoded.is_empty())
    }
}
