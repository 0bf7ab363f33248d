//! `ridgeline overlay seat` and `stopped`, and keeping the folder's note of the seats that are in force.

use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use ridgeline_overlay::{Operator, Quorums};
use ridgeline_proof::{Label, Rank, Role, Seats};
use ridgeline_registry_client::RegistryClient;
use serde_json::json;

use super::roster::Turn;
use crate::context::Context;
use crate::output::Report;
use crate::registry::{as_operator, failed};
use crate::submit::switch::check_witnesses;
use crate::submit::{self, Change};

/// How long the registry has to name its seats, where a command can do without: a far call.
const SEATS_TIME_MAX: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// With the root key offline: note that the latest seats have taken over, once all of them vote
    /// and every origin has started
    // Off, because nodes and launchers that are given a seating refuse every earlier one.
    #[arg(long)]
    in_force: bool,
    /// Also refuse every change that its author has not signed, for good. Upgrade all origins and publishers first
    // It keeps a stolen leader from retiring names and moving channels: see journal/stolen-leader.md. A new
    // overlay has it from the start. It is off for an upgraded one, because programs of 0.3.1 cannot sign.
    #[arg(long, conflicts_with = "in_force")]
    signed_changes: bool,
}

pub fn run(args: &Args, context: &Context) -> Result<Report> {
    if args.in_force { confirm(context) } else { switch(args, context) }
}

/// An offline folder cannot ask the registry, so it takes the operator's word.
fn confirm(context: &Context) -> Result<Report> {
    let operator = super::open(context)?;
    let _turn = operator.take_turn()?;
    ensure!(
        operator.config().outbox.is_some(),
        "--in-force is for settings with an `outbox`. These ask the registry by themselves"
    );
    let seating = operator.seating()?.context("the overlay has no seats yet")?;
    operator.note_in_force(&seating)?;
    operator.note_started(&operator.unstarted_origins()?)?;
    let seats = Vec::from_iter(seating.seats.iter().map(|seat| seat.id.as_str()));
    let text = format!("Exports and nodes' folders now go by the seats of: {}.", seats.join(", "));
    Ok(Report::new(text, json!({"seats": seats, "quorum": seating.quorum()})))
}

fn switch(args: &Args, context: &Context) -> Result<Report> {
    let (operator, roster) = super::open_with_roster(Turn::Wait, context)?;
    if let Some(replica) = roster.missed().find(|row| row.role == Role::Registry) {
        let id = &replica.id;
        bail!(
            "the registry has a record of {id} that this folder lacks: use the latest folder, or \
             `overlay expel {id}` first"
        );
    }
    let is_online = operator.config().outbox.is_none();
    let ask = || {
        let client = as_operator(operator.config())?;
        context.block_on(async { client.seats().await.map_err(failed) })
    };
    // This is refused until every replica is upgraded, and nothing is signed then.
    if is_online {
        let in_force = ask()?.in_force;
        if let Some(in_force) = &in_force {
            operator.note_in_force(in_force)?;
        }
        let members = operator.members()?;
        if let Some(next) = Quorums::planned(&members, in_force.as_deref()).seating {
            let next = next.counting_origins(&members);
            context.block_on(check_witnesses(&as_operator(operator.config())?, &next))?;
        }
    }
    let seating = if args.signed_changes {
        operator.require_signed_changes()?
    } else {
        operator.switch_to_seats()?
    };
    let delivery = submit::send(context, vec![Change::OfferSeating(seating.clone())])?;
    let in_force = match is_online {
        true => ask()?.in_force,
        // A first seating is in force once it is submitted. A later one may have to wait.
        false => operator.config().seating()?.or(Some(seating.clone())),
    };
    if let Some(in_force) = &in_force {
        operator.note_in_force(in_force)?;
    }
    let seats = Vec::from_iter(seating.seats.iter().map(|seat| seat.id.as_str()));
    let next = match in_force {
        Some(_) if !is_online && is_pending(&operator) => {
            "Once that is submitted, run `ridgeline overlay seat --in-force`. Then export launchers \
             again, and copy each node's seats.toml to its host."
        }
        Some(_) => {
            "Once that is in force, export launchers again and copy each node's seats.toml to its host."
        }
        None => "Too few of them vote yet. Start them, and run this again.",
    };
    if !seating.signed_changes {
        tracing::warn!(
            "a stolen leader can still retire names and move channels. Once every origin and publisher \
             is upgraded, run `ridgeline overlay seat --signed-changes`"
        );
    }
    let quorum = seating.quorum();
    let text = format!("A bulletin needs {quorum} of: {}.\n{next}\n{delivery}", seats.join(", "));
    Ok(Report::new(text, json!({"seats": seats, "quorum": quorum, "parcel": delivery.parcel})))
}

