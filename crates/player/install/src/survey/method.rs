//! Decides how a changed file gets its new content. It touches nothing.

use std::path::Path;

use foldhash::HashSet;
use ridgeline_release::{Chunk, Content, Entry, Node, placed, total_length};

use crate::base::limits::{BLOCK_BYTES, LONG_FILE_BYTES, SECTION_BYTES};
use crate::base::sections;

/// What is staged of a file, and so what the commit does with it. Sections are listed in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Method {
    /// All of it is staged, and the commit renames that.
    Whole,
    /// Only the sections that differ are staged. The commit writes them into the old file.
    InPlace(Vec<u32>),
    /// Only the sections that the old file cannot supply are staged. The commit builds the new file and
    /// deletes the old one before it turns to the next, so that all of them need the room of one.
    InTurn(Vec<u32>),
}

/// Free disk space, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Room {
    /// Taken until the commit ends.
    pub lasting: u64,
    /// Taken only during one file's turn.
    pub passing: u64,
}

impl Room {
    /// What two files need together.
    pub fn and(self, other: Self) -> Self {
        Self { lasting: self.lasting + other.lasting, passing: self.passing.max(other.passing) }
    }

    pub fn bytes(self) -> u64 {
        self.lasting + self.passing
    }
}

impl Method {
    /// `None` unless that writes fewer bytes than the whole file has.
    pub fn in_place(old: &Content, new: &Content) -> Option<Self> {
        // The old file's last chunk counts as changed, since Windows cuts its last byte off to find a mapping.
        let mut before = placed(&old.chunks).take(old.chunks.len().saturating_sub(1)).peekable();
        let has_changed = |offset, chunk: &Chunk| {
            while before.next_if(|(at, _)| *at < offset).is_some() {}
            before.peek().is_none_or(|(at, was)| *at != offset || was.id() != chunk.id())
        };
        Self::InPlace(sections_with(new, has_changed)).if_it_saves(old, new)
    }

    /// `None` unless that saves room.
    pub fn in_turn(old: &Content, new: &Content) -> Option<Self> {
        let had: HashSet<_> = old.chunks.iter().map(Chunk::id).collect();
        Self::InTurn(sections_with(new, |_, chunk| !had.contains(&chunk.id())))
            .if_it_saves(old, new)
    }

    fn if_it_saves(self, old: &Content, new: &Content) -> Option<Self> {
        let is_long = old.length().min(new.length()) >= LONG_FILE_BYTES;
        Some(self).filter(|method| is_long && method.room(Some(old), new).lasting < new.length())
    }

    /// The sections that are staged, end to end, unless all are.
    pub fn sections(&self) -> Option<&[u32]> {
        match self {
            Self::Whole => None,
            Self::InPlace(sections) | Self::InTurn(sections) => Some(sections),
        }
    }

    /// Where the byte at `offset` of the new file is in the staged one.
    pub fn staged_offset(&self, offset: u64) -> Option<u64> {
        let Some(sections) = self.sections() else { return Some(offset) };
        let slot = sections.binary_search(&((offset / SECTION_BYTES) as u32)).ok()?;
        Some(slot as u64 * SECTION_BYTES + offset % SECTION_BYTES)
    }

    /// How much is staged of a file of this length.
    pub fn staged_length(&self, length: u64) -> u64 {
        self.sections().map_or(length, |sections| length_of(sections.iter().copied(), length))
    }

    /// The room that it needs. That is also about how much it writes.
    pub fn room(&self, old: Option<&Content>, new: &Content) -> Room {
        let length = new.length();
        let staged = self.staged_length(length).next_multiple_of(BLOCK_BYTES);
        match (self, old) {
            (Self::InPlace(changed), Some(old)) => {
                let undo = length_of(overwritten(changed, old.length(), length), old.length());
                // Some disks write even an old section to a new place.
                Room { lasting: 2 * staged + undo + 2 * BLOCK_BYTES, passing: 0 }
            }
            (Self::InTurn(_), Some(old)) => {
                let growth = length.saturating_sub(old.length());
                let lasting = staged + total_length(&dropped(old, new)) + growth + 2 * BLOCK_BYTES;
                Room { lasting, passing: old.length() }
            }
            _ => Room { lasting: staged, passing: 0 },
        }
    }
}

