//! A key for one folder can do nothing to the uploads and trees outside it.

use ridgeline_proof::{PayloadHash, segment_count};
use ridgeline_registry_client::NameState;
use ridgeline_upload::limits::TREE_BYTES_MAX;
use ridgeline_upload::{Chunk, Offered};

use super::*;
use crate::common::{eventually, noise};
use crate::publishing::THREE_TREES;

impl Overlay {
    pub(super) fn add_folder_key(&self, folder: &str) -> PublisherKey {
        let added = self.line(&format!("key add studio --folder {folder}")).succeeds();
        let id = added["key_id"].as_str().unwrap().parse().unwrap();
        self.config().find_key(id).unwrap().unwrap()
    }
}

fn full_tree_in(folder: &str) -> Put {
    let (name, length) = (name(&format!("{folder}/a")), TREE_BYTES_MAX as u64);
    let (kind, digest) = (Kind::File, Hash::ZERO);
    let run = Run { name, kind, length, digest, first: 0, count: segment_count(length) };
    let layout = Layout::try_from(vec![run]).unwrap();
    let sketch = Sketch::new(&layout, &layout.hash_payloads(&vec![0; TREE_BYTES_MAX]));
    Put { root: Hash::ZERO, layout, sent: Need::whole(sketch.bytes()), sketch }
}

#[test]
fn a_tree_counts_against_the_quota_for_as_long_as_it_is_on_its_way() {
    let overlay = start(&[]);
    overlay.line(&format!("publisher set studio --quota-bytes {}", 3 * TREE_BYTES_MAX)).succeeds();
    let (key, runtime) =
        (overlay.add_folder_key("/studio/replays"), tokio::runtime::Runtime::new());
    let open = || Raw::open_with(&overlay, key.clone(), "origin-0", UploadId(random_bytes()));
    let runtime = runtime.unwrap();
    let [mut first, mut second] = [(); 2].map(|()| runtime.block_on(open()));
    let weigh = Request::Weigh { trees: 1, bytes: TREE_BYTES_MAX as u64 };
    let mut has_room = || runtime.block_on(second.call(weigh.clone())).is_ok();
    assert!(has_room());
    runtime.block_on(first.link.send(&Request::Put(full_tree_in("/studio/replays")))).unwrap();
    eventually("the room is taken", || !has_room());
    drop(first);
    eventually("it is free again", has_room);
}

#[test]
fn a_tree_that_is_sent_again_beside_a_dead_link_counts_once() {
    let overlay = start(&[]);
    let bytes = BYTES.len() as u64;
    overlay.line(&format!("publisher set studio --quota-bytes {}", 2 * bytes)).succeeds();
    let key = overlay.config().find_key(overlay.key).unwrap().unwrap();
    let open = || Raw::open_with(&overlay, key.clone(), "origin-0", UploadId(random_bytes()));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let [mut dead, mut again, mut other] = [(); 3].map(|()| runtime.block_on(open()));
    let has_room = |raw: &mut Raw, bytes| {
        runtime.block_on(raw.call(Request::Weigh { trees: 1, bytes })).is_ok()
    };
    let tree = again.tree("/studio/game", Hash::of(BYTES));
    let (layout, root) = (tree.0.clone(), tree.1.trees[0].root);
    let sketch = Sketch::new(&layout, &layout.hash_payloads(BYTES));
    let trees = vec![Offered { root, sketch: sketch.clone(), sources: Vec::new() }];
    let put = Put { root, layout, sent: Need::whole(sketch.bytes()), sketch };
    runtime.block_on(dead.link.send(&Request::Put(put.clone()))).unwrap();
    eventually("the room is taken", || !has_room(&mut other, bytes + 1));

    // A further link that ends does not free what the first may yet bring.
    let mut ended = runtime.block_on(open());
    runtime.block_on(ended.link.send(&Request::Put(put))).unwrap();
    drop(ended);
    let upload = Some(UploadId(random_bytes()));
    runtime.block_on(again.call(Request::Offer { upload, serial: 0, trees })).unwrap();
    assert!(has_room(&mut again, 2 * bytes), "it is weighed twice");
    assert!(!has_room(&mut other, bytes + 1), "it no longer counts for others");

    overlay.line(&format!("publisher set studio --quota-bytes {bytes}")).succeeds();
    eventually("the quota is lower", || !has_room(&mut other, 1));
    runtime.block_on(again.put(&tree, BYTES)).expect("it is admitted twice");
    overlay.line(&format!("publisher set studio --quota-bytes {}", 2 * bytes)).succeeds();
    assert!(has_room(&mut other, bytes), "it counts as stored and as on its way");
    assert!(!has_room(&mut other, bytes + 1));
}

