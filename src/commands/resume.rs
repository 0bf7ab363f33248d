//! `ridgeline registry resume`, and what is left of `registry redo`.

use anyhow::{Result, anyhow, bail};
use ridgeline_proof::Label;
use ridgeline_registry_client::RegistryClient;
use serde_json::json;

use crate::context::Context;
use crate::exit::Exit;
use crate::output::Report;
use crate::registry::{self, failed};

#[derive(clap::Args)]
pub struct RedoArgs {
    /// Change nothing
    #[arg(long, conflicts_with_all = ["force", "discard"])]
    dry_run: bool,
    /// If delivery waits after a rewind, resume it
    #[arg(long)]
    force: bool,
    /// The same. It fails after a replay, since only `--rewind` goes back to a backup
    #[arg(long)]
    discard: bool,
    /// Has no effect
    #[arg(long, value_name = "ORIGIN", conflicts_with = "discard")]
    trust: Option<Label>,
}

pub fn run(context: &Context) -> Result<Report> {
    let operator = registry::as_operator(context.config()?)?;
    super::mirror::remind_registry(context)?;
    context.block_on(async {
        let era = waiting_era(&operator).await?;
        resume(&operator, era).await
    })
}

pub fn redo(args: &RedoArgs, context: &Context) -> Result<Report> {
    let operator = registry::as_operator(context.config()?)?;
    if !args.dry_run {
        super::mirror::remind_registry(context)?;
    }
    context.block_on(async {
        match waiting_era(&operator).await? {
            None if args.discard => bail!(
                "nothing was lost that could be discarded. To go back to the backup, restore it \
                 again with --rewind"
            ),
            Some(_) if !args.force && !args.discard => bail!(
                "the registry was rewound, and nothing is made again. Repeat the changes that you \
                 want, and then run `ridgeline registry resume`"
            ),
            era => resume(&operator, era).await,
        }
    })
}

/// The era, if its delivery waits for the operator.
async fn waiting_era(operator: &RegistryClient) -> Result<Option<u64>> {
    let seating = operator.seats().await.map_err(failed)?.in_force;
    let Some(era) = seating.and_then(|seating| seating.era) else {
        return Err(Exit::NotFound.because(anyhow!("the registry was not restored or recovered")));
    };
    Ok(operator.holds_back_delivery().await.map_err(failed)?.then_some(era.number))
}

async fn resume(operator: &RegistryClient, waiting_era: Option<u64>) -> Result<Report> {
    let Some(era) = waiting_era else {
        return Ok(Report::new("Delivery does not wait for you.", json!({"resumed": false})));
    };
    operator.settle_era(era).await.map_err(failed)?;
    Ok(Report::new("Delivery resumes.", json!({"resumed": true})))
}
