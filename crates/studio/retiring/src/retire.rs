//! Retires or purges a name, a release or a folder.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::limits::REVOCATION_WINDOW;
use ridgeline_proof::{Label, Name, Role, Tables};
use ridgeline_publisher::{Left, Origins, Purged};
use ridgeline_registry_client::limits::name_batches;
use ridgeline_registry_client::{Fenced, Known, Life, Log, Refusal, RegistryClient, Span};
use ridgeline_release::STATE_FOLDER;

use crate::Error;
use crate::inventory::{Inventory, Recorded};
use crate::reading::Reader;
use crate::repeats::{Repeat, Wish};
use crate::withdrawal::{Cutoff, Depth, Reach, Withdrawal, delta_file_name, releases_with_content};

/// A request to retire or to purge.
#[derive(Clone, Debug)]
pub struct Retire {
    /// A file, a release or a folder.
    pub name: Name,
    /// How far to take it back.
    pub depth: Depth,
    /// Whether to take all under it too.
    pub recursive: bool,
    /// Take only the names at and under it that have been live for so long, and that nothing needs.
    pub older_than: Option<Duration>,
    /// Whether to change nothing.
    pub dry_run: bool,
}

/// What [`Retire::run`] did, or would do.
#[derive(Debug)]
pub struct Retired {
    /// The names.
    pub withdrawal: Withdrawal,
    /// What a purge has left.
    pub remains: Remains,
    /// For how long the registry's leader has counted ages, if that is less than was asked for.
    pub counted_only: Option<Duration>,
    /// Whether most replicas take no name at all to be as old as was asked for.
    pub is_nothing_old: bool,
}

/// What keeps, or may keep, the content of purged names.
#[derive(Debug, Default)]
pub struct Remains {
    /// Live and held names that have the same content, or may have copies of it.
    pub names: BTreeSet<Name>,
    /// Origins that have not erased it, each with the reason.
    pub origins: Vec<(Label, Left)>,
}

impl Retire {
    /// For a file, or a release with its files.
    pub fn new(name: Name, depth: Depth) -> Self {
        Self { name, depth, recursive: false, older_than: None, dry_run: false }
    }

    /// Does it. Up to a few thousand names go in one change, and more in several, a release before
    /// its files. A purge needs a `client` with the root key.
    pub async fn run(&self, client: &RegistryClient) -> Result<Retired, Error> {
        // An upload that lands late is young.
        let orders = if self.older_than.is_some() { Fenced::Retention } else { Fenced::Names };
        if !self.dry_run {
            client.fence_off(orders, &self.name).await?;
        }
        let tables = client.tables().await?;
        let mut reader = Reader::new(client);
        reader.around(&self.name).await?;
        let takes_all_it_needs = |release: &Recorded| {
            self.recursive
                && self.older_than.is_none()
                && release.name().is_within(self.name.as_str())
        };
        let is_wanted = |all: &Inventory, release: &Recorded| {
            !takes_all_it_needs(release) && all.has_doubt(release.name())
        };
        reader.settle(&tables, is_wanted).await?;
        if was_purged_whole(client, &tables, &reader.inventory, &self.name).await? {
            reader.inventory.settle(&self.name, &HashSet::new());
        }

        let mut counted_only = None;
        let mut is_nothing_old = false;
        let reach = match self.older_than {
            Some(age) => {
                let ages = client.older_than(age).await?;
                counted_only = Some(ages.counted).filter(|counted| *counted < age);
                is_nothing_old = ages.position == 0;
                Reach::Older(cutoff(client, &self.name, ages.position).await?)
            }
            None if self.recursive => Reach::All,
            None => Reach::Own,
        };
        let plan = |all: &Inventory| Withdrawal::plan(all, &tables, &self.name, &reach, self.depth);
        let mut withdrawal = plan(&reader.inventory)?;
        if self.depth != Depth::Retire {
            reader.with_content(&self.name.publisher(), &withdrawal).await?;
            reader.deltas_from(&bases(&withdrawal, &reader.inventory)).await?;
            withdrawal = plan(&reader.inventory)?;
        }
        let mut remains = Remains { names: withdrawal.keepers.clone(), origins: Vec::new() };
        if !self.dry_run {
            remains = apply(client, &tables, &reader.inventory, &withdrawal, self.depth).await?;
            if self.depth == Depth::Retire && self.older_than.is_none() {
                let repeat = Repeat {
                    name: self.name.clone(),
                    recursive: self.recursive,
                    wish: Wish::Retired,
                };
                repeat.log(client, &reader.inventory).await?;
            }
        }
        Ok(Retired { withdrawal, remains, counted_only, is_nothing_old })
    }
}

