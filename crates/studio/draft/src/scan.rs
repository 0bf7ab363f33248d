//! Finds each file's digest and chunks.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use foldhash::{HashMap, HashSet};
use rayon::prelude::*;
use ridgeline_release::{Content, DraftError, Entry, Listing, Manifest, Node, file_digest};

use crate::draft::Gauge;
use crate::limits::LONG_FILE_BYTES;

/// The listing's entries with their content. A file that `base` has is only hashed, on every core.
pub(crate) fn scan(
    listing: &Listing,
    base: &Manifest,
    gauge: &Gauge,
) -> Result<Vec<Entry>, DraftError> {
    let known: HashMap<_, _> = base.files().map(|(_, content)| (content.digest, content)).collect();
    let lengths: HashSet<_> = known.values().map(|content| content.length()).collect();
    let read = |path: &Path, length| {
        if length > LONG_FILE_BYTES
            && lengths.contains(&length)
            && let Some(&content) = known.get(&file_digest(path, length)?)
        {
            gauge.add(length);
            return Ok(content.clone());
        }
        Content::of(Counted(File::open(path)?, gauge))
    };
    let mut entries = listing.outline().entries().to_vec();
    let files: Vec<_> = entries.iter_mut().zip(listing.lengths()).collect();
    // The bridge gives each thread one file at a time, which bounds the buffers in use.
    files.into_iter().par_bridge().try_for_each(|(Entry { path, node }, length)| {
        if let Node::File { content, .. } = node {
            let path = listing.folder().join(path);
            *content = read(&path, length).map_err(|cause| DraftError::Read(path, cause))?;
            content.chunks.iter_mut().for_each(|chunk| chunk.packed = 0);
        }
        Ok::<_, DraftError>(())
    })?;
    Ok(entries)
}

struct Counted<'a>(File, &'a Gauge<'a>);

impl Read for Counted<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.0.read(into).inspect(|&bytes| self.1.add(bytes as u64))
    }
}
