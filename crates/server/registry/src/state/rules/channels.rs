//! Moving and deleting channels, and keeping channels and published names apart.
//!
//! Over HTTP, `CHANNEL/path` is a file of the channel's release, unless that name is published. So
//! nothing may be published under a channel that points to a release. The exception is a channel
//! that is the folder of its own releases, such as `/studio/game` for `/studio/game/1.4`.

use std::collections::BTreeSet;
use std::io;

use ridgeline_proof::catalogue::{ChannelMove, Entry};
use ridgeline_proof::{Binding, ChannelRow, Kind, Name};
use ridgeline_registry_client::{Deletion, Move, Quota, Refusal};
use ridgeline_release::rollout::rows_below;

use super::{Draft, Failure};
use crate::state::ledger::{Ledger, put};
use crate::state::names::Names;

/// Once a publisher's history is full, a channel that has moved this often cannot be rolled back.
const MOVES_PER_MINUTE_MAX: usize = 10;

/// Why a move may be made though its publisher's history is full.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Exemption {
    None,
    /// The entry at this position is said to show that it is a rollback.
    Precedent(u64),
    /// It follows a revoked key's change.
    Repair,
}

impl Draft<'_> {
    pub(super) fn target_of(&self, channel: &Name) -> Option<Name> {
        self.ledger.tables.channels.get(&channel.id()).map(|row| row.release.clone())
    }

    pub(super) fn move_channel_from(&mut self, wanted: Move) -> Result<(), Failure> {
        let Move { channel, release, allow_kind_change, last_entry, precedent } = wanted;
        self.check_last_entry(&channel, last_entry)?;
        let exemption = precedent.map_or(Exemption::None, Exemption::Precedent);
        self.move_channel(ChannelRow { channel, release }, allow_kind_change, exemption)
    }

    fn check_last_entry(&self, channel: &Name, seen: Option<u64>) -> Result<(), Failure> {
        if self.names.last_moves(channel, 1)?.pop().map(|(entry, _)| entry) != seen {
            return Err(Refusal::ChannelMoved(channel.clone()).into());
        }
        Ok(())
    }

    pub(super) fn keep_channel(&mut self, channel: Name) -> Result<(), Failure> {
        self.check_history(&channel.publisher())?;
        let release = self.target_of(&channel);
        self.log(channel, release.clone(), release);
        Ok(())
    }

    pub(super) fn move_channel(
        &mut self,
        row: ChannelRow,
        allow_kind_change: bool,
        exemption: Exemption,
    ) -> Result<(), Failure> {
        let Some(target) = self.names.live(&row.release)? else {
            return Err(Refusal::UnknownName(row.release).into());
        };
        self.ledger.check_unrevoked(target.key)?;
        self.move_channel_to(row, target.kind, allow_kind_change, exemption)
    }

    /// The target is a `kind`, and is live under a valid key once this change is made.
    pub(super) fn move_channel_to(
        &mut self,
        row: ChannelRow,
        kind: Kind,
        allow_kind_change: bool,
        exemption: Exemption,
    ) -> Result<(), Failure> {
        let from = self.target_of(&row.channel);
        match &from {
            Some(from) if *from == row.release => return Ok(()),
            Some(_) => {}
            None => {
                self.check_unclaimed(&row.channel, None)?;
                if self.is_folder_key() {
                    check_count(&self.ledger, &self.quota(&row.channel.publisher())?)?;
                }
            }
        }
        check_channel(&self.ledger, self.names, &row, kind, allow_kind_change)?;
        // A channel that a thief has left on a dead release can be rescued whatever the allowance.
        let old = from.as_ref().map(|from| self.names.live(from)).transpose()?.flatten();
        if old.is_none_or(|old| !self.ledger.tables.is_revoked(old.key))
            && exemption != Exemption::Repair
            && let Err(full) = self.check_history(&row.channel.publisher())
        {
            if !self.is_rollback(&row, exemption)? {
                return Err(full.into());
            }
            self.check_pace(&row.channel)?;
        }
        self.log(row.channel.clone(), from, Some(row.release.clone()));
        self.delete_channels(self.rows_ended_with(&row.channel))?;
        Ok(put(&mut self.ledger.tables.channels, row)?)
    }

    /// A rollout ends when its channel moves or goes, and a share when its rollout does.
    fn rows_ended_with(&self, row: &Name) -> Vec<Name> {
        if self.ledger.level() >= 3 { rows_below(row) } else { Vec::new() }
    }

    /// Whether a precedent shows that the channel has been there before.
    fn is_rollback(&self, row: &ChannelRow, exemption: Exemption) -> io::Result<bool> {
        let position = match exemption {
            Exemption::Precedent(position) if position < self.names.catalogue.size() => position,
            _ => return Ok(false),
        };
        Ok(match self.names.catalogue.entry(position)? {
            Entry::Channel(ChannelMove { channel, from, to, .. }) => {
                channel == row.channel && [from, to].contains(&Some(row.release.clone()))
            }
            _ => false,
        })
    }

    /// No quota bounds rollbacks, so their rate must. A wrong clock can only let more through, or
    /// hold one up for a minute.
    fn check_pace(&self, channel: &Name) -> Result<(), Failure> {
        let latest = self.names.last_moves(channel, MOVES_PER_MINUTE_MAX)?;
        match latest.get(MOVES_PER_MINUTE_MAX - 1) {
            Some((_, oldest)) if oldest.by.unix_seconds.abs_diff(self.by.unix_seconds) < 60 => {
                Err(Refusal::MovedTooOften(channel.clone()).into())
            }
            _ => Ok(()),
        }
    }

    pub(super) fn delete_channels(&mut self, mut channels: Vec<Name>) -> Result<(), Failure> {
        let ended = Vec::from_iter(channels.iter().flat_map(|row| self.rows_ended_with(row)));
        channels.extend(ended);
        let (table, mut deletions) = (self.ledger.tables.channels.clone(), Vec::new());
        for row in BTreeSet::from_iter(channels).iter().filter_map(|name| table.get(&name.id())) {
            self.log(row.channel.clone(), Some(row.release.clone()), None);
            deletions.push(ChannelRow::deletion(row.channel.clone()));
        }
        self.ledger.tables.channels = table.with_all(deletions).ok_or(Refusal::TableFull)?;
        Ok(())
    }

    pub(super) fn delete_channels_if(&mut self, deletion: Deletion) -> Result<(), Failure> {
        self.check_last_entry(&deletion.guard, deletion.last_entry)?;
        for channel in BTreeSet::from_iter(&deletion.channels) {
            let is_absent = self.ledger.tables.channels.get(&channel.id()).is_none();
            if is_absent && self.check_history(&channel.publisher()).is_ok() {
                self.log(channel.clone(), None, None);
            }
        }
        self.delete_channels(deletion.channels)
    }

    pub(super) fn log(&mut self, channel: Name, from: Option<Name>, to: Option<Name>) {
        let publisher = channel.publisher();
        self.append(&publisher, Entry::Channel(ChannelMove { channel, from, to, by: self.by }));
    }
}

