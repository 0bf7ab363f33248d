//! The links to replicas that one request is opening. None is given up for being slow, since the
//! replica at its end may turn out to lead.

use std::net::SocketAddr;

use ridgeline_control::{Identity, Link, Peer, Purpose, dial};
use ridgeline_proof::Role;
use tokio::task::JoinSet;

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
    /// Tasks, since a handshake that stood still between two attempts would run out of time.
    pending: JoinSet<Dialled>,
    opened: Vec<(Way, Link)>,
}

type Dialled = (Way, Result<Link, String>);

impl Dials {
    /// Does nothing if that link is open, or on its way.
    pub(crate) fn start(&mut self, identity: &Identity, way: Way) {
        while let Some(Ok(dialled)) = self.pending.try_join_next() {
            self.note(dialled);
        }
        if !self.ways.contains(&way) {
            self.ways.push(way);
            let identity = identity.clone();
            self.pending.spawn(async move { (way, open(&identity, way).await) });
        }
    }

    /// Waits for the `wanted` link, or else for any. It fails only once all of those have, since a
    /// replica that is stopped refuses sooner than a far one answers. Safe to cancel.
    pub(crate) async fn finish(&mut self, wanted: Option<Way>) -> Result<Link, String> {
        let is_wanted = |way: &Way| wanted.is_none_or(|wanted| wanted == *way);
        let mut cause = "no replica is configured".to_owned();
        while self.ways.iter().any(is_wanted) {
            if let Some(at) = self.opened.iter().position(|(way, _)| is_wanted(way)) {
                let (way, link) = self.opened.remove(at);
                self.ways.retain(|other| *other != way);
                return Ok(link);
            }
            // A task ends with no outcome only as the runtime shuts down.
            let Some(Ok(dialled)) = self.pending.join_next().await else { break };
            if let Some((way, failure)) = self.note(dialled)
                && is_wanted(&way)
            {
                cause = failure;
            }
        }
        Err(cause)
    }

    /// Keeps a link that has opened, or gives the failure.
    fn note(&mut self, dialled: Dialled) -> Option<(Way, String)> {
        match dialled {
            (way, Ok(link)) => {
                self.opened.push((way, link));
                None
            }
            (way, Err(failure)) => {
                self.ways.retain(|other| *other != way);
                Some((way, failure))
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
