//! Decides what to do about stolen keys.
//!
//! The thief and the owner used the same keys, so the registry cannot tell their names apart. A name
//! is the owner's only if this machine's record has it, or on the owner's word. Every other name that
//! the keys published stays offline, and is discarded only on the owner's word too.

mod ages;
mod boundary;
mod expiries;
mod rollouts;
#[cfg(test)]
mod tests;
mod trail;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;

use ridgeline_proof::catalogue::{Act, ChannelMove, Entry};
use ridgeline_proof::{Binding, KeyId, Name, Tables};
use ridgeline_publisher::Grounds;
use ridgeline_registry_client::Expiry;
use ridgeline_release::rollout::channel_of;

pub(crate) use self::ages::place;
use self::ages::{Age, Ages};
pub use self::boundary::Since;
pub use self::trail::Original;
use self::trail::{Trail, Trails};
use crate::Error;
use crate::inventory::{Inventory, Recorded};
use crate::repeats::{Repeat, Wish};
use crate::revival::{make_whole, needed_files};

/// What the owner says about a theft.
#[derive(Clone, Debug)]
pub struct Theft {
    /// The stolen keys. They are revoked, and of one publisher.
    pub keys: Vec<KeyId>,
    /// When the thief began. The keys' acts from then on are reversed.
    pub since: Since,
    /// Whether all that the keys did earlier is the owner's, record or none.
    pub trusts_older: bool,
    /// The names at and under these paths are the owner's, of whatever age.
    pub keep: Vec<String>,
    /// The other newer names at and under these paths are the thief's. Nothing else can tell them
    /// from those of the owner's other machines.
    pub discard: Vec<String>,
}

/// What the registry knows of one publisher.
#[derive(Clone, Debug, Default)]
pub struct Evidence {
    /// Its keys and channels.
    pub tables: Tables,
    /// Its names. Those that were gone before the theft may be left out.
    pub inventory: Inventory,
    /// All moves of its channels, and at least the retires and undos since the theft, oldest first.
    pub log: Vec<(u64, Entry)>,
    /// For the older names that have been signed again since, their binding just before the theft.
    pub former: HashMap<Name, Binding>,
    /// The names that a stolen key published again after they had been deleted, and that no valid key
    /// has brought back since.
    pub undeleted: HashSet<Name>,
    /// The folders whose expiry a restore has paused.
    pub paused_expiries: Vec<Name>,
    /// Its expiries.
    pub expiries: BTreeMap<Name, Expiry>,
    /// Their changes, oldest first for each folder.
    pub expiry_log: Vec<ExpiryChange>,
}

/// One change of a folder's expiry.
#[derive(Clone, Debug)]
pub struct ExpiryChange {
    /// The folder.
    pub folder: Name,
    /// Its expiry before.
    pub was: Option<Expiry>,
    /// The size of the catalogue at the time.
    pub position: u64,
    /// Who made it.
    pub by: Act,
}

/// What there is to do, and what is left to the owner.
#[derive(Clone, Debug, Default)]
pub struct Damage {
    /// The first entry that may be the thief's.
    pub start: u64,
    /// Names that the thief retired, and that are not to be discarded.
    pub retired: Vec<Recorded>,
    /// The owner's names that are, or will be, live under a revoked key.
    pub unsigned: Vec<Recorded>,
    /// Names that the owner had retired, and the thief brought back.
    pub revived: Vec<Recorded>,
    /// Where each channel that the thief changed last should point, if it should exist.
    pub channels: BTreeMap<Name, Option<Name>>,
    /// The seconds that each expiry which the thief changed last should have, if it should exist.
    pub expiries: BTreeMap<Name, Option<u64>>,
    /// The owner's names that this machine's record must gain, for a later run to know them.
    pub claimed: Vec<(Grounds, Recorded)>,
    /// Those of the unknown names that are to be discarded.
    pub discard: Vec<Recorded>,
    /// Those of the undeleted names that are to be deleted again.
    pub delete_again: Vec<Recorded>,

