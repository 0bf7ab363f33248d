//! One property: after any history and faults, the recovered log is a prefix of the committed one, and has
//! every change that was acknowledged.
//!
//! Each writer makes its changes one after another. So what is found of it must be the state after all
//! that were acknowledged, or after the one that was under way too.
//!
//! `RIDGELINE_RECOVERIES` sets the number of recoveries, and `RIDGELINE_SEED` the seed.

use std::collections::BTreeSet;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use fastrand::Rng;

use super::{RECOVER, RESTORE, names, start, start_replicas};
use crate::common::Overlay;
use crate::common::outages::{ORIGINS, REPLICAS};

const WRITERS: usize = 3;

/// What the registry has of one writer.
#[derive(Clone, Debug, Default, PartialEq)]
struct Found {
    live: BTreeSet<String>,
    held: BTreeSet<String>,
    channel: Option<String>,
}

struct Writer {
    folder: String,
    /// How many of its changes are done.
    done: usize,
    state: Found,
    running: Option<Child>,
}

impl Writer {
    /// Its next command, and the state that this leads to.
    fn next(&self) -> (String, Found) {
        let folder = &self.folder;
        let file = |number| format!("{folder}/{number}");
        let (number, mut state) = (self.done / 3, self.state.clone());
        let command = match self.done % 3 {
            1 => {
                state.channel = Some(file(number));
                format!("channel set {folder}-now {}", file(number))
            }
            2 if number > 0 => {
                state.live.remove(&file(number - 1));
                if number % 2 == 0 {
                    return (format!("retire {} --now", file(number - 1)), state);
                }
                state.held.insert(file(number - 1));
                format!("retire {}", file(number - 1))
            }
            _ => {
                state.live.insert(file(number));
                format!("publish content {}", file(number))
            }
        };
        (command, state)
    }

    fn note_done(&mut self) {
        self.state = self.next().1;
        self.done += 1;
    }

    /// Starts a command unless one runs. One that has failed is run again.
    fn work(&mut self, overlay: &Overlay) {
        if let Some(running) = &mut self.running {
            let Some(status) = running.try_wait().unwrap() else { return };
            if status.success() {
                self.note_done();
            }
        }
        let mut command = overlay.command();
        command.current_dir(overlay.path("")).args(self.next().0.split(' '));
        self.running = Some(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    }

    fn stop(&mut self) {
        let Some(mut running) = self.running.take() else { return };
        running.kill().unwrap();
        if running.wait().unwrap().success() {
            self.note_done();
        }
    }

    fn check(&mut self, overlay: &Overlay, round: u64) {
        let own = |options| {
            let all = names(overlay, &format!("/studio{options}")).into_iter();
            all.filter(|name| name.starts_with(&format!("{}/", self.folder))).collect()
        };
        let shown = overlay.line(&format!("channel show {}-now", self.folder));
        let channel =
            (shown.code != 3).then(|| shown.succeeds()["release"].as_str().unwrap().into());
        let found = Found { live: own(" --all"), held: own(" --held"), channel };
        if found != self.state {
            self.note_done();
            assert_eq!(found, self.state, "round {round}, after {} changes", self.done - 1);
        }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.stop();
    }
}

fn load(overlay: &Overlay, writers: &mut [Writer], random: &mut Rng) {
    let done = |writers: &[Writer]| writers.iter().map(|writer| writer.done).sum::<usize>();
    let goal = done(writers) + random.usize(1..8);
    let deadline = Instant::now() + Duration::from_secs(120);
    while done(writers) < goal {
        assert!(Instant::now() < deadline, "no change is acknowledged");
        writers.iter_mut().for_each(|writer| writer.work(overlay));
        thread::sleep(Duration::from_millis(2));
    }
    thread::sleep(Duration::from_micros(random.u64(..150_000)));
}

fn setting(name: &str, default: u64) -> u64 {
    env::var(name).map_or(default, |value| value.parse().unwrap())
}

#[test]
fn the_recovered_log_is_a_prefix_that_has_every_acknowledged_change() {
    let mut random = Rng::with_seed(setting("RIDGELINE_SEED", 1));
    let mut overlay = start(3);
    fs::write(overlay.path("content"), "content").unwrap();
    let writer = |number| {
        let folder = format!("/studio/writer-{number}");
        Writer { folder, done: 0, state: Found::default(), running: None }
    };
    let mut writers = Vec::from_iter((0..WRITERS).map(writer));
    for round in 0..setting("RIDGELINE_RECOVERIES", 5) {
        // A folder that no writer uses, so that they keep their key.
        let key = overlay.line("key add studio --folder /studio/other").succeeds()["key_id"].take();
        load(&overlay, &mut writers, &mut random);
        let origin = ORIGINS[random.usize(..ORIGINS.len())];
        let mut restart = None;
        match round % 5 {
            0 => {}
            1 => {
                let leader = overlay.leader(&REPLICAS);
                overlay.kill(leader).unwrap();
            }
            2 => {
                overlay.kill(origin).unwrap();
                restart = Some(origin);
            }
            3 => {
                overlay.wipe(origin);
                overlay.revive(origin);
                crate::common::eventually("it has a copy again", || {
                    overlay.metrics(origin).unwrap().sum("log_copy_is_whole") == 1.0
                });
            }
            _ => overlay.pause(origin).unwrap(),
        }
        overlay.line(&format!("key revoke {}", key.as_str().unwrap())).succeeds();
        load(&overlay, &mut writers, &mut random);

        REPLICAS.iter().for_each(|id| overlay.kill(id).unwrap());
        writers.iter_mut().for_each(Writer::stop);
        REPLICAS.iter().for_each(|id| overlay.wipe(id));
        match restart {
            Some(origin) => overlay.restart(origin).unwrap(),
            None => overlay.resume(origin).unwrap(),
        }
        let command = if random.bool() { RESTORE } else { RECOVER };
        crate::common::eventually("every origin answers", || {
            let outcome = overlay.line(command);
            if outcome.stderr.contains("may hold later changes") {
                return false;
            }
            assert_eq!(outcome.succeeds()["state"]["verdict"], "whole", "round {round}");
            true
        });
        start_replicas(&mut overlay);

        writers.iter_mut().for_each(|writer| writer.check(&overlay, round));
        let keys = overlay.line("key list").succeeds()["keys"].take();
        let ended = keys.as_array().unwrap().iter().filter(|key| key["revoked"] == true);
        assert_eq!(ended.count() as u64, round + 1, "round {round}");
        println!("round {round}: {} changes", writers.iter().map(|it| it.done).sum::<usize>());
    }
}
