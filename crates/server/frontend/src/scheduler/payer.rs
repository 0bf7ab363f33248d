//! Who pays for a connection.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use crate::limits::TICKET_WEIGHT;

/// The prefix under which a NAT64 gateway shows IPv4 sources (RFC 6052).
const NAT64: Ipv6Addr = Ipv6Addr::new(0x64, 0xff9b, 0, 0, 0, 0, 0, 0);

/// The holder of an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Payer {
    /// A child relay, by a hash of its id.
    Child(u64),
    /// A player with a ticket, by a hash of its subject.
    Ticket(u64),
    /// A mirror that the operator has named, by a hash of the network that it calls from.
    Mirror(u64),
    /// All mirrors, for what they fetch again. That has one network's share.
    Repeats,
    /// Everyone else in a prefix of this length.
    Prefix(IpAddr, u8),
}

impl Payer {
    /// The payer at an IPv4 address, or in an IPv6 /64.
    pub fn at(address: IpAddr) -> Self {
        match address.to_canonical() {
            IpAddr::V6(v6) if v6.to_bits() >> 32 == NAT64.to_bits() >> 32 => {
                Self::at(Ipv4Addr::from_bits(v6.to_bits() as u32).into())
            }
            address => Self::prefix(address, 32, 64),
        }
    }

    /// The /24 or /48 around an address: the least that can be routed, and so has one owner. A child
    /// or a ticket is a network of its own, and all mirrors are one.
    pub fn network(self) -> Self {
        match self {
            Self::Prefix(address, _) => Self::prefix(address, 24, 48),
            Self::Mirror(_) => Self::Mirror(0),
            named => named,
        }
    }

    /// Those are never in debt, since anyone can have a mirror ask for anything.
    pub fn is_mirror(self) -> bool {
        matches!(self, Self::Mirror(_) | Self::Repeats)
    }

    /// Its share, against a network's. That of mirrors follows from the others'.
    pub(super) fn weight(self) -> u32 {
        match self {
            Self::Ticket(_) => TICKET_WEIGHT,
            Self::Mirror(_) => 0,
            Self::Child(_) | Self::Repeats | Self::Prefix(..) => 1,
        }
    }

    fn prefix(address: IpAddr, v4_bits: u8, v6_bits: u8) -> Self {
        match address {
            IpAddr::V4(v4) => {
                let mask = u32::MAX << (32 - v4_bits);
                Self::Prefix(Ipv4Addr::from_bits(v4.to_bits() & mask).into(), v4_bits)
            }
            IpAddr::V6(v6) => {
                let mask = u128::MAX << (128 - v6_bits);
                Self::Prefix(Ipv6Addr::from_bits(v6.to_bits() & mask).into(), v6_bits)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether two addresses are one payer, and whether they are one network.
    fn same(one: &str, other: &str) -> (bool, bool) {
        let [one, other] = [one, other].map(|text| Payer::at(text.parse().unwrap()));
        (one == other, one.network() == other.network())
    }

    #[test]
    fn addresses_fall_into_their_owner_s_prefixes() {
        assert_eq!(same("192.0.2.1", "192.0.2.200"), (false, true));
        assert_eq!(same("192.0.2.1", "192.0.3.1"), (false, false));
        assert_eq!(same("2001:db8:1:1::1", "2001:db8:1:1::2"), (true, true));
        assert_eq!(same("2001:db8:1:1::1", "2001:db8:1:ffff::1"), (false, true));
        assert_eq!(same("2001:db8:1::1", "2001:db8:2::1"), (false, false));
    }

    #[test]
    fn ipv4_sources_stay_apart_behind_a_gateway() {
        assert_eq!(same("64:ff9b::192.0.2.1", "192.0.2.1"), (true, true));
        assert_eq!(same("::ffff:192.0.2.1", "192.0.2.1"), (true, true));
        assert_eq!(same("64:ff9b::192.0.2.1", "64:ff9b::198.51.100.1"), (false, false));
    }
}
