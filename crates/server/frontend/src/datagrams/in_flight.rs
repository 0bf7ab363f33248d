//! What sends without a copy must keep until the kernel reports them finished.
//!
//! The kernel numbers a socket's sends from zero, and reports ranges of numbers in any order. A send that
//! it refuses may or may not have used a number. If it has, its report is there when the call returns. So
//! the count is right again once all reports have been read.

use std::collections::VecDeque;

use ridgeline_proof::Time;

struct Kept<T> {
    number: u64,
    sent_at: Time,
    item: T,
}

pub(super) struct InFlight<T> {
    /// Oldest first.
    kept: VecDeque<Kept<T>>,
    /// The next send's number, of which the kernel has the low half.
    next: u64,
    has_lost_count: bool,
}

impl<T> Default for InFlight<T> {
    fn default() -> Self {
        Self { kept: VecDeque::new(), next: 1 << u32::BITS, has_lost_count: false }
    }
}

impl<T> InFlight<T> {
    pub fn is_empty(&self) -> bool {
        self.kept.is_empty()
    }

    /// Whether the reports must be read before the next send.
    pub fn has_lost_count(&self) -> bool {
        self.has_lost_count
    }

    pub fn note_sent(&mut self, now: Time, items: impl IntoIterator<Item = T>) {
        let number = self.next;
        self.kept.extend(items.into_iter().map(|item| Kept { number, sent_at: now, item }));
        self.next += 1;
    }

    pub fn note_refused(&mut self) {
        self.has_lost_count = true;
    }

    /// Takes one report, and drops what its sends kept.
    pub fn note_finished(&mut self, first: u32, last: u32) {
        let widen = |number: u32| {
            self.next
                .wrapping_add_signed(number.wrapping_sub(self.next as u32).cast_signed().into())
        };
        let (first, last) = (widen(first), widen(last));
        let start = self.kept.partition_point(|kept| kept.number < first);
        let end = self.kept.partition_point(|kept| kept.number <= last);
        self.kept.drain(start..end.max(start));
        self.next = self.next.max(last + 1);
    }

    pub fn note_all_read(&mut self) {
        self.has_lost_count = false;
    }

    /// Hands over what was sent too long ago. The kernel may still have it.
    pub fn give_up(&mut self, is_too_old: impl Fn(Time) -> bool, mut take: impl FnMut(T)) {
        while let Some(kept) = self.kept.pop_front_if(|kept| is_too_old(kept.sent_at)) {
            take(kept.item);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn kept(in_flight: &InFlight<char>) -> String {
        in_flight.kept.iter().map(|kept| kept.item).collect()
    }

    #[test]
    fn a_report_releases_its_own_sends_and_no_others_in_any_order_and_as_the_numbers_wrap() {
        for first in [0, u32::MAX - 2] {
            let mut in_flight = InFlight::default();
            in_flight.next += u64::from(first);
            for items in ["a", "", "bc", "d", "e"] {
                in_flight.note_sent(Time::ZERO, items.chars());
            }
            for (from, to, left) in [(2, 3, "ae"), (1, 1, "ae"), (4, 4, "a"), (0, 0, "")] {
                in_flight.note_finished(first.wrapping_add(from), first.wrapping_add(to));
                assert_eq!(kept(&in_flight), left);
            }
        }
    }

    #[test]
    fn the_report_of_a_refused_send_releases_no_later_one() {
        let mut in_flight = InFlight::default();
        in_flight.note_sent(Time::ZERO, ['a']);
        in_flight.note_refused();
        assert!(in_flight.has_lost_count());
        in_flight.note_finished(1, 1);
        in_flight.note_all_read();
        in_flight.note_sent(Time::ZERO, ['b']);
        in_flight.note_sent(Time::ZERO, ['c']);
        in_flight.note_finished(2, 2);
        assert_eq!(kept(&in_flight), "ac");
    }
}
