//! One node: the components that its role needs, wired together.
//!
//! | Role | Components |
//! |---|---|
//! | registry | a replica, which has its own listeners |
//! | origin | follower, store, relay reading from the store, data, control and publish ports |
//! | core | follower, relay, data and control ports |
//! | edge | follower, relay, data port, HTTP and HTTPS ports |
//!
//! This crate owns the node's file, its data folder and the order of starting and stopping. It
//! trusts the files that it is pointed at, and decides nothing about what may be served.

mod data_dir;
mod faults;
mod file;
mod host;
mod limits;
mod links;
mod server;
mod succession;
mod supply;

use std::convert::Infallible;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use prometheus_client::registry::Registry;
use ridgeline_control::{Identity, local_address};
use ridgeline_filter::Filter;
use ridgeline_metrics::endpoint::{self, Health, Readers};
use ridgeline_proof::{Addresses, Member, Role};
use ridgeline_registry::Replica;
use tokio::task::spawn_blocking;

use crate::data_dir::DataDir;
use crate::faults::{DiskWatch, with_fault};
pub use crate::file::NodeFile;
use crate::host::Host;
use crate::limits::{FAILURE_POLL, RELOAD_EVERY, TAKE_OVER_TIME_MAX};
use crate::server::Server;
use crate::succession::{Door, Predecessor, Successor};

/// What a node does about an earlier process of its own that still runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// It refuses to start.
    Alone,
    /// It takes that one's place. An edge refuses no connection meanwhile.
    TakingOver,
}

/// How a node should end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// An edge first lets its HTTP responses finish, for at most `drain_seconds`.
    Gracefully,
    /// Responses under way are reset.
    Now,
}

/// What a role runs.
trait Job: Send + Sync {
    /// How much of its work it can do at the moment.
    fn health(&self) -> Health;

    /// Why it has stopped for good, if it has.
    fn failure(&self) -> Option<String> {
        None
    }

    /// Reads again the files that may change while it runs.
    fn reload(&self) {}

    /// Stops writing to the data folder, and gives copies of the sockets that it listens on. `None`
    /// if it must stop before another process can start.
    fn make_way(&self) -> io::Result<Option<Vec<TcpListener>>> {
        Ok(None)
    }

    /// Blocks until it has stopped.
    fn stop(&self, drain: Duration);
}

impl Job for Replica {
    fn health(&self) -> Health {
        self.health().into()
    }

    fn failure(&self) -> Option<String> {
        self.failure()
    }

    fn stop(&self, _: Duration) {
        self.stop();
    }
}

/// Runs a node until `stop` is ready or the node fails. The calling thread serves the admin
/// endpoint, so a busy reader delays nothing else.
///
/// `stop` is first polled once the node has started, and a next process can take over.
/// Each time that `reload` is ready, a relay reads its certificate and ticket keys again.
pub fn run(
    file: &NodeFile,
    start: Start,
    stop: impl Future<Output = Stop>,
    reload: impl AsyncFnMut(),
) -> Result<()> {
    let (member, identity) = (file.check()?, file.identity()?);
    let door = Door::of(identity.anchor(), &member.id)?;
    let mut predecessor = if start == Start::TakingOver { door.take_over()? } else { None };
    let patience = if predecessor.is_some() { TAKE_OVER_TIME_MAX } else { Duration::ZERO };
    let mut folder =
        Some(DataDir::claim(&file.node.data_dir, identity.anchor(), &member.id, patience)?);
    let admin_port = listen_for_admin(file, &member, predecessor.as_mut())?;
    let inherited = predecessor.as_mut().map(|it| std::mem::take(&mut it.listeners));
    let mut metrics = Registry::with_prefix("ridgeline");
    let filter = start_filter(file, &identity, &member, &mut metrics)?;
    let job: Arc<dyn Job> = match member.role {
        Role::Registry => {
            let (members, permit) = (file.seeds()?, Some(file.founding_permit()));
            let settings = ridgeline_registry::Settings { members, permit };
            Arc::new(Replica::start(identity, &file.node.data_dir, settings, &mut metrics)?)
        }
        _ => {
            let file = file.fitted_to(&Host::probe(&file.node.data_dir), &member);
            Arc::new(Server::start(
                identity,
                &member,
                &file,
                filter.clone(),
                inherited.unwrap_or_default(),
                &mut metrics,
            )?)
        }
    };
    drop(predecessor);
    tracing::info!(
        "{} has started, with its admin endpoint on {}",
        member.id,
        admin_port.local_addr()?
    );

    let disk = DiskWatch::start(&file.node.data_dir)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let stopping = Arc::new(AtomicBool::new(false));
        let (watched, is_stopping) = (job.clone(), stopping.clone());
        let health = move || match is_stopping.load(Ordering::Relaxed) {
            true => Health::Unhealthy("shutting down".to_owned()),
            false => with_fault(watched.health(), disk.fault()),
        };
        let readers = Readers(file.node.metrics_readers.clone());
        let admin = endpoint::serve(admin_port.try_clone()?.try_into()?, readers, metrics, health);
        let admin = tokio::spawn(admin);
        let (how, mut successor) = tokio::select! {
            biased;
            cause = failure(&*job) => bail!("{} cannot go on: {cause}", member.id),
            never = keep_reloading(&job, reload) => match never {},
            successor = door.wait() => (Stop::Gracefully, Some(successor)),
            how = stop => (how, None),
        };
        if successor.is_some() {
            let leaving = job.clone();
            if let Some(mut listeners) = spawn_blocking(move || leaving.make_way()).await?? {
                listeners.push(admin_port);
                let (successor, folder, filter) = (successor.take(), folder.take(), filter.clone());
                spawn_blocking(move || {
                    successor.map(|it| hand_over(it, listeners, folder, &filter))
                })
                .await?;
                admin.abort();
            }
        }
        stopping.store(true, Ordering::Relaxed);
        let drain = match how {
            Stop::Gracefully => Duration::from_secs(file.node.drain_seconds),
            Stop::Now => Duration::ZERO,
        };
        let stopped = job.clone();
        spawn_blocking(move || stopped.stop(drain)).await?;
        // It waits for the folder's lock, which is the last thing that this process gives up.
        drop(successor);
        tracing::info!("{} has stopped", member.id);
        Ok(())
    })
}

