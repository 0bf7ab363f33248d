//! The bindings that launchers have asked for. Each is proved by edges, and confirmed again as it is used.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use ridgeline_client::for_caches::{self, Search};
use ridgeline_client::{Client, Error, File};
use ridgeline_proof::{Hash, NameId, Time};
use ridgeline_wire::Refusal;
use tokio::sync::OnceCell;
use tokio::sync::mpsc::UnboundedSender;

use crate::leases::Leases;
use crate::limits::{
    ASKERS_MAX, BINDING_BYTES_MIN, BINDINGS_BYTES, BINDINGS_PARTS, BINDINGS_SHARD_BYTES,
    CONFIRM_AFTER, ENDED_NAMES_MAX, NAMES_IN_ALL, NAMES_PER_ASKER,
};
use crate::metrics::Metrics;
use crate::purging::Purge;
use crate::ration::Ration;

/// A name that was live when edges were asked.
pub(crate) struct Known {
    pub file: File,
    asked: Time,
    /// The root of a catalogue from no later than that.
    catalogue: Option<Hash>,
    /// Whether it is being confirmed again.
    pub is_in_doubt: AtomicBool,
}

type Found = Result<Arc<Known>, Refusal>;

#[derive(Clone)]
struct ByBytes;

impl Weighter<NameId, Arc<Known>> for ByBytes {
    fn weight(&self, _: &NameId, known: &Arc<Known>) -> u64 {
        let binding = known.file.binding();
        (BINDING_BYTES_MIN + binding.name.as_str().len() + size_of_val(&binding.trees[..])) as u64
    }
}

pub(crate) struct Names {
    client: Client,
    leases: Arc<Leases>,
    purges: UnboundedSender<Purge>,
    metrics: Metrics,
    known: Cache<NameId, Arc<Known>, ByBytes>,
    /// The names that edges are being asked about, so that all who want one share the answer.
    open: Mutex<HashMap<NameId, Arc<OnceCell<Found>>>>,
    /// Names that are proved to be retired or revoked, each with when that was asked. Honest launchers
    /// want these, so they are not rationed.
    ended: Cache<NameId, (Time, Refusal)>,
    askers: Cache<IpAddr, Ration>,
    all_askers: Ration,
    /// Rises whenever a name is found to be withdrawn.
    edition: AtomicU64,
}

/// What to tell an asker when edges have failed the cache.
pub(crate) fn refusal_for(error: Error) -> Refusal {
    tracing::debug!("{error}");
    match error {
        Error::NotFound(_) => Refusal::NotFound,
        Error::Revoked(_) => Refusal::Revoked,
        Error::NotEntitled { .. } => Refusal::NotEntitled,
        _ => Refusal::Unavailable,
    }
}

impl Names {
    pub fn new(
        client: Client,
        leases: Arc<Leases>,
        purges: UnboundedSender<Purge>,
        host_memory_bytes: u64,
        metrics: Metrics,
    ) -> Self {
        let bytes = BINDINGS_BYTES.min(host_memory_bytes / BINDINGS_PARTS);
        // Each shard must have room for the largest binding.
        let options = quick_cache::OptionsBuilder::new()
            .estimated_items_capacity(bytes as usize / BINDING_BYTES_MIN)
            .weight_capacity(bytes)
            .shards(1 << (bytes / BINDINGS_SHARD_BYTES).max(1).ilog2())
            .build()
            .expect("both capacities are given");
        Self {
            client,
            leases,
            purges,
            metrics,
            known: Cache::with_options(options, ByBytes, Default::default(), Default::default()),
            open: Mutex::default(),
            ended: Cache::new(ENDED_NAMES_MAX),
            askers: Cache::new(ASKERS_MAX),
            all_askers: Ration::new(NAMES_IN_ALL),
            edition: AtomicU64::new(0),
        }
    }

    pub fn edition(&self) -> u64 {
        self.edition.load(Ordering::Acquire)
    }

    /// What is known of a name, and how old that is. Nothing ages while the catalogue stays the same.
    pub fn get(&self, now: Time, name: NameId) -> Option<(Arc<Known>, Duration)> {
        let known = self.known.get(&name)?;
        let is_unchanged = known.catalogue.is_some() && known.catalogue == self.catalogue(now);
        let age = if is_unchanged { Duration::ZERO } else { now - known.asked };
        Some((known, age))
    }

    /// Whether the name is unknown, and `asker` has lately asked for as many false ones as it may.
    pub fn is_past_ration(&self, asker: IpAddr, name: NameId) -> bool {
        !self.known.contains_key(&name)
            && self.askers.get(&asker).is_some_and(|ration| ration.is_used_up())
    }

    /// Asks edges about a name that `asker` wants. Only unknown names are rationed.
    pub async fn find_for(&self, asker: IpAddr, name: NameId) -> Found {
        if self.known.contains_key(&name) {
            return self.confirm(name).await;
        }
        if let Some((asked, why)) = self.ended.get(&name)
            && Time::now() - asked < CONFIRM_AFTER
        {
            return Err(why);
        }
        let was_true = || self.ended.contains_key(&name);
        let new = || Ok::<_, Refusal>(Ration::new(NAMES_PER_ASKER));
        let ration = self.askers.get_or_insert_with(&asker, new)?;
        let lookup = async {
            match self.known.get(&name) {
                // It was found while this ask waited for its turn.
                Some(known) => Ok(known),
                None => {
                    self.once(
                        name,
                        self.all_askers.spend_on(self.ask(name, Search::Quick), was_true),
                    )
                    .await
                }
            }
        };
        let found = ration.spend_on(lookup, was_true).await;
        if matches!(found, Err(Refusal::Busy)) {
            self.metrics.rationed.inc();
        }
        found
    }

    /// Asks edges about a name that has been true.
    pub async fn confirm(&self, name: NameId) -> Found {
        self.once(name, self.ask(name, Search::Thorough)).await
    }

    /// Runs `ask`, or waits for another that is under way. The caller must not be cancelled.
    async fn once(&self, name: NameId, ask: impl Future<Output = Found>) -> Found {
        let answer = self.open.lock().entry(name).or_default().clone();
        let lead = async || {
            let found = ask.await;
            self.open.lock().remove(&name);
            found
        };
        answer.get_or_init(lead).await.clone()
    }

    async fn ask(&self, name: NameId, search: Search) -> Found {
        self.metrics.lookups.inc();
        let asked = Time::now();
        let catalogue = self.catalogue(asked);
        let found =
            Box::pin(for_caches::open(&self.client, name, search)).await.map_err(refusal_for);
        if let Err(why) = found
            && (why == Refusal::Revoked
                || why == Refusal::NotFound && for_caches::was_withdrawn(&self.client, name))
        {
            self.ended.insert(name, (asked, why));
        }
        if search == Search::Thorough && matches!(found, Err(Refusal::NotFound | Refusal::Revoked))
        {
            self.known.remove(&name);
            self.edition.fetch_add(1, Ordering::AcqRel);
            // It fails only while the cache stops.
            let _ = self.purges.send(Purge::Name(name));
        }
        let file = found?;
        self.leases.watch(file.binding().key);
        Box::pin(self.leases.renew(file.binding().key)).await;
        let known = Arc::new(Known { file, asked, catalogue, is_in_doubt: false.into() });
        self.known.insert(name, known.clone());
        Ok(known)
    }

    fn catalogue(&self, now: Time) -> Option<Hash> {
        Some(self.leases.bulletin(now)?.bulletin().catalogue.root)
    }
}
