//! `ridgeline overlay seat`, and keeping the folder's note of the seats that are in force.

use std::time::Duration;

use anyhow::Result;
use ridgeline_overlay::Operator;
use serde_json::json;

use crate::context::Context;
use crate::output::Report;
use crate::registry::{as_operator, failed};
use crate::submit::{self, Change};

/// How long the registry has to name its seats, where a command can do without: a far call.
const SEATS_TIME_MAX: Duration = Duration::from_secs(2);

pub fn switch(context: &Context) -> Result<Report> {
    let operator = super::open(context)?;
    let _turn = operator.take_turn()?;
    let is_online = operator.config().outbox.is_none();
    let ask = || {
        let client = as_operator(operator.config())?;
        context.block_on(async { client.seats().await.map_err(failed) })
    };
    // This is refused until every replica is upgraded, and nothing is signed then.
    if is_online && let Some(in_force) = ask()?.in_force {
        operator.note_in_force(&in_force)?;
    }
    let seating = operator.switch_to_seats()?;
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
        Some(_) => {
            "Once that is in force, export launchers again and copy each node's seats.toml to its host."
        }
        None => "Too few of them vote yet. Start them, and run this again.",
    };
    let quorum = seating.quorum();
    let text = format!("A bulletin needs {quorum} of: {}.\n{next}\n{delivery}", seats.join(", "));
    Ok(Report::new(text, json!({"seats": seats, "quorum": quorum, "parcel": delivery.parcel})))
}

/// Asks the registry which seating is in force, and keeps that. If it cannot, an earlier one serves.
pub fn note_in_force(operator: &Operator, context: &Context) {
    let note = || {
        let client = as_operator(operator.config())?.with_patience(SEATS_TIME_MAX);
        let seats = context.block_on(async { Ok(client.seats().await?) })?;
        seats.in_force.map_or(Ok(()), |in_force| operator.note_in_force(&in_force))
    };
    if operator.config().outbox.is_none()
        && let Err(error) = note()
    {
        tracing::debug!("the seats in force are not known: {error:#}");
    }
}

/// The same, if the folder has signed a later seating than it knows to be in force.
pub fn note_pending(operator: &Operator, context: &Context) {
    if operator.seating().ok() != operator.config().seating().ok() {
        note_in_force(operator, context);
    }
}
