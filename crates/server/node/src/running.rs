//! One start of a node's components, until they stop or a successor has them make way.

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use prometheus_client::registry::Registry;
use ridgeline_control::{Identity, local_address};
use ridgeline_filter::{Filter, TokenKey};
use ridgeline_metrics::endpoint::{self, Health, Readers};
use ridgeline_proof::{Addresses, Hash, Member, Role, random_bytes};
use ridgeline_registry::Replica;
use tokio::runtime::Handle;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::data_dir::DataDir;
use crate::faults::{DiskWatch, with_fault};
use crate::job::Job;
use crate::limits::{FAILURE_POLL, HOST_WATCHED_EVERY, RELOAD_EVERY};
use crate::server::Server;
use crate::succession::{Door, Successor, Turn, take_listener};
use crate::{NodeFile, Stop, host};

/// What a process reads once, and can start again with whatever becomes of the files.
pub struct Setup<'a> {
    pub file: &'a NodeFile,
    pub member: Member,
    pub identity: Identity,
}

/// Why a node's components have ceased to be its current ones.
pub enum End {
    Stopped(Stop),
    /// A successor was given the data folder and these listeners, and died or was killed.
    SuccessorFailed(Vec<TcpListener>),
}

pub struct Running {
    /// `None` once it has stopped for a successor.
    job: Option<Arc<dyn Job>>,
    folder: Option<DataDir>,
    door: Option<Door>,
    filter: Filter,
    admin_port: TcpListener,
    admin: JoinHandle<Infallible>,
    is_stopping: Arc<AtomicBool>,
}

impl Running {
    /// Starts the components, on those of `inherited` that fit. `runtime` serves the admin endpoint.
    pub fn start(
        Setup { file, member, identity }: &Setup,
        (turn, folder): (&Turn, DataDir),
        mut inherited: Vec<TcpListener>,
        runtime: &Handle,
    ) -> Result<Self> {
        let warn = |error: &_| tracing::warn!("no later process can take over from this: {error}");
        let door = turn.open_door().inspect_err(warn).ok();
        let admin_port = listen_for_admin(file, member, &mut inherited)?;
        let mut metrics = Registry::with_prefix("ridgeline");
        let filter = start_filter(file, identity, member, &mut metrics)?;
        let (identity, data_dir) = (identity.clone(), &file.node.data_dir);
        let job: Arc<dyn Job> = if member.role == Role::Registry {
            let (members, permit) = (file.seeds()?, Some(file.founding_permit()));
            let settings =
                ridgeline_registry::Settings { members, permit, seating: file.node.seating()? };
            Arc::new(Replica::start(identity, data_dir, settings, &mut metrics)?)
        } else {
            Arc::new(Server::start(
                identity,
                member,
                file,
                filter.clone(),
                inherited,
                &mut metrics,
            )?)
        };

        let (disk, is_stopping) = (DiskWatch::start(data_dir)?, Arc::new(AtomicBool::new(false)));
        let (watched, stopping) = (Arc::downgrade(&job), is_stopping.clone());
        let health = move || match watched.upgrade() {
            Some(job) if !stopping.load(Ordering::Relaxed) => {
                with_fault(job.health(), disk.fault())
            }
            _ => Health::Unhealthy("shutting down".to_owned()),
        };
        let (readers, _inside) = (Readers(file.node.metrics_readers.clone()), runtime.enter());
        let admin = endpoint::serve(admin_port.try_clone()?.try_into()?, readers, metrics, health);
        let (admin, address) = (tokio::spawn(admin), admin_port.local_addr()?);
        tracing::info!("{} has started, with its admin endpoint on {address}", member.id);
        let (job, folder) = (Some(job), Some(folder));
        Ok(Self { job, folder, door, filter, admin_port, admin, is_stopping })
    }

