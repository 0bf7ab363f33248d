//! Finds each file's digest and chunks.

use std::fs;
use std::io;

use foldhash::{HashMap, HashSet};
use rayon::prelude::*;
use ridgeline_proof::Hash;
use ridgeline_release::{
    Content, DraftError, Entry, Listing, Manifest, Node, cut_file, file_digest,
};

use crate::draft::{Gauge, Segments};
use crate::limits::LONG_FILE_BYTES;

/// The listing's entries with their content, and by digest the segments of the long files that are new.
/// A long file that `base` has is only hashed.
pub(crate) fn scan(
    listing: &Listing,
    base: &Manifest,
    gauge: &Gauge,
) -> Result<(Vec<Entry>, HashMap<Hash, Segments>), DraftError> {
    let long = base.files().filter(|(_, content)| content.length() > LONG_FILE_BYTES);
    let known: HashMap<_, _> = long.map(|(_, content)| (content.digest, content)).collect();
    let lengths: HashSet<_> = known.values().map(|content| content.length()).collect();
    let read = |path: &str, length| -> io::Result<_> {
        let file = listing.folder().join(path);
        if length <= LONG_FILE_BYTES {
            gauge.add(length);
            return Ok((Content::of_short(&fs::read(file)?), None));
        }
        if lengths.contains(&length)
            && let Some(&content) = known.get(&file_digest(&file, length)?)
        {
            gauge.add(length);
            return Ok((content.clone(), None));
        }
        let earlier = base.get(path).and_then(Node::content).map_or(&[][..], |old| &old.chunks);
        let (content, hashes) = cut_file(&file, length, earlier, |bytes| gauge.add(bytes))?;
        Ok((content, Some(Segments { length, hashes: hashes.into() })))
    };
    let fill = |(Entry { path, node }, length): (&mut Entry, u64)| {
        let Node::File { content, .. } = node else { return Ok(None) };
        let (found, segments) = read(path, length)
            .map_err(|cause| DraftError::Read(listing.folder().join(path), cause))?;
        *content = found;
        content.chunks.iter_mut().for_each(|chunk| chunk.packed = 0);
        Ok(segments.map(|segments| (content.digest, segments)))
    };
    let mut entries = listing.outline().entries().to_vec();
    let files = Vec::from_iter(entries.iter_mut().zip(listing.lengths()));
    // A few long files may sit among many short ones.
    let segments = files.into_par_iter().with_max_len(16).map(fill).filter_map(Result::transpose);
    let segments = segments.collect::<Result<_, DraftError>>()?;
    Ok((entries, segments))
}
