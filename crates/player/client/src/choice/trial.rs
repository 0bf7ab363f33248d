//! How many edges share a download, and which.
//!
//! A player cannot see whether its edge or its line is the limit. So while the line has room, it now
//! and then gives the next edge of its hand a *trial* beside those that it has. The slowest of them
//! then loses its place, unless having them all is clearly a gain.
//!
//! In a [crowd](super::crowd), a further edge takes from other players all that it gives. There an edge is
//! tried only if a [scout](super::scouts) has found that it offers more, and it takes another's place.

use std::time::Duration;

use ridgeline_proof::Time;

use super::links::Watched;
use super::{Choice, order};
use crate::limits::{
    ABROAD_GAIN, CROWDED_PAUSE_MAX, EDGES_AT_ONCE_MAX, MIRROR_RATE_AMPLE, MOVE_GAIN, NARROW_AFTER,
    TRIAL_PAUSE_FIRST, TRIAL_PAUSE_MAX, TRIAL_SAMPLES, TRIAL_START_SAMPLES_MAX, WIDEN_GAIN,
};

#[derive(Debug)]
pub(super) struct Sharing {
    /// How many edges share one stripe, with any that is on trial.
    pub width: usize,
    /// Those of them that are abroad.
    pub guests: Vec<usize>,
    pub crowded_until: Time,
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
    /// The edge on trial, if it is abroad.
    guest: Option<usize>,
    /// The line's samples until a new edge had begun to send, and since.
    waited: u32,
    measured: Option<u32>,
}

impl Trial {
    fn has_tried(&self, link: &Watched) -> bool {
        !self.incumbents.contains(&link.edge) && link.served.is_some_and(|at| at >= self.began)
    }
}

