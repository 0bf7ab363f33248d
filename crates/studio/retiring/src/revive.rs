//! Undoes a retire.

use std::collections::{HashMap, HashSet};

use ridgeline_config::Config;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::{Binding, Name, Tables};
use ridgeline_publisher::{Error as PublishError, Origins, Publisher};
use ridgeline_registry_client::limits::{PATIENCE, name_batches};
use ridgeline_registry_client::{
    Error as RegistryError, Fenced, Log, NameState, Refusal, RegistryClient, Span,
};

use crate::inventory::{Inventory, Recorded};
use crate::reading::Reader;
use crate::repeats::{Repeat, Wish};
use crate::retire::names_of;
use crate::revival::{Revival, needed_files};
use crate::{Error, handover};

/// A request to bring back what was retired, while origins still hold it.
#[derive(Clone, Debug)]
pub struct Revive {
    /// A file, a release or a folder.
    pub name: Name,
    /// Whether to bring back all under it too.
    pub recursive: bool,
    /// Whether to change nothing.
    pub dry_run: bool,
}

/// What [`Revive::run`] did, or would do.
#[derive(Debug)]
pub struct Revived {
    /// The names that came back, and those that the registry's records rule out.
    pub revival: Revival,
    /// Those that the origins rule out.
    pub unstored: Unstored,
    /// Those that are back under a key which is being replaced, and that this machine cannot sign again.
    pub left_behind: Vec<Name>,
}

/// Names that cannot come back, since too few origins have their bytes.
#[derive(Debug, Default)]
pub struct Unstored {
    /// They, and the releases that need them.
    pub names: Vec<Name>,
    /// Whether repair, or an origin that is down, cannot change that.
    pub is_lost: bool,
}

impl Revive {
    /// Does it. A name whose key is revoked or being replaced is also signed again with a key of
    /// `config`, but only if that machine's record has it.
    pub async fn run(&self, config: &Config, client: &RegistryClient) -> Result<Revived, Error> {
        if !self.dry_run {
            client.fence_off(Fenced::Retention, &self.name).await?;
        }
        let tables = client.tables().await?;
        let is_revoked = |item: &Recorded| tables.is_revoked(item.binding.key);
        let mut reader = Reader::new(client);
        reader.around(&self.name).await?;
        let may_return = |_: &Inventory, release: &Recorded| {
            let name = release.name();
            let is_asked = *name == self.name || (self.recursive && name.is_under(&self.name));
            is_asked && !release.is_gone() && (!release.is_live() || is_revoked(release))
        };
        reader.settle(&tables, may_return).await?;
        let inventory = reader.inventory;
        let plan = |is_vouched: &dyn Fn(&Recorded) -> bool| {
            Revival::plan(&inventory, &tables, &self.name, self.recursive, is_vouched)
        };

        let mut revival = plan(&|_| true)?;
        let unsigned = Vec::from_iter(revival.names.iter().filter(|item| is_revoked(item)));
        let signer = signer(config, &unsigned).await?;
        revival = match &signer {
            Some(publisher) => {
                let record = publisher.vouched().await?;
                plan(&|item| record.contains(&item.binding))?
            }
            None => plan(&|_| false)?,
        };
        revival.gone_earlier = drop_earlier(client, &self.name, &mut revival.gone).await?;
        drop_purged(client, &mut revival.gone).await?;
        // The registry lets a name back under a channel that a revoked key has moved, for `key undo`.
        client.check_names(&names_of(&revival.names)).await?;
        let mut unstored = Unstored::default();
        if self.dry_run {
            return Ok(Revived { revival, unstored, left_behind: Vec::new() });
        }

        if let Some(first) = revival.names.first() {
            let origins = witnesses(config, client, &tables, first.name()).await?;
            unstored = drop_unstored(client, &origins, &mut revival.names)
                .await
                .map_err(Error::Unchecked)?;
            restore(client, &inventory, &revival.names).await?;
        }
        let repeat =
            Repeat { name: self.name.clone(), recursive: self.recursive, wish: Wish::Live };
        repeat.log(client, &inventory).await?;
        // An earlier run may have been cut short, so the names that are served already count too.
        let served = inventory.under(&self.name).chain(inventory.get(&self.name)).filter(|item| {
            let is_asked =
                self.recursive || *item.name() == self.name || item.may_belong_to(&self.name);
            is_asked && item.is_live() && !is_revoked(item)
        });
        let mut back = Vec::from_iter(served.chain(&revival.names).map(|it| it.binding.clone()));
        if let Some(publisher) = signer {
            let unsigned = signing_order(revival.names.iter().filter(|item| is_revoked(item)));
            publisher.take_over(unsigned).await.map_err(Error::Unsigned)?;
            for binding in back.iter_mut().filter(|it| tables.is_revoked(it.key)) {
                binding.key = publisher.key();
            }
        }
        let left_behind = self.hand_over(config, client, back, &revival.names).await?;
        Ok(Revived { revival, unstored, left_behind })
    }

