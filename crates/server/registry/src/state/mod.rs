//! The state machine, and its files.
//!
//! | File | Holds |
//! |---|---|
//! | `ledger` | The last saved [`Ledger`]. The log is replayed from there. |
//! | `catalogue/` | The catalogue, synced at least as far as that ledger's head |
//! | `facts/` | The log of facts, which only replicas hold, synced as far |
//! | `names.redb` | An index of both |
//! | `set-aside/` | A state that differed from the other replicas', kept for a post-mortem |

mod authority;
mod fences;
mod fingerprint;
mod image;
mod index;
mod ledger;
mod log_hash;
mod logs;
mod mirrors;
mod names;
mod orders;
mod pages;
mod proposal;
mod quotas;
mod recent;
mod records;
mod restores;
pub(crate) mod rules;
mod runs;
mod seats;
mod sections;
mod served;
mod sheets;
mod succession;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use arc_swap::ArcSwap;
use openraft::EntryPayload;
use parking_lot::{Mutex, RwLock};
use ridgeline_catalogue::Catalogue;
use ridgeline_durable::{if_present, state_file, sync_folder};
use ridgeline_proof::catalogue::{Entry, Head};
use ridgeline_proof::{Audience, Bulletin, Hash, PublicKey, Time};
use ridgeline_registry_client::{Refusal, SignedOrder};
use tempfile::TempPath;

use self::fingerprint::Outline;
pub(crate) use self::image::{ImageWriter, frame, read_frame, read_image_ledger};
use self::index::Index;
pub(crate) use self::index::try_redb;
use self::ledger::Raised;
pub(crate) use self::ledger::{Ledger, LedgerV1};
pub(crate) use self::log_hash::log_hash_after;
pub(crate) use self::logs::Logs;
pub(crate) use self::names::Names;
pub(crate) use self::orders::Age;
pub(crate) use self::proposal::{Action, Encoded, Proposal, Step, Stored};
pub(crate) use self::quotas::watch_quotas;
use self::rules::{Draft, Failure};
use self::sections::Sections;
pub(crate) use self::served::{Page, ServedBook, SumsWriter};
use crate::limits::DIGESTS_KEPT;
use crate::limits::{APPLY_TIME_PER_NAME_MAX, BULK_NAMES_MIN};
use crate::raft::{LogEntry, StoredMembership};

/// The latest rules that this program can apply. Versions 0.2 to 0.6 have levels 0 to 4. A
/// group stays at its level until an [`Action::Raise`], which is proposed only when every replica
/// knows the next.
pub(crate) const LEVEL: u8 = 4;

/// The lowest level of control links at which a replica knows the rules of this level.
pub(crate) const fn link_level_for(rules: u8) -> u8 {
    match rules {
        0 | 1 => rules,
        _ => rules + 1,
    }
}

/// The format of `ledger` at level 0.
const FORMAT: u8 = 2;
/// The same, followed by [`Raised`].
const FORMAT_RAISED: u8 = 4;
/// The same, followed by [`Sections`].
const FORMAT_SECTIONS: u8 = 5;
/// No release wrote this one.
const FORMAT_UNRELEASED: u8 = 3;
const INDEX: &str = "names.redb";

/// What became of a change.
pub(crate) type Outcome = Result<(), Refusal>;

/// One thread applies entries at a time. Methods that return [`io::Result`] may block.
pub(crate) struct State {
    anchor: PublicKey,
    folder: PathBuf,
    ledger: ArcSwap<Ledger>,
    saved: ArcSwap<Ledger>,
    saving: Mutex<()>,
    unsaved_bytes: AtomicUsize,
    /// What each entry of the last large change took to apply.
    time_per_entry: Mutex<Duration>,
    logs: Logs,
    index: ArcSwap<Index>,
    /// Where the index is, if not at [`INDEX`].
    trial_index: Option<TempPath>,
    is_rebuilding: AtomicBool,
    rebuilds: AtomicU64,
    /// Held for writing until the new ledger is out, so that a look-up never finds a name that the
    /// next bulletin would lack.
    appending: RwLock<()>,
    /// The latest ledgers, oldest first.
    digests: Mutex<VecDeque<Applied>>,
}

/// What is kept of a ledger, for the other replicas' questions.
struct Applied {
    digest: Hash,
    outline: Outline,
    /// With no nonces.
    bulletin: Bulletin,
    audience: Audience,
    log_hash: Hash,
    facts: u64,
    at: Time,
}

