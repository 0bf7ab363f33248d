//! One address of this node in one interface's tables.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::time::{ClockId, clock_gettime};
use socket2::Socket;

use crate::census::Connection;
use crate::host;
use crate::placement::{Interface, Place};
use crate::programs::Mapped;
use crate::receiving::Balance;
use crate::rules::Verdict;
use crate::rules::limits::{CENSUS_LIFE, CLAIMS_PER_PORT};
use crate::rules::packet::Address;
use crate::rules::tables::{Duty, PortClaim, Role, Slot, Tables};
use crate::rules::word::Word;
use crate::sharing::{Attached, Membership};

#[derive(Debug)]
pub(crate) struct Tenant {
    place: Place,
    attached: Arc<Attached>,
    tables: Mapped,
    membership: Membership,
}

impl Tenant {
    /// The programs act for it from now until it is dropped, or the node dies.
    pub fn move_in(place: &Place, attached: Attached, sign_of_life: Socket) -> Result<Self> {
        let (tables, attached) = (Mapped::new(&attached.programs.tables)?, Arc::new(attached));
        let membership = Membership::take(&place.interface, attached.clone(), sign_of_life)?;
        let mut key = [0; 16];
        getrandom::fill(&mut key)?;
        furnish(&tables, membership.slot, place, key)?;
        let place = place.clone();
        let tenant = Self { place, attached, tables, membership };
        tenant.follow(&tenant.place.interface)?;
        Ok(tenant)
    }

    /// Leaves its ports to whichever other slot claims them.
    pub fn move_out(&self) {
        release_ports(&self.tables, self.membership.slot);
    }

    pub fn interface(&self) -> &str {
        &self.place.interface.name
    }

    pub fn is_at(&self, place: &Place) -> bool {
        (self.place.address, &self.place.interface.name) == (place.address, &place.interface.name)
    }

    /// Keeps up with changes to the host, and to the interface, which may have been made anew.
    pub fn follow(&self, interface: &Interface) -> Result<()> {
        let slot = self.slot();
        slot.mtu.set_if_changed(interface.mtu.into());
        slot.sends_timestamps.set_if_changed(host::is_on("tcp_timestamps").into());
        if !self.attached.is_on(interface) {
            self.tables.slots.iter().for_each(|slot| slot.trials.clear());
            self.attached.move_to(interface)?;
        }
        Ok(())
    }

    /// Claims the port of a connection that this worker has made, if the address is this one and there is room.
    pub fn claim_outgoing(&self, address: IpAddr, port: u16, worker: usize) -> bool {
        let is_claimed = self.slot().has(words(address))
            && replace(&self.tables.ports[usize::from(port)], 0, self.outgoing());
        if is_claimed {
            self.tables.readers[usize::from(port)].set(worker as u64);
        }
        is_claimed
    }

    pub fn release_outgoing(&self, port: u16) {
        replace(&self.tables.ports[usize::from(port)], self.outgoing(), 0);
    }

    pub fn ration(&self, address: IpAddr, bits: u8, per_second: u32, time: Duration) {
        let until = now().saturating_add(time.as_nanos().try_into().unwrap_or(u64::MAX));
        self.tables.rations.set(self.slot(), words(address), bits, per_second, until);
    }

    pub fn mute(&self, token: u64, time: Duration) {
        self.tables.sources.mute(&self.slot().datagrams, token, now() + time.as_nanos() as u64);
    }

    pub fn is_flooded(&self) -> bool {
        self.slot().is_flooded(now())
    }

    pub fn note_refused(&self, port: u16, peer: SocketAddr) {
        self.slot().trials.note_refused(hash(&self.tables, self.slot(), port, peer));
    }

    pub fn take_census(&self, connections: &[Connection]) {
        note_all(&self.tables, self.slot(), connections, now());
    }

    pub fn counted(&self, verdict: Verdict) -> u64 {
        self.tables.counted(self.membership.slot, verdict)
    }

    pub fn judged_by(&self, processor: usize) -> u64 {
        self.tables.judged_by(processor, self.membership.slot)
    }

