//! Finds what a name, or a path in a release, stands for.
//!
//! An edge hears the hash of each name that it is asked for, and can compare that with its guesses.
//! So a path in a secret release is looked up only in the manifest, and never becomes a name.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use ridgeline_client::Error::{NotFound, Revoked};
use ridgeline_client::{Client, File};
use ridgeline_proof::{Kind, Name};
use ridgeline_release::limits::MANIFEST_BYTES_MAX;
use ridgeline_release::{Header, Manifest, ManifestError, Secret, blind_name};

use crate::base::error::Error;
use crate::fetch::fetcher::Fetcher;
use crate::fetch::release::Release;
use crate::fetch::secret_file::SecretFile;

/// How many secret releases' manifests are kept: enough for a game and a few add-ons.
const KEPT_RELEASES_MAX: usize = 4;

/// A published name, or a file of a release.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Address {
    /// What edges are asked for.
    pub name: Name,
    /// The file's path within the release `name`, with `/` between its parts.
    pub path: Option<String>,
}

impl Address {
    /// The file at `path` in `release`. An empty path or `.` stands for that name itself.
    pub fn new(release: Name, path: &str) -> Self {
        let path = path.trim_start_matches("./");
        let is_whole = path.is_empty() || path == ".";
        Self { name: release, path: if is_whole { None } else { Some(path.to_owned()) } }
    }
}

/// What an [`Address`] stands for.
pub enum Found {
    /// A file of a secret release, or a single file that was published with a secret.
    File(Box<SecretFile>),
    /// A whole secret release.
    Release {
        /// Its name.
        name: Name,
        /// Its manifest as it was published.
        manifest: Vec<u8>,
    },
    /// Nothing secret is involved, or there is no secret to open it with. Open this name.
    Name(Name),
}

/// Finds files with the secrets that a player holds. Clones share the manifests that it has downloaded.
#[derive(Clone)]
pub struct Finder {
    client: Client,
    secrets: Arc<[Secret]>,
    /// The latest first.
    kept: Arc<Mutex<VecDeque<Release>>>,
}

impl Finder {
    /// Asks for nothing yet.
    pub fn new(client: Client, secret: Option<Secret>) -> Self {
        Self { client, secrets: Arc::from_iter(secret), kept: Arc::default() }
    }

    /// Adds to its secrets. Each release is opened with whichever is its own.
    pub fn with_secrets(self, more: impl IntoIterator<Item = Secret>) -> Self {
        let new = more.into_iter().filter(|secret| !self.secrets.contains(secret));
        let secrets = self.secrets.iter().cloned().chain(new).collect();
        Self { secrets, ..self }
    }

    /// All its secrets.
    pub fn secrets(&self) -> &[Secret] {
        &self.secrets
    }

    /// The first of those.
    pub fn secret(&self) -> Option<&Secret> {
        self.secrets.first()
    }

    /// Finds `address`. Whatever happens, no edge hears of its path unless the release is public.
    pub async fn find(&self, address: &Address) -> Result<Found, Error> {
        let Address { name, path } = address;
        if path.is_none() && self.secrets.is_empty() {
            return Ok(Found::Name(name.clone()));
        }
        let fetcher = Fetcher::new(self.client.clone(), Default::default());
        let file = fetcher.open(name).await?;
        let is_release = file.binding().kind == Kind::Release;
        let release = self.secret_release(fetcher, file).await?;
        let absent = |path: &str| Error::NoSuchPath { release: name.clone(), path: path.into() };
        match (release, path.as_deref()) {
            (None, None) => Ok(Found::Name(name.clone())),
            (None, Some(_)) if !is_release => Err(Error::NotARelease(name.clone())),
            (None, Some(path)) => name.join(path).map(Found::Name).map_err(|_| absent(path)),
            (Some(release), None) if !release.manifest().layout().single_file => {
                let secret = release.secret().ok_or(ManifestError::NoSecret)?;
                let manifest = Manifest::encrypt(release.encoded(), secret)?;
                Ok(Found::Release { name: name.clone(), manifest })
            }
            (Some(release), path) => match SecretFile::in_release(release, path) {
                Some(file) => Ok(Found::File(Box::new(file))),
                None => Err(absent(path.unwrap_or_default())),
            },
        }
    }

    /// The address of a name that was given with no path. With a secret, it refuses one that lies under
    /// a secret release or a channel of releases, before any edge hears of it.
    ///
    /// `RELEASE/path` could mean that release's file, or another that an earlier version published under
    /// this name. And while edges do not serve the release, nothing shows where its name ends, so a
    /// program that relied on this form would then send them the path's hash.
    pub async fn address_of(&self, name: &Name) -> Result<Address, Error> {
        if !self.secrets.is_empty() {
            for folder in Vec::from_iter(name.folders()).into_iter().rev() {
                if self.takes_paths(&folder).await? {
                    return Err(joined(folder, name));
                }
            }
        }
        Ok(Address { name: name.clone(), path: None })
    }

