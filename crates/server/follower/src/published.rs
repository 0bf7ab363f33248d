//! What the rounds have established, for readers that must not wait for the rounds' lock.

use std::collections::{HashSet, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;

use arc_swap::{ArcSwap, Guard};
use ridgeline_proof::{Tables, Time};
use tokio::sync::{Notify, watch};

use crate::limits::RECENT_VIEWS_MAX;
use crate::{Permits, View};

pub(crate) struct Published {
    permits: ArcSwap<Permits>,
    views: watch::Sender<Option<Arc<View>>>,
    /// Follows each change of `views`. It wakes its waiters in order, as a simulation needs.
    viewed: Notify,
    /// One view for each of the latest versions of the tables, newest first.
    recent: ArcSwap<VecDeque<Arc<View>>>,
    member_addresses: ArcSwap<HashSet<IpAddr>>,
}

impl Published {
    pub fn new(permits: Permits) -> Self {
        Self {
            permits: ArcSwap::from_pointee(permits),
            views: watch::Sender::default(),
            viewed: Notify::new(),
            recent: ArcSwap::default(),
            member_addresses: ArcSwap::default(),
        }
    }

    pub fn publish(&self, view: Arc<View>, permits: Permits) {
        self.permits.store(Arc::new(permits));
        self.views.send_replace(Some(view));
        self.viewed.notify_waiters();
    }

    pub fn permits(&self) -> Guard<Arc<Permits>> {
        self.permits.load()
    }

    pub fn view(&self) -> Option<Arc<View>> {
        self.views.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<Option<Arc<View>>> {
        self.views.subscribe()
    }

    /// Waits for a view whose round began at `drawn` or later.
    pub async fn view_since(&self, drawn: Time) -> Arc<View> {
        loop {
            let changed = self.viewed.notified();
            if let Some(view) = self.view().filter(|view| view.drawn >= drawn) {
                return view;
            }
            changed.await;
        }
    }

    /// Keeps a view whose tables players are about to name.
    pub fn remember(&self, view: &View) {
        let recent = self.recent.load();
        if !recent.iter().any(|known| known.bulletin.tables == view.bulletin.tables) {
            let views = std::iter::once(Arc::new(view.clone())).chain(recent.iter().cloned());
            self.recent.store(Arc::new(views.take(RECENT_VIEWS_MAX).collect()));
        }
    }

    pub fn recent_view(&self, wanted: impl Fn(&View) -> bool) -> Option<Arc<View>> {
        self.recent.load().iter().find(|view| wanted(view)).cloned()
    }

    pub fn set_members(&self, tables: &Tables) {
        let members = tables.members.rows().filter(|row| !row.is_expelled());
        let addresses = members.flat_map(|row| row.addresses.sources());
        self.member_addresses.store(Arc::new(addresses.collect()));
    }

    /// Until the members are next set.
    pub fn admit(&self, addresses: impl Iterator<Item = IpAddr>) {
        let added = HashSet::from_iter(addresses.map(|address| address.to_canonical()));
        self.member_addresses.rcu(|known| &**known | &added);
    }

    pub fn is_member(&self, address: IpAddr) -> bool {
        self.member_addresses.load().contains(&address.to_canonical())
    }
}
