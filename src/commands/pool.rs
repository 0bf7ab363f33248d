//! The options of `ridgeline publisher set` that add and remove origin groups.

use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, anyhow, ensure};
use ridgeline_control::Identity;
use ridgeline_proof::{Handover, Label, Publisher, Tables};

use crate::context::Context;
use crate::exit::Exit;

/// How long `--remove-group` waits for the copying to end.
pub(super) const COPY_PATIENCE: Duration = Duration::from_secs(10);
pub(super) const COPY_PAUSE: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct PoolArgs {
    /// Give it one more origin group. Each upload goes to one that has room. May be repeated
    #[arg(long, value_name = "GROUP")]
    add_group: Vec<Label>,
    /// Send no more to one of its groups, and have another copy all that it has there. This cannot be undone
    #[arg(long, value_name = "GROUP=HEIR", value_parser = parse)]
    drain_group: Vec<Handover>,
    /// Stop using a drained group, whose origins then delete the publisher's files. Exits 5 until all are copied
    #[arg(long, value_name = "GROUP")]
    remove_group: Vec<Label>,
}

impl PoolArgs {
    /// Whether it empties this group.
    pub fn drains(&self, group: &Label) -> bool {
        self.drain_group.iter().any(|handover| handover.from == *group)
    }

    /// Changes the account. Gives the groups that take names because of that, and so must have origins.
    pub fn apply(&self, account: &mut Publisher) -> Result<Vec<Label>> {
        for group in &self.add_group {
            ensure!(
                account.pool.handover_of(group).is_none(),
                "{group} has been drained, and cannot come back; give the new group another name"
            );
            if *group != account.group && !account.pool.added.contains(group) {
                account.pool.added.push(group.clone());
            }
        }
        for new @ Handover { from, to, .. } in &self.drain_group {
            if let Some(old) = account.pool.handover_of(from) {
                ensure!(old.to == *to, "{from} is drained into {} already", old.to);
                continue;
            }
            ensure!(account.groups().contains(from), "{from} is not a group of {}", account.name);
            account.pool.handovers.push(new.clone());
            ensure!(
                account.pool.is_well_formed(),
                "{to} is drained itself, so it cannot take names"
            );
        }
        for group in &self.remove_group {
            let handover = account.pool.handovers.iter_mut().find(|old| old.from == *group);
            let advice = || format!("empty {group} first, with --drain-group {group}=HEIR");
            handover.with_context(advice)?.is_done = true;
        }
        let named = self.add_group.iter().chain(self.drain_group.iter().map(|new| &new.to));
        Ok(named.filter(|group| account.pool.handover_of(group).is_none()).cloned().collect())
    }

    /// Fails unless the heir of each group that is to be removed has all of its names.
    pub fn check_copied(&self, old: &Publisher, tables: &Tables, context: &Context) -> Result<()> {
        for group in self.remove_group.iter().filter(|group| !old.pool.is_removed(group)) {
            let advice = "run --drain-group by itself first, so that the copying can begin";
            let heir = old.pool.heirs(group).last().context(advice)?;
            let operator = Identity::operator(context.config()?.root_key()?);
            let ask = async || {
                let trees =
                    ridgeline_publisher::uncopied(&operator, tables, &old.name, (group, heir));
                match trees.await.map_err(super::publish::failed)? {
                    0 => Ok(()),
                    trees => Err(Exit::Unavailable.because(anyhow!(
                        "{heir} has yet to copy about {trees} trees, so {group} stays; try again later"
                    ))),
                }
            };
            let began = Instant::now();
            while let Err(error) = context.block_on(ask()) {
                if began.elapsed() >= COPY_PATIENCE {
                    return Err(error);
                }
                std::thread::sleep(COPY_PAUSE);
            }
        }
        Ok(())
    }
}

/// Its groups, for a sentence, and a line about each that is being emptied.
pub fn describe(account: &Publisher) -> String {
    let mut groups = account.groups();
    groups.retain(|group| account.pool.handover_of(group).is_none());
    let mut text = match Vec::from_iter(groups.into_iter().map(Label::as_str))[..] {
        [only] => format!("the group {only}.\n"),
        ref several => format!("each of the groups {}.\n", several.join(", ")),
    };
    for Handover { from, to, .. } in account.pool.handovers.iter().filter(|old| !old.is_done) {
        text += &format!("{to} is copying from {from}. Finish with --remove-group {from}.\n");
    }
    text
}

fn parse(text: &str) -> Result<Handover> {
    let (from, to) = text.split_once('=').context("it must be like east=west")?;
    ensure!(from.trim() != to.trim(), "the heir must be another group");
    Ok(Handover { from: from.trim().parse()?, to: to.trim().parse()?, is_done: false })
}
