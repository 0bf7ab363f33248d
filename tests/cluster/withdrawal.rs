//! An edge stops serving a retired name, whatever it has missed or begun, and serves on through a
//! change of key.

use std::io;
use std::time::{Duration, Instant};

use ridgeline_proof::limits::REVOCATION_WINDOW;
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::task::JoinHandle;

use crate::common::{Overlay, eventually, noise};
use crate::succession::download;

const LEAK: &str = "/studio/leak";

fn start(bytes: &[u8]) -> Overlay {
    let overlay =
        Overlay::start_with(|it| (it.registries, it.origins, it.cores, it.edges) = (1, 1, 1, 1));
    overlay.publish(LEAK, bytes);
    overlay
}

fn metric(overlay: &Overlay, id: &str, name: &str) -> f64 {
    overlay.metrics(id).unwrap().sum(name)
}

/// A slow download of [`LEAK`] that has had its first bytes.
struct Download {
    runtime: Runtime,
    slow: watch::Sender<bool>,
    task: JoinHandle<io::Result<Vec<u8>>>,
}

impl Download {
    fn begin(overlay: &Overlay) -> Self {
        let (runtime, edge) = (Runtime::new().unwrap(), overlay.node("edge-0").unwrap().http);
        let ((slow, is_slow), (begun, first)) = (watch::channel(true), std::sync::mpsc::channel());
        let task = download(edge.unwrap(), LEAK, is_slow, move || _ = begun.send(()));
        let task = runtime.spawn(task);
        first.recv().unwrap();
        Self { runtime, slow, task }
    }

    fn finish(self) -> io::Result<Vec<u8>> {
        self.slow.send_replace(false);
        self.runtime.block_on(self.task).unwrap()
    }
}

#[test]
fn an_edge_that_slept_through_a_retire_and_a_compaction_neither_serves_nor_keeps_the_name() {
    let overlay = start(&noise(1, 1_000_000));
    assert_eq!(overlay.curl("edge-0", LEAK, &[]).0, 200);
    overlay.pause("edge-0").unwrap();
    overlay.line("retire /studio/leak --now").succeeds();
    let retired = Instant::now();
    std::fs::create_dir(overlay.path("nightly")).unwrap();
    for number in 0..1000 {
        std::fs::write(overlay.path(&format!("nightly/{number}")), number.to_string()).unwrap();
    }
    overlay.line("publish nightly /studio/nightly").succeeds();
    overlay.line("retire /studio/nightly --recursive --now").succeeds();
    eventually("the core has compacted", || {
        metric(&overlay, "core-0", "follower_compactions") > 0.0
            && retired.elapsed() > REVOCATION_WINDOW
    });

    overlay.resume("edge-0").unwrap();
    eventually("the edge knows", || {
        let status = overlay.curl("edge-0", LEAK, &[]).0;
        assert_ne!(status, 200, "{:?} after the retire", retired.elapsed());
        status == 404
    });
    assert_eq!(metric(&overlay, "edge-0", "relay_memory_cache_bytes"), 0.0);
}

#[test]
fn a_retire_ends_a_download_which_brings_nothing_back_into_memory() {
    let bytes = noise(1, 20_000_000);
    let overlay = start(&bytes);
    assert_eq!(overlay.curl("edge-0", LEAK, &[]).0, 200);
    let download = Download::begin(&overlay);
    overlay.line("retire /studio/leak --now").succeeds();
    eventually("the edge knows", || overlay.curl("edge-0", LEAK, &["-r0-0"]).0 == 404);
    let ended = download.finish().map(|got| got.len()).map_err(|error| error.kind());
    assert_eq!(ended, Err(io::ErrorKind::ConnectionReset));
    eventually("it is purged", || metric(&overlay, "edge-0", "relay_memory_cache_bytes") == 0.0);

    overlay.publish_purged(LEAK, &bytes);
    assert!(overlay.curl("edge-0", LEAK, &[]) == (200, bytes));
}

#[test]
fn replacing_a_key_fails_no_download_and_no_request() {
    let bytes = noise(1, 48_000_000);
    let overlay = start(&bytes);
    let download = Download::begin(&overlay);
    std::thread::scope(|scope| {
        let replacing = scope.spawn(|| {
            overlay.line("key add studio").succeeds();
            overlay.line("key resign --all").succeeds();
            overlay.revoke_key();
            std::thread::sleep(Duration::from_secs(2));
        });
        // Each of these is a miss, and so needs every hop to agree on the key.
        for first in (8_000_000..bytes.len() - 10).step_by(100_000) {
            let got = overlay.curl("edge-0", LEAK, &[&format!("-r{first}-{}", first + 9)]);
            assert_eq!(got, (206, bytes[first..first + 10].to_vec()));
            if replacing.is_finished() {
                break;
            }
        }
    });
    assert!(download.finish().unwrap() == bytes);
}
