//! Learning the rate of an uplink that the settings do not give. It has no socket and no clock.
//!
//! Datagrams that wait for the card count against their socket. Once such a queue stands, the rate at
//! which it drains is the uplink's, and the edge keeps to that. Otherwise the kernel's queue would overflow
//! and drop whole bursts, with no regard to payers. A limit beyond the host shows no queue here.

use std::time::Duration;

use ridgeline_proof::Time;

use crate::limits::{BURST, SWEEP_EVERY, TURN_BYTES_MIN};

/// A queue is long if it holds more than this, and more than leaves in a [`BURST`]. A driver may keep
/// its last burst until the next.
const LONG_BYTES: f64 = 1.5 * TURN_BYTES_MIN as f64;

/// The steps for which it must be long before a rate is set.
const STEPS_TO_LEARN: u32 = 2;

/// Datagrams that wait for ARP count against the socket too, and anyone can cause those. But only the card's
/// queue empties when less is sent. So after this many steps without that, it is made to.
const STEPS_TO_EMPTY: u32 = 8;

/// If it still has not after so many, or at a third of the first rate, no rate is kept for [`STEPS_TO_FORGET`].
const STEPS_IN_VAIN: u32 = 22;

/// A rate is also forgotten once it has not been reached for so many.
const STEPS_TO_FORGET: u32 = 50;

/// Any rate is learned afresh after so many, so that none outlasts the load at which it was set.
const STEPS_MAX: u32 = 600;

/// The time in which the queue is brought to half of a long one.
const SETTLING_TIME: Duration = Duration::from_millis(700);

/// The share by which a rate that is reached with no queue is raised. Each step in a row doubles it.
const RAISE_FIRST: f64 = 0.01;

/// The bytes that waited in one socket, each time that its worker looked.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Queue {
    least: Option<usize>,
    sum: usize,
    looks: usize,
}

impl Queue {
    pub fn note(&mut self, bytes: usize) {
        self.least = Some(self.least.map_or(bytes, |least| least.min(bytes)));
        self.sum += bytes;
        self.looks += 1;
    }
}

#[derive(Debug, Default)]
pub(crate) struct Card {
    /// The latest of each worker.
    queues: Vec<Queue>,
    /// The time of the last step, all that had been sent by then, and the usual queue.
    stepped: (Time, u64, f64),
    /// The bytes a second that were sent before that step, and those to keep to.
    offered: f64,
    rate: Option<f64>,
    /// A queue that does not drain takes the rate no lower.
    floor: f64,
    raise: f64,
    long_steps: u32,
    /// The steps since the rate was set, since the queue was empty, and since the rate was reached.
    age: u32,
    queued_steps: u32,
    calm_steps: u32,
    resting_steps: u32,
}

impl Card {
    /// Takes a worker's queue since its last call, and all the bytes that the node has ever `sent`. Gives
    /// the bytes a second to keep to.
    pub fn note(&mut self, now: Time, worker: usize, queue: Queue, sent: u64) -> Option<f64> {
        self.queues.resize(self.queues.len().max(worker + 1), Queue::default());
        self.queues[worker] = queue;
        if now - self.stepped.0 >= SWEEP_EVERY * 9 / 10 {
            self.step(now, sent);
        }
        self.rate
    }

