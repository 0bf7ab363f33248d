//! The order of one call's steps.

use std::path::PathBuf;
use std::sync::Arc;

use futures_util::future::{join, try_join};
use ridgeline_client::{Client, File, Status};
use ridgeline_proof::{KeyId, Kind, Name};
use ridgeline_release::{Header, Manifest, ManifestError, Secret};

use crate::changes::Changes;
use crate::commit::{self, Committed, Prepared};
use crate::error::Error;
use crate::fetch::{Fetcher, optional};
use crate::found::{Disk, Found};
use crate::game::{Game, Kinship, Relation};
use crate::kept::Kept;
use crate::lenders::Lenders;
use crate::limits::{PRELOAD_KEPT_ONE_IN, PRELOAD_SPENT_ONE_IN, PRELOADS_MAX};
use crate::outcome::Outcome;
use crate::plan::Plan;
use crate::preload::{Log, Preload};
use crate::preloading::{self, Preloading};
use crate::progress::{Progress, Watcher};
use crate::rate::RateLimit;
use crate::record::{Record, Shipped};
use crate::release::Release;
use crate::replaced::Store;
use crate::resemblance::resembles;
use crate::site::Site;
use crate::stage::{self, Gaps, Sound};
use crate::threads::{Ask, blocking};
use crate::work::Work;
use crate::{layers, notice, preflight, request, running, supply};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Mode {
    Update,
    Download,
    Repair,
    Inspect,
    DryRun,
    Preload,
}

impl Mode {
    /// Whether every file is read, whatever its stamp says.
    fn verifies(self) -> bool {
        matches!(self, Self::Repair | Self::Inspect)
    }

    /// Whether the installed files are changed.
    pub fn commits(self) -> bool {
        matches!(self, Self::Update | Self::Download | Self::Repair)
    }
}

/// An install, and how its launcher wants it handled.
#[derive(Clone)]
pub(crate) struct Options {
    pub client: Client,
    pub folder: PathBuf,
    pub listener: Arc<dyn Fn(Progress) + Send + Sync>,
    pub before_commit: Arc<dyn Fn() + Send + Sync>,
    pub replacing: bool,
    pub launcher: Vec<PathBuf>,
    pub secret: Option<Secret>,
    pub rate: RateLimit,
    pub manifest: Option<Arc<[u8]>>,
}

/// One call on an install.
#[derive(Clone)]
pub(crate) struct Call {
    pub options: Options,
    /// The folder, if it was an install's when the call began. Only a dry run has not locked it.
    pub site: Option<Arc<Site>>,
    pub release: Name,
    /// The channel that led to the release, if one did.
    pub channel: Option<Name>,
    pub mode: Mode,
}

/// What a look at the folder has found.
struct Findings {
    changes: Changes,
    /// What the disk could not lend. An inspection does not ask.
    gaps: Option<Gaps>,
    /// What the install is once they are made.
    game: Game,
    is_passing: bool,
}

/// The bytes of a call's manifests.
struct Encoded {
    /// With none, the installed release is wanted.
    fetched: Option<Release>,
    kept: Arc<Kept>,
}

impl Encoded {
    fn wanted(&self) -> &[u8] {
        self.fetched.as_ref().map_or(self.kept.installed_manifest(), Release::encoded)
    }

    /// The installed one, if it is not the one that is wanted.
    fn previous(&self) -> Option<&[u8]> {
        Some(self.kept.installed_manifest()).filter(|it| *it != self.wanted())
    }
}

/// What earlier calls have left in the install's own folder.
struct State {
    kept: Arc<Kept>,
    preload: Arc<Preload>,
    lenders: Lenders,
}

impl Call {
    pub async fn run(self, watcher: Watcher) -> Result<Outcome, Error> {
        let fetcher = Fetcher::new(self.options.client.clone(), self.options.rate.clone());
        match fetcher.open(&self.release).await {
            Err(Error::Download(ridgeline_client::Error::NotFound(_))) if self.mode.verifies() => {
                self.verify_retired(watcher).await
            }
            Err(error) => Err(error),
            Ok(file) if file.binding().kind != Kind::Release => {
                Err(Error::NotARelease(self.release))
            }
            Ok(file) if self.mode == Mode::Preload => self.preload(fetcher, file, watcher).await,
            Ok(file) => self.bring(fetcher, file, watcher).await,
        }
    }

