//! An origin that is told to make a tree, or to fetch it, takes no more on trust than when it is sent one.

use ridgeline_proof::segment_count;
use ridgeline_recipe::{Effort, Input, Output, Parcel, Recipe, Step};
use ridgeline_upload::{Kept, Purged};

use super::*;
use crate::common::noise;

/// Shorter than a chunk, so that no origin would find it by itself in a longer file.
const LENGTH: usize = 3000;

fn put_of(name_text: &str, bytes: &[u8]) -> Put {
    let (name, length, digest) = (name(name_text), bytes.len() as u64, Hash::of(bytes));
    let run =
        Run { name, kind: Kind::File, length, digest, first: 0, count: segment_count(length) };
    let layout = Layout::try_from(vec![run]).unwrap();
    let hashes = layout.hash_payloads(bytes);
    let (root, sketch) = (layout.tree(&hashes).root(), Sketch::new(&layout, &hashes));
    Put { root, layout, sent: Need::whole(sketch.bytes()), sketch }
}

/// Copies so many bytes from the start of a leaf on, to each of `times` places.
fn copying(root: Hash, leaf: u16, bytes: usize, times: u32) -> Recipe {
    let bytes = bytes as u32;
    let inputs = vec![Input::Stored { tree: 0, leaf, offset: 0, bytes }];
    let outputs = (0..times).map(|at| Output { from: 0, to: at * bytes, bytes }).collect();
    Recipe { trees: vec![root], steps: vec![Step { inputs, operations: Vec::new(), outputs }] }
}

impl Raw {
    async fn build(&mut self, put: &Put, recipe: &Recipe) -> Result<(), Refused> {
        let parcel = Parcel::encode(recipe, &[], Effort::None);
        let build = Request::Build { put: put.clone(), parcel_bytes: parcel.len() as u32 };
        self.link.send(&build).await.unwrap();
        self.link.send_bytes(&parcel).await.unwrap();
        self.reply().await.map(drop)
    }

    async fn pull(&mut self, root: Hash, from: &str) -> Result<(), Refused> {
        let time_max = Duration::from_secs(20);
        self.call(Request::Pull { root, from: label(from), time_max }).await.map(drop)
    }

    async fn send(&mut self, put: &Put, bytes: &[u8]) {
        self.link.send(&Request::Put(put.clone())).await.unwrap();
        self.link.send_bytes(bytes).await.unwrap();
        self.reply().await.unwrap();
    }
}

#[test]
fn a_recipe_reads_only_what_its_key_may_read() {
    let overlay = start(&[]);
    overlay.add_publisher("rival").unwrap();
    let key = overlay.add_folder_key("/studio/replays");
    let [own, paid] = [1, 2].map(|seed| noise(seed, LENGTH));
    block_on(async {
        let items = [("/studio/replays/own", &own), ("/studio/paid/game", &paid)];
        let items = items.map(|(text, bytes)| Item::bytes(name(text), bytes.clone()));
        let published = studio(&overlay).await.publish(items.into()).await.unwrap();
        overlay.settle(&ORIGINS, 1);
        let root = published.bindings[0].trees[0].root;
        let upload = || UploadId(random_bytes());
        let mut server = Raw::open_with(&overlay, key, "origin-0", upload()).await;
        let mut rival = Raw::open_as(&overlay, "rival", "origin-0", upload()).await;
        let mut owner = Raw::open(&overlay, "origin-0", upload()).await;

        let both = [&own[..], &paid].concat();
        for (leaf, bytes, is_allowed) in [(1, &paid, false), (0, &both, false), (0, &own, true)] {
            let recipe = copying(root, leaf, bytes.len(), 1);
            let put = put_of("/studio/replays/copy", bytes);
            let refusal = (!is_allowed).then_some(Refused::Lacking(put.root));
            assert_eq!(server.build(&put, &recipe).await.err(), refusal);
            let put = put_of("/rival/copy", bytes);
            assert_eq!(rival.build(&put, &recipe).await, Err(Refused::Lacking(put.root)));
            owner.build(&put_of("/studio/copy", bytes), &recipe).await.unwrap();
        }
        let outside = put_of("/studio/paid/copy", &own);
        let built = server.build(&outside, &copying(root, 0, LENGTH, 1)).await;
        assert_eq!(built, Err(Refused::NotAllowed));
    });
}

