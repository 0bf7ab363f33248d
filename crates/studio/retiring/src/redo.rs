//! Makes again the retires, undos and moves of channels that a restore or a recovery has lost.

mod authors;
mod replay;

use std::collections::{BTreeMap, HashSet};

use ridgeline_proof::catalogue::lost::{Fate, LostChanges, content_of};
use ridgeline_proof::{ChannelRow, Label, Name, Tables};
use ridgeline_publisher::Origins;
use ridgeline_registry_client::{Error as RegistryError, Refusal, RegistryClient};
use ridgeline_release::rollout::channel_of;

use self::authors::{Authors, First, by_act, make_as};
use self::replay::SinceRestore;
use crate::Error;
use crate::channel_states::Return;
use crate::inventory::{Inventory, Recorded};
use crate::reading::Reader;
use crate::retire::{apply, names_of};
use crate::revival::make_whole;
use crate::revive::{drop_unstored, restore};
use crate::withdrawal::{Depth, Withdrawal};

/// The lost changes that still make a difference.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Redo {
    /// Names that had been brought back.
    pub restore: Vec<Name>,
    /// Where channels had pointed, if they existed.
    pub channels: BTreeMap<Name, Option<Name>>,
    /// Names that had been retired or deleted, and are live.
    pub retire: Vec<Name>,
    /// Names that had been deleted.
    pub delete: Vec<Name>,
    /// Why some could not be made again.
    pub obstacles: Vec<String>,
}

/// How far a redo goes.
#[derive(Clone, Copy, PartialEq)]
enum Mode {
    /// It only compares states.
    Plan,
    /// It also finds what would be in the way.
    Foresee,
    Make,
}

impl Redo {
    /// Decides for one publisher. Whatever is in `decided` has been changed since the restore, and so
    /// is left alone. So is a name that has been published since, unless it had been withdrawn.
    fn plan(
        lost: &LostChanges,
        publisher: &Label,
        tables: &Tables,
        inventory: &Inventory,
        SinceRestore { decided, revived, .. }: &SinceRestore,
    ) -> Self {
        let mut redo = Self::default();
        for item in inventory.all().filter(|item| item.first < lost.branch) {
            let name = item.name();
            // A deletion begins with a retire, which an earlier run may have made.
            let is_due = |fate: &&Fate| {
                !decided.contains(name)
                    || **fate == Fate::Gone && item.held_at().is_some() && !revived.contains(name)
            };
            match lost.names.get(name).filter(is_due) {
                Some(Fate::Held) if item.is_live() => redo.retire.push(name.clone()),
                Some(Fate::Live) if item.held_at().is_some() => redo.restore.push(name.clone()),
                Some(Fate::Gone) if !item.is_gone() => {
                    if item.is_live() {
                        redo.retire.push(name.clone());
                    }
                    redo.delete.push(name.clone());
                }
                Some(Fate::Unknown) if item.is_live() => redo.obstacles.push(format!(
                    "{name} had other content, or may have been deleted; retire it unless it is wanted. If \
                     it had been freed, run `retire {name} --now --free` again"
                )),
                _ => {}
            }
        }
        // A job that is run again cannot know that these had been withdrawn.
        for item in lost.withdrawn.iter().filter_map(|name| inventory.get(name)) {
            let name = item.name();
            if item.is_gone() || revived.contains(name) {
                continue;
            }
            if item.is_live() {
                redo.retire.push(name.clone());
            }
            // Nobody has asked for other content to be deleted.
            if lost.deleted.get(name).is_some_and(|it| Some(*it) == content_of(&item.binding)) {
                redo.delete.push(name.clone());
            }
        }
        let present =
            tables.channels.rows().map(|row| &row.channel).filter(|_| lost.has_all_channels);
        for channel in lost.channels.keys().chain(present) {
            let was = lost.channels.get(channel).and_then(Option::as_ref);
            let now = tables.channels.get(&channel.id()).map(|row| &row.release);
            if was != now && channel.publisher() == *publisher && !decided.contains(channel) {
                redo.channels.insert(channel.clone(), was.cloned());
            }
        }
        redo
    }

