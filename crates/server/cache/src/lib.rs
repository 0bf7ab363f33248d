//! A cache that anyone can run, for a café, a campus or a provider.
//!
//! It is an edge's relay and frontend, with a launcher's client in place of the follower and the
//! parents. So it trusts only the anchor, and it learns only the names that it is asked for. Nobody
//! trusts it: launchers take only content from it, and verify that.
//!
//! `leases` and `names` hold what edges have proved, and `source` shows that to the relay.

mod audience;
mod leases;
mod limits;
mod loans;
mod metrics;
mod names;
mod purging;
mod ration;
mod source;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
pub use ipnet::IpNet;
use ridgeline_client::{Client, Config};
use ridgeline_control::{Credential, Identity};
use ridgeline_filter::Filter;
use ridgeline_frontend::{Frontend, HttpSettings, Ports, ServeSettings};
use ridgeline_metrics::Registry;
use ridgeline_metrics::endpoint::{self, Health, Readers};
use ridgeline_node::{DataDir, Host};
use ridgeline_proof::{Addresses, Label, Member, Role, SecretKey, Standing, Time};
use ridgeline_relay::Relay;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};

use crate::audience::Audience;
use crate::leases::Leases;
use crate::limits::{MEMORY_MIB, MEMORY_QUARTERS_MAX, WAITING_MAX, WORKERS_MAX};
use crate::loans::Loans;
use crate::metrics::Metrics;
use crate::names::Names;
use crate::source::Source;

/// Where the relay keeps content, within [`Settings::dir`].
const STORE: &str = "cache";

/// What a cache's owner chooses.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Where launchers connect.
    pub listen: SocketAddr,
    /// The folder for content.
    pub dir: PathBuf,
    /// The most that it keeps there, in MiB. It shrinks when the disk is nearly full.
    pub disk_mib: u64,
    /// The most that it keeps in memory, in MiB. By default that follows from the host's.
    pub memory_mib: Option<u64>,
    /// The networks to serve. With none, it serves private addresses.
    pub allow: Vec<IpNet>,
    /// Where to serve `/metrics` and `/healthz`.
    pub admin: Option<SocketAddr>,
}

/// A running cache. Its background work ends with its runtime.
pub struct Cache {
    frontend: Frontend,
    relay: Arc<Relay>,
    admin: Option<SocketAddr>,
    _folder: DataDir,
}

impl Cache {
    /// Opens the folder and the ports. It serves once an edge has answered.
    pub async fn start(mut config: Config, settings: Settings) -> Result<Self> {
        // It may have been given the settings of the launchers that use it.
        config.caches.clear();
        config.find_caches = false;
        let anchor = config.anchor;
        let client = Client::new(config.clone())?;
        let id: Label = "cache".parse()?;
        let folder = DataDir::claim_part(&settings.dir, STORE, &anchor, &id)?;

        let host = Host::probe(&settings.dir);
        let memory_mib = fit_memory(settings.memory_mib, &host);

        let mut registry = Registry::with_prefix("ridgeline");
        let metrics = Metrics::register(registry.sub_registry_with_prefix("cache"));
        let (purges, due_purges) = mpsc::unbounded_channel();
        let leases = Leases::start(client.clone(), purges.clone());
        let names =
            Names::new(client.clone(), leases.clone(), purges, host.memory_bytes, metrics.clone());
        let source = Source {
            runtime: Handle::current(),
            names: Arc::new(names),
            leases,
            loans: Arc::new(Loans::new(config, client.clone())),
            waiting: Arc::new(Semaphore::new(WAITING_MAX)),
            metrics,
        };
        let relay = start_relay(&source, id, &settings, memory_mib, &mut registry)?;
        for key in relay.stored_keys()? {
            source.leases.watch(key);
        }
        tokio::spawn(purging::carry_out(due_purges, relay.clone()));
        tokio::spawn(source.clone().follow_withdrawals(client, relay.clone()));
        tokio::spawn(source.sweep(relay.clone()));

        let audience = Audience(settings.allow.clone());
        let frontend = start_frontend(
            &relay,
            audience.clone(),
            settings.listen,
            (&host, memory_mib),
            &mut registry,
        )?;
        if !settings.listen.ip().is_loopback() {
            match audience.answer_searches(anchor, frontend.ports().data) {
                Ok(answering) => drop(tokio::spawn(answering)),
                Err(error) => tracing::warn!("launchers must be told of this cache: {error}"),
            }
        }
        let mut admin = None;
        if let Some(address) = settings.admin {
            let listener = TcpListener::bind(address).await;
            let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
            admin = Some(listener.local_addr()?);
            let relay = relay.clone();
            let health = move || health(&relay);
            tokio::spawn(endpoint::serve(listener, Readers::default(), registry, health));
        }
        Ok(Self { frontend, relay, admin, _folder: folder })
    }