    /// Names that had been deleted, and whose content the thief has stored again.
    pub undeleted: Vec<Recorded>,
    /// Offline names under a channel. Over HTTP they take the place of its release's files.
    pub hiding: Vec<Recorded>,
    /// Newer names that nothing vouches for. One that was signed again since is still served.
    pub unknown: Vec<Recorded>,
    /// The same, but they may be older.
    pub undated: Vec<Recorded>,
    /// The same, but they are older. [`Theft::trusts_older`] would take them for the owner's.
    pub unvouched: Vec<Recorded>,
    /// Expiries that a stolen key had set before the theft, which only that would put back too.
    pub unvouched_expiries: BTreeMap<Name, u64>,
    /// The owner's names that only their sources can bring back.
    pub lost: Vec<Recorded>,
    /// What the thief changed, and a valid key has changed since to something else than it was.
    pub overruled: Vec<(Name, Act)>,
    /// What a valid key has put back to a state that a stolen one had made. It may be the owner's choice,
    /// or the work of an undo that began too late.
    pub half_undone: Vec<(Name, Original)>,
    /// Other revoked keys that had just changed what the thief changed.
    pub suspects: BTreeSet<KeyId>,
}

/// Whose a name is.
#[derive(Clone, Copy, PartialEq)]
enum Owner {
    /// The owner's by a record, or since no stolen key published it.
    Proven,
    /// The owner's, and to be recorded on these grounds.
    Claimed(Grounds),
    /// Perhaps the thief's.
    Unproven,
    /// It was offline under this other revoked key, until the thief signed it.
    Suspect(KeyId),
    /// It is offline under another revoked key.
    Unrelated,
}

impl Evidence {
    /// The logged acts on channels and names, with their positions.
    pub(crate) fn acts(&self) -> impl Iterator<Item = (u64, Act)> {
        self.log.iter().filter_map(|(position, entry)| match entry {
            Entry::Channel(ChannelMove { by, .. })
            | Entry::Hold { by, .. }
            | Entry::Revive { by, .. } => Some((*position, *by)),
            _ => None,
        })
    }

    /// The [`Evidence::undeleted`] names, the releases that need any of them, and those releases' files.
    fn undeleted_with_releases(&self) -> HashSet<&Name> {
        let mut releases = HashSet::new();
        for item in self.undeleted.iter().filter_map(|name| self.inventory.get(name)) {
            let above = item.releases.iter().map(|(release, _)| release);
            releases.extend(above.filter(|it| item.may_belong_to(it) && !item.is_optional_in(it)));
            if item.is_release() {
                releases.insert(item.name());
            }
        }
        let mut names = HashSet::from_iter(&self.undeleted);
        for release in releases {
            let files = self.inventory.under(release).filter(|file| file.may_belong_to(release));
            names.extend(files.map(Recorded::name).chain([release]));
        }
        names
    }

    /// What a channel points to.
    pub fn target(&self, channel: &Name) -> Option<&Name> {
        self.tables.channels.get(&channel.id()).map(|row| &row.release)
    }
}

impl Theft {
    pub(crate) fn has(&self, key: Option<KeyId>) -> bool {
        key.is_some_and(|key| self.keys.contains(&key))
    }

    fn keeps(&self, name: &Name) -> bool {
        self.keep.iter().any(|path| name.is_within(path))
    }

    pub(crate) fn discards(&self, name: &Name) -> bool {
        !self.keeps(name) && self.discard.iter().any(|path| name.is_within(path))
    }

    /// Refuses a start that is later than all that the keys have done, as a local time or a Unix time
    /// may be. No clock is asked: this machine's may be the wrong one.
    pub fn check_not_late(&self, evidence: &Evidence) -> Result<(), Error> {
        let boundary = place(self.since, evidence)?;
        let acts =
            evidence.acts().filter(|(_, act)| self.has(act.key)).map(|(position, _)| position);
        let names = evidence.inventory.all().filter(|item| self.has(Some(item.publish.key)));
        let last = acts.chain(names.map(|item| item.first)).max();
        let end = last.map_or(0, |position| position + 1);
        let is_in_time = match self.since {
            Since::Entry(start) => start <= end,
            Since::Time(_) => boundary.older < end && boundary.start != u64::MAX,
        };
        let mut expiries = evidence.expiry_log.iter().filter(|change| self.has(change.by.key));
        if is_in_time || boundary.older == 0 || expiries.any(|change| self.covers(change)) {
            return Ok(());
        }
        Err(Error::LateStart { end })
    }