    /// Decides and acts for every publisher. The result has what was done, and what was in the way of the rest.
    pub async fn run(
        operator: &RegistryClient,
        lost: &LostChanges,
        dry_run: bool,
    ) -> Result<Self, Error> {
        Self::go(operator, lost, if dry_run { Mode::Foresee } else { Mode::Make }).await
    }

    /// The changes that `lost` calls for, whether or not they can be made.
    pub async fn called_for(operator: &RegistryClient, lost: &LostChanges) -> Result<Self, Error> {
        Self::go(operator, lost, Mode::Plan).await
    }

    async fn go(operator: &RegistryClient, lost: &LostChanges, mode: Mode) -> Result<Self, Error> {
        let mut tables = operator.tables().await?;
        let may_replay = mode == Mode::Make && !operator.awaited_origins().await?.is_empty();
        let mut all = Self::default();
        for publisher in &Vec::from_iter(tables.publishers.rows().map(|it| it.name.clone())) {
            let mut inventory = read_names(operator, publisher, &tables, lost).await?;
            let mut since = SinceRestore::read(operator, publisher, lost).await?;
            let mut redo = Self::plan(lost, publisher, &tables, &inventory, &since);
            if may_replay && since.replay(operator, publisher, lost, &tables).await? {
                tables = operator.tables().await?;
                inventory = read_names(operator, publisher, &tables, lost).await?;
                // The names that were just read may have been revived during the replay.
                since.revived = SinceRestore::read(operator, publisher, lost).await?.revived;
                let rest = Self::plan(lost, publisher, &tables, &inventory, &since);
                all.add(redo.without(&rest));
                redo = rest;
            }
            if mode != Mode::Plan {
                let authors = Authors::of(publisher, lost);
                redo.restore_names(operator, publisher, &tables, &inventory, &authors, mode)
                    .await?;
                redo.move_channels(operator, &authors, mode).await?;
                redo.retire_names(operator, &inventory, &authors, mode).await?;
                redo.delete_names(operator, &inventory, mode).await?;
            }
            all.add(redo);
        }
        Ok(all)
    }

    fn add(&mut self, more: Self) {
        self.restore.extend(more.restore);
        self.channels.extend(more.channels);
        self.retire.extend(more.retire);
        self.delete.extend(more.delete);
        self.obstacles.extend(more.obstacles);
    }

    /// The part of this plan that has been replayed, if the `rest` is left.
    fn without(mut self, rest: &Self) -> Self {
        for (names, left) in [(&mut self.restore, &rest.restore), (&mut self.retire, &rest.retire)]
        {
            let left: HashSet<_> = left.iter().collect();
            names.retain(|name| !left.contains(name));
        }
        self.channels.retain(|channel, _| !rest.channels.contains_key(channel));
        Self { delete: Vec::new(), obstacles: Vec::new(), ..self }
    }

    async fn restore_names(
        &mut self,
        operator: &RegistryClient,
        publisher: &Label,
        tables: &Tables,
        inventory: &Inventory,
        authors: &Authors,
        mode: Mode,
    ) -> Result<(), Error> {
        if self.restore.is_empty() {
            return Ok(());
        }
        let mut chosen = Vec::from_iter(self.restore.iter().filter_map(|name| inventory.get(name)));
        let broken = make_whole(inventory, &mut chosen, Recorded::is_live, |_| true);
        self.obstacles.extend(broken.iter().map(|broken| format!("cannot bring back {broken}")));
        let mut chosen = chosen.into_iter().cloned().collect();
        let origins = Origins::new(operator.identity(), tables, publisher)?;
        let unstored =
            drop_unstored(operator, &origins, &mut chosen).await.map_err(Error::Unchecked)?;
        let why = |name| format!("too few origins have the bytes of {name}");
        self.obstacles.extend(unstored.names.iter().map(why));
        self.restore = names_of(&chosen);
        if mode != Mode::Make {
            return Ok(());
        }
        self.restore.clear();
        for (act, items) in by_act(&chosen, &authors.undos, First::Files) {
            match make_as(operator, act, async |author| restore(author, inventory, &items).await)
                .await
            {
                Err(Error::Registry(RegistryError::Refused(why))) => {
                    // The releases that follow may need these files.
                    self.obstacles.push(why.to_string());
                    break;
                }
                restored => restored?,
            }
            self.restore.extend(names_of(&items));
        }
        Ok(())
    }

