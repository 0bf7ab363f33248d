//! Tells launchers which releases under a replaced key were the studio's own.
//!
//! A file that is shipped once outlasts its release, which cannot be signed again once it is retired. So the signing
//! record notes such releases, and a new key publishes an empty file for each.

use ridgeline_durable::blocking;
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

    /// Publishes a [voucher](voucher_name) for each release in the record. A key for one folder cannot.
    pub async fn vouch_for_releases(&self) -> Result<(), Error> {
        let record = self.vouched().await?;
        let name_of = |mark| voucher_name(self.label(), mark).ok();
        let mut names = Vec::from_iter(record.releases().iter().filter_map(name_of));
        if names.is_empty() {
            return Ok(());
        }
        let prefix = self.prefix(&self.tables().await?)?;
        names.retain(|name| name.as_str().starts_with(&prefix));
        let mut due = Vec::new();
        for (state, name) in self.registry().look_up(&names).await?.into_iter().zip(names) {
            // One that is bound already is signed again as any other name is.
            if matches!(state, NameState::Unknown) {
                due.push(Item::bytes(name, Vec::new()));
            }
        }
        if !due.is_empty() {
            self.publish(due).await?;
        }
        Ok(())
    }
}
