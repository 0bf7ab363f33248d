//! `ridgeline secret`.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use ridgeline_durable::{folder_of, sync_folder};
use ridgeline_release::Secret;
use serde_json::json;
use tempfile::NamedTempFile;

use crate::output::Report;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a secret, for --secret on publish, get, update and verify
    New {
        /// Where to write it. An existing file is never replaced
        file: PathBuf,
    },
}

pub fn run(Args { action: Action::New { file } }: Args) -> Result<Report> {
    let path = file.to_string_lossy();
    write_new(&file, &Secret::generate().to_text())
        .with_context(|| format!("cannot write a secret to {path}"))?;
    let text =
        format!("wrote a secret to {path}; keep a copy, since nothing else can open its releases");
    Ok(Report::new(text, json!({"path": path})))
}

/// Reads the secret in the file that an option names, if it was given.
pub fn load(file: Option<&Path>) -> Result<Option<Secret>> {
    Ok(file.map(Secret::load).transpose()?)
}

/// Writes a file that only its owner can read, and fails if there is one already.
pub fn write_new(file: &Path, text: &str) -> io::Result<()> {
    let mut new = NamedTempFile::new_in(folder_of(file))?;
    new.write_all(text.as_bytes())?;
    new.as_file().sync_all()?;
    new.persist_noclobber(file).map_err(|failure| failure.error)?;
    sync_folder(folder_of(file))
}
