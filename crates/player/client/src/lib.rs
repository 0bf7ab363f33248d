//! The player's library: fetches named files from edges and verifies every byte again.
//!
//! ```no_run
//! use ridgeline_client::{Client, Config};
//!
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::new(Config::load("launcher.toml".as_ref())?)?;
//! let patch = client.get(&"/studio/patch-1.4".parse()?).await?;
//! patch.save("patch.bin".as_ref(), |done, total| println!("{done} of {total}")).await?;
//! # Ok(())
//! # }
//! ```
//!
//! It trusts only the operator's anchor. A byte is released once a bulletin for this client's own
//! nonce shows that the name is bound to it and that its key is not revoked, and only while that
//! bulletin's lease holds. An edge can delay or refuse, and is then left for another.
//!
//! Calls need a Tokio runtime. To cancel one, drop its future or its [`Reader`].
//!
//! `reader`, `save` and `part` turn segments into bytes and files, `inquiry`, `channels` and `keys` hold what is proven,
//! `heat` and `choice` decide whom to ask, `effort` and `window` race records and segments among edges,
//! `hearing` tests one edge's word against others, `mirrors` knows which of those may be asked, `edges` holds
//! the links, and `link` carries asks.

mod caches;
mod channels;
pub mod choice;
mod client;
mod config;
mod edges;
mod effort;
mod error;
mod file;
pub mod for_caches;
mod hearing;
mod heat;
mod inquiry;
mod keys;
pub mod limits;
mod link;
mod mirrors;
mod part;
mod pauses;
mod reader;
mod report;
mod resume;
mod save;
mod status;
mod ticket;
mod timing;
mod turn;
mod window;
mod withdrawals;

pub use client::{Client, Usage};
pub use config::{Config, Via};
pub use edges::Memory;
pub use error::Error;
pub use file::File;
#[cfg(feature = "lean")]
pub use link::lean;
pub use part::Part;
pub use reader::{Chunk, Reader};
pub use report::{EdgeReport, Report};
pub use ridgeline_config::{Edge, Host};
pub use ridgeline_proof::{
    Binding, Kind, Label, Member, Mirror, MirrorUrl, Mirrors, Name, PublicKey,
};
pub use status::Status;
pub use timing::{Activity, Timer};
pub use turn::Turn;
