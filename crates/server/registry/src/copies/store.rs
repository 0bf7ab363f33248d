//! The folder of an origin's copy. Every method may block.
//!
//! | File | Holds |
//! |---|---|
//! | `checkpoint` | A ledger, and the seats' signatures on it |
//! | `catalogue/`, `facts/` | Its two logs, as a replica stores them |
//! | `tail` | The entries after it. Only signed ones are written, so none is ever taken back |
//! | `synced` | A position that the copy had synced. It tells damage to `tail` from a write that a crash has torn |
//!
//! A whole image is put together in a folder beside this one, which then takes its place.

use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Seek};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use ridgeline_durable::{
    SpareRoom, folder_of, if_present, is_out_of_room, state_file, sync_folder,
};
use ridgeline_proof::PublicKey;

use super::message::{Base, Holdings, Offer};
use super::milestone::untrue;
use super::tail::{Batch, End, Tail};
use super::{Milestone, Position};
use crate::limits::{COPY_SPARE_BYTES, COPY_TAIL_BYTES};
use crate::state::{Ledger, Logs, frame, read_frame, read_image_ledger};

/// That of `checkpoint`, and so of the `tail` beside it.
const FORMAT: u8 = 1;
const CHECKPOINT: &str = "checkpoint";
const TAIL: &str = "tail";
const SYNCED: &str = "synced";

pub(super) struct Store {
    anchor: PublicKey,
    folder: PathBuf,
    held: Mutex<Option<Held>>,
    /// Keeps the copy whole through the purges by which a full disk gets room.
    spare: Mutex<SpareRoom>,
}

/// A copy that is on the disk.
struct Held {
    checkpoint: Milestone,
    ledger: Arc<Ledger>,
    end: End,
    tail: File,
    tail_bytes: u64,
    /// Signed entries have come that do not continue it.
    has_diverged: bool,
    /// An image could not be added to its logs.
    needs_whole_image: bool,
}

/// A copy as it was at one moment. Its logs stay so until the next checkpoint.
pub(super) struct Reading {
    pub(super) checkpoint: Milestone,
    pub(super) ledger: Arc<Ledger>,
    pub(super) logs: Logs,
    pub(super) tail: Bytes,
}