    /// Serves until `stop` is ready, a successor has come, or a component has failed for good.
    pub async fn serve(
        &mut self,
        mut stop: impl Future<Output = Stop> + Unpin,
        reload: impl AsyncFnMut(),
    ) -> Result<End> {
        let (job, door) = (self.job.as_ref().expect("it serves once"), self.door.take());
        let objection = || job.objection_to_successor();
        let successor = tokio::select! {
            biased;
            cause = failure(&**job) => bail!("the node cannot go on: {cause}"),
            never = keep_reloading(job, reload) => match never {},
            never = follow_host(job) => match never {},
            how = &mut stop => return Ok(End::Stopped(how)),
            Some(successor) = async { door?.wait(objection).await.ok() } => successor,
        };
        let listeners = self.make_way(&successor).await?;
        let outcome = tokio::select! {
            how = stop => return Ok(End::Stopped(how)),
            outcome = successor.hand(&listeners) => outcome,
        };
        self.admin.abort();
        match outcome {
            Ok(()) => tracing::info!("a new process has taken over"),
            // It has the folder, and cannot be made to let go.
            Err(error) if error.kind() == ErrorKind::TimedOut => {
                tracing::error!("the new process has the data folder, and is silent")
            }
            Err(_) => return Ok(End::SuccessorFailed(listeners)),
        }
        Ok(End::Stopped(Stop::Gracefully))
    }

    /// Gives up the data folder, and returns the listeners to pass on.
    async fn make_way(&mut self, successor: &Successor) -> Result<Vec<TcpListener>> {
        let job = self.job.take().expect("it makes way once");
        let leave = move || {
            let listeners = job.make_way()?;
            if listeners.is_none() {
                job.stop(Duration::ZERO);
                tracing::info!("no longer serving, so that a new process can start");
            }
            io::Result::Ok((listeners.is_some().then_some(job), listeners.unwrap_or_default()))
        };
        let mut listeners;
        (self.job, listeners) = spawn_blocking(leave).await??;
        listeners.push(self.admin_port.try_clone()?);
        // An interface takes one XDP program. The same one stays attached throughout.
        if !successor.has_same_filter {
            self.filter.leave();
        }
        self.folder = None;
        Ok(listeners)
    }

    /// Blocks until the responses under way have ended, or `drain` has passed.
    pub fn stop(self, drain: Duration) {
        self.is_stopping.store(true, Ordering::Relaxed);
        if self.folder.is_none() {
            self.filter.leave();
            drop(self.admin_port);
        }
        self.job.inspect(|job| job.stop(drain));
    }
}

async fn keep_reloading(job: &Arc<dyn Job>, mut asked: impl AsyncFnMut()) -> Infallible {
    loop {
        let _ = tokio::time::timeout(RELOAD_EVERY, asked()).await;
        let job = job.clone();
        let _ = spawn_blocking(move || job.reload()).await;
    }
}

/// It runs on the main thread, which keeps all of the node's cores.
async fn follow_host(job: &Arc<dyn Job>) -> Infallible {
    loop {
        tokio::time::sleep(HOST_WATCHED_EVERY).await;
        let job = job.clone();
        let cores = host::cores();
        let _ = spawn_blocking(move || job.follow_host(cores)).await;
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
    let at_second_host = |port: SocketAddr| {
        identity.second_listen_host().map(|host| SocketAddr::new(host, port.port()))
    };
    others.extend(listed.filter_map(at_second_host));
    let data = data.map(|port| identity.listen_address(port));
    let second_data = data.and_then(at_second_host);
    let filter = if member.role == Role::Edge {
        let ports = Vec::from_iter(data.into_iter().chain(second_data));
        Filter::start_for_edge(&file.filter, (&ports, token_key(identity)), &others, metrics)
    } else {
        others.extend(second_data);
        Filter::start(&file.filter, data, &others, metrics)
    };
    let filter = filter.with_context(|| {
        format!("cannot listen on {}", data.unwrap_or(member.addresses.control))
    })?;
    if let Some(address) = data {
        ridgeline_frontend::load_congestion_control(address.ip());
    }
    ridgeline_filter::give_up_privileges()?;
    Ok(filter)
}

/// It is the same for each of a node's processes until the host restarts. Where the kernel does not name
/// its start, each process draws its own, and a hand-over sends players to TCP for a moment.
fn token_key(identity: &Identity) -> TokenKey {
    let boot = std::fs::read("/proc/sys/kernel/random/boot_id");
    let boot = boot.unwrap_or_else(|_| random_bytes::<16>().into());
    let hash = Hash::of(&[b"ridgeline/1 token key", &identity.secret().seed()[..], &boot].concat());
    TokenKey::new(*hash.0.first_chunk().expect("a hash has 32 bytes"))
}

/// The endpoint has no password, so it never widens to every interface unless the file says so.
fn listen_for_admin(
    file: &NodeFile,
    member: &Member,
    inherited: &mut Vec<TcpListener>,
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
    if let Some(listener) = take_listener(inherited, address) {
        return Ok(listener);
    }
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}
