//! The parts of a release, made in order.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::HashMap;
use futures_util::future::try_join;
use rayon::prelude::*;
use ridgeline_durable::blocking;
use ridgeline_install::Release;
use ridgeline_proof::{Hash, Name, NameError, PayloadHash};
use ridgeline_recipe::Relations;
use ridgeline_release::limits::LOOK_UP_BYTES;
use ridgeline_release::{
    Content, DeltaIndex, DraftError, Layout, Listing, Manifest, Node, Places, Secret, ancestors,
    ancestors_name, blind_name, block_name, delta_name, parts_mark_name, placed, reclaimed,
    reclaimed_name, secret_mark_name, total_length,
};
use tempfile::{NamedTempFile, TempDir};

use crate::delta::Written;
use crate::disclosure::Access;
use crate::limits::{LONG_FILE_BYTES, MANIFEST_SAVING_BYTES_MIN, PROGRESS_STEP_BYTES};
use crate::material::{Material, Spool};
use crate::pairing::Changes;
use crate::patching;
use crate::{blocks, delta, relating, scan};

/// What a draft is doing. The blocks and the deltas are made side by side.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Reading the files.
    Scanning,
    /// Making blocks.
    Compressing,
    /// Fetching the chunks of a base that the build has dropped.
    Downloading,
    /// Making a delta.
    Comparing,
}

/// How to make a release.
#[derive(Clone)]
pub struct Options {
    /// Encrypts the release.
    pub secret: Option<Secret>,
    /// The listing is of one file, which the release is to stand for.
    pub single_file: bool,
    /// The bases that need a ticket. A delta from one holds no byte that only the base has.
    pub paid_bases: BTreeSet<Name>,
    /// A folder with a base's files, or many of them. What it has of a base is not downloaded.
    pub previous_folder: Option<PathBuf>,
    /// Hears of the bytes done in a stage, and of their total.
    pub progress: Arc<dyn Fn(Stage, u64, u64) + Send + Sync>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            secret: None,
            single_file: false,
            paid_bases: BTreeSet::new(),
            previous_folder: None,
            progress: Arc::new(|_, _, _| {}),
        }
    }
}

/// What a pass over a file has found, so that the publisher need not read it to sign it.
#[derive(Clone, Debug)]
pub struct Segments {
    /// The file's length.
    pub length: u64,
    /// The hash of each of its segments.
    pub hashes: Arc<[PayloadHash]>,
}

/// Where the bytes of a [`Part`] are.
#[derive(Clone, Debug)]
pub enum Bytes {
    /// In a file of the build.
    Build {
        /// The file.
        path: PathBuf,
        /// The publish must fail unless the file still has this digest.
        digest: Hash,
        /// A long file of the previous release that has the same digest.
        original: Option<Name>,
        /// Those of a long file that is new.
        segments: Option<Segments>,
    },
    /// In a temporary file, which lasts as long as the draft.
    Temporary(PathBuf),
    /// Here.
    Memory(Vec<u8>),
    /// Under this published name.
    Published(Name),
}

impl Bytes {
    /// A published name that has these bytes.
    pub fn original(&self) -> Option<&Name> {
        match self {
            Self::Build { original, .. } => original.as_ref(),
            Self::Published(original) => Some(original),
            _ => None,
        }
    }

    /// Their digest, unless they are only under a published name. Blocks.
    pub fn digest(&self) -> io::Result<Option<Hash>> {
        Ok(match self {
            Self::Build { digest, .. } => Some(*digest),
            Self::Temporary(path) => Some(Hash(
                blake3::Hasher::new().update_reader(File::open(path)?)?.finalize().into(),
            )),
            Self::Memory(bytes) => Some(Hash::of(bytes)),
            Self::Published(_) => None,
        })
    }
}

/// A name to publish.
#[derive(Clone, Debug)]
pub struct Part {
    /// The name.
    pub name: Name,
    /// Its bytes.
    pub bytes: Bytes,
}

