//! What the registry has recorded about some names. Every decision of this crate starts from it.

use std::collections::{BTreeMap, HashSet};
use std::ops::Bound;

use ridgeline_proof::{Binding, KeyId, Kind, Name};
use ridgeline_registry_client::{Life, PublishId, PublishRecord, Secrecy};
use ridgeline_release::{STATE_FOLDER, game_name, is_short_cut};

/// One name that stands for some content.
#[derive(Clone, Debug, PartialEq)]
pub struct Recorded {
    /// Its latest binding.
    pub binding: Binding,
    /// Whether it is served, held or gone.
    pub life: Life,
    /// The catalogue position at which it was first bound to this content.
    pub first: u64,
    /// The publish that did so.
    pub publish: Provenance,
    /// The releases that it may belong to. It is only a neighbour of any other release above it.
    pub releases: Vec<(Name, Belonging)>,
}

/// The publish that first bound a name.
#[derive(Clone, Debug, PartialEq)]
pub struct Provenance {
    /// The same for all the names of one publish.
    pub id: PublishId,
    /// The key that it used. A name may have been signed again since.
    pub key: KeyId,
    /// The keys that did so, oldest first.
    pub later_keys: Vec<KeyId>,
    /// The registry's date, in seconds since 1970. Version 0.2 noted none.
    pub date: Option<u64>,
    /// The mark of the machine that it says it ran on. Versions before 0.4 give none.
    pub machine: Option<u64>,
    /// The channel that it was to move.
    pub channel: Option<Name>,
    /// Who can read it.
    pub secrecy: Secrecy,
}

impl From<PublishRecord> for Provenance {
    fn from(record: PublishRecord) -> Self {
        let start = record.statement.and_then(|statement| statement.channel);
        Self {
            id: record.id,
            key: record.key,
            later_keys: record.later_keys,
            date: record.unix_seconds,
            machine: record.machine,
            channel: start.map(|start| start.channel),
            secrecy: record.secrecy,
        }
    }
}

/// Whether a name under a release is one of its files or parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Belonging {
    /// It is a part of the release, or the release's publish or manifest lists it.
    Member,
    /// The release is from before publishes were recorded, and its manifest has not been read.
    InDoubt,
    /// The registry is in doubt, and so keeps it while the release is live. The manifest lacks it.
    Unlisted,
}

impl Recorded {
    /// The name.
    pub fn name(&self) -> &Name {
        &self.binding.name
    }

    pub(crate) fn is_release(&self) -> bool {
        self.binding.kind == Kind::Release
    }

    pub(crate) fn is_secret_release(&self) -> bool {
        self.is_release() && self.publish.secrecy == Secrecy::Secret
    }

    /// Whether a copy of it gives anything away. Every build of a game has the same label.
    pub(crate) fn has_content(&self) -> bool {
        let is_label_of = |release: &Name| game_name(release).is_ok_and(|it| it == *self.name());
        self.binding.length > 0 && !self.releases.iter().any(|(release, _)| is_label_of(release))
    }

    pub(crate) fn is_live(&self) -> bool {
        self.life == Life::Live
    }

    pub(crate) fn is_gone(&self) -> bool {
        self.life == Life::Gone
    }

    /// The position of its retire, if it is held.
    pub(crate) fn held_at(&self) -> Option<u64> {
        match self.life {
            Life::Held { position, .. } => Some(position),
            Life::Live | Life::Gone => None,
        }
    }

    /// `None` for a neighbour.
    pub(crate) fn belonging(&self, release: &Name) -> Option<Belonging> {
        let found = self.releases.iter().find(|(name, _)| name == release);
        found.map(|(_, belonging)| *belonging)
    }

    /// Whether `release` is not known to do without it.
    pub(crate) fn may_belong_to(&self, release: &Name) -> bool {
        matches!(self.belonging(release), Some(Belonging::Member | Belonging::InDoubt))
    }

