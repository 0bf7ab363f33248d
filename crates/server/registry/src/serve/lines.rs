//! Lines in which changes wait for those that they must not overlap.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::RwLock;

/// A fair lock for each key, which lasts while someone holds it or waits for it.
pub(crate) struct Lines<K>(Mutex<HashMap<K, Weak<RwLock<()>>>>);

/// A place at the head of a line, until this is dropped.
pub(crate) type Place = Box<dyn Send + Sync>;

impl<K> Default for Lines<K> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Hash + Eq> Lines<K> {
    pub(crate) async fn alone(&self, key: K) -> Place {
        Box::new(self.line(key).write_owned().await)
    }

    /// Waits only for those that must be alone.
    pub(crate) async fn beside_others(&self, key: K) -> Place {
        Box::new(self.line(key).read_owned().await)
    }

    fn line(&self, key: K) -> Arc<RwLock<()>> {
        let mut lines = self.0.lock();
        if let Some(line) = lines.get(&key).and_then(Weak::upgrade) {
            return line;
        }
        if lines.len() == lines.capacity() {
            lines.retain(|_, line| line.strong_count() > 0);
        }
        let line = Arc::default();
        lines.insert(key, Arc::downgrade(&line));
        line
    }
}
