//! `ridgeline expire`.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use humantime::format_duration;
use ridgeline_proof::Name;
use serde_json::json;

use super::ls::publisher_of;
use crate::context::Context;
use crate::exit::Exit;
use crate::output::{Report, table};
use crate::registry::{self, failed};

const STOPPED: &str =
    "stopped, since its key is revoked, and no shorter expiry acts here; set it again or remove it";

#[derive(clap::Args)]
pub struct Args {
    /// A folder such as /studio/replays. With no option, the expiries at or under it are listed
    folder: String,
    /// Retire each name under it once that has been live for so long, such as 30d
    #[arg(long, value_name = "SPAN", value_parser = parse_span)]
    after: Option<Duration>,
    /// Remove the folder's expiry
    #[arg(long, conflicts_with = "after")]
    never: bool,
}

fn parse_span(text: &str) -> Result<Duration> {
    let span = humantime::parse_duration(text)?;
    ensure!(span.as_secs() > 0, "the shortest is 1s");
    Ok(span)
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let (config, path) = (context.config()?, args.folder.trim_end_matches('/'));
    let publisher = publisher_of(path)?;
    let (expiries, tables) = context.block_on(async {
        let (client, tables) = if args.after.is_some() || args.never {
            let whole = |_| Exit::Usage.because(anyhow!("give a folder under {path}/"));
            let folder: Name = path.parse().map_err(whole)?;
            let (client, tables) = registry::connect_for(config, &folder).await?;
            client.set_expiry(folder, args.after).await.map_err(failed)?;
            (client, tables)
        } else {
            registry::connect(config, Some(publisher)).await?
        };
        Ok((client.expiries(path).await.map_err(failed)?, tables))
    })?;
    let (mut rows, mut listed) = (Vec::new(), Vec::new());
    for (folder, expiry) in expiries {
        let stopped = expiry.key.is_some_and(|key| tables.is_revoked(key));
        let state = if stopped { STOPPED } else { "on" };
        let after = format_duration(Duration::from_secs(expiry.seconds));
        rows.push([folder.to_string(), after.to_string(), state.to_owned()]);
        listed.push(json!({
            "folder": folder, "seconds": expiry.seconds, "key_id": expiry.key, "stopped": stopped,
        }));
    }
    let text = match rows.is_empty() {
        true => format!("no folder at or under {path} has an expiry"),
        false => table(["FOLDER", "RETIRED AFTER", "STATE"], rows),
    };
    Ok(Report::new(text, json!({"expiries": listed})))
}
