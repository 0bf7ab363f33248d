//! A small private file that is replaced whole: `BLAKE3 of the rest (32) | format (1) | value`.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use ridgeline_core::{Hash, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Reads the file, or `None` if there is none. Damage is [`ErrorKind::InvalidData`], and an intact
/// file of another format is [`ErrorKind::Unsupported`].
pub fn read<T: DeserializeOwned>(path: &Path, format: u8) -> io::Result<Option<T>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let fail = |kind, what: &str| io::Error::new(kind, format!("{} {what}", path.display()));
    let damaged = || fail(ErrorKind::InvalidData, "is damaged");
    let (checksum, body) = bytes.split_first_chunk().ok_or_else(damaged)?;
    match body.split_first() {
        _ if Hash::of(body).0 != *checksum => Err(damaged()),
        Some((&found, value)) if found == format => {
            codec::decode(value).map(Some).or(Err(damaged()))
        }
        _ => Err(fail(ErrorKind::Unsupported, "was written by a later version of Ridgeline")),
    }
}

/// Replaces the file durably: after a crash it has the old value or the new.
pub fn write<T: Serialize>(path: &Path, format: u8, value: &T) -> io::Result<()> {
    let folder = path.parent().ok_or(ErrorKind::InvalidInput)?;
    let body = codec::encode(&(format, value));
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    file.write_all(&[&Hash::of(&body).0[..], &body].concat())?;
    file.as_file().sync_data()?;
    file.persist(path)?;
    // Only Unix can open a folder to sync the rename.
    if cfg!(unix) { File::open(folder)?.sync_all() } else { Ok(()) }
}
