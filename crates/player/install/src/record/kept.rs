//! What an install has kept of earlier calls. All but the record is only a hint, and any of it may be missing.

use std::env::consts::OS;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use ridgeline_proof::{Hash, Name};
use ridgeline_release::{Content, Header, Manifest};

use crate::base::error::Error;
use crate::base::files::digest;
use crate::record::parts::{Choices, Selection, Wish, list_of};
use crate::record::rows::Record;

/// A release that a delta can start from, or that the disk says so of.
#[derive(Debug)]
pub(crate) struct Base {
    pub name: Name,
    pub kept: KeptManifest,
}

impl Base {
    pub fn new(name: Name, encoded: Vec<u8>) -> Self {
        let length = encoded.len() as u64;
        let encoded = Encoded::Memory(Arc::new(encoded));
        Self { name, kept: KeptManifest { encoded, length, decoded: OnceLock::new() } }
    }

    /// As [`KeptManifest::decoded`].
    pub fn manifest(&self) -> Option<&Arc<Manifest>> {
        self.kept.decoded()
    }
}

/// A manifest that may be damaged or empty. A large game's has over 100 MB, so one that is on the disk
/// is read only for as long as it is needed.
#[derive(Debug)]
pub(crate) struct KeptManifest {
    encoded: Encoded,
    pub length: u64,
    decoded: OnceLock<Option<Arc<Manifest>>>,
}

#[derive(Debug)]
enum Encoded {
    Memory(Arc<Vec<u8>>),
    File(PathBuf),
}

impl KeptManifest {
    pub fn at(path: PathBuf) -> Self {
        let length = path.metadata().map_or(0, |found| found.len());
        Self { encoded: Encoded::File(path), length, decoded: OnceLock::new() }
    }

    /// Blocks.
    pub fn encoded(&self) -> Arc<Vec<u8>> {
        match &self.encoded {
            Encoded::Memory(bytes) => bytes.clone(),
            Encoded::File(path) => Arc::new(fs::read(path).unwrap_or_default()),
        }
    }

    /// `None` if it is damaged. The first call blocks.
    pub fn decoded(&self) -> Option<&Arc<Manifest>> {
        let decode = || match &self.encoded {
            Encoded::Memory(bytes) => Manifest::decode(bytes).ok(),
            Encoded::File(path) => Manifest::read(File::open(path).ok()?).ok(),
        };
        self.decoded.get_or_init(|| decode().map(Arc::new)).as_ref()
    }

    pub fn is(&self, other: &[u8]) -> bool {
        match &self.encoded {
            _ if self.length != other.len() as u64 => false,
            Encoded::Memory(bytes) => **bytes == other,
            Encoded::File(path) => File::open(path).and_then(digest).ok() == Some(Hash::of(other)),
        }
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
    /// The installed release's manifest, or nothing. Blocks.
    pub fn installed_manifest(&self) -> Arc<Vec<u8>> {
        self.installed.as_ref().map(|base| base.kept.encoded()).unwrap_or_default()
    }

    /// The installed release's manifest, if that has parts or ships files once. The first call blocks.
    pub fn manifest_with_parts(&self) -> Option<&Manifest> {
        self.record.parts.installed.as_ref()?;
        self.installed.as_ref()?.manifest().map(Arc::as_ref)
    }

    /// Whether the record's parts were chosen among those of this release. Its name may have been freed and
    /// published again since. Blocks.
    pub fn has_chosen_for(&self, release: &Name, manifest: &Manifest) -> bool {
        // An unfinished record is ahead of the installed manifest.
        let installed = self.manifest_with_parts().filter(|_| !self.record.is_unfinished);
        self.record.release.as_ref() == Some(release)
            && self.record.parts.installed.is_some() == manifest.parts().is_some()
            && installed.is_none_or(|installed| installed.parts() == manifest.parts())
    }

    /// What the install at `root` is to have of a release. Blocks.
    pub fn next_parts(
        &self,
        root: &Path,
        release: &Name,
        manifest: &Manifest,
        wish: &Wish,
        choices: Choices,
    ) -> Result<Selection, Error> {
        let record = &self.record;
        let looks = !self.has_chosen_for(release, manifest) && root.is_dir();
        let has_file = |path: &str| {
            let is_ours = || record.release.is_none() || record.rows.contains_key(path);
            looks && is_ours() && root.join(path).is_file()
        };
        let earlier = self.manifest_with_parts().map_or(&[][..], list_of);
        let next = match choices {
            Choices::Stay => record.parts.keeping_files(manifest, earlier, has_file, wish, OS)?,
            Choices::Lapse => {
                Selection::default().keeping_files(manifest, &[], |_| false, wish, OS)?
            }
        };
        Ok(if manifest.parts().is_some() { next } else { next.undivided() })
    }

    pub fn has_installed_manifest(&self) -> bool {
        self.installed.as_ref().is_some_and(|base| base.kept.length > 0)
    }

    /// Whether the installed release has this manifest. Blocks.
    pub fn is_installed(&self, encoded: &[u8]) -> bool {
        self.installed.as_ref().is_some_and(|base| base.kept.is(encoded))
    }

    /// Forgets the installed manifest unless it has the bytes that its own header lists. Otherwise a file with the
    /// right digest would be taken to have false chunks. Blocks.
    pub fn drop_damaged_manifest(&mut self) {
        let Some(base) = &mut self.installed else { return };
        let encoded = base.kept.encoded();
        let is_intact = Header::decode(&encoded).is_ok_and(|header| {
            Content::of(&encoded[header.length..]).is_ok_and(|body| body.chunks == header.chunks)
        });
        if !is_intact {
            *base = Base::new(base.name.clone(), Vec::new());
        }
    }

    /// The releases to look for a delta from, the likeliest to have a short one first.
    pub fn bases(&self) -> impl Iterator<Item = &Base> {
        self.preloaded.iter().chain(&self.installed).filter(|it| it.kept.length > 0)
    }
}
