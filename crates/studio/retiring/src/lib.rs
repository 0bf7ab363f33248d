//! Retires and purges names, brings them back, and undoes what a stolen key did.
//!
//! ```no_run
//! # use ridgeline_retiring::{Depth, Retire};
//! # async fn example(publisher: ridgeline_publisher::Publisher) -> Result<(), Box<dyn std::error::Error>> {
//! let retire = Retire::new("/studio/game/1.2".parse()?, Depth::Retire);
//! retire.run(publisher.registry()).await?;
//! # Ok(())
//! # }
//! ```
//!
//! Each call reads the registry's records into an [`Inventory`], decides in a pure function, and
//! applies the result.
//!
//! | Call | Decision |
//! |---|---|
//! | [`Retire`] | [`Withdrawal::plan`] |
//! | [`Revive`] | [`Revival::plan`] |
//! | [`Recovery`] | [`Theft::assess`] |
//!
//! It trusts the registry's record of what each publish bound. It does not trust a manifest or a
//! listing under a revoked key, since a thief's may have the owner's names.

mod channel_states;
mod error;
mod handover;
mod inventory;
mod reading;
mod recovery;
mod repeats;
mod retire;
mod revival;
mod revive;
mod slow_clock;
#[cfg(test)]
mod testing;
mod theft;
mod undeleted;
mod withdrawal;

pub use error::Error;
pub use inventory::{Belonging, Inventory, Provenance, Recorded};
pub use recovery::{Recovered, Recovery, Tasks};
pub use retire::{Remains, Retire, Retired};
pub use revival::{Broken, Revival};
pub use revive::{Revive, Revived, Unstored};
pub use theft::{Damage, Evidence, ExpiryChange, Original, Since, Theft};
pub use withdrawal::{Cutoff, Depth, Reach, Withdrawal};
