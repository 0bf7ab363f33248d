//! The links to replicas that one request is opening. None is given up for being slow, since the
//! replica at its end may turn out to lead.

use std::net::SocketAddr;

use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use ridgeline_control::{Identity, Link, Peer, Purpose, dial};
use ridgeline_proof::Role;

/// A way to the leader.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Way {
    Direct(SocketAddr),
    Through(SocketAddr),
}

impl Way {
    pub(crate) fn address(self) -> SocketAddr {
        let (Self::Direct(address) | Self::Through(address)) = self;
        address
    }
}

#[derive(Default)]
pub(crate) struct Dials {
    /// Those of `pending` and `opened`.
    ways: Vec<Way>,
    pending: FuturesUnordered<BoxFuture<'static, (Way, Result<Link, String>)>>,
    opened: Vec<(Way, Link)>,
}

impl Dials {
    /// Does nothing if that link is on its way already.
    pub(crate) fn start(&mut self, identity: &Identity, way: Way) {
        if !self.ways.contains(&way) {
            self.ways.push(way);
            let identity = identity.clone();
            self.pending.push(Box::pin(async move { (way, open(&identity, way).await) }));
        }
    }

    /// Waits until the `wanted` link, or else any, has opened or failed. It must have been started.
    /// Safe to cancel.
    pub(crate) async fn finish(&mut self, wanted: Option<Way>) -> Result<Link, String> {
        let is_wanted = |way: Way| wanted.is_none_or(|wanted| wanted == way);
        let earlier = self.opened.iter().position(|(way, _)| is_wanted(*way));
        let mut earlier = earlier.map(|at| self.opened.swap_remove(at));
        loop {
            let (way, outcome) = match earlier.take() {
                Some((way, link)) => (way, Ok(link)),
                None => self.pending.next().await.ok_or("no replica is configured")?,
            };
            match outcome {
                Ok(link) if !is_wanted(way) => self.opened.push((way, link)),
                outcome => {
                    self.ways.retain(|other| *other != way);
                    if is_wanted(way) {
                        return outcome;
                    }
                }
            }
        }
    }
}

async fn open(identity: &Identity, way: Way) -> Result<Link, String> {
    let address = way.address();
    let purpose = match way {
        Way::Direct(_) => Purpose::Registry,
        Way::Through(_) => Purpose::Detour,
    };
    let link =
        dial(identity, address, purpose).await.map_err(|cause| format!("{address}: {cause}"))?;
    match link.peer() {
        Peer::Node(member) if member.role == Role::Registry => Ok(link),
        _ => Err(format!("{address} is not a registry replica")),
    }
}
