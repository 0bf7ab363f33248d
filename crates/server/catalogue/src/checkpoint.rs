//! The file `checkpoint`: the index as it was at one size of the catalogue.
//!
//! Without it, opening would go through every name that was ever retired. It only saves time, so
//! one that is damaged or does not fit is ignored. It is a row of frames, each `length (8,
//! little-endian) | BLAKE3 of the previous frame's hash and these bytes (32) | bytes`. The first is
//! a [`Mark`], and the rest are the index's shards.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, ErrorKind, Read, Write};
use std::path::Path;

use ridgeline_proof::catalogue::Head;
use ridgeline_proof::codec;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::index::Index;

/// Names the format, and keys the first frame's hash together with the catalogue's secret.
const FORMAT: &[u8] = b"ridgeline catalogue checkpoint 3";

/// Where in the catalogue a checkpoint was taken.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub(crate) head: Head,
    pub(crate) entries_end: u64,
    pub(crate) slots: u64,
}

/// Writes a checkpoint to a new file in `folder`. Nothing may be appended meanwhile.
pub(crate) fn write(
    folder: &Path,
    secret: &[u8],
    mark: Mark,
    index: &Index,
) -> io::Result<NamedTempFile> {
    // A fixed name, so that crashes leave one such file and not many.
    let new = |path: &Path| File::create(path);
    let file =
        tempfile::Builder::new().prefix("checkpoint.new").rand_bytes(0).make_in(folder, new)?;
    let (mut out, mut hash) = (BufWriter::new(file), first_hash(secret));
    for bytes in std::iter::once(codec::encode(&mark)).chain(index.dump()) {
        hash = blake3::keyed_hash(hash.as_bytes(), &bytes);
        [&(bytes.len() as u64).to_le_bytes()[..], hash.as_bytes(), &bytes]
            .into_iter()
            .try_for_each(|part| out.write_all(part))?;
    }
    out.into_inner().map_err(io::IntoInnerError::into_error)
}

/// Fills the empty `index` from the checkpoint, if that is whole and `fits` the catalogue.
pub(crate) fn read(
    path: &Path,
    secret: &[u8],
    fits: impl FnOnce(&Head) -> bool,
    index: &Index,
) -> Option<Mark> {
    let (mut file, mut hash) = (BufReader::new(File::open(path).ok()?), first_hash(secret));
    let mut next = || {
        let (mut length, mut stored, mut bytes) = ([0; 8], [0; 32], Vec::new());
        file.read_exact(&mut length).and_then(|()| file.read_exact(&mut stored))?;
        file.by_ref().take(u64::from_le_bytes(length)).read_to_end(&mut bytes)?;
        hash = blake3::keyed_hash(hash.as_bytes(), &bytes);
        (hash == stored).then_some(bytes).ok_or(ErrorKind::InvalidData.into())
    };
    let mark = codec::decode::<Mark>(&next().ok()?).ok().filter(|mark| fits(&mark.head))?;
    index.fill(next).inspect_err(|_| index.clear()).ok().map(|()| mark)
}

fn first_hash(secret: &[u8]) -> blake3::Hash {
    blake3::hash(&[FORMAT, secret].concat())
}
