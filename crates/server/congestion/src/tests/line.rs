//! Flows on one line, on a virtual clock. It stands in for the kernel too, which it makes simpler:
//! every packet is acknowledged, and a loss is noticed when its acknowledgement would have come.

use std::collections::BTreeMap;

use crate::control::{Ack, Control, Order, Peer, Rate};

/// How long flows run for, and how much of that passes before they are measured, in microseconds.
const RUN: u32 = 30_000_000;
const WARM_UP: u32 = 5_000_000;

const PACKET_BYTES: u32 = 1500;

pub struct Line {
    pub megabits: f64,
    pub round_trip_ms: u32,
    pub queue_ms: u32,
    pub loss_percent: f64,
}

#[derive(Clone, Copy)]
pub enum Sender {
    Own(Peer),
    /// CUBIC where it grows as Reno does (RFC 9438, section 4.3), which is its weakest.
    Rival,
}

#[derive(Debug)]
pub struct Outcome {
    pub flows: Vec<Tally>,
    pub mean_queue_ms: f64,
}

#[derive(Clone, Debug, Default)]
pub struct Tally {
    /// Of the line's rate.
    pub percent: f64,
    pub sent: u32,
    pub lost: u32,
    pub sends: u32,
    pub timers: u32,
    /// The acknowledgements that the flood filter would pass.
    pub heard: u32,
}

/// What the kernel notes with a packet, to work out the delivery rate.
#[derive(Clone, Copy, Default)]
struct Packet {
    sent_at: u32,
    delivered: u32,
    delivered_at: u32,
    /// When the newest packet that had been delivered was sent.
    earlier_sent_at: u32,
}

enum Event {
    Delivered(Packet),
    Lost(Packet),
    Timer,
}

struct Flow {
    sender: Sender,
    control: Control,
    order: Order,
    totals: Ack,
    /// What the next packet will note.
    note: Packet,
    paced_until: u32,
    has_timer: bool,
    rival_window: f64,
    backed_off_at: u32,
    tally: Tally,
}

impl Flow {
    fn new(sender: Sender, round_trip: u32) -> Self {
        let peer = match sender {
            Sender::Own(Peer::PlayerInCrowd) => Peer::PlayerInCrowd,
            _ => Peer::Player,
        };
        let control = Control::new(&Ack { round_trip, ..Ack::default() }, peer);
        let (totals, note, tally) = Default::default();
        let order = control.paced(0, peer);
        let (paced_until, has_timer, rival_window, backed_off_at) = (0, false, 10.0, 0);
        Self {
            sender,
            control,
            order,
            totals,
            note,
            paced_until,
            has_timer,
            rival_window,
            backed_off_at,
            tally,
        }
    }

    fn hear(&mut self, now: u32, event: Event) {
        match event {
            Event::Timer => self.has_timer = false,
            Event::Lost(packet) => {
                self.totals.in_flight -= 1;
                self.totals.lost += 1;
                self.tally.lost += 1;
                if packet.sent_at >= self.backed_off_at {
                    (self.rival_window, self.backed_off_at) =
                        (2f64.max(0.7 * self.rival_window), now);
                }
                if self.totals.in_flight == 0 {
                    self.control.time_out();
                }
            }
            Event::Delivered(packet) => self.acknowledge(now, packet),
        }
    }

    fn acknowledge(&mut self, now: u32, packet: Packet) {
        self.totals.in_flight -= 1;
        self.totals.delivered += 1;
        let delivered = self.totals.delivered;
        self.note =
            Packet { sent_at: 0, delivered, delivered_at: now, earlier_sent_at: packet.sent_at };
        let Sender::Own(peer) = self.sender else {
            self.rival_window +=
                if self.backed_off_at == 0 { 1.0 } else { 0.53 / self.rival_window };
            return;
        };
        self.totals.acked += 1;
        if self.totals.in_flight > self.order.awaited {
            return;
        }
        self.tally.heard += 1;
        let interval = (now - packet.delivered_at).max(packet.sent_at - packet.earlier_sent_at);
        let ack = Ack {
            now,
            acked: std::mem::take(&mut self.totals.acked),
            round_trip: now - packet.sent_at,
            rate: Rate::of(delivered - packet.delivered, interval),
            delivered_at_send: packet.delivered,
            ..self.totals
        };
        self.order = self.control.acknowledge(&ack, peer);
    }

