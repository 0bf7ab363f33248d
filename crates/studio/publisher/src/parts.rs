//! The file that says which of a build's paths are in which optional part.

use std::collections::{BTreeMap, HashMap, HashSet};

use ignore::gitignore::{Gitignore, GitignoreBuilder};
use rayon::prelude::*;
use ridgeline_proof::Label;
use ridgeline_release::limits::{GROUPS_MAX, PARTS_MAX};
use ridgeline_release::{DraftError, Group, Manifest, Node, OptionalPart, Parts, SYSTEMS};
use serde::Deserialize;

use crate::build::as_line;

/// Why a file of parts does not fit a build.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message describes it")]
pub enum PartsError {
    #[error("{0}")]
    Syntax(#[from] toml::de::Error),
    #[error("{0}")]
    Pattern(#[from] ignore::Error),
    #[error("the pattern {0:?} matches no path of the build")]
    Unused(String),
    #[error("the part {0} has no path")]
    Empty(Label),
    #[error("{0} is no system; the systems are {all}", all = SYSTEMS.join(", "))]
    System(Label),
    #[error("it has no [part.NAME], `once` or `reclaim`")]
    Nothing,
    #[error("{0:?} is in both `once` and `reclaim`")]
    OnceAndReclaimed(String),
    #[error("a release has at most {PARTS_MAX} parts, in {GROUPS_MAX} combinations")]
    TooMany,
    #[error(transparent)]
    Manifest(#[from] DraftError),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    once: Vec<String>,
    #[serde(default)]
    reclaim: Vec<String>,
    #[serde(default)]
    part: BTreeMap<Label, Table>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Table {
    paths: Vec<String>,
    os: Option<Systems>,
    default: Option<bool>,
    #[serde(default)]
    required: bool,
    #[serde(default)]
    later: bool,
}

#[derive(Clone, Deserialize)]
#[serde(untagged, expecting = "expected a system such as \"windows\", or a list of them")]
enum Systems {
    One(Label),
    Several(Vec<Label>),
}

/// The parts, and the entries that the release reclaims.
pub(crate) fn divide(outline: &Manifest, text: &str) -> Result<(Parts, Vec<u32>), PartsError> {
    let file: File = toml::from_str(text)?;
    if file.part.is_empty() && file.once.is_empty() && file.reclaim.is_empty() {
        return Err(PartsError::Nothing);
    }
    if file.part.len() > PARTS_MAX {
        return Err(PartsError::TooMany);
    }
    let tree = Tree::of(outline);
    let tables = Vec::from_iter(&file.part);
    let matches: Vec<_> = tables.par_iter().map(|(_, table)| tree.matching(&table.paths)).collect();
    let mut groups = vec![Group::default(); outline.entries().len()];
    let mut parts = Parts::default();
    for (number, ((name, table), entries)) in (0..).zip(tables.into_iter().zip(matches)) {
        let entries = entries?;
        if entries.is_empty() {
            return Err(PartsError::Empty(name.clone()));
        }
        for entry in entries {
            groups[entry].parts.push(number);
        }
        parts.list.push(describe(name, table)?);
    }
    for entry in tree.matching(&file.once)? {
        groups[entry].is_once = outline.entries()[entry].node.content().is_some();
    }
    let mut reclaimed = Vec::new();
    for number in tree.matching(&file.reclaim)? {
        let entry = &outline.entries()[number];
        if groups[number].is_once {
            return Err(PartsError::OnceAndReclaimed(entry.path.clone()));
        }
        if entry.node.content().is_some() {
            reclaimed.push(number as u32);
        }
    }
    let mut numbers = HashMap::new();
    for group in groups {
        let number = numbers.entry(group).or_insert_with_key(|group| {
            parts.groups.push(group.clone());
            parts.groups.len() - 1
        });
        if *number >= GROUPS_MAX {
            return Err(PartsError::TooMany);
        }
        parts.of_entries.push(*number as u16);
    }
    Ok((parts, reclaimed))
}

fn describe(name: &Label, table: &Table) -> Result<OptionalPart, PartsError> {
    let mut os = match table.os.clone() {
        Some(Systems::One(system)) => vec![system],
        Some(Systems::Several(systems)) => systems,
        None => Vec::new(),
    };
    os.sort();
    os.dedup();
    if let Some(unknown) = os.iter().find(|system| !SYSTEMS.contains(&system.as_str())) {
        return Err(PartsError::System(unknown.clone()));
    }
    Ok(OptionalPart {
        name: name.clone(),
        default: table.default.unwrap_or(!os.is_empty() || table.required),
        os,
        required: table.required,
        later: table.later,
    })
}

/// A build's paths, each with the number of its folder's entry.
struct Tree<'a> {
    outline: &'a Manifest,
    folders: Vec<Option<usize>>,
}

impl<'a> Tree<'a> {
    fn of(outline: &'a Manifest) -> Self {
        let folders =
            outline.entries().iter().map(|entry| outline.position(entry.path.rsplit_once('/')?.0));
        Self { outline, folders: folders.collect() }
    }

    /// The entries that the patterns match, or whose nearest matched folder they do. A pattern that matches
    /// nothing is refused, since the files that it was meant for would go to every player.
    fn matching(&self, patterns: &[String]) -> Result<Vec<usize>, PartsError> {
        let lines = Vec::from_iter(patterns.iter().map(|pattern| as_line(pattern)));
        let all = compile(&lines)?;
        let mut decisive = HashSet::new();
        let mut is_matched = Vec::with_capacity(self.folders.len());
        for (entry, folder) in self.outline.entries().iter().zip(&self.folders) {
            let found = all.matched(&entry.path, entry.node == Node::Folder);
            decisive.extend(found.inner().map(|glob| glob.original()));
            let is_inherited = found.is_none() && folder.is_some_and(|folder| is_matched[folder]);
            is_matched.push(found.is_ignore() || is_inherited);
        }
        let mut hidden = lines.clone();
        hidden.retain(|line| !decisive.contains(line.as_str()));
        if let Some(unused) = self.first_unused(hidden)? {
            let at = lines.iter().position(|line| *line == unused).expect("it is one of them");
            return Err(PartsError::Unused(patterns[at].clone()));
        }
        Ok((0..is_matched.len()).filter(|entry| is_matched[*entry]).collect())
    }

    /// A match names only the last line that fits, so each pass uncovers those that such lines hid.
    fn first_unused(&self, mut lines: Vec<String>) -> Result<Option<String>, PartsError> {
        while let Some(first) = lines.first() {
            let all = compile(&lines)?;
            let mut used = HashSet::new();
            for entry in self.outline.entries() {
                let found = all.matched(&entry.path, entry.node == Node::Folder);
                used.extend(found.inner().map(|glob| glob.original()));
            }
            let first = first.clone();
            let count = lines.len();
            lines.retain(|line| !used.contains(line.as_str()));
            if lines.len() == count {
                return Ok(Some(first));
            }
        }
        Ok(None)
    }
}

fn compile(lines: &[String]) -> Result<Gitignore, ignore::Error> {
    let mut builder = GitignoreBuilder::new("");
    for line in lines {
        builder.add_line(None, line)?;
    }
    builder.build()
}
