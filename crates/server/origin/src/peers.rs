//! Which origins of the group can copy a tree that lacks some of its leaves.
//!
//! One of version 0.3.1 cannot. Beside it, erasing a file would leave the file's neighbours with too
//! few copies, so that waits. An upgraded origin cannot go back, so each is asked until it is.

use std::collections::HashSet;
use std::convert::Infallible;

use futures_util::future::join_all;
use parking_lot::Mutex;
use ridgeline_control::{Purpose, dial};
use ridgeline_follower::View;
use ridgeline_proof::{KeyId, Member};
use ridgeline_upload::ERASING_LEVEL;
use tokio::time::sleep;

use crate::Replica;
use crate::limits::{INDEX_PAUSE, PEER_PROBE_PAUSE};

/// The keys of the peers that are known to be upgraded.
#[derive(Default)]
pub struct Peers(Mutex<HashSet<KeyId>>);

impl Peers {
    /// Whether every other origin of the group is.
    pub fn can_all_copy_gaps(&self, replica: &Replica, view: &View) -> bool {
        self.unknown(replica, view).is_empty()
    }

    /// Notes the level of a link to or from a peer.
    pub fn note(&self, peer: &Member, level: u8) {
        if level >= ERASING_LEVEL {
            self.0.lock().insert(peer.key.id());
        }
    }

    fn unknown(&self, replica: &Replica, view: &View) -> Vec<Member> {
        let upgraded = self.0.lock();
        let peers = view.tables.origins(&replica.group).filter(|peer| peer.id != replica.me.id);
        peers.filter(|peer| !upgraded.contains(&peer.key.id())).cloned().collect()
    }
}

pub async fn run(replica: &Replica) -> Infallible {
    let probe = async |peer: Member| match dial(
        replica.follower.identity(),
        peer.addresses.control,
        Purpose::Repair,
    )
    .await
    {
        Ok(link) => {
            link.peer().member().into_iter().for_each(|peer| replica.peers.note(peer, link.level()))
        }
        Err(error) => tracing::debug!(peer = %peer.id, %error, "cannot ask a peer for its version"),
    };
    loop {
        let Some(view) = replica.follower.view() else {
            sleep(INDEX_PAUSE).await;
            continue;
        };
        join_all(replica.peers.unknown(replica, &view).into_iter().map(probe)).await;
        sleep(PEER_PROBE_PAUSE).await;
    }
}
