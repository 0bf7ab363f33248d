//! A download that an outage has driven to a connection returns to datagrams.

use std::net::Ipv4Addr;
use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use ridgeline_client::{Client, Config};
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use super::smallest;
use crate::common::middlebox::{Middlebox, Treatment};
use crate::common::{Overlay, eventually, noise};

const NAME: &str = "/studio/patch";

/// A player who reads one file over and over from a lone edge, through a middlebox.
struct Scene {
    client: Client,
    reading: JoinHandle<()>,
    middlebox: Middlebox,
    began: Instant,
    _runtime: Runtime,
    overlay: Overlay,
}

impl Scene {
    fn start(treatment: Treatment) -> Self {
        let (overlay, patch) = (Overlay::start_with(smallest), noise(1, 20_000_000));
        overlay.publish(NAME, &patch);
        assert!(overlay.get(NAME, &["--via", "tcp"]).is_ok());
        let (runtime, mut config) =
            (Runtime::new().unwrap(), Config::of(overlay.config()).unwrap());
        let middlebox =
            Middlebox::start(Ipv4Addr::LOCALHOST.into(), config.edges[0].udp, treatment);
        let middlebox = runtime.block_on(middlebox);
        config.edges[0].udp = middlebox.address;
        let mut config = Config::new(config.anchor, config.edges);
        config.line_rate = NonZeroU64::new(2_000_000);
        config.timeout = Duration::from_secs(120);
        config.proxy.get_or_insert_default();
        let (client, began) = (Client::new(config).unwrap(), Instant::now());
        let reader = client.clone();
        let reading = runtime.spawn(async move {
            loop {
                let file = reader.get(&NAME.parse().unwrap()).await.unwrap();
                assert!(file.to_vec().await.unwrap() == patch);
            }
        });
        Self { client, reading, middlebox, began, _runtime: runtime, overlay }
    }

    fn await_more(&self, metric: &str, bytes: f64) {
        let sent = || self.overlay.metrics("edge-0").unwrap().sum(metric);
        let before = sent();
        eventually(&format!("{metric} has grown"), || {
            assert!(!self.reading.is_finished(), "the download has failed");
            sent() > before + bytes
        });
    }
}

#[test]
fn a_player_returns_to_datagrams_after_its_edge_has_stood_still() {
    let scene = Scene::start(Treatment::Pass);
    scene.await_more("udp_sent_bytes", 1e5);
    scene.overlay.pause("edge-0").unwrap();
    // After two dead links, the next avoids the data port.
    let mut had_one = scene.began;
    eventually("a third link is opened", || {
        let (now, links) = (Instant::now(), scene.client.usage().connections);
        had_one = if links < 2 { now } else { had_one };
        links >= 3
    });
    scene.overlay.resume("edge-0").unwrap();
    assert!(had_one.elapsed() > Duration::from_millis(1750), "the second link is given 2 s");
    scene.await_more("udp_sent_bytes", 2e6);
}

#[test]
fn a_player_returns_to_datagrams_that_were_blocked_for_longer_than_it_says_hello() {
    let scene = Scene::start(Treatment::Block);
    // At its rate that takes over 7 s, whatever the sockets hold.
    scene.await_more("serve_content_bytes", 2e7);
    scene.middlebox.set(Treatment::Pass);
    scene.await_more("udp_sent_bytes", 1e6);
}
