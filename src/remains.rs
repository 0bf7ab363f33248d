//! What still has the bytes of deleted names. A command looks after its work, so that a rerun says
//! the same as the first run.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::Result;
use ridgeline_proof::{Binding, Hash, Label, Name, Tables};
use ridgeline_publisher::{Fault, Origins};
use ridgeline_registry_client::{Error, Known, Life, Refusal, RegistryClient, Span};
use ridgeline_release::STATE_FOLDER;

use crate::output::excerpt;
use crate::registry::failed;
use crate::{listing, retiring};

/// What keeps, or may keep, the bytes on origins.
#[derive(Default)]
pub struct Remains {
    /// Live and held names that share their trees, or have copies.
    pub names: BTreeSet<Name>,
    /// Origins on which an unfinished upload has them.
    uploads: Vec<Label>,
    /// Origins that did not say.
    silent: Vec<(Label, Fault)>,
}

impl Remains {
    /// Looks for what is left of the `deleted` names, which are of one publisher.
    pub async fn of(operator: &RegistryClient, tables: &Tables, deleted: &[Known]) -> Result<Self> {
        let Some(publisher) = deleted.first().map(|it| it.binding.name.publisher()) else {
            return Ok(Self::default());
        };
        let mut bindings = Vec::from_iter(deleted.iter().map(|it| it.binding.clone()));
        bindings.extend(first_bindings(operator, deleted).await?);
        let mut remains = Self { names: sharers(operator, &bindings).await?, ..Self::default() };
        remains.names.extend(repackers(operator, deleted).await?);
        // A group with no origins has no bytes.
        let Ok(origins) = Origins::ever_of(operator.identity(), tables, &publisher) else {
            return Ok(remains);
        };
        for (origin, answer) in origins.have_unfinished(&publisher, has_bytes_of(&bindings)).await {
            match answer {
                Ok(has_them) => remains.uploads.extend(has_them.then_some(origin)),
                Err(fault) => remains.silent.push((origin, fault)),
            }
        }
        Ok(remains)
    }

    /// Whether the bytes go within seconds.
    pub fn is_empty(&self) -> bool {
        self.names.is_empty() && self.uploads.is_empty() && self.silent.is_empty()
    }

    /// The origins that may have the bytes for another reason than those names.
    pub fn origins(&self) -> BTreeSet<&Label> {
        self.uploads.iter().chain(self.silent.iter().map(|(origin, _)| origin)).collect()
    }

    /// All of it, with what to do about it.
    pub fn describe(&self) -> String {
        let silent = Vec::from_iter(self.silent.iter().map(|(id, fault)| format!("{id} {fault}")));
        [
            excerpt(
                "No edge serves it, but its bytes stay on the origins until these names, which share \
                 its trees or may have copies, are deleted too:",
                &Vec::from_iter(&self.names),
            ),
            excerpt(
                "An unfinished upload has its bytes on these origins, until it is abandoned or you run \
                 `publisher abort-uploads`:",
                &self.uploads,
            ),
            excerpt(
                "These origins have not said whether they still have its bytes. Run this again once \
                 they can:",
                &silent,
            ),
        ]
        .concat()
    }
}

/// Tells a file with the same content, or a block or a delta of a release that may list one of them.
fn has_bytes_of(deleted: &[Binding]) -> impl Fn(&Name, &Hash) -> bool {
    let digests: HashSet<_> =
        deleted.iter().filter(|it| it.length > 0).map(|it| it.digest).collect();
    let folders: HashSet<_> = deleted.iter().flat_map(|it| it.name.folders()).collect();
    let of_parts: HashSet<_> = folders.iter().filter_map(|it| it.join(STATE_FOLDER).ok()).collect();
    move |name, digest| digests.contains(digest) || name.folders().any(|it| of_parts.contains(&it))
}

