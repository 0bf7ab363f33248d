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
//! Each layer imports only those above it in this table, and within a layer imports run one way too.
//!
//! | Layer | Job |
//! |---|---|
//! | `base` | Single files, threads and progress |
//! | `record` | The install's own folder: whose each path is, kept manifests, and preloads |
//! | `fetch` | Manifests, deltas and blocks, from the preload or within the rate limit |
//! | `survey` | What the folder has, what must change, and what is in the way |
//! | `stage` | New files, built beside the install from what that can lend |
//! | `plan` | The cheapest way to get the rest, and its download |
//! | `commit` | Renames and patches in place, and the way back |
//! | `call` | The order of those steps |

mod base;
mod call;
mod commit;
mod fetch;
#[cfg(feature = "testing")]
pub mod fuzzing;
mod plan;
mod record;
mod stage;
mod survey;

pub use base::error::Error;
pub use base::ownership::{PathOwner, other_owners};
pub use base::progress::{Progress, Step};
pub use call::install::Install;
pub use commit::replaced::{ReplacedFile, replaced_files, restore};
pub use fetch::finder::{Address, Finder, Found};
pub use fetch::rate::RateLimit;
pub use fetch::release::Release;
pub use fetch::secret_file::{SecretFile, SecretReader};
pub use plan::estimate::{DiskCost, Estimate};
pub use record::installed::{Installed, installed};
pub use record::parts::{PartInfo, PartList};
#[doc(hidden)]
pub use record::preload::{Blob, Note, RecordHeader, Subject};
pub use ridgeline_release::{Secret, SecretError};
pub use survey::outcome::Outcome;
