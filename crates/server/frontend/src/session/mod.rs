//! What a node keeps of one asker, whatever carries its bytes: its account, what is read for it and
//! what it has been served. It has no socket.
//!
//! Every transport follows the same steps. [`Session::may_begin`] admits a download,
//! [`Session::poll_credit`] waits for the payer's turn, [`Session::may_have`] is checked before each
//! piece of content, and [`Session::note_content`] and [`Session::charge`] account for it.

mod entitlement;

use std::cell::{Cell, RefCell};
use std::net::IpAddr;
use std::ops::Range;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use ridgeline_proof::limits::RUN_BYTES;
use ridgeline_proof::{BoundFile, Mirrors, NameId, Role, Time, lab};
use ridgeline_relay::limits::READ_AHEAD_BYTES_MAX;
use ridgeline_relay::{Allowance, Directory, Listed, Lookup, Reader};
use ridgeline_wire::frame::IN_LINE_FOR;
use ridgeline_wire::{Advice, Ask, Refusal, Span};

use self::entitlement::Entitlement;
pub(crate) use self::entitlement::Showing;
use crate::access_log::Access;
use crate::asker::Asker;
use crate::experience::{Download, Sample, Transport};
use crate::limits::{
    BUSY_WAIT, DEMANDED_NAMES_MAX, PATIENCE, READ_AHEAD_BYTES_MEMBER, READ_AHEAD_BYTES_OVERLOADED,
};
use crate::local::Local;
use crate::scheduler::Cost;
use crate::shared::Shared;
use crate::ticket_ration::Admission;

/// What an asker can do if it is refused.
#[derive(Clone, Copy)]
pub(crate) enum Recourse {
    /// Our own client tries another edge.
    OtherEdge,
    /// A plain HTTP client can only wait.
    None,
}

pub(crate) struct Session {
    pub local: Rc<Local>,
    pub peer: IpAddr,
    pub asker: Asker,
    entitlement: RefCell<Entitlement>,
    pub ticket_admission: Cell<Admission>,
    pub reader: Rc<Reader>,
    download: Download,
    /// The names whose demand it has added to, latest first. An ask that is repeated counts once.
    demanded: RefCell<Vec<NameId>>,
    denial_of_mirrors: Cell<Denial>,
}

/// Every launcher asks once for the list of mirrors, which most overlays lack. That denial is no waste.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Denial {
    #[default]
    NotYet,
    IsNext,
    Given,
}

impl Session {
    pub fn new(local: Rc<Local>, now: Time, peer: IpAddr) -> Self {
        Self {
            peer,
            asker: Asker::new(local.clone(), now, peer),
            entitlement: RefCell::default(),
            ticket_admission: Cell::default(),
            reader: Reader::new(local.reader.clone()),
            download: Download::default(),
            demanded: RefCell::default(),
            denial_of_mirrors: Cell::default(),
            local,
        }
    }

    pub fn shared(&self) -> &Shared {
        &self.local.shared
    }

    pub fn directory(&self) -> &dyn Directory {
        self.local.shared.relay.directory()
    }

    /// Whether the asker may stay, given the credential that it shows.
    pub fn greet(&self, now: Time, credential: &[u8]) -> Result<(), Refusal> {
        if !self.directory().is_ready(now) {
            return Err(Refusal::Unavailable);
        }
        if self.shared().relay.member().role == Role::Edge {
            self.show_ticket(now, credential);
        } else if !self.asker.is_child(now, credential) {
            tracing::debug!("{} is refused: it shows no child's credential", self.peer);
            return Err(Refusal::NotFound);
        }
        Ok(())
    }

    /// From now on it is charged to the mirrors, or is not.
    pub fn count_as_mirror(&self, now: Time, is_mirror: bool) {
        self.asker.count_as_mirror(now, self.peer, is_mirror);
    }

    /// Answers any ask but one for a run.
    pub fn record(&self, now: Time, ask: Ask) -> Lookup<Bytes> {
        let record = match ask {
            Ask::StrictChallenge => self.challenge(now).into(),
            Ask::Prove(proof) => self.prove(now, &proof).into(),
            Ask::Demand { name } => Ok(vec![self.others_demand(now, name)].into()).into(),
            _ => self.directory().record(now, ask, self.asker.priority()),
        };
        match (ask, &record) {
            (Ask::Entry { .. } | Ask::Channel { .. }, Lookup::Ready(Some(Ok(_)))) => {
                self.asker.note_look_up();
            }
            (Ask::Certified { .. } | Ask::Bulletin { .. }, _) => self.asker.note_renewal(),
            (Ask::Key { key: Mirrors::ROW, .. }, Lookup::Ready(Some(Err(Refusal::NotFound))))
                if self.denial_of_mirrors.get() == Denial::NotYet =>
            {
                self.denial_of_mirrors.set(Denial::IsNext);
            }
            _ => {}
        }
        record
    }

    /// A debtor adds nothing to it, or bots could scatter a region's players over its caches.
    fn others_demand(&self, now: Time, name: NameId) -> u8 {
        let mut demand = self.shared().demand.lock();
        let count = demand.of(now, name);
        let mut demanded = self.demanded.borrow_mut();
        if demanded.contains(&name) {
            return count.saturating_sub(1);
        }
        if !self.asker.is_debtor() {
            demanded.truncate(DEMANDED_NAMES_MAX - 1);
            demanded.insert(0, name);
            demand.add(now, name);
        }
        count
    }

