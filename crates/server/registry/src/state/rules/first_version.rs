//! The rules for actions that only version 0.1 logged. A replica replays its log after an upgrade,
//! and must reach the state that the others had saved.

use std::collections::HashSet;
use std::io;

use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::{ChannelRow, Kind, Label, Name};
use ridgeline_registry_client::{Life, Quota, Refusal, Usage};

use super::channels::check_new_channel;
use super::{Draft, Failure};
use crate::state::ledger::put;
use crate::state::proposal::Stored;

impl Draft<'_> {
    pub(super) fn commit_v1(
        &mut self,
        stored: Stored<Label>,
        only_live: bool,
    ) -> Result<(), Failure> {
        let Stored { publisher, upload, bindings, origins } = stored;
        let group = self.group_for(&publisher, &bindings, &origins, only_live)?;
        self.check_stored(group, upload, &origins)?;
        let before = self.ledger.balance(&publisher).live;
        let mut wanted = before;
        for binding in bindings {
            match self.names.find(&binding.name)? {
                None | Some((_, Life::Held { .. } | Life::Gone)) if only_live => continue,
                Some((old, _)) if !old.same_content(&binding) => {
                    return Err(Refusal::Conflict(binding.name).into());
                }
                Some((old, Life::Live)) if old.key == binding.key => continue,
                Some((_, Life::Live)) => {}
                _ if self.ledger.tables.channels.get(&binding.name.id()).is_some() => {
                    return Err(Refusal::ChannelClash(binding.name).into());
                }
                _ => wanted = wanted + Usage::of(&binding),
            }
            self.entries.push(Entry::Bind(binding));
        }
        let quota = Quota::of(self.ledger.account(&publisher)?).live;
        if wanted != before && !wanted.fits(quota) {
            return Err(Refusal::OverQuota { publisher, wanted, quota }.into());
        }
        self.ledger.balance_mut(&publisher).live = wanted;
        Ok(())
    }

    pub(super) fn retire_v1(&mut self, names: Vec<Name>) -> Result<(), Failure> {
        let channels = self.ledger.tables.channels.clone();
        let mut retired = HashSet::new();
        for name in names {
            let binding = match self.names.find(&name)? {
                None => return Err(Refusal::UnknownName(name).into()),
                Some((binding, Life::Live)) if !retired.contains(&name) => binding,
                _ => continue,
            };
            if let Some(row) = channels.rows().find(|row| row.release == name) {
                return Err(Refusal::InUse { name, channel: row.channel.clone() }.into());
            }
            if binding.kind == Kind::File
                && let Some(release) = self.live_release_over(&name, &retired)?
            {
                return Err(Refusal::PartOfRelease { name, release }.into());
            }
            let live = &mut self.ledger.balance_mut(&name.publisher()).live;
            *live = *live - Usage::of(&binding);
            retired.insert(name.clone());
            self.entries.push(Entry::Retire(name));
        }
        Ok(())
    }

    /// The nearest release whose name `file` extends, unless that release has been retired.
    fn live_release_over(&self, file: &Name, retired: &HashSet<Name>) -> io::Result<Option<Name>> {
        for folder in file.folders().take_while(|folder| !retired.contains(folder)) {
            if let Some((over, life)) = self.names.find(&folder)?
                && over.kind == Kind::Release
            {
                return Ok((life == Life::Live).then_some(folder));
            }
        }
        Ok(None)
    }

    pub(super) fn move_channel_v1(&mut self, row: ChannelRow) -> Result<(), Failure> {
        let Some(target) = self.names.live(&row.release)? else {
            return Err(Refusal::UnknownName(row.release).into());
        };
        self.ledger.check_unrevoked(target.key)?;
        match self.ledger.tables.channels.get(&row.channel.id()) {
            Some(old) if *old == row => return Ok(()),
            Some(_) => {}
            None => check_new_channel(&self.ledger, self.names, &row)?,
        }
        Ok(put(&mut self.ledger.tables.channels, row)?)
    }
}
