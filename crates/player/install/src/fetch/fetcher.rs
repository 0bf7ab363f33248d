//! Reads published bytes: from what is preloaded if it can, and otherwise within the rate limit.

use std::collections::{HashMap, VecDeque};
use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use ridgeline_client::{Activity, Chunk, Client, File, Reader};
use ridgeline_proof::limits::SEGMENT_BYTES;
use ridgeline_proof::{Binding, Hash, Name};
use ridgeline_release::limits::LOOK_UP_BYTES;
use ridgeline_release::{Header, ManifestError, read_cost};
use tokio_util::task::AbortOnDropHandle;

use crate::base::error::Error;
use crate::base::limits::{BURST_BYTES_MIN, BURSTS_AHEAD, BURSTS_PER_SECOND};
use crate::base::threads::blocking;
use crate::fetch::rate::{Pacer, RateLimit};
use crate::record::preload::Preload;

const SEGMENT: u64 = SEGMENT_BYTES as u64;

/// A longer header is not kept. To download its last segment twice adds little to its file.
const HEAD_BYTES_MAX: usize = 4 * SEGMENT_BYTES;

/// The first segments of a file, as they were downloaded for its header.
type Head = (Binding, Arc<[u8]>);

/// A look-up that runs before anything waits for it.
type EarlyLookUp = AbortOnDropHandle<Result<File, ridgeline_client::Error>>;

/// A published file to read.
#[derive(Clone, Debug)]
pub(crate) enum Origin {
    /// It is looked up only if something must be downloaded.
    Name(Name),
    Open(File),
    /// It is read from the preload alone, by this key. What is not there reads as zeros.
    Preloaded(Hash),
}

/// What follows if a name that a release need not have is taken for absent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Absence {
    /// More work, or more copies.
    Harmless,
    /// Files are replaced that would have stayed.
    Decisive,
}

/// One call's way to the overlay.
#[derive(Clone, Debug)]
pub(crate) struct Fetcher {
    client: Client,
    pacer: Pacer,
    pub preload: Option<Arc<Preload>>,
    /// Whether what is downloaded is added to `preload`.
    pub preloading: bool,
    /// Whether its reads give way to a running game.
    pub is_background: bool,
    spent: Arc<AtomicU64>,
    /// Edges count downloads by the bytes of manifests and deltas, so these are not asked for again.
    heads: Arc<Mutex<Vec<Head>>>,
    early: Arc<Mutex<HashMap<Name, EarlyLookUp>>>,
}

impl Fetcher {
    pub fn new(client: Client, limit: RateLimit) -> Self {
        let pacer = Pacer::new(limit);
        let (spent, heads, early) = Default::default();
        Self {
            client,
            pacer,
            preload: None,
            preloading: false,
            is_background: false,
            spent,
            heads,
            early,
        }
    }

    /// About how many bytes this call has downloaded, counted as [`read_cost`] does.
    pub fn spent(&self) -> u64 {
        self.spent.load(Ordering::Relaxed)
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    /// The same way, but past the preload: for when its bytes have failed a check.
    pub fn direct(&self) -> Self {
        Self { preload: None, preloading: false, heads: Arc::default(), ..self.clone() }
    }

    /// Whether all of `range` is preloaded.
    pub fn holds(&self, origin: &Origin, range: Range<u64>) -> bool {
        self.preloaded(origin).is_some_and(|(preload, key)| preload.holds(key, range))
    }

    /// The preload, and the key to what it has of `origin`.
    fn preloaded(&self, origin: &Origin) -> Option<(&Arc<Preload>, Hash)> {
        let preload = self.preload.as_ref()?;
        let key = match origin {
            Origin::Name(name) => preload.key_of(name)?,
            Origin::Open(file) => preload.key_of_bound(file.binding()),
            Origin::Preloaded(key) => *key,
        };
        Some((preload, key))
    }

    /// The preload, if what is downloaded is to be added to it.
    pub fn keeper(&self) -> Option<&Arc<Preload>> {
        self.preload.as_ref().filter(|_| self.preloading)
    }

    pub async fn open(&self, name: &Name) -> Result<File, Error> {
        self.open_by(self.client.open(name)).await
    }

    async fn open_by(
        &self,
        look_up: impl Future<Output = Result<File, ridgeline_client::Error>>,
    ) -> Result<File, Error> {
        self.pay(LOOK_UP_BYTES).await;
        let file = look_up.await?;
        if let Some(preload) = self.keeper() {
            let file = file.clone();
            blocking(preload, move |it| it.note_part(file.binding())).await?;
        }
        Ok(file)
    }

    /// Opens a name that an update can do without. `None` if it is absent, revoked, or needs another ticket.
    pub async fn open_optional(&self, name: &Name) -> Result<Option<File>, Error> {
        optional(self.open_by(self.client.open_optional(name)).await)
    }

    /// The same for a name that only saves work, which is not long waited for.
    pub async fn open_shortcut(&self, name: &Name) -> Result<Option<File>, Error> {
        let early = self.early.lock().unwrap().remove(name);
        let look_up = async {
            match early {
                Some(early) => early.await.expect("it is aborted only when dropped"),
                None => self.client.open_shortcut(name).await,
            }
        };
        optional(self.open_by(look_up).await)
    }

    /// Opens a name that a release need not have. A decisive absence is believed neither of one edge, nor
    /// because edges are busy.
    pub async fn open_part(&self, name: &Name, absence: Absence) -> Result<Option<File>, Error> {
        match self.open_shortcut(name).await? {
            None if absence == Absence::Decisive => optional(self.open(name).await),
            found => Ok(found),
        }
    }

    /// Begins the look-up for the next [`Fetcher::open_shortcut`] of `name`, so that its round trips pass beside others.
    pub fn look_ahead(&self, name: Name) {
        self.early.lock().unwrap().entry(name).or_insert_with_key(|name| {
            let (client, name) = (self.client.clone(), name.clone());
            AbortOnDropHandle::new(tokio::spawn(async move { client.open_shortcut(&name).await }))
        });
    }

    /// Reads `ranges` in order.
    pub fn stream(&self, origin: Origin, ranges: Vec<Range<u64>>) -> Stream<'_> {
        let unasked = ranges.into_iter().filter(|range| !range.is_empty()).collect();
        Stream {
            fetcher: self,
            origin,
            unasked,
            reader: None,
            ahead: VecDeque::new(),
            is_paid_for: false,
            record: (0, Vec::new()),
        }
    }

