//! The roles that serve segments: origins, cores and edges.

use std::io;
use std::net::TcpListener;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use prometheus_client::registry::Registry;
use ridgeline_control::Identity;
use ridgeline_filter::Filter;
use ridgeline_follower::Follower;
use ridgeline_frontend::Frontend;
use ridgeline_metrics::endpoint::Health;
use ridgeline_metrics::host::{has, lacks};
use ridgeline_origin::Origin;
use ridgeline_proof::{Member, Role, Standing, Time};
use ridgeline_registry::copies::{self, Keeper};
use ridgeline_relay::{Lag, Relay, Store};

use crate::faults::with_fault;
use crate::fitness::Fitted;
use crate::host::Host;
use crate::job::Job;
use crate::limits::{READY_TIME_MAX, TAKE_OVER_POLL};
use crate::links::{Ports, Switchboard};
use crate::supply::{Counts, Supply};
use crate::{NodeFile, receiving};

const UPLINK: &str = "the uplink that its settings give";

/// A running origin, core or edge.
pub struct Server {
    follower: Follower,
    relay: Arc<Relay>,
    origin: Option<Origin>,
    keeper: Option<Arc<Keeper>>,
    supply: Mutex<Supply>,
    filter: Filter,
    fitted: Fitted,
    /// The host as it was last seen.
    host: Mutex<Host>,
    /// Taken when the node stops. An edge has no control port.
    listening: Mutex<Option<(Frontend, Option<Ports>)>>,
}

impl Server {
    /// Opens the disk, then the sockets. It serves nothing until its first round has given a lease.
    pub fn start(
        identity: Identity,
        member: &Member,
        file: &NodeFile,
        filter: Filter,
        inherited: Vec<TcpListener>,
        metrics: &mut Registry,
    ) -> Result<Self> {
        let host = Host::probe(&file.node.data_dir);
        let file = &file.fitted_to(&host, member);
        let fitted = Fitted::new(file, host, member);
        let (data_dir, addresses) = (&file.node.data_dir, &member.addresses);
        let local = |listed| identity.listen_address(listed);
        let ports = ridgeline_frontend::Ports {
            data: local(addresses.udp.context("the credential has no data port")?),
            http: addresses.http.map(local),
            https: addresses.https.map(local),
            second_host: identity.second_listen_host(),
        };
        let is_edge = member.role == Role::Edge;

        let seeds = file.node.open_seeds()?;
        let seeds = seeds.iter().map(|seed| seed.addresses.control_for(addresses)).collect();
        let follower = Follower::open(identity.clone(), data_dir, seeds, metrics)?;
        if let Some(seating) = file.node.seating()? {
            follower.require(&seating);
        }
        let open_copy = |witness| {
            let metrics = copies::Metrics::register(metrics.sub_registry_with_prefix("log_copy"));
            Keeper::open(*identity.anchor(), data_dir, witness, metrics).map(Arc::new)
        };
        let keeper = follower.witness().map(open_copy).transpose()?;
        let open_store = || Origin::open(follower.clone(), data_dir, file.origin.clone(), metrics);
        let origin = (member.role == Role::Origin).then(open_store).transpose()?;
        let parts = ridgeline_relay::Parts {
            identity,
            data_dir,
            settings: &file.relay,
            store: origin.clone().map(|origin| Arc::new(origin) as Arc<dyn Store>),
            filter: filter.clone(),
            congestion_control: ridgeline_frontend::congestion_control_between_relays(),
        };
        let relay = Relay::start(follower.clone(), parts, metrics)?;

        // The last process accepts meanwhile.
        let deadline =
            Time::now() + if inherited.is_empty() { Duration::ZERO } else { READY_TIME_MAX };
        while !relay.directory().is_ready(Time::now()) && Time::now() < deadline {
            std::thread::sleep(TAKE_OVER_POLL);
        }

        let admission = follower.admission();
        let parts = ridgeline_frontend::Parts {
            ports,
            relay: relay.clone(),
            admits: Box::new(move |address| is_edge || admission.admits_to_data_port(address)),
            filter: filter.clone(),
            shared_bytes: fitted.shared_bytes(&host),
            serve: &file.serve,
            http: &file.http,
        };
        let frontend = Frontend::start_on(inherited, parts, metrics)?;
        let board = Switchboard {
            follower: follower.clone(),
            origin: origin.clone(),
            keeper: keeper.clone(),
            filter: filter.clone(),
        };
        let control = (!is_edge).then(|| board.listen(addresses, metrics)).transpose()?;
        let listening = Mutex::new(Some((frontend, control)));
        receiving::check(&filter.interfaces(), fitted.workers);
        let (supply, host) = (Mutex::default(), host.into());
        Ok(Self { follower, relay, origin, keeper, supply, filter, fitted, host, listening })
    }

