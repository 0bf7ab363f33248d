//! `ridgeline registry redo`.

mod accord;
mod labels;
mod reruns;
mod rollbacks;
mod signatures;

use std::collections::{BTreeSet, HashSet};

use anyhow::{Result, anyhow};
use indicatif::DecimalBytes;
use ridgeline_proof::catalogue::lost::{KnownAccounts, LostChanges, act_of};
use ridgeline_proof::{Era, KeyId, Label, Name, Publisher, SecretKey, Tables};
use ridgeline_publisher::{Fault, discard_lost_changes, known_accounts, lost_changes};
use ridgeline_registry_client::{Error, NameState, Refusal, RegistryClient};
use ridgeline_retiring::Redo;
use serde_json::json;
use tokio::time::{Instant, sleep};

use self::accord::Accord;
use self::signatures::LostSignatures;
use super::pool::{COPY_PATIENCE, COPY_PAUSE};
use super::{paywall, retire};
use crate::context::Context;
use crate::exit::Exit;
use crate::output::{Report, excerpt};
use crate::registry::{self, failed};

#[derive(clap::Args)]
pub struct Args {
    /// Say what would be done, but change nothing
    #[arg(long, conflicts_with_all = ["force", "discard"])]
    dry_run: bool,
    /// Resume delivery even if an origin does not answer, too few remember, or a change cannot be made again
    #[arg(long)]
    force: bool,
    /// Make nothing again, for good, and resume delivery of all that the backup has
    #[arg(long)]
    discard: bool,
    /// Go by this origin's word alone, if no second one bears it out
    // Off, because a stolen origin could have the root key sign its ticket keys. Turn it on once you have
    // read what that origin tells. It has no gain to measure. See journal/retiring-by-record.md.
    #[arg(long, value_name = "ORIGIN", conflicts_with = "discard")]
    trust: Option<Label>,
}

pub fn run(args: &Args, context: &Context) -> Result<Report> {
    // It must hear the origins first, so nothing of it could wait in an outbox.
    let operator = registry::as_operator(context.config()?)?;
    if !args.dry_run {
        operator.check_may_change().map_err(failed)?;
    }
    context.block_on(redo(args, &operator, &context.config()?.root_key()?))
}

