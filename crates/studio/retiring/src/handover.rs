//! Moves names that have come back off a key that is being replaced.
//!
//! `key resign` first tells the registry which keys it replaces, and then signs the names that are live. It
//! misses one that is held just then. So whoever brings a name back asks about its key afterwards.

use std::collections::BTreeSet;

use ridgeline_proof::{Binding, KeyId, Kind, Label, Name};
use ridgeline_publisher::Publisher;
use ridgeline_registry_client::RegistryClient;

use crate::Error;

/// Those of a publisher's `keys` that are being replaced, or are revoked.
pub(crate) async fn leaving(
    client: &RegistryClient,
    publisher: &Label,
    keys: BTreeSet<KeyId>,
) -> Result<BTreeSet<KeyId>, Error> {
    if keys.is_empty() {
        return Ok(keys);
    }
    let standings = client.key_standings(publisher, keys.into_iter().collect()).await?;
    let leaving = standings.into_iter().filter(|it| it.is_replaced || it.rank.is_none());
    Ok(leaving.map(|it| it.key).collect())
}

/// Signs again those of these names that the record has, unless the key of `signer` is no better than
/// theirs. Gives the others.
pub(crate) async fn sign(signer: &Publisher, bindings: Vec<Binding>) -> Result<Vec<Name>, Error> {
    if bindings.is_empty() {
        return Ok(Vec::new());
    }
    let client = signer.registry();
    let tables = client.tables().await?;
    let record = signer.vouched().await?;
    let (mut ours, others): (Vec<_>, Vec<_>) = bindings
        .into_iter()
        .partition(|it| tables.outranks(signer.key(), it.key) && record.contains(it));
    let mut left = Vec::from_iter(others.into_iter().map(|it| it.name));
    left.extend(signer.drop_broken(&mut ours, &left).await?);
    ours.sort_by_key(|it| it.kind == Kind::Release);
    let signed = Vec::from_iter(ours.iter().map(|it| it.name.clone()));
    let is_safe = match signer.take_over(ours).await {
        Ok(()) => leaving(client, signer.label(), [signer.key()].into()).await?.is_empty(),
        Err(error) if error.is_temporary() => return Err(error.into()),
        Err(error) => {
            tracing::warn!("cannot sign: {error}");
            false
        }
    };
    if !is_safe {
        left.extend(signed);
    }
    Ok(left)
}
