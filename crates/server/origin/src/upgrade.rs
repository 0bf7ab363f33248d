//! Brings what earlier versions stored up to date.
//!
//! [`run`] gives each tree of the first record format a header of today's, so that later trees can share
//! its bytes. The bytes themselves stay where they are: the new record borrows them all.

use std::convert::Infallible;
use std::io;

use ridgeline_follower::Catalogue;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::{Hash, codec};
use ridgeline_upload::{Need, Put, Ranges, leaves_of};
use tokio::time::sleep;

use crate::Replica;
use crate::limits::{REVIEW_BATCH, UPGRADE_BATCH, UPGRADE_PAUSE};
use crate::store::{Arrival, Borrower, Commit, Edit, Fate, Incoming, Mark, Store};

pub async fn run(replica: &Replica) -> Infallible {
    let mut after = None;
    loop {
        let roots = replica.store.summary().old_after(after, UPGRADE_BATCH);
        after = roots.last().copied();
        if roots.is_empty() {
            sleep(UPGRADE_PAUSE).await;
        } else if let Err(error) = replica.blocking(|replica| upgrade_all(replica, roots)).await {
            tracing::warn!(%error, "cannot upgrade stored trees; they are still served");
            sleep(UPGRADE_PAUSE).await;
        }
    }
}

fn upgrade_all(replica: &Replica, roots: Vec<Hash>) -> io::Result<()> {
    let commits = roots.into_iter().filter_map(|root| upgrade(replica, root).transpose());
    commits.collect::<io::Result<Vec<_>>>()?.into_iter().try_for_each(Commit::wait)
}

fn upgrade(replica: &Replica, root: Hash) -> io::Result<Option<Commit>> {
    if let Some(old) = replica.store.describe(&root)? {
        let borrower = Borrower::Origin(&old.header.layout.publisher());
        let sent = Need { ranges: Ranges::default(), sources: vec![root] };
        let put = Put { root, layout: old.header.layout, sketch: old.header.sketch, sent };
        if let Some(incoming) = Incoming::new(put)
            && let Ok(record) = replica.store.assemble(incoming, borrower)?
        {
            return replica.store.put(record, Arrival::Upgrade).map(Some);
        }
    }
    replica.recheck(&root).map(|()| None)
}

/// Notes in the rows of an earlier version which leaves their names use, from each name's binding.
/// The catalogue must be the one that the index reflects, and the index must not move. `is_same_era`
/// says whether the registry has not been restored since the call began. Blocks.
pub fn learn_leaves(
    store: &Store,
    catalogue: &Catalogue,
    is_same_era: impl Fn() -> bool,
) -> io::Result<()> {
    let mut after = None;
    loop {
        let names = store.read(|index| index.names_after(after.as_ref(), REVIEW_BATCH))?;
        let Some((last, _)) = names.last() else { break };
        after = Some(last.clone());
        let mut bindings = Vec::new();
        for (name, place) in names {
            let entry = match catalogue.keeps(place.binding) {
                true => codec::decode(&catalogue.encoded(place.binding)?).ok(),
                false => None,
            };
            // After a restore meanwhile, the entry may be another era's.
            match entry {
                Some(Entry::Bind(binding)) if binding.name == name && is_same_era() => {
                    let fate = if place.hold.is_some() { Fate::Held } else { Fate::Live };
                    bindings.push((binding, fate));
                }
                _ => {
                    tracing::warn!("the index disagrees with the catalogue; indexing it again");
                    return store.change(|edit| edit.rewind());
                }
            }
        }
        store.change(move |edit: &mut Edit| {
            for (binding, fate) in &bindings {
                for (tree, leaves) in leaves_of(binding) {
                    edit.update(tree.root, |row| {
                        let Some(row) = row else { return };
                        row.leaves.count = tree.leaves;
                        row.leaves.set(&leaves.into(), *fate);
                    })?;
                }
            }
            Ok(())
        })?;
    }
    store.change(|edit| edit.set_mark(Mark::LeavesUnknown, false))
}
