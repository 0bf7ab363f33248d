//! What the operator decides about a node.

use std::net::{IpAddr, SocketAddr};

use ridgeline_core::{Addresses, Label, Role};

/// The run of ports that [`addresses_from`] draws on.
pub const PORTS_PER_NODE: u16 = 6;

/// A node that has no key yet.
#[derive(Clone, Debug)]
pub struct NodeSpec {
    /// Such as `edge-0`.
    pub id: Label,
    /// Its job.
    pub role: Role,
    /// An edge's parents are the cores of its region.
    pub region: Label,
    /// An origin's group.
    pub group: Option<Label>,
    /// Where others reach it.
    pub addresses: Addresses,
}

/// The addresses that a role needs: control, publish, udp, http, https and admin, in that order
/// from `first`. HTTPS is left off, because it needs a certificate.
pub fn addresses_from(role: Role, host: IpAddr, first: u16) -> Addresses {
    let at = |offset: u16| SocketAddr::new(host, first + offset);
    Addresses {
        control: at(0),
        publish: matches!(role, Role::Registry | Role::Origin).then(|| at(1)),
        udp: (role != Role::Registry).then(|| at(2)),
        http: (role == Role::Edge).then(|| at(3)),
        https: None,
        admin: at(5),
    }
}
