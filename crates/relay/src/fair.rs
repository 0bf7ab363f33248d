//! A queue in which askers take turns, so that a long backlog delays only its owner.

use std::collections::{HashMap, VecDeque};

use foldhash::fast::RandomState;
use ridgeline_core::lab;
use ridgeline_wire::Asker;

use crate::limits;

pub struct FairQueue<T> {
    /// No line is empty.
    lines: HashMap<Asker, VecDeque<T>, RandomState>,
    /// The owner of each line, with the one whose turn it is in front.
    turns: VecDeque<Asker>,
    taken_this_turn: u32,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { lines: HashMap::default(), turns: VecDeque::new(), taken_this_turn: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn push(&mut self, mut asker: Asker, item: T) {
        if lab::switch("no-fair-queues") {
            asker.id = 0;
        }
        let line = self.lines.entry(asker).or_default();
        if line.is_empty() {
            self.turns.push_back(asker);
        }
        line.push_back(item);
    }

    pub fn pop(&mut self) -> Option<T> {
        let asker = *self.turns.front()?;
        let line = self.lines.get_mut(&asker)?;
        let item = line.pop_front();
        self.taken_this_turn += 1;
        if line.is_empty() {
            self.lines.remove(&asker);
            self.turns.pop_front();
            self.taken_this_turn = 0;
        } else if self.taken_this_turn >= limits::turn(asker.priority) {
            self.turns.rotate_left(1);
            self.taken_this_turn = 0;
        }
        item
    }

    pub fn retain(&mut self, keep: impl Fn(&T) -> bool) {
        self.lines.retain(|_, line| {
            line.retain(&keep);
            !line.is_empty()
        });
        self.turns.retain(|asker| self.lines.contains_key(asker));
    }
}
