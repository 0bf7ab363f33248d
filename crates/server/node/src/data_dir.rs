//! Keeps a data folder to one node, and to one process at a time.

use std::fs::{self, File, Permissions, TryLockError};
use std::io::Read;
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ridgeline_proof::{Label, PublicKey};

use crate::limits::TAKE_OVER_POLL;

const OWNER: &str = "owner";

/// One flipped bit can name another node, so the line is kept twice.
const OWNER_COPY: &str = "owner.copy";

#[derive(Debug, thiserror::Error)]
#[error("another process is using {0}")]
pub struct InUse(PathBuf);

/// Makes the file and the folder if need be. Whoever can read a file can lock it, so others cannot.
pub fn open_private(folder: &Path, name: &str) -> Result<File> {
    let open = || {
        fs::create_dir_all(folder)?;
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600).open(folder.join(name))
    };
    open().with_context(|| format!("cannot write in {}", folder.display()))
}

/// The claim lasts until this is dropped or the process ends.
#[derive(Debug)]
pub struct DataDir {
    _lock: File,
}

impl DataDir {
    /// A folder that another node has used is refused: a registry would
    /// vote twice with it, and an origin would count one disk as two. It waits for `patience` for
    /// another process to let go.
    pub fn claim(path: &Path, anchor: &PublicKey, id: &Label, patience: Duration) -> Result<Self> {
        let claim = Self::lock(path, anchor, id, patience)?;
        close_to_others(path);
        Ok(claim)
    }

    /// The same for a folder that may hold other users' files. Only `part` of it is closed to them.
    pub fn claim_part(path: &Path, part: &str, anchor: &PublicKey, id: &Label) -> Result<Self> {
        check_unused(path, &owner_line(anchor, id))?;
        let claim = Self::lock(path, anchor, id, Duration::ZERO)?;
        let part = path.join(part);
        fs::create_dir_all(&part).with_context(|| format!("cannot make {}", part.display()))?;
        close_to_others(&part);
        Ok(claim)
    }

    /// Fails if the folder is that of a node of another overlay. It changes nothing.
    pub fn check_overlay(path: &Path, anchor: &PublicKey, id: &Label) -> Result<()> {
        let ending = format!(" of the overlay {anchor}\n");
        let is_peers =
            |name| fs::read(path.join(name)).is_ok_and(|it| it.ends_with(ending.as_bytes()));
        if is_peers(OWNER) { Ok(()) } else { check_owner(path, anchor, id) }
    }

    /// Makes the folder this node's, whichever has used it. Only for a state in which an era has just begun.
    pub fn hand_over(path: &Path, anchor: &PublicKey, id: &Label) -> Result<()> {
        if check_owner(path, anchor, id).is_ok() {
            return Ok(());
        }
        // The copy decides, so a crash leaves the folder to one of the two.
        let line = owner_line(anchor, id);
        let written = fs::write(path.join(OWNER_COPY), line);
        written.with_context(|| format!("cannot write in {}", path.display()))?;
        Self::lock(path, anchor, id, Duration::ZERO).map(drop)
    }

    fn lock(path: &Path, anchor: &PublicKey, id: &Label, patience: Duration) -> Result<Self> {
        let folder = path.display();
        let (mut lock, deadline) = (open_private(path, OWNER)?, Instant::now() + patience);
        while let Err(refusal) = lock.try_lock() {
            if let TryLockError::Error(cause) = refusal {
                return Err(cause).with_context(|| format!("cannot lock {folder}"));
            }
            ensure!(Instant::now() < deadline, InUse(path.to_owned()));
            std::thread::sleep(TAKE_OVER_POLL);
        }
        let ours = owner_line(anchor, id);
        let mut found = Vec::new();
        lock.read_to_end(&mut found)?;
        let is_copy_ours = check_line(path, &found, &ours)?;
        if found != ours.as_bytes() {
            lock.set_len(0)?;
            // A full disk must not stop a node that can still serve what it has.
            let _ = lock.write_all_at(ours.as_bytes(), 0);
        }
        if !is_copy_ours {
            let _ = fs::write(path.join(OWNER_COPY), ours);
        }
        Ok(Self { _lock: lock })
    }
}

/// Fails if [`DataDir::claim`] would find that the folder is another node's. It changes nothing.
pub fn check_owner(path: &Path, anchor: &PublicKey, id: &Label) -> Result<()> {
    let found = ridgeline_durable::if_present(fs::read(path.join(OWNER)));
    let found = found.with_context(|| format!("cannot read in {}", path.display()))?;
    check_line(path, &found.unwrap_or_default(), &owner_line(anchor, id)).map(drop)
}