    /// Signs again those of the `served` names that have come back, `now` or earlier, under a key that is
    /// being replaced. Gives those that it cannot.
    async fn hand_over(
        &self,
        config: &Config,
        client: &RegistryClient,
        mut served: Vec<Binding>,
        now: &[Recorded],
    ) -> Result<Vec<Name>, Error> {
        let keys = served.iter().map(|binding| binding.key).collect();
        let leaving = handover::leaving(client, &self.name.publisher(), keys).await?;
        served.retain(|binding| leaving.contains(&binding.key));
        if served.is_empty() {
            return Ok(Vec::new());
        }
        let mut revived = HashSet::<Name>::from_iter(names_of(now));
        for span in [Span::One(self.name.clone()), Span::Prefix(format!("{}/", self.name))] {
            let note = |_, entry| {
                if let Entry::Revive { name, .. } = entry {
                    revived.insert(name);
                }
            };
            client.log(Log::Retires, span, 0, note).await?;
        }
        served.retain(|binding| revived.contains(&binding.name));
        let Some(first) = served.first() else { return Ok(Vec::new()) };
        match Publisher::connect_for(config, &first.name, PATIENCE).await {
            Ok(signer) => handover::sign(&signer, served).await,
            Err(error) if error.is_temporary() => Err(error.into()),
            Err(_) => Ok(served.into_iter().map(|binding| binding.name).collect()),
        }
    }
}

/// Takes out of `gone` the names that were not part of the folder's last retire that still stands, and
/// gives them. Otherwise no undo could succeed where a hold has ever run out.
async fn drop_earlier(
    client: &RegistryClient,
    folder: &Name,
    gone: &mut Vec<Name>,
) -> Result<Vec<Name>, Error> {
    if gone.is_empty() {
        return Ok(Vec::new());
    }
    let mut retires = HashMap::new();
    for span in [Span::One(folder.clone()), Span::Prefix(format!("{folder}/"))] {
        let note = |position, entry| match entry {
            Entry::Hold { name, by } => _ = retires.insert(name, (position, by)),
            Entry::Revive { name, .. } => _ = retires.remove(&name),
            _ => {}
        };
        client.log(Log::Retires, span, 0, note).await?;
    }
    let last = retires.values().max_by_key(|(position, _)| *position).map(|(_, by)| by);
    Ok(gone
        .extract_if(.., |name| retires.get(name).is_some_and(|(_, by)| Some(by) != last))
        .collect())
}

/// Empties `gone` if the operator has purged them all: those were not meant to come back. It asks no
/// further than the first whose hold ran out.
async fn drop_purged(client: &RegistryClient, gone: &mut Vec<Name>) -> Result<(), Error> {
    while let Some(name) = gone.last() {
        match client.check_unpurged(std::slice::from_ref(name)).await {
            Err(RegistryError::Refused(Refusal::Purged(_))) => _ = gone.pop(),
            checked => return Ok(checked?),
        }
    }
    Ok(())
}

