//! Facts: what the registry remembers and relays need not know.
//!
//! The catalogue goes to every relay, and older relays cannot read a new kind of entry. So whatever
//! else must be kept for good goes in a second log, which only replicas hold.

use std::ops::Range;

use ridgeline_proof::Name;
use ridgeline_proof::catalogue::Act;
use serde::{Deserialize, Serialize};

use crate::{
    Answer, ChannelStart, Error, Expiry, PublishId, Query, RegistryClient, SignedOrder, Span,
    Statement,
};

/// One line of the log of facts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fact {
    /// The size of the catalogue just before the change that it is about, or that part of the change.
    pub catalogue_size: u64,
    /// Who made that change, and when.
    pub by: Act,
    /// What happened.
    pub event: Event,
}

/// What a fact says. The log stores a variant by its position, so new ones go at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// A publish bound names, or listed some that were bound before.
    Committed(Committed),
    /// A folder's expiry was set or removed.
    ExpiryChanged {
        /// The folder.
        folder: Name,
        /// Its expiry before.
        was: Option<Expiry>,
    },
    /// A release was deleted with no hold, so no delta may be made from it.
    Purged {
        /// The release.
        release: Name,
        /// A name that stands for every delta from it.
        delta: Name,
    },
    /// A publish of this name began, which is to end in a move of the channel.
    Begun(Name, ChannelStart),
    /// So many entries ended holds that had run their time. Any other [`Entry::Retire`] is a purge.
    ///
    /// [`Entry::Retire`]: ridgeline_proof::catalogue::Entry::Retire
    HoldsEnded(u64),
    /// The operator's order to purge or free names, which origins ask for before they delete. It is the
    /// last fact of its change.
    PurgeOrdered(SignedOrder),
    /// Some of the bytes of a commit that is staged.
    Staged(bytes::Bytes),
}

/// One commit of a publish.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed {
    /// The same in all of the publish's commits.
    pub publish: PublishId,
    /// What the publisher said of it, if anything.
    pub statement: Option<Statement>,
    /// See [`crate::Terms::machine`].
    pub machine: Option<u64>,
    /// How many entries it appended to the catalogue.
    pub entries: u64,
    /// The names that it lists but an earlier publish bound, each by the position of its first
    /// binding, in order.
    pub listed: Vec<Range<u64>>,
}

/// A kind of fact that can be looked up by a name. The index stores a variant's number, so new ones
/// go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Topic {
    /// [`Event::Committed`], by the name in its statement.
    Commits,
    /// [`Event::ExpiryChanged`], by its folder.
    Expiries,
    /// [`Event::Purged`], by its delta.
    PurgedBases,
    /// [`Event::Begun`], by the name that was being published.
    Starts,
}

impl Event {
    /// Where the index files it. This must never change for an event that a release has logged.
    pub fn filed_under(&self) -> Vec<(Topic, &Name)> {
        match self {
            Self::Committed(Committed { statement: Some(statement), .. }) => {
                vec![(Topic::Commits, &statement.name)]
            }
            Self::ExpiryChanged { folder, .. } => vec![(Topic::Expiries, folder)],
            Self::Purged { delta, .. } => vec![(Topic::PurgedBases, delta)],
            Self::Begun(name, _) => vec![(Topic::Starts, name)],
            Self::Committed(_) | Self::HoldsEnded(_) | Self::PurgeOrdered(_) | Self::Staged(_) => {
                Vec::new()
            }
        }
    }

    /// How many entries of the catalogue it accounts for, from [`Fact::catalogue_size`] on.
    pub fn entries(&self) -> u64 {
        match self {
            Self::Committed(Committed { entries, .. }) | Self::HoldsEnded(entries) => *entries,
            _ => 0,
        }
    }
}

impl RegistryClient {
    /// Visits the facts that are filed under the names of `span`, with their positions in the log of
    /// facts: by name, and then oldest first.
    pub async fn facts(
        &self,
        topic: Topic,
        span: Span,
        mut visit: impl FnMut(u64, Fact),
    ) -> Result<(), Error> {
        let mut after = None;
        loop {
            let query = Query::Facts { topic, span: span.clone(), after };
            let Answer::Facts(page) = self.query(query).await? else {
                return Err(Error::Unexpected);
            };
            let Some((position, last)) = page.last() else { return Ok(()) };
            let filed = last.event.filed_under().into_iter().find(|(other, _)| *other == topic);
            after = Some((filed.ok_or(Error::Unexpected)?.1.clone(), *position));
            for (position, fact) in page {
                visit(position, fact);
            }
        }
    }
}
