//! Holds a history to the promises. Pure: the same history always gets the same verdict.
//!
//! Each rule reads an operation's times in the system's favour, so a slow or paused checker can
//! miss a violation but cannot invent one.

mod facts;
mod mirrors;
mod releases;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ridgeline_proof::limits::SEGMENT_BYTES;
use ridgeline_proof::{Label, Name};
use serde::{Deserialize, Serialize};

use self::facts::{Facts, NEVER};
use crate::content::Content;
use crate::history::{Event, Failure, Micros, Player, Read, Served, What};
use crate::limits::FROZEN_EDGE_BYTES;

/// What was promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    /// Relays cache and send only what verifies.
    P1,
    /// What was acknowledged is kept.
    P2,
    /// An answer is right, or an explicit failure.
    P3,
    /// A revoked key is dead and purged within 10 s.
    P4,
    /// Negative answers and channels are fresh.
    P6,
    /// A release appears whole, and an install ends as exactly that release.
    Releases,
    /// What is retired goes away, and stays away.
    Retire,
    /// Losing every replica's disk loses no acknowledged change.
    Replay,
    /// No node stores a secret build's content in the clear.
    Secrets,
    /// A channel moves only from where its mover saw it.
    Channels,
    /// What a thief did can be undone, and the studio loses nothing by it.
    Recovery,
    /// No command fails while nodes are upgraded one at a time.
    Upgrades,
    /// No honest edge serves a paid name without a ticket that covers it.
    Tickets,
    /// An install has exactly the parts that its player chose, all of one release.
    Parts,
    /// Each step of a rollout holds for every update that begins 2 s after it.
    Rollouts,
    /// No launcher asks a mirror 10 s after its removal, and one that lies costs only time.
    Mirrors,
    /// Edges give a mirror only the folders that the operator has named for it.
    MirrorsGet,
    /// A healed cluster works.
    Progress,
}

/// A broken promise.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    /// Which one.
    pub promise: Promise,
    /// The start of the event that shows it, in microseconds since the run began.
    pub at: Micros,
    /// What happened.
    pub detail: String,
}

/// Finds every violation in `events`.
pub fn judge(events: &[Event]) -> Vec<Violation> {
    let facts = Facts::gather(events);
    let mut court = Court {
        facts: &facts,
        span: 0..0,
        possible: BTreeMap::new(),
        recovered: BTreeSet::new(),
        violations: Vec::new(),
    };
    events.iter().for_each(|event| court.hear(event));
    court.require_mirrored(events);
    court.require_recovery();
    court.violations
}

struct Court<'a> {
    facts: &'a Facts,
    /// The times of the event being heard.
    span: Range<Micros>,
    /// What each name can still mean, given all that has been acknowledged or served under it.
    possible: BTreeMap<&'a Name, BTreeSet<Content>>,
    /// Names that were read whole after healing.
    recovered: BTreeSet<&'a Name>,
    violations: Vec<Violation>,
}

impl<'a> Court<'a> {
    fn hear(&mut self, event: &'a Event) {
        self.span = event.start..event.end;
        match &event.what {
            What::Publish { name, content, key, acked: true, .. } => {
                if self.facts.deadline(key) <= event.start {
                    self.broke(Promise::P4, format!("{name} was accepted under a revoked key"));
                }
                if !self.narrow(name, |other| other == content) {
                    self.broke(Promise::P3, format!("{name} was acknowledged for two contents"));
                }
            }
            What::Read(read) => self.read(read),
            What::Install(install) => self.install(install),
            What::Resolve { channel, player, found } => self.resolve(channel, player, found),
            What::Probe { node, name, index, answer: Ok(served) } => {
                self.probe(node, name, *index, served);
            }
            What::Scan { node, seeds, forgeries } => self.scan(node, seeds, *forgeries),
            What::MirrorAsked { mirror, name, .. } => self.mirror_asked(mirror, name),
            What::MirrorGiven { mirror, name } => self.mirror_given(mirror, name),
            What::Demand { promise, goal, met: false } => {
                self.broke(*promise, format!("it did not hold that {goal}"));
            }
            _ => {}
        }
    }

    fn read(&mut self, read: &'a Read) {
        let Read { name, player, range, digest, ending, .. } = read;
        let (offset, wanted) = range.unwrap_or((0, u64::MAX));
        let fits = |content: &Content| {
            let due = wanted.min(content.length.saturating_sub(offset));
            (read.bytes() == due || (ending.is_err() && read.bytes() < due))
                && content.matches(offset, read.bytes(), digest)
        };
        if (ending.is_ok() || read.bytes() > 0) && !self.narrow(name, fits) {
            self.broke(Promise::P3, format!("{player:?} got wrong bytes for {name} {range:?}"));
        }
        match ending {
            Ok(())
                if range.is_none() && self.facts.healed.is_some_and(|at| at <= self.span.start) =>
            {
                self.recovered.insert(name);
            }
            Err(failure) if *player != Player::Exposed => self.refusal(name, player, failure),
            _ => {}
        }
        let facts = self.facts;
        self.late_bytes(read, (Promise::P4, "revoked"), |span| facts.is_dead(name, span));
        // The library may hand over what it had fetched ahead, and a liar may serve a retired name.
        if matches!(player, Player::Http(_))
            || (*player != Player::Exposed && facts.is_retired(name, self.span.start))
        {
            let is_retired = |span: Range<Micros>| facts.is_retired(name, span.start);
            self.late_bytes(read, (Promise::Retire, "retired"), is_retired);
        }
    }

