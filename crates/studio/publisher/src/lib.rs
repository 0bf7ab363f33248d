//! Publishes files: hashes them into trees, brings every origin of the publisher's group the bytes
//! that it lacks, and commits the names once a majority has given receipts.
//!
//! ```no_run
//! # use ridgeline_publisher::{Item, Publisher};
//! # async fn example(config: ridgeline_config::Config) -> Result<(), Box<dyn std::error::Error>> {
//! let publisher = Publisher::connect(&config, &"studio".parse()?).await?;
//! publisher.publish(vec![Item::path("/studio/patch-1.4".parse()?, "patch.bin")]).await?;
//! # Ok(())
//! # }
//! ```
//!
//! It trusts origins and registry replicas that hold the operator's credential. It does not trust
//! its files to stay the same while it reads them.

mod batch;
mod board;
mod build;
mod census;
pub mod channel;
mod derivations;
mod each;
mod error;
mod foresee;
mod game;
mod groups;
mod item;
mod ledger;
mod limits;
mod line;
pub mod live;
mod loose_files;
mod mend;
mod opened;
mod origins;
mod outage;
mod outlook;
mod own_releases;
mod parts;
mod placing;
mod plan;
mod premise;
mod private_keys;
mod progress;
mod publisher;
mod purge;
mod reading;
mod repack;
mod replacement;
mod replica;
mod resign;
pub mod rollout;
mod room;
mod seatings;
mod stored;
mod succession;
mod transfer;
mod upload;

pub use build::{Build, BuildError, Rules, guard_file};
pub use each::Each;
pub use error::{Error, Fault};
pub use foresee::Intent;
pub use item::Item;
pub use ledger::{Grounds, Vouched};
pub use loose_files::LooseFiles;
pub use opened::Opened;
pub use origins::{Origins, files_in};
pub use parts::PartsError;
pub use premise::DeltaPremise;
pub use private_keys::{KeySearch, Searched};
pub use progress::{Progress, Stage};
pub use publisher::{Published, Publisher};
pub use purge::Left;
pub use resign::{Resigned, Scope};
pub use ridgeline_recipe::Relations;
pub use ridgeline_registry_client::{Form, Secrecy, Statement};
pub use ridgeline_upload::{Purged, Stored};
pub use seatings::stored_seatings;
pub use stored::{free_spared, free_unfinished, stored, uncopied};