impl Remains {
    /// Whether no origin has the content, or anything that gives it away.
    pub fn is_empty(&self) -> bool {
        self.names.is_empty() && self.origins.is_empty()
    }
}

/// Whether `name` is a release whose files a purge has taken. A purge deletes a manifest only once it
/// has read it, so the names that are left in doubt are not in it. Under a revoked key it is not believed.
async fn was_purged_whole(
    client: &RegistryClient,
    tables: &Tables,
    inventory: &Inventory,
    name: &Name,
) -> Result<bool, Error> {
    let is_gone = |item: &Recorded| item.is_gone() && !tables.is_revoked(item.binding.key);
    if !inventory.get(name).is_some_and(is_gone) || !inventory.has_doubt(name) {
        return Ok(false);
    }
    match client.check_unpurged(std::slice::from_ref(name)).await {
        Err(ridgeline_registry_client::Error::Refused(Refusal::Purged(_))) => Ok(true),
        unpurged => Ok(unpurged.map(|()| false)?),
    }
}

async fn cutoff(client: &RegistryClient, folder: &Name, position: u64) -> Result<Cutoff, Error> {
    let mut revived = HashSet::new();
    let at_and_above = folder.folders().chain([folder.clone()]).map(Span::One);
    for span in at_and_above.chain([Span::Prefix(format!("{folder}/"))]) {
        let note = |at, entry| match entry {
            Entry::Revive { name, .. } if at >= position => _ = revived.insert(name),
            _ => {}
        };
        client.log(Log::Retires, span, position, note).await?;
    }
    Ok(Cutoff { position, revived })
}

/// The releases from which no delta may be left after a purge.
fn bases(withdrawal: &Withdrawal, inventory: &Inventory) -> BTreeSet<Name> {
    releases_with_content(withdrawal, inventory).into_keys().collect()
}

/// Carries out a plan that was made from `inventory`.
pub(crate) async fn apply(
    client: &RegistryClient,
    tables: &Tables,
    inventory: &Inventory,
    withdrawal: &Withdrawal,
    depth: Depth,
) -> Result<Remains, Error> {
    let (releases, files): (Vec<_>, Vec<_>) =
        withdrawal.names.iter().partition(|item| item.is_release());
    let releases = names_of(releases);
    let files = names_of(files);
    let copies = names_of(&withdrawal.copies);
    if depth == Depth::Retire {
        client.retire(&[&releases[..], &files].concat()).await?;
        client.retire(&late_parts(client, inventory, &releases).await?).await?;
        return Ok(Remains::default());
    }

    if depth == Depth::Free && !withdrawal.names.is_empty() {
        // The revocation may be only a moment old. A name must never have two meanings at once.
        tracing::warn!("waiting {REVOCATION_WINDOW:?}, until no relay can serve the old content");
        tokio::time::sleep(REVOCATION_WINDOW).await;
    }
    let mut names = [&releases[..], &files, &copies].concat();
    if depth == Depth::Purge && withdrawal.lacks_manifest {
        // Only the manifest can tell a rerun which of the other names to take.
        client.retire(&releases).await?;
        names = [&files[..], &copies].concat();
    } else if depth == Depth::Free || name_batches(&names).nth(1).is_some() {
        // A rerun finds everything else by the releases, so they are deleted last.
        client.retire(&releases).await?;
        client.purge(&copies).await?;
        names = [&files[..], &releases].concat();
    }
    match depth {
        Depth::Free => client.free(&names).await?,
        _ => client.purge(&names).await?,
    }
    let mut late = late_parts(client, inventory, &releases).await?;
    for base in bases(withdrawal, inventory) {
        let deltas = client.deltas_from(&base).await?;
        late.extend(deltas.into_iter().filter(|delta| inventory.get(delta).is_none()));
    }
    // The inventory may have left out those that were gone long ago, and some of them are freed.
    let mut still_there = Vec::new();
    for name in late {
        let known = client.known(&name).await?.filter(|known| known.life != Life::Gone);
        still_there.extend(known.map(|known| known.binding.name));
    }
    client.purge(&still_there).await?;
    let remains = erase(client, tables, inventory, withdrawal).await?;
    if depth == Depth::Purge {
        leave_order_for_gone(client, withdrawal, &remains).await?;
    }
    Ok(remains)
}