impl Store {
    /// A damaged copy counts as none, since it may lack what was acknowledged on its word.
    pub(super) fn open(folder: PathBuf, anchor: PublicKey) -> io::Result<Self> {
        if !folder.exists() {
            if_present(fs::rename(folder.with_extension("old"), &folder))?;
        }
        let held = match Held::open(&folder) {
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                tracing::warn!("the copy of the registry's log is of no use: {error}");
                None
            }
            opened => opened?,
        };
        let spare = Mutex::new(SpareRoom::new(folder.clone(), COPY_SPARE_BYTES));
        Ok(Self { anchor, folder, held: Mutex::new(held), spare })
    }

    /// Where an image can wait.
    pub(super) fn scratch_folder(&self) -> &Path {
        folder_of(&self.folder)
    }

    pub(super) fn end(&self) -> Option<Milestone> {
        self.held.lock().as_ref().map(|held| held.end.milestone.clone())
    }

    /// Tells `note` where the copy ends, before that can change again.
    pub(super) fn holdings(&self, note: impl FnOnce(Option<Position>)) -> Holdings {
        let held = self.held.lock();
        let end = held.as_ref().map(|held| held.end.milestone.position());
        note(end);
        Holdings {
            end: end.filter(|_| held.as_ref().is_some_and(|held| !held.has_diverged)),
            has_long_tail: held.as_ref().is_some_and(|held| held.tail_bytes > COPY_TAIL_BYTES),
        }
    }

    pub(super) fn base(&self) -> Base {
        let held = self.held.lock();
        held.as_ref().filter(|held| !held.needs_whole_image).map(|held| held.ledger.heads())
    }

    /// Durably adds what is new in `batch`.
    pub(super) fn append(&self, mut batch: Batch) -> io::Result<()> {
        batch.milestone.check(&self.anchor)?;
        let mut held = self.held.lock();
        let held = held.as_mut().ok_or_else(|| untrue("there is no checkpoint"))?;
        if held.end.has_passed(&batch) {
            return Ok(());
        }
        let end = held.end.after(&mut batch);
        held.has_diverged = end.is_none();
        let end = end.ok_or_else(|| untrue("the entries do not continue the copy"))?;
        let frame = frame(&batch);
        let mut spare = self.spare.lock();
        match held.write(&frame) {
            Err(error) if is_out_of_room(&error) => {
                spare.release((frame.len() as u64).next_multiple_of(4096))?;
                held.write(&frame)?;
            }
            written => {
                written?;
                spare.top_up();
            }
        }
        // It need not be durable yet: one that is old or torn only vouches for less.
        let _ = note_synced(&self.folder, end.milestone.position());
        held.end = end;
        Ok(())
    }

    /// Fails unless the seats have signed the offer, and it is no step back.
    pub(super) fn vet(&self, offer: &Offer) -> io::Result<()> {
        offer.milestone.check(&self.anchor)?;
        let own = self.held.lock().as_ref().map(|held| held.checkpoint.position());
        if own > Some(offer.milestone.position()) {
            return Err(untrue("the copy has a later checkpoint"));
        }
        Ok(())
    }

    /// Makes the state in `image` the checkpoint. Call this and [`Store::read`] one at a time.
    pub(super) fn take_checkpoint(&self, offer: &Offer, mut image: File) -> io::Result<()> {
        let ledger = read_image_ledger(BufReader::new(&image))?;
        offer.milestone.check_state(&ledger, &self.anchor)?;
        image.rewind()?;
        let logs = match offer.is_whole {
            true => self.replace(offer, &ledger, image)?,
            false => self.advance(offer, &ledger, image)?,
        };
        logs.pack(&ledger)
    }

    fn replace(&self, offer: &Offer, ledger: &Ledger, image: File) -> io::Result<Logs> {
        let [new, old] = ["new", "old"].map(|ending| self.folder.with_extension(ending));
        for remains in [&new, &old] {
            if_present(fs::remove_dir_all(remains))?;
        }
        let written = Logs::open(&new)
            .and_then(|logs| logs.append_image(BufReader::new(image)))
            .and_then(|_| write_checkpoint(&new, &offer.milestone, ledger));
        // What is left of it would keep the disk full.
        written.inspect_err(|_| _ = fs::remove_dir_all(&new))?;
        let mut held = self.held.lock();
        write_tail(&new, &tail_after(held.as_ref(), offer, ledger)?)?;
        let successor = Held::open(&new)?;
        if_present(fs::rename(&self.folder, &old))?;
        fs::rename(&new, &self.folder)?;
        *held = successor;
        sync_folder(self.scratch_folder())?;
        drop(held);
        if_present(fs::remove_dir_all(&old))?;
        Logs::open(&self.folder)
    }

    fn advance(&self, offer: &Offer, ledger: &Ledger, image: File) -> io::Result<Logs> {
        let earlier = self.held.lock().as_ref().map(|held| held.ledger.clone());
        let earlier = earlier.ok_or_else(|| untrue("there is no checkpoint"))?;
        let logs = Logs::open(&self.folder).and_then(|logs| {
            logs.cut_back_to(&earlier)?;
            logs.append_image(BufReader::new(image))?;
            Ok(logs)
        });
        let mut held = self.held.lock();
        if let Some(held) = held.as_mut() {
            held.needs_whole_image =
                logs.as_ref().is_err_and(|error| error.kind() == ErrorKind::InvalidData);
        }
        let logs = logs?;
        let tail = tail_after(held.as_ref(), offer, ledger)?;
        // In this order, since the old tail goes with either checkpoint.
        write_checkpoint(&self.folder, &offer.milestone, ledger)?;
        let shortened = write_tail(&self.folder, &tail);
        // What it had open may no longer be what the folder holds.
        *held = None;
        *held = Held::open(&self.folder)?;
        shortened.map(|()| logs)
    }

    pub(super) fn read(&self) -> io::Result<Reading> {
        let guard = self.held.lock();
        let held = guard.as_ref().ok_or_else(|| untrue("there is no checkpoint"))?;
        let tail = held.read_tail()?;
        let checkpoint = held.checkpoint.clone();
        let ledger = held.ledger.clone();
        drop(guard);
        Ok(Reading { checkpoint, ledger, logs: Logs::open(&self.folder)?, tail: tail.into() })
    }
}