async fn redo(args: &Args, operator: &RegistryClient, root: &SecretKey) -> Result<Report> {
    let seating = operator.seats().await.map_err(failed)?.in_force;
    let Some(era) = seating.and_then(|seating| seating.era) else {
        return Err(Exit::NotFound.because(anyhow!("the registry was not restored or recovered")));
    };
    let tables = operator.tables().await.map_err(failed)?;
    let is_waiting = !operator.awaited_origins().await.map_err(failed)?.is_empty();
    let mut silent = Vec::new();
    let accord = Accord::new(&tables, args.trust.clone());
    let mut accounts = Vec::new();
    // Once delivery has resumed, the accounts are as the operator wants them.
    if is_waiting && !args.discard {
        accounts = accounts_to_redo(operator, &tables, &era, &accord, &mut silent).await?;
    }
    let mut lost = None;
    let mut doubts = Vec::new();
    if !args.discard {
        (lost, doubts) = changes_to_redo(operator, &tables, &era, &accord, &mut silent).await?;
    }

    let mut refusals = Vec::new();
    let mut deleted = Vec::new();
    let mut unfinished = Vec::new();
    for account in accounts.iter().filter(|_| !args.dry_run) {
        tracing::info!("signing: {}", describe_account(account).trim_end());
        // The backup may have deltas that were deleted when a folder became paid.
        let first = first_stage(account, &tables);
        match paywall::set_deleting_deltas(operator, root, &first).await {
            Err(Error::Refused(why)) => refusals.push(format!("{}: {why}", account.name)),
            outcome => deleted.extend(outcome.map_err(failed)?),
        }
        if first != *account {
            unfinished.push(Publisher { serial: account.serial + 1, ..account.clone() });
        }
    }
    // Once delivery has resumed, only `--revive` brings one of these back.
    if let Some(lost) = lost.as_mut().filter(|_| !is_waiting) {
        lost.withdrawn.clear();
    }
    let mut withdrawn = Vec::new();
    if let Some(lost) = lost.as_ref().filter(|_| is_waiting) {
        let rolled_back = rollbacks::lost_releases(operator, lost).await.map_err(failed)?;
        withdrawn.extend(&lost.withdrawn | &rolled_back);
    }
    if !args.dry_run {
        match operator.bar(&withdrawn).await {
            Err(Error::Refused(why)) => {
                doubts.push(format!("some withdrawn names can be published again: {why}"));
            }
            outcome => outcome.map_err(failed)?,
        }
    }
    let mut redo = Redo::default();
    let mut resign = Vec::new();
    let mut is_left_behind = false;
    let mut text = if args.discard {
        answers(discard_lost_changes(operator.identity(), &tables, era.number).await, &mut silent);
        "The origins that answered have discarded the lost retires and moves.\n".to_owned()
    } else {
        match &lost {
            Some(lost) => {
                redo = Redo::run(operator, lost, args.dry_run).await.map_err(retire::failed)?;
                let signatures = LostSignatures::find(operator, &tables, lost).await;
                let LostSignatures { obstacles, reminders, has_left_behind } =
                    signatures.map_err(failed)?;
                redo.obstacles.extend(obstacles);
                resign = reminders;
                is_left_behind = has_left_behind;
                let labels = labels::missing(operator, &tables, era.number, lost, &redo).await;
                redo.obstacles.extend(labels.map_err(failed)?);
                if !args.dry_run {
                    doubts.extend(rerun_doubt(reruns::record_overtaken(operator, lost).await)?);
                }
                drop_served(operator, &mut withdrawn, &redo).await.map_err(failed)?;
                describe(&redo, args.dry_run)
            }
            None => String::new(),
        }
    };
    // Only now, since no heir can copy what had been deleted.
    for account in unfinished {
        match finish_account(operator, root, &account).await {
            Err(Error::Refused(why)) => refusals.push(format!("{}: {why}", account.name)),
            outcome => outcome.map_err(failed)?,
        }
    }
    let is_last_run =
        args.force || [&silent, &doubts, &refusals, &redo.obstacles].iter().all(|it| it.is_empty());
    if let Some(lost) = lost.as_ref().filter(|_| is_last_run && !args.dry_run) {
        doubts.extend(rerun_doubt(reruns::record_rollouts(operator, lost, era.number).await)?);
    }
    text += &excerpt(
        "These lost names had been withdrawn or rolled back, and now need --revive:",
        &withdrawn,
    );
    text += &excerpt("Run these again before you revoke the keys that they name:", &resign);
    text.extend(accounts.iter().map(describe_account));
    text += &excerpt("These deltas showed parts of paid folders, and are deleted:", &deleted);
    text += &excerpt("The registry refused these accounts:", &refusals);
    text += &excerpt("These origins did not answer, and may have heard of more:", &silent);
    if !silent.is_empty() {
        text += "If one was expelled after the backup, run `overlay sync`.\n";
    }
    text += &excerpt("More may have been lost:", &doubts);
    // Until delivery resumes no `key undo` can have run, so only later can this overrule one.
    let revoked = match &lost {
        Some(lost) if !is_waiting && !args.dry_run => revoked_authors(lost, &redo, &tables),
        _ => Vec::new(),
    };
    text += &excerpt(
        "These revoked keys had made some of the changes. Run `key undo` now for each that was stolen, \
         even if you have run it before:",
        &revoked,
    );

    let is_whole = [&silent, &doubts, &refusals, &redo.obstacles].iter().all(|it| it.is_empty());
    if !is_whole && !args.force {
        if is_waiting {
            text += "Delivery still waits. Mend that and run this again, or add --force.";
        }
        let error = anyhow!("\n{}", text.trim_end());
        return Err(if silent.is_empty() { error } else { Exit::Unavailable.because(error) });
    }
    if is_waiting && !args.dry_run {
        operator.settle_era(era.number).await.map_err(failed)?;
        text += "Delivery resumes.\n";
    }
    // The names are served for now, so this holds nobody's delivery back.
    if is_left_behind && !args.force && !args.dry_run {
        text += "Some names are back under a key that has been replaced, and go offline with it. Run \
                 `key resign` as listed.";
        return Err(anyhow!("\n{text}"));
    }
    if !revoked.is_empty() && !args.force {
        return Err(anyhow!("\n{}", text.trim_end()));
    }
    let json = json!({
        "restored": redo.restore, "channels": redo.channels, "retired": redo.retire,
        "accounts": accounts, "refused_accounts": refusals, "deleted_deltas": deleted,
        "deleted": redo.delete, "doubts": doubts, "withdrawn": withdrawn, "resign": resign,
        "obstacles": redo.obstacles, "silent": silent, "dry_run": args.dry_run,
    });
    Ok(Report::new(text, json))
}

