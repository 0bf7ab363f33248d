//! What is said to need a ticket needs one.

use std::fs;

use ridgeline_proof::codec::encode;
use ridgeline_publisher::Publisher;
use ridgeline_wire::{Ask, Refusal};
use tokio::runtime::Runtime;

use super::{link_to_edge, start};
use crate::common::{eventually, noise};

#[test]
fn a_folder_that_misses_its_content_is_refused() {
    let (overlay, ..) = start(1);
    overlay.publish("/studio/shop/maps/1", b"maps");
    overlay.line("channel set /studio/latest/maps /studio/shop/maps/1").succeeds();
    let require =
        |folder| overlay.ridgeline(&["publisher", "set", "studio", "--require-ticket", folder]);
    for typed in
        ["/studio/shop/maps ", "/studio/Shop/Maps", "/studio/latest/maps", "/studio/latest"]
    {
        let refused = require(typed).fails_with(2);
        assert!(refused.contains("/studio/shop/maps"), "{refused}");
    }
    let ahead = require("/studio/shop/map");
    assert!(ahead.code == 0 && ahead.stderr.contains("nothing is published"), "{ahead:?}");
    assert_eq!(require("/studio/shop/maps").stderr, "");
    require("/studio/latest").succeeds();
}

#[test]
fn a_channel_in_a_paid_folder_is_not_given_a_free_release_by_mistake() {
    let (overlay, ..) = start(1);
    fs::write(overlay.path("skins"), "skins").unwrap();
    overlay.line("publisher set studio --require-ticket /studio/skins").succeeds();
    let refused =
        overlay.line("publish skins /studio/skins-1 --channel /studio/skins").fails_with(2);
    assert!(refused.contains("would be free"), "{refused}");
    assert_eq!(overlay.get("/studio/skins-1", &[]), Err(3));
    overlay.line("publish skins /studio/dlc/skins-1 --channel /studio/skins").succeeds();
}

#[test]
fn a_stranger_cannot_read_an_account() {
    let (overlay, ..) = start(1);
    let tables = Runtime::new().unwrap().block_on(async {
        let publisher = Publisher::connect(overlay.config(), &"studio".parse().unwrap()).await;
        publisher.unwrap().registry().tables().await.unwrap()
    });
    let account = tables.publishers.rows().next().unwrap();
    let private = [b"/studio/dlc".to_vec(), encode(&account.quota_bytes), encode(&account.group)];
    let key = overlay.key;
    let table = tables.head().publishers.root;
    let mut answer = Err(Refusal::Stale);
    eventually("the edge has that table", || {
        answer = link_to_edge(&overlay, b"").ask(Ask::PublicAccount { key, table });
        answer != Err(Refusal::Stale)
    });
    let answer = answer.unwrap();
    for field in &private {
        assert!(!answer.windows(field.len()).any(|bytes| bytes == field), "{field:?}");
    }
}

#[test]
fn an_account_that_is_refused_for_something_else_costs_no_delta() {
    let (mut overlay, ..) = start(1);
    overlay.add_node("west-0", "--role origin --region region-0 --group west");
    fs::create_dir(overlay.path("build")).unwrap();
    for (seed, rest) in [(1, "/studio/full/1"), (2, "/studio/demo --delta-from /studio/full/1")] {
        fs::write(overlay.path("build/a.pak"), [noise(0, 100_000), noise(seed, 100)].concat())
            .unwrap();
        overlay.line(&format!("publish build {rest}")).succeeds();
    }
    let sell = "publisher set studio --require-ticket /studio/full --delete-deltas";
    overlay.line(&format!("{sell} --spread /studio/full=west")).fails_with(1);
    assert_eq!(overlay.line(sell).succeeds()["deleted_deltas"].as_array().unwrap().len(), 1);
}

/// Sells `folder` with the root key offline, and gives the error of `overlay submit`.
fn submit_sale(folder: &str) -> String {
    let (overlay, ..) = start(1);
    overlay.publish("/studio/skins/1", b"skins");
    overlay.line("channel set /studio/latest /studio/skins/1").succeeds();
    overlay.take_the_root_key_offline();
    let account = "publisher set studio --quota-bytes 1GB --quota-names 99 --ticket-keys login.pub";
    let folders = format!("--require-ticket /studio/dlc --require-ticket {folder}");
    let parcel = overlay.line(&format!("{account} {folders}")).succeeds()["parcel"].take();
    let node = "cluster/nodes/origin-0/node.toml";
    let submitted =
        overlay.ridgeline(&["overlay", "submit", parcel.as_str().unwrap(), "--as", node]);
    submitted.fails_with(2)
}

#[test]
fn a_channel_is_pointed_out_with_the_root_key_offline() {
    assert!(submit_sale("/studio/latest").contains("/studio/skins/1, which stays free"));
}

#[test]
fn a_folder_in_the_wrong_case_is_pointed_out_with_the_root_key_offline() {
    let is_named = submit_sale("/studio/Skins").contains("/studio/skins");
    assert!(is_named, "nothing compares an offline account with the names");
}
