//! Deletes the trees whose holds have ended and those of abandoned uploads, without racing a commit.
//!
//! An upload that holds a receipt can commit at any time, so a tree goes only when the catalogue
//! has aborted every upload that pins it. A commit from before the abort is earlier in the
//! catalogue, so the index has seen it; one from after it is refused. Clocks decide only when to
//! ask for the abort.
//!
//! Small files share a tree. The leaves of those that have ended are erased by the same rule, and the
//! rest of the tree stays.
//!
//! A [spared](TreeRow::spared) tree may have had a name that a restore of the registry took, so it is
//! kept for as long as a retired one. So are such leaves of a tree that stays.

use std::collections::{BTreeSet, HashMap};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use ridgeline_follower::View;
use ridgeline_proof::{Hash, Label, Time, UploadId, lab};
use tokio::time::sleep;

use crate::disputes::{Settler, as_held};
use crate::limits::{
    COLLECT_GRACE, COLLECT_PAUSE, COLLECT_REST_FACTOR, COLLECT_REST_MAX, ERASE_PATIENCE,
    PINS_KEPT_MAX, REVIEW_BATCH, REVIEW_WORK_MAX,
};
use crate::remnants::Remnants;
use crate::store::{Commit, Dispute, Edit, Indexed, Pin, TreeRow, Urgency};
use crate::{Replica, Settings};

type Uploads = HashMap<Label, BTreeSet<UploadId>>;

/// What to do about one tree.
#[derive(Debug, PartialEq, Eq)]
enum Verdict {
    Keep,
    /// Have these uploads aborted, and look again.
    Abort(Vec<Pin>),
    /// Forget the pins of aborted uploads.
    Unpin,
    /// Take its doubted leaves as ended.
    EndDoubt,
    /// Erase its ended leaves.
    Erase,
    Delete,
}

/// Judges a tree whose row has not changed for `idle`. `live` are its pins that are not aborted.
fn judge(
    row: &TreeRow,
    live: &[Pin],
    is_revoked: impl Fn(&Pin) -> bool,
    idle: Duration,
    settings: &Settings,
) -> Verdict {
    let held = if row.is_only_an_upload() { 0 } else { settings.hold_seconds };
    let abandon_after = Duration::from_secs(settings.abandon_after_seconds.max(held));
    let is_given_up = row.dropped || row.is_only_an_upload() && live.iter().all(is_revoked);
    let is_over =
        !row.is_needed() && idle >= COLLECT_GRACE && (is_given_up || idle >= abandon_after);
    let patience = match row.leaves.urgency {
        _ if live.is_empty() => COLLECT_GRACE,
        Urgency::Now => COLLECT_GRACE,
        Urgency::Soon => ERASE_PATIENCE.min(abandon_after),
        Urgency::Postponed => abandon_after,
    };
    // No name has had such leaves, so only a purge takes them before their tree.
    let are_remnants =
        row.leaves.count == 0 && row.leaves.urgency == Urgency::Postponed && !row.is_needed();
    let is_erasure_due = !row.to_erase().is_empty() && idle >= patience && !are_remnants;
    let is_doubt_over = row.is_needed()
        && row.has_doubted_leaves()
        && idle.as_secs() >= settings.abandon_after_seconds.max(settings.hold_seconds);
    match (is_over, live.len()) {
        (true, 0) => Verdict::Delete,
        (false, 0) if is_erasure_due => Verdict::Erase,
        (false, _) if is_erasure_due && lab::planted("erase-without-abort") => Verdict::Erase,
        _ if is_over || is_erasure_due => Verdict::Abort(live.to_vec()),
        _ if is_doubt_over => Verdict::EndDoubt,
        (_, count) if count > PINS_KEPT_MAX => {
            Verdict::Abort(live[..count - PINS_KEPT_MAX / 2].to_vec())
        }
        _ if row.pins.len() > PINS_KEPT_MAX && (row.is_needed() || !live.is_empty()) => {
            Verdict::Unpin
        }
        _ => Verdict::Keep,
    }
}

pub async fn run(replica: &Replica) -> Infallible {
    let mut settler = Settler::default();
    loop {
        let view = replica.follower.view().filter(|_| replica.follower.caught_up());
        sleep(COLLECT_PAUSE).await;
        if let Some(view) = view
            && let Err(error) = pass(replica, &view, &mut settler).await
        {
            tracing::warn!(%error, "cannot collect unused trees");
        }
    }
}

