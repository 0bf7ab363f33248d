//! `ridgeline channel`.

use std::future::ready;

use anyhow::{Result, anyhow};
use futures_util::{StreamExt, TryStreamExt, stream};
use ridgeline_client::Client;
use ridgeline_proof::catalogue::ChannelMove;
use ridgeline_proof::{Label, Name, Tables};
use ridgeline_publisher::channel::{check_at, move_channel, roll_back_rollout};
use ridgeline_registry_client::{Sighting, Span};
use serde_json::json;

use super::channel_delta::DeltaArgs;
use super::get;
use crate::context::Context;
use crate::exit::Exit;
use crate::listing;
use crate::output::{Report, table};
use crate::registry::{self, failed, move_failed};
use crate::scratch::tidily;

/// Half of what the registry reads at once from one key.
const FENCES_AT_ONCE: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Point a channel at a release, which may be an earlier one. A new channel is made
    Set {
        /// Such as /studio/stable
        channel: Name,
        /// A release or a file of the same publisher
        release: Name,
        /// Let it go from a release to a single file or the other way, from public to secret, from parts to none, or to another game
        // `CheckArgs` says why this is off, and when to turn it on.
        #[arg(long)]
        allow_kind_change: bool,
        /// Move it only if it still points to this
        #[arg(long, value_name = "RELEASE")]
        if_at: Option<Name>,
        #[command(flatten)]
        deltas: DeltaArgs,
    },
    /// Delete channels. Their logs stay. Their names can be channels again, but nothing can be published at them
    Delete {
        /// Such as /studio/match-17
        #[arg(required = true)]
        channels: Vec<Name>,
    },
    /// List a channel's moves, oldest first, each with the key that made it
    Log {
        /// Such as /studio/stable. It may have been deleted
        channel: Name,
    },
    /// Print what a channel points to
    Show {
        /// Such as /studio/stable
        channel: Name,
    },
    /// List channels
    List {
        /// Only this publisher's
        publisher: Option<Label>,
    },
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    context.block_on(async {
        match args.action {
            Action::Set { channel, release, allow_kind_change, if_at, deltas } => {
                set(context, channel, release, allow_kind_change, if_at, &deltas).await
            }
            Action::Delete { channels } => delete(context, channels).await,
            Action::Log { channel } => log(context, channel).await,
            Action::Show { channel } => show(context, channel).await,
            Action::List { publisher } => list(context, publisher).await,
        }
    })
}

async fn set(
    context: &Context,
    channel: Name,
    release: Name,
    // `CheckArgs` says why this is off, and when to turn it on.
    allow_kind_change: bool,
    mut if_at: Option<Name>,
    deltas: &DeltaArgs,
) -> Result<Report> {
    let config = context.config()?;
    let (client, _) = registry::connect_for(config, &channel).await?;
    client.fence_channel(&channel).await.map_err(failed)?;
    if !allow_kind_change {
        deltas.check_form(config, &client, &channel, &release).await?;
    }
    let given_if_at = if_at.clone();
    if deltas.any() {
        let seen = client.see_channel(&channel).await.map_err(failed)?;
        if seen.release.as_ref() != Some(&release) {
            check_at(&seen, if_at.as_ref())?;
        }
        tidily(context, deltas.publish(config, &channel, &release, seen.release.as_ref())).await?;
        // That was slow, and must not overwrite a move that was made meanwhile.
        if_at = seen.release;
    }
    let aborted = roll_back_rollout(&client, &channel, &release, given_if_at.as_ref()).await;
    let aborted = aborted.map_err(move_failed)?;
    let check = |seen: &Sighting| check_at(seen, if_at.as_ref());
    let before = move_channel(&client, &channel, &release, allow_kind_change, check).await;
    let before = before.map_err(move_failed)?;
    if before.release.as_ref() == Some(&release) {
        client.choose_present_target(&before).await.map_err(failed)?;
    }
    let previous = before.release;
    let was = match (&aborted, &previous) {
        (Some(staged), _) => format!(", and its rollout of {staged} is aborted"),
        (None, Some(name)) => format!(" (it was {name})"),
        (None, None) => String::new(),
    };
    let base = aborted.iter().chain(&previous).chain(&deltas.delta_from).find(|it| **it != release);
    let (bytes, cost) = match base.filter(|_| !deltas.no_estimate) {
        Some(base) => {
            deltas.cost(config, &format!("channel set {channel} {release}"), [base, &release]).await
        }
        None => Default::default(),
    };
    Ok(Report::new(
        format!("{channel} points to {release}{was}{cost}"),
        json!({
            "channel": channel, "release": release, "previous": previous,
            "bytes_to_download": bytes, "aborted": aborted,
        }),
    ))
}

