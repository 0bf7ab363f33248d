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
use crate::common::outages::REPLICAS;

/// Each one's folder, and whether it ships releases by rollouts. The second publisher's origins are another group.
const WRITERS: [(&str, bool); 4] = [
    ("/studio/one", false),
    ("/studio/two", false),
    ("/indie/three", false),
    ("/studio/four", true),
];

const ORIGINS: [&str; 4] = ["origin-0", "origin-1", "origin-2", "origin-3"];

/// What the registry has of one writer.
#[derive(Clone, Debug, Default, PartialEq)]
struct Found {
    live: BTreeSet<String>,
    held: BTreeSet<String>,
    channel: Option<String>,
    /// Its release, and its share in percent.
    rollout: Option<(String, u64)>,
}

struct Writer {
    folder: String,
    rolls_out: bool,
    /// How many of its changes are done.
    done: usize,
    state: Found,
    running: Option<Child>,
}

impl Writer {
    /// Its next command, and the state that this leads to.
    fn next(&self) -> (String, Found) {
        if self.rolls_out { self.next_of_rollouts() } else { self.next_of_files() }
    }

    fn next_of_rollouts(&self) -> (String, Found) {
        let (number, mut state) = (self.done / 4, self.state.clone());
        let release = format!("{}/{number}", self.folder);
        let both = format!("{}-now {release}", self.folder);
        let command = match self.done % 4 {
            0 => {
                state.live.insert(release.clone());
                format!("publish build {release}")
            }
            _ if number == 0 => {
                state.channel = Some(release);
                format!("channel set {both} --no-estimate")
            }
            1 => {
                state.rollout = Some((release, 10));
                format!("rollout start {both} --percent 10")
            }
            2 => {
                state.rollout = Some((release, 40));
                format!("rollout set {both} --percent 40")
            }
            _ => {
                state.rollout = None;
                if number % 2 == 0 {
                    return (format!("rollout abort {both}"), state);
                }
                state.channel = Some(release);
                format!("rollout finish {both}")
            }
        };
        (command, state)
    }

    fn next_of_files(&self) -> (String, Found) {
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
            let publisher = self.folder.rsplit_once('/').unwrap().0;
            let all = names(overlay, &format!("{publisher}{options}")).into_iter();
            all.filter(|name| name.rsplit_once('/').unwrap().0 == self.folder).collect()
        };
        let shown = overlay.line(&format!("channel show {}-now", self.folder));
        let channel =
            (shown.code != 3).then(|| shown.succeeds()["release"].as_str().unwrap().into());
        let shown = overlay.line(&format!("rollout show {}-now", self.folder));
        let rollout = (shown.code != 3).then(|| shown.succeeds()).map(|it| {
            (it["release"].as_str().unwrap().into(), it["percent"].as_f64().unwrap() as u64)
        });
        let found = Found { live: own(" --all"), held: own(" --held"), channel, rollout };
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

/// A thief retires a new name of the owner's. Gives the key, and that name.
fn steal_a_key(overlay: &Overlay, round: u64) -> (String, String) {
    let loot = format!("/studio/other/{round}");
    overlay.line(&format!("publish content {loot}")).succeeds();
    // A folder that no writer uses, so that they keep their key.
    let added = overlay.line("key add studio --folder /studio/other").succeeds();
    let key = added["key_id"].as_str().unwrap().to_owned();
    overlay.line(&format!("overlay export publisher studio thief-{round} --key {key}")).succeeds();
    overlay.line(&format!("retire {loot} --config thief-{round}/ridgeline.toml")).succeeds();
    (key, loot)
}

fn recover(overlay: &Overlay, command: &str, is_root_key_offline: bool) {
    let config = if is_root_key_offline { "--config none " } else { "" };
    let mut outcome = None;
    crate::common::eventually("enough origins answer", || {
        let tried = outcome.insert(overlay.line(&format!("{config}{command}")));
        !tried.stderr.contains("may hold later changes")
    });
    let mut outcome = outcome.unwrap();
    if is_root_key_offline {
        assert!(outcome.fails_with(1).contains("registry begin-era"));
        let _ = fs::remove_file(overlay.path("era"));
        overlay
            .line("registry begin-era cluster/data/registry-0/era-request.toml -o era")
            .succeeds();
        outcome = overlay.line(&format!("{config}{command} --era era"));
    }
    assert_eq!(outcome.succeeds()["state"]["verdict"], "whole");
}

fn setting(name: &str, default: u64) -> u64 {
    env::var(name).map_or(default, |value| value.parse().unwrap())
}

#[test]
fn the_recovered_log_is_a_prefix_that_has_every_acknowledged_change() {
    let mut random = Rng::with_seed(setting("RIDGELINE_SEED", 1));
    let mut overlay = start(3);
    overlay.add_node("origin-3", "--role origin --region region-0 --group east");
    overlay.line("publisher add indie --group east").succeeds();
    fs::write(overlay.path("content"), "content").unwrap();
    fs::create_dir(overlay.path("build")).unwrap();
    fs::write(overlay.path("build/game"), "game").unwrap();
    let mut writers = WRITERS.map(|(folder, rolls_out)| Writer {
        folder: folder.to_owned(),
        rolls_out,
        done: 0,
        state: Found::default(),
        running: None,
    });
    for round in 0..setting("RIDGELINE_RECOVERIES", 5) {
        let (key, loot) = steal_a_key(&overlay, round);
        load(&overlay, &mut writers, &mut random);
        // The last is its group's only one.
        let origin = ORIGINS[random.usize(..3)];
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
        overlay.line(&format!("key revoke {key}")).succeeds();
        let undo = format!("key undo {key} --since 0");
        let is_undone = round % 5 < 2 && random.bool() && overlay.line(&undo).code == 0;
        load(&overlay, &mut writers, &mut random);

        REPLICAS.iter().for_each(|id| overlay.kill(id).unwrap());
        writers.iter_mut().for_each(Writer::stop);
        REPLICAS.iter().for_each(|id| overlay.wipe(id));
        match restart {
            Some(origin) => overlay.restart(origin).unwrap(),
            None => overlay.resume(origin).unwrap(),
        }
        recover(&overlay, if random.bool() { RESTORE } else { RECOVER }, round % 3 == 2);
        start_replicas(&mut overlay);

        writers.iter_mut().for_each(|writer| writer.check(&overlay, round));
        assert_eq!(names(&overlay, "/studio --held").contains(&loot), !is_undone, "round {round}");
        crate::common::eventually("the theft is undone", || overlay.line(&undo).code == 0);
        assert!(names(&overlay, "/studio/other").contains(&loot), "round {round}");
        let keys = overlay.line("key list").succeeds()["keys"].take();
        let ended = keys.as_array().unwrap().iter().filter(|key| key["revoked"] == true);
        assert_eq!(ended.count() as u64, round + 1, "round {round}");
        println!("round {round}: {} changes", writers.iter().map(|it| it.done).sum::<usize>());
    }
}
