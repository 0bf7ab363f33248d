//! The uploads that a publisher is at work on. A trim waits for those, where it aborts any other.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use ridgeline_proof::UploadId;

#[derive(Default)]
pub struct Running(Mutex<HashMap<UploadId, Weak<()>>>);

/// Counts an upload as running until it is dropped.
pub type Token = Arc<()>;

impl Running {
    pub fn note(&self, upload: UploadId) -> Token {
        let mut uploads = self.0.lock();
        uploads.get(&upload).and_then(Weak::upgrade).unwrap_or_else(|| {
            let token = Token::default();
            uploads.retain(|_, it| it.strong_count() > 0);
            uploads.insert(upload, Arc::downgrade(&token));
            token
        })
    }

    pub fn contains(&self, upload: UploadId) -> bool {
        self.0.lock().get(&upload).is_some_and(|it| it.strong_count() > 0)
    }
}
