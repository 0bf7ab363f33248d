//! Who may read a node's metrics.

use std::net::IpAddr;

use ipnet::IpNet;

/// Loopback, private and link-local addresses, and these networks besides. A carrier's shared
/// range, 100.64.0.0/10, is not private: an edge inside a carrier has its players there.
#[derive(Clone, Debug, Default)]
pub struct Readers(pub Vec<IpNet>);

impl Readers {
    /// Whether the address is a private one, or is listed.
    pub fn admit(&self, from: IpAddr) -> bool {
        let is_private = match from {
            IpAddr::V4(from) => from.is_private() || from.is_link_local(),
            IpAddr::V6(from) => from.is_unique_local() || from.is_unicast_link_local(),
        };
        from.is_loopback() || is_private || self.0.iter().any(|listed| listed.contains(&from))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_private_and_listed_addresses_are_admitted() {
        let readers = Readers(vec!["203.0.113.0/28".parse().unwrap()]);
        for near in ["127.0.0.9", "::1", "10.1.2.3", "172.31.0.1", "fd00::1", "203.0.113.15"] {
            assert!(readers.admit(near.parse().unwrap()), "{near}");
        }
        for far in ["203.0.113.16", "172.32.0.1", "100.64.0.1", "2001:db8::1", "64:ff9b::a00:1"] {
            assert!(!readers.admit(far.parse().unwrap()), "{far}");
        }
    }
}
