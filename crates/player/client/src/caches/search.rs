//! Asks the local network for caches.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use ridgeline_wire::discovery::{MESSAGE_BYTES, Message, PORT};
use tokio::net::UdpSocket;
use tokio::time::timeout;

use crate::Config;
use crate::limits::{CACHE_SEARCH_TIME, FOUND_CACHES_MAX};

/// The caches that answer in time. They are in order, so that all launchers prefer the same one.
pub(super) async fn broadcast(config: &Config) -> io::Result<BTreeSet<SocketAddr>> {
    let source = config.source.filter(IpAddr::is_ipv4).unwrap_or(Ipv4Addr::UNSPECIFIED.into());
    let socket = UdpSocket::bind((source, 0)).await?;
    socket.set_broadcast(true)?;
    socket.send_to(&Message::Question.encode(&config.anchor), (Ipv4Addr::BROADCAST, PORT)).await?;
    let mut found = BTreeSet::new();
    let listen = async {
        let mut datagram = [0; MESSAGE_BYTES + 1];
        while found.len() < FOUND_CACHES_MAX {
            // On Windows, a datagram that is too long is an error.
            let Ok((length, from)) = socket.recv_from(&mut datagram).await else { continue };
            if let Some(Message::Answer(port)) =
                Message::decode(&datagram[..length], &config.anchor)
            {
                found.insert(SocketAddr::new(from.ip(), port));
            }
        }
    };
    let _ = timeout(CACHE_SEARCH_TIME, listen).await;
    Ok(found)
}
