//! Takes back what stolen keys did.
//!
//! It reads what there is to do, does it, and reads again. It reports the difference, so it cannot
//! claim what it has not done.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ridgeline_proof::Name;
use ridgeline_proof::catalogue::Entry;
use ridgeline_publisher::rollout::Rollout;
use ridgeline_publisher::{Error as PublishError, Grounds, Publisher};
use ridgeline_registry_client::{
    Error as RegistryError, Event, Fact, Known, Log, Refusal, RegistryClient, Span, Topic,
};

use crate::channel_states::{Return, rows_of};
use crate::inventory::{Inventory, Recorded};
use crate::reading::Reader;
use crate::retire::{Remains, apply, names_of};
use crate::revival::make_whole;
use crate::revive::{drop_unstored, restore, signing_order};
use crate::theft::{Damage, Evidence, ExpiryChange, Since, Theft, place};
use crate::withdrawal::{Depth, Withdrawal, check_revoked};
use crate::{Error, handover, slow_clock, undeleted};

/// One step can clear the way for an earlier one, as when a freed name lets a channel go back.
const PASSES_MAX: usize = 3;

/// A request to undo a theft.
#[derive(Clone, Debug)]
pub struct Recovery {
    /// What the owner says about it.
    pub theft: Theft,
    /// Whether discarded names are deleted and freed, and not only retired. It takes the root key.
    pub frees: bool,
    /// Whether to change nothing.
    pub dry_run: bool,
}

/// Changes that are planned, left over or done.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Tasks {
    /// Names to sign again.
    pub sign: BTreeSet<Name>,
    /// Names to bring back.
    pub restore: BTreeSet<Name>,
    /// Names that the thief brought back.
    pub retire_again: BTreeSet<Name>,
    /// Names that had been deleted, and that the thief published again.
    pub delete_again: BTreeSet<Name>,
    /// The thief's names.
    pub discard: BTreeSet<Name>,
    /// Channels to point at these names, or to delete.
    pub channels: BTreeMap<Name, Option<Name>>,
    /// Expiries to set to so many seconds, or to remove.
    pub expiries: BTreeMap<Name, Option<u64>>,
}

/// What [`Recovery::run`] did.
#[derive(Debug)]
pub struct Recovered {
    /// What is done, or in a dry run would be.
    pub done: Tasks,
    /// What could not be done.
    pub left: Tasks,
    /// Why not.
    pub obstacles: Vec<String>,
    /// What is left to the owner.
    pub damage: Damage,
    /// The names that were taken for the owner's only since they are older.
    pub trusted: Vec<Recorded>,
    /// Those of the discarded names that are deleted but not freed, since a valid key signed them.
    pub unfreed: BTreeSet<Name>,
    /// What is left of the deleted names.
    pub remains: Remains,
    /// The names that are back under a key which is being replaced, and that this machine cannot sign again.
    pub left_behind: Vec<Name>,
}

impl Recovery {
    /// Does it. `owner` has a valid key of the publisher, and `client` that or the root key.
    pub async fn run(
        &self,
        client: &RegistryClient,
        owner: &Publisher,
    ) -> Result<Recovered, Error> {
        let mut evidence = self.read(client, owner).await?;
        // A repair wipes out traces of the keys, so this is checked only before.
        slow_clock::check(client, &self.theft, &evidence).await?;
        self.theft.check_not_late(&evidence)?;
        let mut damage = self.assess(&evidence, owner).await?;
        let mut planned = self.tasks(&damage);
        let trusted = claimed(&damage, Grounds::Trust).cloned().collect();
        let mut repair =
            Repair { client, owner, obstacles: Vec::new(), remains: Remains::default() };
        let mut left = Tasks::default();
        let mut left_behind = Vec::new();
        if !self.dry_run {
            for grounds in [Grounds::Own, Grounds::Trust] {
                let bindings = claimed(&damage, grounds).map(|item| item.binding.clone());
                if let Err(error) = owner.vouch_for(grounds, bindings.collect()).await {
                    tracing::warn!("{error}, so a later run will ask about these names again");
                }
            }
            left = planned.clone();
            for _ in 0..PASSES_MAX {
                if left == Tasks::default() {
                    break;
                }
                repair.pass(&evidence, &damage, self.frees).await?;
                evidence = self.read(client, owner).await?;
                damage = self.assess(&evidence, owner).await?;
                let before = std::mem::replace(&mut left, self.tasks(&damage));
                if left == before {
                    break;
                }
                planned.extend(&left);
            }
            planned.keep_done(&left, &evidence, &damage);
            left_behind = hand_over(owner, &evidence, damage.start).await?;
        }
        let Repair { obstacles, remains, .. } = repair;
        let is_only_purged = |name: &&Name| {
            let item = evidence.inventory.get(name);
            item.is_some_and(|item| depth_for(&evidence, item, self.frees) == Depth::Purge)
        };
        let unfreed = planned.discard.iter().filter(is_only_purged).cloned().collect();
        Ok(Recovered {
            done: planned,
            left,
            obstacles,
            damage,
            trusted,
            unfreed,
            remains,
            left_behind,
        })
    }

