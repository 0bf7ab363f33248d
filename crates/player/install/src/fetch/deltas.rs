//! Finds the delta, or the chain of them, that leads from the installed release to another.
//!
//! A delta is only ever a short cut. One that is absent, revoked or unsound counts as none.

use futures_util::future::{try_join, try_join_all};
use ridgeline_client::File;
use ridgeline_proof::Name;
use ridgeline_release::{
    DeltaHead, DeltaIndex, Header, Manifest, Secret, ancestors, ancestors_name, delta_name,
};

use crate::base::error::Error;
use crate::fetch::bound::Checked;
use crate::fetch::fetcher::{Absence, Fetcher, Origin, optional};
use crate::fetch::piece::{Leg, Piece};
use crate::record::kept::Base;

/// A delta whose head has been read.
#[derive(Clone, Debug)]
pub(crate) struct Delta {
    file: File,
    head_length: u64,
    index: DeltaIndex,
}

impl Delta {
    /// The delta to `release` from `base`, or from nothing.
    pub async fn open(
        fetcher: &Fetcher,
        release: &File,
        base: Option<&Name>,
        secret: Option<&Secret>,
    ) -> Result<Option<Self>, Error> {
        match find(fetcher, &release.binding().name, base).await? {
            Some(file) => Self::read(fetcher, release, file, secret).await,
            None => Ok(None),
        }
    }

    pub fn is_preloaded(fetcher: &Fetcher, release: &Name, base: Option<&Name>) -> bool {
        delta_name(release, base).is_ok_and(|name| fetcher.holds(&Origin::Name(name), 0..1))
    }

    /// The manifest of `release`, if the delta makes it from `base`.
    pub fn manifest(
        &self,
        release: &File,
        base: &[u8],
        secret: Option<&Secret>,
    ) -> Option<Checked> {
        Checked::kept(release, self.index.manifest(base, release.len())?.into(), secret)
    }

    /// Whether it is the delta to `release` from `base`.
    pub fn is_from(&self, release: &Name, base: &Name) -> bool {
        delta_name(release, Some(base)).is_ok_and(|name| name == self.file.binding().name)
    }

    /// `manifests` are those of its base and of its release.
    pub fn into_leg(self, manifests: [&Manifest; 2], secret: Option<&Secret>) -> Option<Leg> {
        let patches = self.index.patches(manifests, self.head_length..self.file.len())?;
        let secret = secret.filter(|_| manifests[1].layout().secret).cloned();
        let pieces = patches.into_iter().map(Piece::Patch).collect();
        Some(Leg { length: self.file.len(), origin: Origin::Open(self.file), pieces, secret })
    }

    async fn read(
        fetcher: &Fetcher,
        release: &File,
        file: File,
        secret: Option<&Secret>,
    ) -> Result<Option<Self>, Error> {
        let head = read_head(fetcher, release, &file).await?;
        Ok(head.and_then(|(head, head_length)| {
            // A player may give a secret for a release that needs none.
            let index = head.index(secret).or_else(|| head.index(None))?;
            Some(Self { file, head_length, index })
        }))
    }
}

/// Looks up the delta to `release` from `base`, or from nothing.
pub(crate) async fn find(
    fetcher: &Fetcher,
    release: &Name,
    base: Option<&Name>,
) -> Result<Option<File>, Error> {
    let Ok(name) = delta_name(release, base) else { return Ok(None) };
    fetcher.open_shortcut(&name).await
}

/// A delta's head, and its length.
pub(crate) async fn read_head(
    fetcher: &Fetcher,
    release: &File,
    delta: &File,
) -> Result<Option<(DeltaHead, u64)>, Error> {
    let start = optional(fetcher.read_header(delta, DeltaHead::length_max(release.len())).await)?;
    Ok(start.and_then(|it| Some((DeltaHead::decode(&it)?, Header::length_of(&it).ok()? as u64))))
}

/// The releases that the channel pointed to before `release`, latest first.
pub(crate) async fn ancestors(fetcher: &Fetcher, release: &Name) -> Result<Vec<Name>, Error> {
    Ok(ancestors::decode(&read_ancestors(fetcher, release, Absence::Harmless).await?)
        .unwrap_or_default())
}

