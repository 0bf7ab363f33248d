//! What the node does when the cores that receive its packets are nearly full.
//!
//! A full receive queue loses packets before the filter sees them, handshakes and requests among
//! them. So the node sends more frugally, keeps its own threads off those cores, and has its other
//! cores do the kernel's work for a share of the connections. It also tells players of the loss, so that
//! they send copies. See journal/receiving.md.

mod balance;
mod reading;
mod threads;

use std::sync::Weak;
use std::sync::atomic::Ordering::Relaxed;
use std::{io, thread};

use rustix::process::Pid;

pub(crate) use self::balance::Balance;
use self::reading::Reading;
use self::threads::Refuges;
pub(crate) use self::threads::own_cores;
use crate::limits::BALANCE_EVERY;
use crate::{Shared, give_up_privileges};

/// Runs until the filter is dropped.
pub(crate) fn keep_balance(shared: &Weak<Shared>) {
    let _ = give_up_privileges();
    let mut follower = LoadFollower::default();
    let mut has_warned = false;
    loop {
        thread::sleep(BALANCE_EVERY);
        let Some(shared) = shared.upgrade() else { break };
        // A flood of connections can leave the process with no descriptor for a moment.
        if let Err(error) = follower.follow(&shared)
            && !std::mem::replace(&mut has_warned, true)
        {
            tracing::warn!(%error, "cannot tell how busy the cores are, and will keep trying");
        }
    }
    follower.balance = Balance::default();
    let _ = follower.move_threads(&[]);
}

#[derive(Default)]
struct LoadFollower {
    balance: Balance,
    last: Option<Reading>,
    refuges: Refuges,
}

impl LoadFollower {
    fn follow(&mut self, shared: &Shared) -> io::Result<()> {
        let tenants = shared.tenants.read().clone();
        let reading = Reading::take(
            |core| tenants.iter().map(|tenant| tenant.judged_by(core)).sum(),
            |name| tenants.iter().any(|tenant| tenant.interface() == name),
        )?;
        if let Some(earlier) = &self.last {
            self.balance.update(&reading.since(earlier, &threads::given()));
        }
        self.last = Some(reading);
        let workers = shared.workers.lock().clone();
        let lost_percent = self.balance.lost_percent();
        shared.lost_percent.store(lost_percent, Relaxed);
        for tenant in &tenants {
            tenant.slot().datagrams.lost_percent.set_if_changed(lost_percent.into());
            tenant.set_helpers(
                &self.balance,
                workers.len(),
                shared.has_parents_queue.load(Relaxed),
            );
        }
        shared.is_receiving_short.store(self.balance.is_short(), Relaxed);
        self.move_threads(&workers)
    }

    fn move_threads(&mut self, workers: &[Pid]) -> io::Result<()> {
        let given = threads::given();
        let refuge = self.balance.refuge(workers.len());
        let refuge = refuge.filter(|cores| threads::set_of(cores) != given);
        if refuge.is_none() && self.refuges.are_empty() {
            return Ok(());
        }
        let place = |thread| {
            let worker = workers.iter().position(|&worker| worker == thread);
            let cores = match (refuge, worker) {
                (Some(cores), Some(number)) => threads::share_of(cores, number, workers.len()),
                (Some(cores), None) if self.balance.is_tight() && !threads::gives_way(thread) => {
                    threads::set_of(cores)
                }
                _ => given,
            };
            (thread, cores)
        };
        let places = Vec::from_iter(threads::all_but_main()?.into_iter().map(place));
        self.refuges.move_to(&places, &given);
        Ok(())
    }
}
