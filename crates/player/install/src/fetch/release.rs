//! A published release whose manifest has been read, and downloading its chunks.

use std::path::PathBuf;
use std::sync::Arc;

use ridgeline_client::{Client, File};
use ridgeline_proof::{KeyId, Kind, Name};
use ridgeline_release::{
    Chunk, Manifest, ManifestError, Packing, Part, Places, Run, Secret, Slot, placed, route,
    total_length,
};

use crate::base::error::Error;
use crate::base::progress::{Meter, Step, Watcher};
use crate::fetch::bound::Bound;
use crate::fetch::deltas::{self, Delta};
use crate::fetch::download::{self, Job, Source};
use crate::fetch::fetcher::{Absence, Fetcher, Origin, optional};
use crate::fetch::manifest;
use crate::fetch::wanted::Wanted;
use crate::record::kept::Kept;

/// A release, for reading parts of it without an install.
#[derive(Clone, Debug)]
pub struct Release {
    pub(crate) fetcher: Fetcher,
    pub(crate) bound: Bound,
    /// The secret that was given, whether or not this release needs it.
    pub(crate) given_secret: Option<Secret>,
    /// The delta from an installed or preloaded release, if the manifest came from it.
    pub(crate) delta: Option<Delta>,
}

impl Release {
    /// Downloads a release's manifest. `secret` is ignored unless the release is secret.
    pub async fn open(
        client: &Client,
        name: &Name,
        secret: Option<&Secret>,
    ) -> Result<Self, Error> {
        Self::open_with_any(client, name, secret.cloned().as_slice()).await
    }

    /// The same, with whichever of `secrets` is the release's.
    pub async fn open_with_any(
        client: &Client,
        name: &Name,
        secrets: &[Secret],
    ) -> Result<Self, Error> {
        let fetcher = Fetcher::new(client.clone(), Default::default());
        let file = fetcher.open(name).await?;
        let secret = crate::fetch::secrets::choose(secrets, &fetcher, &file).await?;
        Self::fetch(fetcher, file, secret.as_ref(), &Arc::default()).await
    }

    /// Its name.
    pub fn name(&self) -> &Name {
        &self.bound.file().binding().name
    }

    /// What its name is bound to.
    pub fn binding(&self) -> &ridgeline_proof::Binding {
        self.bound.file().binding()
    }

    /// The key that signed it.
    pub fn key(&self) -> KeyId {
        self.bound.file().binding().key
    }

    /// What it holds.
    pub fn manifest(&self) -> &Arc<Manifest> {
        self.bound.manifest()
    }

    /// Its manifest as an install keeps it.
    pub fn encoded(&self) -> &[u8] {
        self.bound.encoded()
    }

    /// Its secret, if it has one.
    pub fn secret(&self) -> Option<&Secret> {
        self.given_secret.as_ref().filter(|_| self.manifest().layout().secret)
    }

    /// The releases that its channel pointed to before it, latest first.
    pub async fn ancestors(&self) -> Result<Vec<Name>, Error> {
        deltas::ancestors(&self.fetcher, self.name()).await
    }

    /// The earlier releases that its publisher vouches for, latest first.
    pub async fn own_ancestors(&self) -> Result<Vec<ridgeline_release::ancestors::Mark>, Error> {
        deltas::own_ancestors(&self.fetcher, self.name(), Absence::Harmless).await
    }

    /// Downloads each of these chunks of the release, and gives it to `keep` on some other thread.
    pub async fn download_chunks(
        &self,
        chunks: &[Chunk],
        keep: impl Fn(&Chunk, &[u8]) -> Result<(), Error> + Send + Sync + 'static,
    ) -> Result<(), Error> {
        let wanted = Arc::new(Wanted::new(Places::new([(PathBuf::new(), placed(chunks))])));
        let sources = self.sources(self.route(&wanted, Packing::Frame, Vec::new()))?;
        let (meter, receiver) = (Watcher::default().begin(Step::Downloading, 0), wanted.clone());
        self.download(sources, &meter, move |chunks, bytes| receiver.receive(chunks, bytes, &keep))
            .await?;
        wanted.is_complete().then_some(()).ok_or_else(|| Error::Inconsistent(self.name().clone()))
    }

    /// Another release than the wanted one. `None` if it is not served, or needs another secret or ticket.
    pub(crate) async fn fetch_if_able(
        fetcher: &Fetcher,
        name: &Name,
        secret: Option<&Secret>,
        kept: &Arc<Kept>,
    ) -> Result<Option<Self>, Error> {
        let file = optional(fetcher.open(name).await)?;
        let Some(file) = file.filter(|it| it.binding().kind == Kind::Release) else {
            return Ok(None);
        };
        optional(Box::pin(Self::fetch(fetcher.clone(), file, secret, kept)).await)
    }

