//! The host's network settings, and what the log and `status` say of those that are missing.

use std::fs;

use ridgeline_metrics::host::{has, lacks};

/// Whether a setting under `net.ipv4` is there and not zero.
pub(crate) fn is_on(setting: &str) -> bool {
    fs::read_to_string(format!("/proc/sys/net/ipv4/{setting}")).is_ok_and(|it| it.trim() != "0")
}

pub(crate) fn check_settings() {
    let remedy = "downloads fail over a VPN that drops large packets in silence. \
                  Install packaging/ridgeline.sysctl, which sets net.ipv4.tcp_mtu_probing";
    report("MTU probing", (!is_on("tcp_mtu_probing")).then_some(remedy));
}

pub(crate) fn report_xdp(obstacle: Option<&str>) {
    report("XDP", obstacle);
}

pub(crate) fn report_cookies(are_lost: bool) {
    let remedy = "replies that XDP sends do not arrive, so the kernel would have to answer a flood \
                  of SYNs. See \"New connections\" in docs/guides/floods.md";
    report("a path for XDP's SYN cookies", are_lost.then_some(remedy));
}

fn report(what: &'static str, remedy: Option<&str>) {
    match remedy {
        Some(remedy) => lacks(what, remedy),
        None => has(what),
    }
}
