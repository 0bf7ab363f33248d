//! The operator's records beside the registry's table. Either may be ahead: a change may not have
//! been delivered, and the folder may come from a backup.

use std::fs::File;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use ridgeline_overlay::Operator;
use ridgeline_proof::{Label, Member, Tables};

use super::storage::Storage;
use crate::context::Context;
use crate::exit::Exit;

/// How long the registry has to give its table: an election and a far call. The folder's records
/// then stand in, so that an expulsion can still be signed.
const TABLE_TIME_MAX: Duration = Duration::from_secs(6);

/// The rows are not signed, and a stolen replica may have chosen them. So the root key signs
/// nothing from them but an expulsion.
pub struct Roster {
    /// The folder's records.
    pub records: Vec<Member>,
    /// `None` if the root key is offline, or the registry did not answer.
    tables: Option<Tables>,
    _lock: Option<File>,
}

/// Whether a command waits for the others that change this folder. Two at once would each count on
/// the node that the other removes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Turn {
    Wait,
    Skip,
}

impl Roster {
    /// It also brings the folder's note of the seats in force up to date.
    pub fn read(operator: &Operator, turn: Turn, context: &Context) -> Result<Self> {
        let (config, mut tables) = (operator.config(), None);
        let _lock = (turn == Turn::Wait).then(|| operator.take_turn()).transpose()?;
        if config.outbox.is_none() {
            let client = crate::registry::as_operator(config)?.with_patience(TABLE_TIME_MAX);
            match context.block_on(async { Ok(client.tables_for_changing_nodes().await) })? {
                Ok(read) => {
                    tables = Some(read);
                    super::seats::note_in_force_by(client, operator, context);
                }
                Err(error) => tracing::warn!("going by the folder's records alone: {error}"),
            }
        }
        Ok(Self { records: operator.members()?, tables, _lock })
    }

    /// Whether the registry answered.
    pub fn is_confirmed(&self) -> bool {
        self.tables.is_some()
    }

    fn row(&self, id: &Label) -> Option<&Member> {
        self.tables.as_ref()?.members.get(id)
    }

    /// The folder's record of a node.
    pub fn record(&self, id: &Label) -> Option<&Member> {
        self.records.iter().find(|record| record.id == *id)
    }

    /// The registry's rows that the folder has not caught up with.
    pub fn unrecorded(&self) -> impl Iterator<Item = &Member> {
        let rows = self.tables.iter().flat_map(|tables| tables.members.rows());
        rows.filter(|row| {
            self.record(&row.id).is_none_or(|it| it != *row && it.serial <= row.serial)
        })
    }

    /// Those of them that matter: all but nodes that are expelled, and that the folder does not think present.
    pub fn missed(&self) -> impl Iterator<Item = &Member> {
        self.unrecorded().filter(|row| {
            !row.is_expelled() || self.record(&row.id).is_some_and(|own| !own.is_expelled())
        })
    }

    /// The folder's records that have not reached the registry.
    pub fn unsent(&self) -> impl Iterator<Item = &Member> {
        self.records.iter().filter(|record| {
            self.is_confirmed() && self.row(&record.id).is_none_or(|row| row.serial < record.serial)
        })
    }

    /// The members that there will be once every record is delivered.
    pub fn members(&self) -> Vec<Member> {
        let mut members = Vec::from_iter(self.unrecorded().cloned());
        let is_latest = |record: &&Member| members.iter().all(|row| row.id != record.id);
        let latest = Vec::from_iter(self.records.iter().filter(is_latest).cloned());
        members.extend(latest);
        members
    }

    /// What the group of `node` stores. Unless the registry says that no account uses it, it is in use.
    pub fn storage(&self, node: &Member, context: &Context) -> Result<Storage> {
        match (&node.group, &self.tables) {
            (Some(group), Some(tables)) if !tables.uses_group(group) => {
                let client = crate::registry::as_operator(context.config()?)?;
                Ok(Storage::of(group, &client.with_patience(TABLE_TIME_MAX), context))
            }
            _ => Ok(Storage::InUse),
        }
    }

    /// Whether the registry says that a publisher has given up this group.
    pub fn is_removed(&self, group: &Label) -> bool {
        let mut accounts = self.tables.iter().flat_map(|tables| tables.publishers.rows());
        accounts.any(|account| account.pool.is_removed(group))
    }

    /// A node's latest record or row.
    pub fn latest(&self, id: &Label) -> Result<Member> {
        let found = self.members().into_iter().find(|member| member.id == *id);
        found.ok_or_else(|| Exit::NotFound.because(anyhow!("the overlay has no node {id}")))
    }

    /// A node's record, to make the next from.
    pub fn current(&self, id: &Label) -> Result<Member> {
        let latest = self.latest(id)?;
        ensure!(
            self.record(id) == Some(&latest),
            "the registry has a record of {id} with serial {} that this folder lacks, and a new one \
             needs a higher serial: use the latest folder, or expel {id} and add a node with a new id",
            latest.serial
        );
        Ok(latest)
    }
}
