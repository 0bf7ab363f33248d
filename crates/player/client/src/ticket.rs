//! The client's ticket: proving it to edges, lending it to caches, and replacing it.

use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use ridgeline_proof::{Invalid, Name};
use ridgeline_ticket::{Challenge, Held, TICKET_BYTES_MAX, TicketError, unix_time};
use ridgeline_wire::{Ask, Loan, Refusal};
use tokio::time::timeout;

use crate::client::Shared;
use crate::error::Fault;
use crate::limits::{LOAN_TIME, PROOF_WAIT_MAX};
use crate::link::EdgeLink;
use crate::{Client, Error};

/// The ticket that new links show.
#[derive(Debug, Default)]
pub(crate) struct CurrentTicket(Mutex<Arc<Held>>);

impl CurrentTicket {
    pub fn new(held: Held) -> Self {
        Self(Mutex::new(Arc::new(held)))
    }

    pub fn get(&self) -> Arc<Held> {
        self.0.lock().clone()
    }
}

pub(crate) fn parse(text: &[u8]) -> Result<Held, Error> {
    match Held::parse(text) {
        // No edge would read it, and a bad ticket counts as none.
        Err(TicketError::TooLong) => {
            tracing::warn!("{}; going on without it", Error::TicketTooLong(text.len()));
            Ok(Held::default())
        }
        held => held.map_err(|why| Error::BadTicket(why.to_string())),
    }
}

pub(crate) fn read(path: &Path) -> Result<Held, Error> {
    use std::io::Read;
    let mut text = String::new();
    std::fs::File::open(path)
        .and_then(|file| file.take(TICKET_BYTES_MAX as u64 + 1).read_to_string(&mut text))
        .map_err(|cause| Error::BadTicket(format!("cannot read {}: {cause}", path.display())))?;
    parse(text.as_bytes())
}

impl Client {
    /// Replaces [`crate::Config::ticket`], also for the downloads under way. Call it before the old one
    /// expires.
    pub fn set_ticket(&self, ticket: &[u8]) -> Result<(), Error> {
        self.0.replace_ticket(parse(ticket)?);
        Ok(())
    }
}

impl Shared {
    /// Links show their ticket when they open, so new ones are made. Open asks finish on the old ones.
    pub(crate) fn replace_ticket(&self, held: Held) {
        if self.config.current_ticket.get().credential() != held.credential() {
            *self.config.current_ticket.0.lock() = Arc::new(held);
            self.edges.forget_links();
            self.caches.forget_links();
        }
    }

    /// Takes a newer ticket from [`crate::Config::ticket_file`].
    pub(crate) fn read_ticket_again(&self) {
        match self.config.ticket_file.as_deref().map(read) {
            Some(Ok(held)) if !held.credential().is_empty() => self.replace_ticket(held),
            Some(Err(error)) => tracing::warn!("{error}; keeping the earlier ticket"),
            _ => {}
        }
    }

    /// The error for a name that edges refuse, with the likely cause.
    pub(crate) fn not_entitled(&self, name: &Name) -> Error {
        let held = self.config.current_ticket.get();
        let cause = match held.claims() {
            None if held.credential().is_empty() => "none was given",
            None => "this one names no folder",
            Some(claims) if !claims.covers(name) => "this one names other folders",
            Some(claims) if claims.expires() <= unix_time() => "this one has expired",
            Some(_) => "edges do not accept this one",
        };
        Error::NotEntitled { name: name.clone(), cause }
    }
}

/// Proves a new link's ticket in the background, and again on each later session of the link. So it has
/// its priority, and is rarely refused.
pub(crate) fn prove_soon(link: &Arc<EdgeLink>) {
    if link.ticket.claims().is_none_or(|claims| claims.signer().is_some()) {
        return;
    }
    let mut sessions = link.sessions();
    let link = Arc::downgrade(link);
    tokio::spawn(async move {
        while let Some(link) = link.upgrade() {
            let _ = prove(&link, None).await;
            drop(link);
            // `prove` has followed the link to its present session.
            sessions.mark_unchanged();
            if sessions.changed().await.is_err() {
                return;
            }
        }
    });
}

/// Lets a cache fetch the folder of `name` for a few minutes.
pub(crate) async fn lend(link: &Arc<EdgeLink>, name: &Name) -> Result<(), Fault> {
    let loan = link.ticket.loan_for(name, unix_time() + LOAN_TIME.as_secs());
    prove(link, Some(loan.ok_or(Fault::Refused(Refusal::NotEntitled))?)).await
}

/// Shows that this client has the key of the link's ticket.
pub(crate) async fn prove(link: &Arc<EdgeLink>, loan: Option<Loan>) -> Result<(), Fault> {
    let sessions = link.sessions();
    let exchange = async {
        loop {
            let challenge = link.ask(Ask::StrictChallenge).part().await?;
            let session = *sessions.borrow();
            let challenge = Challenge::decode(&challenge).ok_or(Invalid::Malformed)?.key;
            let proof =
                link.ticket.prove(challenge, loan).ok_or(Fault::Refused(Refusal::NotEntitled))?;
            let outcome = link.ask(Ask::Prove(proof)).part().await.map(drop);
            // A challenge holds only on the session that gave it.
            if *sessions.borrow() == session {
                return outcome;
            }
        }
    };
    timeout(PROOF_WAIT_MAX + 2 * link.held_for(), exchange).await.unwrap_or(Err(Fault::Withheld))
}
