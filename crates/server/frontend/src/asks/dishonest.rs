//! Ways for a relay to misbehave on the lab's orders. Without the `lab` feature no switch is ever
//! on, and the compiler removes all of this.

use bytes::Bytes;
use ridgeline_proof::{lab, random_bytes};

/// Whether it takes asks for runs, says that it is alive, and never answers.
pub(crate) fn stalls() -> bool {
    lab::switch("stall")
}

pub(crate) fn denies() -> bool {
    lab::switch("say-not-found")
}

/// Whether it changes what it sends, and so cannot send ready frames.
pub(crate) fn alters() -> bool {
    ["invent-roots", "alter-proofs", "alter-payloads"].into_iter().any(lab::switch)
}

pub(crate) fn proof(honest: Bytes) -> Bytes {
    let altered = match () {
        _ if lab::switch("invent-roots") => 0..32,
        _ if lab::switch("alter-proofs") => honest.len() - 32..honest.len(),
        _ => return honest,
    };
    [&honest[..altered.start], &random_bytes::<32>(), &honest[altered.end..]].concat().into()
}

pub(crate) fn payload(honest: &[u8]) -> Option<Vec<u8>> {
    let mut altered = lab::switch("alter-payloads").then(|| honest.to_vec())?;
    *altered.first_mut()? ^= 1;
    Some(altered)
}