/// Refuses the first of these names that [`check_name`] would keep from being published.
pub(crate) fn check_names(ledger: &Ledger, names: &Names, wanted: &[Name]) -> Result<(), Failure> {
    wanted.iter().try_for_each(|name| match names.live(name)? {
        Some(_) => Ok(()),
        None => check_name(ledger, names, name),
    })
}

/// Refuses a name that is a channel, or that would hide a file of one.
pub(super) fn check_name(ledger: &Ledger, names: &Names, name: &Name) -> Result<(), Failure> {
    let channels = &ledger.tables.channels;
    if channels.get(&name.id()).is_some() {
        return Err(Refusal::ChannelClash(name.clone()).into());
    }
    for row in name.folders().filter_map(|folder| channels.get(&folder.id())) {
        if names.live(&row.release)?.is_some_and(|target| has_files(row, target.kind)) {
            let (name, channel) = (name.clone(), row.channel.clone());
            return Err(Refusal::ShadowsChannel { name, channel }.into());
        }
    }
    Ok(())
}

/// Refuses a move for any reason but the state of its target, which is a `kind`.
pub(crate) fn check_channel(
    ledger: &Ledger,
    names: &Names,
    row: &ChannelRow,
    kind: Kind,
    allow_kind_change: bool,
) -> Result<(), Failure> {
    if ledger.level() >= 3 {
        super::channel_room::check_room(&ledger.tables.channels, row)?;
    }
    let channel = row.channel.clone();
    match ledger.tables.channels.get(&channel.id()) {
        None => check_new_channel(ledger, names, row)?,
        Some(old) if names.live(&old.release)?.is_none_or(|old| old.kind == kind) => return Ok(()),
        Some(_) if allow_kind_change => {}
        Some(old) => {
            let (from, to) = (old.release.clone(), row.release.clone());
            return Err(Refusal::KindChange { channel, from, to }.into());
        }
    }
    // One page, so that a folder of millions of retired names holds up no other change. What a
    // revoked key left there must not keep the channel from being put back.
    let counts = |it: &Binding| ledger.level() == 0 || !ledger.tables.is_revoked(it.key);
    // At level 0 the page counts names that are gone too, as that of version 0.2 does.
    let since = if ledger.level() == 0 { 0 } else { u64::MAX };
    if has_files(row, kind)
        && let Some(under) =
            names.list_since(&format!("{channel}/"), since, None)?.bindings.into_iter().find(counts)
    {
        return Err(Refusal::ShadowsChannel { name: under.name, channel }.into());
    }
    Ok(())
}

