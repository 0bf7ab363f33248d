//! The accounts of addresses and networks, which all of a node's workers share.

use std::net::IpAddr;
use std::ops::Range;
use std::time::Duration;

use quick_cache::unsync::Cache;
use ridgeline_proof::Time;

use super::account::{Account, Amount, Refundable, Standing};
use super::standstill::Standstills;
use super::{Payer, Terms};
use crate::limits::{
    ACCOUNTS_MAX, CONNECTION_COST, CONNECTIONS_PER_HANDSHAKE, DEBT_FORGIVEN_IN, DOUBTED_FOR,
    EDGE_LOOK_UPS, LAP_TIME, NETWORK_LOOK_UPS, QUIET_MAX, Quota, SMALL_PART, UNRATIONED_PARTS,
};

/// Data, HTTP and HTTPS.
const PORTS: u32 = 3;

/// Each connection that the filter lets through renews a ration for this long, until the debt is gone.
const RATION_LASTS: Duration = LAP_TIME.saturating_mul(3);

/// Connections that come this far apart cost a small part of a worker.
const SMALL_PART_INTERVAL: Duration = CONNECTION_COST.saturating_mul(SMALL_PART);

/// The connections that everyone in a prefix may open between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ration {
    /// The prefix's first address.
    pub network: IpAddr,
    /// Its length.
    pub prefix_len: u8,
    /// Connections a second, to each port.
    pub per_second: u32,
    /// How long it holds.
    pub lasts: Duration,
}

/// What to do with a new connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Admission {
    /// If not, it is closed unread.
    pub is_admitted: bool,
    /// News for the kernel's filter, which can then refuse the next ones for less.
    pub ration: Option<Ration>,
}

#[derive(Default)]
struct Entry {
    account: Account,
    /// The one address of a network whose debt is its own affair.
    lone_debtor: Option<Payer>,
    doubt: Doubt,
    /// When those that it has opened in debt with no ration will have cost no more than they may.
    unrationed_until: Time,
    /// When the connections that it has opened in debt will be within its ration.
    rationed_until: Time,
    /// When the filter was last told its ration, and what.
    announced: Option<(Time, u32)>,
    /// The last lap in which it connected in debt.
    connected_in: Option<u64>,
    /// The workers that have served it in this lap, and in the one before, as bits.
    workers: ByLap,
    look_ups: QuotaUsed,
}

/// Whether an address has lately done nothing but waste.
#[derive(Default)]
struct Doubt {
    /// Whether it has taken content since its latest waste.
    has_earned: bool,
    during: Range<Time>,
}

impl Doubt {
    fn note(&mut self, now: Time, amount: f64) {
        let is_waste = amount < 0.0;
        // This counts from the waste, since the edge may have been out of reach for any time before it.
        if std::mem::replace(&mut self.has_earned, !is_waste) {
            self.during.start = now + DOUBTED_FOR;
        }
        self.during.end = if is_waste { now + DOUBTED_FOR } else { now };
    }
}

/// When it is full, the account that has been used least is forgotten.
pub struct Ledger {
    entries: Cache<Payer, Entry>,
    /// When the connections of all who are in doubt will have cost no more than their part.
    doubted_due: Time,
    /// The debtors that have connected in this lap, and in the one before.
    connecting: ByLap,
    look_ups: QuotaUsed,
    standstills: Standstills,
}

#[derive(Clone, Copy, Default)]
struct QuotaUsed {
    requests: f64,
    at: Time,
}

impl QuotaUsed {
    /// With `requests` more, if `quota` has room for them.
    fn plus(self, now: Time, requests: u32, quota: Quota) -> Option<Self> {
        let most = f64::from(quota.requests);
        let renewed = most * (now - self.at).div_duration_f64(quota.renewed_in);
        let requests = (self.requests - renewed).max(0.0) + f64::from(requests);
        (requests <= most).then_some(Self { requests, at: self.at.max(now) })
    }
}

/// A number for this lap of the line, and one for the lap before.
#[derive(Default)]
struct ByLap {
    numbers: [u64; 2],
    lap: u64,
}

impl ByLap {
    fn at(&mut self, now: Time) -> &mut [u64; 2] {
        let lap = now.as_nanos() / LAP_TIME.as_nanos() as u64;
        self.numbers = match lap.saturating_sub(self.lap) {
            0 => self.numbers,
            1 => [0, self.numbers[0]],
            _ => [0, 0],
        };
        self.lap = self.lap.max(lap);
        &mut self.numbers
    }
}

impl Default for Ledger {
    fn default() -> Self {
        Self {
            entries: Cache::new(ACCOUNTS_MAX),
            doubted_due: Time::ZERO,
            connecting: ByLap::default(),
            look_ups: QuotaUsed::default(),
            standstills: Standstills::default(),
        }
    }
}

