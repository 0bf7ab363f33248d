//! One operator's step is held up between two of its writes, while another operator takes a step.

use std::pin::pin;
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::task::{Context, Wake, Waker};

use ridgeline_publisher::Publisher;
use ridgeline_publisher::rollout::{Rollout, RolloutError, State};
use serde_json::Value;
use tokio::runtime::Runtime;

use super::{channels, publish, start, versions};
use crate::common::Overlay;

const CHANNEL: &str = "/studio/stable";
const SIDE: &str = "/studio/stable.ridgeline-rollout";

struct Signal(Sender<()>);

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        let _ = self.0.send(());
    }
}

/// Runs `step` until it has pointed `written` to `target`, then `meanwhile`, and then the rest of `step`.
fn interrupt(
    overlay: &Overlay,
    step: impl AsyncFnOnce(&Rollout, &Publisher) -> Result<State, RolloutError>,
    (written, target): (&str, &str),
    meanwhile: impl FnOnce(),
) -> Result<State, RolloutError> {
    let runtime = Runtime::new().unwrap();
    let studio = "studio".parse().unwrap();
    let connect = || runtime.block_on(Publisher::connect(overlay.config(), &studio)).unwrap();
    let observer = connect();
    let is_written = || {
        let seen = runtime.block_on(observer.registry().see_channel(&written.parse().unwrap()));
        seen.unwrap().release.is_some_and(|release| release.as_str() == target)
    };
    let publisher = connect();
    let rollout = Rollout::of(publisher.registry(), &CHANNEL.parse().unwrap()).unwrap();
    let mut step = pin!(step(&rollout, &publisher));
    let (signal, woken) = channel();
    let waker = Waker::from(Arc::new(Signal(signal)));
    while !is_written() {
        let _inside = runtime.enter();
        woken.try_iter().for_each(drop);
        assert!(step.as_mut().poll(&mut Context::from_waker(&waker)).is_pending());
        woken.recv().unwrap();
    }
    meanwhile();
    runtime.block_on(step)
}

fn start_for_all(
    release: &str,
) -> impl AsyncFnOnce(&Rollout, &Publisher) -> Result<State, RolloutError> {
    async |rollout, publisher| {
        rollout.start(publisher, &release.parse().unwrap(), "100".parse().unwrap(), false).await
    }
}

fn percent(overlay: &Overlay) -> Value {
    overlay.line("rollout show /studio/stable").succeeds()["percent"].take()
}

#[test]
fn a_start_that_loses_to_another_leaves_the_winners_share() {
    let overlay = start();
    publish(&overlay, 3, "");
    let lost = interrupt(&overlay, start_for_all("/studio/3"), (SIDE, "/studio/1"), || {
        overlay.line("rollout start /studio/stable /studio/2 --percent 1").succeeds();
    });
    assert!(lost.unwrap_err().to_string().contains("has a rollout of /studio/2"));
    assert_eq!(percent(&overlay), 1.0);
}

#[test]
fn no_start_ends_a_halt_whether_it_is_under_way_or_is_run_again() {
    let overlay = start();
    let overtaken = interrupt(&overlay, start_for_all("/studio/2"), (SIDE, "/studio/2"), || {
        overlay.line("rollout halt /studio/stable").succeeds();
    });
    assert!(overtaken.is_err(), "{overtaken:?}");
    let again = "rollout start /studio/stable /studio/2 --percent 100";
    assert!(overlay.line(again).fails_with(1).contains("rollout set"));
    assert_eq!(versions(&overlay), "111");

    overlay.line("rollout set /studio/stable --percent 1").succeeds();
    overlay.line(again).fails_with(1);
    assert_eq!(percent(&overlay), 1.0);
}

#[test]
fn a_start_that_was_killed_after_any_write_can_be_run_again() {
    let overlay = start();
    for targets in [&["/studio/1"][..], &["/studio/1", "/studio/2"]] {
        for target in targets {
            overlay.line(&format!("channel set {SIDE} {target}")).succeeds();
        }
        assert_eq!(versions(&overlay), "111");
        for _ in 0..2 {
            overlay.line("rollout start /studio/stable /studio/2 --percent 1").succeeds();
        }
        assert_eq!(versions(&overlay), "211");
        overlay.line("rollout abort /studio/stable").succeeds();
        assert_eq!(versions(&overlay), "111");
    }
}