pub(super) fn check_new_channel(
    ledger: &Ledger,
    names: &Names,
    row: &ChannelRow,
) -> Result<(), Failure> {
    if row.channel == row.release || names.find(&row.channel)?.is_some() {
        return Err(Refusal::ChannelClash(row.channel.clone()).into());
    }
    Ok(check_count(ledger, &Quota::of(ledger.account(&row.channel.publisher())?))?)
}

pub(super) fn check_count(ledger: &Ledger, quota: &Quota) -> Result<(), Refusal> {
    let (publisher, limit) = (quota.publisher.clone(), quota.channels);
    let owned = ledger.tables.channels.rows().filter(|row| row.channel.publisher() == publisher);
    if owned.count() >= limit {
        return Err(Refusal::TooManyChannels { publisher, limit });
    }
    Ok(())
}

/// Whether the names under a channel belong to its target.
pub(super) fn has_files(row: &ChannelRow, kind: Kind) -> bool {
    kind == Kind::Release && !row.release.is_under(&row.channel)
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::{TestKey, label, name};
    use ridgeline_proof::{Publisher, codec};
    use ridgeline_registry_client::limits::NAMES_MAX;

    use super::*;
    use crate::state::index::Index;
    use crate::state::logs::Logs;

    #[test]
    fn at_level_0_names_that_are_gone_fill_the_page_as_in_version_0_2() {
        let folder = tempfile::tempdir().unwrap();
        let logs = Logs::open(folder.path()).unwrap();
        let model = TestKey::new("studio", 0).sign_file("/studio/f/stray", b"x").file;
        let gone = (0..NAMES_MAX).map(|at| name(&format!("/studio/f/old/{at:06}")));
        let bind = |name| Entry::Bind(Binding { name, ..Binding::clone(&model) });
        let bound = gone.clone().chain([model.name.clone()]).map(bind);
        let entries = bound.chain(gone.map(Entry::Retire));
        logs.catalogue
            .append(&Vec::from_iter(entries.map(|it| codec::encode(&it).into())))
            .unwrap();
        let index = Index::open(&folder.path().join("index"), &logs).unwrap();

        let mut ledger = Ledger::default();
        let (studio, group) = (label("studio"), label("main"));
        let account = Publisher {
            name: studio,
            group,
            quota_bytes: 1,
            quota_names: 1,
            serial: 1,
            paywall: None,
            spread: Vec::new(),
            pool: Default::default(),
            salt: None,
        };
        ledger.set_publisher(account).unwrap();
        let row = ChannelRow { channel: name("/studio/f"), release: name("/studio/game") };
        let names = Names::new(&logs, &index).unwrap();
        check_channel(&ledger, &names, &row, Kind::Release, false).unwrap();
    }
}
