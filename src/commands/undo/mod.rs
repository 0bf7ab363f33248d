//! `ridgeline key undo`: takes back what stolen keys did.
//!
//! The thief and the owner used the same keys, so only `--since` tells them apart: all that is older
//! is the owner's. So is a later name that this machine has a record of signing.
//!
//! The command reads what there is to do, does it, and reads again. It reports the difference, so it
//! cannot claim what it has not done.

mod damage;
mod report;
mod runs;
mod since;

use std::collections::HashSet;

use anyhow::{Result, ensure};
use ridgeline_config::Config;
use ridgeline_proof::{Binding, GrantedKey, KeyId, Name, Tables};
use ridgeline_publisher::channel::move_channel;
use ridgeline_publisher::{Error, Evidence, Publisher};
use ridgeline_registry_client::{
    Error as RegistryError, Known, Life, Refusal, RegistryClient, Sighting,
};

use self::damage::{Damage, Stage, Theft};
use self::report::Tasks;
use self::since::Since;
use super::publish;
use crate::context::Context;
use crate::exit::Exit;
use crate::output::Report;
use crate::registry::{self, failed};
use crate::remains::Remains;
use crate::retiring;

/// One step can clear the way for an earlier one, as when a freed name lets a channel go back.
const PASSES_MAX: usize = 3;

#[derive(clap::Args)]
pub struct Args {
    /// The stolen keys, all of one publisher. They must be revoked
    #[arg(required = true)]
    key_id: Vec<KeyId>,
    /// When the thief began: a UTC time such as 2027-01-05T03:00:00Z, a span before now such as
    /// 36h, or an entry number from `channel log`. All older names are signed again as yours
    #[arg(long, value_name = "WHEN", value_parser = Since::parse)]
    since: Since,
    /// Also retire the names that the keys published since then, unless this machine signed them
    #[arg(long)]
    discard: bool,
    /// With --discard: delete them at once, and free the names for other content. Needs the root key
    // Off for the reason that `retire --now` is. Turn it on if what the thief published must not
    // stay on any disk. It has no gain to measure. See journal/undoing.md.
    #[arg(long, requires = "discard")]
    now: bool,
    /// Say what would be done, but change nothing
    #[arg(long)]
    dry_run: bool,
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let config = context.config()?;
    if args.now {
        registry::as_operator_for(config, "--now")?;
    }
    context.block_on(async {
        let (_, tables) = registry::connect(config, None).await?;
        let stolen = open_keys(config, &tables, &args.key_id)?;
        let publisher = stolen[0].publisher().clone();
        let owner = Publisher::connect(config, &publisher).await.map_err(publish::failed)?;
        let (client, _) = registry::connect(config, Some(publisher.clone())).await?;
        let prefix = match stolen.iter().all(|key| key.prefix() == stolen[0].prefix()) {
            true => stolen[0].prefix(),
            false => format!("/{publisher}/"),
        };
        let record = owner.vouched().await.map_err(publish::failed)?;
        let keys = args.key_id.clone();
        let evidence = if args.discard { Evidence::Proof } else { Evidence::Pattern };
        let theft =
            Theft { keys, grants: stolen, since: args.since, publisher, prefix, record, evidence };

        let mut damage = theft.assess(&client, Stage::BeforeRepair).await?;
        let mut planned = Tasks::of(&args, &damage);
        let on_trust = report::on_trust(&damage, &theft.record);
        if args.dry_run {
            return Ok(report::dry_run(&args, &planned, &damage, &on_trust));
        }
        damage.runs.log(&client, &theft.grants, damage.older).await?;
        let doomed = if args.now { to_discard(&args, &damage) } else { Vec::new() };
        let mut repair = Repair { args: &args, config, client, owner, obstacles: Vec::new() };
        let mut left = planned.clone();
        for _ in 0..PASSES_MAX {
            if left.is_empty() {
                break;
            }
            repair.pass(&damage).await?;
            damage = theft.assess(&repair.client, Stage::AfterRepair).await?;
            let before = std::mem::replace(&mut left, Tasks::of(&args, &damage));
            if left == before {
                break;
            }
            planned.extend(&left);
        }
        let is_left = HashSet::<_>::from_iter(damage.unknown.iter().map(|it| &it.binding.name));
        let freed =
            Vec::from_iter(doomed.into_iter().filter(|it| !is_left.contains(&it.binding.name)));
        let notes =
            on_trust + &Remains::of(&repair.client, &damage.tables, &freed).await?.describe();
        report::outcome(&args, planned, &left, &damage, &repair.obstacles, &notes)
    })
}

fn open_keys(config: &Config, tables: &Tables, ids: &[KeyId]) -> Result<Vec<GrantedKey>> {
    let mut keys = Vec::<GrantedKey>::new();
    for &id in ids {
        let row = tables.keys.get(&id).ok_or_else(|| failed(Refusal::UnknownKey(id)))?;
        ensure!(row.is_revoked(), "key {id} is still valid; first run `key revoke {id}`");
        let key = row.open(&config.anchor)?;
        if keys.first().is_some_and(|first| first.publisher() != key.publisher()) {
            return Err(Exit::Usage.because(anyhow::anyhow!("undo one publisher's keys at a time")));
        }
        keys.push(key);
    }
    Ok(keys)
}

