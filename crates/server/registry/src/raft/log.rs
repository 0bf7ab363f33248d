//! Raft's log and vote. Reads come from a copy in memory, and one thread writes to `log.redb`, so
//! a slow disk delays acknowledgements but never a heartbeat or a round.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::{RangeBounds, RangeInclusive};
use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};
use ridgeline_durable::seal::{Seal, Stamp};
use ridgeline_durable::{folder_of, is_single_threaded, sync_folder};
use ridgeline_proof::{Label, codec, lab, random_bytes};
use serde::de::DeserializeOwned;
use tokio::sync::{mpsc, oneshot};

use super::restarts::{Incarnation, Incarnations};
use super::{LogEntry, LogId, StoredMembership, Types, Vote};
use crate::limits::{
    APPEND_BYTES, ARCHIVED_BYTES_MAX, ARCHIVED_ENTRIES_MAX, LEADER_SILENCE, LOG_CACHE_BYTES,
};
use crate::state::{Encoded, try_redb};

const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries/1");
const MARKS: TableDefinition<&str, &[u8]> = TableDefinition::new("marks/1");
const VOTE: &str = "vote";
const PURGED: &str = "purged";
const INCARNATIONS: &str = "incarnations/1";
/// The stamps of the last two commits.
const STAMPS: &str = "stamps/1";

struct Contents {
    vote: Option<Vote>,
    purged: Option<LogId>,
    entries: BTreeMap<u64, LogEntry>,
    /// The lengths of the purged entries that are still on disk, by index. All were committed.
    archived: BTreeMap<u64, usize>,
    incarnations: Incarnations<Label>,
    /// The part of `incarnations` that is known to be on disk.
    synced_incarnations: Incarnations<Label>,
    /// When the commit that is under way began.
    writing_since: Option<Instant>,
}

impl Contents {
    /// Drops entries from memory, and returns the index from which they stay on disk.
    fn purge(&mut self, last: &LogId) -> u64 {
        let later = self.entries.split_off(&(last.index + 1));
        let purged = std::mem::replace(&mut self.entries, later);
        // Those that a snapshot has overtaken may never have been committed.
        if purged.get(&last.index).is_some_and(|entry| entry.log_id == *last) {
            self.archived.extend(purged.iter().map(|(index, entry)| (*index, length_of(entry))));
        } else if self.purged.as_ref() != Some(last) {
            self.archived.clear();
        }
        self.purged = Some(last.clone());
        let mut bytes: usize = self.archived.values().sum();
        while (bytes > ARCHIVED_BYTES_MAX || self.archived.len() > ARCHIVED_ENTRIES_MAX)
            && let Some((_, length)) = self.archived.pop_first()
        {
            bytes -= length;
        }
        self.archived.first_key_value().map_or(last.index + 1, |(index, _)| *index)
    }

    /// The index of the first entry on disk.
    fn start(&self) -> u64 {
        self.archived.keys().next().copied().unwrap_or(self.purged.next_index())
    }

    /// Takes those of the entries, latest first, that carry the archive further back without a gap.
    fn extend_archive(&mut self, entries: &mut Vec<LogEntry>) {
        let mut start = self.start();
        let mut bytes: usize = self.archived.values().sum();
        entries.retain(|entry| {
            let length = codec::encode(entry).len();
            let fits = start.checked_sub(1) == Some(entry.log_id.index)
                && bytes + length <= ARCHIVED_BYTES_MAX
                && self.archived.len() < ARCHIVED_ENTRIES_MAX;
            if fits {
                start -= 1;
                bytes += length;
                self.archived.insert(start, length);
            }
            fits
        });
    }
}

pub(crate) fn length_of(entry: &LogEntry) -> usize {
    if let EntryPayload::Normal(change) = &entry.payload { change.len() } else { 0 }
}

fn one_message(entries: impl Iterator<Item = LogEntry>) -> Vec<LogEntry> {
    let mut bytes = 0;
    let fits = |entry: &LogEntry| {
        let room_left = bytes < APPEND_BYTES;
        bytes += length_of(entry);
        room_left
    };
    entries.take_while(fits).collect()
}

enum Write {
    Vote(Vote),
    Append(Vec<LogEntry>),
    /// Entries from just before those on disk.
    Archive(Vec<LogEntry>),
    TruncateFrom(u64),
    /// With the index from which entries stay on disk.
    Purge(LogId, u64),
    Incarnations(Incarnations<Label>),
    Seal(Option<Incarnation>),
    /// Changes nothing, but takes a commit.
    Probe,
}

