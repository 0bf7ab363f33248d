//! Signs stored trees again under a new key, with no upload.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::Duration;

use ridgeline_durable::blocking;
use ridgeline_proof::{Binding, KeyId, KeyRow, Kind, Name, SignedRoot, Tables};
use ridgeline_registry_client::{Error as RegistryError, Known, Life, Membership, Refusal, Span};
use ridgeline_release::is_short_cut;

use crate::census::parts_of;
use crate::item::unreadable;
use crate::ledger::{Grounds, Vouched};
use crate::mend::releases_among;
use crate::plan::Plan;
use crate::publisher::Mode;
use crate::replacement::Replacement;
use crate::{Error, Origins, Publisher};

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

impl Scope {
    fn covers(self, tables: &Tables, key: KeyId) -> bool {
        match self {
            Self::Revoked => tables.is_revoked(key),
            Self::OtherKeys => true,
            Self::Key(old) => key == old,
        }
    }
}

/// What [`Publisher::resign`] did.
#[derive(Clone, Debug, Default)]
pub struct Resigned {
    /// The number of names now under our key, or retired while they were being signed.
    pub names: u64,
    /// Names left as they were: this machine has no record of signing them, or their key is later
    /// than ours, or they are releases that need such a name. Publishing the sources of those under a revoked key also restores them.
    pub unvouched: Vec<Name>,
    /// The names, and the folders of expiries, that a replaced key has and ours is too narrow for.
    pub out_of_reach: Vec<Name>,
    /// The replaced keys that some of those two are under. Revoking one takes them offline.
    pub still_needed: BTreeSet<KeyId>,
    /// The keys for other folders, which were not to be replaced, that names may stay under.
    pub staying: BTreeSet<KeyId>,
    /// Names left as they were, since too few origins have their bytes.
    pub unstored: Vec<Name>,
    /// The folders whose expiry is now under our key, so that it outlasts the key that had set it.
    pub expiries: Vec<Name>,
    /// Those whose expiry stays with a replaced key, since a restore has paused it. Taking it over would
    /// start it.
    pub paused_expiries: Vec<Name>,
}

impl Publisher {
    /// Signs again, under this key, the live names that the key folder has a record of.
    pub async fn resign(&self, scope: Scope) -> Result<Resigned, Error> {
        self.resign_trusting(scope, &[]).await
    }

