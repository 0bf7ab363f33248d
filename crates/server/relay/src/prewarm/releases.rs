//! What launchers will ask for of a release. Most of what is published with one is for other uses:
//! each file as it is, and each chunk packed by itself.
//!
//! | The release | Is warmed with its manifest, its deltas, its marks, and |
//! |---|---|
//! | Has a delta from an earlier one | The chunks that each such delta leaves to download |
//! | Has none | What a first install downloads |
//!
//! A manifest is a publisher's word, so only so much of one is read, and not on a worker.

use std::collections::{BTreeMap, HashSet};
use std::future::poll_fn;
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use ridgeline_proof::limits::{RUN_BYTES, SEGMENT_BYTES};
use ridgeline_proof::{BoundFile, Kind, Name, Time};
use ridgeline_release::{
    Audience, ChunkId, DeltaHead, Header, Manifest, Packing, STATE_FOLDER, Slot, ancestors,
    ancestors_name, block_name, delta_name, release_of_delta, route,
};
use ridgeline_wire::Span;
use tokio::task::spawn_blocking;

use super::Stretch;
use crate::limits::PREWARM_MANIFEST_BYTES_MAX;
use crate::{Need, Speed, Worker};

/// Ranges of bytes in a release's published files.
type Downloads = Vec<(Name, Range<u64>)>;

impl Worker {
    /// What to fetch because `file` has been published.
    pub(super) async fn stretches_for(self: &Rc<Self>, file: Arc<BoundFile>) -> Vec<Stretch> {
        let downloads = match self.release_of(&file).await {
            None => Vec::new(),
            Some(release) if release.name == file.name => self.first_install(&release).await,
            // Too long a manifest is not read, so all of its files may be asked for.
            Some(release) if release.length > PREWARM_MANIFEST_BYTES_MAX => Vec::new(),
            Some(release) if holds_chunks(&release.name, &file.name) => return Vec::new(),
            Some(release) if release_of_delta(&file.name).as_ref() == Some(&release.name) => {
                self.beside_delta(&release, &file).await.unwrap_or_default()
            }
            Some(_) => Vec::new(),
        };
        let mut stretches = vec![(file.clone(), 0..file.segments())];
        for (name, ranges) in segments_of(downloads) {
            if let Some(part) = self.look_up_when_applied(name.id()).await {
                let within = |range: Range<u32>| range.start..range.end.min(part.segments());
                let ranges = ranges.into_iter().map(within).filter(|range| !range.is_empty());
                stretches.extend(ranges.map(|range| (part.clone(), range)));
            }
        }
        stretches
    }

    /// The release that `file` is, or is in.
    async fn release_of(&self, file: &Arc<BoundFile>) -> Option<Arc<BoundFile>> {
        if file.kind == Kind::Release {
            return Some(file.clone());
        }
        for folder in file.name.folders() {
            let found = self.look_up_when_applied(folder.id()).await;
            if let Some(release) = found.filter(|found| found.kind == Kind::Release) {
                return Some(release);
            }
        }
        None
    }

    /// Nothing if the release has a delta from an earlier one.
    async fn first_install(self: &Rc<Self>, release: &Arc<BoundFile>) -> Downloads {
        for base in self.ancestors_of(&release.name).await {
            if self.find(delta_name(&release.name, Some(&base)).ok()).await.is_some() {
                return Vec::new();
            }
        }
        if let Some(from_nothing) = self.find(delta_name(&release.name, None).ok()).await
            && let Some((head, _)) = self.delta_head(&from_nothing).await
            && !head.rest.is_empty()
        {
            return listed_in(&head, &release.name);
        }
        let (name, Some(encoded)) =
            (release.name.clone(), self.read_start(release, release.length).await)
        else {
            return Vec::new();
        };
        let plan = move || Some(lacking(&name, &Manifest::decode(&encoded).ok()?, HashSet::new()));
        spawn_blocking(plan).await.ok().flatten().unwrap_or_default()
    }

