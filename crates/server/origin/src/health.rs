//! When an origin may call itself healthy, and the gauges that say what it lacks.
//!
//! A disk may have been emptied or rolled back since the last run, and the origin cannot tell. So
//! each start, each loss of the index and each restore of the registry takes these steps in order:
//!
//! 1. It has the registry void the receipts that it gave before. No later commit relies on them.
//! 2. It fetches a catalogue that is newer than that, which holds every commit that did.
//! 3. It indexes that catalogue, and so counts each tree that it lacks.
//!
//! A handover between groups takes the same steps, on all of a group's origins at once. It casts no doubt
//! on a disk that has been compared, so those origins are only degraded meanwhile.

use std::convert::Infallible;
use std::io;

use ridgeline_proof::lab;
use ridgeline_upload::{Refused, Stored};
use tokio::time::{sleep, timeout};

use crate::Replica;
use crate::limits::{CATCH_UP_TIME_MAX, INDEX_PAUSE};
use crate::store::{Edit, Mark};

/// How far those steps have come.
#[derive(Default)]
pub struct Standing {
    /// What receipts must carry, once the registry has voided the earlier ones, and the era that
    /// gave it.
    incarnation: Option<(u64, Option<u64>)>,
    /// The generation of the index and the era of the registry that were last compared.
    compared: Option<(u64, Option<u64>)>,
    /// The same with handovers left out of the generation.
    compared_but_for_handovers: Option<(u64, Option<u64>)>,
    /// Why the last attempt failed.
    obstacle: Option<String>,
}

pub async fn run(replica: &Replica) -> Infallible {
    let gauges = async {
        loop {
            replica.update_gauges();
            sleep(INDEX_PAUSE).await;
        }
    };
    let comparing = async {
        loop {
            if !replica.has_compared() {
                let failure = compare(replica).await.err();
                replica.standing.lock().obstacle = failure.map(|error| error.to_string());
            }
            sleep(INDEX_PAUSE).await;
        }
    };
    tokio::select! {
        biased;
        never = gauges => never,
        never = comparing => never,
        never = replica.watch_quotas() => never,
    }
}

async fn compare(replica: &Replica) -> io::Result<()> {
    replica.follower.first_view().await;
    let but_for_handovers = replica.sides_but_for_handovers();
    let sides = replica.sides();
    {
        // Both, since the era that was last compared may come back, if this one is a thief's.
        let mut standing = replica.standing.lock();
        (standing.incarnation, standing.compared) = (None, None);
        standing.compared_but_for_handovers.take_if(|it| *it != but_for_handovers);
    }
    let incarnation = replica.registry()?.incarnate().await.map_err(io::Error::other)?;
    replica.standing.lock().incarnation = Some((incarnation, sides.1));
    let view = replica.follower.fresh().await;
    let view = view.or(Err(io::Error::other("the registry does not answer")))?;
    let followed = view.clone();
    let era = replica.blocking(move |replica| replica.follow_era(&followed)).await?;
    while !crate::handovers::are_followed(replica).await? {
        sleep(INDEX_PAUSE).await;
    }
    replica.until_indexed(view.bulletin.catalogue.size).await;
    if replica.store.summary().has_mark(Mark::PinsUnknown) {
        let size = view.bulletin.catalogue.size;
        let know =
            move |edit: &mut Edit| match edit.era()? == Some(era) && edit.cursor()?.size >= size {
                true => edit.set_mark(Mark::PinsUnknown, false),
                false => Ok(()),
            };
        replica.blocking(move |replica| replica.store.change(know)).await?;
    }
    if replica.store.summary().missing.lacking() == 0 {
        replica.note_whole().await;
    }
    // First, so that whoever sees it healthy then reads true gauges.
    replica.update_gauges();
    replica.standing.lock().compared = Some(sides);
    replica.standing.lock().compared_but_for_handovers = Some(but_for_handovers);
    replica.update_gauges();
    Ok(())
}