/// A release that is ready to publish: first every part, then the manifest under the release's own
/// name. Dropping it deletes its temporary files.
pub struct Draft {
    /// The files, unless the release is secret, and all that goes under `.ridgeline`.
    pub parts: Vec<Part>,
    /// The manifest as it is published.
    pub published_manifest: Vec<u8>,
    /// About how many bytes a first install downloads.
    pub install_bytes: u64,
    /// For each base, about how many bytes an update from it downloads. One that could not be
    /// downloaded has no delta.
    pub update_bytes: Vec<Result<u64, ridgeline_install::Error>>,
    /// How the parts follow from each other, and from the first base. A secret release has none.
    pub relations: Relations,
    manifest: Arc<Manifest>,
    scanned: Arc<Scanned>,
}

/// A draft without the deltas from its bases.
struct Compressed {
    draft: Draft,
    /// For each base, an index without patches.
    indexes: Vec<DeltaIndex>,
    blocks: Vec<blocks::Made>,
    from_nothing: Written,
}

/// A build that has been read. Its blocks and its patches are made from this, side by side.
struct Scanned {
    name: Name,
    folder: PathBuf,
    /// It has no blocks yet.
    manifest: Manifest,
    /// Each file's own name, unless the release is secret.
    names: Vec<Name>,
    /// The entries that it takes back from players.
    reclaimed: Vec<u32>,
    /// By their files' digests.
    segments: HashMap<Hash, Segments>,
    /// The previous release, if it has the same secret.
    alike: Option<Release>,
    options: Options,
    scratch: TempDir,
}

impl Draft {
    /// Reads and compresses what `listing` has, apart from what `previous` has already, and makes a
    /// delta from each of `bases`. A public release can have none from a secret one.
    pub async fn make(
        listing: Listing,
        name: Name,
        previous: Option<Release>,
        bases: Vec<Release>,
        options: Options,
    ) -> Result<Self, DraftError> {
        let scanned = Arc::new(blocking(|| Scanned::read(listing, name, previous, options)).await?);
        let (shared, earlier) = (scanned.clone(), bases.clone());
        // Blocks keep every thread of a pool until the last is made. On the common one they would hold up the
        // download of a base, which sorts its chunks there.
        let compressing = blocking(move || match rayon::ThreadPoolBuilder::new().build() {
            Ok(own) => own.install(|| shared.compress(&earlier)),
            Err(_) => shared.compress(&earlier),
        });
        let comparing = async {
            let mut patches = Vec::new();
            for base in &bases {
                patches.push(scanned.compare(base).await?);
            }
            Ok(patches)
        };
        let (compressed, patches) = try_join(compressing, comparing).await?;
        let Compressed { mut draft, indexes, blocks, from_nothing } = compressed;
        blocking(move || {
            let mut first = None;
            for ((base, index), patches) in bases.iter().zip(indexes).zip(patches) {
                let bytes = match patches {
                    Ok(patches) => {
                        let delta = draft.add_delta(base, index, patches)?;
                        let bytes = LOOK_UP_BYTES + delta.cost + delta.rest_cost;
                        first.get_or_insert((base, delta));
                        Ok(bytes)
                    }
                    Err(error) => Err(error),
                };
                draft.update_bytes.push(bytes);
            }
            if draft.scanned.options.secret.is_none() {
                let made = relating::Made {
                    name: &draft.scanned.name,
                    manifest: &draft.manifest,
                    manifest_bytes: draft.published_manifest.len(),
                    blocks: &blocks,
                    from_nothing: &from_nothing,
                };
                draft.relations = relating::relate(&made, first.as_ref());
            }
            Ok(draft)
        })
        .await
    }

    /// What the release holds.
    pub fn manifest(&self) -> &Arc<Manifest> {
        &self.manifest
    }

