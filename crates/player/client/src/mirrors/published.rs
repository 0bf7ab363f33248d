//! How lately an open file's name has been shown to be bound as it was.

use std::sync::Arc;

use parking_lot::Mutex;
use ridgeline_proof::limits::LEASE;
use ridgeline_proof::{Confirmed, Time};

use crate::File;
use crate::effort::Effort;
use crate::inquiry::lease_clock;
use crate::limits::RENEW_AFTER;
use crate::withdrawals::Place;

#[derive(Debug)]
pub(crate) struct Published(Mutex<Shown>);

#[derive(Debug)]
struct Shown {
    /// Where the catalogue ended then, and when the latest bulletin with that end was drawn.
    end: Place,
    drawn: Time,
    /// No edge is asked before then.
    next_check: Time,
}

fn end_of(bulletin: &Confirmed) -> Place {
    (bulletin.bulletin().era, bulletin.bulletin().catalogue.size)
}

impl Published {
    /// For a binding that was proved under this bulletin.
    pub fn new(bulletin: &Confirmed) -> Self {
        let (end, drawn) = (end_of(bulletin), bulletin.drawn());
        Self(Mutex::new(Shown { end, drawn, next_check: Time::ZERO }))
    }

    /// Whether that is within a lease. While the catalogue grows, an edge is asked again in the background.
    pub fn holds(self: &Arc<Self>, file: &File, latest: &Confirmed) -> bool {
        let (shown, now) = (&mut *self.0.lock(), lease_clock());
        if end_of(latest) == shown.end {
            shown.drawn = shown.drawn.max(latest.drawn());
        } else if now >= shown.next_check.max(shown.drawn + RENEW_AFTER) {
            shown.next_check = now + RENEW_AFTER;
            tokio::spawn(self.clone().check(file.clone()));
        }
        now < shown.drawn + LEASE
    }

    async fn check(self: Arc<Self>, mut file: File) {
        let (shared, bound) = (file.shared.clone(), file.bound.clone());
        let found = file.find_again(&mut Effort::new(&shared), Time::ZERO).await;
        let Shown { end, drawn, .. } = *file.published.0.lock();
        let shown = &mut *self.0.lock();
        match found {
            Ok(()) if file.bound == bound => (shown.end, shown.drawn) = (end, drawn),
            // An edge will say the same to the reader.
            _ => shown.drawn = Time::ZERO,
        }
    }
}
