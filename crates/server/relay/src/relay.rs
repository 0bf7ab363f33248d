//! The relay as a whole: starting, stopping, and what it does when the registry's state changes.

use std::collections::HashSet;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;
use ridgeline_control::Identity;
use ridgeline_filter::Filter;
use ridgeline_follower::{Follower, Observer};
use ridgeline_metrics::Registry;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::{KeyId, Member, NameId, Role, Time};

use crate::directory::Followed;
use crate::disk::{Disk, Limits, Names};
use crate::limits::{LOOKUP_THREADS, MAC_PARTS};
use crate::neighbours::Walks;
use crate::prewarm::Prewarm;
use crate::{Cache, Directory, Lag, Macs, Metrics, Roots, Settings, Store, Upstream};

const WRITER: &str = "cache-write";

/// What a relay is made from.
pub struct Parts<'a> {
    /// The node's key and credential.
    pub identity: Identity,
    /// The node's data folder.
    pub data_dir: &'a Path,
    /// The operator's settings.
    pub settings: &'a Settings,
    /// An origin's store. A relay that has one has no disk cache.
    pub store: Option<Arc<dyn Store>>,
    /// Guards the connections to parents.
    pub filter: Filter,
    /// Their congestion control, if the node has one that loss does not slow. Any other soon has no
    /// room for a nudge.
    pub congestion_control: Option<&'static str>,
}

/// What the workers of a node share.
pub struct Relay {
    pub(crate) me: Member,
    pub(crate) identity: Identity,
    pub(crate) directory: Arc<dyn Directory>,
    pub(crate) cache: Cache,
    pub(crate) roots: Roots,
    /// The disk cache, or an origin's store.
    pub(crate) store: Option<Arc<dyn Store>>,
    pub(crate) disk: Option<Arc<Disk>>,
    pub(crate) macs: Macs,
    /// What it fetches from in place of parents.
    pub(crate) upstream: Option<Arc<dyn Upstream>>,
    pub(crate) walks: Walks,
    pub(crate) prewarm: Prewarm,
    pub(crate) filter: Filter,
    pub(crate) congestion_control: Option<&'static str>,
    pub(crate) parent_dscp: Option<crate::Dscp>,
    pub(crate) metrics: Metrics,
    pub(crate) followed: Option<Arc<Followed>>,
    /// Whether one of its workers watches the parents.
    pub(crate) has_watcher: AtomicBool,
    is_purging: AtomicBool,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

impl Relay {
    /// Starts a node's relay, and `follower` with it. It serves through [`Worker`](crate::Worker)s.
    pub fn start(
        follower: Follower,
        parts: Parts,
        registry: &mut Registry,
    ) -> io::Result<Arc<Self>> {
        let metrics = Metrics::register(registry.sub_registry_with_prefix("relay"));
        let followed = Followed::new(follower.clone(), parts.data_dir, &metrics);
        let relay = Self::new(followed.clone(), parts, metrics)?;
        let relay = Self { followed: Some(followed.clone()), ..relay }.run()?;
        for followed in std::iter::repeat_n(followed, LOOKUP_THREADS) {
            relay.spawn("lookup", move |_| followed.lookups.serve(&followed))?;
        }
        follower.start(relay.clone())?;
        Ok(relay)
    }

    /// Starts a relay on a directory of the caller's, who then reports revocations as an
    /// [`Observer`].
    pub fn start_on(
        directory: Arc<dyn Directory>,
        parts: Parts,
        metrics: Metrics,
    ) -> io::Result<Arc<Self>> {
        Self::new(directory, parts, metrics)?.run()
    }

    /// The same for a relay that has no parents.
    pub fn start_below(
        upstream: Arc<dyn Upstream>,
        directory: Arc<dyn Directory>,
        parts: Parts,
        metrics: Metrics,
    ) -> io::Result<Arc<Self>> {
        Self { upstream: Some(upstream), ..Self::new(directory, parts, metrics)? }.run()
    }

    /// The keys that have files in the disk cache. It may wait for the disk.
    pub fn stored_keys(&self) -> io::Result<HashSet<KeyId>> {
        self.disk.as_ref().map_or(Ok(HashSet::new()), |disk| disk.keys())
    }

    /// The names in the disk cache, as far as it has been read.
    pub fn stored_names(&self) -> HashSet<NameId> {
        self.disk.as_ref().map(|disk| disk.names()).unwrap_or_default()
    }