#[test]
fn an_abort_during_a_start_lets_no_secret_release_into_a_public_channel() {
    let overlay = start();
    overlay.line("secret new secret").succeeds();
    publish(&overlay, 3, " --secret secret");
    let mut said = None;
    let started = interrupt(&overlay, start_for_all("/studio/3"), (SIDE, "/studio/1"), || {
        said = Some(overlay.line("rollout abort /studio/stable"));
    });
    assert!(started.is_err(), "{started:?}");
    assert_eq!(channels(&overlay), 1);
    assert!(said.unwrap().fails_with(3).contains("has no rollout"));
}

#[test]
fn a_halt_or_a_smaller_share_that_comes_during_a_finish_says_that_it_is_too_late() {
    let overlay = start();
    let too_late = || {
        for step in ["halt /studio/stable", "set /studio/stable --percent 1"] {
            let refused = overlay.line(&format!("rollout {step}")).fails_with(1);
            assert!(refused.contains("had been finished"), "{refused}");
        }
    };
    overlay.line("rollout start /studio/stable /studio/2 --percent 10").succeeds();
    interrupt(
        &overlay,
        async |rollout, _| rollout.finish().await,
        (CHANNEL, "/studio/2"),
        too_late,
    )
    .unwrap();
    assert_eq!(channels(&overlay), 1);
}

#[test]
fn a_finish_that_is_held_up_leaves_the_next_rollout() {
    let overlay = start();
    publish(&overlay, 3, "");
    overlay.line("rollout start /studio/stable /studio/2 --percent 10").succeeds();
    let next =
        || drop(overlay.line("rollout start /studio/stable /studio/3 --percent 1").succeeds());
    interrupt(&overlay, async |rollout, _| rollout.finish().await, (CHANNEL, "/studio/2"), next)
        .unwrap();
    assert_eq!(channels(&overlay), 3, "a late finish has ended the next rollout");
}

/// Each step is held up after every one of its replies in turn, until it has ended before the others come.
#[test]
fn an_abort_or_a_halt_that_is_held_up_anywhere_changes_only_the_rollout_that_it_reports() {
    let overlay = start();
    publish(&overlay, 3, "");
    let runtime = Runtime::new().unwrap();
    let _inside = runtime.enter();
    let studio = "studio".parse().unwrap();
    let connect = || runtime.block_on(Publisher::connect(overlay.config(), &studio)).unwrap();
    let rollout_of =
        |it: &Publisher| Rollout::of(it.registry(), &CHANNEL.parse().unwrap()).unwrap();
    let publisher = connect();
    let other = rollout_of(&publisher);
    let held = rollout_of(&connect());
    let start_anew = |release: &str| {
        let _ = runtime.block_on(other.abort());
        runtime.block_on(start_for_all(release)(&other, &publisher)).unwrap()
    };
    for is_abort in [true, false] {
        let mut has_looked = false;
        'pauses: for polls in 1.. {
            start_anew("/studio/2");
            let mut step =
                pin!(async { if is_abort { held.abort().await } else { held.halt().await } });
            let (signal, woken) = channel();
            let waker = Waker::from(Arc::new(Signal(signal)));
            for _ in 0..polls {
                if step.as_mut().poll(&mut Context::from_waker(&waker)).is_ready() {
                    break 'pauses;
                }
                woken.recv().unwrap();
            }
            let next = start_anew("/studio/3");
            let outcome = runtime.block_on(step);
            has_looked |= matches!(outcome, Err(RolloutError::Overtaken(_)));
            if !outcome.is_ok_and(|reported| reported.release == next.release) {
                assert_eq!(runtime.block_on(other.state()).ok(), Some(next), "after {polls} polls");
            }
        }
        assert!(has_looked, "no step was overtaken between its look and its write");
    }
}

#[test]
fn a_finish_or_an_abort_that_is_run_again_says_how_the_rollout_ended() {
    let overlay = start();
    let step = |word: &str| overlay.line(&format!("rollout {word} /studio/stable"));
    for word in ["abort", "finish"] {
        overlay.line("rollout start /studio/stable /studio/2 --percent 10").succeeds();
        let mut first = step(word).succeeds();
        first["percent"] = Value::Null;
        assert_eq!(step(word).succeeds(), first);
        assert_eq!(channels(&overlay), 1);
        match word {
            "abort" => assert!(step("finish").fails_with(3).contains("has no rollout")),
            _ => assert!(step("abort").fails_with(1).contains("had been finished")),
        }
    }
    overlay.line("channel set /studio/stable /studio/1").succeeds();
    step("finish").fails_with(3);
    step("abort").fails_with(3);
    assert_eq!(versions(&overlay), "111");
}

