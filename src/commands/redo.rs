//! `ridgeline registry redo`.

use anyhow::{Result, anyhow, ensure};
use ridgeline_publisher::lost_changes;
use ridgeline_retiring::Redo;
use serde_json::json;

use super::retire;
use crate::context::Context;
use crate::exit::Exit;
use crate::output::{Report, excerpt};
use crate::registry::{self, failed};

pub fn run(context: &Context, dry_run: bool) -> Result<Report> {
    let operator = registry::as_operator(context.config()?)?;
    context.block_on(async {
        let tables = operator.tables().await.map_err(failed)?;
        let mut known = Vec::new();
        let mut silent = Vec::new();
        for (origin, answer) in lost_changes(operator.identity(), &tables).await {
            match answer {
                Ok(lost) => known.extend(lost),
                Err(fault) => silent.push(format!("{origin} {fault}")),
            }
        }
        let silent = excerpt("These origins did not answer, and may have heard of more:", &silent);
        let Some(lost) = known.into_iter().max_by_key(|lost| (lost.reached, lost.has_all_channels))
        else {
            let exit = if silent.is_empty() { Exit::NotFound } else { Exit::Unavailable };
            let why = "no origin has kept what came before a restore or a recovery. If there was one, \
                       check `channel list` and `ls` yourself";
            return Err(exit.because(anyhow!("{why}\n{}", silent.trim_end())));
        };
        let redo = Redo::run(&operator, &lost, dry_run).await.map_err(retire::failed)?;
        let channels = redo.channels.iter().map(|(channel, target)| match target {
            Some(target) => format!("{channel} to {target}"),
            None => format!("{channel} is deleted"),
        });
        let mut text = [
            excerpt("Brought back:", &redo.restore),
            excerpt("Channels moved:", &Vec::from_iter(channels)),
            excerpt("Retired:", &redo.retire),
            excerpt("Not made again; mend the cause and run this again:", &redo.obstacles),
        ]
        .concat();
        if text.is_empty() {
            text += "No lost retire or move of a channel is left to make again.\n";
        } else if dry_run {
            text.insert_str(0, "A dry run: none of this was done.\n");
        }
        text += &silent;
        ensure!(redo.obstacles.is_empty(), "\n{}", text.trim_end());
        let json = json!({
            "restored": redo.restore, "channels": redo.channels, "retired": redo.retire,
            "dry_run": dry_run,
        });
        Ok(Report::new(text, json))
    })
}