/// The bindings that the names had once all were bound. One that was published again since may have
/// left its bytes in another tree.
async fn first_bindings(client: &RegistryClient, names: &[Known]) -> Result<Vec<Binding>> {
    let firsts: HashMap<_, _> = names.iter().map(|it| (&it.binding.name, it.first)).collect();
    let (Some(&least), Some(newest)) = (firsts.keys().min(), firsts.values().max()) else {
        return Ok(Vec::new());
    };
    let has_all = |it: &Name| firsts.keys().all(|name| name.is_within(it.as_str()));
    let span = match std::iter::once(least.clone()).chain(least.folders()).find(has_all) {
        Some(name) if firsts.len() == 1 => Span::One(name),
        Some(folder) => Span::Prefix(folder.to_string()),
        None => Span::Prefix(format!("/{}/", least.publisher())),
    };
    let mut bindings = Vec::new();
    let note = |Known { binding, first, .. }| {
        bindings.extend((firsts.get(&binding.name) == Some(&first)).then_some(binding));
    };
    match client.survey_between(0..newest + 1, span, note).await {
        // A replica of version 0.2 knows no past.
        Ok(()) | Err(Error::Refused(Refusal::NotUpgraded)) => Ok(bindings),
        Err(error) => Err(failed(error)),
    }
}

/// The other live and held names in the trees of the `deleted` bindings.
async fn sharers(client: &RegistryClient, deleted: &[Binding]) -> Result<BTreeSet<Name>> {
    let (mut leaves_left, mut counted) = (HashMap::new(), HashSet::new());
    // Only files that fit one tree share it.
    for binding in deleted {
        if let [tree] = &binding.trees[..]
            && counted.insert((&binding.name, tree.root))
        {
            let left = leaves_left.entry(tree.root).or_insert(tree.leaves);
            *left = left.saturating_sub(binding.segments());
        }
    }
    leaves_left.retain(|_, left| *left > 0);
    let Some(one) = deleted.first().filter(|_| !leaves_left.is_empty()) else {
        return Ok(BTreeSet::new());
    };
    let own = HashSet::<_>::from_iter(deleted.iter().map(|it| &it.name));
    let mut sharers = BTreeSet::new();
    let note = |Known { binding, life, .. }| {
        let shares = binding.trees.iter().any(|tree| leaves_left.contains_key(&tree.root));
        if shares && life != Life::Gone && !own.contains(&binding.name) {
            sharers.insert(binding.name);
        }
    };
    let all = Span::Prefix(format!("/{}/", one.name.publisher()));
    client.survey_between(u64::MAX..u64::MAX, all, note).await.map_err(failed)?;
    Ok(sharers)
}

/// The live and held names in trees that may have copies which no binding names. A publish packs all of
/// a release's small files, also those that keep an earlier binding, whose leaves are then unclaimed.
async fn repackers(client: &RegistryClient, deleted: &[Known]) -> Result<Vec<Name>> {
    let mut names = Vec::new();
    for release in retiring::releases_over(client, deleted).await? {
        let folder = &release.binding.name;
        let is_older = |it: &&Known| it.first < release.first && it.binding.name.is_under(folder);
        let lengths = deleted.iter().filter(is_older).map(|it| it.binding.segments());
        let Some(shortest) = lengths.min() else { continue };
        let mut trees = HashMap::new();
        listing::visit(client, folder.as_str(), 0, |Known { binding, first, life }| {
            let is_part = first <= release.first || listing::is_internal(folder, &binding.name);
            if let [tree] = binding.trees[..] {
                let (unclaimed, keepers) =
                    trees.entry(tree.root).or_insert((tree.leaves, Vec::new()));
                *unclaimed = unclaimed.saturating_sub(binding.segments());
                keepers.extend((is_part && life != Life::Gone).then_some(binding.name));
            }
        })
        .await?;
        names.extend(trees.into_values().filter(|it| it.0 >= shortest).flat_map(|it| it.1));
    }
    // In a dry run they are still there.
    let own = HashSet::<_>::from_iter(deleted.iter().map(|it| &it.binding.name));
    names.retain(|it| !own.contains(it));
    Ok(names)
}
