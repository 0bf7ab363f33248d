//! Sets a channel's target, its rollout and the share in one change.
//!
//! A rollout's rows serve no files, so no published name and no claim is in their way.

use std::io;

use ridgeline_proof::catalogue::ChannelMove;
use ridgeline_proof::{ChannelRow, Kind, Name};
use ridgeline_registry_client::{Refusal, StateChange, StateSighting};
use ridgeline_release::rollout::{Channels, Staged, channel_of, rows_below};

use super::channels::{Exemption, check_count};
use super::{Draft, Failure, check_channel};
use crate::state::ledger::put;
use crate::state::{Ledger, Names};

pub(crate) fn see(ledger: &Ledger, names: &Names, channel: &Name) -> io::Result<StateSighting> {
    let last_entry = last_entry(names, channel)?.map(|(position, _)| position);
    Ok(StateSighting { last_entry, ..StateSighting::in_tables(&ledger.tables, channel) })
}

/// The last in the logs of all of a channel's rows.
fn last_entry(names: &Names, channel: &Name) -> io::Result<Option<(u64, ChannelMove)>> {
    let mut last = names.last_moves(channel, 1)?;
    for row in rows_below(channel) {
        last.extend(names.last_moves(&row, 1)?);
    }
    Ok(last.into_iter().max_by_key(|(position, _)| *position))
}

impl Draft<'_> {
    pub(super) fn set_channel_state(&mut self, change: StateChange) -> Result<(), Failure> {
        let StateChange { channel, state, allow_kind_change, last_entry: seen_last } = change;
        let rows = Channels::of(&channel).ok().filter(|_| channel_of(&channel) == channel);
        let rows = rows.ok_or(Refusal::Malformed)?;
        let last = last_entry(self.names, &channel)?;
        if last.as_ref().map(|(position, _)| *position) != seen_last {
            return Err(Refusal::ChannelMoved(channel).into());
        }
        let follows_another_key =
            last.as_ref().is_some_and(|(_, moved)| moved.by.key != self.by.key);
        // A thief who has filled the history must not keep the owner from putting the channel back.
        let is_repair = self.is_by_revoked_key(last);
        let room = if is_repair { Ok(()) } else { self.check_history(&channel.publisher()) };

        if let Some(Staged { release, .. }) = &state.rollout
            && self.target_of(&rows.release).as_ref() != Some(release)
        {
            room.clone()?;
            let row = ChannelRow { channel: channel.clone(), release: release.clone() };
            self.check_can_roll_out(&row, &state.target, allow_kind_change)?;
        }
        // A target that stays may be under a revoked key, which must stop no halt or abort.
        if self.target_of(&channel).as_ref() != Some(&state.target) {
            let was_stolen = self.is_by_revoked_key(self.names.last_moves(&channel, 1)?.pop());
            let exemption =
                if is_repair || was_stolen { Exemption::Repair } else { Exemption::None };
            let target = ChannelRow { channel, release: state.target };
            self.move_channel(target, allow_kind_change, exemption)?;
        }
        let is_idle = self.entries.is_empty() && self.target_of(&rows.release).is_none();
        match state.rollout {
            Some(staged) => self.stage(&rows, staged, room),
            None if is_idle && follows_another_key && room.is_ok() => {
                // It tells `key undo` that the owner has aborted a rollout which a thief had ended.
                self.log(rows.release, None, None);
                Ok(())
            }
            None => self.end_rollout(&rows),
        }
    }

    fn is_by_revoked_key(&self, entry: Option<(u64, ChannelMove)>) -> bool {
        let key = entry.and_then(|(_, moved)| moved.by.key);
        key.is_some_and(|key| self.ledger.tables.is_revoked(key))
    }

    /// The channel must be able to move as `row` says, when the rollout is finished.
    fn check_can_roll_out(
        &self,
        row: &ChannelRow,
        target: &Name,
        allow_kind_change: bool,
    ) -> Result<(), Failure> {
        let Some(release) = self.names.live(&row.release)? else {
            return Err(Refusal::UnknownName(row.release.clone()).into());
        };
        self.ledger.check_unrevoked(release.key)?;
        if release.kind != Kind::Release || row.release == *target {
            return Err(Refusal::Malformed.into());
        }
        check_channel(&self.ledger, self.names, row, Kind::Release, allow_kind_change)
    }

    /// `room` is the verdict of the publisher's history.
    fn stage(
        &mut self,
        rows: &Channels,
        Staged { release, share }: Staged,
        room: Result<(), Refusal>,
    ) -> Result<(), Failure> {
        if self.target_of(&rows.release).as_ref() != Some(&release) {
            // So each rollout's end has its own entry in the log.
            self.delete_channels(vec![rows.release.clone()])?;
            self.put_row(&rows.release, release)?;
        }
        let present = self.target_of(&rows.share);
        match share.map(|share| rows.marker(share)) {
            Some(marker) if Some(&marker) != present.as_ref() => {
                room?;
                self.put_row(&rows.share, marker)?;
            }
            None if present.is_some() => self.delete_channels(vec![rows.share.clone()])?,
            // A step that changes nothing must still stop one that has looked before it.
            _ if room.is_ok() => self.log(rows.share.clone(), present.clone(), present),
            _ => {}
        }
        Ok(())
    }

    fn end_rollout(&mut self, rows: &Channels) -> Result<(), Failure> {
        if self.target_of(&rows.release).is_some() {
            // A `rollout finish` of version 0.4 that is under way heeds only the channel's own log.
            let target = self.target_of(&rows.channel);
            self.log(rows.channel.clone(), target.clone(), target);
        }
        self.delete_channels(vec![rows.release.clone()])
    }

    fn put_row(&mut self, row: &Name, to: Name) -> Result<(), Failure> {
        let from = self.target_of(row);
        if from.is_none() {
            check_count(&self.ledger, &self.quota(&row.publisher())?)?;
        }
        self.log(row.clone(), from, Some(to.clone()));
        let row = ChannelRow { channel: row.clone(), release: to };
        super::channel_room::check_room(&self.ledger.tables.channels, &row)?;
        Ok(put(&mut self.ledger.tables.channels, row)?)
    }
}
