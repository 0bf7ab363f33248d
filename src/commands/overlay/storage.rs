//! Whether an origin group can go without taking the last copy of a file.
//!
//! The accounts do not settle that. A restore may have lost a drain into a group that they call unused.
//! Its origins then count as whole whatever they have, so none can stand in for another.

use std::collections::BTreeSet;

use ridgeline_overlay::Condition;
use ridgeline_proof::{Label, Member, Tables};
use ridgeline_registry_client::RegistryClient;

use super::guard::Seen;
use crate::context::Context;

/// What a group stores.
#[derive(PartialEq, Eq)]
pub enum Storage {
    /// A publisher's names, so its origins show whether they have them all.
    InUse,
    /// Nothing that is needed.
    Nothing,
    /// No account uses it, but it may have the last copies, for this reason.
    InDoubt(String),
}

impl Storage {
    /// An unused group stores nothing only if no rewind is being mended, and each group in use has a whole origin.
    pub fn of(group: &Label, client: &RegistryClient, context: &Context) -> Self {
        let doubt = |why: &str| {
            Self::InDoubt(format!(
                "the group {group} may have the last copy of a file, since {why}"
            ))
        };
        // In this order, or a wait that ends in between would leave the tables behind.
        let read = context.block_on(async {
            Ok((client.holds_back_delivery().await?, client.tables_for_changing_nodes().await?))
        });
        let tables = match read {
            Ok((_, tables)) if tables.uses_group(group) => return Self::InUse,
            Ok((false, tables)) => tables,
            Ok(_) => return doubt("the registry was rewound and waits for `registry resume`"),
            Err(error) => return doubt(&format!("the registry did not answer ({error})")),
        };
        let used = tables.publishers.rows().flat_map(|account| account.groups());
        let groups = used.chain(heirs(group, &tables)).collect();
        match first_not_whole(groups, Seen::has_every_tree, &tables, context) {
            Some(lacking) => doubt(&format!(
                "no origin of the group {lacking} shows in its metrics that it has every tree"
            )),
            None => Self::Nothing,
        }
    }
}

/// Whether no account uses a group, and an origin of each of its heirs is whole: a removed group keeps its copies
/// until then. That is enough for an expulsion that was judged when it was signed.
pub fn is_given_up(group: &Label, tables: &Tables, context: &Context) -> bool {
    let is_whole = |seen: &Seen, origin: &Member| seen.of(origin) == Condition::Whole;
    !tables.uses_group(group)
        && first_not_whole(heirs(group, tables).collect(), is_whole, tables, context).is_none()
}

fn heirs<'a>(group: &'a Label, tables: &'a Tables) -> impl Iterator<Item = &'a Label> {
    let removals = tables.publishers.rows().flat_map(|account| account.pool.removals());
    removals.filter(move |(removed, _)| *removed == group).map(|(_, heir)| heir)
}

/// The first of the `groups` in which no origin shows that it is whole.
fn first_not_whole<'a>(
    groups: BTreeSet<&'a Label>,
    is_whole: impl Fn(&Seen, &Member) -> bool,
    tables: &Tables,
    context: &Context,
) -> Option<&'a Label> {
    let origins = Vec::from_iter(groups.iter().flat_map(|group| tables.origins(group)));
    let lacking = |seen: &Seen| {
        let has_whole = |group| tables.origins(group).any(|it| is_whole(seen, it));
        groups.iter().copied().find(|group| !has_whole(group))
    };
    lacking(&Seen::until(&origins, |seen| lacking(seen).is_none(), context).unwrap_or_default())
}
