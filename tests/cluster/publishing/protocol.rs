//! An origin against a publisher that speaks the protocol by hand.

mod folders;
mod recipes;

use std::time::{Duration, Instant};

use ridgeline_config::PublisherKey;
use ridgeline_control::{Credential, Identity, Link, Purpose, dial};
use ridgeline_overlay::local::Tweak;
use ridgeline_proof::testing::{label, name};
use ridgeline_proof::{
    Binding, Hash, Kind, Receipt, SecretKey, Signed, SignedRoot, UploadId, random_bytes,
};
use ridgeline_publisher::Item;
use ridgeline_registry_client::{Commit, Error, Refusal, Terms};
use ridgeline_upload::{Layout, Need, Put, Refused, Reply, Request, Run, Sketch, Success};

use super::{ORIGINS, block_on, start, studio};
use crate::common::{Overlay, eventually};

const BYTES: &[u8] = b"payload";

/// One upload on one origin.
struct Raw {
    link: Link,
    key: SecretKey,
}

impl Raw {
    async fn open(overlay: &Overlay, origin: &str, upload: UploadId) -> Self {
        Self::open_as(overlay, "studio", origin, upload).await
    }

    async fn open_as(overlay: &Overlay, publisher: &str, origin: &str, upload: UploadId) -> Self {
        let key = overlay.config().key_folder().unwrap().newest(&label(publisher)).unwrap();
        Self::open_with(overlay, key, origin, upload).await
    }

    async fn open_with(
        overlay: &Overlay,
        key: PublisherKey,
        origin: &str,
        upload: UploadId,
    ) -> Self {
        let config = overlay.config();
        let credential = Credential::Publisher(key.grant);
        let identity = Identity::new(config.anchor, key.secret.clone(), credential).unwrap();
        let address = overlay.node(origin).unwrap().publish.unwrap();
        let link = dial(&identity, address, Purpose::Upload).await.unwrap();
        let mut raw = Self { link, key: key.secret };
        raw.call(Request::Offer { upload: Some(upload), serial: 0, trees: Vec::new() })
            .await
            .unwrap();
        raw
    }

    async fn call(&mut self, request: Request) -> Reply {
        self.link.send(&request).await.unwrap();
        self.reply().await
    }

    /// A tree of [`BYTES`] whose leaf claims `digest`, and its binding.
    fn tree(&self, name_text: &str, digest: Hash) -> (Layout, Binding) {
        let (name, kind, length) = (name(name_text), Kind::File, BYTES.len() as u64);
        let run = Run { name: name.clone(), kind, length, digest, first: 0, count: 1 };
        let layout = Layout::try_from(vec![run]).unwrap();
        let tree = layout.tree(&layout.hash_payloads(BYTES));
        let (key, trees) = (self.key.public().id(), vec![SignedRoot::sign_tree(&self.key, &tree)]);
        (layout, Binding { name, kind, length, digest, key, first_leaf: 0, trees })
    }

    async fn put(&mut self, (layout, binding): &(Layout, Binding), payloads: &[u8]) -> Reply {
        let sketch = Sketch::new(layout, &layout.hash_payloads(BYTES));
        let (root, sent) = (binding.trees[0].root, Need::whole(sketch.bytes()));
        let put = Request::Put(Put { root, layout: layout.clone(), sketch, sent });
        self.link.send(&put).await.unwrap();
        self.link.send_bytes(payloads).await.unwrap();
        self.reply().await
    }

    async fn reply(&mut self) -> Reply {
        loop {
            match self.link.recv().await.unwrap() {
                Ok(Success::Working) => {}
                reply => return reply,
            }
        }
    }

    async fn seal(&mut self, binding: &Binding) -> Result<(), Refused> {
        self.call(Request::Seal(vec![binding.clone()])).await.map(drop)
    }
}

#[track_caller]
fn assert_invalid(outcome: Result<(), Refused>, why: &str) {
    assert!(matches!(&outcome, Err(Refused::Invalid(text)) if text.contains(why)), "{outcome:?}");
}

