//! Movers race for one channel. Each move has a target of its own, so the channel's log shows which
//! took effect, and from where.

use std::fs;

use anyhow::{Context, Result};
use fastrand::Rng;
use futures_util::future::{join_all, try_join_all};
use ridgeline_proof::Name;
use serde::Deserialize;
use tokio::time::{Instant, sleep};

use crate::clients::command::Exit;
use crate::clients::load::Load;
use crate::clients::publisher::Publisher;
use crate::history::What;
use crate::judge::Promise;
use crate::limits::{PUBLISHER_PAUSE, RETRY, STORY};

const MOVERS: usize = 4;

/// A move as its mover saw it.
#[derive(Clone, Debug)]
struct Tried {
    if_at: Option<Name>,
    to: Name,
    /// Whether it was acknowledged or refused, if either.
    moved: Option<bool>,
}

/// A move as the registry logged it.
#[derive(Debug, Deserialize)]
struct Logged {
    previous: Option<Name>,
    release: Name,
}

struct Race<'a> {
    load: &'a Load,
    publisher: Publisher,
    channel: Name,
    /// The file that every target holds.
    source: String,
}

pub async fn play(load: &Load, mut random: Rng) -> Result<Publisher> {
    let publisher = Publisher::add(&load.scene, "racer").await?;
    let source = format!("{}/raced", load.scene.dir.display());
    fs::write(&source, "a build")?;
    let race = Race { load, channel: publisher.name_for("stable"), publisher, source };
    let end = Instant::now() + STORY;
    let movers = (0..MOVERS).map(|number| race.keep_moving(number, end, random.fork()));
    let watch = async {
        while Instant::now() < end {
            join_all(load.readers.iter().map(|reader| reader.resolve(&race.channel))).await;
            sleep(RETRY).await;
        }
    };
    let tried = tokio::join!(try_join_all(movers), watch).0?.concat();
    let mut log = race.publisher.insist(&["channel", "log", race.channel.as_str()]).await?;
    let log: Vec<Logged> =
        serde_json::from_value(log["moves"].take()).context("a channel's log")?;
    for tried in &tried {
        let goal = format!("the channel's log agrees with {tried:?}");
        load.scene.require(Promise::Channels, &goal, agrees(&log, tried));
    }
    Ok(race.publisher)
}

/// A move takes effect at most once, only from where it was meant to, and as its mover was told.
fn agrees(log: &[Logged], Tried { if_at, to, moved }: &Tried) -> bool {
    let is_it = |it: &&Logged| it.release == *to && it.previous.as_ref() != Some(to);
    match log.iter().filter(is_it).collect::<Vec<_>>()[..] {
        [] => *moved != Some(true),
        [only] => *moved != Some(false) && (if_at.is_none() || only.previous == *if_at),
        _ => false,
    }
}

impl Race<'_> {
    async fn keep_moving(&self, mover: usize, end: Instant, mut random: Rng) -> Result<Vec<Tried>> {
        let (mut all, channel) = (Vec::<Tried>::new(), self.channel.as_str());
        while Instant::now() < end {
            let to = self.publisher.name_for(&format!("build-{mover}-{}", all.len()));
            let publish = ["publish", &self.source, to.as_str()];
            let command = if random.bool() {
                self.publisher.insist(&publish).await?;
                vec!["channel", "set", channel, to.as_str(), "--no-estimate"]
            } else {
                [&publish[..], &["--channel", channel]].concat()
            };
            let if_at = if random.u8(..4) > 0 { self.look().await } else { None };
            all.push(self.try_move(command, if_at, to.clone()).await);
            if let Some(old) = random.choice(&all).filter(|old| old.moved == Some(true)) {
                let rerun = ["publish", &self.source, old.to.as_str(), "--channel", channel];
                self.publisher.attempt(&rerun).await;
            }
            sleep(PUBLISHER_PAUSE * random.u32(..3)).await;
        }
        Ok(all)
    }

    async fn look(&self) -> Option<Name> {
        match self.publisher.attempt(&["channel", "show", self.channel.as_str()]).await {
            Exit::Done(json) => json["release"].as_str()?.parse().ok(),
            _ => None,
        }
    }

    async fn try_move(&self, command: Vec<&str>, if_at: Option<Name>, to: Name) -> Tried {
        let recorder = &self.load.scene.recorder;
        let condition = if_at.iter().flat_map(|at| ["--if-at", at.as_str()]);
        let (start, command) = (recorder.now(), [command, condition.collect()].concat());
        let moved = match self.publisher.attempt(&command).await {
            Exit::Done(_) => Some(true),
            Exit::Failed(Some(1), why) if why.contains("moved it") => Some(false),
            _ => None,
        };
        if moved != Some(false) {
            let (channel, release) = (self.channel.clone(), to.clone());
            recorder.record(start, What::Move { channel, release, acked: moved.is_some() });
        }
        Tried { if_at, to, moved }
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::name;

    use super::*;

    #[test]
    fn a_log_agrees_only_with_what_movers_were_told() {
        let build = |number: u8| name(&format!("/studio/{number}"));
        let log = [(0, 1), (1, 2), (2, 3), (3, 2)]
            .map(|(from, to)| Logged { previous: Some(build(from)), release: build(to) });
        let agrees = |if_at: Option<u8>, to, moved| {
            agrees(&log, &Tried { if_at: if_at.map(build), to: build(to), moved })
        };
        assert!(agrees(Some(0), 1, Some(true)) && agrees(None, 1, None) && agrees(None, 9, None));
        assert!(!agrees(Some(1), 3, Some(true)), "from elsewhere");
        assert!(!agrees(Some(0), 1, Some(false)), "refused, yet made");
        assert!(!agrees(None, 9, Some(true)), "acknowledged, yet lost");
        assert!(!agrees(Some(1), 2, Some(true)), "made again by a rerun");
    }
}
