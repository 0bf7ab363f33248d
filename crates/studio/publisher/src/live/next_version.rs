//! One commit for a playlist's new pieces, its new version and the move of its channel.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use ridgeline_registry_client::{Commit, Error as RegistryError, Refusal, Statement, Terms};

use crate::{Error, Item, Publisher};

/// What an upload needs in order to make that commit.
pub(crate) struct NextVersion {
    statement: Statement,
    /// The version and its new pieces.
    names: usize,
    has_moved: AtomicBool,
}

impl NextVersion {
    pub(crate) fn is_in(&self, commit: &Commit) -> bool {
        commit.bindings.iter().any(|binding| binding.name == self.statement.name)
    }

    /// So many of the names are `standing`: they are live already, and in no commit.
    pub(crate) async fn commit(
        &self,
        publisher: &Publisher,
        commit: Commit,
        standing: usize,
    ) -> Result<(), RegistryError> {
        // The channel must not move before every piece is bound.
        if commit.bindings.len() + standing != self.names {
            return Err(Refusal::SeveralGroups.into());
        }
        let terms =
            Terms { statement: Some(self.statement.clone()), ..Terms::clone(&publisher.terms) };
        publisher.registry().publish_version(commit, terms).await?;
        self.has_moved.store(true, Ordering::Relaxed);
        Ok(())
    }
}

impl Publisher {
    /// Publishes `items`, among which is the version that `statement` is about, and moves the channel from where
    /// that says. Gives the number of new pieces, or `None` if the version was live and the channel has not moved.
    pub(super) async fn publish_version(
        &self,
        statement: Statement,
        items: Vec<Item>,
    ) -> Result<Option<usize>, Error> {
        let next = Arc::new(NextVersion { statement, names: items.len(), has_moved: false.into() });
        let mut publisher = self.clone().stating(None);
        publisher.next_version = Some(next.clone());
        let published = publisher.publish(items).await?;
        Ok(next.has_moved.load(Ordering::Relaxed).then_some(published.new_names.saturating_sub(1)))
    }
}
