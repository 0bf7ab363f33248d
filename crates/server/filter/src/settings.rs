//! What an operator can set.

use serde::{Deserialize, Serialize};

/// The `[filter]` section of a node file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Whether to filter in the network driver, where the node is able to.
    pub xdp: bool,
    /// The interfaces to filter on. If empty, those that have the node's addresses.
    pub interfaces: Vec<String>,
    /// Whether to filter the other ports of the node's addresses too: TCP and UDP that no socket of
    /// this host would take is dropped, and so are fragments. It breaks forwarding and port mapping.
    // With it no flood goes round the filter by another port; the gain was not measured. Off,
    // because it would cut off containers and whatever else the host forwards. Turn it on where the
    // address serves only this host's own sockets. journal/flood-filter.md has the filter's design,
    // though not this switch.
    pub whole_address: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self { xdp: true, interfaces: Vec::new(), whole_address: false }
    }
}
