//! What a stolen edge's credential can take from cores and origins.

use std::time::Instant;

use futures_util::future::join_all;
use ridgeline_control::limits::{REQUEST_FRAME_BYTES_MAX, TURNS_PER_KEY};
use ridgeline_control::{Credential, Identity, Link, Purpose, dial};
use ridgeline_proof::limits::PUBLISHERS_MAX;
use ridgeline_proof::{Member, Role, SecretKey};
use ridgeline_wire::follow::{CatalogueRequest, SparseReply, SparseRequest};
use ridgeline_wire::served::{Amount, Item, ROWS_MAX, Served};

use crate::common::Overlay;

/// A small overlay, and an edge of it that exists only as a key.
async fn with_stolen_edge() -> (Overlay, Identity) {
    let overlay = Overlay::start_with(|plan| {
        (plan.registries, plan.origins, plan.cores, plan.edges) = (1, 1, 1, 1);
    });
    let (root, secret) = (overlay.config().root_key().unwrap(), SecretKey::generate());
    let members = overlay.operator().members().unwrap();
    let of_role = |role| members.iter().find(|member| member.role == role).unwrap().clone();
    let edge =
        Member { id: "edge-9".parse().unwrap(), key: secret.public(), ..of_role(Role::Edge) };
    let (record, replica) = (root.sign(&edge), of_role(Role::Registry).addresses.publish);
    let operator = Identity::operator(root.clone());
    let registry =
        ridgeline_registry_client::RegistryClient::new(operator, Vec::from_iter(replica));
    registry.set_member(record.clone()).await.unwrap();
    (overlay, Identity::new(root.public(), secret, Credential::Node(record)).unwrap())
}

async fn open(overlay: &Overlay, node: &str, edge: &Identity, purpose: Purpose) -> Link {
    dial(edge, overlay.node(node).unwrap().control, purpose).await.unwrap()
}

#[tokio::test]
async fn an_edge_saves_up_no_reports_and_sends_no_longer_one_than_an_honest_edge() {
    let (overlay, edge) = with_stolen_edge().await;
    let row: Served = ("nobody".parse().unwrap(), Item::Other, Amount::default());
    let send = async |mut link: Link, rows| link.call::<_, ()>(&vec![row.clone(); rows]).await;
    let link = async || open(&overlay, "core-0", &edge, Purpose::Served).await;
    let (longest, began) = (ROWS_MAX + PUBLISHERS_MAX, Instant::now());
    while send(link().await, longest).await.is_err() {
        assert!(began.elapsed().as_secs() < 60, "the core never admits the edge");
    }
    assert!(send(link().await, longest + 1).await.is_err());

    let links = join_all([(); 12].map(|()| link())).await;
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    let began = Instant::now();
    assert!(join_all(links.into_iter().map(|link| send(link, 1))).await.iter().all(Result::is_ok));
    assert!(began.elapsed().as_millis() >= 1500, "four go at once, and then four a second");
}

#[tokio::test]
async fn a_core_has_few_pages_under_way_for_one_edge() {
    let (overlay, edge) = with_stolen_edge().await;
    // The core holds each of these for a second, in case the entries come.
    let ahead = SparseRequest { positions: 0..1 << 40, gaps: Vec::new(), size: 1 << 40 };
    let request = CatalogueRequest::Page(ahead);
    let ask = async |mut link: Link| link.call::<_, SparseReply>(&request).await.is_ok();
    let link = async || open(&overlay, "core-0", &edge, Purpose::Catalogue).await;
    let began = Instant::now();
    while !ask(link().await).await {
        assert!(began.elapsed().as_secs() < 60, "the core never admits the edge");
    }
    let links = join_all((0..3 * TURNS_PER_KEY).map(|_| link())).await;
    let began = Instant::now();
    assert!(!join_all(links.into_iter().map(&ask)).await.contains(&false));
    assert!(began.elapsed().as_secs() >= 3, "all were under way at once");
}

#[tokio::test]
async fn an_origin_leaves_an_edges_long_frame_unread() {
    let (overlay, edge) = with_stolen_edge().await;
    let mut link = open(&overlay, "origin-0", &edge, Purpose::Repair).await;
    let _ = link.send_bytes(&vec![0xff; REQUEST_FRAME_BYTES_MAX]).await;
    assert!(link.recv_bytes().await.is_err());
    assert!((link.meter().bytes().unwrap() as usize) < REQUEST_FRAME_BYTES_MAX / 2);
}
