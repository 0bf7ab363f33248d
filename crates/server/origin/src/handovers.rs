//! Moves a publisher's names from one group to another, as its account says.
//!
//! The heir's origins read the catalogue again, now with the old group's names as their own, and repair
//! copies the trees. The old group's give those names up only when the operator has removed the group
//! and most of the heir's origins say that they have everything.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;

use futures_util::future::join_all;
use ridgeline_control::{Link, LinkError, Purpose, dial, within};
use ridgeline_follower::View;
use ridgeline_proof::{Label, Member, Tables, lab};
use ridgeline_upload::{Fetch, Reply, Request, Success};
use tokio::time::sleep;

use crate::Replica;
use crate::limits::{PEER_TIME_MAX, RETRY_PAUSE, UNCOPIED_ROWS_MAX};
use crate::session::disk;
use crate::store::{Edit, Handovers};

/// Stands for the place up to which names are inherited while the account still says so.
const ALL: u64 = u64::MAX;

impl Handovers {
    /// Whether an origin of the group `own` stores what was bound at `position` on the receipts of `group`.
    pub fn is_own(&self, own: &Label, (publisher, group): (&Label, &Label), position: u64) -> bool {
        let inherited = || self.inherited.get(&(publisher.clone(), group.clone()));
        !self.given_up.contains(publisher)
            && (group == own || inherited().is_some_and(|before| position < *before))
    }

    /// A restore of the registry may forget a handover when the old group has deleted its copies. So
    /// the heir keeps the names that are in the backup, which ends at `era_began_at`.
    fn follow(&mut self, own: &Label, tables: &Tables, era_began_at: u64) {
        for before in self.inherited.values_mut() {
            // An earlier restore may have been of a shorter backup.
            if *before == ALL || *before < era_began_at {
                *before = era_began_at;
            }
        }
        for account in tables.publishers.rows() {
            for from in account.pool.predecessors(own) {
                self.inherited.insert((account.name.clone(), from.clone()), ALL);
            }
            if !account.pool.is_removed(own) {
                self.given_up.remove(&account.name);
            }
        }
    }
}

/// The handovers to index the view's entries under. `None` if they had to be changed first. Blocks.
pub fn follow(replica: &Replica, view: &View) -> io::Result<Option<Handovers>> {
    let known = replica.store.read(|index| index.handovers())?;
    let wanted = wanted(&known, replica, view);
    if wanted == known {
        return Ok(Some(known));
    }
    tracing::info!("names are handed over between groups; indexing the catalogue again");
    replica.store.change(|edit| edit.change_handovers(|stored| *stored = wanted))?;
    Ok(None)
}

fn wanted(known: &Handovers, replica: &Replica, view: &View) -> Handovers {
    let began_at = view.branch().map_or(0, |branch| branch.catalogue.size);
    let mut wanted = known.clone();
    wanted.follow(&replica.group, &view.tables, began_at);
    wanted
}

/// Whether the index reads the catalogue under the handovers of the latest view.
pub async fn are_followed(replica: &Replica) -> io::Result<bool> {
    let Some(view) = replica.follower.view() else { return Ok(false) };
    let known = read(replica).await?;
    Ok(wanted(&known, replica, &view) == known)
}

/// The origins of the groups whose names have passed to `own`.
pub fn predecessors<'a>(tables: &'a Tables, own: &'a Label) -> impl Iterator<Item = &'a Member> {
    let groups = tables.publishers.rows().flat_map(|account| account.pool.predecessors(own));
    let groups = groups.filter(|_| !copies_nothing());
    BTreeSet::from_iter(groups).into_iter().flat_map(|group| tables.origins(group))
}

/// The publishers whose names have passed from one group to the other.
pub fn passed(tables: &Tables, from: &Label, to: &Label) -> Vec<Label> {
    let accounts = tables.publishers.rows();
    let passed = accounts.filter(|account| account.pool.heirs(from).any(|heir| heir == to));
    passed.map(|account| account.name.clone()).collect()
}

