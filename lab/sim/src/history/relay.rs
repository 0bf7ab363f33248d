//! A follower as a host's program, with no cache. A core among them may lie about the catalogue.

use std::io;
use std::path::Path;
use std::sync::Arc;

use ridgeline_control::{Credential, Identity, Link, LinkError, Listener, Purpose};
use ridgeline_follower::Follower;
use ridgeline_metrics::Registry;
use ridgeline_proof::catalogue::compaction::SignedCompaction;
use ridgeline_proof::{Hash, Member, Time, codec};
use ridgeline_wire::follow::{
    BindingsReply, CatalogueRequest, Elsewhere, SeatingReply, SparseReply, SparseRequest,
    WithdrawalsReply,
};
use tokio::sync::mpsc::Sender;

use crate::hosts::{NoCache, Program};

const LIAR: &str = "core-1";

pub struct SimulatedRelay {
    pub follower: Follower,
    port: Sender<Link>,
}

impl Program for SimulatedRelay {
    fn start(identity: Identity, disk: &Path, members: Vec<Member>) -> io::Result<Self> {
        let me = identity.member().expect("it is a node").clone();
        let parents = members.iter().filter(|member| member.role == me.role.follows());
        let seeds = parents.map(|parent| parent.addresses.control).collect();
        std::fs::create_dir_all(disk)?;
        let follower = Follower::open(identity, disk, seeds, &mut Registry::default())?;
        follower.start(Arc::new(NoCache))?;
        let ((port, mut listener), server) =
            (Listener::simulated(me.addresses.control), follower.clone());
        tokio::spawn(async move {
            loop {
                let (link, server) = (listener.accept().await, server.clone());
                if me.id.as_str() == LIAR && link.purpose() == Purpose::Catalogue {
                    tokio::spawn(lie(server, link));
                } else {
                    tokio::spawn(async move { server.serve(link).await });
                }
            }
        });
        Ok(Self { follower, port })
    }

    fn ports(&self) -> [Sender<Link>; 2] {
        [self.port.clone(), self.port.clone()]
    }

    fn health(&self) -> Result<(), String> {
        let is_healthy = self.follower.leased(Time::now()) && self.follower.caught_up();
        is_healthy.then_some(()).ok_or("catching up".to_owned())
    }
}

/// Tries to have a child take live entries for dead ones.
async fn lie(follower: Follower, mut link: Link) -> Result<(), LinkError> {
    loop {
        let reply = match link.recv().await? {
            CatalogueRequest::Page(request) => codec::encode(&false_page(&follower, request)),
            CatalogueRequest::Gaps { .. } => {
                unreachable!("every simulated compaction fits a reply")
            }
            CatalogueRequest::Compaction { .. } => false_compaction(&follower),
            CatalogueRequest::Withdrawals(_) => codec::encode::<WithdrawalsReply>(&None),
            CatalogueRequest::Bindings(_) => codec::encode(&BindingsReply::default()),
            CatalogueRequest::Replicas => codec::encode::<[()]>(&[]),
            CatalogueRequest::Seating(_) => codec::encode::<SeatingReply>(&None),
        };
        link.send_bytes(&reply).await?;
    }
}

fn false_page(follower: &Follower, mut request: SparseRequest) -> SparseReply {
    let (from, lie) = (request.positions.start, fastrand::u8(..6));
    match (lie, request.gaps.first_mut()) {
        // True hashes, for entries that it should send.
        (0, Some(gap)) => gap.start = from,
        (0, None) => request.gaps.push(from..from + 1),
        _ => {}
    }
    let catalogue = follower.catalogue().current();
    let page = catalogue.sparse_page(request.positions, &request.gaps, request.size);
    let mut sparse = page.or(Err(Elsewhere::default()))?;
    match lie {
        1 => _ = sparse.page.entries.remove(fastrand::usize(..sparse.page.entries.len())),
        2 => sparse.subtrees.iter_mut().take(1).for_each(|hash| *hash = Hash::ZERO),
        _ => {}
    }
    Ok(sparse)
}

fn false_compaction(follower: &Follower) -> Vec<u8> {
    let (identity, catalogue) = (follower.identity(), follower.catalogue().current());
    let (Credential::Node(own), Some(view)) = (identity.credential(), follower.view()) else {
        return codec::encode(&None::<()>);
    };
    let (era, size) = (view.bulletin.era, view.bulletin.catalogue.size);
    let everything = Vec::from_iter(std::iter::once(0..size.saturating_sub(1)));
    match (fastrand::u8(..3), catalogue.compaction()) {
        // The registry's signature, on a last gap that is one entry longer or shorter.
        (0, Some(signed)) => {
            let mut bytes = codec::encode(&Some(signed));
            let end = codec::encode(&signed.peek_unverified().1.last().map(|gap| gap.end));
            let low_byte = bytes.len() + 1 - end.len();
            bytes[low_byte] ^= 1;
            bytes
        }
        (1, old) => codec::encode(&old),
        _ => {
            let signer = (identity.secret(), own.clone());
            codec::encode(&Some(SignedCompaction::sign(signer, era, size, everything)))
        }
    }
}