/// The other finish may be an earlier run, whose write outlived it.
#[test]
fn a_finish_that_another_overtakes_anywhere_succeeds_and_ends_only_the_rollout_that_it_reports() {
    let overlay = start();
    publish(&overlay, 3, "");
    let runtime = Runtime::new().unwrap();
    let _inside = runtime.enter();
    let studio = "studio".parse().unwrap();
    let connect = || runtime.block_on(Publisher::connect(overlay.config(), &studio)).unwrap();
    let rollout_of =
        |it: &Publisher| Rollout::of(it.registry(), &CHANNEL.parse().unwrap()).unwrap();
    let publisher = connect();
    let other = rollout_of(&publisher);
    let held = rollout_of(&connect());
    for has_next in [false, true] {
        'pauses: for polls in 1.. {
            let _ = runtime.block_on(other.abort());
            overlay.line("channel set /studio/stable /studio/1 --no-estimate").succeeds();
            runtime.block_on(start_for_all("/studio/2")(&other, &publisher)).unwrap();
            let mut step = pin!(held.finish());
            let (signal, woken) = channel();
            let waker = Waker::from(Arc::new(Signal(signal)));
            for _ in 0..polls {
                if step.as_mut().poll(&mut Context::from_waker(&waker)).is_ready() {
                    break 'pauses;
                }
                woken.recv().unwrap();
            }
            let finished = runtime.block_on(other.finish()).unwrap();
            if !has_next {
                assert_eq!(runtime.block_on(step).unwrap().release, finished.release);
                continue;
            }
            let next = runtime.block_on(start_for_all("/studio/3")(&other, &publisher)).unwrap();
            if !runtime.block_on(step).is_ok_and(|reported| reported.release == next.release) {
                assert_eq!(runtime.block_on(other.state()).ok(), Some(next), "after {polls} polls");
            }
        }
    }
}

#[test]
fn an_abort_that_was_killed_and_is_run_again_stops_a_finish_that_has_looked() {
    let overlay = start();
    let runtime = Runtime::new().unwrap();
    let _inside = runtime.enter();
    let studio = "studio".parse().unwrap();
    let publisher = runtime.block_on(Publisher::connect(overlay.config(), &studio)).unwrap();
    let held = Rollout::of(publisher.registry(), &CHANNEL.parse().unwrap()).unwrap();
    for polls in 1.. {
        overlay.line("channel set /studio/stable /studio/1 --no-estimate").succeeds();
        overlay.line("rollout start /studio/stable /studio/2 --percent 10").succeeds();
        let mut step = pin!(held.finish());
        let (signal, woken) = channel();
        let waker = Waker::from(Arc::new(Signal(signal)));
        for _ in 0..polls {
            if step.as_mut().poll(&mut Context::from_waker(&waker)).is_ready() {
                return;
            }
            woken.recv().unwrap();
        }
        // The finish has made its last write.
        if channels(&overlay) == 1 {
            return;
        }
        // The first write of an abort.
        overlay.line(&format!("channel delete {SIDE} {CHANNEL}.ridgeline-share")).succeeds();
        let is_aborted = overlay.line("rollout abort /studio/stable").code == 0;
        assert_ne!(runtime.block_on(step).is_ok(), is_aborted, "after {polls} polls");
    }
}

/// A full history makes the registry refuse a publisher's second write, and not the root key's.
#[test]
fn an_abort_that_cannot_stop_a_finish_fails() {
    let overlay = start();
    overlay.line("rollout start /studio/stable /studio/2 --percent 10").succeeds();
    overlay.line("overlay export publisher studio builder").succeeds();
    overlay.line("publisher set studio --quota-bytes 1MB").succeeds();
    Runtime::new().unwrap().block_on(async {
        let studio = "studio".parse().unwrap();
        let publisher = Publisher::connect(overlay.config(), &studio).await.unwrap();
        let client = publisher.registry();
        let seen = client.see_channel(&CHANNEL.parse().unwrap()).await.unwrap();
        let absent = (0..200).map(|number| format!("/studio/{number:0900}").parse().unwrap());
        let absent = Vec::from_iter(absent);
        for _ in 0..8 {
            client.delete_channels_if(&seen, &absent).await.unwrap();
        }
    });
    let abort = "rollout abort /studio/stable";
    for _ in 0..2 {
        let said = overlay.line(&format!("{abort} --config builder/ridgeline.toml")).fails_with(1);
        assert!(said.contains("could still move") && said.contains("history"), "{said}");
    }
    assert_eq!(versions(&overlay), "111");
    overlay.line(abort).succeeds();
}
