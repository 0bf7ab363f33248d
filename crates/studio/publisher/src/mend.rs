//! Names that keep the trees of an earlier publish: checks those trees, and makes lost ones again.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use ridgeline_durable::blocking;
use ridgeline_proof::{Binding, Hash, Kind, Name};
use ridgeline_registry_client::{Known, Life, Span};
use ridgeline_release::STATE_FOLDER;

use crate::census::parts_of;
use crate::plan::{self, Packing, Plan, PlannedTree};
use crate::publisher::{Mode, Sources};
use crate::upload::Traffic;
use crate::{Error, Origins, Publisher};

impl Publisher {
    /// Those of the `retired` names that are still held. The releases among `all` tell where many
    /// can be read at once.
    pub(crate) async fn held_among(
        &self,
        mut retired: HashSet<Name>,
        all: &[Binding],
    ) -> Result<HashSet<Name>, Error> {
        let (mut held, mut releases) = (HashSet::new(), releases_among(all));
        while let Some(name) = retired.iter().next().cloned() {
            let span = match releases.next() {
                Some(release) => Span::Prefix(format!("{release}/")),
                None => Span::One(name.clone()),
            };
            let is_last_try = matches!(span, Span::One(_));
            let note = |Known { binding, life, .. }| {
                if retired.remove(&binding.name) && matches!(life, Life::Held { .. }) {
                    held.insert(binding.name);
                }
            };
            self.registry().survey(span, note).await?;
            if is_last_try {
                retired.remove(&name);
            }
        }
        Ok(held)
    }

    /// Makes sure that a majority of origins has the trees of `kept`, but for those that the publish
    /// `sends` anyway. Gives the bytes that each origin took, in each attempt.
    pub(crate) async fn mend(
        &self,
        mut kept: Vec<Binding>,
        sends: &HashSet<Hash>,
        sources: &Sources,
        mode: Mode,
    ) -> Result<Vec<Traffic>, Error> {
        kept.extend(self.other_parts(&kept, sources).await?);
        let mut sent = Vec::new();
        if parts_of(&kept).iter().all(|(root, _)| sends.contains(root)) {
            return Ok(sent);
        }
        for (origins, kept) in self.origins().await?.locate(kept, |binding| &binding.name).await? {
            sent.extend(self.mend_in(&origins, kept, sends, sources, mode).await?);
        }
        Ok(sent)
    }

    async fn mend_in(
        &self,
        origins: &Origins,
        kept: Vec<Binding>,
        sends: &HashSet<Hash>,
        sources: &Sources,
        mode: Mode,
    ) -> Result<Vec<Traffic>, Error> {
        let mut parts = parts_of(&kept);
        parts.retain(|(root, _)| !sends.contains(root));
        let mut scarce = origins.census(parts, mode).await?;
        if scarce.parts.is_empty() {
            return Ok(Vec::new());
        }
        let roots = HashSet::from_iter(scarce.parts.iter().map(|(root, _)| *root));
        let this = self.clone();
        let all = sources.clone();
        let (kept, trees) = blocking(move || {
            let trees = this.rebuild(&kept, &roots, &all);
            (kept, trees)
        })
        .await;
        let plan = Plan { group: origins.group(), ..Plan::new(Vec::new(), trees?) };
        let mut sent = Vec::new();
        let rebuilt = HashSet::<_>::from_iter(plan.trees.iter().map(|tree| tree.root));
        scarce.parts.retain(|(root, _)| !rebuilt.contains(root));
        if !plan.trees.is_empty() {
            sent = self.send(plan, sources.clone(), self.own_tables().await?, mode).await?;
        }
        let scarce = match mode {
            Mode::Real => origins.await_repair(scarce.parts).await?,
            Mode::Dry => origins.confirm_loss(origins.census(scarce.parts, mode).await?).await,
        };
        scarce.check(&kept).map(|()| sent)
    }

    /// The live deltas and the like of these releases that the publish does not list itself.
    async fn other_parts(&self, kept: &[Binding], own: &Sources) -> Result<Vec<Binding>, Error> {
        let mut parts = Vec::new();
        for release in releases_among(kept) {
            let note = |it: Known| parts.extend((it.life == Life::Live).then_some(it.binding));
            self.registry()
                .survey(Span::Prefix(format!("{release}/{STATE_FOLDER}/")), note)
                .await?;
        }
        if !parts.is_empty() {
            let own: HashSet<_> = own.iter().map(|source| &source.item.name).collect();
            parts.retain(|part| !own.contains(&part.name));
        }
        Ok(parts)
    }

    /// Those of the `wanted` trees for all of whose leaves there are sources. Each gets the files
    /// that its bindings say it had, however this publish would pack them. Blocks.
    fn rebuild(
        &self,
        kept: &[Binding],
        wanted: &HashSet<Hash>,
        sources: &Sources,
    ) -> Result<Vec<PlannedTree>, Error> {
        let sources: HashMap<_, _> = sources.iter().map(|it| (&it.item.name, it)).collect();
        let mut groups = HashMap::<Hash, Vec<&Binding>>::new();
        for binding in kept.iter().filter(|it| it.trees.iter().any(|it| wanted.contains(&it.root)))
        {
            groups.entry(binding.trees[0].root).or_default().push(binding);
        }
        let mut trees = Vec::new();
        for mut group in groups.into_values() {
            group.sort_by_key(|binding| binding.first_leaf);
            let own = group.iter().filter_map(|it| sources.get(&it.name).copied().map(Arc::clone));
            let (own, key) = (Vec::from_iter(own), self.identity.secret());
            trees.extend(plan::build(&own, key, Packing::Together, &|_| {})?.trees);
        }
        trees.retain(|tree| wanted.contains(&tree.root));
        Ok(trees)
    }
}

/// The names of the releases among `bindings`.
pub(crate) fn releases_among(bindings: &[Binding]) -> impl Iterator<Item = &Name> {
    bindings.iter().filter(|it| it.kind == Kind::Release).map(|it| &it.name)
}
