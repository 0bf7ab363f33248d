//! Finds out whether a majority of origins still has the trees of names that were bound earlier.
//!
//! The catalogue says only that they had them once. Since then every copy may have rotted, and a
//! restored registry may list content that they have deleted.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;
use std::time::Instant;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ridgeline_control::LinkError;
use ridgeline_proof::{Binding, Hash, Member, Name, UploadId, random_bytes};
use ridgeline_registry_client::RegistryClient;
use ridgeline_upload::limits::REQUEST_TREES_MAX;
use ridgeline_upload::{Ranges, Refused, Request, Success, leaves_of};
use tokio::time::sleep;

use crate::limits::{CENSUS_PAUSE, QUESTION_TIME_MAX, RETRY_PAUSE};
use crate::publisher::Mode;
use crate::{Error, Fault, Origins};

/// A tree's root, and the leaves that one name has there. Its other leaves may have been erased.
pub(crate) type Part = (Hash, Range<u32>);

/// All that `bindings` need.
pub(crate) fn parts_of<'a>(bindings: impl IntoIterator<Item = &'a Binding>) -> HashSet<Part> {
    bindings.into_iter().flat_map(leaves_of).map(|(tree, leaves)| (tree.root, leaves)).collect()
}

/// The parts of which too few origins have a good copy.
#[derive(Default)]
pub(crate) struct Scarce {
    pub(crate) parts: HashSet<Part>,
    /// Whether one of them is on no origin at all, so that repair has nothing to copy.
    is_lost: bool,
}

impl Scarce {
    /// Whether `binding` needs one of the parts.
    pub(crate) fn hits(&self, binding: &Binding) -> bool {
        leaves_of(binding).any(|(tree, leaves)| self.parts.contains(&(tree.root, leaves)))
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
    pub async fn check_stored(
        &self,
        registry: &RegistryClient,
        bindings: &[Binding],
    ) -> Result<(), Error> {
        self.clone().despite_removals(registry, |origins| origins.check_once(bindings)).await
    }

    async fn check_once(self, bindings: &[Binding]) -> Result<(), Error> {
        let mut scarce = Scarce::default();
        for (origins, together) in self.locate(bindings.to_vec(), |binding| &binding.name).await? {
            let found = origins.await_repair(parts_of(&together)).await?;
            scarce.parts.extend(found.parts);
            scarce.is_lost |= found.is_lost;
        }
        scarce.check(bindings)
    }

    /// Gives the origins the patience in which to copy these parts from each other.
    pub(crate) async fn await_repair(&self, parts: HashSet<Part>) -> Result<Scarce, Error> {
        let mut scarce = self.census(parts, Mode::Real).await?;
        let began = Instant::now();
        while !scarce.parts.is_empty() && began.elapsed() < self.patience {
            sleep(CENSUS_PAUSE).await;
            // Each reading back pins the trees once more, so it waits until the indexes have news.
            let listed = self.census(scarce.parts.clone(), Mode::Dry).await?;
            scarce = match listed.parts.len() < scarce.parts.len() {
                true => self.census(scarce.parts, Mode::Real).await?,
                false => listed,
            };
        }
        Ok(self.confirm_loss(scarce).await)
    }

    /// During a drain, what one group lacks is lost only if every origin of the other says so too.
    pub(crate) async fn confirm_loss(&self, mut scarce: Scarce) -> Scarce {
        if scarce.is_lost && !self.partners.is_empty() {
            let patience = self.patience.min(QUESTION_TIME_MAX);
            let partners = Self { members: self.partners.clone(), patience, ..self.clone() };
            let theirs = partners.census(scarce.parts.clone(), Mode::Dry).await;
            scarce.is_lost = theirs.is_ok_and(|theirs| theirs.is_lost);
        }
        scarce
    }

    /// Asks every origin of [one group](Self::of_group) once. They read the bytes back, but in a dry run, and to the operator, their
    /// indexes answer.
    pub(crate) async fn census(&self, parts: HashSet<Part>, mode: Mode) -> Result<Scarce, Error> {
        if parts.is_empty() {
            return Ok(Scarce::default());
        }
        let origins = &self.members;
        let roots = Vec::from_iter(BTreeSet::from_iter(parts.iter().map(|(root, _)| *root)));
        let needed = origins.len() / 2 + 1;
        let reads_back = mode == Mode::Real && self.key.is_some();
        let upload = reads_back.then(|| UploadId(random_bytes()));
        let ask = async |at: usize| (at, self.trees_of(&origins[at], upload, &roots).await);
        let mut answers: FuturesUnordered<_> = (0..origins.len()).map(ask).collect();
        let mut copies: HashMap<_, _> = parts.into_iter().map(|part| (part, 0)).collect();
        let mut faults = Vec::new();
        while !copies.is_empty()
            && let Some((at, answer)) = answers.next().await
        {
            match answer {
                Ok(here) => {
                    for ((root, leaves), count) in &mut copies {
                        *count += usize::from(
                            here.get(root).is_some_and(|gaps| !gaps.touch(leaves.clone())),
                        );
                    }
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
        Ok(Scarce { parts: copies.into_keys().collect(), is_lost })
    }

    /// Those of `roots` that one origin has, each with its gaps. It is tried until it has been failing for the patience.
    async fn trees_of(
        &self,
        origin: &Member,
        upload: Option<UploadId>,
        roots: &[Hash],
    ) -> Result<HashMap<Hash, Ranges>, Fault> {
        let mut here = HashMap::new();
        for roots in roots.chunks(REQUEST_TREES_MAX) {
            let began = Instant::now();
            loop {
                match self.gaps_of(origin, upload, roots).await {
                    Ok(gaps) => {
                        here.extend(
                            roots.iter().zip(gaps).filter_map(|(root, gaps)| Some((*root, gaps?))),
                        );
                        break;
                    }
                    Err(fault) if fault.is_lasting() || began.elapsed() >= self.patience => {
                        return Err(fault);
                    }
                    Err(_) => sleep(RETRY_PAUSE).await,
                }
            }
        }
        Ok(here)
    }

    /// For each root, the leaves that one origin lacks, or `None` if it has no good copy.
    async fn gaps_of(
        &self,
        origin: &Member,
        upload: Option<UploadId>,
        roots: &[Hash],
    ) -> Result<Vec<Option<Ranges>>, Fault> {
        let mut line = self.lines.open(&self.identity, origin).await?;
        let request = Request::Gaps { upload, roots: roots.to_vec() };
        match line.call(&request, self.patience).await {
            Ok(Success::Gaps(gaps)) if gaps.len() == roots.len() => Ok(gaps),
            other => {
                line.close();
                Err(other.err().unwrap_or(LinkError::Malformed.into()))
            }
        }
    }
}
