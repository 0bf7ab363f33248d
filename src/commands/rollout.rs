//! `ridgeline rollout`.

use std::time::Duration;

use anyhow::Result;
use ridgeline_proof::Name;
use ridgeline_publisher::Publisher;
use ridgeline_publisher::rollout::{Rollout, RolloutError, Share, State};
use ridgeline_registry_client::{Error as RegistryError, Refusal};
use serde_json::json;

use super::channel_delta::DeltaArgs;
use super::publish;
use crate::context::Context;
use crate::exit::Exit;
use crate::output::Report;
use crate::registry;

/// How long the registry or the origins may make no progress.
const PATIENCE: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Give a published release to a share of a channel's installs
    Start {
        /// Such as /studio/stable
        channel: Name,
        /// The channel's next release
        release: Name,
        /// From 0 to 100, such as 1 or 0.25
        #[arg(long, value_name = "N")]
        percent: Share,
        /// Let it go from public to secret, or from parts to none
        // `CheckArgs` says why this is off, and when to turn it on.
        #[arg(long)]
        allow_kind_change: bool,
        #[command(flatten)]
        deltas: DeltaArgs,
    },
    /// Change the share, or go on after a halt. Installs that have the release keep it
    Set {
        /// Such as /studio/stable
        channel: Name,
        /// From 0 to 100
        #[arg(long, value_name = "N")]
        percent: Share,
    },
    /// Give the release to no further install. Those that have it keep it
    Halt(Of),
    /// End the rollout, and take every install back to the channel's release
    Abort(Of),
    /// Move the channel to the release, for all
    Finish(Of),
    /// Print where the rollout stands
    Show(Of),
}

#[derive(clap::Args)]
struct Of {
    /// Such as /studio/stable
    channel: Name,
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let config = context.config()?;
    let (Action::Start { channel, .. }
    | Action::Set { channel, .. }
    | Action::Halt(Of { channel })
    | Action::Abort(Of { channel })
    | Action::Finish(Of { channel })
    | Action::Show(Of { channel })) = &args.action;
    context.block_on(async {
        let (client, tables) = registry::connect_for(config, channel).await?;
        if !matches!(args.action, Action::Show(_)) {
            client.check_may_change().map_err(registry::failed)?;
        }
        let rollout = Rollout::of(&client, channel).map_err(failed)?;
        let publisher = async || {
            Publisher::connect_for(config, channel, PATIENCE).await.map_err(publish::failed)
        };
        let mut cost = String::new();
        let state = match &args.action {
            Action::Start { release, percent, allow_kind_change, deltas, .. } => {
                let present = tables.channels.get(&channel.id()).map(|row| &row.release);
                if !allow_kind_change {
                    deltas.check_form(config, &client, channel, release).await?;
                }
                if deltas.any() {
                    deltas.publish(config, release, present).await?;
                }
                let started =
                    rollout.start(&publisher().await?, release, *percent, *allow_kind_change).await;
                if let Some(present) = present.filter(|_| started.is_ok() && !deltas.no_estimate) {
                    let command = format!(
                        "rollout start {channel} {release} --percent {}",
                        percent.percent()
                    );
                    cost = deltas.cost(config, &command, [present, release]).await.1;
                }
                started
            }
            Action::Set { percent, .. } => rollout.set(&publisher().await?, *percent).await,
            Action::Halt(_) => rollout.halt().await,
            Action::Abort(_) => rollout.abort().await,
            Action::Finish(_) => rollout.finish().await,
            Action::Show(_) => rollout.state().await,
        };
        Ok(report(&args.action, channel, state.map_err(failed)?, &cost))
    })
}

fn report(action: &Action, channel: &Name, state: State, cost: &str) -> Report {
    let State { from, release, share } = state;
    let others = from.as_ref().map_or("nothing", Name::as_str);
    let (word, text) = match (action, share) {
        (Action::Abort(_), _) => ("aborted", format!("installs of {release} go back to {others}")),
        (Action::Finish(_), _) => ("finished", format!("every install gets {release}")),
        (_, Some(share)) => {
            ("running", format!("{share} of installs get {release}, and the rest {others}"))
        }
        (_, None) => {
            ("halted", format!("halted; installs of {release} keep it, and the rest get {others}"))
        }
    };
    let json = json!({
        "channel": channel, "release": release, "previous": from, "state": word,
        "percent": share.map(Share::percent),
    });
    Report::new(format!("{channel}: {text}{cost}"), json)
}

fn failed(error: RolloutError) -> anyhow::Error {
    match error {
        RolloutError::NoChannel(_) | RolloutError::NoRollout(_) => Exit::NotFound.because(error),
        RolloutError::FinishNotStopped(RegistryError::Unavailable { .. }) => {
            Exit::Unavailable.because(error)
        }
        RolloutError::FinishNotStopped(RegistryError::Refused(Refusal::KeyRevoked(_))) => {
            Exit::Revoked.because(error)
        }
        RolloutError::Move(error) => registry::move_failed(error),
        RolloutError::Publish(error) => publish::failed(error),
        error => error.into(),
    }
}
