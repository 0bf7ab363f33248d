//! Whom the cache serves, and how they find it.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use ipnet::IpNet;
use ridgeline_metrics::endpoint::Readers;
use ridgeline_proof::PublicKey;
use ridgeline_wire::discovery::{MESSAGE_BYTES, Message, PORT};
use socket2::{Domain, Socket, Type};
use tokio::net::UdpSocket;

/// The networks that are served. With none, they are the private ones.
#[derive(Clone)]
pub(crate) struct Audience(pub Vec<IpNet>);

impl Audience {
    pub fn includes(&self, address: IpAddr) -> bool {
        let address = address.to_canonical();
        if self.0.is_empty() {
            return Readers::default().admit(address);
        }
        address.is_loopback() || self.0.iter().any(|network| network.contains(&address))
    }

    /// Gives the work of telling launchers that ask that the cache is at `listen`. It sends nothing unasked.
    pub fn answer_searches(
        self,
        anchor: PublicKey,
        listen: SocketAddr,
    ) -> io::Result<impl Future<Output = ()>> {
        // Only a socket for every address hears a broadcast. Caches of several overlays share the port.
        let questions = bind((Ipv4Addr::UNSPECIFIED, PORT).into())?;
        // A launcher connects to the address that the answer came from.
        let own = if listen.is_ipv4() { listen.ip() } else { Ipv4Addr::UNSPECIFIED.into() };
        let answers = bind((own, 0).into())?;
        let answer = Message::Answer(listen.port()).encode(&anchor);
        Ok(async move {
            let mut datagram = [0; MESSAGE_BYTES + 1];
            loop {
                if let Ok((length, from)) = questions.recv_from(&mut datagram).await
                    && Message::decode(&datagram[..length], &anchor) == Some(Message::Question)
                    && self.includes(from.ip())
                    && let Err(error) = answers.send_to(&answer, from).await
                {
                    tracing::debug!("cannot answer {from}: {error}");
                }
            }
        })
    }
}

fn bind(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    socket.set_reuse_address(address.port() == PORT)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    UdpSocket::from_std(socket.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_serves_private_addresses_or_else_the_networks_that_it_is_given() {
        let campus = Audience(vec!["198.51.100.0/24".parse().unwrap()]);
        for (address, by_default, on_campus) in [
            ("127.0.0.1", true, true),
            ("192.168.1.9", true, false),
            ("::ffff:10.0.0.1", true, false),
            ("fd00::1", true, false),
            ("198.51.100.7", false, true),
            ("::ffff:198.51.100.7", false, true),
            ("100.64.0.1", false, false),
            ("2001:db8::1", false, false),
        ] {
            let address = address.parse().unwrap();
            assert_eq!(Audience(Vec::new()).includes(address), by_default, "{address}");
            assert_eq!(campus.includes(address), on_campus, "{address}");
        }
    }
}