    /// One range of an open file.
    pub async fn read(&self, file: &File, range: Range<u64>) -> Result<Vec<u8>, Error> {
        let length = range.end - range.start;
        self.stream(Origin::Open(file.clone()), vec![range]).take(length, |_| {}).await
    }

    /// The segments that hold the header of a manifest or a delta, if it is within `length_max`.
    pub async fn read_header(&self, file: &File, length_max: u64) -> Result<Vec<u8>, Error> {
        let mut bytes = self.read(file, 0..SEGMENT.min(file.len())).await?;
        let length = Header::length_of(&bytes)? as u64;
        if length > length_max.min(file.len()) {
            return Err(ManifestError::Malformed.into());
        }
        let end = length.next_multiple_of(SEGMENT).min(file.len());
        bytes.extend(self.read(file, bytes.len() as u64..end).await?);
        if bytes.len() <= HEAD_BYTES_MAX && !self.uses_preload() && self.head_of(file).is_none() {
            self.heads.lock().unwrap().push((file.binding().clone(), bytes[..].into()));
        }
        Ok(bytes)
    }

    /// If so, no head is kept or used: it might be unverified, or never reach the preload.
    fn uses_preload(&self) -> bool {
        self.preloading || self.preload.as_ref().is_some_and(|it| it.existed)
    }

    /// The first segments of `file`, if this call has downloaded them for its header.
    pub fn head_of(&self, file: &File) -> Option<Arc<[u8]>> {
        let heads = self.heads.lock().unwrap();
        let head = heads.iter().find(|(binding, _)| binding == file.binding());
        head.filter(|_| !self.uses_preload()).map(|(_, bytes)| bytes.clone())
    }

    /// A reader of `ranges`, once the rate limit allows them. `None` if they are a `burst` of so many
    /// bytes, and the limit has meanwhile fallen too far for that.
    async fn reader(
        &self,
        file: &File,
        ranges: &[Range<u64>],
        burst: Option<u64>,
    ) -> Result<Option<Reader>, Error> {
        let cost = read_cost(file.len(), ranges.iter().cloned());
        let is_too_low = |rate| burst.is_some_and(|size| size > 2 * burst_at(rate));
        tokio::select! {
            biased;
            () = self.pacer.until(is_too_low) => return Ok(None),
            () = self.pay(cost.saturating_sub(LOOK_UP_BYTES)) => {}
        }
        let reader = file.read_ranges(ranges.iter().cloned());
        let reader = reader.map_err(|_| Error::Inconsistent(file.binding().name.clone()))?;
        Ok(Some(if self.is_background { reader.in_background() } else { reader }))
    }

    /// The same with its first piece, since a reader asks for nothing until it is read.
    async fn begin(self, file: File, ranges: Vec<Range<u64>>, burst: u64) -> Result<Begun, Error> {
        let Some(mut reader) = self.reader(&file, &ranges, Some(burst)).await? else {
            return Ok(None);
        };
        Ok(Some((reader.next().await?, reader)))
    }