async fn delete(context: &Context, channels: Vec<Name>) -> Result<Report> {
    let (client, _) = registry::connect_for(context.config()?, &channels[0]).await?;
    let fences = Vec::from_iter(channels.iter().map(|channel| client.fence_channel(channel)));
    let fences = stream::iter(fences).buffered(FENCES_AT_ONCE);
    fences.try_for_each(|_| ready(Ok(()))).await.map_err(failed)?;
    let tables = client.tables().await.map_err(failed)?;
    let (mut text, mut deleted) = (String::new(), Vec::new());
    for channel in &channels {
        let release = match target(&tables, channel) {
            Some(release) => Some(release),
            // Unlike the tables, this shows no deletion that too few witnesses hold.
            None => client.see_channel(channel).await.map_err(failed)?.release,
        };
        let release = release.ok_or_else(|| unknown(channel))?;
        text += &format!("deleted {channel}, which pointed to {release}\n");
        deleted.push(json!({"channel": channel, "release": release}));
    }
    client.delete_channels(&channels).await.map_err(failed)?;
    Ok(Report::new(text, json!({"deleted": deleted})))
}

async fn log(context: &Context, channel: Name) -> Result<Report> {
    let (client, tables) = registry::connect(context.config()?, Some(channel.publisher())).await?;
    let (mut rows, mut moves) = (Vec::new(), Vec::new());
    let add = |entry: u64, ChannelMove { from, to, by, .. }| {
        let time = listing::date(by);
        let key = by.key.map_or("root key".to_owned(), |key| key.to_string());
        let text =
            |name: &Option<Name>, none: &str| name.as_ref().map_or(none, Name::as_str).to_owned();
        rows.push([
            entry.to_string(),
            time.clone(),
            key,
            text(&from, "(new)"),
            text(&to, "(deleted)"),
        ]);
        moves.push(json!({
            "entry": entry, "time": time, "key_id": by.key, "previous": from, "release": to,
        }));
    };
    client.channel_log(Span::One(channel.clone()), add).await.map_err(failed)?;
    if moves.is_empty() && target(&tables, &channel).is_none() {
        return Err(unknown(&channel));
    }
    let text = table(["ENTRY", "TIME", "KEY", "FROM", "TO"], rows);
    Ok(Report::new(text, json!({"channel": channel, "moves": moves})))
}

async fn show(context: &Context, channel: Name) -> Result<Report> {
    let config = context.config()?;
    // A launcher's settings name only edges, and the registry answers only those who have a key.
    let has_key = config.root_key.is_some() || config.key_holders().is_ok();
    let release = if config.registries.is_empty() || !has_key {
        let player = Client::new(ridgeline_client::Config::of(config)?).map_err(get::failed)?;
        player.channel(&channel).await.map_err(get::failed)?
    } else {
        let (_, tables) = registry::connect(config, None).await?;
        target(&tables, &channel).ok_or_else(|| unknown(&channel))?
    };
    Ok(Report::new(&release, json!({"channel": channel, "release": release})))
}

async fn list(context: &Context, only: Option<Label>) -> Result<Report> {
    let (_, tables) = registry::connect(context.config()?, None).await?;
    let mut channels: Vec<_> = tables.channels.rows().collect();
    channels.retain(|row| only.as_ref().is_none_or(|only| *only == row.channel.publisher()));
    channels.sort_by_key(|row| &row.channel);
    let rows = channels.iter().map(|row| [row.channel.to_string(), row.release.to_string()]);
    Ok(Report::new(table(["CHANNEL", "RELEASE"], rows), json!({"channels": channels})))
}

fn target(tables: &Tables, channel: &Name) -> Option<Name> {
    tables.channels.get(&channel.id()).map(|row| row.release.clone())
}

fn unknown(channel: &Name) -> anyhow::Error {
    Exit::NotFound.because(anyhow!("there is no channel {channel}"))
}