/// Orders the purge of names whose holds had ended, for an origin that is down or gets an old disk. A
/// folder under an expiry may have millions, and those are ordered only if some origin is known to need it.
async fn leave_order_for_gone(
    client: &RegistryClient,
    withdrawal: &Withdrawal,
    remains: &Remains,
) -> Result<(), Error> {
    let gone = names_of(&withdrawal.gone);
    let is_due = !remains.origins.is_empty() || name_batches(&gone).nth(1).is_none();
    // A rerun takes a purged release to have no files in doubt.
    if is_due && withdrawal.unsure.is_empty() {
        client.purge(&gone).await?;
    }
    Ok(())
}

/// The deltas that `releases` gained after the inventory was read. They can gain no more.
async fn late_parts(
    client: &RegistryClient,
    inventory: &Inventory,
    releases: &[Name],
) -> Result<Vec<Name>, Error> {
    let mut late = Vec::new();
    for release in releases {
        let note = |known: Known| {
            if known.life == Life::Live && inventory.get(&known.binding.name).is_none() {
                late.push(known.binding.name);
            }
        };
        let parts = Span::Prefix(format!("{release}/{STATE_FOLDER}/"));
        client.survey_between(u64::MAX..u64::MAX, parts, note).await?;
    }
    Ok(late)
}

/// Has the origins erase every copy of the purged content that no name is bound to.
async fn erase(
    operator: &RegistryClient,
    tables: &Tables,
    inventory: &Inventory,
    withdrawal: &Withdrawal,
) -> Result<Remains, Error> {
    let mut remains = Remains { names: withdrawal.keepers.clone(), origins: Vec::new() };
    let Some(publisher) = withdrawal.deleted().next().map(|item| item.name().publisher()) else {
        return Ok(remains);
    };
    let keepers = withdrawal.keepers.iter().filter_map(|name| inventory.get(name));
    let kept: HashSet<_> = keepers.map(|item| item.binding.digest).collect();
    let bindings = withdrawal.deleted().filter(|item| item.has_content()).map(|item| &item.binding);
    let files = bindings.filter(|file| !kept.contains(&file.digest));
    let releases = bases(withdrawal, inventory);
    let purged = Purged {
        files: files.map(|file| (file.name.clone(), file.digest)).collect(),
        file_names: releases.iter().map(delta_file_name).collect(),
        folders: releases.iter().filter_map(|release| release.join(STATE_FOLDER).ok()).collect(),
    };
    // An origin that has joined meanwhile may have copied the bytes before its peers erased them.
    let mut asked = tables.clone();
    loop {
        match Origins::ever_of(operator.identity(), &asked, &publisher) {
            Ok(origins) => remains.origins = origins.purge(&publisher, &purged).await,
            Err(ridgeline_publisher::Error::NoOrigins(_)) => {}
            Err(error) => return Err(error.into()),
        }
        let now = operator.tables().await?;
        if origin_ids(&now).is_subset(&origin_ids(&asked)) {
            return Ok(remains);
        }
        asked = now;
    }
}

fn origin_ids(tables: &Tables) -> HashSet<&Label> {
    tables.members.rows().filter(|member| member.role == Role::Origin).map(|it| &it.id).collect()
}

pub(crate) fn names_of<'a>(items: impl IntoIterator<Item = &'a Recorded>) -> Vec<Name> {
    items.into_iter().map(|item| item.name().clone()).collect()
}
