//! The parts of a release that a player may do without, such as languages, systems and large textures.

use std::collections::BTreeSet;

use ridgeline_proof::{Label, codec};
use serde::{Deserialize, Serialize};

use crate::limits::{ENTRIES_MAX, GROUPS_MAX, PARTS_MAX};
use crate::{Manifest, ManifestError, Node};

/// The systems that a part can be for, as [`std::env::consts::OS`] spells them.
pub const SYSTEMS: [&str; 3] = ["linux", "macos", "windows"];

/// A set of files that is installed or left out as one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OptionalPart {
    /// Such as `fr` or `hd`.
    pub name: Label,
    /// The systems on which it is installed unasked. With none, it is for all.
    #[serde(deserialize_with = "codec::at_most::<16, _, _>")]
    pub os: Vec<Label>,
    /// It is installed unless the player leaves it out.
    pub default: bool,
    /// It cannot be left out.
    pub required: bool,
    /// The game can start before it is there.
    pub later: bool,
}

impl OptionalPart {
    /// Whether it is for this system.
    pub fn suits(&self, os: &str) -> bool {
        self.os.is_empty() || self.os.iter().any(|listed| listed.as_str() == os)
    }
}

/// How some of a release's paths are installed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Group {
    /// The numbers of their parts, any one of which brings them. With none, they are always installed.
    #[serde(deserialize_with = "codec::at_most::<PARTS_MAX, _, _>")]
    pub parts: Vec<u16>,
    /// They are written only where nothing is, and are then the player's.
    pub is_once: bool,
}

/// Which players get a file, from the fewest to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Audience {
    /// Those who ask for one of its parts.
    Askers,
    /// Those who have not left its parts out.
    AllButDecliners,
    /// It is required, or in no part.
    Everyone,
}

/// How a release is divided.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parts {
    /// In the order of their names.
    #[serde(deserialize_with = "codec::at_most::<PARTS_MAX, _, _>")]
    pub list: Vec<OptionalPart>,
    /// Each combination that some path has.
    #[serde(deserialize_with = "codec::at_most::<GROUPS_MAX, _, _>")]
    pub groups: Vec<Group>,
    /// For each entry of the manifest, the number of its group.
    #[serde(deserialize_with = "codec::at_most::<ENTRIES_MAX, _, _>")]
    pub of_entries: Vec<u16>,
}

impl Parts {
    /// The group of the entry with this number.
    pub fn group(&self, entry: usize) -> &Group {
        &self.groups[usize::from(self.of_entries[entry])]
    }

    /// The names of the parts that bring that entry.
    pub fn names(&self, entry: usize) -> impl Iterator<Item = &Label> {
        self.group(entry).parts.iter().map(|number| &self.list[usize::from(*number)].name)
    }

    fn audience(&self, entry: usize) -> Audience {
        let of_part = |number: &u16| match &self.list[usize::from(*number)] {
            part if part.required => Audience::Everyone,
            part if part.default => Audience::AllButDecliners,
            _ => Audience::Askers,
        };
        self.group(entry).parts.iter().map(of_part).max().unwrap_or(Audience::Everyone)
    }

    pub(crate) fn fits(&self, manifest: &Manifest) -> bool {
        let mut numbers = self.groups.iter().flat_map(|group| &group.parts);
        let mut entries = manifest.entries().iter().zip(&self.of_entries);
        self.list.is_sorted_by(|one, next| one.name < next.name)
            && numbers.all(|number| usize::from(*number) < self.list.len())
            && self.of_entries.len() == manifest.entries().len()
            && entries.all(|(entry, number)| {
                let group = self.groups.get(usize::from(*number));
                group.is_some_and(|group| !group.is_once || entry.node.content().is_some())
            })
    }
}

impl Manifest {
    /// Which players get the entry with this number.
    pub fn audience(&self, entry: usize) -> Audience {
        self.parts().map_or(Audience::Everyone, |parts| parts.audience(entry))
    }

    /// The paths that are shipped once, and are then the player's.
    pub fn shipped_once(&self) -> impl Iterator<Item = &str> {
        self.parts().into_iter().flat_map(|parts| {
            let once = self
                .entries()
                .iter()
                .enumerate()
                .filter(|(number, _)| parts.group(*number).is_once);
            once.map(|(_, entry)| entry.path.as_str())
        })
    }

    /// Whether `path` is a file that is not shipped once.
    pub fn ships_as_any_file(&self, path: &str) -> bool {
        self.position(path).is_some_and(|entry| {
            self.entries()[entry].node.content().is_some()
                && self.parts().is_none_or(|parts| !parts.group(entry).is_once)
        })
    }

