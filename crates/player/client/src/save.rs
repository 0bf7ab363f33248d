//! Storing a download: into a [`Part`], of which it keeps what verifies.

use std::fs;
use std::io::{self, IoSlice, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::Arc;

use ridgeline_durable::blocking;
use ridgeline_proof::Time;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::effort::Effort;
use crate::limits::{WRITE_AFTER, WRITE_BYTES};
use crate::resume::{self, Kept};
use crate::timing::{Activity, Timer};
use crate::{Chunk, Client, Error, File, Name, Part, Reader};

impl Client {
    /// [`Client::get`] for a reader that will [save](Reader::save) to `path`. If an earlier attempt
    /// has left a part of the file there, the file's start is not fetched again.
    pub async fn get_to_save(&self, name: &Name, path: &Path) -> Result<Reader, Error> {
        let path = path.to_owned();
        if blocking(move || Part::is_begun(&path)).await {
            return self.open(name).await?.read(..);
        }
        self.get(name).await
    }
}

impl Reader {
    /// Stores all that remains at `path`, replacing what is there. `progress` hears the bytes done
    /// and the total.
    ///
    /// The bytes gather in a hidden file beside `path`, and are synced before that is renamed, so
    /// no failure leaves a file that looks complete. If a whole file was being saved, the next
    /// attempt keeps each 16 MiB of the hidden file that still matches the publisher's signature.
    pub async fn save(self, path: &Path, progress: impl FnMut(u64, u64)) -> Result<(), Error> {
        let disk = |cause| Error::Disk { path: path.to_owned(), cause };
        let _timer = Timer::start(&self.file().shared.timesheet, Time::now(), Activity::Storing);
        let (resume, total) = (self.is_whole(), self.remaining());
        let (part, _call) = Part::open(path).await.map_err(disk)?;
        match self.fill(&part, total, progress).await {
            Ok(()) => part.commit().map_err(disk),
            Err(Stop::Disk(cause)) => Err(disk(cause)),
            Err(Stop::Download(error)) => {
                part.abandon(
                    resume
                        && matches!(error, Error::Unavailable { .. } | Error::NotEntitled { .. }),
                );
                Err(error)
            }
        }
    }

    async fn fill(
        mut self,
        part: &Arc<Part>,
        total: u64,
        mut progress: impl FnMut(u64, u64),
    ) -> Result<(), Stop> {
        let whole = self.is_whole();
        if !whole {
            let part = part.clone();
            blocking(move || part.file().set_len(0)).await?;
        } else if part.file().metadata()?.len() > 0 {
            self = resume_from(part.clone(), self.file().clone()).await?;
        }
        let mut done = total - self.remaining();
        let mut writer = Writer::new(part.clone());
        progress(done, total);
        let outcome = loop {
            match self.next().await {
                Ok(Some(Chunk { offset, bytes })) => {
                    let offset = if whole { offset } else { done };
                    done += bytes.len() as u64;
                    if writer.push(Chunk { offset, bytes }).await? {
                        progress(done, total);
                    }
                }
                end => break end,
            }
        };
        writer.finish().await?;
        outcome?;
        progress(done, total);
        part.sync(total).await?;
        // What was kept, or written a while ago, is released by the rename.
        self.file().witness(None).await?;
        self.permit(&mut Effort::new(&self.file().shared.clone())).await?;
        Ok(())
    }
}

#[derive(Debug, thiserror::Error)]
#[error(transparent)]
enum Stop {
    Disk(#[from] io::Error),
    Download(#[from] Error),
}

/// A reader of what `part` lacks of `file`, or holds damaged.
async fn resume_from(part: Arc<Part>, file: File) -> Result<Reader, Stop> {
    let bound = file.bound.clone();
    let survey = move || match Kept::survey(part.file(), &bound) {
        // A disk that has lost a write may refuse to read there.
        Err(_) => part.file().set_len(0).map(|()| Vec::new()).inspect_err(|_| part.abandon(false)),
        kept => kept,
    };
    let mut kept = blocking(survey).await?;
    let unfinished = kept.pop_if(|last| !last.is_whole_tree(&file.bound));
    kept.retain(|tree| tree.is_whole_tree(&file.bound));
    if let Some(last) = unfinished.filter(|last| last.segments.end < file.bound.segments()) {
        let start = resume::offset(&file.bound, last.segments.end);
        let mut next = file.read(start..=start)?;
        next.next().await?;
        if next.proof().is_some_and(|proof| last.precedes(&file.bound, proof)) {
            kept.push(last);
        }
    }
    Ok(file.read_ranges(resume::missing(&file.bound, &kept))?)
}

fn write(mut file: &fs::File, chunks: &[Chunk]) -> io::Result<()> {
    for run in chunks.chunk_by(|a, b| a.offset + a.bytes.len() as u64 == b.offset) {
        file.seek(SeekFrom::Start(run[0].offset))?;
        let mut slices: Vec<_> = run.iter().map(|chunk| IoSlice::new(&chunk.bytes)).collect();
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            match file.write_vectored(rest)? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => IoSlice::advance_slices(&mut rest, written),
            }
        }
    }
    Ok(())
}

/// Writes one batch on another thread while the next gathers.
struct Writer {
    writing: JoinHandle<io::Result<Arc<Part>>>,
    batch: Vec<Chunk>,
    batch_bytes: usize,
    batch_began: Time,
}

impl Writer {
    fn new(part: Arc<Part>) -> Self {
        let writing = tokio::spawn(async { Ok(part) });
        Self { writing, batch: Vec::new(), batch_bytes: 0, batch_began: Time::now() }
    }

    /// Says whether that began a write.
    async fn push(&mut self, chunk: Chunk) -> io::Result<bool> {
        self.batch_bytes += chunk.bytes.len();
        self.batch.push(chunk);
        let due = self.batch_bytes >= WRITE_BYTES || Time::now() - self.batch_began >= WRITE_AFTER;
        if due {
            self.write().await?;
        }
        Ok(due)
    }

    async fn write(&mut self) -> io::Result<()> {
        let (part, batch) = ((&mut self.writing).await??, std::mem::take(&mut self.batch));
        self.writing = spawn_blocking(move || write(part.file(), &batch).map(|()| part));
        (self.batch_bytes, self.batch_began) = (0, Time::now());
        Ok(())
    }

    async fn finish(mut self) -> io::Result<()> {
        self.write().await?;
        self.writing.await?.map(drop)
    }
}
