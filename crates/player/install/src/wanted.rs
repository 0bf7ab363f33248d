//! The chunks that are still to be written, each with every place where it belongs.

use std::fs::File;
use std::io::{self, BufWriter, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use ridgeline_release::{Chunk, Places, split};

use crate::error::{Error, at};
use crate::limits::WRITE_BUFFER_BYTES;
use crate::ownership::open_to_write;

#[derive(Debug)]
pub(crate) struct Wanted {
    places: Places,
    /// For each place, whether its chunk has arrived.
    arrived: Vec<AtomicBool>,
}

impl Wanted {
    pub fn new(places: Places) -> Self {
        Self { arrived: (0..places.count()).map(|_| AtomicBool::new(false)).collect(), places }
    }

    /// A number below [`Wanted::capacity`] for a chunk that is wanted and has not arrived.
    pub fn number(&self, chunk: &Chunk) -> Option<usize> {
        self.places.find(chunk).next().filter(|&first| !self.arrived[first].load(Ordering::Relaxed))
    }

    pub fn capacity(&self) -> usize {
        self.arrived.len()
    }

    pub fn is_complete(&self) -> bool {
        self.arrived.iter().all(|arrived| arrived.load(Ordering::Relaxed))
    }

    /// Writes those of `chunks` that are wanted, and that `bytes` really holds. Says whether it held
    /// all of them.
    pub fn write(&self, chunks: &[Chunk], bytes: &[u8]) -> Result<bool, Error> {
        let mut sink = Sink::default();
        let held_all = self.receive(chunks, bytes, |chunk, bytes| {
            let mut places = self.places.find(chunk).map(|place| self.places.get(place));
            places.try_for_each(|(path, offset)| sink.write(path, offset, bytes))
        })?;
        sink.flush().map(|()| held_all)
    }

    /// As [`Wanted::write`], but gives each chunk to `keep`.
    pub fn receive(
        &self,
        chunks: &[Chunk],
        bytes: &[u8],
        mut keep: impl FnMut(&Chunk, &[u8]) -> Result<(), Error>,
    ) -> Result<bool, Error> {
        let mut held_all = true;
        for (chunk, bytes) in split(chunks, bytes).filter(|(it, _)| self.number(it).is_some()) {
            if !chunk.is(bytes) {
                held_all = false;
                continue;
            }
            for place in self.places.find(chunk) {
                self.arrived[place].store(true, Ordering::Relaxed);
            }
            keep(chunk, bytes)?;
        }
        Ok(held_all)
    }
}

/// Writes chunks, without a system call for each while they follow one another in one file.
#[derive(Default)]
pub(crate) struct Sink<'a>(Option<(&'a Path, BufWriter<File>, u64)>);

impl<'a> Sink<'a> {
    pub fn write(&mut self, path: &'a Path, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        if self.0.as_ref().is_some_and(|(open, ..)| open.as_os_str() != path.as_os_str()) {
            self.flush()?;
        }
        self.write_open(path, offset, bytes).map_err(at(path))
    }

    pub fn flush(&mut self) -> Result<(), Error> {
        self.0.take().map_or(Ok(()), |(path, mut file, _)| file.flush().map_err(at(path)))
    }

    fn write_open(&mut self, path: &'a Path, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (_, file, position) = match &mut self.0 {
            Some(open) => open,
            closed => closed.insert((
                path,
                BufWriter::with_capacity(WRITE_BUFFER_BYTES, open_to_write(path)?),
                0,
            )),
        };
        if *position != offset {
            file.seek(SeekFrom::Start(offset))?;
        }
        *position = offset + bytes.len() as u64;
        file.write_all(bytes)
    }
}
