//! Turns an origin's copy into a replica's state, by the same rules that first applied its entries.

use std::fs;
use std::io::{self, BufReader, Seek};
use std::path::Path;

use ridgeline_durable::if_present;
use ridgeline_proof::PublicKey;

use super::origins::Fetched;
use crate::copies::Position;
use crate::copies::tail::{End, Tail};
use crate::state::{State, read_image_ledger};

/// Builds the state in `folder`, in place of anything there. Fails unless the seats have signed all of it,
/// and it reaches `claimed`.
pub(crate) fn replay(
    Fetched { checkpoint, mut image, tail }: Fetched,
    claimed: Position,
    folder: &Path,
    anchor: &PublicKey,
) -> io::Result<State> {
    let ledger = read_image_ledger(BufReader::new(&image))?;
    checkpoint.check_state(&ledger, anchor)?;
    let tail = Tail::read(&tail, End::of(checkpoint, &ledger));
    // Its hash covers every entry before it.
    tail.end.milestone.check(anchor)?;
    if tail.end.milestone.position() < claimed {
        return Err(io::Error::other("it ends before the entry that the origin has named"));
    }

    if_present(fs::remove_dir_all(folder))?;
    let state = State::open(folder, *anchor)?;
    image.rewind()?;
    state.replace(state.load_image(BufReader::new(image))?)?;
    for entry in tail.batches.into_iter().flat_map(|batch| batch.entries) {
        // A refusal is an outcome like any other.
        let _ = state.apply(entry)?;
    }
    Ok(state)
}
