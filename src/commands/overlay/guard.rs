//! Looks at the nodes that would stay, before a change takes one out of service.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use ridgeline_control::{Identity, Purpose, dial};
use ridgeline_overlay::{Condition, Departure, stand_ins};
use ridgeline_proof::{Label, Member, Role};
use ridgeline_registry_client::{Query, Reply, Request};
use ridgeline_watch::probe::Health;
use ridgeline_watch::{Reading, in_parallel};
use tokio::time::timeout;

use super::roster::{Roster, Turn};
use super::storage::Storage;
use crate::context::Context;

/// How long nodes have to show that they can stand in. It is longer than a lease, so every node
/// that is healthy by then has heard from the registry meanwhile.
const LOOK_TIME_MAX: Duration = Duration::from_secs(10);

/// The pause between looks. It is longer than an origin takes to bring its gauges up to date.
const LOOK_PAUSE: Duration = Duration::from_millis(250);

/// How long after its key has ended a node may begin a round that is still answered, by a parent
/// that learns of the change from that very round.
const LAST_ROUND_TIME: Duration = Duration::from_secs(1);

/// How long a replica has to show its key, and then to answer.
const STEP_TIME_MAX: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Leaving {
    pub id: Label,
    /// Do it even if that stops delivery or loses content, as for a stolen node
    // It skips a check that takes about 2 s, and its refusal. Off, because the node may have the
    // last copy of some content, or the deciding vote. Turn it on when a node is stolen. See
    // journal/bugs/expelling-the-last-copy.md.
    #[arg(long)]
    force: bool,
}

impl Leaving {
    /// A stolen node does not wait for another command.
    pub fn turn(&self) -> Turn {
        if self.force { Turn::Skip } else { Turn::Wait }
    }

    /// Whether the check is skipped.
    pub fn is_forced(&self) -> bool {
        self.force
    }

    /// Refuses a departure that leaves no majority, no whole copy, no serving relay or too few witnesses.
    pub fn check(&self, departure: Departure, roster: &Roster, context: &Context) -> Result<()> {
        self.check_stand_ins(departure, roster, context)?;
        if self.force {
            return Ok(());
        }
        let node = roster.latest(&self.id)?;
        refuse(&node.id, super::witnesses::hazard(departure, &node, &roster.members(), context)?)
    }

    fn check_stand_ins(
        &self,
        departure: Departure,
        roster: &Roster,
        context: &Context,
    ) -> Result<()> {
        let (node, members) = (roster.latest(&self.id)?, roster.members());
        let id = &node.id;
        let at_worst = departure.hazard(&node, &members, |it| {
            if it.id == *id { Condition::Whole } else { Condition::Absent }
        });
        if self.force || at_worst.is_none() {
            return Ok(());
        }
        match roster.storage(&node, context)? {
            Storage::Nothing => return Ok(()),
            Storage::InDoubt(why) if departure == Departure::Expel => bail!(
                "nothing was changed: {why}. See to that first. If {id} is stolen or gone for \
                 good, or you accept the loss, add --force"
            ),
            Storage::InDoubt(_) | Storage::InUse => {}
        }
        if context.config()?.outbox.is_some() {
            refuse(id, departure.hazard(&node, &members, |_| Condition::Whole))?;
            ensure!(
                (node.role, departure) != (Role::Origin, Departure::Expel),
                "nothing was changed: {id} may have the last copy of a file, which cannot be seen \
                 with the root key offline. Add --force if it is stolen, or once `status` reports \
                 nothing about the other origins"
            );
            tracing::warn!("submit this only if `status` finds all but {id} healthy");
            return Ok(());
        }
        refuse(id, look(departure, &node, &members, context)?)
    }
}

/// Watches the nodes that could stand in for `node`, and says what the overlay would lack without it.
pub fn look(
    departure: Departure,
    node: &Member,
    members: &[Member],
    context: &Context,
) -> Result<Option<String>> {
    let look_at_it = || match Reading::of(node).serves() {
        true => Condition::Serving,
        false => Condition::Absent,
    };
    let hazard = |own, of_other: &dyn Fn(&Member) -> Condition| {
        departure.hazard(node, members, |it| if it.id == node.id { own } else { of_other(it) })
    };
    let own = look_at_it();
    if let Some(at_best) = hazard(own, &|_| Condition::Whole) {
        return Ok(Some(at_best));
    }
    let is_enough = |seen: &Seen| hazard(own, &|it| seen.of(it)).is_none();
    let seen = Seen::until(&stand_ins(node, members), is_enough, context)?;
    // What kept the others from serving may have stopped this one meanwhile.
    Ok(if is_enough(&seen) { None } else { hazard(look_at_it(), &|it| seen.of(it)) })
}

fn refuse(id: &Label, hazard: Option<String>) -> Result<()> {
    let Some(hazard) = hazard else { return Ok(()) };
    bail!(
        "nothing was changed: without {id}, {hazard}. Mend, add or expel others first, as `status` \
         shows. If {id} is stolen, or you accept that, add --force"
    )
}