    async fn assess(&self, evidence: &Evidence, owner: &Publisher) -> Result<Damage, Error> {
        let record = owner.vouched().await?;
        let mut damage = self.theft.assess(evidence, |binding| record.grounds(binding))?;
        // A release may be all that casts doubt on its older files, and a freed one leaves no trace.
        if self.frees && !damage.undated.is_empty() {
            damage.discard.clear();
        }
        damage.discard.retain(|item| depth_for(evidence, item, self.frees).concerns(item));
        let is_due = |item: &mut Recorded| self.frees && self.theft.discards(item.name());
        damage.delete_again = damage.undeleted.extract_if(.., is_due).collect();
        let leaving = damage.discard.iter().chain(&damage.revived);
        let leaving: BTreeSet<_> = leaving.map(Recorded::name).collect();
        damage.hiding.retain(|item| !leaving.contains(item.name()));
        Ok(damage)
    }

    fn tasks(&self, damage: &Damage) -> Tasks {
        let names = |items: &[Recorded]| names_of(items).into_iter().collect();
        Tasks {
            sign: names(&damage.unsigned),
            restore: names(&damage.retired),
            retire_again: names(&damage.revived),
            delete_again: names(&damage.delete_again),
            discard: names(&damage.discard),
            channels: damage.channels.clone(),
            expiries: damage.expiries.clone(),
        }
    }

    async fn read(&self, client: &RegistryClient, owner: &Publisher) -> Result<Evidence, Error> {
        let mut evidence = Evidence { tables: client.tables().await?, ..Evidence::default() };
        if let Some(&key) = self.theft.keys.iter().find(|key| !evidence.tables.is_revoked(**key)) {
            return Err(Error::NotRevoked(key));
        }
        let publisher = owner.label();
        let all = Span::Prefix(format!("/{publisher}/"));
        let log = &mut evidence.log;
        client.log(Log::Channels, all.clone(), 0, |at, entry| log.push((at, entry))).await?;
        // Years of retired nightlies may lie before that.
        let earliest = earliest(self.theft.since, log);
        client.log(Log::Retires, all.clone(), earliest, |at, entry| log.push((at, entry))).await?;
        log.sort_by_key(|(position, _)| *position);

        let mut reader = Reader::new(client);
        reader.all_of(publisher, earliest).await?;
        let is_wanted = |all: &Inventory, release: &Recorded| {
            let was_retired_since = release.held_at().is_some_and(|position| position >= earliest);
            was_retired_since || (!release.is_gone() && all.has_doubt(release.name()))
        };
        reader.settle(&evidence.tables, is_wanted).await?;
        evidence.inventory = reader.inventory;

        let older = place(self.theft.since, &evidence)?.older;
        let note = |then: Known| {
            let now = evidence.inventory.get(&then.binding.name);
            if now.is_some_and(|now| now.first == then.first && now.binding.key != then.binding.key)
            {
                evidence.former.insert(then.binding.name.clone(), then.binding);
            }
        };
        client.survey_between(earliest..older, all.clone(), note).await?;

        evidence.undeleted = undeleted::find(client, &evidence, &self.theft.keys, older).await?;

        evidence.paused_expiries = client.restrictions(publisher).await?.paused_expiries;
        evidence.expiries = client.expiries(&format!("/{publisher}")).await?.into_iter().collect();
        let note = |_, Fact { catalogue_size: position, by, event }| {
            if let Event::ExpiryChanged { folder, was } = event {
                evidence.expiry_log.push(ExpiryChange { folder, was, position, by });
            }
        };
        client.facts(Topic::Expiries, all, note).await?;
        Ok(evidence)
    }
}

