//! A publisher's key and connections, and the steps of a publish.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use rayon::prelude::*;
use ridgeline_config::{Config, PublisherKey};
use ridgeline_control::{Credential, Identity};
use ridgeline_durable::blocking;
use ridgeline_proof::{Binding, KeyId, Kind, Label, Name, Publisher as Account, Tables, UploadId};
use ridgeline_registry_client::{
    Error as RegistryError, NameState, Outlook, Quota, Refusal, RegistryClient, Statement, Terms,
    Usage,
};
use tokio::sync::Semaphore;

use crate::batch::{self, Batcher};
use crate::groups::by_group;
use crate::item::Source;
use crate::ledger::{Ledger, machine_mark};
use crate::limits::{ATTEMPTS_MAX, PATIENCE, UPLOADS_MAX};
use crate::line::Lines;
use crate::live::NextVersion;
use crate::outlook::Heard;
use crate::plan::{self, Packing, Plan, roots_of};
use crate::progress::Listener;
use crate::stored::account_of;
use crate::succession::Succession;
use crate::upload::{Traffic, Upload};
use crate::{DeltaPremise, Error, Item, Progress, Relations, Stage};

/// What a publish did, or would do.
#[derive(Clone, Debug, Default)]
pub struct Published {
    /// The binding of each item, in order.
    pub bindings: Vec<Binding>,
    /// How many of the names were not yet bound under a valid key.
    pub new_names: usize,
    /// The trees that those names need.
    pub new_trees: usize,
    /// The length of those trees' payloads.
    pub new_bytes: u64,
    /// The payload bytes that one origin lacked, before they are packed. It lacks none that it has in any
    /// of the publisher's trees, or can make from those.
    pub bytes_to_send: u64,
    /// What was sent for those, to all origins together.
    pub bytes_sent: u64,
}

/// Whether a publish changes anything.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Mode {
    Real,
    Dry,
}

/// Publishes under one key. Clones share their links, and any number of calls may overlap: large
/// ones take turns, and small ones are gathered into batches.
#[derive(Clone)]
pub struct Publisher {
    label: Label,
    pub(crate) identity: Identity,
    registry: RegistryClient,
    pub(crate) ledger: Ledger,
    pub(crate) patience: Duration,
    packing: Packing,
    pub(crate) terms: Arc<Terms>,
    pub(crate) premises: Arc<[DeltaPremise]>,
    pub(crate) relations: Arc<Relations>,
    pub(crate) listener: Listener,
    pub(crate) lines: Lines,
    pub(crate) heard: Arc<Heard>,
    /// See [`Publisher::era`]. It outlasts a change of key.
    pub(crate) era: Arc<parking_lot::Mutex<Option<u64>>>,
    /// Shared only by clones with the same settings, since a batch has one set of them.
    pub(crate) batcher: Arc<Batcher>,
    uploads: Arc<Semaphore>,
    pub(crate) succession: Option<Arc<Succession>>,
    /// Set for the publish of a live playlist's version that also moves its channel.
    pub(crate) next_version: Option<Arc<NextVersion>>,
}

impl Publisher {
    /// Takes the publisher's key from `RIDGELINE_KEY`, or else its newest key that is not revoked
    /// from the config's key folder.
    pub async fn connect(config: &Config, publisher: &Label) -> Result<Self, Error> {
        Self::connect_within(config, publisher, PATIENCE).await
    }

    /// Like [`Publisher::connect`], followed by [`Publisher::with_patience`], but at once.
    pub async fn connect_within(
        config: &Config,
        publisher: &Label,
        patience: Duration,
    ) -> Result<Self, Error> {
        Self::first_valid(config, publisher, config.publisher_keys(publisher)?, patience).await
    }

    /// Like [`Publisher::connect_within`], but passes over keys that are limited to a folder that
    /// `name` is not in.
    pub async fn connect_for(
        config: &Config,
        name: &Name,
        patience: Duration,
    ) -> Result<Self, Error> {
        Self::first_valid(config, &name.publisher(), keys_for(config, name)?, patience).await
    }

