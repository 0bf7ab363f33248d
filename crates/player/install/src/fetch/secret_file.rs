//! Reading one file of a secret release, which has no name of its own in the overlay.

use std::collections::VecDeque;
use std::io::{BufReader, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use ridgeline_client::{Client, File, Part, Status};
use ridgeline_durable::blocking;
use ridgeline_proof::{Hash, KeyId, Kind, Name};
use ridgeline_release::limits::MANIFEST_BYTES_MAX;
use ridgeline_release::{Content, Header, Node, Packing, Run, Slot, route, split};

use crate::base::error::{Error, at};
use crate::fetch::download::{Job, Source};
use crate::fetch::fetcher::{Fetcher, Stream, optional};
use crate::fetch::release::Release;

/// A file of a secret release, or a single file that was published with a secret.
#[derive(Clone, Debug)]
pub struct SecretFile {
    release: Release,
    name: Name,
    entry: usize,
}

impl SecretFile {
    /// The file at `path`, or with no path the only file of a release that stands for one.
    pub(crate) fn in_release(release: Release, path: Option<&str>) -> Option<Self> {
        let entry = release.manifest().entries().iter().position(|entry| {
            matches!(entry.node, Node::File { .. }) && path.is_none_or(|path| path == entry.path)
        })?;
        Some(Self { name: release.name().clone(), release, entry })
    }

    /// Fails if `file` is secret. Call it before reading a name with no secret, since the bytes
    /// under a secret file's name are not that file's.
    pub async fn refuse(client: &Client, file: &File) -> Result<(), Error> {
        if file.binding().kind == Kind::Release {
            let fetcher = Fetcher::new(client.clone(), Default::default());
            let start = fetcher.read_header(file, file.len().min(MANIFEST_BYTES_MAX)).await;
            // What is no manifest at all is not secret.
            if let Some(Ok(header)) = optional(start)?.as_deref().map(Header::decode) {
                header.admit(None)?;
            }
        }
        Ok(())
    }

    /// Its own name, or that of the release that it is in.
    pub fn name(&self) -> &Name {
        &self.name
    }

    /// Whether its release's name still stands for the same release. A name that was retired and
    /// freed may not, and then reading fails: find the file again.
    pub async fn is_current(&self) -> Result<bool, Error> {
        let now = self.release.fetcher.open_optional(self.release.name()).await?;
        let digest = self.release.bound.file().binding().digest;
        Ok(now.is_some_and(|now| now.binding().digest == digest))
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
            ends_download: self.release.manifest().layout().single_file && self.is_whole(&range),
            range,
            blocks: self.release.sources(runs)?.into(),
            current: None,
            stored: Vec::new(),
            is_spoilt: false,
        })
    }

    /// Stores a range of the file at `path`, which appears only when it is complete. If the range is
    /// the whole file, the same call carries on after a failure. `progress` hears of the bytes done
    /// and of their total.
    pub async fn save(
        &self,
        range: Range<u64>,
        path: &Path,
        progress: impl FnMut(u64, u64),
    ) -> Result<(), Error> {
        let is_whole = self.is_whole(&range);
        let (part, _call) = Part::open(path).await.map_err(at(path))?;
        match self.fill(&part, range, path, progress).await {
            Ok(()) => part.commit().map_err(at(path)),
            Err(error) => {
                let may_pass = matches!(error, Error::Disk { .. })
                    || matches!(error.status(), Status::Unavailable | Status::NotEntitled);
                part.abandon(is_whole && may_pass);
                Err(error)
            }
        }
    }

    fn is_whole(&self, range: &Range<u64>) -> bool {
        *range == (0..self.content().length())
    }

    /// Returns once `part` holds `range`, and may be released.
    async fn fill(
        &self,
        part: &Arc<Part>,
        mut range: Range<u64>,
        path: &Path,
        mut progress: impl FnMut(u64, u64),
    ) -> Result<(), Error> {
        let (is_whole, total) = (self.is_whole(&range), range.end.saturating_sub(range.start));
        let mut hasher = blake3::Hasher::new();
        if is_whole {
            let (this, part) = (self.clone(), part.clone());
            hasher = blocking(move || this.sound_start(&part)).await;
            range.start = hasher.count();
        }
        let (mut reader, mut file) = (self.read(range)?, part.file());
        reader.ends_download = is_whole && self.release.manifest().layout().single_file;
        file.set_len(hasher.count())
            .and_then(|()| file.seek(SeekFrom::End(0)))
            .map_err(at(path))?;
        while let Some(bytes) = reader.next().await? {
            file.write_all(&bytes).map_err(at(path))?;
            progress(hasher.update(&bytes).count(), total);
        }
        if is_whole && Hash::from(hasher.finalize()) != self.content().digest {
            return Err(Error::Inconsistent(self.name.clone()));
        }
        part.sync(total).await.map_err(at(path))?;
        // What was kept, or written a while ago, is released by the commit.
        self.release.bound.file().check_key().await?;
        Ok(())
    }

    /// Hashes the first chunks of the file, as far as `part` holds them.
    fn sound_start(&self, part: &Part) -> blake3::Hasher {
        let (mut kept, mut bytes) = (BufReader::new(part.file()), Vec::new());
        let mut hasher = blake3::Hasher::new();
        for chunk in &self.content().chunks {
            bytes.resize(chunk.length.into(), 0);
            if kept.read_exact(&mut bytes).is_err() || !chunk.is(&bytes) {
                break;
            }
            hasher.update(&bytes);
        }
        hasher
    }
}

/// A range of a [`SecretFile`] that is being downloaded.
pub struct SecretReader<'a> {
    file: &'a SecretFile,
    range: Range<u64>,
    blocks: VecDeque<Source<Run>>,
    current: Option<(Stream<'a>, VecDeque<Job<Run>>)>,
    /// What has come of the current block's first job.
    stored: Vec<u8>,
    /// Bytes have failed their check, and those after them must not be taken for the next.
    is_spoilt: bool,
    /// Whether its end completes a download of the release, which has yet to be counted.
    ends_download: bool,
}

impl SecretReader<'_> {
    /// The next bytes, or `None` at the end. After a cancelled call it carries on, as
    /// [`ridgeline_client::Reader::next`] does. After an error, start a new read.
    pub async fn next(&mut self) -> Result<Option<Vec<u8>>, Error> {
        let release = &self.file.release;
        while !self.is_spoilt {
            if let Some((stream, jobs)) = &mut self.current
                && let Some(Job { purpose: run, .. }) = jobs.front()
            {
                stream.fill(&mut self.stored, run.stored_bytes(), |_| {}).await?;
                // A part's name may have been freed since the manifest was read.
                let bytes = run
                    .unpack(std::mem::take(&mut self.stored), release.secret())
                    .filter(|all| split(&run.chunks, all).all(|(chunk, bytes)| chunk.is(bytes)));
                self.is_spoilt = bytes.is_none();
                let Some(mut bytes) = bytes else { break };
                bytes.truncate((self.range.end - run.start.1).min(bytes.len() as u64) as usize);
                bytes.drain(..self.range.start.saturating_sub(run.start.1) as usize);
                jobs.pop_front();
                return Ok(Some(bytes));
            }
            let Some(block) = self.blocks.pop_front() else {
                if std::mem::take(&mut self.ends_download) {
                    release.fetcher.client().count_download(release.name()).await;
                }
                return Ok(None);
            };
            let stream = release.fetcher.stream(block.origin.clone(), block.ranges().collect());
            self.current = Some((stream, block.jobs.into()));
        }
        Err(Error::Inconsistent(self.file.name.clone()))
    }
}