    pub(crate) async fn fetch(
        fetcher: Fetcher,
        file: File,
        secret: Option<&Secret>,
        kept: &Arc<Kept>,
    ) -> Result<Self, Error> {
        if file.binding().kind != Kind::Release {
            return Err(Error::NotARelease(file.binding().name.clone()));
        }
        let (checked, delta) = manifest::fetch(&fetcher, &file, secret, kept).await?;
        let bound = ridgeline_durable::blocking(|| checked.decode()).await?;
        if bound.manifest().layout().secret && secret.is_none() {
            return Err(ManifestError::NoSecret.into());
        }
        Ok(Self { fetcher, bound, given_secret: secret.cloned(), delta })
    }

    /// A key that has signed it, and was valid at some moment after this call began.
    pub(crate) async fn valid_key(&self) -> Result<KeyId, Error> {
        let (client, mut key) = (self.fetcher.client(), self.key());
        let revoked = || ridgeline_client::Error::Revoked(self.name().clone()).into();
        while client.is_revoked(key).await? {
            // The studio may have signed it again. No name opens under a key that is known to be revoked.
            let now = match client.open(self.name()).await {
                Ok(now) if now.binding().digest == self.bound.file().binding().digest => now,
                Ok(_) | Err(ridgeline_client::Error::NotFound(_)) => return Err(revoked()),
                Err(error) => return Err(error.into()),
            };
            key = now.binding().key;
        }
        Ok(key)
    }

    /// Frees what only the plan needed.
    pub(crate) fn planned(self) -> Self {
        Self { delta: None, ..self }
    }

    /// The same release, read past the preload.
    pub(crate) fn direct(&self) -> Self {
        Self { fetcher: self.fetcher.direct(), ..self.clone() }
    }

    pub(crate) fn name_of(&self, part: Part) -> Result<Name, ManifestError> {
        let too_long = |_| ManifestError::Path(self.name().to_string(), "its names are too long");
        self.manifest().name_of(self.name(), part).map_err(too_long)
    }

    pub(crate) fn is_preloaded(&self, run: &Run) -> bool {
        self.name_of(run.part)
            .is_ok_and(|name| self.fetcher.holds(&Origin::Name(name), run.range.clone()))
    }

    /// The cheapest runs for the wanted chunks, apart from those whose numbers are `covered`.
    pub(crate) fn route(
        &self,
        wanted: &Wanted,
        densest: Packing,
        mut covered: Vec<bool>,
    ) -> Vec<Run> {
        covered.resize(wanted.capacity(), false);
        let mut numbers = wanted.numbers(self.manifest());
        let claim = |_: &Slot| {
            let number = numbers.next().expect("each chunk is asked about once");
            number.is_some_and(|it| !std::mem::replace(&mut covered[it], true))
        };
        route(self.manifest(), densest, claim, &|run| self.is_preloaded(run))
    }

    pub(crate) fn sources(&self, mut runs: Vec<Run>) -> Result<Vec<Source<Run>>, Error> {
        runs.sort_by_key(|run| (run.part, run.range.start));
        let mut sources: Vec<Source<Run>> = Vec::new();
        for run in runs {
            if sources.last().is_none_or(|last| last.jobs[0].purpose.part != run.part) {
                let origin = Origin::Name(self.name_of(run.part)?);
                sources.push(Source { origin, jobs: Vec::new() });
            }
            // Decrypting and filtering each make a copy.
            let working_bytes = run.stored_bytes() + 2 * total_length(&run.chunks);
            let job = Job { range: run.range.clone(), working_bytes, purpose: run };
            sources.last_mut().expect("one was just added").jobs.push(job);
        }
        Ok(sources)
    }

    /// Gives each run's chunks and their bytes to `write`. One that cannot be unpacked is left out.
    pub(crate) async fn download(
        &self,
        sources: Vec<Source<Run>>,
        meter: &Meter,
        write: impl Fn(&[Chunk], &[u8]) -> Result<bool, Error> + Send + Sync + 'static,
    ) -> Result<(), Error> {
        let secret = self.secret().cloned();
        let write = move |run: Run, stored| {
            let Some(bytes) = run.unpack(stored, secret.as_ref()) else { return Ok(()) };
            write(&run.chunks, &bytes).map(drop)
        };
        download::run(&self.fetcher, sources, meter, write).await
    }
}
