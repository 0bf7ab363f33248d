//! Refusals that only the leader makes, before a change goes into the log.
//!
//! The rules of the log are frozen, and these are not. Their verdict holds only if no other change
//! of the publisher comes in between, so a move that concerns a release is vetted and logged alone.

use std::io;

use ridgeline_proof::catalogue::{Act, Entry};
use ridgeline_proof::{ChannelRow, KeyId, Kind, Label, Name};
use ridgeline_registry_client::limits::FOLDER_KEY_ROLLBACK_EIGHTHS;
use ridgeline_registry_client::{Life, Quota, Refusal, Statement};
use ridgeline_release::rollout::Channels;

use super::channels::{check_name, has_files};
use super::holds::Withdrawal;
use super::{Draft, Failure, Stage, is_folder_key};
use crate::state::{Ledger, Names};

/// How many of a deleted channel's last moves are read for one that no thief made.
pub(super) const FORMER_MOVES_MAX: usize = 16;

/// A search for a live name that would hide a file of a channel. What a revoked key left there must
/// not keep the channel from being put back.
#[derive(Clone)]
pub(crate) struct Search {
    row: ChannelRow,
    /// The size of the catalogue when it began.
    since: u64,
    /// The name to go on from, unless it is over.
    next: Option<Option<Name>>,
    found: Option<Name>,
}

impl Search {
    pub(crate) fn begin(ledger: &Ledger, row: &ChannelRow) -> Self {
        let next = has_files(row, Kind::Release).then_some(None);
        Self { row: row.clone(), since: ledger.catalogue.size, next, found: None }
    }

    pub(crate) fn is_over(&self) -> bool {
        self.next.is_none()
    }

    /// Reads one more page.
    pub(crate) fn go_on(&self, ledger: &Ledger, names: &Names) -> io::Result<Self> {
        if names.live(&self.row.release)?.is_some_and(|target| target.kind == Kind::File) {
            return Ok(Self { next: None, ..self.clone() });
        }
        let after = self.next.as_ref().and_then(Option::as_ref);
        let page = names.list(&format!("{}/", self.row.channel), after)?;
        let found = page.bindings.into_iter().find(|it| !ledger.tables.is_revoked(it.key));
        let next = page.next.filter(|_| found.is_none()).map(Some);
        Ok(Self { next, found: found.map(|it| it.name), ..self.clone() })
    }
}

/// Refuses a move after which a live name or a channel would hide a file of a channel. The logged
/// rule looks only at one page of names, and how far that reaches differs between replicas.
pub(crate) fn vet_shadows(
    ledger: &Ledger,
    names: &Names,
    row: &ChannelRow,
    kind: Kind,
    search: &Search,
) -> Result<(), Failure> {
    let had_files = match ledger.tables.channels.get(&row.channel.id()) {
        Some(old) => serves_files(names, old)?,
        None => vet_new_channel(ledger, names, &row.channel).map(|()| false)?,
    };
    if had_files || !has_files(row, kind) {
        return Ok(());
    }
    let shadows = |name| Refusal::ShadowsChannel { name, channel: row.channel.clone() }.into();
    let mut channels = ledger.tables.channels.rows();
    if let Some(inner) = channels.find(|other| other.channel.is_under(&row.channel)) {
        return Err(shadows(inner.channel.clone()));
    }
    if let Some(name) = &search.found {
        return Err(shadows(name.clone()));
    }
    for position in search.since..ledger.catalogue.size {
        if let Entry::Bind(binding) = names.catalogue.entry(position)?
            && binding.name.is_under(&row.channel)
            && !ledger.tables.is_revoked(binding.key)
        {
            return Err(shadows(binding.name));
        }
    }
    Ok(())
}

/// Over HTTP, a channel under another would stand in for the files of that one's release. A revoked key
/// changes nothing here, since a new signature brings either channel back. A thief's can be deleted.
fn vet_new_channel(ledger: &Ledger, names: &Names, channel: &Name) -> Result<(), Failure> {
    for outer in channel.folders().filter_map(|folder| ledger.tables.channels.get(&folder.id())) {
        if serves_files(names, outer)? {
            let name = channel.clone();
            return Err(Refusal::ShadowsChannel { name, channel: outer.channel.clone() }.into());
        }
    }
    Ok(())
}

fn serves_files(names: &Names, row: &ChannelRow) -> io::Result<bool> {
    Ok(names.live(&row.release)?.is_some_and(|target| has_files(row, target.kind)))
}