impl Replica {
    /// Whether the index is known to list every tree that this origin should have.
    pub fn has_compared(&self) -> bool {
        let sides = self.sides();
        self.standing.lock().compared == Some(sides)
    }

    /// Waits a little for that.
    pub async fn until_compared(&self) -> Result<(), Refused> {
        let compared = async {
            while !self.has_compared() {
                sleep(INDEX_PAUSE).await;
            }
        };
        timeout(CATCH_UP_TIME_MAX, compared).await.or(Err(Refused::Unavailable))
    }

    /// Whether it has yet to copy the trees that its group had before this store was made.
    pub fn is_new(&self) -> bool {
        !self.store.summary().has_mark(Mark::HasBeenWhole)
    }

    /// Notes for good that it has done so.
    pub async fn note_whole(&self) {
        let mark = |replica: &Replica| {
            replica.store.change(|edit| edit.set_mark(Mark::HasBeenWhole, true))
        };
        if self.is_new()
            && let Err(error) = self.blocking(mark).await
        {
            tracing::warn!(%error, "cannot note that this origin is whole");
        }
    }

    /// What receipts must carry. A restored registry takes none with a number from before.
    pub fn incarnation(&self) -> Option<u64> {
        let (_, era) = self.sides();
        self.standing.lock().incarnation.filter(|it| it.1 == era).map(|it| it.0)
    }

    fn sides(&self) -> (u64, Option<u64>) {
        let era = self.follower.view().map(|view| view.bulletin.era);
        (self.store.summary().generation, era)
    }

    fn sides_but_for_handovers(&self) -> (u64, Option<u64>) {
        let (_, era) = self.sides();
        let summary = self.store.summary();
        (summary.generation - summary.handovers, era)
    }

    /// Whether it has yet to compare, and only because of a handover.
    pub fn is_following_handover(&self) -> bool {
        self.has_compared_but_for_handovers() && !self.has_compared()
    }

    fn has_compared_but_for_handovers(&self) -> bool {
        let sides = self.sides_but_for_handovers();
        self.standing.lock().compared_but_for_handovers == Some(sides)
    }

    fn is_unsure(&self) -> bool {
        !self.has_compared() && !lab::planted("origin-healthy-early")
    }

    pub fn health(&self) -> Result<(), String> {
        if let Some(error) = &self.disk.lock().index_failure {
            return Err(format!("the tree index has failed: {error}"));
        }
        if self.has_compared_but_for_handovers() || !self.is_unsure() {
            return Ok(());
        }
        Err(match &self.standing.lock().obstacle {
            Some(why) => format!("cannot compare its disk with the catalogue: {why}"),
            None => "comparing its disk with the catalogue".to_owned(),
        })
    }

    pub fn update_gauges(&self) {
        if lab::planted("origin-healthy-early") && !self.has_compared() {
            return;
        }
        let unsure = self.is_unsure();
        let (metrics, summary) = (&self.metrics, self.store.summary());
        let size = self.follower.view().map_or(0, |view| view.bulletin.catalogue.size);
        let behind = size.saturating_sub(summary.cursor.size).max(unsure.into());
        // A scrape reads these three in the opposite order. So it cannot see the last two at 0 by
        // chance, or beside too few trees.
        metrics.origin_trees.set(summary.trees);
        metrics.under_replicated_trees.set(summary.missing.lacking() as i64);
        metrics.origin_entries_behind.set(behind as i64);
        let whole = if unsure { 0 } else { summary.missing.whole_entries(summary.cursor.size) };
        metrics.origin_whole_entries.set(whole as i64);
        metrics.origin_held_trees_lost.set(summary.missing.gone() as i64);
        metrics.origin_trees_to_upgrade.set(summary.old.len() as i64);
        let total = |part: fn(Stored) -> u64| {
            summary.usage.values().map(|usage| part(usage.stored())).sum::<u64>() as i64
        };
        metrics.origin_bytes.set(total(|it| it.live_bytes + it.unfinished_bytes + it.held_bytes));
        metrics.origin_held_bytes.set(total(|it| it.held_bytes));
    }
}