    /// `keys` is not empty.
    pub(crate) async fn first_valid(
        config: &Config,
        publisher: &Label,
        keys: Vec<PublisherKey>,
        patience: Duration,
    ) -> Result<Self, Error> {
        let mut why = None;
        for key in keys {
            let candidate = Self::with_key(config, publisher, key)?.with_patience(patience);
            match candidate.own_tables().await {
                Err(error @ Error::Revoked(_)) => _ = why.get_or_insert(error),
                // A restored registry does not know the keys that were granted after its backup.
                Err(error) if matches!(error.refusal(), Some(Refusal::UnknownKey(_))) => {
                    why.get_or_insert(error);
                }
                checked => return checked.map(|_| candidate),
            }
        }
        Err(why.expect("there is a key, and it failed"))
    }

    fn with_key(config: &Config, publisher: &Label, key: PublisherKey) -> Result<Self, Error> {
        let identity = Identity::new(config.anchor, key.secret, Credential::Publisher(key.grant))?;
        let registry = RegistryClient::new(identity.clone(), config.registries()?.to_vec());
        Ok(Self {
            label: publisher.clone(),
            registry: registry.with_seating(config.seating()?).with_outbox(config.outbox.is_some()),
            identity,
            ledger: Ledger::of(config, publisher),
            patience: PATIENCE,
            packing: Packing::Shared,
            terms: Arc::new(Terms { machine: Some(machine_mark(config)), ..Terms::default() }),
            premises: Arc::default(),
            relations: Arc::default(),
            listener: Arc::new(|_| {}),
            lines: Lines::default(),
            heard: Arc::default(),
            era: Arc::default(),
            batcher: Arc::default(),
            uploads: Arc::new(Semaphore::new(UPLOADS_MAX)),
            succession: None,
            next_version: None,
        })
    }

    /// Takes the key and the links of `other`, and keeps its own settings.
    pub(crate) fn with_key_of(self, other: &Self) -> Self {
        let Self { identity, registry, lines, heard, .. } = other.clone();
        Self { identity, registry: registry.with_patience(self.patience), lines, heard, ..self }
    }

    /// Sets how long the registry or an origin may make no progress. The default is 20 s.
    pub fn with_patience(self, patience: Duration) -> Self {
        let registry = self.registry.with_patience(patience);
        Self { registry, patience, batcher: Arc::default(), ..self }
    }

    /// Gives every file trees of its own. Each then costs relays a signature check.
    pub fn with_separate_trees(self) -> Self {
        Self { packing: Packing::Separate, batcher: Arc::default(), ..self }
    }

    /// Reports progress to `listener`, from any thread.
    pub fn with_progress(self, listener: impl Fn(Progress) + Send + Sync + 'static) -> Self {
        Self { listener: Arc::new(listener), batcher: Arc::default(), ..self }
    }

    /// Says what the next publish is, for the registry's record. The release then owns exactly the
    /// items of that publish. Without this, every name that is already under it is in doubt.
    pub fn with_statement(self, statement: Statement) -> Self {
        self.stating(Some(statement))
    }

    pub(crate) fn stating(self, statement: Option<Statement>) -> Self {
        let terms = Terms { statement, ..Terms::clone(&self.terms) };
        Self { terms: Arc::new(terms), batcher: Arc::default(), ..self }
    }

    /// Says what the deltas of the next publish were made under. None is then committed whose base
    /// has become paid since.
    pub fn with_premises(self, premises: Vec<DeltaPremise>) -> Self {
        Self { premises: premises.into(), batcher: Arc::default(), ..self }
    }

    /// Says how the items of the next publish follow from each other and from published names, so that origins
    /// can make most of them.
    pub fn with_relations(self, relations: Relations) -> Self {
        Self { relations: Arc::new(relations), batcher: Arc::default(), ..self }
    }

