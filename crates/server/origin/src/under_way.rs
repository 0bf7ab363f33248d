//! What uploads are doing now, as far as a [purge](crate::purge) or the [collector](crate::collector) must wait for it.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use ridgeline_proof::{Label, Time, UploadId};
use tokio::sync::{OwnedRwLockReadGuard, RwLock};
use tokio::time::timeout;

use crate::limits::IN_HAND_TIME_MAX;

/// By publisher.
#[derive(Default)]
pub struct UnderWay(Mutex<HashMap<Label, Work>>);

#[derive(Default)]
struct Work {
    /// The upload that each link carries, if any.
    links: Vec<Weak<Carried>>,
    /// Trees that are being made or fetched have stored bytes in hand, and no row yet. Each holds this to read.
    in_hand: Arc<RwLock<()>>,
}

/// The upload that one link carries, and the time of its last request.
pub type Carried = Mutex<Option<(UploadId, Time)>>;

impl UnderWay {
    /// Notes a link, until what this gives is dropped.
    pub fn add_link(&self, publisher: &Label) -> Arc<Carried> {
        let carried = Arc::default();
        let mut all = self.0.lock();
        let links = &mut all.entry(publisher.clone()).or_default().links;
        if links.len() == links.capacity() {
            links.retain(|link| link.strong_count() > 0);
        }
        links.push(Arc::downgrade(&carried));
        carried
    }

    /// The uploads that have a link, each with the time of its last request.
    pub fn uploads(&self, publisher: &Label) -> HashMap<UploadId, Time> {
        let all = self.0.lock();
        let links = all.get(publisher).into_iter().flat_map(|work| &work.links);
        let mut uploads = Vec::from_iter(links.filter_map(|link| *link.upgrade()?.lock()));
        uploads.sort_by_key(|(_, asked)| *asked);
        uploads.into_iter().collect()
    }

    /// Call it before any stored byte is read, and drop the guard once the tree is listed or given up.
    pub async fn take_in_hand(&self, publisher: &Label) -> OwnedRwLockReadGuard<()> {
        self.in_hand(publisher).read_owned().await
    }

    /// Whether all trees that are in hand have been listed or given up in time.
    pub async fn settles(&self, publisher: &Label) -> bool {
        timeout(IN_HAND_TIME_MAX, self.in_hand(publisher).write_owned()).await.is_ok()
    }

    fn in_hand(&self, publisher: &Label) -> Arc<RwLock<()>> {
        self.0.lock().entry(publisher.clone()).or_default().in_hand.clone()
    }
}
