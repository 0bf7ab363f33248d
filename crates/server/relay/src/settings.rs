//! What an operator can set.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

/// The relay's section of a node file. A node fits the sizes that the file leaves out to its host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The size of the memory cache with its tables, in MiB: at least 16. Memory is taken only as the cache fills.
    pub memory_mib: u64,
    /// Take all of that memory at the start. In a virtual machine the first use of a page can cost more
    /// than the fetch that fills it.
    // It moves the first touches to the start. In a virtual machine they took 12-50% of a cold
    // edge's time; the gain of the switch itself was not measured. Off, because an idle relay must
    // stay under 30 MB. Turn it on in a virtual machine that runs only this relay. See
    // journal/cold-path.md, journal/caching.md and journal/runs.md.
    pub touch_memory: bool,
    /// The size of the disk cache, in MiB. Zero turns it off. Origins have none.
    pub disk_mib: u64,
    /// What the disk cache may write in a day, in MiB. Past it, content is written only when it is
    /// fetched a second time. By default it is the size of the file system.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disk_writes_mib_per_day: Option<u64>,
    /// How many verified roots to keep: one for each live tree is enough.
    pub verified_roots: usize,
    /// The most root signatures to check in a second. Each takes about 40 µs.
    pub signature_checks_per_second: NonZeroU32,
    /// Names published at or under these are fetched at once, before anyone asks for them.
    // It fills the edges before a launch. By arithmetic that takes 4-10 s at best for a 2 GB patch;
    // the gain was not measured. Off, because it spends links and cache on what nobody may ask for.
    // Turn it on for what nearly every player will fetch. See journal/what-gives-way.md.
    pub prewarm: Vec<String>,
    /// The most that pre-warming fetches in a second, in MiB.
    pub prewarm_mib_per_second: NonZeroU32,
    /// A secret mark for its connections to parents, by which a network card can give their packets
    /// a queue that a flood does not fill.
    // With it a cold edge kept 60-77% in a flood. Off, because it needs a rule on the card
    // and a network that leaves the mark alone. Turn it on where you have both. See
    // journal/parents-queue.md.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub parent_dscp: Option<Dscp>,
}

/// A code point for differentiated services (RFC 2474), other than the default one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u8")]
pub struct Dscp(u8);

impl Dscp {
    /// The byte of the IP header that has it.
    fn type_of_service(self) -> u8 {
        self.0 << 2
    }

    /// What `tc` must match. The mask leaves out the two bits of ECN, which a parent may set.
    pub fn as_flower_match(self) -> String {
        format!("ip_tos {:#x}/0xfc", self.type_of_service())
    }

    /// Marks all that `socket` sends. A parent reflects the mark of the SYN, so it must not be
    /// connected yet.
    pub(crate) fn mark(self, socket: &socket2::Socket) -> std::io::Result<()> {
        if socket.domain()? == socket2::Domain::IPV6 {
            socket.set_tclass_v6(self.type_of_service().into())?;
        }
        // An IPv6 socket uses this one for an IPv4 address that is mapped.
        socket.set_tos_v4(self.type_of_service().into())
    }
}

impl TryFrom<u8> for Dscp {
    type Error = &'static str;

    fn try_from(number: u8) -> Result<Self, Self::Error> {
        match number {
            1..=63 => Ok(Self(number)),
            _ => Err("a DSCP is a number from 1 to 63"),
        }
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            memory_mib: 1024,
            touch_memory: false,
            disk_mib: 4096,
            disk_writes_mib_per_day: None,
            verified_roots: 2_200_000,
            signature_checks_per_second: const { NonZeroU32::new(16_000).unwrap() },
            prewarm: Vec::new(),
            prewarm_mib_per_second: const { NonZeroU32::new(64).unwrap() },
            parent_dscp: None,
        }
    }
}
