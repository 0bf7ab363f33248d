//! Where a request carries its ticket.

use std::borrow::Cow;

use hyper::header::AUTHORIZATION;
use hyper::{Method, Request};
use percent_encoding::percent_decode_str;
use ridgeline_proof::{Signature, Time};
use ridgeline_ticket::Shown;
use ridgeline_wire::{Ask, PROOF_HEADER, Refusal, SEAL_HEADER, TICKET_HEADER, TicketProof, frame};

use crate::connection::Connection;

/// Makes the request's ticket, or its lack of one, that of the connection until the next request.
pub(super) fn show<B>(connection: &Connection, request: &Request<B>) -> Result<(), Refusal> {
    let ticket = ticket(request).unwrap_or_default();
    let now = Time::now();
    connection.ticket_admission.take();
    // A proxy's own HEAD must not use the seal up.
    let mut proof = proof(request).filter(|_| request.method() == Method::GET);
    if proof.is_some() {
        let seal = connection.rationed(now, || seal(request, &ticket))?;
        if !seal
            .is_some_and(|seal| connection.shared().seals.lock().spend(now, connection.peer, &seal))
        {
            proof = None;
        }
    }
    connection.show_request(now, &ticket, proof)
}

/// Leaves the connection with no ticket until the next request.
pub(super) fn show_none(connection: &Connection) {
    let shown = connection.show_request(Time::now(), &[], None);
    debug_assert!(shown.is_ok(), "only a proof is rationed");
}

fn seal<B>(request: &Request<B>, ticket: &[u8]) -> Option<Signature> {
    let proof = request.headers().get(PROOF_HEADER)?.to_str().ok()?;
    let seal = request.headers().get(SEAL_HEADER)?;
    Shown::parse(ticket).ok()?.unseal(proof, request.uri().path(), seal.as_bytes())
}

fn ticket<B>(request: &Request<B>) -> Option<Cow<'_, [u8]>> {
    if let Some(ticket) = request.headers().get(TICKET_HEADER) {
        return Some(ticket.as_bytes().into());
    }
    if let Some(value) = request.headers().get(AUTHORIZATION)
        && let Some((scheme, ticket)) = value.as_bytes().split_at_checked("bearer ".len())
        && scheme.eq_ignore_ascii_case(b"bearer ")
    {
        return Some(ticket.into());
    }
    let ticket = request.uri().query()?.split('&').find_map(|pair| pair.strip_prefix("ticket="))?;
    Some(percent_decode_str(ticket).into())
}

fn proof<B>(request: &Request<B>) -> Option<TicketProof> {
    match frame::Request::from_path(request.headers().get(PROOF_HEADER)?.to_str().ok()?)? {
        frame::Request::Ask(_, Ask::Prove(proof)) => Some(proof),
        _ => None,
    }
}
