//! A staged rollout, which is two more channels beside the one that it is for.
//!
//! | Channel | Points to | Exists |
//! |---|---|---|
//! | `CHANNEL.ridgeline-rollout` | The new release | From the start until the finish or the abort |
//! | `CHANNEL.ridgeline-share` | An empty file, whose name ends in the share | Unless it is halted |
//!
//! So each step is as fresh as a channel's move, is logged and undone as one, and keeps the release from
//! being retired.

use std::fmt;
use std::str::FromStr;

use ridgeline_proof::{Hash, Name, NameError, codec};

/// A share of all installs, in hundredths of a percent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Share(u16);

impl Share {
    const ALL: u16 = 10_000;

    /// As a percentage.
    pub fn percent(self) -> f64 {
        f64::from(self.0) / 100.0
    }

    /// Whether the install with this `id` is within it. Each release has its own order of installs, so the
    /// same players are not always the first.
    pub fn includes(self, id: &[u8], release: &Name) -> bool {
        let hash = Hash::of(&codec::encode(&("ridgeline/1 rollout", id, release)));
        let number = u64::from_le_bytes(*hash.0.first_chunk().expect("a hash is longer"));
        number % u64::from(Self::ALL) < u64::from(self.0)
    }

    /// The share that [`Channels::share`] stands for while it points to `marker`.
    pub fn of_marker(marker: &Name) -> Option<Self> {
        let hundredths = marker.as_str().rsplit_once("/.ridgeline/share-")?.1.parse().ok()?;
        Some(Self(hundredths)).filter(|share| share.0 <= Self::ALL)
    }
}

impl FromStr for Share {
    type Err = &'static str;

    /// Reads a percentage.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let percent = text.strip_suffix('%').unwrap_or(text).parse::<f64>().unwrap_or(f64::NAN);
        let hundredths = (percent * 100.0).round();
        if (0.0..=100.0).contains(&percent) && (percent * 100.0 - hundredths).abs() < 1e-6 {
            return Ok(Self(hundredths as u16));
        }
        Err("expected a percentage from 0 to 100, with at most two decimals")
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}%", self.percent())
    }
}

/// The names that a rollout on one channel uses.
#[derive(Clone, Debug)]
pub struct Channels {
    /// The channel that points to the new release.
    pub release: Name,
    /// The channel that points to a marker.
    pub share: Name,
    markers: String,
}

impl Channels {
    /// Fails if the channel's name leaves no room for them.
    pub fn of(channel: &Name) -> Result<Self, NameError> {
        let markers = format!("{channel}.ridgeline-shares/.ridgeline/share-");
        format!("{markers}{}", Share::ALL).parse::<Name>()?;
        Ok(Self {
            release: format!("{channel}.ridgeline-rollout").parse()?,
            share: format!("{channel}.ridgeline-share").parse()?,
            markers,
        })
    }

    /// The name of the empty file that stands for `share`.
    pub fn marker(&self, share: Share) -> Name {
        format!("{}{}", self.markers, share.0).parse().expect("the longest was checked")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_holds_about_its_part_of_installs_and_all_of_a_smaller_share() {
        let within = |percent: &str, release: &str| {
            let share: Share = percent.parse().unwrap();
            let release = release.parse().unwrap();
            Vec::from_iter((0..20_000u32).filter(|id| share.includes(&id.to_le_bytes(), &release)))
        };
        let mut smaller = Vec::new();
        for (percent, expected) in
            [("0", 0..=0), ("0.5", 70..=130), ("10", 1850..=2150), ("100", 20_000..=20_000)]
        {
            let ids = within(percent, "/studio/2");
            assert!(expected.contains(&ids.len()), "{percent}: {}", ids.len());
            assert!(smaller.iter().all(|id| ids.binary_search(id).is_ok()));
            smaller = ids;
        }
        assert_ne!(within("1", "/studio/2"), within("1", "/studio/3"));
    }

    #[test]
    fn a_share_survives_its_marker_and_a_bad_one_is_refused() {
        let channels = Channels::of(&"/studio/stable".parse().unwrap()).unwrap();
        for text in ["0%", "0.07%", "12.5%", "100%"] {
            let marker = channels.marker(text.parse().unwrap());
            assert_eq!(Share::of_marker(&marker).unwrap().to_string(), text);
        }
        for text in ["-1", "100.01", "0.001", "NaN", "ten", ""] {
            assert!(text.parse::<Share>().is_err(), "{text}");
        }
    }
}
