//! Keeps replaced files that have rotted or may be another game's, in about the room of the patches since.
//!
//! Of such a file, only its list of chunks is stored, and those chunks that the installed release
//! lacks. So before any later release takes away a chunk that a list needs, that chunk is stored too.
//! `replaced/N.list` has what one update added, and `replaced/N.chunks` its chunks, end to end.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use ridgeline_durable::{folder_of, if_present, state_file, sync_folder_if_able};
use ridgeline_proof::Hash;
use ridgeline_release::{
    Chunk, ChunkReader, Content, Manifest, Places, STATE_FOLDER, placed, total_length,
};
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

use crate::base::error::{Error, at};
use crate::base::files::{create_anew, replace_file};
use crate::base::names::REPLACED;
use crate::base::sections::write_at;
use crate::base::threads::blocking;
use crate::base::volume::set_executable;
use crate::fetch::release::Release;
use crate::record::locking;
use crate::record::rows::{read_manifest, read_or_default};
use crate::record::site::Site;
use crate::stage::Layout;
use crate::survey::changes::{Changes, Fate};
use crate::survey::found::{Disk, Found};
use crate::survey::method::Method;

const FORMAT: u8 = 1;

/// A file that an update has replaced, and has kept as a difference. See [`restore`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ReplacedFile {
    /// Where it was in the install.
    pub path: String,
    /// Its length.
    pub length: u64,
}

#[derive(Debug, Serialize, Deserialize)]
struct Recipe {
    path: String,
    executable: bool,
    content: Content,
}

/// What one update adds.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Batch {
    recipes: Vec<Recipe>,
    chunks: Vec<Chunk>,
}

impl Batch {
    /// The room that it takes.
    pub fn bytes(&self) -> u64 {
        let listed = self.recipes.iter().map(|recipe| {
            size_of::<Recipe>() + recipe.path.len() + size_of_val(&recipe.content.chunks[..])
        });
        total_length(&self.chunks) + (listed.sum::<usize>() + size_of_val(&self.chunks[..])) as u64
    }
}

/// All that is kept.
pub(crate) struct Store {
    folder: PathBuf,
    recipes: Vec<Recipe>,
    chunks: Places,
    /// The number of the latest batch.
    latest: u64,
}

impl Store {
    pub fn read(root: &Path) -> Result<Self, Error> {
        let folder = root.join(STATE_FOLDER).join(REPLACED);
        let mut numbers = Vec::new();
        for file in if_present(fs::read_dir(&folder)).map_err(at(&folder))?.into_iter().flatten() {
            let name = file.map_err(at(&folder))?.file_name();
            let number = name.to_str().and_then(|name| name.strip_suffix(".list"));
            numbers.extend(number.and_then(|number| number.parse::<u32>().ok()));
        }
        numbers.sort_unstable();
        let mut store = Self { folder, recipes: Vec::new(), chunks: Places::default(), latest: 0 };
        for number in numbers {
            store.latest = number.into();
            store.add(read_or_default(&store.path("list"), FORMAT)?);
        }
        Ok(store)
    }

    pub fn is_empty(&self) -> bool {
        self.recipes.is_empty()
    }

    /// What must be stored before `changes` bring the `disk` to `wanted`.
    pub fn plan(
        &self,
        changes: &Changes,
        disk: &Disk,
        wanted: &Manifest,
        layout: &Layout,
    ) -> Batch {
        let known: HashSet<(&str, Hash)> =
            self.recipes.iter().map(|recipe| (&*recipe.path, recipe.content.digest)).collect();
        let mut recipes = Vec::new();
        for (path, fate) in changes.fates(wanted) {
            if let Fate::KeepDifference(_) = fate
                && let Found::File { executable, content: Some(content), .. } = &disk.found[path]
                && !known.contains(&(path, content.digest))
            {
                let executable = *executable == Some(true);
                let content = Content::clone(content);
                recipes.push(Recipe { path: path.into(), executable, content });
            }
        }
        if changes.actions.is_empty() || (recipes.is_empty() && self.is_empty()) {
            return Batch::default();
        }
        let leaving = changes.paths(wanted).filter_map(|path| disk.found.get(path)?.content());
        // After a kill, no chunk can be found in a file that is staged in part. So only its own stay there.
        let in_part = layout.jobs.iter().filter(|job| job.method != Method::Whole);
        let in_part: HashMap<_, _> =
            in_part.filter_map(|job| Some((job.entry, job.old?))).collect();
        let staying = wanted.entries().iter().enumerate().flat_map(|(number, entry)| {
            let own: Option<HashSet<_>> =
                in_part.get(&number).map(|old| old.chunks.iter().map(Chunk::id).collect());
            let chunks = entry.node.content().into_iter().flat_map(|content| &content.chunks);
            chunks.filter(move |chunk| own.as_ref().is_none_or(|own| own.contains(&chunk.id())))
        });
        Batch { chunks: self.needed(&recipes, leaving, staying), recipes }
    }

