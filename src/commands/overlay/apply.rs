//! `ridgeline overlay apply`: makes the overlay's members match a layout file.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Result, bail};
use ridgeline_overlay::{Condition, Departure, Operator, Step, difference, pace, read_layout};
use ridgeline_proof::{Label, Member, Role, Standing};
use serde_json::json;

use super::guard::Seen;
use super::roster::{Roster, Turn};
use super::storage::Storage;
use super::{
    DATA_ROOT, announce_again, open_with_roster, seeds_advice, votes, warn_of_weak_points,
    witnesses,
};
use crate::context::Context;
use crate::output::Report;

#[derive(clap::Args)]
pub struct Args {
    /// A TOML file that lists every node
    layout: PathBuf,
    /// Carry out the plan. Without this it is only shown
    #[arg(long)]
    yes: bool,
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let (operator, roster) =
        open_with_roster(if args.yes { Turn::Wait } else { Turn::Skip }, context)?;
    // The folder's other records may be as far behind, so no step that is planned from them is safe.
    if let Some(Member { id, .. }) = roster.missed().next() {
        bail!(
            "the registry has a record of {id} that this folder lacks: use the latest folder, or \
             `overlay expel {id}` and give its successor a new id"
        );
    }
    let members = roster.records.clone();
    let steps = difference(&members, &read_layout(&args.layout)?)?;
    let storage = storage_of_groups(&steps, &roster, context)?;
    // That no account names a group is not enough, since a restore may have lost the account.
    let is_unneeded =
        |group: &&Label| storage[*group] == Storage::Nothing && roster.is_removed(group);
    let unneeded = BTreeSet::from_iter(storage.keys().filter(is_unneeded).cloned());
    let plan_as = |seen: &Seen| pace(steps.clone(), &members, &unneeded, |member| seen.of(member));
    let count_due = |plan: Vec<(Step, Option<String>)>| {
        plan.iter().filter(|(_, obstacle)| obstacle.is_none()).count()
    };
    let is_concerned =
        |it: &&Member| !it.is_expelled() && steps.iter().any(|step| step.role() == it.role);
    let concerned = Vec::from_iter(members.iter().filter(is_concerned));
    let most = count_due(pace(steps.clone(), &members, &unneeded, |_| Condition::Whole));
    let seen = Seen::until(&concerned, |seen| count_due(plan_as(seen)) == most, context)?;
    let mut plan = plan_as(&seen);
    hasten_lost_replicas(&mut plan, &seen, context)?;
    let (mut text, mut due, mut later) = (String::new(), Vec::new(), Vec::new());
    let mut after = members.clone();
    for (step, mut obstacle) in plan {
        if let Step::Expel(Member { group: Some(group), .. }) = &step
            && let Storage::InDoubt(why) = &storage[group]
        {
            obstacle = Some(why.clone());
        } else if let (Step::Expel(node), None) = (&step, &obstacle) {
            obstacle = witnesses::hazard(Departure::Expel, node, &after, context)?;
        } else if let (Step::Add(node), None) = (&step, &obstacle) {
            obstacle = witnesses::hazard_of_adding(node, &after, context)?;
        }
        match obstacle {
            None => {
                text += &format!("{step}\n");
                step.foresee(&mut after);
                due.push(step);
            }
            Some(why) => later.push(format!("{step} ({why})")),
        }
    }
    let unsent =
        Vec::from_iter(roster.unsent().map(|Member { id, standing, .. }| {
            format!("tell the registry that {id} is {standing}")
        }));
    unsent.iter().for_each(|step| text += &format!("{step}\n"));
    later.iter().for_each(|step| text += &format!("later: {step}\n"));
    warn_of_weak_points(&operator, &after);

    let mut parcel = None;
    if args.yes {
        for step in &due {
            text += &carry_out(&operator, step)?;
        }
        if due.is_empty() {
            witnesses::spread(&operator, context)?;
        }
        operator.refresh()?;
        // Every record, so that running it again also delivers what an earlier run only issued.
        let delivery = announce_again(&operator, &operator.members()?, context)?;
        votes::await_expulsions(&operator, &operator.members()?, &delivery, context)?;
        text += &delivery.to_string();
        parcel = delivery.parcel;
    }
    text += match (due.is_empty() && unsent.is_empty(), later.is_empty(), args.yes) {
        (_, true, true) if parcel.is_some() => "\nThe folder has the layout's nodes.",
        (true, true, false) if !roster.is_confirmed() => {
            "The folder has the layout's nodes. The registry may not have heard of every change."
        }
        (true, true, _) => "The overlay matches the layout.",
        (false, _, false) => "Nothing was changed. Add --yes to do this.",
        (false, true, true) => "The overlay now matches the layout.",
        _ => "Run this again for the rest, once the nodes are healthy.",
    };
    let due = Vec::from_iter(due.iter().map(Step::to_string).chain(unsent));
    Ok(Report::new(text, json!({"steps": due, "later": later, "done": args.yes, "parcel": parcel})))
}

/// What each group stores that loses an origin.
fn storage_of_groups(
    steps: &[Step],
    roster: &Roster,
    context: &Context,
) -> Result<BTreeMap<Label, Storage>> {
    let mut storage = BTreeMap::new();
    for step in steps {
        if let Step::Expel(origin @ Member { group: Some(group), .. }) = step
            && !storage.contains_key(group)
        {
            storage.insert(group.clone(), roster.storage(origin, context)?);
        }
    }
    Ok(storage)
}

/// A new replica joins a sole voter, as after a recovery, only once all others answer or are expelled.
/// So those that are down go at once, which changes no majority.
fn hasten_lost_replicas(
    plan: &mut [(Step, Option<String>)],
    seen: &Seen,
    context: &Context,
) -> Result<()> {
    let is_lost = |it: &Member| it.role == Role::Registry && seen.of(it) == Condition::Absent;
    let lost = Vec::from_iter(plan.iter_mut().filter_map(|(step, obstacle)| match step {
        Step::Expel(member) if obstacle.is_some() && is_lost(member) => Some((member, obstacle)),
        _ => None,
    }));
    if !lost.is_empty()
        && let Some(voter) = votes::sole_voter(context)?
    {
        for (_, obstacle) in lost.into_iter().filter(|(member, _)| member.id != voter) {
            *obstacle = None;
        }
    }
    Ok(())
}

/// Changes the operator's folder, and says what the operator must then do.
fn carry_out(operator: &Operator, step: &Step) -> Result<String> {
    let copy = |member: &Member| {
        let (id, folder) = (&member.id, operator.node_folder(&member.id));
        format!(
            "Copy {} to the host of {id}, and start it.\n{}",
            folder.display(),
            seeds_advice(member)
        )
    };
    Ok(match step {
        Step::Add(spec) => {
            let data_root = operator.data_root()?.unwrap_or_else(|| DATA_ROOT.into());
            copy(&operator.add(spec, &data_root)?)
        }
        Step::Readdress(member, outgoing) => {
            let member = operator.with_outgoing(member, outgoing.clone())?;
            operator.reissue(&member)?;
            copy(&member)
        }
        Step::Expel(member) => {
            operator.keep(&operator.with_standing(member, Standing::Expelled)?)?;
            seeds_advice(member).to_owned()
        }
    })
}
