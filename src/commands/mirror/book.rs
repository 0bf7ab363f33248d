//! The operator's own book of mirrors, and what other commands need of it and of the registry's.
//!
//! A rewind forgets which folders were mirrored since its backup, and an offline folder cannot ask.

use std::collections::BTreeSet;
use std::fmt::{self, Display};
use std::path::PathBuf;

use anyhow::Result;
use ridgeline_config::Config;
use ridgeline_config::file::{self, Access, Version};
use ridgeline_proof::limits::REVOCATION_WINDOW;
use ridgeline_proof::{MirrorUrl, Name, Paywall};
use ridgeline_registry_client::{Error, MirrorBook, Refusal, RegistryClient};
use ridgeline_wire::mirror::purge_prefix;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::registry::{self, failed};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Stored {
    version: Version,
    mirrors: MirrorBook,
}

fn path(config: &Config) -> PathBuf {
    config.path().with_file_name("mirrors.toml")
}

/// It is empty if this folder has never signed for a mirror.
pub fn read(config: &Config) -> Result<MirrorBook> {
    if !path(config).exists() {
        return Ok(MirrorBook::default());
    }
    Ok(file::read_toml::<Stored>(&path(config))?.mirrors)
}

/// A folder that cannot be written must not stop a removal.
pub(super) fn write(config: &Config, book: &MirrorBook) {
    let stored = Stored { version: Version, mirrors: book.clone() };
    let comment = "What `ridgeline mirror` has signed. It is not secret.";
    if let Err(error) = file::write_toml(&path(config), comment, &stored, Access::Shared) {
        tracing::warn!("this folder will not remember the order: {:#}", anyhow::Error::new(error));
    }
}

/// Refuses to sell what this folder knows to have been mirrored, which a rewound registry may not.
pub fn check_paywall(old: Option<&Paywall>, new: &Paywall, context: &Context) -> Result<()> {
    let config = context.config()?;
    let mut book = read(config)?;
    let Err(refusal) = book.check_paywall(old, &new.folders) else { return Ok(()) };
    if config.outbox.is_some() {
        tracing::warn!("unless that folder is paid already, do not submit this: {refusal}");
        return Ok(());
    }
    let operator = registry::as_operator(config)?;
    book.catch_up(&context.block_on(async { operator.mirrors().await.map_err(failed) })?);
    book.check_paywall(old, &new.folders).map_err(failed)
}

/// All that is known of what mirrors may hold. The work that asks is done or urgent, so this only warns.
pub struct Holdings(Vec<MirrorBook>);

impl Holdings {
    /// Without a `client`, only this folder's book is read.
    pub async fn find(config: &Config, client: Option<&RegistryClient>) -> Self {
        let mut books = vec![read(config)];
        if let Some(client) = client {
            match client.mirrors().await {
                Err(Error::Refused(Refusal::NotUpgraded)) => {}
                book => books.push(book.map_err(anyhow::Error::new)),
            }
        }
        let warn = |error: &_| tracing::warn!("cannot tell what mirrors may hold: {error:#}");
        Self(books.into_iter().filter_map(|book| book.inspect_err(warn).ok()).collect())
    }

    /// Whether no mirror was ever added.
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|book| book.entries().is_empty())
    }

    /// What takes the names within these paths off every mirror. An empty path stands for all.
    pub fn purges<'a>(&self, paths: impl IntoIterator<Item = &'a str>) -> Purges {
        let mut prefixes = BTreeSet::new();
        for path in paths.into_iter().take_while(|_| !self.is_empty()) {
            let copies = self.0.iter().flat_map(|book| book.copies_within(path));
            prefixes.extend(copies.map(|(url, folder)| url.base() + &purge_prefix(&folder)));
        }
        Purges::of(prefixes)
    }

    /// The same for `names`, with one prefix for those within `folder`.
    pub fn purges_of<'a>(&self, folder: &'a Name, names: impl Iterator<Item = &'a Name>) -> Purges {
        let others = names.filter(|name| !name.is_within(folder.as_str()));
        self.purges([folder].into_iter().chain(others).map(Name::as_str))
    }
}

/// The prefixes of URLs to purge. As text it is the lines to print, if there are any.
#[derive(Default, Serialize)]
pub struct Purges(Vec<String>);

impl Purges {
    /// Leaves out those that another covers.
    fn of(prefixes: BTreeSet<String>) -> Self {
        let mut prefixes = Vec::from_iter(prefixes);
        prefixes.dedup_by(|later, kept| later.starts_with(&*kept));
        Self(prefixes)
    }

    /// For the folders that `url` no longer carries.
    pub(super) fn left_at(book: &MirrorBook, url: &MirrorUrl) -> Self {
        let folders = book.find(url).into_iter().flat_map(|entry| &entry.unpurged);
        Self::of(folders.map(|folder| url.base() + &purge_prefix(folder)).collect())
    }

    /// Every prefix, since each must be purged.
    pub(super) fn under(&self, heading: impl Display) -> String {
        let lines = String::from_iter(self.0.iter().map(|prefix| format!("  {prefix}\n")));
        if lines.is_empty() { lines } else { format!("{heading}\n{lines}") }
    }
}

impl Display for Purges {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = REVOCATION_WINDOW.as_secs();
        f.write_str(&self.under(format_args!(
            "Mirrors keep their copies. {seconds} s after this is in force, purge these prefixes there:"
        )))
    }
}