    /// Lets it publish names again that are retired, or that the operator has purged. Otherwise it
    /// refuses them, since a job that is run again must not undo that.
    pub fn with_revival(self) -> Self {
        let terms = Terms { may_revive_purged: true, ..Terms::clone(&self.terms) };
        Self { terms: Arc::new(terms), batcher: Arc::default(), ..self }
    }

    /// Whose names it publishes.
    pub fn label(&self) -> &Label {
        &self.label
    }

    /// The key that it signs with.
    pub fn key(&self) -> KeyId {
        self.identity.secret().public().id()
    }

    /// The registry, as this publisher: for channels, listings and retiring.
    pub fn registry(&self) -> &RegistryClient {
        &self.registry
    }

    /// Publishes the items. `Ok` is the acknowledgement: a majority of origins has every byte on
    /// disk, and the registry has committed every name.
    ///
    /// No name is committed until all are known to be free and all bytes are stored. The registry then
    /// binds them all, in order, even if this process dies. So the last name implies the rest. If the items are
    /// spread over several origin groups, that holds for those of each group.
    pub async fn publish(&self, items: Vec<Item>) -> Result<Published, Error> {
        let (sources, mut attempts) = (self.open(items).await?, 1);
        loop {
            let signer = self.as_last_renewed();
            let checked = async {
                // Boxed, or a caller's future could be nested past the compiler's limit.
                let published = Box::pin(signer.publish_once(sources.clone())).await?;
                let lost = signer.lost_file(&published).await?;
                lost.map_or(Ok(published), |name| Err(Error::Withdrawn(name)))
            };
            match checked.await {
                Err(Error::Withdrawn(_)) if attempts < ATTEMPTS_MAX => attempts += 1,
                // Another key has just bound one of the names, so the next attempt finds it published.
                Err(error)
                    if matches!(error.refusal(), Some(Refusal::AddOnly(_))) && attempts == 1 =>
                {
                    attempts += 1;
                }
                Err(error) if attempts == ATTEMPTS_MAX => return Err(error),
                Err(error @ Error::Registry(RegistryError::Unavailable { .. })) => {
                    return Err(error);
                }
                Err(error) => {
                    // A batch is signed by the call that carries it, whose key may be older than ours.
                    let failed = match error {
                        Error::Revoked(key) | Error::Replaced(key) => key,
                        _ => signer.key(),
                    };
                    if self.renewed().await.key() == failed {
                        return Err(error);
                    }
                    attempts += 1;
                }
                Ok(published) => return self.hand_over(&published).await.map(|()| published),
            }
        }
    }

    async fn publish_once(&self, sources: Sources) -> Result<Published, Error> {
        if batch::is_small(&sources) {
            return self.publish_in_batch(sources).await;
        }
        let _turn = self.uploads.acquire().await;
        Ok(self.publish_sources(sources, Mode::Real).await?.0)
    }

    /// A file of a live release that was retired between the last look at it and the release's commit.
    async fn lost_file(&self, published: &Published) -> Result<Option<Name>, Error> {
        if published.bindings.iter().all(|binding| binding.kind != Kind::Release) {
            return Ok(None);
        }
        let names = Vec::from_iter(published.bindings.iter().map(|it| it.name.clone()));
        let states = self.registry.look_up_to_bind(&names).await?;
        let (mut is_release_live, mut lost) = (false, None);
        for (name, state) in names.into_iter().zip(states) {
            match state {
                NameState::Bound(binding) => is_release_live |= binding.kind == Kind::Release,
                _ => lost = Some(name),
            }
        }
        Ok(lost.filter(|_| is_release_live))
    }

    /// Hashes the items, checks their names and asks the origins what they lack and whether that
    /// fits, but sends and changes nothing.
    pub async fn dry_run(&self, items: Vec<Item>) -> Result<Published, Error> {
        Ok(self.publish_sources(self.open(items).await?, Mode::Dry).await?.0)
    }

