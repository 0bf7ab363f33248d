//! Lets a publisher that runs for long move on to another key of its key folder.
//!
//! `key resign` first tells the registry which keys it replaces, and then takes over what was committed
//! until then. A publish asks after its commit, and signs its own names again if they may have been missed.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use ridgeline_config::{Config, PublisherKey};
use ridgeline_durable::blocking;
use ridgeline_proof::{KeyId, Name};
use ridgeline_registry_client::KeyStanding;

use crate::publisher::keys_for;
use crate::{Error, Published, Publisher};

/// Shared by a publisher's clones.
pub(crate) struct Succession {
    config: Arc<Config>,
    /// A name that the key must be able to sign.
    sample: Name,
    keys: Mutex<Keys>,
    /// When the last look at the key folder began. Locked during a look.
    looked: tokio::sync::Mutex<Instant>,
    /// The answers of [`Succession::is_forerunner`]. Locked while one is asked for.
    forerunners: tokio::sync::Mutex<HashMap<KeyId, bool>>,
}

struct Keys {
    /// Has the key to sign with, and its links.
    signer: Publisher,
    /// The keys that it has moved on from.
    former: HashSet<KeyId>,
    /// Those of the folder that are revoked, or older than the one that it began with.
    unfit: HashSet<KeyId>,
}

impl Publisher {
    /// From now on it moves to another key for `name` in its key folder, when its own is being replaced.
    pub fn with_succession(mut self, config: &Config, name: &Name) -> Self {
        let unfit = older_keys(self.key(), keys_for(config, name).unwrap_or_default());
        let keys = Keys { signer: self.clone(), former: HashSet::new(), unfit };
        self.succession = Some(Arc::new(Succession {
            config: Arc::new(config.clone()),
            sample: name.clone(),
            keys: Mutex::new(keys),
            looked: Instant::now().into(),
            forerunners: tokio::sync::Mutex::default(),
        }));
        self
    }

    /// A clone with the key to sign with now. Only after [`Publisher::with_succession`] can that be another.
    pub async fn renewed(&self) -> Self {
        if let Some(succession) = &self.succession {
            let asked = Instant::now();
            let mut looked = succession.looked.lock().await;
            // The calls that waited for one look share the next.
            if *looked <= asked {
                let began = Instant::now();
                if let Err(error) = Box::pin(succession.look()).await {
                    tracing::warn!("cannot tell whether to sign with another key: {error}");
                }
                *looked = began;
            }
        }
        self.as_last_renewed()
    }

    /// Like [`Publisher::renewed`], but goes by the last look.
    pub(crate) fn as_last_renewed(&self) -> Self {
        match &self.succession {
            Some(succession) => self.clone().with_key_of(&succession.keys.lock().signer),
            None => self.clone(),
        }
    }

    /// The last step before a commit. A next key that is for one folder may be unable to sign the names again.
    pub(crate) async fn check_not_succeeded(&self) -> Result<(), Error> {
        let next = self.renewed().await;
        let row = next.heard.tables.lock().keys.get(&next.key()).cloned();
        let folder = row.and_then(|row| row.grant.peek_unverified().ok()?.folder);
        if folder.is_some() && next.key() != self.key() {
            return Err(Error::Replaced(self.key()));
        }
        Ok(())
    }

    /// Signs again those names of a publish that are under a key which is being replaced.
    pub(crate) async fn hand_over(&self, published: &Published) -> Result<(), Error> {
        let Some(succession) = &self.succession else { return Ok(()) };
        let signer =
            if published.new_names > 0 { self.renewed().await } else { self.as_last_renewed() };
        let mut former = succession.keys.lock().former.clone();
        for key in HashSet::<_>::from_iter(published.bindings.iter().map(|binding| binding.key)) {
            if key != signer.key()
                && !former.contains(&key)
                && succession.is_forerunner(key, &signer).await?
            {
                former.insert(key);
            }
        }
        let late = published.bindings.iter().filter(|binding| former.contains(&binding.key));
        let late = Vec::from_iter(late.cloned());
        let Some(last) = late.last().cloned() else { return Ok(()) };
        let Err(cause) = Box::pin(signer.take_over(late)).await else { return Ok(()) };
        match signer.registry().key_standings(self.label(), vec![last.key]).await.as_deref() {
            // `key resign` is yet to run, and will find them.
            Ok([old]) if old.rank.is_some() && !old.is_replaced => Ok(()),
            _ => Err(Error::LeftBehind { name: last.name, key: last.key, cause: cause.into() }),
        }
    }
}

impl Succession {
    /// Whether `key` is being replaced, and `signer` can take over from it. A run that signed with it may have
    /// died just after its commit. A replacement that begins later finds that run's names by itself.
    async fn is_forerunner(&self, key: KeyId, signer: &Publisher) -> Result<bool, Error> {
        let mut known = self.forerunners.lock().await;
        if let Some(answer) = known.get(&key) {
            return Ok(*answer);
        }
        let both = signer.registry().key_standings(signer.label(), vec![key, signer.key()]).await;
        let answer = takes_over(both.map_err(Error::from))?;
        known.insert(key, answer);
        Ok(answer)
    }