    /// How much it can serve.
    fn service(&self, now: Time) -> Health {
        let mut supply = self.supply.lock().expect("nothing panics while it is held");
        supply.observe(now, Counts::of(self.relay.metrics()));
        if !self.follower.leased(now) {
            if self.relay.is_purging() {
                return Health::Unhealthy("it has yet to purge a revoked key".to_owned());
            }
            return Health::Unhealthy("no lease: the registry has not been heard from".to_owned());
        }
        let lag = self.relay.watch_lag(now);
        if lag == Lag::Hung {
            return Health::Unhealthy("a read of its catalogue hangs".to_owned());
        }
        if self.follower.damage_recurs(now) {
            return Health::Unhealthy("reads of its catalogue keep failing".to_owned());
        }
        if lag == Lag::Stuck {
            return Health::Unhealthy("its catalogue is behind, and does not grow".to_owned());
        }
        // An edge that is behind lacks the names that players want most.
        let is_behind = self.relay.member().role == Role::Edge && !self.follower.is_current(now);
        if is_behind || !self.relay.directory().is_ready(now) {
            return Health::Unhealthy("catching up with the catalogue".to_owned());
        }
        if self.follower.is_witness_starting() {
            return Health::Unhealthy("catching up with the witnesses".to_owned());
        }
        if self.keeper.as_ref().is_some_and(|keeper| keeper.is_filling()) {
            return Health::Unhealthy("copying the registry's log".to_owned());
        }
        let health = match &self.origin {
            Some(origin) => match (origin.health(), origin.has_room().and(origin.can_be_whole())) {
                (Ok(()), Err(why)) => Health::Degraded(why),
                (health, _) => health.into(),
            },
            None => supply.health(now, self.relay.member().role),
        };
        with_fault(health, (lag == Lag::Long).then(|| "its catalogue is behind".to_owned()))
    }

    /// Browsers leave an edge only when its health check fails. Other roles' children read the record.
    fn is_drained_edge(&self) -> bool {
        let (me, view) = (self.relay.member(), self.follower.view());
        let standing = view.and_then(|view| Some(view.tables.members.get(&me.id)?.standing));
        me.role == Role::Edge && standing == Some(Standing::Draining)
    }
}

impl Job for Server {
    fn health(&self) -> Health {
        let now = Time::now();
        let health = match self.service(now) {
            Health::Healthy | Health::Degraded(_) if self.is_drained_edge() => Health::Drained,
            health => health,
        };
        let store = self.origin.as_ref().and_then(|origin| origin.disk_fault(now));
        let copy = self.keeper.as_ref().filter(|keeper| keeper.lacks_room());
        let copy = copy.map(|_| "no room for its copy of the registry's log".to_owned());
        let fault = store.or(copy).or_else(|| self.relay.disk_fault(now));
        let health = with_fault(health, fault.or_else(|| self.follower.disk_fault(now)));
        let host = *self.host.lock().expect("nothing panics while it is held");
        with_fault(health, self.fitted.fault(&host))
    }

    fn reload(&self) {
        let listening = self.listening.lock().expect("nothing panics while it is held");
        listening.iter().for_each(|(frontend, _)| frontend.reload());
    }

    fn follow_host(&self, cores: usize) {
        receiving::check(&self.filter.interfaces(), self.fitted.workers);
        let host = self.fitted.probe_again(cores);
        match self.fitted.slow_cards(&host) {
            Some(why) => lacks(UPLINK, why),
            None => has(UPLINK),
        }
        let mut known = self.host.lock().expect("nothing panics while it is held");
        if std::mem::replace(&mut *known, host) == host {
            return;
        }
        drop(known);
        let uplink_mbit = self.fitted.uplink_mbit(&host);
        tracing::info!(
            serve.uplink_mbit = uplink_mbit.map(u32::from),
            "its host has changed. On {cores} cores and {} MiB of memory:",
            host.memory_bytes >> 20,
        );
        let listening = self.listening.lock().expect("nothing panics while it is held");
        if let Some((frontend, _)) = &*listening {
            frontend.refit(uplink_mbit, self.fitted.shared_bytes(&host));
        }
    }

    fn objection_to_successor(&self) -> Option<&'static str> {
        let (now, follower) = (Time::now(), &self.follower);
        let serves_while_behind =
            follower.leased(now) && follower.knows_withdrawals(now) && !follower.is_current(now);
        serves_while_behind.then_some(
            "the catalogue is behind, and a new process might not get through to a core. Try again \
             once it has caught up, or stop this process first",
        )
    }

    fn make_way(&self) -> io::Result<Option<Vec<TcpListener>>> {
        let listening = self.listening.lock().expect("nothing panics while it is held");
        let Some((frontend, None)) = &*listening else { return Ok(None) };
        let listeners = frontend.share_listeners()?;
        self.follower.leave_folder();
        self.relay.make_way();
        Ok(Some(listeners))
    }

    /// The follower goes last, because responses that are still draining need its lease.
    fn stop(&self, drain: Duration) {
        match self.listening.lock().expect("nothing panics while it is held").take() {
            Some((frontend, None)) => frontend.drain(drain),
            // A child moves its fetches to another parent at once.
            members => drop(members),
        }
        self.relay.stop();
        self.follower.stop();
    }
}
