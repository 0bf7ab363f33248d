//! `ridgeline expire`.

use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use humantime::format_duration;
use ridgeline_proof::Name;
use ridgeline_registry_client::{Error, Expiry, Fenced, Refusal, RegistryClient};
use serde_json::json;

use super::ls::publisher_of;
use crate::context::Context;
use crate::exit::Exit;
use crate::output::{Report, table};
use crate::registry::{self, failed};

const STOPPED: &str =
    "stopped, since its key is revoked, and no expiry above acts here; set it again or remove it";
const PAUSED: &str =
    "paused, since it is from a backup and may have been changed later; set it again or remove it";

#[derive(clap::Args)]
pub struct Args {
    /// A folder such as /studio/replays. With no option, the expiries that act on it are listed
    folder: String,
    /// Retire each name under it once that has been live for so long, such as 30d
    #[arg(long, value_name = "SPAN", value_parser = parse_span)]
    after: Option<Duration>,
    /// Remove the folder's own expiry. That of a folder above it still acts
    #[arg(long, conflicts_with = "after")]
    never: bool,
}

fn parse_span(text: &str) -> Result<Duration> {
    let span = humantime::parse_duration(text)?;
    ensure!(span.as_secs() > 0, "the shortest is 1s");
    Ok(span)
}

/// Such as `365d` or `1d 12h`. Months and years would not be what was typed.
pub fn span(seconds: u64) -> String {
    const DAY: u64 = 24 * 60 * 60;
    let rest = format_duration(Duration::from_secs(seconds % DAY));
    match (seconds / DAY, seconds % DAY) {
        (0, _) => rest.to_string(),
        (days, 0) => format!("{days}d"),
        (days, _) => format!("{days}d {rest}"),
    }
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let (config, path) = (context.config()?, args.folder.trim_end_matches('/'));
    let publisher = publisher_of(path)?;
    let (expiries, tables, paused) = context.block_on(async {
        let (client, tables) = if args.after.is_some() || args.never {
            let whole = |_| Exit::Usage.because(anyhow!("give a folder under {path}/"));
            let folder: Name = path.parse().map_err(whole)?;
            let (client, tables) = registry::connect_for(config, &folder).await?;
            client.fence_off(Fenced::Retention, &folder).await.map_err(failed)?;
            match args.never {
                true => remove(&client, folder).await?,
                false => client.set_expiry(folder, args.after).await.map_err(explain)?,
            }
            (client, tables)
        } else {
            registry::connect(config, Some(publisher.clone())).await?
        };
        let paused = client.restrictions(&publisher).await.map_err(failed)?.paused_expiries;
        Ok((around(&client, path).await?, tables, paused))
    })?;
    let (mut rows, mut listed) = (Vec::new(), Vec::new());
    for (folder, expiry) in expiries {
        let stopped = expiry.key.is_some_and(|key| tables.is_revoked(key));
        let is_paused = paused.contains(&folder);
        let state = match (stopped, is_paused) {
            (true, _) => STOPPED,
            (false, true) => PAUSED,
            (false, false) => "on",
        };
        rows.push([folder.to_string(), span(expiry.seconds), state.to_owned()]);
        listed.push(json!({
            "folder": folder, "seconds": expiry.seconds, "key_id": expiry.key, "stopped": stopped,
            "paused": is_paused,
        }));
    }
    let text = match rows.is_empty() {
        true => format!("no expiry acts at or under {path}"),
        false => table(["FOLDER", "RETIRED AFTER", "STATE"], rows),
    };
    Ok(Report::new(text, json!({"expiries": listed})))
}

fn explain(error: Error) -> anyhow::Error {
    match error {
        Error::Refused(Refusal::Forbidden) => anyhow!(
            "nothing was changed: a key for one folder can neither change an expiry that another key \
             has set, nor set a shorter one inside it"
        ),
        error => failed(error),
    }
}

/// The expiries of `path`, of the folders under it, and of those that it is in.
async fn around(client: &RegistryClient, path: &str) -> Result<Vec<(Name, Expiry)>> {
    let mut all = client.expiries(&format!("/{}", publisher_of(path)?)).await.map_err(failed)?;
    let is_above = |folder: &Name| path.parse().is_ok_and(|it: Name| it.is_under(folder));
    all.retain(|(folder, _)| folder.is_within(path) || is_above(folder));
    Ok(all)
}

/// `--never` reads as if it kept the folder's names, which it cannot do inside another expiry.
async fn remove(client: &RegistryClient, folder: Name) -> Result<()> {
    let expiries = around(client, folder.as_str()).await?;
    let Some((outer, _)) = expiries.iter().rfind(|(it, _)| folder.is_under(it)) else {
        return client.set_expiry(folder, None).await.map_err(explain);
    };
    let warning = format!(
        "the expiry of {outer} acts on {folder} too; to keep its names, give it a longer one, such \
         as --after 100years"
    );
    ensure!(expiries.iter().any(|(it, _)| *it == folder), "nothing was changed: {warning}");
    match client.set_expiry(folder, None).await {
        Err(Error::Refused(Refusal::Forbidden)) => bail!(
            "nothing was changed: the expiry of {outer} would then act here, so this takes the key \
             that set that one, or the root key. With this key, give a span with --after"
        ),
        removed => removed.map_err(failed)?,
    }
    tracing::warn!("{warning}");
    Ok(())
}

#[test]
fn a_span_is_shown_in_days() {
    for text in ["365d", "1d 12h", "1m 30s"] {
        assert_eq!(span(parse_span(text).unwrap().as_secs()), text);
    }
}