    async fn move_channels(
        &mut self,
        operator: &RegistryClient,
        authors: &Authors,
        mode: Mode,
    ) -> Result<(), Error> {
        if self.channels.is_empty() {
            return Ok(());
        }
        let tables = operator.tables().await?;
        for (channel, change) in Return::all(&tables, &self.channels) {
            let outcome = match mode {
                Mode::Make => {
                    let act = authors.moves.get(&channel).copied();
                    make_as(operator, act, async |author| change.make(author).await).await
                }
                _ => change.foresee(operator, &tables, &self.restore).await,
            };
            let why = match (outcome, change.wanted) {
                (Ok(()), _) => continue,
                (
                    Err(Error::Registry(RegistryError::Refused(Refusal::UnknownName(lost)))),
                    Some(wanted),
                ) => match wanted.rollout {
                    None => {
                        format!("{channel} pointed to {lost}, which must be published again first")
                    }
                    Some(_) => format!(
                        "{channel} pointed to {wanted}. Publish {lost} again, run this again, and \
                             start the rollout if it is not back"
                    ),
                },
                (
                    Err(why @ (Error::Registry(RegistryError::Refused(_)) | Error::ChannelMoved)),
                    _,
                ) => {
                    format!("{channel}: {why}")
                }
                (Err(error), _) => return Err(error),
            };
            self.channels.retain(|row, _| channel_of(row) != channel);
            self.obstacles.push(why);
        }
        Ok(())
    }

    async fn retire_names(
        &mut self,
        operator: &RegistryClient,
        inventory: &Inventory,
        authors: &Authors,
        mode: Mode,
    ) -> Result<(), Error> {
        if self.retire.is_empty() {
            return Ok(());
        }
        // The channels have just moved.
        let mut tables = operator.tables().await?;
        if mode != Mode::Make {
            let row = |(channel, target): (Name, _)| match target {
                Some(release) => ChannelRow { channel, release },
                None => ChannelRow::deletion(channel),
            };
            let moved = tables
                .channels
                .with_all(Vec::from_iter(self.channels.clone().into_iter().map(row)));
            tables.channels = moved.unwrap_or(tables.channels);
        }
        let leaving: HashSet<_> = self.retire.iter().collect();
        // Only a purge of its base takes a delta from a release that stays, and nothing else may.
        let was_purged = |item: &&Recorded| {
            inventory.releases_of(item).any(|(release, _)| {
                let stays = release.is_live() && !leaving.contains(release.name());
                stays && item.is_optional_in(release.name())
            })
        };
        let all = self.retire.iter().filter_map(|name| inventory.get(name));
        let (deltas, chosen): (Vec<_>, Vec<_>) = all.partition(was_purged);
        let plan = Withdrawal::of_chosen(inventory, &tables, chosen, Depth::Retire);
        if mode == Mode::Make {
            for (act, items) in by_act(&plan.names, &authors.retires, First::Releases) {
                let names = names_of(&items);
                make_as(operator, act, async |author| Ok(author.retire(&names).await?)).await?;
            }
            // This adds the deltas that came meanwhile.
            apply(operator, &tables, inventory, &plan, Depth::Retire).await?;
        }
        let deltas = names_of(deltas);
        self.retire = names_of(&plan.names);
        match purge(operator, &deltas, mode).await {
            Ok(()) => self.retire.extend(deltas),
            Err(RegistryError::Refused(why)) => self.obstacles.push(why.to_string()),
            Err(error) => return Err(error.into()),
        }
        self.obstacles.extend(plan.spared.iter().map(Refusal::to_string));
        Ok(())
    }

