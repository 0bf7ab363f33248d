//! `ridgeline retire`.

use std::time::Duration;

use anyhow::{Context as _, Result, anyhow, ensure};
use indicatif::DecimalBytes;
use ridgeline_proof::Name;
use ridgeline_publisher::live::restore_channels;
use ridgeline_retiring::{Depth, Error, Recorded, Remains, Retire, Retired, Revive, Revived};
use serde_json::json;

use super::expire::span;
use super::mirror::book::{Holdings, Purges};
use super::publish;
use crate::context::Context;
use crate::exit::Exit;
use crate::output::{Report, excerpt};
use crate::registry;

#[derive(clap::Args)]
pub struct Args {
    /// A file, or a release with its files. It can never be bound to other content
    name: Name,
    /// Everything under NAME/ too, such as old replays or the files of a release that was cut short
    #[arg(long)]
    recursive: bool,
    /// Only what has been live for longer than this, such as 30d, and that nothing live needs
    #[arg(long, value_name = "SPAN", requires = "recursive", conflicts_with = "undo")]
    #[arg(value_parser = humantime::parse_duration)]
    older_than: Option<Duration>,
    /// Bring back what was retired, while origins still hold it. Uploads nothing
    #[arg(long, conflicts_with = "now")]
    undo: bool,
    /// Have origins delete it at once, so that it cannot be brought back. Needs the root key
    // This and `free` give back the room, or the name, at once, and have no gain to measure. Off,
    // because they end the hold that lets a retire be undone. Turn them on for a leak, or for a
    // name that a thief took. See journal/undoing.md.
    #[arg(long)]
    now: bool,
    /// Also let the names be bound to other content. Only for names that a revoked key published
    #[arg(long, requires = "now")]
    free: bool,
    /// Count the names, but change nothing
    #[arg(long)]
    dry_run: bool,
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let config = context.config()?;
    if args.now {
        registry::as_operator_for(config, "--now")?;
    }
    context.block_on(async {
        let (client, _) = registry::connect_for(config, &args.name).await?;
        let Args { recursive, older_than, dry_run, .. } = args;
        let name = args.name.clone();
        if args.undo {
            let revived = Revive { name, recursive, dry_run }.run(config, &client).await;
            let revived = revived.map_err(failed)?;
            if recursive && !dry_run && !revived.revival.names.is_empty() {
                let names = revived.revival.names.iter().map(|it| &it.binding.name).collect();
                let restored = restore_channels(&client, &args.name, &names).await;
                let advice =
                    "the names are back, but streams may lack their channels; see `channel log`";
                for channel in restored.map_err(registry::move_failed).context(advice)? {
                    tracing::info!("the channel {channel} is back");
                }
            }
            return report_undo(&args, &revived);
        }
        let depth = match args {
            Args { free: true, .. } => Depth::Free,
            Args { now: true, .. } => Depth::Purge,
            _ => Depth::Retire,
        };
        let retired = Retire { name, depth, recursive, older_than, dry_run }.run(&client).await;
        let retired = retired.map_err(failed)?;
        let mut purges = Purges::default();
        if args.now {
            let names = retired.withdrawal.changed().map(|item| &item.binding.name);
            purges = Holdings::find(config, Some(&client)).await.purges_of(&args.name, names);
        }
        report(&args, &retired, &purges)
    })
}

/// Gives the library's error its exit code.
pub fn failed(error: Error) -> anyhow::Error {
    match error {
        Error::Registry(error) => registry::failed(error),
        Error::Publisher(error) => publish::failed(error),
        error if error.is_temporary() => Exit::Unavailable.because(error),
        error => error.into(),
    }
}

/// What a purge has left, with what to do about it.
pub fn describe(remains: &Remains) -> String {
    let names = excerpt(
        "No edge serves it by its own name. But these names have the same content, or may have \
         copies of it, and keep it until they are deleted too:",
        &Vec::from_iter(&remains.names),
    );
    let origins = remains.origins.iter().map(|(origin, why)| format!("{origin} {why}"));
    let heading =
        "These origins may still have its bytes. Run this again once they can erase them:";
    names + &excerpt(heading, &Vec::from_iter(origins))
}

/// The names that have come back under a key which is being replaced, with what to do about it.
pub fn describe_left_behind(names: &[Name]) -> String {
    excerpt(
        "These are back, but under a key that is being replaced, and this machine lacks a later key or \
         a record of signing them. Run `key resign` again before that key is revoked:",
        names,
    )
}

/// How many names changed, and their length.
#[derive(Clone, Copy)]
struct Total {
    names: usize,
    bytes: u64,
}

impl Total {
    fn of<'a>(items: impl Iterator<Item = &'a Recorded>) -> Self {
        items.fold(Self { names: 0, bytes: 0 }, |sum, item| Self {
            names: sum.names + 1,
            bytes: sum.bytes.saturating_add(item.binding.length),
        })
    }

    /// The first line of a report.
    fn headline(self, args: &Args, [done, would]: [&str; 2]) -> String {
        let verb = if args.dry_run { would } else { done };
        format!("{verb} {}: {} names, {}", args.name, self.names, DecimalBytes(self.bytes))
    }
}

