//! How many edges share a download, and which.
//!
//! A player cannot see whether its edge or its line is the limit. So while the line has room, it now
//! and then gives the next edge of its hand a *trial* beside those that it has. The slowest of them
//! then loses its place, unless having them all is clearly a gain.
//!
//! In a crowd, a second edge takes from other players all that it gives. So while an edge says that it
//! is full, a trial can only exchange one edge for another. An edge has to be fast to win one, whether
//! it says so or keeps quiet.

use std::time::Duration;

use ridgeline_proof::Time;

use super::links::Watched;
use super::{Choice, order};
use crate::limits::{
    ABROAD_GAIN, CROWDED_PAUSE_MAX, EDGES_AT_ONCE_MAX, MOVE_GAIN, NARROW_AFTER, TRIAL_PAUSE_FIRST,
    TRIAL_PAUSE_MAX, TRIAL_SAMPLES, TRIAL_START_SAMPLES_MAX, WIDEN_GAIN,
};

#[derive(Debug)]
pub(super) struct Sharing {
    /// How many edges share one stripe, with any that is on trial.
    pub width: usize,
    /// The region abroad that one of those is in.
    pub guest: Option<usize>,
    trial: Option<Trial>,
    /// No trial begins before then, unless the rate falls to half of `settled_rate`.
    calm_until: Time,
    settled_rate: f64,
    /// The pause that follows the next trial that changes nothing.
    pause: Duration,
    narrow_at: Time,
}

#[derive(Clone, Debug)]
struct Trial {
    began: Time,
    /// The edges that were sending then, and their rate together.
    incumbents: Vec<usize>,
    rate: f64,
    /// Whether it is the guest's.
    is_abroad: bool,
    /// The line's samples until a new edge had begun to send, and since.
    waited: u32,
    measured: Option<u32>,
}

impl Default for Sharing {
    fn default() -> Self {
        Self {
            width: 1,
            guest: None,
            trial: None,
            calm_until: Time::ZERO,
            settled_rate: 0.0,
            pause: TRIAL_PAUSE_FIRST,
            narrow_at: Time::ZERO,
        }
    }
}

impl Sharing {
    pub fn is_on_trial(&self) -> bool {
        self.trial.is_some()
    }

    /// Its place among the edges that share a stripe.
    pub fn place_of_guest(&self) -> usize {
        if self.trial.as_ref().is_some_and(|trial| trial.is_abroad) { self.width - 1 } else { 0 }
    }

    /// Goes back to one edge at home, since nothing has flowed for a while.
    pub fn stand_down(&mut self) {
        (self.width, self.guest, self.trial) = (1, None, None);
    }
}

impl Choice {
    /// Takes a step after each sample of the line's rate.
    pub(super) fn reconsider(&mut self, now: Time) {
        if let Some(trial) = self.sharing.trial.take() {
            return self.continue_trial(now, trial);
        }
        let is_crowded = self.is_crowded();
        let is_short = self.line.is_short(is_crowded);
        let Sharing { width, guest, calm_until, settled_rate, narrow_at, .. } = self.sharing;
        if width > 1 && (is_crowded || (now >= narrow_at && !is_short)) {
            self.sharing.narrow_at = now + NARROW_AFTER;
            return self.dismiss(now, self.slowest(None));
        }
        let wants_help = self.line.is_starved() || (is_crowded && self.line.is_short(false));
        if let Some(region) = self.find_guest(now, wants_help && guest.is_none()) {
            return self.begin_trial(now, Some(region));
        }
        let is_due = now >= calm_until || 2.0 * self.line.rate < settled_rate;
        if is_due && (is_short || self.line.is_doubted() || guest.is_some()) {
            self.begin_trial(now, self.neighbour(now).filter(|_| guest.is_none()));
        }
    }

    fn begin_trial(&mut self, now: Time, guest: Option<usize>) {
        let incumbents = self.links.iter().filter(|link| self.is_serving(link));
        let trial = Trial {
            began: now,
            incumbents: incumbents.map(|link| link.edge).collect(),
            rate: self.line.rate,
            is_abroad: guest.is_some(),
            waited: 0,
            measured: None,
        };
        tracing::debug!(?trial, "another edge is tried");
        self.line.note_trial();
        self.sharing.guest = self.sharing.guest.or(guest);
        self.sharing.width += 1;
        self.sharing.trial = Some(trial);
    }