/// [`vet_shadows`], and a ceiling for a folder key. No allowance stops a rollback, so such a key
/// could otherwise use up the history of the whole account.
pub(crate) fn vet_move(
    ledger: &Ledger,
    names: &Names,
    key: Option<KeyId>,
    row: &ChannelRow,
    search: &Search,
) -> Result<(), Failure> {
    let Some(target) = names.live(&row.release)? else { return Ok(()) };
    vet_ceiling(ledger, names, key, row)?;
    vet_shadows(ledger, names, row, target.kind, search)
}

/// Whether a move only takes a channel from one file to another, or makes one for a file. Its verdicts
/// then depend on no commit and on no other such channel, so they may be vetted side by side.
pub(crate) fn is_between_files(
    ledger: &Ledger,
    names: &Names,
    row: &ChannelRow,
) -> io::Result<bool> {
    let is_file = |name| io::Result::Ok(names.live(name)?.is_some_and(|it| it.kind == Kind::File));
    let old = ledger.tables.channels.get(&row.channel.id());
    Ok(!is_of_rollout(&row.channel)
        && is_file(&row.release)?
        && old.map_or(Ok(true), |old| is_file(&old.release))?)
}

/// Whether a channel may be one of the rows that a rollout keeps under another.
pub(crate) fn is_of_rollout(channel: &Name) -> bool {
    channel.as_str().contains(Name::PARTS_FOLDER)
}

/// What [`vet_move`] and [`vet_rollout`] would say of a live playlist's next version, once that is bound.
pub(crate) fn vet_version(
    ledger: &Ledger,
    names: &Names,
    key: Option<KeyId>,
    statement: &Statement,
) -> Result<(), Failure> {
    let row = super::versions::move_of(ledger, statement)?;
    vet_rollout(ledger, names, &row, false)?;
    vet_ceiling(ledger, names, key, &row)?;
    super::secrecy::foresee_move(ledger, names, &statement.into())
}

fn vet_ceiling(
    ledger: &Ledger,
    names: &Names,
    key: Option<KeyId>,
    row: &ChannelRow,
) -> Result<(), Failure> {
    let old = ledger.tables.channels.get(&row.channel.id());
    if is_folder_key(ledger, key) && old.is_none_or(|old| old != row) {
        let publisher = row.channel.publisher();
        let mut ceiling = Quota::of(ledger.account(&publisher)?);
        ceiling.history_bytes = ceiling.history_bytes / 8 * FOLDER_KEY_ROLLBACK_EIGHTHS;
        let from = old.map(|old| names.live(&old.release)).transpose()?.flatten();
        if from.is_none_or(|from| !ledger.tables.is_revoked(from.key)) {
            ledger.balance(&publisher).check_history(&ceiling)?;
        }
    }
    Ok(())
}

/// Refuses to move a channel past its rollout, since the players in that would miss the move. With
/// `is_forced`, as by `key undo`, a revoked key's move can still be taken back.
pub(crate) fn vet_rollout(
    ledger: &Ledger,
    names: &Names,
    row: &ChannelRow,
    is_forced: bool,
) -> Result<(), Failure> {
    let channels = &ledger.tables.channels;
    let open = Channels::of(&row.channel).ok().and_then(|sides| channels.get(&sides.release.id()));
    let Some(open) = open.filter(|open| open.release != row.release) else { return Ok(()) };
    // Version 0.4 could leave the rows of a finished rollout, which this move then takes away.
    let target = channels.get(&row.channel.id()).map(|present| &present.release);
    if ledger.level() >= 3 && target.is_none_or(|target| *target == open.release) {
        return Ok(());
    }
    let last_key = names.last_moves(&row.channel, 1)?.pop().and_then(|(_, moved)| moved.by.key);
    let is_undo = is_forced && last_key.is_some_and(|key| ledger.tables.is_revoked(key));
    if is_undo || channels.get(&row.channel.id()) == Some(row) {
        return Ok(());
    }
    Err(Refusal::RolloutOpen { channel: row.channel.clone(), release: open.release.clone() }.into())
}