#[test]
fn what_a_recipe_makes_must_lead_to_the_root_and_fit_the_quota() {
    let overlay = start(&[]);
    overlay.line("publisher set studio --quota-bytes 100000").succeeds();
    let seed = noise(1, LENGTH);
    block_on(async {
        let upload = UploadId(random_bytes());
        let mut raw = Raw::open(&overlay, "origin-0", upload).await;
        // So that it has heard of the quota.
        let offer = Request::Offer { upload: Some(upload), serial: u64::MAX, trees: Vec::new() };
        raw.call(offer).await.unwrap();
        let first = put_of("/studio/seed", &seed);
        raw.send(&first, &seed).await;
        let other = put_of("/studio/other", &noise(2, LENGTH));
        let built = raw.build(&other, &copying(first.root, 0, LENGTH, 1)).await;
        assert_eq!(built, Err(Refused::Lacking(other.root)));

        let mut repeat = async |times: u32| {
            let put = put_of("/studio/long", &seed.repeat(times as usize));
            raw.build(&put, &copying(first.root, 0, LENGTH, times)).await
        };
        let refused = repeat(40).await;
        assert!(matches!(refused, Err(Refused::OverQuota { .. })), "{refused:?}");
        repeat(20).await.unwrap();
    });
    overlay.settle(&["origin-0"], 2);
}

#[test]
fn a_key_has_only_its_own_trees_fetched_and_only_from_the_group() {
    let mut overlay = start(&[]);
    let key = overlay.add_folder_key("/studio/replays");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let upload = || UploadId(random_bytes());
    let mut owner = runtime.block_on(Raw::open(&overlay, "origin-0", upload()));
    let [paid, own, late] = ["paid/game", "replays/a", "replays/b"].map(|path| {
        let bytes = noise(path.len() as u64, LENGTH);
        let put = put_of(&format!("/studio/{path}"), &bytes);
        runtime.block_on(owner.send(&put, &bytes));
        put.root
    });
    let mut server = runtime.block_on(Raw::open_with(&overlay, key, "origin-1", upload()));
    let mut pull = |root, from| runtime.block_on(server.pull(root, from));
    assert_eq!(pull(paid, "origin-0"), Err(Refused::Lacking(paid)));
    for stranger in ["origin-2", "core-0", "nobody"] {
        assert_eq!(pull(own, stranger), Err(Refused::Lacking(own)));
    }
    pull(own, "origin-0").unwrap();
    overlay.kill("origin-0").unwrap();
    assert_eq!(pull(late, "origin-0"), Err(Refused::Lacking(late)));
    overlay.settle(&["origin-1"], 1);
}

#[test]
fn fetches_share_a_few_links_however_many_are_asked_for() {
    let overlay = start(&[]);
    let descriptors = format!("/proc/{}/fd", overlay.node("origin-1").unwrap().pid);
    let open = || std::fs::read_dir(&descriptors).unwrap().count();
    block_on(async {
        let (bytes, upload) = (noise(1, LENGTH), UploadId(random_bytes()));
        let put = put_of("/studio/a", &bytes);
        Raw::open(&overlay, "origin-0", upload).await.send(&put, &bytes).await;
        let (before, mut links) = (open(), Vec::new());
        for _ in 0..5 {
            let mut raw = Raw::open(&overlay, "origin-1", upload).await;
            let time_max = Duration::from_secs(60);
            let pull = Request::Pull { root: put.root, from: label("origin-0"), time_max };
            for _ in 0..60 {
                raw.link.send(&pull).await.unwrap();
            }
            for _ in 0..60 {
                raw.reply().await.unwrap();
            }
            links.push(raw);
        }
        assert!(open() < before + 40, "{} after {before}", open());
    });
}

#[test]
fn a_purge_is_not_over_while_a_tree_is_being_fetched() {
    let overlay = start(&[]);
    block_on(async {
        let (bytes, upload) = (noise(1, LENGTH), UploadId(random_bytes()));
        let put = put_of("/studio/a", &bytes);
        Raw::open(&overlay, "origin-0", upload).await.send(&put, &bytes).await;
        let mut raw = Raw::open(&overlay, "origin-1", upload).await;
        let root = Identity::operator(overlay.config().root_key().unwrap());
        let address = overlay.node("origin-1").unwrap().publish.unwrap();
        let mut operator = dial(&root, address, Purpose::Upload).await.unwrap();
        let purged = Purged::default();
        let purge = Request::Purge { publisher: label("studio"), purged, after: None };
        let mut left = async || match operator.call::<_, Reply>(&purge).await.unwrap() {
            Ok(Success::Kept { why, .. }) => why,
            other => panic!("{other:?}"),
        };
        assert_eq!(left().await, None);

        overlay.pause("origin-0").unwrap();
        let time_max = Duration::from_secs(60);
        raw.link
            .send(&Request::Pull { root: put.root, from: label("origin-0"), time_max })
            .await
            .unwrap();
        // Nothing shows when the fetch has begun. It lasts until the peer has been silent for 5 s.
        let deadline = Instant::now() + Duration::from_secs(20);
        while left().await != Some(Kept::Erasing) {
            assert!(Instant::now() < deadline, "the purge has not waited");
        }
        overlay.resume("origin-0").unwrap();
        let _ = raw.reply().await;
        assert_eq!(left().await, None);
    });
}
