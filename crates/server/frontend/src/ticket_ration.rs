//! How much of a worker's time the signatures of tickets may take.
//!
//! A ticket is checked before it is known who pays for the session, so turns do not bound that work.
//! Here it counts against the address, whether the ticket is true or not. It is counted as time, since
//! one ticket may be tried against many keys.

use std::time::Duration;

use quick_cache::unsync::Cache;
use ridgeline_proof::Time;
use ridgeline_wire::Refusal;
use rustix::time::{ClockId, clock_gettime};

use crate::limits::{
    ADDRESS_TICKET_PARTS, CHECKS_PER_TICKET, CONNECTIONS_MAX, CROWD_TICKET_PARTS, DEBT_FORGIVEN_IN,
    LAP_TIME, NETWORK_TICKET_PARTS, TICKET_BURST, TICKET_CHECKS_PER_TURN, WORKER_TICKET_PARTS,
};
use crate::scheduler::Payer;

pub(crate) struct TicketRation {
    /// When all checks so far will have taken no more than their part.
    paid_at: Time,
    /// The same for the recent ones. Networks wait for their turn only while those fill the part.
    recent_paid_at: Time,
    /// The same for half of the worker.
    half_paid_at: Time,
    /// The same in processor time, while the ration holds. It bounds a crowd of new networks too.
    crowd_paid_at: Time,
    /// The ration holds until then, since tickets alone have lately kept the worker half busy.
    short_until: Time,
    /// When it is full, the one that has been used least is forgotten.
    shares: Cache<Payer, Share>,
}

#[derive(Clone, Copy, Default)]
struct Share {
    /// When its own checks will have taken no more than their part.
    paid_at: Time,
    /// The same for everyone's checks, up to its last.
    all_paid_at: Time,
    /// Its checks since it last had no need to wait for that.
    checks: u32,
}

impl Share {
    fn is_turn_due(self, now: Time) -> bool {
        self.all_paid_at - now < TICKET_BURST
    }
}

/// The time of some work on a ticket.
#[derive(Clone, Copy)]
pub(crate) struct Took {
    /// The worker served nobody else meanwhile.
    wall: Duration,
    /// What its asker pays, who is not to blame for the other threads of a busy host.
    processor: Duration,
}

impl Took {
    pub fn by<T>(work: impl FnOnce() -> T) -> (T, Self) {
        let (began, used) = (Time::now(), clock_gettime(ClockId::ThreadCPUTime));
        let outcome = work();
        let used = clock_gettime(ClockId::ThreadCPUTime) - used;
        let (wall, processor) = (Time::now() - began, used.try_into().unwrap_or_default());
        (outcome, Self { wall, processor })
    }
}

impl Default for TicketRation {
    fn default() -> Self {
        Self {
            paid_at: Time::ZERO,
            recent_paid_at: Time::ZERO,
            half_paid_at: Time::ZERO,
            crowd_paid_at: Time::ZERO,
            short_until: Time::ZERO,
            shares: Cache::new(CONNECTIONS_MAX),
        }
    }
}

impl TicketRation {
    /// Lets a session do one step of work on a ticket, if `address` has any of its ration left or the worker
    /// has time to spare. The next steps for that ticket go with it, or the first ones would be wasted.
    pub fn admit(
        &self,
        now: Time,
        address: Payer,
        is_worker_short: bool,
        mut admission: Admission,
    ) -> Result<Admission, Refusal> {
        if admission.checks == 0 || now >= admission.until {
            if self.is_in_force(now, is_worker_short) && !self.allows(now, address) {
                return Err(Refusal::Busy);
            }
            admission = Admission { checks: CHECKS_PER_TICKET, until: now + LAP_TIME };
        }
        Ok(Admission { checks: admission.checks - 1, ..admission })
    }

    /// Counts what that step took.
    pub fn note(&mut self, now: Time, address: Payer, is_worker_short: bool, took: Took) {
        if self.is_in_force(now, is_worker_short) {
            self.charge(now, address, took.processor);
        } else {
            self.note_unrationed(now, took);
        }
    }

    fn is_in_force(&self, now: Time, is_worker_short: bool) -> bool {
        is_worker_short || now < self.short_until
    }

    fn note_unrationed(&mut self, now: Time, took: Took) {
        self.half_paid_at = (self.half_paid_at.max(now) + 2 * took.wall).min(now + LAP_TIME);
        if self.half_paid_at - now > LAP_TIME / 2 {
            self.short_until = now + DEBT_FORGIVEN_IN;
        }
    }

    fn allows(&self, now: Time, address: Payer) -> bool {
        let has_room = self.recent_paid_at - now < TICKET_BURST;
        self.crowd_paid_at - now < LAP_TIME
            && [address, address.network()].iter().filter_map(|payer| self.shares.get(payer)).all(
                |share| {
                    let has_turn = share.checks < TICKET_CHECKS_PER_TURN || share.is_turn_due(now);
                    (has_room || has_turn) && share.paid_at - now < TICKET_BURST
                },
            )
    }

