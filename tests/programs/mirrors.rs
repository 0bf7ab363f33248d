//! Stock nginx and Varnish in front of an edge, with no rule about what to keep.

use std::net::SocketAddr;
use std::process::Command;

use ridgeline_bench::peers::{Daemon, Place, start_nginx};
use ridgeline_client::{Client, Config, for_caches};
use ridgeline_proof::limits::{NAME_BYTES_MAX, RUN_BYTES};
use ridgeline_wire::mirror::{CHECK_PATH, RunAddress};

use crate::common::{Overlay, eventually, noise};
use crate::{overlay, program};

/// On loopback. The port after its own is free too.
pub fn place(overlay: &mut Overlay) -> Place {
    let address = ([127, 0, 0, 1], overlay.claim_ports().unwrap()).into();
    Place { cores: Vec::new(), workers: 1, address, wrapper: Vec::new() }
}

fn edge(overlay: &Overlay) -> SocketAddr {
    overlay.node("edge-0").unwrap().http.unwrap()
}

#[test]
fn nginx_keeps_runs_and_no_refusal() {
    let mut overlay = overlay();
    let place = place(&mut overlay);
    let site = format!(
        "proxy_cache_path cache keys_zone=runs:1m;
        server {{ listen {}; location / {{ proxy_cache runs; proxy_pass http://{}; }} }}",
        place.address,
        edge(&overlay)
    );
    let (_nginx, address) = start_nginx(&overlay.path(""), &place, &site).unwrap();
    keeps_runs_and_no_refusal(&overlay, address);
}

#[test]
fn varnish_keeps_runs_and_no_refusal() {
    let (mut overlay, folder) = (overlay(), tempfile::tempdir().unwrap());
    let place = place(&mut overlay);
    let mut command = Command::new("/usr/sbin/varnishd");
    command.args(["-j", "none", "-F", "-T", "none", "-n"]).arg(folder.path().join("state"));
    command.args(["-a", &place.address.to_string(), "-b", &edge(&overlay).to_string()]);
    let varnish = Daemon::start(folder, &place, &command).unwrap();
    let (_varnish, address) = varnish.serving(place.address).unwrap();
    keeps_runs_and_no_refusal(&overlay, address);
}

fn first_address(overlay: &Overlay, name: &str) -> RunAddress {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(Config::load(overlay.config_path()).unwrap()).unwrap();
        RunAddress::of(for_caches::bound(&client.open(&name.parse().unwrap()).await.unwrap()), 0)
    })
}

fn keeps_runs_and_no_refusal(overlay: &Overlay, cache: SocketAddr) {
    let url = format!("http://{cache}");
    let get = |path: &str, options: &[&str]| {
        let mut curl = program(overlay, "curl");
        curl.args(["-sS", "-w", "%{http_code}", &format!("{url}{path}")]).args(options);
        let mut body = curl.output().unwrap().stdout;
        let status = body.split_off(body.len() - 3);
        (String::from_utf8(status).unwrap(), body)
    };
    let is_known = || {
        let check: serde_json::Value = serde_json::from_slice(&get(CHECK_PATH, &[]).1).unwrap();
        check["mirror"] == url
    };
    let fetched = || overlay.metrics("edge-0").unwrap().sum_where("mirror_runs", "mirror", &url);

    let bytes = noise(1, RUN_BYTES);
    let longest = format!("/s/{}", "%".repeat(NAME_BYTES_MAX - 3));
    overlay.add_publisher("s").unwrap();
    let addresses = ["/s/é + 1/a=b?.pak", &longest].map(|name| {
        overlay.publish(name, &bytes);
        first_address(overlay, name)
    });
    assert!(!is_known());
    for address in &addresses {
        assert_eq!(get(&address.to_path(), &[]).0, "404");
    }

    overlay.line(&format!("mirror add {url} --folder /s")).succeeds();
    eventually("the edge knows the mirror", is_known);
    for address in &addresses {
        let path = address.to_path();
        let (_, whole) = overlay.curl("edge-0", &path, &["--interface", "127.0.0.2"]);
        assert!(whole.ends_with(&bytes));
        assert!(get(&path, &["-r", "100-199"]) == ("206".into(), whole[100..200].to_vec()));
        // A cache may answer before it has stored the run.
        eventually("the run is kept", || {
            let before = fetched();
            assert!(get(&path, &[]) == ("200".into(), whole.clone()));
            fetched() == before
        });
        let before = fetched();
        assert!(get(&address.next_copy().unwrap().to_path(), &[]).1 == whole);
        assert_eq!(fetched(), before + 1.0);
    }
}
