//! Signs stored trees again under a new key, with no upload.

use std::collections::{BTreeSet, HashMap, HashSet};

use ridgeline_durable::blocking;
use ridgeline_proof::{Binding, KeyId, KeyRow, Kind, Name, SignedRoot, Tables};
use ridgeline_registry_client::{Known, Refusal, Span};
use ridgeline_release::{STATE_FOLDER, is_short_cut};

use crate::item::unreadable;
use crate::ledger::Vouched;
use crate::mend::releases_among;
use crate::plan::{Plan, roots_of};
use crate::publisher::Mode;
use crate::{Error, Publisher};

/// Which names to sign again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// Those whose key is revoked.
    Revoked,
    /// All under other keys, so that an old key can then be revoked with no gap in service.
    OtherKeys,
    /// Those under this key.
    Key(KeyId),
}

/// What [`Publisher::resign`] did.
#[derive(Clone, Debug, Default)]
pub struct Resigned {
    /// The number of names now under our key, or retired while they were being signed.
    pub names: u64,
    /// Names left as they were: this machine has no record of signing them, or their key is later
    /// than ours, or they are releases that need such a name. Publishing the sources of those under a revoked key also restores them.
    pub unvouched: Vec<Name>,
    /// The valid keys that some of those names are under. Revoking one takes them offline.
    pub still_needed: BTreeSet<KeyId>,
    /// Names left as they were, since too few origins have their bytes.
    pub unstored: Vec<Name>,
}

impl Publisher {
    /// Signs again, under this key, the live names that the key folder has a record of.
    pub async fn resign(&self, scope: Scope) -> Result<Resigned, Error> {
        self.resign_trusting(scope, &[]).await
    }

    /// Like [`Publisher::resign`], and also takes over every name under the `trusted` keys, record
    /// or none. A revoked key cannot be trusted, since a thief may have used it.
    pub async fn resign_trusting(
        &self,
        scope: Scope,
        trusted: &[KeyId],
    ) -> Result<Resigned, Error> {
        let (vouched, key) = (self.vouched().await?, self.key());
        let (mut resigned, mut after, mut releases) = (Resigned::default(), None, Vec::new());
        loop {
            // Read for each page, so that a revocation ends the trust.
            let tables = self.tables().await?;
            trusted.iter().try_for_each(|&id| check_valid(&tables, id))?;
            let own = tables.keys.get(&key).and_then(|row| row.open(self.identity.anchor()).ok());
            let prefix = own.ok_or(Refusal::UnknownKey(key))?.prefix();
            let is_due = |binding: &Binding| match scope {
                _ if binding.key == key => false,
                _ if trusted.contains(&binding.key) => true,
                Scope::Revoked => tables.is_revoked(binding.key),
                Scope::OtherKeys => true,
                Scope::Key(old) => binding.key == old,
            };
            let is_ours = |binding: &Binding| {
                tables.outranks(key, binding.key)
                    && (trusted.contains(&binding.key) || vouched.contains(binding))
            };
            let page = self.registry().list(&prefix, after).await?;
            let (mut ours, others): (Vec<_>, Vec<_>) =
                page.bindings.into_iter().filter(is_due).partition(is_ours);
            resigned
                .still_needed
                .extend(others.iter().map(|it| it.key).filter(|&it| !tables.is_revoked(it)));
            resigned.unvouched.extend(others.into_iter().map(|binding| binding.name));
            self.adopt(ours.iter().filter(|it| !vouched.contains(it)).cloned().collect()).await;
            // A release is listed before its files, and must not be served before they are.
            releases.extend(ours.extract_if(.., |it| it.kind == Kind::Release));
            self.take_over_counting(ours, &mut resigned).await?;
            after = page.next;
            if after.is_none() {
                break;
            }
        }
        for left in [&mut resigned.unvouched, &mut resigned.unstored] {
            left.extend(self.drop_broken(&mut releases, left).await?);
        }
        self.take_over_counting(releases, &mut resigned).await?;
        Ok(resigned)
    }

    async fn take_over_counting(
        &self,
        bindings: Vec<Binding>,
        resigned: &mut Resigned,
    ) -> Result<(), Error> {
        resigned.names += bindings.len() as u64;
        match self.take_over(bindings).await {
            Err(Error::Unstored { names, .. }) => {
                resigned.names -= names.len() as u64;
                resigned.unstored.extend(names);
                Ok(())
            }
            signed => signed,
        }
    }

