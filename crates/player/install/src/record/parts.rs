//! Which of a release's optional parts an install has.

use std::collections::{BTreeMap, BTreeSet};

use ridgeline_proof::{Label, Name};
use ridgeline_release::{Manifest, OptionalPart};
use serde::{Deserialize, Deserializer, Serialize};

use crate::base::error::Error;

/// What a release's parts are, and how they stand with an install.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct PartList {
    /// The release.
    pub release: Name,
    /// The number of files that are in no part, and so are always installed.
    pub base_files: u64,
    /// Their length.
    pub base_bytes: u64,
    /// The parts, in the order of their names.
    pub parts: Vec<PartInfo>,
}

/// One of them.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct PartInfo {
    /// What the studio says of it.
    #[serde(flatten)]
    pub part: OptionalPart,
    /// Its number of files.
    pub files: u64,
    /// Their length.
    pub bytes: u64,
    /// Whether an update would leave it installed.
    pub chosen: bool,
    /// Whether the last update did.
    pub installed: bool,
}

/// What the caller asks for.
#[derive(Clone, Debug, Default)]
pub(crate) struct Wish {
    /// Whether each part is to be had.
    pub choices: BTreeMap<Label, bool>,
    /// Parts that can come later are not added.
    pub is_first_only: bool,
}

/// What becomes of the player's choices, and of the parts that the install has, under the next release.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Choices {
    Stay,
    /// They were for another game.
    Lapse,
}

/// What an install's record says of its parts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Selection {
    /// What the player has asked for and against. It outlasts releases that lack the part.
    choices: BTreeMap<Label, bool>,
    /// `None` if the release had no parts.
    pub installed: Option<BTreeSet<Label>>,
}

pub(crate) fn list_of(manifest: &Manifest) -> &[OptionalPart] {
    manifest.parts().map_or(&[], |parts| &parts.list)
}

impl Selection {
    pub fn is_blank(&self) -> bool {
        *self == Self::default()
    }

    pub fn or_blank<'de, D: Deserializer<'de>>(rest: D) -> Result<Self, D::Error> {
        Ok(Self::deserialize(rest).unwrap_or_default())
    }

    /// Every part of a release.
    pub fn all(manifest: &Manifest) -> Self {
        let names = list_of(manifest).iter().map(|part| part.name.clone());
        Self { choices: BTreeMap::new(), installed: manifest.parts().map(|_| names.collect()) }
    }

    /// As [`Selection::decide`], with the further parts that it takes to keep the files that the install has.
    /// So a player loses no language when a game is divided anew, or when the record is damaged.
    pub fn keeping_files(
        &self,
        manifest: &Manifest,
        earlier: &[OptionalPart],
        has_file: impl Fn(&str) -> bool,
        wish: &Wish,
        os: &str,
    ) -> Result<Self, Error> {
        let list = list_of(manifest);
        let had = self.installed.clone().unwrap_or_default();
        let mut next = self.decide(list, &had, wish, os)?;
        let in_the_end =
            self.decide(list, &had, &Wish { is_first_only: false, ..wish.clone() }, os)?;
        let LeftOut { groups, shares } = LeftOut::of(manifest, &next, has_file);
        let choice = |part: &OptionalPart| in_the_end.choices.get(&part.name).copied();
        let is_being_dropped = |part: &OptionalPart| {
            choice(part) == Some(false)
                && !in_the_end.has(&part.name)
                && (self.installed.is_none() || self.has(&part.name))
        };
        // A player may have asked for another system's files.
        let asked = earlier.iter().filter(|part| choice(part) == Some(true));
        let systems =
            Vec::from_iter(asked.flat_map(|part| &part.os).map(Label::as_str).chain([os]));
        let may_keep = |number: &usize| {
            let part = &list[*number];
            // A few files that move into a part which the player does without do not bring all of it.
            let is_new = !earlier.iter().any(|known| known.name == part.name);
            let is_open = choice(part).is_none() && systems.iter().any(|os| part.suits(os));
            in_the_end.has(&part.name) || (is_open && (is_new || shares[*number].is_half_there()))
        };
        for group in groups {
            let numbers = group.iter().map(|number| usize::from(*number));
            let mut parts = numbers.clone().map(|number| &list[number]);
            if parts.any(|part| next.has(&part.name) || is_being_dropped(part)) {
                continue;
            }
            let cost = |number: &usize| {
                let Share { there, missing } = shares[*number];
                (!in_the_end.has(&list[*number].name), missing.bytes, there.bytes)
            };
            if let Some(part) = numbers.filter(may_keep).min_by_key(cost).map(|it| &list[it]) {
                next.installed.get_or_insert_default().insert(part.name.clone());
                if !part.suits(os) {
                    next.choices.insert(part.name.clone(), true);
                }
            }
        }
        Ok(next)
    }