    /// Drops a name from memory, and from the disk within a second or so.
    pub fn erase(&self, now: Time, name: NameId) {
        self.cache.retire(&HashSet::from([name]));
        if let Some(disk) = &self.disk {
            disk.retire(now, &[name]);
        }
    }

    /// The node's record.
    pub fn member(&self) -> &Member {
        &self.me
    }

    /// Names, keys, channels and members.
    pub fn directory(&self) -> &dyn Directory {
        &*self.directory
    }

    /// Lets go of ready-framed runs that are no longer read. Call it every second or so.
    pub fn review_framed(&self, now: Time) {
        self.metrics.framed_bytes.set(self.cache.review_framed(now) as i64);
    }

    /// The size of its memory cache.
    pub fn memory_bytes(&self) -> usize {
        self.cache.bytes_max()
    }

    /// Has its memory cache take no more than `bytes` for now, as far as it can shrink.
    pub fn fit_cache(&self, now: Time, bytes: u64) {
        self.cache.fit(now, usize::try_from(bytes).unwrap_or(usize::MAX));
    }

    /// Its counters.
    pub fn metrics(&self) -> &Metrics {
        &self.metrics
    }

    /// What is wrong with its disk cache, in words for an operator.
    pub fn disk_fault(&self, now: Time) -> Option<String> {
        self.disk.as_ref()?.fault(now)
    }

    /// Whether it is deleting a revoked key's files. Its lease is not extended meanwhile.
    pub fn is_purging(&self) -> bool {
        self.is_purging.load(Relaxed)
    }

    /// Looks at how its catalogue keeps up.
    pub fn watch_lag(&self, now: Time) -> Lag {
        self.followed.as_ref().map_or(Lag::None, |followed| followed.watch_lag(now))
    }

    /// Leaves the disk cache and most of its memory to the node's next process, and serves on. It
    /// still reads the files that it knows of, and deletes those of a revoked key.
    pub fn make_way(&self) {
        self.disk.iter().for_each(|disk| disk.close());
        let is_writer = |thread: &mut JoinHandle<()>| thread.thread().name() == Some(WRITER);
        let writer = self.threads.lock().extract_if(.., is_writer).next();
        writer.map(JoinHandle::join);
        self.cache.shrink();
    }

    /// Writes out what waits for the disk cache, and ends the relay's threads.
    pub fn stop(&self) {
        if let Some(followed) = &self.followed {
            followed.freed.retry_save();
        }
        self.cache.close();
        self.followed.iter().for_each(|followed| followed.lookups.close());
        self.disk.iter().for_each(|disk| disk.close());
        for thread in self.threads.lock().drain(..) {
            // A thread that panicked has already said so.
            let _ = thread.join();
        }
    }

    pub(crate) fn is_origin(&self) -> bool {
        self.me.role == Role::Origin
    }