    /// The same for a name that a person has typed, which may be a path joined to a release that is not served yet.
    /// Edges hear of a name in a folder only once its [`blind_name`] has shown it to be a release of one of our secrets.
    /// So such a name must be given with the path "." if it is public.
    ///
    /// A secret from before version 0.6 has releases with no blind name, and gets [`Finder::address_of`].
    pub async fn address_of_typed(&self, name: &Name) -> Result<Address, Error> {
        let Some(top) = name.folders().last() else { return self.address_of(name).await };
        let is_blind = !self.secrets.is_empty() && self.secrets.iter().all(Secret::has_blind_names);
        if !is_blind || self.is_own_release(name).await? {
            return self.address_of(name).await;
        }
        for folder in name.folders() {
            let is_joined = if folder == top {
                self.takes_paths(&folder).await?
            } else {
                self.is_own_release(&folder).await?
            };
            if is_joined {
                return Err(joined(folder, name));
            }
        }
        Err(Error::NotOfSecret(name.clone()))
    }

    /// Whether `name` is a release of one of our secrets. Edges learn nothing unless it is.
    async fn is_own_release(&self, name: &Name) -> Result<bool, Error> {
        for blind in self.secrets.iter().filter_map(|secret| blind_name(name, secret).ok()) {
            match self.client.open(&blind).await {
                Ok(_) => return Ok(true),
                Err(NotFound(_)) => {}
                Err(Revoked(_)) => return Err(Revoked(name.clone()).into()),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(false)
    }

    /// Whether what follows `folder` in a name may be a secret path.
    async fn takes_paths(&self, folder: &Name) -> Result<bool, Error> {
        let (is_release, is_channel) = tokio::try_join!(
            Box::pin(self.is_secret_release(folder)),
            Box::pin(self.is_channel_of_releases(folder))
        )?;
        Ok(is_release || is_channel)
    }

    /// No name is published under such a channel. Its release may be public now, and have been secret
    /// before a rollback.
    async fn is_channel_of_releases(&self, folder: &Name) -> Result<bool, Error> {
        let target = match self.client.channel_optional(folder).await {
            Err(NotFound(_)) => return Ok(false),
            target => target?,
        };
        // The names under this one are its releases.
        if target.is_under(folder) {
            return Ok(false);
        }
        Ok(self.client.open(&target).await?.binding().kind == Kind::Release)
    }

    /// Fails if `folder` is revoked, since it may be one.
    async fn is_secret_release(&self, folder: &Name) -> Result<bool, Error> {
        // Most folders are absent, and one busy edge must not hold up a name that is there.
        let opened = match self.client.open_optional(folder).await {
            Err(Revoked(_)) => self.client.open(folder).await,
            opened => opened,
        };
        let file = match opened {
            Ok(file) if file.binding().kind == Kind::Release => file,
            Ok(_) | Err(NotFound(_)) => return Ok(false),
            Err(error) => return Err(error.into()),
        };
        let fetcher = Fetcher::new(self.client.clone(), Default::default());
        let start = fetcher.read_header(&file, file.len().min(MANIFEST_BYTES_MAX)).await?;
        Ok(Header::decode(&start)?.admit(None).is_err())
    }

    /// `None` if `file` is public. Fails if it is secret, and our secret does not open it.
    async fn secret_release(&self, fetcher: Fetcher, file: File) -> Result<Option<Release>, Error> {
        if file.binding().kind != Kind::Release {
            return Ok(None);
        }
        // A name that was freed or signed again has another binding.
        let is_current = |release: &&Release| release.bound.file().binding() == file.binding();
        let kept = self.kept.lock().unwrap().iter().find(is_current).cloned();
        if let Some(release) = kept {
            return Ok(Some(release));
        }
        let start = fetcher.read_header(&file, file.len().min(MANIFEST_BYTES_MAX)).await?;
        let secret = crate::fetch::secrets::choose(&self.secrets, &fetcher, &file).await?;
        if Header::decode(&start)?.admit(secret.as_ref())?.is_none() {
            return Ok(None);
        }
        let release = Release::fetch(fetcher, file, secret.as_ref(), &Arc::default()).await?;
        if release.secret().is_none() {
            return Err(ManifestError::Malformed.into());
        }
        let mut kept = self.kept.lock().unwrap();
        kept.retain(|older| older.name() != release.name());
        kept.push_front(release.clone());
        kept.truncate(KEPT_RELEASES_MAX);
        Ok(Some(release))
    }
}

impl SecretFile {
    /// Finds the single file `name`. `None` if it is published, and is not secret or is a whole
    /// release. For a file of a release, use [`Finder::find`].
    pub async fn find(
        client: &Client,
        name: &Name,
        secret: &Secret,
    ) -> Result<Option<Self>, Error> {
        let finder = Finder::new(client.clone(), Some(secret.clone()));
        match finder.find(&finder.address_of(name).await?).await? {
            Found::File(file) => Ok(Some(*file)),
            Found::Release { .. } | Found::Name(_) => Ok(None),
        }
    }
}

fn joined(release: Name, name: &Name) -> Error {
    let path = name.as_str()[release.as_str().len() + 1..].to_owned();
    Error::JoinedPath { release, path }
}
