//! Reading from the registry what a thief has left to be undone.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;

use anyhow::Result;
use ridgeline_proof::catalogue::{Act, Entry};
use ridgeline_proof::{Binding, GrantedKey, KeyId, Kind, Label, Name, Tables};
use ridgeline_publisher::{Evidence, Vouched};
use ridgeline_registry_client::{Known, Life, Log, RegistryClient, Span};

use super::runs::Runs;
use super::since::{OpeningPublish, Since};
use crate::listing;
use crate::registry::failed;
use crate::retiring::{self, Part};

/// What is known of the theft.
pub struct Theft {
    pub keys: Vec<KeyId>,
    /// The same keys.
    pub grants: Vec<GrantedKey>,
    pub since: Since,
    pub publisher: Label,
    /// What every name that the keys could change starts with.
    pub prefix: String,
    pub record: Vouched,
    /// What it takes to count a name as part of the thief's first release.
    pub evidence: Evidence,
}

/// What there is to do. A name is in one list, but for those both retired and unsigned.
#[derive(Default)]
pub struct Damage {
    pub tables: Tables,
    /// The owner's names that the thief retired.
    pub retired: Vec<Known>,
    /// The owner's names that are, or will be, live under a revoked key.
    pub unsigned: Vec<Known>,
    /// Names that the owner had retired, and the thief brought back.
    pub revived: Vec<Known>,
    /// The owner's names that only their sources can bring back.
    pub lost: Vec<Known>,
    /// Names that the stolen keys published since then, and that the record lacks.
    pub unknown: Vec<Known>,
    /// The same, but they may be older.
    pub undated: Vec<Known>,
    /// Where each channel that the thief changed last should point, if it should exist.
    pub channels: BTreeMap<Name, Option<Name>>,
    /// What the thief changed, and a valid key has changed since to something else than it was.
    pub overruled: Vec<String>,
    /// Other revoked keys that had just changed what the thief changed.
    pub suspects: BTreeSet<KeyId>,
    /// Names like the unknown ones, but served, since a run with a later start has signed them.
    pub misjudged: Vec<Known>,
    /// Names below this entry count as the owner's.
    pub older: u64,
    pub runs: Runs,
}

/// How far this run has come.
#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    BeforeRepair,
    AfterRepair,
}

/// When a name was first bound, beside `--since`.
#[derive(Clone, Copy, PartialEq)]
enum Age {
    Older,
    Unsure,
    /// Just as unsure, since it may be part of the thief's first release.
    Beside,
    Newer,
}

/// The acts on one name or channel since the theft began. `T` is its state.
enum Trail<T> {
    /// The last act is by a revoked key that is not said to be stolen.
    Suspect(KeyId),
    /// The thief found it so, and no valid key has acted since.
    Stolen {
        was: T,
        after_suspect: Option<KeyId>,
    },
    Overruled {
        was: T,
        by: Act,
    },
}

