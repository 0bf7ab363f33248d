//! What is at the paths of an install, as plain values.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use ridgeline_release::{Content, Node};

use crate::base::sections::SectionHash;
use crate::record::rows::{Owner, Placed, Row, Shipped, Stamp};

/// What is at one path.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Found<'a> {
    Folder,
    /// Its target, if that is UTF-8.
    Link(Option<String>),
    File {
        stamp: Stamp,
        /// `None` where the disk has no such bit.
        executable: Option<bool>,
        /// It has other names, whose mode would change with its own.
        is_linked: bool,
        /// `None` for a file that cannot be read.
        content: Option<Cow<'a, Content>>,
    },
    Special,
}

/// What is at the paths that a release has or had.
#[derive(Debug, Default)]
pub(crate) struct Disk<'a> {
    pub found: BTreeMap<String, Found<'a>>,
    /// Wanted paths that are other spellings of one that goes. Removing that removes both.
    pub aliases: BTreeSet<String>,
    /// The hashes of each long file that has been read, and that is not the wanted one.
    pub hashes: BTreeMap<String, Vec<SectionHash>>,
}

/// How what is at a path stands to its row.
pub(crate) enum Standing {
    /// It is what the row says, and has the stamp that was just seen.
    Intact(Placed),
    /// It is of the kind that the row says, but someone has changed it.
    Edited(Placed),
    /// No install has had it.
    Foreign,
}

impl Found<'_> {
    /// Whether it is `node` already, apart from an executable bit that can be set.
    pub fn will_do_for(&self, node: &Node) -> bool {
        let is_linked = matches!(self, Self::File { is_linked: true, .. });
        self.is(&Shipped::of(node, None)) && !(is_linked && self.has_other_mode(node))
    }

    pub fn content(&self) -> Option<&Content> {
        match self {
            Self::File { content, .. } => content.as_deref(),
            _ => None,
        }
    }

    pub fn stamp(&self) -> Option<Stamp> {
        match self {
            Self::File { stamp, .. } => Some(*stamp),
            _ => None,
        }
    }

    /// Whether it has its row's stamp but other bytes, which no program's write can cause.
    pub fn has_rotted(&self, row: &Row) -> bool {
        match (self, row.shipped()) {
            (Self::File { stamp, .. }, Some(shipped @ Shipped::File(_, Some(recorded)))) => {
                recorded.vouches_for(stamp) && !self.is(shipped)
            }
            _ => false,
        }
    }

    /// Whether it has that content or target, whatever its mode.
    pub fn is(&self, shipped: &Shipped) -> bool {
        match (self, shipped) {
            (Self::Folder, Shipped::Folder) => true,
            (Self::Link(found), Shipped::Link(target)) => found.as_ref() == Some(target),
            (_, Shipped::File(digest, _)) => {
                self.content().is_some_and(|content| content.digest == *digest)
            }
            _ => false,
        }
    }

    pub fn has_other_mode(&self, node: &Node) -> bool {
        match (self, node) {
            (Self::File { executable: Some(is), .. }, Node::File { executable, .. }) => {
                is != executable
            }
            _ => false,
        }
    }

    pub fn standing(&self, row: &Row) -> Standing {
        let intact = |owner, shipped: &Shipped| {
            let shipped = match shipped {
                Shipped::File(digest, _) => Shipped::File(*digest, self.stamp()),
                other => other.clone(),
            };
            Standing::Intact(Placed { owner, shipped })
        };
        match (&row.placed, &row.incoming) {
            (Some(placed), _) if self.is(&placed.shipped) => intact(placed.owner, &placed.shipped),
            (_, Some(incoming)) if self.is(incoming) => intact(Owner::Install, incoming),
            // It keeps its row, without the stamp, so that it is still edited after a crash.
            (Some(Placed { owner, shipped }), _) => match (self, shipped) {
                (Self::File { .. }, Shipped::File(digest, _)) => Standing::Edited(Placed {
                    owner: *owner,
                    shipped: Shipped::File(*digest, None),
                }),
                (Self::Link(_), Shipped::Link(_)) => {
                    Standing::Edited(Placed { owner: *owner, shipped: shipped.clone() })
                }
                _ => Standing::Foreign,
            },
            (None, _) => Standing::Foreign,
        }
    }
}
