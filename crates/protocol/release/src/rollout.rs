//! A channel's state: its target, its staged rollout and that rollout's share.
//!
//! The table of channels holds it in up to three rows, which edges prove and log like any others.
//!
//! | Row | Points to | Exists |
//! |---|---|---|
//! | `CHANNEL` | The target | While the channel does |
//! | `CHANNEL.ridgeline-rollout` | The new release | From the start until the finish or the abort |
//! | `CHANNEL.ridgeline-share` | A marker: a name that ends in the share, and need not be published | Unless it is halted |
//!
//! Each row means something only beside those above it. So they are read at one moment, as a
//! [`ChannelState`], and written in one change.

use std::fmt;
use std::str::FromStr;

use ridgeline_proof::{Hash, Name, NameError, codec};
use serde::{Deserialize, Serialize};

/// What the names of a channel's second and third row add to its own.
const RELEASE_SUFFIX: &str = ".ridgeline-rollout";
const SHARE_SUFFIX: &str = ".ridgeline-share";

/// A share of all installs, in hundredths of a percent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u16")]
pub struct Share(u16);

impl Share {
    const ALL: u16 = 10_000;

    /// Every install.
    pub const WHOLE: Self = Self(Self::ALL);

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
        let hundredths: u16 = marker.as_str().rsplit_once("/.ridgeline/share-")?.1.parse().ok()?;
        hundredths.try_into().ok()
    }
}

impl TryFrom<u16> for Share {
    type Error = &'static str;

    fn try_from(hundredths: u16) -> Result<Self, Self::Error> {
        if hundredths > Self::ALL {
            return Err("a share is at most 100%");
        }
        Ok(Self(hundredths))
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

/// A release that is being rolled out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Staged {
    /// The release.
    pub release: Name,
    /// `None` while it is halted.
    pub share: Option<Share>,
}

/// All that decides which release a channel gives an install.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelState {
    /// What the channel points to.
    pub target: Name,
    /// Its rollout, which is of another release.
    pub rollout: Option<Staged>,
}

/// What the rows that [`Channels::rows`] names point to, if they exist.
pub type Rows = [Option<Name>; 3];

impl ChannelState {
    /// `None` if there is no channel. Version 0.4 wrote one row at a time, and what it left of half a
    /// rollout counts for nothing.
    pub fn of_rows([target, release, marker]: Rows) -> Option<Self> {
        let target = target?;
        let share = marker.as_ref().and_then(Share::of_marker);
        let release = release.filter(|release| *release != target);
        Some(Self { target, rollout: release.map(|release| Staged { release, share }) })
    }

    /// The same target, with no rollout.
    pub fn without_rollout(&self) -> Self {
        Self { target: self.target.clone(), rollout: None }
    }
}

impl fmt::Display for ChannelState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.rollout {
            Some(staged) => write!(f, "{}, with a rollout of {}", self.target, staged.release),
            None => self.target.fmt(f),
        }
    }
}

/// The channel whose state the row of this name is a part of.
pub fn channel_of(row: &Name) -> Name {
    let without = |suffix| row.as_str().strip_suffix(suffix)?.parse().ok();
    without(RELEASE_SUFFIX).or_else(|| without(SHARE_SUFFIX)).unwrap_or_else(|| row.clone())
}

/// The rows that mean nothing more once this one has changed.
pub fn rows_below(row: &Name) -> Vec<Name> {
    let Ok(names) = Channels::of(&channel_of(row)) else { return Vec::new() };
    names.rows().into_iter().skip_while(|name| *name != row).skip(1).cloned().collect()
}

/// The names that a rollout on one channel uses.
#[derive(Clone, Debug)]
pub struct Channels {
    /// The channel itself.
    pub channel: Name,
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
            channel: channel.clone(),
            release: format!("{channel}{RELEASE_SUFFIX}").parse()?,
            share: format!("{channel}{SHARE_SUFFIX}").parse()?,
            markers,
        })
    }

    /// The names of the three rows, from the top.
    pub fn rows(&self) -> [&Name; 3] {
        [&self.channel, &self.release, &self.share]
    }

    /// The name that stands for `share`.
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