impl Ledger {
    /// Adds an amount that is never refunded to a payer's accounts.
    pub fn post(&mut self, now: Time, payer: Payer, amount: impl Into<Amount>) {
        self.post_refundable(now, payer, amount.into(), &mut Refundable::default());
    }

    /// Adds what [`Conduct::settle`](super::Conduct::settle) gave. Its connection keeps `refundable`.
    pub fn post_refundable(
        &mut self,
        now: Time,
        payer: Payer,
        amount: Amount,
        refundable: &mut Refundable,
    ) {
        if amount.total() > 0.0 {
            self.standstills.note_earning(now);
        }
        let standstills = self.standstills.total(now);
        let (counted, allowed) = self.with(payer, |entry| {
            entry.doubt.note(now, amount.total());
            entry.account.spare(standstills);
            let counted = entry.account.post(now, amount, &mut refundable.address);
            (counted, entry.account.within_allowance(counted))
        });
        if payer.network() == payer {
            return;
        }
        // A network is not charged for the debt of one address, so one bot leaves its neighbours as
        // much as an address has.
        let is_alone = self
            .with(payer.network(), |entry| entry.lone_debtor)
            .is_none_or(|lone| lone == payer || self.standing(now, lone) != Standing::Debtor);
        self.with(payer.network(), |entry| {
            if is_alone {
                entry.lone_debtor = Some(payer);
            }
            entry.account.spare(standstills);
            entry.account.post(
                now,
                if is_alone { allowed } else { counted },
                &mut refundable.network,
            )
        });
    }

    /// Takes the `requests` of a connection that only looks names up from the quotas, if both have room.
    pub fn take_look_ups(&mut self, now: Time, payer: Payer, requests: u32) -> bool {
        let network = self.with(payer.network(), |entry| entry.look_ups);
        let Some(network) = network.plus(now, requests, NETWORK_LOOK_UPS) else { return false };
        let Some(all) = self.look_ups.plus(now, requests, EDGE_LOOK_UPS) else { return false };
        self.with(payer.network(), |entry| entry.look_ups = network);
        self.look_ups = all;
        true
    }

    /// Gives them back, for a connection that has gone on to take content.
    pub fn return_look_ups(&mut self, payer: Payer, requests: u32) {
        self.with(payer.network(), |entry| entry.look_ups.requests -= f64::from(requests));
        self.look_ups.requests -= f64::from(requests);
    }

    /// The terms on which `worker` serves a connection whose own record says `own`.
    pub fn terms(&mut self, now: Time, payer: Payer, own: Standing, worker: usize) -> Terms {
        if payer.is_mirror() {
            return Terms { payer, is_debtor: false, workers: 1 };
        }
        let workers = self.with(payer.network(), |entry| {
            let [current, before] = entry.workers.at(now);
            *current |= 1 << (worker % 64);
            (*current | *before).count_ones()
        });
        let is_debtor = match own {
            Standing::Unknown => self.debtor(now, payer).is_some(),
            known => known == Standing::Debtor,
        };
        Terms { payer, is_debtor, workers }
    }

    /// Decides on a connection that comes while the edge is short of something. One that is refused is no
    /// waste, or players who try again would keep their address in debt.
    ///
    /// A debtor may open its share of a small part, as many connections as its players' downloads pay
    /// for, and one more, each second. All that it is denied is also denied to the players at its address.
    pub fn admit(&mut self, now: Time, payer: Payer) -> Admission {
        let Some(debtor @ Payer::Prefix(network, prefix_len)) = self.debtor(now, payer) else {
            return self.decide_without_debt(now, payer, 1);
        };
        let debtors = self.count_connecting(now, debtor);
        let is_spared = self.spares(now, debtor, debtors);
        let share = self.filtered_share(now, debtors);
        self.with(debtor, |entry| {
            let is_rationed = entry.announced.is_some_and(|(at, _)| now - at < RATION_LASTS);
            if is_spared && !is_rationed {
                return Admission { is_admitted: true, ration: None };
            }
            let paid_for = entry.account.income().div_duration_f64(CONNECTION_COST) as u32;
            let own = paid_for.saturating_add(1);
            let until = entry.rationed_until.max(now) + Duration::from_secs(1) / own / PORTS;
            // The filter only delays a connection, and this ends it, so a crowd gets a long grace.
            let is_paid_for = !is_spared && until - now <= QUIET_MAX;
            if is_paid_for {
                entry.rationed_until = until;
            }
            let per_second = own.saturating_add(share);
            let is_news = entry
                .announced
                .is_none_or(|(at, told)| now - at >= LAP_TIME || per_second / 2 > told);
            if is_news {
                entry.announced = Some((now, per_second));
            }
            let lasts = RATION_LASTS;
            let ration = is_news.then_some(Ration { network, prefix_len, per_second, lasts });
            Admission { is_admitted: is_spared || is_paid_for, ration }
        })
    }

