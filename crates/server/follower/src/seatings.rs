//! The seatings that a node keeps, and an origin's reports of them to the replicas.
//!
//! Replicas whose hosts have all gone back cannot tell that the registry has had others since. So
//! every origin stores a seating before its new replicas get a vote, and replicas that may have
//! forgotten it do not start before most origins have reported.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use futures_util::future::join_all;
use ridgeline_control::{LinkError, within};
use ridgeline_durable::{blocking, state_file};
use ridgeline_proof::{Member, PublicKey, Role, Seat, Seats};
use ridgeline_wire::follow::{CatalogueRequest, SeatingReply, SeatingReport};
use tokio::time::{Instant, sleep, timeout};

use crate::driver::choose_parents;
use crate::follower::{Joined, Shared, lease_now};
use crate::limits::{
    REGISTRY_GONE_AFTER, SAVE_WAIT_MAX, SEATING_PAUSE, SEATING_PAUSE_UNLEASED, SEATING_TIME_MAX,
};
use crate::upstream::Caller;
use crate::{Rounds, saved};

const FILE: &str = "seats";
const FORMAT: u8 = 1;

/// Drops a seating of another overlay.
pub(crate) fn read(data_dir: &Path, anchor: &PublicKey) -> io::Result<Seats> {
    let mut seats: Seats = state_file::read(&data_dir.join(FILE), FORMAT)?.unwrap_or_default();
    for seating in [&mut seats.in_force, &mut seats.offered] {
        seating.take_if(|seating| seating.check(anchor).is_err());
    }
    Ok(seats)
}

pub(crate) fn write(data_dir: &Path, seats: &Seats) -> io::Result<()> {
    state_file::write(&data_dir.join(FILE), FORMAT, seats)
}

/// Never returns.
pub(crate) async fn exchange(shared: &Arc<Shared>) {
    if shared.me.role != Role::Origin {
        return std::future::pending().await;
    }
    let mut links = BTreeMap::<SocketAddr, Caller>::new();
    let mut stored = None;
    let mut answered = Instant::now();
    loop {
        let latest = shared.rounds.lock().lease.seats.latest().cloned();
        if stored != latest && save(shared).await {
            stored.clone_from(&latest);
        }
        let report = SeatingReport { is_stored: stored == latest, latest };
        let replicas = replicas(shared);
        links.retain(|address, _| replicas.contains(address));
        for address in replicas {
            links.entry(address).or_default();
        }
        let tell =
            |(&address, link)| within(SEATING_TIME_MAX, tell(shared, link, address, &report));
        let news = join_all(links.iter_mut().map(tell)).await;
        if links.keys().zip(&news).any(|(at, it)| it.is_ok() && is_replica(shared, at)) {
            answered = Instant::now();
        }
        let newcomers = std::mem::take(&mut *shared.newcomers.lock());
        // One that is restored for a rehearsal must not take over from a registry that runs.
        if answered.elapsed() >= REGISTRY_GONE_AFTER {
            join_all(newcomers.values().map(|replica| call_back(shared, replica, &report))).await;
        }
        if !news.iter().any(|is_news| matches!(is_news, Ok(true))) {
            let is_leased = shared.published.permits().leased(lease_now());
            sleep(if is_leased { SEATING_PAUSE } else { SEATING_PAUSE_UNLEASED }).await;
        }
    }
}

/// Learns the seating of a registry that was restored on new hosts, and lets that replica in.
async fn call_back(shared: &Shared, replica: &Member, report: &SeatingReport) {
    let address = replica.addresses.control_for(&shared.me.addresses);
    let mut caller = Caller::default();
    let told = within(SEATING_TIME_MAX, tell(shared, &mut caller, address, report)).await;
    if matches!(told, Ok(true)) {
        shared.published.admit(replica.addresses.sources());
    }
}

/// Without a view it also reports to parents of other kinds.
fn is_replica(shared: &Shared, address: &SocketAddr) -> bool {
    let rounds = shared.rounds.lock();
    let mut seats = rounds.lease.seats.latest().into_iter().flat_map(|latest| latest.replicas());
    rounds.lease.view().is_some() || seats.any(|seat| seat.address == *address)
}

async fn save(shared: &Arc<Shared>) -> bool {
    let shared = shared.clone();
    let saving = blocking(move || saved::save_learned(&shared));
    matches!(timeout(SAVE_WAIT_MAX, saving).await, Ok(None))
}

/// Those of the latest seating too: after a recovery there is no bulletin until they have started.
fn replicas(shared: &Shared) -> BTreeSet<SocketAddr> {
    let rounds = shared.rounds.lock();
    let seats = rounds.lease.seats.latest().into_iter().flat_map(|latest| latest.replicas());
    let mut replicas = BTreeSet::from_iter(seats.map(|seat| seat.address));
    match rounds.lease.view() {
        Some(view) => {
            let listed = view.tables.serving_as(Role::Registry);
            replicas.extend(listed.map(|row| row.addresses.control_for(&shared.me.addresses)));
        }
        None => replicas.extend(rounds.route().in_order()),
    }
    replicas
}

/// The replicas of an era that has begun since the last bulletin, at addresses that its tables lack.
pub(crate) fn restored_replicas(rounds: &Rounds<Joined>) -> Vec<SocketAddr> {
    let Seats { in_force, offered: Some(offered) } = &rounds.lease.seats else { return Vec::new() };
    if in_force.as_ref().is_some_and(|it| it.era_number() >= offered.era_number()) {
        return Vec::new();
    }
    let is_listed = |seat: &&Seat| {
        let row = rounds.lease.view().and_then(|view| view.tables.members.get(&seat.id));
        row.is_some_and(|row| row.addresses.control == seat.address)
    };
    offered.replicas().filter(|seat| !is_listed(seat)).map(|seat| seat.address).collect()
}

/// Returns whether the replica had a later seating.
async fn tell(
    shared: &Shared,
    caller: &mut Caller,
    replica: SocketAddr,
    report: &SeatingReport,
) -> Result<bool, LinkError> {
    let request = CatalogueRequest::Seating(report.clone());
    let reply: SeatingReply = caller.ask_at(&shared.upstream, replica, &request).await?;
    let Some(theirs) = reply.filter(|theirs| theirs.is_later_than(report.latest.as_ref())) else {
        return Ok(false);
    };
    theirs.check(shared.identity.anchor())?;
    let mut rounds = shared.rounds.lock();
    if theirs.is_later_than(rounds.lease.seats.latest()) {
        rounds.lease.seats.offered = Some(theirs);
        if !restored_replicas(&rounds).is_empty() {
            let tables = rounds.lease.view().map(|view| view.tables.clone()).unwrap_or_default();
            choose_parents(shared, &mut rounds, &tables);
        }
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::{operator, seating, secret};

    use super::*;

    #[test]
    fn the_first_format_is_read_and_written_as_it_was() {
        let folder = tempfile::tempdir().unwrap();
        let in_force = Some(seating(ridgeline_proof::era::after(0, 7), 3, &[0, 1, 2]));
        let offered = Some(seating(ridgeline_proof::era::after(0, 7), 4, &[0, 1, 2, 3]));
        let seats = Seats { in_force, offered };
        write(folder.path(), &seats).unwrap();
        let fixture = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/fixtures/seats-1");
        assert_eq!(
            std::fs::read(folder.path().join(FILE)).unwrap(),
            std::fs::read(fixture).unwrap()
        );
        assert_eq!(read(folder.path(), &operator().public()).unwrap(), seats);
        assert_eq!(read(folder.path(), &secret("other").public()).unwrap(), Seats::default());
    }
}
