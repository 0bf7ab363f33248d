//! How many more failures delivery can bear.

use std::fmt;

use serde::Serialize;

use crate::Reading;

/// The witnesses, as the one of them sees them that hears the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Witnesses {
    /// Those that the seating names.
    pub total: usize,
    /// Those that answer, and whose word counts.
    pub counting: usize,
    /// How many more may fail, whichever they are. `None` if they give no lease.
    pub failures_to_spare: Option<usize>,
    /// Whether they are enough to acknowledge a change.
    pub can_acknowledge: bool,
}

impl Witnesses {
    /// `None` if no witness's metrics could be read.
    pub fn of<'a>(nodes: impl IntoIterator<Item = &'a Reading>) -> Option<Self> {
        let seen_by = |node: &Reading| {
            let metrics = node.metrics.as_ref()?;
            let spare = Some(metrics.get("witness_spare")?).filter(|spare| *spare >= 0.0);
            Some(Self {
                total: metrics.get("witness_panel").filter(|total| *total > 0.0)? as usize,
                counting: metrics.get("witness_heard")? as usize,
                failures_to_spare: spare.map(|spare| spare as usize),
                can_acknowledge: metrics.get("witness_can_acknowledge")? > 0.0,
            })
        };
        nodes.into_iter().filter_map(seen_by).max_by_key(|seen| seen.counting)
    }
}

impl fmt::Display for Witnesses {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} of {} witnesses count. ", self.counting, self.total)?;
        match self.failures_to_spare {
            None => write!(f, "That is too few for delivery.")?,
            Some(0) => write!(f, "Delivery stops if one more fails.")?,
            Some(spare) => write!(f, "Delivery can bear {spare} more of them failing.")?,
        }
        if !self.can_acknowledge {
            write!(f, " No change or revocation can be acknowledged.")?;
        }
        Ok(())
    }
}
