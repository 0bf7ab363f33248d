//! Catches a forgotten `--secret`: a publisher who has a secret build must confirm a public one.
//!
//! It asks only the registry, since an edge may be out of reach and a revoked release unreadable.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, anyhow};
use ridgeline_proof::catalogue::{ChannelMove, Entry};
use ridgeline_proof::{Kind, Name};
use ridgeline_registry_client::{Error, Known, Log, NameState, Refusal, RegistryClient, Span};
use ridgeline_release::{STATE_FOLDER, delta_name, secret_mark_name};

use crate::registry;

/// Fails unless the release `name` may be public without `--public`.
pub async fn check(registry: &RegistryClient, name: &Name, channel: Option<&Name>) -> Result<()> {
    let follows = match channel {
        Some(channel) => newest_in_place(registry, channel).await?,
        None => None,
    };
    // Publishing a release again discloses nothing new, whatever its channel holds by now.
    let earlier = Vec::from_iter([Some(name), follows.as_ref()].into_iter().flatten().cloned());
    let states = registry.look_up(&earlier).await.map_err(registry::failed)?;
    let release = states.into_iter().find_map(|state| match state {
        NameState::Bound(binding) if binding.kind == Kind::Release => Some(binding.name),
        _ => None,
    });
    let (spans, since) = match &release {
        Some(release) => (vec![Span::One(release.clone()), Span::Prefix(format!("{release}/"))], 0),
        None => {
            let all = Span::Prefix(format!("/{}/", name.publisher()));
            // Years of nightlies may be gone, and among those it looks only at the marked ones.
            match marked(registry, all.clone()).await {
                Ok(marked) => ([marked, vec![all]].concat(), u64::MAX),
                Err(Error::Refused(Refusal::NotUpgraded)) => (vec![all], 0),
                Err(error) => return Err(registry::failed(error)),
            }
        }
    };
    let mut releases = Releases::default();
    for span in spans {
        let since = if matches!(span, Span::One(_)) { 0 } else { since };
        let surveyed = registry.survey_between(since..u64::MAX, span, |known| releases.see(&known));
        surveyed.await.map_err(registry::failed)?;
        if releases.0.values().any(|it| it.has_mark) && release.is_none() {
            break;
        }
    }
    let mut secret = releases.secret().filter(|it| release.as_ref().is_none_or(|one| one == *it));
    secret.next().map_or(Ok(()), |secret| Err(would_disclose(secret)))
}

/// Each mark of a secret release that was ever bound, after the name of its release.
async fn marked(registry: &RegistryClient, span: Span) -> Result<Vec<Span>, Error> {
    let mut spans = Vec::new();
    let note = |_, entry: Entry| {
        let Some(mark) = entry.name() else { return };
        let release = mark.folders().find(|it| secret_mark_name(it).is_ok_and(|it| it == *mark));
        spans.extend(release.into_iter().chain([mark.clone()]).map(Span::One));
    };
    registry.log(Log::Secrets, span, 0, note).await.map(|()| spans)
}

/// Where a channel points, unless it was rolled back there: what it left may have been secret, and
/// the next build would then be so too.
async fn newest_in_place(registry: &RegistryClient, channel: &Name) -> Result<Option<Name>> {
    let (mut held, mut newest, mut current) = (HashSet::new(), None, None);
    let visit = |_, ChannelMove { to, .. }| {
        if to.is_some() && held.insert(to.clone()) {
            newest = to.clone();
        }
        current = to;
    };
    registry.channel_log(Span::One(channel.clone()), visit).await.map_err(registry::failed)?;
    Ok(current.filter(|current| newest.as_ref() == Some(current)))
}

/// The refusal, on account of the release `secret`.
pub fn would_disclose(secret: &Name) -> anyhow::Error {
    anyhow!(
        "{secret} is a secret release, and anyone could read this one; add --secret, or --public \
         if you mean it to be public"
    )
}

/// What the names of releases show, retired ones included.
#[derive(Default)]
struct Releases(HashMap<Name, Signs>);

#[derive(Default)]
struct Signs {
    /// The catalogue position of its manifest.
    position: u64,
    has_mark: bool,
    has_delta_from_nothing: bool,
    has_own_file: bool,
}

impl Releases {
    /// Names must come in byte order, which puts a release before all that is under it.
    fn see(&mut self, Known { binding, first, .. }: &Known) {
        let name = &binding.name;
        for release in name.folders() {
            let Some(signs) = self.0.get_mut(&release) else { continue };
            if release.join(STATE_FOLDER).is_ok_and(|parts| name.is_under(&parts)) {
                signs.has_mark |= secret_mark_name(&release).is_ok_and(|it| it == *name);
                signs.has_delta_from_nothing |=
                    delta_name(&release, None).is_ok_and(|it| it == *name);
            } else {
                // A release's own files are bound before its manifest.
                signs.has_own_file |= *first < signs.position;
            }
        }
        if binding.kind == Kind::Release {
            self.0.insert(name.clone(), Signs { position: *first, ..Signs::default() });
        }
    }

    /// Version 0.2.0 left no mark, but its secret releases have a delta from nothing and no files.
    fn secret(&self) -> impl Iterator<Item = &Name> {
        let is_secret = |it: &Signs| it.has_mark || (it.has_delta_from_nothing && !it.has_own_file);
        self.0.iter().filter(move |(_, signs)| is_secret(signs)).map(|(name, _)| name)
    }
}
