//! The parts of the ledger that came with the rules of level 2.
//!
//! They are stored as a list of tagged sections, and one that is missing has its default. So a later
//! version adds a part with a field and a variant, and needs no new format of the ledger or image.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ridgeline_proof::catalogue::Head;
use ridgeline_proof::merkle::Frontier;
use ridgeline_proof::{Hash, KeyId, Label, Name, NameId, Seats, UploadId};
use ridgeline_registry_client::MirrorBook;
use serde::{Deserialize, Serialize};

use super::authority::Signatures;
use super::fences::Fence;
use super::rules::staging::Staging;

/// Each entry of the log clones this, so put what is large behind an `Arc`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<Section>", into = "Vec<Section>")]
pub(crate) struct Sections {
    /// The head of the log of facts.
    pub(crate) facts: Head,
    /// The keys that can only add names.
    pub(crate) add_only_keys: Arc<BTreeSet<KeyId>>,
    /// The folders whose expiry came from a backup, and has not been set since.
    pub(crate) paused_expiries: Arc<BTreeSet<Name>>,
    /// For each expiry that a folder's key has taken over, the keys that had it before.
    pub(super) former_setters: Arc<BTreeMap<Name, BTreeSet<KeyId>>>,
    /// Each key that a later one has begun to replace, with that one.
    pub(super) replaced_keys: Arc<BTreeSet<(KeyId, KeyId)>>,
    pub(crate) seats: Seats,
    pub(super) signatures: Arc<Signatures>,
    /// The origins that may know of changes that a restore has lost, or else the cores.
    pub(super) awaited_origins: Arc<BTreeSet<Label>>,
    /// The size of the catalogue when the first seats took over.
    pub(super) entries_before_seats: u64,
    /// Oldest first.
    pub(super) fences: Arc<Vec<Fence>>,
    /// Names that a restore has lost, and that had been withdrawn.
    pub(super) barred: Arc<BTreeSet<NameId>>,
    /// The size of the catalogue when a name was first freed under the rules of level 3. Compactions keep
    /// the freeings from there on. Some seats may have dropped earlier ones, and all must find the same gaps.
    pub(crate) frees_kept_from: Option<u64>,
    /// Of every entry since the rules of level 4 came into force.
    pub(super) log_hash: Hash,
    /// The uploads whose commits are staged, and not all bound.
    pub(super) stagings: Arc<BTreeMap<UploadId, Staging>>,
    pub(super) mirrors: Arc<MirrorBook>,
}

/// New variants go at the end.
#[derive(Serialize, Deserialize)]
enum Section {
    Facts(Head),
    AddOnlyKeys(Arc<BTreeSet<KeyId>>),
    PausedExpiries(Arc<BTreeSet<Name>>),
    Seats(Seats),
    Signatures(Arc<Signatures>),
    AwaitedOrigins(Arc<BTreeSet<Label>>),
    EntriesBeforeSeats(u64),
    Fences(Arc<Vec<Fence>>),
    Barred(Arc<BTreeSet<NameId>>),
    FormerSetters(Arc<BTreeMap<Name, BTreeSet<KeyId>>>),
    ReplacedKeys(Arc<BTreeSet<(KeyId, KeyId)>>),
    FreesKeptFrom(u64),
    LogHash(Hash),
    Stagings(Arc<BTreeMap<UploadId, Staging>>),
    Mirrors(Arc<MirrorBook>),
}

impl Default for Sections {
    fn default() -> Self {
        Self {
            facts: Head::of(&Frontier::default()),
            add_only_keys: Arc::default(),
            paused_expiries: Arc::default(),
            former_setters: Arc::default(),
            replaced_keys: Arc::default(),
            seats: Seats::default(),
            awaited_origins: Arc::default(),
            signatures: Arc::default(),
            entries_before_seats: 0,
            fences: Arc::default(),
            barred: Arc::default(),
            frees_kept_from: None,
            log_hash: Hash::ZERO,
            stagings: Arc::default(),
            mirrors: Arc::default(),
        }
    }
}

impl From<Vec<Section>> for Sections {
    fn from(stored: Vec<Section>) -> Self {
        let mut sections = Self::default();
        for section in stored {
            match section {
                Section::Facts(head) => sections.facts = head,
                Section::AddOnlyKeys(keys) => sections.add_only_keys = keys,
                Section::PausedExpiries(folders) => sections.paused_expiries = folders,
                Section::FormerSetters(keys) => sections.former_setters = keys,
                Section::ReplacedKeys(keys) => sections.replaced_keys = keys,
                Section::AwaitedOrigins(origins) => sections.awaited_origins = origins,
                Section::Fences(fences) => sections.fences = fences,
                Section::Barred(names) => sections.barred = names,
                Section::FreesKeptFrom(size) => sections.frees_kept_from = Some(size),
                Section::LogHash(hash) => sections.log_hash = hash,
                Section::Stagings(stagings) => sections.stagings = stagings,
                Section::Mirrors(mirrors) => sections.mirrors = mirrors,
                Section::Seats(seats) => sections.seats = seats,
                Section::Signatures(signatures) => sections.signatures = signatures,
                Section::EntriesBeforeSeats(entries) => sections.entries_before_seats = entries,
            }
        }
        sections
    }
}

/// Leave out a section that is empty. Replicas compare these bytes, and one that does not know the
/// section yet must arrive at the same.
impl From<Sections> for Vec<Section> {
    fn from(sections: Sections) -> Self {
        let mut stored = vec![Section::Facts(sections.facts)];
        if !sections.add_only_keys.is_empty() {
            stored.push(Section::AddOnlyKeys(sections.add_only_keys));
        }
        if !sections.paused_expiries.is_empty() {
            stored.push(Section::PausedExpiries(sections.paused_expiries));
        }
        if sections.seats.latest().is_some() {
            stored.push(Section::Seats(sections.seats));
        }
        if *sections.signatures != Signatures::default() {
            stored.push(Section::Signatures(sections.signatures));
        }
        if !sections.awaited_origins.is_empty() {
            stored.push(Section::AwaitedOrigins(sections.awaited_origins));
        }
        if sections.entries_before_seats > 0 {
            stored.push(Section::EntriesBeforeSeats(sections.entries_before_seats));
        }
        if !sections.fences.is_empty() {
            stored.push(Section::Fences(sections.fences));
        }
        if !sections.barred.is_empty() {
            stored.push(Section::Barred(sections.barred));
        }
        if !sections.former_setters.is_empty() {
            stored.push(Section::FormerSetters(sections.former_setters));
        }
        if !sections.replaced_keys.is_empty() {
            stored.push(Section::ReplacedKeys(sections.replaced_keys));
        }
        stored.extend(sections.frees_kept_from.map(Section::FreesKeptFrom));
        if sections.log_hash != Hash::ZERO {
            stored.push(Section::LogHash(sections.log_hash));
        }
        if !sections.stagings.is_empty() {
            stored.push(Section::Stagings(sections.stagings));
        }
        if !sections.mirrors.entries().is_empty() {
            stored.push(Section::Mirrors(sections.mirrors));
        }
        stored
    }
}
