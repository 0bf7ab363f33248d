//! `ridgeline key undo`: takes back what stolen keys did.

use std::collections::BTreeMap;
use std::time::SystemTime;

use anyhow::{Result, anyhow, bail};
use ridgeline_config::Config;
use ridgeline_proof::{KeyId, Label, Name, Tables};
use ridgeline_publisher::Publisher;
use ridgeline_registry_client::{Life, Refusal};
use ridgeline_retiring::{
    Damage, Error, Original, Recorded, Recovered, Recovery, Since, Tasks, Theft,
};
use serde_json::json;

use super::expire::span;
use super::ls::publisher_of;
use super::{publish, retire};
use crate::context::Context;
use crate::exit::Exit;
use crate::listing::{self, Zone};
use crate::output::{Report, excerpt};
use crate::registry::{self, failed};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("discarding").args(["discard", "discard_under"]))]
pub struct Args {
    /// The stolen keys, all of one publisher. They must be revoked
    #[arg(required = true)]
    key_id: Vec<KeyId>,
    /// When the thief began: a UTC time such as 2027-01-05T03:00:00Z, a span before now such as
    /// 36h, or an entry number from `channel log`
    #[arg(long, value_name = "WHEN", value_parser = Start::parse)]
    since: Start,
    /// Also sign the older names that this machine has no record of. WHEN must then be no span
    // It brings back names whose sources and record are both gone, and has no gain to measure. Off,
    // because with a start that is too late it signs the thief's names. Turn it on once you have
    // checked the names that the command lists. See journal/retiring-by-record.md.
    #[arg(long)]
    trust_older: bool,
    /// Sign the names at and under this one as yours, whatever their age. May be repeated
    #[arg(long, value_name = "NAME", value_parser = parse_path)]
    keep: Vec<String>,
    /// Discards nothing, since the newer names may be from other machines of yours. Fails if
    /// any is left. Give --discard-under
    #[arg(long, hide = true)]
    discard: bool,
    /// Retire the newer names at or under this one that this machine has no record of, as the
    /// thief's. May be repeated
    #[arg(long, value_name = "NAME", value_parser = parse_path)]
    discard_under: Vec<String>,
    /// Delete what is discarded at once, and free its names for other content. Needs the root key
    // Off for the reason that `retire --now` is. Turn it on if what the thief published must not
    // stay on any disk. It has no gain to measure. See journal/undoing.md.
    #[arg(long, requires = "discarding")]
    now: bool,
    /// Say what would be done, but change nothing
    #[arg(long)]
    dry_run: bool,
}

#[derive(Clone, Copy)]
struct Start {
    since: Since,
    /// A span ends now, so the same words mean a later start each time.
    is_span: bool,
}

impl Start {
    fn parse(text: &str) -> Result<Self, &'static str> {
        if let Ok(entry) = text.parse() {
            return Ok(Self { since: Since::Entry(entry), is_span: false });
        }
        // A local time would have the thief's names signed, or the owner's discarded.
        let time = listing::parse_time(text, Zone::Required).ok_or(
            "expected a time in UTC that ends in Z, such as 2027-01-05T03:00:00Z, a span such as \
             36h, or an entry number",
        )?;
        let moment = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
        Ok(Self { since: Since::Time(moment), is_span: humantime::parse_duration(text).is_ok() })
    }
}

/// A name, or a whole publisher such as `/studio`.
fn parse_path(text: &str) -> Result<String> {
    let path = text.trim_end_matches('/');
    publisher_of(path).map(|_| path.to_owned())
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let config = context.config()?;
    if args.trust_older && args.since.is_span {
        let why = "a span begins later each time that it is given, so --trust-older needs a time or \
                   an entry number";
        return Err(Exit::Usage.because(anyhow!(why)));
    }
    if args.now {
        registry::as_operator_for(config, "--now")?;
    }
    let theft = Theft {
        keys: args.key_id.clone(),
        since: args.since.since,
        trusts_older: args.trust_older,
        keep: args.keep.clone(),
        discard: args.discard_under.clone(),
    };
    let recovery = Recovery { theft, frees: args.now, dry_run: args.dry_run };
    context.block_on(async {
        let (_, tables) = registry::connect(config, None).await?;
        let publisher = publisher_with(config, &tables, &args.key_id)?;
        let owner = Publisher::connect(config, &publisher).await.map_err(publish::failed)?;
        let (client, _) = registry::connect(config, Some(publisher)).await?;
        if !args.dry_run {
            super::lineage::vouch(&owner).await;
        }
        let recovered = recovery.run(&client, &owner).await.map_err(retire::failed)?;
        report(&args, &tables, &recovered)
    })
}

