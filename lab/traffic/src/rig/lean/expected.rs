//! What each frame of a library's content must hold.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, ensure};
use ridgeline_proof::limits::RUN_BYTES;
use ridgeline_wire::datagram::{Datagram, Label, PROOF_FRAMES, RunLayout};

use crate::library::Library;

#[derive(Debug)]
pub(super) struct Expected {
    library: Arc<Library>,
    /// The labels of each file's runs, and the file's number. They are in order.
    files: Vec<(Range<u64>, usize)>,
}

/// What a datagram turned out to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Found {
    /// A frame of content, with every byte right.
    Right,
    /// One with a byte that is wrong or missing, or one past its file's end.
    Wrong,
    /// A message, or a frame of a proof or a record.
    Other,
}

impl Expected {
    pub fn new(library: Arc<Library>) -> Result<Self> {
        let labels = |file: usize| {
            let first = Label::common(library.names()[file].id(), 0).bits();
            (first..first + library.length(file).div_ceil(RUN_BYTES as u64), file)
        };
        let mut files = Vec::from_iter((0..library.files()).map(labels));
        files.sort_by_key(|(labels, _)| labels.start);
        let overlap = files.windows(2).any(|pair| pair[0].0.end > pair[1].0.start);
        let wraps = files.last().is_some_and(|(last, _)| Label::new(last.end).bits() != last.end);
        ensure!(!overlap && !wraps, "two files share a label, so lean players need fewer files");
        Ok(Self { library, files })
    }

    pub fn compare(&self, datagram: &[u8]) -> Found {
        let Ok(Datagram::Frame(frame)) = Datagram::decode(datagram) else { return Found::Other };
        let label = frame.label.bits();
        let place = self.files.partition_point(|(labels, _)| labels.end <= label);
        let file = self.files.get(place).filter(|(labels, _)| labels.contains(&label));
        let Some((labels, file)) = file.filter(|_| frame.index >= PROOF_FRAMES) else {
            return Found::Other;
        };
        let run = label - labels.start;
        let layout = RunLayout::new(self.library.length(*file), run as u32);
        let bytes = layout.expect("the file has that run").bytes_of(frame.index..frame.index + 1);
        let offset = run * RUN_BYTES as u64 + bytes.start as u64;
        // Padding may follow.
        match frame.payload.get(..bytes.len()) {
            Some(content) if !content.is_empty() && self.library.holds(*file, offset, content) => {
                Found::Right
            }
            _ => Found::Wrong,
        }
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_wire::datagram::Frame;

    use super::*;

    #[test]
    fn a_frame_is_right_only_with_all_of_its_own_bytes() {
        let length = RUN_BYTES + 20_000;
        let library = Arc::new(Library::new("a", 3, &[length as u64], 1.0));
        let expected = Expected::new(library.clone()).unwrap();
        let compare = |file: usize, run, index, payload: &[u8]| {
            let header = Frame::header(Label::common(library.names()[file].id(), run), index);
            expected.compare(&[&header, payload].concat())
        };
        let content = library.content(1);
        let mut compared = 0;
        for run in 0..2 {
            let layout = RunLayout::new(length as u64, run).unwrap();
            for index in PROOF_FRAMES..layout.frames().end {
                let right = &content[run as usize * RUN_BYTES..][layout.bytes_of(index..index + 1)];
                assert_eq!(compare(1, run, index, right), Found::Right);
                let mut spoilt = right.to_vec();
                spoilt[usize::from(index) * 37 % right.len()] ^= 1;
                for wrong in [&spoilt, &right[..right.len() - 1], &[]] {
                    assert_eq!(compare(1, run, index, wrong), Found::Wrong);
                }
                assert_eq!(compare(2, run, index, right), Found::Wrong);
                assert_eq!(compare(1, 1 - run, index, right), Found::Wrong);
                compared += right.len();
            }
        }
        assert_eq!(compared, length);
        assert_eq!(compare(1, 0, 0, b"proof"), Found::Other);
        assert_eq!(compare(1, 2, PROOF_FRAMES, b"under another label"), Found::Other);
    }
}
