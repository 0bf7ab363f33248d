//! A question that no call waits for. If it fails or is late, another edge is asked in a while.

use std::sync::Arc;

use bytes::Bytes;
use ridgeline_proof::{Confirmed, Time};
use ridgeline_wire::Ask;

use crate::choice::Want;
use crate::client::Shared;
use crate::error::Fault;
use crate::limits::{LOOKUP_DOUBLINGS_MAX, OTHER_EDGE_WITHIN};
use crate::link::{Asked, EdgeLink};

#[derive(Debug, Default)]
pub(super) struct Lookup {
    /// The ask, and the bulletin that its answer is to be checked against.
    open: Option<(Asked, Arc<Confirmed>)>,
    /// What was asked last, of which edge, and how many times in a row.
    last: Option<(Ask, usize, u32)>,
    next: Time,
}

impl Lookup {
    pub fn is_due(&self) -> bool {
        Time::now() >= self.next
    }

    /// Whether its first try has brought nothing in time.
    pub fn has_failed(&self) -> bool {
        self.open.is_none() || self.last.is_some_and(|(.., times)| times > 0)
    }

    pub fn put(&mut self, link: &Arc<EdgeLink>, ask: Ask, bulletin: &Arc<Confirmed>) {
        let times = self.last.filter(|it| it.0 == ask).map_or(0, |(.., times)| times + 1);
        self.last = Some((ask, link.edge, times));
        self.next = Time::now() + OTHER_EDGE_WITHIN * (1 << times.min(LOOKUP_DOUBLINGS_MAX));
        self.open = Some((link.ask(ask), bulletin.clone()));
    }

    /// Puts it if that is due, and to another edge if it is the same question as last time.
    pub fn repeat(&mut self, shared: &Shared, ask: Ask, bulletin: &Arc<Confirmed>) {
        if self.is_due() {
            let asked = Vec::from_iter(self.last.filter(|it| it.0 == ask).map(|it| it.1));
            self.put(&shared.edges.link(Time::now(), Want::Record(None), &asked), ask, bulletin);
        }
    }

    /// Takes the unverified answer, if it has come.
    pub fn answer(&mut self) -> Option<(Result<Bytes, Fault>, Arc<Confirmed>)> {
        let outcome = self.open.as_ref()?.0.outcome()?;
        let (asked, bulletin) = self.open.take()?;
        Some((outcome.map(|()| asked.peek().unwrap_or_default()), bulletin))
    }
}