/// A write, and what to call once it is durable.
type Job = (Write, Box<dyn FnOnce(io::Result<()>) + Send>);

/// Clones share one log. When the last is dropped, it finishes its writes and frees the file.
#[derive(Clone)]
pub(crate) struct Log {
    contents: Arc<Mutex<Contents>>,
    sealed: Option<Incarnation>,
    database: Arc<Database>,
    /// Bounded by its callers: a leader admits few bulk changes, and a follower gets one message
    /// at a time. Declared before `_writer`, so that the thread ends before it is joined.
    jobs: mpsc::UnboundedSender<Job>,
    _writer: Arc<JoinOnDrop>,
}

struct JoinOnDrop(Option<JoinHandle<()>>);

impl Drop for JoinOnDrop {
    fn drop(&mut self) {
        self.0.take().map(JoinHandle::join);
    }
}

impl Log {
    /// Reads the whole log, and locks the folder against other processes.
    pub(crate) fn open(folder: &Path) -> io::Result<Self> {
        std::fs::create_dir_all(folder)?;
        let path = folder.join("log.redb");
        if !path.try_exists()? {
            create(&path)?;
        }
        let (database, (contents, stamps)) = try_redb(|| {
            let mut builder = Database::builder();
            // redb checks its checksums only when asked to.
            builder.set_cache_size(LOG_CACHE_BYTES).set_check_integrity_on_open(true);
            let database = super::last_commit::open(&builder, &path)?;
            commit(&database, [], None)?;
            let contents = load(&database)?;
            Ok((database, contents))
        })?;
        // redb syncs the file, but not its name.
        folder.canonicalize()?.ancestors().take(2).try_for_each(sync_folder)?;
        let (seal, sealed) = Seal::open(folder, stamps)?;
        let sealed = sealed.map(Incarnation::from);
        let (jobs, queue) = mpsc::unbounded_channel();
        let (contents, stamp) = (Arc::new(Mutex::new(contents)), stamps[1]);
        let database = Arc::new(database);
        let writer = Writer {
            database: database.clone(),
            seal,
            stamp,
            queue,
            contents: contents.clone(),
            health: Ok(()),
        };
        let writer = writer.start()?;
        Ok(Self { contents, sealed, database, jobs, _writer: Arc::new(JoinOnDrop(writer)) })
    }

    /// Makes the log go on from the last entry that the saved state has `applied`.
    ///
    /// The state is another file, and can be saved before a truncation is durable. A log that lacks
    /// that entry has only entries that the state holds or has overtaken, so they are dropped.
    pub(crate) fn fit_to(&self, applied: &Option<LogId>) -> io::Result<()> {
        if self.purged() > *applied {
            let cause = "the saved state is older than the start of the log";
            return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
        }
        let Some(applied) = applied else { return Ok(()) };
        match self.entries(..=applied.index).pop() {
            Some(nearest) if nearest.log_id != *applied => {
                self.submit(Write::TruncateFrom(0), drop)
            }
            _ => Ok(()),
        }
    }

    /// The incarnation that wrote the log, if the log is provably as it left it.
    pub(super) fn sealed(&self) -> Option<Incarnation> {
        self.sealed
    }

    /// Seals the log once all earlier writes are durable, or with `None` breaks the seal.
    pub(super) fn seal(&self, incarnation: Option<Incarnation>) {
        // A failure shows in the next write that is waited for.
        let _ = self.submit(Write::Seal(incarnation), drop);
    }

    /// Seals a stopped replica's log on the operator's word that its state in `era` is the
    /// registry's. The era numbers the incarnation, so that none from before can end it.
    pub(crate) fn vouch(&self, me: &Label, era: u64) -> io::Result<()> {
        let mut known = self.incarnations();
        let incarnation = known.begin_from(era, me, fastrand::u64(..));
        let (durable, waiting) = std::sync::mpsc::channel();
        self.submit(Write::Incarnations(known), drop)?;
        self.submit(Write::Seal(Some(incarnation)), move |result| drop(durable.send(result)))?;
        waiting.recv().map_err(|_| closed())?
    }

    /// How long the commit that is under way has taken so far.
    pub(super) fn writing_for(&self) -> Option<Duration> {
        self.contents.lock().writing_since.map(|since| since.elapsed())
    }

