//! Counters. A flood is read from these, never from a log.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use strum::{EnumCount, IntoEnumIterator};

/// Why a datagram, an ask or an answer went no further.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, strum::EnumCount, strum::EnumIter, strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum DropReason {
    /// It does not parse, or is not something that a relay receives.
    Malformed,
    /// Its pass is false, too old or for another address.
    BadPass,
    /// Its pass names a seat that nobody holds.
    NoSeat,
    /// It used up its sender's credit, who was evicted.
    NoCredit,
    /// Its sender has more waiting than an honest one with its history could.
    OverWindow,
    /// Its sender's class has too much waiting.
    QueueFull,
    /// It repeats an ask that is still waiting its turn.
    StillWaiting,
    /// It was waiting when its sender was evicted or displaced.
    SenderGone,
    /// A hello to a node that serves only members.
    NotMember,
    /// A ticket is false or has expired. Its holder is treated as having none.
    BadTicket,
    /// A ticket went unchecked, because too many came at once.
    TicketUnchecked,
    /// A late answer found its worker's inbox full.
    InboxFull,
    /// The key was revoked, or the lease lapsed, between the look-up and the send.
    Withdrawn,
    /// The asker wanted datagrams larger than the interface carries.
    TooLarge,
    /// The kernel refused the send.
    SendFailed,
    /// `loss_percent` chose it.
    InjectedLoss,
}

impl DropReason {
    /// Whether an honest asker's datagram almost never ends this way.
    pub fn is_abuse(self) -> bool {
        matches!(
            self,
            Self::Malformed | Self::BadPass | Self::NoSeat | Self::NoCredit | Self::OverWindow
        )
    }
}

/// The face's counters. Clones share them.
#[derive(Clone, Default)]
pub struct Metrics {
    pub datagrams_received: Counter,
    pub datagrams_sent: Counter,
    pub bytes_sent: Counter,
    pub passes_sent: Counter,
    pub admissions: Counter,
    pub suspects: Counter,
    pub moves: Counter,
    pub lane_failures: Counter,
    pub filters: Counter,
    pub guests: Gauge,
    drops: [Counter; DropReason::COUNT],
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let family = Family::<[(&str, &str); 1], Counter>::default();
        registry.register("udp_drops", "Dropped by the datagram face", family.clone());
        let mut metrics = Self::default();
        for reason in DropReason::iter() {
            let labels = [("reason", reason.into())];
            metrics.drops[reason as usize] = family.get_or_create(&labels).clone();
        }
        for (name, help, counter) in [
            ("udp_datagrams_received", "Datagrams read", &metrics.datagrams_received),
            ("udp_datagrams_sent", "Datagrams sent", &metrics.datagrams_sent),
            ("udp_bytes_sent", "UDP payload bytes sent", &metrics.bytes_sent),
            ("udp_passes_sent", "Passes given over UDP", &metrics.passes_sent),
            ("udp_admissions", "Askers admitted", &metrics.admissions),
            ("udp_suspects", "Askers admitted as suspects", &metrics.suspects),
            ("udp_lane_failures", "Lanes or filters not to be had", &metrics.lane_failures),
            ("udp_moves", "Askers moved to a better lane", &metrics.moves),
            ("udp_filters", "Lane filters compiled", &metrics.filters),
        ] {
            registry.register(name, help, counter.clone());
        }
        registry.register("udp_guests", "Askers remembered", metrics.guests.clone());
        metrics
    }

    pub fn dropped(&self, reason: DropReason, count: usize) {
        self.drops[reason as usize].inc_by(count as u64);
    }
}
