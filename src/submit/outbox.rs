//! Delivers the files of an outbox, of which most may have been delivered before.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Result, anyhow};
use ridgeline_config::file;
use ridgeline_control::Identity;
use ridgeline_proof::{Label, PublicKey};
use ridgeline_registry_client::{Refusal, RegistryClient};

use super::{Change, Parcel, number};
use crate::exit::Exit;

/// Returns how many changes are in force. A file that fails does not hold back the others, which
/// may be revocations.
pub async fn deliver(files: &[PathBuf], identity: &Identity) -> Result<usize> {
    let (mut parcels, mut failures) = (Vec::new(), Vec::new());
    for path in files {
        match file::read_toml::<Parcel>(path) {
            Ok(parcel) => parcels.push((path, parcel)),
            Err(error) => failures.push(anyhow::Error::new(error)),
        }
    }
    let oldest_first = by_age(&parcels).into_iter().flat_map(|at| &parcels[at].1.changes);
    let serials = Serials::of(oldest_first, identity.anchor());
    let (mut changes, mut unreachable) = (0, None);
    let mut client = None::<(Vec<SocketAddr>, RegistryClient)>;
    for ((path, parcel), replicas) in parcels.iter().zip(replicas_for_each(&parcels)) {
        if unreachable.as_ref() == Some(&replicas) {
            continue;
        }
        client.take_if(|(reaches, _)| *reaches != replicas);
        let (_, client) = client.get_or_insert_with(|| {
            (replicas.clone(), RegistryClient::new(identity.clone(), replicas.clone()))
        });
        match parcel.deliver(client, |change, why| serials.supersede(change, why)).await {
            Ok(count) => changes += count,
            Err(error) => {
                unreachable = (Exit::of(&error) == Exit::Unavailable).then_some(replicas);
                failures.push(error.context(format!("cannot deliver {}", path.display())));
            }
        }
    }
    let mut exits = failures.iter().map(Exit::of);
    let may_retry = exits.clone().find(|exit| *exit == Exit::Unavailable);
    let Some(exit) = may_retry.or(exits.next()) else { return Ok(changes) };
    let causes: String = failures.iter().map(|error| format!("{error:#}\n")).collect();
    let rest = if may_retry.is_some() { "; submit them all again" } else { "" };
    Err(exit.because(anyhow!("{causes}Committed {changes} changes from the other files{rest}.")))
}

/// The places of the files, oldest first.
fn by_age(parcels: &[(&PathBuf, Parcel)]) -> Vec<usize> {
    let mut places = Vec::from_iter(0..parcels.len());
    if parcels.iter().all(|(path, _)| number(path).is_some()) {
        places.sort_by_key(|&at| number(parcels[at].0));
    }
    places
}

/// Each file goes to the replicas that it or a later one names, the latest first. Those that only
/// earlier files name have been expelled, and a thief's would take a revocation and drop it.
fn replicas_for_each(parcels: &[(&PathBuf, Parcel)]) -> Vec<Vec<SocketAddr>> {
    let (mut named, mut each) = (Vec::new(), vec![Vec::new(); parcels.len()]);
    for at in by_age(parcels).into_iter().rev() {
        for address in &parcels[at].1.registries {
            if !named.contains(address) {
                named.push(*address);
            }
        }
        each[at].clone_from(&named);
    }
    each
}

#[derive(PartialEq, Eq, Hash)]
enum Subject {
    Node(Label),
    Publisher(Label),
}

/// The serial of the last change that the files have for each node and publisher.
struct Serials<'a> {
    anchor: &'a PublicKey,
    last: HashMap<Subject, u64>,
}

impl<'a> Serials<'a> {
    fn of<'b>(changes: impl Iterator<Item = &'b Change>, anchor: &'a PublicKey) -> Self {
        Self { anchor, last: changes.filter_map(|change| serial_of(change, anchor)).collect() }
    }

    /// Whether a refusal means only that a later change has replaced this one. A record must be
    /// replaced by a later file: one from an outdated folder was never in force.
    fn supersede(&self, change: &Change, refusal: &Refusal) -> bool {
        match refusal {
            Refusal::KeyRevoked(_) => matches!(change, Change::Grant(_)),
            Refusal::OldSerial { .. } => serial_of(change, self.anchor)
                .is_some_and(|(subject, serial)| self.last[&subject] > serial),
            _ => false,
        }
    }
}

fn serial_of(change: &Change, anchor: &PublicKey) -> Option<(Subject, u64)> {
    match change {
        Change::SetMember(it) => it.open(anchor).ok().map(|it| (Subject::Node(it.id), it.serial)),
        Change::SetPublisher(it) => {
            it.open(anchor).ok().map(|it| (Subject::Publisher(it.name), it.serial))
        }
        Change::Grant(_) | Change::Revoke(_) => None,
    }
}