    /// Brings the folder to the release, or says what that would take.
    async fn bring(
        self,
        mut fetcher: Fetcher,
        file: File,
        watcher: Watcher,
    ) -> Result<Outcome, Error> {
        let State { kept, preload, lenders } = self.read_state(&file).await?;
        fetcher.preload = Some(preload.clone());
        let direct = fetcher.direct();
        let installed = kept.installed.as_ref().map(|base| &base.name);
        let (remote, kinship) = try_join(
            Release::fetch(fetcher.clone(), file, self.secret(), &kept),
            kept.game.kinship(&direct, installed, &self.release, self.channel.as_ref()),
        )
        .await?;
        // The folder is not touched until the secret is known to be right.
        let site = self.open_site(&watcher).await?;
        let (work, mut findings) =
            match self.look(site.clone(), Some(&remote), &kept, kinship, watcher.clone()).await {
                // It is better to download again than to refuse a game that fits.
                Err(Error::NoSpace { needed, free })
                    if site.own_disk_is_full()
                        && preloading::make_way(&preload, needed - free).await? =>
                {
                    let call = Self { site: Some(site), ..self };
                    return Box::pin(call.run(watcher)).await;
                }
                looked => looked?,
            };
        let mut outcome = work.outcome(&findings.changes);
        let Some(gaps) = findings.gaps.take() else { return Ok(outcome) };
        let scratch = work.site.chain_folder();
        let plan = Plan::make(&remote, &kept, &lenders.legs, &gaps, &scratch).await?;
        outcome.bytes_to_download = fetcher.spent() + plan.cost;
        outcome.bytes_of_room = gaps.room + plan.kept_bytes();
        if !self.mode.commits() {
            return Ok(outcome);
        }
        let spent = match self.mode {
            Mode::Update if lenders.lend_one_in(PRELOAD_SPENT_ONE_IN, &gaps.wanted) => {
                vec![true; preload.others.len()]
            }
            Mode::Update => preloading::overtaken(&fetcher, &preload, &self.release).await,
            _ => Vec::new(),
        };
        let (remote, staged) = (remote.planned(), findings.changes.staged(&work.manifest));
        drop((kept, lenders));
        let sound = supply::complete(&remote, &work, (plan, gaps), staged.clone()).await?;
        let prepared = blocking(&work, move |work| commit::prepare(work, &staged, sound)).await?;
        let signer = Some(remote.valid_key().await?);
        (self.options.before_commit)();
        // The commit may be held up for any time, so the key's lease must hold at its end too.
        let (confirm, answer) = Ask::new(async { Ok(remote.bound.file().check_key().await?) });
        let commit = move |work: &Work| {
            let others = preload.others.iter().zip(spent);
            let spent = others.filter_map(|(log, is_spent)| is_spent.then_some(log));
            let spent = preload.of_release().into_iter().chain(spent);
            self.commit(work, findings, prepared, confirm, signer, spent)
        };
        Ok(outcome.after(join(blocking(&work, commit), answer).await.0?))
    }

    /// Downloads what [`Call::bring`] would, and keeps it.
    async fn preload(
        self,
        mut fetcher: Fetcher,
        file: File,
        watcher: Watcher,
    ) -> Result<Outcome, Error> {
        self.check_secret(&fetcher, &file).await?;
        let site = self.open_site(&watcher).await?;
        let mut state = self.read_state(&file).await?;
        if state.preload.others.len() >= PRELOADS_MAX {
            preloading::remove_others(&state.preload).await?;
            state = self.read_state(&file).await?;
        }
        let State { kept, preload, mut lenders } = state;
        (fetcher.preload, fetcher.preloading) = (Some(preload.clone()), true);
        let preloading = Preloading {
            fetcher: &fetcher,
            preload: &preload,
            site: &site,
            watcher: &watcher,
            release: &file,
            channel: self.channel.as_ref().expect("only a channel is preloaded"),
        };
        let Some(remote) = self.read_unless_secret(&fetcher, &file, &preload, &kept).await? else {
            preloading.blind(kept.installed.as_ref().map(|it| &it.name)).await?;
            let bytes_to_download = fetcher.spent();
            return Ok(Outcome { bytes_to_download, ..Outcome::empty(self.release.clone()) });
        };
        // A preload deletes no game, so only the update asks whose version it is.
        let (work, findings) =
            self.look(site.clone(), Some(&remote), &kept, Kinship::SAME, watcher.clone()).await?;
        let gaps = findings.gaps.expect("only an inspection has none");
        if gaps.first.is_none() && remote.encoded() == kept.installed_manifest() {
            preloading.remove_earlier().await?;
            return Ok(Outcome {
                bytes_to_download: fetcher.spent(),
                ..work.outcome(&findings.changes)
            });
        }
        if !lenders.lend_one_in(PRELOAD_KEPT_ONE_IN, &gaps.wanted) {
            preloading::remove_others(&preload).await?;
            lenders = Lenders::default();
        }
        let (scratch, secret) = (site.chain_folder(), remote.secret().map(Secret::id));
        let attempt = || async {
            let plan = Plan::make(&remote, &kept, &lenders.legs, &gaps, &scratch).await?;
            let bytes_to_download = fetcher.spent() + plan.cost;
            let bytes_of_room = gaps.room + plan.kept_bytes();
            preloading.follow(plan, remote.bound.encoded().clone(), secret).await?;
            Ok(Outcome { bytes_to_download, bytes_of_room, ..work.outcome(&findings.changes) })
        };
        // What has gone may be the delta of a release in between, which a new plan does without.
        match optional(attempt().await)? {
            Some(outcome) => Ok(outcome),
            None => attempt().await,
        }
    }