/// The revoked keys that had acted on a name or channel which the `redo` has changed.
fn revoked_authors(lost: &LostChanges, redo: &Redo, tables: &Tables) -> Vec<KeyId> {
    let changed: HashSet<_> =
        redo.restore.iter().chain(&redo.retire).chain(redo.channels.keys()).collect();
    let acts = lost.acts.iter().filter_map(act_of).filter(|(name, _)| changed.contains(name));
    let keys: BTreeSet<_> = acts.filter_map(|(_, by)| by.key).collect();
    keys.into_iter().filter(|key| tables.is_revoked(*key)).collect()
}

/// Takes out the names that are live and stay so, since they have been revived.
async fn drop_served(
    operator: &RegistryClient,
    withdrawn: &mut Vec<Name>,
    redo: &Redo,
) -> Result<(), Error> {
    let leaving = HashSet::<&Name>::from_iter(&redo.retire);
    let mut states = operator.look_up(withdrawn).await?.into_iter();
    withdrawn.retain(|name| {
        !matches!(states.next(), Some(NameState::Bound(_))) || leaving.contains(name)
    });
    Ok(())
}

/// What to say if the registry has refused a record for reruns.
fn rerun_doubt(recorded: Result<(), Error>) -> Result<Option<String>> {
    match recorded {
        Err(Error::Refused(why)) => {
            Ok(Some(format!("a job that is run again can take its channel back: {why}")))
        }
        outcome => outcome.map(|()| None).map_err(failed),
    }
}

/// Without the removals of groups and the spread folders. Names that came since the restore may be in
/// the way of those, and must not keep a folder free.
fn first_stage(account: &Publisher, tables: &Tables) -> Publisher {
    let mut first = account.clone();
    if let Some(present) = tables.publishers.get(&account.name) {
        first.spread.clone_from(&present.spread);
        for handover in &mut first.pool.handovers {
            handover.is_done = present.pool.is_removed(&handover.from);
        }
    }
    first
}

/// Gives the heirs a while to copy.
async fn finish_account(
    operator: &RegistryClient,
    root: &SecretKey,
    account: &Publisher,
) -> Result<(), Error> {
    let began = Instant::now();
    loop {
        match operator.set_publisher(root.sign(account)).await {
            Err(Error::Refused(Refusal::GroupNotCopied { .. }))
                if began.elapsed() < COPY_PATIENCE =>
            {
                sleep(COPY_PAUSE).await;
            }
            outcome => return outcome,
        }
    }
}

async fn accounts_to_redo(
    operator: &RegistryClient,
    tables: &Tables,
    era: &Era,
    accord: &Accord,
    silent: &mut Vec<String>,
) -> Result<Vec<Publisher>> {
    let mut told = answers(known_accounts(operator.identity(), tables).await, silent);
    told.sort_by_key(|(_, known)| known.as_ref().map(|known| known.as_of));
    let plan = |known: &KnownAccounts| known.to_redo(tables, (era.branch.era, era.branch.sequence));
    let describe = |accounts: &Vec<_>| accounts.iter().map(describe_account).collect();
    let known = accord.choose(told, silent, async |known| Ok(plan(known)), describe).await?;
    Ok(known.as_ref().map(plan).unwrap_or_default())
}

