//! What the frontend counts.

use hyper::StatusCode;
use ridgeline_metrics::{Counter, Family, Gauge, Labelled, Registry, count_reason, metrics};
use ridgeline_relay::HotCounter;
use ridgeline_wire::Refusal;

use crate::experience::Histograms;
use crate::protocol::Protocol;

/// Why the node ended a connection that its peer had not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Cut {
    /// It held bytes under a key that was revoked.
    Revoked,
    /// It held or wanted bytes of a name that was retired.
    Retired,
    /// It held or wanted bytes that its ticket does not open.
    NotEntitled,
    /// It held bytes when the lease lapsed.
    NoLease,
    /// Nothing was sent on it for too long.
    TimedOut,
    /// The table was full, and it had the weakest claim to a place.
    Evicted,
    /// The table was full of downloads when it arrived.
    NoRoom,
    /// Its address or network has been wasteful, and has opened all the connections that it may for now.
    Rationed,
    /// This port serves only members.
    NotAdmitted,
    /// Its TLS handshake failed.
    Handshake,
    /// The relay could not get the rest of a body.
    NoContent,
    /// It sent something that is not a hello or an ask.
    Malformed,
    /// The socket failed, or the body of an HTTP request did not parse.
    Broken,
}

impl Cut {
    /// The reason for a connection whose bytes may no longer be sent.
    pub fn barred(why: Refusal) -> Self {
        match why {
            Refusal::Revoked => Self::Revoked,
            Refusal::NotFound => Self::Retired,
            Refusal::NotEntitled => Self::NotEntitled,
            _ => Self::NoLease,
        }
    }
}

metrics! {
    /// The counters of the data port, or of the HTTP and HTTPS ports.
    pub(crate) struct PortMetrics {
        /// Connections accepted.
        accepted: Counter,
        /// Connections that made no valid request in their first second.
        silent: Counter,
        /// Connections open.
        connections: Gauge,
        /// Bytes written to connections.
        sent_bytes: HotCounter,
        /// Connections that the node ended, by reason.
        cuts: Labelled,
    }
}

metrics! {
    /// What only HTTP counts.
    pub(crate) struct HttpMetrics {
        /// Requests refused because too many were waiting for a round.
        round_waiters_refused: Counter,
        /// When the HTTPS certificate in use expires, in seconds since 1970. 0 without HTTPS.
        certificate_expiry_timestamp_seconds: Gauge,
        /// Responses, by status.
        responses: Family<[(&'static str, u16); 1], Counter>,
    }
}

metrics! {
    /// What is counted over all ports.
    pub(crate) struct ServeMetrics {
        /// Bytes of verified content handed to connections.
        content_bytes: HotCounter,
        /// Asks received from players and child relays.
        asks: HotCounter,
        /// Downloads refused at their start because the node was past its capacity, except debtors'.
        turned_away: Counter,
        /// Those answers of "busy", "unavailable", 503 and 504 that went to debtors.
        debtor_refusals: HotCounter,
        /// Debtors' asks and HTTP requests, except those for something that is not there.
        excess_asks: HotCounter,
        /// Connections whose payer is in debt.
        debtors: Gauge,
        /// Those of them that have done what no player's start explains.
        bots: Gauge,
        /// Such connections' excess asks, and their asks for what is not there.
        bot_asks: HotCounter,
        /// Lines that the access log lacks, because its disk was slow or failed.
        access_log_dropped: Counter,
        /// Tickets shown, by result.
        tickets: Labelled,
        /// Proofs that an asker has its ticket's key, good or bad.
        ticket_proofs: Counter,
    }
}

metrics! {
    /// What only UDP counts. Its sessions and bytes are also among the data port's connections and bytes.
    pub(crate) struct DatagramMetrics {
        /// Sessions open.
        sessions: Gauge,
        /// Datagrams read from the sockets.
        received: Counter,
        /// Those of them that were not taken whole, because their session sent more than it may.
        excess: HotCounter,
        /// Bytes sent in datagrams.
        sent_bytes: HotCounter,
        /// Bursts and single datagrams handed to the kernel.
        sends: HotCounter,
        /// Those of them that it sent without a copy.
        zero_copy_sends: HotCounter,
        /// Those that it refused.
        failed_sends: HotCounter,
    }
}

metrics! {
    /// Fetches of the addresses that mirrors keep. `mirror` is a URL, or "unknown" for any other caller.
    pub(crate) struct MirrorMetrics {
        /// Runs begun, by mirror.
        runs: Family<[(&'static str, String); 1], Counter>,
        /// The bytes of content in those, by mirror.
        bytes: Family<[(&'static str, String); 1], Counter>,
        /// Requests for a run that the same host had just fetched twice, by mirror.
        repeats: Family<[(&'static str, String); 1], Counter>,
        /// Requests that got no run, by mirror and status.
        refusals: Family<[(&'static str, String); 2], Counter>,
    }
}

impl MirrorMetrics {
    pub fn count_run(&self, url: Option<&str>, bytes: u64) {
        let labels = [Self::label(url)];
        self.runs.get_or_create(&labels).inc();
        self.bytes.get_or_create(&labels).inc_by(bytes);
    }

    pub fn count_repeat(&self, url: Option<&str>) {
        self.repeats.get_or_create(&[Self::label(url)]).inc();
    }

    pub fn count_refusal(&self, url: Option<&str>, status: StatusCode) {
        self.refusals.get_or_create(&[Self::label(url), ("status", status.as_str().into())]).inc();
    }

    fn label(url: Option<&str>) -> (&'static str, String) {
        ("mirror", url.unwrap_or("unknown").into())
    }
}

pub(crate) struct Metrics {
    pub mirrors: MirrorMetrics,
    pub datagrams: DatagramMetrics,
    pub data_port: PortMetrics,
    http_ports: PortMetrics,
    pub http: HttpMetrics,
    pub serve: ServeMetrics,
    pub experience: Histograms,
    refusals: Labelled<HotCounter>,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let refusals = Labelled::default();
        registry.register("relay_refusals", "Asks that got no data, by reason", refusals.clone());
        Self {
            mirrors: MirrorMetrics::register(registry.sub_registry_with_prefix("mirror")),
            datagrams: DatagramMetrics::register(registry.sub_registry_with_prefix("udp")),
            data_port: PortMetrics::register(registry.sub_registry_with_prefix("data")),
            http_ports: PortMetrics::register(registry.sub_registry_with_prefix("http")),
            http: HttpMetrics::register(registry.sub_registry_with_prefix("http")),
            serve: ServeMetrics::register(registry.sub_registry_with_prefix("serve")),
            experience: Histograms::register(registry.sub_registry_with_prefix("serve")),
            refusals,
        }
    }

    pub fn port(&self, protocol: &Protocol) -> &PortMetrics {
        if matches!(protocol, Protocol::Asks) { &self.data_port } else { &self.http_ports }
    }

    pub fn responded(&self, status: StatusCode) {
        self.http.responses.get_or_create(&[("status", status.as_u16())]).inc();
    }

    pub fn count_refusal(&self, reason: &'static str) {
        self.refusals.get_or_create(&[("reason", reason)]).inc();
    }

    pub fn count_ticket(&self, is_good: bool) {
        self.serve.tickets.get_or_create(&[("result", if is_good { "good" } else { "bad" })]).inc();
    }
}

impl PortMetrics {
    pub fn cut(&self, reason: Cut) {
        count_reason(&self.cuts, reason);
    }
}
