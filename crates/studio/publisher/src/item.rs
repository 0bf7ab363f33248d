//! What is to be published, and reading it.

use std::fmt;
use std::fs::{self, File, Metadata};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use bytes::Bytes;
use ridgeline_proof::limits::FILE_BYTES_MAX;
use ridgeline_proof::{Binding, Hash, Kind, Name, PayloadHash, segment_count};
use ridgeline_release::{Stamp, file_digest};

use crate::{Error, Opened};

#[derive(Clone, Debug)]
enum Content {
    Path(PathBuf),
    Open(Opened),
    Memory(Bytes),
    /// The bytes of this name, which origins have.
    Stored(Arc<Binding>),
}

/// Something that must still hold when the commit comes.
#[derive(Clone)]
struct Proviso(Arc<dyn Fn() -> Result<(), Error> + Send + Sync>);

impl fmt::Debug for Proviso {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Proviso")
    }
}

/// A name, and the bytes to bind it to.
#[derive(Clone, Debug)]
pub struct Item {
    pub(crate) name: Name,
    pub(crate) kind: Kind,
    content: Content,
    digest: Option<Hash>,
    /// Its payload hashes, and its length when they were taken.
    hashes: Option<(u64, Arc<[PayloadHash]>)>,
    proviso: Option<Proviso>,
    /// The root of its first tree, if it is known to be published already.
    pub(crate) stored_in: Option<Hash>,
}

impl Item {
    /// A regular file, which is read more than once and must not change meanwhile.
    pub fn path(name: Name, path: impl Into<PathBuf>) -> Self {
        Self::new(name, Content::Path(path.into()))
    }

    /// A file that must still be as it was when it was opened.
    pub(crate) fn open(name: Name, file: Opened) -> Self {
        Self::new(name, Content::Open(file))
    }

    /// Bytes in memory.
    pub fn bytes(name: Name, bytes: impl Into<Bytes>) -> Self {
        Self::new(name, Content::Memory(bytes.into()))
    }

    /// The bytes of `original`, a live or held name of the same publisher. Nothing is read or sent.
    ///
    /// The whole publish goes to the origin group that stores the first such original, which must have all.
    pub fn copy(name: Name, original: Binding) -> Self {
        let (kind, digest) = (original.kind, original.digest);
        Self::new(name, Content::Stored(Arc::new(original))).of_kind(kind).expecting(digest)
    }

    fn new(name: Name, content: Content) -> Self {
        Self {
            name,
            kind: Kind::File,
            content,
            digest: None,
            hashes: None,
            proviso: None,
            stored_in: None,
        }
    }

    /// Says that the bytes are something other than a plain file.
    pub fn of_kind(self, kind: Kind) -> Self {
        Self { kind, ..self }
    }

    /// Makes the publish fail unless the bytes have this digest, such as one in a manifest.
    pub fn expecting(self, digest: Hash) -> Self {
        Self { digest: Some(digest), ..self }
    }

    /// Gives the hashes of its segments, from when it had this `length`, which spares one read of it.
    /// Origins take no bytes that differ from those.
    pub fn hashed_as(self, length: u64, hashes: Arc<[PayloadHash]>) -> Self {
        Self { hashes: Some((length, hashes)), ..self }
    }

    /// Makes the publish fail unless `check` passes just before the commit.
    pub(crate) fn provided(
        self,
        check: impl Fn() -> Result<(), Error> + Send + Sync + 'static,
    ) -> Self {
        Self { proviso: Some(Proviso(Arc::new(check))), ..self }
    }
}

/// An item as it was when the publish began.
#[derive(Debug)]
pub(crate) struct Source {
    pub(crate) item: Item,
    pub(crate) length: u64,
    /// When its publish was asked for.
    pub(crate) since: Instant,
    stamp: Stamp,
    /// Its digest when it was first hashed.
    hashed: OnceLock<Hash>,
    /// The payload hashes that the item came with, or those of a copy once an origin has told them.
    pub(crate) hashes: OnceLock<Arc<[PayloadHash]>>,
}

impl Source {
    pub(crate) fn new(item: Item) -> Result<Self, Error> {
        let stamp @ Stamp { length, .. } = stamp(&item.content)?;
        if length > FILE_BYTES_MAX {
            return Err(Error::TooLarge { name: item.name, length });
        }
        let source = Self {
            item,
            length,
            since: Instant::now(),
            stamp,
            hashed: OnceLock::new(),
            hashes: OnceLock::new(),
        };
        if let Some((_, hashes)) = source.item.hashes.as_ref().filter(|(then, _)| *then == length) {
            source.learn(hashes.clone())?;
        }
        Ok(source)
    }

    /// What it is a copy of, if it has no bytes of its own.
    pub(crate) fn original(&self) -> Option<&Binding> {
        if let Content::Stored(original) = &self.item.content { Some(original) } else { None }
    }

    pub(crate) fn learn(&self, hashes: Arc<[PayloadHash]>) -> Result<(), Error> {
        let is_whole = hashes.len() == segment_count(self.length) as usize;
        is_whole.then(|| _ = self.hashes.set(hashes)).ok_or_else(|| self.changed())
    }

