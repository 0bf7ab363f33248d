//! A folder that is to be published: what is left out of it, and what is wrong with it.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use ignore::gitignore::{Gitignore, GitignoreBuilder};
use ridgeline_proof::Name;
use ridgeline_release::{DraftError, Listing, Manifest, ManifestError, Node, windows_objection};

use crate::{Error, Item, PartsError, parts};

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
        let excluded = exclusions(&rules.exclude)?;
        let mut unused: Vec<_> = rules.exclude.iter().map(|it| as_line(it)).collect();
        let mut left_out = Vec::new();
        let mut warnings = Vec::new();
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

    /// Divides the release as the TOML text of a file of parts says.
    pub fn with_parts(self, text: &str) -> Result<Self, PartsError> {
        let (parts, reclaimed) = parts::divide(self.listing.outline(), text)?;
        Ok(Self { listing: self.listing.with_parts(parts)?.with_reclaimed(reclaimed), ..self })
    }

    /// What is to be published.
    pub fn listing(&self) -> &Listing {
        &self.listing
    }

    /// Makes the publish of `item`, which is the manifest `made`, fail with nothing committed if a
    /// path has been added to the folder, or removed or changed, since it was listed.
    pub fn guard(self: &Arc<Self>, item: Item, made: Arc<Manifest>) -> Item {
        let build = self.clone();
        let release = item.name.clone();
        item.provided(move || {
            let leave_out =
                |path: &Path, is_folder| build.excluded.matched(path, is_folder).is_ignore();
            let list = || Listing::read(build.listing.folder(), leave_out);
            check_unchanged(&release, &build.listing, &made, list)
        })
    }
}

/// Like [`Build::guard`], for a release of the one file that `listing` has.
pub fn guard_file(listing: Listing, item: Item, made: Arc<Manifest>) -> Item {
    let release = item.name.clone();
    item.provided(move || {
        let file = listing.files().next().map_or("", |(path, _)| path);
        let list = || Listing::of_file(&listing.folder().join(file));
        check_unchanged(&release, &listing, &made, list)
    })
}

/// Times can be put back, so every file is hashed again. The folder is listed first, since a file
/// that has become a pipe must not be opened.
fn check_unchanged(
    release: &Name,
    listing: &Listing,
    made: &Manifest,
    list: impl Fn() -> Result<Listing, DraftError>,
) -> Result<(), Error> {
    let changed = |path| Error::Changed(release.join(path).unwrap_or_else(|_| release.clone()));
    let failed = |error| match error {
        DraftError::Read(path, cause) if cause.kind() != ErrorKind::NotFound => {
            Error::Read { path, cause }
        }
        _ => Error::Changed(release.clone()),
    };
    let now = list().map_err(|_| Error::Changed(release.clone()))?;
    if let Some(path) = listing.first_change(&now) {
        return Err(changed(path));
    }
    match listing.first_rewritten(made).map_err(failed)? {
        Some(path) => Err(changed(path)),
        None => Ok(()),
    }
}

/// What is left out of a folder: version control's files, and what these patterns match.
pub(crate) fn exclusions(exclude: &[String]) -> Result<Gitignore, ignore::Error> {
    let mut patterns = GitignoreBuilder::new("");
    for pattern in VERSION_CONTROL {
        patterns.add_line(None, pattern)?;
    }
    for pattern in exclude {
        patterns.add_line(None, &as_line(pattern))?;
    }
    patterns.build()
}

/// A pattern as typed in a shell, as a line of a `.gitignore` file.
pub(crate) fn as_line(pattern: &str) -> String {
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

#[cfg(all(test, unix))]
mod tests {
    use std::fs::{self, File};

    use ridgeline_release::{Content, Entry};

    use super::*;
    use crate::item::Source;

    #[test]
    fn a_release_is_not_committed_after_a_rewrite_that_no_stamp_shows() {
        let [folder, cache] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let path = folder.path().join("a");
        let write = |text: &str| {
            fs::write(&path, text).unwrap();
            File::open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        };
        write("old");
        fs::hard_link(&path, cache.path().join("a")).unwrap();
        let node = Node::File { executable: false, content: Content::of(&b"old"[..]).unwrap() };
        let made = Arc::new(Manifest::new(vec![Entry { path: "a".into(), node }]).unwrap());
        let item = Item::bytes("/studio/1".parse().unwrap(), "the manifest");
        let build = Arc::new(Build::list(folder.path(), &Rules::default()).unwrap());
        let alone = guard_file(Listing::of_file(&path).unwrap(), item.clone(), made.clone());
        let sources = [build.guard(item, made), alone].map(|item| Source::new(item).unwrap());
        sources.iter().for_each(|source| source.check_unchanged().unwrap());
        write("new");
        for source in sources {
            assert!(matches!(source.check_unchanged(), Err(Error::Changed(_))));
        }
    }
}
