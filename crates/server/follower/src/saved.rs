//! What a follower keeps across restarts, beside the catalogue. None of it gives a lease.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::path::Path;

use ridgeline_catalogue::Catalogue;
use ridgeline_durable::state_file;
use ridgeline_proof::{KeyId, PublicKey};
use serde::{Deserialize, Serialize};

use crate::Mark;

const FORMAT: u8 = 2;
const FILE: &str = "follower";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Saved {
    pub anchor: PublicKey,
    /// The era that the catalogue on disk belongs to.
    pub era: u64,
    pub revoked: BTreeSet<KeyId>,
    /// The seeds in the node's file may all have left by the next start.
    pub parents: Vec<SocketAddr>,
    pub mark: Option<Mark>,
}

impl Saved {
    /// Opens a node's state. What is damaged is dropped, since the registry has it all.
    pub fn open(data_dir: &Path, anchor: PublicKey) -> io::Result<(Self, Catalogue)> {
        let saved = unless_damaged(read(&data_dir.join(FILE)))?.flatten();
        if saved.as_ref().is_some_and(|saved| saved.anchor != anchor) {
            let message = format!("{} holds another overlay's state", data_dir.display());
            return Err(io::Error::other(message));
        }
        let folder = data_dir.join("catalogue");
        let catalogue = match unless_damaged(Catalogue::open(&folder))? {
            Some(catalogue) => catalogue,
            None => std::fs::remove_dir_all(&folder).and_then(|()| Catalogue::open(&folder))?,
        };
        if saved.is_none() {
            // Entries of an unknown era may not be the start of today's catalogue.
            catalogue.truncate(0)?;
        }
        let blank =
            || Self { anchor, era: 0, revoked: BTreeSet::new(), parents: Vec::new(), mark: None };
        let mut saved = saved.unwrap_or_else(blank);
        // The file is written now and then, or is of format 1. Each entry was in some bulletin.
        if catalogue.size() > 0 {
            let mark = saved.mark.get_or_insert(Mark {
                era: saved.era,
                sequence: 0,
                catalogue_size: 0,
                replicas: 0,
            });
            if mark.era == saved.era {
                mark.catalogue_size = mark.catalogue_size.max(catalogue.size());
            }
        }
        Ok((saved, catalogue))
    }

    pub fn write(&self, data_dir: &Path) -> io::Result<()> {
        state_file::write(&data_dir.join(FILE), FORMAT, self)
    }
}

fn read(path: &Path) -> io::Result<Option<Saved>> {
    match state_file::read(path, FORMAT) {
        Err(error) if error.kind() == ErrorKind::Unsupported => {
            let first = |(anchor, era, revoked, parents)| Saved {
                anchor,
                era,
                revoked,
                parents,
                mark: None,
            };
            Ok(state_file::read(path, 1)?.map(first))
        }
        read => read,
    }
}

fn unless_damaged<T>(opened: io::Result<T>) -> io::Result<Option<T>> {
    match opened {
        Err(error) if error.kind() == ErrorKind::InvalidData => {
            tracing::warn!("{error}; fetching it again");
            Ok(None)
        }
        opened => opened.map(Some),
    }
}
