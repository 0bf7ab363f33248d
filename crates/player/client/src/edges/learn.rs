//! Learning the current edges from the overlay, and remembering them.
//!
//! Every bulletin carries the root of the table of members. A bulletin is signed over this client's
//! own nonce and the whole table must hash to that root, so the edge that hands the table over can
//! neither give an older one, nor add a row, nor leave one out.

use std::sync::Arc;

use futures_util::future::BoxFuture;
use ridgeline_config::LearnedEdges;
use ridgeline_durable::blocking;
use ridgeline_proof::{Bulletin, Invalid, Member, Table, Time, codec};
use tokio::time::timeout;

use crate::client::Shared;
use crate::effort::Effort;
use crate::inquiry::Question;
use crate::limits::{LEARN_EVERY, LEARN_WAIT_MAX};

impl Shared {
    /// Fetches the table if `bulletin` shows that it has changed. It waits a moment for that, so
    /// that even a program that makes one small call remembers the edges.
    pub(crate) async fn learn_edges(self: &Arc<Self>, bulletin: &Bulletin) {
        {
            let (now, state) = (Time::now(), &mut *self.edges.state.lock());
            let Some(next) = state.next_lesson.as_mut().filter(|next| now >= **next) else {
                return;
            };
            if state.members == Some(bulletin.tables.members.root) {
                return;
            }
            *next = now + LEARN_EVERY;
        }
        let _ = timeout(LEARN_WAIT_MAX, tokio::spawn(learn(self.clone()))).await;
    }
}

/// Boxed, because it asks for bulletins and is started by one.
fn learn(shared: Arc<Shared>) -> BoxFuture<'static, ()> {
    Box::pin(async move {
        let (anchor, effort) = (shared.config.anchor, &mut Effort::new(&shared));
        let found = effort.inquire(Question::Members, Time::ZERO, |bytes, bulletin| {
            let table = Table::<Member>::default().merge(codec::decode(bytes)?)?;
            if table.head() != bulletin.bulletin().tables.members {
                return Err(Invalid::BadPath.into());
            }
            Ok(LearnedEdges::new(anchor, &table))
        });
        // The edges that are known already stay in use, and a later bulletin tries again.
        let Ok(learned) = found.await else { return };
        {
            let edges = ridgeline_config::Edge::one_each(&learned.edges);
            let state = &mut *shared.edges.state.lock();
            state.members = Some(learned.members);
            state.roster.update(shared.config.pinned(), &edges);
            state.choice.set_edges(&state.roster.candidates(&shared.config));
        }
        if let Some(path) = shared.config.edge_cache.clone()
            && let Err(error) = blocking(move || learned.save(&path)).await
        {
            tracing::warn!("the list of edges will not be remembered: {error}");
        }
    })
}