impl Default for Sharing {
    fn default() -> Self {
        Self {
            width: 1,
            guests: Vec::new(),
            crowded_until: Time::ZERO,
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

    /// Begins no trial before `until`.
    pub fn keep_calm(&mut self, until: Time) {
        self.calm_until = self.calm_until.max(until);
    }

    /// A guest's place among the edges that share a stripe.
    pub fn place_of(&self, guest: usize) -> usize {
        let is_tried = self.trial.as_ref().is_some_and(|trial| trial.guest == Some(guest));
        if is_tried { self.width - 1 } else { 0 }
    }

    /// Goes back to one edge at home, since nothing has flowed for a while.
    pub fn stand_down(&mut self) {
        (self.width, self.trial) = (1, None);
        self.guests.clear();
    }
}

impl Choice {
    /// Takes a step after each sample of the line's rate.
    pub(super) fn reconsider(&mut self, now: Time) {
        self.weigh_words(now);
        let serving =
            || {
                Vec::from_iter(self.serving().map(|it| {
                    (it.edge, it.offer() as u32, it.rate().map(|it| it as u32), it.queued())
                }))
            };
        tracing::trace!(
            rate = self.line.rate as u32,
            line = self.line.ceiling() as u32,
            mirror = self.split(now).map(|it| it.mirror as u32),
            "edges offer, bring and owe {:?}",
            serving()
        );
        if let Some(trial) = self.sharing.trial.take() {
            return self.continue_trial(now, trial);
        }
        let mut guests = std::mem::take(&mut self.sharing.guests);
        guests.retain(|&guest| self.is_available(now, guest));
        self.sharing.guests = guests;
        let Sharing { width, calm_until, settled_rate, narrow_at, .. } = self.sharing;
        let has_guest = !self.sharing.guests.is_empty();
        // The operator wants a first mirror to have all that it can carry.
        let leads = self.mirroring.leads(now);
        let is_short = if leads {
            2.0 * self.line.steady_rate() < self.line.ceiling()
        } else {
            self.line.is_short(false)
        };
        let (is_too_wide, is_too_narrow) = if self.is_crowded(now) {
            let wanted = self.width_in_a_crowd(now);
            (width > wanted, width < wanted && now >= calm_until)
        } else {
            let is_due = now >= calm_until || 2.0 * self.line.rate < settled_rate;
            (width > 1 && !is_short, is_due && (is_short || has_guest))
        };
        let is_content = leads && self.line.rate >= MIRROR_RATE_AMPLE;
        let is_doubted = self.line.is_doubted() && !is_content;
        if is_too_wide && now >= narrow_at {
            self.sharing.narrow_at = now + NARROW_AFTER;
            self.dismiss(now, self.slowest(now, None));
        } else if is_too_narrow || (is_doubted && now >= calm_until) {
            self.begin_trial(now, self.neighbour(now).filter(|_| !has_guest));
        }
    }

    /// Tries the `guest`, or else the next edge of the hand.
    pub(super) fn begin_trial(&mut self, now: Time, guest: Option<usize>) {
        let trial = Trial {
            began: now,
            incumbents: self.serving().map(|link| link.edge).collect(),
            rate: if self.mirroring.leads(now) { self.line.steady_rate() } else { self.line.rate },
            guest,
            waited: 0,
            measured: None,
        };
        tracing::debug!(?trial, "another edge is tried");
        self.line.note_trial();
        self.sharing.guests.extend(guest);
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
        let samples = TRIAL_SAMPLES + u32::from(trial.guest.is_some() && self.is_crowded(now));
        if trial.measured < Some(samples) && trial.waited < TRIAL_START_SAMPLES_MAX {
            self.sharing.trial = Some(trial);
        } else if self.is_crowded(now) {
            self.judge_in_a_crowd(now, &trial);
        } else {
            self.judge_trial(now, &trial);
        }
    }

    /// So short a time can only show that an edge's word was far off.
    fn judge_in_a_crowd(&mut self, now: Time, trial: &Trial) {
        let tried = self.links.iter().find(|link| trial.has_tried(link)).map(|link| link.edge);
        if let Some(edge) = tried.filter(|_| trial.measured.is_none()) {
            self.note_shortfall(now, edge, 0.0);
        }
        let has_failed = tried.is_some_and(|edge| self.has_fallen_short(now, edge));
        let slowest = self.slowest(now, Some(trial));
        let keeps_all = !has_failed && self.sharing.width <= self.width_in_a_crowd(now);
        tracing::debug!(keeps_all, has_failed, ?slowest, "a trial in a crowd is over");
        if !keeps_all {
            self.dismiss(now, slowest);
        }
        self.sharing.narrow_at = now + TRIAL_PAUSE_FIRST;
        self.sharing.calm_until = now + TRIAL_PAUSE_FIRST;
    }

    fn judge_trial(&mut self, now: Time, trial: &Trial) {
        let rate = if trial.measured.is_some() { self.line.lap_rate() } else { self.line.rate };
        let has_gained = trial.measured.is_some() && rate >= WIDEN_GAIN * trial.rate;
        let slowest = self.slowest(now, Some(trial));
        let keeps_all = has_gained
            && self.sharing.width < EDGES_AT_ONCE_MAX
            && !slowest.is_some_and(|edge| self.is_far(now, edge));
        let has_moved = slowest.is_some_and(|edge| trial.incumbents.contains(&edge));
        tracing::debug!(rate, before = trial.rate, keeps_all, ?slowest, "a trial is over");

        if !keeps_all {
            self.dismiss(now, slowest);
        }
        if let Some(guest) = trial.guest {
            self.scouting.note_guest(now, !self.sharing.guests.contains(&guest));
        }
        if trial.measured.is_some() && !has_gained {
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
        let most = if has_gained { CROWDED_PAUSE_MAX } else { TRIAL_PAUSE_MAX };
        sharing.pause = (2 * sharing.pause).min(most);
    }

    /// Takes one edge off the download, and sends it to the back of the hand.
    fn dismiss(&mut self, now: Time, edge: Option<usize>) {
        self.sharing.width -= 1;
        if let Some(edge) = edge {
            self.edges[edge].lost = now;
        }
        let serves = |guest: &usize| self.link(*guest).is_some_and(|link| self.is_serving(link));
        let guests = self.sharing.guests.iter().copied().filter(serves);
        self.sharing.guests = guests.take(self.sharing.width).collect();
    }

    /// The edge that serves worst, if several do. It takes a clear lead to beat an incumbent,
    /// and a greater one from far away.
    fn slowest(&self, now: Time, trial: Option<&Trial>) -> Option<usize> {
        let is_incumbent =
            |link: &Watched| trial.is_some_and(|it| it.incumbents.contains(&link.edge));
        let takes_part = |link: &&Watched| match trial {
            Some(trial) => is_incumbent(link) || trial.has_tried(link),
            None => self.is_serving(link),
        };
        let worth = |link: &Watched| {
            let rate = match self.is_far(now, link.edge) {
                _ if self.is_crowded(now) => self.worth(now, link),
                true => link.lap_rate() / ABROAD_GAIN,
                false => link.lap_rate(),
            };
            let is_favoured =
                is_incumbent(link) && !(self.is_crowded(now) && self.is_far(now, link.edge));
            (if is_favoured { rate * MOVE_GAIN } else { rate }, link.edge)
        };
        let serving = Vec::from_iter(self.links.iter().filter(takes_part).map(worth));
        let slowest = serving.iter().min_by(|one, other| one.0.total_cmp(&other.0));
        slowest.filter(|_| serving.len() > 1).map(|&(_, edge)| edge)
    }

    pub(super) fn serving(&self) -> impl Iterator<Item = &Watched> {
        self.links.iter().filter(|link| self.is_serving(link))
    }

    /// Whether the link brings content, and not just the rest of what it had when it lost.
    pub(super) fn is_serving(&self, link: &Watched) -> bool {
        link.served.is_some_and(|served| {
            let is_recent =
                link.queued() > 0 || self.observed < served + self.line.read_ahead_time();
            is_recent && served > self.edges[link.edge].lost
        })
    }
}