/// The thief's names that `--discard` has yet to remove.
fn to_discard(args: &Args, damage: &Damage) -> Vec<Known> {
    let is_due = |it: &&Known| args.now || (args.discard && it.life == Life::Live);
    damage.unknown.iter().filter(is_due).cloned().collect()
}

struct Repair<'a> {
    args: &'a Args,
    config: &'a Config,
    client: RegistryClient,
    owner: Publisher,
    /// Why the last pass could not do everything.
    obstacles: Vec<String>,
}

impl Repair<'_> {
    async fn pass(&mut self, damage: &Damage) -> Result<()> {
        self.obstacles.clear();
        let made = damage.channels.iter().filter(|(_, was)| was.is_none());
        let made: Vec<_> = made.map(|(channel, _)| channel.clone()).collect();
        let deleted = self.client.delete_channels(&made).await.map_err(failed);
        self.note(deleted, "deleting channels")?;
        let restored = self.restore(damage).await;
        self.note(restored, "bringing names back")?;
        let signed = self.owner.take_over(retiring::signing_order(damage.unsigned.iter())).await;
        let failed_to_sign = |error| match error {
            // The other names are signed, so their channels can go back.
            Error::Unstored { .. } => error.into(),
            error => publish::failed(error),
        };
        self.note(signed.map_err(failed_to_sign), "signing again")?;
        for (channel, was) in &damage.channels {
            if let Some(release) = was {
                let moved = self.move_back(&damage.tables, channel, release).await;
                self.note(moved, &format!("{channel} to {release}"))?;
            }
        }
        let retired = self.withdraw(damage.revived.clone(), Fate::Retire).await;
        self.note(retired, "retiring again")?;
        let fate = if self.args.now { Fate::Free } else { Fate::Retire };
        let discarded = self.withdraw(to_discard(self.args, damage), fate).await;
        self.note(discarded, "discarding")
    }

    /// The registry lets a name back under any channel that a revoked key has moved. That is right
    /// only for the channels that are about to go back, so this drops names that would hide a file of
    /// another, and the releases that need them.
    async fn drop_hiding(&mut self, damage: &Damage, names: &mut Vec<Known>) -> Result<()> {
        let stays = |it: Name| damage.target(&it).is_some() && !damage.channels.contains_key(&it);
        let mut closed = Vec::new();
        loop {
            let all = names.iter().map(|it| &it.binding.name);
            let under = Vec::from_iter(all.filter(|it| it.folders().any(stays)).cloned());
            match self.client.check_names(&under).await {
                Err(RegistryError::Refused(Refusal::ShadowsChannel { name, channel })) => {
                    names.retain(|it| !it.binding.name.is_under(&channel));
                    closed.push(channel.clone());
                    let can_return = |it: &Binding| !closed.iter().any(|by| it.name.is_under(by));
                    retiring::make_whole(&self.client, names, can_return).await?;
                    self.obstacles.push(Refusal::ShadowsChannel { name, channel }.to_string());
                }
                checked => return checked.map_err(failed),
            }
        }
    }

    async fn restore(&mut self, damage: &Damage) -> Result<()> {
        let mut names = damage.retired.clone();
        self.drop_hiding(damage, &mut names).await?;
        let origins = self.owner.origins().await.map_err(publish::failed)?;
        let unstored = retiring::drop_unstored(&origins, &mut names).await;
        let why = |name| format!("too few origins have the bytes of {name}");
        self.obstacles.extend(unstored.map_err(publish::failed)?.names.iter().map(why));
        retiring::restore(&self.client, &names).await
    }

    async fn move_back(&self, tables: &Tables, channel: &Name, release: &Name) -> Result<()> {
        let is_still_thiefs = |seen: &Sighting| match &seen.last_move {
            Some((_, last)) if last.by.key.is_some_and(|key| tables.is_revoked(key)) => Ok(()),
            _ => Err(RegistryError::from(Refusal::ChannelMoved(channel.clone())).into()),
        };
        let moved = move_channel(&self.client, channel, release, true, is_still_thiefs).await;
        moved.map(drop).map_err(registry::move_failed)
    }

    async fn withdraw(&mut self, mut names: Vec<Known>, fate: Fate) -> Result<()> {
        let (client, tables) = (&self.client, self.client.tables().await.map_err(failed)?);
        let spared = retiring::spare_needed(self.config, client, &tables, &mut names).await?;
        self.obstacles.extend(spared.iter().map(Refusal::to_string));
        match fate {
            Fate::Free => retiring::free(client, &tables, &names).await,
            Fate::Retire => {
                client.retire(&retiring::withdrawal_order(&names)).await.map_err(failed)
            }
        }
    }

    /// A step that is refused does not stop the others.
    fn note(&mut self, outcome: Result<()>, step: &str) -> Result<()> {
        match outcome {
            Err(error) if Exit::of(&error) == Exit::Unavailable => Err(error),
            Err(error) => {
                self.obstacles.push(format!("{step}: {error:#}"));
                Ok(())
            }
            Ok(()) => Ok(()),
        }
    }
}

enum Fate {
    Retire,
    Free,
}
