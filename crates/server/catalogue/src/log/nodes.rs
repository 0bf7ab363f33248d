//! The tree's stored nodes, each checked against the peaks in memory before it is used.

use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering;

use ridgeline_proof::Hash;
use ridgeline_proof::merkle::parent;

use super::Catalogue;

impl Catalogue {
    /// A node whose leaves all exist. It is read together with its sibling, and the two must give
    /// the node above them.
    pub(super) fn node(&self, level: u32, index: u64, wait: bool) -> io::Result<Hash> {
        let truncations = self.truncations.load(Ordering::Acquire);
        if let Some(node) = self.proof_nodes.get(&(truncations, level, index)) {
            return Ok(node);
        }
        if let Some(peak) = self.peaks_node(level, index)? {
            return Ok(peak);
        }
        let above = self.node(level + 1, index / 2, wait)?;
        let indexes = [index & !1, index | 1];
        let pair = self.pair_under(above, level, indexes, wait);
        let pair = pair.map_err(|error| self.note_damage(error))?;
        for (index, node) in indexes.into_iter().zip(pair) {
            self.proof_nodes.insert((truncations, level, index), node);
        }
        Ok(pair[(index & 1) as usize])
    }

    /// The node, if it is a peak.
    fn peaks_node(&self, level: u32, index: u64) -> io::Result<Option<Hash>> {
        let peaks = self.peaks.read();
        // The caller's check may be from before a truncation.
        if index >= peaks.size() >> level {
            return Err(io::Error::new(ErrorKind::InvalidInput, "the catalogue has no such node"));
        }
        Ok(peaks.peak(level, index))
    }

    /// One rotten node is worked out again from its children, since a replica may have the only copy.
    fn pair_under(
        &self,
        above: Hash,
        level: u32,
        indexes: [u64; 2],
        wait: bool,
    ) -> io::Result<[Hash; 2]> {
        let read = |level, index| self.unchecked_node(level, index, wait);
        let stored = [read(level, indexes[0])?, read(level, indexes[1])?];
        let fits = |[left, right]: &[Hash; 2]| parent(left, right) == above;
        if fits(&stored) {
            return Ok(stored);
        }
        for (side, index) in indexes.into_iter().enumerate() {
            // A leaf has no children, and a gap's subtree has none here.
            if level > 0 && self.layout.node(level - 1, 2 * index).is_some() {
                let mut mended = stored;
                mended[side] =
                    parent(&read(level - 1, 2 * index)?, &read(level - 1, 2 * index + 1)?);
                if fits(&mended) {
                    return Ok(mended);
                }
            }
        }
        Err(self.damage())
    }
}
