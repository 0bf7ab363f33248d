//! Which of a worker's lanes may have datagrams, and in what order they are read.

use std::collections::VecDeque;

use strum::EnumCount;

use crate::limits::LANES_MAX;
use crate::port::LaneKind;
use crate::shares::Task;

/// A line of lanes for each task that reads. The kernel reports a lane only when datagrams arrive,
/// so one that was not emptied must be added again.
pub struct Backlog {
    quiet: [VecDeque<usize>; LaneKind::COUNT],
    noisy: VecDeque<usize>,
    is_listed: [bool; LANES_MAX],
    is_noisy: [bool; LANES_MAX],
}

impl Backlog {
    pub fn new() -> Self {
        let (quiet, noisy) = Default::default();
        Self { quiet, noisy, is_listed: [false; LANES_MAX], is_noisy: [false; LANES_MAX] }
    }

    pub fn add(&mut self, lane: usize, kind: LaneKind) {
        if !std::mem::replace(&mut self.is_listed[lane], true) {
            if self.is_noisy[lane] { &mut self.noisy } else { &mut self.quiet[kind as usize] }
                .push_back(lane);
        }
    }

    pub fn has_work(&self, task: Task) -> bool {
        !if let Task::Read(kind) = task { &self.quiet[kind as usize] } else { &self.noisy }
            .is_empty()
    }

    pub fn take(&mut self, task: Task) -> Option<usize> {
        let line = if let Task::Read(kind) = task {
            &mut self.quiet[kind as usize]
        } else {
            &mut self.noisy
        };
        line.pop_front().inspect(|&lane| self.is_listed[lane] = false)
    }

    /// Sets the line that a lane joins from now on.
    pub fn set_noisy(&mut self, lane: usize, noisy: bool) {
        self.is_noisy[lane] = noisy;
    }
}
