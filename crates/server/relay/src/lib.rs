//! The engine of edges, cores and origins: it reads runs from its caches, and fetches what they lack.
//!
//! It owns the memory and disk caches, the verified roots and the connections to parents. It trusts
//! its [`Directory`] for keys, members and names. It trusts no parent and no disk: bytes become a
//! [`Payload`] only by a check against a verified root, or against its own [MAC](Macs) of bytes that
//! have passed that check.
//!
//! Every transport reads through a [`ReadAhead`], which opens [`Reading`]s.
//! A reading goes only as far down this list as it must, and stays on its [`Worker`]'s thread
//! unless it has to wait for a disk:
//!
//! | Module | Gives |
//! |---|---|
//! | `directory` | the name's binding, or a refusal for a false name or a revoked key |
//! | `memory` | the run, whole or still being filled for someone else |
//! | `roots` | the tree's verified root, for one rationed signature check |
//! | `disk_reads`, `store`, `disk` | the run from the disk cache or the origin's store |
//! | [`fetch`], `link` | the run from a parent |

mod ahead;
mod credential;
mod directory;
mod disk;
mod disk_reads;
pub mod fetch;
mod id;
pub mod limits;
mod link;
mod macs;
mod memory;
mod memory_line;
mod metrics;
mod neighbours;
mod nudges;
mod prewarm;
mod reader;
mod reading;
mod recent;
mod relay;
mod roots;
mod settings;
mod store;
#[cfg(test)]
mod testing;
mod upstream;
mod worker;

pub use ahead::{Opened, Outlet, ReadAhead, Wanted};
pub use credential::credential;
pub use directory::{Directory, Fate, Lag, Listed, Lookup};
#[doc(hidden)]
pub use disk::Header as DiskRecord;
pub use macs::Macs;
pub use memory::{Cache, Claim, Form, FramedRun, Payload, Run, Speed, Wait};
pub use metrics::{HotCounter, Metrics};
pub use nudges::Nudges;
pub use reader::{Allowance, Reader};
pub use reading::{Need, Reading};
pub use relay::{Parts, Relay};
pub use roots::{Roots, RunRoots, Unverified};
pub use settings::{Dscp, Settings};
pub use store::{Store, read_stored};
pub use upstream::{Fetched, Upstream};
pub use worker::Worker;