    /// Whether it is a block, a delta or the like of `release`, and not one of the user's files.
    pub(crate) fn is_part_of(&self, release: &Name) -> bool {
        release.join(STATE_FOLDER).is_ok_and(|parts| self.name().is_under(&parts))
    }

    /// Whether it is a part that was bound after `release`, which was whole without it. A thief can
    /// add one.
    pub(crate) fn is_late_part_of(&self, release: &Recorded) -> bool {
        self.first > release.first && self.is_part_of(release.name())
    }

    /// Whether players of `release` can do without it, as they can without a delta.
    pub(crate) fn is_optional_in(&self, release: &Name) -> bool {
        is_short_cut(release, self.name())
    }
}

/// All by name.
#[derive(Clone, Debug, Default)]
pub struct Inventory {
    items: BTreeMap<String, Recorded>,
    /// For a release, a file that its manifest lists and whose name has been freed since.
    freed: BTreeMap<Name, Name>,
}

impl Inventory {
    /// Adds a name, or replaces it.
    pub fn insert(&mut self, item: Recorded) {
        self.items.insert(item.name().to_string(), item);
    }

    /// Notes what a name, if it is here, has to do with a release.
    pub fn relate(&mut self, name: &Name, release: &Name, belonging: Belonging) {
        if let Some(file) = self.items.get_mut(name.as_str()) {
            file.releases.retain(|(other, _)| other != release);
            file.releases.push((release.clone(), belonging));
        }
    }

    /// One name.
    pub fn get(&self, name: &Name) -> Option<&Recorded> {
        self.items.get(name.as_str())
    }

    /// Every name, in byte order.
    pub fn all(&self) -> impl Iterator<Item = &Recorded> {
        self.items.values()
    }

    /// The names under `folder`.
    pub fn under(&self, folder: &Name) -> impl Iterator<Item = &Recorded> {
        self.items.range(range_under(folder)).map(|(_, item)| item)
    }

    /// The releases that `file` may belong to, or that the registry keeps it for.
    pub(crate) fn releases_of(
        &self,
        file: &Recorded,
    ) -> impl Iterator<Item = (&Recorded, Belonging)> {
        file.releases.iter().filter_map(|(name, belonging)| Some((self.get(name)?, *belonging)))
    }

    /// Whether only its manifest can tell which names belong to `release`.
    pub fn has_doubt(&self, release: &Name) -> bool {
        self.under(release).any(|file| file.belonging(release) == Some(Belonging::InDoubt))
    }

    /// Ends the doubt about a release, given the files that its manifest lists. The manifest cannot
    /// add a name that the registry knows to be a neighbour.
    pub fn settle(&mut self, release: &Name, listed: &HashSet<Name>) {
        for (_, file) in self.items.range_mut(range_under(release)) {
            let is_listed = listed.contains(file.name());
            let settled = if is_listed { Belonging::Member } else { Belonging::Unlisted };
            for (name, belonging) in &mut file.releases {
                if name == release && *belonging == Belonging::InDoubt {
                    *belonging = settled;
                }
            }
        }
        let is_there = |name: &Name| self.get(name).is_some_and(|file| file.may_belong_to(release));
        if let Some(freed) = listed.iter().filter(|name| !is_there(name)).min() {
            self.freed.insert(release.clone(), freed.clone());
        }
    }

    /// A file of `release` whose name has been freed. Only [`Inventory::settle`] finds those.
    pub(crate) fn freed_file(&self, release: &Name) -> Option<&Name> {
        self.freed.get(release)
    }
}

impl FromIterator<Recorded> for Inventory {
    fn from_iter<All: IntoIterator<Item = Recorded>>(items: All) -> Self {
        let mut inventory = Self::default();
        items.into_iter().for_each(|item| inventory.insert(item));
        inventory
    }
}

/// `0` is the byte after `/`.
fn range_under(folder: &Name) -> (Bound<String>, Bound<String>) {
    (Bound::Included(format!("{folder}/")), Bound::Excluded(format!("{folder}0")))
}
