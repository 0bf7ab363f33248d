//! What is in the folder now, and whose it is. It changes nothing, and follows no link that a
//! release could have made.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::mem::discriminant;
use std::path::{Component, Path};

use rayon::prelude::*;
use ridgeline_durable::if_present;
use ridgeline_proof::Hash;
use ridgeline_release::{
    Content, Entry, Manifest, ManifestError, Node, STATE_FOLDER, folded, is_executable, portable,
};

use crate::adoption;
use crate::changes::{Changes, parent};
use crate::error::{Error, at};
use crate::inode::{self, identity};
use crate::progress::{Step, Watcher};
use crate::record::{Record, Shipped, Stamp};
use crate::site::Site;
use crate::volume::mount_of;

/// What is at one path.
#[derive(Debug)]
pub(crate) enum Found<'a> {
    Folder,
    Link(Option<String>),
    /// `content` is `None` for a file that cannot be read.
    File {
        stamp: Stamp,
        executable: Option<bool>,
        /// It has other names, whose mode would change with its own.
        is_linked: bool,
        content: Option<Cow<'a, Content>>,
    },
    Special,
}

impl Found<'_> {
    pub fn content(&self) -> Option<&Content> {
        match self {
            Self::File { content, .. } => content.as_deref(),
            _ => None,
        }
    }

    /// Whether it is `node`, apart from an executable bit that can be set.
    fn is(&self, node: &Node) -> bool {
        match (self, node) {
            (Self::Folder, Node::Folder) => true,
            (Self::Link(found), Node::Link(target)) => found.as_ref() == Some(target),
            (
                Self::File { executable: Some(is), is_linked: true, .. },
                Node::File { executable, .. },
            ) if is != executable => false,
            (_, Node::File { content, .. }) => self.digest() == Some(content.digest),
            _ => false,
        }
    }

    fn digest(&self) -> Option<Hash> {
        self.content().map(|content| content.digest)
    }

    fn as_shipped(&self) -> Option<Shipped> {
        match self {
            Self::Folder => Some(Shipped::Folder),
            Self::Link(_) => Some(Shipped::Link),
            Self::File { stamp, .. } => Some(match self.digest() {
                Some(digest) => Shipped::File(digest, Some(*stamp)),
                None => Shipped::NOTHING,
            }),
            Self::Special => None,
        }
    }
}

/// The files of the new release and of the installed one.
type ByDigest<'a> = HashMap<Hash, &'a Content>;

/// The paths that a release has or had, as they are on the disk.
#[derive(Debug)]
pub(crate) struct Survey<'a> {
    pub found: BTreeMap<String, Found<'a>>,
    /// Those of `found` that an install put there.
    ours: BTreeMap<String, Shipped>,
    /// Those of `ours` that have changed since.
    edited: BTreeSet<String>,
    /// Those of `ours` that the player had first.
    adopted: BTreeSet<String>,
    /// The files of `ours` that an update is known to have written.
    written: BTreeSet<String>,
    /// The record was damaged, so any of `ours` may have been the player's.
    is_unsure: bool,
}