    /// Origins refuse bytes that changed after they were hashed. This also catches a write ahead
    /// of the hashing, which would publish a mix of two versions, and a file that is still growing.
    pub(crate) fn check_unchanged(&self) -> Result<(), Error> {
        self.item.proviso.iter().try_for_each(|Proviso(check)| check())?;
        let looks_the_same = match &self.item.content {
            Content::Open(file) => file.is_unchanged()?,
            content => self.stamp.is_like(&stamp(content)?),
        };
        if !looks_the_same || self.is_rewritten()? {
            return Err(self.changed());
        }
        Ok(())
    }

    /// Times can be put back, so a file is hashed again, unless its digest was known beforehand.
    fn is_rewritten(&self) -> Result<bool, Error> {
        match (&self.item.content, self.item.digest, self.hashed.get()) {
            (Content::Path(_), None, Some(hashed)) | (Content::Open(_), _, Some(hashed)) => {
                Ok(self.digest()? != *hashed)
            }
            _ => Ok(false),
        }
    }

    /// Whether it has the bytes that `binding` is for. Blocks.
    pub(crate) fn has_bytes_of(&self, binding: &Binding) -> Result<bool, Error> {
        let is_alike = (self.item.kind, self.length) == (binding.kind, binding.length);
        Ok(is_alike && self.digest()? == binding.digest)
    }

    fn digest(&self) -> Result<Hash, Error> {
        match &self.item.content {
            Content::Path(path) => file_digest(path, self.length).map_err(unreadable(path)),
            Content::Open(file) => file.digest(),
            Content::Memory(bytes) => Ok(Hash::of(bytes)),
            Content::Stored(original) => Ok(original.digest),
        }
    }

    pub(crate) fn check_digest(&self, digest: Hash) -> Result<(), Error> {
        let expected = self.hashed.get_or_init(|| self.item.digest.unwrap_or(digest));
        if *expected == digest { Ok(()) } else { Err(self.changed()) }
    }

    pub(crate) fn read_from(&self, offset: u64) -> Result<Reader<'_>, Error> {
        let from: Box<dyn Read> = match &self.item.content {
            Content::Memory(bytes) => Box::new(&bytes[offset as usize..]),
            Content::Path(path) => Box::new(open_at(path, offset).map_err(unreadable(path))?),
            Content::Open(file) => Box::new(file.read_from(offset)),
            Content::Stored(_) => return Err(self.changed()),
        };
        Ok(Reader { source: self, from })
    }

    fn changed(&self) -> Error {
        Error::Changed(self.item.name.clone())
    }
}

/// Reads consecutive bytes of a [`Source`].
pub(crate) struct Reader<'a> {
    source: &'a Source,
    from: Box<dyn Read + 'a>,
}

impl Reader<'_> {
    pub(crate) fn fill(&mut self, into: &mut [u8]) -> Result<(), Error> {
        self.from.read_exact(into).map_err(|cause| match &self.source.item.content {
            _ if cause.kind() == io::ErrorKind::UnexpectedEof => self.source.changed(),
            Content::Path(path) => unreadable(path)(cause),
            Content::Open(file) => unreadable(file.path())(cause),
            _ => self.source.changed(),
        })
    }
}

fn stamp(content: &Content) -> Result<Stamp, Error> {
    match content {
        Content::Memory(bytes) => Ok(Stamp::of_length(bytes.len() as u64)),
        Content::Stored(original) => Ok(Stamp::of_length(original.length)),
        Content::Open(file) => Ok(file.stamp()),
        Content::Path(path) => {
            let file = fs::metadata(path).and_then(regular).map_err(unreadable(path))?;
            Ok(Stamp::of(&file))
        }
    }
}

/// A pipe or a device cannot be read twice, and opening one may block for ever.
pub(crate) fn regular(file: Metadata) -> io::Result<Metadata> {
    file.is_file().then_some(file).ok_or_else(|| io::Error::other("it is not a regular file"))
}

fn open_at(path: &Path, offset: u64) -> io::Result<File> {
    fs::metadata(path).and_then(regular)?;
    let mut file = File::open(path)?;
    if offset > 0 {
        file.seek(SeekFrom::Start(offset))?;
    }
    Ok(file)
}

pub(crate) fn unreadable(path: &Path) -> impl Fn(io::Error) -> Error {
    move |cause| Error::Read { path: path.to_owned(), cause }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(unix)]
    fn a_rewrite_of_a_linked_source_that_keeps_length_and_time_is_seen() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("replay");
        let write = |text: &str| {
            fs::write(&path, text).unwrap();
            File::open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        };
        write("old");
        fs::hard_link(&path, folder.path().join("link")).unwrap();
        let source = Source::new(Item::path("/studio/replay".parse().unwrap(), &path)).unwrap();
        source.check_digest(Hash::of(b"old")).unwrap();
        source.check_unchanged().unwrap();
        write("new");
        assert!(matches!(source.check_unchanged(), Err(Error::Changed(_))));
    }

    /// A pipe would block for ever.
    #[test]
    fn a_source_that_is_no_longer_a_regular_file_is_not_opened() {
        let error = open_at(&std::env::temp_dir(), 0).unwrap_err();
        assert_eq!(error.to_string(), "it is not a regular file");
    }
}