/// Signs that former witnesses are stopped for good, so that no change waits for them.
pub fn declare_stopped(ids: &[Label], context: &Context) -> Result<Report> {
    let (operator, roster) = super::open_with_roster(Turn::Wait, context)?;
    // An era may have begun without a witness whose record was lost.
    let departed = operator.seating()?.map(|it| it.departed.clone()).unwrap_or_default();
    for id in ids.iter().filter(|id| departed.iter().all(|seat| seat.id != **id)) {
        roster.latest(id)?;
    }
    let seating = operator.declare_stopped(ids)?;
    let delivery = submit::send(context, vec![Change::OfferSeating(seating)])?;
    let text = format!("No change waits for {} any more.\n{delivery}", list(ids, ", "));
    Ok(Report::new(text, json!({"stopped": ids, "parcel": delivery.parcel})))
}

/// Says so if witnesses that have left may be holding up changes.
pub fn warn_of_awaited(operator: &Operator, context: &Context) {
    let awaited = || operator.awaited_witnesses().unwrap_or_default();
    if awaited().is_empty() {
        return;
    }
    note_in_force(operator, context);
    let ids = list(&awaited(), " ");
    if !ids.is_empty() {
        tracing::warn!(
            "former witnesses that have not heard of this could still give leases, so changes may \
             wait for them. If they are stopped for good, run `ridgeline overlay stopped {ids}`"
        );
    }
}

fn list(ids: &[Label], separator: &str) -> String {
    Vec::from_iter(ids.iter().map(Label::as_str)).join(separator)
}

/// Asks the registry which seating is in force, and keeps that. If it cannot, an earlier one serves.
pub fn note_in_force(operator: &Operator, context: &Context) {
    if operator.config().outbox.is_none()
        && let Ok(client) = as_operator(operator.config())
    {
        note_in_force_by(client, operator, context);
    }
}

/// The same, with a client that may have a link already.
pub fn note_in_force_by(client: RegistryClient, operator: &Operator, context: &Context) {
    let client = client.with_patience(SEATS_TIME_MAX);
    let seats = context.block_on(async { Ok(client.seats_and_settled().await?) });
    let note = |(seats, settled): (Seats, Rank)| {
        let Some(seating) = seats.in_force else { return Ok(()) };
        operator.note_in_force(&seating)?;
        if seating.rank() == settled && operator.lists_former_panels(&seating)? {
            // The root key then leaves the earlier witnesses out of what it signs.
            if seating.is_upgraded() {
                let client = client.clone().with_seating(Some(seating.clone()));
                context.block_on(async { Ok(client.check_settled(settled).await?) })?;
            }
            operator.note_settled(&seating)?;
        }
        Ok(())
    };
    if let Err(error) = seats.and_then(note).and_then(|()| note_started(&client, operator, context))
    {
        tracing::debug!("the seats in force are not known: {error:#}");
    }
}

fn note_started(client: &RegistryClient, operator: &Operator, context: &Context) -> Result<()> {
    if operator.unstarted_origins()?.is_empty() {
        return Ok(());
    }
    operator.note_started(&context.block_on(async { Ok(client.started_origins().await?) })?)
}

/// Says so if new origins become witnesses only by a further command.
pub fn warn_of_unstarted(operator: &Operator) {
    if operator.has_witnesses_to_come().unwrap_or_default() {
        let first = if operator.config().outbox.is_some() {
            "`ridgeline overlay seat --in-force` and "
        } else {
            ""
        };
        tracing::warn!(
            "once the new origins have started, run {first}`ridgeline overlay sync`, so that they become witnesses"
        );
    }
}

/// The same, if the folder has signed a later seating than it knows to be in force.
pub fn note_pending(operator: &Operator, context: &Context) {
    if is_pending(operator) {
        note_in_force(operator, context);
    }
}

/// Says so if an offline folder hands out an earlier seating than it has signed.
pub fn warn_of_pending(operator: &Operator) {
    if operator.config().outbox.is_some() && is_pending(operator) {
        tracing::warn!(
            "this seats.toml is from before the last change of replicas. Once every active replica \
             votes, run `ridgeline overlay seat --in-force`, and export or copy it again"
        );
    }
}

/// The seating to send with a change of replicas, if this folder can sign one.
pub fn offer(operator: &Operator) -> Result<Option<Change>> {
    if let Some(id) = operator.missed_replica()? {
        tracing::warn!(
            "the seats stay as they are, since this folder has missed a change of {id}: use the \
             latest folder, or `overlay expel {id}`"
        );
        return Ok(None);
    }
    Ok(operator.seating()?.map(Change::OfferSeating))
}

/// Whether the folder has signed a later seating than it knows to be in force.
pub fn is_pending(operator: &Operator) -> bool {
    operator.seating().ok() != operator.config().seating().ok()
}