/// The batches that go on from a new checkpoint. Fails if the copy would then reach less far.
fn tail_after(held: Option<&Held>, offer: &Offer, ledger: &Ledger) -> io::Result<Vec<Batch>> {
    let Some(held) = held else { return Ok(Vec::new()) };
    let tail = Tail::read(&held.read_tail()?, End::of(offer.milestone.clone(), ledger));
    if tail.end.milestone.position() < held.end.milestone.position() {
        return Err(untrue("the copy reaches further"));
    }
    Ok(tail.batches)
}

fn note_synced(folder: &Path, end: Position) -> io::Result<()> {
    let file =
        File::options().write(true).create(true).truncate(false).open(folder.join(SYNCED))?;
    file.write_all_at(&frame(&end), 0)
}

fn write_tail(folder: &Path, batches: &[Batch]) -> io::Result<()> {
    let file = tempfile::NamedTempFile::new_in(folder)?;
    file.as_file().write_all_at(&Vec::from_iter(batches.iter().flat_map(frame)), 0)?;
    ridgeline_durable::replace(&folder.join(TAIL), file)
}

fn write_checkpoint(folder: &Path, milestone: &Milestone, ledger: &Ledger) -> io::Result<()> {
    let ledger = Bytes::from(ledger.to_image_start());
    state_file::write(&folder.join(CHECKPOINT), FORMAT, &(milestone, ledger))
}

impl Held {
    /// It writes nothing, so a full disk does not stop it.
    fn open(folder: &Path) -> io::Result<Option<Self>> {
        let stored = state_file::read::<(Milestone, Bytes)>(&folder.join(CHECKPOINT), FORMAT)?;
        let Some((checkpoint, ledger)) = stored else { return Ok(None) };
        let ledger = Arc::new(read_image_ledger(&ledger[..])?);
        let path = folder.join(TAIL);
        let frames = fs::read(&path).map_err(|error| match error.kind() {
            ErrorKind::NotFound => untrue("its entries are missing"),
            _ => error,
        })?;
        let tail = Tail::read(&frames, End::of(checkpoint.clone(), &ledger));
        let synced = if_present(fs::read(folder.join(SYNCED)))?.unwrap_or_default();
        let is_beyond = |synced: Position| synced > tail.end.milestone.position();
        if read_frame(&mut &synced[..]).is_ok_and(is_beyond) {
            return Err(untrue("entries that it had synced are damaged"));
        }
        let file = File::options().read(true).write(true).open(&path)?;
        // The last process may have died before its sync.
        file.sync_data()?;
        Ok(Some(Self {
            checkpoint,
            ledger,
            end: tail.end,
            tail: file,
            tail_bytes: tail.whole_bytes as u64,
            has_diverged: false,
            needs_whole_image: false,
        }))
    }

    fn read_tail(&self) -> io::Result<Vec<u8>> {
        let mut frames = vec![0; self.tail_bytes as usize];
        self.tail.read_exact_at(&mut frames, 0).map(|()| frames)
    }

    /// After a failure or a crash, the next frame takes the same place.
    fn write(&mut self, frame: &[u8]) -> io::Result<()> {
        self.tail.write_all_at(frame, self.tail_bytes)?;
        self.tail.sync_data()?;
        self.tail_bytes += frame.len() as u64;
        Ok(())
    }
}
