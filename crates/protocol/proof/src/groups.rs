//! Which origin groups may store a publisher's names.
//!
//! With an empty [`Pool`], the name alone gives the group. Otherwise each upload chooses one, and the
//! catalogue [records that](crate::catalogue::Entry::Placed) for origins. Everyone else tries the
//! candidates in turn. See journal/several-groups.md.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::hash::Domain;
use crate::{Hash, Label, Name, Publisher};

/// A folder whose names are dealt out over origin groups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpreadFolder {
    /// The folder.
    pub folder: Name,
    /// Each has an equal share, and one that is listed twice has two.
    pub groups: Vec<Label>,
}

impl SpreadFolder {
    /// For a name under the folder. Only its next part counts, so that a release stays together.
    fn group_of(&self, name: &Name) -> Option<&Label> {
        const SPREAD: Domain = Domain::new("ridgeline/1 spread");
        let part = name.as_str()[self.folder.as_str().len() + 1..].split('/').next()?;
        let draw = u64::from_le_bytes(*SPREAD.hash(part.as_bytes()).0.first_chunk()?);
        self.groups.get(draw.checked_rem(self.groups.len() as u64)? as usize)
    }
}

/// The groups that a publisher has gained and given up. Both lists only grow while it has names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pool {
    /// These take names beside its first group, outside spread folders.
    pub added: Vec<Label>,
    /// Oldest first.
    pub handovers: Vec<Handover>,
}

/// One group gives all of a publisher's names to another, its *heir*, and takes no new ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    /// The group that is emptied.
    pub from: Label,
    /// The heir.
    pub to: Label,
    /// Until then, both store the names.
    pub is_done: bool,
}

impl Pool {
    /// Whether no group was ever added or emptied.
    pub fn is_empty(&self) -> bool {
        self.added.is_empty() && self.handovers.is_empty()
    }

    /// The handover that empties this group.
    pub fn handover_of(&self, group: &Label) -> Option<&Handover> {
        self.handovers.iter().find(|handover| handover.from == *group)
    }

    /// Whether that is done.
    pub fn is_removed(&self, group: &Label) -> bool {
        self.handover_of(group).is_some_and(|handover| handover.is_done)
    }

    /// Each group that is removed, with the one that has its names now.
    pub fn removals(&self) -> impl Iterator<Item = (&Label, &Label)> {
        let done = self.handovers.iter().filter(|handover| handover.is_done);
        done.filter_map(|handover| Some((&handover.from, self.heirs(&handover.from).last()?)))
    }

    /// The heir of a group, that one's heir, and so on.
    pub fn heirs<'a>(&'a self, mut group: &'a Label) -> impl Iterator<Item = &'a Label> {
        self.handovers.iter().filter_map(move |handover| {
            if handover.from != *group {
                return None;
            }
            group = &handover.to;
            Some(group)
        })
    }

    /// The groups whose names have passed to this one.
    pub fn predecessors<'a>(&'a self, group: &'a Label) -> impl Iterator<Item = &'a Label> {
        let emptied = self.handovers.iter().map(|handover| &handover.from);
        emptied.filter(move |from| self.heirs(from).any(|heir| heir == group))
    }

    /// Whether each group is emptied once, and into one that still took names then.
    pub fn is_well_formed(&self) -> bool {
        let mut emptied = BTreeSet::new();
        self.handovers.iter().all(|next| emptied.insert(&next.from) && !emptied.contains(&next.to))
    }

    /// Whether it leads to every name that was stored under `old`.
    pub fn continues(&self, old: &Self) -> bool {
        let mut handovers = self.handovers.iter();
        let is_kept = |old: &Handover| {
            handovers.next().is_some_and(|new| new.from == old.from && new.to == old.to)
        };
        old.handovers.iter().all(is_kept) && old.added.iter().all(|old| self.added.contains(old))
    }
}

impl Publisher {
    /// The group of a name for which the catalogue records none.
    pub fn default_group(&self, name: &Name) -> &Label {
        self.spread_group(name).unwrap_or(&self.group)
    }

    /// The group that a spread folder deals this name to. Names with the same answer can share an upload.
    pub fn spread_group(&self, name: &Name) -> Option<&Label> {
        let above = self.spread.iter().filter(|spread| name.is_under(&spread.folder));
        above.max_by_key(|spread| spread.folder.as_str().len())?.group_of(name)
    }

