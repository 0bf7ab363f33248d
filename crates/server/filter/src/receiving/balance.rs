//! How receiving is shared out, decided from what each core has lately done.

use crate::limits::{BUSY_PACKETS_MIN, REFUGE_PACKETS_MIN};
use crate::rules::limits::HELPED_GROUPS;

/// Sending is frugal once the receiving cores have less than this share of their time to spare.
const SHORT: f64 = 0.4;

/// With less than this, cores that have more to spare help them.
const TIGHT: f64 = 0.3;

/// If they then also lose this share of their packets, even cores that have nothing to spare help.
/// Full cores alone prove little, since a core that is given more spends less on interrupts.
const LOSS_MAX: f64 = 0.02;

/// A difference in spare time that is more than the error of measuring it.
const MARGIN: f64 = 0.1;

/// What one core has lately done.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Core {
    pub number: usize,
    /// The node's packets that it judged in a second.
    pub packets: f64,
    /// The share of its time that was idle, or went to programs that give way.
    pub spare: f64,
    /// Whether the node may run on it.
    pub is_own: bool,
}

/// What the host has lately done.
pub(crate) struct Load {
    pub cores: Vec<Core>,
    /// The packets that were lost in a second, before any core judged them.
    pub lost: f64,
}

/// How receiving is shared out.
#[derive(Debug, Default)]
pub(crate) struct Balance {
    /// While receiving is short, the fewest packets a second with which it has been so.
    short_at: Option<f64>,
    /// The groups of connections that have a helper.
    helped: usize,
    /// The node's cores that do not receive.
    helpers: Vec<usize>,
    is_tight: bool,
    /// The share of packets that have lately been lost before any core judged them.
    loss: f64,
}

impl Balance {
    pub fn is_short(&self) -> bool {
        self.short_at.is_some()
    }

    /// That loss. Some drivers count what XDP drops as lost, so it is believed only while receiving is short.
    pub fn lost_percent(&self) -> u8 {
        if self.is_short() { (100.0 * self.loss).round() as u8 } else { 0 }
    }

    /// The cores that help with a group of connections, if any do, in the early shift and the late one.
    pub fn helpers(&self, group: usize) -> Option<[usize; 2]> {
        let all = &self.helpers[..];
        if group >= self.helped || all.is_empty() {
            return None;
        }
        // Each has two places in the two shifts. Of an odd number, the middle one has a place in each.
        let place = group % all.len();
        Some([place / 2, (all.len() + place) / 2].map(|number| all[number]))
    }

    /// The core that helps with what parents send to one of so many workers, if one does. It is one of that
    /// worker's own in the [refuge](Self::refuge). By a hash, one worker would often bear all of that work,
    /// and its players would hold up the rest.
    pub fn helper_of_worker(&self, number: usize, workers: usize) -> Option<usize> {
        let workers = workers.max(1);
        let is_helped = (2 * number + 1) * HELPED_GROUPS < 2 * workers * self.helped;
        self.helpers.get(number * self.helpers.len() / workers).copied().filter(|_| is_helped)
    }

    /// The cores that this many workers should keep to, unless they may use all of the node's.
    pub fn refuge(&self, workers: usize) -> Option<&[usize]> {
        Some(&self.helpers[..]).filter(|helpers| helpers.len() >= workers.max(1))
    }

    /// Whether the node's other threads should keep to those too.
    pub fn is_tight(&self) -> bool {
        self.is_tight
    }

    pub fn update(&mut self, Load { cores, lost }: &Load) {
        let packets: f64 = cores.iter().map(|core| core.packets).sum();
        if packets < BUSY_PACKETS_MIN {
            *self = Self::default();
        }
        if packets < REFUGE_PACKETS_MIN {
            return;
        }
        let most = cores.iter().map(|core| core.packets).fold(0.0, f64::max);
        let (receivers, mut helpers): (Vec<&Core>, _) =
            cores.iter().partition(|core| core.packets > most / 8.0);
        helpers.retain(|core| core.is_own);
        let spare = mean_spare(&receivers);
        let helpers_spare = mean_spare(&helpers);
        self.helpers = helpers.iter().map(|core| core.number).collect();
        if packets < BUSY_PACKETS_MIN {
            return;
        }

        self.loss = self.loss.midpoint(lost / (packets + lost));
        // Frugal sending ends the shortage, so it lasts until the load itself has halved.
        if spare < SHORT {
            self.short_at = Some(self.short_at.map_or(packets, |least| least.min(packets)));
        } else if self.short_at.is_some_and(|least| packets < least / 2.0) {
            self.short_at = None;
        }
        self.is_tight = spare < if self.is_tight { SHORT } else { TIGHT };
        if spare < TIGHT && *lost > LOSS_MAX * packets {
            self.helped += (HELPED_GROUPS as f64 * lost / packets).ceil() as usize;
        } else if spare < TIGHT && helpers_spare > spare + 2.0 * MARGIN {
            self.helped += 1;
        } else if spare > SHORT || helpers_spare < spare + MARGIN {
            self.helped = self.helped.saturating_sub(1);
        }
        self.helped = self.helped.min(HELPED_GROUPS);
    }
}