    /// The chunks of the `installed` release that a recipe needs, that have gone from the `disk`, and that
    /// `wanted` will not bring back.
    pub fn lost(&self, disk: &Disk, installed: &Manifest, wanted: &Manifest) -> Vec<Chunk> {
        if self.is_empty() {
            return Vec::new();
        }
        let there = disk.found.values().filter_map(Found::content);
        let staying = there.chain(wanted.files().map(|(_, content)| content));
        let leaving = installed.files().map(|(_, content)| content);
        self.needed(&[], leaving, staying.flat_map(|content| &content.chunks))
    }

    /// A killed commit may have left a chunk only in a staged file, which the next update may delete.
    pub fn rescue_staged<'a>(
        &mut self,
        site: &Site,
        own: impl Iterator<Item = &'a Content>,
    ) -> Result<(), Error> {
        if self.is_empty() {
            return Ok(());
        }
        let staged = site.all_staged()?.into_iter().filter(|found| found.file_type().is_file());
        self.rescue(staged.map(walkdir::DirEntry::into_path), own)
    }

    /// Stores the chunks that a recipe needs from these files, and that the install's `own` do not have.
    pub fn rescue<'a>(
        &mut self,
        paths: impl Iterator<Item = PathBuf>,
        own: impl Iterator<Item = &'a Content>,
    ) -> Result<(), Error> {
        if self.is_empty() {
            return Ok(());
        }
        let mut files = Vec::new();
        for path in paths {
            let content = File::open(&path).and_then(Content::of).map_err(at(&path))?;
            files.push((path, content));
        }
        let leaving = files.iter().map(|(_, content)| content);
        let own = Vec::from_iter(own);
        let chunks = self.needed(&[], leaving, own.iter().flat_map(|content| &content.chunks));
        let sources = files.iter().map(|(path, content)| (path.clone(), placed(&content.chunks)));
        self.save(Batch { recipes: Vec::new(), chunks }, &Places::new(sources))
    }

    /// The chunks of `leaving` that a recipe needs, and that are neither `staying` nor stored.
    fn needed<'a>(
        &self,
        more: &[Recipe],
        leaving: impl Iterator<Item = &'a Content>,
        staying: impl Iterator<Item = &'a Chunk>,
    ) -> Vec<Chunk> {
        let listed = self.recipes.iter().chain(more).flat_map(|recipe| &recipe.content.chunks);
        let mut needed: HashSet<_> =
            listed.filter(|chunk| !self.chunks.has(chunk)).map(Chunk::id).collect();
        for chunk in staying {
            needed.remove(&chunk.id());
        }
        let leaving = leaving.flat_map(|content| &content.chunks);
        leaving.filter(|chunk| needed.remove(&chunk.id())).copied().collect()
    }

    /// Stores the batch for good, with its chunks from `sources`.
    pub fn save(&mut self, batch: Batch, sources: &Places) -> Result<(), Error> {
        if batch.recipes.is_empty() && batch.chunks.is_empty() {
            return Ok(());
        }
        self.latest += 1;
        let path = self.path("chunks");
        let write = || {
            fs::create_dir_all(&self.folder)?;
            sync_folder_if_able(folder_of(&self.folder))?;
            write_chunks(&path, &batch.chunks, sources)
        };
        let root = folder_of(folder_of(&self.folder));
        let written = write().map_err(at(&path));
        if let Err(error) = written.and_then(|digest| digest.ok_or_else(|| Error::changed(root))) {
            let _ = fs::remove_file(&path);
            return Err(error);
        }
        replace_file(&self.path("list"), &state_file::encode(FORMAT, &batch))?;
        self.add(batch);
        Ok(())
    }

    fn add(&mut self, batch: Batch) {
        self.chunks.extend([(self.path("chunks"), placed(&batch.chunks))]);
        self.recipes.extend(batch.recipes);
    }

    /// One of the latest batch's two files.
    fn path(&self, extension: &str) -> PathBuf {
        self.folder.join(format!("{}.{extension}", self.latest))
    }
}

/// Downloads and stores the chunks that are [lost](Store::lost), before an update leaves their `release`.
/// It leaves so much `room` for that update.
pub(crate) async fn fetch_lost(
    site: &Arc<Site>,
    release: &Release,
    chunks: Vec<Chunk>,
    room: u64,
) -> Result<(), Error> {
    site.make_room(&site.root.join(STATE_FOLDER), room + 2 * total_length(&chunks))?;
    let create = |site: &Site| {
        let path = site.first_volume().scratch()?.join("lost");
        create_anew(&path).map(|file| (path, file))
    };
    let (path, file) = blocking(site, create).await.map_err(at(&site.root))?;
    let offsets: HashMap<_, _> =
        placed(&chunks).map(|(offset, chunk)| (chunk.id(), offset)).collect();
    let sources = Places::new([(path.clone(), placed(&chunks))]);
    let target = path.clone();
    let keep = move |chunk: &Chunk, bytes: &[u8]| {
        write_at(&file, offsets[&chunk.id()], bytes).map_err(at(&target))
    };
    let downloaded = release.download_chunks(&chunks, keep).await;
    blocking(site, move |site| {
        let batch = Batch { recipes: Vec::new(), chunks };
        let saved = downloaded.and_then(|()| Store::read(&site.root)?.save(batch, &sources));
        saved.and(fs::remove_file(&path).map_err(at(&path)))
    })
    .await
}

