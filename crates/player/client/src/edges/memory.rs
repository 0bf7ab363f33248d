//! What a player has measured, kept for its next process.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use ridgeline_config::Measurements;
use ridgeline_proof::Time;

use super::roster::Roster;
use crate::Config;
use crate::choice::{Capacity, Choice};
use crate::limits::SURVEY_EVERY;

/// The round trip to each region, and the line's rate. Clones share it, so a client starts from what
/// others with the same [`Config`] have measured. The default knows nothing and has no file.
#[derive(Clone, Debug, Default)]
pub struct Memory {
    known: Arc<Mutex<Measurements>>,
    path: Option<PathBuf>,
}

impl Memory {
    /// Reads the file beside the learned edges. One that is missing or damaged is measured again.
    pub(crate) fn beside(edge_cache: &Path) -> Self {
        let path = edge_cache.with_added_extension("measured");
        let known = Measurements::load(&path).unwrap_or_default();
        Self { known: Arc::new(Mutex::new(known)), path: Some(path) }
    }

    /// A choice that starts from what is known.
    pub(super) fn recall(&self, config: &Config, roster: &mut Roster) -> Choice {
        let known = self.known.lock().clone();
        let capacity = match (config.line_rate, known.line_bytes_per_second) {
            (Some(given), _) => Capacity::Given(given.get() as f64),
            (None, Some(seen)) => Capacity::Seen(seen as f64),
            (None, None) => Capacity::Unknown,
        };
        let mut choice = Choice::new(fastrand::u64(..), capacity);
        choice.set_edges(&roster.candidates(config));
        let round_trip =
            |(name, &micros)| Some((roster.region(name)?, Duration::from_micros(micros)));
        let round_trips = Vec::from_iter(known.round_trip_micros.iter().filter_map(round_trip));
        // A clock that was set back must not make them last.
        let left = Duration::from_secs(known.expiry_unix_seconds).saturating_sub(unix_time());
        let expiry = if left > SURVEY_EVERY { Time::ZERO } else { Time::now() + left };
        choice.recall(
            config.region.as_ref().and_then(|it| roster.region(it)),
            &round_trips,
            expiry,
        );
        choice
    }

    /// Takes what `choice` knows, and says whether that is worth writing down.
    pub(super) fn update(&self, choice: &Choice, roster: &Roster) -> bool {
        let (round_trips, expiry, capacity) = choice.measurements();
        let named = |(region, round_trip): (usize, Duration)| {
            (roster.region_name(region).clone(), round_trip.as_micros() as u64)
        };
        let round_trips: BTreeMap<_, _> = round_trips.into_iter().map(named).collect();
        let (known, mut is_news) = (&mut *self.known.lock(), false);
        let mut replace = |old: Option<u64>, new: u64, margin: u64| {
            let differs = old.is_none_or(|old| old.abs_diff(new) > old.min(new) / 4 + margin);
            is_news |= differs;
            old.filter(|_| !differs).unwrap_or(new)
        };
        for (region, micros) in round_trips {
            let micros = replace(known.round_trip_micros.get(&region).copied(), micros, 2000);
            known.round_trip_micros.insert(region, micros);
        }
        if let Capacity::Seen(rate) = capacity {
            known.line_bytes_per_second =
                Some(replace(known.line_bytes_per_second, rate as u64, 0));
        }
        let left = expiry - Time::now();
        let expiry = (unix_time() + left).as_secs();
        if !left.is_zero() && expiry.abs_diff(known.expiry_unix_seconds) > 60 {
            (known.expiry_unix_seconds, is_news) = (expiry, true);
        }
        is_news && self.path.is_some()
    }

    /// Blocks.
    pub(super) fn save(&self) {
        let known = self.known.lock().clone();
        if let Some(Err(error)) = self.path.as_ref().map(|path| known.save(path)) {
            tracing::debug!("the nearest region will not be remembered: {error}");
        }
    }
}

fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