    /// Waits until the rate limit allows `bytes` more.
    async fn pay(&self, bytes: u64) {
        self.wait_for_limit(bytes).await;
        self.spent.fetch_add(bytes, Ordering::Relaxed);
    }

    async fn wait_for_limit(&self, bytes: u64) {
        if self.pacer.rate().is_some() {
            let _timer = self.client.time(Activity::Limited);
            self.pacer.pay(bytes).await;
        }
    }
}

/// The bytes that a limit of `rate` allows at once.
fn burst_at(rate: NonZeroU64) -> u64 {
    (rate.get() / BURSTS_PER_SECOND).max(BURST_BYTES_MIN)
}

/// Turns the errors that mean "go another way" into `None`.
pub(crate) fn optional<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    use ridgeline_client::Error::{NotEntitled, NotFound, Revoked};
    match result {
        Err(
            Error::Download(NotFound(_) | Revoked(_) | NotEntitled { .. }) | Error::Manifest(_),
        ) => Ok(None),
        result => result.map(Some),
    }
}

/// Takes as much of the first of `ranges` as is `held`, which begins where that does.
fn take_held(ranges: &mut VecDeque<Range<u64>>, held: &[u8], into: &mut Vec<u8>) {
    let count = (ranges[0].end - ranges[0].start).min(held.len() as u64);
    into.extend_from_slice(&held[..count as usize]);
    ranges[0].start += count;
    ranges.pop_front_if(|range| range.is_empty());
}

/// A reader and its first piece, unless its ranges must be cut again.
type Begun = Option<(Option<Chunk>, Reader)>;

/// Ranges that are asked for once the rate limit allows them.
struct Burst {
    ranges: Vec<Range<u64>>,
    /// The size that the limit gave it.
    size: u64,
    begun: AbortOnDropHandle<Result<Begun, Error>>,
}

/// Ranges of one file, as one run of bytes.
pub(crate) struct Stream<'a> {
    fetcher: &'a Fetcher,
    origin: Origin,
    /// What no reader was given. No range is empty.
    unasked: VecDeque<Range<u64>>,
    reader: Option<Reader>,
    /// The bursts after the reader's. They are tasks, since one that waits for the rate limit holds
    /// up all others.
    ahead: VecDeque<Burst>,
    /// Whether `reader` began under a limit. If one comes later, it pays as it reads.
    is_paid_for: bool,
    /// The preloaded record that was read last, and its offset.
    record: (u64, Vec<u8>),
}

