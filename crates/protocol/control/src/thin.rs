//! Keeps a link of rounds trying while a flood loses its packets.
//!
//! Rounds are short messages that only a time-out repairs. Linux keeps such time-outs from doubling, but
//! not during a connection's first slow start (`tcp_stream_is_thin`), which BBR never leaves while it
//! has so little to send. So such a link has BBR only while it carries a long reply.

use socket2::SockRef;
use tokio::net::TcpStream;

use crate::limits::SHORT_FRAME_BYTES_MAX;

/// Which congestion control a link of rounds has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Suited {
    /// BBR, as every node's link has when it opens.
    ToLong,
    /// One that leaves slow start at its first loss.
    ToShort,
}

impl Suited {
    /// Call it before each frame is sent. A host that refuses a control keeps the one that it has.
    pub(crate) fn to_frame(self, tcp: &TcpStream, bytes: usize) -> Self {
        let set = |name: &[u8]| SockRef::from(tcp).set_tcp_congestion(name);
        let is_drained = || ridgeline_tcp::unacknowledged(tcp) <= SHORT_FRAME_BYTES_MAX as u64;
        match (self, bytes > SHORT_FRAME_BYTES_MAX) {
            (Self::ToShort, true) => {
                let _ = set(b"bbr");
                Self::ToLong
            }
            (Self::ToLong, false) if is_drained() => {
                let _ = set(b"cubic").or_else(|_| set(b"reno"));
                Self::ToShort
            }
            _ => self,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use ridgeline_metrics::Registry;
    use ridgeline_proof::Role;
    use ridgeline_proof::testing::{member, operator, secret};

    use super::*;
    use crate::{Admission, Credential, Identity, Link, Listener, Purpose, dial};

    /// Whether `from` has BBR once it has sent so many bytes and had an answer.
    async fn has_bbr_after(from: &mut Link, to: &mut Link, bytes: usize) -> bool {
        from.send_bytes(&vec![0; bytes]).await.unwrap();
        to.recv_bytes().await.unwrap();
        to.send_bytes(&[0]).await.unwrap();
        from.recv_bytes().await.unwrap();
        from.meter().congestion_control() == b"bbr"
    }

    #[tokio::test]
    async fn a_link_of_rounds_has_bbr_only_for_a_long_reply() {
        let any_port = SocketAddr::from(([127, 0, 0, 1], 0));
        let credential = Credential::Node(operator().sign(&member("core-0", Role::Core, any_port)));
        let core = Identity::new(operator().public(), secret("core-0"), credential).unwrap();
        let (everyone, metrics) = (Admission::members(|_| true), &mut Registry::default());
        let mut listener = Listener::bind(any_port, core.clone(), everyone, metrics).await.unwrap();
        for purpose in [Purpose::Rounds, Purpose::LocalRounds, Purpose::Catalogue] {
            let mut child = dial(&core, listener.local_addr(), purpose).await.unwrap();
            let mut parent = listener.accept().await;
            let host_has_bbr = child.meter().congestion_control() == b"bbr";
            let when_short = host_has_bbr && purpose == Purpose::Catalogue;
            assert_eq!(has_bbr_after(&mut child, &mut parent, 100).await, when_short);
            for (bytes, expected) in [(SHORT_FRAME_BYTES_MAX + 1, host_has_bbr), (100, when_short)]
            {
                assert_eq!(has_bbr_after(&mut parent, &mut child, bytes).await, expected);
            }
        }
    }
}
