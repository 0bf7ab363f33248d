//! What `ridgeline channel set` does for players: it checks that they can use the release, says what
//! they will download, and can add the delta that a promotion or a rollback lacks.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result, anyhow, ensure};
use indicatif::DecimalBytes;
use ridgeline_config::Config;
use ridgeline_draft::{BaseUse, LaterDelta};
use ridgeline_install::{Error, Estimate, Release};
use ridgeline_proof::Name;
use ridgeline_publisher::channel::has_pointed;
use ridgeline_publisher::{Item, Publisher};
use ridgeline_registry_client::{
    Error as RegistryError, Form, NameState, PublishRecord, Refusal, RegistryClient, Secrecy,
};
use ridgeline_release::{Manifest, ManifestError, Secret, ancestors, ancestors_name, delta_name};

use super::publish_release::{draft_failed, is_served};
use super::published::Releases;
use super::{paywall, publish, update};
use crate::exit::Exit;
use crate::output::progress_bar;
use crate::registry::failed;

/// How long a delta's downloads and its publish may make no progress.
const DELTA_PATIENCE: Duration = Duration::from_secs(20);

/// The channel has moved by the time of the estimate, so that must not keep its mover waiting. It
/// gives up after so long with no progress, or after so long in all.
const ESTIMATE_PATIENCE: Duration = Duration::from_secs(2);
const ESTIMATE_TIME_MAX: Duration = Duration::from_secs(10);

/// No delta is suggested for a shorter download.
const SUGGESTED_BYTES_MIN: u64 = 256 << 10;

#[derive(clap::Args)]
pub struct DeltaArgs {
    /// First publish a delta from the channel's present release, if there is none
    // It cut a rollback between two 44 MB builds from 13.57 MB to 2.69 MB for each player, in one
    // run. Off, because the move waits for the delta, there 8.2 s, and a rollback is often urgent.
    // Turn it on when many players have the present release and the move can wait. See
    // journal/deltas-and-secrets.md.
    #[arg(long)]
    delta: bool,
    /// First publish a delta from this release, if there is none. May be repeated
    #[arg(long, value_name = "RELEASE")]
    pub delta_from: Vec<Name>,
    /// Do not ask an edge what players will download
    #[arg(long)]
    pub no_estimate: bool,
    /// A secret that opens one of the releases. May be repeated
    #[arg(long, value_name = "FILE")]
    secret: Vec<PathBuf>,
}

impl DeltaArgs {
    /// Whether [`DeltaArgs::publish`] has anything to do, and so may take long.
    pub fn any(&self) -> bool {
        self.delta || !self.delta_from.is_empty()
    }

    /// Publishes the missing deltas to `release`. The `channel` points to `present`.
    pub async fn publish(
        &self,
        config: &Config,
        channel: &Name,
        release: &Name,
        present: Option<&Name>,
    ) -> Result<()> {
        if self.delta_from.iter().any(|it| it == release || it.publisher() != release.publisher()) {
            let cause = anyhow!("--delta-from takes another release of the same publisher");
            return Err(Exit::Usage.because(cause));
        }
        let publisher = Publisher::connect_for(config, release, DELTA_PATIENCE).await;
        // Both releases are live, so a delta between them shows nothing that a purge took away.
        let publisher = publisher.map_err(publish::failed)?.with_revival();
        let key = config.find_key(publisher.key())?;
        let releases = Releases::new(config, key, DELTA_PATIENCE, self.secrets()?)?;
        let present = present.filter(|it| self.delta && *it != release);
        for base in present.into_iter().chain(&self.delta_from) {
            if is_served(&publisher, delta_name(release, Some(base))?).await? {
                continue;
            }
            let added = add_delta(&publisher, &releases, channel, base, release).await;
            added.with_context(|| {
                format!("cannot make a delta from {base}, so the channel has not moved")
            })?;
        }
        Ok(())
    }

    /// What a player who has `previous` downloads to get `release`, and a line that says so. There
    /// is nothing to say of a single file. The line suggests adding a delta to `command`.
    pub async fn cost(
        &self,
        config: &Config,
        command: &str,
        [previous, release]: [&Name; 2],
    ) -> (Option<u64>, String) {
        let estimate = async {
            let key = config.publisher_keys(&release.publisher()).into_iter().flatten().next();
            let releases = Releases::new(config, key, ESTIMATE_PATIENCE, self.secrets()?)?;
            Ok::<_, anyhow::Error>(releases.estimate(previous, release).await)
        };
        let why = match tokio::time::timeout(ESTIMATE_TIME_MAX, estimate).await {
            Ok(Ok(Ok(Estimate { bytes, has_delta }))) => {
                let size = DecimalBytes(bytes);
                let mut text =
                    format!("\nplayers will download about {size} to update from {previous}");
                if !has_delta && bytes >= SUGGESTED_BYTES_MIN {
                    text += &format!(
                        "\nthere is no delta; `{command} --delta-from {previous}` adds one"
                    );
                }
                return (Some(bytes), text);
            }
            Ok(Ok(Err(Error::NotARelease(_)))) => return (None, String::new()),
            Ok(Ok(Err(error))) => explain(error),
            Ok(Err(error)) => error,
            Err(_) => anyhow!("the manifests take too long to download"),
        };
        (None, format!("\nwhat players will download is not known: {why:#}"))
    }