async fn pass(replica: &Replica, view: &Arc<View>, settler: &mut Settler) -> io::Result<()> {
    let (mut after, era) = (None, view.bulletin.era);
    // An index that is being rebuilt, or is far behind, may not yet know that a tree is live.
    while replica.has_compared() && replica.indexed().size >= view.bulletin.catalogue.size {
        let (batch, began) =
            (replica.store.summary().review_after(after, REVIEW_BATCH), Time::now());
        if batch.is_empty() {
            break;
        }
        let shared = view.clone();
        let Review { last, uploads, edits, deleted, disputes } =
            replica.blocking(move |replica| review(replica, &shared, batch)).await?;
        after = last;
        if let Some(edits) = edits {
            edits.done().await?;
            replica.metrics.origin_trees_collected.inc_by(deleted);
        }
        sleep(rest_after(Time::now() - began)).await;
        if !uploads.is_empty() {
            abort(replica, era, uploads).await?;
        }
        settler.settle(replica, view, disputes).await?;
    }
    Ok(())
}

fn rest_after(work: Duration) -> Duration {
    (COLLECT_REST_FACTOR * work).min(COLLECT_REST_MAX)
}

/// An upload that was aborted long ago gets no new entry, and a compaction may have dropped the old
/// one. But once the index has caught up, it has seen all that came before that entry too.
async fn abort(replica: &Replica, era: u64, uploads: Uploads) -> io::Result<()> {
    let mut aborted = Vec::new();
    for (publisher, uploads) in uploads {
        let (registry, uploads) = (replica.registry()?, Vec::from_iter(uploads));
        registry.abort_all(&publisher, &uploads).await.map_err(io::Error::other)?;
        aborted.extend(uploads);
    }
    let generation = replica.store.summary().generation;
    replica.catch_up().await.map_err(io::Error::other)?;
    let cursor = replica.indexed();
    // A restore of the registry may have undone the aborts. One that comes later rewinds the index.
    let is_same_era = replica.follower.view().is_some_and(|view| view.bulletin.era == era);
    let note = move |edit: &mut Edit| match edit.cursor()? == cursor {
        true => aborted.iter().try_for_each(|upload| edit.abort(upload)),
        false => Ok(()),
    };
    if is_same_era && replica.store.summary().generation == generation {
        replica.blocking(|replica| replica.store.change(note)).await?;
    }
    Ok(())
}

/// What comes of judging a batch.
struct Review {
    /// The tree that it ended at.
    last: Option<Hash>,
    /// Those to abort.
    uploads: Uploads,
    edits: Option<Commit>,
    deleted: u64,
    disputes: Vec<Dispute>,
}

fn review(replica: &Replica, view: &View, batch: Vec<(Hash, Time)>) -> io::Result<Review> {
    let (mut uploads, mut edits, now) = (Uploads::new(), Vec::new(), Time::now());
    let is_revoked = |pin: &Pin| pin.key.is_some_and(|key| view.tables.is_revoked(key));
    let mut to_erase = Vec::new();
    let mut disputes = Vec::new();
    let mut last = None;
    let mut work = 0;
    let mut under_way = HashMap::new();
    replica.store.read(|index| {
        for (root, mut changed) in batch {
            if work >= REVIEW_WORK_MAX {
                break;
            }
            last = Some(root);
            let Some(row) = index.tree(&root)? else { continue };
            let live = index.not_aborted(&row.pins)?;
            // An upload that goes on asking has not abandoned its first trees.
            if !row.dropped && row.leaves.urgency == Urgency::Postponed {
                let uploads = under_way
                    .entry(row.publisher.clone())
                    .or_insert_with(|| replica.under_way.uploads(&row.publisher));
                let asked = live.iter().filter_map(|pin| uploads.get(&pin.upload).copied());
                changed = asked.fold(changed, Time::max).min(now);
            }
            let disputed = index.disputes(&root)?;
            let held = as_held(&row, &disputed);
            work += disputed.len() + row.to_erase().iter().count();
            work += row.stored.as_ref().map_or(0, |copy| copy.used.len());
            disputes.extend(disputed);
            let verdict = match row.stored.as_ref().is_some_and(|copy| !copy.is_old) {
                true => judge(&held, &live, is_revoked, now - changed, &replica.settings),
                false => {
                    let whole = TreeRow { leaves: Default::default(), ..held.clone() };
                    judge(&whole, &live, is_revoked, now - changed, &replica.settings)
                }
            };
            match verdict {
                Verdict::Keep => {}
                Verdict::Abort(pins) => {
                    uploads
                        .entry(row.publisher)
                        .or_default()
                        .extend(pins.iter().map(|it| it.upload));
                }
                Verdict::Unpin => {
                    edits.push((root, row.clone(), Some(TreeRow { pins: live, ..row })))
                }
                Verdict::EndDoubt => {
                    let mut after = row.clone();
                    after.leaves.end_doubt();
                    edits.push((root, row, Some(after)));
                }
                Verdict::Erase => to_erase.push((root, row, held)),
                Verdict::Delete => edits.push((root, row, None)),
            }
        }
        Ok(())
    })?;
    for (root, row, held) in to_erase {
        match replica.store.erased(&root, &held)? {
            Some(TreeRow { stored, .. }) => {
                edits.push((root, row.clone(), Some(TreeRow { stored, ..row })))
            }
            None => replica.suspects.report(root),
        }
    }
    let deleted = edits.iter().filter(|(_, _, after)| after.is_none()).count() as u64;
    let remnants = Remnants::of(&replica.store, &edits)?;
    let edits = (!edits.is_empty()).then(|| {
        replica.store.begin_change(|edit| {
            edits.into_iter().try_for_each(|it| replace(edit, it))?;
            remnants.mark(edit)
        })
    });
    Ok(Review { last, uploads, edits, deleted, disputes })
}