/// Signs again the names that have come back since the entry at `start`, under a key that is being
/// replaced. Gives those that it cannot.
async fn hand_over(owner: &Publisher, evidence: &Evidence, start: u64) -> Result<Vec<Name>, Error> {
    let mut back = BTreeMap::new();
    for (_, entry) in evidence.log.iter().filter(|(position, _)| *position >= start) {
        if let Entry::Revive { name, .. } = entry
            && let Some(item) = evidence.inventory.get(name)
            && item.is_live()
            && !evidence.tables.is_revoked(item.binding.key)
        {
            back.insert(name, &item.binding);
        }
    }
    let keys = back.values().map(|binding| binding.key).collect();
    let leaving = handover::leaving(owner.registry(), owner.label(), keys).await?;
    let due = back.into_values().filter(|binding| leaving.contains(&binding.key));
    handover::sign(owner, due.cloned().collect()).await
}

fn claimed(damage: &Damage, wanted: Grounds) -> impl Iterator<Item = &Recorded> {
    damage.claimed.iter().filter(move |(grounds, _)| *grounds == wanted).map(|(_, item)| item)
}

/// A position below which everything is older than the theft, by the moves of channels.
fn earliest(since: Since, moves: &[(u64, Entry)]) -> u64 {
    let moment = match since {
        Since::Entry(start) => return start,
        Since::Time(moment) => moment,
    };
    let is_older =
        |entry: &Entry| matches!(entry, Entry::Channel(moved) if moved.by.unix_seconds < moment);
    moves.iter().filter(|(_, entry)| is_older(entry)).map(|(at, _)| *at).max().unwrap_or(0)
}

/// A name that a valid key has signed can be deleted, but not freed.
fn depth_for(evidence: &Evidence, item: &Recorded, frees: bool) -> Depth {
    if !frees {
        Depth::Retire
    } else if check_revoked(&evidence.tables, item).is_ok() {
        Depth::Free
    } else {
        Depth::Purge
    }
}

impl Tasks {
    fn lists(&self) -> [&BTreeSet<Name>; 5] {
        [&self.sign, &self.restore, &self.retire_again, &self.delete_again, &self.discard]
    }

    fn lists_mut(&mut self) -> [&mut BTreeSet<Name>; 5] {
        [
            &mut self.sign,
            &mut self.restore,
            &mut self.retire_again,
            &mut self.delete_again,
            &mut self.discard,
        ]
    }

    /// How many names they are about.
    pub fn name_count(&self) -> usize {
        self.lists().into_iter().flatten().collect::<BTreeSet<_>>().len()
    }

    fn extend(&mut self, more: &Self) {
        for (list, more) in self.lists_mut().into_iter().zip(more.lists()) {
            list.extend(more.iter().cloned());
        }
        self.channels.extend(more.channels.clone());
        self.expiries.extend(more.expiries.clone());
    }

    /// The arguments are as they are after the repair.
    fn keep_done(&mut self, left: &Self, evidence: &Evidence, damage: &Damage) {
        let lost: BTreeSet<_> = damage.lost.iter().map(Recorded::name).collect();
        for (list, left) in self.lists_mut().into_iter().zip(left.lists()) {
            list.retain(|name| !left.contains(name) && !lost.contains(name));
        }
        self.channels.retain(|channel, was| evidence.target(channel) == was.as_ref());
        self.expiries.retain(|folder, _| !left.expiries.contains_key(folder));
    }
}

struct Repair<'a> {
    client: &'a RegistryClient,
    owner: &'a Publisher,
    /// Why the last pass could not do everything.
    obstacles: Vec<String>,
    remains: Remains,
}