    fn step(&mut self, now: Time, sent: u64) {
        let least = self.queues.iter().filter_map(|it| it.least).sum::<usize>() as f64;
        let usual = self.queues.iter().map(|it| it.sum / it.looks.max(1)).sum::<usize>() as f64;
        let (then, sent_before, usual_before) =
            std::mem::replace(&mut self.stepped, (now, sent, usual));
        let seconds = (now - then).as_secs_f64();
        let offered = sent.saturating_sub(sent_before) as f64 / seconds;
        // The usual queues are those of the middles of two periods.
        let between = std::mem::replace(&mut self.offered, offered).midpoint(offered);
        let drained = between - (usual - usual_before) / seconds;
        let long = LONG_BYTES.max(offered * BURST.as_secs_f64());
        self.queued_steps =
            if least < long / 8.0 { 0 } else { self.queued_steps.saturating_add(1) };
        let goal = if self.queued_steps > STEPS_TO_EMPTY { -long / 2.0 } else { long / 2.0 };
        let fitting = drained + (goal - usual) / SETTLING_TIME.as_secs_f64();
        self.resting_steps = self.resting_steps.saturating_sub(1);
        let is_long = least > long && self.resting_steps == 0;
        self.long_steps = if is_long { self.long_steps + 1 } else { 0 };
        self.calm_steps = self.calm_steps.saturating_add(1);
        self.age = self.age.saturating_add(1);
        self.rate = match self.rate {
            None if self.long_steps < STEPS_TO_LEARN || offered < LONG_BYTES => None,
            None => {
                (self.floor, self.raise) = (offered / 3.0, RAISE_FIRST);
                (self.age, self.queued_steps, self.calm_steps) = (0, 0, 0);
                Some(fitting.max(offered / 2.0))
            }
            Some(rate) if self.queued_steps >= STEPS_IN_VAIN || rate <= self.floor => {
                self.resting_steps = STEPS_TO_FORGET;
                None
            }
            Some(_) if self.age >= STEPS_MAX => None,
            Some(_) if usual > long / 4.0 && least > 0.0 => {
                (self.raise, self.calm_steps) = (RAISE_FIRST, 0);
                Some(fitting.max(self.floor))
            }
            Some(rate) if offered > 0.9 * rate => {
                self.calm_steps = 0;
                self.raise = (2.0 * self.raise).min(1.0);
                Some(rate * (1.0 + self.raise))
            }
            rate => rate.filter(|_| self.calm_steps < STEPS_TO_FORGET),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UPLINK: f64 = 5e6;
    const QUEUE_MAX: f64 = 5e5;

    /// The bytes a second that leave and that are dropped in each step. `world` gives what players want,
    /// what the card takes, and the bytes that its driver keeps regardless.
    fn run(steps: u32, world: impl Fn(u32) -> (f64, f64, f64)) -> Vec<(f64, f64)> {
        let (mut card, mut rate) = (Card::default(), None::<f64>);
        let (mut sent, mut waiting) = (0.0, 0.0_f64);
        let step = |step: u32| {
            let (wanted, uplink, kept) = world(step);
            let (mut queue, mut left, mut dropped) = (Queue::default(), 0.0, 0.0);
            let part = SWEEP_EVERY.as_secs_f64() / 20.0;
            for _ in 0..20 {
                queue.note((waiting + kept) as usize);
                let more = rate.map_or(wanted, |rate| rate.min(wanted)) * part;
                let leaving = (waiting + more).min(uplink * part);
                (sent, left, waiting) = (sent + more, left + leaving, waiting + more - leaving);
                dropped += (waiting - QUEUE_MAX).max(0.0);
                waiting = waiting.min(QUEUE_MAX);
            }
            rate = card.note(Time::ZERO + SWEEP_EVERY * (step + 1), 0, queue, sent as u64);
            (left / 20.0 / part, dropped / 20.0 / part)
        };
        (0..steps).map(step).collect()
    }

    #[test]
    fn a_full_uplink_stays_full_and_soon_drops_nothing() {
        for wanted in [1.1, 1.5, 2.0] {
            let steps = run(200, |_| (wanted * UPLINK, UPLINK, 0.0));
            assert!(steps[15..].iter().all(|&(_, dropped)| dropped == 0.0), "{wanted}: {steps:?}");
            assert!(
                steps.iter().map(|it| it.0).sum::<f64>() > 0.99 * 200.0 * UPLINK,
                "{wanted}: {steps:?}"
            );
        }
    }

    #[test]
    fn a_card_that_has_stood_still_is_filled_again_within_two_seconds() {
        let uplink = |step| if (10..15).contains(&step) { 0.0 } else { 4.0 * UPLINK };
        let steps = run(50, |step| (UPLINK, uplink(step), 0.0));
        assert!(steps[25..].iter().all(|&(left, _)| left > 0.99 * UPLINK), "{steps:?}");
    }

    #[test]
    fn a_queue_that_an_attacker_sets_cannot_keep_a_quiet_moments_rate() {
        for share in [0.3, 0.6, 0.9] {
            let world = |step| match step {
                0..5 => (UPLINK / 5.0, 40.0 * UPLINK, 1.1 * LONG_BYTES),
                _ => (20.0 * UPLINK, 40.0 * UPLINK, share * LONG_BYTES),
            };
            let steps = run(100, world);
            assert!(steps[25..].iter().all(|it| it.0 > 19.9 * UPLINK), "{share}: {steps:?}");
        }
    }

    #[test]
    fn bytes_that_a_driver_keeps_hold_the_edge_back_little_or_not_at_all() {
        for (kept, share) in [(TURN_BYTES_MIN as f64, 0.999), (4e5, 0.85)] {
            let steps = run(200, |_| (UPLINK, 4.0 * UPLINK, kept));
            assert!(steps.iter().map(|it| it.0).sum::<f64>() > share * 200.0 * UPLINK, "{kept}");
        }
    }
}
