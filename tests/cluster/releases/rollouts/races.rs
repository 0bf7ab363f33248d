//! One operator's step is held up between two of its requests, while another operator takes a step.

use std::future::poll_fn;
use std::num::NonZeroUsize;
use std::pin::{Pin, pin};
use std::task::Poll;

use ridgeline_publisher::Publisher;
use ridgeline_publisher::rollout::{Rollout, RolloutError, State};
use serde_json::Value;
use tokio::runtime::{Builder, Runtime};

use super::{channels, publish, start, versions};
use crate::common::Overlay;

const CHANNEL: &str = "/studio/stable";
const SIDE: &str = "/studio/stable.ridgeline-rollout";
const START_ANEW: &str = "rollout start /studio/stable /studio/2 --attempt 1000 --no-estimate";

/// It learns of a reply only between two polls, so no poll gets past two requests.
fn stepwise() -> Runtime {
    Builder::new_current_thread().enable_all().build().unwrap()
}

/// Polls `step` once, and waits until it could go on. Says whether it has ended instead.
fn has_ended(runtime: &Runtime, mut step: Pin<&mut impl Future>) -> bool {
    let mut is_polled = false;
    runtime.block_on(poll_fn(|context| match std::mem::replace(&mut is_polled, true) {
        false => step.as_mut().poll(context).map(|_| true),
        true => Poll::Ready(false),
    }))
}

/// Runs `step` until it has pointed `written` to `target`, then `meanwhile`, and then the rest of `step`.
fn interrupt(
    overlay: &Overlay,
    step: impl AsyncFnOnce(&Rollout) -> Result<State, RolloutError>,
    (written, target): (&str, &str),
    meanwhile: impl FnOnce(),
) -> Result<State, RolloutError> {
    let runtime = stepwise();
    let studio = "studio".parse().unwrap();
    let connect = || runtime.block_on(Publisher::connect(overlay.config(), &studio)).unwrap();
    let observer = connect();
    let is_written = || {
        let seen = runtime.block_on(observer.registry().see_channel(&written.parse().unwrap()));
        seen.unwrap().release.is_some_and(|release| release.as_str() == target)
    };
    let publisher = connect();
    let rollout = Rollout::of(publisher.registry(), &CHANNEL.parse().unwrap()).unwrap();
    let mut step = pin!(step(&rollout));
    while !is_written() {
        assert!(!has_ended(&runtime, step.as_mut()));
    }
    meanwhile();
    runtime.block_on(step)
}

/// Runs `step` for so many polls, then `meanwhile`, and then the rest. `None` if it had ended before.
fn hold_up<T>(
    runtime: &Runtime,
    step: impl Future<Output = T>,
    polls: usize,
    meanwhile: impl FnOnce(),
) -> Option<T> {
    let mut step = pin!(step);
    if (0..polls).any(|_| has_ended(runtime, step.as_mut())) {
        return None;
    }
    meanwhile();
    Some(runtime.block_on(step))
}

/// The channel's rollout, for an operator with links of its own.
fn connect(runtime: &Runtime, overlay: &Overlay) -> Rollout {
    let publisher = runtime.block_on(overlay.studio());
    let rollout = Rollout::of(publisher.registry(), &CHANNEL.parse().unwrap()).unwrap();
    rollout.with_attempt(NonZeroUsize::MAX)
}

/// The same for a finish, which must say that it means the second release.
fn connect_to_finish(runtime: &Runtime, overlay: &Overlay) -> Rollout {
    connect(runtime, overlay).with_release(Some("/studio/2".parse().unwrap()))
}

async fn start_for_all(rollout: &Rollout, release: &str) -> Result<State, RolloutError> {
    rollout.start(&release.parse().unwrap(), "100".parse().unwrap(), false).await
}

fn percent(overlay: &Overlay) -> Value {
    overlay.line("rollout show /studio/stable").succeeds()["percent"].take()
}

