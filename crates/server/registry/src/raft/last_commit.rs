//! Guards the one bit of `log.redb` that no checksum covers: which of its two slots has the last commit.
//!
//! If the other slot's commit is the later one, either that bit has flipped or a crash came in mid-commit.
//! The later commit is right in both cases if it is whole, and redb checks that for a commit of one phase.
//! The offsets are those of redb's file format 3.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;

use redb::{Builder, Database};
use ridgeline_durable::folder_of;
use tempfile::NamedTempFile;

const HEADER_BYTES: usize = 320;
const FLAGS_OFFSET: usize = 9;
const PRIMARY_SLOT: u8 = 1;
const RECOVERY_REQUIRED: u8 = 2;
const TWO_PHASES: u8 = 4;
const TRANSACTION_OFFSETS: [usize; 2] = [168, 296];

/// Opens the file at its last whole commit. The caller must sync the folder.
pub(super) fn open(builder: &Builder, path: &Path) -> Result<Database, redb::Error> {
    let copy = copy_if_in_doubt(path)?;
    // This fails if another process has the file, or if it is the named slot that is damaged.
    let as_named = builder.create(path)?;
    let Some(copy) = copy else { return Ok(as_named) };
    let latest = builder.create(copy.path())?;
    copy.as_file().sync_all()?;
    copy.persist(path).map_err(io::Error::from)?;
    Ok(latest)
}

/// A copy in which redb will choose the slot itself.
fn copy_if_in_doubt(path: &Path) -> io::Result<Option<NamedTempFile>> {
    let mut header = Vec::new();
    if File::open(path)?.take(HEADER_BYTES as u64).read_to_end(&mut header)? < HEADER_BYTES {
        return Ok(None);
    }
    let transactions =
        TRANSACTION_OFFSETS.map(|at| header[at..].first_chunk().copied().map(u64::from_le_bytes));
    let primary = usize::from(header[FLAGS_OFFSET] & PRIMARY_SLOT);
    if transactions[primary] >= transactions[1 - primary] {
        return Ok(None);
    }
    header[FLAGS_OFFSET] = header[FLAGS_OFFSET] & !TWO_PHASES | RECOVERY_REQUIRED;
    let mut copy = NamedTempFile::new_in(folder_of(path))?;
    fs::copy(path, copy.path())?;
    copy.write_all(&header)?;
    Ok(Some(copy))
}
