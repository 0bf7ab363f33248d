//! A story in every run: a publisher replaces its key again and again, in the order that leaves no
//! gap, while players download what it has published.

use anyhow::Result;
use fastrand::Rng;
use tokio::time::sleep;

use crate::clients::load::Load;
use crate::clients::player::Pace;
use crate::clients::publisher::Publisher;
use crate::judge::Promise;
use crate::limits::{PLAYER_PAUSE, PUBLISHER_PAUSE, WRITE_PATIENCE};

/// Plays until the load stops, or a step has failed, which is on the record. The run goes on, since
/// its end may show why. Returns the publisher with each key that may still be valid.
pub async fn play(load: &Load, mut old: Publisher, mut random: Rng) -> Result<Vec<Publisher>> {
    for number in (0..).take_while(|_| !load.stop.is_cancelled()) {
        let title = old.title(&number.to_string(), random.u64(1..100_000), &mut random);
        if load.publish_surely(&old, &title).await.is_err() {
            break;
        }
        let (new, replaced) = (old.successor().await?, load.stop.child_token());
        let _readers_stop = replaced.drop_guard_ref();
        for reader in load.readers.iter() {
            let (reader, name, replaced) = (reader.clone(), title.name.clone(), replaced.clone());
            load.tasks.spawn(async move {
                while !replaced.is_cancelled() {
                    reader.read(&name, None, Pace::Full).await;
                    sleep(PLAYER_PAUSE * 2).await;
                }
            });
        }
        let goal =
            |what| (Promise::Progress, format!("key {number} of {} can be {what}", old.name));
        let is_done = load
            .scene
            .demand(goal("replaced"), WRITE_PATIENCE, || new.resign(old.key, &["--all"]))
            .await
            && load.scene.demand(goal("revoked"), WRITE_PATIENCE, || old.revoke()).await;
        if !is_done {
            return Ok(vec![old, new]);
        }
        load.stop.run_until_cancelled(sleep(PUBLISHER_PAUSE * 5)).await;
        old = new;
    }
    Ok(vec![old])
}
