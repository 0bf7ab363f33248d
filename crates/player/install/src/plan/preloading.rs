//! Fills a preload, and deletes those that are of no more use.

use std::ops::Range;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use ridgeline_client::File;
use ridgeline_durable::folder_of;
use ridgeline_proof::{Hash, Name};
use ridgeline_release::{Header, ManifestError, block_name};

use crate::base::error::Error;
use crate::base::limits::{DOWNLOADS_MAX, PRELOAD_RECORD_BYTES_MAX};
use crate::base::progress::Watcher;
use crate::base::threads::blocking;
use crate::fetch::deltas;
use crate::fetch::download::{self, Job, Source};
use crate::fetch::fetcher::{Fetcher, Origin, optional};
use crate::plan::cheapest::Plan;
use crate::plan::hotfixed::Hotfixed;
use crate::record::kept::Kept;
use crate::record::preload::{Log, Preload};
use crate::record::site::Site;

/// Ranges to preload, by file.
type Parts = Vec<(Origin, Vec<Range<u64>>)>;

/// How much of a release that cannot be read yet must be preloaded.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Need {
    Changes,
    /// A further part is wanted, and only the secret tells which blocks have it.
    All,
}

/// A call that preloads. It holds the install's lock.
pub(crate) struct Preloading<'a> {
    pub fetcher: &'a Fetcher,
    pub preload: &'a Arc<Preload>,
    pub site: &'a Site,
    pub watcher: &'a Watcher,
    pub release: &'a File,
    pub channel: &'a Name,
}

