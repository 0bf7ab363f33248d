//! Whether a copy is *whole*: whether it has every change that was acknowledged on its origin's word.
//!
//! An origin whose disk has no room for its copy goes on as a witness, since a purge is how that disk gets room.
//! A recovery must then not count on the copy. So a file marks the copy as whole, and is deleted before the
//! witness is excused. Deleting takes no room. The witnesses' `copies_model.rs` explores these steps.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

use ridgeline_durable::{blocking, folder_of, if_present, sync_folder};
use ridgeline_witness::Witness;

use super::Position;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    /// The mark is on the disk, and the witness waits for the copy.
    Whole,
    /// The witness waits. It may have answered for entries that the copy lacks: up to this era and entry,
    /// once that is known.
    Owing(Option<(u64, u64)>),
    /// The witness does not wait.
    Excused,
}

pub(super) struct Pledge {
    mark: PathBuf,
    standing: Standing,
}

impl Pledge {
    /// Blocks.
    pub(super) fn open(mark: PathBuf, may_be_whole: bool) -> io::Result<Self> {
        if !may_be_whole && if_present(fs::remove_file(&mark))?.is_some() {
            sync_folder(folder_of(&mark))?;
        }
        let standing = if mark.try_exists()? { Standing::Whole } else { Standing::Owing(None) };
        Ok(Self { mark, standing })
    }

    pub(super) fn standing(&self) -> Standing {
        self.standing
    }

    /// For when the disk has no room for what the copy lacks.
    pub(super) async fn excuse(&mut self, witness: &Witness) -> io::Result<()> {
        if self.standing == Standing::Excused {
            return Ok(());
        }
        self.standing = Standing::Owing(None);
        let mark = self.mark.clone();
        blocking(move || {
            if_present(fs::remove_file(&mark))?;
            sync_folder(folder_of(&mark))
        })
        .await?;
        self.standing = Standing::Excused;
        witness.excuse_from_log(true);
        Ok(())
    }

    /// For when the copy has grown.
    pub(super) fn wait_again(&mut self, witness: &Witness) {
        if self.standing == Standing::Excused {
            witness.excuse_from_log(false);
            self.standing = Standing::Owing(None);
        }
    }

    /// Marks a copy that ends at `end` as whole, if it has all that it owes.
    pub(super) async fn review(&mut self, witness: &Witness, end: Position) -> io::Result<()> {
        let Standing::Owing(known) = self.standing else { return Ok(()) };
        // The first is kept, since a busy witness may always be a little ahead of its copy.
        let known = known.filter(|(era, _)| *era == end.era).map(|(_, entry)| entry);
        let Some(owed) = known.or_else(|| witness.owed_entry(end.era)) else { return Ok(()) };
        self.standing = Standing::Owing(Some((end.era, owed)));
        if end.sequence >= owed {
            let mark = self.mark.clone();
            blocking(move || File::create(&mark).and_then(|_| sync_folder(folder_of(&mark))))
                .await?;
            self.standing = Standing::Whole;
        }
        Ok(())
    }
}