    fn new(directory: Arc<dyn Directory>, parts: Parts, metrics: Metrics) -> io::Result<Self> {
        let Parts { identity, data_dir, settings, store, filter, congestion_control } = parts;
        if settings.parent_dscp.is_some() {
            filter.note_parents_queue();
        }
        let me = identity.member().cloned();
        let me = me.ok_or_else(|| io::Error::other("a relay needs a node's credential"))?;
        let (memory, quota) = (mebibytes(settings.memory_mib), mebibytes(settings.disk_mib));
        let cache = Cache::new(memory, metrics.memory_cache_bytes.clone()).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot reserve `relay.memory_mib`: {error}"))
        })?;
        if settings.touch_memory {
            cache.touch_all();
        }
        let quota = if store.is_some() { 0 } else { quota };
        let writes_per_day = settings.disk_writes_mib_per_day.map(mebibytes);
        let limits = Limits { quota, memory, writes_per_day };
        let disk = Disk::open(&data_dir.join("cache"), limits, metrics.clone())?;
        if store.is_some() || disk.is_some() {
            cache.note_backed();
        }
        Ok(Self {
            me,
            identity,
            directory,
            macs: Macs::new(cache.bytes_max() / MAC_PARTS)?,
            cache,
            roots: Roots::new(settings, metrics.clone()),
            store: store.or_else(|| Some(disk.clone()? as Arc<dyn Store>)),
            disk,
            upstream: None,
            walks: Walks::default(),
            prewarm: Prewarm::new(settings),
            filter,
            congestion_control,
            parent_dscp: settings.parent_dscp,
            metrics,
            followed: None,
            has_watcher: false.into(),
            is_purging: false.into(),
            threads: Mutex::default(),
        })
    }

    /// Stops what is being served of the names that these entries withdraw. Gives those that are to be
    /// purged, and has done that in memory. Every read starts from its name's binding, so what is
    /// cached of a name that is only held can stay.
    fn withdraw(&self, followed: &Followed, entries: &[Entry]) -> Vec<NameId> {
        let (mut retired, mut bound) = (Vec::new(), HashSet::new());
        for entry in entries {
            match entry {
                Entry::Retire(name) => {
                    bound.remove(&name.id());
                    retired.push(name.id());
                }
                Entry::Bind(binding) => _ = bound.insert(binding.name.id()),
                _ => {}
            }
        }
        if entries.iter().any(|entry| entry.withdrawn().is_some()) {
            followed.note_withdrawals();
        }
        if !retired.is_empty() {
            let names = retired.iter().copied().collect();
            // Nothing is being fetched for what is history.
            if followed.has_caught_up() || followed.follower.knows_withdrawals(Time::now()) {
                self.cache.keep_out(Time::now(), &names);
            }
            self.cache.retire(&names);
        }
        self.cache.let_in(&bound);
        retired
    }

    fn run(self) -> io::Result<Arc<Self>> {
        let relay = Arc::new(self);
        relay.spawn("reserve", |relay| relay.cache.keep_reserve())?;
        if relay.me.role == Role::Edge {
            relay.spawn("framer", |relay| relay.cache.keep_framing())?;
        }
        if let Some(disk) = relay.disk.clone() {
            relay.spawn(WRITER, move |relay| disk.run(&*relay, &relay.cache))?;
        }
        Ok(relay)
    }

    fn spawn(
        self: &Arc<Self>,
        name: &str,
        work: impl FnOnce(Arc<Self>) + Send + 'static,
    ) -> io::Result<()> {
        let relay = self.clone();
        let thread = thread::Builder::new().name(name.into()).spawn(|| work(relay))?;
        self.threads.lock().push(thread);
        Ok(())
    }
}

fn mebibytes(count: u64) -> u64 {
    count.saturating_mul(1 << 20)
}

impl Names for Relay {
    fn withdrawn(&self, names: &[NameId]) -> Option<Vec<NameId>> {
        let Some(followed) = &self.followed else { return Some(Vec::new()) };
        let mut withdrawn = followed.has_caught_up().then(Vec::new)?;
        for &name in names {
            if followed.follower.catalogue().lookup(&name, true).ok()?.is_none() {
                withdrawn.push(name);
            }
        }
        followed.has_caught_up().then_some(withdrawn)
    }
}

impl Observer for Relay {
    /// It returns only once the files are gone. So a relay that cannot delete them loses its lease.
    fn revoked(&self, keys: &[KeyId]) {
        let keys: HashSet<KeyId> = keys.iter().copied().collect();
        self.roots.purge(&keys);
        self.cache.revoke(&keys);
        if let Some(disk) = &self.disk {
            self.is_purging.store(true, Relaxed);
            disk.purge(keys);
            self.is_purging.store(false, Relaxed);
        }
    }

    fn appended(&self, entries: &[Entry]) {
        let Some(followed) = &self.followed else { return };
        entries.iter().filter_map(Entry::name).for_each(|name| followed.names.forget(&name.id()));
        self.prewarm.note_new_names(&followed.follower, entries);
        let retired = self.withdraw(followed, entries);
        match &self.disk {
            Some(_) if retired.is_empty() => {}
            Some(disk) if followed.has_caught_up() => disk.retire(Time::now(), &retired),
            // These are history, and may be millions.
            Some(disk) => disk.review_names(),
            None => {}
        }
        followed.note_appended(entries);
    }

    /// The disk cache is the next process's to erase.
    fn overheard(&self, first: u64, entries: &[Entry]) {
        let Some(followed) = &self.followed else { return };
        followed.names.note_later(followed.follower.catalogue(), first, entries);
        self.withdraw(followed, entries);
        followed.freed.note(entries);
    }

    /// The entries that it fills with again may leave retires out, so nothing in memory can stay.
    fn rewound(&self) {
        if let Some(followed) = &self.followed {
            followed.names.clear();
            followed.note_withdrawals();
        }
        self.cache.clear();
        self.disk.iter().for_each(|disk| disk.review_names());
    }
}