#[test]
fn a_start_that_loses_to_another_leaves_the_winners_share() {
    let overlay = start();
    publish(&overlay, 3, "");
    let runtime = stepwise();
    let held = connect(&runtime, &overlay);
    let mut has_lost = false;
    for polls in 1.. {
        let mut other_won = false;
        let other = || other_won = overlay.line(&format!("{START_ANEW} --percent 1")).code == 0;
        let Some(started) = hold_up(&runtime, start_for_all(&held, "/studio/3"), polls, other)
        else {
            break;
        };
        assert_eq!(started.is_err(), other_won, "after {polls} polls");
        assert_eq!(percent(&overlay), if other_won { 1.0 } else { 100.0 });
        if let Err(lost) = started {
            assert!(lost.to_string().contains("has a rollout of /studio/2"), "{lost}");
            has_lost = true;
        }
        runtime.block_on(held.abort()).unwrap();
    }
    assert!(has_lost);
}

#[test]
fn no_start_ends_a_halt_whether_it_is_under_way_or_is_run_again() {
    let overlay = start();
    let runtime = stepwise();
    let held = connect(&runtime, &overlay);
    let start_and_halt = || {
        overlay.line(&format!("{START_ANEW} --percent 100")).succeeds();
        overlay.line("rollout halt /studio/stable").succeeds();
    };
    for polls in 1.. {
        if hold_up(&runtime, start_for_all(&held, "/studio/2"), polls, start_and_halt).is_none() {
            break;
        }
        assert_eq!(percent(&overlay), Value::Null, "after {polls} polls");
        runtime.block_on(held.abort()).unwrap();
    }
    start_and_halt();
    let again = "rollout start /studio/stable /studio/2 --percent 100";
    assert!(overlay.line(again).fails_with(1).contains("rollout set"));
    assert_eq!(versions(&overlay), "111");

    overlay.line("rollout set /studio/stable --percent 1 --attempt 1000").succeeds();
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
            overlay.line(&format!("{START_ANEW} --percent 1")).succeeds();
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
    let runtime = stepwise();
    let held = connect(&runtime, &overlay);
    let abort = || {
        let said = overlay.line("rollout abort /studio/stable").fails_with(3);
        assert!(said.contains("has no rollout"), "{said}");
    };
    for polls in 1.. {
        let started = hold_up(&runtime, start_for_all(&held, "/studio/3"), polls, abort);
        assert_eq!(channels(&overlay), 1);
        let Some(started) = started else { break };
        assert!(started.is_err(), "{started:?}");
    }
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
    interrupt(&overlay, async |rollout| rollout.finish().await, (CHANNEL, "/studio/2"), too_late)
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
    interrupt(&overlay, async |rollout| rollout.finish().await, (CHANNEL, "/studio/2"), next)
        .unwrap();
    assert_eq!(channels(&overlay), 3, "a late finish has ended the next rollout");
}

