//! Tells launchers which releases under a replaced key were the studio's own.
//!
//! A file that is shipped once outlasts its release, which cannot be signed again once it is retired. So the signing
//! record notes such releases, and a new key publishes an empty file for each.

use ridgeline_durable::blocking;
use ridgeline_proof::Name;
use ridgeline_registry_client::NameState;
use ridgeline_release::ancestors::Mark;
use ridgeline_release::voucher_name;

use crate::{Error, Item, Publisher};

impl Publisher {
    /// Adds releases to this machine's record, on the caller's word that they are the owner's.
    pub async fn record_releases(&self, marks: Vec<Mark>) -> Result<(), Error> {
        let ledger = self.ledger.clone();
        let written = blocking(move || ledger.record_releases(marks)).await;
        written.map_err(|cause| Error::Record { path: self.ledger.path().to_owned(), cause })
    }

    /// Publishes a [voucher](voucher_name) for each release in the record. Gives the names that it cannot: those out of
    /// this key's reach, and those that are retired or have other content.
    pub async fn vouch_for_releases(&self) -> Result<Vec<Name>, Error> {
        let record = self.vouched().await?;
        let name_of = |mark| voucher_name(self.label(), mark).ok();
        let names = Vec::from_iter(record.releases().iter().filter_map(name_of));
        if names.is_empty() {
            return Ok(names);
        }
        let prefix = self.prefix(&self.tables().await?)?;
        let (mut due, mut left) = (Vec::new(), Vec::new());
        for (state, name) in self.registry().look_up(&names).await?.into_iter().zip(names) {
            let is_free = match state {
                // It is signed again as any other name of ours is.
                NameState::Bound(binding) if record.contains(&binding) => continue,
                // A thief may have been first. Publishing it makes it ours.
                NameState::Bound(binding) => binding.length == 0,
                NameState::Retired(_) => false,
                NameState::Unknown => true,
            };
            if is_free && name.as_str().starts_with(&prefix) {
                due.push(Item::bytes(name, Vec::new()));
            } else {
                left.push(name);
            }
        }
        if !due.is_empty() {
            self.publish(due).await?;
        }
        Ok(left)
    }
}
