//! A small private file that is replaced whole: `BLAKE3 of the rest (32) | format (1) | value`.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use ridgeline_proof::{Hash, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{folder_of, if_present, replace};

/// Reads the file, or `None` if there is none. Damage is [`ErrorKind::InvalidData`], and an intact
/// file of another format is [`ErrorKind::Unsupported`].
pub fn read<T: DeserializeOwned>(path: &Path, format: u8) -> io::Result<Option<T>> {
    let Some(bytes) = if_present(fs::read(path))? else { return Ok(None) };
    let named =
        |error: io::Error| io::Error::new(error.kind(), format!("{} {error}", path.display()));
    decode(&bytes, format).map(Some).map_err(named)
}

/// The value in a file's bytes.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8], format: u8) -> io::Result<T> {
    let fail = |kind, what: &str| io::Error::new(kind, what);
    let damaged = || fail(ErrorKind::InvalidData, "is damaged");
    let (checksum, body) = bytes.split_first_chunk().ok_or_else(damaged)?;
    match body.split_first() {
        _ if Hash::of(body).0 != *checksum => Err(damaged()),
        Some((&found, value)) if found == format => codec::decode(value).or(Err(damaged())),
        _ => Err(fail(ErrorKind::Unsupported, "was written by a later version of Ridgeline")),
    }
}

/// The same for a file that may also be of the format before, which held an `Earlier`.
pub fn decode_or_migrate<'a, T, Earlier>(bytes: &'a [u8], format: u8) -> io::Result<T>
where
    T: Deserialize<'a> + From<Earlier>,
    Earlier: Deserialize<'a>,
{
    match decode(bytes, format) {
        Err(error) if error.kind() == ErrorKind::Unsupported => {
            decode::<Earlier>(bytes, format - 1).map(T::from)
        }
        decoded => decoded,
    }
}

/// Replaces the file durably: after a crash it has the old value or the new.
pub fn write<T: Serialize>(path: &Path, format: u8, value: &T) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(folder_of(path))?;
    file.write_all(&encode(format, value))?;
    replace(path, file)
}

/// The file's bytes, for a caller that writes them in its own way.
pub fn encode<T: Serialize>(format: u8, value: &T) -> Vec<u8> {
    let body = codec::encode(&(format, value));
    [&Hash::of(&body).0[..], &body].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn absence_damage_and_a_later_format_are_told_apart() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("state");
        let read = |format| read::<u64>(&path, format).map_err(|error| error.kind());
        assert_eq!(read(1), Ok(None));
        write(&path, 2, &7_u64).unwrap();
        assert_eq!((read(2), read(1)), (Ok(Some(7)), Err(ErrorKind::Unsupported)));

        let mut bytes = fs::read(&path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(&path, bytes).unwrap();
        assert_eq!(read(2), Err(ErrorKind::InvalidData));
    }
}