    fn continue_trial(&mut self, now: Time, mut trial: Trial) {
        let is_new = |link: &Watched| !trial.incumbents.contains(&link.edge) && link.has_sample();
        match &mut trial.measured {
            Some(samples) => *samples += 1,
            None if self.links.iter().any(|link| self.is_serving(link) && is_new(link)) => {
                self.links.iter_mut().for_each(Watched::start_lap);
                self.line.start_lap();
                trial.measured = Some(0);
            }
            None => trial.waited += 1,
        }
        if trial.measured == Some(TRIAL_SAMPLES) || trial.waited == TRIAL_START_SAMPLES_MAX {
            self.judge_trial(now, &trial);
        } else {
            self.sharing.trial = Some(trial);
        }
    }

    fn judge_trial(&mut self, now: Time, trial: &Trial) {
        let rate = if trial.measured.is_some() { self.line.lap_rate() } else { self.line.rate };
        let has_gained = trial.measured.is_some() && rate >= WIDEN_GAIN * trial.rate;
        let is_crowded = self.is_crowded();
        let slowest = self.slowest(Some(trial));
        let keeps_all = has_gained
            && !is_crowded
            && self.sharing.width < EDGES_AT_ONCE_MAX
            && !slowest.is_some_and(|edge| self.is_far(edge));
        let has_moved = slowest.is_some_and(|edge| trial.incumbents.contains(&edge));
        tracing::debug!(rate, before = trial.rate, keeps_all, ?slowest, "a trial is over");

        if !keeps_all {
            self.dismiss(now, slowest);
        }
        if trial.is_abroad {
            self.scouting.note_verdict(now, self.sharing.guest.is_some());
        }
        if trial.measured.is_some() && !has_gained && !is_crowded {
            self.line.note_no_gain(rate.max(trial.rate));
        }
        let sharing = &mut self.sharing;
        sharing.settled_rate = trial.rate.min(rate);
        sharing.narrow_at = now + NARROW_AFTER;
        if keeps_all {
            (sharing.pause, sharing.calm_until) = (TRIAL_PAUSE_FIRST, now);
            return self.line.doubt();
        }
        if has_moved && has_gained {
            sharing.pause = TRIAL_PAUSE_FIRST;
        }
        // From half of the pause to one and a half times it, so that a crowd does not act in step.
        let spread = 0.5 + order::fraction(self.salt ^ now.as_nanos());
        sharing.calm_until = now + sharing.pause.mul_f64(spread);
        let most = if is_crowded || has_gained { CROWDED_PAUSE_MAX } else { TRIAL_PAUSE_MAX };
        sharing.pause = (2 * sharing.pause).min(most);
    }

    /// Takes one edge off the download, and sends it to the back of the hand.
    fn dismiss(&mut self, now: Time, edge: Option<usize>) {
        self.sharing.width -= 1;
        let serves = |link: &Watched| self.is_guest(link.edge) && self.is_serving(link);
        if edge.is_some_and(|edge| self.is_guest(edge)) || !self.links.iter().any(serves) {
            self.sharing.guest = None;
        }
        if let Some(edge) = edge {
            self.edges[edge].lost = now;
        }
    }

    /// The edge that serves worst, if several do. It takes a clear lead to beat an incumbent,
    /// and a greater one from far away, unless only home is full.
    fn slowest(&self, trial: Option<&Trial>) -> Option<usize> {
        let is_incumbent =
            |link: &Watched| trial.is_some_and(|it| it.incumbents.contains(&link.edge));
        let takes_part = |link: &&Watched| match trial {
            Some(trial) => is_incumbent(link) || link.served.is_some_and(|at| at >= trial.began),
            None => self.is_serving(link),
        };
        let worth = |link: &Watched| {
            let mut rate = link.lap_rate();
            if is_incumbent(link) {
                rate *= MOVE_GAIN;
            }
            if self.is_far(link.edge) && (link.is_full() || !self.is_crowded()) {
                rate /= ABROAD_GAIN;
            }
            (rate, link.edge)
        };
        let serving = Vec::from_iter(self.links.iter().filter(takes_part).map(worth));
        let slowest = serving.iter().min_by(|one, other| one.0.total_cmp(&other.0));
        slowest.filter(|_| serving.len() > 1).map(|&(_, edge)| edge)
    }

    /// Whether the link brings content, and not just the rest of what it had when it lost.
    fn is_serving(&self, link: &Watched) -> bool {
        link.served.is_some_and(|served| {
            let is_recent =
                link.queued() > 0 || self.observed < served + self.line.read_ahead_time();
            is_recent && served > self.edges[link.edge].lost
        })
    }

    /// Whether an edge that brings content says that it is full.
    fn is_crowded(&self) -> bool {
        self.links.iter().any(|link| link.is_full() && self.is_serving(link))
    }

    fn is_far(&self, edge: usize) -> bool {
        self.is_guest(edge) && !self.is_near(self.region(edge))
    }
}
