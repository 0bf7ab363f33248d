//! Cores and origins keep each signed revocation, and give it back to a registry that has lost it.
//!
//! A restore forgets what came after its backup. Relays would still refuse the key's content, but
//! the registry would take its retires and channel moves.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use ridgeline_control::OUTGOING;
use ridgeline_durable::{blocking, state_file};
use ridgeline_proof::{KeyId, Revocation, Role, Signed, Tables};
use ridgeline_registry_client::RegistryClient;
use tokio::time::sleep;

use crate::follower::Shared;
use crate::limits::DISK_RETRY_PAUSE;

const FILE: &str = "revocations";
const FORMAT: u8 = 1;

type Kept = BTreeMap<KeyId, Signed<Revocation>>;

pub(crate) async fn keep(shared: &Arc<Shared>) {
    // Edges have no dealings with the registry.
    if shared.me.role == Role::Edge {
        return std::future::pending().await;
    }
    let mut kept = stored(shared).await;
    let (mut views, mut saved, mut settled) = (shared.published.watch(), kept.len(), None);
    loop {
        let view = views.borrow_and_update().clone();
        if let Some(view) =
            view.filter(|view| Some((view.bulletin.era, view.bulletin.tables.keys)) != settled)
        {
            for row in view.tables.keys.rows() {
                if !kept.contains_key(&row.id)
                    && let Some(revocation) = row.proved_revocation(shared.identity.anchor())
                {
                    kept.insert(row.id, revocation.clone());
                }
            }
            if saved < kept.len() && save(shared, kept.clone()).await.is_ok() {
                saved = kept.len();
            }
            let has_all = give_back(shared, &kept, &view.tables).await;
            if !has_all || saved < kept.len() {
                sleep(DISK_RETRY_PAUSE).await;
                continue;
            }
            settled = Some((view.bulletin.era, view.bulletin.tables.keys));
        }
        views.changed().await.expect("`shared` holds the sender");
    }
}

pub(crate) async fn stored(shared: &Shared) -> Kept {
    let path = shared.folder.path.join(FILE);
    let read = blocking(move || state_file::read(&path, FORMAT)).await;
    let read = read.inspect_err(|error| tracing::warn!("{error}; learning the revocations again"));
    read.ok().flatten().unwrap_or_default()
}

async fn save(shared: &Arc<Shared>, kept: Kept) -> io::Result<()> {
    let shared = shared.clone();
    let write = move || {
        shared.folder.write(|| state_file::write(&shared.folder.path.join(FILE), FORMAT, &kept))
    };
    let written = blocking(write).await.unwrap_or(Ok(()));
    written.inspect_err(|error| OUTGOING.warn(format_args!("cannot save the revocations: {error}")))
}

/// Whether the registry now has every revocation of a key that it knows.
async fn give_back(shared: &Shared, kept: &Kept, tables: &Tables) -> bool {
    let replicas = tables.serving_as(Role::Registry).filter_map(|it| it.addresses.publish);
    give_back_to(&RegistryClient::new(shared.identity.clone(), replicas.collect()), kept, tables)
        .await
}

pub(crate) async fn give_back_to(client: &RegistryClient, kept: &Kept, tables: &Tables) -> bool {
    let is_lost = |key: &KeyId| tables.keys.get(key).is_some_and(|row| !row.is_revoked());
    let lost: Vec<_> = kept.iter().filter(|(key, _)| is_lost(key)).collect();
    let mut has_all = true;
    for (key, revocation) in lost {
        match client.revoke(revocation.clone()).await {
            Ok(_) => {
                tracing::warn!("the registry had lost the revocation of {key}, and has it back")
            }
            Err(error) => {
                OUTGOING
                    .warn(format_args!("the registry has lost the revocation of {key}: {error}"));
                has_all = false;
            }
        }
    }
    has_all
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::{operator, secret};

    use super::*;

    #[test]
    fn the_first_format_is_read_and_written_as_it_was() {
        let stored = include_bytes!("../../../../tests/fixtures/revocations-1");
        let (folder, key) = (tempfile::tempdir().unwrap(), secret("stolen").public().id());
        let kept = Kept::from([(key, operator().sign(&Revocation { key }))]);
        state_file::write(&folder.path().join(FILE), FORMAT, &kept).unwrap();
        let path = folder.path().join("revocations");
        assert_eq!(std::fs::read(&path).unwrap(), stored);

        let read: Kept = state_file::read(&path, FORMAT).unwrap().unwrap();
        assert_eq!(read[&key].open(&operator().public()).unwrap().key, key);
    }
}
