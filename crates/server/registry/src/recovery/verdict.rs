//! Whether a state may become the registry's, by what origins and cores have said. No I/O.

use ridgeline_proof::Label;
use ridgeline_witness::Proof;
use serde::Serialize;

/// How sure it is that the new era has every change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// It has every change that witnesses acknowledged.
    Whole,
    /// No origin or core that was asked knows of a later change. But the last ones may have reached none of them,
    /// since too few origins are witnesses or some were passed over.
    NothingKnownLost,
    /// Changes are lost, or may be, so delivery waits for the operator.
    Rewound,
}

/// What the decision rests on.
#[derive(Clone, Debug, Default)]
pub(super) struct Findings {
    /// The operator has asked for one, now or for the state's own era.
    pub(super) wants_rewind: bool,
    /// That of the copies that were shown.
    pub(super) proof: Proof,
    pub(super) has_a_copy: bool,
    /// The origins that should know, and have not told, each with the reason. None that was passed over.
    pub(super) missing: Vec<(Label, String)>,
    /// There are origins, and none has told anything.
    pub(super) has_no_word: bool,
    /// The origins and cores that have heard of more than the state has.
    pub(super) ahead: Vec<Label>,
    /// The cores that were asked in vain.
    pub(super) silent_cores: Vec<Label>,
}

impl Findings {
    /// Whether delivery waits for nothing but cores that have not answered.
    pub(super) fn lacks_only_cores(&self) -> bool {
        let others = Self { silent_cores: Vec::new(), ..self.clone() };
        others.verdict() == Ok(Verdict::NothingKnownLost)
    }

    /// The error tells the operator what to do.
    pub(super) fn verdict(&self) -> Result<Verdict, String> {
        const REWIND: &str = "add --rewind. Delivery then waits until you have seen what it loses";
        if self.wants_rewind {
            return Ok(Verdict::Rewound);
        }
        let is_behind = !self.ahead.is_empty();
        if self.proof.bears_silence() {
            return Ok(if is_behind { Verdict::Rewound } else { Verdict::Whole });
        }
        if !self.missing.is_empty() {
            let missing = self.missing.iter().map(|(id, why)| format!("{id} ({why})"));
            return Err(format!(
                "these origins may hold later changes: {}. Start them, or upgrade them. For each that is gone for good \
                 or has lost its disk, add `--without ID`. To replay nothing, {REWIND}",
                Vec::from_iter(missing).join(", ")
            ));
        }
        if is_behind && !self.has_a_copy {
            return Err(format!(
                "the registry went on after this state, says {}, and no origin has a copy of its log. \
                 To go back to this state, {REWIND}",
                self.ahead[0]
            ));
        }
        match is_behind || self.has_no_word || !self.silent_cores.is_empty() {
            true => Ok(Verdict::Rewound),
            false => Ok(Verdict::NothingKnownLost),
        }
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::label;

    use super::*;

    #[test]
    fn delivery_resumes_unasked_only_if_no_change_is_known_or_feared_to_be_lost() {
        // w: wants a rewind; e: has every change; c: has a copy; m: one is missing; n: no word; b: is behind;
        // s: a core is silent.
        for (letters, expected) in [
            ("", Ok(Verdict::NothingKnownLost)),
            ("c", Ok(Verdict::NothingKnownLost)),
            ("ec", Ok(Verdict::Whole)),
            // Three of four have answered.
            ("ecm", Ok(Verdict::Whole)),
            ("ecs", Ok(Verdict::Whole)),
            // One of the three may be stolen or rolled back.
            ("ecb", Ok(Verdict::Rewound)),
            ("cm", Err("--without")),
            ("mn", Err("--without")),
            ("b", Err("no origin has a copy")),
            ("mb", Err("--without")),
            ("cb", Ok(Verdict::Rewound)),
            ("cs", Ok(Verdict::Rewound)),
            ("n", Ok(Verdict::Rewound)),
            ("wec", Ok(Verdict::Rewound)),
            ("wmb", Ok(Verdict::Rewound)),
        ] {
            let missing = letters.contains('m').then(|| (label("origin-1"), "down".to_owned()));
            let findings = Findings {
                wants_rewind: letters.contains('w'),
                proof: if letters.contains('e') { Proof::Bare } else { Proof::Lacking },
                has_a_copy: letters.contains('c'),
                missing: Vec::from_iter(missing),
                has_no_word: letters.contains('n'),
                ahead: Vec::from_iter(letters.contains('b').then(|| label("origin-0"))),
                silent_cores: Vec::from_iter(letters.contains('s').then(|| label("core-0"))),
            };
            match (findings.verdict(), expected) {
                (Ok(verdict), Ok(expected)) => assert_eq!(verdict, expected, "{letters}"),
                (Err(why), Err(expected)) => assert!(why.contains(expected), "{letters}: {why}"),
                (other, _) => panic!("{letters}: {other:?}"),
            }
        }
    }
}
