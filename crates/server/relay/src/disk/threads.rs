//! Work on thousands of files, each of which waits for the disk.

use std::thread;

use parking_lot::Mutex;

use crate::limits::FILE_THREADS;

/// Does `work` for each item, from the last to the first, on this thread and a few more of this `name`.
pub fn for_each<T: Send>(name: &str, items: Vec<T>, work: impl Fn(T) + Sync) {
    let helpers = items.len().min(FILE_THREADS).saturating_sub(1);
    let items = Mutex::new(items);
    let take_all = || std::iter::from_fn(|| items.lock().pop()).for_each(&work);
    thread::scope(|scope| {
        for _ in 0..helpers {
            // With fewer threads it only takes longer.
            let _ = thread::Builder::new().name(name.into()).spawn_scoped(scope, take_all);
        }
        take_all();
    });
}
