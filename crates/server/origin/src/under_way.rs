//! The uploads that have a link, so that the [collector](crate::collector) abandons none that goes on.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use ridgeline_proof::{Label, Time, UploadId};

/// Each publisher's links.
#[derive(Default)]
pub struct UnderWay(Mutex<HashMap<Label, Vec<Weak<Carried>>>>);

/// The upload that one link carries, and the time of its last request.
pub type Carried = Mutex<Option<(UploadId, Time)>>;

impl UnderWay {
    /// Notes a link, until what this gives is dropped.
    pub fn add_link(&self, publisher: &Label) -> Arc<Carried> {
        let carried = Arc::default();
        let mut all = self.0.lock();
        let links = all.entry(publisher.clone()).or_default();
        if links.len() == links.capacity() {
            links.retain(|link| link.strong_count() > 0);
        }
        links.push(Arc::downgrade(&carried));
        carried
    }

    /// The uploads that have a link, each with the time of its last request.
    pub fn uploads(&self, publisher: &Label) -> HashMap<UploadId, Time> {
        let all = self.0.lock();
        let links = all.get(publisher).into_iter().flatten();
        let mut uploads = Vec::from_iter(links.filter_map(|link| *link.upgrade()?.lock()));
        uploads.sort_by_key(|(_, asked)| *asked);
        uploads.into_iter().collect()
    }
}
