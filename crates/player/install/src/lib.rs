//! Brings a folder to a release, downloading only what the folder lacks.
//!
//! ```no_run
//! use ridgeline_client::{Client, Config};
//! use ridgeline_install::Install;
//!
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::new(Config::load("launcher.toml".as_ref())?)?;
//! let install = Install::new(client, "games/fern").with_progress(|now| println!("{now:?}"));
//! let outcome = install.update(&"/studio/stable".parse()?).await?;
//! println!("{} is installed", outcome.release);
//! # Ok(())
//! # }
//! ```
//!
//! To cancel a call, drop its future. Whether it is cancelled, killed or loses power, the next call
//! keeps what was fetched and finishes the job. Each new file must
//! match the signed manifest's digest before it replaces anything.
//!
//! A `request` locks the folder and finds out which release is meant.
//! `call` takes the steps, one module each: fetch the `manifest` and check that it is the `bound`
//! one, find its `scope`, `survey` the folder, decide the `changes`, look for obstacles (`game`, `preflight`), find
//! what the `local` files can lend to the `stage`, `plan` how to get the rest (from `lenders`, `deltas`
//! or the `release`'s blocks), `supply` both, `prepare`, then `commit`, by renames or `in_place`.
//! Every download goes through `fetch`, which knows
//! the `preload` and the rate limit. `site` is the install's own folder, the `record` says whose each
//! path is, and `replaced` keeps the files of which that is unknown.

mod bound;
mod call;
mod changes;
mod commit;
mod deltas;
mod download;
mod error;
mod estimate;
mod exclusive;
mod fetch;
mod finder;
mod found;
#[cfg(feature = "testing")]
pub mod fuzzing;
mod game;
mod hotfixed;
mod in_place;
mod inode;
mod install;
mod installed;
mod kept;
mod layers;
mod lenders;
mod limits;
mod links;
mod local;
mod lock;
mod manifest;
mod marks;
mod notice;
mod once;
mod outcome;
mod ownership;
mod parts;
mod piece;
mod plan;
mod preflight;
mod preload;
mod preloading;
mod prepare;
mod progress;
mod rate;
mod record;
mod release;
mod replaced;
mod request;
mod resemblance;
mod rollout;
mod running;
mod scope;
mod secret_file;
mod secrets;
mod sections;
mod site;
mod sorted;
mod spelling;
mod stage;
mod standing;
mod supply;
mod survey;
mod syncing;
mod threads;
mod undo;
mod untouched;
mod volume;
mod wanted;
mod way_back;
mod window;
mod work;

pub use error::Error;
pub use estimate::{DiskCost, Estimate};
pub use finder::{Address, Finder, Found};
pub use install::Install;
pub use installed::{Installed, installed};
pub use outcome::Outcome;
pub use ownership::{PathOwner, other_owners};
pub use parts::{PartInfo, PartList};
#[doc(hidden)]
pub use preload::{Blob, Note, RecordHeader, Subject};
pub use progress::{Progress, Step};
pub use rate::RateLimit;
pub use release::Release;
pub use replaced::{ReplacedFile, replaced_files, restore};
pub use ridgeline_release::{Secret, SecretError};
pub use secret_file::{SecretFile, SecretReader};
