//! The links of cores and origins: rounds and catalogue pages.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use ridgeline_control::{Credential, Link, LinkReader, LinkWriter, Purpose, within};
use ridgeline_durable::blocking;
use ridgeline_proof::catalogue::compaction::Compaction;
use ridgeline_proof::catalogue::withdrawals::SignedWithdrawals;
use ridgeline_proof::{Budget, Label, Member, Role, TablesHead, codec};
use ridgeline_wire::follow::{
    BindingsReply, BindingsRequest, CatalogueRequest, Elsewhere, PageRequest, Round, RoundReply,
    RoundRequest, SeatingReply, SeatingReport, SparseReply, SparseRequest, WithdrawalsReply,
    encode_compaction, encode_gaps,
};
use tokio::sync::{Semaphore, mpsc, oneshot};

use super::compactions;
use super::rounds::{self, Attested, Waiter};
use crate::cosign::Subject;
use crate::limits::{
    BULK_THREADS, LOCAL_ROUNDS_PER_SECOND, PAGES_PER_MEMBER_MAX, ROUND_NONCES_MAX,
    ROUNDS_PER_SECOND, ROUNDS_PIPELINED_MAX, TRANSFER_TIMEOUT,
};
use crate::metrics::DropReason;
use crate::node::Node;

/// What one member may use, over all of its links.
struct Allowance {
    rounds: Mutex<Budget>,
    local_rounds: Mutex<Budget>,
    pages: Semaphore,
}

/// A round that is under way, and the tables that its asker holds.
type Pending = (oneshot::Receiver<Attested>, TablesHead);

pub(super) struct Followers {
    node: Arc<Node>,
    waiting: mpsc::Sender<Waiter>,
    waiting_locally: mpsc::Sender<Waiter>,
    /// One for each id that the operator has signed.
    allowances: Mutex<HashMap<Label, Arc<Allowance>>>,
    readers: Semaphore,
    compaction: compactions::Latest,
}

impl Followers {
    pub(super) fn start(node: Arc<Node>) -> Self {
        let (waiting, queue) = mpsc::channel(ROUND_NONCES_MAX);
        tokio::spawn(rounds::run(node.clone(), queue));
        let (waiting_locally, queue) = mpsc::channel(ROUND_NONCES_MAX);
        tokio::spawn(rounds::run_local(node.clone(), queue, waiting.clone()));
        let compaction = compactions::Latest::default();
        tokio::spawn(compactions::run(node.clone(), compaction.clone()));
        Self {
            node,
            compaction,
            waiting,
            waiting_locally,
            allowances: Mutex::default(),
            readers: Semaphore::new(BULK_THREADS),
        }
    }

    pub(super) async fn serve_rounds(&self, peer: &Member, link: Link) -> Result<(), DropReason> {
        let (purpose, asker, (reader, writer)) = (link.purpose(), link.allowance(), link.split());
        let (pending, in_order) = mpsc::channel(ROUNDS_PIPELINED_MAX);
        tokio::select! {
            biased;
            ended = self.take_nonces(peer, purpose, reader, pending) => ended,
            ended = self.answer_nonces(peer.role, &asker, writer, in_order) => ended,
        }
    }

    pub(super) async fn serve_pages(
        &self,
        peer: &Member,
        mut link: Link,
    ) -> Result<(), DropReason> {
        loop {
            let request = codec::decode(&link.recv_bytes().await?);
            let request = request.or(Err(DropReason::Malformed))?;
            let kind = match request {
                CatalogueRequest::Page(_) => "page",
                CatalogueRequest::Compaction { .. } | CatalogueRequest::Gaps { .. } => "compaction",
                CatalogueRequest::Withdrawals(_) => "withdrawals",
                CatalogueRequest::Bindings(_) => "bindings",
                CatalogueRequest::Replicas => "replicas",
                CatalogueRequest::Seating(_) => "seating",
            };
            let allowance = self.admit(peer, kind)?;
            let _in_memory = allowance.pages.acquire().await;
            let reply = match request {
                CatalogueRequest::Page(request) => self.page(request).await,
                CatalogueRequest::Gaps { size, skipped } => {
                    encode_gaps(self.compaction.load_full().as_deref(), size, skipped)
                }
                CatalogueRequest::Compaction { after } => {
                    let latest = self.compaction.load_full().filter(|latest| latest.size() > after);
                    encode_compaction(latest.as_deref().map(Compaction::signed))
                }
                CatalogueRequest::Withdrawals(request) => {
                    codec::encode(&self.withdrawals(request).await)
                }
                CatalogueRequest::Bindings(request) => codec::encode(&self.bindings(request).await),
                CatalogueRequest::Replicas => codec::encode::<[()]>(&[]),
                CatalogueRequest::Seating(report) => codec::encode(&self.seating(peer, report)),
            };
            link.meter().while_moving(TRANSFER_TIMEOUT, link.send_bytes(&reply)).await?;
        }
    }

