//! Starting and stopping a replica, and starting it over when its state is wrong.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use parking_lot::Mutex;
use ridgeline_control::{Admission, Identity, Listener};
use ridgeline_metrics::{Labelled, QuotaGauges, Registry, count_reason};
use ridgeline_proof::{Member, Role, Signed, SignedSeating};
use tokio::runtime::Runtime;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::allocator;
use crate::compare::Verdict;
use crate::limits::{BULK_THREADS, ROOM_BYTES_MIN, ROOM_POLL};
use crate::metrics::Metrics;
use crate::node::{Node, explain};
use crate::raft::Log;
use crate::raft::founding::Beginning;
use crate::serve;
use crate::state::{self, State};

/// What a replica needs beside its identity.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The members that the replica knows of before it has any state.
    pub members: Vec<Signed<Member>>,
    /// Where its permit to found the registry is, if it has one. It deletes that file.
    pub permit: Option<PathBuf>,
    /// The latest seating when its folder was issued, which a founding begins with.
    pub seating: Option<SignedSeating>,
}

/// A running replica, on threads of its own. Dropping it is as abrupt as a crash.
pub struct Replica {
    shared: Arc<Shared>,
    orders: UnboundedSender<Order>,
    keeper: Mutex<Option<JoinHandle<()>>>,
}

/// What outlives a replica's starting over.
struct Shared {
    identity: Identity,
    data_dir: PathBuf,
    metrics: Metrics,
    witness_metrics: ridgeline_witness::Metrics,
    quotas: QuotaGauges,
    /// Of the control port, and of the publish port.
    drops: [Labelled; 2],
    /// The node, or why there is none.
    node: Mutex<Result<Arc<Node>, Absence>>,
    /// Set from when the state is set aside until the replica is healthy again.
    is_copying: AtomicBool,
}

#[derive(Clone)]
enum Absence {
    StartingOver,
    Failed(String),
}

/// How to end.
enum Order {
    Stop,
    Crash,
}

struct Threads {
    /// The port that anyone can reach, and the work that it brings.
    _publish: Runtime,
    /// Raft, rounds and pages. It has two workers, because a flood on its port can fill one.
    control: Runtime,
}

impl Replica {
    /// Opens the data folder and listens on the credential's `control` and `publish` addresses.
    /// Blocks while the disk is read.
    pub fn start(
        identity: Identity,
        data_dir: &Path,
        settings: Settings,
        metrics: &mut Registry,
    ) -> io::Result<Self> {
        let seeds = open_seeds(&identity, &settings.members)?;
        let beginning = Beginning { seeds, seating: settings.seating, permit: settings.permit };
        let shared = Arc::new(Shared {
            identity,
            data_dir: data_dir.to_owned(),
            metrics: Metrics::register(metrics.sub_registry_with_prefix("registry")),
            witness_metrics: ridgeline_witness::Metrics::register(
                metrics.sub_registry_with_prefix("witness"),
            ),
            quotas: register_quotas(metrics),
            drops: [false, true].map(|strangers| Listener::register(strangers, metrics)),
            node: Mutex::new(Err(Absence::StartingOver)),
            is_copying: AtomicBool::new(false),
        });
        // An alert on an increase misses a series that starts at one.
        for reason in ["index_damaged", "state_differed"] {
            shared.metrics.rebuilds.get_or_create(&[("reason", reason)]).inc_by(0);
        }
        // tokio refuses to block on or drop a runtime from inside another, where our caller may be.
        let ((started, outcome), (orders, inbox)) = (mpsc::channel(), unbounded_channel());
        let keeper = std::thread::Builder::new().name("registry-keeper".to_owned());
        let keeper = keeper.spawn({
            let shared = shared.clone();
            move || match shared.launch(beginning) {
                Ok(running) => {
                    let _ = started.send(Ok(()));
                    shared.keep(running, inbox);
                }
                Err(error) => _ = started.send(Err(error)),
            }
        })?;
        outcome.recv().map_err(io::Error::other)??;
        Ok(Self { shared, orders, keeper: Mutex::new(Some(keeper)) })
    }

