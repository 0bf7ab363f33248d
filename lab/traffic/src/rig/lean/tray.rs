//! Hands things to a real-time thread, which never waits for the giver.
//!
//! The receiver of a channel spins while a sender is half way through. If it is real-time and shares the
//! sender's core, that lasts until the kernel feeds starved threads, after 950 ms.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

/// The taker's end.
pub(super) struct Tray<T>(Arc<Mutex<Vec<T>>>);

/// A giver's end.
#[derive(Debug)]
pub(super) struct Slot<T>(Weak<Mutex<Vec<T>>>);

impl<T> Tray<T> {
    pub fn new() -> Self {
        Self(Arc::default())
    }

    pub fn slot(&self) -> Slot<T> {
        Slot(Arc::downgrade(&self.0))
    }

    /// All that has been put in, in order, or nothing for now if a giver is at it.
    pub fn take(&self) -> Vec<T> {
        self.0.try_lock().map(|mut items| std::mem::take(&mut *items)).unwrap_or_default()
    }
}

impl<T> Slot<T> {
    /// Whether the tray is still there.
    pub fn put(&self, item: T) -> bool {
        self.0.upgrade().map(|items| items.lock().push(item)).is_some()
    }
}

impl<T> Clone for Slot<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_giver_that_is_half_way_holds_up_no_taker_and_loses_nothing() {
        let tray = Tray::new();
        let slot = tray.slot();
        assert!(slot.put(1));
        let half_way = tray.0.lock();
        assert!(tray.take().is_empty());
        drop(half_way);
        assert!(slot.put(2));
        assert_eq!(tray.take(), [1, 2]);
        drop(tray);
        assert!(!slot.put(3));
    }
}