/// Refuses to take a file from a live release, also one that the log's rule overlooks below level 2.
pub(crate) fn vet_withdrawal(
    ledger: &Ledger,
    names: &Names,
    wanted: &[Name],
) -> Result<(), Failure> {
    if ledger.level() >= 2 {
        return Ok(());
    }
    let (by, ledger) = (Act { key: None, unix_seconds: 0 }, ledger.clone());
    let mut draft = Draft {
        last_placed: None,
        names,
        by,
        stage: Stage::Vetted,
        lengths_max: None,
        ledger,
        entries: Vec::new(),
        facts: Vec::new(),
    };
    match draft.withdraw(wanted.to_vec(), Withdrawal::Hold) {
        // Every other refusal is the log's to make.
        Err(Failure::Refused(other)) if !matches!(other, Refusal::PartOfRelease { .. }) => Ok(()),
        verdict => verdict,
    }
}

/// Refuses to bring a name back from a hold where it would hide a file of a channel.
pub(crate) fn vet_restore(ledger: &Ledger, names: &Names, wanted: &[Name]) -> Result<(), Failure> {
    for name in wanted {
        if matches!(names.find(name)?, Some((_, Life::Held { .. }))) {
            vet_return(ledger, names, name, ledger.catalogue.size)?;
        }
    }
    Ok(())
}

/// The same for a name whose key is revoked, which a new signature brings back.
pub(crate) fn vet_signing(ledger: &Ledger, names: &Names, wanted: &[Name]) -> Result<(), Failure> {
    for name in wanted {
        if names.live(name)?.is_some_and(|old| ledger.tables.is_revoked(old.key)) {
            vet_return(ledger, names, name, names.live_since(name)?.unwrap_or(0))?;
        }
    }
    Ok(())
}

/// Refuses a new name that has been a channel's. A download that is resumed by HTTP would join what
/// the two stand for. A thief's channel bars nothing.
pub(crate) fn vet_former_channels(
    ledger: &Ledger,
    names: &Names,
    wanted: &[Name],
) -> Result<(), Failure> {
    let is_owners = |by: Act| by.key.is_none_or(|key| !ledger.tables.is_revoked(key));
    for name in wanted {
        let moves = names.last_moves(name, FORMER_MOVES_MAX)?;
        if moves.iter().any(|(_, moved)| moved.to.is_some() && is_owners(moved.by))
            && names.find(name)?.is_none()
        {
            return Err(Refusal::ChannelClash(name.clone()).into());
        }
    }
    Ok(())
}

/// A channel that a revoked key moved before the name became live at `since` is no obstacle: `key
/// undo` needs that name in order to move it back. Any other command must ask first.
fn vet_return(ledger: &Ledger, names: &Names, name: &Name, since: u64) -> Result<(), Failure> {
    let verdict = check_name(ledger, names, name);
    if let Err(Failure::Refused(Refusal::ShadowsChannel { channel, .. })) = &verdict
        && let Some((position, moved)) = names.last_moves(channel, 1)?.pop()
        && position < since
        && moved.by.key.is_some_and(|key| ledger.tables.is_revoked(key))
    {
        return Ok(());
    }
    verdict
}

/// Refuses to hand a folder's names to another key's expiry. If `key` is stolen, nothing would tell
/// the retires that follow from the owner's, so they could not be undone.
pub(crate) fn vet_expiry_removal(
    ledger: &Ledger,
    key: Option<KeyId>,
    folder: &Name,
) -> Result<(), Refusal> {
    let Some(key) = key else { return Ok(()) };
    let is_anothers =
        |by: Option<KeyId>| by.is_none_or(|by| by != key && !ledger.tables.is_revoked(by));
    // Also if the folder has none, since it may get one before this change is logged.
    let above = folder.folders().find_map(|it| ledger.raised.expiries.get(&it));
    match above.is_some_and(|it| is_anothers(it.key)) {
        true => Err(Refusal::Forbidden),
        false => Ok(()),
    }
}

/// Those of the holds at these positions whose content may be stored by `group`.
pub(crate) fn holds_of(
    ledger: &Ledger,
    names: &Names,
    group: Option<&Label>,
    positions: &[u64],
) -> io::Result<Vec<u64>> {
    let mut own = Vec::new();
    for &position in positions.iter().filter(|it| **it < ledger.catalogue.size) {
        if let Entry::Hold { name, .. } = names.catalogue.entry(position)?
            && let Ok(account) = ledger.account(&name.publisher())
            && group.is_some_and(|group| account.groups_of(&name, None).contains(&group))
        {
            own.push(position);
        }
    }
    Ok(own)
}
