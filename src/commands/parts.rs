//! `ridgeline parts`.

use std::path::PathBuf;

use anyhow::Result;
use indicatif::DecimalBytes;
use ridgeline_install::{Install, PartInfo};
use ridgeline_proof::{Label, Name};

use super::get::PlayerArgs;
use super::update;
use crate::context::Context;
use crate::output::{Report, table};

#[derive(clap::Args)]
pub struct Args {
    /// Such as /studio/stable
    channel: Name,
    /// An install, to show which parts it has
    dir: Option<PathBuf>,
    #[command(flatten)]
    player: PlayerArgs,
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let install = Install::new(args.player.client(context)?, args.dir.unwrap_or_default());
    let install = install.with_secrets(args.player.secrets()?);
    let list =
        context.block_on(async { install.parts(&args.channel).await.map_err(update::failed) })?;
    let mut text = format!(
        "{}: {} files, {}, are always installed",
        list.release,
        list.base_files,
        DecimalBytes(list.base_bytes)
    );
    if !list.parts.is_empty() {
        let headings = ["PART", "FILES", "BYTES", "SYSTEMS", "NOTES"];
        text += &format!("\n{}", table(headings, list.parts.iter().map(row)));
    }
    Ok(Report::new(text, list))
}

fn row(info: &PartInfo) -> [String; 5] {
    let notes = [
        (info.part.required, "required"),
        (info.part.default && !info.part.required, "default"),
        (info.part.later, "later"),
        (info.chosen, "chosen"),
        (info.installed, "installed"),
    ];
    let notes = Vec::from_iter(notes.into_iter().filter(|(holds, _)| *holds).map(|(_, note)| note));
    [
        info.part.name.to_string(),
        info.files.to_string(),
        DecimalBytes(info.bytes).to_string(),
        Vec::from_iter(info.part.os.iter().map(Label::as_str)).join(", "),
        notes.join(", "),
    ]
}