    /// Tries the disk with an empty commit.
    pub(super) fn probe(&self) {
        // A failure shows in the next write that is waited for.
        let _ = self.submit(Write::Probe, drop);
    }

    pub(super) fn incarnations(&self) -> Incarnations<Label> {
        self.contents.lock().incarnations.clone()
    }

    pub(super) fn learn(&self, incarnations: &Incarnations<Label>) {
        self.contents.lock().incarnations.merge(incarnations);
    }

    pub(super) async fn sync_incarnations(&self) -> io::Result<()> {
        let known = self.incarnations();
        if known == self.contents.lock().synced_incarnations {
            return Ok(());
        }
        // The writer takes note, so that a disk slower than the caller's patience still gets there.
        let (contents, (durable, waiting)) = (self.contents.clone(), oneshot::channel());
        self.submit(Write::Incarnations(known.clone()), move |result| {
            drop(durable.send(result.map(|()| contents.lock().synced_incarnations = known)));
        })?;
        waiting.await.map_err(|_| closed())?
    }

    pub(super) fn purged(&self) -> Option<LogId> {
        self.contents.lock().purged.clone()
    }

    pub(crate) fn vote(&self) -> Option<Vote> {
        self.contents.lock().vote.clone()
    }

    pub(crate) fn last(&self) -> Option<LogId> {
        let contents = self.contents.lock();
        let last = contents.entries.last_key_value().map(|(_, entry)| entry.log_id.clone());
        last.or_else(|| contents.purged.clone())
    }

    pub(super) fn id_at(&self, index: u64) -> Option<LogId> {
        self.contents.lock().entries.get(&index).map(|entry| entry.log_id.clone())
    }

    pub(super) fn change_of(&self, id: &LogId) -> Option<Encoded> {
        match self.contents.lock().entries.get(&id.index)? {
            LogEntry { log_id, payload: EntryPayload::Normal(it) } if log_id == id => {
                Some(it.clone())
            }
            _ => None,
        }
    }

    pub(crate) fn entries(&self, range: impl RangeBounds<u64>) -> Vec<LogEntry> {
        self.contents.lock().entries.range(range).map(|(_, entry)| entry.clone()).collect()
    }

    /// One message's worth of these entries, from the first on. It is empty unless that is in memory.
    pub(crate) fn recent_from(&self, indexes: RangeInclusive<u64>) -> Vec<LogEntry> {
        let contents = self.contents.lock();
        one_message(indexes.map_while(|index| contents.entries.get(&index).cloned()))
    }

    /// The same for entries that were purged, if the first is still on disk. Blocks.
    pub(crate) fn read_archived(&self, indexes: RangeInclusive<u64>) -> io::Result<Vec<LogEntry>> {
        self.read_purged(indexes)
    }

    /// One message's worth of the entries before `end`, latest first. They must be committed. Blocks.
    pub(super) fn read_before(&self, end: u64) -> io::Result<Vec<LogEntry>> {
        let in_memory = one_message(self.entries(..end).into_iter().rev());
        if in_memory.is_empty() { self.read_purged((0..end).rev()) } else { Ok(in_memory) }
    }

    /// Keeps entries that led up to a snapshot, latest first, and says whether it took any.
    pub(super) async fn archive(&self, entries: Vec<LogEntry>) -> io::Result<bool> {
        let before = self.archived();
        let (durable, waiting) = oneshot::channel();
        self.submit(Write::Archive(entries), |result| drop(durable.send(result)))?;
        waiting.await.map_err(|_| closed())??;
        Ok(self.archived() > before)
    }

    /// The index of the first entry on disk, unless the archive is nearly full.
    pub(super) fn start_if_room(&self) -> Option<u64> {
        let contents = self.contents.lock();
        let bytes: usize = contents.archived.values().sum();
        if bytes > ARCHIVED_BYTES_MAX / 4 * 3 || contents.archived.len() >= ARCHIVED_ENTRIES_MAX {
            return None;
        }
        Some(contents.start())
    }

    /// How many purged entries are on disk.
    fn archived(&self) -> usize {
        self.contents.lock().archived.len()
    }

