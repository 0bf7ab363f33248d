//! What is looked at again just before a path is changed.

use std::fs::{File, Metadata};
use std::io;
use std::path::Path;

use ridgeline_release::portable;

use crate::base::files::digest;
use crate::base::ownership;
use crate::record::rows::{Shipped, Stamp};
use crate::record::site::Site;

/// Fails if `path` would be reached through a link that is not the player's, or a folder that root may not enter.
pub(crate) fn check_way(site: &Site, path: &str) -> io::Result<()> {
    for folder in path.match_indices('/').map(|(at, _)| &path[..at]) {
        let full = site.root.join(folder);
        let Ok(found) = full.symlink_metadata() else { break };
        if found.is_symlink() && !site.is_players_link(folder) {
            return Err(io::Error::other(format!("{folder} is a link, and should be a folder")));
        }
        ownership::check_folder(&full, &found).map_err(io::Error::other)?;
    }
    Ok(())
}

/// Whether what was `found` at `path` is what the survey saw.
pub(crate) fn is_still(shipped: &Shipped, path: &Path, found: &Metadata) -> bool {
    match shipped {
        Shipped::File(_, None) => false,
        // A backup or a hard link changes a stamp too.
        Shipped::File(wanted, Some(stamp)) => {
            let has_digest = || File::open(path).and_then(digest).is_ok_and(|it| it == *wanted);
            found.is_file()
                && found.len() == stamp.length
                && (stamp.vouches_for(&Stamp::of(path, found)) || has_digest())
        }
        Shipped::Link(target) => {
            path.read_link().is_ok_and(|now| portable(&now).as_ref() == Some(target))
        }
        Shipped::Folder => true,
    }
}