    /// The packets that leave together now. If the pace holds them back, it gives the time instead.
    fn send(&mut self, now: u32) -> Result<u32, u32> {
        let Order { window, pace, needs_timer, .. } = self.order;
        let room = |window: u32| window.saturating_sub(self.totals.in_flight + self.totals.acked);
        let count = match self.sender {
            Sender::Rival => room(self.rival_window as u32),
            Sender::Own(_) if needs_timer && now < self.paced_until => return Err(self.paced_until),
            Sender::Own(_) => room(window).min(self.control.send_packets()),
        };
        if needs_timer {
            let micros =
                u64::from(count * PACKET_BYTES) * 1_000_000 / pace.bytes_per_second(PACKET_BYTES);
            self.paced_until = now + micros as u32;
        }
        self.totals.in_flight += count;
        self.totals.sent += count;
        self.tally.sent += count;
        self.tally.sends += u32::from(count > 0);
        Ok(count)
    }
}

impl Line {
    pub fn run(&self, senders: &[Sender]) -> Outcome {
        let round_trip = self.round_trip_ms * 1000;
        let packet_time = f64::from(PACKET_BYTES) * 8.0 / self.megabits;
        let mut flows = Vec::from_iter(senders.iter().map(|&it| Flow::new(it, round_trip)));
        let (mut events, mut serial) = (BTreeMap::new(), 0..);
        events.extend((0..flows.len()).map(|flow| ((0, serial.next()), (flow, Event::Timer))));
        let (mut random, mut free_at) = (fastrand::Rng::with_seed(1), 0.0_f64);
        let (mut waits, mut is_warm, mut heard_at) = (Vec::new(), false, 0);
        while let Some(((now @ ..RUN, _), (index, event))) = events.pop_first() {
            if now >= WARM_UP && !std::mem::replace(&mut is_warm, true) {
                waits.clear();
                flows.iter_mut().for_each(|flow| flow.tally = Tally::default());
            }
            let flow = &mut flows[index];
            flow.hear(now, event);
            loop {
                let count = match flow.send(now) {
                    Ok(count @ 1..) => count,
                    Err(due) if !std::mem::replace(&mut flow.has_timer, true) => {
                        flow.tally.timers += 1;
                        events.insert((due, serial.next()), (index, Event::Timer));
                        break;
                    }
                    _ => break,
                };
                for _ in 0..count {
                    let packet = Packet { sent_at: now, ..flow.note };
                    let wait = (free_at - f64::from(now)).max(0.0);
                    let fits = wait <= f64::from(self.queue_ms * 1000);
                    if fits {
                        free_at = f64::from(now) + wait + packet_time;
                        waits.push(wait);
                    }
                    let arrives = fits && random.f64() * 100.0 >= self.loss_percent;
                    let event =
                        if arrives { Event::Delivered(packet) } else { Event::Lost(packet) };
                    // Without jitter, a smooth flow would always find the place that its last packet left.
                    let jittered = free_at + 3.0 * packet_time * random.f64();
                    heard_at = heard_at.max(jittered as u32 + round_trip);
                    events.insert((heard_at, serial.next()), (index, event));
                }
            }
        }
        let percent = 100.0 * packet_time / f64::from(RUN - WARM_UP);
        let finish = |Flow { tally, .. }| Tally {
            percent: f64::from(tally.sent - tally.lost) * percent,
            ..tally
        };
        Outcome {
            flows: flows.into_iter().map(finish).collect(),
            mean_queue_ms: waits.iter().sum::<f64>() / waits.len() as f64 / 1e3,
        }
    }
}
