//! The short answers that a publish needs, whose size does not grow with the overlay.

use std::collections::BTreeSet;
use std::io;

use ridgeline_control::Peer;
use ridgeline_proof::{Name, Row, Table, TableChanges, TablesChanges, Time};
use ridgeline_registry_client::{NameState, Outlook, Refusal, Sighting};

use super::requests::{Desk, Unanswered};
use crate::limits::LOG_PAGE_ENTRIES;
use crate::state::{Ledger, Names};

impl Desk {
    pub(super) async fn outlook(
        &self,
        peer: &Peer,
        ledger: &Ledger,
        wanted: Vec<Name>,
    ) -> Result<Outlook<TablesChanges>, Unanswered> {
        let Peer::Publisher(key) = peer else { return Err(Refusal::Forbidden.into()) };
        let account = ledger.account(key.publisher())?;
        let mut states = Vec::new();
        if !wanted.is_empty() {
            states = self.read(move |_, names| Ok(names.look_up(&wanted)?)).await?;
        }
        let mut keys = BTreeSet::from([key.id()]);
        for state in &states {
            if let NameState::Bound(binding) | NameState::Retired(binding) = state {
                keys.insert(binding.key);
            }
        }
        let all = &ledger.tables;
        let origins = account
            .groups()
            .into_iter()
            .flat_map(|group| all.origins(group))
            .map(|origin| origin.id.clone());
        let prefix = format!("/{}/", account.name);
        Ok(Outlook {
            tables: TablesChanges {
                keys: rows_of(&all.keys, keys),
                channels: Vec::new(),
                members: rows_of(&all.members, origins),
                publishers: rows_of(&all.publishers, [account.name.clone()]),
            },
            balance: ledger.balance(&account.name),
            channels: all
                .channels
                .rows()
                .filter(|row| row.channel.as_str().starts_with(&prefix))
                .count(),
            states,
            moment: Some(ledger.moment()).filter(|_| ledger.level() >= 2),
            challenge: self.stopwatch.challenge(Time::now(), ledger),
        })
    }
}

fn rows_of<R: Row>(table: &Table<R>, keys: impl IntoIterator<Item = R::Key>) -> TableChanges<R> {
    let row = |key| Some((table.version_of(&key)?, table.get(&key)?.clone()));
    keys.into_iter().filter_map(row).collect()
}

/// `None` if a whole page of the channel's last entries leave it where it is.
pub(super) fn see_channel(
    ledger: &Ledger,
    names: &Names,
    channel: &Name,
) -> io::Result<Option<Sighting>> {
    for count in [1, LOG_PAGE_ENTRIES] {
        let latest = names.last_moves(channel, count)?;
        let last_move = latest.iter().find(|(_, moved)| moved.from != moved.to).cloned();
        if last_move.is_some() || latest.len() < count {
            return Ok(Some(Sighting {
                channel: channel.clone(),
                release: ledger.tables.channels.get(&channel.id()).map(|row| row.release.clone()),
                last_entry: latest.first().map(|(position, _)| *position),
                last_move,
            }));
        }
    }
    Ok(None)
}