    fn decide(
        &self,
        parts: &[OptionalPart],
        had: &BTreeSet<Label>,
        wish: &Wish,
        os: &str,
    ) -> Result<Self, Error> {
        let mut choices = self.choices.clone();
        for (name, is_wanted) in &wish.choices {
            let Some(part) = parts.iter().find(|part| part.name == *name) else {
                let known = parts.iter().map(|part| part.name.to_string()).collect();
                return Err(Error::NoSuchPart { part: name.clone(), known });
            };
            if part.required && part.suits(os) && !is_wanted {
                return Err(Error::RequiredPart(name.clone()));
            }
            choices.insert(name.clone(), *is_wanted);
        }
        let is_due = |part: &&OptionalPart| {
            let has_it = had.contains(&part.name);
            let is_wanted = match choices.get(&part.name) {
                _ if part.required && part.suits(os) => true,
                Some(choice) => *choice,
                None => part.suits(os) && (part.default || has_it),
            };
            is_wanted && (has_it || !(part.later && wish.is_first_only))
        };
        let installed = parts.iter().filter(is_due).map(|part| part.name.clone()).collect();
        Ok(Self { choices, installed: Some(installed) })
    }

    /// Describes a release to the player of this install, who would have the `next` parts of it.
    pub fn describe(&self, release: Name, manifest: &Manifest, next: &Self) -> PartList {
        let sizes = manifest.part_sizes();
        let describe = |(part, &(files, bytes)): (&OptionalPart, _)| PartInfo {
            part: part.clone(),
            files,
            bytes,
            chosen: next.has(&part.name),
            installed: self.has(&part.name),
        };
        let parts = list_of(manifest).iter().zip(&sizes[1..]).map(describe).collect();
        let (base_files, base_bytes) = sizes[0];
        PartList { release, base_files, base_bytes, parts }
    }

    /// Whether the `wish` would add a part of the `installed` release that is not there.
    pub fn lacks_a_part_for(&self, installed: &Manifest, wish: &Wish) -> bool {
        let is_asked_for = |part: &OptionalPart| wish.choices.get(&part.name) == Some(&true);
        list_of(installed).iter().any(|part| is_asked_for(part) && !self.has(&part.name))
    }

    pub fn lacks_a_later_part(&self, manifest: &Manifest) -> bool {
        list_of(manifest).iter().any(|part| part.later && !self.has(&part.name))
    }

    /// What is left of it under a release that has no parts.
    pub fn undivided(self) -> Self {
        Self { installed: None, ..self }
    }

    fn has(&self, part: &Label) -> bool {
        self.installed.as_ref().is_some_and(|installed| installed.contains(part))
    }
}

/// The files of a release that a selection leaves out.
struct LeftOut<'a> {
    /// For those that the install has, the numbers of the parts of which any would keep them.
    groups: BTreeSet<&'a [u16]>,
    /// By part.
    shares: Vec<Share>,
}

#[derive(Clone, Copy, Default)]
struct Share {
    there: Amount,
    missing: Amount,
}

#[derive(Clone, Copy, Default)]
struct Amount {
    files: u64,
    bytes: u64,
}

impl Share {
    fn is_half_there(&self) -> bool {
        self.there.files > self.missing.files || self.there.bytes >= self.missing.bytes
    }
}