    async fn open(&self, items: Vec<Item>) -> Result<Sources, Error> {
        self.check_names(&items)?;
        let open = |item| Source::new(item).map(Arc::new);
        let sources: Result<Vec<_>, _> =
            blocking(move || items.into_par_iter().map(open).collect()).await;
        sources.map(Sources::from)
    }

    /// Also says of each source whether its name is new.
    pub(crate) async fn attempt(
        &self,
        sources: Sources,
        mode: Mode,
    ) -> Result<(Published, Vec<bool>), Error> {
        if let Some(first) = sources.first() {
            self.call_ahead(&first.item.name);
        }
        let group = self.learn_hashes(&sources).await?;
        let (Self { identity, packing, listener, .. }, hashed) = (self.clone(), sources.clone());
        let build = move || plan::build(&hashed, identity.secret(), packing, &*listener);
        let plan = blocking(build).await?;
        let ours = &plan.bindings;
        let names: Vec<_> = ours.iter().map(|binding| binding.name.clone()).collect();
        let Outlook { tables, balance, states, .. } = self.outlook(Vec::new(), &names).await?;
        if by_group(self.account(&tables)?, &names, |name| name).len() > 1 {
            return Err(Refusal::SeveralGroups.into());
        }
        self.check_revival(ours, &states).await?;

        // The registry gives a held name its old trees back, unless their key is revoked.
        let repacked = ours.iter().zip(&states).filter(|(ours, state)| {
            matches!(state, NameState::Retired(old) if !old.same_trees(ours) && !tables.is_revoked(old.key))
        });
        let held = self.held_among(repacked.map(|it| it.0.name.clone()).collect(), ours).await?;
        let live = Vec::from_iter(states.iter().map(|it| matches!(it, NameState::Bound(_))));
        let keep = |(ours, state)| kept_binding(ours, state, &tables, &held);
        let earlier = ours.iter().zip(states).map(keep).collect::<Result<Vec<_>, _>>()?;
        let Plan { bindings: ours, mut trees, .. } = self.repack(plan, &sources, &earlier).await?;

        let (mut bindings, mut new, mut is_new) = (Vec::new(), Vec::new(), Vec::new());
        let (mut added, mut kept, mut standing) = (Usage::default(), Vec::new(), Vec::new());
        for ((ours, earlier), is_live) in ours.into_iter().zip(earlier).zip(live) {
            if !is_live {
                added = added + Usage::of(&ours);
            }
            let is_standing = is_live && earlier.is_some();
            is_new.push(!is_standing);
            match is_standing {
                true => standing.push(ours.name.clone()),
                false => new.push(ours.clone()),
            }
            kept.extend(earlier.clone());
            bindings.push(earlier.unwrap_or(ours));
        }
        balance.check_room(&self.quota(&tables)?, added)?;
        let needed = roots_of(&new);
        trees.retain(|tree| needed.contains(&tree.root));
        let plan =
            Plan { standing, group, has_spare_trees: !held.is_empty(), ..Plan::new(new, trees) };
        let (new_names, new_trees, new_bytes) =
            (plan.bindings.len(), plan.trees.len(), plan.bytes());

        // A held name stays in its group, and its trees may now be sent to another.
        let sends = if self.account(&tables)?.pool.is_empty() { needed } else { HashSet::new() };
        let mut sent = self.mend(kept.clone(), &sends, &sources, mode).await?;
        if mode == Mode::Real {
            self.adopt(kept).await;
        }
        if !plan.trees.is_empty() {
            let plan = self.derive(plan, &bindings).await?;
            sent.extend(self.send(plan, sources, tables, mode).await?);
        }
        let bytes_to_send = sent.iter().map(|it| it.lacked).max().unwrap_or(0);
        let bytes_sent = sent.iter().map(|it| it.sent).sum();
        let published =
            Published { bindings, new_names, new_trees, new_bytes, bytes_to_send, bytes_sent };
        Ok((published, is_new))
    }