impl State {
    /// Opens the state as it was last saved.
    pub(crate) fn open(folder: &Path, anchor: PublicKey) -> io::Result<Self> {
        Self::open_with_index(folder, anchor, None)
    }

    /// Opens the state for entries that may never be committed. The index cannot forget an entry,
    /// so they go into a copy of it.
    pub(crate) fn open_for_trial(folder: &Path, anchor: PublicKey) -> io::Result<Self> {
        let copy = tempfile::NamedTempFile::new_in(folder)?.into_temp_path();
        if folder.join(INDEX).exists() {
            std::fs::copy(folder.join(INDEX), &copy)?;
        }
        Self::open_with_index(folder, anchor, Some(copy))
    }

    fn open_with_index(
        folder: &Path,
        anchor: PublicKey,
        trial_index: Option<TempPath>,
    ) -> io::Result<Self> {
        let (ledger, is_current) = read_ledger(&folder.join("ledger"))?;
        let ledger = Arc::new(ledger);
        let logs = Logs::open(folder)?;
        logs.cut_back_to(&ledger)?;
        let path = index_path(folder, &trial_index);
        let open_index = if is_current { Index::open } else { Index::rebuild };
        let (index, rebuilds) = match open_index(&path, &logs) {
            Err(error) if is_index_damage(&error, &logs) => {
                tracing::warn!(%error, "the index of names is damaged; rebuilding it");
                (Index::rebuild(&path, &logs)?, 1)
            }
            opened => (opened?, 0),
        };
        let state = Self {
            anchor,
            folder: folder.to_owned(),
            saved: ArcSwap::new(ledger.clone()),
            ledger: ArcSwap::default(),
            saving: Mutex::default(),
            unsaved_bytes: AtomicUsize::new(0),
            time_per_entry: Mutex::default(),
            logs,
            index: ArcSwap::from_pointee(index),
            trial_index,
            is_rebuilding: AtomicBool::new(false),
            rebuilds: AtomicU64::new(rebuilds),
            appending: RwLock::default(),
            digests: Mutex::default(),
        };
        state.sync_index(&ledger.catalogue)?;
        state.announce(ledger);
        Ok(state)
    }

    pub(crate) fn folder(&self) -> &Path {
        &self.folder
    }

    /// The state after the last entry applied.
    pub(crate) fn ledger(&self) -> Arc<Ledger> {
        self.ledger.load_full()
    }

    /// The state that a restart would begin from.
    pub(crate) fn saved(&self) -> Arc<Ledger> {
        self.saved.load_full()
    }

    pub(crate) fn unsaved_bytes(&self) -> usize {
        self.unsaved_bytes.load(Ordering::Relaxed)
    }

    pub(crate) fn catalogue(&self) -> &Catalogue {
        &self.logs.catalogue
    }

    /// Whether a read of the catalogue or of the facts has met damage.
    pub(crate) fn is_damaged(&self) -> bool {
        self.logs.is_damaged()
    }

    /// Whether the index has been found damaged, and is not yet whole again.
    pub(crate) fn is_rebuilding(&self) -> bool {
        self.is_rebuilding.load(Ordering::Relaxed)
    }

    /// Whether a change or a look-up is under way.
    pub(crate) fn is_busy(&self) -> bool {
        self.appending.is_locked()
    }

    /// How many times the index has been rebuilt since the state was opened.
    pub(crate) fn rebuilds(&self) -> u64 {
        self.rebuilds.load(Ordering::Relaxed)
    }

    /// The last entry applied that is no later than `sequence`, and the digest of the state then.
    /// `None` if that is too long ago.
    pub(crate) fn digest_at(&self, sequence: u64) -> Option<(u64, Hash)> {
        let digests = self.digests.lock();
        let found = digests.iter().rev().find(|kept| kept.bulletin.sequence <= sequence)?;
        Some((found.bulletin.sequence, found.digest))
    }

    /// The bulletin of the state after this entry, and when a later state replaced that, if one has.
    pub(crate) fn bulletin_at(
        &self,
        sequence: u64,
        nonces: Hash,
    ) -> Option<(Bulletin, Audience, Option<Time>)> {
        let digests = self.digests.lock();
        let place = digests.iter().rposition(|kept| kept.bulletin.sequence == sequence)?;
        let replaced = digests.get(place + 1).map(|next| next.at);
        Some((Bulletin { nonces, ..digests[place].bulletin }, digests[place].audience, replaced))
    }