    fn charge(&mut self, now: Time, address: Payer, time: Duration) {
        self.crowd_paid_at = self.crowd_paid_at.max(now) + time * CROWD_TICKET_PARTS;
        self.paid_at = self.paid_at.max(now) + time * WORKER_TICKET_PARTS;
        self.recent_paid_at = (self.recent_paid_at.max(now) + time * WORKER_TICKET_PARTS)
            .min(now + TICKET_BURST + LAP_TIME);
        for (payer, parts) in
            [(address, ADDRESS_TICKET_PARTS), (address.network(), NETWORK_TICKET_PARTS)]
        {
            let old = self.shares.get(&payer).copied().unwrap_or_default();
            let share = Share {
                paid_at: old.paid_at.max(now) + time * parts,
                all_paid_at: self.paid_at,
                checks: if old.is_turn_due(now) { 1 } else { old.checks + 1 },
            };
            self.shares.insert(payer, share);
        }
    }
}

/// What a session may still do for the ticket that the ration has let in.
#[derive(Clone, Copy, Default)]
pub(crate) struct Admission {
    checks: u32,
    until: Time,
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHECK: Duration = Duration::from_millis(1);

    /// Bots ask without a pause for ten minutes. Gives the part of the time that they took.
    fn flood(bots: &[[u8; 4]], player: [u8; 4]) -> f64 {
        const STEPS: u32 = 600_000;
        let mut ration = TicketRation::default();
        let mut check = |now, address: [u8; 4]| {
            let is_allowed = ration.allows(now, Payer::at(address.into()));
            if is_allowed {
                ration.charge(now, Payer::at(address.into()), CHECK);
            }
            is_allowed
        };
        let mut taken = 0;
        for (step, bot) in (0..STEPS).zip(bots.iter().cycle()) {
            let now = Time::ZERO + CHECK * step;
            taken += u32::from(check(now, *bot));
            if step % 100_000 == 50_000 {
                assert!((0..4).all(|_| check(now, player)), "a player is refused at step {step}");
            }
        }
        f64::from(taken) / f64::from(STEPS)
    }

    #[test]
    fn the_ration_begins_also_on_a_worker_that_gets_little_of_its_processor() {
        let (mut ration, now) = (TicketRation::default(), Time::now());
        let ((), took) = Took::by(|| std::thread::sleep(LAP_TIME / 2));
        ration.note_unrationed(now, took);
        assert!(now < ration.short_until);
    }

    #[test]
    fn a_crowd_of_new_networks_takes_half_of_the_worker() {
        let mut ration = TicketRation::default();
        let mut checks = 0;
        for step in 0..60_000_u32 {
            let now = Time::ZERO + CHECK * step;
            let address = Payer::at((step << 8).to_be_bytes().into());
            if ration.admit(now, address, true, Admission::default()).is_ok() {
                ration.note(now, address, true, Took { wall: CHECK, processor: CHECK });
                checks += 1;
            }
        }
        assert!((30_000..31_000).contains(&checks), "{checks}");
    }

    #[test]
    fn a_network_with_many_buyers_is_checked_again_soon_after_a_large_crowd() {
        let mut ration = TicketRation::default();
        let mut check = |now, address: u32| {
            let address = Payer::at(address.to_be_bytes().into());
            let is_allowed = ration.allows(now, address);
            if is_allowed {
                ration.charge(now, address, CHECK);
            }
            is_allowed
        };
        for step in 0..60_000 {
            check(Time::ZERO + CHECK * step, (1 + step) << 8);
        }
        for buyer in 0..250 {
            let now = Time::ZERO + Duration::from_millis(62_000 + 100 * u64::from(buyer));
            assert!((0..CHECKS_PER_TICKET).all(|_| check(now, buyer)), "buyer {buyer}");
        }
    }

    #[test]
    fn bots_take_only_their_part_and_a_player_beside_them_is_checked_at_once() {
        let network = Vec::from_iter((1..=250).map(|host| [10, 0, 0, host]));
        let botnet = Vec::from_iter((0..1000u16).map(|at| [10, (at >> 8) as u8, at as u8, 1]));
        for (bots, player, parts) in [
            (&network[..1], [10, 0, 0, 251], ADDRESS_TICKET_PARTS),
            (&network, [10, 9, 0, 1], NETWORK_TICKET_PARTS),
            (&botnet, [10, 9, 0, 1], WORKER_TICKET_PARTS),
        ] {
            let of_its_part = flood(bots, player) * f64::from(parts);
            assert!((0.9..1.2).contains(&of_its_part), "{} bots: {of_its_part}", bots.len());
        }
    }
}