/// The earlier releases that the publisher of `release` vouches for.
pub(crate) async fn own_ancestors(
    fetcher: &Fetcher,
    release: &Name,
    absence: Absence,
) -> Result<Vec<ancestors::Mark>, Error> {
    Ok(ancestors::marks(&read_ancestors(fetcher, release, absence).await?).to_vec())
}

/// Empty if there is no such list.
async fn read_ancestors(
    fetcher: &Fetcher,
    release: &Name,
    absence: Absence,
) -> Result<Vec<u8>, Error> {
    let Ok(name) = ancestors_name(release) else { return Ok(Vec::new()) };
    let file = fetcher.open_part(&name, absence).await?;
    let file = file.filter(|it| it.len() <= ancestors::BYTES_MAX);
    let Some(file) = file else { return Ok(Vec::new()) };
    Ok(optional(fetcher.read(&file, 0..file.len()).await)?.unwrap_or_default())
}

/// The deltas that lead from `start` to `release`, in the order to apply them. There are none if some are
/// missing, or if there are several and together they are longer than `bytes_max`.
pub(crate) async fn chain(
    fetcher: &Fetcher,
    release: &File,
    start: &Base,
    secret: Option<&Secret>,
    bytes_max: u64,
) -> Result<Vec<Leg>, Error> {
    let Some(mut base) = start.manifest().cloned() else { return Ok(Vec::new()) };
    let hops = hops(fetcher, release, &start.name, bytes_max).await?;
    if hops.is_empty() {
        return Ok(Vec::new());
    }
    let read = |(release, file): (File, File)| async move {
        Ok::<_, Error>((Delta::read(fetcher, &release, file, secret).await?, release))
    };
    let mut legs = Vec::new();
    let mut encoded = start.kept.encoded();
    for (delta, release) in try_join_all(hops.into_iter().rev().map(read)).await? {
        let leg = delta.and_then(|delta| {
            encoded = delta.manifest(&release, &encoded, secret)?.into_encoded();
            let previous = std::mem::replace(&mut base, Manifest::decode(&encoded).ok()?.into());
            delta.into_leg([&previous, &base], secret)
        });
        let Some(leg) = leg else { return Ok(Vec::new()) };
        legs.push(leg);
    }
    Ok(legs)
}

/// Each release on the way back to `installed`, with the delta that leads to it.
async fn hops(
    fetcher: &Fetcher,
    release: &File,
    installed: &Name,
    mut bytes_left: u64,
) -> Result<Vec<(File, File)>, Error> {
    let name = &release.binding().name;
    if name == installed {
        return Ok(Vec::new());
    }
    let (direct, ancestors) =
        try_join(find(fetcher, name, Some(installed)), ancestors(fetcher, name)).await?;
    if let Some(delta) = direct {
        return Ok(vec![(release.clone(), delta)]);
    }
    let Some(between) = ancestors.iter().position(|it| it == installed) else {
        return Ok(Vec::new());
    };
    // The list gives every name, so all are looked up at once. They are still opened in turn, since a
    // preload tells the order of its chain by that.
    let steps = || [name].into_iter().chain(&ancestors).zip(&ancestors[..between]);
    for (later, base) in steps() {
        let deltas = [delta_name(later, Some(base)), delta_name(base, Some(installed))];
        deltas.into_iter().flatten().for_each(|delta| fetcher.look_ahead(delta));
        fetcher.look_ahead(base.clone());
    }
    let (mut hops, mut release) = (Vec::new(), release.clone());
    for (later, base) in steps() {
        let Some(step) = find(fetcher, later, Some(base)).await? else { break };
        let Some(next) = fetcher.open_shortcut(base).await? else { break };
        // Any release on the way may have a delta straight from the installed one.
        let last = find(fetcher, base, Some(installed)).await?;
        let bytes = step.len() + last.as_ref().map_or(0, File::len);
        if bytes > bytes_left || Manifest::check_length(next.len()).is_err() {
            break;
        }
        bytes_left -= bytes;
        hops.push((std::mem::replace(&mut release, next), step));
        if let Some(last) = last {
            hops.push((release, last));
            return Ok(hops);
        }
    }
    Ok(Vec::new())
}
