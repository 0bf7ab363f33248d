//! A network of its own for publishers, from which a proxy carries each connection to a `publish` port.
//!
//! The proxy paces and delays bytes, on as many cores as it needs, where an emulated link would carry
//! too little. It adds TCP's handshake, but no slow start and no loss.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{io, thread};

use anyhow::Result;
use nix::sched::{CloneFlags, unshare};
use ridgeline_overlay::local::Cluster;
use ridgeline_proof::Role;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::runtime::Runtime;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep, sleep_until};

use crate::link::tunnel::raise_loopback;

const PIECE_BYTES: usize = 64 << 10;

/// What each connection gets.
#[derive(Clone, Copy)]
pub(super) struct Path {
    pub(super) megabits: f64,
    pub(super) round_trip: Duration,
}

/// Does `work` in that network, with every thread and process that it starts. Also gives the bytes that
/// the registry sent there.
pub(super) fn from_afar<T: Send>(
    cluster: &Cluster,
    path: Path,
    work: impl FnOnce() -> Result<T> + Send,
) -> Result<(T, u64)> {
    // Its threads start here, and so stay in the cluster's network.
    let proxies = Runtime::new()?;
    let from_registry = Arc::new(AtomicU64::new(0));
    let there = || {
        unshare(CloneFlags::CLONE_NEWNET)?;
        raise_loopback()?;
        for node in cluster.nodes() {
            let Some(address) = node.publish else { continue };
            let listener = TcpListener::bind(address)?;
            listener.set_nonblocking(true)?;
            let count =
                if node.role == Role::Registry { from_registry.clone() } else { Arc::default() };
            proxies.spawn(accept(listener, address, path, count));
        }
        work()
    };
    let outcome = thread::scope(|scope| scope.spawn(there).join()).expect("it does not panic")?;
    Ok((outcome, from_registry.load(Ordering::Relaxed)))
}

async fn accept(
    listener: TcpListener,
    node: SocketAddr,
    path: Path,
    count: Arc<AtomicU64>,
) -> io::Result<()> {
    let listener = tokio::net::TcpListener::from_std(listener)?;
    loop {
        let (mut far, _) = listener.accept().await?;
        let count = count.clone();
        tokio::spawn(async move {
            sleep(path.round_trip).await;
            let mut near = TcpStream::connect(node).await?;
            rustix::net::sockopt::set_socket_send_buffer_size(&near, 2 * PIECE_BYTES)?;
            far.set_nodelay(true)?;
            near.set_nodelay(true)?;
            let (from_far, to_far) = far.split();
            let (from_near, to_near) = near.split();
            let uncounted = AtomicU64::new(0);
            tokio::try_join!(
                carry(from_far, to_near, path, &uncounted),
                carry(from_near, to_far, path, &count)
            )
        });
    }
}

async fn carry(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    path: Path,
    count: &AtomicU64,
) -> io::Result<()> {
    /// What may wait for the line, so that a late timer leaves it no gap.
    const QUEUE: Duration = Duration::from_millis(20);
    // A node that does not read must stop its sender, as it would on a real line.
    let in_flight = (path.round_trip / 2 + 2 * QUEUE).as_secs_f64() * path.megabits / 8e-6;
    let window = &Semaphore::new(in_flight as usize + 2 * PIECE_BYTES);
    let (on_the_way, mut arrivals) = mpsc::unbounded_channel();
    let reading = async move {
        let mut line_free = Instant::now();
        loop {
            let mut piece = Vec::with_capacity(PIECE_BYTES);
            if from.read_buf(&mut piece).await? == 0 {
                return io::Result::Ok(());
            }
            count.fetch_add(piece.len() as u64, Ordering::Relaxed);
            let room = window.acquire_many(piece.len() as u32).await;
            let crossing = Duration::from_secs_f64(piece.len() as f64 * 8e-6 / path.megabits);
            line_free = line_free.max(Instant::now()) + crossing;
            let _ = on_the_way.send((line_free + path.round_trip / 2, piece, room));
            sleep_until(line_free - QUEUE).await;
        }
    };
    let writing = async {
        while let Some((due, piece, _room)) = arrivals.recv().await {
            sleep_until(due).await;
            to.write_all(&piece).await?;
        }
        to.shutdown().await
    };
    tokio::try_join!(reading, writing).map(drop)
}
