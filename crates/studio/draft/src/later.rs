//! A delta between two releases that are both published, made with no copy of either build.

use std::fs::File;
use std::path::PathBuf;

use futures_util::future::try_join;
use ridgeline_durable::blocking;
use ridgeline_install::Release;
use ridgeline_proof::Name;
use ridgeline_release::{DeltaIndex, DraftError, Places, delta_name};
use tempfile::TempDir;

use crate::delta;
use crate::disclosure::Access;
use crate::draft::{Gauge, Stage, own, private_folder};
use crate::material::{Material, Spool};
use crate::pairing::Changes;
use crate::patching;

/// A delta that is ready to publish. Dropping it deletes its file.
pub struct LaterDelta {
    /// The name to publish it under.
    pub name: Name,
    /// Its file.
    pub path: PathBuf,
    _scratch: TempDir,
}

impl LaterDelta {
    /// Downloads what differs between the two, and makes the delta from `base` to `release`.
    /// `progress` hears of the bytes compared, and of their total. The inner error says that one
    /// of them cannot be downloaded.
    pub async fn make(
        base: Release,
        base_access: Access,
        release: Release,
        progress: impl Fn(u64, u64) + Send + Sync + 'static,
    ) -> Result<Result<Self, ridgeline_install::Error>, DraftError> {
        let base_use = delta::allowed_use(&base, base_access, release.secret())?;
        let name = own(delta_name(release.name(), Some(base.name())))?;
        let scratch = private_folder().map_err(DraftError::Temporary)?;
        let (old, new) = (base.manifest().clone(), release.manifest().clone());
        let changes = blocking(move || Changes::between(&old, &new)).await;

        let spool = Spool::new(scratch.path()).map_err(DraftError::Temporary)?;
        let added = Vec::from_iter(changes.targets.iter().flat_map(|it| it.chunks.clone()));
        let gone = changes.gone();
        let both =
            try_join(spool.download(&base, &gone, drop), spool.download(&release, &added, drop));
        if let Err(error) = both.await {
            return Ok(Err(error));
        }
        blocking(move || {
            let report = |_, done, total| progress(done, total);
            let total = changes.targets.iter().map(|target| target.bytes).sum();
            let gauge = Gauge::new(&report, Stage::Comparing, total);
            let material = Material { build: Places::default(), downloaded: &spool };
            let (secret, path) = (release.secret(), scratch.path().join("delta"));
            let patches =
                patching::patches(&changes, &material, secret, base_use, scratch.path(), &gauge)?;
            let index = DeltaIndex::new(base.encoded(), release.encoded(), Vec::new());
            let manifests = [&**base.manifest(), release.manifest()];
            File::create(&path)
                .and_then(|file| delta::write(manifests, index, patches, secret, file))
                .map_err(DraftError::Temporary)?;
            Ok(Ok(Self { name, path, _scratch: scratch }))
        })
        .await
    }
}
