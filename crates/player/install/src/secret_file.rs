//! Reading one file of a secret release, which has no name of its own in the overlay.

use std::collections::VecDeque;
use std::fs;
use std::io::{self, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use ridgeline_client::Client;
use ridgeline_proof::{Hash, KeyId, Kind, Name};
use ridgeline_release::limits::MANIFEST_BYTES_MAX;
use ridgeline_release::{
    ChunkReader, Content, Header, Node, Packing, Run, Secret, Slot, placed, route,
};

use crate::download::{Job, Source};
use crate::error::{Error, at};
use crate::fetch::{Fetcher, Stream};
use crate::release::Release;
use crate::wanted::open_to_write;

/// A file of a secret release, or a single file that was published with a secret.
#[derive(Clone, Debug)]
pub struct SecretFile {
    release: Release,
    name: Name,
    entry: usize,
}

impl SecretFile {
    /// Finds `name` and downloads its release's manifest. `None` if the name is not secret, or is a
    /// whole release. No edge is asked for a name within a secret release.
    pub async fn find(
        client: &Client,
        name: &Name,
        secret: &Secret,
    ) -> Result<Option<Self>, Error> {
        let fetcher = Fetcher::new(client.clone(), Default::default());
        let mut candidates: Vec<_> = name.folders().chain([name.clone()]).collect();
        candidates.sort_by_key(|candidate| candidate.as_str().len());
        for candidate in candidates {
            let file = match fetcher.open(&candidate).await {
                Ok(file) if file.binding().kind == Kind::Release => file,
                Ok(_) | Err(Error::Download(ridgeline_client::Error::NotFound(_))) => continue,
                Err(error) => return Err(error),
            };
            let start = fetcher.read_header(&file, file.len().min(MANIFEST_BYTES_MAX)).await?;
            if Header::decode(&start)?.admit(Some(secret))?.is_none() {
                continue;
            }
            let release =
                Release::fetch(fetcher.clone(), file, Some(secret), &Arc::default()).await?;
            let (layout, entries) = (release.manifest().layout(), release.manifest().entries());
            let path = name.as_str()[candidate.as_str().len()..].strip_prefix('/');
            if !layout.secret || (path.is_none() && !layout.single_file) {
                continue;
            }
            let found = entries.iter().position(|entry| {
                matches!(entry.node, Node::File { .. })
                    && path.is_none_or(|path| path == entry.path)
            });
            let entry = found.ok_or_else(|| ridgeline_client::Error::NotFound(name.clone()))?;
            return Ok(Some(Self { release, name: name.clone(), entry }));
        }
        Ok(None)
    }

    /// The name that it was found by.
    pub fn name(&self) -> &Name {
        &self.name
    }

    /// Its digest and chunks, decrypted.
    pub fn content(&self) -> &Content {
        match &self.release.manifest().entries()[self.entry].node {
            Node::File { content, .. } => content,
            _ => unreachable!("only files are found"),
        }
    }

    /// The key that signed its release.
    pub fn key(&self) -> KeyId {
        self.release.key()
    }

    /// Reads a range, which must lie within the file. Only the chunks that it touches are fetched.
    pub fn read(&self, range: Range<u64>) -> Result<SecretReader<'_>, Error> {
        let length = self.content().length();
        if range.start > range.end || range.end > length {
            let name = self.name.clone();
            return Err(ridgeline_client::Error::Range { name, range, length }.into());
        }
        let touched = |slot: &Slot| {
            let end = slot.offset + u64::from(slot.chunk.length);
            slot.entry == self.entry && slot.offset.max(range.start) < end.min(range.end)
        };
        let runs = route(self.release.manifest(), Packing::Chunks, touched, &|_| false);
        Ok(SecretReader {
            file: self,
            range,
            blocks: self.release.sources(runs)?.into(),
            current: None,
        })
    }

    /// Stores a range of the file at `path`, which appears only when it is complete. If the range is
    /// the whole file, the same call carries on after a failure. `progress` hears of the bytes done
    /// and of their total.
    pub async fn save(
        &self,
        mut range: Range<u64>,
        path: &Path,
        mut progress: impl FnMut(u64, u64),
    ) -> Result<(), Error> {
        let (content, partial) = (self.content(), path.with_added_extension("ridgeline-partial"));
        let (is_whole, total) =
            (range == (0..content.length()), range.end.saturating_sub(range.start));
        let (mut kept, mut hasher) = (ChunkReader::default(), blake3::Hasher::new());
        for (offset, chunk) in placed(&content.chunks).filter(|_| is_whole) {
            let Some(bytes) = kept.read(&partial, offset, chunk) else { break };
            range.start = hasher.update(bytes).count();
        }
        drop(kept);
        let reopen = || -> io::Result<_> {
            let mut file = open_to_write(&partial)?;
            file.set_len(hasher.count())?;
            file.seek(SeekFrom::End(0)).map(|_| file)
        };
        let (mut reader, mut file) = (self.read(range)?, reopen().map_err(at(&partial))?);
        while let Some(bytes) = reader.next().await? {
            file.write_all(&bytes).map_err(at(&partial))?;
            progress(hasher.update(&bytes).count(), total);
        }
        file.sync_all().map_err(at(&partial))?;
        drop(file);
        if is_whole && Hash::from(hasher.finalize()) != content.digest {
            fs::remove_file(&partial).map_err(at(&partial))?;
            return Err(Error::Inconsistent(self.name.clone()));
        }
        fs::rename(&partial, path).map_err(at(path))
    }
}

/// A range of a [`SecretFile`] that is being downloaded.
pub struct SecretReader<'a> {
    file: &'a SecretFile,
    range: Range<u64>,
    blocks: VecDeque<Source<Run>>,
    current: Option<(Stream<'a>, std::vec::IntoIter<Job<Run>>)>,
}

impl SecretReader<'_> {
    /// The next bytes, or `None` at the end. After an error, start a new read.
    pub async fn next(&mut self) -> Result<Option<Vec<u8>>, Error> {
        let release = &self.file.release;
        loop {
            if let Some((stream, jobs)) = &mut self.current
                && let Some(Job { purpose: run, .. }) = jobs.next()
            {
                let stored = stream.take(run.stored_bytes(), |_| {}).await?;
                let bytes = run.unpack(stored, release.secret());
                let mut bytes = bytes.ok_or_else(|| Error::Inconsistent(self.file.name.clone()))?;
                bytes.truncate((self.range.end - run.start.1).min(bytes.len() as u64) as usize);
                bytes.drain(..self.range.start.saturating_sub(run.start.1) as usize);
                return Ok(Some(bytes));
            }
            let Some(block) = self.blocks.pop_front() else { return Ok(None) };
            let stream = release.fetcher.stream(block.origin.clone(), block.ranges().collect());
            self.current = Some((stream, block.jobs.into_iter()));
        }
    }
}
