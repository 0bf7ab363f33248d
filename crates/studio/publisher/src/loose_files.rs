//! Lists a folder of files that are published one by one. Unlike a build, it need not be sound as a whole.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::Path;

use ridgeline_release::{DraftError, LOCAL_FOLDER, STATE_FOLDER, Stamp, portable};
use walkdir::{DirEntry, WalkDir};

use crate::BuildError;
use crate::build::exclusions;

/// The regular files under a folder.
#[derive(Debug, Default)]
pub struct LooseFiles {
    /// Their relative paths, and how each looked.
    pub paths: BTreeMap<String, Stamp>,
    /// Why other files and folders could not be listed.
    pub faults: Vec<String>,
}

impl LooseFiles {
    /// Lists `folder`, but for what the `.gitignore` patterns in `exclude` match. Blocks.
    pub fn list(folder: &Path, exclude: &[String]) -> Result<Self, BuildError> {
        let excluded = exclusions(exclude)?;
        let is_wanted = |found: &DirEntry| {
            let path = relative(folder, found);
            path != Path::new(STATE_FOLDER)
                && !path.ends_with(LOCAL_FOLDER)
                && !excluded.matched(path, found.file_type().is_dir()).is_ignore()
        };
        let mut files = Self::default();
        for found in WalkDir::new(folder).min_depth(1).into_iter().filter_entry(is_wanted) {
            match found {
                Ok(found) if !found.file_type().is_file() => {}
                Ok(found) => match portable(relative(folder, &found)) {
                    Some(path) => _ = files.paths.insert(path, stamp(&found)),
                    None => files.faults.push(format!("{:?} is not UTF-8", found.path())),
                },
                Err(error) if error.depth() == 0 => {
                    return Err(DraftError::Read(folder.into(), error.into()).into());
                }
                // It has just been renamed or deleted.
                Err(error)
                    if error.io_error().is_some_and(|it| it.kind() == ErrorKind::NotFound) => {}
                Err(error) => files.faults.push(error.to_string().escape_debug().to_string()),
            }
        }
        Ok(files)
    }
}

/// If it cannot be read, opening the file will say why.
fn stamp(found: &DirEntry) -> Stamp {
    found.path().symlink_metadata().map(|it| Stamp::of(&it)).unwrap_or_default()
}

fn relative<'a>(folder: &Path, found: &'a DirEntry) -> &'a Path {
    found.path().strip_prefix(folder).expect("the walk began there")
}