    /// Origins had deleted these. One that was down may still have the bytes, and must not spread them.
    async fn delete_names(
        &mut self,
        operator: &RegistryClient,
        inventory: &Inventory,
        mode: Mode,
    ) -> Result<(), Error> {
        let retired: HashSet<_> = self.retire.iter().collect();
        let was_held = |name: &Name| inventory.get(name).is_some_and(|item| !item.is_live());
        self.delete.retain(|name| was_held(name) || retired.contains(name));
        match purge(operator, &self.delete, mode).await {
            Err(RegistryError::Refused(why)) => {
                self.delete.clear();
                self.obstacles.push(why.to_string());
                Ok(())
            }
            purged => Ok(purged?),
        }
    }
}

async fn purge(operator: &RegistryClient, names: &[Name], mode: Mode) -> Result<(), RegistryError> {
    if mode == Mode::Make { operator.purge(names).await } else { Ok(()) }
}

/// The publisher's live and held names, unless none of them has lost anything.
async fn read_names(
    operator: &RegistryClient,
    publisher: &Label,
    tables: &Tables,
    lost: &LostChanges,
) -> Result<Inventory, Error> {
    let mut reader = Reader::new(operator);
    if lost.names.keys().chain(&lost.withdrawn).any(|name| name.publisher() == *publisher) {
        reader.all_of(publisher, u64::MAX).await?;
        let has_doubt = |all: &Inventory, release: &Recorded| {
            lost.names.get(release.name()) == Some(&Fate::Live) && all.has_doubt(release.name())
        };
        reader.settle(tables, has_doubt).await?;
    }
    Ok(reader.inventory)
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::label;

    use super::*;
    use crate::testing::{World, full, short};

    #[test]
    fn only_what_nobody_has_decided_since_the_restore_is_made_again() {
        let mut world = World::new();
        world.file("retired").file("decided").file("back").retire("back").file("good").file("bad");
        world
            .point("stable", "bad")
            .point("beta", "bad")
            .point("deleted", "bad")
            .point("same", "good");
        let mut lost = LostChanges { branch: world.size, ..LostChanges::default() };
        world.file("published-since");
        lost.names
            .extend(["retired", "decided", "published-since"].map(|name| (full(name), Fate::Held)));
        lost.names.insert(full("back"), Fate::Live);
        lost.channels
            .extend(["stable", "beta", "same"].map(|name| (full(name), Some(full("good")))));

        let mut since = SinceRestore::default();
        since.decided = [full("decided"), full("beta")].into();
        for (has_all_channels, moved) in [(false, "stable"), (true, "deleted stable")] {
            lost.has_all_channels = has_all_channels;
            let evidence = &world.evidence;
            let redo =
                Redo::plan(&lost, &label("studio"), &evidence.tables, &evidence.inventory, &since);
            assert_eq!([short(&redo.retire), short(&redo.restore)], ["retired", "back"]);
            assert_eq!(short(redo.channels.keys()), moved);
        }
    }

    #[test]
    fn a_deleted_name_that_is_back_is_deleted_only_with_the_same_content_and_unless_revived() {
        let mut world = World::new();
        for name in ["same", "held", "revived", "only-retired"] {
            world.file_with(name, "leak");
        }
        world.retire("held").file_with("other", "new");
        let inventory = &world.evidence.inventory;
        let leak = content_of(&inventory.get(&full("same")).unwrap().binding).unwrap();
        let mut lost = LostChanges::default();
        lost.deleted.extend(["same", "held", "revived", "other"].map(|name| (full(name), leak)));
        lost.withdrawn.extend(lost.deleted.keys().cloned().chain([full("only-retired")]));
        let mut since = SinceRestore::default();
        since.decided = [full("held"), full("revived")].into();
        since.revived = [full("revived")].into();
        let redo = Redo::plan(&lost, &label("studio"), &world.evidence.tables, inventory, &since);
        assert_eq!(short(&redo.retire), "only-retired other same");
        assert_eq!(short(&redo.delete), "held same");
    }
}
