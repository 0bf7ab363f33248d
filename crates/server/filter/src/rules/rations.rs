//! Rations of new connections, for the networks that the node says are in debt.
//!
//! Only a completed handshake or a true token takes from a ration, so a forged source cannot use one up.

use super::limits::{DEBTS, PREFIXES_V4, PREFIXES_V6, SECOND};
use super::packet::{Address, Packet};
use super::tables::{Bucket, Rate, Slot};
use super::word::{Word, blurred, mix};

/// The two tables. A debt that falls in another's place ends that one.
#[repr(C)]
pub struct Rations {
    debts: [Debt; DEBTS],
    /// By network and port, so that a flood at one port leaves the others alone.
    buckets: [Bucket; DEBTS],
}

#[repr(C, align(32))]
struct Debt {
    network: Word,
    until: Word,
    /// The nanoseconds that one connection takes from the ration.
    interval: Word,
}

/// Whether a network may have another connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
    Free,
    WithinRation,
    OverRation,
}

impl Rations {
    /// Rations the network of `bits` that `address` is in. With a ration of 0, it waits `until` then.
    pub fn set(&self, slot: &Slot, address: Address, bits: u8, per_second: u32, until: u64) {
        let (leading, prefixes) = leading_bits(address);
        let network = network(slot, leading, prefixes, bits);
        let debt = self.debt(network);
        debt.until.set(0);
        debt.network.set(network);
        debt.interval.set(SECOND.checked_div(per_second.into()).unwrap_or(u64::MAX / 2));
        debt.until.set(until);
        slot.rations_until.set(slot.rations_until.get().max(until));
    }

    /// The worst standing of the networks that the packet's source is in.
    #[inline(always)]
    pub(super) fn standing(&self, slot: &Slot, packet: &Packet, now: u64) -> Standing {
        let mut flags = 0;
        self.each_in_force(slot, packet, now, |bucket, rate| {
            flags = blurred(flags | if bucket.has_one(rate, now) { 1 } else { 3 }, 3);
        });
        match flags {
            0 => Standing::Free,
            1 => Standing::WithinRation,
            _ => Standing::OverRation,
        }
    }

    /// Takes one connection from each of those networks' rations, and says whether all had one.
    #[inline(always)]
    pub(super) fn take(&self, slot: &Slot, packet: &Packet, now: u64) -> bool {
        let mut lacking = 0;
        self.each_in_force(slot, packet, now, |bucket, rate| {
            lacking = blurred(lacking | usize::from(!bucket.take(rate, now)), 1);
        });
        lacking == 0
    }

    #[inline(always)]
    fn each_in_force(
        &self,
        slot: &Slot,
        packet: &Packet,
        now: u64,
        mut act: impl FnMut(&Bucket, Rate),
    ) {
        if now >= slot.rations_until.get() {
            return;
        }
        let (leading, prefixes) = leading_bits(packet.remote);
        for bits in prefixes.to_le_bytes() {
            let network = network(slot, leading, prefixes, bits);
            let debt = self.debt(network);
            if debt.network.get() == network && now < debt.until.get() {
                let place = mix(network, packet.local_port.into()) >> 40;
                act(&self.buckets[place as usize % DEBTS], Rate::each(debt.interval.get()));
            }
        }
    }

    #[inline(always)]
    fn debt(&self, network: u64) -> &Debt {
        &self.debts[(network >> 40) as usize % DEBTS]
    }
}

/// The start of an address, and the lengths of its version's prefixes, one in each byte.
#[inline(always)]
fn leading_bits(address: Address) -> (u64, u32) {
    let (leading, prefixes) = match address.stands_for_v4() {
        true => (address.0[1].swap_bytes() << 32, u32::from_le_bytes(PREFIXES_V4)),
        false => (address.0[0].swap_bytes(), u32::from_le_bytes(PREFIXES_V6)),
    };
    (leading, blurred(prefixes as usize, u32::MAX as usize) as u32)
}

/// A secret hash of a network.
#[inline(always)]
fn network(slot: &Slot, leading: u64, prefixes: u32, bits: u8) -> u64 {
    // Each prefix has an even length, and two halves avoid a shift by all 64 bits.
    let half = 32_u32.wrapping_sub((bits / 2).into());
    let kind = u64::from(prefixes) << 8 | u64::from(bits);
    mix(mix(slot.salt.get(), kind), leading.wrapping_shr(half).wrapping_shr(half))
}
