//! The lines that real players are behind: how fast, how far away and how lossy each is.

use std::str::FromStr;
use std::time::Duration;

use crate::line::{Line, time_on_line};
use crate::options::within;

/// However slow a line is, its queue holds this many bytes: 16 full packets.
const QUEUE_BYTES_MIN: usize = 16 * 1500;

/// The content in a full packet of 1,500 bytes, after IPv4, TCP and its timestamps.
const CONTENT_SHARE: f64 = 1448.0 / 1500.0;

/// The players' lines, as every benchmark offers them.
#[derive(Clone, Copy, Debug, clap::Args)]
#[group(id = "lines")]
pub struct Lines {
    /// The rates of real players' lines, spread evenly on a logarithmic scale
    #[arg(long, value_name = "MBIT/S-MBIT/S", default_value = "5-100")]
    pub line_rate: Spread,
    /// Give N of every M players a line of other rates, as in 1/9:5-100
    #[arg(long, value_name = "N/M:MBIT/S-MBIT/S")]
    pub other_lines: Option<OtherLines>,
    /// Their round trips with an empty queue, spread evenly
    #[arg(long, value_name = "MS-MS", default_value = "20-80")]
    pub line_round_trip: Spread,
    /// The longest wait in a line's queue, which holds 16 packets at least
    #[arg(long, value_name = "MS", value_parser = within(1, 2000), default_value_t = 50)]
    pub line_queue: usize,
    /// The share of the server's packets that a line loses at random
    #[arg(long, value_name = "PERCENT", value_parser = percentage, default_value_t = 0.1)]
    pub line_loss: f64,
    /// How many of the players share each line, as the downloads of one who uses several edges do
    #[arg(long, value_name = "N", value_parser = within(1, 64), default_value_t = 1)]
    pub line_players: usize,
}

impl Lines {
    /// The line of the player with this number.
    pub(super) fn line(&self, player: usize) -> Line {
        let megabits = self.megabits(player);
        let queue = Duration::from_millis(self.line_queue as u64);
        Line::new(megabits, queue.max(time_on_line(QUEUE_BYTES_MIN, megabits)), self.line_loss)
    }

    pub(super) fn round_trip(&self, player: usize) -> Duration {
        let Spread { least, most } = self.line_round_trip;
        let millis = least + (most - least) * scatter(player, std::f64::consts::SQRT_2);
        Duration::from_secs_f64(millis / 1e3)
    }

    /// How long the fastest line takes over a full packet.
    pub(super) fn shortest_packet_time(&self) -> Duration {
        time_on_line(1500, self.rates().map(|rate| rate.most).fold(0.0, f64::max))
    }

    /// What all lines of so many `players` carry in the longest time that a packet spends on one.
    pub(super) fn bytes_on_the_way(&self, players: usize) -> usize {
        let queue = Duration::from_millis(self.line_queue as u64);
        let slowest = self.rates().map(|rate| rate.least).fold(f64::MAX, f64::min);
        let queue = queue.max(time_on_line(QUEUE_BYTES_MIN, slowest));
        let rate: f64 = (0..players).map(|player| self.megabits(player) * 1e6 / 8.0).sum();
        (rate * (queue.as_secs_f64() + self.line_round_trip.most / 1e3)) as usize
    }

    /// The most content that a player's line can carry, in bytes a second.
    pub fn capacity(&self, player: usize) -> f64 {
        self.megabits(player) * 1e6 / 8.0 * CONTENT_SHARE
    }

    /// Whether this player has one of the other lines.
    pub fn is_other(&self, player: usize) -> bool {
        self.others_before(player + 1) > self.others_before(player)
    }

    fn others_before(&self, player: usize) -> usize {
        self.other_lines.map_or(0, |other| player * other.players / other.of_every)
    }

    fn rates(&self) -> impl Iterator<Item = Spread> {
        self.other_lines.map(|other| other.rate).into_iter().chain([self.line_rate])
    }

