//! Delivers the files of an outbox, of which most may have been delivered before.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Result, anyhow};
use ridgeline_config::file;
use ridgeline_control::Identity;
use ridgeline_proof::{Label, Member, PublicKey, SignedSeating};
use ridgeline_registry_client::{Refusal, RegistryClient};

use super::{Change, GroupStays, Parcel, number};
use crate::exit::Exit;

/// The files, and what has become of them.
pub struct Outbox<'a> {
    identity: &'a Identity,
    seating: Option<SignedSeating>,
    parcels: Vec<(&'a PathBuf, Parcel)>,
    changes: usize,
    failures: Vec<anyhow::Error>,
    unreachable: Option<Vec<SocketAddr>>,
}

impl<'a> Outbox<'a> {
    pub fn read(
        files: &'a [PathBuf],
        identity: &'a Identity,
        seating: Option<SignedSeating>,
    ) -> Self {
        let (mut parcels, mut failures) = (Vec::new(), Vec::new());
        for path in files {
            match file::read_toml::<Parcel>(path) {
                Ok(parcel) => parcels.push((path, parcel)),
                Err(error) => failures.push(anyhow::Error::new(error)),
            }
        }
        Self { identity, seating, parcels, changes: 0, failures, unreachable: None }
    }

    /// The nodes' records in them.
    pub fn records(&self) -> impl Iterator<Item = Member> {
        let changes = self.parcels.iter().flat_map(|(_, parcel)| &parcel.changes);
        changes.filter_map(|change| record_in(change, self.identity.anchor()))
    }

    /// The publishers whose accounts in them have paid folders.
    pub fn sellers(&self) -> impl Iterator<Item = Label> {
        let changes = self.parcels.iter().flat_map(|(_, parcel)| &parcel.changes);
        changes.filter_map(|change| {
            let Change::SetPublisher(signed) = change else { return None };
            let account = signed.open(self.identity.anchor()).ok()?;
            account.paywall.and(Some(account.name))
        })
    }

    /// A client of the replicas that the latest file names, unless they did not answer.
    pub fn client(&self) -> Option<RegistryClient> {
        let replicas = replicas_for_each(&self.parcels).swap_remove(by_age(&self.parcels).pop()?);
        let may_answer = self.unreachable.as_ref() != Some(&replicas);
        may_answer.then(|| {
            RegistryClient::new(self.identity.clone(), replicas).with_seating(self.seating.clone())
        })
    }

    /// Delivers the changes that are due, which is asked with the node's record if one is that. A file
    /// that fails does not hold back the others, which may be revocations.
    pub async fn deliver(&mut self, is_due: impl Fn(Option<&Member>) -> bool) {
        let Self { identity, seating, parcels, changes, failures, unreachable } = self;
        let oldest_first = by_age(parcels).into_iter().flat_map(|at| &parcels[at].1.changes);
        let serials = Serials::of(oldest_first, identity.anchor());
        let is_due = |change: &Change| is_due(record_in(change, identity.anchor()).as_ref());
        let mut client = None::<(Vec<SocketAddr>, RegistryClient)>;
        let mut stalled = None;
        for ((path, parcel), replicas) in parcels.iter().zip(replicas_for_each(parcels)) {
            // These need no witnesses, and may expel those that the others wait for.
            let changes_nodes = parcel.changes.iter().all(is_about_nodes);
            let is_in_vain = unreachable.as_ref() == Some(&replicas)
                || stalled.as_ref() == Some(&replicas) && !changes_nodes;
            // Witnesses take a revocation without the registry.
            if is_in_vain && parcel.witnesses.is_empty() {
                continue;
            }
            client.take_if(|(reaches, _)| *reaches != replicas);
            let (_, client) = client.get_or_insert_with(|| {
                let client = RegistryClient::new((*identity).clone(), replicas.clone());
                (replicas.clone(), client.with_seating(seating.clone()))
            });
            match parcel.deliver(client, is_due, |change, why| serials.supersede(change, why)).await
            {
                Ok(count) => *changes += count,
                Err(error) => {
                    if Exit::of(&error) == Exit::Unavailable && !error.is::<GroupStays>() {
                        stalled = Some(replicas.clone());
                        if changes_nodes {
                            *unreachable = Some(replicas);
                        }
                    }
                    failures.push(error.context(format!("cannot deliver {}", path.display())));
                }
            }
        }
    }

    /// Adds a failure of the caller's.
    pub fn note(&mut self, outcome: Result<()>) {
        self.failures.extend(outcome.err());
    }

    /// Returns how many changes are in force.
    pub fn outcome(self) -> Result<usize> {
        let Self { changes, failures, .. } = self;
        let mut exits = failures.iter().map(Exit::of);
        let may_retry = exits.clone().find(|exit| *exit == Exit::Unavailable);
        let Some(exit) = may_retry.or(exits.next()) else { return Ok(changes) };
        let causes: String = failures.iter().map(|error| format!("{error:#}\n")).collect();
        let rest = if may_retry.is_some() { "; submit them all again" } else { "" };
        Err(exit
            .because(anyhow!("{causes}Committed {changes} changes from the other files{rest}.")))
    }
}

fn is_about_nodes(change: &Change) -> bool {
    matches!(change, Change::SetMember(_) | Change::OfferSeating(_))
}

fn record_in(change: &Change, anchor: &PublicKey) -> Option<Member> {
    if let Change::SetMember(it) = change { it.open(anchor).ok() } else { None }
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
    Mirror(String),
}

/// The serial of the last change that the files have for each node, publisher and mirror.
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
            Refusal::KeyRevoked(_) => {
                matches!(change, Change::Grant(_) | Change::GrantFull(_) | Change::GrantAddOnly(_))
            }
            // A restore brings a later seating, which is in no file.
            Refusal::OldSeating(latest) => {
                matches!(change, Change::OfferSeating(own) if own.number < *latest)
            }
            Refusal::OldSerial { .. }
            | Refusal::MirrorChanged(_)
            | Refusal::MirrorOfOtherEra(_) => serial_of(change, self.anchor)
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
        Change::Mirror(it) => {
            it.open(anchor).ok().map(|it| (Subject::Mirror(it.url().base()), it.serial))
        }
        Change::Grant(_)
        | Change::GrantFull(_)
        | Change::GrantAddOnly(_)
        | Change::Revoke(_)
        | Change::OfferSeating(_) => None,
    }
}
