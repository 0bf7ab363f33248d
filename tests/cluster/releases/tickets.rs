//! Updates and downloads whose ticket opens less than they could use.

use std::fs;

use ridgeline_client::{Client, Config, Error};
use ridgeline_proof::Hash;

use super::{MIB, Thing, make, small};
use crate::common::{Overlay, eventually, noise};
use crate::paid::{mint, sell};

fn publish(overlay: &Overlay, version: u64, name: &str, channel: &str) {
    make(&overlay.path(&version.to_string()), &[("pack", Thing::File(noise(version, 200_000)))]);
    overlay.line(&format!("publish {version} {name} --channel {channel} --game fern")).succeeds();
}

#[test]
fn a_player_needs_a_ticket_only_for_the_release_that_is_wanted() {
    let overlay = small();
    sell(&overlay, 1);
    for version in 1..=3 {
        let release = format!("/studio/dlc/{version}");
        publish(&overlay, version, &release, "/studio/beta");
        if version != 2 {
            let ticket = mint(&overlay, &format!("--names {release}"));
            overlay.line(&format!("update /studio/beta game --ticket {ticket}")).succeeds();
        }
    }
    overlay.assert_installed("3");
    publish(&overlay, 4, "/studio/4", "/studio/stable");
    overlay.update();
    overlay.assert_installed("4");
}

#[test]
fn a_download_that_lacks_a_ticket_keeps_what_it_has() {
    let overlay = small();
    let film = noise(1, 4 * MIB);
    overlay.publish("/studio/dlc/film", &film);
    let part = overlay.path(&format!(".ridgeline-{:.16}.part", Hash::of(b"film")));
    fs::write(&part, &film[..MIB]).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = Client::new(Config::of(overlay.config()).unwrap()).unwrap();
    let file = runtime.block_on(client.open(&"/studio/dlc/film".parse().unwrap())).unwrap();
    sell(&overlay, 1);
    eventually("it is paid", || overlay.get("/studio/dlc/film", &["--range", "0-0"]).is_err());

    let save = async { file.read(..)?.save(&overlay.path("film"), |_, _| {}).await };
    let error = runtime.block_on(save).unwrap_err();
    assert!(matches!(error, Error::NotEntitled { .. }), "{error}");
    assert!(part.exists());
}