impl Preloading<'_> {
    /// Downloads all that `plan` reads. `encoded` is the release's manifest.
    pub async fn follow(
        &self,
        plan: Plan,
        encoded: Arc<Vec<u8>>,
        secret: Option<Hash>,
    ) -> Result<(), Error> {
        self.begin(secret).await?;
        blocking(self.preload, move |it| it.keep_manifest(&encoded)).await?;
        let pieces = plan.pieces.iter().map(|it| (it.origin.clone(), it.ranges().collect()));
        let runs = plan.runs.iter().map(|it| (it.origin.clone(), it.ranges().collect()));
        self.keep(pieces.chain(runs).collect()).await
    }

    /// Preloads a release that cannot be read yet, as a delta's head directs. The delta is from the
    /// release that was preloaded last, or failing that the installed one, one that a hotfix has replaced, or nothing.
    pub async fn blind(&self, kept: &Arc<Kept>, need: Need) -> Result<(), Error> {
        let Self { fetcher, preload, release, .. } = *self;
        let installed = kept.installed.as_ref().map(|it| &it.name);
        let is_installed = installed == Some(&release.binding().name);
        if is_installed {
            self.remove_earlier().await?;
            if need == Need::Changes {
                return Ok(());
            }
        }
        let secret = secret_of(fetcher, release).await?;
        self.begin(secret).await?;
        if need == Need::All
            && let Some(mut parts) = self.parts_from(None).await?
        {
            // The update begins with the delta from the installed release, which comes first.
            parts.extend(self.parts_from(installed).await?.into_iter().flatten().take(1));
            match self.keep(parts).await {
                // The changes alone may fit.
                Err(Error::NoSpace { .. }) if !is_installed => {}
                Err(Error::NoSpace { .. }) => return Ok(()),
                done => return done,
            }
        }
        // Players get only the last release's secret, and it must open all that came before.
        let opens = |log: &&Log| log.subject().is_some_and(|it| it.secret.or(secret) == secret);
        let last = preload.others.last().filter(|log| log.notes(|it| it.is_complete));
        let last = last.filter(|_| preload.others.iter().all(|log| opens(&log)));
        if let Some(last) = last.and_then(Log::subject)
            && last.name != release.binding().name
            && let Some(mut parts) = self.parts_from(Some(&last.name)).await?
        {
            // The launch applies the earlier preloads' patches too.
            let held = kept.clone();
            for base in blocking(preload, move |it| Hotfixed::find(it, it.logs(), &held)).await {
                parts.extend(self.lost_parts(base, secret).await?.into_iter().flatten());
            }
            if installed == Some(&last.name) {
                self.keep_base(kept, &parts).await?;
            }
            return self.keep(parts).await;
        }
        if installed.is_some()
            && let Some(parts) = self.parts_from(installed).await?
        {
            self.remove_others_unless_lending(&parts).await?;
            self.keep_base(kept, &parts).await?;
            return self.keep(parts).await;
        }
        let parts = match self.parts_after_a_hotfix(kept, secret).await? {
            Some(parts) => Some(parts),
            None => self.parts_from(None).await?,
        };
        if let Some(parts) = parts {
            self.remove_others_unless_lending(&parts).await?;
            return self.keep(parts).await;
        }
        // A delta that needs a ticket counts as none, but then the ticket is what the caller lacks.
        if let Ok(block) = block_name(&release.binding().name, 0) {
            let read = async { fetcher.direct().read(&fetcher.open(&block).await?, 0..1).await };
            if let Err(error @ Error::Download(ridgeline_client::Error::NotEntitled { .. })) =
                read.await
            {
                return Err(error);
            }
        }
        Err(ManifestError::NoSecret.into())
    }

    async fn remove_others_unless_lending(&self, parts: &Parts) -> Result<(), Error> {
        let is_lent = |(origin, _): &(Origin, _)| {
            let Origin::Open(file) = origin else { return false };
            self.preload.others.iter().any(|log| log.has_any(file.binding().digest))
        };
        if parts.iter().any(is_lent) { Ok(()) } else { remove_others(self.preload).await }
    }

    /// The delta that this preload began with, and what the install has lost of its base since. A patch is of no
    /// use if one chunk of its source is missing. `secret` is that of the preloaded release.
    async fn parts_after_a_hotfix(
        &self,
        kept: &Arc<Kept>,
        secret: Option<Hash>,
    ) -> Result<Option<Parts>, Error> {
        let kept = kept.clone();
        for base in blocking(self.preload, move |it| Hotfixed::find(it, [&it.own], &kept)).await {
            if let Some(mut parts) = self.parts_from(Some(&base.name)).await?
                && let Some(lost) = self.lost_parts(base, secret).await?
            {
                parts.extend(lost);
                return Ok(Some(parts));
            }
        }
        Ok(None)
    }

    /// What the install has lost of `base`. `None` if that is not served, or the launch could not read it.
    async fn lost_parts(
        &self,
        base: Hotfixed,
        secret: Option<Hash>,
    ) -> Result<Option<Parts>, Error> {
        // The launch will have only the new release's secret.
        if base.is_secret && !base.lost.is_empty() {
            let direct = self.fetcher.direct();
            let its_secret = async { secret_of(&direct, &direct.open(&base.name).await?).await };
            if optional(its_secret.await)? != Some(secret) {
                return Ok(None);
            }
        }
        self.open_all(base.lost).await
    }

    /// Keeps the installed release's manifest, if there is room for that beside `parts`.
    async fn keep_base(&self, kept: &Arc<Kept>, parts: &Parts) -> Result<(), Error> {
        // An unfinished record names a later release than the manifest's.
        let is_sound = kept.has_installed_manifest() && !kept.record.is_unfinished;
        let Some(base) = kept.installed.as_ref().filter(|_| is_sound) else { return Ok(()) };
        let needed = self.unheld_bytes(parts).saturating_add(base.kept.length);
        if self.site.make_room(folder_of(&self.preload.own.path), needed).is_err() {
            return Ok(());
        }
        let name = base.name.clone();
        let kept = kept.clone();
        blocking(self.preload, move |it| it.keep_base(&name, &kept.installed_manifest())).await
    }

    fn unheld_bytes(&self, parts: &Parts) -> u64 {
        length(parts.iter().flat_map(|(origin, ranges)| {
            ranges.iter().filter(move |range| !self.fetcher.holds(origin, (*range).clone()))
        }))
    }

    /// Deletes what was preloaded from this channel, which has come back to the installed release.
    pub async fn remove_earlier(&self) -> Result<(), Error> {
        let channel = self.channel.clone();
        let remove = move |preload: &Preload| {
            let is_earlier = |log: &&Log| log.subject().is_some_and(|it| it.channel == channel);
            preload.others.iter().filter(is_earlier).try_for_each(Log::remove)
        };
        blocking(self.preload, remove).await
    }

    async fn begin(&self, secret: Option<Hash>) -> Result<(), Error> {
        let (name, channel) = (self.release.binding().name.clone(), self.channel.clone());
        blocking(self.preload, move |it| it.begin(&name, &channel, secret)).await
    }

    /// The delta from `base`, and the ranges of blocks that its head lists. `None` if there is no
    /// such delta, or it lists what the release does not have.
    async fn parts_from(&self, base: Option<&Name>) -> Result<Option<Parts>, Error> {
        let (fetcher, name) = (self.fetcher, &self.release.binding().name);
        let Some(delta) = deltas::find(fetcher, name, base).await? else { return Ok(None) };
        let Some((head, _)) = deltas::read_head(fetcher, self.release, &delta).await? else {
            return Ok(None);
        };
        let mut blocks = Vec::new();
        for listed in head.rest.chunk_by(|a, b| a.0 == b.0) {
            let ranges = Vec::from_iter(listed.iter().map(|(_, range)| range.clone()));
            let is_in_order = ranges.iter().flat_map(|range| [range.start, range.end]).is_sorted();
            match block_name(name, listed[0].0) {
                Ok(block) if is_in_order => blocks.push((block, ranges)),
                _ => return Ok(None),
            }
        }
        let Some(mut parts) = self.open_all(blocks).await? else {
            // If the blocks have gone with their release, that is the failure.
            return fetcher.open(name).await.map(|_| None);
        };
        let whole = 0..delta.len();
        parts.insert(0, (Origin::Open(delta), vec![whole]));
        Ok(Some(parts))
    }

    /// `None` if one of these names is not served, or is too short for its ranges.
    async fn open_all(&self, blocks: Vec<(Name, Vec<Range<u64>>)>) -> Result<Option<Parts>, Error> {
        let fetcher = self.fetcher;
        let open = |(block, ranges): (Name, Vec<Range<u64>>)| async move {
            let unopened = Origin::Name(block.clone());
            if ranges.iter().all(|range| fetcher.holds(&unopened, range.clone())) {
                return Ok((unopened, ranges));
            }
            let file = fetcher.open(&block).await?;
            match ranges.iter().all(|range| range.end <= file.len()) {
                true => Ok((Origin::Open(file), ranges)),
                false => Err(Error::Manifest(ManifestError::Malformed)),
            }
        };
        optional(stream::iter(blocks).map(open).buffered(DOWNLOADS_MAX).try_collect().await)
    }

    async fn keep(&self, mut parts: Parts) -> Result<(), Error> {
        let Self { fetcher, preload, site, watcher, .. } = *self;
        let in_all = length(parts.iter().flat_map(|(_, ranges)| ranges));
        parts.retain(|(origin, _)| !matches!(origin, Origin::Preloaded(_)));
        // The lengths may be a stranger's, so the disk's room bounds them before they are cut up.
        site.make_room(folder_of(&preload.own.path), self.unheld_bytes(&parts))?;
        let source = |(origin, ranges): (Origin, Vec<_>)| {
            let unheld =
                records(ranges).into_iter().filter(|range| !fetcher.holds(&origin, range.clone()));
            let jobs = unheld.map(|range| Job { range, working_bytes: 0, purpose: () }).collect();
            Source { origin, jobs }
        };
        let sources: Vec<_> = parts.into_iter().map(source).collect();
        let left = sources.iter().map(Source::bytes).sum();
        let bookmark = site.bookmark("preload", &self.release.binding().name);
        let meter = watcher.resume(bookmark, in_all.saturating_sub(left), left);
        meter.show();
        download::run(fetcher, sources, &meter, |(), _| Ok(())).await?;
        blocking(preload, Preload::finish).await?;
        meter.finish();
        Ok(())
    }
}