    /// Refuses to put a secret from before version 0.4 in the place of one of another form. The registry
    /// cannot tell whether it is a single file, and only its manifest can.
    pub async fn check_form(
        &self,
        config: &Config,
        client: &RegistryClient,
        channel: &Name,
        to: &Name,
    ) -> Result<()> {
        let new = match client.record(to).await {
            Err(RegistryError::Refused(Refusal::Forbidden)) => None,
            record => record.map_err(failed)?,
        };
        let is_secret = |record: &PublishRecord| record.secrecy == Secrecy::Secret;
        let Some(new) = new.filter(|new| is_secret(new) && new.statement.is_none()) else {
            return Ok(());
        };
        let present = client.see_channel(channel).await.map_err(failed)?.release;
        let Some(from) = present.filter(|from| from != to) else { return Ok(()) };
        // The registry refuses any secret in the place of a public name.
        let Some(old) = client.record(&from).await.map_err(failed)?.filter(is_secret) else {
            return Ok(());
        };
        let forms = async {
            let secrets = self.secrets()?;
            ensure!(!secrets.is_empty(), "no secret was given");
            let key = config.publisher_keys(&to.publisher()).into_iter().flatten().next();
            let releases = Releases::new(config, key, ESTIMATE_PATIENCE, secrets)?;
            let was_file = match old.statement {
                Some(statement) => statement.form == Form::File,
                None => releases.open(&from).await?.manifest().layout().single_file,
            };
            Ok([was_file, releases.open(to).await?.manifest().layout().single_file])
        };
        match forms.await {
            Ok([was_file, is_file]) if was_file == is_file => Ok(()),
            Ok(_) => {
                Err(failed(Refusal::KindChange { channel: channel.clone(), from, to: to.clone() }))
            }
            // A rollback must need neither a secret nor an edge.
            Err(_) if has_pointed(client, channel, to, new.position).await.map_err(failed)? => Ok(()),
            Err(why) => Err(why.context(format!(
                "{to} is a secret from before version 0.4, so only its manifest tells whether it is \
                 a single file; give its secret and that of {from} with --secret, or pass \
                 --allow-kind-change"
            ))),
        }
    }

    fn secrets(&self) -> Result<Vec<Secret>> {
        Ok(self.secret.iter().map(|file| Secret::load(file)).collect::<Result<_, _>>()?)
    }
}

async fn add_delta(
    publisher: &Publisher,
    releases: &Releases,
    channel: &Name,
    base: &Name,
    release: &Name,
) -> Result<()> {
    let premise = paywall::check_delta(publisher, base, release).await??;
    let access = paywall::access(&premise);
    let publisher = &publisher.clone().with_premises(vec![premise]);
    let opened = tokio::try_join!(releases.open(base), releases.open(release));
    let (base, release) = opened.map_err(explain)?;
    if BaseUse::between(base.secret(), release.secret()) == BaseUse::CopyOnly {
        return Err(Exit::Usage.because(anyhow!(
            "it would show the players of {} which parts that secret build shares with theirs. If \
             that is intended, publish theirs again with --delta-from and --previous-secret",
            release.name()
        )));
    }
    let bar = progress_bar("making a delta");
    let show = move |done, total| {
        bar.set_length(total);
        bar.set_position(done);
    };
    let name = release.name().clone();
    let manifest = release.manifest().clone();
    let made = LaterDelta::make(base.clone(), access, release, show).await.map_err(draft_failed)?;
    let delta = made.map_err(update::failed)?;
    let item = Item::path(delta.name.clone(), &delta.path);
    // The registry refuses it if the release has been retired meanwhile.
    publisher.publish(vec![item]).await.map_err(|error| match error.refusal() {
        Some(Refusal::Conflict(_)) => anyhow!(
            "{name} has had one, which is retired or under a revoked key; publish {name} again \
             with --delta-from to bring it back. If --delete-deltas deleted it, ask for no delta"
        ),
        _ => publish::failed(error),
    })?;
    if let Err(error) = add_ancestors(publisher, channel, &base, &name, &manifest).await {
        tracing::warn!("players who skip {} will find no chain of deltas: {error:#}", base.name());
    }
    Ok(())
}

/// Publishes the list by which players find a chain of deltas, unless the release has had one. A way back
/// gets none, since launchers take the listed releases for earlier ones.
async fn add_ancestors(
    publisher: &Publisher,
    channel: &Name,
    base: &Release,
    release: &Name,
    manifest: &Manifest,
) -> Result<()> {
    let list = ancestors_name(release)?;
    if let [NameState::Unknown] =
        publisher.registry().look_up(std::slice::from_ref(&list)).await?[..]
    {
        let earlier = base.ancestors().await?;
        if earlier.contains(release)
            || goes_back(publisher.registry(), channel, base.name(), release).await?
        {
            return Ok(());
        }
        let names = Vec::from_iter(std::iter::once(base.name().clone()).chain(earlier));
        let mut marks = super::lineage::marks_after(base, manifest).await?;
        marks.truncate(super::lineage::count_own(&marks, base, publisher).await?);
        let bytes = ancestors::encode_with_marks(&names, &marks);
        publisher.publish(vec![Item::bytes(list, bytes)]).await?;
    }
    Ok(())
}

/// Whether the channel has had `release` already, and `base` was published after that one.
async fn goes_back(
    client: &RegistryClient,
    channel: &Name,
    base: &Name,
    release: &Name,
) -> Result<bool, RegistryError> {
    let Some((from, to)) = client.known(base).await?.zip(client.known(release).await?) else {
        return Ok(false);
    };
    Ok(from.first > to.first && has_pointed(client, channel, release, to.first).await?)
}

fn explain(error: Error) -> anyhow::Error {
    match error {
        Error::Manifest(ManifestError::NoSecret | ManifestError::WrongSecret) => {
            Exit::Usage.because(anyhow!("a release is secret; give each secret with --secret"))
        }
        error => update::failed(error),
    }
}