    /// The commit would be refused too, but only after origins had been sent the bytes again.
    async fn check_revival(&self, ours: &[Binding], states: &[NameState]) -> Result<(), Error> {
        if self.terms.may_revive_purged {
            return Ok(());
        }
        let mut retired = Vec::new();
        for (ours, state) in ours.iter().zip(states) {
            let NameState::Retired(old) = state else { continue };
            if !old.same_content(ours) {
                return Err(Refusal::Conflict(old.name.clone()).into());
            }
            retired.push(old.name.clone());
        }
        self.registry.check_unpurged(&retired).await?;
        match self.terms.first_revived(ours, &retired) {
            Some(name) => Err(Refusal::Retired(name.clone()).into()),
            None => Ok(()),
        }
    }

    /// Uploads and commits a plan, or in a dry run weighs it. Gives the bytes for each origin.
    pub(crate) async fn send(
        &self,
        plan: Plan,
        sources: Sources,
        tables: Tables,
        mode: Mode,
    ) -> Result<Vec<Traffic>, Error> {
        if mode == Mode::Real {
            return self.upload(Arc::new(plan), sources, tables).await;
        }
        let mut survey = self.start_upload(&Arc::new(plan), &tables, mode).await?;
        survey.store().await?;
        Ok(survey.sent().collect())
    }

    fn check_names(&self, items: &[Item]) -> Result<(), Error> {
        let mut seen = HashSet::with_capacity(items.len());
        items.iter().try_for_each(|Item { name, .. }| match name {
            name if name.publisher() != self.label => {
                Err(Error::OtherPublisher { name: name.clone(), publisher: self.label.clone() })
            }
            name if !seen.insert(name) => Err(Error::Repeated(name.clone())),
            _ => Ok(()),
        })
    }

    pub(crate) fn account<'a>(&self, tables: &'a Tables) -> Result<&'a Account, Refusal> {
        account_of(tables, &self.label)
    }

    /// How far this key may fill the account.
    pub fn quota(&self, tables: &Tables) -> Result<Quota, Refusal> {
        let account = self.account(tables)?;
        let grant = tables.keys.get(&self.key()).and_then(|row| row.grant.peek_unverified().ok());
        Ok(match grant.and_then(|grant| grant.folder) {
            Some(_) => Quota::of_folder_key(account),
            None => Quota::of(account),
        })
    }

    /// Gives the bytes that each origin took, in each attempt.
    async fn upload(
        &self,
        plan: Arc<Plan>,
        sources: Sources,
        mut tables: Tables,
    ) -> Result<Vec<Traffic>, Error> {
        let (mut attempts, mut sent) = (0, Vec::new());
        loop {
            let mut upload = self.start_upload(&plan, &tables, Mode::Real).await?;
            let outcome = self.see_through(&mut upload, &plan, &sources).await;
            attempts += 1;
            sent.extend(upload.sent());
            let Err(error) = outcome else { return Ok(sent) };
            // Too few receipts from what was a majority means that the group has changed.
            let is_outdated =
                matches!(error.refusal(), Some(Refusal::Aborted | Refusal::TooFewReceipts { .. }))
                    || plan.has_lost_trees(&error)
                    || matches!(error, Error::NoMajority { .. })
                        && self.has_other_groups(&plan, &tables).await;
            if !is_outdated || attempts == ATTEMPTS_MAX {
                return Err(self.give_up(upload, error).await);
            }
            tables = self.own_tables().await?;
        }
    }

    async fn see_through(
        &self,
        upload: &mut Upload,
        plan: &Arc<Plan>,
        sources: &Sources,
    ) -> Result<(), Error> {
        upload.store().await?;
        if !sources.is_empty() && !plan.bindings.is_empty() {
            let (ledger, plan, sources) = (self.ledger.clone(), plan.clone(), sources.clone());
            let total = sources.iter().map(|source| source.length).sum();
            (self.listener)(Progress { stage: Stage::Checking, done: 0, total });
            blocking(move || vouch(&ledger, &plan, &sources)).await?;
            (self.listener)(Progress { stage: Stage::Checking, done: total, total });
            self.check_not_succeeded().await?;
        }
        upload.commit().await?;
        upload.linger().await;
        if plan.has_spare_trees {
            self.abort(upload.id()).await;
        }
        Ok(())
    }

    /// Frees the trees of an upload that can never commit. Others stay, for a rerun to resume.
    pub(crate) async fn give_up(&self, upload: Upload, error: Error) -> Error {
        let id = upload.id();
        drop(upload);
        let is_hopeless = matches!(error, Error::Changed(_) | Error::Withdrawn(_) | Error::BecamePaid(_))
            || matches!(error, Error::Replaced(_))
            // Its names are published again, in other trees.
            || self.next_version.is_some() && error.refusal().is_some()
            // It has lost a race for the last room, and would keep the quota overfull.
            || error.refusal().is_some_and(Refusal::is_over_bytes)
            || matches!(
                error.refusal(),
                Some(
                    Refusal::Conflict(_)
                        | Refusal::Purged(_)
                        | Refusal::Barred(_)
                        | Refusal::Retired(_)
                        | Refusal::ChannelClash(_)
                        | Refusal::UnknownName(_)
                )
            );
        if is_hopeless {
            self.abort(id).await;
        }
        error
    }

    /// Has origins delete those of an upload's trees that no name has. What it has committed stays.
    async fn abort(&self, upload: UploadId) {
        if let Err(error) = self.registry.abort(upload).await {
            tracing::debug!(%error, "cannot abort an upload; origins will collect it later");
        }
    }

    /// The registry's tables, if they still allow our key.
    pub(crate) async fn tables(&self) -> Result<Tables, Error> {
        let tables = self.registry.tables().await?;
        match tables.keys.get(&self.key()) {
            None => Err(Refusal::UnknownKey(self.key()).into()),
            Some(row) if row.is_revoked() => Err(Error::Revoked(row.id)),
            Some(_) => Ok(tables),
        }
    }
}

