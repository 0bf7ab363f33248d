//! Control links: framed messages over TCP with mutual TLS.
//!
//! TLS 1.3 with raw public keys (RFC 7250) proves that each end holds a key. Each end then shows
//! the operator-signed record for that key. There are no certificate dates, so clocks may show any
//! time.
//!
//! It trusts only the anchor. A link proves that the operator once issued the credential, and no
//! more: whoever serves it checks the role, and that the member is not expelled or the key revoked,
//! on each request.

#[cfg(target_os = "linux")]
mod brake;
mod frames;
mod identity;
pub mod limits;
mod link;
mod listener;
mod meter;
#[cfg(feature = "testing")]
pub mod simulated;
mod slots;
pub mod squeezed;
#[cfg(target_os = "linux")]
mod thin;
mod tls;
mod warnings;

pub use identity::{Credential, Identity, IdentityError, Peer};
pub use link::{
    Link, LinkError, LinkReader, LinkWriter, Purpose, connect, connect_with, dial, patience, within,
};
pub use listener::{Admission, Listener, local_address};
pub use meter::Meter;
pub use slots::{Allowance, Turns};
pub use warnings::{OUTGOING, Warnings, explain_reset, warn_refused};

/// How much of the control protocol this build knows. Each level only adds, so send a peer nothing
/// above [`Link::level`]. Version 0.5 is level 4, and 0.6 is level 5.
pub const LEVEL: u8 = 5;

/// The lowest level that a peer may have.
const LEVEL_MIN: u8 = 4;

/// The highest level that this process offers: [`LEVEL`], unless the lab has it pass for the last release.
pub fn own_level() -> u8 {
    if ridgeline_proof::lab::switch("previous-level") { LEVEL_MIN } else { LEVEL }
}