/// What tells the secret of `release` from others. `None` if it is public.
pub(crate) async fn secret_of(fetcher: &Fetcher, release: &File) -> Result<Option<Hash>, Error> {
    Ok(Header::decode(&fetcher.read_header(release, release.len()).await?)?.secret_id())
}

/// Deletes the preloads of other releases.
pub(crate) async fn remove_others(preload: &Arc<Preload>) -> Result<(), Error> {
    blocking(preload, |it| it.others.iter().try_for_each(Log::remove)).await
}

/// Deletes the release's own preload, or else all of them, if that frees `bytes`. Says whether it did.
pub(crate) async fn make_way(preload: &Arc<Preload>, bytes: u64) -> Result<bool, Error> {
    let remove = move |preload: &Preload| {
        let own = Vec::from(preload.of_release());
        let all = own.iter().copied().chain(&preload.others).collect();
        let is_enough = |logs: &Vec<&Log>| {
            logs.iter().flat_map(|log| log.path.metadata()).map(|it| it.len()).sum::<u64>() >= bytes
        };
        let Some(logs) = [own, all].into_iter().find(is_enough) else { return Ok(false) };
        logs.into_iter().try_for_each(Log::remove).map(|()| true)
    };
    blocking(preload, remove).await
}

/// For each of the other preloads, whether it is of no use once `release` is installed: its channel
/// is gone or has come to that release, or it is one of those that came before.
pub(crate) async fn overtaken(fetcher: &Fetcher, preload: &Preload, release: &Name) -> Vec<bool> {
    if preload.others.is_empty() {
        return Vec::new();
    }
    let ancestors = deltas::ancestors(fetcher, release).await.unwrap_or_default();
    let mut overtaken = Vec::new();
    for log in &preload.others {
        let has_moved_on = match log.subject() {
            Some(subject) => match fetcher.client().channel(&subject.channel).await {
                Ok(target) => target == *release,
                Err(error) => matches!(error, ridgeline_client::Error::NotFound(_)),
            },
            None => false,
        };
        overtaken.push(has_moved_on || ancestors.iter().any(|earlier| log.is_for(earlier)));
    }
    overtaken
}

fn length<'a>(ranges: impl Iterator<Item = &'a Range<u64>>) -> u64 {
    ranges.fold(0, |sum, range| sum.saturating_add(range.end.saturating_sub(range.start)))
}

/// Joins and cuts `ranges` into pieces of one record each.
fn records(ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    let mut records: Vec<Range<u64>> = Vec::new();
    for mut range in ranges {
        if let Some(last) = records.pop_if(|last| last.end == range.start && !range.is_empty()) {
            range.start = last.start;
        }
        let starts = range.clone().step_by(PRELOAD_RECORD_BYTES_MAX as usize);
        records.extend(
            starts.map(|at| at..range.end.min(at.saturating_add(PRELOAD_RECORD_BYTES_MAX))),
        );
    }
    records
}