    /// Takes out of `bindings`, and returns, the releases that would be served without a file if the
    /// names `left` are not signed.
    pub async fn drop_broken(
        &self,
        bindings: &mut Vec<Binding>,
        left: &[Name],
    ) -> Result<Vec<Name>, Error> {
        let folders: HashSet<_> = left.iter().flat_map(Name::folders).collect();
        let (left, mut broken) = (HashSet::from_iter(left), Vec::new());
        for release in releases_among(bindings).filter(|it| folders.contains(it)) {
            if self.needs_offline(release, &left).await? {
                broken.push(release.clone());
            }
        }
        bindings.retain(|it| !broken.contains(&it.name));
        Ok(broken)
    }

    /// Whether a release needs one of `left` whose key is revoked. With no manifest to read, it may
    /// need any older name under it.
    async fn needs_offline(&self, release: &Name, left: &HashSet<&Name>) -> Result<bool, Error> {
        let Some(known) = self.registry().known(release).await? else { return Ok(false) };
        let (tables, mut offline) = (self.tables().await?, Vec::new());
        // One that is served anyway must not be left to a key that is about to be revoked.
        if !tables.is_revoked(known.binding.key) {
            return Ok(false);
        }
        let note = |Known { binding: Binding { name, key, .. }, first, .. }| {
            let may_need = first < known.first && !is_short_cut(release, &name);
            if may_need && tables.is_revoked(key) && left.contains(&name) {
                offline.push(name);
            }
        };
        self.registry().survey(Span::Prefix(format!("{release}/")), note).await?;
        if offline.is_empty() {
            return Ok(false);
        }
        let listed = self.origins().await?.files_of(&known.binding).await.ok();
        let parts = format!("{release}/{STATE_FOLDER}");
        let is_listed = |name| listed.as_ref().is_none_or(|all| all.contains(name));
        Ok(offline.iter().any(|name| name.is_within(&parts) || is_listed(name)))
    }

    /// Reads this machine's record of what it has signed.
    pub async fn vouched(&self) -> Result<Vouched, Error> {
        let ledger = self.ledger.clone();
        blocking(move || ledger.read().map_err(unreadable(ledger.path()))).await
    }

    /// Signs these bindings under this key, in order, on the caller's word that they are the
    /// owner's. Names that are not live are passed over. [`Error::Unstored`] says that all but its
    /// names have been signed.
    pub async fn take_over(&self, mut bindings: Vec<Binding>) -> Result<(), Error> {
        match self.commit_again(bindings.clone()).await {
            Err(error) if error.is_for_lack_of_bytes() => {}
            signed => return signed,
        }
        let scarce = self.origins().await?.census(roots_of(&bindings), Mode::Real).await?;
        let mut verdict = scarce.check(&bindings);
        bindings.retain(|it| !scarce.hits(it));
        if let Err(Error::Unstored { names, .. }) = &mut verdict {
            names.extend(self.drop_broken(&mut bindings, names).await?);
        }
        self.commit_again(bindings).await.and(verdict)
    }

    async fn commit_again(&self, bindings: Vec<Binding>) -> Result<(), Error> {
        if bindings.is_empty() {
            return Ok(());
        }
        let plan = Plan::new(self.sign_again(bindings), Vec::new());
        self.send(plan, [].into(), self.tables().await?, Mode::Real).await.map(drop)
    }

    /// Records names that are bound already, so that they can be signed again after a theft.
    pub(crate) async fn adopt(&self, bindings: Vec<Binding>) {
        let ledger = self.ledger.clone();
        if !bindings.is_empty()
            && let Err(error) = blocking(move || ledger.record(&bindings)).await
        {
            let path = self.ledger.path().display();
            tracing::warn!("cannot write {path} ({error}), so these names stay out of the record");
        }
    }

    fn sign_again(&self, mut bindings: Vec<Binding>) -> Vec<Binding> {
        let (secret, key) = (self.identity.secret(), self.key());
        let mut signed = HashMap::new();
        for binding in &mut bindings {
            binding.key = key;
            for tree in &mut binding.trees {
                let sign = || SignedRoot::sign(secret, tree.root, tree.leaves);
                *tree = *signed.entry(tree.root).or_insert_with(sign);
            }
        }
        bindings
    }
}

fn check_valid(tables: &Tables, id: KeyId) -> Result<(), Error> {
    match tables.keys.get(&id).map(KeyRow::is_revoked) {
        None => Err(Refusal::UnknownKey(id).into()),
        Some(true) => Err(Error::Untrusted(id)),
        Some(false) => Ok(()),
    }
}
