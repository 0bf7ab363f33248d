//! One direction of a link.

use std::collections::BTreeMap;
use std::time::Duration;

use ridgeline_proof::Time;
use ridgeline_traffic::line::{Line, Tally, strikes};

/// What a link does to packets, the same in each direction.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Shape {
    /// The rate, counting IP headers.
    pub megabits: f64,
    /// The round trip with an empty queue. Each direction takes half.
    pub round_trip: Duration,
    /// A further random delay of up to this much. It keeps packets in order.
    pub jitter: Duration,
    /// The share of packets lost at random.
    pub loss_percent: f64,
    /// The share of packets held back for a quarter of the round trip, so that others pass them.
    pub reorder_percent: f64,
    /// The longest wait for the rate limit. A packet that would wait longer is dropped.
    pub queue: Duration,
    /// See [`Line::policed`].
    pub policer_bytes: usize,
    /// The largest packet. A larger one vanishes.
    pub mtu: usize,
}

impl Shape {
    /// The rate in bytes a second.
    pub fn bytes_per_second(&self) -> f64 {
        self.megabits * 1e6 / 8.0
    }
}

/// Packets on their way. The queue's limit and the delay bound how many there are.
#[derive(Debug)]
pub struct Wire<P> {
    shape: Shape,
    /// May be taken at any time.
    pub tally: Tally,
    random: fastrand::Rng,
    line: Line,
    last_in_order: Time,
    packets: BTreeMap<(Time, u64), P>,
    pushed: u64,
}

impl<P> Wire<P> {
    /// An empty wire. The same seed and packets give the same losses.
    pub fn new(shape: Shape, seed: u64) -> Self {
        Self {
            shape,
            tally: Tally::default(),
            random: fastrand::Rng::with_seed(seed),
            line: Line::new(shape.megabits, shape.queue, shape.loss_percent)
                .policed(shape.policer_bytes),
            last_in_order: Time::ZERO,
            packets: BTreeMap::new(),
            pushed: 0,
        }
    }

    /// Sends a packet that is `bytes` long with its IP header.
    pub fn push(&mut self, now: Time, bytes: usize, packet: P) {
        let shape = self.shape;
        if bytes > shape.mtu {
            return;
        }
        let Some(crossed) = self.line.cross(now, bytes, &mut self.random, &mut self.tally) else {
            return;
        };
        let arrival = crossed + shape.round_trip / 2 + shape.jitter.mul_f64(self.random.f64());
        self.last_in_order = self.last_in_order.max(arrival);
        let held = strikes(&mut self.random, shape.reorder_percent);
        let due = self.last_in_order + if held { shape.round_trip / 4 } else { Duration::ZERO };
        self.pushed += 1;
        self.packets.insert((due, self.pushed), packet);
    }

    /// When the next packet arrives.
    pub fn next_arrival(&self) -> Option<Time> {
        self.packets.first_key_value().map(|(&(due, _), _)| due)
    }

    /// A packet that has arrived.
    pub fn pop(&mut self, now: Time) -> Option<P> {
        self.packets.first_entry().filter(|first| first.key().0 <= now).map(|first| first.remove())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A clean Ethernet path whose queue holds one round trip.
    fn clean(megabits: f64, round_trip: Duration) -> Shape {
        Shape {
            megabits,
            round_trip,
            jitter: Duration::ZERO,
            loss_percent: 0.0,
            reorder_percent: 0.0,
            queue: round_trip,
            policer_bytes: 0,
            mtu: 1500,
        }
    }

    const MILLI: Duration = Duration::from_millis(1);

    /// Sends 1,250-byte packets at once, each a millisecond long at 10 Mbit/s.
    fn burst(shape: Shape, count: usize) -> (Vec<(Duration, usize)>, Tally) {
        let mut wire = Wire::new(shape, 1);
        (0..count).for_each(|number| wire.push(Time::ZERO, 1250, number));
        let next = || wire.next_arrival().map(|due| (due - Time::ZERO, wire.pop(due).unwrap()));
        (std::iter::from_fn(next).collect(), wire.tally)
    }

    #[test]
    fn packets_are_delayed_spaced_and_dropped_at_a_full_queue() {
        let (arrived, tally) = burst(clean(10.0, 20 * MILLI), 30);
        let expected: Vec<_> = (0..21).map(|n| ((11 + n as u32) * MILLI, n)).collect();
        assert_eq!(arrived, expected);
        assert_eq!((tally.overflowed, tally.queue_wait(0.5)), (9, 10 * MILLI));
    }

    #[test]
    fn only_reordering_changes_the_order() {
        let deep = Shape { queue: Duration::MAX, jitter: 9 * MILLI, ..clean(10.0, 20 * MILLI) };
        let (arrived, tally) = burst(Shape { loss_percent: 10.0, ..deep }, 10_000);
        assert!(arrived.is_sorted_by_key(|&(_, number)| number));
        assert!((900..1100).contains(&tally.lost) && arrived.len() as u64 + tally.lost == 10_000);
        let (arrived, _) = burst(Shape { reorder_percent: 10.0, ..deep }, 100);
        assert!(arrived.len() == 100 && !arrived.is_sorted_by_key(|&(_, number)| number));
    }

    #[test]
    fn a_packet_over_the_mtu_vanishes() {
        let (arrived, _) = burst(Shape { mtu: 1249, ..clean(10.0, MILLI) }, 1);
        assert!(arrived.is_empty());
    }
}