fn others_line(args: &Args, others: usize) -> String {
    match others {
        0 => String::new(),
        _ => format!(
            "{others} other names under {}/ are left; --recursive takes them too\n",
            args.name
        ),
    }
}

/// Fails if `--now` may have left some of the release's files served.
fn report(args: &Args, retired: &Retired, purges: &Purges) -> Result<Report> {
    let Retired { withdrawal, remains, counted_only, is_nothing_old } = retired;
    let name = &args.name;
    let total = Total::of(withdrawal.changed());
    let is_deleted = remains.is_empty() && withdrawal.unsure.is_empty();
    let mut text = match args {
        Args { older_than: Some(_), .. } if total.names == 0 => {
            format!("nothing under {name} is due")
        }
        _ if total.names == 0 => format!("{name} is already retired"),
        Args { free: true, .. } => total.headline(args, ["freed", "would free"]),
        Args { now: true, .. } if is_deleted => total.headline(args, ["deleted", "would delete"]),
        Args { now: true, .. } => total.headline(args, ["withdrew", "would withdraw"]),
        Args { dry_run: true, .. } => total.headline(args, ["retired", "would retire"]),
        _ => {
            total.headline(args, ["retired"; 2]) + ". While origins hold it, --undo brings it back"
        }
    };
    text += "\n";
    if let Some(counted) = counted_only {
        text += &format!(
            "The registry's leader has counted ages for only {}, so no name seems older\n",
            span(counted.as_secs())
        );
    } else if *is_nothing_old {
        text +=
            "Most replicas know of no name that old. To one with a new disk, every name is new\n";
    }
    text += &others_line(args, withdrawal.others);
    if let Some(why) = withdrawal.spared.first() {
        let count = withdrawal.spared.len();
        text += &format!("{count} names stay, since they are in use. For one: {why}\n");
    }
    text += &describe(remains);
    text += &purges.to_string();
    text += &excerpt(
        "These are left. The release's own publish is not known to have bound them, and its manifest \
         is unreadable or under a revoked key. Retire each that is one of its files, or give \
         --recursive if all are:",
        &withdrawal.unsure,
    );
    let is_done = withdrawal.unsure.is_empty() || !(args.now || withdrawal.lacks_manifest);
    ensure!(is_done, "{}", text.trim_end());
    let json = json!({
        "name": name, "names": total.names, "bytes": total.bytes, "other_names": withdrawal.others,
        "shared_names": withdrawal.spared.len(), "bytes_kept_by": remains.names,
        "bytes_may_be_on": Vec::from_iter(remains.origins.iter().map(|(origin, _)| origin)),
        "purge_at_mirrors": purges, "dry_run": args.dry_run,
    });
    Ok(Report::new(text, json))
}

/// Fails unless all that was asked for is back.
fn report_undo(
    args: &Args,
    Revived { revival, unstored, left_behind }: &Revived,
) -> Result<Report> {
    let total = Total::of(revival.names.iter());
    let left = [
        excerpt("These cannot come back, since origins no longer hold them:", &revival.gone),
        excerpt("These releases stay retired:", &revival.broken),
        excerpt(
            "These stay retired, since too few origins have their bytes; publish them again from \
             their sources:",
            &unstored.names,
        ),
        excerpt(
            "These stay offline, with any release that needs them, since their key is revoked and \
             this machine has no record of signing them. Undo this where they were published, or \
             publish them again from their sources, which uploads nothing:",
            &revival.unvouched,
        ),
    ]
    .concat();
    let behind = describe_left_behind(left_behind);
    if !left.is_empty() || !behind.is_empty() {
        let is_lost = unstored.is_lost
            || !revival.gone.is_empty()
            || revival.broken.iter().any(|broken| !broken.is_in_doubt);
        let exit = if !revival.unvouched.is_empty() {
            Exit::Revoked
        } else if is_lost {
            Exit::NotFound
        } else if left.is_empty() {
            Exit::Other
        } else {
            Exit::Unavailable
        };
        let came = if args.dry_run { "would come" } else { "came" };
        return Err(exit.because(anyhow!(
            "{} names {came} back.\n{}",
            total.names,
            (left + &behind).trim_end()
        )));
    }
    let headline = match total.names {
        0 => format!("{} is not retired", args.name),
        _ => total.headline(args, ["brought back", "would bring back"]),
    };
    let json = json!({
        "name": args.name, "names": total.names, "bytes": total.bytes, "other_names": revival.others,
        "shared_names": 0, "bytes_kept_by": [], "bytes_may_be_on": [], "purge_at_mirrors": [], "dry_run": args.dry_run,
        "deleted_earlier": revival.gone_earlier.len(),
    });
    let earlier = excerpt("These were retired earlier, and are deleted:", &revival.gone_earlier);
    Ok(Report::new(format!("{headline}\n{earlier}{}", others_line(args, revival.others)), json))
}