    async fn look(&self) -> Result<(), Error> {
        let signer = self.keys.lock().signer.clone();
        let mut candidates = self.candidates(signer.key()).await?;
        if candidates.is_empty() {
            return Ok(());
        }
        let connect =
            |keys| Publisher::first_valid(&self.config, signer.label(), keys, signer.patience);
        let ids = Vec::from_iter(candidates.iter().map(PublisherKey::id).chain([signer.key()]));
        let asked = signer.registry().key_standings(signer.label(), ids.clone()).await;
        let standings = match asked.map_err(Error::from) {
            // A revoked key is told nothing.
            Err(Error::Revoked(_)) => {
                let other = connect(candidates.clone()).await?;
                other.registry().key_standings(signer.label(), ids).await?
            }
            standings => standings?,
        };
        let revoked = standings.iter().filter(|it| it.rank.is_none()).map(|it| it.key);
        self.keys.lock().unfit.extend(revoked);
        let former = self.keys.lock().former.clone();
        let Some(next) = successor(signer.key(), &standings, &former) else { return Ok(()) };
        candidates.retain(|key| key.id() == next);
        if !candidates.is_empty() {
            let successor = connect(candidates).await?;
            tracing::info!("signing with key {next} from now on");
            let mut keys = self.keys.lock();
            keys.former.insert(signer.key());
            keys.former.remove(&next);
            keys.signer = successor;
        }
        Ok(())
    }

    /// Usually there is none, and the registry is asked nothing.
    async fn candidates(&self, current: KeyId) -> Result<Vec<PublisherKey>, Error> {
        let config = self.config.clone();
        let sample = self.sample.clone();
        let mut found = blocking(move || keys_for(&config, &sample)).await?;
        let keys = self.keys.lock();
        found.retain(|key| key.id() != current && !keys.unfit.contains(&key.id()));
        Ok(found)
    }
}

/// Whether the second of two keys takes over from the first. A request that failed settles nothing.
fn takes_over(standings: Result<Vec<KeyStanding>, Error>) -> Result<bool, Error> {
    let standings = standings?;
    let [old, own] = &standings[..] else { return Ok(false) };
    Ok(old.is_replaced && own.rank > old.rank && !own.is_add_only)
}

/// A key folder lists the newest first, but those for one folder after all others.
fn older_keys(current: KeyId, listed: Vec<PublisherKey>) -> HashSet<KeyId> {
    let mut rest = listed.into_iter().skip_while(|key| key.id() != current);
    let is_limited = rest.next().is_some_and(|own| own.is_limited());
    rest.filter(|key| key.is_limited() == is_limited).map(|key| key.id()).collect()
}

/// The key to leave the `current` one for. Of several, it is the first that can do more than add names.
///
/// A key folder that has a key for the whole publisher may also have those of other machines, as the
/// operator's does. So there a new key is no reason to move by itself.
fn successor(current: KeyId, standings: &[KeyStanding], former: &HashSet<KeyId>) -> Option<KeyId> {
    let own = standings.iter().find(|it| it.key == current)?;
    let is_due = |other: &&KeyStanding| {
        let is_weaker = other.is_add_only && !own.is_add_only;
        let is_alike = own.is_limited && other.is_limited;
        let is_a_way_out = own.rank.is_none() && !other.is_limited;
        let is_the_way_back = own.rank.is_none() && former.contains(&other.key);
        other.rank > own.rank
            && (own.is_replaced || is_the_way_back || (!is_weaker && (is_alike || is_a_way_out)))
    };
    standings.iter().filter(is_due).min_by_key(|it| it.is_add_only).map(|it| it.key)
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::SecretKey;

    use super::*;

    /// Such as `2 folder replaced`. The number is its rank.
    fn standing(text: &str) -> KeyStanding {
        let number = text.as_bytes()[0];
        KeyStanding {
            key: SecretKey::from_seed([number; 32]).public().id(),
            rank: Some(number.into()).filter(|_| !text.contains("revoked")),
            is_limited: text.contains("folder"),
            is_add_only: text.contains("adds"),
            is_replaced: text.contains("replaced"),
        }
    }

    #[test]
    fn a_publisher_leaves_its_key_only_for_one_that_is_meant_for_it() {
        for (own, others, expected) in [
            ("1", &["3", "2 folder"][..], None),
            ("1 replaced", &["2", "3 folder"], Some("2")),
            ("1 replaced", &["3 folder adds", "2 folder"], Some("2")),
            ("1 replaced revoked", &["2 folder adds"], Some("2")),
            ("2 replaced", &["1", "3 revoked"], None),
            ("2 revoked", &["1 replaced"], Some("1")),
            ("1 revoked", &["2 folder"], None),
            ("2 revoked", &["1 folder adds former"], Some("1")),
            ("1 folder", &["2"], None),
            ("1 folder", &["2 folder"], Some("2")),
            ("1 folder", &["2 folder adds"], None),
            ("1 folder adds", &["2 folder adds"], Some("2")),
        ] {
            let standings = Vec::from_iter(others.iter().chain([&own]).map(|it| standing(it)));
            let expected = expected.map(|it| standing(it).key);
            let former = others
                .iter()
                .filter(|it| it.contains("former"))
                .map(|it| standing(it).key)
                .collect();
            assert_eq!(
                successor(standing(own).key, &standings, &former),
                expected,
                "{own}: {others:?}"
            );
        }
    }

    #[test]
    fn a_failed_question_about_a_replacement_is_not_taken_for_a_no() {
        let refusal = ridgeline_registry_client::Refusal::Forbidden;
        assert!(takes_over(Err(ridgeline_registry_client::Error::from(refusal).into())).is_err());
    }
}
