//! What an operator can set.

use std::num::NonZeroU32;
use std::path::PathBuf;

use ridgeline_proof::PublicKey;
use ridgeline_ticket::Keys;
use serde::de::Error;
use serde::{Deserialize, Deserializer};

use crate::limits::{CONNECTIONS_MAX, WORKERS_MAX};
use crate::start_error::StartError;

/// The `[serve]` section of a node's file: what concerns every port that askers come to.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ServeSettings {
    /// Worker threads. Each can keep one core busy.
    #[serde(deserialize_with = "workers")]
    pub workers: usize,
    /// Open connections, over all workers. Always fewer than the process's descriptors.
    pub connections_max: usize,
    /// A file to which an edge adds a line for each request. It holds addresses.
    // It shows who fetched what, which `usage` only sums; its cost was not measured. Off, because
    // it records players' addresses. Turn it on to trace abuse or a complaint. journal/usage.md
    // explains the sums; no entry covers the log itself.
    pub access_log: Option<PathBuf>,
    /// The Ed25519 public keys, in hex, of the login services whose tickets give priority.
    // On a full edge a ticket gets eight times the share of a whole /24. In 0.1.0, bots that acted
    // like players left real ones 8% of an edge unless they had tickets; the gain under today's
    // scheduler was not measured. Off, here and in `ticket_key_files`, because it needs a login
    // service and launchers that pass its tokens. Turn it on if bots may have many networks, or
    // players share a proxy. See journal/tickets.md and journal/shares.md.
    pub ticket_keys: Vec<PublicKey>,
    /// Files with more such keys, of any kind: each a public key in PEM, or a JSON Web Key Set.
    pub ticket_key_files: Vec<PathBuf>,
    /// The rate of the host's uplink, in Mbit/s. With it, payers keep their shares when the uplink
    /// is what is full.
    // On full links it cut the longest wait for a first byte from 25-34 s to 4-9 s, for a tenth of
    // the goodput. A node fills it in from real cards. It is off behind a virtual one, whose speed
    // is absent or wrong, because a wrong guess would throttle a healthy edge. Set it where the
    // uplink fills before the workers do. See journal/launch.md and journal/shares.md.
    pub uplink_mbit: Option<NonZeroU32>,
}

impl Default for ServeSettings {
    fn default() -> Self {
        Self {
            workers: 1,
            connections_max: CONNECTIONS_MAX,
            access_log: None,
            ticket_keys: Vec::new(),
            ticket_key_files: Vec::new(),
            uplink_mbit: None,
        }
    }
}

impl ServeSettings {
    /// Reads the keys of login services.
    pub fn read_ticket_keys(&self) -> Result<Keys, StartError> {
        Ok(Keys::load(&self.ticket_keys, &self.ticket_key_files)?)
    }
}

/// The `[http]` section of a node's file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HttpSettings {
    /// A PEM file with the certificate chain for HTTPS.
    pub certificate: Option<PathBuf>,
    /// A PEM file with that certificate's private key.
    pub private_key: Option<PathBuf>,
}

/// Refuses a value while it is parsed, so that the error can name its line.
fn workers<'de, D: Deserializer<'de>>(from: D) -> Result<usize, D::Error> {
    match usize::deserialize(from)? {
        workers @ 1..=WORKERS_MAX => Ok(workers),
        other => {
            Err(D::Error::custom(format!("workers must be from 1 to {WORKERS_MAX}, not {other}")))
        }
    }
}
