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
mod fitness;
mod host;
mod job;
mod limits;
mod links;
mod receiving;
mod running;
mod server;
mod succession;
mod supply;
mod trial;
mod work;

use std::pin::pin;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::runtime::Handle;

pub use crate::data_dir::DataDir;
pub use crate::file::NodeFile;
pub use crate::host::Host;
use crate::limits::FOLDER_RELEASE_TIME_MAX;
pub use crate::limits::TAKE_OVER_TIME_MAX;
use crate::running::{End, Running, Setup};
use crate::succession::Turn;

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

/// Runs a node until `stop` is ready or the node fails. The calling thread serves the admin
/// endpoint, so a busy reader delays nothing else.
///
/// `stop` is first polled once the node has started.
/// Each time that `reload` is ready, a relay reads its certificate and ticket keys again.
pub fn run(
    file: &NodeFile,
    start: Start,
    stop: impl Future<Output = Stop>,
    mut reload: impl AsyncFnMut(),
) -> Result<()> {
    let setup = Setup { file, member: file.check()?, identity: file.identity()? };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let drain = Duration::from_secs(file.node.drain_seconds);
    let (mut stop, mut draining) = (pin!(stop), Vec::new());
    let mut running = start_first(&setup, start, runtime.handle())?;
    let (how, outcome) = loop {
        let listeners = match runtime.block_on(running.serve(&mut stop, &mut reload))? {
            End::Stopped(how) => break (how, Ok(())),
            End::SuccessorFailed(listeners) => listeners,
        };
        tracing::error!("the new process has failed, so this one starts again");
        let again = Turn::wait(&file.node.data_dir).and_then(|turn| {
            let folder = claim(&setup, FOLDER_RELEASE_TIME_MAX)?;
            Running::start(&setup, (&turn, folder), listeners, runtime.handle())
        });
        let earlier = match again {
            Ok(again) => std::mem::replace(&mut running, again),
            Err(error) => break (Stop::Gracefully, Err(error)),
        };
        draining.push(thread::spawn(move || earlier.stop(drain)));
    };
    let stopped = runtime.spawn_blocking(move || match how {
        Stop::Now => running.stop(Duration::ZERO),
        Stop::Gracefully => {
            running.stop(drain);
            // A panic there has been printed already.
            draining.into_iter().for_each(|earlier| drop(earlier.join()));
        }
    });
    runtime.block_on(stopped)?;
    tracing::info!("{} has stopped", setup.member.id);
    outcome.context("cannot start again")
}

fn start_first(setup: &Setup, start: Start, runtime: &Handle) -> Result<Running> {
    let turn = Turn::wait(&setup.file.node.data_dir)?;
    // A free folder comes first, since anyone may have bound the name of a dead process's door.
    let refusal = match claim(setup, Duration::ZERO) {
        Ok(folder) => return Running::start(setup, (&turn, folder), Vec::new(), runtime),
        Err(refusal) => refusal,
    };
    let may_take_over = start == Start::TakingOver && refusal.is::<data_dir::InUse>();
    if may_take_over {
        setup.file.try_on_this_host().context("the running process stays as it is")?;
    }
    let predecessor = if may_take_over { turn.take_over()? } else { None };
    let mut predecessor = predecessor.ok_or(refusal)?;
    let folder = claim(setup, FOLDER_RELEASE_TIME_MAX).map_err(|error| {
        match predecessor.listeners.is_empty() {
            true => error.context("the running process declines to hand over, and logs why"),
            false => error,
        }
    })?;
    let listeners = std::mem::take(&mut predecessor.listeners);
    let running = Running::start(setup, (&turn, folder), listeners, runtime)?;
    predecessor.dismiss();
    Ok(running)
}

fn claim(Setup { file, member, identity }: &Setup, patience: Duration) -> Result<DataDir> {
    DataDir::claim(&file.node.data_dir, identity.anchor(), &member.id, patience)
}