    /// Why the replica cannot do its job, if it cannot.
    pub fn health(&self) -> Result<(), String> {
        let node = self.shared.node.lock().clone();
        let health = match node {
            Ok(node) => node.health(),
            Err(Absence::StartingOver) => Err("starting".to_owned()),
            Err(Absence::Failed(cause)) => return Err(cause),
        };
        health.map_err(|why| match self.shared.is_copying.load(Ordering::Relaxed) {
            true => format!("its state differed from the others', and it is copying theirs: {why}"),
            false => why,
        })
    }

    /// Why the replica has stopped for good, such as a failed disk. The process should then exit.
    /// With a full disk it still answers rounds and pages, and starts again by itself.
    pub fn failure(&self) -> Option<String> {
        match &*self.shared.node.lock() {
            Ok(node) => node.failure().filter(|_| !node.has_full_disk()),
            Err(Absence::StartingOver) => None,
            Err(Absence::Failed(cause)) => Some(cause.clone()),
        }
    }

    /// Hands over the leadership, if it has it, saves the state and stops. Blocks meanwhile.
    pub fn stop(&self) {
        self.end(Order::Stop);
    }

    fn end(&self, order: Order) {
        // The keeper may have ended already.
        let _ = self.orders.send(order);
        self.keeper.lock().take().map(JoinHandle::join);
    }
}

fn register_quotas(metrics: &mut Registry) -> QuotaGauges {
    let (gauges, help) =
        (QuotaGauges::default(), "How full the quotas of names, history and channels are");
    metrics.register("registry_quota_used_percent", help, gauges.clone());
    gauges
}

impl Drop for Replica {
    fn drop(&mut self) {
        self.end(Order::Crash);
    }
}

impl Shared {
    fn launch(&self, beginning: Beginning) -> io::Result<(Arc<Node>, Threads)> {
        let (me, data_dir) = (own_record(&self.identity)?, &self.data_dir);
        let log = Log::open(data_dir).map_err(cannot_open(data_dir))?;
        let state =
            State::open(data_dir, *self.identity.anchor()).map_err(cannot_open(data_dir))?;
        let node = Node::new(
            self.identity.clone(),
            me,
            log,
            state,
            self.metrics.clone(),
            self.witness_metrics.clone(),
        );
        let node = Arc::new(node.map_err(cannot_open(data_dir))?);
        beginning.introduce(&node)?;
        let threads = Threads::listen(&node, self.drops.clone())?;
        threads.control.spawn(node.clone().run(beginning));
        threads.control.spawn(state::watch_quotas(node.state.clone(), self.quotas.clone()));
        threads.control.spawn(allocator::trim_now_and_then());
        *self.node.lock() = Ok(node.clone());
        Ok((node, threads))
    }

    /// Waits for the end, and replaces the node whenever the other replicas have outvoted it, or
    /// its full disk has room again.
    fn keep(
        &self,
        (mut node, mut threads): (Arc<Node>, Threads),
        mut inbox: UnboundedReceiver<Order>,
    ) {
        loop {
            let mut verdicts = node.verdict.subscribe();
            let outvoted = async {
                let _ = verdicts.wait_for(|it| *it != Verdict::Unchecked).await;
                self.is_copying.store(false, Ordering::Relaxed);
                let _ = verdicts.wait_for(|it| *it == Verdict::Outvoted).await;
            };
            let order = threads.control.block_on(async {
                tokio::select! {
                    order = inbox.recv() => Some(order.unwrap_or(Order::Crash)),
                    () = outvoted => None,
                    () = until_there_is_room(&node, &self.data_dir) => None,
                }
            });
            match order {
                Some(Order::Crash) => return,
                Some(Order::Stop) => return stop(&node, threads),
                None => match self.start_over(node, threads) {
                    Ok(running) => (node, threads) = running,
                    Err(error) => {
                        return *self.node.lock() = Err(Absence::Failed(error.to_string()));
                    }
                },
            }
        }
    }

