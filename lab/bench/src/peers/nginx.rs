//! nginx as game caches run it, and as the origin behind every HTTP cache.

use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use ridgeline_traffic::http::Certificate;
use ridgeline_traffic::rig::Rig;
use ridgeline_traffic::stage::Stage;

use super::daemon::{self, Daemon, Place};

/// Runs the command that follows with a tmpfs of huge pages, which only it can see, as its cache.
const ON_HUGE_PAGES: [&str; 5] = [
    "unshare",
    "--mount",
    "sh",
    "-c",
    r#"mkdir cache && mount -t tmpfs -o huge=always tmpfs cache && exec "$0" "$@""#,
];

/// How a cache differs from the usual one.
#[derive(Clone, Copy, Debug)]
pub(super) struct Tuning<'a> {
    pub tls: Option<&'a Certificate>,
    pub huge_pages: bool,
    /// Whether most hits wait for a disk.
    pub reads_disk: bool,
    /// The size at which it evicts, if it has one.
    pub disk_mib: Option<u64>,
}

/// Serves the stage's files from the disk.
pub(super) fn origin(stage: &Stage, place: &Place) -> Result<(Daemon, SocketAddr)> {
    let (address, root) = (place.address, stage.files());
    start(stage, place, &format!("server {{ listen {address} reuseport; root {root:?}; }}"))
}

/// Caches whole files from `upstream`, with one fetch for each. Slices measure a tenth slower.
pub(super) fn cache(
    stage: &Stage,
    place: &Place,
    upstream: SocketAddr,
    tuning: Tuning<'_>,
) -> Result<(Daemon, SocketAddr)> {
    let address = place.address;
    let listen = tuning.tls.map_or(
        format!("listen {address} backlog=16384;"),
        |Certificate { chain, key, .. }| {
            format!(
                "listen {address} backlog=16384 ssl; ssl_protocols TLSv1.3;
            ssl_certificate {chain:?}; ssl_certificate_key {key:?};"
            )
        },
    );
    let reading = if tuning.reads_disk { "aio threads;" } else { "" };
    let size = tuning.disk_mib.map(|mib| format!("max_size={mib}m")).unwrap_or_default();
    let site = format!(
        r#"proxy_cache_path cache levels=1 keys_zone=files:64m inactive=1d use_temp_path=off {size};
        upstream parent {{ server {upstream}; keepalive 256; keepalive_requests 1000000000; }}
        server {{
            {listen}
            location / {{
                {reading}
                proxy_cache files;
                proxy_cache_key $uri;
                proxy_cache_valid 200 1d;
                proxy_cache_lock on;
                proxy_buffer_size 64k;
                proxy_buffers 16 256k;
                output_buffers 1 64k;
                proxy_http_version 1.1;
                proxy_set_header Connection "";
                proxy_pass http://parent;
            }}
        }}"#
    );
    let mut place = place.clone();
    if tuning.huge_pages {
        place.wrapper.extend(ON_HUGE_PAGES.map(String::from));
    }
    start(stage, &place, &site)
}

/// Drops UDP at the earliest point that a firewall offers, as an operator under a flood would.
pub(super) fn drop_udp(rig: &Rig) -> Result<()> {
    let hook = format!("type filter hook ingress device {} priority 0", rig.server_interface());
    rig.run_inside(&format!(
        "nft add table netdev flood
        nft add chain netdev flood early {{ {hook} ; }}
        nft add rule netdev flood early meta l4proto udp drop"
    ))
}

pub(super) fn start(stage: &Stage, place: &Place, site: &str) -> Result<(Daemon, SocketAddr)> {
    start_in(stage.scratch(), place, site)
}

/// Starts nginx in a new folder in `scratch`, with `site` in its `http` block.
pub fn start_in(scratch: &Path, place: &Place, site: &str) -> Result<(Daemon, SocketAddr)> {
    // Workers that became `nobody` could not enter the scratch folder.
    let user = if rustix::process::geteuid().is_root() { "user root;" } else { "" };
    let temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
    let temporary = temporary.map(|kind| format!("{kind}_temp_path {kind};")).join(" ");
    let workers = place.workers;
    let settings = format!(
        "{user} daemon off; pid pid; worker_processes {workers}; worker_rlimit_nofile 65536;
        events {{ worker_connections 32768; }}
        http {{
            {temporary}
            access_log off;
            sendfile on;
            tcp_nopush on;
            open_file_cache max=16384 inactive=1h;
            keepalive_requests 1000000000;
            {site}
        }}"
    );
    let folder = daemon::folder_in(scratch)?;
    std::fs::write(folder.path().join("nginx.conf"), settings)?;
    let mut command = Command::new(daemon::find("nginx")?);
    command.arg("-p").arg(folder.path()).args(["-c", "nginx.conf", "-e", "stderr"]);
    Daemon::start(folder, place, &command)?.serving(place.address)
}
