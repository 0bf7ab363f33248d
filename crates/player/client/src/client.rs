//! The entry point, and the state that its calls share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use parking_lot::Mutex;
use ridgeline_proof::{KeyId, Kind, Label, Member, Name, Table, Time};
use ridgeline_wire::{Ask, Span};

use crate::caches::Caches;
use crate::choice::{Claim, Want};
use crate::edges::{Edges, IDLE_QUESTION};
use crate::effort::{Effort, Timing};
use crate::error::Fault;
use crate::heat::{Gauge, Heat};
use crate::inquiry::{Bulletins, lease_clock};
use crate::keys::Keys;
use crate::limits::{HEAD_START_SEGMENTS, NOTICE_WAIT_MAX, SHORTCUT_WAIT_MAX};
use crate::link::{Asked, EdgeLink};
use crate::mirrors::Mirroring;
use crate::pauses::Pauses;
use crate::reader::Background;
use crate::ticket::{self, CurrentTicket};
use crate::timing::Timesheet;
use crate::withdrawals::Withdrawals;
use crate::{Config, Error, File, Reader, Report};

/// One player. Clones share links, bulletins and verified keys, so make one and use it for all
/// downloads, as many at once as you like.
#[derive(Clone, Debug)]
pub struct Client(pub(crate) Arc<Shared>, Option<Time>);

#[derive(Debug)]
pub(crate) struct Shared {
    pub config: Arc<Config>,
    pub edges: Arc<Edges>,
    pub caches: Arc<Caches>,
    pub mirroring: Mirroring,
    pub bulletins: Bulletins,
    pub keys: Keys,
    pub heat: Heat,
    pub pauses: Pauses,
    pub withdrawals: Withdrawals,
    /// The last table of members that was proved. Empty until one is needed.
    pub members: tokio::sync::Mutex<Table<Member>>,
    /// The readers that share the read-ahead.
    pub readers: AtomicUsize,
    pub background: Background,
    pub timesheet: Arc<Mutex<Timesheet>>,
    /// All bytes up to the last [`Client::take_report`].
    reported: Mutex<Report>,
    progressed: AtomicU64,
    bytes_received: AtomicU64,
    payload_verified: AtomicU64,
}

/// Where a client's content has come from.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Usage {
    /// The bytes of segments that each edge has sent, by its id. A cache is `cache HOST:PORT`, and
    /// a mirror its URL.
    pub by_edge: Vec<(String, u64)>,
    /// Those that were not used: two edges sent them, they were false, or nobody read them.
    pub fetched_twice: u64,
    /// The links that were opened.
    pub connections: u64,
}

impl Shared {
    /// When any call last got verified content.
    pub fn progressed(&self) -> Time {
        Time::from_nanos(self.progressed.load(Ordering::Relaxed))
    }

    /// Counts an answer that verified.
    pub fn progress(&self, now: Time, bytes: usize) {
        self.progressed.store(now.as_nanos(), Ordering::Relaxed);
        self.count(bytes);
    }

    pub fn count_payload(&self, bytes: usize) {
        self.payload_verified.fetch_add(bytes as u64, Ordering::Relaxed);
    }

    /// Counts bytes that are no progress by themselves: an edge could send one proof for ever.
    pub fn count(&self, bytes: usize) {
        self.bytes_received.fetch_add(bytes as u64, Ordering::Relaxed);
    }
}

/// A launcher that learns its edges may be told of a region that was added after it was shipped.
fn check_region(config: &Config, region: &Label) -> Result<(), Error> {
    if config.learns() { Ok(()) } else { config.check_region(region) }
}

impl Client {
    /// Makes a client. It connects when it is first used.
    pub fn new(mut config: Config) -> Result<Self, Error> {
        if config.edges.is_empty() && config.spares() == (&[], &[]) {
            return Err(Error::NoEdges);
        }
        config.region.iter().try_for_each(|region| check_region(&config, region))?;
        let text = std::mem::take(&mut config.ticket);
        let held =
            config.ticket_file.as_deref().map_or_else(|| ticket::parse(&text), ticket::read)?;
        config.current_ticket = Arc::new(CurrentTicket::new(held));
        let config = Arc::new(config);
        let shared = Shared {
            edges: Arc::new(Edges::new(config.clone())?),
            caches: Arc::new(Caches::new(config.clone())),
            mirroring: Mirroring::default(),
            bulletins: Bulletins::new(config.seating.clone()),
            config,
            keys: Keys::default(),
            heat: Heat::default(),
            pauses: Pauses::default(),
            withdrawals: Withdrawals::default(),
            members: tokio::sync::Mutex::default(),
            readers: AtomicUsize::new(0),
            background: Background::default(),
            timesheet: Arc::default(),
            reported: Mutex::default(),
            progressed: AtomicU64::new(0),
            bytes_received: AtomicU64::new(0),
            payload_verified: AtomicU64::new(0),
        };
        Ok(Self(Arc::new(shared), None))
    }