    /// Goes on as a new process would, after a full disk. Otherwise as a replica that has lost its disk.
    fn start_over(&self, node: Arc<Node>, threads: Threads) -> io::Result<(Arc<Node>, Threads)> {
        let is_outvoted = !node.has_full_disk();
        self.is_copying.fetch_or(is_outvoted, Ordering::Relaxed);
        *self.node.lock() = Err(Absence::StartingOver);
        threads.control.block_on(node.resign());
        // The seeds may be as old as the overlay.
        let seeds = node.state.ledger().tables.members.rows().cloned().collect();
        let seating = node.directory.seating();
        drop((threads, node));
        if is_outvoted {
            count_reason(&self.metrics.rebuilds, "state_differed");
            let aside = state::set_aside(&self.data_dir)?;
            tracing::warn!("the old state is in {}; copying the others'", aside.display());
        }
        self.launch(Beginning { seeds, seating, permit: None })
    }
}

/// Never returns unless the replica has stopped for a full disk.
async fn until_there_is_room(node: &Node, data_dir: &Path) {
    while !node.has_full_disk() {
        tokio::time::sleep(ROOM_POLL).await;
    }
    tracing::error!("the disk is full; answering only rounds and pages until there is room");
    loop {
        tokio::time::sleep(ROOM_POLL).await;
        if ridgeline_durable::space(data_dir).is_ok_and(|space| space.free >= ROOM_BYTES_MIN) {
            return;
        }
    }
}

fn stop(node: &Node, threads: Threads) {
    let has_failed = node.failure().is_some();
    threads.control.block_on(node.resign());
    drop(threads);
    if !has_failed && let Err(error) = node.state.save(node.state.ledger()) {
        tracing::warn!(%error, "cannot save the state; the next start will replay the log");
    }
}

impl Threads {
    fn listen(node: &Arc<Node>, [control_drops, publish_drops]: [Labelled; 2]) -> io::Result<Self> {
        let runtime = |name: &str, workers, blocking| {
            let mut builder = tokio::runtime::Builder::new_multi_thread();
            builder.thread_name(name).worker_threads(workers).max_blocking_threads(blocking);
            builder.enable_all().build()
        };
        let publish = runtime("registry-publish", 1, BULK_THREADS)?;
        // Pages and reports each take at most `BULK_THREADS`, which leaves the rest to the state machine.
        let control = runtime("registry-control", 2, 4 * BULK_THREADS)?;

        let (addresses, directory) = (&node.me.addresses, node.directory.clone());
        let bind = |on: &Runtime, address, admission, drops| {
            on.block_on(Listener::bind_counting(address, node.identity.clone(), admission, drops))
        };
        let members = Admission::members(move |address| directory.admits_address(address));
        // With old seeds and an old or empty disk, only their calls tell it of the other replicas.
        let directory = node.directory.clone();
        let callers = members.clone().and_strangers_while(move || !directory.has_joined());
        control.spawn(serve::control(
            node.clone(),
            bind(&control, addresses.control, callers, control_drops)?,
        ));
        let address = addresses
            .publish
            .ok_or_else(|| io::Error::other("the credential has no publish address"))?;
        publish.spawn(serve::publish(
            node.clone(),
            bind(&publish, address, members.and_strangers(), publish_drops)?,
        ));
        Ok(Self { _publish: publish, control })
    }
}

pub(crate) fn open_seeds(identity: &Identity, seeds: &[Signed<Member>]) -> io::Result<Vec<Member>> {
    let opened: Result<_, _> = seeds.iter().map(|seed| seed.open(identity.anchor())).collect();
    opened.map_err(|_| io::Error::other("a seed was not signed by this overlay's operator"))
}

pub(crate) fn own_record(identity: &Identity) -> io::Result<Member> {
    let me = identity.member().filter(|member| member.role == Role::Registry);
    me.cloned().ok_or_else(|| io::Error::other("the credential is not a registry replica's"))
}

pub(crate) fn cannot_open(folder: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| {
        let cause = explain(&error, folder);
        io::Error::new(error.kind(), format!("cannot open {}: {cause}", folder.display()))
    }
}
