//! Names of content, and the short labels that name publishers, nodes and regions.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::codec::hex_array;
use crate::hash::Domain;
use crate::limits::{LABEL_BYTES_MAX, NAME_BYTES_MAX};

const NAME_ID: Domain = Domain::new("ridgeline/1 name");

/// Why text is not a [`Name`] or a [`Label`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NameError {
    /// It lacks the leading slash or a path.
    #[error("a name looks like /publisher/path")]
    Shape,
    /// It is over [`NAME_BYTES_MAX`].
    #[error("a name has at most {NAME_BYTES_MAX} bytes, and this one has {0}")]
    TooLong(usize),
    /// URLs cannot carry these parts, because clients fold them away.
    #[error("a name cannot have an empty, \".\" or \"..\" part, or end in a slash")]
    BadPart,
    /// It holds a control character.
    #[error("a name cannot hold the control character {0:?}")]
    Control(char),
    /// It is not a valid label.
    #[error(
        "{0:?} must be 1 to {LABEL_BYTES_MAX} ASCII letters, digits, '-', '_' or '.', \
         starting with a letter or digit"
    )]
    BadLabel(String),
}

/// Declares a validated, cheaply cloned string. The type supplies `check`.
macro_rules! checked_text {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(try_from = "String")]
        pub struct $name(Arc<str>);

        impl $name {
            /// The text, exactly as given.
            pub fn as_str(&self) -> &str {
                &self.0
            }
        }

        impl FromStr for $name {
            type Err = NameError;

            fn from_str(text: &str) -> Result<Self, NameError> {
                Self::check(text).map(|()| Self(text.into()))
            }
        }

        impl TryFrom<String> for $name {
            type Error = NameError;

            fn try_from(text: String) -> Result<Self, NameError> {
                text.parse()
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&self.0)
            }
        }
    };
}

checked_text! {
    /// A publisher's name, a node's id, a region or an origin group. Safe in a path or a metric.
    Label
}

impl Label {
    fn check(text: &str) -> Result<(), NameError> {
        let valid = text.len() <= LABEL_BYTES_MAX
            && text.starts_with(|c: char| c.is_ascii_alphanumeric())
            && text.bytes().all(|b| b.is_ascii_alphanumeric() || b"-_.".contains(&b));
        valid.then_some(()).ok_or_else(|| NameError::BadLabel(text.to_owned()))
    }
}

checked_text! {
    /// `/publisher/path`: exact UTF-8, never folded or normalised.
    Name
}

hex_array! {
    /// The hash of a [`Name`], which is what requests and indexes carry.
    NameId, 32
}

impl Name {
    fn check(text: &str) -> Result<(), NameError> {
        if text.len() > NAME_BYTES_MAX {
            return Err(NameError::TooLong(text.len()));
        }
        let (publisher, path) = split(text).ok_or(NameError::Shape)?;
        Label::check(publisher)?;
        if path.split('/').any(|part| matches!(part, "" | "." | "..")) {
            return Err(NameError::BadPart);
        }
        path.chars().find(|c| c.is_control()).map_or(Ok(()), |c| Err(NameError::Control(c)))
    }

    /// The first part.
    pub fn publisher(&self) -> Label {
        Label(split(&self.0).expect("checked when parsed").0.into())
    }

    /// This name, a slash and `relative`.
    pub fn join(&self, relative: &str) -> Result<Self, NameError> {
        format!("{self}/{relative}").parse()
    }

    /// Whether this name is `folder`, a slash and more.
    pub fn is_under(&self, folder: &Self) -> bool {
        self != folder && self.is_within(folder.as_str())
    }

    /// Whether this name is `path` or is under it. The path may also be just `/publisher`.
    pub fn is_within(&self, path: &str) -> bool {
        self.0.strip_prefix(path).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
    }

    /// The folder in which a release keeps its blocks and deltas. It may gain some after it is published.
    pub const PARTS_FOLDER: &str = ".ridgeline";

    /// Whether this name is under the [`Self::PARTS_FOLDER`] of `release`.
    pub fn is_part_of(&self, release: &str) -> bool {
        let steps = [release, "/", Self::PARTS_FOLDER, "/"];
        steps.into_iter().try_fold(self.as_str(), |rest, step| rest.strip_prefix(step)).is_some()
            && split(release).is_some()
    }

    /// The name that the registry frees once names are bound under this one, if it has been a channel. Any of
    /// those may have stood for a file of that channel.
    pub fn former_channel_mark(&self) -> Option<Self> {
        self.join(".ridgeline/former-channel").ok()
    }

    /// The names that this one is under, nearest first.
    pub fn folders(&self) -> impl Iterator<Item = Self> {
        let folders = self.0.rmatch_indices('/').map(|(at, _)| &self.0[..at]);
        folders.filter(|folder| split(folder).is_some()).map(|folder| Self(folder.into()))
    }

    /// The hash that stands for this name in requests.
    pub fn id(&self) -> NameId {
        NameId(NAME_ID.hash(self.0.as_bytes()).0)
    }
}

fn split(text: &str) -> Option<(&str, &str)> {
    text.strip_prefix('/')?.split_once('/')
}
