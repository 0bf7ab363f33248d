//! Hot content spreads over a region, and no edge can make use of that.

use std::collections::BTreeMap;

use ridgeline_client::{Client, Config};
use ridgeline_proof::Name;
use ridgeline_wire::Ask;

use crate::edge::{TestEdge, fetch, honestly};
use crate::overlay::{Answer, Overlay};
use crate::region::region;

const EDGES: usize = 8;
const PLAYERS: usize = 48;

fn say_hot(edge: &TestEdge) {
    edge.behave(|overlay, ask| match ask {
        Ask::Demand { .. } => Some(Ok(Answer::Record(vec![u8::MAX].into()))),
        _ => honestly(overlay, ask),
    });
}

/// How many new players each edge sent content to.
async fn served(config: &Config, download: impl AsyncFn(&Client)) -> BTreeMap<String, usize> {
    let mut served = BTreeMap::new();
    for _ in 0..PLAYERS {
        let client = Client::new(config.clone()).unwrap();
        download(&client).await;
        for (edge, _) in client.usage().by_edge {
            *served.entry(edge).or_default() += 1;
        }
    }
    served
}

/// A fair draw fails this once in 10⁹ runs.
fn is_spread(served: &BTreeMap<String, usize>) -> bool {
    served.values().all(|&players| players < PLAYERS * 5 / 8)
}

async fn open_and_read(client: &Client, name: &Name) {
    client.open(name).await.unwrap().read(..).unwrap().to_vec().await.unwrap();
}

#[tokio::test]
async fn a_file_spreads_from_the_first_ask_once_edges_say_that_it_is_in_demand() {
    let overlay = Overlay::default();
    let ((edges, config), (name, _)) = (region(&overlay, EDGES), overlay.publish("/studio/f", 99));
    let get = async |client: &Client| drop(fetch(client, &name).await.unwrap());
    assert!(!is_spread(&served(&config, get).await));
    edges.iter().for_each(say_hot);
    assert!(is_spread(&served(&config, get).await));
    assert!(is_spread(&served(&config, async |client| open_and_read(client, &name).await).await));
}

#[tokio::test]
async fn what_a_channel_points_to_spreads_with_its_folder_and_other_files_do_not() {
    let overlay = Overlay::default();
    let (_edges, config) = region(&overlay, EDGES);
    let [playlist, piece, replay] = ["/studio/live/list", "/studio/live/piece", "/studio/replay"]
        .map(|name| overlay.publish(name, 99).0);
    let channel = "/studio/now".parse().unwrap();
    overlay.point("/studio/now", playlist.as_str());
    for (name, is_hot) in [(&playlist, true), (&piece, true), (&replay, false)] {
        let view = async |client: &Client| {
            client.open(&client.channel(&channel).await.unwrap()).await.unwrap();
            fetch(client, name).await.unwrap();
        };
        assert_eq!(is_spread(&served(&config, view).await), is_hot, "{name}");
    }
}

#[tokio::test]
async fn an_edge_that_calls_everything_hot_gets_none_of_it() {
    let overlay = Overlay::default();
    let (edges, config) = region(&overlay, EDGES);
    let (name, _) = overlay.publish("/studio/f", 99);
    edges.iter().for_each(say_hot);
    let mut attracted = 0;
    for _ in 0..PLAYERS {
        fetch(&Client::new(config.clone()).unwrap(), &name).await.unwrap();
        for asks in edges.iter().map(TestEdge::take_asks) {
            let has_spoken = asks.iter().any(|ask| matches!(ask, Ask::Demand { .. }));
            attracted += usize::from(has_spoken && asks.iter().any(|ask| ask.as_run().is_some()));
        }
    }
    // On a loaded machine the other edge can be late, and is then rightly passed over.
    assert!(attracted < PLAYERS / 2, "{attracted}");
}