/// Replaces a row only if it is as it was judged: a new pin or name since then saves it.
pub fn replace(
    edit: &mut Edit,
    (root, judged, after): (Hash, TreeRow, Option<TreeRow>),
) -> Indexed<()> {
    edit.update(root, |row| {
        if row.as_ref() == Some(&judged) {
            *row = after;
        }
    })
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::{label, secret};

    use super::*;
    use crate::store::{Fate, Placement};

    const HOUR: Duration = Duration::from_secs(3600);

    fn pins(count: usize) -> Vec<Pin> {
        let key = Some(secret("key").public().id());
        (0..count).map(|n| Pin { upload: UploadId([n as u8; 16]), key }).collect()
    }

    fn row(names: u32, dropped: bool, pin_count: usize) -> TreeRow {
        TreeRow { names, dropped, pins: pins(pin_count), ..TreeRow::new(label("studio")) }
    }

    fn abandoning_after(time: Duration) -> Settings {
        Settings { abandon_after_seconds: time.as_secs(), ..Settings::default() }
    }

    fn judge(row: &TreeRow, live: &[Pin], idle: Duration, abandon_after: Duration) -> Verdict {
        super::judge(row, live, |_| false, idle, &abandoning_after(abandon_after))
    }

    #[test]
    fn a_batch_that_hung_is_not_rested_from_for_longer_still() {
        assert_eq!(rest_after(Duration::from_millis(50)), Duration::from_millis(200));
        assert!(rest_after(HOUR) < Duration::from_secs(10));
    }

    #[test]
    fn a_held_tree_stays_however_long_it_has_been_idle() {
        let held = TreeRow { holds: 1, ..row(0, true, 1) };
        assert_eq!(
            super::judge(&held, &[], |_| true, 9999 * HOUR, &abandoning_after(HOUR)),
            Verdict::Keep
        );
    }

    #[test]
    fn an_upload_does_not_outlast_its_key_unless_another_key_wants_the_tree() {
        let (row, live, hour) = (row(0, false, 2), pins(2), &abandoning_after(HOUR));
        assert_eq!(super::judge(&row, &live, |_| true, HOUR / 2, hour), Verdict::Abort(pins(2)));
        assert_eq!(super::judge(&row, &live, |it| *it == live[0], HOUR / 2, hour), Verdict::Keep);
    }

    #[test]
    fn no_tree_is_deleted_while_it_has_a_name_or_an_upload_that_could_commit() {
        for (names, live) in [(0, 1), (1, 0), (1, 1), (0, 40), (3, 40)] {
            for (retired, idle) in [(false, Duration::ZERO), (false, 9 * HOUR), (true, 9 * HOUR)] {
                let verdict = judge(&row(names, retired, 40), &pins(live), idle, HOUR);
                assert_ne!(verdict, Verdict::Delete, "{names} names, {live} live pins");
            }
        }
    }

    #[test]
    fn an_unfinished_upload_is_kept_for_a_rerun_then_aborted_then_deleted() {
        let row = row(0, false, 2);
        assert_eq!(judge(&row, &pins(2), HOUR / 2, HOUR), Verdict::Keep);
        assert_eq!(judge(&row, &pins(1), HOUR, HOUR), Verdict::Abort(pins(1)));
        assert_eq!(judge(&row, &[], COLLECT_GRACE, HOUR), Verdict::Delete);
    }

    #[test]
    fn a_retired_tree_does_not_wait_to_be_abandoned() {
        assert_eq!(judge(&row(0, true, 1), &pins(1), COLLECT_GRACE, HOUR), Verdict::Abort(pins(1)));
        assert_eq!(judge(&row(0, true, 0), &[], COLLECT_GRACE, HOUR), Verdict::Delete);
    }

    #[test]
    fn a_tree_whose_pins_were_lost_with_the_index_waits_the_whole_time() {
        let hold = Duration::from_secs(Settings::default().hold_seconds);
        assert_eq!(judge(&row(0, false, 0), &[], hold - HOUR, HOUR), Verdict::Keep);
        assert_eq!(judge(&row(0, false, 0), &[], hold, HOUR), Verdict::Delete);
        assert_eq!(judge(&row(0, false, 0), &[], hold, 2 * hold), Verdict::Keep);
    }

    #[test]
    fn a_spared_tree_outlasts_its_uploads_and_still_races_no_commit() {
        let (hold, mut row) =
            (Duration::from_secs(Settings::default().hold_seconds), row(0, false, 1));
        row.spare();
        for live in [&row.pins[..], &[]] {
            assert_eq!(judge(&row, live, hold - HOUR, HOUR), Verdict::Keep);
        }
        assert_eq!(judge(&row, &row.pins, hold, HOUR), Verdict::Abort(row.pins.clone()));
        assert_eq!(judge(&row, &[], hold, HOUR), Verdict::Delete);
    }

    #[test]
    fn leaves_are_erased_only_once_no_upload_could_bind_them_again() {
        let mut row = TreeRow { stored: Some(Placement::sample()), ..row(1, false, 1) };
        assert_eq!(judge(&row, &[], 9 * HOUR, HOUR), Verdict::Keep);
        row.leaves.set(&(0..1).into(), Fate::Ended);
        assert_eq!(judge(&row, &[], COLLECT_GRACE, HOUR), Verdict::Erase);
        let waits = [
            (Urgency::Now, COLLECT_GRACE),
            (Urgency::Soon, ERASE_PATIENCE),
            (Urgency::Postponed, HOUR),
        ];
        for (urgency, wait) in waits {
            row.leaves.urgency = urgency;
            assert_eq!(judge(&row, &pins(1), wait / 2, HOUR), Verdict::Keep);
            assert_eq!(judge(&row, &pins(1), wait, HOUR), Verdict::Abort(pins(1)));
        }
    }

    #[test]
    fn a_doubted_leaf_stays_for_as_long_as_a_spared_tree() {
        let hold = Duration::from_secs(Settings::default().hold_seconds);
        let mut row = TreeRow { stored: Some(Placement::sample()), ..row(1, false, 1) };
        row.leaves.set(&(0..1).into(), Fate::Doubted);
        assert!(row.needs_review());
        assert_eq!(judge(&row, &[], hold - HOUR, HOUR), Verdict::Keep);
        assert_eq!(judge(&row, &[], hold, 2 * hold), Verdict::Keep);
        assert_eq!(judge(&row, &pins(1), hold, HOUR), Verdict::EndDoubt);
        row.leaves.end_doubt();
        assert_eq!(judge(&row, &pins(1), hold, HOUR), Verdict::Abort(pins(1)));
    }

    #[test]
    fn pins_do_not_pile_up_on_a_live_tree() {
        let (row, kept) = (row(1, false, PINS_KEPT_MAX + 1), PINS_KEPT_MAX / 2);
        assert_eq!(judge(&row, &row.pins, HOUR, HOUR), Verdict::Abort(pins(kept + 1)));
        assert_eq!(judge(&row, &pins(kept), HOUR, HOUR), Verdict::Unpin);
    }
}
