//! Whether a node's settings still fit its host, which changes while the node runs: cards link late or
//! renegotiate, and a container's limits are lowered.

use std::num::NonZeroU32;

use ridgeline_proof::{Member, Role};

use crate::NodeFile;
use crate::host::Host;

/// What a node was started with, and cannot change.
#[derive(Clone, Copy, Debug)]
pub struct Fitted {
    host: Host,
    pub workers: usize,
    cache_mib: u64,
    is_edge: bool,
    /// Whether it is on loopback, and so uses no card.
    is_local: bool,
    /// The file's own `serve.uplink_mbit`.
    chosen_uplink: Option<NonZeroU32>,
}

impl Fitted {
    /// `file` has been fitted to `host`.
    pub fn new(file: &NodeFile, host: Host, member: &Member) -> Self {
        Self {
            host,
            workers: file.serve.workers,
            cache_mib: file.relay.memory_mib,
            is_edge: member.role == Role::Edge,
            is_local: member.addresses.control.ip().is_loopback(),
            chosen_uplink: file.serve.uplink_mbit.filter(|_| file.sets_uplink()),
        }
    }

    /// The host as it is now. The caller knows its `cores`, since other threads may be kept off some.
    pub fn probe_again(&self, cores: usize) -> Host {
        self.host.probe_again(cores)
    }

    /// The rate to keep to on that host.
    pub fn uplink_mbit(&self, host: &Host) -> Option<NonZeroU32> {
        self.chosen_uplink.or(self.cards_mbit(host))
    }

    /// What an edge's cache and connections share there. A cache gives way once memory has been taken.
    pub fn shared_bytes(&self, host: &Host) -> Option<u64> {
        let has_shrunk = host.memory_bytes < self.host.memory_bytes;
        self.is_edge.then(|| host.shared_bytes(if has_shrunk { 0 } else { self.cache_mib }))
    }

    /// What only the operator can mend there, if anything.
    pub fn fault(&self, host: &Host) -> Option<String> {
        let Self { workers, cache_mib, .. } = *self;
        let memory_mib = host.memory_bytes >> 20;
        if host.memory_bytes < self.host.memory_bytes && memory_mib < cache_mib {
            return Some(format!(
                "its cache of {cache_mib} MiB no longer fits its {memory_mib} MiB of memory: restart it"
            ));
        }
        if host.cores < self.host.cores && host.cores < workers {
            let cores = host.cores;
            return Some(format!("its {workers} workers now have only {cores} CPUs: restart it"));
        }
        self.slow_cards(host).filter(|_| host.uplink_mbit < self.host.uplink_mbit)
    }

    /// What is amiss if its cards are slower than its file says. A virtual one may be wrong about that.
    pub fn slow_cards(&self, host: &Host) -> Option<String> {
        let (chosen, cards) = self.chosen_uplink.zip(self.cards_mbit(host))?;
        (cards < chosen)
            .then(|| format!("its cards link at {cards} Mbit/s, and serve.uplink_mbit is {chosen}"))
    }

    fn cards_mbit(&self, host: &Host) -> Option<NonZeroU32> {
        host.uplink_mbit.filter(|_| !self.is_local)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOST: Host =
        Host { cores: 6, memory_bytes: 16 << 30, disk_bytes: 0, uplink_mbit: NonZeroU32::new(100) };

    const EDGE: Fitted = Fitted {
        host: HOST,
        workers: 3,
        cache_mib: 8192,
        is_edge: true,
        is_local: false,
        chosen_uplink: None,
    };

    #[test]
    fn the_uplink_follows_the_cards_unless_it_was_chosen_or_none_is_used() {
        let later = Host { uplink_mbit: NonZeroU32::new(25_100), ..HOST };
        let chosen = Fitted { chosen_uplink: NonZeroU32::new(10_000), ..EDGE };
        let rates =
            [EDGE, chosen, Fitted { is_local: true, ..chosen }, Fitted { is_local: true, ..EDGE }]
                .map(|fitted| fitted.uplink_mbit(&later).map(u32::from));
        assert_eq!(rates, [Some(25_100), Some(10_000), Some(10_000), None]);
        assert_eq!((EDGE.fault(&HOST), chosen.fault(&later)), (None, None));
        assert!(chosen.slow_cards(&HOST).is_some() && chosen.fault(&HOST).is_none());
        let fault = Fitted { host: later, ..chosen }.fault(&HOST);
        assert!(fault.unwrap().contains("link at 100 Mbit/s"));
    }

    #[test]
    fn a_host_that_has_shrunk_is_followed_as_far_as_it_can_be_and_then_named() {
        let with_gib = |gib: u64| Host { memory_bytes: gib << 30, ..HOST };
        assert_eq!(
            [16, 8].map(|gib| EDGE.shared_bytes(&with_gib(gib))),
            [Some(14 << 30), Some(7 << 30)]
        );
        assert_eq!(EDGE.fault(&Host { cores: 3, ..with_gib(8) }), None);
        assert!(EDGE.fault(&with_gib(4)).unwrap().contains("4096 MiB of memory"));
        assert!(EDGE.fault(&Host { cores: 2, ..HOST }).unwrap().contains("only 2 CPUs"));
        // What the operator chose at the start is no news.
        assert_eq!(Fitted { workers: 8, cache_mib: 1 << 20, ..EDGE }.fault(&HOST), None);
    }
}
