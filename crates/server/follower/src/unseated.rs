//! Until an overlay has seats, one replica's signature counts. So a node keeps the replicas' rows, and
//! follows no expelled replica and no old key after a restart.

use std::io;
use std::path::Path;
use std::sync::Arc;

use ridgeline_control::OUTGOING;
use ridgeline_durable::{blocking, state_file};
use ridgeline_proof::{Member, PublicKey, Role, Signed, Tables};
use tokio::time::sleep;

use crate::follower::Shared;
use crate::limits::DISK_RETRY_PAUSE;

const FILE: &str = "replicas";
const FORMAT: u8 = 1;

/// The anchor, and the rows.
type Stored = (PublicKey, Vec<Member>);

const FILE_OF_0_3: &str = "known-replicas";

/// The anchor, the operator's records, and each signer with its era and the rows that it listed.
type StoredBy0_3 = (PublicKey, Vec<Signed<Member>>, Vec<(Member, u64, Vec<Member>)>);

/// Tables that have only the latest row of each replica.
pub(crate) fn read(data_dir: &Path, anchor: &PublicKey) -> io::Result<Tables> {
    let stored = match state_file::read::<Stored>(&data_dir.join(FILE), FORMAT)? {
        Some(stored) => Some(stored),
        None => state_file::read(&data_dir.join(FILE_OF_0_3), 1)?.map(migrate),
    };
    let (_, mut rows) =
        stored.filter(|(theirs, _)| theirs == anchor).unwrap_or((*anchor, Vec::new()));
    rows.sort_by_key(|row| (row.is_expelled(), row.serial));
    let mut tables = Tables::default();
    tables.members = tables.members.with_all(rows).ok_or(io::ErrorKind::InvalidData)?;
    Ok(tables)
}

/// Leaves out what a signer has listed whose key the operator has ended, since it may have lied.
fn migrate((anchor, signed, signers): StoredBy0_3) -> Stored {
    let records = Vec::from_iter(signed.iter().filter_map(|record| record.open(&anchor).ok()));
    let mut rows = Vec::new();
    for (signer, _, listed) in signers {
        let ends_it = |record: &Member| {
            record.id == signer.id && record.serial >= signer.serial && record.ends(&signer)
        };
        if !records.iter().any(ends_it) {
            rows.extend(listed);
        }
    }
    rows.extend(records);
    (anchor, rows)
}

/// Never returns.
pub(crate) async fn keep(shared: &Arc<Shared>) {
    let mut views = shared.published.watch();
    let mut saved = None;
    loop {
        let view = views.borrow_and_update().clone().filter(|view| view.seating.is_none());
        if let Some(view) = view.filter(|view| saved != Some(view.bulletin.tables.members)) {
            let rows = view.tables.members.rows().filter(|row| row.role == Role::Registry);
            if let Err(error) = save(shared, rows.cloned().collect()).await {
                OUTGOING.warn(format_args!("cannot save the replicas' records: {error}"));
                sleep(DISK_RETRY_PAUSE).await;
                continue;
            }
            saved = Some(view.bulletin.tables.members);
        }
        views.changed().await.expect("`shared` holds the sender");
    }
}

async fn save(shared: &Arc<Shared>, rows: Vec<Member>) -> io::Result<()> {
    let stored: Stored = (*shared.identity.anchor(), rows);
    let shared = shared.clone();
    let path = shared.folder.path.join(FILE);
    let write = move || shared.folder.write(|| state_file::write(&path, FORMAT, &stored));
    blocking(write).await.unwrap_or(Ok(()))
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::operator;

    use super::*;

    #[test]
    fn the_file_of_version_0_3_is_read() {
        let folder = tempfile::tempdir().unwrap();
        let stored = include_bytes!("../../../../tests/fixtures/known-replicas-1");
        std::fs::write(folder.path().join(FILE_OF_0_3), stored).unwrap();
        let tables = read(folder.path(), &operator().public()).unwrap();
        // The second was stolen, and had listed the first as expelled.
        assert_eq!(Vec::from_iter(tables.members.rows().map(Member::is_expelled)), [false, true]);
    }
}