impl Theft {
    /// Reads the registry. A repair wipes out traces of the keys, so `--since` is checked only before.
    pub async fn assess(&self, client: &RegistryClient, stage: Stage) -> Result<Damage> {
        let tables = client.tables().await.map_err(failed)?;
        let mut logs = Vec::new();
        let all = Span::Prefix(format!("/{}/", self.publisher));
        let note = |at, entry| logs.push((at, entry));
        client.log(Log::Channels, all.clone(), 0, note).await.map_err(failed)?;
        // Years of retired nightlies may lie before that.
        let since = self.since.earliest(&logs);
        let note = |at, entry| logs.push((at, entry));
        client.log(Log::Retires, all.clone(), since, note).await.map_err(failed)?;
        let boundary = self.since.place(&logs)?;
        let runs = Runs::among(&logs, &self.grants, &tables);
        if stage == Stage::BeforeRepair {
            if let Since::Ago(_) = self.since {
                runs.check_span(boundary.older)?;
            }
            self.since.check_not_late(client, (all, &self.keys), &logs, boundary).await?;
        }
        let opening =
            OpeningPublish::find(client, self.since, &self.keys, &logs, self.evidence).await?;
        let (mut names, mut channels) = (BTreeMap::new(), BTreeMap::new());
        let mut exposed = Vec::new();
        for (position, entry) in logs.into_iter().filter(|(at, _)| *at >= boundary.start) {
            match entry {
                Entry::Hold { name, by } => self.follow(&tables, &mut names, name, true, by),
                Entry::Revive { name, by } => self.follow(&tables, &mut names, name, false, by),
                Entry::Channel(moved) if moved.from != moved.to => {
                    if let Some(Trail::Stolen { was: Some(release), .. }) =
                        channels.get(&moved.channel)
                        && moved.by.key.is_none_or(|key| !tables.is_revoked(key))
                    {
                        exposed.push((Name::clone(release), boundary.start..position));
                    }
                    self.follow(&tables, &mut channels, moved.channel, moved.from, moved.by);
                }
                _ => {}
            }
        }

        let mut damage = Damage { tables, older: boundary.older, runs, ..Damage::default() };
        for (channel, trail) in channels {
            let now = damage.target(&channel).cloned();
            if let Some(was) = damage.judge(&channel, trail, &now).filter(|was| *was != now) {
                damage.channels.insert(channel, was);
            }
        }
        let targets = damage.channels.values().flatten();
        exposed.extend(targets.map(|it| (it.clone(), boundary.start..u64::MAX)));
        let orphans = Orphans::find(client, exposed).await?;
        let (span, mut older) = (Span::Prefix(self.prefix.clone()), HashMap::new());
        let note = |it: Known| _ = older.insert(it.binding.name.clone(), it.binding);
        client.survey_between(since..boundary.older, span.clone(), note).await.map_err(failed)?;
        let misjudged = damage.runs.misjudged(client, &span, boundary.older).await?;
        let note = |known: Known| {
            let (name, is_live) = (&known.binding.name, known.life == Life::Live);
            let was_live = names.remove(name).and_then(|it| damage.judge(name, it, &is_live));
            let was_live = was_live.or(orphans.include(&known).then_some(true));
            let in_opening = opening.as_ref().map_or(Part::No, |it| it.covers(&known));
            let age = match known.first {
                first if first >= boundary.start => Age::Newer,
                _ if in_opening == Part::Yes => Age::Newer,
                _ if in_opening == Part::Unsure => Age::Beside,
                first if first >= boundary.older => Age::Unsure,
                _ => Age::Older,
            };
            let is_served = is_live && !damage.tables.is_revoked(known.binding.key);
            let is_in_doubt = age != Age::Older && !self.record.contains(&known.binding);
            if is_served && is_in_doubt && misjudged.contains(name) {
                damage.misjudged.push(known.clone());
            }
            let older = older.remove(name).filter(|_| age == Age::Older);
            self.sort(&mut damage, age, known, older, was_live);
        };
        client.survey_between(since..u64::MAX, span, note).await.map_err(failed)?;
        damage.keep_releases_whole(client).await?;
        Ok(damage)
    }

    /// A valid key's act settles a name or a channel, so a second run finds nothing to do. Another
    /// revoked key's does not, since the thief may have had that one too.
    fn follow<T>(
        &self,
        tables: &Tables,
        trails: &mut BTreeMap<Name, Trail<T>>,
        name: Name,
        was: T,
        by: Act,
    ) {
        let revoked = by.key.filter(|key| tables.is_revoked(*key));
        let trail = match (trails.remove(&name), revoked) {
            (Some(stolen @ Trail::Stolen { .. }), Some(_)) => stolen,
            (Some(Trail::Suspect(suspect)), Some(key)) if self.keys.contains(&key) => {
                Trail::Stolen { was, after_suspect: Some(suspect) }
            }
            (_, Some(key)) if self.keys.contains(&key) => {
                Trail::Stolen { was, after_suspect: None }
            }
            (_, Some(key)) => Trail::Suspect(key),
            (Some(Trail::Stolen { was, .. } | Trail::Overruled { was, .. }), None) => {
                Trail::Overruled { was, by }
            }
            (_, None) => return,
        };
        trails.insert(name, trail);
    }