    /// What an install of the `chosen` parts is to have. A file that is shipped once is left out if it
    /// `is_there`. The result has no layout, and other numbers for its entries.
    pub fn select(
        &self,
        chosen: &BTreeSet<Label>,
        is_there: impl Fn(&str) -> bool,
    ) -> Result<Self, ManifestError> {
        let Some(parts) = self.parts() else { return Ok(self.clone()) };
        // For each folder that holds anything, whether any of that is wanted.
        let mut is_needed = vec![None; self.entries().len()];
        let mut wanted = Vec::new();
        for (number, entry) in self.entries().iter().enumerate().rev() {
            let group = parts.group(number);
            let is_chosen =
                || group.parts.is_empty() || parts.names(number).any(|name| chosen.contains(name));
            let is_wanted = is_needed[number].unwrap_or_else(is_chosen);
            if let Some(folder) =
                entry.path.rsplit_once('/').and_then(|(folder, _)| self.position(folder))
            {
                *is_needed[folder].get_or_insert(false) |= is_wanted;
            }
            if is_wanted && !(group.is_once && is_there(&entry.path)) {
                wanted.push(entry.clone());
            }
        }
        wanted.reverse();
        Self::new(wanted)
    }

    /// The number of files and their bytes: first of all that is in no part, and then of each part.
    pub fn part_sizes(&self) -> Vec<(u64, u64)> {
        let mut sizes = vec![(0, 0); 1 + self.parts().map_or(0, |parts| parts.list.len())];
        for (number, entry) in self.entries().iter().enumerate() {
            let Node::File { content, .. } = &entry.node else { continue };
            let own = self.parts().map_or(&[][..], |parts| &parts.group(number).parts);
            let always = if own.is_empty() { Some(0) } else { None };
            let length = content.length();
            for place in own.iter().map(|part| usize::from(*part) + 1).chain(always) {
                sizes[place].0 += 1;
                sizes[place].1 += length;
            }
        }
        sizes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Content, Entry, Secret};

    /// Parts `de` and `fr`. A path that ends in a slash is a folder.
    fn game() -> Manifest {
        let paths = [
            ("game", 0),
            ("mods/", 0),
            ("user/", 0),
            ("user/keys.ini", 4),
            ("voice/", 0),
            ("voice/de", 1),
            ("voice/fr", 2),
            ("voice/shared", 3),
        ];
        let entry = |(path, _): (&str, u16)| match path.strip_suffix('/') {
            Some(folder) => Entry { path: folder.into(), node: Node::Folder },
            None => {
                let content = Content::of(path.as_bytes()).unwrap();
                Entry { path: path.into(), node: Node::File { executable: false, content } }
            }
        };
        let part = |name: &str| OptionalPart {
            name: name.parse().unwrap(),
            os: Vec::new(),
            default: false,
            required: false,
            later: false,
        };
        let group = |parts: &[u16], is_once| Group { parts: parts.to_vec(), is_once };
        let parts = Parts {
            list: vec![part("de"), part("fr")],
            groups: vec![
                group(&[], false),
                group(&[0], false),
                group(&[1], false),
                group(&[0, 1], false),
                group(&[], true),
            ],
            of_entries: paths.map(|(_, group)| group).into(),
        };
        Manifest::new(paths.map(entry).into()).unwrap().with_parts(Some(parts)).unwrap()
    }

    #[test]
    fn a_selection_has_its_parts_files_and_only_the_folders_that_those_need() {
        let select = |chosen: &[&str], has_keys| {
            let chosen = chosen.iter().map(|name| name.parse().unwrap()).collect();
            let entries = game().select(&chosen, |_| has_keys).unwrap().into_entries();
            Vec::from_iter(entries.into_iter().map(|entry| entry.path)).join(" ")
        };
        assert_eq!(select(&[], false), "game mods user user/keys.ini");
        assert_eq!(select(&["fr"], true), "game mods user voice voice/fr voice/shared");
        assert_eq!(game().part_sizes(), [(2, 17), (2, 20), (2, 20)]);
    }

    #[test]
    fn only_a_manifest_with_parts_has_format_3_and_a_secret_one_keeps_it() {
        let encoded = game().encode().unwrap();
        assert_eq!(encoded[0], 3);
        assert_eq!(game().with_parts(None).unwrap().encode().unwrap()[0], 2);
        assert_eq!(Manifest::decode(&encoded), Ok(game()));
        let secret = Secret::generate();
        let published = Manifest::encrypt(&encoded, &secret).unwrap();
        assert_eq!(Manifest::decrypt(published, Some(&secret)), Ok(encoded));
    }

    #[test]
    fn parts_that_do_not_fit_their_manifest_are_refused() {
        let spoilers: [fn(&mut Parts); 5] = [
            |parts| parts.list.reverse(),
            |parts| parts.groups[1].parts.push(2),
            |parts| parts.of_entries.push(0),
            |parts| parts.of_entries[0] = 5,
            |parts| parts.of_entries[2] = 4,
        ];
        for spoil in spoilers {
            let mut parts = game().parts().unwrap().clone();
            spoil(&mut parts);
            assert_eq!(game().with_parts(Some(parts)), Err(ManifestError::Malformed));
        }
    }
}