#[test]
fn a_stalled_tree_that_another_link_stored_needs_room_again_only_once_that_copy_is_gone() {
    let overlay = start(&[]);
    overlay.line(&format!("publisher set studio --quota-bytes {}", BYTES.len())).succeeds();
    let key = overlay.config().find_key(overlay.key).unwrap().unwrap();
    let open = || Raw::open_with(&overlay, key.clone(), "origin-0", UploadId(random_bytes()));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let [mut early, mut late, mut other] = [(); 3].map(|()| runtime.block_on(open()));
    let tree = other.tree("/studio/game", Hash::of(BYTES));
    let (layout, root) = (tree.0.clone(), tree.1.trees[0].root);
    let sketch = Sketch::new(&layout, &layout.hash_payloads(BYTES));
    let put = Request::Put(Put { root, layout, sent: Need::whole(sketch.bytes()), sketch });
    for raw in [&mut early, &mut late] {
        runtime.block_on(raw.link.send(&put)).unwrap();
    }
    // Nothing shows that the origin has admitted both.
    std::thread::sleep(Duration::from_secs(2));
    let finish = |raw: &mut Raw| {
        runtime.block_on(raw.link.send_bytes(BYTES)).unwrap();
        runtime.block_on(raw.reply())
    };
    runtime.block_on(other.put(&tree, BYTES)).unwrap();
    finish(&mut early).unwrap();

    overlay.line("publisher abort-uploads studio").succeeds();
    let next = other.tree("/studio/next", Hash::of(BYTES));
    eventually("the copy is gone", || overlay.metric("origin-0", "origin_trees") == 0);
    let mut other = runtime.block_on(open());
    runtime.block_on(other.put(&next, BYTES)).unwrap();
    let reply = finish(&mut late);
    assert!(matches!(reply, Err(Refused::OverQuota { .. })), "{reply:?}");
}

#[test]
fn a_tree_that_another_link_has_just_stored_needs_no_room() {
    let overlay = start(&[]);
    overlay.line(&format!("publisher set studio --quota-bytes {}", BYTES.len())).succeeds();
    let key = overlay.config().find_key(overlay.key).unwrap().unwrap();
    let open = || Raw::open_with(&overlay, key.clone(), "origin-0", UploadId(random_bytes()));
    block_on(async {
        let (mut first, mut second) = (open().await, open().await);
        let tree = first.tree("/studio/game", Hash::of(BYTES));
        let sketch = Sketch::new(&tree.0, &tree.0.hash_payloads(BYTES));
        let trees = vec![Offered { root: tree.1.trees[0].root, sketch, sources: Vec::new() }];
        // The serial makes the origin hear of the quota.
        let offer = Request::Offer { upload: Some(UploadId(random_bytes())), serial: 2, trees };
        second.call(offer).await.unwrap();
        first.put(&tree, BYTES).await.unwrap();
        second.call(Request::Weigh { trees: 1, bytes: BYTES.len() as u64 }).await.unwrap();
        second.put(&tree, BYTES).await.unwrap();
        let other = second.tree("/studio/other", Hash::of(BYTES));
        assert!(matches!(second.put(&other, BYTES).await, Err(Refused::OverQuota { .. })));
    });
}

