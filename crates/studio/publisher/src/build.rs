//! A folder that is to be published: what is left out of it, and what is wrong with it.

use std::path::Path;
use std::sync::Arc;

use ignore::gitignore::{Gitignore, GitignoreBuilder};
use ridgeline_proof::Name;
use ridgeline_release::{DraftError, Listing, Manifest, ManifestError, Node, windows_objection};

use crate::{Error, Item};

/// What version control keeps in a working copy. Git's may be a file.
const VERSION_CONTROL: [&str; 10] =
    [".git", ".hg", ".svn", ".bzr", ".jj", ".pijul", ".plastic", "_darcs", "CVS", "$tf"];

/// What to leave out of a build, and what to allow in it.
#[derive(Clone, Debug, Default)]
pub struct Rules {
    /// Patterns as in a `.gitignore` file. One that starts with `!` puts paths back.
    pub exclude: Vec<String>,
    /// Allows a build with no files, which empties every install that updates to it.
    pub allow_empty: bool,
    /// Allows names that Windows cannot hold in a build that has an `.exe`.
    pub allow_non_windows_names: bool,
}

/// Why a folder is not fit to publish.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message describes it")]
pub enum BuildError {
    #[error(transparent)]
    Listing(#[from] DraftError),
    #[error("{0}")]
    Pattern(#[from] ignore::Error),
    #[error("the build has no files, so an update to it would delete the game")]
    Empty,
    #[error("the build has an .exe, but no Windows player could install it: {0}")]
    NotForWindows(String),
}

/// A folder that has been listed and found fit. None of its files has been read.
#[derive(Debug)]
pub struct Build {
    listing: Listing,
    excluded: Gitignore,
    /// The paths that were left out. Nothing under a folder among them is listed.
    pub left_out: Vec<String>,
    /// What the publisher should be told.
    pub warnings: Vec<String>,
}

impl Build {
    /// Lists and checks `folder`. Blocks.
    pub fn list(folder: &Path, rules: &Rules) -> Result<Self, BuildError> {
        let mut patterns = GitignoreBuilder::new("");
        for pattern in VERSION_CONTROL {
            patterns.add_line(None, pattern)?;
        }
        let mut unused: Vec<_> = rules.exclude.iter().map(|it| as_line(it)).collect();
        for line in &unused {
            patterns.add_line(None, line)?;
        }
        let (excluded, mut left_out, mut warnings) = (patterns.build()?, Vec::new(), Vec::new());
        let listing = Listing::read(folder, |path, is_folder| {
            let found = excluded.matched(path, is_folder);
            unused.retain(|line| found.inner().is_none_or(|glob| glob.original() != line));
            if found.is_ignore() {
                left_out.extend(ridgeline_release::portable(path));
            }
            found.is_ignore()
        })?;
        left_out.sort_unstable();
        warnings.extend(unused.iter().map(|line| format!("the pattern {line:?} decides no path")));
        if listing.files().next().is_none() && !rules.allow_empty {
            return Err(BuildError::Empty);
        }

        let is_exe = |path: &str| path.to_ascii_lowercase().ends_with(".exe");
        let for_windows = listing.files().any(|(path, _)| is_exe(path));
        match windows_trouble(listing.outline()) {
            Some(why) if for_windows && !rules.allow_non_windows_names => {
                return Err(BuildError::NotForWindows(why));
            }
            Some(why) => warnings.push(format!("no Windows player can install this: {why}")),
            None => {}
        }
        let link = listing.outline().entries().iter().find(|it| matches!(it.node, Node::Link(_)));
        warnings.extend(link.filter(|_| for_windows).map(|link| {
            format!("{:?} is a symbolic link, so Windows players need Developer Mode", link.path)
        }));
        Ok(Self { listing, excluded, left_out, warnings })
    }

    /// What is to be published.
    pub fn listing(&self) -> &Listing {
        &self.listing
    }

    /// Makes the publish of `manifest` fail, with nothing committed, if a path has been added to
    /// the folder, or removed or changed, since it was listed.
    pub fn guard(self: &Arc<Self>, manifest: Item) -> Item {
        let (build, release) = (self.clone(), manifest.name.clone());
        manifest.provided(move || build.check_unchanged(&release))
    }

    fn check_unchanged(&self, release: &Name) -> Result<(), Error> {
        let leave_out = |path: &Path, is_folder| self.excluded.matched(path, is_folder).is_ignore();
        let changed = match Listing::read(self.listing.folder(), leave_out) {
            Ok(now) => self.listing.first_change(&now).map(|path| release.join(path).ok()),
            Err(_) => Some(None),
        };
        changed.map_or(Ok(()), |name| Err(Error::Changed(name.unwrap_or(release.clone()))))
    }
}

/// Like [`Build::guard`], for a release of the one file that `listing` has.
pub fn guard_file(listing: Listing, manifest: Item) -> Item {
    let release = manifest.name.clone();
    manifest.provided(move || {
        let is_same = |(path, _)| {
            let now = Listing::of_file(&listing.folder().join::<&str>(path));
            now.is_ok_and(|now| listing.first_change(&now).is_none())
        };
        listing.files().all(is_same).then_some(()).ok_or_else(|| Error::Changed(release.clone()))
    })
}

/// A pattern as typed in a shell, as a line of a `.gitignore` file.
fn as_line(pattern: &str) -> String {
    let pattern = pattern.trim_end().replace(std::path::MAIN_SEPARATOR, "/");
    match pattern.strip_prefix("./") {
        Some(rest) => format!("/{rest}"),
        None if pattern.starts_with('#') => format!("\\{pattern}"),
        None => pattern,
    }
}

fn windows_trouble(outline: &Manifest) -> Option<String> {
    let mut refused = outline.entries().iter().filter_map(|entry| {
        Some((&entry.path, windows_objection(entry.path.rsplit('/').next()?)?))
    });
    match (refused.next(), refused.count(), outline.check_folded()) {
        (Some((path, why)), 0, _) => Some(format!("{path:?} ({why})")),
        (Some((path, why)), more, _) => Some(format!("{path:?} ({why}), and {more} more")),
        (_, _, Err(ManifestError::Collision(a, b))) => {
            Some(format!("{a:?} and {b:?} differ only in case or in how accents are composed"))
        }
        _ => None,
    }
}
