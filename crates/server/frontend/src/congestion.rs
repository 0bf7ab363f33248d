//! Which congestion control each connection gets, from those that the host has.

use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::os::fd::AsFd;
use std::sync::OnceLock;

use ridgeline_congestion::Controls;
use ridgeline_metrics::host;
use socket2::SockRef;

const OWN_IN_WORDS: &str = "Ridgeline's congestion control";

/// Their registration is host-wide and lasts as long as the process. It is unset on loopback, where
/// every path is short, and `None` if the host refused them.
static OWN: OnceLock<Option<Controls>> = OnceLock::new();

/// Loads Ridgeline's own congestion control, for a node that listens on `address`. It must come
/// before the node gives up its privileges.
pub fn load_congestion_control(address: IpAddr) {
    if address.is_loopback() {
        return;
    }
    OWN.get_or_init(|| {
        let loaded = Controls::register().inspect_err(|error| {
            let remedy = "It needs Linux 6.10, CAP_BPF and CAP_PERFMON. Without it, distant players \
                cost several times the processor time";
            host::lacks(OWN_IN_WORDS, format_args!("{error:#}. {remedy}"));
        });
        loaded.ok()
    });
}

/// Chooses what a listener's connections begin with, and reports what they may miss later.
pub(crate) fn choose_for_listener(listener: &impl AsFd) {
    if !choose_for_long_path(listener) && OWN.get().is_some() {
        let remedy = "load the module tcp_bbr, and add bbr to net.ipv4.tcp_allowed_congestion_control. \
            Without it, a distant player who loses 1% of packets gets a small part of their line's rate";
        host::lacks("BBR", remedy);
    }
    if !choose_for_short_path(listener) && OWN.get().is_some_and(Option::is_none) {
        let remedy = "add cubic to net.ipv4.tcp_allowed_congestion_control. Without it, near players \
            can cost twice the processor time";
        host::lacks("CUBIC", remedy);
    }
}

/// On a short path CUBIC recovers from loss at once, and is the cheapest. False if the host lacks it.
pub(crate) fn choose_for_short_path(socket: &impl AsFd) -> bool {
    set(socket, "cubic").is_ok()
}

/// On a long path CUBIC collapses under random loss. False if the host has nothing better.
pub(crate) fn choose_for_long_path(socket: &impl AsFd) -> bool {
    own_or_bbr(own().map(|own| own.player.name()), |name| set(socket, name))
}

/// Has distant players cost less, and wait in longer queues, while receiving is short of time.
pub(crate) fn set_frugal(is_frugal: bool) {
    if let Some(own) = own() {
        own.set_frugal(is_frugal);
    }
}

/// A flood on a child looks like congestion to the kernel's own controls, on a path of any length.
pub(crate) fn choose_for_child(socket: &impl AsFd) -> bool {
    own().is_some_and(|own| own_is_set(set(socket, own.child.name())))
}

/// The same control by name, for a child's own end of such a connection.
pub fn congestion_control_between_relays() -> Option<&'static str> {
    own().map(|own| own.child.name())
}

fn own_or_bbr(own: Option<&str>, set: impl Fn(&str) -> io::Result<()>) -> bool {
    own.is_some_and(|own| own_is_set(set(own))) || set("bbr").is_ok()
}

/// Whoever sets the host's list of allowed controls takes ours off it, as `sysctl --system` does.
fn own_is_set(outcome: io::Result<()>) -> bool {
    if outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::PermissionDenied) {
        let remedy = "net.ipv4.tcp_allowed_congestion_control has been set since this node started. \
            Restart the node. Until then, distant players cost several times the processor time";
        host::lacks(OWN_IN_WORDS, remedy);
    }
    outcome.is_ok()
}

fn own() -> Option<&'static Controls> {
    OWN.get()?.as_ref()
}

fn set(socket: &impl AsFd, name: &str) -> io::Result<()> {
    SockRef::from(socket).set_tcp_congestion(name.as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The list of allowed controls is the whole host's, so the kernel's refusal is played.
    #[test]
    fn a_control_that_is_no_longer_allowed_gives_way_to_bbr_and_is_reported() {
        let only_bbr = |name: &str| match name {
            "bbr" => Ok(()),
            _ => Err(io::Error::from_raw_os_error(libc::EPERM)),
        };
        assert!(own_or_bbr(Some("ridgeline_1"), only_bbr));
        let (mut registry, mut page) = (ridgeline_metrics::Registry::default(), String::new());
        host::register(&mut registry);
        prometheus_client::encoding::text::encode(&mut page, &registry).unwrap();
        assert!(page.contains(OWN_IN_WORDS), "{page}");
    }
}
