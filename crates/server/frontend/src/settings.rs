//! What an operator can set.

use std::fmt::Display;
use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use ridgeline_proof::PublicKey;
use ridgeline_ticket::Keys;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::limits::{CONNECTIONS_MAX, WORKERS_MAX};
use crate::{StartError, tls};

/// The `[udp]` section of a node's file: workers, and the data port.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DataSettings {
    /// Worker threads. Each can keep one core busy.
    #[serde(deserialize_with = "threads")]
    pub threads: usize,
    /// Has no effect. Files that set it stay valid.
    pub offload: bool,
    /// The share of sends on the data port to treat as lost, to stand in for a bad link.
    #[serde(deserialize_with = "loss_percent")]
    pub loss_percent: f64,
    /// The Ed25519 public keys, in hex, of the login services whose tickets give priority.
    pub ticket_keys: Vec<PublicKey>,
    /// Files with more such keys, of any kind: each a public key in PEM, or a JSON Web Key Set.
    pub ticket_key_files: Vec<PathBuf>,
    /// The rate of the host's uplink, in Mbit/s. With it, payers keep their shares when the uplink
    /// is what is full.
    pub uplink_mbit: Option<NonZeroU32>,
}

impl Default for DataSettings {
    fn default() -> Self {
        Self {
            threads: 1,
            offload: true,
            loss_percent: 0.0,
            ticket_keys: Vec::new(),
            ticket_key_files: Vec::new(),
            uplink_mbit: None,
        }
    }
}

impl DataSettings {
    /// Reads the keys of login services.
    pub fn read_ticket_keys(&self) -> Result<Keys, StartError> {
        Ok(Keys::load(&self.ticket_keys, &self.ticket_key_files)?)
    }
}

/// The `[http]` section of a node's file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HttpSettings {
    /// The least number of workers on an edge. `udp.threads` sets the same number.
    pub workers: usize,
    /// Open connections, over all workers. Always fewer than the process's descriptors.
    pub connections_max: usize,
    /// Has no effect. Files that set it stay valid.
    pub nice: u8,
    /// A PEM file with the certificate chain for HTTPS.
    pub certificate: Option<PathBuf>,
    /// A PEM file with that certificate's private key.
    pub private_key: Option<PathBuf>,
    /// A file to which an edge adds a line for each request, on any port. It holds addresses.
    pub access_log: Option<PathBuf>,
}

impl Default for HttpSettings {
    fn default() -> Self {
        Self {
            workers: 1,
            connections_max: CONNECTIONS_MAX,
            nice: 10,
            certificate: None,
            private_key: None,
            access_log: None,
        }
    }
}

impl HttpSettings {
    /// Checks that the certificate and its key can be read, and belong together.
    pub fn check_certificate(&self) -> Result<(), StartError> {
        tls::read(self).map(drop)
    }
}

fn threads<'de, D: Deserializer<'de>>(from: D) -> Result<usize, D::Error> {
    within("threads", 1..=WORKERS_MAX, from)
}

fn loss_percent<'de, D: Deserializer<'de>>(from: D) -> Result<f64, D::Error> {
    within("loss_percent", 0.0..=100.0, from)
}

/// Refuses a value while it is parsed, so that the error can name its line.
fn within<'de, T, D>(name: &str, range: RangeInclusive<T>, from: D) -> Result<T, D::Error>
where
    T: Deserialize<'de> + PartialOrd + Display,
    D: Deserializer<'de>,
{
    let (value, (least, most)) = (T::deserialize(from)?, (range.start(), range.end()));
    if range.contains(&value) {
        return Ok(value);
    }
    Err(D::Error::custom(format!("{name} must be from {least} to {most}, not {value}")))
}
