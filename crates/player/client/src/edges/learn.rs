//! Learning the current edges from the overlay, and remembering them.
//!
//! Every bulletin carries the root of the table of members. A bulletin is signed over this client's
//! own nonce and the whole table must hash to that root, so the edge that hands the table over can
//! neither give an older one, nor add a row, nor leave one out. The table is kept, and only its
//! changes are fetched.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use ridgeline_config::LearnedEdges;
use ridgeline_durable::{Syncing, blocking, replace_cached, state_file};
use ridgeline_proof::{Invalid, Member, Table, TableChanges, TableHead, Time, codec};
use ridgeline_wire::{Ask, MEMBERS_PER_PAGE};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::Error;
use crate::client::Shared;
use crate::effort::Effort;
use crate::error::Fault;
use crate::inquiry::Question;
use crate::limits::{LEARN_EVERY, LEARN_WAIT_MAX, MEMBER_PAGES_AHEAD};
use crate::link::EdgeLink;

/// The format of the file that holds the table's rows.
const FORMAT: u8 = 1;

/// The learning of edges, which goes on in the background.
#[derive(Debug, Default)]
pub(crate) struct Lesson(Option<JoinHandle<()>>);

impl Lesson {
    /// Waits a moment for it, so that even a program that makes one small call remembers the edges.
    pub async fn finish(&mut self) {
        if let Some(task) = self.0.take() {
            let _ = timeout(LEARN_WAIT_MAX, task).await;
        }
    }
}

impl Shared {
    /// Starts to learn the edges if the latest bulletin shows that they may have changed.
    pub(crate) fn learn_edges(self: &Arc<Self>) -> Lesson {
        let (now, state) = (Time::now(), &mut *self.edges.state.lock());
        let is_due = state.next_lesson.is_some_and(|next| now >= next);
        let latest = is_due.then(|| self.bulletins.latest(Time::ZERO)).flatten();
        if latest.is_none_or(|it| state.members == Some(it.bulletin().tables.members.root)) {
            return Lesson(None);
        }
        state.next_lesson = Some(now + LEARN_EVERY);
        Lesson(Some(tokio::spawn(self.clone().learn())))
    }

    async fn learn(self: Arc<Self>) {
        // The edges that are known already stay in use, and a later call tries again.
        if let Ok(table) = self.members(Time::ZERO).await {
            self.adopt_edges(table).await;
        }
    }

    /// Uses the edges of a table that is new, unless the settings fix the edges. Gives them if it does.
    pub(crate) fn use_edges(&self, table: &Table<Member>) -> Option<LearnedEdges> {
        let state = &mut *self.edges.state.lock();
        if state.next_lesson.is_none() || state.members == Some(table.head().root) {
            return None;
        }
        let learned = LearnedEdges::new(self.config.anchor, table);
        state.members = Some(learned.members);
        state.roster.update(self.config.pinned(), &learned.edges);
        state.choice.set_edges(&state.roster.candidates(&self.config));
        if let Some(region) = state.unknown_region.take() {
            state.hint(&region);
            if state.unknown_region.is_some() {
                tracing::warn!("no edge is in the region {region}; the nearest are used");
            }
        }
        Some(learned)
    }

    /// The same, and remembers them.
    pub(crate) async fn adopt_edges(&self, table: Table<Member>) {
        let Some(learned) = self.use_edges(&table) else { return };
        let Some(path) = self.config.edge_cache.clone() else { return };
        let save = move || {
            let rows = state_file::encode(FORMAT, &table.changes_since(0));
            replace_cached(&table_beside(&path), &rows, Syncing::Skip)?;
            learned.save(&path).map_err(std::io::Error::other)
        };
        if let Err(error) = blocking(save).await {
            tracing::warn!("the list of edges will not be remembered: {error}");
        }
    }

    /// The table of members, under a bulletin drawn at or after `since`.
    pub(crate) async fn members(self: &Arc<Self>, since: Time) -> Result<Table<Member>, Error> {
        let effort = &mut Effort::new(self);
        let mut known = effort.bounded(self.members.lock()).await?;
        if known.head().rows == 0
            && let Some(path) = self.config.edge_cache.as_deref().map(table_beside)
            // Its rows count only if they lead to the bulletin's root, so a bad file does no harm.
            && let Ok(Some(rows)) = blocking(move || state_file::read(&path, FORMAT)).await
        {
            *known = known.merge(rows).unwrap_or_default();
        }
        let found = effort.inquire(Question::Members(&known), since, |bytes, bulletin| {
            let table = Table::<Member>::default().merge(codec::decode(bytes)?)?;
            let is_true = table.head() == bulletin.bulletin().tables.members;
            is_true.then_some(table).ok_or(Invalid::BadPath.into())
        });
        *known = found.await?;
        Ok(known.clone())
    }
}

fn table_beside(edge_cache: &Path) -> PathBuf {
    edge_cache.with_added_extension("members")
}

/// All rows of the table at `head`. The first pages hold its latest changes, and usually suffice.
pub(crate) async fn fetch_members(
    link: &Arc<EdgeLink>,
    known: &Table<Member>,
    head: TableHead,
) -> Result<TableChanges<Member>, Fault> {
    let page = |page: usize| async move {
        let bytes = link.ask(Ask::Members { table: head.root, page: page as u16 }).part().await?;
        Ok::<TableChanges<Member>, Fault>(codec::decode(&bytes)?)
    };
    let fetch = |pages| stream::iter(pages).map(page).buffered(MEMBER_PAGES_AHEAD).try_concat();
    let changed = head.version.saturating_sub(known.head().version).min(head.rows.into());
    let [first, all] =
        [changed as usize, head.rows as usize].map(|it| it.div_ceil(MEMBERS_PER_PAGE));
    let mut rows = fetch(0..first).await?;
    if let Some(table) = known.merge(rows.clone()).ok().filter(|table| table.head() == head) {
        return Ok(table.changes_since(0));
    }
    rows.extend(fetch(first..all).await?);
    Ok(rows)
}
