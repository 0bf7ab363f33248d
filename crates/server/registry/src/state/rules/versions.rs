//! A live playlist's next version: its pieces, its own file and the move of its channel, in one change.

use ridgeline_proof::{ChannelRow, Kind};
use ridgeline_registry_client::{Refusal, Statement, Terms};

use super::channels::Exemption;
use super::{Draft, Failure};
use crate::state::{Ledger, Stored};

impl Draft<'_> {
    /// It leaves the entries and facts of two commits and a move.
    pub(super) fn publish_version(&mut self, stored: Stored, terms: Terms) -> Result<(), Failure> {
        let row = move_of(&self.ledger, terms.statement.as_ref().ok_or(Refusal::Malformed)?)?;
        // The channel may have been there before, and the rules for that are a plain move's.
        if self.names.mentions(&row.release)? {
            return Err(Refusal::ChannelMoved(row.channel).into());
        }
        let (version, pieces): (Vec<_>, Vec<_>) =
            stored.bindings.iter().cloned().partition(|binding| binding.name == row.release);
        if version.is_empty() || stored.bindings.iter().any(|it| it.kind != Kind::File) {
            return Err(Refusal::Malformed.into());
        }
        if !pieces.is_empty() {
            let loose = Terms { statement: None, ..terms.clone() };
            self.step(super::Step::Publish(Stored { bindings: pieces, ..stored.clone() }, loose))?;
        }
        self.step(super::Step::Publish(Stored { bindings: version, ..stored }, terms))?;
        self.move_channel_to(row, Kind::File, false, Exemption::None)
    }
}

/// The move that a version's statement asks for, if its channel is still where that says.
pub(super) fn move_of(ledger: &Ledger, statement: &Statement) -> Result<ChannelRow, Refusal> {
    let start = statement.channel.as_ref().ok_or(Refusal::Malformed)?;
    let present = ledger.tables.channels.get(&start.channel.id());
    if present.is_none_or(|row| Some(&row.release) != start.target.as_ref()) {
        return Err(Refusal::ChannelMoved(start.channel.clone()));
    }
    Ok(ChannelRow { channel: start.channel.clone(), release: statement.name.clone() })
}