    /// A retired release can be checked, and repaired from what is on the disk.
    async fn verify_retired(self, watcher: Watcher) -> Result<Outcome, Error> {
        let site = self.open_site(&watcher).await?;
        self.check_signer(&site).await?;
        let kept = Arc::new(blocking(&site, |site| Site::read_kept(&site.root)).await?);
        let (work, mut findings) = self.look(site, None, &kept, Kinship::SAME, watcher).await?;
        let outcome = work.outcome(&findings.changes);
        let Some(gaps) = findings.gaps.take() else { return Ok(outcome) };
        let staged = findings.changes.staged(&work.manifest);
        let prepare = move |work: &Work| {
            commit::prepare(work, &staged, check_needs_no_download(work, &gaps, &staged)?)
        };
        let prepared = blocking(&work, prepare).await?;
        self.check_signer(&work.site).await?;
        (self.options.before_commit)();
        let call = self.clone();
        let (confirm, answer) = Ask::new(self.check_signer(&work.site));
        let commit =
            move |work: &Work| call.commit(work, findings, prepared, confirm, None, [].into_iter());
        Ok(outcome.after(join(blocking(&work, commit), answer).await.0?))
    }

    /// A thief's release is retired too, once the studio has undone the theft.
    async fn check_signer(&self, site: &Arc<Site>) -> Result<(), Error> {
        for key in blocking(site, |site| Record::read(&site.root)).await?.signers {
            if self.options.client.is_revoked(key).await? {
                return Err(ridgeline_client::Error::Revoked(self.release.clone()).into());
            }
        }
        Ok(())
    }

    fn secret(&self) -> Option<&Secret> {
        self.options.secret.as_ref()
    }

    /// `None` if the release is secret, and no secret was given.
    async fn read_unless_secret(
        &self,
        fetcher: &Fetcher,
        file: &File,
        preload: &Preload,
        kept: &Arc<Kept>,
    ) -> Result<Option<Release>, Error> {
        // After one secret preload another is likely, and its header is the shortest way to tell.
        let mut subjects = preload.others.iter().chain([&preload.own]).filter_map(Log::subject);
        if self.secret().is_none()
            && subjects.any(|it| it.secret.is_some())
            && matches!(preloading::secret_of(fetcher, file).await, Ok(Some(_)))
        {
            return Ok(None);
        }
        match Release::fetch(fetcher.clone(), file.clone(), self.secret(), kept).await {
            Err(Error::Manifest(ManifestError::NoSecret)) => Ok(None),
            fetched => fetched.map(Some),
        }
    }

    /// Fails if a secret was given, and `release` has another.
    async fn check_secret(&self, fetcher: &Fetcher, release: &File) -> Result<(), Error> {
        if let Some(secret) = &self.options.secret {
            Manifest::check_length(release.len())?;
            let start = fetcher.read_header(release, release.len()).await?;
            Header::decode(&start)?.admit(Some(secret))?;
        }
        Ok(())
    }

