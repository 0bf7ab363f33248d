//! Lets a publisher that runs for long move on to a new key, once that is in its key folder.
//!
//! `key resign` runs after the new key has reached every machine, and takes over what was committed
//! until then. A publish that was under way may commit later, so it signs its own names again.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Instant;

use ridgeline_config::{Config, PublisherKey};
use ridgeline_durable::blocking;
use ridgeline_proof::{KeyId, Name};
use tokio::sync::Mutex;

use crate::limits::NEW_KEY_RETRY_PAUSE;
use crate::publisher::keys_for;
use crate::{Error, Published, Publisher};

/// Shared by a publisher's clones.
pub(crate) struct Succession {
    config: Arc<Config>,
    /// A name that the key must be able to sign.
    sample: Name,
    keys: Mutex<Keys>,
}

struct Keys {
    /// Has the key to sign with, and its links.
    newest: Publisher,
    /// The keys that it has moved on from.
    former: HashSet<KeyId>,
    /// Those that can never take its place.
    unfit: HashSet<KeyId>,
    /// When a key last failed for a cause that may pass, such as a grant that waits in an outbox.
    failed: HashMap<KeyId, Instant>,
    /// When the last look at the key folder began.
    looked: Instant,
}

impl Publisher {
    /// From now on it publishes with the key that [`Publisher::connect_for`] would choose at the time.
    pub fn with_succession(mut self, config: &Config, name: &Name) -> Self {
        let keys = Keys {
            newest: self.clone(),
            former: HashSet::new(),
            unfit: HashSet::new(),
            failed: HashMap::new(),
            looked: Instant::now(),
        };
        let config = Arc::new(config.clone());
        let succession = Succession { config, sample: name.clone(), keys: Mutex::new(keys) };
        self.succession = Some(Arc::new(succession));
        self
    }

    /// A clone with the newest key. Only after [`Publisher::with_succession`] can that be another.
    pub async fn renewed(&self) -> Self {
        let Some(succession) = &self.succession else { return self.clone() };
        let asked = Instant::now();
        let mut keys = succession.keys.lock().await;
        // The calls that waited for one look share the next.
        if keys.looked <= asked {
            let began = Instant::now();
            Box::pin(succession.look(&mut keys)).await;
            keys.looked = began;
        }
        self.clone().with_key_of(&keys.newest)
    }

    /// Signs again those names of a publish that are under a key which it has moved on from.
    pub(crate) async fn hand_over(&self, published: &Published) {
        let Some(succession) = self.succession.as_ref().filter(|_| published.new_names > 0) else {
            return;
        };
        let newest = self.renewed().await;
        let former = succession.keys.lock().await.former.clone();
        let late = published.bindings.iter().filter(|binding| former.contains(&binding.key));
        let late = Vec::from_iter(late.cloned());
        let Some(name) = late.last().map(|binding| binding.name.clone()) else { return };
        if let Err(error) = Box::pin(newest.take_over(late)).await {
            tracing::warn!("{name} stays under the old key, so run `key resign` again: {error}");
        }
    }
}

impl Succession {
    async fn look(&self, keys: &mut Keys) {
        let config = self.config.clone();
        let sample = self.sample.clone();
        let found = match blocking(move || keys_for(&config, &sample)).await {
            Ok(found) => found,
            Err(error) => return tracing::debug!(%error, "cannot look for a new key"),
        };
        let current = keys.newest.key();
        for key in found.into_iter().take_while(|key| key.id() != current) {
            let id = key.id();
            let must_wait =
                keys.failed.get(&id).is_some_and(|at| at.elapsed() < NEW_KEY_RETRY_PAUSE);
            if must_wait || keys.unfit.contains(&id) || keys.former.contains(&id) {
                continue;
            }
            match self.connect(&keys.newest, key).await {
                Ok(Some(successor)) => {
                    tracing::info!("signing with key {id} from now on");
                    keys.former.insert(current);
                    keys.newest = successor;
                    return;
                }
                Ok(None) | Err(Error::Revoked(_)) => _ = keys.unfit.insert(id),
                Err(error) => {
                    if keys.failed.insert(id, Instant::now()).is_none() {
                        tracing::warn!("cannot sign with key {id} yet: {error}");
                    }
                }
            }
        }
    }

    /// `None` if `key` can only add names, and the `current` one can do more.
    async fn connect(
        &self,
        current: &Publisher,
        key: PublisherKey,
    ) -> Result<Option<Publisher>, Error> {
        let label = current.label();
        let next = Publisher::first_valid(&self.config, label, vec![key], current.patience).await?;
        let add_only = next.registry().restrictions(label).await?.add_only_keys;
        let is_weaker = add_only.contains(&next.key()) && !add_only.contains(&current.key());
        Ok(if is_weaker { None } else { Some(next) })
    }
}
