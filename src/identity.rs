//! Gives up root for the owner of an install, in which the library refuses to work as root.

use std::path::Path;
use std::sync::OnceLock;

use anyhow::{Context as _, Result};
use ridgeline_install::{PathOwner, other_owners};

static ASSUMED: OnceLock<PathOwner> = OnceLock::new();

/// If one other user controls `folder`, every thread of this process becomes that user for good.
/// With several, each could misdirect the others, so the library's refusal stands.
pub fn become_owner_of(folder: &Path) -> Result<()> {
    if let [owner] = &other_owners(folder)?[..] {
        assume(owner).with_context(|| {
            let (user, path) = (owner.user, owner.path.display());
            format!("cannot become user {user}, who owns {path}; run this as that user")
        })?;
        ASSUMED.get_or_init(|| owner.clone());
    }
    #[cfg(target_os = "linux")]
    if ridgeline_durable::other_users::is_root() {
        // Root would refuse the folders that it had made for others to write.
        use rustix::{fs::Mode, process::umask};
        umask(umask(Mode::RWXG | Mode::RWXO) | Mode::WGRP | Mode::WOTH);
    }
    Ok(())
}

/// What root needs to know when it is denied something as another user.
pub fn advice() -> Option<String> {
    let PathOwner { user, path, .. } = ASSUMED.get()?;
    Some(format!(
        "root works here as user {user}, who owns {}; let them reach the install and give them \
         all of it with `chown -R {user}`, or move it to where only root owns the folders",
        path.display()
    ))
}

#[cfg(target_os = "linux")]
fn assume(owner: &PathOwner) -> Result<()> {
    use nix::unistd::{Gid, Uid, User, initgroups, setgid, setgroups, setuid};

    const NO_GROUP: u32 = 65534;

    let user = Uid::from_raw(owner.user);
    if let Ok(Some(account)) = User::from_uid(user) {
        initgroups(&std::ffi::CString::new(account.name)?, account.gid)?;
        setgid(account.gid)?;
    } else {
        // As with a container's volume. A plain `chown` leaves root's group, which is not the user's.
        setgroups(&[])?;
        setgid(Gid::from_raw(if owner.group == 0 { NO_GROUP } else { owner.group }))?;
    }
    setuid(user)?;
    anyhow::ensure!(setuid(Uid::from_raw(0)).is_err(), "the process keeps root's capabilities");
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn assume(_: &PathOwner) -> Result<()> {
    anyhow::bail!("this system is not supported")
}
