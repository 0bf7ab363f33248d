//! Percentiles of what players experience, from the histograms of all edges.

use crate::Metrics;

/// Each survey leaves this much of the weight of earlier ones. Downloads give a rate only every few
/// seconds, so one survey alone would often have none.
const FADING: f64 = 0.8;

/// With less weight than this, nobody has downloaded lately. One download fades to it in ten surveys.
const WEIGHT_MIN: f64 = 0.1;

/// Upper bounds in order, each with the weight of all samples up to it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Buckets(Vec<(f64, f64)>);

impl Buckets {
    /// One histogram's `_bucket` samples, summed over its other labels.
    pub fn of(metrics: &Metrics, name: &str) -> Self {
        let mut buckets = Self::default();
        for (bound, weight) in metrics.by_label(name, "le") {
            if let Some(bound) = bound.parse().ok().filter(|bound| *bound > 0.0) {
                buckets.add(bound, weight);
            }
        }
        buckets
    }

    fn add(&mut self, bound: f64, weight: f64) {
        match self.0.binary_search_by(|(other, _)| other.total_cmp(&bound)) {
            Ok(place) => self.0[place].1 += weight,
            Err(place) => self.0.insert(place, (bound, weight)),
        }
    }

    /// Takes in what each edge has counted since the last survey.
    pub fn update<'a>(&mut self, edges: impl Iterator<Item = &'a Self>) {
        for (_, weight) in &mut self.0 {
            *weight *= FADING;
        }
        for &(bound, weight) in edges.flat_map(|edge| &edge.0) {
            self.add(bound, weight);
        }
    }

    /// The value that this `share` of the samples lie below, taking them as even within a bucket.
    pub fn quantile(&self, share: f64) -> Option<f64> {
        let wanted = share * self.0.last().filter(|(_, total)| *total >= WEIGHT_MIN)?.1;
        let place = self.0.iter().position(|(_, weight)| *weight >= wanted)?;
        let (low, below) = place.checked_sub(1).map_or((0.0, 0.0), |before| self.0[before]);
        let (high, within) = self.0[place];
        if high.is_infinite() {
            return Some(low);
        }
        Some(low + (high - low) * (wanted - below) / (within - below))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_over_all_edges_and_fade_when_nobody_downloads() {
        let edge = |counts: [u32; 3]| {
            let lines = ["1.0", "2.0", "+Inf"].iter().zip(counts).map(|(bound, count)| {
                format!("ridgeline_wait_bucket{{le=\"{bound}\",transport=\"udp\"}} {count}\n")
            });
            Buckets::of(&Metrics::parse(&String::from_iter(lines)), "wait_bucket")
        };
        let mut all = Buckets::default();
        all.update([edge([2, 2, 2]), edge([0, 4, 6])].iter());
        assert_eq!([0.125, 0.5, 0.99].map(|it| all.quantile(it)), [0.5, 1.5, 2.0].map(Some));
        for _ in 0..20 {
            all.update([edge([0; 3])].iter());
        }
        assert_eq!(all.quantile(0.5), None);
    }
}
