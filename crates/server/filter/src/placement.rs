//! Which interfaces a node's traffic comes in on.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;

use anyhow::{Context, Result, ensure};
use nix::ifaddrs::{InterfaceAddress, getifaddrs};
use nix::sys::socket::SockaddrStorage;
use socket2::{Domain, Socket, Type};

use crate::rules::tables::{ANY_PORT, Role};
use crate::{Settings, TokenKey};

/// One of a node's addresses, on one interface.
#[derive(Clone, Debug)]
pub(crate) struct Place {
    pub interface: Interface,
    pub address: IpAddr,
    pub ports: Vec<(u16, Role)>,
    /// `None` if the node takes no datagrams.
    pub token_key: Option<TokenKey>,
    /// Whether the interface may carry it in a VLAN. A frame that is handed to another core loses a
    /// tag that the card has taken off.
    pub may_be_tagged: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct Interface {
    pub name: String,
    pub index: u32,
    pub mtu: u16,
}

/// The ports to filter. Loopback addresses are left out, since no flood comes to them.
pub(crate) fn listeners(data: &[SocketAddr], others: &[SocketAddr]) -> Vec<(SocketAddr, Role)> {
    let others = others.iter().map(|&address| (address, Role::Listener));
    let all = data.iter().map(|&data| (data, Role::DataPort)).chain(others);
    all.filter(|(address, _)| !address.ip().to_canonical().is_loopback()).collect()
}

/// Where to filter them, as the interfaces are now.
pub(crate) fn places(settings: &Settings, listeners: &[(SocketAddr, Role)]) -> Result<Vec<Place>> {
    let mut by_address = BTreeMap::<_, Vec<_>>::new();
    for &(address, role) in listeners {
        by_address.entry(address.ip().to_canonical()).or_default().push((address.port(), role));
    }
    let known: Vec<_> = getifaddrs().context("cannot list the interfaces")?.collect();
    let mut places = Vec::new();
    for (address, mut ports) in by_address {
        if settings.whole_address {
            ports.push((ANY_PORT, Role::WholeAddress));
        }
        let mut names = settings.interfaces.clone();
        let holds_it = |entry: &&InterfaceAddress| entry.address.and_then(ip) == Some(address);
        if names.is_empty() {
            let holder = known.iter().find(holds_it);
            let holder = holder.with_context(|| {
                format!("no interface has the address {address}; name one in filter.interfaces")
            })?;
            names.push(holder.interface_name.clone());
        }
        for name in names {
            places.push(Place {
                token_key: None,
                interface: Interface::find(&name, &known)?,
                address,
                ports: ports.clone(),
                may_be_tagged: known.iter().filter(holds_it).all(|own| own.interface_name != name),
            });
        }
    }
    Ok(places)
}

impl Interface {
    fn find(label: &str, known: &[InterfaceAddress]) -> Result<Self> {
        // An IPv4 address may have a label such as `eth0:1`.
        let name = label.split(':').next().unwrap_or(label);
        let mut entries = known.iter().filter(|entry| entry.interface_name == name);
        ensure!(entries.clone().next().is_some(), "there is no interface {name:?}");
        // A tunnel has no link address at all.
        let link = entries.find_map(|entry| entry.address?.as_link_addr().copied());
        let link = link.filter(|link| link.hatype() == libc::ARPHRD_ETHER);
        let link = link.with_context(|| format!("{name} is not an Ethernet interface"))?;
        Ok(Self { name: name.into(), index: link.ifindex() as u32, mtu: mtu(name)? })
    }
}

fn ip(address: SockaddrStorage) -> Option<IpAddr> {
    let v4 = address.as_sockaddr_in().map(|v4| v4.ip().into());
    v4.or_else(|| address.as_sockaddr_in6().map(|v6| v6.ip().into()))
}

#[expect(unsafe_code, reason = "no socket library wraps SIOCGIFMTU")]
fn mtu(interface: &str) -> std::io::Result<u16> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    let mut request = libc::ifreq {
        ifr_name: [0; libc::IFNAMSIZ],
        ifr_ifru: libc::__c_anonymous_ifr_ifru { ifru_mtu: 0 },
    };
    for (place, byte) in request.ifr_name.iter_mut().zip(interface.bytes()) {
        *place = byte as libc::c_char;
    }
    // SAFETY: the call takes an `ifreq`, and sets that member of its union.
    let mtu = unsafe {
        nix::Error::result(libc::ioctl(socket.as_raw_fd(), libc::SIOCGIFMTU as _, &mut request))?;
        request.ifr_ifru.ifru_mtu
    };
    Ok(mtu.try_into().unwrap_or(u16::MAX))
}