    async fn open_site(&self, watcher: &Watcher) -> Result<Arc<Site>, Error> {
        match &self.site {
            Some(site) => Ok(site.clone()),
            None => request::lock_new(&self.options.folder, watcher).await,
        }
    }

    async fn read_state(&self, release: &File) -> Result<State, Error> {
        let release = release.clone();
        let read = move |call: &Self| {
            let mut kept = Site::read_kept(&call.options.folder)?;
            let preload = Preload::open(&call.options.folder, release.binding());
            let (lenders, preloaded) = Lenders::read(&preload, &kept, call.secret());
            kept.preloaded = preloaded;
            kept.given = call.options.manifest.clone();
            Ok(State { kept: Arc::new(kept), preload: Arc::new(preload), lenders })
        };
        blocking(&Arc::new(self.clone()), read).await
    }

    /// Compares the folder with the release. With no `remote`, that is the one last installed.
    async fn look(
        &self,
        site: Arc<Site>,
        remote: Option<&Release>,
        kept: &Arc<Kept>,
        kinship: Kinship,
        watcher: Watcher,
    ) -> Result<(Arc<Work>, Findings), Error> {
        let (call, fetched, kept) = (self.clone(), remote.cloned(), kept.clone());
        let adopt = move |site: &Site| call.adopt(site, fetched, kept);
        let (manifest, old, encoded) = blocking(&site, adopt).await?;
        let (release, launcher) = (self.release.clone(), self.options.launcher.clone());
        let work = Arc::new(Work { site, release, manifest, watcher, launcher });
        let call = self.clone();
        let examine = move |work: &Work| call.examine(work, old.as_ref(), &encoded, kinship);
        let findings = blocking(&work, examine).await?;
        Ok((work, findings))
    }

    /// Gives the release's manifest, and the installed one if that differs.
    fn adopt(
        &self,
        site: &Site,
        fetched: Option<Release>,
        kept: Arc<Kept>,
    ) -> Result<(Arc<Manifest>, Option<Manifest>, Encoded), Error> {
        let manifest = match &fetched {
            Some(fetched) => fetched.manifest().clone(),
            None => Arc::new(self.installed_manifest(site, &kept)?),
        };
        if site.ignores_case() {
            manifest.check_folded()?;
        }
        let encoded = Encoded { fetched, kept };
        let old = encoded.previous().and_then(|it| Manifest::decode(it).ok());
        Ok((manifest, old, encoded))
    }

    /// The manifest that the last commit left, to verify a retired release by. The record has a
    /// checksum, so the manifest is believed if the two list the same files.
    fn installed_manifest(&self, site: &Site, kept: &Kept) -> Result<Manifest, Error> {
        let record = Record::read(&site.root)?;
        let recorded = record.rows.iter().filter_map(|(path, row)| match row.shipped()? {
            Shipped::File(digest, _) => Some((path.as_str(), *digest)),
            _ => None,
        });
        let manifest = Manifest::decode(kept.installed_manifest()).ok().filter(|manifest| {
            let listed: Vec<_> = manifest.files().map(|(path, it)| (path, it.digest)).collect();
            !record.is_unfinished && listed == recorded.collect::<Vec<_>>()
        });
        Ok(manifest.ok_or_else(|| ridgeline_client::Error::NotFound(self.release.clone()))?)
    }

