//! Links of a limited rate, each behind a first-in, first-out queue of 20 ms.

use anyhow::Result;

use super::namespace::Namespace;

/// Limits everything that an interface sends.
pub(super) fn limit_all(within: &Namespace, interface: &str, megabits: usize) -> Result<()> {
    let root = format!("qdisc add dev {interface} root handle 1: htb default 1\n");
    within.tc(&(root + &class(interface, 1, megabits)))
}

/// Limits what an interface sends from each list of ports. All else passes freely.
pub(super) fn limit(
    within: &Namespace,
    interface: &str,
    links: &[(Vec<u16>, usize)],
) -> Result<()> {
    let mut lines =
        format!("qdisc replace dev {interface} root handle 1: htb direct_qlen 100000\n");
    for (number, (ports, megabits)) in (1..).zip(links) {
        lines += &class(interface, number, *megabits);
        let filter = format!("filter add dev {interface} parent 1: protocol ip prio {number} u32");
        for port in ports {
            lines += &format!("{filter} match ip sport {port} 0xffff flowid 1:{number:x}\n");
        }
    }
    within.tc(&lines)
}

fn class(interface: &str, number: u16, megabits: usize) -> String {
    let queue_bytes = (megabits * 2500).max(256 << 10);
    // What may go at once: a millisecond's worth, and at least the largest send.
    let burst = (megabits * 125).max(64 << 10);
    let rate = format!("rate {megabits}mbit burst {burst} cburst {burst} quantum 65536");
    format!(
        "class add dev {interface} parent 1: classid 1:{number:x} htb {rate}
        qdisc add dev {interface} parent 1:{number:x} bfifo limit {queue_bytes}\n"
    )
}