impl<'a> Survey<'a> {
    /// With `trust_stamps`, a file that is to stay and looks untouched is not read.
    pub fn take(
        site: &Site,
        record: &Record,
        [new, old]: [&'a Manifest; 2],
        trust_stamps: bool,
        watcher: &Watcher,
    ) -> Result<Self, Error> {
        let recorded = record.placed.keys().chain(record.incoming.keys());
        let paths: BTreeSet<_> = recorded.chain(new.entries().iter().map(|it| &it.path)).collect();
        let (found, ours, edited, adopted, written) = Default::default();
        let is_unsure = record.release.is_none();
        let mut survey = Self { found, ours, edited, adopted, written, is_unsure };
        let mut moved = BTreeSet::new();
        for path in paths {
            survey.look(&site.root, path.clone())?;
            if record.placed.get(path) == Some(&Shipped::Folder)
                && survey.follow(&site.root, path)?
            {
                moved.insert(path);
            }
        }
        let mount = |path: &str| mount_of(&site.root.join(path));
        let folders = survey.found.iter().filter(|(_, found)| matches!(found, Found::Folder));
        let tops = folders.map(|(path, _)| path);
        let tops = tops.filter(|top| moved.contains(top) || mount(top) != mount(parent(top)));
        let top = (mount("") != mount(STATE_FOLDER)).then(String::new);
        site.set_volumes(tops.cloned().chain(top));
        survey.forget_own_folders(site, new)?;
        site.clear_other_volumes()?;
        // A copy of the game that we did not install may hold wanted chunks under other names.
        if record.release.is_none() && new.files().any(|(path, _)| survey.found.contains_key(path))
        {
            survey.look_around(&site.root)?;
        }
        let known = new.files().chain(old.files()).map(|(_, it)| (it.digest, it)).collect();
        if trust_stamps {
            survey.recall(record, new, &known);
        }
        survey.read(&site.root, [new, old], &known, watcher);
        survey.recognise(record, [new, old]);
        if record.lacks_details {
            let files = survey.our_files().map(|(path, content)| (path, content.length()));
            let adopted = adoption::by_times(&site.root, &Vec::from_iter(files));
            survey.adopted = adopted.into_iter().map(str::to_owned).collect();
        }
        survey.forget_aliases(site, new);
        Ok(survey)
    }

    /// Whether the entry is there already, apart from the executable bit.
    pub fn has(&self, entry: &Entry) -> bool {
        self.found.get(&entry.path).is_some_and(|found| found.is(&entry.node))
    }

    /// The readable files that an install put there.
    pub fn our_files(&self) -> impl Iterator<Item = (&str, &Content)> {
        self.ours.keys().filter_map(|path| Some((path.as_str(), self.found.get(path)?.content()?)))
    }

    /// What a commit must do.
    pub fn changes(&self, site: &Site, manifest: &Manifest) -> Changes {
        let entries = || manifest.entries().iter().enumerate();
        let wrong_mode = |entry: &Entry| match (&self.found[&entry.path], &entry.node) {
            (Found::File { executable: Some(is), .. }, Node::File { executable, .. }) => {
                is != executable && site.volume(&entry.path).holds_modes()
            }
            _ => false,
        };
        let place = entries().filter(|(_, entry)| !self.has(entry));
        let set_mode = entries().filter(|(_, entry)| self.has(entry) && wrong_mode(entry));
        // What the player already had of the release is adopted.
        let right = || entries().filter(|(_, entry)| self.has(entry));
        let adopt: Vec<_> = right()
            .filter(|(_, it)| !self.ours.contains_key(&it.path) || self.edited.contains(&it.path))
            .collect();
        let right = right().filter_map(|(_, entry)| {
            Some((entry.path.clone(), self.found[&entry.path].as_shipped()?))
        });
        let is_no_folder = |path: &&String| !matches!(self.found.get(*path), Some(Found::Folder));
        let adopted = adopt.iter().map(|(_, entry)| &entry.path).filter(is_no_folder);
        let unsure = self.ours.keys().filter(|path| self.may_be_players(path, manifest));
        let targets = self.found.iter().filter_map(|(path, found)| match found {
            Found::Link(target) => Some((path.clone(), target.clone()?)),
            _ => None,
        });
        Changes {
            targets: targets.collect(),
            place: place.map(|(index, _)| index).collect(),
            adopt: adopt.iter().map(|&(index, _)| index).collect(),
            set_mode: set_mode.map(|(index, _)| index).collect(),
            remove: self.dropped(manifest).cloned().collect(),
            ours: self.ours.clone().into_iter().chain(right).collect(),
            adopted: self.adopted.iter().chain(adopted).cloned().collect(),
            written: self.written.clone(),
            precious: self.edited.union(&self.adopted).chain(unsure).cloned().collect(),
        }
    }

    /// A file that 0.3.0 recorded may be one that it adopted. It is kept if `manifest` has no file in
    /// its place. Keeping those that are patched too would leave every player a second game.
    fn may_be_players(&self, path: &str, manifest: &Manifest) -> bool {
        let is_patched = || matches!(manifest.get(path), Some(Node::File { .. }));
        match self.ours[path] {
            Shipped::Folder => false,
            Shipped::Link => self.is_unsure,
            Shipped::File(..) => self.is_unsure || !(self.written.contains(path) || is_patched()),
        }
    }

    /// Our paths that `manifest` does not have, each before its folder.
    fn dropped(&self, manifest: &Manifest) -> impl Iterator<Item = &String> {
        self.ours.keys().rev().filter(|path| manifest.get(path).is_none())
    }

    fn look(&mut self, root: &Path, path: String) -> Result<(), Error> {
        let parent = path.rsplit_once('/').map(|(parent, _)| self.found.get(parent));
        if matches!(parent, None | Some(Some(Found::Folder))) && !self.found.contains_key(&path) {
            let full = root.join(&path);
            let found = if_present(inspect(&full)).map_err(at(&full))?;
            self.found.extend(found.map(|found| (path, found)));
        }
        Ok(())
    }

    /// If the player has moved our folder at `path` out of the install and left a link, takes the
    /// link for the folder. Returns whether they have.
    fn follow(&mut self, root: &Path, path: &str) -> Result<bool, Error> {
        let Some(found @ Found::Link(_)) = self.found.get_mut(path) else { return Ok(false) };
        let full = root.join(path);
        let target = full.read_link().map_err(at(&full))?;
        let parts = target.components().filter(|part| *part != Component::CurDir);
        let up = parts.take_while(|part| *part == Component::ParentDir).count();
        if !target.has_root() && up <= path.matches('/').count() {
            return Ok(false);
        }
        if !full.is_dir() {
            return Err(Error::BrokenLink(full));
        }
        *found = Found::Folder;
        Ok(true)
    }

    /// Leaves out our own folders, however they are spelt. Fails if `new` has one.
    fn forget_own_folders(&mut self, site: &Site, new: &Manifest) -> Result<(), ManifestError> {
        let own: HashMap<_, _> =
            site.volumes().filter_map(|it| Some((identity(it.own())?, it.own()))).collect();
        let mut forgotten = HashSet::new();
        for (path, found) in &self.found {
            if forgotten.contains(parent(path)) {
                forgotten.insert(path.clone());
            } else if !matches!(found, Found::File { .. })
                && let Some(own) = identity(&site.root.join(path)).and_then(|it| own.get(&it))
            {
                if new.get(path).is_some() {
                    return Err(ManifestError::Collision(own.display().to_string(), path.clone()));
                }
                forgotten.insert(path.clone());
            }
        }
        self.found.retain(|path, _| !forgotten.contains(path));
        Ok(())
    }

    fn look_around(&mut self, root: &Path) -> Result<(), Error> {
        let folders = self.found.iter().filter(|(_, found)| matches!(found, Found::Folder));
        let prefixes: Vec<_> =
            folders.map(|(path, _)| format!("{path}/")).chain([String::new()]).collect();
        for prefix in prefixes {
            for entry in fs::read_dir(root.join(&prefix)).into_iter().flatten().flatten() {
                if let Some(name) = entry.file_name().to_str() {
                    self.look(root, format!("{prefix}{name}"))?;
                }
            }
        }
        Ok(())
    }

    fn recall(&mut self, record: &Record, new: &Manifest, known: &ByDigest<'a>) {
        for (path, found) in &mut self.found {
            if let Found::File { stamp, content, .. } = found
                && let Some(Shipped::File(digest, stamped)) = record.placed.get(path)
                && stamped.is_some_and(|stamped| stamped.vouches_for(stamp))
                && matches!(new.get(path), Some(Node::File { content, .. }) if content.digest == *digest)
            {
                *content = known.get(digest).copied().map(Cow::Borrowed);
            }
        }
    }

    /// Cutting a file into chunks takes several times as long as hashing it. So one that has the
    /// length that a manifest gives its path is hashed first, in the hope that its chunks are known.
    fn read(
        &mut self,
        root: &Path,
        manifests: [&Manifest; 2],
        known: &ByDigest<'a>,
        watcher: &Watcher,
    ) {
        let unread = self.found.iter_mut().filter_map(|(path, found)| match found {
            Found::File { stamp, content: content @ None, .. } => {
                Some((path, stamp.length, content))
            }
            _ => None,
        });
        let unread: Vec<_> = unread.collect();
        let meter = watcher.begin(Step::Scanning, unread.iter().map(|(_, length, _)| length).sum());
        unread.into_par_iter().for_each(|(path, length, content)| {
            let open = || File::open(root.join(path)).map(|file| meter.reading(file));
            let has_length = |manifest: &Manifest| {
                matches!(manifest.get(path), Some(Node::File { content, .. }) if content.length() == length)
            };
            let hashed = manifests.into_iter().any(has_length).then(|| open().and_then(digest));
            *content = match hashed.and_then(|digest| known.get(&digest.ok()?)) {
                Some(&known) => Some(Cow::Borrowed(known)),
                None => open().and_then(Content::of).ok().map(Cow::Owned),
            };
        });
    }

    fn recognise(&mut self, record: &Record, [new, old]: [&Manifest; 2]) {
        for (path, found) in &self.found {
            let Some(shipped) = found.as_shipped() else { continue };
            // The record has no link's target, but a manifest has.
            let is = |recorded: &Shipped, manifest: &Manifest| match recorded {
                Shipped::File(digest, _) => found.digest() == Some(*digest),
                Shipped::Link => manifest.get(path).is_some_and(|node| found.is(node)),
                Shipped::Folder => true,
            };
            let same_kind = |it: &&Shipped| discriminant(*it) == discriminant(&shipped);
            let [incoming, placed] =
                [&record.incoming, &record.placed].map(|it| it.get(path).filter(same_kind));
            if incoming.is_some_and(|incoming| is(incoming, new)) {
                self.ours.insert(path.clone(), shipped);
                // An unfinished commit also lists what it meant to remove.
                let is_new = found.content().is_some() && !placed.is_some_and(|it| is(it, old));
                if is_new || record.written.contains(path) {
                    self.written.insert(path.clone());
                }
            } else if let Some(placed) = placed.or(incoming.filter(|it| **it == Shipped::Link)) {
                let intact = is(placed, old);
                // An edited file keeps its old record, so that it is still edited after a crash.
                let shipped = match *placed {
                    Shipped::File(digest, _) if !intact => Shipped::File(digest, None),
                    _ => shipped,
                };
                self.ours.insert(path.clone(), shipped);
                self.edited.extend((!intact).then(|| path.clone()));
                self.adopted.extend(record.adopted.get(path).cloned());
                self.written.extend(record.written.get(path).cloned());
            }
        }
    }

    /// If a path that goes is another spelling of one that comes, removing it removes both.
    fn forget_aliases(&mut self, site: &Site, new: &Manifest) {
        let identity = |path: &str| identity(&site.root.join(path));
        let dropped: HashSet<_> = self.dropped(new).filter_map(|path| identity(path)).collect();
        // Some disks that are reached through FUSE or a network number each spelling anew.
        let spelt: HashSet<_> = self.dropped(new).map(|path| folded(path)).collect();
        let is_alias = |path: &str| {
            (spelt.contains(&folded(path)) && site.volume(path).ignores_case())
                || identity(path).is_some_and(|it| dropped.contains(&it))
        };
        self.found.retain(|path, _| spelt.is_empty() || new.get(path).is_none() || !is_alias(path));
    }
}

/// Reads a file to its end.
pub(crate) fn digest(file: impl io::Read) -> io::Result<Hash> {
    Ok(blake3::Hasher::new().update_reader(file)?.finalize().into())
}

fn inspect<'a>(path: &Path) -> io::Result<Found<'a>> {
    let metadata = path.symlink_metadata()?;
    Ok(if metadata.is_dir() {
        Found::Folder
    } else if metadata.is_symlink() {
        Found::Link(portable(&path.read_link()?))
    } else if metadata.is_file() {
        Found::File {
            stamp: Stamp::of(path, &metadata),
            executable: is_executable(&metadata),
            is_linked: inode::is_linked(&metadata),
            content: None,
        }
    } else {
        Found::Special
    })
}