/// The publisher of these keys, which must be revoked.
fn publisher_with(config: &Config, tables: &Tables, keys: &[KeyId]) -> Result<Label> {
    let mut publishers = Vec::new();
    for &id in keys {
        let row = tables.keys.get(&id).ok_or_else(|| failed(Refusal::UnknownKey(id)))?;
        if !row.is_revoked() {
            bail!(Error::NotRevoked(id));
        }
        publishers.push(row.open(&config.anchor)?.publisher().clone());
    }
    publishers.dedup();
    let several = |_| Exit::Usage.because(anyhow!("undo one publisher's keys at a time"));
    let [publisher] = <[Label; 1]>::try_from(publishers).map_err(several)?;
    Ok(publisher)
}

/// Fails unless nothing is left to do.
fn report(args: &Args, tables: &Tables, recovered: &Recovered) -> Result<Report> {
    let Recovered { done, left, obstacles, damage, trusted, unfreed, remains, left_behind } =
        recovered;
    let discarded =
        |item: &Recorded| [done, left].iter().any(|tasks| tasks.discard.contains(item.name()));
    let unknown = damage.unknown.iter().filter(|item| item.life != Life::Gone && !discarded(item));
    let is_served =
        |item: &&Recorded| item.life == Life::Live && !tables.is_revoked(item.binding.key);
    let (served, offline): (Vec<_>, Vec<_>) = unknown.partition(is_served);
    let mut text = describe(args, recovered);
    text += &excerpt(
        "Left offline, since they are newer and this machine has no record of them. Publish those \
         that are yours again from their sources or give --keep, and --discard-under for the \
         thief's:",
        &with_entries(offline.iter().copied().filter(|item| item.life == Life::Live)),
    );
    text += &excerpt(
        "These count as yours only since they are older, the newest first. If any is the thief's, \
         give an earlier --since:",
        &newest_first(trusted),
    );
    text += &retire::describe(remains);

    let mut trouble = doubts(damage, &served) + &retire::describe_left_behind(left_behind);
    let would_discard = |item: &&Recorded| args.now || item.life == Life::Live;
    if args.discard && served.iter().chain(&offline).any(would_discard) {
        trouble += "The undo discards nothing with a bare --discard, since the newer names may be from \
                    other machines of yours. Give --discard-under NAME for those that are the thief's.\n";
    }
    if *left != Tasks::default() {
        trouble += &format!(
            "{} names, {} channels and {} expiries are not put right; mend the cause and run this \
             again.\n{}",
            left.name_count(),
            left.channels.len(),
            left.expiries.len(),
            excerpt("In the way:", obstacles),
        );
    }
    if args.dry_run {
        text = format!("A dry run: none of this was done.\n{text}{trouble}");
    } else if !trouble.is_empty() {
        bail!("\n{text}{}", trouble.trim_end());
    }
    let (moved, deleted) = moves(done);
    let unknown = done.discard.iter().chain(served.into_iter().chain(offline).map(Recorded::name));
    let json = json!({
        "key_id": args.key_id[0], "key_ids": args.key_id, "resigned": done.sign.len(),
        "restored": done.restore, "retired_again": done.retire_again,
        "deleted_again": done.delete_again, "undeleted": names(&damage.undeleted),
        "hiding": names(&damage.hiding),
        "half_undone": Vec::from_iter(damage.half_undone.iter().map(|(name, _)| name)),
        "channels_moved": moved, "channels_deleted": deleted, "expiries": done.expiries,
        "not_restored": names(&damage.lost), "unknown": Vec::from_iter(unknown),
        "undated": names(&damage.undated), "unvouched": names(&damage.unvouched),
        "left_alone": damage.overruled.len(), "dry_run": args.dry_run,
        "discarded": !args.discard_under.is_empty(), "not_freed": unfreed,
    });
    Ok(Report::new(text, json))
}

fn describe(args: &Args, recovered: &Recovered) -> String {
    let Recovered { done, damage, unfreed, .. } = recovered;
    let (moved, deleted) = moves(done);
    let moved = Vec::from_iter(moved.iter().map(|(channel, to)| format!("{channel} to {to}")));
    let expiries =
        Vec::from_iter(done.expiries.iter().map(|(folder, seconds)| expiry(folder, *seconds)));
    let overruled = damage.overruled.iter();
    let overruled = overruled.map(|(name, by)| format!("{name}, by {}", listing::actor(*by)));
    let fate = if args.now { "Deleted and freed" } else { "Retired" };
    [
        format!("Signed again: {} names\n", done.sign.len()),
        excerpt("Brought back:", &Vec::from_iter(&done.restore)),
        excerpt("Retired again:", &Vec::from_iter(&done.retire_again)),
        excerpt("Deleted again:", &Vec::from_iter(&done.delete_again)),
        excerpt("Channels put back:", &moved),
        excerpt("Channels deleted:", &deleted),
        excerpt("Expiries put back:", &expiries),
        excerpt(
            format!("{fate}, as the thief's:"),
            &Vec::from_iter(done.discard.difference(unfreed)),
        ),
        excerpt(
            "Deleted as the thief's, but not freed, since a valid key has signed them:",
            &Vec::from_iter(unfreed),
        ),
        excerpt(
            "Left alone, since a valid key changed them after the thief. If the thief has that key \
             too, revoke it and undo both:",
            &Vec::from_iter(overruled),
        ),
    ]
    .concat()
}

