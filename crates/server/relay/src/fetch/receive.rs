//! What a parent sends: frames taken apart, and payloads read straight into their runs.

use std::io::{self, IoSliceMut};

use bytes::Bytes;
use ridgeline_proof::limits::PROOF_BYTES_MAX;
use ridgeline_proof::{Invalid, ProvenRun, Time};
use ridgeline_wire::Refusal;
use ridgeline_wire::frame::{CONNECTION, HEADER_BYTES, Header, Kind};

use super::{Asked, Event, Fetcher, ParentId};
use crate::limits::{LARGE_BYTES_MIN, RECEIVE_BYTES, REFUSALS_MAX};

/// Where a connection's stream of frames has got to.
#[derive(Default)]
pub(super) struct Incoming {
    admitted: bool,
    /// The start of a header, or of a frame with a proof.
    partial: Vec<u8>,
    data: Option<Data>,
}

/// A data frame that is arriving.
#[derive(Clone, Copy)]
struct Data {
    header: Header,
    left: usize,
    /// Bytes at the front of the claim's room that do not make a whole segment yet.
    unchecked: usize,
}

impl Incoming {
    pub fn was_admitted(&self) -> bool {
        self.admitted
    }
}

/// Why a connection cannot go on.
enum Fault {
    Forged(Invalid),
    Refused(Refusal),
}

impl From<Invalid> for Fault {
    fn from(invalid: Invalid) -> Self {
        Self::Forged(invalid)
    }
}

impl Fetcher {
    /// Calls `read` once for the next bytes from a parent, and handles them. Says whether they
    /// filled the buffers, so that there may be more. After an error other than `read`'s own
    /// `WouldBlock`, the driver must close the connection.
    pub fn receive(
        &mut self,
        now: Time,
        id: ParentId,
        read: impl FnOnce(&mut [IoSliceMut]) -> io::Result<usize>,
    ) -> io::Result<bool> {
        let parent = &mut self.parents.all[id.0];
        let mut direct: &mut [u8] = &mut [];
        let mut buffered = self.buffer.len();
        if let Some(Data { header, left, unchecked }) = parent.incoming.data
            && let Some(Asked::Fetch(fetch)) = parent.asked.get_mut(&header.id)
        {
            direct = &mut fetch.claim.room()[unchecked..][..left.min(RECEIVE_BYTES)];
            // After a large frame another is likely, and its payload should not be copied either.
            if header.length >= LARGE_BYTES_MIN {
                buffered = if direct.len() < left { 0 } else { 2 * HEADER_BYTES + PROOF_BYTES_MAX };
            }
        }
        let room = direct.len();
        let count =
            read(&mut [IoSliceMut::new(direct), IoSliceMut::new(&mut self.buffer[..buffered])])?;
        if count == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        parent.heard_at = now;
        let buffer = std::mem::take(&mut self.buffer);
        let handled = self
            .advance(now, id, count.min(room))
            .and_then(|()| self.parse(now, id, &buffer[..count.saturating_sub(room)]));
        self.buffer = buffer;
        self.ask_queued(now, id);
        handled.map(|()| count == room + buffered).map_err(|fault| self.blame(now, id, fault))
    }

    fn blame(&mut self, now: Time, id: ParentId, fault: Fault) -> io::Error {
        match fault {
            Fault::Refused(why) => io::Error::other(format!("it refused this node: {why}")),
            Fault::Forged(invalid) => {
                self.shun(now, id, invalid);
                io::Error::other(invalid)
            }
        }
    }

    fn shun(&mut self, now: Time, id: ParentId, invalid: Invalid) {
        self.metrics.count_drop(invalid.into());
        let parent = &mut self.parents.all[id.0];
        if parent.shun(now) {
            tracing::warn!(
                "{} sent what does not verify, and is shunned: {invalid}",
                parent.member.id
            );
            self.metrics.shuns.inc();
        }
        self.move_all(now, id, true);
    }

    fn parse(&mut self, now: Time, id: ParentId, mut bytes: &[u8]) -> Result<(), Fault> {
        while !bytes.is_empty() {
            let parent = self.parent(id);
            if let Some(Data { header, left, unchecked }) = parent.incoming.data {
                let piece = bytes.split_off(..left.min(bytes.len())).expect("within it");
                if let Some(Asked::Fetch(fetch)) = parent.asked.get_mut(&header.id) {
                    fetch.claim.room()[unchecked..][..piece.len()].copy_from_slice(piece);
                }
                self.advance(now, id, piece.len())?;
                continue;
            }
            let partial = &mut parent.incoming.partial;
            let mut gather = |partial: &mut Vec<u8>, length: usize| {
                let missing = length.saturating_sub(partial.len()).min(bytes.len());
                partial.extend(bytes.split_off(..missing).expect("within it"));
                partial.len() >= length
            };
            if !gather(partial, HEADER_BYTES) {
                break;
            }
            let header = Header::decode(*partial.first_chunk().expect("just gathered"))?;
            let body = if header.kind == Kind::Proof { header.length } else { 0 };
            if !gather(partial, HEADER_BYTES + body) {
                break;
            }
            let body = Bytes::copy_from_slice(&partial[HEADER_BYTES..]);
            partial.clear();
            self.handle_frame(now, id, header, body)?;
        }
        Ok(())
    }

