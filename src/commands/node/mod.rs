//! `ridgeline node`: one node, in the foreground.

mod supervisor;

use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{future, io, panic, process, thread};

use anyhow::Result;
use ridgeline_node::{NodeFile, Start, Stop};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;

use crate::context::Context;
use crate::exit::Exit;
use crate::output::Report;

#[derive(clap::Args)]
pub struct Args {
    /// The node's node.toml
    file: PathBuf,
    /// Try the file and all that it names on this host, as this user, and start nothing
    #[arg(long)]
    check: bool,
    /// Take the place of this node's running process. An edge refuses no connection meanwhile
    // An edge keeps both its port and its slow downloads across a restart; no gain in speed was
    // measured. Off, so that starting a node twice by mistake ends nothing. Turn it on to upgrade a
    // node, or change its file, by hand. See journal/taking-over.md.
    #[arg(long, conflicts_with = "check")]
    take_over: bool,
    /// Run the node as a child process, and on SIGUSR2 start another that takes over
    // It gives what `--take-over` does under a service manager, which needs one lasting process.
    // Off, because that process keeps the capabilities that the node gives up. Turn it on under
    // systemd, as the packaged unit does. See journal/taking-over.md.
    #[arg(long, conflicts_with_all = ["check", "take_over"])]
    supervise: bool,
    /// Stop when stdin closes, as the nodes of a local cluster do
    #[arg(long, hide = true)]
    until_stdin_closes: bool,
    /// Write a line to stdout once a next process could take over, as the supervisor needs
    #[arg(long, hide = true)]
    say_started: bool,
}

pub fn run(args: Args, _: &Context) -> Result<Report> {
    let file = NodeFile::load(&args.file)?;
    if args.check {
        let member = file.try_on_this_host()?;
        return Ok(Report::new(format!("The files of {} are in order.", member.id), member));
    }
    if args.supervise {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        return runtime.block_on(supervisor::run(&args.file)).map(|()| Report::silent());
    }
    end_on_panic();
    crate::logging::detach()?;
    // Caught from the start: opening a large store takes a while, and SIGHUP would end the process.
    let early = Arc::new(AtomicBool::new(false));
    signal_hook::flag::register(signal_hook::consts::SIGHUP, early.clone())?;
    let mut hangups = None;
    let hangup = async || {
        let hangups = hangups.get_or_insert_with(|| signal(SignalKind::hangup()));
        while !early.swap(false, Ordering::Relaxed) {
            match hangups {
                Ok(hangups) => drop(hangups.recv().await),
                Err(_) => future::pending().await,
            }
        }
    };
    let stop = async {
        if args.say_started {
            // The supervisor may have gone.
            let _ = writeln!(io::stdout());
        }
        tokio::select! {
            () = on(SignalKind::terminate()) => Stop::Gracefully,
            () = on(SignalKind::interrupt()) => Stop::Now,
            () = stdin_closes(), if args.until_stdin_closes => Stop::Now,
        }
    };
    let start = if args.take_over { Start::TakingOver } else { Start::Alone };
    ridgeline_node::run(&file, start, stop, hangup)?;
    Ok(Report::silent())
}

/// A node that has lost one thread would look healthy and serve nothing. One that ends is restarted.
fn end_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !ridgeline_durable::panic_is_caught() {
            process::exit(Exit::Other as i32);
        }
    }));
}

async fn on(kind: SignalKind) {
    match signal(kind) {
        Ok(mut signals) => drop(signals.recv().await),
        // The signal keeps its usual effect, and a node survives being killed.
        Err(_) => future::pending().await,
    }
}

async fn stdin_closes() {
    let (open, closed) = oneshot::channel::<()>();
    thread::spawn(move || {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        drop(open);
    });
    let _ = closed.await;
}
