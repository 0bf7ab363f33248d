//! Gets changes that the operator has signed to the registry: at once, or through a file when the
//! root key is on a machine with no network.

#[cfg(unix)]
pub mod outbox;
pub mod revocation;
pub mod switch;

use std::collections::VecDeque;
use std::fmt;
use std::fs::File;
use std::io::{self, Seek, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Result;
use ridgeline_config::Config;
use ridgeline_config::file::{self, Access, Version};
use ridgeline_proof::{
    Grant, Label, Member, Mirror, MirrorOrder, Publisher, Revocation, Signed, SignedSeating,
};
use ridgeline_registry_client::{AddOnlyGrant, Error, FullGrant, Refusal, RegistryClient};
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
    OfferSeating(SignedSeating),
    GrantAddOnly(Signed<AddOnlyGrant>),
    GrantFull(Signed<FullGrant>),
    Mirror(Signed<MirrorOrder>),
}

/// Changes, in order, and where to take them. It holds no secret.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parcel {
    version: Version,
    registries: Vec<SocketAddr>,
    /// For a revocation: the origins that take it too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    witnesses: Vec<SocketAddr>,
    /// Whether it has a seating, from a folder that knows of none in force, or only of one from before an upgrade.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    may_switch: bool,
    changes: Vec<Change>,
}

/// What became of the changes. As text it is a line to print, empty if they are committed.
#[derive(Serialize)]
pub struct Delivery {
    /// The file that they wait in.
    pub parcel: Option<PathBuf>,
}

/// The context of an error that concerns only a seating.
#[derive(Debug)]
pub struct SeatsUnchanged;

impl fmt::Display for SeatsUnchanged {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the nodes' records are in force, but the seats stay as they were")
    }
}

/// The context of an error that may pass, though the registry has answered.
#[derive(Debug)]
struct GroupStays;

impl fmt::Display for GroupStays {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the group stays")
    }
}

/// Commits the changes, or writes them to the outbox if the config file names one.
pub fn send(context: &Context, changes: Vec<Change>) -> Result<Delivery> {
    let config = context.config()?;
    let revokes = changes.iter().any(|change| matches!(change, Change::Revoke(_)));
    let witnesses = if revokes { revocation::witnessing_origins(config) } else { Vec::new() };
    let registries = config.registries()?.to_vec();
    let may_switch = changes.iter().any(|change| {
        let Change::OfferSeating(new) = change else { return false };
        let Ok(in_force) = config.seating() else { return false };
        in_force.is_none_or(|old| new.is_upgraded() && !old.is_upgraded())
    });
    let parcel = Parcel { version: Version, registries, witnesses, may_switch, changes };
    if let Some(outbox) = &config.outbox {
        return Ok(Delivery { parcel: Some(parcel.save_in(outbox, config)?) });
    }
    let client = crate::registry::as_operator(config)?;
    context.block_on(parcel.deliver(&client, |_| true, |_, _| false))?;
    Ok(Delivery { parcel: None })
}