fn owner_line(anchor: &PublicKey, id: &Label) -> String {
    format!("{id} of the overlay {anchor}\n")
}

/// Fails if a claim would overwrite a file that is neither `ours` nor what a crash has left of it.
fn check_unused(folder: &Path, ours: &str) -> Result<()> {
    let read = |name| fs::read(folder.join(name)).unwrap_or_default();
    let [line, copy] = [OWNER, OWNER_COPY].map(read);
    check_line(folder, &line, ours)?;
    let is_torn = |found: &[u8]| {
        found
            .iter()
            .enumerate()
            .all(|(at, byte)| *byte == 0 || ours.as_bytes().get(at) == Some(byte))
    };
    let is_ours = line == ours.as_bytes() || copy == ours.as_bytes();
    ensure!(
        is_ours || is_torn(&line) && is_torn(&copy),
        "{} has a file `{OWNER}` or `{OWNER_COPY}` of something else; move it, or use another folder",
        folder.display()
    );
    Ok(())
}

/// Fails if the line that was `found` names another node. Says whether its copy is `ours`.
fn check_line(folder: &Path, found: &[u8], ours: &str) -> Result<bool> {
    let is_copy_ours = fs::read(folder.join(OWNER_COPY)).is_ok_and(|line| line == ours.as_bytes());
    // A crash may have cut the line short or filled it with zeros. It then names nobody.
    let is_anothers = found != ours.as_bytes() && found.ends_with(b"\n") && !is_copy_ours;
    let owner = String::from_utf8_lossy(found.trim_ascii());
    ensure!(!is_anothers, "{} holds the state of {owner}", folder.display());
    Ok(is_copy_ours)
}

/// Whoever could read a database in the folder could lock it, and so keep the node from starting.
fn close_to_others(folder: &Path) {
    let close = || match folder.metadata()?.permissions().mode() {
        mode if mode & 0o007 == 0 => Ok(()),
        mode => fs::set_permissions(folder, Permissions::from_mode(mode & !0o007)),
    };
    if let Err(error) = close() {
        tracing::warn!("any user may be able to lock the files in {}: {error}", folder.display());
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::SecretKey;

    use super::*;

    #[test]
    fn a_folder_serves_one_process_of_one_node() {
        let (folder, anchor) = (tempfile::tempdir().unwrap(), SecretKey::generate().public());
        let claim =
            |id: &str| DataDir::claim(folder.path(), &anchor, &id.parse().unwrap(), Duration::ZERO);
        let held = claim("edge-0").unwrap();
        assert!(claim("edge-0").unwrap_err().to_string().contains("another process"));
        drop(held);
        assert!(claim("edge-1").unwrap_err().to_string().contains("holds the state of edge-0"));
        claim("edge-0").unwrap();
    }

    #[test]
    fn a_flipped_bit_does_not_make_a_folder_another_nodes() {
        let (folder, anchor) = (tempfile::tempdir().unwrap(), SecretKey::generate().public());
        let claim =
            |id: &str| DataDir::claim(folder.path(), &anchor, &id.parse().unwrap(), Duration::ZERO);
        claim("edge-0").unwrap();
        // In the node's number, and in the anchor.
        for (file, at) in [("owner", 5), ("owner", 40), ("owner.copy", 5), ("owner", 5)] {
            let mut line = fs::read(folder.path().join(file)).unwrap();
            line[at] ^= 1;
            fs::write(folder.path().join(file), line).unwrap();
            claim("edge-0").unwrap();
            claim("edge-1").unwrap_err();
        }
    }

    #[test]
    fn in_a_shared_folder_only_a_torn_line_of_its_own_is_overwritten() {
        let anchor = SecretKey::generate().public();
        for (found, is_torn) in [("Call the front desk", false), ("cache o", true), ("\0\0", true)]
        {
            let folder = tempfile::tempdir().unwrap();
            fs::write(folder.path().join(OWNER), found).unwrap();
            let claim = DataDir::claim_part(folder.path(), "a", &anchor, &"cache".parse().unwrap());
            assert_eq!(claim.is_ok(), is_torn);
            assert_eq!(fs::read(folder.path().join(OWNER)).unwrap() != found.as_bytes(), is_torn);
        }
    }

    #[test]
    fn other_users_cannot_reach_the_files_of_a_claimed_folder() {
        let (folder, anchor) = (tempfile::tempdir().unwrap(), SecretKey::generate().public());
        fs::set_permissions(folder.path(), Permissions::from_mode(0o755)).unwrap();
        DataDir::claim(folder.path(), &anchor, &"edge-0".parse().unwrap(), Duration::ZERO).unwrap();
        assert_eq!(folder.path().metadata().unwrap().permissions().mode() & 0o777, 0o750);
    }
}
