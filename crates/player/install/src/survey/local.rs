//! The chunks that the install's files hold, as the survey found them.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use rayon::prelude::*;
use ridgeline_release::{Chunk, ChunkId, Content, Manifest, Node, Places, placed};

use crate::base::sections::SectionHash;
use crate::survey::found::Disk;

/// It makes no index of them all, which for a large game would take twice its manifest's memory.
pub(crate) struct Local {
    root: PathBuf,
    installed: Arc<Manifest>,
    /// For each of its entries, whether that file is on the disk.
    is_there: Vec<bool>,
    /// The files that it does not describe.
    others: HashMap<String, Content>,
    /// As [`Disk::hashes`].
    pub hashes: BTreeMap<String, Vec<SectionHash>>,
}

impl Local {
    pub fn new(root: PathBuf, disk: &Disk, installed: Arc<Manifest>) -> Self {
        let mut is_there = vec![false; installed.entries().len()];
        let mut others = HashMap::default();
        let mut listed = installed.entries().iter().zip(&mut is_there).peekable();
        for (path, found) in &disk.found {
            let Some(content) = found.content() else { continue };
            while listed.next_if(|(entry, _)| entry.path < *path).is_some() {}
            let is_same =
                |node: &Node| node.content().is_some_and(|own| own.digest == content.digest);
            match listed.next_if(|(entry, _)| entry.path == *path && is_same(&entry.node)) {
                Some((_, is_there)) => *is_there = true,
                None => _ = others.insert(path.clone(), content.clone()),
            }
        }
        Self { root, installed, is_there, others, hashes: disk.hashes.clone() }
    }

    /// An intact install that is on no disk, to plan by.
    pub fn imagined(installed: Arc<Manifest>) -> Self {
        let is_there = vec![true; installed.entries().len()];
        Self {
            root: PathBuf::new(),
            installed,
            is_there,
            others: HashMap::default(),
            hashes: BTreeMap::new(),
        }
    }

    /// The installed release's manifest, with all its parts.
    pub fn installed(&self) -> &Manifest {
        &self.installed
    }

    /// What the file at `path` holds.
    pub fn content(&self, path: &str) -> Option<&Content> {
        match self.installed.position(path) {
            Some(entry) if self.is_there[entry] => self.installed.entries()[entry].node.content(),
            _ => self.others.get(path),
        }
    }

    /// Where those of `chunks` are that the install has.
    pub fn places_of<'a>(&self, chunks: impl Iterator<Item = &'a Chunk>) -> Places {
        let listed = self.installed.entries().iter().zip(&self.is_there);
        let listed = listed.filter(|(_, is_there)| **is_there);
        let listed = listed.filter_map(|(entry, _)| Some((&entry.path, entry.node.content()?)));
        let files = Vec::from_iter(listed.chain(&self.others));
        if files.is_empty() {
            return Places::default();
        }
        let sought: HashSet<ChunkId> = chunks.map(Chunk::id).collect();
        if sought.is_empty() {
            return Places::default();
        }
        let found = files.into_par_iter().map(|(path, content)| {
            let chunks = placed(&content.chunks).filter(|(_, chunk)| sought.contains(&chunk.id()));
            (path, Vec::from_iter(chunks))
        });
        let found: Vec<_> = found.filter(|(_, chunks)| !chunks.is_empty()).collect();
        Places::new(found.into_iter().map(|(path, chunks)| (self.root.join(path), chunks)))
    }
}
