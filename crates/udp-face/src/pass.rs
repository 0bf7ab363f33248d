//! Passes: `priority (2) | epoch (2) | asker (8) | seal (4)`, bound to one source address.

use std::hash::{Hash, Hasher};
use std::net::IpAddr;

use ridgeline_core::{Time, random_bytes};
use ridgeline_wire::datagram::Pass;
use ridgeline_wire::{Asker, Priority};
use siphasher::sip::SipHasher13;

use crate::limits::{EPOCH, PASS_LIFE_EPOCHS, PASS_RENEWAL_EPOCHS};

/// What a valid pass says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holder {
    pub asker: Asker,
    /// Whether the holder should be sent a newer pass.
    pub renew: bool,
}

/// Makes and checks passes, under a secret that dies with the process.
pub struct Mint(SipHasher13);

impl Mint {
    pub fn new() -> Self {
        Self(SipHasher13::new_with_key(&random_bytes()))
    }

    /// A keyed hash of `what`.
    pub fn id_of(&self, what: impl Hash) -> u64 {
        let mut hasher = self.0;
        what.hash(&mut hasher);
        hasher.finish()
    }

    /// A pass for a player that is not known yet.
    pub fn first_pass(&self, now: Time, address: IpAddr) -> Pass {
        let id = self.id_of((now, address));
        self.issue(now, address, Asker { id, priority: Priority::Newcomer })
    }

    pub fn issue(&self, now: Time, address: IpAddr, asker: Asker) -> Pass {
        let body = u128::from(asker.priority == Priority::Member) << 112
            | u128::from(epoch(now)) << 96
            | u128::from(asker.id) << 32;
        self.seal(body, address)
    }

    pub fn open(&self, now: Time, address: IpAddr, pass: Pass) -> Option<Holder> {
        let body = u128::from_be_bytes(pass.0) >> 32 << 32;
        let age = epoch(now).wrapping_sub((body >> 96) as u16);
        let member = body >> 112 == 1;
        let priority = if member { Priority::Member } else { Priority::Newcomer };
        (age <= PASS_LIFE_EPOCHS && self.seal(body, address) == pass).then_some(Holder {
            asker: Asker { id: pass.tag(), priority },
            renew: !member && age >= PASS_RENEWAL_EPOCHS,
        })
    }

    fn seal(&self, body: u128, address: IpAddr) -> Pass {
        let seal = self.id_of((body, address.to_canonical())) as u32;
        Pass((body | u128::from(seal)).to_be_bytes())
    }
}

fn epoch(now: Time) -> u16 {
    ((now - Time::ZERO).as_secs() / EPOCH.as_secs()) as u16
}