/// Blocks until the successor accepts connections, or has failed to.
fn hand_over(to: Successor, listeners: Vec<TcpListener>, folder: Option<DataDir>, filter: &Filter) {
    // An interface takes one XDP program. The same one stays attached throughout.
    if !to.has_same_filter {
        filter.leave();
    }
    drop(folder);
    match to.hand(listeners) {
        Ok(()) => tracing::info!("a new process has taken over; finishing the responses under way"),
        Err(error) => {
            tracing::error!("the new process has the data folder, and is silent: {error}")
        }
    }
    filter.leave();
}

async fn keep_reloading(job: &Arc<dyn Job>, mut asked: impl AsyncFnMut()) -> Infallible {
    loop {
        let _ = tokio::time::timeout(RELOAD_EVERY, asked()).await;
        let job = job.clone();
        let _ = spawn_blocking(move || job.reload()).await;
    }
}

async fn failure(job: &dyn Job) -> String {
    loop {
        match job.failure() {
            Some(cause) => return cause,
            None => tokio::time::sleep(FAILURE_POLL).await,
        }
    }
}

/// It must come before any thread is started, so that none keeps the privileges that it needs.
fn start_filter(
    file: &NodeFile,
    identity: &Identity,
    member: &Member,
    metrics: &mut Registry,
) -> Result<Filter> {
    let Addresses { udp: data, http, https, control, publish, .. } = member.addresses;
    let control = (member.role != Role::Edge).then_some(control);
    let listed = [control, publish, http, https].into_iter().flatten();
    let mut others: Vec<_> = listed.clone().map(|port| identity.listen_address(port)).collect();
    if let Some(host) = identity.second_listen_host() {
        others.extend(listed.chain(data).map(|port| SocketAddr::new(host, port.port())));
    }
    let data = data.map(|port| identity.listen_address(port));
    let filter = Filter::start(&file.filter, data, &others, metrics).with_context(|| {
        format!("cannot listen on {}", data.unwrap_or(member.addresses.control))
    })?;
    if let Some(address) = data {
        ridgeline_frontend::load_congestion_control(address.ip());
    }
    ridgeline_filter::give_up_privileges()?;
    Ok(filter)
}

/// The endpoint has no password, so it never widens to every interface unless the file says so.
fn listen_for_admin(
    file: &NodeFile,
    member: &Member,
    predecessor: Option<&mut Predecessor>,
) -> Result<TcpListener> {
    let Addresses { admin, control, .. } = member.addresses;
    let address = match file.node.admin_bind {
        Some(chosen) => SocketAddr::new(chosen, admin.port()),
        None if admin.ip() == control.ip() && local_address(admin) != admin => {
            tracing::warn!(
                "{admin} is not this host's, so /metrics and /healthz answer only on loopback. \
                 Set node.admin_bind to let `status` and Prometheus reach them"
            );
            (Ipv4Addr::LOCALHOST, admin.port()).into()
        }
        None => admin,
    };
    if let Some(listener) = predecessor.and_then(|it| it.take_listener(address)) {
        return Ok(listener);
    }
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}
