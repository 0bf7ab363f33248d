//! nginx in a flooded edge's place, with the defence that its operator would set up for that flood.

use anyhow::{Context, Result};
use ridgeline_traffic::http::Certificate;
use ridgeline_traffic::rig;
use ridgeline_traffic::stage::Stage;

use super::daemon::{Daemon, Place};
use super::nginx;

/// The connections that a /24 may open in a second, and at once. The lab's players need one each.
const SYNS_PER_NETWORK: (u32, u32) = (5, 20);

/// It serves until it is dropped.
pub(crate) struct Defended(Daemon);

impl Defended {
    /// Stops the stage's edge, and serves the stage's files on all of its ports from the page cache.
    /// A limit for each network would shut out players who `share_address`, so they get none.
    pub fn start(stage: &mut Stage, cores: &[usize], share_address: bool) -> Result<Self> {
        stage.stop_target()?;
        let rig = stage.rig().context("--nginx needs --rig nic")?;
        nginx::drop_udp(rig)?;
        if !share_address {
            let ((rate, burst), world) = (SYNS_PER_NETWORK, rig::WORLD);
            rig.run_inside(&format!(
                "nft add set netdev flood networks {{ type ipv4_addr ; flags dynamic ; timeout 10s ; size 262144 ; }}
                nft add rule netdev flood early tcp flags syn / syn,ack ip saddr != {world} \
                update @networks {{ ip saddr and 255.255.255.0 limit rate over {rate}/second burst {burst} packets }} drop"
            ))?;
        }
        let (place, edge) = (Place::measured(stage, cores)?, stage.target());
        let (data, http, https) =
            (place.address, edge.http.context("no HTTP")?, edge.https.context("no HTTPS")?);
        let (Certificate { chain, key, .. }, root) = (&stage.certificate, stage.files());
        let site = format!(
            "client_header_timeout 5s; send_timeout 10s; reset_timedout_connection on; log_not_found off;
            server {{
                listen {data} backlog=16384 deferred;
                listen {http} backlog=16384 deferred;
                listen {https} backlog=16384 deferred ssl;
                ssl_certificate {chain:?}; ssl_certificate_key {key:?};
                root {root:?};
            }}"
        );
        Ok(Self(nginx::start(stage, &place, &site)?.0))
    }

    /// Its processes.
    pub fn pids(&self) -> Result<Vec<u32>> {
        self.0.pids()
    }
}
