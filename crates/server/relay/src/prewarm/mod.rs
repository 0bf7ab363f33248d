//! Fetching what has just been published under chosen names, before players ask for it.

mod releases;

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::sync::{Arc, OnceLock};

use futures_util::StreamExt;
use parking_lot::Mutex;
use ridgeline_follower::Follower;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::limits::RUN_SEGMENTS;
use ridgeline_proof::{BoundFile, Budget, Kind, Name, NameId, Time};
use ridgeline_wire::{Refusal, Span};
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::limits::{PREWARM_BULK_NAMES, PREWARM_BULK_WAIT, PREWARM_NAMES_MAX, PREWARM_RUNS, TICK};
use crate::{Need, Settings, Worker};

/// Segments of a file.
type Stretch = (Arc<BoundFile>, Range<u32>);

pub(crate) struct Prewarm {
    prefixes: Vec<String>,
    /// In segments.
    rate: Mutex<Budget>,
    names: Mutex<VecDeque<NameId>>,
    added: Notify,
    /// Until when the queue waits for the manifest of what may be a large release.
    held_until: Mutex<Time>,
    /// Entries before this position are old. A new relay must not fetch every past release.
    seen: OnceLock<Mutex<u64>>,
}

impl Prewarm {
    pub fn new(settings: &Settings) -> Self {
        let per_second = settings.prewarm_mib_per_second.get().saturating_mul(RUN_SEGMENTS);
        Self {
            prefixes: settings
                .prewarm
                .iter()
                .map(|text| text.trim_end_matches('/').into())
                .collect(),
            rate: Budget::new(per_second, 2 * RUN_SEGMENTS).into(),
            names: Mutex::default(),
            added: Notify::new(),
            held_until: Mutex::default(),
            seen: OnceLock::new(),
        }
    }

    /// Queues the new names that are to be pre-warmed.
    pub fn note_new_names(&self, follower: &Follower, entries: &[Entry]) {
        let (size, Some(seen)) = (follower.catalogue().size(), self.seen.get()) else { return };
        let mut seen = seen.lock();
        let new = size.saturating_sub(*seen);
        *seen += new;
        let new = &entries[entries.len().saturating_sub(new as usize)..];
        let covered = new.iter().filter_map(Entry::name).filter(|name| self.covers(name));
        let mut names = self.names.lock();
        let before = names.len();
        let room = PREWARM_NAMES_MAX - names.len();
        names.extend(covered.take(room).map(Name::id));
        let is_release = |entry: &Entry| matches!(entry, Entry::Bind(it) if it.kind == Kind::Release && self.covers(&it.name));
        if new.iter().any(is_release) {
            *self.held_until.lock() = Time::ZERO;
        } else if names.len() - before >= PREWARM_BULK_NAMES {
            *self.held_until.lock() = Time::now() + PREWARM_BULK_WAIT;
        }
        if !names.is_empty() {
            self.added.notify_one();
        }
    }

    fn covers(&self, name: &Name) -> bool {
        let mut rests =
            self.prefixes.iter().filter_map(|prefix| name.as_str().strip_prefix(prefix));
        rests.any(|rest| rest.is_empty() || rest.starts_with('/'))
    }

    /// The next name, once the rest of its publish can be looked up too.
    async fn next(&self, follower: &Follower) -> NameId {
        let name = loop {
            if let Some(name) = self.names.lock().pop_front() {
                break name;
            }
            self.added.notified().await;
        };
        let size = follower.view().map_or(0, |view| view.acknowledged.size);
        while follower.applied() < size || Time::now() < *self.held_until.lock() {
            sleep(TICK).await;
        }
        name
    }
}

impl Worker {
    /// Fetches the queued names for ever, at the set rate. What fails is left to the first player.
    pub(crate) async fn prewarm(self: Rc<Self>) {
        let (this, prewarm) = (&self, &self.relay.prewarm);
        let Some(followed) = self.relay.followed.as_ref().filter(|_| !prewarm.prefixes.is_empty())
        else {
            return;
        };
        if let Ok(Some(first)) =
            followed.follower.watch().wait_for(Option::is_some).await.as_deref()
        {
            prewarm.seen.get_or_init(|| first.bulletin.catalogue.size.into());
        }
        let plan = |()| async {
            let file = this.look_up_when_applied(prewarm.next(&followed.follower).await).await?;
            Some(futures_util::stream::iter(this.stretches_for(file).await))
        };
        let stretches = futures_util::stream::repeat(()).filter_map(plan).flatten();
        let runs = stretches.flat_map(|(file, indexes)| {
            futures_util::stream::iter(Span::cover(indexes).map(move |span| (file.clone(), span)))
        });
        let warm = |(file, span): (Arc<BoundFile>, Span)| async move {
            let waits = span.indexes().map(|_| prewarm.rate.lock().reserve(Time::now()));
            sleep(waits.max().unwrap_or_default()).await;
            this.relay.disk.iter().for_each(|disk| disk.expect(&file, span));
            if this.bring(&file, span).await.is_ok() {
                this.relay.metrics.prewarmed.inc_by(span.indexes().len() as u64);
            }
        };
        runs.for_each_concurrent(PREWARM_RUNS, warm).await;
    }

    async fn bring(self: &Rc<Self>, file: &Arc<BoundFile>, span: Span) -> Result<(), Refusal> {
        self.begin(Time::now(), Weak::new(), file, (span, Need::Later))?.arrived().await
    }

    /// A name is queued while its entry is being applied, and is `Busy` until that is done.
    async fn look_up_when_applied(&self, name: NameId) -> Option<Arc<BoundFile>> {
        loop {
            match self.relay.directory.file(Time::now(), name).await {
                Err(Refusal::Busy) => sleep(TICK).await,
                found => return Some(found.ok()?.file),
            }
        }
    }
}