/// Each step is held up after every one of its replies in turn, until it has ended before the others come.
#[test]
fn an_abort_or_a_halt_that_is_held_up_anywhere_changes_only_the_rollout_that_it_reports() {
    let overlay = start();
    publish(&overlay, 3, "");
    let runtime = stepwise();
    let other = connect(&runtime, &overlay);
    let held = connect(&runtime, &overlay);
    let start_anew = |release: &str| {
        let _ = runtime.block_on(other.abort());
        runtime.block_on(start_for_all(&other, release)).unwrap()
    };
    for is_abort in [true, false] {
        let mut has_looked = false;
        for polls in 1.. {
            start_anew("/studio/2");
            let step = async { if is_abort { held.abort().await } else { held.halt().await } };
            let mut next = None;
            let outcome = hold_up(&runtime, step, polls, || next = Some(start_anew("/studio/3")));
            let Some((outcome, next)) = outcome.zip(next) else { break };
            has_looked |= match &outcome {
                // An abort that finds its work done no longer knows the share.
                Ok(reported) => is_abort && reported.share.is_none(),
                Err(error) => matches!(error, RolloutError::Another { .. }),
            };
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
    let step = |word: &str| overlay.line(&format!("rollout {word} /studio/stable --attempt 2"));
    for word in ["abort", "finish"] {
        overlay.line(&format!("{START_ANEW} --percent 10")).succeeds();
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
    let runtime = stepwise();
    let other = connect(&runtime, &overlay);
    let [held, rival] = [(); 2].map(|()| connect_to_finish(&runtime, &overlay));
    for has_next in [false, true] {
        for polls in 1.. {
            let _ = runtime.block_on(other.abort());
            overlay.line("channel set /studio/stable /studio/1 --no-estimate").succeeds();
            runtime.block_on(start_for_all(&other, "/studio/2")).unwrap();
            let mut next = None;
            let outcome = hold_up(&runtime, held.finish(), polls, || {
                runtime.block_on(rival.finish()).unwrap();
                if has_next {
                    next = Some(runtime.block_on(start_for_all(&other, "/studio/3")).unwrap());
                }
            });
            let Some(outcome) = outcome else { break };
            let Some(next) = next else {
                assert_eq!(outcome.unwrap().release.as_str(), "/studio/2");
                continue;
            };
            if !outcome.is_ok_and(|reported| reported.release == next.release) {
                assert_eq!(runtime.block_on(other.state()).ok(), Some(next), "after {polls} polls");
            }
        }
    }
}

#[test]
fn an_abort_that_was_killed_and_is_run_again_stops_a_finish_that_has_looked() {
    let overlay = start();
    let runtime = stepwise();
    let held = connect_to_finish(&runtime, &overlay);
    for polls in 1.. {
        overlay.line("channel set /studio/stable /studio/1 --no-estimate").succeeds();
        overlay.line(&format!("{START_ANEW} --percent 10")).succeeds();
        let mut is_aborted = false;
        let finished = hold_up(&runtime, held.finish(), polls, || {
            // The first write of an abort of version 0.4. It fails if the finish has been made.
            overlay.line(&format!("channel delete {SIDE} {CHANNEL}.ridgeline-share"));
            is_aborted = overlay.line("rollout abort /studio/stable").code == 0;
        });
        let Some(finished) = finished else { break };
        assert_ne!(finished.is_ok(), is_aborted, "after {polls} polls");
    }
}

#[test]
fn a_full_history_stops_no_halt_or_abort_and_lets_no_finish_that_has_looked_through() {
    let overlay = start();
    overlay.line("rollout start /studio/stable /studio/2 --percent 10").succeeds();
    overlay.line("overlay export publisher studio builder").succeeds();
    overlay.line("publisher set studio --quota-bytes 1MB").succeeds();
    let runtime = stepwise();
    let publisher = runtime.block_on(overlay.studio());
    let client = publisher.registry();
    let seen = runtime.block_on(client.see_channel(&CHANNEL.parse().unwrap())).unwrap();
    let absent = (0..200).map(|number| format!("/studio/{number:0900}").parse().unwrap());
    let absent = Vec::from_iter(absent);
    for _ in 0..8 {
        runtime.block_on(client.delete_channels_if(&seen, &absent)).unwrap();
    }
    let as_builder =
        |words: &str| overlay.line(&format!("{words} --config builder/ridgeline.toml"));
    for word in ["halt", "abort", "abort"] {
        as_builder(&format!("rollout {word} /studio/stable")).succeeds();
    }
    assert!(as_builder(&format!("{START_ANEW} --percent 10")).fails_with(1).contains("history"));
    assert_eq!(channels(&overlay), 1);

    // As a finish of version 0.4 moves the channel.
    let late =
        runtime.block_on(client.move_channel_from(&seen, &"/studio/2".parse().unwrap(), true));
    assert!(late.unwrap_err().to_string().contains("moved since it was read"));
    assert_eq!(versions(&overlay), "111");
}