    fn handle_frame(
        &mut self,
        now: Time,
        id: ParentId,
        header: Header,
        body: Bytes,
    ) -> Result<(), Fault> {
        let parent = &mut self.parents.all[id.0];
        match (header.kind, parent.asked.get_mut(&header.id)) {
            (Kind::Alive, _) => {
                if !parent.incoming.admitted {
                    self.metrics.parent_greetings.inc();
                }
                parent.incoming.admitted = true;
                parent.reachable = true;
                parent.silent = false;
            }
            (Kind::Refused(why), _) if header.id == CONNECTION => return Err(Fault::Refused(why)),
            (Kind::Refused(why), Some(_)) => {
                tracing::debug!(ask = header.id, "refused: {why}");
                self.handle_refusal(now, id, header.id, why);
            }
            (Kind::Proof, Some(asked)) => {
                let mut sought = None;
                let checked = match asked {
                    Asked::Fetch(fetch) if fetch.proven => Err(Invalid::Malformed),
                    Asked::Fetch(fetch) => {
                        fetch.proven = true;
                        if !fetch.tried.is_empty() {
                            sought = Some(fetch.claim.run().file().clone());
                        }
                        fetch.claim.prove(&fetch.roots, body)
                    }
                    Asked::Probe(probe) => {
                        ProvenRun::check(&probe.file, probe.number, &probe.roots, body).map(drop)
                    }
                };
                checked?;
                parent.progress_at = now;
                parent.refusals = 0;
                parent.suspect = false;
                if let Some(file) = sought {
                    self.parents.note_found(id, &file);
                }
                self.finish(now, id, header)?;
            }
            (Kind::Data, asked) => {
                // Bytes for no open ask must not reach one that is made while they arrive.
                let header =
                    Header { id: asked.as_ref().map_or(CONNECTION, |_| header.id), ..header };
                let fits = match asked {
                    Some(Asked::Fetch(fetch)) => {
                        fetch.proven
                            && !fetch.claim.is_in_place()
                            && header.length <= fetch.claim.bytes_left()
                    }
                    // An ask that was cancelled still has frames on their way.
                    asked => asked.is_none(),
                };
                let data = Data { header, left: header.length, unchecked: 0 };
                parent.incoming.data = Some(fits.then_some(data).ok_or(Invalid::Malformed)?);
                self.advance(now, id, 0)?;
            }
            (Kind::Record | Kind::InLine | Kind::Advice(_), _) => {
                return Err(Invalid::Malformed.into());
            }
            (_, None) => {}
        }
        Ok(())
    }

    /// Verifies what `bytes` more of the current data frame have completed.
    fn advance(&mut self, now: Time, id: ParentId, bytes: usize) -> Result<(), Fault> {
        let parent = &mut self.parents.all[id.0];
        let Some(data) = &mut parent.incoming.data else { return Ok(()) };
        data.left -= bytes;
        if let Some(Asked::Fetch(fetch)) = parent.asked.get_mut(&data.header.id) {
            let before = fetch.claim.rest().len();
            data.unchecked += bytes;
            let verified = fetch.claim.commit(now, data.unchecked)?;
            data.unchecked -= verified;
            if data.left == 0 && data.unchecked > 0 {
                return Err(Invalid::Malformed.into());
            }
            let segments = before - fetch.claim.rest().len();
            if segments > 0 {
                parent.progress_at = now;
                self.metrics.upstream_segments.inc_by(segments as u64);
                self.metrics.fetched_bytes.inc_by(verified as u64);
            }
            self.backlog.note_received(bytes);
        }
        match parent.incoming.data.take_if(|data| data.left == 0) {
            Some(data) => self.finish(now, id, data.header),
            None => Ok(()),
        }
    }

    /// Closes the ask of a frame that has been handled, if that was its last.
    fn finish(&mut self, now: Time, id: ParentId, header: Header) -> Result<(), Fault> {
        let asked = &mut self.parent(id).asked;
        let is_whole = match asked.get(&header.id) {
            Some(Asked::Fetch(fetch)) => fetch.claim.is_done() || fetch.claim.is_in_place(),
            Some(Asked::Probe(_)) => true,
            None => return Ok(()),
        };
        if is_whole != header.last {
            return Err(Invalid::Malformed.into());
        }
        match is_whole.then(|| asked.remove(&header.id)).flatten() {
            Some(Asked::Fetch(fetch)) => {
                self.events.push_back(Event::Fetched(fetch.claim, fetch.roots))
            }
            Some(Asked::Probe(probe)) => {
                probe
                    .rival
                    .into_iter()
                    .for_each(|rival| self.handle_outrun(now, rival, probe.asked_at));
            }
            None => {}
        }
        Ok(())
    }

    /// A parent's refusal is never passed on: it only means that the next should be tried.
    fn handle_refusal(&mut self, now: Time, id: ParentId, ask: u32, why: Refusal) {
        self.note_refused_probe(id, ask);
        let Some(mut fetch) = self.cancel(id, ask) else { return };
        if self.parents.is_a_guess(id, fetch.claim.run().file()) {
            fetch.attempts = fetch.attempts.saturating_sub(1);
        } else {
            self.metrics.count_drop("parent_refused");
            let parent = self.parent(id);
            parent.refusals += 1;
            if parent.refusals >= REFUSALS_MAX {
                self.avoid(now, id, "keeps refusing");
            }
        }
        fetch.is_disputed |= matches!(why, Refusal::Stale | Refusal::Revoked | Refusal::PastEnd);
        fetch.tried.push(id);
        self.route(now, fetch);
    }
}
