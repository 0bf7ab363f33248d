//! A connection's asks for runs, answered oldest first as far as their bytes have arrived.

use std::task::{Context, Poll};

use ridgeline_proof::Time;
use ridgeline_proof::limits::SEGMENT_BYTES;
use ridgeline_wire::Refusal;
use ridgeline_wire::frame::Kind;

use super::output::Output;
use super::{dishonest, refuse};
use crate::connection::Connection;
use crate::readings::{Part, Pass, Readings};
use crate::served::AskedFiles;

/// Frames' headers and proofs must not cut the last segment off a run that would fit. Nor may what
/// they leave of this begin the next run, since one segment is too short to be sent without a copy.
const SLACK: usize = SEGMENT_BYTES / 2;

/// Adds frames until `output` has `bytes_max`, or nothing more has arrived.
pub(super) fn gather(
    (runs, asked): (&mut Readings, &mut AskedFiles),
    cx: &mut Context,
    (now, to): (Time, &Connection),
    output: &mut Output,
    bytes_max: usize,
) {
    let mut pass = Pass::default();
    while let room = output.room(bytes_max + SLACK)
        && room > SLACK
        && let Poll::Ready((id, next)) = runs.poll_next(cx, (now, to), &mut pass, room)
    {
        if let (Ok((_, last)), Some(file)) = (&next, asked.get(id)) {
            to.meter.turn_to(file, &to.local.served);
            if *last {
                asked.finish(id);
            }
        }
        let edition = runs.edition();
        if let Err(why) =
            next.and_then(|(part, last)| add(output, (now, to), id, (part, edition), last))
        {
            runs.cancel(id);
            asked.cancel(id);
            // Only a relay has a use for the news that a parent has the name under another key.
            let is_for_relays = why == Refusal::Stale && !to.asker.is_member();
            refuse(to, output, id, if is_for_relays { Refusal::Unavailable } else { why });
            pass = Pass::default();
        }
    }
}

fn add(
    output: &mut Output,
    (now, to): (Time, &Connection),
    id: u32,
    (part, edition): (Part, u64),
    last: bool,
) -> Result<(), Refusal> {
    match part {
        Part::Proof(proof) => output.frame(id, Kind::Proof, &dishonest::proof(proof), last),
        Part::Payload(payload) => {
            // A refusal is kinder than the reset that holding these bytes would bring.
            to.may_have(now, payload.file())?;
            to.hand(now, &payload, payload.len(), edition);
            match dishonest::payload(&payload) {
                Some(altered) => output.frame(id, Kind::Data, &altered, last),
                None => output.data(id, payload, last),
            }
        }
    }
    Ok(())
}
