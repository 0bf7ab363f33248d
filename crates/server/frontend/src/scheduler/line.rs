//! A queue that serves the least served network, the least served address in it, and the least served
//! connection there. Each level is start-time fair queueing (Goyal, Vin and Cheng, 1996).

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use foldhash::fast::RandomState;
use ridgeline_proof::Time;
use slab::Slab;

use super::Payer;

/// A connection's place in a [`Line`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Seat(usize);

/// The connections that are open under a payer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Places {
    /// Its whole network's.
    pub network: usize,
    /// Its own.
    pub address: usize,
}

const ROOT: usize = 0;

/// The root, a network, an address or a connection. What it has been served is in nanoseconds, which
/// a `u128` cannot run out of.
#[derive(Default)]
struct Node {
    parent: usize,
    served: u128,
    /// What its latest child had been served when its turn began. One that has been idle starts
    /// from here, so nobody saves up turns.
    clock: u128,
    /// Its children that wait, in the order in which they will be served.
    waiting: BTreeSet<Place>,
    /// Its own place among its parent's.
    place: Option<Place>,
    /// The connections at or under it.
    seats: usize,
    /// For a network, its payer's.
    weight: u32,
    /// For a connection, its owner's number, and when it is overdue if it waits.
    flow: usize,
    due: Option<Time>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    served: u128,
    arrival: u64,
    node: usize,
}

pub(super) struct Line {
    nodes: Slab<Node>,
    /// Networks and addresses, by their parent.
    children: HashMap<(usize, Payer), usize, RandomState>,
    /// The connections that wait and are owed a turn, by when they are overdue.
    by_due: BTreeSet<(Time, usize)>,
    waiting: usize,
    arrivals: u64,
    networks: usize,
    weight: u32,
}

impl Default for Line {
    fn default() -> Self {
        let (children, by_due) = Default::default();
        let nodes = Slab::from_iter([(ROOT, Node::default())]);
        Self { nodes, children, by_due, waiting: 0, arrivals: 0, networks: 0, weight: 0 }
    }
}

impl Line {
    /// Gives a connection a seat, which does not wait yet.
    pub fn join(&mut self, payer: Payer, flow: usize) -> Seat {
        let mut parent = ROOT;
        for key in [payer.network(), payer] {
            let new =
                || self.nodes.insert(Node { parent, weight: key.weight(), ..Node::default() });
            let node = *self.children.entry((parent, key)).or_insert_with(new);
            if parent == ROOT && self.nodes[node].seats == 0 {
                self.networks += 1;
                self.weight += self.nodes[node].weight;
            }
            self.nodes[node].seats += 1;
            parent = node;
        }
        Seat(self.nodes.insert(Node { parent, flow, seats: 1, ..Node::default() }))
    }

    /// Gives a seat up. Says whether it waited.
    pub fn leave(&mut self, seat: Seat) -> bool {
        let was_waiting = self.withdraw(seat);
        let [_, address, network] = self.path(seat);
        self.nodes.remove(seat.0);
        self.nodes[address].seats -= 1;
        self.nodes[network].seats -= 1;
        if self.nodes[network].seats == 0 {
            self.networks -= 1;
            self.weight -= self.nodes[network].weight;
        }
        was_waiting
    }

    /// Puts a connection in the queue. It is overdue from `due` on, or else never.
    pub fn wait(&mut self, due: Option<Time>, seat: Seat) {
        if self.nodes[seat.0].place.is_some() {
            return;
        }
        self.arrivals += 1;
        self.nodes[seat.0].due = due;
        self.waiting += 1;
        self.by_due.extend(due.map(|due| (due, seat.0)));
        for node in self.path(seat) {
            if self.nodes[node].place.is_none() {
                self.enqueue(node);
            }
        }
    }

    /// Takes the least served connection out of the queue, and gives its owner's number. Its network
    /// may stay ahead of the line's clock by `slack`.
    pub fn take_least_served(&mut self, slack: Duration) -> Option<usize> {
        let (mut node, mut slack) = (ROOT, slack.as_nanos());
        while let Some(first) = self.first_of(node) {
            self.nodes[node].clock = self.nodes[node].clock.max(first.served.saturating_sub(slack));
            (node, slack) = (first.node, 0);
        }
        (node != ROOT).then(|| self.take(Seat(node)))
    }

    /// The same for the connection that is most overdue, if any is.
    pub fn take_overdue(&mut self, now: Time) -> Option<usize> {
        let &(due, seat) = self.by_due.first()?;
        (due <= now).then(|| self.take(Seat(seat)))
    }

    /// When the first connection that waits is overdue.
    pub fn first_due(&self) -> Option<Time> {
        self.by_due.first().map(|(due, _)| *due)
    }

    /// Counts `cost` against the connection, its address and its network.
    pub fn charge(&mut self, seat: Seat, cost: Duration) {
        for node in self.path(seat) {
            self.nodes[node].served += cost.as_nanos();
        }
    }

    /// Lets every network have `cost` more before it is [ahead](Self::lead).
    pub fn advance(&mut self, cost: Duration) {
        self.nodes[ROOT].clock += cost.as_nanos();
    }

    /// How far the least served network that waits is ahead of the line's clock.
    pub fn lead(&mut self) -> Option<Duration> {
        let first = self.first_of(ROOT)?;
        Some(Duration::from_nanos(first.served.saturating_sub(self.nodes[ROOT].clock) as u64))
    }