    /// Where launchers connect.
    pub fn address(&self) -> SocketAddr {
        self.frontend.ports().data
    }

    /// Where its metrics are.
    pub fn admin(&self) -> Option<SocketAddr> {
        self.admin
    }

    /// Whether it holds a lease.
    pub fn is_ready(&self) -> bool {
        self.relay.directory().is_ready(Time::now())
    }

    /// Closes its connections, and blocks until what waits for the disk is written.
    pub fn stop(self) {
        drop(self.frontend);
        self.relay.stop();
    }
}

fn health(relay: &Relay) -> Health {
    let now = Time::now();
    if !relay.directory().is_ready(now) {
        return Health::Unhealthy("no lease: no edge has been heard from".to_owned());
    }
    relay.disk_fault(now).map_or(Health::Healthy, Health::Degraded)
}

fn fit_memory(wanted_mib: Option<u64>, host: &Host) -> u64 {
    let Some(wanted) = wanted_mib else { return MEMORY_MIB.min(host.memory_mib(Role::Edge)) };
    let all = host.memory_bytes >> 20;
    let most = all * MEMORY_QUARTERS_MAX / 4;
    if wanted > most {
        tracing::warn!(
            "this machine or container has {all} MiB of memory, so the cache keeps only {most} MiB there"
        );
    }
    wanted.min(most)
}

fn start_relay(
    source: &Source,
    id: Label,
    settings: &Settings,
    memory_mib: u64,
    registry: &mut Registry,
) -> Result<Arc<Relay>> {
    let parts = ridgeline_relay::Parts {
        identity: stand_in_identity(id, settings.listen)?,
        data_dir: &settings.dir,
        settings: &ridgeline_relay::Settings {
            memory_mib,
            disk_mib: settings.disk_mib,
            ..Default::default()
        },
        store: None,
        filter: Filter::default(),
        congestion_control: None,
    };
    let metrics = ridgeline_relay::Metrics::register(registry.sub_registry_with_prefix("relay"));
    let source = Arc::new(source.clone());
    Ok(Relay::start_below(source.clone(), source, parts, metrics)?)
}

fn start_frontend(
    relay: &Arc<Relay>,
    audience: Audience,
    listen: SocketAddr,
    (host, memory_mib): (&Host, u64),
    registry: &mut Registry,
) -> Result<Frontend> {
    let parts = ridgeline_frontend::Parts {
        ports: Ports { data: listen, http: None, https: None, second_host: None },
        relay: relay.clone(),
        admits: Box::new(move |address| audience.includes(address)),
        filter: Filter::default(),
        shared_bytes: Some(host.shared_bytes(memory_mib)),
        serve: &ServeSettings {
            workers: (host.cores / 2).clamp(1, WORKERS_MAX),
            connections_max: host.connections(memory_mib),
            ..Default::default()
        },
        http: &HttpSettings::default(),
    };
    Ok(Frontend::start(parts, registry)?)
}

/// A relay takes its role from its record. This one is signed by its own key, and is shown to nobody.
fn stand_in_identity(id: Label, address: SocketAddr) -> Result<Identity> {
    let key = SecretKey::generate();
    let member = Member {
        region: id.clone(),
        id,
        role: Role::Edge,
        key: key.public(),
        group: None,
        addresses: Addresses {
            control: address,
            publish: None,
            udp: Some(address),
            http: None,
            https: None,
            admin: address,
            ipv6: None,
            outgoing: Vec::new(),
        },
        standing: Standing::Active,
        serial: 1,
    };
    let credential = Credential::Node(key.sign(&member));
    Ok(Identity::new(key.public(), key, credential)?)
}
