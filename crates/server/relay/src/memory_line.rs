//! Readings that wait for room in the memory cache, in the order in which they came.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::task::Waker;

/// A reading's place in a line. It is empty once the reading has been woken.
pub(crate) type Place = Cell<Option<Waker>>;

#[derive(Default)]
pub(crate) struct MemoryLine(RefCell<VecDeque<Weak<Place>>>);

impl MemoryLine {
    pub fn is_empty(&self) -> bool {
        self.0.borrow().is_empty()
    }

    /// Has `waker` woken in its turn, and says whether it is new to the line.
    pub fn join(&self, place: &Rc<Place>, waker: &Waker) -> bool {
        let is_new = place.replace(Some(waker.clone())).is_none();
        if is_new {
            self.0.borrow_mut().push_back(Rc::downgrade(place));
        }
        is_new
    }

    /// Wakes the next `count`.
    pub fn wake(&self, count: usize) {
        let line = std::iter::from_fn(|| self.0.borrow_mut().pop_front());
        line.filter_map(|place| place.upgrade()?.take()).take(count).for_each(Waker::wake);
    }
}
