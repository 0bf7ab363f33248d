//! A name that was freed and bound to other bytes, and an edge that shows the old binding, whose
//! key is still valid.

use std::time::Duration;

use futures_util::future::join_all;
use ridgeline_client::{Client, Error, Name};
use ridgeline_wire::{Ask, Refusal};

use crate::edge::{TestEdge, client, fetch, honestly, impatient};
use crate::overlay::{Overlay, SEGMENT};
use crate::region::region;

const NEW: &[u8] = b"the right build";

/// Makes `liar` show the name's first binding, and serve the bytes of that if it `has_them`.
fn free(overlay: &Overlay, liar: &TestEdge, length: usize, key: u32, has_them: bool) -> Name {
    let (before, (name, _)) = (Overlay::default(), overlay.publish("/studio/f", length));
    before.publish("/studio/f", length);
    overlay.retire(&name);
    overlay.sign("/studio/f", NEW, key);
    liar.behave(move |overlay, ask| match ask {
        Ask::Entry { catalogue_size, .. } => Some(overlay.entry(0, *catalogue_size)),
        Ask::Run { .. } if has_them => honestly(&before, ask),
        Ask::Run { .. } => Some(Err(Refusal::Busy)),
        _ => honestly(overlay, ask),
    });
    name
}

#[tokio::test]
async fn one_edge_cannot_keep_a_download_from_the_new_bytes() {
    let case = async |(liar, length, key, has_them): (usize, usize, u32, bool)| {
        let overlay = Overlay::default();
        let (edges, config) = region(&overlay, 2);
        let name = free(&overlay, &edges[liar], length, key, has_them);
        let got = fetch(&Client::new(config).unwrap(), &name).await;
        assert_eq!(got.unwrap(), NEW, "{length} bytes from {liar}");
    };
    for liar in 0..2 {
        let cases = [(0, 1, true), (100, 1, true), (100, 2, true), (3 * SEGMENT, 1, false)];
        join_all(cases.map(|(length, key, has_them)| case((liar, length, key, has_them)))).await;
    }
}

#[tokio::test]
async fn one_edge_cannot_revoke_a_release_that_was_published_again() {
    let overlay = Overlay::default();
    let (edges, config) = region(&overlay, 2);
    let release = overlay.publish_release("/studio/1");
    overlay.retire(&release);
    overlay.sign("/studio/1", NEW, 1);
    for liar in 0..2 {
        edges[1 - liar].behave(honestly);
        edges[liar].behave(|overlay, ask| match ask {
            Ask::Entry { catalogue_size, .. } => Some(overlay.entry(0, *catalogue_size)),
            _ => honestly(overlay, ask),
        });
        let file = Client::new(config.clone()).unwrap().open(&release).await.unwrap();
        assert_eq!(file.len(), NEW.len() as u64);
    }
}

#[tokio::test]
async fn one_edge_cannot_fail_a_read_of_the_new_bytes() {
    for liar in 0..2 {
        let overlay = Overlay::default();
        let (edges, config) = region(&overlay, 2);
        let name = free(&overlay, &edges[liar], 100, 1, false);
        edges[1 - liar].state().greets_after = Duration::from_millis(150);
        let file = Client::new(config).unwrap().open(&name).await.unwrap();
        assert_eq!(file.len(), NEW.len() as u64, "from {liar}");
        assert_eq!(file.read(..).unwrap().to_vec().await.unwrap(), NEW);
    }
}

/// Opens and reads the name twice, as a player whose region has only the liar.
async fn open_and_read(honest_after: Duration) -> (Result<Vec<u8>, Error>, Result<Vec<u8>, Error>) {
    let overlay = Overlay::default();
    let (liar, honest) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    let name = free(&overlay, &liar, 100, 1, false);
    honest.state().greets_after = honest_after;
    let client = client(&[&liar, &honest]);
    let read = async || client.open(&name).await?.read(..)?.to_vec().await;
    (read().await, read().await)
}

#[tokio::test]
async fn a_file_that_was_opened_by_the_old_binding_is_worth_opening_again() {
    let (first, second) = open_and_read(Duration::from_secs(2)).await;
    assert!(matches!(first, Ok(_) | Err(Error::Unavailable { .. })), "{first:?}");
    assert_eq!(second.unwrap(), NEW);
}

#[tokio::test]
async fn an_edge_with_the_new_bytes_is_not_called_a_liar_before_it_is_heard() {
    let overlay = Overlay::default();
    let (liar, honest) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    let name = free(&overlay, &liar, 100, 1, false);
    honest.behave(|overlay, ask| match ask {
        Ask::Entry { .. } => Some(Err(Refusal::Busy)),
        _ => honestly(overlay, ask),
    });
    // The first edge then sends neither bytes nor refusals, so the error is about the second.
    let file = impatient(&[&liar, &honest]).open(&name).await.unwrap();
    liar.behave(|overlay, ask| match ask {
        Ask::Entry { catalogue_size, .. } => Some(overlay.entry(0, *catalogue_size)),
        Ask::Run { .. } => None,
        _ => honestly(overlay, ask),
    });
    let error = file.read(..).unwrap().to_vec().await.unwrap_err().to_string();
    assert!(!error.contains("false data"), "{error}");
}

#[tokio::test]
async fn a_regions_only_edge_cannot_fail_a_read_of_the_new_bytes() {
    assert_eq!(open_and_read(Duration::ZERO).await.0.unwrap(), NEW);
}
