//! `ridgeline rollout`.

use std::num::NonZeroUsize;

use anyhow::Result;
use ridgeline_proof::Name;
use ridgeline_publisher::rollout::{Rollout, RolloutError, Share, State};
use serde_json::json;

use super::channel_delta::DeltaArgs;
use crate::context::Context;
use crate::exit::Exit;
use crate::output::Report;
use crate::registry;
use crate::scratch::tidily;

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
        #[command(flatten)]
        attempt: Attempt,
        /// Let it go from public to secret, from parts to none, or to another game
        // `CheckArgs` says why this is off, and when to turn it on.
        #[arg(long)]
        allow_kind_change: bool,
        #[command(flatten)]
        deltas: DeltaArgs,
    },
    /// Change the share, or go on after a halt. Installs that have the release keep it
    Set {
        #[command(flatten)]
        of: Of,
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
    Show {
        /// Such as /studio/stable
        channel: Name,
    },
}

#[derive(clap::Args)]
struct Of {
    /// Such as /studio/stable
    channel: Name,
    /// Act only on a rollout of this release. After a channel's first rollout, a step that gives the
    /// release to more installs needs it
    release: Option<Name>,
    #[command(flatten)]
    attempt: Attempt,
}

#[derive(clap::Args)]
struct Attempt {
    /// Which rollout of the release on this channel is meant, such as 2 after an abort
    #[arg(long = "attempt", value_name = "N", default_value = "1")]
    number: NonZeroUsize,
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let config = context.config()?;
    let (channel, meant, attempt) = match &args.action {
        Action::Start { channel, attempt, .. } => (channel, None, attempt.number),
        Action::Show { channel } => (channel, None, NonZeroUsize::MIN),
        Action::Set { of, .. } | Action::Halt(of) | Action::Abort(of) | Action::Finish(of) => {
            (&of.channel, of.release.clone(), of.attempt.number)
        }
    };
    context.block_on(async {
        let (client, tables) = registry::connect_for(config, channel).await?;
        if !matches!(args.action, Action::Show { .. }) {
            client.fence_channel(channel).await.map_err(registry::failed)?;
        }
        let rollout = Rollout::of(&client, channel)
            .map_err(failed)?
            .with_release(meant)
            .with_attempt(attempt);
        let mut cost = String::new();
        let state = match &args.action {
            Action::Start { release, percent, allow_kind_change, deltas, .. } => {
                let present = tables.channels.get(&channel.id()).map(|row| &row.release);
                if !allow_kind_change {
                    deltas.check_form(config, &client, channel, release).await?;
                }
                if deltas.any() {
                    tidily(context, deltas.publish(config, channel, release, present)).await?;
                }
                let started = rollout.start(release, *percent, *allow_kind_change).await;
                if let Some(present) = present.filter(|_| started.is_ok() && !deltas.no_estimate) {
                    let command = format!(
                        "rollout start {channel} {release} --percent {}",
                        percent.percent()
                    );
                    cost = deltas.cost(config, &command, [present, release]).await.1;
                }
                started
            }
            Action::Set { percent, .. } => rollout.set(*percent).await,
            Action::Halt(_) => rollout.halt().await,
            Action::Abort(_) => rollout.abort().await,
            Action::Finish(_) => rollout.finish().await,
            Action::Show { .. } => rollout.state().await,
        };
        Ok(report(&args.action, channel, state.map_err(failed)?, &cost))
    })
}

fn report(action: &Action, channel: &Name, state: State, cost: &str) -> Report {
    let State { from: others, release, share } = state;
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
        "channel": channel, "release": release, "previous": others, "state": word,
        "percent": share.map(Share::percent),
    });
    Report::new(format!("{channel}: {text}{cost}"), json)
}

fn failed(error: RolloutError) -> anyhow::Error {
    match error {
        RolloutError::NoChannel(_) | RolloutError::NoRollout(_) => Exit::NotFound.because(error),
        RolloutError::Unnamed { .. } => Exit::Usage.because(error),
        RolloutError::Move(error) => registry::move_failed(error),
        error => error.into(),
    }
}