    /// Decides. `record` says on what grounds this machine's record has a binding, if it does.
    pub fn assess(
        &self,
        evidence: &Evidence,
        record: impl Fn(&Binding) -> Option<Grounds>,
    ) -> Result<Damage, Error> {
        let Evidence { tables, inventory, .. } = evidence;
        let ages = Ages::new(self, evidence)?;
        let mut damage = Damage { start: ages.boundary.start, ..Damage::default() };
        let exposed = self.assess_channels(evidence, &mut damage);
        self.assess_expiries(evidence, &mut damage);
        let inherited = self.inherited_expiries(evidence);

        let mut trails = self.follow_names(evidence, damage.start);
        let mut offline = HashSet::new();
        let mut unknown_held = Vec::new();
        for item in inventory.all() {
            let trail = trails.by_name.remove(item.name());
            let was_live =
                trail.and_then(|trail| damage.judge(item.name(), trail, &item.is_live()));
            let should_be_live = was_live.unwrap_or_else(|| {
                item.is_live()
                    || was_exposed(inventory, &exposed, item)
                    || inherited.iter().any(|expiry| expiry.may_have_retired(item))
            });
            let mut age = ages.of(item);
            let mut owner = self.owner(evidence, item, age, &record);
            if let Owner::Suspect(key) = owner
                && !tables.is_revoked(item.binding.key)
            {
                // It is served only because the thief signed it, so it is like a name that the thief published.
                damage.suspects.insert(key);
                owner = Owner::Unproven;
                age = Age::Newer;
            }
            damage.sort(item, age, owner, should_be_live);
            if owner == Owner::Unproven && age == Age::Newer {
                let is_offline = tables.is_revoked(item.binding.key);
                if self.discards(item.name()) {
                    damage.discard.push(item.clone());
                } else if should_be_live && is_offline && item.held_at().is_some() {
                    unknown_held.push(item);
                }
            } else if !should_be_live && !item.is_gone() && evidence.undeleted.contains(item.name())
            {
                damage.undeleted.push(item.clone());
            }
            let is_owners = matches!(owner, Owner::Proven | Owner::Claimed(_));
            if tables.is_revoked(item.binding.key) && !is_owners {
                offline.insert(item.name());
            } else if tables.is_revoked(item.binding.key) && should_be_live && !item.is_gone() {
                damage.unsigned.push(item.clone());
            }
        }
        damage.keep_releases_whole(inventory, &offline);
        // They may be from another machine of the owner's, so their holds must not run out. But a
        // thief's release must bring back nothing that the owner has retired.
        let names: HashSet<_> = unknown_held.iter().map(|item| item.name()).collect();
        let can_return = |file: &Recorded| names.contains(file.name());
        make_whole(inventory, &mut unknown_held, Recorded::is_live, can_return);
        damage.retired.extend(unknown_held.into_iter().cloned());

        let unknown: HashSet<_> = damage.unknown.iter().map(Recorded::name).collect();
        damage
            .half_undone
            .retain(|(name, _)| !self.keeps(&channel_of(name)) && !unknown.contains(name));
        let is_hiding = |item: &&Recorded| {
            item.is_live()
                && self.has(Some(item.binding.key))
                && damage.is_under_channel(evidence, item.name())
        };
        damage.hiding = inventory.all().filter(is_hiding).cloned().collect();
        Ok(damage)
    }

    /// Follows the retires and undos from the entry at `start` on. A name's state is whether it is live.
    fn follow_names<'a>(&'a self, evidence: &'a Evidence, start: u64) -> Trails<'a, bool> {
        let mut trails = Trails::new(&evidence.tables, &self.keys);
        let undeleted = evidence.undeleted_with_releases();
        let mut back = HashSet::new();
        for (position, entry) in evidence.log.iter().filter(|(position, _)| *position >= start) {
            match entry {
                Entry::Hold { name, by } => {
                    back.remove(name);
                    trails.follow(name.clone(), true, *by);
                }
                Entry::Revive { name, by } => {
                    back.insert(name);
                    trails.follow(name.clone(), false, *by);
                }
                Entry::Channel(moved) if rollouts::is_by_valid_key(evidence, moved) => {
                    let Some(repeat) = Repeat::of_log(&moved.channel) else { continue };
                    for item in repeat.names(&evidence.inventory) {
                        let name = item.name();
                        let was_so = match repeat.wish {
                            Wish::Retired => item.held_at().is_some_and(|at| at < *position),
                            // No undo of a retire would have brought back what had been deleted.
                            Wish::Live => back.contains(name) && !undeleted.contains(name),
                        };
                        if was_so {
                            trails.follow(name.clone(), repeat.wish == Wish::Live, moved.by);
                        }
                    }
                }
                _ => {}
            }
        }
        trails
    }

