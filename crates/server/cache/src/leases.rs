//! How long each key may be used, as a launcher would prove it, and the purge that follows a revocation.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use parking_lot::RwLock;
use ridgeline_client::for_caches::{self, KeyLease};
use ridgeline_client::{Client, Error};
use ridgeline_proof::{
    Confirmed, GrantedKey, Hash, KeyId, Label, Name, Paywall, PublicAccount, Time,
};
use ridgeline_wire::Refusal;
use tokio::sync::mpsc::UnboundedSender;
use tokio::time::sleep;

use crate::limits::TICK;
use crate::purging::Purge;

pub(crate) struct Leases {
    client: Client,
    purges: UnboundedSender<Purge>,
    bulletin: RwLock<Option<Arc<Confirmed>>>,
    /// The keys of all that is or was cached. Only keys of proven bindings enter, so the registry's bound
    /// holds here too. `None` until a key's standing is proved.
    keys: RwLock<HashMap<KeyId, Option<KeyLease>>>,
    /// The accounts of their publishers.
    accounts: RwLock<HashMap<Label, Account>>,
}

struct Account {
    public: PublicAccount,
    /// It has only the keys.
    paywall: Arc<Paywall>,
    /// The root of the table that it was read in.
    table: Hash,
}

impl Leases {
    /// Keeps a bulletin from now on. It needs a runtime.
    pub fn start(client: Client, purges: UnboundedSender<Purge>) -> Arc<Self> {
        let leases = Arc::new(Self {
            client,
            purges,
            bulletin: RwLock::default(),
            keys: RwLock::default(),
            accounts: RwLock::default(),
        });
        tokio::spawn(leases.clone().keep_bulletin());
        leases
    }

    /// The latest bulletin, if its lease holds.
    pub fn bulletin(&self, now: Time) -> Option<Arc<Confirmed>> {
        self.bulletin.read().clone().filter(|latest| now.counting_pauses() < latest.lease_end())
    }

    /// Reads a key that may be used now.
    pub fn with_key<T>(
        &self,
        now: Time,
        key: KeyId,
        read: impl FnOnce(&GrantedKey) -> T,
    ) -> Result<T, Refusal> {
        match self.keys.read().get(&key).and_then(Option::as_ref) {
            Some(KeyLease::Valid { granted, until }) if now.counting_pauses() < *until => {
                Ok(read(granted))
            }
            Some(KeyLease::Revoked) => Err(Refusal::Revoked),
            _ => Err(Refusal::Unavailable),
        }
    }

    /// Renews the key's lease from now on, until it is revoked.
    pub fn watch(self: &Arc<Self>, key: KeyId) {
        if let Entry::Vacant(new) = self.keys.write().entry(key) {
            new.insert(None);
            tokio::spawn(self.clone().keep_key(key));
        }
    }

    /// Asks edges only if the key's lease is due.
    pub async fn renew(&self, key: KeyId) {
        match self.prove(key).await {
            Ok(lease) => {
                let mut keys = self.keys.write();
                let known = keys.entry(key).or_default();
                if !matches!(known, Some(KeyLease::Revoked)) {
                    *known = Some(lease);
                }
            }
            Err(error) => tracing::debug!("cannot renew the lease of key {key}: {error}"),
        }
    }

    /// The ticket keys of a publisher that has a leased key.
    pub fn paywall(&self, publisher: &Label) -> Option<Arc<Paywall>> {
        Some(self.accounts.read().get(publisher)?.paywall.clone())
    }

    /// The same, if `name` needs a ticket.
    pub fn paywall_over(&self, name: &Name) -> Option<Arc<Paywall>> {
        let accounts = self.accounts.read();
        Some(accounts.get(&name.publisher()).filter(|it| it.public.covers(name))?.paywall.clone())
    }

    /// A key is leased only together with its publisher's account, so no paid name is taken for a free one.
    async fn prove(&self, key: KeyId) -> Result<KeyLease, Error> {
        let lease = for_caches::lease(&self.client, key).await?;
        if let KeyLease::Valid { granted, .. } = &lease {
            let table = for_caches::bulletin(&self.client).await?.bulletin().tables.publishers.root;
            let known = self.accounts.read().get(granted.publisher()).map(|it| it.table);
            if known != Some(table) {
                let (public, table) = for_caches::account(&self.client, granted).await?;
                let paywall =
                    Arc::new(Paywall { keys: public.ticket_keys.clone(), ..Paywall::default() });
                let account = Account { public, paywall, table };
                self.accounts.write().insert(granted.publisher().clone(), account);
            }
        }
        Ok(lease)
    }

    async fn keep_key(self: Arc<Self>, key: KeyId) {
        self.renew(key).await;
        while self.with_key(Time::now(), key, |_| ()) != Err(Refusal::Revoked) {
            sleep(TICK).await;
            self.renew(key).await;
        }
        // It fails only while the cache stops.
        let _ = self.purges.send(Purge::Key(key));
    }

    async fn keep_bulletin(self: Arc<Self>) {
        loop {
            match for_caches::bulletin(&self.client).await {
                Ok(latest) => *self.bulletin.write() = Some(latest),
                Err(error) => tracing::warn!("nothing is served until an edge answers: {error}"),
            }
            sleep(TICK).await;
        }
    }
}