/// Writes and syncs a file, and gives its digest. `None` if a chunk is in none of its places.
pub(crate) fn write_chunks(
    path: &Path,
    chunks: &[Chunk],
    sources: &Places,
) -> io::Result<Option<Hash>> {
    let mut file = BufWriter::new(create_anew(path)?);
    let mut reader = ChunkReader::default();
    let mut hasher = blake3::Hasher::new();
    for chunk in chunks {
        let Some(bytes) = reader.find(sources, chunk) else { return Ok(None) };
        hasher.update(bytes);
        file.write_all(bytes)?;
    }
    file.into_inner()?.sync_all()?;
    Ok(Some(hasher.finalize().into()))
}

/// The files that [`restore`] can make again in the install at `folder`.
pub fn replaced_files(folder: &Path) -> Result<Vec<ReplacedFile>, Error> {
    if !Site::exists(folder) {
        return Err(Error::NotInstalled(folder.to_owned()));
    }
    let recipes = Store::read(folder)?.recipes.into_iter();
    Ok(recipes
        .map(|Recipe { path, content, .. }| ReplacedFile { path, length: content.length() })
        .collect())
}

/// Makes again what was at `path` before an update replaced it, and says where under
/// `.ridgeline/displaced` that is now. It needs no network, and changes no installed file.
/// If several versions were replaced and one cannot be made, it makes the others and then fails.
pub async fn restore(folder: &Path, path: &str) -> Result<Vec<PathBuf>, Error> {
    let path = path.replace(std::path::MAIN_SEPARATOR, "/");
    locking::on_install(folder, move |site| restore_in(site, &path)).await
}

fn restore_in(site: &Site, path: &str) -> Result<Vec<PathBuf>, Error> {
    let Store { mut recipes, chunks: mut sources, .. } = Store::read(&site.root)?;
    // A list is only a file on the disk, so its path must not lead out of `displaced`.
    let is_inside = Path::new(path).components().all(|part| matches!(part, Component::Normal(_)));
    recipes.retain(|recipe| recipe.path == path && is_inside);
    if recipes.is_empty() {
        return Err(Error::NotKept(path.into()));
    }
    add_listed_files(site, &site.old_manifest(), &mut sources);
    let scratch = site.volume(path).scratch().map_err(at(&site.root))?.join("restored");
    let mut restored = Vec::new();
    for Recipe { executable, content, .. } in &recipes {
        let write = |sources: &Places| write_chunks(&scratch, &content.chunks, sources);
        let mut digest = write(&sources).map_err(at(&scratch))?;
        if digest.is_none() {
            add_unlisted_files(site, &mut sources);
            digest = write(&sources).map_err(at(&scratch))?;
        }
        if digest != Some(content.digest) {
            continue;
        }
        if site.volume(path).holds_modes() {
            set_executable(&scratch, *executable).map_err(at(&scratch))?;
        }
        let home = site.home_for(path).map_err(at(&site.root))?;
        fs::rename(&scratch, &home).map_err(at(&home))?;
        restored.push(home);
    }
    if restored.len() < recipes.len() {
        return Err(Error::CannotRestore(path.into()));
    }
    Ok(restored)
}

fn add_listed_files(site: &Site, manifest: &Path, sources: &mut Places) {
    let manifest = read_manifest(manifest);
    let files = manifest.files();
    sources.extend(files.map(|(path, content)| (site.root.join(path), placed(&content.chunks))));
}

/// A killed update leaves chunks in staged files, and in the files of its release. A launcher of 0.3.1
/// stores no chunks, but it displaces the files that had them.
fn add_unlisted_files(site: &Site, sources: &mut Places) {
    add_listed_files(site, &site.new_manifest(), sources);
    let mut files = Vec::new();
    let folders = [site.first_volume().stage(), site.first_volume().displaced()];
    for found in folders.iter().flat_map(WalkDir::new).flatten() {
        if found.file_type().is_file()
            && let Ok(content) = File::open(found.path()).and_then(Content::of)
        {
            files.push((found.into_path(), content));
        }
    }
    sources.extend(files.iter().map(|(path, content)| (path.clone(), placed(&content.chunks))));
}
