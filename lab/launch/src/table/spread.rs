//! The forms that figures take.

use std::collections::BTreeMap;

use serde::Serialize;

/// Named figures, in the order in which they are shown.
pub type Rows<T> = Vec<(String, T)>;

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

pub fn rows<T>(rows: impl IntoIterator<Item = (&'static str, T)>) -> Rows<T> {
    rows.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
}

/// How often each name occurs.
pub fn count(names: impl IntoIterator<Item = String>) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    for name in names {
        *counts.entry(name).or_default() += 1;
    }
    counts
}
