//! A name under a deleted channel may have stood for a file of it, so edges must not resume it blindly.
//!
//! A compaction drops a channel's moves and keeps freeings. So the first such name frees a mark of the channel.

use std::collections::HashSet;

use ridgeline_proof::Name;
use ridgeline_proof::catalogue::Entry;

use super::vetting::FORMER_MOVES_MAX;
use super::{Draft, Failure};
use crate::limits::FORMER_CHANNEL_HISTORY_BYTES;

impl Draft<'_> {
    /// Call it before `name` is bound. `seen` has the folders that this change has looked at.
    pub(super) fn mark_former_channels(
        &mut self,
        name: &Name,
        seen: &mut HashSet<Name>,
    ) -> Result<(), Failure> {
        if self.ledger.level() < 4 {
            return Ok(());
        }
        for folder in name.folders().take_while(|folder| seen.insert(folder.clone())) {
            let moves = self.names.last_moves(&folder, FORMER_MOVES_MAX)?;
            if moves.iter().any(|(_, moved)| moved.to.is_some())
                && self.ledger.tables.channels.get(&folder.id()).is_none()
                && let Some(mark) = folder.former_channel_mark()
                && !self.names.mentions(&mark)?
                && self.entries.iter().all(|entry| entry.name() != Some(&mark))
            {
                let publisher = name.publisher();
                self.ledger.sections.frees_kept_from.get_or_insert(self.names.catalogue.size());
                self.append(&publisher, Entry::Free(mark));
                self.ledger.balance_mut(&publisher).history_bytes += FORMER_CHANNEL_HISTORY_BYTES;
            }
        }
        Ok(())
    }
}
