//! A channel does not go from one game to another unasked, since older launchers would delete the first.
//! The leader applies this as it does [`super::vetting`].

use std::io;

use ridgeline_proof::{Hash, Name};
use ridgeline_registry_client::Refusal;
use ridgeline_release::game_name;

use super::Failure;
use crate::state::{Ledger, Names};

/// Refuses to give the players of `channel` the release `to`, if that has another label than their own.
pub(crate) fn vet_move(
    ledger: &Ledger,
    names: &Names,
    channel: &Name,
    to: &Name,
) -> Result<(), Failure> {
    let Some(row) = ledger.tables.channels.get(&channel.id()) else { return Ok(()) };
    let labels = label_of(ledger, names, &row.release)?.zip(label_of(ledger, names, to)?);
    if labels.is_none_or(|(old, new)| old == new) {
        return Ok(());
    }
    let from = row.release.clone();
    Err(Refusal::OtherGame { channel: channel.clone(), from, to: to.clone() }.into())
}

/// The digest of a release's label, if players can read one.
fn label_of(ledger: &Ledger, names: &Names, release: &Name) -> io::Result<Option<Hash>> {
    let Ok(name) = game_name(release) else { return Ok(None) };
    let served = names.live(&name)?.filter(|label| !ledger.tables.is_revoked(label.key));
    Ok(served.map(|label| label.digest))
}