#[test]
fn an_upload_that_a_purge_has_aborted_keeps_no_tree_that_it_sends_afterwards() {
    let overlay = start(&[]);
    overlay.publish("/studio/leak", BYTES);
    overlay.settle(&ORIGINS, 1);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut raw = runtime.block_on(Raw::open(&overlay, "origin-0", UploadId(random_bytes())));
    let [early, late] = ["/studio/a", "/studio/b"].map(|name| raw.tree(name, Hash::of(BYTES)));
    runtime.block_on(raw.put(&early, BYTES)).unwrap();
    overlay.line("retire /studio/leak --now").succeeds();
    overlay.settle(&["origin-0"], 0);

    runtime.block_on(raw.put(&late, BYTES)).unwrap();
    eventually("the late tree is gone", || {
        runtime.block_on(raw.call(Request::Hashes(vec![late.1.trees[0].root]))).err()
            == Some(Refused::Lacking(late.1.trees[0].root))
    });
}

#[test]
fn an_origin_vouches_only_for_bindings_that_its_trees_bear_out() {
    let overlay = start(&[]);
    block_on(async {
        let mut raw = Raw::open(&overlay, "origin-0", UploadId(random_bytes())).await;
        let honest = raw.tree("/studio/a", Hash::of(BYTES));
        let (binding, tree) = (&honest.1, honest.1.trees[0]);
        assert_eq!(raw.put(&honest, b"PAYLOAD").await.unwrap_err(), Refused::Mismatch(tree.root));
        assert_eq!(raw.seal(binding).await, Err(Refused::Lacking(tree.root)));
        let foreign = raw.tree("/rival/a", Hash::of(BYTES));
        assert_eq!(raw.put(&foreign, BYTES).await.unwrap_err(), Refused::NotAllowed);

        raw.put(&honest, BYTES).await.unwrap();
        raw.seal(binding).await.unwrap();
        let with_tree = |tree| Binding { trees: vec![tree], ..binding.clone() };
        let forged = with_tree(SignedRoot::sign(&SecretKey::generate(), tree.root, 1));
        assert_invalid(raw.seal(&forged).await, "the signature is false");
        let padded = with_tree(SignedRoot::sign(&raw.key, tree.root, 2));
        assert_invalid(raw.seal(&padded).await, "misstates the size");
        let renamed = Binding { name: name("/studio/b"), ..binding.clone() };
        assert_invalid(raw.seal(&renamed).await, "other content");
        let lying = raw.tree("/studio/c", Hash::of(b"something else"));
        raw.put(&lying, BYTES).await.unwrap();
        assert_invalid(raw.seal(&lying.1).await, "false digest");

        let challenge = studio(&overlay).await.registry().challenge().await.unwrap();
        assert_invalid(raw.call(Request::Sign(challenge)).await.map(drop), "nothing is sealed");
    });
    assert_eq!(overlay.metric("origin-0", "origin_receipts"), 0);
}

#[test]
fn unfinished_trees_count_against_the_quota() {
    let overlay = start(&[]);
    let quota = ["publisher", "add", "studio-2", "--quota-bytes", "10"];
    overlay.ridgeline(&quota).succeeds();
    block_on(async {
        let mut raw =
            Raw::open_as(&overlay, "studio-2", "origin-0", UploadId(random_bytes())).await;
        raw.put(&raw.tree("/studio-2/a", Hash::of(BYTES)), BYTES).await.unwrap();
        let refused = raw.put(&raw.tree("/studio-2/b", Hash::of(BYTES)), BYTES).await.unwrap_err();
        assert_eq!(refused, Refused::OverQuota { quota: 10, used: 7, wanted: 7 });
    });
}

/// Uploads one file to a majority and gets its receipts, but does not commit.
async fn hold_receipts(overlay: &Overlay, name: &str) -> (UploadId, Binding, Vec<Signed<Receipt>>) {
    hold_receipts_of(overlay, &ORIGINS[..2], name).await
}

async fn hold_receipts_of(
    overlay: &Overlay,
    origins: &[&str],
    name: &str,
) -> (UploadId, Binding, Vec<Signed<Receipt>>) {
    let challenge = studio(overlay).await.registry().challenge().await.unwrap();
    let (upload, mut binding, mut receipts) = (UploadId(random_bytes()), None, Vec::new());
    for origin in origins {
        let mut raw = Raw::open(overlay, origin, upload).await;
        let tree = raw.tree(name, Hash::of(BYTES));
        raw.put(&tree, BYTES).await.unwrap();
        raw.seal(binding.insert(tree.1)).await.unwrap();
        let Ok(Success::Receipt(receipt)) = raw.call(Request::Sign(challenge)).await else {
            panic!("{origin} gave no receipt")
        };
        receipts.push(receipt);
    }
    (upload, binding.unwrap(), receipts)
}