/// Says what this origin lacks of the names that it has inherited.
pub async fn uncopied(replica: &Replica, publisher: Label, from: Label) -> Reply {
    let generation = replica.store.summary().generation;
    let size = replica.count_commits().await?;
    let known = read(replica).await.map_err(disk)?;
    let has_compared = replica.has_compared();
    let lacking = lacking_trees(replica, publisher.clone(), size).await.map_err(disk)?;
    let is_sure = has_compared
        && replica.store.summary().generation == generation
        && known.inherited.get(&(publisher.clone(), from)) == Some(&ALL)
        && !known.given_up.contains(&publisher);
    let is_whole = is_sure && (lacking == 0 || copies_nothing());
    Ok(Success::Uncopied(if is_whole { 0 } else { lacking.max(1) as u64 }))
}

/// About how many of a publisher's trees it has yet to copy for the first `entries`. One that every
/// origin has denied counts too, since a disk that had it may come back.
async fn lacking_trees(replica: &Replica, publisher: Label, entries: u64) -> io::Result<usize> {
    let count = move |replica: &Replica| {
        let roots = Vec::from_iter(replica.store.summary().missing.uncopied(entries));
        if roots.len() > UNCOPIED_ROWS_MAX {
            return Ok(roots.len());
        }
        let rows = replica.store.rows(&roots)?;
        Ok(rows.iter().flatten().filter(|row| row.publisher == publisher).count())
    };
    replica.blocking(count).await
}

/// Answers the registry's leader, which asks that before it lets a group be removed.
pub async fn serve_leader(replica: &Replica, mut link: Link) -> Result<(), LinkError> {
    let known = replica.follower.view().zip(link.peer().member());
    if !known.is_some_and(|(view, peer)| view.tables.admits(peer)) {
        return Err(LinkError::Stranger);
    }
    link.take_only_short_frames();
    let Request::Inherited { publisher, from } = within(PEER_TIME_MAX, link.recv()).await? else {
        return Err(LinkError::Malformed);
    };
    within(PEER_TIME_MAX, link.send(&uncopied(replica, publisher, from).await)).await
}

fn copies_nothing() -> bool {
    lab::planted("heir-copies-nothing")
}

async fn read(replica: &Replica) -> io::Result<Handovers> {
    replica.blocking(|replica| replica.store.read(|index| index.handovers())).await
}

/// Gives up the names of each publisher that has removed this group, once that is safe.
pub async fn run(replica: &Replica) -> Infallible {
    loop {
        sleep(RETRY_PAUSE).await;
        let Some(view) = replica.follower.view() else { continue };
        for account in view.tables.publishers.rows() {
            if account.pool.is_removed(&replica.group)
                && let Some(heir) = account.pool.heirs(&replica.group).last()
                && let Err(error) = give_up(replica, &view.tables, &account.name, heir).await
            {
                tracing::warn!(%error, "cannot give up the names of {}", account.name);
            }
        }
    }
}

async fn give_up(
    replica: &Replica,
    tables: &Tables,
    publisher: &Label,
    heir: &Label,
) -> io::Result<()> {
    if !replica.has_compared() || read(replica).await?.given_up.contains(publisher) {
        return Ok(());
    }
    let answers =
        join_all(tables.origins(heir).map(|origin| has_all(replica, origin, publisher))).await;
    if answers.iter().filter(|answer| matches!(answer, Ok(true))).count() <= answers.len() / 2 {
        return Ok(());
    }
    tracing::info!(
        "{heir} has all the names of {publisher}; indexing the catalogue again without them"
    );
    let publisher = publisher.clone();
    let note = |edit: &mut Edit| edit.give_up(publisher);
    replica.blocking(|replica| replica.store.change(note)).await
}

async fn has_all(replica: &Replica, origin: &Member, publisher: &Label) -> Result<bool, LinkError> {
    let mut link =
        dial(replica.follower.identity(), origin.addresses.control, Purpose::Repair).await?;
    if link.peer().member().is_none_or(|peer| peer.key != origin.key) {
        return Err(LinkError::Stranger);
    }
    let reply: Reply =
        within(PEER_TIME_MAX, link.call(&Fetch::Inherited(publisher.clone()))).await?;
    Ok(matches!(reply, Ok(Success::Uncopied(0))))
}