/// The machine's keys that may sign `name`, in the order in which to try them. There is at least one.
pub(crate) fn keys_for(config: &Config, name: &Name) -> Result<Vec<PublisherKey>, Error> {
    let publisher = name.publisher();
    let obstacle = |key: &PublisherKey| {
        key.grant.peek_unverified().ok()?.folder.filter(|folder| !name.is_under(folder))
    };
    let (keys, others): (Vec<_>, Vec<_>) =
        config.publisher_keys(&publisher)?.into_iter().partition(|key| obstacle(key).is_none());
    match others.first().and_then(obstacle).filter(|_| keys.is_empty()) {
        Some(folder) => Err(Refusal::OutsideFolder(folder).into()),
        None => Ok(keys),
    }
}

/// The sources of a plan. None if it only signs stored trees again.
pub(crate) type Sources = Arc<[Arc<Source>]>;

/// The earlier binding of our content, if the name is to keep it.
fn kept_binding(
    ours: &Binding,
    state: NameState,
    tables: &Tables,
    held: &HashSet<Name>,
) -> Result<Option<Binding>, Error> {
    match state {
        NameState::Bound(theirs) | NameState::Retired(theirs) if !theirs.same_content(ours) => {
            Err(Refusal::Conflict(theirs.name).into())
        }
        NameState::Bound(theirs) if !tables.is_revoked(theirs.key) => Ok(Some(theirs)),
        NameState::Retired(theirs) if held.contains(&theirs.name) => Ok(Some(theirs)),
        _ => Ok(None),
    }
}

/// The last step before a commit. A read-only key folder does not stop a publish, since the
/// sources can vouch for it too.
fn vouch(ledger: &Ledger, plan: &Plan, sources: &Sources) -> Result<(), Error> {
    sources.par_iter().try_for_each(|source| source.check_unchanged())?;
    if let Err(error) = ledger.record(&plan.bindings) {
        let path = ledger.path().display();
        tracing::warn!("cannot write {path} ({error}), so `key resign` will skip these names");
    }
    Ok(())
}