#[test]
fn racing_commits_that_state_no_bound_take_no_more_room_than_there_is() {
    let overlay = start(&[]);
    overlay.line(&format!("publisher set studio --quota-bytes {}", 2 * BYTES.len())).succeeds();
    block_on(async {
        let mut commits = Vec::new();
        for left_out in ORIGINS {
            let majority = Vec::from_iter(ORIGINS.into_iter().filter(|id| *id != left_out));
            let name = format!("/studio/{left_out}");
            let (upload, binding, receipts) = hold_receipts_of(&overlay, &majority, &name).await;
            commits.push(Commit { upload, bindings: vec![binding], receipts });
        }
        let last = commits.pop().unwrap();
        let publisher = studio(&overlay).await;
        let registry = publisher.registry();
        for Commit { upload, bindings, receipts } in commits {
            registry.commit(upload, bindings, receipts).await.unwrap();
        }
        let outcome = registry.publish(last.clone(), Terms::default()).await;
        assert!(matches!(outcome, Err(Error::Refused(Refusal::OverQuota { .. }))), "{outcome:?}");
        let outcome = registry.commit(last.upload, last.bindings, last.receipts).await;
        assert!(matches!(outcome, Err(Error::Refused(Refusal::OverQuota { .. }))), "{outcome:?}");
    });
}

#[test]
fn commits_that_state_nothing_are_charged_once_for_the_bytes_that_they_share() {
    let overlay = start(&[]);
    overlay.line("publisher set studio --quota-bytes 1000").succeeds();
    for copy in 0..3 {
        overlay.publish(&format!("/studio/copy-{copy}"), &[7; 600]);
    }
    overlay.settle(&ORIGINS, 3);
    block_on(async {
        let (upload, binding, _) = hold_receipts(&overlay, "/studio/old").await;
        let publisher = studio(&overlay).await;
        // The first receipts may not count the last copy yet, and a command of 0.3.1 then asks again.
        let mut receipts = Vec::new();
        for origin in &ORIGINS[..2] {
            let mut raw = Raw::open(&overlay, origin, upload).await;
            raw.seal(&binding).await.unwrap();
            let sign = Request::Sign(publisher.registry().challenge().await.unwrap());
            raw.call(sign.clone()).await.unwrap();
            let Ok(Success::Receipt(again)) = raw.call(sign).await else { panic!("no receipt") };
            receipts.push(again);
        }
        publisher.registry().commit(upload, vec![binding], receipts).await.unwrap();
    });
}

#[test]
fn a_commit_that_races_the_collector_either_fails_or_keeps_its_bytes() {
    let overlay = start(&[Tweak::settings("origin", "origin.abandon_after_seconds = 4")]);
    let committed = block_on(async {
        let (publisher, mut commits) = (studio(&overlay).await, tokio::task::JoinSet::new());
        // The commits are spread from well before the abort to well after it.
        for number in 0..30 {
            let (upload, binding, receipts) =
                hold_receipts(&overlay, &format!("/studio/{number}")).await;
            let (registry, name) = (publisher.registry().clone(), binding.name.clone());
            commits.spawn(async move {
                tokio::time::sleep(Duration::from_millis(300) * number).await;
                match registry.commit(upload, vec![binding], receipts).await {
                    Err(Error::Refused(Refusal::Aborted)) => None,
                    other => other.map(|()| Some(name)).unwrap(),
                }
            });
        }
        commits.join_all().await.into_iter().flatten().collect::<Vec<_>>()
    });
    assert!((1..30).contains(&committed.len()), "there was no race: {}", committed.len());
    overlay.settle(&ORIGINS, committed.len() as u64);
    for name in committed {
        assert_eq!(overlay.get(name.as_str(), &[]).unwrap(), BYTES);
    }
}