    fn refusal(&mut self, name: &Name, player: &Player, failure: &Failure) {
        let stale = match failure {
            Failure::NotFound => {
                self.facts.acked(name) <= self.span.start
                    && !self.facts.may_be_retired(name, self.span.end)
            }
            Failure::Revoked => !self.facts.may_be_revoked(name, self.span.clone()),
            Failure::Unavailable => false,
        };
        if stale {
            self.broke(Promise::P6, format!("{player:?} was told {failure:?} of the live {name}"));
        }
    }

    /// Bytes that arrived while the name was dead, beyond those already on the player's side.
    fn late_bytes(
        &mut self,
        read: &Read,
        (promise, dead): (Promise, &str),
        is_dead: impl Fn(Range<Micros>) -> bool,
    ) {
        let Read { name, player, flow, .. } = read;
        if is_dead(self.span.clone()) && (read.bytes() > 0 || read.ending.is_ok()) {
            return self.broke(promise, format!("{player:?} got the {dead} {name}"));
        }
        let Some(first) = flow.iter().find(|mark| is_dead(mark.at..mark.at)) else { return };
        let last = flow.iter().rfind(|mark| is_dead(first.at..mark.at));
        let late = last.map_or(0, |last| last.taken.saturating_sub(first.given));
        let was_frozen =
            matches!(player, Player::Http(edge) if self.facts.was_absent(edge, self.span.clone()));
        if late > if was_frozen { FROZEN_EDGE_BYTES } else { 0 } {
            self.broke(promise, format!("{player:?} got {late} more bytes of the {dead} {name}"));
        }
    }

    fn resolve(&mut self, channel: &Name, player: &Player, found: &Result<Name, Failure>) {
        let release = match found {
            Ok(release) => Some(release),
            Err(Failure::NotFound) if *player != Player::Exposed => None,
            Err(_) => return,
        };
        if !self.facts.may_point(channel, release, self.span.clone()) {
            self.broke(Promise::P6, format!("{player:?} found {channel} at the stale {found:?}"));
        }
    }

    fn probe(&mut self, node: &Label, name: &'a Name, index: u32, served: &Served) {
        let sent = format!("{node} sent segment {index} of {name}");
        let offset = u64::from(index) * SEGMENT_BYTES as u64;
        let signed =
            |(key, write): (_, facts::Write)| key == served.key && write.tried < self.span.end;
        let fits = |content: &Content| {
            served.bytes == content.length.saturating_sub(offset).min(SEGMENT_BYTES as u64)
                && content.matches(offset, served.bytes, &served.digest)
        };
        if let Some(Err(flaw)) = &served.verdict {
            self.broke(Promise::P1, format!("{sent}, but {flaw}"));
        } else if !self.facts.signers(name).any(signed) {
            self.broke(Promise::P1, format!("{sent} under {}, which never signed it", served.key));
        } else if !self.narrow(name, fits) {
            self.broke(Promise::P1, format!("{sent} with other bytes than were published"));
        } else if self.facts.deadline(&served.key) <= self.span.start {
            self.broke(Promise::P4, format!("{sent} under the revoked key {}", served.key));
        }
    }

    fn scan(&mut self, node: &Label, seeds: &[u64], forgeries: u64) {
        if forgeries > 0 {
            self.broke(Promise::P1, format!("{node} has {forgeries} forged segments on disk"));
        }
        let facts = self.facts;
        for name in seeds.iter().filter_map(|&seed| facts.name_of(seed)) {
            if self.is_dead(name) {
                self.broke(Promise::P4, format!("{node} serves with the revoked {name} on disk"));
            }
        }
    }

    /// Every acknowledged name that has a valid key at healing must be read whole afterwards.
    fn require_recovery(&mut self) {
        let facts = self.facts;
        let Some(healed) = facts.healed else {
            return self.broke(Promise::Progress, "the run ended before healing".into());
        };
        self.span = healed..NEVER;
        for name in facts.names.keys() {
            let due = facts.acked(name) < healed
                && !facts.may_be_revoked(name, healed..healed)
                && !facts.may_be_retired(name, healed);
            if due && !self.recovered.contains(name) {
                self.broke(Promise::P2, format!("{name} was acknowledged and cannot be read"));
            }
        }
    }

    /// Keeps the meanings of `name` that `fits` accepts, unless that leaves none.
    fn narrow(&mut self, name: &'a Name, fits: impl Fn(&Content) -> bool) -> bool {
        let attempts = self.facts.attempts(name);
        let all = || attempts.iter().map(|attempt| attempt.content).collect();
        let possible = self.possible.entry(name).or_insert_with(all);
        let tried = attempts.iter().filter(|attempt| attempt.write.tried < self.span.end);
        let left: BTreeSet<_> = tried
            .map(|attempt| attempt.content)
            .filter(|content| possible.contains(content) && fits(content))
            .collect();
        let any = !left.is_empty();
        if any {
            *possible = left;
        }
        any
    }

    fn is_dead(&self, name: &Name) -> bool {
        self.facts.is_dead(name, self.span.clone())
    }

    fn broke(&mut self, promise: Promise, detail: String) {
        self.violations.push(Violation { promise, at: self.span.start, detail });
    }
}
