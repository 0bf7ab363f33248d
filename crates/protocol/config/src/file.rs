//! Reading TOML so that mistakes name their line, and writing files whole or not at all.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::{fmt, fs};

use ridgeline_durable::{folder_of, if_present};
use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer, Serialize};
use toml::de::DeTable;

use crate::ConfigError;

/// Who may read a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Whoever the umask allows.
    Shared,
    /// Its owner only: mode 0600.
    Secret,
}

/// A file's `version`, which must be `CURRENT` if it is stated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "i64", into = "i64")]
pub struct Version<const CURRENT: i64 = 1>;

impl<const CURRENT: i64> TryFrom<i64> for Version<CURRENT> {
    type Error = String;

    fn try_from(version: i64) -> Result<Self, String> {
        (version == CURRENT).then_some(Self).ok_or_else(|| {
            format!("the file has version {version}, and this program reads version {CURRENT}")
        })
    }
}

impl<const CURRENT: i64> From<Version<CURRENT>> for i64 {
    fn from(_: Version<CURRENT>) -> Self {
        CURRENT
    }
}

/// A mistake's byte offset in a file, and its cause.
pub type Mistake = (usize, String);

/// Reads and parses a TOML file.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    read_checked(path, Ok)
}

/// Reads a TOML file whose parts must agree.
pub fn read_checked<T: DeserializeOwned, Checked>(
    path: &Path,
    check: impl FnOnce(T) -> Result<Checked, Mistake>,
) -> Result<Checked, ConfigError> {
    read_edited(path, |_| Ok(()), check)
}

/// Like [`read_checked`], but `edit` first changes the parsed text.
pub(crate) fn read_edited<T: DeserializeOwned, Checked>(
    path: &Path,
    edit: impl FnOnce(&mut DeTable) -> Result<(), Mistake>,
    check: impl FnOnce(T) -> Result<Checked, Mistake>,
) -> Result<Checked, ConfigError> {
    let bytes = fs::read(path).map_err(failed("read", path))?;
    let mistake = |offset: usize, cause: &dyn fmt::Display| ConfigError::Mistake {
        path: path.to_owned(),
        line: 1 + bytes.iter().take(offset).filter(|&&byte| byte == b'\n').count(),
        cause: cause.to_string(),
    };
    let text = str::from_utf8(&bytes)
        .map_err(|error| mistake(error.valid_up_to(), &"the text is not UTF-8"))?;
    let located = |error: toml::de::Error| {
        let offset = error.span().map_or(0, |span| span.start);
        let start = text.get(..offset).and_then(|it| it.rfind('\n')).map_or(0, |at| at + 1);
        let hint = text[start..].lines().next().and_then(hint).unwrap_or_default();
        mistake(offset, &format_args!("{}{hint}", error.message()))
    };
    let mut table = DeTable::parse(text).map_err(located)?;
    edit(table.get_mut()).map_err(|(offset, cause)| mistake(offset, &cause))?;
    let parsed = T::deserialize(toml::Deserializer::from(table)).map_err(located)?;
    check(parsed).map_err(|(offset, cause)| mistake(offset, &cause))
}

/// Names a likely cause that is hard to see in a line that does not parse. It must not quote the
/// line, which may hold a key.
fn hint(line: &str) -> Option<&'static str> {
    if line.contains(|it: char| it.is_whitespace() && !it.is_ascii()) {
        Some("; the line has a no-break space or the like, where TOML needs a plain one")
    } else if line.contains(['“', '”', '‘', '’']) {
        Some("; the line has curly quotes, where TOML needs straight ones")
    } else {
        let escapes = line.contains('\\') && line.contains('"');
        escapes.then_some("; a path with backslashes goes in 'single quotes'")
    }
}

/// Reads a path. In double quotes, `C:\temp\new` would hold a tab and a line break.
pub(crate) fn path<'de, D: Deserializer<'de>>(from: D) -> Result<Option<PathBuf>, D::Error> {
    match String::deserialize(from)? {
        text if text.contains(char::is_control) => {
            Err(D::Error::custom("the path holds a control character"))
        }
        text => Ok(Some(text.into())),
    }
}

/// Writes a value as TOML under a comment, as [`write()`] does.
pub fn write_toml(
    path: &Path,
    comment: &str,
    value: &impl Serialize,
    access: Access,
) -> Result<(), ConfigError> {
    let text = toml::to_string(value).map_err(io::Error::other).map_err(failed("write", path))?;
    write(path, format!("# {comment}\n{text}").as_bytes(), access)
}

/// Replaces a file in one step, making its folder if need be. A crash leaves the old or the new.
pub fn write(path: &Path, bytes: &[u8], access: Access) -> Result<(), ConfigError> {
    let folder = folder_of(path);
    let replace = || -> io::Result<()> {
        fs::create_dir_all(folder)?;
        let mut file = temporary(folder, access)?;
        file.write_all(bytes)?;
        ridgeline_durable::replace(path, file)
    };
    replace().map_err(failed("write", path))
}

/// A temporary file starts at mode 0600, so a secret is never readable by others for a moment.
fn temporary(folder: &Path, access: Access) -> io::Result<tempfile::NamedTempFile> {
    match access {
        Access::Secret => tempfile::NamedTempFile::new_in(folder),
        Access::Shared => {
            tempfile::Builder::new().make_in(folder, |path| fs::File::create_new(path))
        }
    }
}

/// What a path that is written in `file` means: relative ones start at the file's folder.
pub fn beside(file: &Path, path: &Path) -> PathBuf {
    file.parent().unwrap_or(file).join(path)
}

pub(crate) fn failed(action: &'static str, path: &Path) -> impl Fn(io::Error) -> ConfigError {
    move |cause| ConfigError::Io { action, path: path.to_owned(), cause }
}

/// A folder's entries in order. A missing folder is an empty one.
pub fn list(folder: &Path) -> Result<Vec<PathBuf>, ConfigError> {
    let Some(entries) = if_present(fs::read_dir(folder)).map_err(failed("read", folder))? else {
        return Ok(Vec::new());
    };
    let paths: io::Result<Vec<_>> = entries.map(|entry| Ok(entry?.path())).collect();
    let mut paths = paths.map_err(failed("read", folder))?;
    paths.sort();
    Ok(paths)
}