fn mean_spare(cores: &[&Core]) -> f64 {
    cores.iter().map(|core| core.spare).sum::<f64>() / cores.len().max(1) as f64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::receiving::threads::share_of;

    /// Cores 0 and 1 have the workers, 2 and 3 receive, and 4 is another program's.
    fn settle(
        balance: &mut Balance,
        [packets, lost]: [f64; 2],
        receivers_spare: f64,
        workers_spare: f64,
    ) {
        let core = |number| match number {
            0 | 1 => Core { number, packets: 0.0, spare: workers_spare, is_own: true },
            2 | 3 => Core { number, packets: packets / 2.0, spare: receivers_spare, is_own: true },
            _ => Core { number, packets: 0.0, spare: 1.0, is_own: false },
        };
        for _ in 0..HELPED_GROUPS {
            balance.update(&Load { cores: (0..5).map(core).collect(), lost });
        }
    }

    #[test]
    fn the_nodes_other_cores_help_only_when_that_spares_a_fuller_core() {
        for (packets, receivers_spare, workers_spare, is_short, is_helped) in [
            ([1e6, 0.0], 0.7, 0.9, false, false),
            ([1e6, 1e5], 0.35, 0.9, true, false),
            ([1e6, 0.0], 0.2, 0.9, true, true),
            ([1e6, 0.0], 0.0, 0.05, true, false),
            ([1e6, 1e5], 0.0, 0.0, true, true),
            ([1e3, 1e5], 0.0, 0.9, false, false),
        ] {
            let mut balance = Balance::default();
            settle(&mut balance, packets, receivers_spare, workers_spare);
            let helpers = [0, 1, HELPED_GROUPS - 1].map(|group| balance.helpers(group));
            let expected = [is_helped.then_some([0, 1]); 3];
            let for_parents = [0, 1].map(|worker| balance.helper_of_worker(worker, 2));
            assert_eq!(for_parents, [0, 1].map(|core| is_helped.then_some(core)));
            assert_eq!((balance.is_short(), helpers), (is_short, expected), "{receivers_spare}");
        }
    }

    #[test]
    fn any_number_of_helpers_share_the_acknowledgements_evenly() {
        for count in 1..=5 {
            let balance = Balance {
                helped: HELPED_GROUPS,
                helpers: (0..count).collect(),
                ..Balance::default()
            };
            let mut shares = vec![0; count];
            for [early, late] in (0..HELPED_GROUPS).flat_map(|group| balance.helpers(group)) {
                shares[early] += 1;
                shares[late] += 1;
            }
            let even = 2 * HELPED_GROUPS / count;
            assert!(shares.iter().all(|share: &usize| share.abs_diff(even) <= 2), "{shares:?}");
        }
    }

    #[test]
    fn what_parents_send_to_a_worker_is_handed_to_a_core_of_its_own() {
        for (workers, cores) in [(1, 1), (2, 2), (2, 5), (3, 4), (24, 24), (32, 40)] {
            let helpers = Vec::from_iter((0..cores).map(|core| 2 * core));
            let balance = Balance { helped: HELPED_GROUPS, helpers, ..Balance::default() };
            for worker in 0..workers {
                let own = share_of(balance.refuge(workers).unwrap(), worker, workers);
                assert!(own.is_set(balance.helper_of_worker(worker, workers).unwrap()));
            }
        }
    }

    #[test]
    fn sending_stays_frugal_until_the_load_has_halved_and_help_ends_once_there_is_room() {
        let mut balance = Balance::default();
        settle(&mut balance, [1e6, 0.0], 0.0, 0.5);
        assert_eq!([2, 3].map(|workers| balance.refuge(workers)), [Some(&[0, 1][..]), None]);
        settle(&mut balance, [0.6e6, 0.0], 0.8, 0.5);
        assert_eq!(
            (balance.is_short(), balance.helpers(0), balance.is_tight()),
            (true, None, false)
        );
        settle(&mut balance, [0.4e6, 0.0], 0.8, 0.5);
        assert!(!balance.is_short());
    }

    #[test]
    fn loss_is_told_only_while_the_receiving_cores_are_short_of_time() {
        let mut balance = Balance::default();
        for (packets, spare, percent) in [
            ([3e6, 1e6], 0.9, 0),
            ([3e6, 1e6], 0.1, 25),
            ([3e6, 0.0], 0.1, 0),
            ([1e3, 1e6], 0.1, 0),
        ] {
            settle(&mut balance, packets, spare, 0.5);
            assert_eq!(balance.lost_percent(), percent);
        }
    }

    #[test]
    fn workers_keep_off_the_receiving_cores_long_before_those_are_full() {
        let mut balance = Balance::default();
        for (packets, refuge) in [(1e6, Some(&[0, 1][..])), (3e3, Some(&[0, 1])), (1e3, None)] {
            settle(&mut balance, [packets, 0.0], 0.9, 0.5);
            assert_eq!((balance.refuge(2), balance.is_tight()), (refuge, false));
        }
    }
}
