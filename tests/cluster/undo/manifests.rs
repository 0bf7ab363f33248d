//! Reading from origins the manifests that no edge serves.

use ridgeline_control::Identity;
use ridgeline_proof::testing::{label, name};
use ridgeline_proof::{Binding, Kind};
use ridgeline_publisher::{Item, Origins, Publisher};
use ridgeline_registry_client::limits::PATIENCE;

use super::interruptions::block_on;
use super::start;
use crate::common::noise;

#[test]
fn a_manifest_of_any_length_is_read_but_no_file_and_none_of_another_folder() {
    let overlay = start();
    // The second shares a tree with the first, and the third has two of its own.
    let contents = [noise(0, 20_000), noise(1, 600_000), noise(2, 17 << 20)];
    let item = |at: usize, kind| {
        Item::bytes(name(&format!("/studio/{at}")), contents[at].clone()).of_kind(kind)
    };
    let items = vec![item(0, Kind::File), item(1, Kind::Release), item(2, Kind::Release)];
    block_on(async {
        let studio = overlay.studio().await;
        let bound = studio.publish(items).await.unwrap().bindings;
        let tables = studio.registry().tables().await.unwrap();
        let operator = Identity::operator(overlay.config().root_key().unwrap());
        let operators = Origins::new(&operator, &tables, &label("studio")).unwrap();
        for origins in [studio.origins().await.unwrap(), operators] {
            for at in [1, 2] {
                assert!(origins.manifest(&bound[at]).await.unwrap() == contents[at]);
            }
            let file = Binding { kind: Kind::Release, ..bound[0].clone() };
            assert!(origins.manifest(&file).await.is_err());
        }

        overlay.add_key("--folder /studio/replays");
        overlay.revoke_key();
        let replay = name("/studio/replays/a");
        let server = Publisher::connect_for(overlay.config(), &replay, PATIENCE).await.unwrap();
        let refused = server.origins().await.unwrap().manifest(&bound[1]).await.unwrap_err();
        assert!(refused.to_string().contains("for this key"), "{refused}");
    });
}

#[test]
fn a_purge_deletes_a_manifest_only_once_it_has_read_it_and_a_rerun_then_has_no_doubt() {
    let mut overlay = start();
    overlay.publish("/studio/1/notes", b"an older neighbour");
    // With no statement, as version 0.3 publishes.
    let manifest = Item::bytes(name("/studio/1"), "manifest").of_kind(Kind::Release);
    block_on(async { overlay.studio().await.publish(vec![manifest]).await.unwrap() });
    let origins = ["origin-0", "origin-1", "origin-2"];
    origins.iter().for_each(|id| overlay.kill(id).unwrap());
    for _ in 0..2 {
        assert!(overlay.line("retire /studio/1 --now").fails_with(1).contains("/studio/1/notes"));
    }
    origins.iter().for_each(|id| overlay.revive(id));
    for _ in 0..2 {
        overlay.line("retire /studio/1 --now").succeeds();
    }
    assert_eq!(overlay.names("--all"), ["/studio/1/notes"]);
    assert!(overlay.names("--held").is_empty());
}
