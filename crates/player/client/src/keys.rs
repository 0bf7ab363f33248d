//! Publishers' keys: how long each is known to be valid, and the roots that it has signed.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use ridgeline_proof::limits::LEASE;
use ridgeline_proof::{
    GrantedKey, Hash, Invalid, KeyId, KeyRow, RowProof, SignedRoot, Time, VerifiedRoot, codec,
};

use crate::Error;
use crate::client::Shared;
use crate::effort::Effort;
use crate::for_caches::KeyLease;
use crate::inquiry::{Question, lease_clock};
use crate::limits::{RENEW_AFTER, ROOTS_MAX};

/// Only keys of proven bindings enter, so the registry's bound on keys holds here too.
#[derive(Debug, Default)]
pub(crate) struct Keys(Mutex<HashMap<KeyId, Arc<Key>>>);

impl Keys {
    pub fn get(&self, id: KeyId) -> Arc<Key> {
        let new = || Key { id, known: Mutex::default(), renewing: Arc::default() };
        self.0.lock().entry(id).or_insert_with(|| Arc::new(new())).clone()
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }
}

#[derive(Debug)]
pub(crate) struct Key {
    id: KeyId,
    known: Mutex<Known>,
    /// Held while the key's standing is asked for.
    renewing: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Debug, Default)]
struct Known {
    proof: Option<Proof>,
    /// Never undone.
    revoked: bool,
    roots: HashMap<Hash, VerifiedRoot>,
}

/// The key's row was in this key table, which was current at some moment after `drawn`.
#[derive(Clone, Debug)]
struct Proof {
    granted: GrantedKey,
    table: Hash,
    drawn: Time,
}

impl Key {
    pub fn is_revoked(&self) -> bool {
        self.known.lock().revoked
    }

    /// Whether bytes under this key may be released now. Renews an ageing lease in the background.
    pub fn is_leased(self: &Arc<Self>, now: Time, shared: &Arc<Shared>) -> bool {
        let Some(drawn) = self.valid_as_of().filter(|&drawn| now < drawn + LEASE) else {
            return false;
        };
        if now - drawn > RENEW_AFTER
            && let Ok(alone) = self.renewing.clone().try_lock_owned()
        {
            let (key, shared) = (self.clone(), shared.clone());
            tokio::spawn(async move {
                // If this fails the lease lapses, and the calls that need it say why.
                let _ = key.prove(&mut Effort::new(&shared), drawn + RENEW_AFTER).await;
                drop(alone);
                shared.learn_edges();
            });
        }
        true
    }

    /// Learns the key's standing under a lease that holds and was drawn at or after `since`.
    pub async fn refresh(&self, effort: &mut Effort<'_>, since: Time) -> Result<(), Error> {
        let _alone = effort.bounded(self.renewing.lock()).await?;
        let current = |drawn: Time| drawn >= since && lease_clock() < drawn + LEASE;
        if self.is_revoked() || self.valid_as_of().is_some_and(current) {
            return Ok(());
        }
        self.prove(effort, since).await
    }

    /// Checks a root's signature, unless that was done before. The key must have been leased.
    pub fn root(&self, signed: &SignedRoot) -> Result<VerifiedRoot, Invalid> {
        let known = &mut *self.known.lock();
        if let Some(&root) = known.roots.get(&signed.root) {
            return Ok(root);
        }
        let proof = known.proof.as_ref().ok_or(Invalid::WrongSigner)?;
        let root = VerifiedRoot::check(signed, &proof.granted)?;
        if known.roots.len() >= ROOTS_MAX {
            known.roots.clear();
        }
        known.roots.insert(signed.root, root);
        Ok(root)
    }

    /// Its standing, once that has been proved.
    pub fn lease(&self) -> Option<KeyLease> {
        let known = self.known.lock();
        let proof = known.proof.as_ref()?;
        if known.revoked {
            return Some(KeyLease::Revoked);
        }
        Some(KeyLease::Valid { granted: proof.granted.clone(), until: proof.drawn + LEASE })
    }

    fn valid_as_of(&self) -> Option<Time> {
        let known = self.known.lock();
        known.proof.as_ref().filter(|_| !known.revoked).map(|proof| proof.drawn)
    }

    async fn prove(&self, effort: &mut Effort<'_>, since: Time) -> Result<(), Error> {
        let bulletin = effort.bulletin(since).await?;
        if let Some(proof) = &mut self.known.lock().proof
            && proof.table == bulletin.bulletin().tables.keys.root
            && bulletin.revoked_keys().all(|key| key != self.id)
        {
            proof.drawn = bulletin.drawn();
            return Ok(());
        }
        let anchor = effort.shared.config.anchor;
        let found = effort.inquire(Question::Key(self.id), since, |bytes, bulletin| {
            let head = &bulletin.bulletin().tables.keys;
            let row = codec::decode::<RowProof<KeyRow>>(bytes)?.check(&self.id, head)?;
            let row = bulletin.complete(row, &anchor)?;
            let (granted, drawn) = (row.open(&anchor)?, bulletin.drawn());
            Ok((Proof { granted, table: head.root, drawn }, row.is_revoked()))
        });
        let (proof, revoked) = found.await?;
        let known = &mut *self.known.lock();
        (known.proof, known.revoked) = (Some(proof), known.revoked || revoked);
        Ok(())
    }
}
