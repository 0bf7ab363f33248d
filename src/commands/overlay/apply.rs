//! `ridgeline overlay apply`: makes the overlay's members match a layout file.

use std::path::PathBuf;

use anyhow::Result;
use ridgeline_overlay::{Operator, Step, difference, pace, read_layout};
use ridgeline_proof::{Member, Standing};
use ridgeline_watch::Reading;
use serde_json::json;

use super::{DATA_ROOT, announce, seeds_advice, warn_of_weak_points};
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
    let operator = Operator::open(context.config()?.clone())?;
    let members = operator.members()?;
    let steps = difference(&members, &read_layout(&args.layout)?)?;
    let plan = pace(steps, &members, |member| Reading::of(member).is_whole());
    let (mut text, mut due, mut later) = (String::new(), Vec::new(), Vec::new());
    for (step, obstacle) in plan {
        match obstacle {
            None => {
                text += &format!("{step}\n");
                due.push(step);
            }
            Some(why) => later.push(format!("{step} ({why})")),
        }
    }
    later.iter().for_each(|step| text += &format!("later: {step}\n"));
    let mut after = members.clone();
    due.iter().for_each(|step| step.foresee(&mut after));
    warn_of_weak_points(&after);

    let mut parcel = None;
    if args.yes {
        for step in &due {
            text += &carry_out(&operator, step)?;
        }
        // Every record, so that running it again also delivers what an earlier run only issued.
        let delivery = announce(&operator, &operator.members()?, context)?;
        text += &delivery.to_string();
        parcel = delivery.parcel;
    }
    text += match (due.is_empty(), later.is_empty(), args.yes) {
        (true, true, _) => "The overlay matches the layout.",
        (false, _, false) => "Nothing was changed. Add --yes to do this.",
        (false, true, true) => "The overlay now matches the layout.",
        _ => "Run this again for the rest, once the nodes are healthy.",
    };
    let due = Vec::from_iter(due.iter().map(Step::to_string));
    Ok(Report::new(text, json!({"steps": due, "later": later, "done": args.yes, "parcel": parcel})))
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
