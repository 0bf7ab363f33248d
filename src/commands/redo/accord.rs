//! Which origin is believed about what a restore has lost.
//!
//! The one that had got furthest knows most, but a stolen one can claim that. So the next furthest must
//! call for the same changes. One of the two is then the furthest honest origin.

use std::collections::HashSet;

use anyhow::{Context as _, Result, anyhow};
use ridgeline_proof::catalogue::lost::{LostChanges, act_of};
use ridgeline_proof::{Label, Role, Tables, codec};

use crate::exit::Exit;
use crate::output::excerpt;

pub(super) enum Accord {
    /// The operator has named one.
    Trusted(Label),
    /// The overlay has no second origin.
    Sole,
    FurthestTwo,
}

/// Is greater for an origin that has got further. Those that are level in the last era can still differ
/// in how far they know the earlier ones.
pub(super) fn extent(lost: &LostChanges) -> impl Ord + use<> {
    (lost.reached, lost.is_whole, Vec::from_iter(lost.known_sizes.clone().into_iter().rev()))
}

impl Accord {
    pub(super) fn new(tables: &Tables, trusted: Option<Label>) -> Self {
        match trusted {
            Some(origin) => Self::Trusted(origin),
            None if tables.serving_as(Role::Origin).count() == 1 => Self::Sole,
            None => Self::FurthestTwo,
        }
    }

    /// How many origins' word it takes.
    pub(super) fn origins_needed(&self) -> usize {
        match self {
            Self::Trusted(_) | Self::Sole => 1,
            Self::FurthestTwo => 2,
        }
    }

    /// The origins that know more of an earlier era than the furthest, which comes last, and acts that it lacks.
    pub(super) fn passed_over(&self, told: &[(Label, Option<LostChanges>)]) -> Vec<Label> {
        let (Self::FurthestTwo, [others @ .., (_, Some(furthest))]) = (self, told) else {
            return Vec::new();
        };
        let known: HashSet<_> = furthest.acts.iter().filter_map(act_of).collect();
        let knows_more = |lost: &LostChanges| {
            let is_further = |(era, size): (&u64, &u64)| {
                *era < furthest.reached.0 && Some(size) > furthest.known_sizes.get(era)
            };
            lost.known_sizes.iter().any(is_further)
                && lost.acts.iter().filter_map(act_of).any(|act| !known.contains(&act))
        };
        let others = others.iter().filter(|(_, lost)| lost.as_ref().is_some_and(knows_more));
        others.map(|(origin, _)| origin.clone()).collect()
    }

    /// Leaves the furthest origin, which comes last, only those acts and withdrawn names that some other has told too.
    pub(super) fn keep_shared(&self, told: &mut [(Label, Option<LostChanges>)]) {
        if let (Self::FurthestTwo, [others @ .., (_, Some(furthest))]) = (self, told) {
            let others = Vec::from_iter(others.iter().flat_map(|(_, lost)| lost));
            furthest.withdrawn.retain(|name| others.iter().any(|it| it.withdrawn.contains(name)));
            let shared: HashSet<_> =
                others.iter().flat_map(|it| &it.acts).map(codec::encode).collect();
            furthest.acts.retain(|entry| shared.contains(&codec::encode(entry)));
        }
    }

    /// Picks one of the answers that origins have `told`, of which the furthest comes last. Two agree if
    /// they lead to the same `plan`. An origin that knows nothing calls for the default one.
    pub(super) async fn choose<T: PartialEq, Plan: Default + PartialEq>(
        &self,
        mut told: Vec<(Label, Option<T>)>,
        silent: &[String],
        plan: impl AsyncFn(&T) -> Result<Plan>,
        describe: impl Fn(&Plan) -> String,
    ) -> Result<Option<T>> {
        match self {
            Self::Trusted(trusted) => {
                let found = told.into_iter().find(|(origin, _)| origin == trusted);
                return Ok(found.with_context(|| format!("no origin {trusted} has answered"))?.1);
            }
            Self::Sole => return Ok(told.pop().and_then(|(_, answer)| answer)),
            Self::FurthestTwo => {}
        }
        let Some((furthest, Some(answer))) = told.pop() else { return Ok(None) };
        let next = told.pop();
        let next_plan = match &next {
            Some((_, Some(same))) if *same == answer => return Ok(Some(answer)),
            Some((_, Some(other))) => plan(other).await?,
            _ => Plan::default(),
        };
        let furthest_plan = plan(&answer).await?;
        if furthest_plan == next_plan {
            return Ok(Some(answer));
        }

        let call = |origin: &Label, plan: &Plan| match *plan == Plan::default() {
            true => format!("{origin} calls for no change.\n"),
            false => format!("{origin} calls for this:\n{}", describe(plan)),
        };
        let mut text =
            format!("nothing was changed, since no second origin bears {furthest} out.\n");
        text += &call(&furthest, &furthest_plan);
        text.extend(next.map(|(origin, _)| call(&origin, &next_plan)));
        text += &excerpt("These origins did not answer:", silent);
        text += "One may have been behind, or be stolen. Read all that one tells with `--trust ORIGIN \
                 --dry-run`, and then give --trust for the one that is right.";
        Err(if silent.is_empty() {
            anyhow!(text)
        } else {
            Exit::Unavailable.because(anyhow!(text))
        })
    }
}
