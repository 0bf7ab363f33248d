//! The two append-only logs of the state.

use std::io::{self, ErrorKind, Read};
use std::path::Path;

use ridgeline_catalogue::Catalogue;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::codec;
use ridgeline_registry_client::{Event, Fact, SignedOrder};
use serde::Serialize;

use super::{Ledger, image};

/// The ledger has the head of each.
pub(crate) struct Logs {
    /// What every node is sent.
    pub(super) catalogue: Catalogue,
    /// What only replicas hold. Each entry is a [`Fact`].
    pub(super) facts: Catalogue,
}

impl Logs {
    pub(super) const FOLDERS: [&str; 2] = ["catalogue", "facts"];

    pub(crate) fn open(folder: &Path) -> io::Result<Self> {
        let [catalogue, facts] = Self::FOLDERS.map(|name| folder.join(name));
        Ok(Self {
            catalogue: Catalogue::open_archive(&catalogue)?,
            facts: Catalogue::open_opaque_archive(&facts)?,
        })
    }

    /// Drops what came after `ledger`.
    pub(crate) fn cut_back_to(&self, ledger: &Ledger) -> io::Result<()> {
        self.catalogue.truncate(ledger.catalogue.size)?;
        self.facts.truncate(ledger.sections.facts.size)?;
        self.check_heads(ledger)
    }

    pub(super) fn check_heads(&self, ledger: &Ledger) -> io::Result<()> {
        let mismatch = |log| {
            Err(io::Error::new(ErrorKind::InvalidData, format!("{log} does not match the ledger")))
        };
        if self.catalogue.head() != ledger.catalogue {
            return mismatch("the catalogue");
        }
        if self.facts.head() != ledger.sections.facts {
            return mismatch("the log of facts");
        }
        Ok(())
    }

    /// Appends to both, and gives `ledger` the new heads.
    pub(super) fn append(
        &self,
        entries: &[Entry],
        facts: &[Fact],
        ledger: &mut Ledger,
    ) -> io::Result<()> {
        if !entries.is_empty() {
            append(&self.catalogue, entries)?;
            ledger.catalogue = self.catalogue.head();
        }
        if !facts.is_empty() {
            append(&self.facts, facts)?;
            ledger.sections.facts = self.facts.head();
        }
        Ok(())
    }

    /// Durably appends what an image adds to both.
    pub(crate) fn append_image(&self, image: impl Read) -> io::Result<()> {
        let ledger = image::read(image, self, |_, _| Ok(()))?;
        self.check_heads(&ledger)?;
        self.sync()
    }

    pub(super) fn sync(&self) -> io::Result<()> {
        self.catalogue.sync()?;
        self.facts.sync()
    }

    /// Compresses what a saved ledger covers.
    pub(crate) fn pack(&self, saved: &Ledger) -> io::Result<()> {
        self.catalogue.pack(saved.catalogue.size)?;
        self.facts.pack(saved.sections.facts.size)
    }

    pub(super) fn is_damaged(&self) -> bool {
        self.catalogue.is_damaged() || self.facts.is_damaged()
    }

    pub(super) fn fact(&self, position: u64) -> io::Result<Fact> {
        decode_fact(&self.facts.encoded(position)?)
    }

    /// The order to purge that made the catalogue's entry at `position`. It may be an earlier entry's.
    /// Also gives the position of the next change that has a fact.
    pub(super) fn purge_order(&self, position: u64) -> io::Result<(Option<SignedOrder>, u64)> {
        let count = self.facts_before(position.saturating_add(1), self.facts.size())?;
        let end = if count < self.facts.size() {
            self.fact(count)?.catalogue_size
        } else {
            self.catalogue.size()
        };
        Ok(match count.checked_sub(1).map(|last| self.fact(last)).transpose()? {
            Some(Fact { event: Event::PurgeOrdered(order), .. }) => (Some(order), end),
            _ => (None, end),
        })
    }

    /// How many of the first `size` facts a replica has for certain, if its catalogue has `entries`.
    pub(super) fn facts_before(&self, entries: u64, size: u64) -> io::Result<u64> {
        let mut unknown = 0..size;
        while !unknown.is_empty() {
            let middle = unknown.start.midpoint(unknown.end);
            if self.fact(middle)?.catalogue_size < entries {
                unknown.start = middle + 1;
            } else {
                unknown.end = middle;
            }
        }
        Ok(unknown.start)
    }
}

pub(super) fn decode_fact(encoded: &[u8]) -> io::Result<Fact> {
    codec::decode(encoded).map_err(|_| io::Error::other("a fact is from a later version"))
}

fn append(log: &Catalogue, values: &[impl Serialize]) -> io::Result<()> {
    log.append(&Vec::from_iter(values.iter().map(|value| codec::encode(value).into())))
}