    async fn take_nonces(
        &self,
        peer: &Member,
        purpose: Purpose,
        mut reader: LinkReader,
        pending: mpsc::Sender<Pending>,
    ) -> Result<(), DropReason> {
        loop {
            let request: RoundRequest = reader.recv().await?;
            let now = self.node.now();
            let (wait, queue) = match purpose {
                Purpose::LocalRounds => {
                    let allowance = self.admit(peer, "local_round")?;
                    (allowance.local_rounds.lock().reserve(now), &self.waiting_locally)
                }
                _ => (self.admit(peer, "round")?.rounds.lock().reserve(now), &self.waiting),
            };
            if !wait.is_zero() {
                tokio::time::sleep(wait).await;
            }
            let (waiter, attested) = oneshot::channel();
            pending.send((attested, request.have)).await.or(Err(DropReason::Closed))?;
            queue.send((request.nonce, waiter)).await.or(Err(DropReason::Stopping))?;
        }
    }

    async fn answer_nonces(
        &self,
        role: Role,
        asker: &ridgeline_control::Allowance,
        mut writer: LinkWriter,
        mut in_order: mpsc::Receiver<Pending>,
    ) -> Result<(), DropReason> {
        while let Some((attested, have)) = in_order.recv().await {
            let allowed = attested.await.ok().filter(|(attestation, _)| attestation.is_for(role));
            let Some((attestation, tables)) = allowed else {
                within(TRANSFER_TIMEOUT, writer.send::<RoundReply>(&Err(self.elsewhere()))).await?;
                continue;
            };
            let is_long = tables.is_far_ahead_of(&have);
            let reply = move || {
                let changes = tables.changes_since(&have);
                RoundReply::Ok(Round { attestation, changes })
            };
            if is_long {
                writer.send_long(asker, TRANSFER_TIMEOUT, reply).await?;
            } else {
                writer.meter().while_moving(TRANSFER_TIMEOUT, writer.send(&reply())).await?;
            }
        }
        Ok(())
    }

    /// Any replica that has got far enough can answer, since the asker checks the page against
    /// its own bulletin.
    async fn page(&self, request: SparseRequest) -> Vec<u8> {
        let (SparseRequest { positions, gaps, size }, elsewhere) = (request, self.elsewhere());
        if self.node.joined().is_none() {
            return codec::encode::<SparseReply>(&Err(elsewhere));
        }
        let (state, _reading) = (self.node.state.clone(), self.readers.acquire().await);
        let read = move || state.catalogue().sparse_page(positions, &gaps, size).or(Err(elsewhere));
        blocking(move || codec::encode::<SparseReply>(&read())).await
    }

    /// The statement names the catalogue's head, so it too misleads nobody, whatever this replica lacks.
    async fn withdrawals(&self, PageRequest { from, size }: PageRequest) -> WithdrawalsReply {
        self.node.joined()?;
        let node = &self.node;
        let Credential::Node(replica) = node.identity.credential() else { return None };
        let withdrawals = {
            let _reading = self.readers.acquire().await;
            let state = node.state.clone();
            blocking(move || state.catalogue().withdrawals(from, size)).await.ok()?
        };
        let signer = (node.identity.secret(), replica.clone());
        let signed = SignedWithdrawals::sign(signer, &withdrawals);
        let Some(seating) = node.state.ledger().seats().in_force.clone() else {
            return Some(signed);
        };
        let subject = Subject::Withdrawals { positions: withdrawals.positions.clone(), size };
        let cosignatures = node.gather_cosignatures(&seating, &subject, &withdrawals).await?;
        Some(signed.with(Some(cosignatures)))
    }

    /// As for a page, the asker checks each proof against its own bulletin.
    async fn bindings(&self, BindingsRequest { size, names }: BindingsRequest) -> BindingsReply {
        if self.node.joined().is_none() {
            return BindingsReply::default();
        }
        let (state, _reading) = (self.node.state.clone(), self.readers.acquire().await);
        blocking(move || {
            let positions: Result<Vec<_>, _> = state.read(|_, index| {
                names.iter().map(|&(_, position)| index.bound_again(position, size)).collect()
            });
            BindingsReply(state.catalogue().prove_some(positions.into_iter().flatten(), size))
        })
        .await
    }

    fn seating(&self, peer: &Member, report: SeatingReport) -> SeatingReply {
        let directory = &self.node.directory;
        if peer.role == Role::Origin && directory.learn_seating(report.latest.as_ref()).is_ok() {
            directory.hear_origin(peer, report.latest.filter(|_| report.is_stored));
        }
        self.node.state.ledger().seats().latest().cloned()
    }

    fn admit(&self, peer: &Member, kind: &'static str) -> Result<Arc<Allowance>, DropReason> {
        // The witness may know more than a replica that has yet to catch up.
        let is_admitted = self.node.state.ledger().tables.admits(peer)
            && self.node.witness.latest().is_none_or(|state| state.tables.admits(peer));
        if peer.role == Role::Edge || !is_admitted {
            let why = "it is expelled, has a newer key, or is an edge";
            ridgeline_control::warn_refused("control", &peer.id, why);
            return Err(DropReason::NotAdmitted);
        }
        self.node.metrics.count_request(kind);
        let fresh = || {
            let [rounds, local_rounds] = [ROUNDS_PER_SECOND, LOCAL_ROUNDS_PER_SECOND]
                .map(|rate| Mutex::new(Budget::new(rate, rate)));
            Arc::new(Allowance {
                rounds,
                local_rounds,
                pages: Semaphore::new(PAGES_PER_MEMBER_MAX),
            })
        };
        Ok(self.allowances.lock().entry(peer.id.clone()).or_insert_with(fresh).clone())
    }

    fn elsewhere(&self) -> Elsewhere {
        Elsewhere { leader: self.node.other_leader().map(|leader| leader.id) }
    }
}
