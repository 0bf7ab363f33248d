//! What an origin learns of the stores of earlier versions. `make-cluster.sh` says what those hold.

use ridgeline_follower::Catalogue;

use super::*;
use crate::upgrade::learn_leaves;

fn stored_origin(version: &str) -> (tempfile::TempDir, Store, Catalogue) {
    let folder = unpack(&fixtures().join(format!("../cluster-{version}.tar.gz")));
    let data = folder.path().join("cluster/data/origin-0");
    let store = Store::open(&data.join("store"), 0).unwrap();
    let catalogue = Catalogue::open(&data.join("catalogue")).unwrap();
    assert!(store.summary().has_mark(Mark::LeavesUnknown), "{version}");
    (folder, store, catalogue)
}

fn all_rows(store: &Store) -> Vec<(Hash, TreeRow)> {
    let mut rows = Vec::new();
    store.read(|index| index.scan(None, usize::MAX, |root, row| rows.push((root, row)))).unwrap();
    rows
}

#[test]
fn an_upgraded_index_learns_the_leaves_of_every_live_and_held_name() {
    for version in ["0.1.0", "0.2.0", "0.3.0", "0.3.1"] {
        let (_folder, store, catalogue) = stored_origin(version);
        learn_leaves(&store, &catalogue, || true).unwrap();
        assert!(!store.summary().has_mark(Mark::LeavesUnknown), "{version}");
        let mut has_shared_tree = false;
        let mut has_held_tree = false;
        for (root, row) in all_rows(&store).into_iter().filter(|(_, row)| row.is_needed()) {
            let layout = store.describe(&root).unwrap().unwrap().header.layout;
            let leaves_where = |is_held: bool| -> Ranges {
                let runs = layout.placed_runs();
                runs.filter(|(run, _)| (run.name == name("/studio/retired")) == is_held)
                    .map(|(_, leaves)| leaves)
                    .collect()
            };
            let expected = leaves::Leaves {
                count: layout.leaves() as u32,
                live: leaves_where(false),
                held: leaves_where(true),
                ..Default::default()
            };
            assert_eq!(row.leaves, expected, "{version}: {}", layout.runs()[0].name);
            has_shared_tree |= layout.runs().len() > 1;
            has_held_tree |= row.holds > 0;
        }
        assert!(has_shared_tree, "{version}");
        assert_eq!(has_held_tree, version != "0.1.0", "{version}");
    }
}

#[test]
fn a_restore_during_the_upgrade_spares_every_tree_and_has_the_catalogue_read_again() {
    let (_folder, store, catalogue) = stored_origin("0.3.1");
    let trees = store.summary().trees;
    learn_leaves(&store, &catalogue, || false).unwrap();
    assert_eq!(store.summary().cursor.size, 0);
    assert_eq!(store.summary().trees, trees);
    assert!(all_rows(&store).iter().all(|(_, row)| row.spared && row.to_erase().is_empty()));
}
