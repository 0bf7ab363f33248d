//! Counting the content that an edge serves, by file. A send costs one addition: the counts move on
//! only when a connection turns to another file, and at each sweep.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use foldhash::fast::RandomState;
use ridgeline_proof::BoundFile;

/// A file, and its bytes. They are negative where more was taken back than served.
type Counted = (Arc<BoundFile>, i64);

/// A worker's counts since its last sweep, by the address of each file's binding.
#[derive(Default)]
pub(crate) struct Counts(RefCell<HashMap<*const BoundFile, Counted, RandomState>>);

impl Counts {
    pub fn take(&self) -> Vec<Counted> {
        self.0.borrow_mut().drain().map(|(_, counted)| counted).collect()
    }

    fn add(&self, file: &Arc<BoundFile>, bytes: i64) {
        self.0.borrow_mut().entry(Arc::as_ptr(file)).or_insert_with(|| (file.clone(), 0)).1 +=
            bytes;
    }
}

/// What one connection has been handed of its latest file.
#[derive(Default)]
pub(crate) struct Meter {
    file: RefCell<Option<Arc<BoundFile>>>,
    bytes: Cell<u64>,
    /// How many of them are in the worker's counts.
    counted: Cell<u64>,
}

impl Meter {
    /// The bytes that follow are of `file`.
    pub fn turn_to(&self, file: &Arc<BoundFile>, counts: &Counts) {
        if !self.file.borrow().as_ref().is_some_and(|ours| Arc::ptr_eq(ours, file)) {
            self.count(counts);
            self.file.replace(Some(file.clone()));
            self.bytes.set(0);
            self.counted.set(0);
        }
    }

    pub fn add(&self, bytes: usize) {
        self.bytes.update(|before| before + bytes as u64);
    }

    /// Takes back bytes that never reached the peer, as far as they were of this file.
    pub fn take_back(&self, bytes: u64) {
        self.bytes.update(|before| before.saturating_sub(bytes));
    }

    /// Brings the worker's counts up to date.
    pub fn count(&self, counts: &Counts) {
        let change = self.bytes.get() as i64 - self.counted.replace(self.bytes.get()) as i64;
        if let Some(file) = self.file.borrow().as_ref().filter(|_| change != 0) {
            counts.add(file, change);
        }
    }
}

/// The file of each ask that is open on a connection, oldest first.
#[derive(Default)]
pub(crate) struct AskedFiles(VecDeque<(u32, Arc<BoundFile>)>);

impl AskedFiles {
    pub fn open(&mut self, id: u32, file: Arc<BoundFile>) {
        self.0.push_back((id, file));
    }

    pub fn get(&self, id: u32) -> Option<&Arc<BoundFile>> {
        self.0.iter().find(|(open, _)| *open == id).map(|(_, file)| file)
    }

    /// One ask has had its last part.
    pub fn finish(&mut self, id: u32) {
        self.0.iter().position(|(open, _)| *open == id).and_then(|at| self.0.remove(at));
    }

    /// A peer may have used one id for many asks, and they all end.
    pub fn cancel(&mut self, id: u32) {
        self.0.retain(|(open, _)| *open != id);
    }
}