    /// How long a player that is refused for this reason should stay away, if overload is the cause.
    pub fn advice_before(&self, why: Refusal) -> Option<Advice> {
        if why != Refusal::Busy || self.asker.is_member() {
            return None;
        }
        let wait = self.asker.expected_wait().max(self.local.reader.backlog());
        let is_overloaded = wait > IN_LINE_FOR || self.local.reader.is_overloaded();
        is_overloaded.then(|| Advice::new(wait.clamp(BUSY_WAIT.start, BUSY_WAIT.end), true))
    }

    /// What a player is told of the edge's load.
    pub fn advice(&self) -> Advice {
        if !self.local.turns.is_full() || self.asker.is_member() {
            return Advice::default();
        }
        Advice::new(Duration::ZERO, true).with_share(self.asker.share())
    }

    /// Whether a download that starts with `span` can begin. One that would wait for longer than its
    /// client does is refused at once, so that those under way finish and it can try another edge.
    pub fn may_begin(
        &self,
        listed: &Listed,
        span: Span,
        recourse: Recourse,
    ) -> Result<(), Refusal> {
        let reader = &self.local.reader;
        let (patience, is_miss_too_slow) = match recourse {
            Recourse::None => (PATIENCE, reader.backlog() > PATIENCE),
            Recourse::OtherEdge => (IN_LINE_FOR, reader.is_overloaded()),
        };
        let must_wait = self.asker.expected_wait() > patience
            || (is_miss_too_slow && !reader.has(&listed.file, span));
        if must_wait && !self.asker.is_cache() {
            self.shared().metrics.serve.turned_away.inc_by((!self.asker.is_debtor()).into());
            return Err(Refusal::Busy);
        }
        Ok(())
    }

    /// The bytes that it may send before others get a turn.
    pub fn poll_credit(&self, cx: &Context, now: Time) -> Poll<usize> {
        self.asker.poll_credit(cx, now)
    }

    /// Whether content of `file` may be read for this asker, or handed to its transport, at this moment.
    /// It is called for every burst of datagrams, so it must be quick.
    pub fn may_have(&self, now: Time, file: &BoundFile) -> Result<(), Refusal> {
        self.directory().may_use(now, file.key)?;
        self.check_entitled(now, file)
    }

    /// Records content that is handed to the transport.
    pub fn note_content(&self, bytes: usize) {
        self.asker.note_content(bytes);
        self.observe(self.download.note_content(bytes, Time::now));
        self.shared().metrics.serve.content_bytes.inc_by(bytes as u64);
    }

    /// Records an ask for content, which may begin a download.
    pub fn note_ask(&self, now: Time, transport: Transport) {
        self.observe(self.download.note_ask(now, transport));
    }

    /// Records that the next ask is of another download.
    pub fn end_download(&self) {
        self.observe(self.download.end());
    }

    fn observe(&self, sample: Option<Sample>) {
        if let Some(sample) = sample
            && !self.asker.is_cache()
            && !self.asker.is_debtor()
        {
            self.shared().metrics.experience.observe(sample);
        }
    }

    /// Records that an ask is refused.
    pub fn note_refusal(&self, why: Refusal) {
        if self.denial_of_mirrors.get() == Denial::IsNext {
            return self.denial_of_mirrors.set(Denial::Given);
        }
        match why {
            Refusal::Stale if self.asker.is_member() => self.asker.note_failure(),
            Refusal::Busy | Refusal::Unavailable => self.asker.note_failure(),
            _ => self.asker.note_refusal(),
        }
        self.shared().metrics.count_refusal(why.into());
    }

    /// Records an ask of a kind that this build does not know, and gives the answer to it.
    pub fn refuse_unknown_ask(&self) -> Refusal {
        self.asker.note_refusal();
        self.shared().metrics.count_refusal("unknown_ask");
        Refusal::Unavailable
    }

    /// Writes asks for these bytes of `file` to the access log, if there is one.
    pub fn log_asks(&self, file: &BoundFile, bytes: Range<u64>) {
        if let Some(log) = &self.shared().access_log {
            let length = bytes.end - bytes.start;
            let name = file.name.clone();
            log.note(self.peer, Access::Asks { name, offset: bytes.start, length });
        }
    }

    /// Charges its payer for the worker's `time`, for `sent_bytes`, and for what has been fetched for it.
    pub fn charge(&self, now: Time, time: Duration, sent_bytes: u64) {
        let fetched_bytes = self.reader.take_missed_bytes();
        self.asker.charge(now, Cost { time, sent_bytes, fetched_bytes });
    }

    /// How much may be fetched ahead of it.
    pub fn allowance(&self, now: Time) -> Allowance {
        let up_to = |most: usize| {
            let own = self.reader.allowance(now);
            Allowance { ahead: own.ahead.min(most), ..own }
        };
        match () {
            _ if lab::switch("no-read-ahead") => up_to(1),
            // A cache's asks are paced by its own readers, so they are read as they come.
            _ if self.asker.is_cache() => {
                Allowance { ahead: READ_AHEAD_BYTES_MEMBER, piece: RUN_BYTES, is_on_trust: false }
            }
            _ if self.asker.is_debtor() => Allowance::default(),
            _ if self.local.reader.backlog().is_zero() => up_to(usize::MAX),
            // Misses are served in order, so what a network has open is its share of the queue.
            _ if self.local.reader.is_overloaded() => {
                up_to(READ_AHEAD_BYTES_OVERLOADED / self.asker.neighbours())
            }
            _ => up_to(READ_AHEAD_BYTES_MAX / self.asker.neighbours()),
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.end_download();
    }
}