    fn read_purged(&self, indexes: impl Iterator<Item = u64>) -> io::Result<Vec<LogEntry>> {
        try_redb(|| {
            let transaction = self.database.begin_read()?;
            let table = transaction.open_table(ENTRIES)?;
            // The disk may be behind the memory, and still have later entries that were overtaken.
            let marks = transaction.open_table(MARKS)?;
            let purged: Option<LogId> =
                marks.get(PURGED)?.map(|last| decode(last.value())).transpose()?;
            let mut entries = Vec::new();
            let mut bytes = 0;
            for index in indexes.take_while(|index| *index < purged.next_index()) {
                let Some(entry) = table.get(index)?.filter(|_| bytes < APPEND_BYTES) else { break };
                bytes += entry.value().len();
                entries.push(decode(entry.value())?);
            }
            Ok(entries)
        })
    }

    /// The id of a purged entry that is still on disk. Blocks.
    pub(super) fn archived_id(&self, index: u64) -> io::Result<Option<LogId>> {
        Ok(self.read_archived(index..=index)?.first().map(|entry| entry.log_id.clone()))
    }

    /// The changes of membership that are still in the log, oldest first.
    pub(crate) fn memberships(&self) -> Vec<StoredMembership> {
        let change = |entry: &LogEntry| match &entry.payload {
            EntryPayload::Membership(voters) => {
                Some(StoredMembership::new(Some(entry.log_id.clone()), voters.clone()))
            }
            _ => None,
        };
        self.contents.lock().entries.values().filter_map(change).collect()
    }

    fn submit(
        &self,
        mut write: Write,
        durable: impl FnOnce(io::Result<()>) + Send + 'static,
    ) -> io::Result<()> {
        let mut contents = self.contents.lock();
        match &mut write {
            Write::Vote(vote) => contents.vote = Some(vote.clone()),
            Write::Append(entries) => {
                contents.entries.extend(entries.iter().map(|e| (e.log_id.index, e.clone())));
            }
            Write::Archive(entries) => contents.extend_archive(entries),
            Write::TruncateFrom(index) => drop(contents.entries.split_off(index)),
            Write::Purge(last, kept_from) => *kept_from = contents.purge(last),
            // Under the lock, so that no write holds less than the one before it.
            Write::Incarnations(known) => known.merge(&contents.incarnations),
            Write::Seal(_) | Write::Probe => {}
        }
        self.jobs.send((write, Box::new(durable))).map_err(|_| closed())
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<LogEntry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        Ok(self.entries(range))
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<LogEntry>> {
        Ok(one_message(self.entries(start..end).into_iter()))
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.vote())
    }
}

/// A truncation or a purge is not waited for: nothing later can be durable before it is.
impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        Ok(LogState { last_purged_log_id: self.purged(), last_log_id: self.last() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let (durable, waiting) = oneshot::channel();
        self.submit(Write::Vote(vote.clone()), |result| drop(durable.send(result)))?;
        waiting.await.map_err(|_| closed())?
    }

    async fn append<I>(&mut self, entries: I, durable: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = LogEntry> + Send,
    {
        let entries = entries.into_iter().collect();
        self.submit(Write::Append(entries), |result| durable.io_completed(result))
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.submit(Write::TruncateFrom(last.next_index()), drop)
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        self.submit(Write::Purge(last, 0), drop)
    }
}

struct Writer {
    database: Arc<Database>,
    seal: Seal,
    stamp: Stamp,
    queue: mpsc::UnboundedReceiver<Job>,
    contents: Arc<Mutex<Contents>>,
    /// After a failure nothing more is written, because a failed sync may have dropped earlier pages.
    health: Result<(), redb::Error>,
}

impl Writer {
    fn start(mut self) -> io::Result<Option<JoinHandle<()>>> {
        if is_single_threaded() {
            // A simulated sync takes a while, and a crash meanwhile loses the write.
            tokio::spawn(async move {
                while let Some(first) = self.queue.recv().await {
                    tokio::time::sleep(Duration::from_millis(fastrand::u64(..20))).await;
                    self.flush(first);
                }
            });
            return Ok(None);
        }
        let run = move || {
            while let Some(first) = self.queue.blocking_recv() {
                self.flush(first);
            }
        };
        std::thread::Builder::new().name("registry-log".to_owned()).spawn(run).map(Some)
    }

    /// Commits all waiting writes under one sync.
    fn flush(&mut self, first: Job) {
        let waiting = std::iter::from_fn(|| self.queue.try_recv().ok());
        let batch: Vec<_> = std::iter::once(first).chain(waiting).collect();
        if self.health.is_ok() {
            self.contents.lock().writing_since = Some(Instant::now());
            self.health = self.write(&batch);
            self.contents.lock().writing_since = None;
        }
        if lab::switch("slow-sync") {
            std::thread::sleep(LEADER_SILENCE);
        }
        for (_, durable) in batch {
            let failed = |error| io::Error::other(format!("cannot write the log: {error}"));
            durable(self.health.as_ref().copied().map_err(failed));
        }
    }

    fn write(&mut self, batch: &[Job]) -> Result<(), redb::Error> {
        let writes = batch.iter().map(|(write, _)| write);
        let before = std::mem::replace(&mut self.stamp, random_bytes());
        commit(&self.database, writes.clone(), Some([before, self.stamp]))?;
        for write in writes {
            if let Write::Seal(incarnation) = write {
                self.seal.set(incarnation.map(Into::into), self.stamp)?;
            }
        }
        Ok(self.seal.update(self.stamp)?)
    }
}

/// The file gets its name only once it is whole, since a half-made one would look damaged.
fn create(path: &Path) -> io::Result<()> {
    let file = tempfile::NamedTempFile::new_in(folder_of(path))?;
    try_redb(|| commit(&Database::create(file.path())?, [], None))?;
    Ok(file.persist_noclobber(path).map(drop)?)
}

fn commit<'a>(
    database: &Database,
    writes: impl IntoIterator<Item = &'a Write>,
    stamps: Option<[Stamp; 2]>,
) -> Result<(), redb::Error> {
    let mut transaction = database.begin_write()?;
    // Otherwise redb takes a damaged last commit for a torn one, and falls back to the one before.
    transaction.set_two_phase_commit(true);
    stage(&transaction, writes)?;
    if let Some(stamps) = stamps {
        transaction.open_table(MARKS)?.insert(STAMPS, &*codec::encode(&stamps))?;
    }
    Ok(transaction.commit()?)
}