/// What only the owner can do or decide. The `served` names are newer, and nothing vouches for them.
fn doubts(damage: &Damage, served: &[&Recorded]) -> String {
    let expiries = damage.unvouched_expiries.iter();
    let expiries = Vec::from_iter(expiries.map(|(folder, seconds)| expiry(folder, Some(*seconds))));
    let half_undone =
        Vec::from_iter(damage.half_undone.iter().map(|(name, was)| original(name, was)));
    [
        excerpt("Not brought back; publish these again from their sources:", &names(&damage.lost)),
        excerpt(
            "Not signed, since this machine has no record of them. They are older than --since, and \
             the newest come first. If all are yours, add --trust-older. Otherwise give an earlier \
             --since:",
            &newest_first(&damage.unvouched),
        ),
        excerpt(
            "These expiries are not put back, since a stolen key had set them. If they are yours, \
             set them again or add --trust-older:",
            &expiries,
        ),
        excerpt(
            "Not signed, since they may be from before the theft or from after. Give --keep for \
             yours, or give --since the first entry that is the thief's. Until then --now discards \
             nothing:",
            &with_entries(&damage.undated),
        ),
        excerpt(
            "These revoked keys changed the same names or channels since then. Name them too if they \
             were stolen, or else give a later --since:",
            &Vec::from_iter(&damage.suspects),
        ),
        excerpt(
            "Still served, since a valid key has signed them again, but a stolen key published them \
             since then. Give --keep for yours, and --discard-under for the thief's:",
            &with_entries(served.iter().copied()),
        ),
        excerpt(
            "A valid key has put these back to what a stolen key had made them, as an undo with a later \
             --since does. This is how the thief found them. Make each so again with `channel set`, \
             `retire` or `expire`, or give --keep for it if it is right as it is:",
            &half_undone,
        ),
        excerpt(
            "These are offline, and hide the files of the channel that they are under. Retire them, or \
             give --discard-under for the thief's:",
            &with_entries(&damage.hiding),
        ),
        excerpt(
            "These had been deleted, and a stolen key published them again. Origins keep them until \
             their hold ends, or until you give --discard-under for them with --now:",
            &names(&damage.undeleted),
        ),
    ]
    .concat()
}

fn original(name: &Name, was: &Original) -> String {
    match was {
        Original::Live => format!("{name}: live"),
        Original::Retired => format!("{name}: retired"),
        Original::Target(Some(target)) => format!("{name}: at {target}"),
        Original::Target(None) => format!("{name}: no such channel"),
        Original::Expiry(seconds) => format!("the expiry of {}", expiry(name, *seconds)),
    }
}

/// The channels that go back to a name, and those that are deleted.
fn moves(tasks: &Tasks) -> (BTreeMap<&Name, &Name>, Vec<&Name>) {
    let mut moved = BTreeMap::new();
    let mut deleted = Vec::new();
    for (channel, was) in &tasks.channels {
        match was {
            Some(release) => _ = moved.insert(channel, release),
            None => deleted.push(channel),
        }
    }
    (moved, deleted)
}

fn expiry(folder: &Name, seconds: Option<u64>) -> String {
    match seconds {
        Some(seconds) => format!("{folder}: {}", span(seconds)),
        None => format!("{folder}: none"),
    }
}

fn names(items: &[Recorded]) -> Vec<&Name> {
    items.iter().map(Recorded::name).collect()
}

/// Each name with the entry that first bound it and the mark of its machine, oldest first.
fn with_entries<'a>(items: impl IntoIterator<Item = &'a Recorded>) -> Vec<String> {
    let mut items = Vec::from_iter(items);
    items.sort_by_key(|item| item.first);
    let describe = |item: &Recorded| {
        let machine = item.publish.machine.map(|mark| format!(", machine {:08x}", mark >> 32));
        format!("{} (entry {}{})", item.name(), item.first, machine.unwrap_or_default())
    };
    items.into_iter().map(describe).collect()
}

fn newest_first(items: &[Recorded]) -> Vec<String> {
    with_entries(items).into_iter().rev().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_that_may_be_local_is_refused() {
        for utc in ["2027-01-05T03:00:00Z", "2027-01-05 03:00:00Z", "2027-01-05T03:00:00.5+00:00"] {
            assert_eq!(Start::parse(utc).unwrap().since, Since::Time(1_799_118_000), "{utc}");
        }
        for local in ["2027-01-05 03:00:00", "2027-01-05T03:00:00.000+02:00"] {
            assert!(Start::parse(local).is_err(), "{local}");
        }
        assert!(Start::parse("36h").unwrap().is_span);
    }
}
