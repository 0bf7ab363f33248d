//! Trees that lack some of their leaves.

use std::ops::Range;

use super::*;

/// Small files that share a tree.
fn shared(name_text: &str, contents: &[Vec<u8>]) -> File {
    let run = |(number, bytes): (usize, &Vec<u8>)| {
        file(&format!("{name_text}/{number}"), bytes.clone()).put.layout.runs()[0].clone()
    };
    let layout = Layout::try_from(Vec::from_iter(contents.iter().enumerate().map(run))).unwrap();
    let bytes = contents.concat();
    let hashes = layout.hash_payloads(&bytes);
    let root = layout.tree(&hashes).root();
    let sketch = Sketch::new(&layout, &hashes);
    File { put: Put { root, sent: Need::whole(sketch.bytes()), layout, sketch }, bytes }
}

impl File {
    fn leaves_of(&self, run: usize) -> Range<u32> {
        self.put.layout.placed_runs().nth(run).unwrap().1
    }

    fn erase(&self, store: &Store, run: usize) {
        let root = self.put.root;
        let mut row = store.rows(&[root]).unwrap().remove(0).unwrap();
        row.leaves.ended = self.leaves_of(run).into();
        let erased = store.erased(&root, &row).unwrap();
        store.change(move |edit| edit.update(root, |row| *row = erased)).unwrap();
        assert!(store.finish_freeing().unwrap());
    }

    fn read(&self, store: &Store, run: usize) -> Option<Vec<u8>> {
        let mut bytes = vec![0; self.put.layout.runs()[run].bytes()];
        let read = store.read_leaves(&self.put.root, self.leaves_of(run), &mut bytes, true);
        read.unwrap().map(|_| bytes)
    }
}

fn is_on_disk(folder: &Path, bytes: &[u8]) -> bool {
    let packs = fs::read_dir(folder.join("packs")).unwrap();
    let packs = Vec::from_iter(packs.map(|pack| fs::read(pack.unwrap().path()).unwrap()));
    let ends = [&bytes[..16], &bytes[bytes.len() - 16..]];
    packs.iter().flat_map(|pack| pack.windows(16)).any(|window| ends.contains(&window))
}

#[test]
fn an_erased_file_lends_no_bytes_and_comes_back_with_its_tree() {
    let folder = tempfile::tempdir().unwrap();
    let contents = [1, 2, 3].map(|seed| content(seed, 70_000));
    let tree = shared("/studio/a", &contents);
    let store = open(&folder);
    tree.upload(&store);
    tree.erase(&store, 1);
    assert!(matches!(tree.check(&store), Loaded::Good(_)));
    assert_eq!(tree.upload(&store), 70_000);
    tree.assert_served(&store);
}

#[test]
fn a_neighbour_of_erased_zeros_outlasts_an_index_that_breaks_while_it_is_open() {
    let folder = tempfile::tempdir().unwrap();
    let contents = [vec![0; 50_000], content(1, 50_000)];
    let tree = shared("/studio/a", &contents);
    let store = open(&folder);
    tree.upload(&store);
    tree.erase(&store, 0);
    assert!(store.change(|_| panic!("as redb does on a damaged page")).is_err());
    assert_eq!(store.salvage().unwrap(), 1);
    assert!(store.finish_freeing().unwrap());
    assert_eq!(tree.read(&store, 1), Some(contents[1].clone()));
}

#[test]
fn a_copy_never_replaces_one_that_has_a_leaf_which_it_lacks() {
    let folder = tempfile::tempdir().unwrap();
    let contents = [1, 2, 3].map(|seed| content(seed, 20_000));
    let tree = shared("/studio/a", &contents);
    let store = open(&folder);
    tree.upload(&store);
    tree.erase(&store, 0);
    let hashes = tree.put.layout.hash_payloads(&tree.bytes);
    let gaps = Gaps { leaves: tree.leaves_of(1).into(), hashes };
    let mut incoming = Incoming::new(tree.put.clone()).unwrap().with_gaps(gaps);
    incoming.push(&[&contents[0][..], &[0; 20_000], &contents[2]].concat());
    let record = store.assemble(incoming, Borrower::Origin(&label("studio"))).unwrap().unwrap();
    store.put(record, Arrival::Repair).unwrap().wait().unwrap();
    assert_eq!(tree.read(&store, 1), Some(contents[1].clone()));
}

/// A purge is answered once no salvage is awaited, so by then the bytes must be gone.
#[test]
fn salvage_finishes_an_erasure_that_a_crash_cut_short_before_it_says_that_it_is_done() {
    let folder = tempfile::tempdir().unwrap();
    let contents = Vec::from_iter((0..400).map(|seed| content(seed, 100)));
    let tree = shared("/studio/a", &contents);
    let store = open(&folder);
    tree.upload(&store);
    let pack = first_pack(folder.path());
    let before = fs::read(&pack).unwrap();
    let root = tree.put.root;
    let mut row = store.rows(&[root]).unwrap().remove(0).unwrap();
    row.leaves.ended = (1..contents.len()).step_by(2).map(|run| tree.leaves_of(run)).collect();
    let erased = store.erased(&root, &row).unwrap();
    store.change(move |edit| edit.update(root, |row| *row = erased)).unwrap();
    drop(store);
    let after = fs::read(&pack).unwrap();
    assert!(after != before);
    fs::write(&pack, before).unwrap();

    let store = open(&folder);
    assert!(store.awaits_salvage());
    std::thread::scope(|scope| {
        let salvage = scope.spawn(|| store.salvage().unwrap());
        while store.awaits_salvage() && !salvage.is_finished() {
            std::hint::spin_loop();
        }
        assert!(fs::read(&pack).unwrap() == after);
    });
}

