//! A story in every run: single files are retired while players download them, and are asked for
//! ever after.

use std::time::Duration;

use fastrand::Rng;
use futures_util::future::join_all;
use ridgeline_proof::limits::REVOCATION_WINDOW;
use tokio::time::sleep;

use crate::clients::load::Load;
use crate::clients::player::Pace;
use crate::clients::publisher::Publisher;
use crate::history::Player;
use crate::limits::{PUBLISHER_PAUSE, RETRY};
use crate::scene::Title;

/// More than a server's socket buffer holds.
const LARGE_BYTES: u64 = 3 << 20;

/// Retires a file every little while, until the load stops. The first is large.
pub async fn play(load: Load, publisher: Publisher, mut random: Rng) {
    for number in (0..).take_while(|_| !load.stop.is_cancelled()) {
        let length = if number == 0 { LARGE_BYTES } else { random.u64(1..100_000) };
        let title = publisher.title(&format!("retired-{number}"), length, &mut random);
        if publisher.publish_to_retire(&title).await {
            load.tasks.spawn(retire(load.clone(), publisher.clone(), title, random.fork()));
        }
        load.stop.run_until_cancelled(sleep(PUBLISHER_PAUSE * 8)).await;
    }
}

async fn retire(load: Load, publisher: Publisher, title: Title, mut random: Rng) {
    let name = &title.name;
    let read_everywhere =
        || join_all(load.readers.iter().map(|reader| reader.read(name, None, Pace::Full)));
    read_everywhere().await;
    let hurry = load.stop.child_token();
    let stalling = load.readers.iter().filter(|reader| matches!(reader.player(), Player::Http(_)));
    let stall = || Pace::Slow(Duration::MAX, hurry.clone());
    let downloads = join_all(stalling.map(|reader| reader.read(name, None, stall())));
    let story = async {
        sleep(RETRY).await;
        if publisher.retire(name).await.is_none() {
            load.scene.acknowledge(&title);
        }
        load.stop.run_until_cancelled(sleep(REVOCATION_WINDOW)).await;
        hurry.cancel();
        while !load.stop.is_cancelled() {
            read_everywhere().await;
            load.stop.run_until_cancelled(sleep(RETRY * random.u32(10..50))).await;
        }
    };
    tokio::join!(downloads, story);
}