impl<'a> LeftOut<'a> {
    fn of(manifest: &'a Manifest, selection: &Selection, has_file: impl Fn(&str) -> bool) -> Self {
        let mut groups = BTreeSet::new();
        let mut shares = vec![Share::default(); list_of(manifest).len()];
        for (number, entry) in manifest.entries().iter().enumerate() {
            let Some((parts, content)) = manifest.parts().zip(entry.node.content()) else {
                continue;
            };
            let group = parts.group(number);
            if group.parts.is_empty()
                || group.is_once
                || parts.names(number).any(|it| selection.has(it))
            {
                continue;
            }
            let is_there = has_file(&entry.path);
            if is_there {
                groups.insert(&group.parts[..]);
            }
            for part in &group.parts {
                let share = &mut shares[usize::from(*part)];
                let amount = if is_there { &mut share.there } else { &mut share.missing };
                amount.files += 1;
                amount.bytes += content.length();
            }
        }
        Self { groups, shares }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parts() -> Vec<OptionalPart> {
        let part = |(name, marks): (&str, &str)| OptionalPart {
            name: name.parse().unwrap(),
            os: ["linux", "windows"]
                .iter()
                .filter(|os| marks.contains(**os))
                .map(|os| os.parse().unwrap())
                .collect(),
            default: marks.contains("default"),
            required: marks.contains("required"),
            later: marks.contains("later"),
        };
        let all = [
            ("en", "default"),
            ("fr", ""),
            ("lin", "linux required"),
            ("maps", "required later"),
            ("win", "windows required"),
        ];
        all.map(part).into()
    }

    /// `-en fr` is a choice against `en` and for `fr`.
    fn choices(words: &str) -> BTreeMap<Label, bool> {
        let choice =
            |word: &str| (word.trim_start_matches('-').parse().unwrap(), !word.starts_with('-'));
        words.split_whitespace().map(choice).collect()
    }

    /// `a:x+y b:x` has the file `a` in the parts `x` and `y`, and `b` in `x`.
    fn divided(words: &str) -> Manifest {
        use ridgeline_release::{Content, Entry, Group, Node, Parts};
        let files = Vec::from_iter(words.split(' ').map(|word| word.split_once(':').unwrap()));
        let names = BTreeSet::from_iter(files.iter().flat_map(|(_, parts)| parts.split('+')));
        let part = |name: &&str| OptionalPart { name: name.parse().unwrap(), ..parts().remove(1) };
        let number = |name| names.iter().position(|known| *known == name).unwrap() as u16;
        let groups = files.iter().map(|(_, parts)| parts.split('+').map(number).collect());
        let parts = Parts {
            list: names.iter().map(part).collect(),
            groups: groups.map(|parts| Group { parts, is_once: false }).collect(),
            of_entries: (0..files.len() as u16).collect(),
        };
        let node = Node::File { executable: false, content: Content::of(&b"1"[..]).unwrap() };
        let entries =
            files.iter().map(|(path, _)| Entry { path: (*path).into(), node: node.clone() });
        Manifest::new(entries.collect()).unwrap().with_parts(Some(parts)).unwrap()
    }

    #[test]
    fn an_install_gets_the_least_parts_that_keep_its_files() {
        for (before, had, files, now, asked, expected) in [
            ("a:x b:y", "x", "a", "a:new b:y", "", "new"),
            ("a:x b:y", "x", "a", "a:new b:new c:new", "", "new"),
            ("a:x b:y", "x", "a", "a:all+new b:all+y", "", "new"),
            ("a:x+y b:x c:y", "y", "a c", "a:new+x b:x c:new", "", "new"),
            ("a:x b:y", "x", "a", "a:new b:y", "-new", ""),
            ("a:x+y b:x", "x", "a b", "a:x+y b:x", "-x", ""),
            ("a:x b:y", "x", "a", "a:y b:y", "", "y"),
            ("b:y c:y", "", "a", "a:y b:y c:y", "", ""),
        ] {
            let installed = Some(choices(had).into_keys().collect());
            let selection = Selection { installed, ..Selection::default() };
            let wish = Wish { choices: choices(asked), is_first_only: false };
            let has_file = |path: &str| files.contains(path);
            let earlier = divided(before);
            let next =
                selection.keeping_files(&divided(now), list_of(&earlier), has_file, &wish, "linux");
            let expected = Some(choices(expected).into_keys().collect());
            assert_eq!(next.unwrap().installed, expected, "{before:?} to {now:?}");
        }
    }

    #[test]
    fn an_install_has_what_is_required_what_was_chosen_and_what_it_had() {
        for (remembered, had, asked, is_first_only, expected) in [
            ("", "", "", false, "en lin maps"),
            ("", "", "fr -en", false, "fr lin maps"),
            ("fr -en", "fr lin maps", "", false, "fr lin maps"),
            ("fr", "en fr", "-fr", false, "en lin maps"),
            ("-maps gone", "en lin", "", false, "en lin maps"),
            ("", "fr win", "", false, "en fr lin maps"),
            ("", "", "win", false, "en lin maps win"),
            ("", "", "", true, "en lin"),
            ("", "maps", "", true, "en lin maps"),
            ("", "", "-maps", false, "the part maps is required, and cannot be left out"),
            ("", "", "de", false, "the release has no part de; it has en, fr, lin, maps, win"),
        ] {
            let before = Selection { choices: choices(remembered), installed: None };
            let wish = Wish { choices: choices(asked), is_first_only };
            let outcome = match before.decide(
                &parts(),
                &choices(had).into_keys().collect(),
                &wish,
                "linux",
            ) {
                Ok(next) => {
                    Vec::from_iter(next.installed.unwrap().iter().map(Label::as_str)).join(" ")
                }
                Err(error) => error.to_string(),
            };
            assert_eq!(outcome, expected, "{remembered:?} {had:?} {asked:?}");
        }
    }
}
