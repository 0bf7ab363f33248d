//! Erases the files whose names have ended from a tree that other names still need.
//!
//! The collector has made sure that no upload can bind them again. The tree's row says which leaves
//! have ended, and the names themselves are looked up once more before any byte goes.

use std::io;

use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::{Hash, Name};
use ridgeline_upload::Ranges;

use crate::store::{Commit, TreeRow};
use crate::{Replica, collector};

/// Takes rows as they were judged. One that fails is judged again in the next pass. Blocks.
pub fn trim_all(replica: &Replica, trees: Vec<(Hash, TreeRow)>) -> Vec<Commit> {
    let trim = |(root, row)| {
        let trimmed = trim(replica, root, row);
        trimmed.inspect_err(|error| tracing::warn!(%root, %error, "cannot trim a tree")).ok()?
    };
    trees.into_iter().filter_map(trim).collect()
}

fn trim(replica: &Replica, root: Hash, row: TreeRow) -> io::Result<Option<Commit>> {
    let Some(copy) = replica.store.describe(&root)?.filter(|it| it.tree(&root).is_some()) else {
        return replica.recheck(&root).map(|()| None);
    };
    let all = Ranges::whole(copy.header.layout.leaves() as u32);
    let (mut ended, mut start) = (row.ended.with(&copy.header.erased), 0);
    ended = ended.without(&ended.without(&all));
    for run in copy.header.layout.runs() {
        let leaves = start..start + run.count;
        start = leaves.end;
        if ended.touch(leaves.clone()) && is_bound_to(replica, &run.name, &root)? {
            ended = ended.without(&leaves.into());
        }
    }
    if ended != row.ended {
        let edit = (root, row.clone(), Some(TreeRow { ended, ..row }));
        return Ok(Some(replica.store.begin_change(|it| collector::replace(it, edit))));
    }
    // A record of the first format is upgraded first.
    match row.has_leftovers() && !copy.placement.is_old {
        true => replica.store.trim(row, copy),
        false => Ok(None),
    }
}

/// Whether the name is live or held, with a binding that lists the tree.
fn is_bound_to(replica: &Replica, name: &Name, root: &Hash) -> io::Result<bool> {
    let Some(place) = replica.store.read(|index| index.name(name))? else { return Ok(false) };
    match replica.follower.catalogue().entry(place.binding)? {
        Entry::Bind(it) if it.name == *name => Ok(it.trees.iter().any(|tree| tree.root == *root)),
        _ => Err(io::Error::other("the index disagrees with the catalogue")),
    }
}