impl Repair<'_> {
    async fn pass(
        &mut self,
        evidence: &Evidence,
        damage: &Damage,
        frees: bool,
    ) -> Result<(), Error> {
        self.obstacles.clear();
        let channels = Return::all(&evidence.tables, &damage.channels);
        let made = channels.iter().filter(|(_, change)| change.wanted.is_none());
        let rows = Vec::from_iter(made.flat_map(|(channel, _)| rows_of(channel)));
        let deleted = self.client.delete_channels(&rows).await;
        self.note(deleted.map_err(Error::from), "deleting channels")?;
        let restored = self.restore(evidence, damage).await;
        self.note(restored, "bringing names back")?;
        match self.owner.take_over(signing_order(damage.unsigned.iter())).await {
            // The other names are signed, so their channels can go back.
            Err(error @ PublishError::Unstored { .. }) => self.obstacles.push(error.to_string()),
            signed => self.note(signed.map_err(Error::from), "signing again")?,
        }
        for (channel, change) in &channels {
            if let Some(wanted) = &change.wanted {
                let mut moved = change.make(self.client).await;
                if moved.is_ok()
                    && change.opens_rollout()
                    && let Ok(rollout) = Rollout::of(self.client, channel)
                {
                    moved = rollout.note_put_back().await.map_err(Error::from);
                }
                self.note(moved, &format!("{channel} to {wanted}"))?;
            }
        }
        // Only now, since it may retire what the thief's moves have left with no channel.
        for (folder, seconds) in &damage.expiries {
            let set =
                self.client.set_expiry(folder.clone(), seconds.map(Duration::from_secs)).await;
            self.note(set.map_err(Error::from), &format!("the expiry of {folder}"))?;
        }
        let retired = self.withdraw(evidence, damage.revived.iter().collect(), Depth::Retire).await;
        self.note(retired, "retiring again")?;
        for depth in [Depth::Retire, Depth::Purge, Depth::Free] {
            let is_due = |item: &&Recorded| depth_for(evidence, item, frees) == depth;
            let chosen = damage.discard.iter().filter(is_due).collect();
            let discarded = self.withdraw(evidence, chosen, depth).await;
            self.note(discarded, "discarding")?;
        }
        let chosen = damage.delete_again.iter().collect();
        let deleted = self.withdraw(evidence, chosen, Depth::Purge).await;
        self.note(deleted, "deleting again")?;
        Ok(())
    }

    async fn restore(&mut self, evidence: &Evidence, damage: &Damage) -> Result<(), Error> {
        let mut names = self.without_hiding(evidence, damage).await?;
        let unstored = drop_unstored(self.client, &self.owner.origins().await?, &mut names).await?;
        let why = |name| format!("too few origins have the bytes of {name}");
        self.obstacles.extend(unstored.names.iter().map(why));
        restore(self.client, &evidence.inventory, &names).await
    }

    /// The registry lets a name back under any channel that a revoked key has moved. That is right
    /// only for the channels that are about to go back, so this drops names that would hide a file of
    /// another, and the releases that need them.
    async fn without_hiding(
        &mut self,
        evidence: &Evidence,
        damage: &Damage,
    ) -> Result<Vec<Recorded>, Error> {
        let stays =
            |name: Name| evidence.target(&name).is_some() && !damage.channels.contains_key(&name);
        let mut chosen = Vec::from_iter(&damage.retired);
        let mut closed = Vec::new();
        loop {
            let under = chosen.iter().copied().filter(|item| item.name().folders().any(stays));
            match self.client.check_names(&names_of(under)).await {
                Ok(()) => return Ok(chosen.into_iter().cloned().collect()),
                Err(RegistryError::Refused(Refusal::ShadowsChannel { name, channel })) => {
                    closed.push(channel.clone());
                    let can_return =
                        |item: &Recorded| !closed.iter().any(|by| item.name().is_under(by));
                    chosen.retain(|item| can_return(item));
                    make_whole(&evidence.inventory, &mut chosen, Recorded::is_live, can_return);
                    self.obstacles.push(Refusal::ShadowsChannel { name, channel }.to_string());
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    async fn withdraw(
        &mut self,
        evidence: &Evidence,
        chosen: Vec<&Recorded>,
        depth: Depth,
    ) -> Result<(), Error> {
        if chosen.is_empty() {
            return Ok(());
        }
        // The channels have just moved.
        let tables = self.client.tables().await?;
        let plan = Withdrawal::of_chosen(&evidence.inventory, &tables, chosen, depth);
        self.obstacles.extend(plan.spared.iter().map(Refusal::to_string));
        let remains = apply(self.client, &tables, &evidence.inventory, &plan, depth).await?;
        self.remains.names.extend(remains.names);
        self.remains.origins.extend(remains.origins);
        Ok(())
    }

    /// A step that is refused does not stop the others.
    fn note(&mut self, outcome: Result<(), Error>, step: &str) -> Result<(), Error> {
        match outcome {
            Err(error) if error.is_temporary() => return Err(error),
            Err(error) => self.obstacles.push(format!("{step}: {error}")),
            Ok(()) => {}
        }
        Ok(())
    }
}
