//! Keeps the bytes of published files out of new trees.
//!
//! Origins erase a file from the trees that its name is bound to. A copy in any other tree would stay
//! for as long as that tree does.

use std::collections::HashSet;

use ridgeline_durable::blocking;
use ridgeline_proof::Binding;

use crate::plan::{self, Packing, Plan};
use crate::publisher::Sources;
use crate::{Error, Publisher};

impl Publisher {
    /// Packs anew the files that share a tree with one whose name keeps other trees. `kept` has the
    /// earlier binding of each source that is to keep one. The old trees stay in the plan.
    pub(crate) async fn repack(
        &self,
        mut plan: Plan,
        sources: &Sources,
        kept: &[Option<Binding>],
    ) -> Result<Plan, Error> {
        let mut mixed = HashSet::new();
        for (ours, kept) in plan.bindings.iter().zip(kept) {
            if kept.as_ref().is_some_and(|kept| !kept.same_trees(ours)) {
                mixed.insert(ours.trees[0].root);
            }
        }
        let must_move =
            |&at: &usize| kept[at].is_none() && mixed.contains(&plan.bindings[at].trees[0].root);
        let places = Vec::from_iter((0..sources.len()).filter(must_move));
        if places.is_empty() {
            return Ok(plan);
        }
        let moved = Vec::from_iter(places.iter().map(|&at| sources[at].clone()));
        let identity = self.identity.clone();
        let build = move || plan::build(&moved, identity.secret(), Packing::Shared, &|_| {});
        let apart = blocking(build).await?;
        for (at, binding) in places.into_iter().zip(apart.bindings) {
            plan.bindings[at] = binding;
        }
        plan.trees.extend(apart.trees);
        Ok(plan)
    }
}
