//! A third story in every run: names share stored bytes, and one is published just as the other
//! gives those bytes up. Most of what is acknowledged here is first read when the faults are over.

use std::time::{Duration, Instant};

use anyhow::Result;
use fastrand::Rng;
use tokio::time::sleep;

use crate::clients::load::Load;
use crate::clients::publisher::Publisher;
use crate::content::Content;
use crate::judge::Promise;
use crate::limits::{HOLD, PUBLISHER_PAUSE, WRITE_PATIENCE};
use crate::scene::Title;

/// Origins end a hold, or delete what has been given up, within about this many milliseconds.
const COLLECTION_MS: u64 = 2500;

/// Starts a race every little while, until the load stops.
pub async fn play(load: Load, publisher: Publisher, mut random: Rng) {
    for number in (0..).take_while(|_| !load.stop.is_cancelled()) {
        load.tasks.spawn(race(publisher.clone(), number, random.fork()));
        sleep(PUBLISHER_PAUSE * 3).await;
    }
}

/// The lender's key is revoked and its name deleted, while a later key publishes the borrower.
/// Returns the publisher with that key.
pub async fn change_keys(load: &Load, old: Publisher, mut random: Rng) -> Result<Publisher> {
    let [lender, borrower] = titles(&old, 0, &mut random);
    sleep(Duration::from_millis(random.u64(..4 * COLLECTION_MS))).await;
    old.publish_off_the_record(&lender).await;
    let new = old.successor().await?;
    let revoke = async {
        sleep(Duration::from_millis(random.u64(..100))).await;
        let goal = (Promise::Progress, format!("the first key of {} can be revoked", old.name));
        load.scene.demand(goal, WRITE_PATIENCE, || old.revoke()).await;
        new.retire_now(&lender.name).await;
    };
    tokio::join!(revoke, load.publish_surely(&new, &borrower)).1.map(|()| new)
}

/// Each lender is deleted only once its borrower is acknowledged, at least once and until the load
/// stops. On a slow machine a borrower loses every [`race`], so that no bytes are shared there.
///
/// No other story may use `publisher`, whose uploads must not be aborted.
pub async fn outlive(load: &Load, publisher: &Publisher, mut random: Rng) {
    let publisher = publisher.killed_after(WRITE_PATIENCE);
    for number in 0.. {
        let [lender, borrower] = titles(&publisher, number, &mut random);
        if publisher.publish_off_the_record(&lender).await && publisher.publish(&borrower).await {
            publisher.retire_now(&lender.name).await;
        }
        if load.stop.run_until_cancelled(sleep(PUBLISHER_PAUSE * 3)).await.is_none() {
            break;
        }
    }
}

/// A lender and its borrower.
fn titles(publisher: &Publisher, number: u32, random: &mut Rng) -> [Title; 2] {
    let lender = publisher.title(&format!("lender-{number}"), random.u64(120_000..200_000), random);
    // The same file, or one that begins with it.
    let length = lender.content.length + if random.bool() { 0 } else { random.u64(1..40_000) };
    let content = Content { length, ..lender.content };
    let borrower = Title { name: publisher.name_for(&format!("borrower-{number}")), content };
    [lender, borrower]
}

async fn race(publisher: Publisher, number: u32, mut random: Rng) {
    let [lender, borrower] = titles(&publisher, number, &mut random);
    let [soon, later] = [60, COLLECTION_MS].map(|most| Duration::from_millis(random.u64(..most)));
    let borrow = async |pause| {
        sleep(pause).await;
        publisher.publish(&borrower).await;
    };
    match number % 4 {
        0 => {
            publisher.publish_and_retire(&lender).await;
            borrow(later).await;
        }
        1 => {
            publisher.publish_off_the_record(&lender).await;
            tokio::join!(publisher.retire_now(&lender.name), borrow(soon));
        }
        2 => {
            publisher.killed_after(soon).publish_off_the_record(&lender).await;
            tokio::join!(publisher.abort_uploads(), borrow(soon / 4));
        }
        _ => {
            let is_published = publisher.publish_off_the_record(&lender).await;
            let held_until = Instant::now() + HOLD;
            if is_published && publisher.retire_off_the_record(&lender.name).await {
                sleep(later).await;
                publisher.undo_retire(&lender, held_until).await;
            }
        }
    }
}
