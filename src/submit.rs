//! Gets changes that the operator has signed to the registry: at once, or through a file when the
//! root key is on a machine with no network.

#[cfg(unix)]
pub mod outbox;

use std::fmt;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Result;
use ridgeline_config::file::{self, Access, Version};
use ridgeline_proof::{Grant, Member, Publisher, Revocation, Signed};
use ridgeline_registry_client::{Error, Refusal, RegistryClient};
use serde::{Deserialize, Serialize};

use crate::context::Context;

/// A change that its signature authorises, whoever delivers it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    SetMember(Signed<Member>),
    SetPublisher(Signed<Publisher>),
    Grant(Signed<Grant>),
    Revoke(Signed<Revocation>),
}

/// Changes, in order, and where to take them. It holds no secret.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parcel {
    version: Version,
    registries: Vec<SocketAddr>,
    changes: Vec<Change>,
}

/// What became of the changes. As text it is a line to print, empty if they are committed.
#[derive(Serialize)]
pub struct Delivery {
    /// The file that they wait in.
    pub parcel: Option<PathBuf>,
}

/// Commits the changes, or writes them to the outbox if the config file names one.
pub fn send(context: &Context, changes: Vec<Change>) -> Result<Delivery> {
    let config = context.config()?;
    let parcel = Parcel { version: Version, registries: config.registries()?.to_vec(), changes };
    if let Some(outbox) = &config.outbox {
        return Ok(Delivery { parcel: Some(parcel.save_in(outbox)?) });
    }
    let client = crate::registry::as_operator(config)?;
    context.block_on(parcel.deliver(&client, |_, _| false))?;
    Ok(Delivery { parcel: None })
}

impl Parcel {
    /// Commits each change, and returns how many are in force. Doing it twice is harmless.
    ///
    /// A node's record that is refused does not hold back the others, which may be expulsions. Any
    /// other refusal does, since a grant rests on the account before it.
    async fn deliver(
        &self,
        client: &RegistryClient,
        is_superseded: impl Fn(&Change, &Refusal) -> bool,
    ) -> Result<usize> {
        let (mut committed, mut refused) = (0, None);
        for change in &self.changes {
            let outcome = match change.clone() {
                Change::SetMember(member) => client.set_member(member).await,
                Change::SetPublisher(account) => client.set_publisher(account).await,
                Change::Grant(grant) => client.grant(grant).await,
                Change::Revoke(revocation) => client.revoke(revocation).await,
            };
            match outcome {
                Ok(()) => committed += 1,
                Err(Error::Refused(refusal)) if is_superseded(change, &refusal) => {}
                Err(Error::Refused(refusal)) if matches!(change, Change::SetMember(_)) => {
                    refused.get_or_insert(refusal);
                }
                Err(error) => return Err(crate::registry::failed(error)),
            }
        }
        refused.map_or(Ok(committed), |refusal| Err(crate::registry::failed(refusal)))
    }

    /// Files are numbered, so that a shell lists them in the order that they were signed.
    fn save_in(&self, outbox: &Path) -> Result<PathBuf> {
        let last = file::list(outbox)?.iter().filter_map(|path| number(path)).max().unwrap_or(0);
        let path = outbox.join(format!("{:06}.toml", last + 1));
        let comment = "Signed changes for `ridgeline overlay submit`. They are not secret.";
        file::write_toml(&path, comment, self, Access::Shared)?;
        Ok(path)
    }
}

fn number(path: &Path) -> Option<u32> {
    path.file_stem()?.to_str()?.parse().ok()
}

impl fmt::Display for Delivery {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(path) = &self.parcel else { return Ok(()) };
        write!(f, "Not in force until {} is given to `ridgeline overlay submit`.", path.display())
    }
}
