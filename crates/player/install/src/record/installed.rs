//! Says what a folder holds, with no network.

use std::path::Path;

use ridgeline_proof::Name;
use serde::Serialize;

use crate::base::error::Error;
use crate::record::rows::Record;

/// What the last update left in a folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Installed {
    /// The release, or the one that a half done update was bringing.
    pub release: Name,
    /// The files may be of two releases, so the game must not start until an update has ended.
    pub is_half_done: bool,
}

/// Reads only the install's record, so it does not see damage. It takes no lock, and may be called
/// during an update. Blocks.
pub fn installed(folder: &Path) -> Result<Installed, Error> {
    if folder.as_os_str().is_empty() {
        return Err(Error::EmptyPath);
    }
    let record = Record::read(folder)?;
    let release = record.release.ok_or_else(|| Error::NotInstalled(folder.into()))?;
    Ok(Installed { release, is_half_done: record.is_unfinished })
}