    /// The hash of the log up to this entry, if this replica has had that state lately.
    pub(crate) fn log_hash_at(&self, sequence: u64) -> Option<Hash> {
        let digests = self.digests.lock();
        Some(digests.iter().rfind(|kept| kept.bulletin.sequence == sequence)?.log_hash)
    }

    /// Whether the catalogue and the facts of `ledger`, which it has had, begin with these.
    pub(crate) fn continues(&self, ledger: &Ledger, earlier: [Head; 2]) -> io::Result<bool> {
        let logs = [&self.logs.catalogue, &self.logs.facts];
        for ((log, own), earlier) in logs.into_iter().zip(ledger.heads()).zip(earlier) {
            if earlier.size > own.size || Head::of(&log.frontier(earlier.size)?) != earlier {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The bulletin of the state after this entry and its number of facts, unless it was left over `age` ago.
    pub(crate) fn recent_state(&self, sequence: u64, age: Duration) -> Option<(Bulletin, u64)> {
        let digests = self.digests.lock();
        let place = digests.iter().rposition(|kept| kept.bulletin.sequence == sequence)?;
        let is_recent = digests.get(place + 1).is_none_or(|next| Time::now() < next.at + age);
        is_recent.then_some((digests[place].bulletin, digests[place].facts))
    }

    /// The catalogue's size so long ago, or in the earliest state that is remembered.
    pub(crate) fn catalogue_size_ago(&self, age: Duration) -> u64 {
        let now = Time::now();
        let digests = self.digests.lock();
        let later = digests.partition_point(|kept| kept.at + age < now);
        digests.get(later.saturating_sub(1)).map_or(0, |kept| kept.bulletin.catalogue.size)
    }

    /// Reads the ledger and the names between two changes.
    pub(crate) fn read<T>(&self, read: impl Fn(&Ledger, &Names) -> io::Result<T>) -> io::Result<T> {
        self.mending(|| {
            let _between = self.appending.read();
            read(&self.ledger(), &Names::new(&self.logs, &self.index.load())?)
        })
    }

    /// The operator's order behind an entry of the catalogue. Call it within [`State::read`].
    pub(crate) fn purge_order(&self, position: u64) -> io::Result<(Option<SignedOrder>, u64)> {
        self.logs.purge_order(position)
    }

    /// The entries that an expiry should append now.
    pub(crate) fn foresee(&self, proposal: &Encoded) -> io::Result<Vec<Entry>> {
        self.read(|ledger, names| {
            let draft = Failure::split(Draft::foresee(names, ledger.clone(), proposal.decode()?))?;
            Ok(draft.map(|draft| draft.entries).unwrap_or_default())
        })
    }

    /// Applies the next entry of the log. Its effect can be read once this returns.
    pub(crate) fn apply(&self, entry: LogEntry) -> io::Result<Outcome> {
        self.mending(|| {
            let _appending = self.appending.write();
            let mut ledger = Ledger::clone(&self.ledger());
            let mut outcome = Ok(());
            match &entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Membership(voters) => {
                    ledger.membership =
                        StoredMembership::new(Some(entry.log_id.clone()), voters.clone());
                }
                EntryPayload::Normal(change) => {
                    self.unsaved_bytes.fetch_add(change.len(), Ordering::Relaxed);
                    let (began, size) = (Time::now(), ledger.catalogue.size);
                    outcome = self.apply_change(&mut ledger, change)?;
                    let entries = ledger.catalogue.size - size;
                    if entries >= BULK_NAMES_MIN as u64 {
                        *self.time_per_entry.lock() = (Time::now() - began) / entries as u32;
                    }
                }
            }
            ledger.applied = Some(entry.log_id.clone());
            ledger.hash_entry(&entry);
            ledger.settle_seats();
            self.announce(Arc::new(ledger));
            Ok(outcome)
        })
    }

    /// About how long a commit of so many names takes to apply.
    pub(crate) fn time_to_apply(&self, names: usize) -> Duration {
        (*self.time_per_entry.lock()).min(APPLY_TIME_PER_NAME_MAX) * names as u32
    }

    /// Makes `ledger` durable, unless a later one is already.
    pub(crate) fn save(&self, ledger: Arc<Ledger>) -> io::Result<()> {
        let _saving = self.saving.lock();
        if ledger.applied > self.saved().applied {
            self.unsaved_bytes.store(0, Ordering::Relaxed);
            self.logs.sync()?;
            let path = self.folder.join("ledger");
            match ledger.level() {
                0 => state_file::write(&path, FORMAT, &ledger)?,
                1 => state_file::write(&path, FORMAT_RAISED, &(&ledger, &ledger.raised))?,
                _ => {
                    let all = (&ledger, &ledger.raised, &ledger.sections);
                    state_file::write(&path, FORMAT_SECTIONS, &all)?;
                }
            }
            self.saved.store(ledger.clone());
            self.sync_index(&ledger.catalogue)?;
            if ledger.level() >= 1 {
                self.logs.pack(&ledger)?;
            }
        }
        Ok(())
    }

    /// The next piece of an image, or `None` at its end.
    pub(crate) fn image_piece(&self, image: &mut ImageWriter) -> io::Result<Option<Vec<u8>>> {
        image.next(&self.logs)
    }

    /// Appends the entries of an image that the catalogue lacks, and returns the image's ledger.
    /// The state is unusable until that ledger is given to [`State::replace`].
    pub(crate) fn load_image(&self, image: impl Read) -> io::Result<Ledger> {
        let (ledger, indexed) = std::thread::scope(|scope| {
            let _appending = self.appending.write();
            // The index is half of the work, so it has a thread of its own, a page behind.
            let (pages, queue) = mpsc::sync_channel::<(u64, Vec<Entry>)>(1);
            let index = self.index.load_full();
            let indexing = scope.spawn(move || {
                let added = queue.iter().try_for_each(|(first, new)| index.add(first, &new));
                queue.into_iter().for_each(drop);
                added
            });
            let send = move |first, entries| pages.send((first, entries)).map_err(io::Error::other);
            let ledger = image::read(image, &self.logs, send);
            (ledger, indexing.join().expect("indexing does not panic"))
        });
        match indexed {
            Err(error) if is_index_damage(&error, &self.logs) => self.rebuild_index(&error)?,
            indexed => indexed?,
        }
        let ledger = ledger?;
        self.mending(|| self.index.load().catch_up_with_facts(&self.logs))?;
        Ok(ledger)
    }

    /// Durably takes a later ledger that did not come from the log.
    pub(crate) fn replace(&self, ledger: Ledger) -> io::Result<()> {
        self.logs.check_heads(&ledger)?;
        let ledger = Arc::new(ledger);
        self.save(ledger.clone())?;
        self.digests.lock().clear();
        self.announce(ledger);
        Ok(())
    }

    fn announce(&self, ledger: Arc<Ledger>) {
        let mut digests = self.digests.lock();
        if digests.len() == DIGESTS_KEPT {
            digests.pop_front();
        }
        if ledger.applied.is_some() {
            let bulletin = ledger.bulletin(Hash::ZERO);
            let digest = ledger.digest();
            let outline = Outline::of(&ledger, digest);
            digests.push_back(Applied {
                digest,
                outline,
                bulletin,
                audience: ledger.audience(),
                log_hash: ledger.log_hash(),
                facts: ledger.sections.facts.size,
                at: Time::now(),
            });
        }
        self.ledger.store(ledger);
    }

    fn apply_change(&self, ledger: &mut Ledger, change: &Encoded) -> io::Result<Outcome> {
        let proposal = match change.decode() {
            // A later version logs a `Raise` first, so this is a stolen leader's.
            Err(_) if ledger.needs_orders() => return Ok(Err(Refusal::Malformed)),
            decoded => decoded?,
        };
        let id = proposal.id;
        let is_order = matches!(proposal.action, Action::Ordered(..));
        let changed = Failure::split(self.change(ledger.clone(), proposal))?;
        if is_order && changed.is_err() {
            ledger.note_refused(id);
        }
        Ok(changed.map(|changed| *ledger = changed))
    }

    /// Changes nothing unless it succeeds, or the catalogue's disk fails.
    fn change(&self, ledger: Ledger, proposal: Proposal) -> Result<Ledger, Failure> {
        let index = self.index.load();
        let names = Names::new(&self.logs, &index)?;
        let Draft { mut ledger, entries, facts, .. } =
            orders::decide(&names, ledger, proposal, &self.anchor)?;
        drop(names);
        if !self.ledger().authorises(&ledger, &self.anchor) {
            tracing::error!("the leader has logged a record that the operator did not sign");
            return Err(Refusal::BadSignature.into());
        }
        if !entries.is_empty() {
            index.add(self.logs.catalogue.size(), &entries)?;
        }
        if !facts.is_empty() {
            index.add_facts(self.logs.facts.size(), &facts)?;
        }
        self.logs.append(&entries, &facts, &mut ledger)?;
        Ok(ledger)
    }

    fn sync_index(&self, head: &Head) -> io::Result<()> {
        self.mending(|| self.index.load().sync(head))
    }

    /// Does `work`, and if that finds the index damaged, does it again with a new index.
    fn mending<T>(&self, work: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let rebuilds = self.rebuilds();
        match work() {
            Err(error) if is_index_damage(&error, &self.logs) => {
                // Another thread may have met the same damage. It then holds `appending` by now.
                drop(self.appending.read());
                if self.rebuilds() == rebuilds {
                    self.rebuild_index(&error)?;
                }
                work()
            }
            done => done,
        }
    }

    fn rebuild_index(&self, cause: &io::Error) -> io::Result<()> {
        let _appending = self.appending.write();
        tracing::error!(%cause, "the index of names is damaged; signing nothing until it is rebuilt");
        self.is_rebuilding.store(true, Ordering::Relaxed);
        let path = index_path(&self.folder, &self.trial_index);
        self.index.store(Arc::new(Index::rebuild(&path, &self.logs)?));
        self.rebuilds.fetch_add(1, Ordering::Relaxed);
        self.is_rebuilding.store(false, Ordering::Relaxed);
        tracing::info!("the index of names is rebuilt");
        Ok(())
    }
}

/// Moves a stopped replica's log and state into a subfolder, in place of what an earlier call put
/// there. The log goes first: a crash then leaves what looks like an old disk, or an empty one.
pub(crate) fn set_aside(folder: &Path) -> io::Result<PathBuf> {
    let aside = folder.join("set-aside");
    if_present(std::fs::remove_dir_all(&aside))?;
    std::fs::create_dir(&aside)?;
    for name in ["log.redb", "ledger"].into_iter().chain(Logs::FOLDERS).chain([INDEX]) {
        if_present(std::fs::rename(folder.join(name), aside.join(name)))?;
        sync_folder(folder)?;
    }
    Ok(aside)
}

/// Moves a state from the folder `from` into one that has none. The ledger goes last, so a crash leaves
/// what looks like an empty disk.
pub(crate) fn move_in(from: &Path, folder: &Path) -> io::Result<()> {
    for name in Logs::FOLDERS.into_iter().chain([INDEX, "ledger"]) {
        std::fs::rename(from.join(name), folder.join(name))?;
        sync_folder(folder)?;
    }
    std::fs::remove_dir_all(from)
}

/// Also says whether an index beside the file is of the current format.
fn read_ledger(path: &Path) -> io::Result<(Ledger, bool)> {
    let is_other = |error: &io::Error| error.kind() == ErrorKind::Unsupported;
    match state_file::read::<(Ledger, Raised, Sections)>(path, FORMAT_SECTIONS) {
        Ok(Some((ledger, raised, sections))) => {
            return Ok((ledger.with(raised)?.with_sections(sections), true));
        }
        Err(error) if !is_other(&error) => return Err(error),
        _ => {}
    }
    match state_file::read::<(Ledger, Raised)>(path, FORMAT_RAISED) {
        Ok(Some((ledger, raised))) => return Ok((ledger.with(raised)?, true)),
        Err(error) if !is_other(&error) => return Err(error),
        _ => {}
    }
    if !state_file::read::<()>(path, FORMAT_UNRELEASED).is_err_and(|error| is_other(&error))
        && path.exists()
    {
        let cause = "was written by a version that was never released";
        return Err(io::Error::new(ErrorKind::InvalidData, format!("{} {cause}", path.display())));
    }
    match state_file::read(path, FORMAT) {
        Err(error) if is_other(&error) => Ok((
            state_file::read::<LedgerV1>(path, 1)?.map(Ledger::from).unwrap_or_default(),
            false,
        )),
        read => Ok(read?.map_or((Ledger::default(), false), |ledger| (ledger, true))),
    }
}

fn index_path(folder: &Path, trial: &Option<TempPath>) -> PathBuf {
    trial.as_deref().map_or_else(|| folder.join(INDEX), Path::to_owned)
}

fn is_index_damage(error: &io::Error, logs: &Logs) -> bool {
    error.kind() == ErrorKind::InvalidData && !logs.is_damaged()
}
