//! What `key undo` prints.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use ridgeline_proof::Name;
use ridgeline_publisher::Vouched;
use ridgeline_registry_client::{Known, Life};
use serde_json::json;

use super::damage::Damage;
use super::{Args, to_discard};
use crate::output::{Report, excerpt};

/// Changes that are planned, left over or done.
#[derive(Clone, PartialEq)]
pub struct Tasks {
    sign: BTreeSet<Name>,
    restore: BTreeSet<Name>,
    retire_again: BTreeSet<Name>,
    discard: BTreeSet<Name>,
    channels: BTreeMap<Name, Option<Name>>,
}

fn names<'a, All: FromIterator<Name>>(known: impl IntoIterator<Item = &'a Known>) -> All {
    known.into_iter().map(|it| it.binding.name.clone()).collect()
}

impl Tasks {
    pub fn of(args: &Args, damage: &Damage) -> Self {
        Self {
            sign: names(&damage.unsigned),
            restore: names(&damage.retired),
            retire_again: names(&damage.revived),
            discard: names(&to_discard(args, damage)),
            channels: damage.channels.clone(),
        }
    }

    fn lists(&self) -> [&BTreeSet<Name>; 4] {
        [&self.sign, &self.restore, &self.retire_again, &self.discard]
    }

    fn lists_mut(&mut self) -> [&mut BTreeSet<Name>; 4] {
        [&mut self.sign, &mut self.restore, &mut self.retire_again, &mut self.discard]
    }

    pub fn is_empty(&self) -> bool {
        self.lists().iter().all(|list| list.is_empty()) && self.channels.is_empty()
    }

    pub fn extend(&mut self, more: &Self) {
        for (list, more) in self.lists_mut().into_iter().zip(more.lists()) {
            list.extend(more.iter().cloned());
        }
        self.channels.extend(more.channels.clone());
    }
}

/// The names that only `--since` says are the owner's.
pub fn on_trust(damage: &Damage, record: &Vouched) -> String {
    let mut newest =
        Vec::from_iter(damage.unsigned.iter().filter(|it| !record.contains(&it.binding)));
    newest.sort_by_key(|it| std::cmp::Reverse(it.first));
    excerpt(
        "These count as yours only since they are older, the newest first. If any is the thief's, \
         give an earlier --since:",
        &with_entries(newest),
    )
}

pub fn dry_run(args: &Args, planned: &Tasks, damage: &Damage, notes: &str) -> Report {
    let (text, json) = describe(args, planned, damage);
    Report::new(format!("A dry run: none of this was done.\n{text}{notes}{}", doubts(damage)), json)
}

/// `damage` and `left` are as they are after the repair. Fails unless nothing is left.
pub fn outcome(
    args: &Args,
    planned: Tasks,
    left: &Tasks,
    damage: &Damage,
    obstacles: &[String],
    notes: &str,
) -> Result<Report> {
    let (mut done, lost) = (planned, names::<BTreeSet<_>>(&damage.lost));
    for (list, left) in done.lists_mut().into_iter().zip(left.lists()) {
        list.retain(|name| !left.contains(name) && !lost.contains(name));
    }
    done.channels.retain(|channel, was| damage.target(channel) == was.as_ref());
    let (text, json) = describe(args, &done, damage);
    let mut trouble = doubts(damage);
    if !left.is_empty() {
        let count = left.lists().into_iter().flatten().collect::<BTreeSet<_>>().len();
        trouble += &format!(
            "{count} names and {} channels are not put right; mend the cause and run this again.\n{}",
            left.channels.len(),
            excerpt("In the way:", obstacles),
        );
    }
    if !trouble.is_empty() {
        bail!("\n{text}{notes}{}", trouble.trim_end());
    }
    Ok(Report::new(text + notes, json))
}

fn with_entries(names: Vec<&Known>) -> Vec<String> {
    names.iter().map(|it| format!("{} (entry {})", it.binding.name, it.first)).collect()
}

/// What the arguments leave open.
fn doubts(damage: &Damage) -> String {
    let mut undated: Vec<_> = damage.undated.iter().collect();
    undated.sort_by_key(|it| it.first);
    let undated = excerpt(
        "Left offline, since they may be from before the theft or from after. Give --since the \
         first entry that is the thief's; `ls --json` shows each name's:",
        &with_entries(undated),
    );
    let suspects = excerpt(
        "These revoked keys changed the same names or channels since then. Name them too if they \
         were stolen, or else give a later --since:",
        &Vec::from_iter(&damage.suspects),
    );
    let misjudged = excerpt(
        "Still served, since a run with a later --since signed them as yours. Retire those that are \
         the thief's, and publish the others again from this machine:",
        &with_entries(damage.misjudged.iter().collect()),
    );
    undated + &suspects + &misjudged
}

fn describe(args: &Args, tasks: &Tasks, damage: &Damage) -> (String, serde_json::Value) {
    let (mut moved, mut deleted) = (BTreeMap::new(), Vec::new());
    for (channel, was) in &tasks.channels {
        match was {
            Some(release) => _ = moved.insert(channel, release),
            None => deleted.push(channel),
        }
    }
    let moves: Vec<_> = moved.iter().map(|(channel, to)| format!("{channel} to {to}")).collect();
    let is_left = |it: &&Known| it.life != Life::Gone && !args.discard;
    let offline: Vec<_> = names(damage.unknown.iter().filter(is_left));
    let lost: Vec<_> = names(&damage.lost);
    let fate = if args.now { "Deleted and freed" } else { "Retired" };
    let list = |heading: &str, names: &BTreeSet<Name>| excerpt(heading, &Vec::from_iter(names));
    let text = [
        format!("Signed again: {} names\n", tasks.sign.len()),
        list("Brought back:", &tasks.restore),
        list("Retired again:", &tasks.retire_again),
        excerpt("Channels put back:", &moves),
        excerpt("Channels deleted:", &deleted),
        list(&format!("{fate}, since this machine has no record of them:"), &tasks.discard),
        excerpt("Not brought back; publish these again from their sources:", &lost),
        excerpt(
            "Left alone, since a valid key changed them after the thief. If the thief has that key \
             too, revoke it and undo both:",
            &damage.overruled,
        ),
        excerpt(
            "Left offline, since they are newer and this machine has no record of them. Publish \
             those that are yours again from their sources, then run this with --discard:",
            &offline,
        ),
        "Expiries keep no log, so any that the thief set or removed are not put back; check them \
         with `expire /PUBLISHER`\n"
            .to_owned(),
    ];
    let unknown: Vec<_> = tasks.discard.iter().chain(&offline).collect();
    let json = json!({
        "key_id": args.key_id[0], "key_ids": args.key_id, "resigned": tasks.sign.len(),
        "restored": tasks.restore, "retired_again": tasks.retire_again,
        "channels_moved": moved, "channels_deleted": deleted, "not_restored": lost,
        "unknown": unknown, "undated": names::<Vec<_>>(&damage.undated),
        "left_alone": damage.overruled.len(), "discarded": args.discard, "dry_run": args.dry_run,
    });
    (text.concat(), json)
}