    /// Adds the list by which players find a chain of deltas: the releases before this one, latest
    /// first.
    pub fn add_ancestors(&mut self, names: &[Name]) -> Result<(), DraftError> {
        self.add_ancestors_with_marks(names, &[])
    }

    /// The same, and vouches for the earlier releases that have these `marks`.
    pub fn add_ancestors_with_marks(
        &mut self,
        names: &[Name],
        marks: &[ancestors::Mark],
    ) -> Result<(), DraftError> {
        let name = own(ancestors_name(&self.scanned.name))?;
        self.parts
            .push(Part { name, bytes: Bytes::Memory(ancestors::encode_with_marks(names, marks)) });
        Ok(())
    }

    fn add_delta(
        &mut self,
        base: &Release,
        index: DeltaIndex,
        patches: Vec<patching::Made>,
    ) -> Result<Written, DraftError> {
        let manifests = [&**base.manifest(), &self.manifest];
        let (part, delta) =
            self.scanned.write_delta(Some(base.name()), manifests, index, patches)?;
        self.parts.push(part);
        Ok(delta)
    }
}

impl Scanned {
    fn read(
        listing: Listing,
        name: Name,
        previous: Option<Release>,
        options: Options,
    ) -> Result<Self, DraftError> {
        // Every refusal comes before the slow part.
        let named = listing
            .files()
            .filter(|_| options.secret.is_none())
            .map(|(path, _)| name.join(path).map_err(|why| DraftError::Name(path.into(), why)));
        let names = named.collect::<Result<Vec<_>, _>>()?;
        own(delta_name(&name, Some(&name)))?;
        let scratch = private_folder().map_err(DraftError::Temporary)?;

        let (nothing, report) = (Manifest::default(), &*options.progress);
        let base = previous.as_ref().map_or(&nothing, |it| it.manifest());
        let gauge = Gauge::new(report, Stage::Scanning, listing.lengths().sum());
        let (entries, segments) = scan::scan(&listing, base, &gauge)?;
        let manifest = Manifest::new(entries)?;
        let manifest = manifest.with_parts(listing.outline().parts().cloned())?;
        let alike = previous.filter(|it| it.secret() == options.secret.as_ref());
        let folder = listing.folder().to_owned();
        let reclaimed = listing.reclaimed().to_vec();
        Ok(Self { name, folder, manifest, names, reclaimed, segments, alike, options, scratch })
    }

    fn compress(self: Arc<Self>, bases: &[Release]) -> Result<Compressed, DraftError> {
        let (secret, nothing) = (self.options.secret.as_ref(), Manifest::default());
        let base = self.alike.as_ref().map_or(&nothing, |it| it.manifest());
        let total = self.manifest.files().map(|(_, content)| content.length()).sum();
        let gauge = Gauge::new(&*self.options.progress, Stage::Compressing, total);
        let build = (&self.manifest, self.folder.as_path());
        let blocks = blocks::make(build, base, secret, self.scratch.path(), &gauge)?;

        let mut parts = self.parts(&blocks)?;
        let manifest = with_blocks(self.manifest.clone(), &blocks, &self.options)?;
        let encoded = manifest.encode()?;
        // The delta from nothing is the manifest compressed, and what to preload without the secret.
        let index = |base: &[u8]| DeltaIndex::new(base, &encoded, Vec::new());
        let (from_nothing, indexes) = rayon::join(
            || self.write_delta(None, [&nothing, &manifest], index(&[]), Vec::new()),
            || bases.par_iter().map(|base| index(base.encoded())).collect(),
        );
        let published_manifest = match secret {
            Some(secret) => Manifest::encrypt(&encoded, secret)?,
            None => encoded,
        };
        if manifest.parts().is_some() {
            let bytes = Bytes::Memory(Hash::of(&published_manifest).0.to_vec());
            parts.push(Part { name: own(parts_mark_name(&self.name))?, bytes });
        }
        if !self.reclaimed.is_empty() {
            let list = reclaimed::encode(Hash::of(&published_manifest), &self.reclaimed, secret);
            parts.push(Part { name: own(reclaimed_name(&self.name))?, bytes: Bytes::Memory(list) });
        }
        let (part, from_nothing) = from_nothing?;
        let mut manifest_bytes = published_manifest.len() as u64;
        if secret.is_some() || from_nothing.cost + MANIFEST_SAVING_BYTES_MIN <= manifest_bytes {
            parts.push(part);
            manifest_bytes = from_nothing.cost;
        }
        let draft = Draft {
            parts,
            published_manifest,
            install_bytes: LOOK_UP_BYTES + manifest_bytes + from_nothing.rest_cost,
            update_bytes: Vec::new(),
            relations: Relations::default(),
            manifest: Arc::new(manifest),
            scanned: self,
        };
        Ok(Compressed { draft, indexes, blocks, from_nothing })
    }