#[test]
fn keys_for_folders_that_send_slowly_hold_up_neither_the_game_nor_another_folder() {
    let overlay = start(&[]);
    let stall = async |folder: &str| {
        let (key, put) = (overlay.add_folder_key(folder), full_tree_in(folder));
        let mut links = Vec::new();
        for _ in 0..5 {
            let upload = UploadId(random_bytes());
            links.push(Raw::open_with(&overlay, key.clone(), "origin-0", upload).await);
            links.last_mut().unwrap().link.send(&Request::Put(put.clone())).await.unwrap();
        }
        links
    };
    let gets_through = async |key, name_text| {
        let mut raw = Raw::open_with(&overlay, key, "origin-0", UploadId(random_bytes())).await;
        let tree = raw.tree(name_text, Hash::of(BYTES));
        let put = tokio::time::timeout(Duration::from_secs(20), raw.put(&tree, BYTES));
        put.await.unwrap_or_else(|_| panic!("{name_text} is held up")).unwrap();
    };
    block_on(async {
        let mut stalled = vec![stall("/studio/replays").await];
        gets_through(overlay.add_folder_key("/studio/mods"), "/studio/mods/a").await;
        // As many as would fill the origin's whole memory for uploads.
        for number in 0..8 {
            stalled.push(stall(&format!("/studio/folder-{number}")).await);
        }
        gets_through(overlay.config().find_key(overlay.key).unwrap().unwrap(), "/studio/game")
            .await;
    });
}

