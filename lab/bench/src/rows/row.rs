//! What a row is, and how its commands' reports are judged.

use std::fmt;

use serde::Serialize;
use serde_json::Value;

use super::figures::Figure;

/// One measurement.
#[derive(Debug)]
pub(super) struct Row {
    /// `GROUP/NAME`.
    pub name: String,
    /// What follows `ridgeline lab`.
    pub commands: Vec<String>,
    pub figures: Vec<(Figure, Bound)>,
}

/// What a figure is held to.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Bound {
    AtLeast(f64),
    AtMost(f64),
    /// It is only reported.
    Free,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "UPPERCASE")]
pub(super) enum Outcome {
    Met,
    Missed,
    /// The rig was the limit or the flood fell short, so the figures prove nothing either way.
    Invalid,
    /// A command failed, as it does if a player got a wrong byte.
    Broken,
}

/// One run of a row.
#[derive(Debug, Serialize)]
pub(super) struct Judged {
    pub outcome: Outcome,
    figures: Vec<Measured>,
    /// Why it is invalid or broken.
    reasons: Vec<String>,
}

#[derive(Debug, Serialize)]
struct Measured {
    name: &'static str,
    value: f64,
    bound: Bound,
}

impl Bound {
    /// A figure that is missing is not a number, and so is within no bound.
    fn holds(self, value: f64) -> bool {
        match self {
            Self::AtLeast(least) => value >= least,
            Self::AtMost(most) => value <= most,
            Self::Free => true,
        }
    }
}

impl Row {
    pub fn is_called(&self, name: &str) -> bool {
        self.name == name || self.name.split_once('/').is_some_and(|(group, _)| group == name)
    }

    /// `reports` has what each command printed.
    pub fn judge(&self, reports: &[Value]) -> Judged {
        let figures = Vec::from_iter(self.figures.iter().map(|&(figure, bound)| Measured {
            name: figure.name,
            value: (figure.read)(reports),
            bound,
        }));
        let mut reasons = Vec::new();
        for report in reports {
            find_invalid("", report, &mut reasons);
        }
        let outcome = if !reasons.is_empty() {
            Outcome::Invalid
        } else if figures.iter().all(|figure| figure.bound.holds(figure.value)) {
            Outcome::Met
        } else {
            Outcome::Missed
        };
        Judged { outcome, figures, reasons }
    }
}

/// Adds the reasons of every trial in `value`, each after the key that the trial is under.
fn find_invalid(key: &str, value: &Value, reasons: &mut Vec<String>) {
    match value {
        Value::Object(trial) if trial.contains_key("valid") => {
            let own = value["invalid_because"].as_array().into_iter().flatten();
            reasons.extend(own.filter_map(Value::as_str).map(|reason| format!("{key}: {reason}")));
        }
        Value::Object(fields) => {
            for (key, value) in fields {
                find_invalid(key, value, reasons);
            }
        }
        Value::Array(items) => {
            for item in items {
                find_invalid(key, item, reasons);
            }
        }
        _ => {}
    }
}

impl Judged {
    pub fn broken(error: &anyhow::Error) -> Self {
        Self { outcome: Outcome::Broken, figures: Vec::new(), reasons: vec![format!("{error:#}")] }
    }
}

impl fmt::Display for Bound {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::AtLeast(least) => write!(f, "at least {least}"),
            Self::AtMost(most) => write!(f, "at most {most}"),
            Self::Free => f.write_str("only reported"),
        }
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.name)?;
        for command in &self.commands {
            writeln!(f, "  ridgeline lab {command}")?;
        }
        self.figures
            .iter()
            .try_for_each(|(figure, bound)| writeln!(f, "  {}: {bound}", figure.name))
    }
}

impl fmt::Display for Judged {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:", self.outcome)?;
        for Measured { name, value, bound } in &self.figures {
            let decimals = if value.fract() == 0.0 { 0 } else { 1 + usize::from(*value < 10.0) };
            write!(f, " {name} {value:.decimals$}")?;
            if !bound.holds(*value) {
                write!(f, " ({bound})")?;
            }
            f.write_str(";")?;
        }
        self.reasons.iter().try_for_each(|reason| write!(f, " [{reason}]"))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::super::table;
    use super::*;

    fn trial(megabytes_per_second: f64, failed: u64, invalid_because: &[&str]) -> Value {
        json!({
            "megabytes_per_second": megabytes_per_second,
            "failed": failed,
            "valid": invalid_because.is_empty(),
            "invalid_because": invalid_because,
        })
    }

    #[test]
    fn a_row_is_met_only_by_a_valid_run_with_the_rate_the_share_and_no_failure() {
        let rows = table::rows();
        let row = rows.iter().find(|row| row.name == "target/800").unwrap();
        for (quiet, flooded, outcome) in [
            (trial(2700.0, 0, &[]), trial(2600.0, 0, &[]), Outcome::Met),
            // It keeps all of a slow peace.
            (trial(1000.0, 0, &[]), trial(1000.0, 0, &[]), Outcome::Missed),
            (trial(4000.0, 0, &[]), trial(2600.0, 0, &[]), Outcome::Missed),
            (trial(2700.0, 0, &[]), trial(2600.0, 1, &[]), Outcome::Missed),
            (trial(2700.0, 1, &[]), trial(2600.0, 0, &[]), Outcome::Missed),
            (trial(2700.0, 0, &[]), Value::Null, Outcome::Missed),
            (trial(2700.0, 0, &["late"]), trial(2600.0, 0, &[]), Outcome::Invalid),
            (trial(2700.0, 0, &[]), trial(2600.0, 0, &["weak"]), Outcome::Invalid),
        ] {
            let judged = row.judge(&[json!({"quiet": quiet, "flooded": flooded})]);
            assert_eq!(judged.outcome, outcome, "{judged}");
        }
    }

    #[test]
    fn no_row_is_met_by_reports_that_lack_its_figures() {
        for row in table::rows() {
            let reports = vec![json!({}); row.commands.len()];
            assert_eq!(row.judge(&reports).outcome, Outcome::Missed, "{row}");
        }
    }
}