    /// Puts a name in its list. `older` is its binding from before the theft, and `was_live` is
    /// given if the thief was the last to retire it or bring it back.
    fn sort(
        &self,
        damage: &mut Damage,
        age: Age,
        known: Known,
        older: Option<Binding>,
        was_live: Option<bool>,
    ) {
        let (binding, tables) = (&known.binding, &damage.tables);
        let (is_revoked, is_stolen) =
            (tables.is_revoked(binding.key), self.keys.contains(&binding.key));
        // The thief may have bound it to other trees. Origins check those against the digest.
        let older_key = older.filter(|it| is_stolen && it.same_content(binding)).map(|it| it.key);
        let is_trusted = |key| self.keys.contains(&key) || !tables.is_revoked(key);
        let is_ours =
            !is_revoked || self.record.contains(binding) || older_key.is_some_and(is_trusted);
        let should_be_live = was_live.unwrap_or(known.life == Life::Live);
        let list = match known.life {
            _ if is_stolen && !is_ours && age == Age::Newer => &mut damage.unknown,
            Life::Live if !should_be_live => &mut damage.revived,
            // `--now` would free it, although it is retired already.
            _ if is_stolen
                && !is_ours
                && age == Age::Beside
                && self.evidence == Evidence::Proof =>
            {
                &mut damage.undated
            }
            _ if !should_be_live => return,
            Life::Live if is_ours && is_revoked => &mut damage.unsigned,
            Life::Live if is_ours || !is_stolen => return,
            Life::Held { .. } if is_ours => &mut damage.retired,
            _ if is_stolen && !is_ours && age != Age::Older => &mut damage.undated,
            _ => {
                damage.suspects.extend(older_key.filter(|_| !is_ours));
                &mut damage.lost
            }
        };
        list.push(known);
    }
}

/// What the thief moved channels away from, and what has been retired since, with the position of
/// each retire. Its channel would have kept it live, so even an expiry's retire is the thief's doing.
struct Orphans(HashMap<Name, (Known, u64)>);

impl Orphans {
    /// Each name comes with the entries during which the thief's move was its channel's last.
    async fn find(client: &RegistryClient, exposed: Vec<(Name, Range<u64>)>) -> Result<Self> {
        let mut orphans = HashMap::new();
        for (target, entries) in exposed {
            if let Some(known) = client.known(&target).await.map_err(failed)?
                && let Life::Held { position, .. } = known.life
                && entries.contains(&position)
            {
                orphans.insert(target, (known, position));
            }
        }
        Ok(Self(orphans))
    }

    /// Whether a name is one of them, or went with one that may need it.
    fn include(&self, known: &Known) -> bool {
        let (name, Life::Held { position, .. }) = (&known.binding.name, known.life) else {
            return false;
        };
        let went_with = |(release, retired): &(Known, u64)| {
            let is_own = listing::is_internal(&release.binding.name, name);
            (known.binding.kind, release.binding.kind) == (Kind::File, Kind::Release)
                && position > *retired
                && (is_own || known.first < release.first)
        };
        self.0.contains_key(name) || name.folders().filter_map(|it| self.0.get(&it)).any(went_with)
    }
}

impl Damage {
    /// What a channel points to.
    pub fn target(&self, channel: &Name) -> Option<&Name> {
        self.tables.channels.get(&channel.id()).map(|row| &row.release)
    }

    /// The state to go back to, if the thief has had the last word.
    fn judge<T: PartialEq>(&mut self, name: &Name, trail: Trail<T>, now: &T) -> Option<T> {
        match trail {
            Trail::Stolen { was, after_suspect } => {
                self.suspects.extend(after_suspect);
                return Some(was);
            }
            Trail::Overruled { was, by } if was != *now => {
                self.overruled.push(format!("{name}, by {}", listing::actor(by)));
            }
            _ => {}
        }
        None
    }

    /// A release is neither brought back nor signed without its files.
    async fn keep_releases_whole(&mut self, client: &RegistryClient) -> Result<()> {
        let wanted = self.retired.clone();
        retiring::make_whole(client, &mut self.retired, |_| true).await?;
        let coming: HashSet<_> = self.retired.iter().map(|it| it.binding.name.clone()).collect();
        let (coming, left): (Vec<_>, Vec<_>) =
            wanted.into_iter().partition(|it| coming.contains(&it.binding.name));
        let is_revoked = |it: &Known| self.tables.is_revoked(it.binding.key);
        self.unsigned.extend(coming.into_iter().filter(is_revoked));

        let mut oldest_offline = HashMap::new();
        for file in self.lost.iter().chain(&self.undated).filter(|it| it.life != Life::Gone) {
            for folder in file.binding.name.folders() {
                let first = oldest_offline.entry(folder).or_insert(file.first);
                *first = file.first.min(*first);
            }
        }
        let lacks_file = |it: &Known| {
            it.binding.kind == Kind::Release
                && oldest_offline.get(&it.binding.name).is_some_and(|first| *first < it.first)
        };
        self.lost.extend(self.retired.extract_if(.., |it| lacks_file(it)).chain(left));
        let unsigned = self.unsigned.extract_if(.., |it| lacks_file(it));
        self.lost.extend(unsigned.filter(|it| it.life == Life::Live));
        Ok(())
    }
}
