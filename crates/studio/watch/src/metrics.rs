//! One reading of a node's metrics.

use std::collections::HashMap;

/// The samples of one `/metrics` page.
///
/// Look-ups take a name as its component registers it: without the `ridgeline_` prefix, and with or
/// without a counter's `_total`.
#[derive(Clone, Debug, Default)]
pub struct Metrics(Vec<Sample>);

#[derive(Clone, Debug)]
struct Sample {
    name: String,
    labels: String,
    value: f64,
}

impl Sample {
    fn parse(line: &str) -> Option<Self> {
        let (series, value) = line.strip_prefix("ridgeline_")?.rsplit_once(' ')?;
        let (name, labels) = series.split_once('{').unwrap_or((series, ""));
        let value = value.parse().ok().filter(|value: &f64| value.is_finite())?;
        Some(Self { name: bare(name).to_owned(), labels: labels.to_owned(), value })
    }

    /// Ridgeline's label values are enum names, labels and mirrors' URLs, which hold no comma or quote.
    fn label(&self, key: &str) -> Option<&str> {
        let mut pairs = self.labels.trim_end_matches('}').split(',');
        pairs.find_map(|pair| pair.strip_prefix(key)?.strip_prefix("=\"")?.strip_suffix('"'))
    }
}

fn bare(name: &str) -> &str {
    name.strip_suffix("_total").unwrap_or(name)
}

impl Metrics {
    /// Reads the text format. Lines that are not Ridgeline's samples are skipped.
    pub fn parse(page: &str) -> Self {
        Self(page.lines().filter_map(Sample::parse).collect())
    }

    /// How much each sample has grown since an earlier reading, divided by `seconds`. A count that
    /// has fallen belongs to a restarted node, and gives no rate this once.
    pub(crate) fn rates_since(&self, earlier: &Self, seconds: f64) -> Self {
        let before: HashMap<_, _> =
            earlier.0.iter().map(|old| ((&old.name, &old.labels), old.value)).collect();
        let rate = |sample: &Sample| {
            let grown = sample.value - before.get(&(&sample.name, &sample.labels)).unwrap_or(&0.0);
            // No node's figure may be so large that a sum of them is infinite.
            Sample { value: (grown / seconds).clamp(0.0, u64::MAX as f64), ..sample.clone() }
        };
        Self(self.0.iter().map(rate).collect())
    }

    /// A metric summed over its labels, if the node has it.
    pub fn get(&self, name: &str) -> Option<f64> {
        self.named(name).map(|sample| sample.value).reduce(|a, b| a + b)
    }

    /// A metric summed over its labels. Zero if the node has no such sample.
    pub fn sum(&self, name: &str) -> f64 {
        self.get(name).unwrap_or(0.0)
    }

    /// How long the catalogue is, by the node's latest bulletin.
    pub fn known_entries(&self) -> Option<u64> {
        Some((self.get("follower_catalogue_entries")? + self.get("follower_catalogue_lag")?) as u64)
    }

    /// Whether an origin has every tree that it should, or that the catalogue's first `entries` need.
    /// While publishing goes on, a far origin always lacks the last few.
    pub fn has_trees(&self, entries: Option<u64>) -> bool {
        let lacking = self.sum("under_replicated_trees") + self.sum("origin_entries_behind");
        let whole = self.get("origin_whole_entries").zip(entries);
        lacking == 0.0 || whole.is_some_and(|(whole, entries)| whole as u64 >= entries)
    }

    /// The sum of the samples whose label `key` is `value`.
    pub fn sum_where(&self, name: &str, key: &str, value: &str) -> f64 {
        let chosen = self.by_label(name, key).filter(|(label, _)| *label == value);
        chosen.fold(0.0, |sum, (_, sample)| sum + sample)
    }

    /// Each sample of a metric, with the value of its label `key`.
    pub fn by_label<'a>(
        &'a self,
        name: &'a str,
        key: &'a str,
    ) -> impl Iterator<Item = (&'a str, f64)> {
        self.named(name).filter_map(move |sample| Some((sample.label(key)?, sample.value)))
    }

    fn named<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Sample> {
        self.0.iter().filter(move |sample| sample.name == bare(name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_are_summed_by_name_and_label() {
        let metrics = Metrics::parse(
            "# TYPE ridgeline_drops counter\n\
             ridgeline_drops_total{lane=\"new\",reason=\"bad_path\"} 2\n\
             ridgeline_drops_total{lane=\"new\",reason=\"junk\"} 5\n\
             ridgeline_drops_max 100\nridgeline_odd NaN\n# EOF\n",
        );
        assert_eq!(metrics.sum("drops"), 7.0);
        assert_eq!(metrics.sum_where("drops_total", "reason", "junk"), 5.0);
        assert_eq!(metrics.get("odd"), None);
    }
}
