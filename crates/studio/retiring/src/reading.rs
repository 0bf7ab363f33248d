//! Fills an [`Inventory`] from the registry's records, and from manifests where those leave a doubt.

use std::collections::{BTreeSet, HashSet};

use ridgeline_proof::{Hash, Kind, Label, Name, Tables};
use ridgeline_publisher::Origins;
use ridgeline_registry_client::{Known, Life, Membership, NameState, RegistryClient, Span};

use crate::Error;
use crate::inventory::{Belonging, Inventory, Recorded};
use crate::withdrawal::Withdrawal;

/// An inventory while it is being read.
pub(crate) struct Reader<'a> {
    client: &'a RegistryClient,
    pub(crate) inventory: Inventory,
    /// The releases whose members have been read.
    related: HashSet<Name>,
}

impl<'a> Reader<'a> {
    pub(crate) fn new(client: &'a RegistryClient) -> Self {
        Self { client, inventory: Inventory::default(), related: HashSet::new() }
    }

    /// Reads `name`, all under it, and the releases above it with all under those.
    pub(crate) async fn around(&mut self, name: &Name) -> Result<(), Error> {
        let mut known = Vec::from_iter(self.client.known(name).await?);
        self.client.survey(Span::Prefix(format!("{name}/")), |item| known.push(item)).await?;
        self.add(known).await?;
        self.add_releases_above([name]).await
    }

    /// Reads a publisher's names, but for those that were gone before the entry at `since`.
    pub(crate) async fn all_of(&mut self, publisher: &Label, since: u64) -> Result<(), Error> {
        let mut known = Vec::new();
        let all = Span::Prefix(format!("/{publisher}/"));
        self.client.survey_between(since..u64::MAX, all, |item| known.push(item)).await?;
        self.add(known).await?;
        self.relate().await
    }

    /// Reads the deltas from these releases, and the releases that they are under.
    pub(crate) async fn deltas_from(&mut self, bases: &BTreeSet<Name>) -> Result<(), Error> {
        let mut deltas = BTreeSet::new();
        for base in bases {
            deltas.extend(self.client.deltas_from(base).await?);
        }
        let mut known = Vec::new();
        for delta in &deltas {
            known.extend(self.client.known(delta).await?);
        }
        self.add(known).await?;
        self.add_releases_above(&deltas).await
    }

    /// Reads the publisher's live and held names that may have content which `plan` deletes. For a digest that
    /// has none but those already here, it reads the names that had it, and their releases.
    pub(crate) async fn with_content(
        &mut self,
        publisher: &Label,
        plan: &Withdrawal,
    ) -> Result<(), Error> {
        let files = plan.deleted().filter(|item| item.has_content());
        let digests: HashSet<Hash> = files.map(|item| item.binding.digest).collect();
        let is_secret = plan.deleted().any(Recorded::is_secret_release);
        let mut twins = Vec::new();
        let note = |item: Known| {
            let is_new = || self.inventory.get(&item.binding.name).is_none();
            let may_hide_it =
                is_secret && item.binding.kind == Kind::Release && item.life != Life::Gone;
            if (may_hide_it || digests.contains(&item.binding.digest)) && is_new() {
                twins.push(item);
            }
        };
        self.client.survey(Span::Prefix(format!("/{publisher}/")), note).await?;
        let (mut former, kept): (Vec<_>, Vec<_>) =
            twins.into_iter().partition(|twin| twin.life == Life::Gone);
        let kept_digests: HashSet<_> = kept.iter().map(|twin| twin.binding.digest).collect();
        former.retain(|twin| !kept_digests.contains(&twin.binding.digest));
        let names = Vec::from_iter(former.iter().map(|twin| twin.binding.name.clone()));
        self.add([kept, former].concat()).await?;
        self.add_releases_above(&names).await
    }

    async fn add_releases_above(
        &mut self,
        names: impl IntoIterator<Item = &Name>,
    ) -> Result<(), Error> {
        let folders: BTreeSet<_> = names.into_iter().flat_map(Name::folders).collect();
        let mut releases = Vec::new();
        for state in self.client.look_up(&Vec::from_iter(folders)).await? {
            if let NameState::Bound(binding) | NameState::Retired(binding) = state
                && binding.kind == Kind::Release
            {
                releases.extend(self.client.known(&binding.name).await?);
            }
        }
        self.add(releases).await?;
        self.relate().await
    }

    /// Adds those of these names that are not here yet, each with the record of its publish.
    async fn add(&mut self, mut known: Vec<Known>) -> Result<(), Error> {
        known.retain(|item| self.inventory.get(&item.binding.name).is_none());
        let names = Vec::from_iter(known.iter().map(|item| item.binding.name.clone()));
        let records = self.client.records(&names).await?;
        for (Known { binding, first, life }, record) in known.into_iter().zip(records) {
            // It may have been freed in between.
            if let Some(record) = record.filter(|record| record.position == first) {
                let publish = record.into();
                self.inventory.insert(Recorded {
                    binding,
                    life,
                    first,
                    publish,
                    releases: Vec::new(),
                });
            }
        }
        Ok(())
    }

    /// Reads the members of every release that is here.
    async fn relate(&mut self) -> Result<(), Error> {
        let is_new = |item: &&Recorded| item.is_release() && !self.related.contains(item.name());
        let releases = self.inventory.all().filter(is_new).map(|item| item.name().clone());
        for release in Vec::from_iter(releases) {
            let mut members = Vec::new();
            let mut belongings = Vec::new();
            let note = |known: Known, membership| {
                let belonging = match membership {
                    Membership::Own | Membership::Part | Membership::Listed => Belonging::Member,
                    Membership::InDoubt => Belonging::InDoubt,
                    Membership::Leftover | Membership::Neighbour => return,
                };
                if known.binding.kind == Kind::File {
                    belongings.push((known.binding.name.clone(), belonging));
                    members.push(known);
                }
            };
            self.client.members(&release, note).await?;
            self.add(members).await?;
            for (name, belonging) in belongings {
                self.inventory.relate(&name, &release, belonging);
            }
            self.related.insert(release);
        }
        Ok(())
    }

    /// Reads the manifests of the releases that are `wanted`, from the origins. One that none of them
    /// gives leaves its release in doubt.
    pub(crate) async fn settle(
        &mut self,
        tables: &Tables,
        wanted: impl Fn(&Inventory, &Recorded) -> bool,
    ) -> Result<(), Error> {
        let releases = self.inventory.all().filter(|item| item.is_release());
        let releases =
            Vec::from_iter(releases.filter(|item| wanted(&self.inventory, item)).cloned());
        let Some(first) = releases.first() else { return Ok(()) };
        let origins = Origins::new(self.client.identity(), tables, &first.name().publisher())?;
        for release in releases {
            match origins.files_of(&release.binding).await {
                Ok(listed) => self.inventory.settle(release.name(), &listed),
                Err(_) if release.is_gone() || !self.inventory.has_doubt(release.name()) => {}
                Err(error) => {
                    tracing::warn!("cannot read the manifest of {}: {error}", release.name())
                }
            }
        }
        Ok(())
    }
}
