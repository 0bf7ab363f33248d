//! The rules on secrecy, which the leader applies as it does those of [`super::vetting`].
//!
//! 1. What is under a secret release's name belongs to it alone. Players look such a path up in the
//!    manifest and never ask for it as a name, so a name there would be hidden, or have two contents.
//! 2. A public publish where a secret one would be expected must be confirmed.
//! 3. A channel does not move unasked to what its players cannot use.

mod decisions;
mod past;

use std::collections::{HashMap, HashSet};
use std::io;

use ridgeline_proof::{Binding, Kind, Name};
use ridgeline_registry_client::{Declaration, Form, Life, PublishRecord, Refusal, Secrecy};
use ridgeline_release::{block_name, rollout, secret_mark_name};

use self::decisions::{Shape, is_change_of_kind, secret_before, secret_beside};
use self::past::Indexed;
pub(crate) use self::past::Unmarked;
use super::Failure;
use crate::limits::SECRECY_MOVES_MAX;
use crate::state::records::is_part;
use crate::state::{Ledger, Names};

/// How names are to become live.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Arrival {
    /// By a publish.
    New,
    /// From a hold. What earlier versions published under their secret releases can always come back.
    Restored,
}

impl Arrival {
    /// Whether a live name can stand in the way. What a revoked key has left must not keep `key undo`
    /// from bringing the owner's names back.
    fn heeds(self, ledger: &Ledger, live: &Binding) -> bool {
        self == Self::New || !ledger.tables.is_revoked(live.key)
    }

    /// Whether both were published before these rules, and so can come back together.
    fn spares(self, names: &Names, release: &Name, under: &Name) -> io::Result<bool> {
        let is_older = |name| -> io::Result<bool> {
            Ok(names.find(name)?.is_some() && names.cause(names.first(name)?)?.is_none())
        };
        Ok(self == Self::Restored && is_older(release)? && is_older(under)?)
    }
}

/// Refuses to make a name live under a secret release that is live, or is `wanted` too.
pub(crate) fn vet_names(
    ledger: &Ledger,
    names: &Names,
    wanted: &[Name],
    arrival: Arrival,
) -> Result<(), Failure> {
    let coming = HashSet::<&Name>::from_iter(wanted);
    let hides_names = |folder: &Name| -> io::Result<bool> {
        let Some((top, life)) = names.find(folder)? else { return Ok(false) };
        let is_there = match life {
            Life::Live => arrival.heeds(ledger, &top),
            _ => coming.contains(folder),
        };
        if top.kind != Kind::Release || !is_there {
            return Ok(false);
        }
        is_secret_name(names, folder)
    };
    let mut hides = HashMap::new();
    for name in wanted {
        for release in name.folders() {
            if !hides.contains_key(&release) {
                hides.insert(release.clone(), hides_names(&release)?);
            }
            if hides[&release]
                && !is_part(&release, name)
                && names.live(name)?.is_none()
                && !arrival.spares(names, &release, name)?
            {
                return Err(Refusal::UnderSecret { name: name.clone(), release }.into());
            }
        }
    }
    Ok(())
}

/// Refuses to make the secret `release` live above a live name that is not its own. It reads the page
/// of names past `after`, and returns the name to go on from.
pub(crate) fn vet_folder(
    ledger: &Ledger,
    names: &Names,
    release: &Name,
    after: Option<&Name>,
    arrival: Arrival,
) -> Result<Option<Name>, Failure> {
    if names.live(release)?.is_some() {
        return Ok(None);
    }
    // A secret run binds one of these before its other parts. Without them, those are from a public
    // run. That run's first block would stop this one by its content.
    let mut has_begun = arrival == Arrival::Restored;
    for first in [block_name(release, 0), secret_mark_name(release)].iter().flatten() {
        has_begun |= names.find(first)?.is_some();
    }
    let page = names.list(&format!("{release}/"), after)?;
    let heeded = page.bindings.into_iter().filter(|binding| arrival.heeds(ledger, binding));
    for Binding { name, .. } in heeded {
        let is_own = has_begun && is_part(release, &name);
        if !is_own && !arrival.spares(names, release, &name)? {
            return Err(Refusal::NotAlone { name, release: release.clone() }.into());
        }
    }
    Ok(page.next)
}