impl Parcel {
    /// Commits each change that `is_due`, and returns how many are in force. Doing it twice is harmless.
    ///
    /// A seating or a node's record that is refused does not hold back the others, which may be expulsions. Any
    /// other refusal does, since a grant rests on the account before it.
    async fn deliver(
        &self,
        client: &RegistryClient,
        is_due: impl Fn(&Change) -> bool,
        is_superseded: impl Fn(&Change, &Refusal) -> bool,
    ) -> Result<usize> {
        let mut committed = 0;
        let mut refused_record = None;
        let mut refused_seating = None;
        let mut due = VecDeque::from_iter(self.changes.iter().filter(|it| is_due(it)));
        while let Some(change) = due.pop_front() {
            let outcome = match change.clone() {
                Change::SetMember(member) => client.set_member(member).await,
                Change::SetPublisher(account) => client.set_publisher(account).await,
                Change::Grant(grant) => client.grant(grant).await,
                Change::GrantFull(grant) => client.grant_full(grant).await,
                Change::GrantAddOnly(grant) => client.grant_add_only(grant).await,
                Change::Mirror(order) => deliver_mirror_order(client, order).await,
                Change::Revoke(signed) => {
                    revocation::deliver(client, &self.witnesses, &signed).await?;
                    Ok(())
                }
                Change::OfferSeating(seating) => {
                    if self.may_switch {
                        switch::check_witnesses(client, &seating).await?;
                    }
                    client.offer_seating(seating).await
                }
            };
            match outcome {
                Ok(()) => committed += 1,
                Err(Error::Refused(refusal)) if is_superseded(change, &refusal) => {}
                // One of the records that follow may be that witness's expulsion.
                Err(Error::Refused(Refusal::WitnessMissed(_)))
                    if due.iter().any(|later| matches!(later, Change::SetMember(_))) =>
                {
                    due.push_back(change);
                }
                Err(Error::Refused(refusal)) if matches!(change, Change::SetMember(_)) => {
                    refused_record.get_or_insert(refusal);
                }
                Err(Error::Refused(refusal)) if matches!(change, Change::OfferSeating(_)) => {
                    refused_seating.get_or_insert(refusal);
                }
                Err(error @ Error::Refused(Refusal::GroupNotCopied { .. })) => {
                    return Err(crate::registry::failed(error).context(GroupStays));
                }
                Err(error) => return Err(crate::registry::failed(error)),
            }
        }
        match (refused_record, refused_seating) {
            (Some(refusal), _) => Err(crate::registry::failed(refusal)),
            (None, Some(refusal)) => Err(crate::registry::failed(refusal).context(SeatsUnchanged)),
            (None, None) => Ok(committed),
        }
    }

    /// Files are numbered, so that a shell lists them in the order that they were signed. No number
    /// is used twice, since a file that has been carried away may still be waiting.
    fn save_in(&self, outbox: &Path, config: &Config) -> Result<PathBuf> {
        // A folder that cannot be written must not stop a revocation.
        let mut counter = lock(&config.path().with_file_name("outbox.last")).ok();
        let counted =
            counter.as_ref().and_then(|it| io::read_to_string(it).ok()?.trim().parse().ok());
        let files = file::list(outbox)?;
        let last = files.iter().filter_map(|path| number(path)).chain(counted).max();
        let next = format!("{:06}", u64::from(last.unwrap_or(0)) + 1);
        let path = outbox.join(format!("{next}.toml"));
        let comment = "Signed changes for `ridgeline overlay submit`. They are not secret.";
        file::write_toml(&path, comment, self, Access::Shared)?;
        if let Some(counter) = &mut counter {
            let _ = counter.rewind().and_then(|()| writeln!(counter, "{next}"));
        }
        Ok(path)
    }
}

async fn deliver_mirror_order(
    client: &RegistryClient,
    signed: Signed<MirrorOrder>,
) -> Result<(), Error> {
    client.order_mirror(signed.clone()).await?;
    if let Some(Mirror { url, .. }) =
        signed.peek_unverified().ok().and_then(MirrorOrder::into_mirror)
        && client.mirrors().await?.in_force().all(|mirror| mirror.url != url)
    {
        tracing::warn!("{url} was added before a recovery, and is off. To have it, add it again");
    }
    Ok(())
}

/// The highest serial that the files of the outbox have for a publisher's account.
pub fn last_serial(config: &Config, publisher: &Label) -> Result<u64> {
    let files = config.outbox.as_deref().map(file::list).transpose()?.unwrap_or_default();
    let parcels = files.iter().filter_map(|path| file::read_toml::<Parcel>(path).ok());
    let accounts = parcels.flat_map(|it| it.changes).filter_map(|change| match change {
        Change::SetPublisher(it) => it.open(&config.anchor).ok(),
        _ => None,
    });
    Ok(accounts.filter(|it| it.name == *publisher).map(|it| it.serial).max().unwrap_or(0))
}

fn lock(path: &Path) -> io::Result<File> {
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    file.lock().map(|()| file)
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
