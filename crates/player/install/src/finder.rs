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
use ridgeline_release::{Header, Manifest, ManifestError, Secret};

use crate::error::Error;
use crate::fetch::Fetcher;
use crate::release::Release;
use crate::secret_file::SecretFile;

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

    fn whole(name: &Name) -> Self {
        Self { name: name.clone(), path: None }
    }

    /// `name` as a path in `release`, which is above it.
    fn within(release: &Name, name: &Name) -> Self {
        let path = &name.as_str()[release.as_str().len() + 1..];
        Self { name: release.clone(), path: Some(path.to_owned()) }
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

/// Finds files with one secret, or with none. Clones share the manifests that it has downloaded.
#[derive(Clone)]
pub struct Finder {
    client: Client,
    secret: Option<Secret>,
    /// The latest first.
    kept: Arc<Mutex<VecDeque<Release>>>,
}

impl Finder {
    /// Asks for nothing yet.
    pub fn new(client: Client, secret: Option<Secret>) -> Self {
        Self { client, secret, kept: Arc::default() }
    }

    /// The secret that it was made with.
    pub fn secret(&self) -> Option<&Secret> {
        self.secret.as_ref()
    }

    /// Finds `address`. Whatever happens, no edge hears of its path unless the release is public.
    pub async fn find(&self, address: &Address) -> Result<Found, Error> {
        let Address { name, path } = address;
        if path.is_none() && self.secret.is_none() {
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

    /// Takes `RELEASE/path` apart at the first secret release above it, if there is a secret. Any
    /// other name stays whole.
    ///
    /// That means asking for each folder of the name in turn. If edges do not serve the release, nothing
    /// shows where it ends, and they are asked for the rest too. [`Address::new`] has no such limit.
    pub async fn split(&self, name: &Name) -> Result<Address, Error> {
        if self.secret.is_none() {
            return Ok(Address::whole(name));
        }
        if let Some(release) = self.kept_where(|release| name.is_under(release.name())) {
            return Ok(Address::within(release.name(), name));
        }
        // Most folders are absent, and one busy edge must not hold up a name that is there.
        if let Some(release) = self.secret_release_above(name, Denial::Quick).await? {
            return Ok(Address::within(&release, name));
        }
        match self.client.open_optional(name).await {
            Ok(_) => Ok(Address::whole(name)),
            // A failure must not rest on one edge's word.
            Err(NotFound(_) | Revoked(_)) => {
                let release = self.secret_release_above(name, Denial::Confirmed).await?;
                Ok(release.map_or(Address::whole(name), |release| Address::within(&release, name)))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Asks for nothing under a release that is secret, or that is revoked and so may be.
    async fn secret_release_above(
        &self,
        name: &Name,
        denial: Denial,
    ) -> Result<Option<Name>, Error> {
        for folder in Vec::from_iter(name.folders()).into_iter().rev() {
            let opened = match denial {
                Denial::Quick => match self.client.open_optional(&folder).await {
                    Err(Revoked(_)) => self.client.open(&folder).await,
                    opened => opened,
                },
                Denial::Confirmed => self.client.open(&folder).await,
            };
            match opened {
                Ok(file) => {
                    let fetcher = Fetcher::new(self.client.clone(), Default::default());
                    if self.secret_release(fetcher, file).await?.is_some() {
                        return Ok(Some(folder));
                    }
                }
                Err(NotFound(_)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(None)
    }

    /// `None` if `file` is public. Fails if it is secret, and our secret does not open it.
    async fn secret_release(&self, fetcher: Fetcher, file: File) -> Result<Option<Release>, Error> {
        if file.binding().kind != Kind::Release {
            return Ok(None);
        }
        // A name that was freed or signed again has another binding.
        let is_current = |release: &Release| release.bound.file().binding() == file.binding();
        if let Some(release) = self.kept_where(is_current) {
            return Ok(Some(release));
        }
        let start = fetcher.read_header(&file, file.len().min(MANIFEST_BYTES_MAX)).await?;
        if Header::decode(&start)?.admit(self.secret())?.is_none() {
            return Ok(None);
        }
        let release = Release::fetch(fetcher, file, self.secret(), &Arc::default()).await?;
        if release.secret().is_none() {
            return Err(ManifestError::Malformed.into());
        }
        let mut kept = self.kept.lock().unwrap();
        kept.retain(|older| older.name() != release.name());
        kept.push_front(release.clone());
        kept.truncate(KEPT_RELEASES_MAX);
        Ok(Some(release))
    }

    fn kept_where(&self, fits: impl Fn(&Release) -> bool) -> Option<Release> {
        self.kept.lock().unwrap().iter().find(|release| fits(release)).cloned()
    }
}

/// When to believe that a name is absent.
#[derive(Clone, Copy)]
enum Denial {
    /// On one edge's word, if no other answers soon.
    Quick,
    Confirmed,
}
