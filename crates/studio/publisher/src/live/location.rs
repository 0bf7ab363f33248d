//! Opens a stream's files without leaving the encoder's folder.

use std::path::{Path, PathBuf};

use ridgeline_durable::folder_of;

use crate::{Error, Opened};

/// Where a playlist is.
#[derive(Clone)]
pub(super) struct Location {
    /// The playlist that the user named.
    pub(super) top: PathBuf,
    /// Its path from that one's folder, if it is another.
    pub(super) variant: Option<String>,
}

impl Location {
    pub(super) fn path(&self) -> PathBuf {
        self.variant.as_ref().map_or_else(|| self.top.clone(), |it| self.top.with_file_name(it))
    }

    /// Its path from the folder of the stream.
    pub(super) fn in_folder(&self) -> String {
        let top = || self.top.file_name().unwrap_or_default().to_string_lossy().into_owned();
        self.variant.clone().unwrap_or_else(top)
    }

    /// Blocks.
    pub(super) fn open(&self) -> Result<Opened, Error> {
        match &self.variant {
            Some(variant) => Opened::beneath(self.folder(), variant),
            None => Opened::at(&self.top),
        }
    }

    /// Opens a file that the playlist lists. Blocks.
    pub(super) fn open_piece(&self, piece: &str) -> Result<Opened, Error> {
        match self.variant.as_ref().and_then(|variant| variant.rsplit_once('/')) {
            Some((inner, _)) => Opened::beneath(self.folder(), &format!("{inner}/{piece}")),
            None => Opened::beneath(self.folder(), piece),
        }
    }

    fn folder(&self) -> &Path {
        folder_of(&self.top)
    }
}