impl Stream<'_> {
    /// The next range, which has this length. `progress` hears of each piece of it.
    pub async fn take(&mut self, length: u64, progress: impl FnMut(u64)) -> Result<Vec<u8>, Error> {
        let mut bytes = Vec::new();
        let first_new = self.fill(&mut bytes, length, progress).await?;
        if let (Some(preload), Origin::Open(file), Some((skip, offset))) =
            (self.fetcher.keeper(), self.origin.clone(), first_new)
        {
            let keep = move |preload: &Preload| {
                preload.append(file.binding(), offset, &bytes[skip..]).map(|()| bytes)
            };
            return blocking(preload, keep).await;
        }
        Ok(bytes)
    }

    /// Adds to `bytes` until they are the next range. Says where the first that it has downloaded is, in
    /// `bytes` and in the file. With no rate limit and no preload, a cancelled call loses nothing.
    pub async fn fill(
        &mut self,
        bytes: &mut Vec<u8>,
        length: u64,
        mut progress: impl FnMut(u64),
    ) -> Result<Option<(usize, u64)>, Error> {
        bytes.reserve_exact(length as usize - bytes.len());
        let mut first_new = None;
        while (bytes.len() as u64) < length {
            let before = bytes.len();
            if let Some(piece) = self.next_piece().await? {
                first_new.get_or_insert((bytes.len(), piece.offset));
                bytes.extend_from_slice(&piece.bytes);
                if !self.is_paid_for {
                    self.fetcher.wait_for_limit(piece.bytes.len() as u64).await;
                }
            } else if !self.take_from_head(bytes).await? && !self.take_preloaded(bytes).await {
                match self.origin.clone() {
                    // Its digest may find it in another release's preload.
                    Origin::Name(_) => self.open().await?,
                    Origin::Open(file) => {
                        let burst = self.burst();
                        self.is_paid_for = burst.is_some();
                        let ranges = self.next_ranges(burst);
                        self.reader = self.fetcher.reader(&file, &ranges, burst).await?;
                        if self.reader.is_none() {
                            self.take_back(ranges);
                        }
                    }
                    Origin::Preloaded(_) => {
                        bytes.resize(length as usize, 0);
                        self.unasked.pop_front();
                    }
                }
            }
            progress((bytes.len() - before) as u64);
        }
        Ok(first_new)
    }

    /// The next piece of what has been asked for, or `None` if all of that has come.
    async fn next_piece(&mut self) -> Result<Option<Chunk>, Error> {
        let Some(reader) = &mut self.reader else { return Ok(None) };
        let mut piece = reader.next().await?;
        if self.burst().is_some_and(|size| self.ahead.iter().any(|burst| burst.size > size)) {
            self.take_back(Vec::new());
        }
        if piece.is_none()
            && let Some(burst) = self.ahead.pop_front()
        {
            match burst.begun.await.expect("it is aborted only when dropped")? {
                Some((first, reader)) => (piece, self.reader) = (first, Some(reader)),
                None => self.take_back(burst.ranges),
            }
        }
        while piece.is_some()
            && self.is_paid_for
            && self.ahead.len() < BURSTS_AHEAD
            && !self.is_next_held()
            && let (Some(size), Origin::Open(file)) = (self.burst(), self.origin.clone())
        {
            let ranges = self.next_ranges(Some(size));
            let begun = tokio::spawn(self.fetcher.direct().begin(file, ranges.clone(), size));
            self.ahead.push_back(Burst { ranges, size, begun: AbortOnDropHandle::new(begun) });
        }
        Ok(piece)
    }

    /// Makes `ranges` and the bursts after them unasked again.
    fn take_back(&mut self, mut ranges: Vec<Range<u64>>) {
        ranges.extend(self.ahead.drain(..).flat_map(|burst| burst.ranges));
        ranges.into_iter().rev().for_each(|range| self.unasked.push_front(range));
    }

    /// Looks the file up, if that has not been done.
    pub async fn open(&mut self) -> Result<(), Error> {
        if let Origin::Name(name) = &self.origin {
            self.origin = Origin::Open(self.fetcher.open(name).await?);
            self.record = Default::default();
        }
        Ok(())
    }

    /// Takes the start of the next range from the preload, and says whether that had it.
    async fn take_preloaded(&mut self, into: &mut Vec<u8>) -> bool {
        let start = self.unasked[0].start;
        if !(self.record.0..self.record.0 + self.record.1.len() as u64).contains(&start) {
            let preloaded = self.fetcher.preloaded(&self.origin);
            let Some((preload, key)) =
                preloaded.filter(|(it, key)| it.holds(*key, start..start + 1))
            else {
                return false;
            };
            let Some(record) = blocking(preload, move |it| it.read_record(key, start)).await else {
                return false;
            };
            self.record = record;
        }
        let held = &self.record.1[(start - self.record.0) as usize..];
        take_held(&mut self.unasked, held, into);
        true
    }

    /// The same from the segments that came with the file's header.
    async fn take_from_head(&mut self, into: &mut Vec<u8>) -> Result<bool, Error> {
        let (Origin::Open(file), start) = (&self.origin, self.unasked[0].start) else {
            return Ok(false);
        };
        let Some(head) = self.fetcher.head_of(file).filter(|it| start < it.len() as u64) else {
            return Ok(false);
        };
        file.check_key().await?;
        take_held(&mut self.unasked, &head[start as usize..], into);
        Ok(true)
    }

    /// The bytes that the rate limit allows at once, if there is one.
    fn burst(&self) -> Option<u64> {
        self.fetcher.pacer.rate().map(burst_at)
    }

    fn is_next_held(&self) -> bool {
        let next = self.unasked.front();
        next.is_none_or(|next| self.fetcher.holds(&self.origin, next.start..next.start + 1))
    }

    /// Takes the ranges up to the next preloaded one, or one `burst` of them. A burst ends where a
    /// segment does, so that no segment is fetched twice.
    fn next_ranges(&mut self, burst: Option<u64>) -> Vec<Range<u64>> {
        let mut segments_left = burst.map_or(u32::MAX.into(), |bytes| bytes / SEGMENT);
        let (mut ranges, mut reached) = (Vec::new(), 0);
        while let Some(next) = self.unasked.front_mut() {
            let first_new = (next.start / SEGMENT).max(reached);
            let end = next.end.min((first_new + segments_left).saturating_mul(SEGMENT));
            let held = || self.fetcher.holds(&self.origin, next.start..next.start + 1);
            if end <= next.start || (!ranges.is_empty() && held()) {
                break;
            }
            reached = end.div_ceil(SEGMENT);
            segments_left -= reached.saturating_sub(first_new);
            ranges.push(std::mem::replace(&mut next.start, end)..end);
            self.unasked.pop_front_if(|range| range.is_empty());
        }
        ranges
    }
}