#[test]
fn a_key_for_a_folder_cannot_keep_a_purged_game_on_the_origins() {
    let overlay = start(&[]);
    let key = overlay.add_folder_key("/studio/replays");
    block_on(async {
        let mut thief = Raw::open_with(&overlay, key, "origin-0", UploadId(random_bytes())).await;
        let (layout, binding) = thief.tree("/studio/game", Hash::of(BYTES));
        overlay.publish("/studio/game", BYTES);
        overlay.settle(&ORIGINS, 1);
        let sketch = Sketch::new(&layout, &layout.hash_payloads(BYTES));
        let trees = vec![Offered { root: binding.trees[0].root, sketch, sources: Vec::new() }];
        overlay.line("retire /studio/game --now").succeeds();
        let deadline = Instant::now() + Duration::from_secs(30);
        while overlay.metric("origin-0", "origin_trees") > 0 {
            assert!(Instant::now() < deadline, "the purged game is still there");
            let (upload, trees) = (Some(UploadId(random_bytes())), trees.clone());
            thief.call(Request::Offer { upload, serial: 0, trees }).await.unwrap();
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    });
}

/// With its hashes, a tree under another name can borrow all of a file from the origin's disk.
#[test]
fn a_key_for_a_folder_is_told_the_hashes_of_its_own_trees_only() {
    let overlay = start(&[]);
    let key = overlay.add_folder_key("/studio/replays");
    block_on(async {
        let mut server = Raw::open_with(&overlay, key, "origin-0", UploadId(random_bytes())).await;
        let names = ["/studio/replays/a", "/studio/game"];
        names.iter().for_each(|name| overlay.publish(name, BYTES));
        overlay.settle(&ORIGINS, 2);
        let [own, game] = names.map(|name| server.tree(name, Hash::of(BYTES)).1.trees[0].root);
        server.call(Request::Hashes(vec![own])).await.unwrap();
        let told = server.call(Request::Hashes(vec![game])).await;
        assert_eq!(told.map(drop), Err(Refused::Lacking(game)));
    });
}

#[test]
fn servers_that_send_slowly_hold_up_no_other_with_the_same_key() {
    let mut overlay = start(&[]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let put = Request::Put(full_tree_in("/studio/replays"));
    let mut stalled = Vec::new();
    for origin in ORIGINS.repeat(40) {
        let mut raw = runtime.block_on(Raw::open(&overlay, origin, UploadId(random_bytes())));
        runtime.block_on(raw.link.send(&put)).unwrap();
        runtime.block_on(raw.link.send_bytes(&[0; 1000])).unwrap();
        stalled.push(raw);
    }
    // The second borrows most of its bytes from the first.
    let first = noise(1, THREE_TREES);
    let second = [&noise(2, 1 << 20), &first[..]].concat();
    overlay.publish("/studio/replays/first", &first);
    overlay.publish("/studio/replays/second", &second);
    overlay.settle(&ORIGINS, 6);
    assert!(overlay.metric("origin-0", "origin_spooled_bytes") > 0);
    drop(stalled);
    eventually("their room is free", || overlay.metric("origin-0", "origin_spooled_bytes") == 0);
    overlay.revive("origin-0");
    overlay.assert_serves_alone("/studio/replays/first", &first);
    assert!(overlay.get("/studio/replays/second", &[]).unwrap() == second);
}

#[test]
fn a_key_for_a_folder_borrows_no_byte_from_outside_it() {
    let overlay = start(&[]);
    let key = overlay.add_folder_key("/studio/replays");
    let [apart, beside, own] = [1, 2, 3].map(|seed| noise(seed, 200_000));
    overlay.publish("/studio/paid/apart", &apart);
    block_on(async {
        let publisher = studio(&overlay).await;
        let names = ["/studio/paid/apart", "/studio/paid/beside", "/studio/replays/own"].map(name);
        let items = vec![
            Item::bytes(names[1].clone(), beside.clone()),
            Item::bytes(names[2].clone(), own.clone()),
        ];
        publisher.publish(items).await.unwrap();
        overlay.settle(&ORIGINS, 2);
        let mut roots = Vec::new();
        for state in publisher.registry().look_up(&names).await.unwrap() {
            let NameState::Bound(binding) = state else { panic!("{state:?}") };
            roots.push(binding.trees[0].root);
        }
        assert_eq!(roots[1], roots[2], "the two folders share a tree");

        let upload = UploadId(random_bytes());
        let mut server = Raw::open_with(&overlay, key, "origin-0", upload).await;
        for (bytes, may_borrow) in [(&apart, false), (&beside, false), (&own, true)] {
            let (put, _) = copy_without_bytes(bytes, &roots);
            let offered =
                Offered { root: put.root, sketch: put.sketch.clone(), sources: Vec::new() };
            let offer = Request::Offer { upload: Some(upload), serial: 0, trees: vec![offered] };
            let Ok(Success::Lacking(needs)) = server.call(offer).await else { panic!() };
            assert_eq!(needs[0] != Some(Need::whole(bytes.len() as u32)), may_borrow);
            let expected = if may_borrow { Ok(()) } else { Err(Refused::Lacking(put.root)) };
            assert_eq!(server.call(Request::Put(put)).await.map(drop), expected);
        }
        let told = server.call(Request::Hashes(vec![roots[2]])).await;
        let Ok(Success::Hashes(told)) = told else { panic!("{told:?}") };
        for (bytes, is_told) in [(&beside, false), (&own, true)] {
            let (_, hashes) = copy_without_bytes(bytes, &[]);
            assert!(hashes.iter().all(|hash| told[0].contains(hash) == is_told));
        }
    });
}

/// A tree in the replays' folder that takes all of `bytes` from `sources`, and its payloads' hashes.
fn copy_without_bytes(bytes: &[u8], sources: &[Hash]) -> (Put, Vec<PayloadHash>) {
    let length = bytes.len() as u64;
    let run = Run {
        name: name("/studio/replays/copy"),
        kind: Kind::File,
        length,
        digest: Hash::of(bytes),
        first: 0,
        count: segment_count(length),
    };
    let layout = Layout::try_from(vec![run]).unwrap();
    let hashes = layout.hash_payloads(bytes);
    let mut chunks = Vec::new();
    Chunk::cut(bytes, true, &mut chunks);
    let mut sketch = Sketch::new(&layout, &hashes);
    sketch.set_chunks(0, chunks);
    let sent = Need { ranges: Default::default(), sources: sources.to_vec() };
    (Put { root: layout.tree(&hashes).root(), layout, sketch, sent }, hashes)
}
