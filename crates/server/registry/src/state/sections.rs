//! The parts of the ledger that came with the rules of level 2.
//!
//! They are stored as a list of tagged sections, and one that is missing has its default. So a later
//! version adds a part with a field and a variant, and needs no new format of the ledger or image.

use ridgeline_proof::catalogue::Head;
use ridgeline_proof::merkle::Frontier;
use serde::{Deserialize, Serialize};

/// Each entry of the log clones this, so put what is large behind an `Arc`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<Section>", into = "Vec<Section>")]
pub(crate) struct Sections {
    /// The head of the log of facts.
    pub(crate) facts: Head,
}

/// New variants go at the end.
#[derive(Serialize, Deserialize)]
enum Section {
    Facts(Head),
}

impl Default for Sections {
    fn default() -> Self {
        Self { facts: Head::of(&Frontier::default()) }
    }
}

impl From<Vec<Section>> for Sections {
    fn from(stored: Vec<Section>) -> Self {
        let mut sections = Self::default();
        for section in stored {
            match section {
                Section::Facts(head) => sections.facts = head,
            }
        }
        sections
    }
}

/// Leave out a section that is empty. Replicas compare these bytes, and one that does not know the
/// section yet must arrive at the same.
impl From<Sections> for Vec<Section> {
    fn from(Sections { facts }: Sections) -> Self {
        vec![Section::Facts(facts)]
    }
}
