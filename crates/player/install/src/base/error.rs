//! Why an install failed.

use std::io;
use std::path::{Path, PathBuf};

use ridgeline_client::Status;
use ridgeline_proof::Name;
use ridgeline_release::ManifestError;

/// Why an install failed. Whatever the cause, calling again carries on from where it stopped.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A choice names a part that the release lacks.
    #[error("the release has no part {part}; it has {}", if known.is_empty() { "none".into() } else { known.join(", ") })]
    NoSuchPart {
        /// The name that was given.
        part: ridgeline_proof::Label,
        /// The release's parts.
        known: Vec<String>,
    },
    /// A choice leaves out a part that the game needs.
    #[error("the part {0} is required, and cannot be left out")]
    RequiredPart(ridgeline_proof::Label),
    /// A download failed.
    #[error(transparent)]
    Download(#[from] ridgeline_client::Error),
    /// The name is a single file.
    #[error("{0} is a single file, not a release")]
    NotARelease(Name),
    /// A name was given that lies under a secret release, or under a channel of releases.
    #[error(
        "{release} is a secret release or a channel, so give it and a path in it apart: `{release} \
         --path {path:?}`, or a call that takes both. For a name that an earlier version published \
         under it, give that whole name and the path \".\""
    )]
    JoinedPath {
        /// The release.
        release: Name,
        /// The rest of the name.
        path: String,
    },
    /// A typed name was not asked for, since it may end in a secret path.
    #[error(
        "{0} is not served under this secret: the secret is wrong, or the release is absent. Give a \
         file of a release as `RELEASE --path PATH`, and a public name with no secret or `--path .`"
    )]
    NotOfSecret(Name),
    /// The release has no such file.
    #[error("{release} has no file {path:?}")]
    NoSuchPath {
        /// The release.
        release: Name,
        /// What was asked for.
        path: String,
    },
    /// The manifest is unsound, or does not fit this disk.
    #[error(transparent)]
    Manifest(#[from] ManifestError),
    /// The publisher signed a file and a manifest that disagree.
    #[error("{0} is not what its release's manifest says")]
    Inconsistent(Name),
    /// The folder has no install to verify.
    #[error("nothing is installed in {0}, or its record is damaged; `update` mends either")]
    NotInstalled(PathBuf),
    /// The folder's path is empty, as that of a setting which was never made.
    #[error("the install's folder is an empty path")]
    EmptyPath,
    /// Another process is working on the folder.
    #[error("another update is running in {0}")]
    Busy(PathBuf),
    /// Nothing says that the release is a version of the installed game, which it would delete.
    /// See [`crate::Install::replacing`].
    #[error(
        "{folder} holds {installed}, and {release} seems to be another game, which would delete it"
    )]
    OtherGame {
        /// The install's folder.
        folder: PathBuf,
        /// What it holds.
        installed: Name,
        /// What was asked for.
        release: Name,
    },
    /// The game is running, or another program has one of its files open. Only on Windows.
    #[error("{0} is in use; close the game and try again")]
    InUse(PathBuf),
    /// The disk cannot hold a name that the release has.
    #[error("this disk does not allow the name {path}: {cause}")]
    NameRefused {
        /// The file or folder.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// The release has a symbolic link, and none can be made here.
    #[error(
        "{path} is a symbolic link, which cannot be made here \
         (Windows needs Developer Mode for that): {cause}"
    )]
    NoLinks {
        /// The link.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// A folder that the player moved and linked is not where the link says.
    #[error("{0} links to a folder that is missing; bring it back, or delete the link")]
    BrokenLink(PathBuf),
    /// The caller is root, and another user owns a folder or link on the way to the install's files.
    #[error(
        "user {user} owns {path} and could misdirect root from there; \
         run this as the install's owner, or give root that path and all in it"
    )]
    OtherOwner {
        /// The folder or link.
        path: PathBuf,
        /// Its owner's id.
        user: u32,
    },
    /// The caller is root, and other users may write a folder of the install, or one on the way to it.
    #[error(
        "other users may write {0} and could misdirect root from there; run this as an ordinary \
         user, or protect that folder with `chmod go-w`, `chmod +t` or the mount option `umask=022`"
    )]
    OthersMayWrite(PathBuf),
    /// The caller is root, and a link on its way is in a mount that a group may write throughout.
    #[error(
        "other users may have moved the link {0}, so root does not follow it; give the folder's real \
         path, or mount that in the link's place"
    )]
    GroupsLink(PathBuf),
    /// The install is damaged, and its release can no longer be downloaded.
    #[error("{path} is damaged, and {release} is retired; an update will mend it")]
    Retired {
        /// The installed release.
        release: Name,
        /// One of the damaged paths.
        path: String,
    },
    /// The files are of two releases: a change failed and so did taking the earlier ones back, or
    /// an update was killed and this call could not finish it.
    #[error("{0}; the update is half done, so run it again before starting the game")]
    Unfinished(Box<Error>),
    /// [`crate::restore`] was given a path that [`crate::replaced_files`] does not list.
    #[error("no earlier version of {0} is kept")]
    NotKept(String),
    /// Some of a replaced file's bytes are neither in the install nor kept beside it.
    #[error(
        "{0} cannot be restored, since the install is damaged or half updated; repair it first"
    )]
    CannotRestore(String),
    /// A file of the install was not what it had been found to be, though all had just been read again.
    #[error(
        "{path} changed or could not be read during the update; close the game and try again: {cause}"
    )]
    Changed {
        /// The file, or the install's folder.
        path: PathBuf,
        /// How that showed.
        cause: io::Error,
    },
    /// The changed files do not fit beside the old ones.
    #[error("the update needs {needed} bytes of free space, and the disk has {free}")]
    NoSpace {
        /// The bytes still to be staged.
        needed: u64,
        /// The bytes free.
        free: u64,
    },
    /// The disk refused.
    #[error("cannot use {path}: {cause}")]
    Disk {
        /// The file or folder.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
}

impl Error {
    pub(crate) fn changed(path: &Path) -> Self {
        Self::Changed { path: path.into(), cause: io::Error::other("it has other bytes") }
    }

    /// The failure itself, whether or not it has left an update half done.
    pub(crate) fn cause(&self) -> &Self {
        if let Self::Unfinished(cause) = self { cause } else { self }
    }

    /// The kind of failure, as an exit code or a C status gives it.
    pub fn status(&self) -> Status {
        match self {
            Self::Download(error) => error.status(),
            Self::NotARelease(_)
            | Self::JoinedPath { .. }
            | Self::NoSuchPart { .. }
            | Self::RequiredPart(_)
            | Self::NotInstalled(_)
            | Self::EmptyPath => Status::BadArgument,
            Self::Retired { .. } | Self::NoSuchPath { .. } | Self::NotKept(_) => Status::NotFound,
            Self::NoSpace { .. } => Status::DiskFull,
            Self::Disk { cause, .. } => Status::of_disk(cause),
            Self::Unfinished(error) => error.status(),
            _ => Status::Error,
        }
    }
}

/// Names the path in a disk's error.
pub(crate) fn at(path: &Path) -> impl Fn(io::Error) -> Error {
    move |cause| Error::Disk { path: path.to_owned(), cause }
}

/// The error of a trial at `path`, which is `refusal` unless the disk is only full.
pub(crate) fn of_trial(
    path: PathBuf,
    cause: io::Error,
    refusal: fn(PathBuf, io::Error) -> Error,
) -> Error {
    match Status::of_disk(&cause) {
        Status::DiskFull => Error::Disk { path, cause },
        _ => refusal(path, cause),
    }
}