    /// Also gives what the thief moved channels away from, each with the entries during which the
    /// thief's move was that channel's last.
    fn assess_channels(&self, evidence: &Evidence, damage: &mut Damage) -> Vec<(Name, Range<u64>)> {
        let mut trails = Trails::<Option<Name>>::new(&evidence.tables, &self.keys);
        let mut exposed = Vec::new();
        for (position, entry) in &evidence.log {
            let Entry::Channel(moved) = entry else { continue };
            let Some(row) = rollouts::row_decided_by(evidence, moved) else { continue };
            let trail = trails.by_name.get(&row);
            let is_idle = moved.from == moved.to && !matches!(trail, Some(Trail::Stolen { .. }));
            if *position < damage.start || is_idle {
                continue;
            }
            if let Some(Trail::Stolen { was: Some(release), .. }) = trail
                && moved.by.key.is_none_or(|key| !evidence.tables.is_revoked(key))
            {
                exposed.push((release.clone(), damage.start..*position));
            }
            trails.follow(row, moved.from.clone(), moved.by);
        }
        for (channel, trail) in trails.by_name {
            let now = evidence.target(&channel).cloned();
            if let Some(was) = damage.judge(&channel, trail, &now).filter(|was| *was != now) {
                exposed.extend(was.clone().map(|release| (release, damage.start..u64::MAX)));
                damage.channels.insert(channel, was);
            }
        }
        damage.keep_rollouts_whole(evidence);
        exposed
    }

    /// A name goes by the key that published it, whichever has signed it since.
    fn owner(
        &self,
        evidence: &Evidence,
        item: &Recorded,
        age: Age,
        record: impl Fn(&Binding) -> Option<Grounds>,
    ) -> Owner {
        let is_valid = |key| !evidence.tables.is_revoked(key);
        let is_stolen = |key| self.keys.contains(&key);
        let key = item.binding.key;
        let later_keys = item.publish.later_keys.iter().copied();
        let was_signed_by_thief = is_stolen(key) || later_keys.clone().any(is_stolen);
        // The thief may have bound it to other trees. Origins check those against the digest.
        let former = evidence.former.get(item.name()).filter(|_| was_signed_by_thief);
        let former_key = former.map(|former| former.key);
        let bindings = [&item.binding].into_iter().chain(former);
        let recorded = Vec::from_iter(bindings.filter_map(|one| Some((one.key, record(one)?))));
        let is_proven = if is_stolen(item.publish.key) {
            // Trusting a key signs its names again, so one that never was has not been trusted.
            recorded.iter().any(|&(signer, grounds)| {
                grounds == Grounds::Own
                    || (grounds == Grounds::Unstated && signer == item.publish.key)
            })
        } else if was_signed_by_thief && !is_stolen(key) {
            // Its record and its present key may both come from trust in the stolen one.
            let earlier_keys = later_keys.take_while(|key| !is_stolen(*key));
            earlier_keys.chain([item.publish.key]).any(is_valid)
                || recorded.iter().any(|&(_, grounds)| grounds == Grounds::Own)
        } else {
            let mut signers = [item.publish.key, key].into_iter().chain(former_key);
            !recorded.is_empty() || signers.any(is_valid)
        };
        if is_proven && is_stolen(item.publish.key) && record(&item.binding) != Some(Grounds::Own) {
            // Once it is signed again, only this entry in the record would show whose it is.
            Owner::Claimed(Grounds::Own)
        } else if is_proven {
            Owner::Proven
        } else if !is_stolen(item.publish.key) && !was_signed_by_thief {
            Owner::Unrelated
        } else if self.keeps(item.name()) {
            Owner::Claimed(Grounds::Own)
        } else if let Some(other) = former_key.filter(|key| !is_valid(*key) && !is_stolen(*key)) {
            Owner::Suspect(other)
        } else if age == Age::Older && self.trusts_older {
            if recorded.is_empty() { Owner::Claimed(Grounds::Trust) } else { Owner::Proven }
        } else {
            Owner::Unproven
        }
    }
}