#[test]
fn an_upload_that_goes_on_asking_is_not_abandoned() {
    let overlay = start(&[Tweak::settings("origin", "origin.abandon_after_seconds = 25")]);
    block_on(async {
        let mut uploads = Vec::new();
        for name in ["/studio/asking", "/studio/silent"] {
            let mut raw = Raw::open(&overlay, "origin-0", UploadId(random_bytes())).await;
            let tree = raw.tree(name, Hash::of(BYTES));
            raw.put(&tree, BYTES).await.unwrap();
            uploads.push((raw, tree.1));
        }
        overlay.settle(&["origin-0"], 2);
        let (asking, binding) = &mut uploads[0];
        while overlay.metric("origin-0", "origin_trees") == 2 {
            asking.call(Request::Ballast(Vec::new())).await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        asking.seal(binding).await.unwrap();
    });
}

#[test]
fn an_origin_closes_the_links_that_a_key_had_open_when_it_was_revoked() {
    let overlay = start(&[]);
    block_on(async {
        let mut idle = Raw::open(&overlay, "origin-0", UploadId(random_bytes())).await;
        overlay.revoke_key();
        let ended = tokio::time::timeout(Duration::from_secs(60), idle.link.recv_bytes()).await;
        assert!(matches!(ended, Ok(Err(_))), "{ended:?}");
    });
}

/// Gets receipts for `name`, replaces the disks that gave them, and commits.
fn commit_after_disks_are_lost(
    overlay: &mut Overlay,
    name: &str,
    is_rolled_back: bool,
) -> Result<(), Error> {
    let mut old_disks = Vec::new();
    for id in ORIGINS[..2].iter().filter(|_| is_rolled_back) {
        old_disks.push(overlay.copy_disk(id));
    }
    let (upload, binding, receipts) = block_on(hold_receipts(overlay, name));
    for (number, id) in ORIGINS[..2].iter().enumerate() {
        overlay.replace_disk(id, old_disks.get(number).map(AsRef::as_ref));
    }
    block_on(async {
        studio(overlay).await.registry().commit(upload, vec![binding], receipts).await
    })
}

#[cfg(feature = "planted-bugs")]
#[test]
fn a_receipt_that_outlived_its_disk_would_lose_an_acknowledged_name() {
    let mut overlay = start(&[Tweak::env("registry", "RIDGELINE_LAB", "receipts-outlive-disk")]);
    commit_after_disks_are_lost(&mut overlay, "/studio/lost", false).unwrap();
    let missing = |id| overlay.metrics(id).unwrap().sum("under_replicated_trees");
    crate::common::eventually("no origin has its tree", || ORIGINS.map(missing) == [1.0; 3]);
}

#[test]
fn a_receipt_dies_with_the_disk_that_gave_it() {
    let mut overlay = start(&[]);
    for (name, is_rolled_back) in [("/studio/emptied", false), ("/studio/rolled-back", true)] {
        let refused = commit_after_disks_are_lost(&mut overlay, name, is_rolled_back);
        assert!(matches!(refused, Err(Error::Refused(Refusal::StaleReceipts))), "{refused:?}");
        assert_eq!(overlay.get(name, &[]), Err(3));
    }
}

#[test]
fn a_request_that_waits_at_a_working_origin_hears_so() {
    let overlay = start(&[]);
    block_on(async {
        let mut waiting = Raw::open(&overlay, "origin-0", UploadId(random_bytes())).await;
        let (layout, binding) = waiting.tree("/studio/a", Hash::of(BYTES));
        let sketch = Sketch::new(&layout, &layout.hash_payloads(BYTES));
        let put =
            Put { root: binding.trees[0].root, layout, sent: Need::whole(sketch.bytes()), sketch };
        waiting.link.send(&Request::Put(put)).await.unwrap();
        let while_idle = tokio::time::timeout(Duration::from_secs(1), waiting.link.recv::<Reply>());
        assert!(while_idle.await.is_err());
        let busy = studio(&overlay).await;
        let work = async {
            for number in 0..1000 {
                let item = Item::bytes(name(&format!("/studio/{number}")), BYTES);
                busy.publish(vec![item]).await.unwrap();
            }
        };
        tokio::select! {
            reply = waiting.link.recv::<Reply>() => assert!(matches!(reply, Ok(Ok(Success::Working)))),
            () = work => panic!("it heard nothing"),
        }
    });
}