    fn megabits(&self, player: usize) -> f64 {
        let (Spread { least, most }, place) = match self.other_lines {
            Some(other) if self.is_other(player) => (other.rate, self.others_before(player)),
            _ => (self.line_rate, player - self.others_before(player)),
        };
        least * (most / least).powf(scatter(place, std::f64::consts::GOLDEN_RATIO))
    }
}

/// A second kind of line, written `N/M:RATES`. Its players are spread evenly among the rest.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct OtherLines {
    players: usize,
    of_every: usize,
    rate: Spread,
}

impl FromStr for OtherLines {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const FORM: &str = "expected a share of the players and their rates, such as 1/9:5-100";
        let (share, rate) = text.split_once(':').ok_or(FORM)?;
        let (players, of_every) = share.split_once('/').ok_or(FORM)?;
        match (players.parse::<u32>(), of_every.parse::<u32>()) {
            (Ok(players), Ok(of_every)) if 0 < players && players < of_every => Ok(Self {
                players: players as usize,
                of_every: of_every as usize,
                rate: rate.parse()?,
            }),
            _ => Err(FORM),
        }
    }
}

/// Multiples of an irrational number cover 0 to 1 evenly, however few are taken.
fn scatter(player: usize, irrational: f64) -> f64 {
    (0.5 + player as f64 * irrational).fract()
}

/// A range of positive numbers, written `LEAST-MOST`, or as one number.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Spread {
    least: f64,
    most: f64,
}

impl FromStr for Spread {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (least, most) = text.split_once('-').unwrap_or((text, text));
        match (least.parse(), most.parse()) {
            (Ok(least), Ok(most)) if 0.01 <= least && least <= most && most <= 10_000.0 => {
                Ok(Self { least, most })
            }
            _ => Err("expected a number from 0.01 to 10000, or a range such as 5-100"),
        }
    }
}

fn percentage(text: &str) -> Result<f64, &'static str> {
    let percent = text.parse().ok().filter(|percent| (0.0..=50.0).contains(percent));
    percent.ok_or("expected a number from 0 to 50")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lines(rate: &str, other: Option<&str>) -> Lines {
        Lines {
            line_rate: rate.parse().unwrap(),
            other_lines: other.map(|other| other.parse().unwrap()),
            line_round_trip: "20-80".parse().unwrap(),
            line_queue: 50,
            line_loss: 0.0,
            line_players: 1,
        }
    }

    #[test]
    fn a_mixed_crowd_has_the_lines_of_two_separate_ones() {
        let mixed = lines("1-5", Some("11/91:5-100"));
        let (fast, slow): (Vec<_>, Vec<_>) = (0..9100).partition(|&player| mixed.is_other(player));
        for (players, count, alone) in [(slow, 8000, "1-5"), (fast, 1100, "5-100")] {
            let expected = (0..count).map(|player| lines(alone, None).megabits(player));
            assert!(players.into_iter().map(|player| mixed.megabits(player)).eq(expected));
        }
        for bad in ["", "1/9", "9:5", "0/9:5", "9/9:5", "1/9:0", "-1/9:5"] {
            assert!(bad.parse::<OtherLines>().is_err(), "{bad}");
        }
    }

    #[test]
    fn a_few_players_cover_both_ranges() {
        let lines = lines("1-100", None);
        let mut quarters = [0; 4];
        for player in 0..40 {
            let is_fast = lines.megabits(player) > 10.0;
            let is_far = lines.round_trip(player) > Duration::from_millis(50);
            quarters[2 * usize::from(is_fast) + usize::from(is_far)] += 1;
        }
        assert!(quarters.iter().all(|players| (8..=12).contains(players)), "{quarters:?}");
    }

    #[test]
    fn a_spread_is_one_number_or_two_in_order() {
        assert_eq!("0.5-1".parse(), Ok(Spread { least: 0.5, most: 1.0 }));
        assert_eq!("40".parse(), Ok(Spread { least: 40.0, most: 40.0 }));
        for bad in ["", "0", "9-1", "1-inf", "NaN", "1-2-3"] {
            assert!(bad.parse::<Spread>().is_err(), "{bad}");
        }
    }
}