#[test]
fn zeros_stand_in_for_a_hole_and_touch_nothing_else() {
    let pack = tempfile::NamedTempFile::new().unwrap();
    fs::write(pack.path(), vec![7; 5 << 20]).unwrap();
    for (offset, len) in [(10, 3 << 20), (4 << 20, 2 << 20)] {
        packs::write_zeros(pack.as_file(), Extent { pack: 0, offset, len }).unwrap();
    }
    let stretches = [(7, 10), (0, 3 << 20), (7, (1 << 20) - 10), (0, 1 << 20)];
    let expected = stretches.map(|(byte, count)| vec![byte; count]).concat();
    assert!(fs::read(pack.path()).unwrap() == expected);
}

#[derive(Clone, Debug)]
enum Step {
    /// A tree of these of the contents.
    Upload(Vec<Index>),
    UploadAgain(Index),
    Erase(Index, Index),
    Delete(Index),
    Restart {
        loses_index: bool,
    },
    BreakIndex,
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        3 => prop::collection::vec(any::<Index>(), 2..5).prop_map(Step::Upload),
        1 => any::<Index>().prop_map(Step::UploadAgain),
        4 => any::<(Index, Index)>().prop_map(|(tree, run)| Step::Erase(tree, run)),
        1 => any::<Index>().prop_map(Step::Delete),
        2 => any::<bool>().prop_map(|loses_index| Step::Restart { loses_index }),
        1 => Just(Step::BreakIndex),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::with_cases(48)
    })]
    #[test]
    fn no_order_of_erasures_harms_a_neighbour_or_leaves_a_byte(
        steps in prop::collection::vec(step(), 1..20),
    ) {
        let folder = tempfile::tempdir().unwrap();
        let contents = [40, 3000, 16_384, 20_000, 50_000].map(|length| content(length as u64, length));
        let mut store = open(&folder);
        // Each tree, with its contents and which of those it must still have.
        let mut trees: Vec<(File, Vec<Vec<u8>>, Vec<bool>)> = Vec::new();
        for (number, step) in steps.into_iter().enumerate() {
            let count = trees.len();
            match step {
                Step::Upload(picks) => {
                    let own = Vec::from_iter(picks.iter().map(|pick| pick.get(&contents).clone()));
                    let tree = shared(&format!("/studio/{number}"), &own);
                    tree.upload(&store);
                    trees.push((tree, own, vec![true; picks.len()]));
                }
                Step::UploadAgain(_) | Step::Erase(..) | Step::Delete(_) if count == 0 => {}
                Step::UploadAgain(which) => {
                    let (tree, _, kept) = &mut trees[which.index(count)];
                    tree.upload(&store);
                    kept.fill(true);
                }
                Step::Erase(which, run) => {
                    let (tree, _, kept) = &mut trees[which.index(count)];
                    let run = run.index(kept.len());
                    kept[run] = false;
                    match kept.contains(&true) {
                        true => tree.erase(&store, run),
                        false => trees.swap_remove(which.index(count)).0.delete(&store),
                    }
                }
                Step::Delete(which) => trees.swap_remove(which.index(count)).0.delete(&store),
                Step::Restart { .. } | Step::BreakIndex => {
                    if let Step::Restart { loses_index } = step {
                        drop(store);
                        if loses_index {
                            fs::remove_file(folder.path().join("index.redb")).unwrap();
                        }
                        store = open(&folder);
                    } else {
                        store.change(|_| Err(redb::Error::Corrupted(String::new()))).unwrap_err();
                    }
                    store.salvage().unwrap();
                    // Salvage takes back what other trees have kept, and the catalogue ends it again.
                    for (tree, _, kept) in &trees {
                        (0..kept.len()).filter(|&run| !kept[run]).for_each(|run| tree.erase(&store, run));
                    }
                }
            }
            prop_assert!(store.finish_freeing().unwrap());
            let mut needed = Vec::new();
            for (tree, own, kept) in &trees {
                prop_assert!(matches!(tree.check(&store), Loaded::Good(_)));
                for (run, bytes) in own.iter().enumerate() {
                    prop_assert!(tree.read(&store, run).as_ref() == kept[run].then_some(bytes));
                    needed.extend(kept[run].then_some(bytes));
                }
            }
            for bytes in &contents {
                prop_assert_eq!(is_on_disk(folder.path(), bytes), needed.contains(&bytes));
            }
        }
    }
}