    /// Decides on the TLS handshake of a connection that was let in. A debtor's is paid for by its turn.
    pub fn admit_handshake(&mut self, now: Time, payer: Payer) -> Admission {
        match self.debtor(now, payer) {
            Some(_) => Admission { is_admitted: true, ration: None },
            None => self.decide_without_debt(now, payer, CONNECTIONS_PER_HANDSHAKE),
        }
    }

    /// Notes that `debtor` connects, and gives the number of debtors that have lately done so.
    fn count_connecting(&mut self, now: Time, debtor: Payer) -> u32 {
        self.connecting.at(now);
        let lap = self.connecting.lap;
        let is_new = self.with(debtor, |entry| entry.connected_in.replace(lap) != Some(lap));
        let [current, before] = self.connecting.at(now);
        *current += u64::from(is_new);
        *current.max(before) as u32
    }

    /// Lets a debtor's connection in if the small part has room for it. Those who are in doubt come
    /// first, and a debtor that is not alone leaves some to the other `debtors`.
    fn spares(&mut self, now: Time, debtor: Payer, debtors: u32) -> bool {
        let is_spared = self.doubted_due - now < LAP_TIME / 2
            && self.with(debtor, |entry| {
                let is_spared = entry.unrationed_until - now < LAP_TIME;
                if is_spared {
                    let interval = SMALL_PART_INTERVAL * debtors.min(UNRATIONED_PARTS);
                    entry.unrationed_until = entry.unrationed_until.max(now) + interval;
                }
                is_spared
            });
        if is_spared {
            self.doubted_due = self.doubted_due.max(now) + SMALL_PART_INTERVAL;
        }
        is_spared
    }

    /// The connections a second from the small part that the filter lets each debtor open. It is a little
    /// less than will be spared: a player that the filter holds back tries again, and one that is refused may not.
    fn filtered_share(&self, now: Time, debtors: u32) -> u32 {
        // Among very many, a share would be too small to let any player in.
        if self.doubted_due - now > LAP_TIME * 3 / 4 || debtors > SMALL_PART {
            return 0;
        }
        Duration::from_millis(875).div_duration_f64(SMALL_PART_INTERVAL) as u32 / debtors
    }

    /// Thousands of addresses can each waste too little to be in debt. So those who have lately done
    /// nothing but waste are in doubt, and their connections get a small part between them. Even
    /// closing one is dear, so one who finds that part used up has to wait before it tries again.
    fn decide_without_debt(&mut self, now: Time, payer: Payer, connections: u32) -> Admission {
        let is_in_doubt = self.entries.get(&payer).is_some_and(|it| it.doubt.during.contains(&now))
            && self.standing(now, payer) != Standing::Good;
        if let Payer::Prefix(network, prefix_len) = payer
            && is_in_doubt
        {
            if self.doubted_due - now > LAP_TIME {
                let ration = Ration { network, prefix_len, per_second: 0, lasts: DEBT_FORGIVEN_IN };
                return Admission { is_admitted: false, ration: Some(ration) };
            }
            self.doubted_due = self.doubted_due.max(now) + SMALL_PART_INTERVAL * connections;
        }
        Admission { is_admitted: true, ration: None }
    }

    /// The prefix whose debt a stranger at `payer` shares. An address in good standing shares none.
    fn debtor(&mut self, now: Time, payer: Payer) -> Option<Payer> {
        match (self.standing(now, payer), self.standing(now, payer.network())) {
            (Standing::Good, _) => None,
            (_, Standing::Debtor) => Some(payer.network()),
            (Standing::Debtor, _) => Some(payer),
            (Standing::Unknown, _) => None,
        }
    }

    fn standing(&mut self, now: Time, payer: Payer) -> Standing {
        let Some(mut entry) = self.entries.get_mut(&payer) else { return Standing::Unknown };
        entry.account.spare(self.standstills.total(now));
        entry.account.standing(now)
    }

    fn with<T>(&mut self, payer: Payer, change: impl FnOnce(&mut Entry) -> T) -> T {
        if let Some(mut entry) = self.entries.get_mut(&payer) {
            return change(&mut entry);
        }
        let mut entry = Entry::default();
        if matches!(payer, Payer::Prefix(..)) && payer.network() == payer {
            entry.account = Account::of_network();
        }
        let result = change(&mut entry);
        self.entries.insert(payer, entry);
        result
    }
}
