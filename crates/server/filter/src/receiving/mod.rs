//! What the node does when the cores that receive its packets are nearly full.
//!
//! A full receive queue loses packets before the filter sees them, handshakes and requests among
//! them. So the node sends more frugally, keeps its own threads off those cores, and has its other
//! cores do the kernel's work for a share of the connections. See journal/receiving.md.

mod balance;
mod reading;
mod threads;

use std::sync::Weak;
use std::sync::atomic::Ordering::Relaxed;
use std::{io, thread};

use rustix::thread::CpuSet;

pub(crate) use self::balance::Balance;
use self::reading::Reading;
pub(crate) use self::threads::own_cores;
use crate::limits::BALANCE_EVERY;
use crate::{Shared, give_up_privileges};

/// Runs until the filter is dropped.
pub(crate) fn keep_balance(shared: &Weak<Shared>) {
    if let Err(error) = give_up_privileges().and_then(|()| follow_load(shared)) {
        tracing::warn!(%error, "cannot tell how busy the cores are, so receiving is not shared out");
    }
}

fn follow_load(shared: &Weak<Shared>) -> io::Result<()> {
    let given = threads::given();
    let mut used = given;
    let mut balance = Balance::default();
    let mut last = None;
    loop {
        thread::sleep(BALANCE_EVERY);
        let Some(shared) = shared.upgrade() else { return threads::move_all(&used, &given) };
        let tenants = shared.tenants.read().clone();
        let reading = Reading::take(
            |core| tenants.iter().map(|tenant| tenant.judged_by(core)).sum(),
            |name| tenants.iter().any(|tenant| tenant.interface() == name),
        )?;
        if let Some(earlier) = &last {
            balance.update(&reading.since(earlier, &given));
        }
        last = Some(reading);
        let has_parents_queue = shared.has_parents_queue.load(Relaxed);
        tenants.iter().for_each(|tenant| tenant.set_helpers(&balance, has_parents_queue));
        shared.is_receiving_short.store(balance.is_short(), Relaxed);
        let mut wanted = given;
        if let Some(refuge) = balance.refuge(shared.workers.load(Relaxed)) {
            wanted = CpuSet::new();
            refuge.iter().for_each(|&core| wanted.set(core));
        }
        if wanted != used {
            threads::move_all(&used, &wanted)?;
            used = wanted;
        }
    }
}
