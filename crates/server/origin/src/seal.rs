//! What an origin checks before it vouches for bindings.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use ridgeline_proof::{Binding, Digester, FileId, GrantedKey, Hash, VerifiedRoot};
use ridgeline_registry_client::commit_batches;
use ridgeline_upload::{Ranges, Refused, leaves_of};

use crate::session::invalid;
use crate::store::Outline;

pub type SharedOutline = Arc<Outline>;

/// Checks each binding's shape and signatures, once for each tree. Gives the leaves that they
/// need, by root.
pub fn check_signatures(
    bindings: &[Binding],
    key: &GrantedKey,
) -> Result<BTreeMap<Hash, Ranges>, Refused> {
    if commit_batches(bindings).count() != 1 {
        return Err(invalid("the bindings are not those of one commit"));
    }
    let mut checked = HashMap::new();
    let mut needed = BTreeMap::<Hash, Ranges>::new();
    for binding in bindings {
        if binding.key != key.id() || !key.may_sign(&binding.name) {
            return Err(Refused::NotAllowed);
        }
        let refuse = |why| invalid(format_args!("the binding of {}: {why}", binding.name));
        binding.check_shape().map_err(refuse)?;
        for (tree, leaves) in leaves_of(binding) {
            let of_tree = needed.entry(tree.root).or_default();
            *of_tree = of_tree.union(&leaves.into());
            if checked.insert(tree.root, tree) != Some(tree) {
                VerifiedRoot::check(tree, key).map_err(refuse)?;
            }
        }
    }
    Ok(needed)
}

/// Checks that a well-shaped binding's segments are the leaves where it says they are, and that
/// they add up to its digest. No payload is read.
pub fn check_content(
    binding: &Binding,
    outline_of: impl Fn(&Hash) -> Result<SharedOutline, Refused>,
) -> Result<(), Refused> {
    let refuse = |why| Err(invalid(format_args!("the binding of {} {why}", binding.name)));
    let file = FileId::of(binding);
    let (mut digester, mut indexes) = (Digester::default(), 0..binding.segments());
    let mut first_leaf = binding.first_leaf as usize;
    for tree in &binding.trees {
        let outline = outline_of(&tree.root)?;
        if outline.hashes.len() != tree.leaves as usize {
            return refuse("misstates the size of a tree");
        }
        let leaves = outline.tree.leaves().iter().zip(&outline.hashes).skip(first_leaf);
        for ((leaf, hash), index) in leaves.zip(&mut indexes) {
            if *leaf != file.leaf(index, hash) {
                return refuse("lists a tree of other content");
            }
            digester.push(*hash);
        }
        first_leaf = 0;
    }
    if digester.finish() == binding.digest { Ok(()) } else { refuse("has a false digest") }
}