    /// How far `seat`'s network is.
    pub fn lead_of(&self, seat: Seat) -> Duration {
        let [.., network] = self.path(seat);
        Duration::from_nanos(
            self.nodes[network].served.saturating_sub(self.nodes[ROOT].clock) as u64
        )
    }

    /// The connections that wait.
    pub fn waiting(&self) -> usize {
        self.waiting
    }

    /// Those of them that are, or will be, overdue.
    pub fn owed_a_turn(&self) -> usize {
        self.by_due.len()
    }

    /// Whether most networks have a connection that waits.
    pub fn is_crowded(&self) -> bool {
        self.nodes[ROOT].waiting.len() * 2 > self.networks
    }

    /// The networks that have a connection.
    pub fn networks(&self) -> usize {
        self.networks
    }

    /// The sum of their [weights](Payer::weight).
    pub fn weight(&self) -> u32 {
        self.weight
    }

    /// The connections of `seat`'s network.
    pub fn neighbours(&self, seat: Seat) -> usize {
        let [.., network] = self.path(seat);
        self.nodes[network].seats
    }

    /// The connections of `payer` and of its network.
    pub fn places(&self, payer: Payer) -> Places {
        let network = self.children.get(&(ROOT, payer.network()));
        let address = network.and_then(|network| self.children.get(&(*network, payer)));
        let seats = |node: Option<&usize>| node.map_or(0, |node| self.nodes[*node].seats);
        Places { network: seats(network), address: seats(address) }
    }

    /// About how many turns are given from one of `seat`'s to its next.
    pub fn lap(&self, seat: Seat) -> usize {
        let rivals = |node: usize| {
            let Node { parent, place, .. } = self.nodes[node];
            self.nodes[parent].waiting.len() + usize::from(place.is_none())
        };
        self.path(seat).into_iter().map(rivals).fold(1, usize::saturating_mul)
    }

    /// Lets go of what networks have been served, if none of them waits.
    pub fn forgive_if_idle(&mut self) {
        if self.waiting() == 0 {
            let networks = self.nodes.iter().filter(|(_, node)| node.parent == ROOT);
            let most = networks.map(|(_, node)| node.served).max();
            self.nodes[ROOT].clock = self.nodes[ROOT].clock.max(most.unwrap_or(0));
        }
    }

    /// Forgets addresses and networks with no connection, once coming back would gain them nothing.
    pub fn tidy(&mut self) {
        let nodes = &mut self.nodes;
        let is_even = |nodes: &Slab<Node>, node: usize| {
            let (own, parent) = (&nodes[node], &nodes[nodes[node].parent]);
            let is_alone = own.parent != ROOT && parent.waiting.is_empty();
            own.seats == 0 && (own.served <= parent.clock || is_alone)
        };
        // The addresses of a network with no connection are all even, so none outlives its network.
        let even: Vec<_> = self.children.extract_if(|_, node| is_even(nodes, *node)).collect();
        for (_, node) in even {
            nodes.remove(node);
        }
    }

    fn path(&self, seat: Seat) -> [usize; 3] {
        let address = self.nodes[seat.0].parent;
        [seat.0, address, self.nodes[address].parent]
    }

    fn first_of(&mut self, node: usize) -> Option<Place> {
        loop {
            let first = *self.nodes[node].waiting.first()?;
            if self.nodes[first.node].served == first.served {
                return Some(first);
            }
            // It was charged while it waited.
            self.nodes[node].waiting.remove(&first);
            self.enqueue(first.node);
        }
    }

    fn take(&mut self, seat: Seat) -> usize {
        self.withdraw(seat);
        self.nodes[seat.0].flow
    }

    fn enqueue(&mut self, node: usize) {
        let Node { parent, served, place, .. } = self.nodes[node];
        let served = served.max(self.nodes[parent].clock);
        let arrival = place.map_or(self.arrivals, |place| place.arrival);
        let place = Place { served, arrival, node };
        (self.nodes[node].served, self.nodes[node].place) = (served, Some(place));
        self.nodes[parent].waiting.insert(place);
    }

    fn withdraw(&mut self, seat: Seat) -> bool {
        if self.nodes[seat.0].place.is_none() {
            return false;
        }
        self.waiting -= 1;
        if let Some(due) = self.nodes[seat.0].due {
            self.by_due.remove(&(due, seat.0));
        }
        for node in self.path(seat) {
            let own = &mut self.nodes[node];
            if let Some(place) = own.place.take_if(|_| own.waiting.is_empty()) {
                let parent = own.parent;
                self.nodes[parent].waiting.remove(&place);
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_left_of_payers_who_have_gone() {
        let mut line = Line::default();
        let payer = |number: usize| Payer::at([10, 0, number as u8 % 7, number as u8].into());
        let seats: Vec<_> = (0..100).map(|number| line.join(payer(number), number)).collect();
        for &seat in &seats {
            line.wait(Some(Time::ZERO), seat);
            line.charge(seat, Duration::from_secs(1));
        }
        assert_eq!((line.networks(), line.waiting()), (7, 100));
        assert!(seats.into_iter().all(|seat| line.leave(seat)));
        line.forgive_if_idle();
        line.tidy();
        assert_eq!((line.networks(), line.waiting(), line.nodes.len()), (0, 0, 1));
    }
}