    pub fn set_helpers(&self, balance: &Balance, workers: usize, has_parents_queue: bool) {
        if self.place.may_be_tagged {
            return;
        }
        for (group, words) in self.slot().helpers.iter().enumerate() {
            let shifts = balance.helpers(group);
            let for_parents =
                balance.helper_of_worker(group, workers).filter(|_| !has_parents_queue);
            for (duty, core) in [
                (Duty::EarlyShift, shifts.map(|[early, _]| early)),
                (Duty::LateShift, shifts.map(|[_, late]| late)),
                (Duty::Parents, for_parents),
            ] {
                words[duty as usize].set_if_changed(core.map_or(0, |core| core as u64 + 1));
            }
        }
    }

    pub fn slot(&self) -> &Slot {
        &self.tables.slots[self.membership.slot as usize]
    }

    fn outgoing(&self) -> u8 {
        PortClaim::new(self.membership.slot, Role::Outgoing).0
    }
}

/// Clears away what an earlier node left in a slot, and describes `place` in it.
pub(crate) fn furnish(tables: &Tables, number: u32, place: &Place, key: [u8; 16]) -> Result<()> {
    release_ports(tables, number);
    tables.clear_counts(number);

    let slot = &tables.slots[number as usize];
    let mask = match place.address {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => [u64::MAX, u32::MAX.into()],
        address if address.is_unspecified() => [0; 2],
        _ => [u64::MAX; 2],
    };
    for (fields, values) in [
        (&slot.address, words(place.address).0),
        (&slot.mask, mask),
        (&slot.key, Address::v6(key).0),
        (&slot.datagrams.key, place.token_key.map_or([0; 2], |key| key.0)),
    ] {
        fields.iter().zip(values).for_each(|(field, value)| field.set(value));
    }
    slot.salt.set(slot.hash([]));
    slot.mtu.set(place.interface.mtu.into());
    slot.timestamp_offset.set(slot.hash([0]));
    slot.sends_timestamps.set(1);
    slot.trials.clear();
    slot.flood_until.set(0);
    slot.rations_until.set(0);
    slot.datagrams.source_interval.set(0);
    slot.datagrams.lost_percent.set(0);
    slot.datagrams.welcome_time.set(0);
    slot.census_until.set(0);
    slot.helpers.iter().flatten().for_each(|helper| helper.set(0));
    for &(port, role) in &place.ports {
        let has_room = replace(&tables.ports[usize::from(port)], 0, PortClaim::new(number, role).0);
        ensure!(has_room, "{CLAIMS_PER_PORT} other addresses are filtered on port {port}");
    }
    Ok(())
}

fn release_ports(tables: &Tables, number: u32) {
    for claims in &tables.ports {
        for old in claims.get().to_le_bytes() {
            if old != 0 && PortClaim(old).slot() == number {
                replace(claims, old, 0);
            }
        }
    }
}

/// Gives a sighting to each of a slot's connections. The programs do so only when packets come.
pub(crate) fn note_all(tables: &Tables, slot: &Slot, connections: &[Connection], now: u64) {
    for Connection { local, peer, .. } in connections {
        if slot.has(words(local.ip())) {
            slot.sightings.note(hash(tables, slot, local.port(), *peer));
        }
    }
    slot.sightings.age();
    slot.census_until.set(now + CENSUS_LIFE);
}

/// What the programs know a connection to `port` by.
fn hash(tables: &Tables, slot: &Slot, port: u16, peer: SocketAddr) -> u64 {
    let ports = u64::from(peer.port()) << 16 | u64::from(port);
    tables.memory.trace(slot, words(peer.ip()), ports, 0).hash
}

/// The programs' clock.
pub(crate) fn now() -> u64 {
    Duration::try_from(clock_gettime(ClockId::MonotonicCoarse)).unwrap_or_default().as_nanos()
        as u64
}

/// Changes the first of a port's claims that is `old`, and says whether there was one.
fn replace(claims: &Word, old: u8, new: u8) -> bool {
    let change = |claims: u64| {
        let mut claims = claims.to_le_bytes();
        *claims.iter_mut().find(|claim| **claim == old)? = new;
        Some(u64::from_le_bytes(claims))
    };
    claims.0.fetch_update(Relaxed, Relaxed, change).is_ok()
}

pub(crate) fn words(address: IpAddr) -> Address {
    match address {
        IpAddr::V4(address) => Address::v4(address.octets()),
        IpAddr::V6(address) => Address::v6(address.octets()),
    }
}
