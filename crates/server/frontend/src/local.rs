//! What the connections and sessions of one worker share.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use ridgeline_proof::Time;

use crate::limits::CONNECTION_BYTES;
use crate::scheduler::{Payer, Standing, Terms};
use crate::served::Counts;
use crate::shared::Shared;
use crate::splice::Pipe;
use crate::ticket_ration::TicketRation;
use crate::turns::Turns;

pub(crate) struct Local {
    pub shared: Arc<Shared>,
    pub reader: Rc<ridgeline_relay::Worker>,
    pub turns: Turns,
    pub served: Counts,
    pub ticket_ration: RefCell<TicketRation>,
    /// `None` where every send has to copy.
    pub pipe: Option<Pipe>,
    /// The worker is about to stop, so askers are to go elsewhere.
    pub is_closing: Cell<bool>,
    pub number: usize,
}

impl Local {
    /// It must be called on the worker's own thread.
    pub fn new(shared: Arc<Shared>, number: usize) -> Rc<Self> {
        shared.filter.note_worker_thread();
        let pipe = Pipe::new()
            .inspect_err(|error| tracing::warn!(%error, "cannot splice, so every send copies"));
        Rc::new(Self {
            reader: ridgeline_relay::Worker::start(shared.relay.clone()),
            turns: Turns::new(shared.uplink.clone()),
            served: Counts::default(),
            ticket_ration: RefCell::default(),
            pipe: pipe.ok(),
            is_closing: false.into(),
            number,
            shared,
        })
    }

    /// Only an edge's askers are players.
    pub fn report_served(&self) {
        let (served, relay) = (self.served.take(), &self.shared.relay);
        if !served.is_empty() && relay.member().role == ridgeline_proof::Role::Edge {
            relay.directory().count_served(served);
        }
    }

    /// Leaves the cache what the connections of all workers could not come to need.
    pub fn fit_cache(&self, now: Time) {
        let Shared { shared_bytes, inboxes, relay, .. } = &*self.shared;
        if self.number != 0 {
            return;
        }
        relay.review_framed(now);
        if let Some(shared) = *shared_bytes.lock() {
            let open: usize = inboxes.iter().map(|inbox| inbox.connections.load(Relaxed)).sum();
            relay.fit_cache(now, shared.saturating_sub(open as u64 * CONNECTION_BYTES));
        }
    }

    pub fn may_lose_players_packets(&self) -> bool {
        let Shared { filter, relay, .. } = &*self.shared;
        let is_edge = relay.member().role == ridgeline_proof::Role::Edge;
        is_edge && (filter.is_flooded() || filter.is_receiving_short())
    }

    pub fn terms(&self, now: Time, payer: Payer, own: Standing) -> Terms {
        self.shared.ledger.lock().terms(now, payer, own, self.number)
    }
}
