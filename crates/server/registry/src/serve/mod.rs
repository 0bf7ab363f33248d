//! The two ports: members on `control`, and anyone with a credential on `publish`.

mod accounts;
mod backlog;
mod changes;
mod checks;
mod compactions;
mod detour;
mod expiry;
mod expiry_search;
mod followers;
mod intake;
mod lines;
mod outlook;
mod paid_bases;
mod parts;
mod readings;
mod requests;
mod right_of_way;
mod room;
mod rounds;
mod secrecy;
mod served;
mod staged;
mod witnessing;

use std::sync::Arc;

use ridgeline_control::{Link, LinkError, Listener, Purpose};
use tokio::sync::Semaphore;

pub(crate) use self::checks::Checker;
pub(crate) use self::expiry::{Ages, carry_ages, sign_age};
use self::followers::Followers;
pub(crate) use self::lines::Lines;
use self::requests::Desk;
pub(crate) use self::room::Demand;
use crate::limits::BULK_THREADS;
use crate::metrics::DropReason;
use crate::node::Node;
use crate::raft;
use crate::state::{ImageWriter, SumsWriter};
use crate::transfer::{send_end, send_piece, send_pieces};

pub(crate) async fn control(node: Arc<Node>, listener: Listener) {
    let followers = Arc::new(Followers::start(node.clone()));
    let report_threads = Arc::new(Semaphore::new(BULK_THREADS));
    tokio::spawn(served::keep(node.clone()));
    tokio::spawn(expiry::run(node.clone()));
    accept(node, listener, |node, link| {
        let (followers, report_threads) = (followers.clone(), report_threads.clone());
        async move {
            let peer = link.peer().member().ok_or(DropReason::NotAdmitted)?.clone();
            match link.purpose() {
                // Checked here too, so that no other member can make us read a large frame.
                Purpose::Raft if node.directory.admits_replica(&peer) => {
                    raft::server::serve(&node, &peer, link).await
                }
                Purpose::Rounds | Purpose::LocalRounds => followers.serve_rounds(&peer, link).await,
                Purpose::Catalogue => followers.serve_pages(&peer, link).await,
                Purpose::Witness => Ok(node.witness.serve(link).await?),
                Purpose::Served => served::take(&node, &report_threads, &peer, link).await,
                _ => Err(DropReason::NotAdmitted),
            }
        }
    })
    .await;
}

pub(crate) async fn publish(node: Arc<Node>, listener: Listener) {
    let desk = Arc::new(Desk::new(node.clone()));
    tokio::spawn(desk.clone().bind_staged());
    accept(node, listener, |node, mut link| {
        let desk = desk.clone();
        async move {
            match link.purpose() {
                Purpose::Detour => return detour::carry(&node, link).await,
                Purpose::Revocation => return Ok(node.witness.serve_revocation(link).await?),
                Purpose::Proxy => detour::arrive(&node, &mut link).await?,
                _ => {}
            }
            desk.serve(link).await
        }
    })
    .await;
}

async fn accept<F>(node: Arc<Node>, mut listener: Listener, serve: impl Fn(Arc<Node>, Link) -> F)
where
    F: Future<Output = Result<(), DropReason>> + Send + 'static,
{
    loop {
        let (node, link) = (node.clone(), listener.accept().await);
        let served = serve(node.clone(), link);
        tokio::spawn(async move {
            node.metrics.count_end(served.await.err().unwrap_or(DropReason::Closed));
        });
    }
}

/// Sends a whole image, followed by the sums of what was served.
async fn send_backup(link: &mut Link, node: Arc<Node>) -> Result<(), LinkError> {
    let state = node.state.clone();
    let mut image = ImageWriter::new(state.ledger(), 0);
    send_pieces(link, move || state.image_piece(&mut image)).await?;
    if let Some(mut source) = raft::usage::better_sums(&node).await {
        send_piece(link, SumsWriter::START.into()).await?;
        let mut has_more = true;
        while has_more {
            let page = raft::usage::next_page(&mut source).await;
            has_more = page.as_ref().is_ok_and(|page| !page.is_last());
            send_piece(link, SumsWriter::piece(page).into()).await?;
        }
    } else {
        let mut sums = SumsWriter::New;
        send_pieces(link, move || Ok(sums.next(&node.served))).await?;
    }
    send_end(link).await
}
