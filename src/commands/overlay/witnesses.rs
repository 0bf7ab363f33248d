//! Looks at the witnesses before a command takes one away, or moves their places.

use anyhow::Result;
use ridgeline_overlay::{Departure, NodeSpec, Operator, Quorums, Service};
use ridgeline_proof::{Label, Member, Role};
use ridgeline_watch::probe::Health;
use ridgeline_watch::{Reading, in_parallel};

use crate::context::Context;
use crate::registry::as_operator;
use crate::submit::switch::running_at;

/// What a departure would stop for lack of witnesses. Offline, all are taken to run.
pub fn hazard(
    departure: Departure,
    node: &Member,
    members: &[Member],
    context: &Context,
) -> Result<Option<String>> {
    let Some(seating) = context.config()?.seating()?.filter(|_| may_witness(node)) else {
        return Ok(None);
    };
    let running = running(members, context)?;
    Ok(departure.hazard_to_witnesses(node, members, &seating, |id| running.contains(id)))
}

/// The same for a new node.
pub fn hazard_of_adding(
    node: &NodeSpec,
    members: &[Member],
    context: &Context,
) -> Result<Option<String>> {
    let Some(seating) = context.config()?.seating()? else { return Ok(None) };
    if Quorums::hazard_of_adding(node, members, &seating, |_| false).is_none() {
        return Ok(None);
    }
    let running = running(members, context)?;
    let is_up = |id: &Label| running.contains(id);
    let do_changes_work =
        Quorums::planned(members, Some(&seating)).service(is_up) == Service::Changes;
    Ok(Quorums::hazard_of_adding(node, members, &seating, is_up).filter(|_| do_changes_work))
}

/// Gives some places of a group that has too many witnesses to other groups, if all concerned run.
pub fn spread(operator: &Operator, context: &Context) -> Result<()> {
    let Some(spread) = operator.spread_seating()? else { return Ok(()) };
    let running = running(&operator.members()?, context)?;
    let present = operator.seating()?;
    let mut concerned = present.iter().flat_map(|it| it.witnesses()).chain(spread.witnesses());
    if concerned.all(|witness| running.contains(&witness.id)) {
        operator.spread_witnesses(&spread)?;
    }
    Ok(())
}

fn may_witness(node: &Member) -> bool {
    matches!(node.role, Role::Registry | Role::Origin) && !node.is_expelled()
}

/// An admin port may be out of the operator's reach, but a publish port is not.
fn running(members: &[Member], context: &Context) -> Result<Vec<Label>> {
    let mut nodes = Vec::from_iter(members.iter().filter(|node| may_witness(node)));
    if context.config()?.outbox.is_none() {
        let client = as_operator(context.config()?)?;
        let addresses = nodes.iter().filter_map(|node| node.addresses.publish);
        let running = context.block_on(async { Ok(running_at(&client, addresses).await) })?;
        nodes.retain(|node| running.contains(&node.key));
        let mut readings = in_parallel(&nodes, |node| Reading::of(node)).into_iter();
        nodes.retain(|_| {
            readings.next().is_some_and(|it| {
                !matches!(it.health, Health::Unhealthy(_)) || it.counts_as_witness()
            })
        });
    }
    Ok(nodes.into_iter().map(|node| node.id.clone()).collect())
}