    /// A clone for one job of several calls, such as reading a channel and opening its release. It
    /// opens names as of some moment after this call, and so needs no new bulletin for each.
    #[must_use]
    pub fn begun_now(&self) -> Self {
        Self(self.0.clone(), Some(lease_clock()))
    }

    /// Proves what a name stands for and that its key is valid, and fetches none of its content.
    /// While a lease holds, this takes a round trip to each of two edges for a file.
    pub async fn open(&self, name: &Name) -> Result<File, Error> {
        self.open_with(&mut Effort::new(&self.0), name).await
    }

    /// Opens a name that the caller can do without. A busy edge is not waited for to confirm another's
    /// denial, so [`Error::NotFound`] and [`Error::Revoked`] may be one edge's word.
    pub async fn open_optional(&self, name: &Name) -> Result<File, Error> {
        let effort = &mut Effort::new(&self.0);
        effort.denial = Claim::HarmlessDenial;
        self.open_with(effort, name).await
    }

    /// The same for a name that only saves work, such as a delta. It is also called absent once edges have
    /// been unable to tell for some seconds, since one that is behind cannot deny any name.
    pub async fn open_shortcut(&self, name: &Name) -> Result<File, Error> {
        let effort = &mut Effort::new(&self.0);
        effort.denial = Claim::HarmlessDenial;
        effort.busy_wait_max = Some(SHORTCUT_WAIT_MAX.min(self.0.config.timeout / 2));
        self.open_with(effort, name).await
    }

    async fn open_with(&self, effort: &mut Effort<'_>, name: &Name) -> Result<File, Error> {
        effort.called = self.1.unwrap_or(effort.called);
        let gauge = Gauge::begin(effort, name).await?;
        effort.want = Want::Record(Some(self.0.heat.first_stripe(name)));
        let file = loop {
            let (found, ()) = tokio::join!(self.find(effort, name), self.0.caches.search());
            let mut file = found?;
            match Self::admit(&mut file, effort).await {
                Err(error) if file.is_outdated(&error) => {}
                outcome => break outcome.map(|()| file)?,
            }
        };
        gauge.finish();
        self.0.learn_edges().finish().await;
        Ok(file)
    }

    /// Waits for the lease, and for a second edge to have its say on the binding.
    pub(crate) async fn admit(file: &mut File, effort: &mut Effort<'_>) -> Result<(), Error> {
        let shown = file.clone();
        let prepared = shown.shared.mirroring.prepare(&shown);
        let (permitted, witnessed, ()) =
            tokio::join!(file.permit(effort), shown.witness(None), prepared);
        permitted?;
        if shown.key.is_revoked() { file.witness(None).await } else { witnessed }
    }

    /// Starts reading a whole file. It saves round trips over [`Client::open`] and [`File::read`],
    /// because the first segments travel while the proofs do. It returns once the first has come.
    pub async fn get(&self, name: &Name) -> Result<Reader, Error> {
        // A cache or a mirror is asked only for what is known to exist.
        if self.0.caches.are_wanted() || self.0.mirroring.has_first(&self.0, name) {
            return Box::pin(self.open(name)).await?.read(..);
        }
        let effort = &mut Effort::new(&self.0);
        let mut gauge = Gauge::begin(effort, name).await?;
        let early = if gauge.is_urgent() {
            let head_start = async {
                gauge.wait().await;
                self.head_start(name).await
            };
            Box::pin(async { tokio::try_join!(head_start, effort.bulletin(Time::ZERO)) }).await?.0
        } else {
            self.head_start(name).await?
        };
        effort.want = Want::Record(Some(self.0.heat.first_stripe(name)));
        if self.0.keys.is_empty() {
            // The run's proof names the key, so the key's row can travel beside the binding. A false
            // name wastes one ask: the row is used only if the binding names the same key.
            let table = effort.bulletin(Time::ZERO).await?.bulletin().tables.keys.root;
            let key = early.peek().and_then(|proof| proof.get(32..)?.first_chunk().copied());
            let ask = key.map(|key| Ask::Key { key: KeyId(key), table });
            let link = effort.link().await?;
            effort.early = ask.map(|ask| (ask, link.ask(ask)));
        }
        let file = self.find(effort, name).await?;
        gauge.finish();
        let begun = async {
            self.0.mirroring.prepare(&file).await;
            let mut reader = Reader::whole(file.clone(), early, effort).await?;
            reader.confirm().await.map(|()| reader)
        };
        match begun.await {
            Err(error) if file.is_outdated(&error) => {
                Box::pin(self.open_with(effort, name)).await?.read(..)
            }
            begun => begun,
        }
    }

