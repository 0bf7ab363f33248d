//! One ask as an ordinary request, for players behind a proxy that passes no tunnel. The body is the
//! frames that answer it, so the player verifies it as on any other transport.

use std::rc::Rc;

use bytes::Bytes;
use hyper::StatusCode;
use hyper::header::{CACHE_CONTROL, CONTENT_TYPE};
use ridgeline_proof::limits::SEGMENT_BYTES;
use ridgeline_proof::{NameId, Time};
use ridgeline_wire::frame::{CONNECTION, Header, Kind, Request};
use ridgeline_wire::{Ask, Refusal};
use tokio::time::timeout;

use super::body::{Body, Piece};
use super::routes::{Response, bare, set};
use crate::asks::Wanted;
use crate::connection::Connection;
use crate::experience::Transport;
use crate::limits::QUIET_MAX;

pub(super) async fn respond(
    connection: &Rc<Connection>,
    path: &str,
) -> Result<Response, StatusCode> {
    let (id, answer) = match Request::from_path(path).ok_or(StatusCode::NOT_FOUND)? {
        _ if !connection.directory().is_ready(Time::now()) => {
            (CONNECTION, Err(Refusal::Unavailable))
        }
        Request::Ask(id, ask) => {
            let answer = timeout(QUIET_MAX, answer(connection, id, ask)).await;
            (id, answer.unwrap_or(Err(Refusal::Unavailable)))
        }
        Request::Level(_) | Request::Cancel(_) => {
            (CONNECTION, Ok(frame(Header::greeting(), &[]).into()))
        }
        Request::Unknown(id) => (id, Err(Refusal::Unavailable)),
    };
    let mut response = bare(StatusCode::OK);
    *response.body_mut() = answer.unwrap_or_else(|why| {
        connection.note_refusal(why);
        frame(Header::refused(id, why), &[]).into()
    });
    set(&mut response, CONTENT_TYPE, "application/octet-stream");
    set(&mut response, CACHE_CONTROL, "no-store, no-transform");
    Ok(response)
}

async fn answer(connection: &Rc<Connection>, id: u32, ask: Ask) -> Result<Body, Refusal> {
    connection.shared().metrics.serve.asks.inc();
    if let Some((name, span, binding)) = ask.as_run() {
        return run(connection, id, name, Wanted { span, binding, voucher: None }).await;
    }
    let record = connection.record(Time::now(), ask).await?;
    connection.asker.spend(record.len());
    Ok(frame(Header { id, kind: Kind::Record, length: record.len(), last: true }, &record).into())
}

pub(super) async fn run(
    connection: &Rc<Connection>,
    id: u32,
    name: NameId,
    wanted: Wanted,
) -> Result<Body, Refusal> {
    let now = Time::now();
    let listed = connection.directory().file(now, name).await?;
    connection.note_ask(now, Transport::Http);
    let span = wanted.span_of(&listed.file)?;
    let offset = |index| (u64::from(index) * SEGMENT_BYTES as u64).min(listed.file.length);
    let range = offset(span.indexes().start)..offset(span.indexes().end);
    let data =
        Header { id, kind: Kind::Data, length: (range.end - range.start) as usize, last: true };
    let pieces = |proof: Bytes| {
        let proof =
            frame(Header { id, kind: Kind::Proof, length: proof.len(), last: false }, &proof);
        vec![Piece::Text(proof), Piece::Text(frame(data, &[])), Piece::File(range)]
    };
    Body::proving(connection.clone(), listed, span, pieces).await
}

fn frame(header: Header, body: &[u8]) -> Bytes {
    [&header.encode(), body].concat().into()
}
