//! What someone has earned by taking content, less what it has wasted.

use std::time::Duration;

use ridgeline_proof::Time;

use crate::limits::{DEBT_FORGIVEN_IN, LAP_TIME, WASTE_ALLOWED};

/// What an account says of its holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// It has wasted more than it may.
    Debtor,
    /// It has done too little to tell.
    Unknown,
    /// It has lately taken content.
    Good,
}

/// What a connection brings to an account, in seconds of the edge's time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Amount {
    /// What it has earned, less what it has wasted.
    pub new: f64,
    /// What was counted as waste, and has turned out not to be.
    pub refund: f64,
}

impl Amount {
    /// Both together.
    pub fn total(self) -> f64 {
        self.new + self.refund
    }
}

/// What one connection's waste has taken from the accounts of its address and its network.
#[derive(Clone, Copy, Debug, Default)]
pub struct Refundable {
    pub(super) address: f64,
    pub(super) network: f64,
}

impl From<f64> for Amount {
    fn from(new: f64) -> Self {
        Self { new, refund: 0.0 }
    }
}

/// Amounts are seconds of the edge's time.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Account {
    balance: f64,
    /// What it has earned, fading as credit does.
    earned: f64,
    at: Time,
    /// The length of the edge's standstills that it has been spared.
    standstills: Duration,
    /// A network may waste twice as much as an address.
    is_network: bool,
}

impl Account {
    pub fn of_network() -> Self {
        Self { is_network: true, ..Self::default() }
    }

    /// Adds `amount`, and gives the part of it that counted. Debt stops at twice the allowance, so
    /// a connection is refunded only what has counted against it here. `refundable` keeps that.
    pub fn post(&mut self, now: Time, amount: Amount, refundable: &mut f64) -> Amount {
        self.age(now);
        let refund = amount.refund.min(*refundable);
        self.balance += refund;
        let new = amount.new.max(-2.0 * self.allowance() - self.balance);
        self.balance += new;
        self.earned += new.max(0.0);
        *refundable -= refund + new.min(0.0);
        Amount { new, refund }
    }

    /// Keeps credit from fading during the edge's `standstills`, which is the length of all so far.
    pub fn spare(&mut self, standstills: Duration) {
        let new = standstills.saturating_sub(self.standstills);
        self.standstills += new;
        if self.balance > 0.0 {
            self.at += new;
        }
    }

    /// The part of the amount just posted that lay within the allowance. `counted` is what that gave.
    pub fn within_allowance(&self, counted: Amount) -> Amount {
        let [before, between, after] = [counted.total(), counted.new, 0.0]
            .map(|later| (self.balance - later).max(-self.allowance()));
        Amount { new: after - between, refund: between - before }
    }

    pub fn standing(&mut self, now: Time) -> Standing {
        self.age(now);
        match self.balance {
            balance if balance > 0.0 => Standing::Good,
            // Rounding must not tip one that has wasted just what it may.
            balance if balance < -1.001 * self.allowance() => Standing::Debtor,
            _ => Standing::Unknown,
        }
    }

    /// What it has lately earned in a second.
    pub fn income(&self) -> Duration {
        Duration::from_secs_f64(self.earned / LAP_TIME.as_secs_f64())
    }

    fn allowance(&self) -> f64 {
        WASTE_ALLOWED.as_secs_f64() * if self.is_network { 2.0 } else { 1.0 }
    }

    /// Credit fades within a few laps, so that a good name cannot be saved up for an attack.
    fn age(&mut self, now: Time) {
        let elapsed = now - self.at;
        let kept = (-elapsed.div_duration_f64(LAP_TIME)).exp();
        let forgiven = WASTE_ALLOWED.as_secs_f64() * elapsed.div_duration_f64(DEBT_FORGIVEN_IN);
        self.at = self.at.max(now);
        self.earned *= kept;
        self.balance = match self.balance {
            credit if credit > 0.0 => credit * kept,
            debt => (debt + forgiven).min(0.0),
        };
    }
}