/// Also says why those may not be all.
async fn changes_to_redo(
    operator: &RegistryClient,
    tables: &Tables,
    era: &Era,
    accord: &Accord,
    silent: &mut Vec<String>,
) -> Result<(Option<LostChanges>, Vec<String>)> {
    let mut told = answers(lost_changes(operator.identity(), tables, era.number).await, silent);
    told.sort_by_key(|(_, lost)| lost.as_ref().map(accord::extent));
    let mut doubts = Vec::from_iter(accord.passed_over(&told).iter().map(|origin| {
        format!(
            "{origin} knows of changes from before an earlier restore that the furthest origins \
             lack. Read them with `--trust {origin} --dry-run`"
        )
    }));
    accord.keep_shared(&mut told);
    let whole = told.iter().filter(|(_, lost)| lost.as_ref().is_some_and(|it| it.is_whole)).count();
    let plan =
        async |lost: &LostChanges| Redo::called_for(operator, lost).await.map_err(retire::failed);
    let lost = accord.choose(told, silent, plan, list_changes).await?;

    if whole < accord.origins_needed() || !lost.as_ref().is_some_and(|lost| lost.is_whole) {
        doubts.push(
            "too few origins remember all that came before the restore. Check `channel list`, `ls`, \
             `key list` and `publisher list` yourself"
                .to_owned(),
        );
    }
    for origin in lost.iter().flat_map(|lost| lost.forgotten_origins(tables)) {
        doubts.push(format!(
            "the registry has no record of {origin}; run `overlay sync` in the latest operator's folder"
        ));
    }
    Ok((lost, doubts))
}

/// Gives the answers, and notes who gave none and why.
fn answers<T>(all: Vec<(Label, Result<T, Fault>)>, silent: &mut Vec<String>) -> Vec<(Label, T)> {
    let mut answers = Vec::new();
    for (origin, answer) in all {
        match answer {
            Ok(answer) => answers.push((origin, answer)),
            Err(fault) => silent.push(format!("{origin} {fault}")),
        }
    }
    silent.sort();
    silent.dedup();
    answers
}

fn describe_account(account: &Publisher) -> String {
    let mut text = format!("{} gets its account back", account.name);
    let bytes = DecimalBytes(account.quota_bytes);
    text += &format!("\n  quota: {} names and {bytes}", account.quota_names);
    text += &format!("\n  first group: {}", account.group);
    for spread in &account.spread {
        text += &format!("\n  {}", super::spread::describe(spread).trim_end());
    }
    if let Some(paywall) = &account.paywall {
        text += &format!("\n  paid folders: {}", paywall.folders.join(", ").escape_debug());
        text += &format!("\n  ticket keys: {}", paywall.keys.escape_debug());
    }
    for group in &account.pool.added {
        text += &format!("\n  added group: {group}");
    }
    for handover in &account.pool.handovers {
        text += &format!("\n  group {} is drained into {}", handover.from, handover.to);
        if handover.is_done {
            text += ", and removed";
        }
    }
    text + "\n"
}

fn list_changes(redo: &Redo) -> String {
    let channels = redo.channels.iter().map(|(channel, target)| match target {
        Some(target) => format!("{channel} to {target}"),
        None => format!("{channel} is deleted"),
    });
    [
        excerpt("Brought back:", &redo.restore),
        excerpt("Channels moved:", &Vec::from_iter(channels)),
        excerpt("Retired:", &redo.retire),
        excerpt("Deleted:", &redo.delete),
        excerpt("Not made again; mend the cause and run this again:", &redo.obstacles),
    ]
    .concat()
}

fn describe(redo: &Redo, dry_run: bool) -> String {
    let text = list_changes(redo);
    if text.is_empty() {
        "No lost retire or move of a channel is left to make again.\n".to_owned()
    } else if dry_run {
        format!("A dry run: none of this was done.\n{text}")
    } else {
        text
    }
}