/// Refuses a publish that is public by default where a secret one would be expected.
pub(crate) fn vet_disclosure(
    ledger: &Ledger,
    names: &Names,
    unmarked: &Unmarked,
    declared: &Declaration,
) -> Result<(), Failure> {
    match names.record(&declared.name)? {
        Some(record) if is_secret(&record) => {
            return Err(Refusal::FollowsSecret(declared.name.clone()).into());
        }
        // Publishing a name again discloses nothing new, and other content is refused as such.
        Some(_) => return Ok(()),
        None => {}
    }
    let past = Indexed { names, unmarked };
    let channel = declared.channel.as_ref();
    let secret = match channel.and_then(|channel| ledger.tables.channels.get(&channel.id())) {
        Some(row) => match secret_on_channel(names, &row.channel, &row.release)? {
            None if declared.form == Form::File => secret_beside(&declared.name, &past)?,
            secret => secret,
        },
        None => secret_before(&declared.name, declared.form, &past)?,
    };
    secret.map_or(Ok(()), |secret| Err(Refusal::FollowsSecret(secret).into()))
}

/// A secret that a channel, or a rollout on it, has pointed to since its `target` was published. After a
/// rollback or an abort, the next build is likely to be secret too.
fn secret_on_channel(names: &Names, channel: &Name, target: &Name) -> io::Result<Option<Name>> {
    let published = match names.record(target)? {
        Some(record) if !is_secret(&record) => record.position,
        _ => return Ok(Some(target.clone())),
    };
    match (secret_since(names, channel, published)?, rollout::Channels::of(channel)) {
        (None, Ok(rollout)) => secret_since(names, &rollout.release, published),
        (secret, _) => Ok(secret),
    }
}

/// A secret that `channel` has moved to after the position `published`.
fn secret_since(names: &Names, channel: &Name, published: u64) -> io::Result<Option<Name>> {
    // Most channels have made one move since.
    let mut moves = names.last_moves(channel, 2)?;
    if moves.last().is_some_and(|(position, _)| *position > published) {
        moves = names.last_moves(channel, SECRECY_MOVES_MAX)?;
    }
    for (_, moved) in moves.into_iter().take_while(|(position, _)| *position > published) {
        if let Some(to) = moved.to.filter(|to| Some(to) != moved.from.as_ref())
            && is_secret_name(names, &to)?
        {
            return Ok(Some(to));
        }
    }
    Ok(None)
}

/// Refuses to move `channel` to the published name `to`, if its players may be unable to use that.
pub(crate) fn vet_move(
    ledger: &Ledger,
    names: &Names,
    channel: &Name,
    to: &Name,
) -> Result<(), Failure> {
    match shape_of(names, to)? {
        Some(shape) => vet_shape(ledger, names, channel, to, shape),
        None => Ok(()),
    }
}

/// The same for a name that is about to be published.
pub(crate) fn foresee_move(
    ledger: &Ledger,
    names: &Names,
    declared: &Declaration,
) -> Result<(), Failure> {
    let Some(channel) = &declared.channel else { return Ok(()) };
    let stated = Shape { secrecy: declared.secrecy, form: Some(declared.form) };
    let shape = shape_of(names, &declared.name)?.unwrap_or(stated);
    vet_shape(ledger, names, channel, &declared.name, shape)
}

fn vet_shape(
    ledger: &Ledger,
    names: &Names,
    channel: &Name,
    to: &Name,
    shape: Shape,
) -> Result<(), Failure> {
    let Some(old) = ledger.tables.channels.get(&channel.id()) else { return Ok(()) };
    if shape_of(names, &old.release)?.is_some_and(|from| is_change_of_kind(from, shape)) {
        let from = old.release.clone();
        return Err(Refusal::KindChange { channel: channel.clone(), from, to: to.clone() }.into());
    }
    Ok(())
}

/// `None` unless the name is live.
fn shape_of(names: &Names, name: &Name) -> io::Result<Option<Shape>> {
    let (Some(binding), Some(record)) = (names.live(name)?, names.record(name)?) else {
        return Ok(None);
    };
    let stated = record.statement.filter(|statement| statement.name == *name);
    let form = match (binding.kind, record.secrecy) {
        (Kind::File, _) => Some(Form::File),
        (Kind::Release, Secrecy::Public) => Some(Form::Release),
        (Kind::Release, Secrecy::Secret) => stated.map(|statement| statement.form),
    };
    Ok(Some(Shape { secrecy: record.secrecy, form }))
}

/// Those of `wanted` that are secret releases.
pub(crate) fn secrets_among(names: &Names, wanted: &[Name]) -> io::Result<Vec<Name>> {
    let mut secrets = Vec::new();
    for name in wanted {
        if names.find(name)?.is_some_and(|(binding, _)| binding.kind == Kind::Release)
            && is_secret_name(names, name)?
        {
            secrets.push(name.clone());
        }
    }
    Ok(secrets)
}

pub(crate) fn is_live(names: &Names, name: &Name) -> io::Result<bool> {
    Ok(names.live(name)?.is_some())
}

fn is_secret(record: &PublishRecord) -> bool {
    record.secrecy == Secrecy::Secret
}

fn is_secret_name(names: &Names, name: &Name) -> io::Result<bool> {
    Ok(names.record(name)?.as_ref().is_some_and(is_secret))
}