/// A program is never patched in place, since it may be the one that must finish a killed update.
pub(crate) fn is_data(Entry { path, node }: &Entry) -> bool {
    matches!(node, Node::File { executable: false, .. }) && !is_exe(path)
}

/// Whether `path` is a Windows program.
pub(crate) fn is_exe(path: &str) -> bool {
    Path::new(path).extension().is_some_and(|it| it.eq_ignore_ascii_case("exe"))
}

/// The sections of the old file that a patch in place changes or cuts off, in order.
pub(crate) fn overwritten(
    changed: &[u32],
    old_length: u64,
    new_length: u64,
) -> impl Iterator<Item = u32> {
    let old_count = sections::count(old_length);
    let changed = changed.iter().copied().filter(move |section| *section < old_count);
    changed.chain(sections::count(new_length)..old_count)
}

/// The chunks of `old` that `new` lacks, each once.
pub(crate) fn dropped(old: &Content, new: &Content) -> Vec<Chunk> {
    let mut seen: HashSet<_> = new.chunks.iter().map(Chunk::id).collect();
    old.chunks.iter().filter(|chunk| seen.insert(chunk.id())).copied().collect()
}

fn length_of(listed: impl Iterator<Item = u32>, file_length: u64) -> u64 {
    listed
        .map(|section| sections::range(section, file_length))
        .map(|range| range.end - range.start)
        .sum()
}

/// The sections that hold any of the picked chunks. The last is always one, since its length may be new.
fn sections_with(content: &Content, mut is_picked: impl FnMut(u64, &Chunk) -> bool) -> Vec<u32> {
    let mut picked = Vec::new();
    let mut add = |section| {
        if picked.last() != Some(&section) {
            picked.push(section);
        }
    };
    for (offset, chunk) in placed(&content.chunks) {
        if is_picked(offset, chunk) {
            for (section, _) in
                sections::cut(offset..offset + u64::from(chunk.length), SECTION_BYTES)
            {
                add(section);
            }
        }
    }
    add(sections::count(content.length()).saturating_sub(1));
    picked
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::Hash;

    use super::*;

    /// Each number is a chunk of half a section.
    fn content(numbers: impl IntoIterator<Item = u32>) -> Content {
        let chunk = |number: u32| Chunk { length: 1 << 15, ..Chunk::of(&number.to_le_bytes()) };
        Content { digest: Hash::ZERO, chunks: numbers.into_iter().map(chunk).collect() }
    }

    #[test]
    fn a_file_is_patched_in_place_only_if_it_is_long_and_most_bytes_keep_their_offsets() {
        let old = content(0..1000);
        let cases = [
            ("an edit", content((0..7).chain([5000]).chain(8..1000)), Some(vec![3, 499])),
            (
                "a swap",
                content([9].into_iter().chain(1..9).chain([0]).chain(10..1000)),
                Some(vec![0, 4, 499]),
            ),
            ("growth", content(0..1003), Some(vec![499, 500, 501])),
            ("a cut", content(0..901), Some(vec![450])),
            ("a late shift", content((0..996).chain(997..1000)), Some(vec![498, 499])),
            ("an early shift", content(1..1000), None),
            ("too short", content(0..500), None),
        ];
        for (what, new, expected) in cases {
            assert_eq!(Method::in_place(&old, &new), expected.map(Method::InPlace), "{what}");
        }
    }

    #[test]
    fn the_last_byte_that_windows_cuts_off_is_always_logged() {
        let old = content(0..1000);
        for new in (997..1004).map(|count| content(0..count)) {
            let method = Method::in_place(&old, &new).unwrap();
            let logged = overwritten(method.sections().unwrap(), old.length(), new.length());
            assert_eq!(logged.last(), Some(499), "{}", new.chunks.len());
        }
    }

    #[test]
    fn ten_shifted_files_need_the_room_of_one_and_their_differences() {
        let old = content(0..1000);
        let new = content([5000].into_iter().chain(0..999));
        let method = Method::in_turn(&old, &new).unwrap();
        assert_eq!(method, Method::InTurn(vec![0, 499]));
        let room = (0..10).fold(Room::default(), |room, _| room.and(method.room(Some(&old), &new)));
        assert!((old.length()..old.length() + 30 * SECTION_BYTES).contains(&room.bytes()));
        assert_eq!(Method::in_turn(&old, &content(2000..3000)), None);
    }
}