    /// Asks for a file's first run, before anything is known of it.
    async fn head_start(&self, name: &Name) -> Result<Asked, Error> {
        let mut effort = Effort::new(&self.0);
        effort.want = Want::Content(self.0.heat.first_stripe(name), 0);
        let span = Span::starting(0..HEAD_START_SEGMENTS);
        Ok(effort.link().await?.ask(Ask::Run { name: name.id(), span }))
    }

    /// A release is opened only under a full bulletin that was drawn after the call, since any other
    /// may be from before its retire.
    async fn find(&self, effort: &mut Effort<'_>, name: &Name) -> Result<File, Error> {
        if self.0.bulletins.latest(effort.called).is_none() {
            let file = File::find(effort, name, Time::ZERO).await?;
            if file.binding().kind == Kind::File {
                return Ok(file);
            }
        }
        File::find(effort, name, effort.called).await
    }

    /// Tells an edge that `release` has been downloaded, for its publisher's `usage`. Installs call it
    /// themselves. It is tried once and briefly, since a second try could count twice.
    pub async fn count_download(&self, release: &Name) {
        let notify = async {
            let link = Effort::new(&self.0).link().await.ok()?;
            link.ask(Ask::Downloaded { release: release.id() }).part().await.ok()
        };
        if !matches!(tokio::time::timeout(NOTICE_WAIT_MAX, notify).await, Ok(Some(_))) {
            tracing::debug!("no edge has confirmed that it counted the download of {release}");
        }
    }

    /// Returns once some edge has answered a question that costs it nothing, or after the time-out.
    pub async fn reaches_an_edge(&self) -> bool {
        let ask = |link: Arc<EdgeLink>| async move {
            match link.ask(IDLE_QUESTION).part().await {
                // An edge of 0.5 refuses it.
                Ok(_) | Err(Fault::Refused(_)) => Ok(()),
                Err(fault) => Err(fault),
            }
        };
        let effort = &mut Effort::new(&self.0);
        while let Ok((link, answer)) = effort.race(Timing::FromStart, ask).await {
            let Err(fault) = answer else { return true };
            if effort.setback(&link, fault).await.is_err() {
                break;
            }
        }
        false
    }

    /// Changes [`Config::region`] for what is asked from now on.
    pub fn set_region(&self, region: &Label) -> Result<(), Error> {
        check_region(&self.0.config, region)?;
        self.0.edges.hint(region);
        Ok(())
    }

    /// Whether a key of this overlay is revoked, as of some moment after the call began.
    pub async fn is_revoked(&self, key: KeyId) -> Result<bool, Error> {
        let (effort, key) = (&mut Effort::new(&self.0), self.0.keys.get(key));
        key.refresh(effort, effort.called).await?;
        Ok(key.is_revoked())
    }

    /// Every node of the overlay, expelled ones too, as of some moment after the call began. Only
    /// what has changed since the last call is fetched.
    pub async fn members(&self) -> Result<Vec<Member>, Error> {
        let table = self.0.members(lease_clock()).await?;
        self.0.adopt_edges(table.clone()).await;
        Ok(table.rows().cloned().collect())
    }

    /// Where its content has come from so far. Bytes that await their reader count as unused.
    pub fn usage(&self) -> Usage {
        let (mut by_edge, connections) = self.0.edges.usage();
        by_edge.extend(self.0.caches.tallies());
        let sent: u64 = by_edge.iter().map(|(_, bytes)| bytes).sum();
        let fetched_twice = sent.saturating_sub(self.0.payload_verified.load(Ordering::Relaxed));
        Usage { by_edge, fetched_twice, connections }
    }

    /// How its downloads have travelled since it was made, or since [`Client::take_report`].
    pub fn report(&self) -> Report {
        let mut report = self.whole_report();
        report.subtract_bytes(&self.0.reported.lock());
        report
    }

    /// The same, and begins a new report. Call it after each download to get one for each.
    pub fn take_report(&self) -> Report {
        let mut reported = self.0.reported.lock();
        let mut report = self.whole_report();
        self.0.timesheet.lock().clear(Time::now());
        let earlier = std::mem::replace(&mut *reported, report.clone());
        report.subtract_bytes(&earlier);
        report
    }

    fn whole_report(&self) -> Report {
        let mut report = self.0.timesheet.lock().read(Time::now());
        self.0.edges.add_to(&mut report);
        self.0.caches.add_to(&mut report);
        report
    }

    /// The same as [`Client::bytes_received`], and the segments that came twice, were false, or were
    /// not needed after all.
    pub fn bytes_downloaded(&self) -> u64 {
        self.bytes_received() + self.usage().fetched_twice
    }

    /// The verified bytes received so far: segments, the proofs of their runs, and bindings.
    pub fn bytes_received(&self) -> u64 {
        self.0.bytes_received.load(Ordering::Relaxed)
    }
}
