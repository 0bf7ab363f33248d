//! Which part of one connection's cost was useful, and which was waste.
//!
//! Cost is useful once the peer has taken content for it. Within a quota, it is also useful once the peer
//! has looked up a true name, whose content it may take from a cache or a mirror. All else is waste: connecting and
//! saying nothing, asking for what is not there, never reading, and having bytes fetched only to drop them.

use std::ops::DerefMut;
use std::time::Duration;

use ridgeline_proof::Time;

use super::account::{Account, Amount, Standing};
use super::{Ledger, Payer};
use crate::limits::{CONNECTION_COST, FETCHED_BYTE_COST, REQUESTS_PER_CONNECTION, WASTE_EARNED};

/// What became of a connection's content since it was last settled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// The peer took it.
    Taken,
    /// The peer has acknowledged more of it, so an earlier stall was only its line's.
    Moving,
    /// It is on its way, or the peer is kept waiting for it.
    UnderWay,
    /// The peer has taken some before, and may go on.
    Paused,
    /// The peer takes none, or has gone.
    Stalled,
    /// The peer sent what no client would, so nothing that it took was of use.
    Forfeited,
}

/// One connection's record. Amounts are seconds of the edge's time.
#[derive(Debug)]
pub struct Conduct {
    account: Account,
    /// The cost, the requests and the refusals since it was last settled.
    fresh: f64,
    requests: u32,
    refusals: u32,
    /// Earlier cost for which no content has been taken yet.
    unproven: f64,
    /// Bytes fetched for it, less the bytes that it has been sent since.
    ahead: u64,
    /// What was counted as waste while it stalled, and is given back if it takes content.
    doubted: f64,
    refundable: f64,
    /// All that it has earned.
    earned: f64,
    is_excused: bool,
    /// Whether it has been given a proof since it was last settled, and whether it ever has.
    has_looked_up: bool,
    knows_a_name: bool,
    /// Whether it has been handed content since it was last found to take some.
    has_content_to_take: bool,
    /// Whether it has stalled with bytes fetched for it, and has taken no content since.
    has_dropped_fetch: bool,
    /// Its requests that have yet to be taken from the quota of look-ups, and those that it first took.
    uncounted: u32,
    counted: u32,
}

impl Default for Conduct {
    fn default() -> Self {
        let (account, requests, refusals, unproven, ahead, doubted, earned) = Default::default();
        let fresh = CONNECTION_COST.as_secs_f64();
        Self {
            account,
            fresh,
            requests,
            refusals,
            unproven,
            ahead,
            doubted,
            refundable: 0.0,
            earned,
            is_excused: false,
            has_looked_up: false,
            knows_a_name: false,
            has_content_to_take: false,
            has_dropped_fetch: false,
            uncounted: REQUESTS_PER_CONNECTION,
            counted: 0,
        }
    }
}

impl Conduct {
    /// Notes the worker's time that it took, and the bytes that were fetched or read from disk for it.
    pub fn note_cost(&mut self, time: Duration, fetched_bytes: u64) {
        self.fresh += time.as_secs_f64();
        self.ahead += fetched_bytes;
    }

    /// Notes content that was handed to the connection.
    pub fn note_content(&mut self, bytes: u64) {
        self.ahead = self.ahead.saturating_sub(bytes);
        self.has_content_to_take = true;
    }

    /// Notes that it was given the proof of a name or a channel. That and a lease are all that launchers want
    /// while a cache or a mirror serves them.
    pub fn note_look_up(&mut self) {
        self.has_looked_up = true;
        self.knows_a_name = true;
    }

    /// Notes that it asks for a lease, which is of use only with a name.
    pub fn note_renewal(&mut self) {
        self.has_looked_up |= self.knows_a_name;
    }

    /// Notes an ask or an HTTP request.
    pub fn note_request(&mut self) {
        self.requests = self.requests.saturating_add(1);
        self.uncounted = self.uncounted.saturating_add(1);
    }

    /// Notes that a request was for something that is not there.
    pub fn note_refusal(&mut self) {
        self.refusals = self.refusals.saturating_add(1);
    }

    /// Whether bytes were fetched for it that it has yet to be sent.
    pub fn awaits_fetch(&self) -> bool {
        self.ahead > 0
    }

    /// Whether it has left such bytes lying, and does not merely wait for them.
    pub fn has_dropped_fetch(&self) -> bool {
        self.has_dropped_fetch && self.awaits_fetch()
    }

    /// Notes that the node has failed it, so what it has cost so far was not its waste.
    pub fn excuse(&mut self) {
        self.is_excused = true;
    }

    /// The progress to settle with: a look-up stands for content, while the quotas last. `ledger` is
    /// called only if they are needed.
    pub fn with_look_ups<L: DerefMut<Target = Ledger>>(
        &mut self,
        now: Time,
        progress: Progress,
        payer: Payer,
        ledger: impl FnOnce() -> L,
    ) -> Progress {
        let has_looked_up = std::mem::take(&mut self.has_looked_up);
        if progress == Progress::Taken {
            self.has_content_to_take = false;
            self.uncounted = 0;
            if self.counted > 0 {
                // Every download begins with look-ups, so a launch would otherwise use the quota up.
                ledger().return_look_ups(payer, std::mem::take(&mut self.counted));
            }
        } else if has_looked_up
            && !self.has_content_to_take
            && (self.ahead == 0 || progress == Progress::Paused)
            && progress != Progress::Forfeited
            && ledger().take_look_ups(now, payer, self.uncounted)
        {
            if self.counted == 0 {
                self.counted = self.uncounted;
            }
            self.uncounted = 0;
            return Progress::Taken;
        }
        progress
    }