    /// The files, the blocks, and a secret release's marks.
    fn parts(&self, blocks: &[blocks::Made]) -> Result<Vec<Part>, DraftError> {
        let alike = self.alike.as_ref();
        let earlier = alike.into_iter().flat_map(|it| it.manifest().files());
        let long = earlier.filter(|(_, content)| content.length() > LONG_FILE_BYTES);
        let long: HashMap<_, _> = long.map(|(path, content)| (content.digest, path)).collect();
        let file = |(name, (path, &Content { digest, .. })): (_, (&str, _))| {
            let original =
                alike.zip(long.get(&digest)).and_then(|(base, it)| base.name().join(it).ok());
            let path = self.folder.join(path);
            let segments = self.segments.get(&digest).cloned();
            Part { name, bytes: Bytes::Build { path, digest, original, segments } }
        };
        let files = self.names.iter().cloned().zip(self.manifest.files());
        let mut parts: Vec<_> = files.map(file).collect();
        for (made, number) in blocks.iter().zip(0..).filter(|(made, _)| made.has_file()) {
            let bytes = match alike.zip(made.same_as) {
                Some((base, number)) => Bytes::Published(own(block_name(base.name(), number))?),
                None => Bytes::Temporary(self.scratch.path().join(number.to_string())),
            };
            parts.push(Part { name: own(block_name(&self.name, number))?, bytes });
        }
        if let Some(secret) = &self.options.secret {
            let empty = |name| Part { name, bytes: Bytes::Memory(Vec::new()) };
            parts.push(empty(own(secret_mark_name(&self.name))?));
            // A name with no folder cannot be taken for a path in another release.
            if secret.has_blind_names() && self.name.folders().next().is_some() {
                parts.push(empty(own(blind_name(&self.name, secret))?));
            }
        }
        Ok(parts)
    }

    /// Makes the patches from `base`. The inner error says that it cannot be downloaded.
    async fn compare(
        self: &Arc<Self>,
        base: &Release,
    ) -> Result<Result<Vec<patching::Made>, ridgeline_install::Error>, DraftError> {
        let is_paid = self.options.paid_bases.contains(base.name());
        let access = if is_paid { Access::Paid } else { Access::Free };
        let base_use = delta::allowed_use(base, access, self.options.secret.as_ref())?;
        let (this, old) = (self.clone(), base.manifest().clone());
        let scratch = TempDir::new_in(self.scratch.path()).map_err(DraftError::Temporary)?.keep();
        let changes = blocking(move || Changes::between(&old, &this.manifest)).await;
        if changes.targets.is_empty() {
            return Ok(Ok(Vec::new()));
        }
        let old = Spool::new(&scratch).map_err(DraftError::Temporary)?;
        let (mut gone, progress) = (changes.gone(), self.options.progress.clone());
        if let Some(folder) = self.options.previous_folder.clone() {
            let (old, manifest) = (old.clone(), base.manifest().clone());
            let copied = blocking(move || old.copy((&manifest, &folder), &gone)).await;
            gone = copied.map_err(DraftError::Temporary)?;
        }
        let total = total_length(&gone);
        progress(Stage::Downloading, 0, total);
        let count = move |done| progress(Stage::Downloading, done, total);
        if let Err(error) = old.download(base, &gone, count).await {
            return Ok(Err(error));
        }
        let this = self.clone();
        blocking(move || {
            let Self { folder, manifest, options, .. } = &*this;
            let files = manifest.files().map(|(path, it)| (folder.join(path), placed(&it.chunks)));
            let material = Material { build: Places::new(files), downloaded: &old };
            let total = changes.targets.iter().map(|target| target.bytes).sum();
            let gauge = Gauge::new(&*options.progress, Stage::Comparing, total);
            patching::patches(
                &changes,
                &material,
                options.secret.as_ref(),
                base_use,
                &scratch,
                &gauge,
            )
            .map(Ok)
        })
        .await
    }