/// A valid key for the `unsigned` names, if there are any.
async fn signer(config: &Config, unsigned: &[&Recorded]) -> Result<Option<Publisher>, Error> {
    let Some(first) = unsigned.first() else { return Ok(None) };
    match Publisher::connect_for(config, first.name(), PATIENCE).await {
        Ok(publisher) => Ok(Some(publisher)),
        // The held names need no new signature.
        Err(error) if !error.is_temporary() && unsigned.iter().all(|item| item.is_live()) => {
            tracing::warn!("cannot sign: {error}");
            Ok(None)
        }
        Err(error) => Err(error.into()),
    }
}

/// The origins of `name`. They read the bytes back only for a publisher's key, so that comes first.
async fn witnesses(
    config: &Config,
    client: &RegistryClient,
    tables: &Tables,
    name: &Name,
) -> Result<Origins, PublishError> {
    match Publisher::connect_for(config, name, PATIENCE).await {
        Err(error) if !error.is_temporary() => {
            Origins::new(client.identity(), tables, &name.publisher())
        }
        connected => connected?.origins().await,
    }
}

/// Takes out of `chosen` the names whose bytes too few origins have, with the releases that need
/// them. A restored registry may hold names that origins have deleted.
pub(crate) async fn drop_unstored(
    client: &RegistryClient,
    origins: &Origins,
    chosen: &mut Vec<Recorded>,
) -> Result<Unstored, PublishError> {
    let bindings = Vec::from_iter(chosen.iter().map(|item| item.binding.clone()));
    let (names, is_lost) = match origins.check_stored(client, &bindings).await {
        Err(PublishError::Unstored { names, is_lost }) => (names, is_lost),
        checked => return checked.map(|()| Unstored::default()),
    };
    let mut hit = HashSet::<Name>::from_iter(names);
    let mut releases = Vec::new();
    for file in chosen.iter().filter(|item| hit.contains(item.name())) {
        let above = file.releases.iter().map(|(release, _)| release);
        let needs_it =
            |release: &&Name| file.may_belong_to(release) && !file.is_optional_in(release);
        releases.extend(above.filter(needs_it).cloned());
    }
    hit.extend(releases);
    let left = Vec::from_iter(chosen.extract_if(.., |item| hit.contains(item.name())));
    Ok(Unstored { names: names_of(&left), is_lost })
}

/// Makes those of `chosen` that are held live again, under the keys that had signed them.
pub(crate) async fn restore(
    client: &RegistryClient,
    inventory: &Inventory,
    chosen: &[Recorded],
) -> Result<(), Error> {
    // A live release was chosen without its files, so if it is retired meanwhile it must stay so.
    let held = chosen.iter().filter(|item| !item.is_live());
    let (releases, files): (Vec<_>, Vec<_>) = held.partition(|item| item.is_release());
    let releases = names_of(releases);
    // Files that were live are listed too, so that the same change undoes a retire that came between.
    let needed = releases.iter().flat_map(|release| needed_files(inventory, release));
    let mut names = names_of(files.into_iter().chain(needed.filter(|file| file.is_live())));
    names.extend(releases.iter().cloned());
    client.restore(&names).await?;
    if name_batches(&names).nth(1).is_none() {
        return Ok(());
    }
    // A retire may have come between two changes. From now on the registry refuses it.
    for release in releases {
        let files = names_of(needed_files(inventory, &release));
        let states = client.look_up(&files).await?;
        let is_live = |state: &NameState| matches!(state, NameState::Bound(_));
        if let Some((file, _)) = files.into_iter().zip(states).find(|(_, state)| !is_live(state)) {
            client.retire(std::slice::from_ref(&release)).await?;
            return Err(Error::Overtaken { release, file });
        }
    }
    Ok(())
}

/// The bindings in the order in which to sign them again: files before releases.
pub(crate) fn signing_order<'a>(chosen: impl Iterator<Item = &'a Recorded>) -> Vec<Binding> {
    let (releases, files): (Vec<_>, Vec<_>) = chosen.partition(|item| item.is_release());
    files.into_iter().chain(releases).map(|item| item.binding.clone()).collect()
}