    /// The groups that take this name if it is new, in the order to try them. The `root` of its first tree
    /// draws the first, so that all share the load. With none, the oldest group comes first.
    pub fn open_groups(&self, name: &Name, root: Option<&Hash>) -> Vec<&Label> {
        const DRAW: Domain = Domain::new("ridgeline/1 group draw");
        let last_heir = |group| self.pool.heirs(group).last().unwrap_or(group);
        let mut groups = distinct(self.first_groups(name).map(last_heir));
        if let Some(root) = root.filter(|_| groups.len() > 1) {
            let draw = |at: &usize| DRAW.hash(&[&root.0, groups[*at].as_str().as_bytes()].concat());
            let drawn = (0..groups.len()).min_by_key(draw).unwrap_or(0);
            groups[..=drawn].rotate_right(1);
        }
        groups
    }

    /// The groups that may have this name: the open ones, and then those that are being emptied.
    pub fn groups_of(&self, name: &Name, root: Option<&Hash>) -> Vec<&Label> {
        let holders = self.first_groups(name).flat_map(|group| self.holders(group));
        distinct(self.open_groups(name, root).into_iter().chain(holders))
    }

    /// Every group that may store any of its names.
    pub fn groups(&self) -> BTreeSet<&Label> {
        let spread = self.spread.iter().flat_map(|spread| &spread.groups);
        let named = spread.chain([&self.group]).chain(&self.pool.added);
        named.flat_map(|group| self.holders(group)).collect()
    }

    /// Those that would take this name if none had been emptied.
    fn first_groups(&self, name: &Name) -> impl Iterator<Item = &Label> + use<'_> {
        let spread = self.spread_group(name);
        let added = if spread.is_some() { &[][..] } else { &self.pool.added };
        [spread.unwrap_or(&self.group)].into_iter().chain(added)
    }

    /// Those that now store what was uploaded to `group`.
    fn holders<'a>(&'a self, group: &'a Label) -> impl Iterator<Item = &'a Label> {
        let line = [group].into_iter().chain(self.pool.heirs(group));
        line.filter(|group| !self.pool.is_removed(group))
    }
}

fn distinct<'a>(groups: impl Iterator<Item = &'a Label>) -> Vec<&'a Label> {
    let mut distinct = Vec::new();
    for group in groups {
        if !distinct.contains(&group) {
            distinct.push(group);
        }
    }
    distinct
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    /// Groups are letters. `ab` hands a over to b, and `ab!` has done so.
    fn pool(added: &str, handovers: &[&str]) -> Pool {
        let handover = |text: &&str| Handover {
            from: text[..1].parse().unwrap(),
            to: text[1..2].parse().unwrap(),
            is_done: text.ends_with('!'),
        };
        Pool {
            added: added.chars().map(|group| group.to_string().parse().unwrap()).collect(),
            handovers: handovers.iter().map(handover).collect(),
        }
    }

    fn account(pool: Pool) -> Publisher {
        Publisher { pool, ..codec::decode(&codec::encode(&("s", "a", 1u64, 2u64, 3u64))).unwrap() }
    }

    #[test]
    fn names_are_sought_wherever_they_may_be_and_sent_only_to_groups_that_stay() {
        let name = "/s/file".parse().unwrap();
        let letters =
            |groups: Vec<&Label>| String::from_iter(groups.into_iter().map(Label::as_str));
        for (pool, open, sought) in [
            (pool("", &[]), "a", "a"),
            (pool("bc", &[]), "abc", "abc"),
            (pool("bc", &["ac"]), "cb", "cba"),
            (pool("bc", &["ac!"]), "cb", "cb"),
            (pool("", &["ab", "bc!"]), "c", "ca"),
        ] {
            let account = account(pool);
            assert_eq!(letters(account.open_groups(&name, None)), open);
            assert_eq!(letters(account.groups_of(&name, None)), sought);
            assert_eq!(account.groups().len(), sought.len());
        }
    }

    #[test]
    fn each_group_is_drawn_first_about_equally_often() {
        let (account, name) = (account(pool("bc", &[])), "/s/file".parse().unwrap());
        for group in account.groups() {
            let roots = (0..900u32).map(|number| Hash::of(&number.to_le_bytes()));
            let drawn = roots.filter(|root| account.open_groups(&name, Some(root))[0] == group);
            assert!((250..350).contains(&drawn.count()));
        }
    }

    #[test]
    fn a_pool_forgets_no_group_and_has_no_circle() {
        let old = pool("b", &["ab"]);
        assert!(pool("cb", &["ab!", "bc"]).continues(&old));
        for forgetful in [pool("", &["ab"]), pool("b", &[]), pool("b", &["ac"])] {
            assert!(forgetful.is_well_formed() && !forgetful.continues(&old));
        }
        for handovers in [&["aa"][..], &["ab", "ba"], &["ab", "ac"]] {
            assert!(!pool("", handovers).is_well_formed());
        }
    }
}
