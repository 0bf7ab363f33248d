//! How a figure is spread over players or relays.

use serde::Serialize;

/// The least values that half, 90%, 99% and all do not exceed. With no values, they are not numbers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Spread {
    pub half: f64,
    pub p90: f64,
    pub p99: f64,
    pub last: f64,
}

impl Spread {
    pub fn of(values: impl IntoIterator<Item = f64>) -> Self {
        let mut values = Vec::from_iter(values);
        values.sort_by(f64::total_cmp);
        let at = |percent: usize| {
            let rank = (values.len() * percent).div_ceil(100);
            rank.checked_sub(1).map_or(f64::NAN, |at| values[at])
        };
        Self { half: at(50), p90: at(90), p99: at(99), last: at(100) }
    }
}

pub fn mean(values: impl IntoIterator<Item = f64>) -> f64 {
    let values = Vec::from_iter(values);
    values.iter().sum::<f64>() / values.len() as f64
}

/// Zero of nothing.
pub fn percent(part: f64, whole: f64) -> f64 {
    if whole > 0.0 { 100.0 * part / whole + 0.0 } else { 0.0 }
}