/// Whether a name was retired, by itself or with its release, while the thief had moved a channel
/// away from it. That would have kept it live, so even an expiry's retire is the thief's doing.
fn was_exposed(inventory: &Inventory, exposed: &[(Name, Range<u64>)], item: &Recorded) -> bool {
    let Some(retired) = item.held_at() else { return false };
    exposed.iter().any(|(target, entries)| {
        (target == item.name() || item.may_belong_to(target))
            && inventory.get(target).and_then(Recorded::held_at).is_some_and(|target_retired| {
                entries.contains(&target_retired) && retired >= target_retired
            })
    })
}

impl Damage {
    /// The state to go back to, if the thief has had the last word.
    fn judge<T: PartialEq + Into<Original>>(
        &mut self,
        name: &Name,
        trail: Trail<T>,
        now: &T,
    ) -> Option<T> {
        match trail {
            Trail::Stolen { was, after_suspect, .. } => {
                self.suspects.extend(after_suspect);
                return Some(was);
            }
            Trail::Overruled { was, between, .. } if between.contains(now) => {
                self.half_undone.push((name.clone(), was.into()));
            }
            Trail::Overruled { was, by, .. } if was != *now => {
                self.overruled.push((name.clone(), by))
            }
            Trail::Overruled { .. } | Trail::Suspect(_) => {}
        }
        None
    }

    /// Whether a name stands for a file of a channel's release, once the channels are put back.
    fn is_under_channel(&self, evidence: &Evidence, name: &Name) -> bool {
        name.folders().any(|channel| {
            let target = self.wanted_target(evidence, &channel);
            let target = target.and_then(|target| evidence.inventory.get(target));
            target.is_some_and(|target| target.is_release() && !target.name().is_under(&channel))
        })
    }

    /// What a channel is to point to after the undo.
    fn wanted_target<'a>(&'a self, evidence: &'a Evidence, channel: &Name) -> Option<&'a Name> {
        self.channels.get(channel).map_or(evidence.target(channel), Option::as_ref)
    }

    /// Puts a name in its lists, but for that of the unsigned ones.
    fn sort(&mut self, item: &Recorded, age: Age, owner: Owner, should_be_live: bool) {
        match (owner, age) {
            (Owner::Unproven, Age::Newer) => return self.unknown.push(item.clone()),
            _ if item.is_gone() => {}
            (Owner::Unproven, Age::Unsure) => self.undated.push(item.clone()),
            (Owner::Unproven, Age::Older) if should_be_live => self.unvouched.push(item.clone()),
            (Owner::Claimed(grounds), _) => self.claimed.push((grounds, item.clone())),
            (Owner::Suspect(key), _) if should_be_live => {
                self.suspects.insert(key);
                return self.lost.push(item.clone());
            }
            _ => {}
        }
        // One that stays offline comes back too, so that its hold does not run out meanwhile.
        match (item.is_live(), should_be_live) {
            (true, false) => self.revived.push(item.clone()),
            (false, true) if item.is_gone() => self.lost.push(item.clone()),
            (false, true) => self.retired.push(item.clone()),
            (true, true) | (false, false) => {}
        }
    }

    /// A release is neither brought back nor signed without its files. Those in `offline` are under a
    /// revoked key, and will stay so.
    fn keep_releases_whole(&mut self, inventory: &Inventory, offline: &HashSet<&Name>) {
        let wanted = std::mem::take(&mut self.retired);
        let mut coming =
            Vec::from_iter(wanted.iter().filter_map(|item| inventory.get(item.name())));
        make_whole(inventory, &mut coming, Recorded::is_live, |_| true);
        self.retired = coming.iter().copied().cloned().collect();
        let coming: HashSet<_> = coming.into_iter().map(Recorded::name).collect();
        self.lost.extend(wanted.into_iter().filter(|item| !coming.contains(item.name())));

        let will_be_live = |item: &Recorded| item.is_live() || coming.contains(item.name());
        self.unsigned.retain(will_be_live);
        let stays_offline = |file: &Recorded| !file.is_gone() && offline.contains(file.name());
        let lacks_file = |item: &mut Recorded| {
            item.is_release() && needed_files(inventory, item.name()).any(stays_offline)
        };
        self.lost.extend(self.unsigned.extract_if(.., lacks_file));
    }
}