    /// Surveys the folder, refuses what must be refused, and stages what the disk can lend.
    fn examine(
        &self,
        work: &Work,
        old: Option<&Manifest>,
        encoded: &Encoded,
        kinship: Kinship,
    ) -> Result<Findings, Error> {
        let Work { site, manifest, watcher, .. } = work;
        let store = || site.store_manifests(encoded.wanted(), old.and(encoded.previous()));
        // Before the survey, so that a pause during it loses no download.
        let stored = self.mode.commits().then(store);
        let mut record = Record::read(&site.root)?;
        let manifests = [manifest, old.unwrap_or(manifest)];
        let disk = Disk::survey(site, &record, manifests, !self.mode.verifies(), watcher)?;
        let game = self.game_after(&record, &disk, manifests, kinship)?;
        if kinship.relation == Relation::Unstated && !self.options.replacing {
            // It only looks like the same game.
            record.disown_files_changed_by(manifest);
        }
        let changes = Changes::plan(&record.rows, &disk, manifest);

        let mut replaced = Store::read(&site.root)?;
        // Staged files are deleted or overwritten only after this, and only by a call that commits.
        let may_have_been_killed = record.is_unfinished || record.release.is_none();
        if may_have_been_killed && self.mode.commits() {
            site.tidy();
            replaced.rescue_staged(site, &disk)?;
        }
        let check = |()| preflight::check(work, &disk, &changes);
        match stored.map_or(Ok(()), |stored| stored.and_then(check)) {
            // What earlier calls have left may be all that is in the way.
            Err(error) if error.status() == Status::DiskFull => {
                site.tidy();
                stage::make_room(work, &disk).and_then(|()| store()).and_then(check)?
            }
            checked => checked?,
        }
        let mut gaps = None;
        if self.mode != Mode::Inspect {
            let batch = replaced.plan(&changes, &disk, manifest);
            let mut copied = stage::copy(work, &disk, batch.bytes(), self.mode.commits())?;
            if self.mode.commits() && batch.bytes() > 0 {
                replaced.save(batch, &disk.places(&site.root))?;
            }
            copied.room += layers::bytes_copied(work, &changes, &disk);
            gaps = Some(copied);
        }
        let was_install = record.release.is_some() && !record.is_passing;
        // What is kept of replaced files is of no use without the install's manifest.
        let is_passing = self.mode == Mode::Download && !was_install && replaced.is_empty();
        Ok(Findings { changes, gaps, game, is_passing })
    }

    /// Which game the install is with the new release. Fails if that would delete another unasked.
    fn game_after(
        &self,
        record: &Record,
        disk: &Disk,
        [new, old]: [&Manifest; 2],
        kinship: Kinship,
    ) -> Result<Game, Error> {
        // A channel of an earlier overlay may have moved to a secret single file.
        let becomes_a_file = new.layout().single_file && !old.layout().single_file;
        let may_pass = match kinship.relation {
            Relation::SameGame => true,
            Relation::OtherGame => false,
            Relation::CommonPredecessor | Relation::Unstated => {
                resembles(&record.rows, disk, [new, old])
            }
        };
        if may_pass && !becomes_a_file {
            return Ok(record.game.clone().after(kinship.id, self.channel.as_ref()));
        }
        let is_file = |path| matches!(disk.found.get(path), Some(Found::File { .. }));
        match record.release.clone() {
            Some(installed) if !self.options.replacing && record.rows.keys().any(is_file) => {
                let folder = self.options.folder.clone();
                Err(Error::OtherGame { folder, installed, release: self.release.clone() })
            }
            _ => Ok(Game::default().after(kinship.id, self.channel.as_ref())),
        }
    }

    /// Installs the staged files, and then deletes the `spent` preloads.
    fn commit<'a>(
        &self,
        work: &Work,
        findings: Findings,
        prepared: Prepared,
        confirm: Ask,
        signer: Option<KeyId>,
        spent: impl Iterator<Item = &'a Log>,
    ) -> Result<Committed, Error> {
        let Findings { changes, game, is_passing, .. } = findings;
        // The game may have been started during the download.
        running::check(work, &changes)?;
        let before = Record::read(&work.site.root)?;
        if before.release.as_ref() != Some(&self.release) && !changes.actions.is_empty() {
            notice::owe(&work.site.root, &self.release)?;
        }
        let signers = signer.map_or_else(|| before.signers.clone(), |key| vec![key]);
        let release = Some(self.release.clone());
        let next = Record { release, signers, game, is_passing, ..Record::default() };
        let mut committed = commit::apply(work, changes, [before, next], prepared, confirm)?;
        committed.warnings.extend(spent.filter_map(|log| log.remove().err()));
        if is_passing {
            committed.warnings.extend(work.site.leave().err());
        }
        Ok(committed)
    }
}

impl Outcome {
    fn after(self, Committed { displaced, warnings }: Committed) -> Self {
        Self { displaced, warnings: warnings.iter().map(Error::to_string).collect(), ..self }
    }
}

/// A retired release can be repaired only from what is on the disk.
fn check_needs_no_download(work: &Work, gaps: &Gaps, staged: &[usize]) -> Result<Sound, Error> {
    let checked = match gaps.first {
        Some(entry) => Err(entry),
        None => stage::check(work, staged)?.map_err(|wrong| wrong[0]),
    };
    let path = |entry| work.file(entry).0.to_owned();
    checked.map_err(|entry| Error::Retired { release: work.release.clone(), path: path(entry) })
}
