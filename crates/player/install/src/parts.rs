//! Which of a release's optional parts an install has.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use ridgeline_proof::{Label, Name};
use ridgeline_release::{Manifest, OptionalPart};
use serde::{Deserialize, Deserializer, Serialize};

use crate::error::Error;

/// How many of a part's files are looked for, to tell whether a folder has it.
const SAMPLED_FILES_MAX: u32 = 32;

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

/// What an install's record says of its parts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Selection {
    /// What the player has asked for and against. It outlasts releases that lack the part.
    choices: BTreeMap<Label, bool>,
    /// `None` if the release had no parts.
    pub installed: Option<BTreeSet<Label>>,
}

fn list_of(manifest: &Manifest) -> &[OptionalPart] {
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

    /// What the install at `root` is to have of a release. Blocks.
    pub fn next(&self, manifest: &Manifest, wish: &Wish, root: &Path) -> Result<Self, Error> {
        let had = self.installed.clone().unwrap_or_else(|| found_in(root, manifest));
        let next = self.decide(list_of(manifest), &had, wish, std::env::consts::OS)?;
        Ok(Self { installed: manifest.parts().and(next.installed), ..next })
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

    /// Describes a release to the player of this install. Blocks.
    pub fn describe(
        &self,
        release: Name,
        manifest: &Manifest,
        wish: &Wish,
        root: &Path,
    ) -> Result<PartList, Error> {
        let next = self.next(manifest, wish, root)?;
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
        Ok(PartList { release, base_files, base_bytes, parts })
    }

    fn has(&self, part: &Label) -> bool {
        self.installed.as_ref().is_some_and(|installed| installed.contains(part))
    }
}

/// The parts of which a folder has most files. So a player loses no language when a game is first divided,
/// or when the record is damaged.
fn found_in(root: &Path, manifest: &Manifest) -> BTreeSet<Label> {
    let Some(parts) = manifest.parts().filter(|_| root.is_dir()) else { return BTreeSet::new() };
    let mut counts = vec![(0, 0); parts.list.len()];
    for (number, entry) in manifest.entries().iter().enumerate() {
        if let [only] = parts.group(number).parts[..]
            && entry.node.content().is_some()
            && let (sampled @ ..SAMPLED_FILES_MAX, found) = &mut counts[usize::from(only)]
        {
            *sampled += 1;
            *found += u32::from(root.join(&entry.path).is_file());
        }
    }
    let mostly_there =
        parts.list.iter().zip(counts).filter(|(_, (sampled, found))| 2 * found > *sampled);
    mostly_there.map(|(part, _)| part.name.clone()).collect()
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
