//! Calls that are slow: what a pause keeps, and what they take from other calls.

use std::time::{Duration, Instant};

use ridgeline_client::{Client, Config};
use ridgeline_install::{Install, RateLimit, Step};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::time::timeout;

use super::{CHANNEL, MIB, Thing, downloaded, small};
use crate::common::{Overlay, noise};

fn install(overlay: &Overlay) -> Install {
    Install::new(Client::new(Config::of(overlay.config()).unwrap()).unwrap(), overlay.path("game"))
}

/// Pauses a preload or an update of 32 MiB once six have come.
fn pause_and_finish(is_preload: bool) {
    let (overlay, names) =
        (small(), Vec::from_iter((0..16).map(|number| format!("pack-{number}"))));
    let packs =
        names.iter().zip(0..).map(|(name, seed)| (&**name, Thing::File(noise(seed, 2 * MIB))));
    overlay.release("1", &Vec::from_iter(packs));
    let ((progress, mut done), channel) = (watch::channel(0), CHANNEL.parse().unwrap());
    let slow = install(&overlay).with_rate_limit(MIB as u64 / 2).with_progress(move |now| {
        progress.send_replace(if now.step == Step::Downloading { now.done } else { 0 });
    });
    let call = async {
        if is_preload { slow.preload(&channel).await } else { slow.update(&channel).await }
    };
    Runtime::new().unwrap().block_on(async {
        tokio::select! {
            outcome = call => panic!("it ended before the pause: {outcome:?}"),
            _ = done.wait_for(|&done| done >= 6 * MIB as u64) => {}
        }
    });
    let rest = downloaded(&overlay.update());
    assert!(rest < 30 * MIB, "{rest} bytes were still missing");
    overlay.assert_installed("1");
}

#[test]
fn a_pause_on_a_slow_line_keeps_most_of_what_has_come() {
    std::thread::scope(|scope| {
        _ = [true, false].map(|it| scope.spawn(move || pause_and_finish(it)))
    });
}

/// As the C library's 512 threads are few for some hundreds of calls.
#[test]
fn a_download_needs_only_one_blocking_thread() {
    let overlay = small();
    overlay.release("1", &[("pack", Thing::File(noise(1, 3 * MIB)))]);
    let runtime = Builder::new_multi_thread().max_blocking_threads(1).enable_all().build().unwrap();
    let (install, channel) = (install(&overlay), CHANNEL.parse().unwrap());
    let both = async { install.preload(&channel).await.and(install.update(&channel).await) };
    runtime
        .block_on(async { timeout(Duration::from_secs(60), both).await })
        .expect("it hangs")
        .unwrap();
    overlay.assert_installed("1");
}

#[test]
fn a_lowered_rate_limit_lets_no_further_burst_of_the_old_size_through() {
    const BURST: u64 = 4 * MIB as u64;
    let overlay = small();
    overlay.release("1", &[("pack", Thing::File(noise(1, 16 * MIB)))]);
    let (limit, (progress, mut done)) = (RateLimit::default(), watch::channel(0));
    limit.set(4 * BURST);
    let slowing =
        install(&overlay).with_changing_rate_limit(limit.clone()).with_progress(move |now| {
            if now.step == Step::Downloading && now.done > 0 {
                limit.set(1000);
                progress.send_replace(now.done);
            }
        });
    let channel = CHANNEL.parse().unwrap();
    let watched = async {
        _ = done.wait_for(|&done| done >= BURST / 2).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
    };
    Runtime::new().unwrap().block_on(async {
        tokio::select! {
            outcome = slowing.update(&channel) => panic!("it ended: {outcome:?}"),
            () = watched => {}
        }
    });
    assert!(*done.borrow() < BURST * 3 / 2, "{} bytes came", *done.borrow());
}

#[test]
fn a_burst_that_awaits_its_turn_is_cut_again_when_the_rate_limit_falls() {
    const BURST: u64 = 4 * MIB as u64;
    let overlay = small();
    overlay.release("1", &[("pack", Thing::File(noise(1, 16 * MIB)))]);
    let (limit, (progress, mut done)) = (RateLimit::default(), watch::channel((None, 0)));
    limit.set(4 * BURST);
    let slowing =
        install(&overlay).with_changing_rate_limit(limit.clone()).with_progress(move |now| {
            if now.step == Step::Downloading {
                progress.send_modify(|it| *it = (it.0.or(Some(Instant::now())), now.done));
            }
        });
    let watched = async {
        let began = done.wait_for(|(_, done)| *done > 0).await.unwrap().0.unwrap();
        tokio::time::sleep(Duration::from_millis(20)).await;
        limit.set(1000);
        // The first goes at once, and one more each quarter of a second.
        let due = BURST * (1 + (4.0 * began.elapsed().as_secs_f64() + 0.1) as u64);
        tokio::time::sleep(Duration::from_secs(2)).await;
        let came = done.borrow().1;
        assert!(came <= due + BURST / 2, "{came} bytes came, and {due} were due");
    };
    let channel = CHANNEL.parse().unwrap();
    Runtime::new().unwrap().block_on(async {
        tokio::select! {
            // A slow machine may have had it all before the limit fell.
            outcome = slowing.update(&channel) => drop(outcome.unwrap()),
            () = watched => {}
        }
    });
}
