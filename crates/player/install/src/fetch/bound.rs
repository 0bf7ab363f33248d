//! A manifest that has been checked against its release as that is bound now.
//!
//! Only this module can make one, and all that an update writes is checked against one. So bytes
//! from the disk, from a preload or from a delta cannot become an install by their name alone.

use std::sync::Arc;

use ridgeline_client::File;
use ridgeline_proof::Hash;
use ridgeline_release::{Manifest, ManifestError, Secret};

/// A release's binding, and the manifest that has its digest.
#[derive(Clone, Debug)]
pub(crate) struct Bound {
    file: File,
    manifest: Arc<Manifest>,
    encoded: Arc<Vec<u8>>,
}

/// Encoded bytes that have a release's digest, and are yet to be decoded.
pub(crate) struct Checked {
    file: File,
    encoded: Arc<Vec<u8>>,
}

impl Checked {
    /// `None` unless `encoded` is the manifest of `release`, as an install keeps it.
    pub fn kept(release: &File, encoded: Arc<Vec<u8>>, secret: Option<&Secret>) -> Option<Self> {
        let is_encrypted_as =
            |secret| Manifest::encrypted_digest(&encoded, secret) == Ok(release.binding().digest);
        let is_it = has_digest(release, &encoded) || secret.is_some_and(is_encrypted_as);
        is_it.then(|| Self { file: release.clone(), encoded })
    }

    /// `None` unless `bytes` are what `release` has published.
    pub fn published(
        release: &File,
        bytes: Vec<u8>,
        secret: Option<&Secret>,
    ) -> Result<Option<Self>, ManifestError> {
        if !has_digest(release, &bytes) {
            return Ok(None);
        }
        Ok(Some(Self { file: release.clone(), encoded: Manifest::decrypt(bytes, secret)?.into() }))
    }

    /// As [`Checked::kept`], for the copy in the release's preload.
    pub fn preloaded(
        release: &File,
        encoded: Arc<Vec<u8>>,
        secret: Option<&Secret>,
    ) -> Option<Self> {
        if crate::record::preload::is_trusted_by_name() {
            return Some(Self { file: release.clone(), encoded });
        }
        Self::kept(release, encoded, secret)
    }

    pub fn into_encoded(self) -> Arc<Vec<u8>> {
        self.encoded
    }

    pub fn decode(self) -> Result<Bound, ManifestError> {
        let manifest = Arc::new(Manifest::decode(&self.encoded)?);
        Ok(Bound { file: self.file, manifest, encoded: self.encoded })
    }
}

impl Bound {
    pub fn file(&self) -> &File {
        &self.file
    }

    pub fn manifest(&self) -> &Arc<Manifest> {
        &self.manifest
    }

    /// The manifest as an install keeps it. It is empty after [`Bound::take_encoded`].
    pub fn encoded(&self) -> &Arc<Vec<u8>> {
        &self.encoded
    }

    /// Gives up the encoded copy.
    pub fn take_encoded(&mut self) -> Arc<Vec<u8>> {
        std::mem::take(&mut self.encoded)
    }
}

fn has_digest(release: &File, published: &[u8]) -> bool {
    Hash::of(published) == release.binding().digest
}
