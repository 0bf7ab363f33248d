//! nginx in a flooded edge's place, with the defence that its operator would set up for that flood.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result};
use ridgeline_traffic::http::Certificate;
use ridgeline_traffic::library::Library;
use ridgeline_traffic::rig::{self, Rig, Tuning};
use ridgeline_traffic::scratch::Scratch;
use ridgeline_traffic::stage::Stage;

use super::daemon::{Daemon, Place};
use super::nginx;

/// The connections that a /24 may open in a second, and at once. The lab's players need one each.
const SYNS_PER_NETWORK: (u32, u32) = (5, 20);

/// nginx sends from the page cache of a real file system half again as fast as from tmpfs.
const DISK: &str = "/var/tmp";

/// What nginx's operator knows of the traffic.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Traffic {
    /// Without a flood there is no firewall, which would cost something for each packet.
    pub is_flooded: bool,
    /// A limit for each network would shut out players who share an address, so they get none.
    pub shares_addresses: bool,
    /// Whether the players are behind lines.
    pub is_distant: bool,
}

/// It serves until it is dropped.
pub(crate) struct Defended {
    daemon: Daemon,
    _files: Scratch,
}

impl Defended {
    /// Stops the stage's edge, and serves `library` on all of its ports from the page cache.
    pub fn start(stage: &mut Stage, library: &Library, traffic: Traffic) -> Result<Self> {
        stage.stop_target()?;
        let rig = stage.rig().context("--nginx needs --rig nic")?;
        if traffic.is_flooded {
            nginx::drop_udp(rig)?;
            if !traffic.shares_addresses {
                limit_networks(rig)?;
            }
        }
        if traffic.is_distant {
            rig.tune(Tuning::FOR_DISTANCE)?;
        }
        let files = Scratch::new_in(Path::new(DISK))?;
        let root = files.path();
        library.write_to(root).with_context(|| format!("cannot write in {DISK}"))?;
        rustix::fs::syncfs(File::open(root)?)?;
        let place = Place::measured(stage)?;
        let data = place.address;
        let http = stage.target().http.context("no HTTP")?;
        let https = stage.target().https.context("no HTTPS")?;
        let Certificate { chain, key, .. } = &stage.certificate;
        let site = format!(
            "client_header_timeout 5s; send_timeout 10s; reset_timedout_connection on; log_not_found off;
            server {{
                listen {data} backlog=16384 deferred reuseport;
                listen {http} backlog=16384 deferred reuseport;
                listen {https} backlog=16384 deferred reuseport ssl;
                ssl_certificate {chain:?}; ssl_certificate_key {key:?};
                root {root:?};
            }}"
        );
        Ok(Self { daemon: nginx::start(stage, &place, &site)?.0, _files: files })
    }

    /// Its processes.
    pub fn pids(&self) -> Result<Vec<u32>> {
        self.daemon.pids()
    }
}

fn limit_networks(rig: &Rig) -> Result<()> {
    let (rate, burst) = SYNS_PER_NETWORK;
    let world = rig::WORLD;
    rig.run_inside(&format!(
        "nft add set netdev flood networks {{ type ipv4_addr ; flags dynamic ; timeout 10s ; size 262144 ; }}
        nft add rule netdev flood early tcp flags syn / syn,ack ip saddr != {world} \
        update @networks {{ ip saddr and 255.255.255.0 limit rate over {rate}/second burst {burst} packets }} drop"
    ))
}