    /// Judges what has happened since the last call. Gives the amount for its payer's account.
    pub fn settle(&mut self, now: Time, progress: Progress) -> Amount {
        let (fresh, requests) = (std::mem::take(&mut self.fresh), self.requests.max(1));
        let refused = fresh * (f64::from(self.refusals) / f64::from(requests)).min(1.0);
        (self.requests, self.refusals) = (0, 0);
        self.unproven += fresh - refused;
        if std::mem::take(&mut self.is_excused) && progress != Progress::Taken {
            (self.unproven, self.ahead) = (0.0, 0);
        }
        match progress {
            Progress::Taken | Progress::Moving => self.has_dropped_fetch = false,
            Progress::Stalled | Progress::Forfeited => self.has_dropped_fetch = self.awaits_fetch(),
            Progress::UnderWay | Progress::Paused => {}
        }
        let unused = self.unproven + self.ahead as f64 * FETCHED_BYTE_COST.as_secs_f64();
        let (earned, doubted) = match progress {
            Progress::Taken => (std::mem::take(&mut self.unproven), 0.0),
            Progress::Moving => (0.0, 0.0),
            Progress::UnderWay => (0.0, self.doubted.min(unused)),
            Progress::Paused => (0.0, self.unproven),
            Progress::Stalled => (0.0, unused),
            Progress::Forfeited => (0.0, unused + self.earned + self.earned / WASTE_EARNED),
        };
        // Useful cost earns the more, the less of it goes with refusals.
        let earned =
            earned * WASTE_EARNED * if refused > 0.0 { 1.0 - refused / fresh } else { 1.0 };
        let amount = Amount {
            new: earned - refused - (doubted - self.doubted).max(0.0),
            refund: (self.doubted - doubted).max(0.0),
        };
        self.doubted = doubted;
        self.earned += earned;
        if amount.total() != 0.0 {
            self.account.post(now, amount, &mut self.refundable);
        }
        amount
    }

    /// What the connection's own record says of it.
    pub fn standing(&mut self, now: Time) -> Standing {
        self.account.standing(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_that_a_busy_host_has_put_in_debt_drops_no_fetch_by_waiting_for_it() {
        let mut conduct = Conduct::default();
        conduct.note_cost(Duration::from_millis(2), 0);
        conduct.settle(Time::ZERO, Progress::Stalled);
        conduct.note_cost(Duration::ZERO, 1 << 20);
        conduct.settle(Time::ZERO, Progress::UnderWay);
        assert_eq!(conduct.standing(Time::ZERO), Standing::Debtor);
        assert!(conduct.awaits_fetch() && !conduct.has_dropped_fetch());
        conduct.settle(Time::ZERO, Progress::Stalled);
        assert!(conduct.has_dropped_fetch());
    }

    /// The standing of an address after ten minutes in which each of 50 launchers there has renewed its lease.
    fn after_renewals(begin: impl Fn(&mut Conduct) -> Progress, progress: Progress) -> Standing {
        let (mut ledger, payer) = (Ledger::default(), Payer::at([10, 0, 0, 1].into()));
        let mut settle = |conduct: &mut Conduct, now, progress| {
            let progress = conduct.with_look_ups(now, progress, payer, || &mut ledger);
            ledger.post(now, payer, conduct.settle(now, progress));
            ledger.terms(now, payer, Standing::Unknown, 0).is_debtor
        };
        let mut launchers: [Conduct; 50] = std::array::from_fn(|_| Conduct::default());
        let mut is_debtor = false;
        for now in (0..200).map(|step| Time::ZERO + Duration::from_secs(3 * step)) {
            for conduct in &mut launchers {
                let progress = if now == Time::ZERO { begin(conduct) } else { progress };
                conduct.note_request();
                conduct.note_renewal();
                conduct.note_cost(Duration::from_micros(30), 0);
                is_debtor = settle(conduct, now, progress);
            }
        }
        if is_debtor { Standing::Debtor } else { Standing::Good }
    }

    #[test]
    fn leases_for_content_that_comes_from_elsewhere_are_no_waste() {
        let looks_up = |conduct: &mut Conduct| {
            conduct.note_look_up();
            Progress::UnderWay
        };
        let is_sent = |progress| {
            move |conduct: &mut Conduct| {
                conduct.note_look_up();
                conduct.note_cost(Duration::ZERO, 2 << 20);
                conduct.note_content(1 << 20);
                progress
            }
        };
        assert_eq!(after_renewals(looks_up, Progress::Stalled), Standing::Good);
        assert_eq!(after_renewals(is_sent(Progress::Taken), Progress::Paused), Standing::Good);
        assert_eq!(after_renewals(is_sent(Progress::UnderWay), Progress::Paused), Standing::Debtor);
        assert_eq!(after_renewals(|_| Progress::UnderWay, Progress::Stalled), Standing::Debtor);
    }

    #[test]
    fn true_look_ups_are_useful_but_excuse_neither_false_names_nor_unread_content() {
        for (false_names, unread, is_useful) in
            [(0, 0, true), (3, 0, true), (100, 0, false), (0, 9, false)]
        {
            let mut conduct = Conduct::default();
            for ask in 0..10 + false_names {
                conduct.note_request();
                conduct.note_cost(Duration::from_micros(20), 0);
                if ask < 10 { conduct.note_look_up() } else { conduct.note_refusal() }
            }
            if unread > 0 {
                conduct.note_content(unread);
            }
            let payer = Payer::at([10, 0, 0, 1].into());
            let progress =
                conduct.with_look_ups(Time::ZERO, Progress::Stalled, payer, Box::default);
            let amount = conduct.settle(Time::ZERO, progress).total();
            assert_eq!(amount > 0.0, is_useful, "{false_names} false names, {unread} bytes unread");
        }
    }
}
