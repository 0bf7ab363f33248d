//! The tickets that launchers have lent, with which the cache fetches paid names.

use std::collections::HashMap;

use parking_lot::Mutex;
use ridgeline_client::{Client, Config, for_caches};
use ridgeline_proof::Name;
use ridgeline_ticket::{Held, unix_time};

use crate::limits::{LOAN_RENEWAL_SECONDS, LOANS_MAX};

/// A client for each folder, since a link to an edge shows one ticket.
pub(crate) struct Loans {
    config: Config,
    /// The cache's own client, which keeps up with the overlay's edges.
    own: Client,
    by_folder: Mutex<HashMap<String, Borrower>>,
}

struct Borrower {
    client: Client,
    /// When its ticket ends, in seconds since 1970.
    expires: u64,
}

impl Loans {
    pub fn new(config: Config, own: Client) -> Self {
        Self { config, own, by_folder: Mutex::default() }
    }

    /// Uses the ticket from now on, unless the one for its folder will do for a while yet.
    pub fn offer(&self, ticket: &Held) {
        let Some(claims) = ticket.claims() else { return };
        let [folder] = claims.folders() else { return };
        let now = unix_time();
        let expires = claims.expires();
        let mut by_folder = self.by_folder.lock();
        if let Some(borrower) = by_folder.get_mut(folder) {
            if borrower.expires < expires.min(now + LOAN_RENEWAL_SECONDS) {
                for_caches::use_ticket(&borrower.client, ticket.clone());
                borrower.expires = expires;
            }
            return;
        }
        by_folder.retain(|_, borrower| now < borrower.expires);
        if by_folder.len() < LOANS_MAX
            && let Ok(client) = Client::new(self.config.clone())
        {
            for_caches::use_ticket(&client, ticket.clone());
            by_folder.insert(folder.clone(), Borrower { client, expires });
        }
    }

    /// The client with the longest loan that covers `name`, and its folder.
    pub fn client_for(&self, name: &Name) -> Option<(String, Client)> {
        let by_folder = self.by_folder.lock();
        let covering = by_folder.iter().filter(|(folder, _)| name.is_within(folder));
        let (folder, borrower) = covering.max_by_key(|(_, borrower)| borrower.expires)?;
        for_caches::share_edges(&self.own, &borrower.client);
        Some((folder.clone(), borrower.client.clone()))
    }

    /// Drops a loan that edges have refused, so that the next one is taken.
    pub fn forget(&self, folder: &str) {
        self.by_folder.lock().remove(folder);
    }
}