    /// What an update by `delta` downloads besides.
    async fn beside_delta(
        self: &Rc<Self>,
        release: &Arc<BoundFile>,
        delta: &Arc<BoundFile>,
    ) -> Option<Downloads> {
        let (head, head_length) = self.delta_head(delta).await?;
        // A secret release's manifest cannot be read, so its deltas say.
        let Some(index) = head.index(None) else { return Some(listed_in(&head, &release.name)) };
        let is_base =
            |base: &Name| delta_name(&release.name, Some(base)).is_ok_and(|it| it == delta.name);
        let base = self.ancestors_of(&release.name).await.into_iter().find(is_base);
        let base = self.find(base).await?;
        let old = self.read_start(&base, base.length).await?;
        let new = self.read_start(release, release.length).await?;
        let (name, patches) = (release.name.clone(), head_length..delta.length);
        let plan = move || {
            let (old, new) = (Manifest::decode(&old).ok()?, Manifest::decode(&new).ok()?);
            let patches = index.patches([&old, &new], patches)?;
            let made = patches.iter().flat_map(|patch| &patch.target).map(|chunk| chunk.id());
            Some(lacking(
                &name,
                &new,
                old.slots().map(|slot| slot.chunk.id()).chain(made).collect(),
            ))
        };
        spawn_blocking(plan).await.ok()?
    }

    async fn ancestors_of(self: &Rc<Self>, release: &Name) -> Vec<Name> {
        let read = async {
            let list = self.find(ancestors_name(release).ok()).await?;
            ancestors::decode(&self.read_start(&list, list.length).await?)
        };
        read.await.unwrap_or_default()
    }

    /// A delta's head, and its length.
    async fn delta_head(self: &Rc<Self>, delta: &Arc<BoundFile>) -> Option<(DeltaHead, u64)> {
        let length = Header::length_of(&self.read_start(delta, 1).await?).ok()? as u64;
        Some((DeltaHead::decode(&self.read_start(delta, length).await?)?, length))
    }

    async fn find(&self, name: Option<Name>) -> Option<Arc<BoundFile>> {
        self.look_up_when_applied(name?.id()).await
    }

    /// The segments that have the first `bytes` of `file`, unless those are too many.
    async fn read_start(self: &Rc<Self>, file: &Arc<BoundFile>, bytes: u64) -> Option<Vec<u8>> {
        if bytes > PREWARM_MANIFEST_BYTES_MAX {
            return None;
        }
        let mut read = Vec::new();
        let segments = (bytes.div_ceil(SEGMENT_BYTES as u64) as u32).min(file.segments());
        for span in Span::cover(0..segments) {
            let mut reading =
                self.begin(Time::now(), Weak::new(), file, (span, Need::Later)).ok()?;
            while !reading.is_done() {
                let next =
                    poll_fn(|cx| reading.poll_payload(cx, Time::now(), (RUN_BYTES, Speed::Fast)));
                read.extend_from_slice(&next.await.ok()?);
            }
        }
        Some(read)
    }
}

/// Whether `name`, which is in `release`, is a plain file, a block or a pack.
fn holds_chunks(release: &Name, name: &Name) -> bool {
    let own = name.as_str().strip_prefix(&format!("{release}/{STATE_FOLDER}/"));
    own.is_none_or(|part| part.starts_with("block-") || part == "pack")
}

fn listed_in(head: &DeltaHead, release: &Name) -> Downloads {
    let named = |(block, range): &(u32, Range<u64>)| {
        Some((block_name(release, *block).ok()?, range.clone()))
    };
    head.rest.iter().filter_map(named).collect()
}

/// What a player with no wishes downloads, who has these chunks.
fn lacking(release: &Name, manifest: &Manifest, mut has: HashSet<ChunkId>) -> Downloads {
    let is_wanted = |slot: &Slot| {
        manifest.audience(slot.entry) > Audience::Askers && has.insert(slot.chunk.id())
    };
    let runs = route(manifest, Packing::Frame, is_wanted, &|_| false).into_iter();
    runs.filter_map(|run| Some((manifest.name_of(release, run.part).ok()?, run.range))).collect()
}

/// By file, the segments that have these bytes, with those that touch joined.
fn segments_of(mut downloads: Downloads) -> BTreeMap<Name, Vec<Range<u32>>> {
    let segment = |offset: u64| u32::try_from(offset / SEGMENT_BYTES as u64).unwrap_or(u32::MAX);
    let mut files = BTreeMap::<Name, Vec<Range<u32>>>::new();
    downloads.sort_by_key(|(_, range)| range.start);
    for (name, range) in downloads.into_iter().filter(|(_, range)| !range.is_empty()) {
        let (start, end) = (segment(range.start), segment(range.end - 1).saturating_add(1));
        let ranges = files.entry(name).or_default();
        match ranges.last_mut().filter(|last| last.end >= start) {
            Some(last) => last.end = last.end.max(end),
            None => ranges.push(start..end),
        }
    }
    files
}