    fn write_delta(
        &self,
        base: Option<&Name>,
        manifests: [&Manifest; 2],
        index: DeltaIndex,
        patches: Vec<patching::Made>,
    ) -> Result<(Part, Written), DraftError> {
        let name = own(delta_name(&self.name, base))?;
        let write = || {
            let (file, path) = NamedTempFile::new_in(self.scratch.path())?.keep()?;
            let written =
                delta::write(manifests, index, patches, self.options.secret.as_ref(), file)?;
            Ok((path, written))
        };
        let (path, written) = write().map_err(DraftError::Temporary)?;
        Ok((Part { name, bytes: Bytes::Temporary(path) }, written))
    }
}

fn with_blocks(
    scanned: Manifest,
    blocks: &[blocks::Made],
    options: &Options,
) -> Result<Manifest, DraftError> {
    let parts = scanned.parts().cloned();
    let (mut entries, mut packed) =
        (scanned.into_entries(), blocks.iter().flat_map(|it| &it.packed));
    for entry in &mut entries {
        if let Node::File { content, .. } = &mut entry.node {
            content
                .chunks
                .iter_mut()
                .zip(&mut packed)
                .for_each(|(chunk, packed)| chunk.packed = *packed);
        }
    }
    let blocks = blocks.iter().map(|made| made.block.clone()).collect();
    let layout =
        Layout { blocks, secret: options.secret.is_some(), single_file: options.single_file };
    Ok(Manifest::new(entries)?.with_layout(layout)?.with_parts(parts)?)
}

/// A temporary folder that only its owner can enter, since even a public build is not out yet.
pub(crate) fn private_folder() -> std::io::Result<TempDir> {
    let mut builder = tempfile::Builder::new();
    #[cfg(unix)]
    builder.permissions(std::os::unix::fs::PermissionsExt::from_mode(0o700));
    builder.prefix("ridgeline-draft-").tempdir()
}

/// The name of one of the release's own parts.
pub(crate) fn own(name: Result<Name, NameError>) -> Result<Name, DraftError> {
    name.map_err(|why| DraftError::Name(ridgeline_release::STATE_FOLDER.into(), why))
}

/// Counts one stage's bytes, from any thread.
pub(crate) struct Gauge<'a> {
    report: &'a (dyn Fn(Stage, u64, u64) + Sync),
    stage: Stage,
    done: AtomicU64,
    total: u64,
}

impl<'a> Gauge<'a> {
    pub fn new(report: &'a (dyn Fn(Stage, u64, u64) + Sync), stage: Stage, total: u64) -> Self {
        report(stage, 0, total);
        Self { report, stage, done: AtomicU64::new(0), total }
    }

    pub fn add(&self, bytes: u64) {
        let done = self.done.fetch_add(bytes, Ordering::Relaxed) + bytes;
        if done >= self.total || done % PROGRESS_STEP_BYTES < bytes {
            (self.report)(self.stage, done, self.total);
        }
    }
}
