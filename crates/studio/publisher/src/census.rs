//! Finds out whether a majority of origins still has the trees of names that were bound earlier.
//!
//! The catalogue says only that they had them once. Since then every copy may have rotted, and a
//! restored registry may list content that they have deleted.

use std::collections::{HashMap, HashSet};
use std::time::Instant;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ridgeline_control::LinkError;
use ridgeline_proof::{Binding, Hash, Member, Name, UploadId, random_bytes};
use ridgeline_upload::limits::REQUEST_TREES_MAX;
use ridgeline_upload::{Fingerprint, Offered, Refused, Request, RunSketch, Sketch, Success};
use tokio::time::sleep;

use crate::limits::{CENSUS_PAUSE, RETRY_PAUSE};
use crate::plan::roots_of;
use crate::publisher::Mode;
use crate::{Error, Fault, Origins};

/// The trees of which too few origins have a good copy.
#[derive(Default)]
pub(crate) struct Scarce {
    pub(crate) roots: HashSet<Hash>,
    /// Whether one of them is on no origin at all, so that repair has nothing to copy.
    is_lost: bool,
}

impl Scarce {
    /// Whether `binding` needs one of the trees.
    pub(crate) fn hits(&self, binding: &Binding) -> bool {
        binding.trees.iter().any(|tree| self.roots.contains(&tree.root))
    }

    /// Fails with the names of those `bindings` that do.
    pub(crate) fn check(&self, bindings: &[Binding]) -> Result<(), Error> {
        let hit = bindings.iter().filter(|it| self.hits(it));
        let names: Vec<Name> = hit.map(|it| it.name.clone()).collect();
        match names.is_empty() {
            true => Ok(()),
            false => Err(Error::Unstored { names, is_lost: self.is_lost }),
        }
    }
}

impl Origins {
    /// Has the origins read back the trees of these live or held names. Fails with
    /// [`Error::Unstored`] if a majority does not have each of them within the patience.
    pub async fn check_stored(&self, bindings: &[Binding]) -> Result<(), Error> {
        self.await_repair(roots_of(bindings)).await?.check(bindings)
    }

    /// Gives the origins the patience in which to copy these trees from each other.
    pub(crate) async fn await_repair(&self, roots: HashSet<Hash>) -> Result<Scarce, Error> {
        let mut scarce = self.census(roots, Mode::Real).await?;
        let began = Instant::now();
        while !scarce.roots.is_empty() && began.elapsed() < self.patience {
            sleep(CENSUS_PAUSE).await;
            // Each reading back pins the trees once more, so it waits until the indexes have news.
            let listed = self.census(scarce.roots.clone(), Mode::Dry).await?;
            scarce = match listed.roots.len() < scarce.roots.len() {
                true => self.census(scarce.roots, Mode::Real).await?,
                false => listed,
            };
        }
        Ok(scarce)
    }

    /// Asks every origin once. They read the bytes back, but in a dry run, and to the operator, their
    /// indexes answer.
    pub(crate) async fn census(&self, roots: HashSet<Hash>, mode: Mode) -> Result<Scarce, Error> {
        if roots.is_empty() {
            return Ok(Scarce::default());
        }
        let origins = &self.members;
        let (roots, needed) = (Vec::from_iter(roots), origins.len() / 2 + 1);
        let reads_back = mode == Mode::Real && self.key.is_some();
        let upload = reads_back.then(|| UploadId(random_bytes()));
        let ask = async |at: usize| (at, self.trees_of(&origins[at], upload, &roots).await);
        let mut answers: FuturesUnordered<_> = (0..origins.len()).map(ask).collect();
        let mut copies: HashMap<_, _> = roots.iter().map(|root| (*root, 0)).collect();
        let mut faults = Vec::new();
        while !copies.is_empty()
            && let Some((at, answer)) = answers.next().await
        {
            match answer {
                Ok(here) => {
                    here.into_iter().for_each(|it| _ = copies.entry(it).and_modify(|n| *n += 1))
                }
                Err(fault) => match (&fault, self.key) {
                    (Fault::Refused(Refused::Revoked), Some(key)) => {
                        return Err(Error::Revoked(key));
                    }
                    _ => faults.push((origins[at].id.clone(), fault)),
                },
            }
            copies.retain(|_, count| *count < needed);
        }
        if origins.len() - faults.len() < needed {
            return Err(Error::NoMajority { needed, origins: origins.len(), faults });
        }
        let is_lost = faults.is_empty() && copies.values().any(|count| *count == 0);
        Ok(Scarce { roots: copies.into_keys().collect(), is_lost })
    }

    /// Those of `roots` that one origin has. It is tried until it has been failing for the patience.
    async fn trees_of(
        &self,
        origin: &Member,
        upload: Option<UploadId>,
        roots: &[Hash],
    ) -> Result<Vec<Hash>, Fault> {
        let mut here = Vec::new();
        for roots in roots.chunks(REQUEST_TREES_MAX) {
            let began = Instant::now();
            loop {
                match self.offer_roots(origin, upload, roots).await {
                    Ok(more) => break here.extend(more),
                    Err(fault) if fault.is_lasting() || began.elapsed() >= self.patience => {
                        return Err(fault);
                    }
                    Err(_) => sleep(RETRY_PAUSE).await,
                }
            }
        }
        Ok(here)
    }

    async fn offer_roots(
        &self,
        origin: &Member,
        upload: Option<UploadId>,
        roots: &[Hash],
    ) -> Result<Vec<Hash>, Fault> {
        // An origin looks at a sketch only to say what to send, and nothing will be sent.
        let empty = RunSketch { id: Fingerprint::of(&[]), bytes: 0, chunks: Vec::new() };
        let sketch = Sketch::try_from(vec![empty]).expect("an empty file has such a sketch");
        let offered = |&root| Offered { root, sketch: sketch.clone(), sources: Vec::new() };
        let offer =
            Request::Offer { upload, serial: 0, trees: roots.iter().map(offered).collect() };
        let mut line = self.lines.open(&self.identity, origin).await?;
        if self.key.is_none() {
            line.check_level_2()?;
        }
        match line.call(&offer, self.patience).await {
            Ok(Success::Lacking(needs)) if needs.len() == roots.len() => {
                Ok(roots.iter().zip(needs).filter(|it| it.1.is_none()).map(|it| *it.0).collect())
            }
            other => {
                line.close();
                Err(other.err().unwrap_or(LinkError::Malformed.into()))
            }
        }
    }
}