/// The best that each node has shown since the look began.
///
/// A node calls itself healthy for some seconds after its key has ended, and an origin calls itself
/// whole until it hears of a commit. So only a lease that was drawn during the look counts.
#[derive(Default)]
pub struct Seen {
    conditions: HashMap<Label, Condition>,
    /// Those that had such a lease at an earlier look, so that their gauges have followed it, and how
    /// long the catalogue was then.
    informed: HashMap<Label, Option<u64>>,
    /// The origins that have given up on a held name's tree, and count as whole without it.
    lack_held: Vec<Label>,
}

impl Seen {
    /// Looks at `nodes` until `is_enough`, all are whole, or the time is up.
    pub fn until(
        nodes: &[&Member],
        is_enough: impl Fn(&Self) -> bool,
        context: &Context,
    ) -> Result<Self> {
        // Only replicas are asked with the root key, which `overlay submit` lacks.
        let has_replica = nodes.iter().any(|it| it.role == Role::Registry);
        let identity = match has_replica {
            true => Some(Identity::operator(context.config()?.root_key()?)),
            false => None,
        };
        let (began, mut seen) = (Instant::now(), Self::default());
        loop {
            let open = Vec::from_iter(nodes.iter().filter(|it| seen.of(it) < Condition::Whole));
            let waited = began.elapsed();
            let readings = in_parallel(&open, |node| Reading::of(node));
            let votes = open.iter().map(|node| replica_is_in_touch(identity.as_ref(), node));
            let votes = context.block_on(async { Ok(join_all(votes).await) })?;
            let voters =
                if votes.contains(&true) { super::votes::voters(context)? } else { Vec::new() };
            for (reading, is_in_touch) in readings.iter().zip(votes) {
                seen.note(reading, is_in_touch, &voters, waited);
            }
            let are_whole = nodes.iter().all(|it| seen.of(it) == Condition::Whole);
            if are_whole || is_enough(&seen) || waited > LOOK_TIME_MAX {
                return Ok(seen);
            }
            std::thread::sleep(LOOK_PAUSE);
        }
    }

    pub fn of(&self, node: &Member) -> Condition {
        self.conditions.get(&node.id).copied().unwrap_or_default()
    }

    /// Whether `origin` is whole, and has given up on no tree.
    pub fn has_every_tree(&self, origin: &Member) -> bool {
        self.of(origin) == Condition::Whole && !self.lack_held.contains(&origin.id)
    }

    fn note(&mut self, reading: &Reading, is_in_touch: bool, voters: &[Label], waited: Duration) {
        if reading.has_lost_held_content() {
            self.lack_held.push(reading.id.clone());
        }
        let lease_age = reading.figures.as_ref().and_then(|it| it.lease_age_seconds);
        let is_fresh =
            lease_age.is_none_or(|age| age + LAST_ROUND_TIME.as_secs_f64() <= waited.as_secs_f64());
        let informed = self.informed.get(&reading.id).copied();
        let condition = match reading.role {
            // Its admin port may be out of the operator's reach, but its publish port is not.
            Role::Registry if is_in_touch && !matches!(reading.health, Health::Unhealthy(_)) => {
                if voters.contains(&reading.id) {
                    Condition::Whole
                } else {
                    Condition::Answering
                }
            }
            Role::Registry => Condition::Absent,
            _ if !reading.serves() => Condition::Absent,
            _ if !is_fresh => Condition::Answering,
            Role::Origin if informed.is_none() => Condition::Serving,
            _ if reading.is_whole(informed.flatten()) => Condition::Whole,
            _ => Condition::Serving,
        };
        if is_fresh && lease_age.is_some() {
            self.informed.entry(reading.id.clone()).or_insert(reading.known_entries());
        }
        let best = self.conditions.entry(reading.id.clone()).or_default();
        *best = condition.max(*best);
    }
}

/// Whether `node` is a replica that runs with the key in its record, and hears from a leader.
async fn replica_is_in_touch(identity: Option<&Identity>, node: &Member) -> bool {
    let address = node.addresses.publish.filter(|_| node.role == Role::Registry);
    let Some((identity, address)) = identity.zip(address) else {
        return false;
    };
    let Ok(Ok(mut link)) = timeout(STEP_TIME_MAX, dial(identity, address, Purpose::Registry)).await
    else {
        return false;
    };
    if link.peer().member().is_none_or(|it| it.key != node.key) {
        return false;
    }
    // Any replica answers this, once a leader has confirmed its state.
    let served = Query::Served { publisher: None, since: u64::from(u32::MAX) };
    let request = Request::Query(served);
    let ask = async {
        link.send(&request).await?;
        Reply::receive(&mut link).await
    };
    matches!(timeout(STEP_TIME_MAX, ask).await, Ok(Ok(Reply::Answered(_))))
}
