//! A CDN, made of nginx: caches in each region that speak HTTPS at one address, and shields between
//! them and the edges. They have no rule for Ridgeline's addresses, and go by its headers.

use anyhow::Result;
use ridgeline_bench::peers::{Daemon, Place, start_nginx};
use ridgeline_traffic::http::Certificate;

use crate::cast::{Cast, Host, Kind, MIRROR_ADDRESS};
use crate::nginx;
use crate::nodes::HTTP_PORT;
use crate::site::Site;

pub fn url() -> String {
    format!("https://{MIRROR_ADDRESS}")
}

/// Starts this machine's. They end with this thread.
pub fn start(site: &Site) -> Result<Vec<Daemon>> {
    let one = |host: &Host| {
        let address = nginx::address(host);
        let mut listen = format!("listen {address} backlog=4096;");
        if host.kind == Kind::Mirror {
            let home = site.folders.home(host);
            std::fs::create_dir_all(&home)?;
            let Certificate { chain, key, .. } = Certificate::issue(&home)?;
            listen += &format!(
                "listen {MIRROR_ADDRESS}:443 ssl backlog=4096; ssl_protocols TLSv1.2 TLSv1.3;
                ssl_certificate {chain:?}; ssl_certificate_key {key:?};"
            );
        }
        let place = Place { cores: Vec::new(), workers: 1, address, wrapper: Vec::new() };
        let settings = cache(site.cast, host, &listen);
        Ok(site.net.at(host, || start_nginx(site.folders.scratch(), &place, &settings))??.0)
    };
    site.own(|kind| matches!(kind, Kind::Shield | Kind::Mirror)).into_iter().map(one).collect()
}

/// The first shield takes the edges of its region in turn, and gives up on a frozen one before its own askers give up.
fn cache(cast: &Cast, host: &Host, listen: &str) -> String {
    let (parents, patience) = match cast.shield_of(host) {
        Some(shield) => (format!("server {} max_fails=0;", nginx::address(shield)), 30),
        None => {
            let edges = cast.in_region(Kind::Edge, host.region);
            (edges.map(|edge| format!("server {}:{HTTP_PORT};", edge.address())).collect(), 5)
        }
    };
    format!(
        r#"proxy_cache_path cache keys_zone=runs:8m inactive=1h use_temp_path=off;
        upstream parents {{ {parents} keepalive 64; }}
        server {{
            {listen}
            location = / {{ return 204; }}
            location / {{
                proxy_cache runs;
                proxy_cache_lock on;
                proxy_cache_lock_timeout 30s;
                proxy_cache_lock_age 30s;
                proxy_buffer_size 128k;
                proxy_buffers 16 128k;
                proxy_http_version 1.1;
                proxy_set_header Connection "";
                proxy_connect_timeout 2s;
                proxy_read_timeout {patience}s;
                proxy_pass http://parents;
            }}
        }}"#
    )
}
