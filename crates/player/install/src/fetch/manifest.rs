//! Fetches a release's manifest, taking what it can from those that the install has.

use std::collections::HashMap;
use std::fs;
use std::ops::Range;
use std::sync::Arc;

use ridgeline_client::File;
use ridgeline_release::{Chunk, Header, Manifest, ManifestError, Secret, placed};

use crate::base::error::Error;
use crate::base::threads::blocking;
use crate::fetch::bound::Checked;
use crate::fetch::deltas::Delta;
use crate::fetch::fetcher::{Fetcher, Origin};
use crate::record::kept::{Kept, KeptManifest};
use crate::record::preload::Log;

/// A release's manifest, and the delta from one of [`Kept::bases`] if that gave it.
type Fetched = (Checked, Option<Delta>);

/// Nothing on the disk can make this fail: if what it has is of no help, the edge alone is asked.
pub(crate) async fn fetch(
    fetcher: &Fetcher,
    release: &File,
    secret: Option<&Secret>,
    kept: &Arc<Kept>,
) -> Result<Fetched, Error> {
    Manifest::check_length(release.len())?;
    let preload = fetcher.preload.as_ref().filter(|it| it.existed);
    let objection = match attempt(fetcher, release, secret, kept).await {
        Ok(Some(fetched)) => return Ok(fetched),
        Ok(None) => None,
        Err(Error::Manifest(objection)) if preload.is_some() => Some(objection),
        Err(error) => return Err(error),
    };
    let direct = attempt(&fetcher.direct(), release, secret, &Arc::default()).await;
    let is_confirmed =
        matches!(&direct, Err(Error::Manifest(it)) if Some(it) == objection.as_ref());
    if let Some(preload) = preload.filter(|_| !is_confirmed) {
        // It is of other content, which once had this name.
        preload.of_release().into_iter().for_each(Log::forget);
        if fetcher.preloading && !matches!(direct, Err(Error::Download(_))) {
            blocking(preload, |it| it.of_release().into_iter().try_for_each(Log::remove)).await?;
        }
    }
    direct?.ok_or_else(|| Error::Inconsistent(release.binding().name.clone()))
}

/// `None` if the bytes that it put together lack the release's digest.
async fn attempt(
    fetcher: &Fetcher,
    release: &File,
    secret: Option<&Secret>,
    kept: &Arc<Kept>,
) -> Result<Option<Fetched>, Error> {
    if let Some(found) = find_kept(fetcher, release, secret, kept).await {
        return Ok(Some((found, None)));
    }
    let is_preloaded = |base| Delta::is_preloaded(fetcher, &release.binding().name, base);
    let mut bases: Vec<_> = kept.bases().map(|it| (Some(&it.name), Some(&it.kept))).collect();
    // The delta from nothing is the manifest, compressed.
    let has_all = fetcher.head_of(release).is_some_and(|it| it.len() as u64 == release.len());
    if (!kept.has_installed_manifest() && !has_all) || is_preloaded(None) {
        bases.push((None, None));
    }
    bases.sort_by_key(|&(base, _)| !is_preloaded(base));
    for (base, old) in bases {
        if let Some(delta) = Delta::open(fetcher, release, base, secret).await?
            && let old = old.map(KeptManifest::encoded).unwrap_or_default()
            && let Some(made) = delta.manifest(release, &old, secret)
        {
            return Ok(Some((made, base.and(Some(delta)))));
        }
    }
    let start = fetcher.read_header(release, release.len()).await?;
    let header = Header::decode(&start)?;
    let secret = header.admit(secret)?;
    let old = kept.bases().next().map(|base| base.kept.encoded()).unwrap_or_default();
    // Under one secret, equal chunks of two manifests encrypt alike.
    let encrypted = secret.and_then(|secret| Manifest::encrypt(&old, secret).ok());
    let bytes =
        patch(fetcher, release, start, &header, encrypted.as_deref().unwrap_or(&old)).await?;
    Ok(Checked::published(release, bytes, secret)?.map(|checked| (checked, None)))
}

/// The manifest of `release`, if the install has it.
async fn find_kept(
    fetcher: &Fetcher,
    release: &File,
    secret: Option<&Secret>,
    kept: &Arc<Kept>,
) -> Option<Checked> {
    let (preload, release, secret) = (fetcher.preload.clone(), release.clone(), secret.cloned());
    let find = move |kept: &Kept| {
        if let Some(given) = &kept.given
            && let Ok(Some(checked)) = Checked::published(&release, given.to_vec(), secret.as_ref())
        {
            return Some(checked);
        }
        let on_disk = kept.others.iter().filter_map(|path| fs::read(path).ok().map(Arc::new));
        let mut candidates = kept.bases().map(|it| it.kept.encoded()).chain(on_disk);
        candidates.find_map(|it| Checked::kept(&release, it, secret.as_ref())).or_else(|| {
            let preload = preload?;
            Checked::preloaded(&release, preload.manifest_in(&preload.own)?.into(), secret.as_ref())
        })
    };
    blocking(kept, find).await
}

/// Completes a manifest from its first `bytes`, with the chunks of `old` and by downloading.
async fn patch(
    fetcher: &Fetcher,
    release: &File,
    mut bytes: Vec<u8>,
    header: &Header,
    old: &[u8],
) -> Result<Vec<u8>, Error> {
    let fetched = bytes.len();
    bytes.resize(release.len() as usize, 0);
    let old_header = Header::decode(old).ok();
    let old_chunks = old_header.iter().flat_map(spans).filter_map(|(span, _)| old.get(span));
    let have: HashMap<_, _> = old_chunks.map(|chunk| (Chunk::of(chunk).id(), chunk)).collect();
    let mut missing = Vec::new();
    for (span, chunk) in spans(header) {
        let into = bytes.get_mut(span.clone()).ok_or(ManifestError::Malformed)?;
        match have.get(&chunk.id()) {
            Some(chunk) => into.copy_from_slice(chunk),
            None if span.end > fetched => {
                missing.push(fetched.max(span.start) as u64..span.end as u64)
            }
            None => {}
        }
    }
    let mut stream = fetcher.stream(Origin::Open(release.clone()), missing.clone());
    for Range { start, end } in missing {
        bytes[start as usize..end as usize]
            .copy_from_slice(&stream.take(end - start, |_| {}).await?);
    }
    Ok(bytes)
}

/// Where each of the body's chunks is in the manifest.
fn spans(header: &Header) -> impl Iterator<Item = (Range<usize>, &Chunk)> {
    placed(&header.chunks).map(|(offset, chunk)| {
        let start = header.length + offset as usize;
        (start..start + usize::from(chunk.length), chunk)
    })
}