fn stage<'a>(
    transaction: &WriteTransaction,
    writes: impl IntoIterator<Item = &'a Write>,
) -> Result<(), redb::Error> {
    let (mut entries, mut marks) =
        (transaction.open_table(ENTRIES)?, transaction.open_table(MARKS)?);
    for write in writes {
        match write {
            Write::Vote(vote) => drop(marks.insert(VOTE, &*codec::encode(vote))?),
            Write::Append(appended) | Write::Archive(appended) => {
                for entry in appended {
                    entries.insert(entry.log_id.index, &*codec::encode(entry))?;
                }
            }
            Write::TruncateFrom(index) => entries.retain_in(*index.., |_, _| false)?,
            Write::Purge(last, kept_from) => {
                entries.retain_in(..*kept_from, |_, _| false)?;
                marks.insert(PURGED, &*codec::encode(last))?;
            }
            Write::Incarnations(known) => drop(marks.insert(INCARNATIONS, &*codec::encode(known))?),
            Write::Seal(_) | Write::Probe => {}
        }
    }
    Ok(())
}

fn load(database: &Database) -> Result<(Contents, [Stamp; 2]), redb::Error> {
    let transaction = database.begin_read()?;
    let marks = transaction.open_table(MARKS)?;
    let known = marks.get(INCARNATIONS)?.map(|known| decode(known.value())).transpose()?;
    let incarnations = known.unwrap_or_else(Incarnations::new);
    let stamps = marks.get(STAMPS)?.map(|stamps| decode(stamps.value())).transpose()?;
    let mut contents = Contents {
        vote: marks.get(VOTE)?.map(|vote| decode(vote.value())).transpose()?,
        purged: marks.get(PURGED)?.map(|last| decode(last.value())).transpose()?,
        entries: BTreeMap::new(),
        archived: BTreeMap::new(),
        synced_incarnations: incarnations.clone(),
        incarnations,
        writing_since: None,
    };
    for row in transaction.open_table(ENTRIES)?.iter()? {
        let (index, entry) = row?;
        if index.value() < contents.purged.next_index() {
            contents.archived.insert(index.value(), entry.value().len());
        } else {
            contents.entries.insert(index.value(), decode(entry.value())?);
        }
    }
    Ok((contents, stamps.unwrap_or_else(|| [random_bytes(), random_bytes()])))
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    codec::decode(bytes)
        .map_err(|_| io::Error::new(io::ErrorKind::InvalidData, "the log is damaged"))
}

fn closed() -> io::Error {
    io::Error::other("the log's writer has stopped")
}
