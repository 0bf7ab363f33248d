//! Launchers that take content through nginx: an honest cache, one that nobody purges, and ones that lie.

use std::fs;
use std::net::SocketAddr;

use ridgeline_bench::peers::{Daemon, start_nginx};
use ridgeline_client::{Client, Config, Error};
use ridgeline_proof::limits::RUN_BYTES;
use ridgeline_traffic::http::Certificate;
use serde_json::Value;
use tokio::runtime::Runtime;
use walkdir::WalkDir;

use crate::common::{Overlay, eventually, noise};
use crate::overlay;

const PATCH: &str = "/studio/game/patch";

struct Cdn {
    url: String,
    _nginx: Daemon,
}

impl Cdn {
    /// A cache that all launchers ask first for the studio's names. `rules` go in its server's block.
    fn start(overlay: &mut Overlay, scheme: &str, rules: &str) -> Self {
        let place = crate::mirrors::place(overlay);
        let secure = SocketAddr::new(place.address.ip(), place.address.port() + 1);
        let Certificate { chain, key, .. } = Certificate::issue(&overlay.path("")).unwrap();
        let site = format!(
            "proxy_cache_path {:?} keys_zone=runs:1m;
            server {{
                listen {}; listen {secure} ssl; ssl_certificate {chain:?}; ssl_certificate_key {key:?};
                ssl_protocols TLSv1.2; access_log {:?};
                location / {{ proxy_cache runs; proxy_pass http://{}; }}
                {rules}
            }}",
            overlay.path("kept"),
            place.address,
            overlay.path("requests"),
            overlay.node("edge-0").unwrap().http.unwrap()
        );
        let (nginx, plain) = start_nginx(&overlay.path(""), &place, &site).unwrap();
        let url = format!("{scheme}://{}", if scheme == "https" { secure } else { plain });
        overlay.line(&format!("mirror add {url} --folder /studio --share 100")).succeeds();
        Self { url, _nginx: nginx }
    }

    /// What a command's report says that it has carried.
    fn bytes_in(&self, outcome: &Value) -> usize {
        let sources = outcome["report"]["edges"].as_array().unwrap().iter();
        let mut own = sources.filter(|it| it["id"] == self.url && it["transport"] == "mirror");
        own.next().map_or(0, |it| it["bytes"].as_u64().unwrap() as usize)
    }

    /// Downloads the patch, and gives the bytes of it that this has carried.
    fn get(&self, overlay: &Overlay, patch: &[u8]) -> usize {
        let _ = fs::remove_file(overlay.path("out"));
        let outcome = overlay.line(&format!("get {PATCH} -o out --range 0-")).succeeds();
        assert!(fs::read(overlay.path("out")).unwrap() == patch);
        self.bytes_in(&outcome)
    }

    /// On a busy machine it may be late, and is then rightly left for an edge.
    fn carries(&self, overlay: &Overlay, patch: &[u8]) {
        eventually("the mirror carries the patch", || self.get(overlay, patch) >= patch.len());
    }
}

fn with_a_patch() -> (Overlay, Vec<u8>) {
    let (overlay, patch) = (overlay(), noise(1, 3 * RUN_BYTES + 5000));
    overlay.publish(PATCH, &patch);
    (overlay, patch)
}

fn requests(overlay: &Overlay) -> String {
    fs::read_to_string(overlay.path("requests")).unwrap()
}

#[test]
fn a_game_is_installed_and_updated_by_https_until_the_mirror_is_removed() {
    let mut overlay = overlay();
    let cdn = Cdn::start(&mut overlay, "https", "");
    fs::create_dir(overlay.path("build")).unwrap();
    fs::write(overlay.path("build/empty"), b"").unwrap();
    let mut version = 0;
    let mut update = || {
        version += 1;
        let data = [noise(0, 3_000_000), noise(version, 500_000)].concat();
        fs::write(overlay.path("build/data.pak"), &data).unwrap();
        overlay
            .line(&format!("publish build /studio/{version} --channel /studio/stable"))
            .succeeds();
        let outcome = overlay.line("update /studio/stable game").succeeds();
        assert!(fs::read(overlay.path("game/data.pak")).unwrap() == data);
        cdn.bytes_in(&outcome)
    };
    update();
    eventually("the mirror carries an update", || update() >= 500_000);
    overlay.line(&format!("mirror remove {}", cdn.url)).succeeds();
    assert_eq!(update(), 0);
}

#[test]
fn what_a_mirror_has_kept_is_refused_once_it_is_retired_or_revoked() {
    let (mut overlay, patch) = with_a_patch();
    let cdn = Cdn::start(&mut overlay, "http", "");
    cdn.carries(&overlay, &patch);
    overlay.publish("/studio/other", &patch);
    let runtime = Runtime::new().unwrap();
    let client = Client::new(Config::load(overlay.config_path()).unwrap()).unwrap();
    let open = |name: &str| runtime.block_on(client.open(&name.parse().unwrap())).unwrap();
    let [retired, revoked] = [PATCH, "/studio/other"].map(open);
    let read = |file: &ridgeline_client::File| runtime.block_on(file.read(..).unwrap().to_vec());
    assert!(read(&revoked).unwrap() == patch);

    overlay.line(&format!("retire {PATCH}")).succeeds();
    eventually("the open file is gone", || matches!(read(&retired), Err(Error::NotFound(_))));
    assert_eq!(overlay.get(PATCH, &[]), Err(3));
    overlay.revoke_key();
    eventually("the open file is revoked", || matches!(read(&revoked), Err(Error::Revoked(_))));
    assert_eq!(overlay.get("/studio/other", &[]), Err(4));
}

#[test]
fn a_mirror_that_misbehaves_costs_only_time() {
    let (mut overlay, patch) = with_a_patch();
    let runs = "location /.ridgeline/runs/";
    for rules in [
        format!("{runs} {{ return 200 '<html>Sorry</html>'; }}"),
        format!("{runs} {{ return 503; }}"),
        format!("{runs} {{ return 302 /elsewhere; }}"),
        // Every run is the first.
        r"rewrite ^(.*)-\d+-(\d)$ $1-0-$2;".to_owned(),
        "add_header Content-Encoding gzip;".to_owned(),
        "limit_rate 100;".to_owned(),
    ] {
        let cdn = Cdn::start(&mut overlay, "http", &rules);
        let runs_before = requests(&overlay).matches("/runs/").count();
        eventually("it was asked", || {
            cdn.get(&overlay, &patch);
            requests(&overlay).matches("/runs/").count() > runs_before
        });
        overlay.line(&format!("mirror remove {}", cdn.url)).succeeds();
    }
    assert!(!requests(&overlay).contains("GET /elsewhere"));
}

#[test]
fn a_mirror_that_ignores_ranges_and_has_poisoned_addresses_still_carries_all() {
    let (mut overlay, patch) = with_a_patch();
    // The first address of run 1 has run 2, and that of run 2 an error page.
    let rules = "max_ranges 0; rewrite ^(.*)-1-0$ $1-2-1; location ~ -2-0$ { return 404; }";
    let cdn = Cdn::start(&mut overlay, "http", rules);
    cdn.carries(&overlay, &patch);
    overlay.line(&format!("get {PATCH} -o part --range 2000000-2000009")).succeeds();
    assert_eq!(fs::read(overlay.path("part")).unwrap(), patch[2_000_000..2_000_010]);
}

#[test]
fn a_mirror_keeps_no_secret_in_the_clear_and_hears_of_nothing_that_is_paid_for() {
    let (mut overlay, secret) = (overlay(), noise(2, 3 * RUN_BYTES));
    overlay.publish("/studio/dlc/maps", &secret);
    overlay.line("ticket key login.pem --public login.pub").succeeds();
    overlay
        .line("publisher set studio --ticket-keys login.pub --require-ticket /studio/dlc/")
        .succeeds();
    let cdn = Cdn::start(&mut overlay, "http", "");
    let ticket = overlay.line("ticket mint ann --names /studio/dlc --key login.pem").succeeds();
    let ticket = ["--ticket", ticket["ticket"].as_str().unwrap()];
    assert!(overlay.get("/studio/dlc/maps", &ticket).unwrap() == secret);
    assert_eq!(overlay.get("/studio/dlc/maps", &[]), Err(6));

    fs::write(overlay.path("beta"), &secret).unwrap();
    overlay.line("secret new beta.secret").succeeds();
    overlay.line("publish beta /studio/beta --secret beta.secret").succeeds();
    eventually("the mirror carries the secret build", || {
        let _ = fs::remove_file(overlay.path("out"));
        let outcome = overlay.line("get /studio/beta --secret beta.secret -o out").succeeds();
        assert!(fs::read(overlay.path("out")).unwrap() == secret);
        cdn.bytes_in(&outcome) >= secret.len()
    });
    let files = WalkDir::new(overlay.path("kept")).into_iter().flatten();
    let kept = Vec::from_iter(files.flat_map(|file| fs::read(file.path())).flatten());
    assert!(kept.len() > RUN_BYTES && !kept.windows(32).any(|it| it == &secret[100..132]));
    assert!(!requests(&overlay).contains("dlc"));
}