    /// Like [`Publisher::resign`], and also takes over every name under the `trusted` keys, record
    /// or none. Their held names go into the record, so that those retires can still be undone. A
    /// revoked key cannot be trusted, since a thief may have used it.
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
            let prefix = self.prefix(&tables)?;
            if after.is_none() {
                self.begin_replacing(&tables, scope, trusted).await?;
            }
            let is_due = |binding: &Binding| {
                binding.key != key
                    && (trusted.contains(&binding.key) || scope.covers(&tables, binding.key))
            };
            let is_ours = |binding: &Binding| {
                tables.outranks(key, binding.key)
                    && (trusted.contains(&binding.key) || vouched.contains(binding))
            };
            let page = self.registry().list(&prefix, after).await?;
            let (mut ours, mut others): (Vec<_>, Vec<_>) =
                page.bindings.into_iter().filter(is_due).partition(is_ours);
            let replacement = Replacement { tables: &tables, new: key, scope, trusted };
            let replaced = replacement.keys();
            let is_valid = |key: &KeyId| !tables.is_revoked(*key);
            let stays = |it: &mut Binding| {
                is_valid(&it.key) && !replaced.contains(&it.key) && !replacement.names_no_key()
            };
            resigned.staying.extend(others.extract_if(.., stays).map(|it| it.key));
            resigned.still_needed.extend(others.iter().map(|it| it.key).filter(is_valid));
            resigned.unvouched.extend(others.into_iter().map(|binding| binding.name));
            let unrecorded = ours.iter().filter(|binding| !vouched.contains(binding));
            if let Err(error) = self.vouch_for(Grounds::Trust, unrecorded.cloned().collect()).await
            {
                tracing::warn!("{error}, so these names stay out of the record");
            }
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
        self.record_held(trusted, &vouched).await?;
        self.take_over_expiries(scope, trusted, &mut resigned).await?;
        self.note_out_of_reach(&self.tables().await?, scope, trusted, &mut resigned).await?;
        Ok(resigned)
    }

    /// From now on, a publish that commits under a replaced key hears of that.
    async fn begin_replacing(
        &self,
        tables: &Tables,
        scope: Scope,
        trusted: &[KeyId],
    ) -> Result<(), Error> {
        let mut replaced = Replacement { tables, new: self.key(), scope, trusted }.keys();
        // A key that ours is too narrow for stays in use.
        let mut foreseen = Resigned::default();
        self.note_out_of_reach(tables, scope, trusted, &mut foreseen).await?;
        replaced.retain(|old| {
            tables.outranks(self.key(), *old) && !foreseen.still_needed.contains(old)
        });
        Ok(self.registry().begin_replacing(&replaced).await?)
    }

    /// Looks for what is left under the replaced keys that reach further than ours.
    async fn note_out_of_reach(
        &self,
        tables: &Tables,
        scope: Scope,
        trusted: &[KeyId],
        resigned: &mut Resigned,
    ) -> Result<(), Error> {
        let replacement = Replacement { tables, new: self.key(), scope, trusted };
        resigned.staying.extend(replacement.wider_keys_that_stay());
        let mut wider = replacement.keys();
        wider.retain(|old| !replacement.reaches_all_of(*old));
        if wider.is_empty() {
            return Ok(());
        }
        let mut note = |name: Name, key: Option<KeyId>| {
            if let Some(key) = key.filter(|key| wider.contains(key)) {
                resigned.out_of_reach.push(name);
                resigned.still_needed.insert(key);
            }
        };
        let own = self.prefix(tables)?;
        let path = format!("/{}", self.label());
        let note_name = |Known { binding, life, .. }| {
            if life == Life::Live && !binding.name.as_str().starts_with(&own) {
                note(binding.name, Some(binding.key));
            }
        };
        let all = Span::Prefix(format!("{path}/"));
        self.registry().survey_between(u64::MAX..u64::MAX, all, note_name).await?;
        for (folder, expiry) in self.registry().expiries(&path).await? {
            note(folder, expiry.key);
        }
        Ok(())
    }

    /// What every name that our key may sign starts with.
    pub(crate) fn prefix(&self, tables: &Tables) -> Result<String, Refusal> {
        let row = tables.keys.get(&self.key());
        let own = row.and_then(|row| row.open(self.identity.anchor()).ok());
        Ok(own.ok_or(Refusal::UnknownKey(self.key()))?.prefix())
    }

    /// A held name cannot be signed, so it stays under its key until a `retire --undo`. That needs
    /// the record once the key is revoked.
    async fn record_held(&self, trusted: &[KeyId], vouched: &Vouched) -> Result<(), Error> {
        if trusted.is_empty() {
            return Ok(());
        }
        let mut held = Vec::new();
        let note = |Known { binding, life, .. }| {
            // One that is live has been brought back while the others were being signed.
            if life != Life::Gone && trusted.contains(&binding.key) && !vouched.contains(&binding) {
                held.push(binding);
            }
        };
        let span = Span::Prefix(format!("/{}/", self.label()));
        self.registry().survey_between(u64::MAX..u64::MAX, span, note).await?;
        let tables = self.tables().await?;
        trusted.iter().try_for_each(|&id| check_valid(&tables, id))?;
        if !held.is_empty() && self.ledger.is_absent() {
            return Err(Error::NoRecord(held.len()));
        }
        self.vouch_for(Grounds::Trust, held).await
    }

    /// An expiry ends with the key that set it. One whose key is revoked already may be a thief's.
    async fn take_over_expiries(
        &self,
        scope: Scope,
        trusted: &[KeyId],
        resigned: &mut Resigned,
    ) -> Result<(), Error> {
        let tables = self.tables().await?;
        let prefix = self.prefix(&tables)?;
        let paused = self.registry().restrictions(self.label()).await?.paused_expiries;
        let replacement = Replacement { tables: &tables, new: self.key(), scope, trusted };
        let replaced = replacement.keys();
        let is_due = |old| replaced.contains(&old) && tables.outranks(self.key(), old);
        for (folder, expiry) in self.registry().expiries(prefix.trim_end_matches('/')).await? {
            let Some(old) = expiry.key.filter(|old| is_due(*old)) else { continue };
            if paused.contains(&folder) {
                resigned.paused_expiries.push(folder);
                continue;
            }
            let after = Duration::from_secs(expiry.seconds);
            match self.registry().set_expiry(folder.clone(), Some(after)).await {
                Ok(()) => resigned.expiries.push(folder),
                Err(RegistryError::Refused(Refusal::Forbidden))
                    if !replacement.reaches_all_of(old) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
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

    /// Whether a release needs one of `left` whose key is revoked. If the registry is in doubt and
    /// there is no manifest to read, it may.
    async fn needs_offline(&self, release: &Name, left: &HashSet<&Name>) -> Result<bool, Error> {
        let Some(known) = self.registry().known(release).await? else { return Ok(false) };
        let tables = self.tables().await?;
        // One that is served anyway must not be left to a key that is about to be revoked.
        if !tables.is_revoked(known.binding.key) {
            return Ok(false);
        }
        let mut offline = Vec::new();
        let note = |file: Known, membership: Membership| {
            let Binding { name, key, .. } = file.binding;
            // The release was whole without it, and a thief can add one.
            let is_late_part = membership == Membership::Part && file.first > known.first;
            let may_need =
                membership.may_be_needed() && !is_short_cut(release, &name) && !is_late_part;
            if may_need && tables.is_revoked(key) && left.contains(&name) {
                offline.push((name, membership));
            }
        };
        self.registry().members(release, note).await?;
        if offline.is_empty() || offline.iter().any(|(_, of)| *of != Membership::InDoubt) {
            return Ok(!offline.is_empty());
        }
        let listed = self.origins().await?.files_of(&known.binding).await.ok();
        Ok(listed.is_none_or(|listed| offline.iter().any(|(name, _)| listed.contains(name))))
    }

    /// Reads this machine's record of what it has signed.
    pub async fn vouched(&self) -> Result<Vouched, Error> {
        let ledger = self.ledger.clone();
        blocking(move || ledger.read().map_err(unreadable(ledger.path()))).await
    }

    /// Signs these bindings under this key, in order, on the caller's word that they are the
    /// owner's. Names that are not live are passed over. [`Error::Unstored`] says that all but its
    /// names have been signed.
    pub async fn take_over(&self, bindings: Vec<Binding>) -> Result<(), Error> {
        let work = |origins| self.take_over_at(origins, bindings.clone());
        self.origins().await?.despite_removals(self.registry(), work).await
    }

    async fn take_over_at(&self, origins: Origins, bindings: Vec<Binding>) -> Result<(), Error> {
        let located = origins.locate(bindings, |binding| &binding.name).await?;
        let mut unstored = Vec::new();
        let mut is_any_lost = false;
        for (origins, together) in located {
            match self.take_over_in_one_group(&origins, together).await {
                Err(Error::Unstored { names, is_lost }) => {
                    unstored.extend(names);
                    is_any_lost |= is_lost;
                }
                signed => signed?,
            }
        }
        if unstored.is_empty() {
            return Ok(());
        }
        Err(Error::Unstored { names: unstored, is_lost: is_any_lost })
    }

    async fn take_over_in_one_group(
        &self,
        origins: &Origins,
        mut bindings: Vec<Binding>,
    ) -> Result<(), Error> {
        match self.commit_again(origins, bindings.clone()).await {
            Err(error) if error.is_for_lack_of_bytes() => {}
            signed => return signed,
        }
        let scarce = origins.census(parts_of(&bindings), Mode::Real).await?;
        let mut verdict = scarce.check(&bindings);
        bindings.retain(|it| !scarce.hits(it));
        if let Err(Error::Unstored { names, .. }) = &mut verdict {
            names.extend(self.drop_broken(&mut bindings, names).await?);
        }
        self.commit_again(origins, bindings).await.and(verdict)
    }

    async fn commit_again(&self, origins: &Origins, bindings: Vec<Binding>) -> Result<(), Error> {
        if bindings.is_empty() {
            return Ok(());
        }
        let plan =
            Plan { group: origins.group(), ..Plan::new(self.sign_again(bindings), Vec::new()) };
        self.send(plan, [].into(), self.tables().await?, Mode::Real).await.map(drop)
    }

    /// Adds names that are bound already to this machine's record, on the caller's word that they are
    /// the owner's.
    pub async fn vouch_for(&self, grounds: Grounds, bindings: Vec<Binding>) -> Result<(), Error> {
        if bindings.is_empty() {
            return Ok(());
        }
        let ledger = self.ledger.clone();
        let written = blocking(move || ledger.record_on(grounds, &bindings)).await;
        written.map_err(|cause| Error::Record { path: self.ledger.path().to_owned(), cause })
    }

    /// Records names whose sources a publish has found bound already. A read-only key folder does
    /// not stop it, since the sources can vouch for them too.
    pub(crate) async fn adopt(&self, bindings: Vec<Binding>) {
        let ledger = self.ledger.clone();
        let bindings = blocking(move || ledger.lacking(bindings)).await;
        if let Err(error) = self.vouch_for(Grounds::Own, bindings).await {
            tracing::warn!("{error}, so these names stay out of the record");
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
