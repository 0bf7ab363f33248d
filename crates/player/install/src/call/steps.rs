//! The order of one call's steps.

use std::collections::HashSet;
use std::sync::Arc;

use futures_util::future::{join, try_join};
use ridgeline_client::{File, Status};
use ridgeline_proof::{KeyId, Kind, Name};
use ridgeline_release::{Chunk, Header, Manifest, ManifestError, Secret, delta_name, game_name};

use crate::base::error::{Error, at};
use crate::base::limits::{PRELOAD_KEPT_ONE_IN, PRELOAD_SPENT_ONE_IN, PRELOADS_MAX};
use crate::base::progress::{Step, Watcher};
use crate::base::threads::{Ask, blocking};
use crate::call::options::{Mode, Options, Trust};
use crate::call::rollout::Draw;
use crate::call::{notice, untouched};
use crate::commit::apply::{self, Before, Committed};
use crate::commit::in_place::UndoLog;
use crate::commit::prepare::Prepared;
use crate::commit::replaced::{Store, fetch_lost};
use crate::fetch::fetcher::{Fetcher, optional};
use crate::fetch::release::Release;
use crate::plan::cheapest::Plan;
use crate::plan::lenders::Lenders;
use crate::plan::preloading::{self, Need, Preloading};
use crate::plan::supply;
use crate::record::game::Game;
use crate::record::kept::{Base, Kept};
use crate::record::locking;
use crate::record::marks::{Marks, Source};
use crate::record::parts::Selection;
use crate::record::preload::{Log, Preload};
use crate::record::rows::{Record, Shipped, read_manifest};
use crate::record::site::Site;
use crate::record::syncing::{settle_stage, sync_disks_for};
use crate::stage::{Gaps, Layout, Stage};
use crate::survey::changes::Changes;
use crate::survey::found::{Disk, Found};
use crate::survey::kinship::{Kinship, Relation};
use crate::survey::local::Local;
use crate::survey::outcome::Outcome;
use crate::survey::resemblance::resembles;
use crate::survey::scope::{History, Scope};
use crate::survey::standing::{self, Standing};
use crate::survey::work::Work;
use crate::survey::{layers, preflight, running};

/// One call on an install.
#[derive(Clone)]
pub(crate) struct Call {
    pub options: Options,
    /// The folder, if it was an install's when the call began. Only a dry run has not locked it.
    pub site: Option<Arc<Site>>,
    pub release: Name,
    /// The channel that led to the release, if one did.
    pub channel: Option<Name>,
    /// The install's place in that channel's rollout, if it has yet to store that.
    pub draw: Option<Draw>,
    pub mode: Mode,
    pub trust: Trust,
}

/// What a look at the folder has found.
struct Findings {
    before: Before,
    changes: Changes,
    /// The files to stage, and what the disk cannot lend them. An inspection does not ask.
    gaps: Option<(Stage, Gaps)>,
    /// What the install is once they are made.
    game: Game,
    parts: Selection,
    marks: Marks,
    is_passing: bool,
    /// What replaced files need of the installed release, and the disk no longer has.
    lost: Vec<Chunk>,
}

/// The wanted release's manifest.
struct Fetched {
    manifest: Arc<Manifest>,
    encoded: Arc<Vec<u8>>,
    source: Source,
}

/// A call's manifests.
struct Manifests {
    /// With none, the installed release is wanted.
    fetched: Option<Arc<Manifest>>,
    kept: Arc<Kept>,
}

impl Manifests {
    /// The wanted one, with all its parts. The first call blocks.
    fn whole(&self) -> Option<&Arc<Manifest>> {
        match &self.fetched {
            Some(fetched) => Some(fetched),
            None => self.kept.installed.as_ref()?.manifest(),
        }
    }

    /// A retired release is verified by the manifest that the last commit left. The record has a checksum,
    /// so that is believed if the two list the same files.
    fn record_lists(&self, wanted: &Manifest) -> bool {
        let record = &self.kept.record;
        let once = HashSet::<&str>::from_iter(
            self.whole().into_iter().flat_map(|whole| whole.shipped_once()),
        );
        let is_ours = |(path, _): &(&str, _)| !once.contains(path);
        let recorded = record.rows.iter().filter_map(|(path, row)| match row.shipped()? {
            Shipped::File(digest, _) => Some((path.as_str(), *digest)),
            _ => None,
        });
        let listed = wanted.files().map(|(path, content)| (path, content.digest));
        !record.is_unfinished && listed.filter(is_ours).eq(recorded.filter(is_ours))
    }
}

/// What earlier calls have left in the install's own folder.
struct State {
    kept: Arc<Kept>,
    preload: Arc<Preload>,
    lenders: Lenders,
}

impl Call {
    pub async fn run(mut self, watcher: Watcher) -> Result<Outcome, Error> {
        if let Some(site) = &self.site {
            self.store_draw(site).await;
        }
        let mut fetcher = Fetcher::new(self.options.client.clone(), self.options.rate.clone());
        fetcher.is_background = self.options.is_background;
        let (opened, ()) = join(fetcher.open(&self.release), self.look_ahead(&fetcher)).await;
        if let Ok(file) = &opened {
            let chosen =
                crate::fetch::secrets::choose(&self.options.secrets, &fetcher, file).await?;
            self.options.secrets = Vec::from_iter(chosen);
        }
        match opened {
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

    /// An update to another release begins with its label and a delta, whose names are known already.
    async fn look_ahead(&self, fetcher: &Fetcher) {
        if self.mode != Mode::Update {
            return;
        }
        let mut installed = None;
        if let Some(site) = &self.site {
            let guess =
                |site: &Site| (Record::guess_release(&site.root), site.has_nothing_pending());
            match blocking(site, guess).await {
                (Some(release), true) if release != self.release => installed = Some(release),
                // It may need neither.
                _ => return,
            }
        }
        let names = [game_name(&self.release), delta_name(&self.release, installed.as_ref())];
        names.into_iter().flatten().for_each(|name| fetcher.look_ahead(name));
    }

    /// Brings the folder to the release, or says what that would take.
    async fn bring(
        self,
        mut fetcher: Fetcher,
        file: File,
        watcher: Watcher,
    ) -> Result<Outcome, Error> {
        if self.mode == Mode::Update && self.trust == Trust::Stamps {
            let release = file.clone();
            let untouched = blocking(&Arc::new(self.clone()), move |call| {
                untouched::outcome(
                    call.site.as_ref()?,
                    &call.options,
                    call.channel.as_ref(),
                    &release,
                )
            });
            if let Some(outcome) = untouched.await {
                watcher.begin(Step::Scanning, 0).finish();
                file.check_key().await?;
                return Ok(Outcome { bytes_to_download: fetcher.spent(), ..outcome });
            }
        }
        let State { kept, preload, lenders } = self.read_state(&file).await?;
        fetcher.preload = Some(preload.clone());
        let direct = fetcher.direct();
        let installed = kept.installed.as_ref().map(|base| &base.name);
        let (mut remote, kinship) = try_join(
            Release::fetch(fetcher.clone(), file, self.secret(), &kept),
            kept.record.game.kinship(&direct, installed, &self.release, self.channel.as_ref()),
        )
        .await?;
        // The folder is not touched until the secret is known to be right.
        let site = self.open_site(&watcher).await?;
        let fetched = Fetched {
            manifest: remote.manifest().clone(),
            encoded: remote.bound.take_encoded(),
            source: Source::of(remote.bound.file().binding()),
        };
        let (work, mut findings) =
            match self.look(site.clone(), Some(fetched), &kept, kinship, watcher.clone()).await {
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
        let mut outcome = work.outcome(&findings.changes, &findings.parts);
        let Some((stage, gaps)) = findings.gaps.take() else { return Ok(outcome) };
        let scratch = work.site.chain_folder();
        let plan = Plan::make(&remote, &kept, &lenders.legs, &gaps, &scratch).await?;
        outcome.bytes_to_download = fetcher.spent() + plan.cost;
        outcome.bytes_of_room = gaps.least_room + plan.kept_bytes();
        if !self.mode.commits() {
            return Ok(outcome);
        }
        if let Some(name) = installed.filter(|_| !findings.lost.is_empty()) {
            let lost = std::mem::take(&mut findings.lost);
            let rescue = async {
                let Some(old) = Release::fetch_if_able(&direct, name, self.secret(), &kept).await?
                else {
                    return Ok(Some(format!(
                        "{name} is not served, or needs another secret or ticket"
                    )));
                };
                fetch_lost(&site, &old, lost, gaps.room + plan.kept_bytes()).await.map(|()| None)
            };
            // The player has deleted those bytes, so they must not keep the game from being updated.
            if let Some(why) = Box::pin(rescue).await.unwrap_or_else(|it| Some(it.to_string())) {
                watcher.check().map_err(at(&site.root))?;
                outcome.warnings.push(format!("a replaced file can no longer be restored: {why}"));
            }
        }
        let spent = match self.mode {
            Mode::Update if lenders.lend_one_in(PRELOAD_SPENT_ONE_IN, &gaps.wanted) => {
                vec![true; preload.others.len()]
            }
            Mode::Update => preloading::overtaken(&fetcher, &preload, &self.release).await,
            _ => Vec::new(),
        };
        let remote = remote.planned();
        drop((kept, lenders));
        let stage = Arc::new(stage);
        supply::fill(&remote, &work, (plan, gaps), &stage).await?;
        let prepared = self.check(&remote, &work, stage).await?;
        let signer = remote.valid_key().await?;
        let is_new = findings.before.record.release.as_ref() != Some(&self.release);
        if is_new {
            // A call that had nothing more to download would not notice a retire.
            remote.bound.file().check_published().await?;
        }
        let has_more_to_come = self.options.parts.is_first_only
            && findings.parts.lacks_a_later_part(remote.manifest());
        (self.options.before_commit)();
        // The commit may be held up for any time, so the key's lease must hold at its end too.
        let (confirm, answer) = Ask::new(async { Ok(remote.bound.file().check_key().await?) });
        let client = self.options.client.clone();
        let commit = move |work: &Work| {
            let others = preload.others.iter().zip(spent);
            let spent = others.filter_map(|(log, is_spent)| is_spent.then_some(log));
            let spent = preload.of_release().into_iter().filter(|_| !has_more_to_come).chain(spent);
            self.commit(work, findings, prepared, confirm, Some(signer), spent)
        };
        let committed = join(blocking(&work, commit), answer).await.0?;
        let folder = work.site.root.clone();
        drop(work);
        notice::send(&client, &folder, &outcome.release, signer).await;
        Ok(outcome.after(committed))
    }

    /// Compares the staged files with the manifest, and prepares their commit.
    async fn check(
        &self,
        remote: &Release,
        work: &Arc<Work>,
        stage: Arc<Stage>,
    ) -> Result<Prepared, Error> {
        let filled = stage.clone();
        let files = stage.file_count();
        // The disk writes many files while they are read back, which leaves little for the last sync.
        let sync = blocking(work, move |work| sync_disks_for(&work.site, files));
        let (checked, synced) = join(blocking(work, move |work| filled.check(work)), sync).await;
        let (mut sound, wrong) = synced.and(checked)?;
        if !wrong.is_empty() {
            if self.trust == Trust::Stamps {
                // A file that lent its bytes may have rotted, which only reading it shows.
                return Err(Error::changed(&work.site.root));
            }
            sound.extend(supply::fetch_whole(remote, work, stage.clone(), wrong).await?);
        }
        blocking(work, move |work| Prepared::new(work, sound, &stage)).await
    }

    /// Downloads what [`Call::bring`] would, and keeps it.
    async fn preload(
        mut self,
        mut fetcher: Fetcher,
        file: File,
        watcher: Watcher,
    ) -> Result<Outcome, Error> {
        match self.check_secret(&fetcher, &file).await {
            // A launcher gives the secret of the installed release to every call.
            Err(Error::Manifest(ManifestError::WrongSecret))
                if self.has_a_secret_release().await =>
            {
                self.options.secrets.clear();
            }
            checked => checked?,
        }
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
            let wish = self.options.parts.clone();
            let need = blocking(&kept, move |kept| match kept.manifest_with_parts() {
                Some(manifest) if kept.record.parts.lacks_a_part_for(manifest, &wish) => Need::All,
                _ => Need::Changes,
            });
            let need = need.await;
            if optional(preloading.blind(&kept, need).await)?.is_none() {
                // Its delta may have been deleted meanwhile.
                preloading.blind(&kept, need).await?;
            }
            let bytes_to_download = fetcher.spent();
            return Ok(Outcome { bytes_to_download, ..Outcome::empty(self.release.clone()) });
        };
        let fetched = Fetched {
            manifest: remote.manifest().clone(),
            encoded: remote.bound.encoded().clone(),
            source: Source::of(file.binding()),
        };
        // A preload deletes no game, so only the update asks whose version it is.
        let (work, findings) =
            self.look(site.clone(), Some(fetched), &kept, Kinship::SAME, watcher.clone()).await?;
        let (_, gaps) = findings.gaps.expect("only an inspection has none");
        if gaps.first.is_none() && kept.is_installed(remote.encoded()) {
            preloading.remove_earlier().await?;
            return Ok(Outcome {
                bytes_to_download: fetcher.spent(),
                ..work.outcome(&findings.changes, &findings.parts)
            });
        }
        if !lenders.lend_one_in(PRELOAD_KEPT_ONE_IN, &gaps.wanted) {
            preloading::remove_others(&preload).await?;
            lenders.forget_others();
        }
        let (scratch, secret) = (site.chain_folder(), remote.secret().map(Secret::id));
        let attempt = async |remote: Release| {
            let plan = Plan::make(&remote, &kept, &lenders.legs, &gaps, &scratch).await?;
            let bytes_to_download = fetcher.spent() + plan.cost;
            let bytes_of_room = gaps.least_room + plan.kept_bytes();
            preloading.follow(plan, remote.bound.encoded().clone(), secret).await?;
            Ok(Outcome {
                bytes_to_download,
                bytes_of_room,
                ..work.outcome(&findings.changes, &findings.parts)
            })
        };
        // What has gone may be a delta, which a new plan does without.
        match optional(attempt(remote.clone()).await)? {
            Some(outcome) => Ok(outcome),
            None => attempt(remote.planned()).await,
        }
    }

    /// A retired release can be checked, and repaired from what is on the disk.
    async fn verify_retired(self, watcher: Watcher) -> Result<Outcome, Error> {
        let site = self.open_site(&watcher).await?;
        self.check_signer(&site).await?;
        let kept = Arc::new(blocking(&site, |site| Site::read_kept(&site.root)).await?);
        let (work, mut findings) = self.look(site, None, &kept, Kinship::SAME, watcher).await?;
        let outcome = work.outcome(&findings.changes, &findings.parts);
        let Some((stage, gaps)) = findings.gaps.take() else { return Ok(outcome) };
        let prepare = move |work: &Work| prepare_with_no_download(work, &stage, &gaps);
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

    pub fn secret(&self) -> Option<&Secret> {
        self.options.secrets.first()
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
        if let Some(secret) = self.secret() {
            Manifest::check_length(release.len())?;
            let start = fetcher.read_header(release, release.len()).await?;
            Header::decode(&start)?.admit(Some(secret))?;
        }
        Ok(())
    }

    async fn has_a_secret_release(&self) -> bool {
        let Some(site) = &self.site else { return false };
        blocking(site, |site| read_manifest(&site.old_manifest()).layout().secret).await
    }

    async fn open_site(&self, watcher: &Watcher) -> Result<Arc<Site>, Error> {
        if let Some(site) = &self.site {
            return Ok(site.clone());
        }
        let site = locking::lock_new(&self.options.folder, watcher).await?;
        self.store_draw(&site).await;
        Ok(site)
    }

    async fn store_draw(&self, site: &Arc<Site>) {
        if let Some(draw) = self.draw.clone().filter(|_| self.mode != Mode::DryRun) {
            blocking(site, move |site| draw.store(&site.root)).await;
        }
    }

    async fn read_state(&self, release: &File) -> Result<State, Error> {
        let release = release.clone();
        let read = move |call: &Self| {
            let mut kept = Site::read_kept(&call.options.folder)?;
            if call.trust == Trust::Nothing {
                kept.drop_damaged_manifest();
            }
            let preload = Preload::open(&call.options.folder, release.binding());
            let (lenders, preloaded) = Lenders::read(&preload, &kept, &call.release, call.secret());
            kept.preloaded = preloaded;
            kept.given = call.options.manifest.clone();
            Ok(State { kept: Arc::new(kept), preload: Arc::new(preload), lenders })
        };
        blocking(&Arc::new(self.clone()), read).await
    }

    /// Compares the folder with the release. If none is `fetched`, that is the one last installed.
    async fn look(
        &self,
        site: Arc<Site>,
        fetched: Option<Fetched>,
        kept: &Arc<Kept>,
        kinship: Kinship,
        watcher: Watcher,
    ) -> Result<(Arc<Work>, Findings), Error> {
        let history = self.history(&site, kept, fetched.as_ref(), kinship).await?;
        let (fetched, encoded) = fetched.map(|it| (it.manifest, it.encoded)).unzip();
        let manifests = Manifests { fetched, kept: kept.clone() };
        let call = self.clone();
        let adopt =
            move |site: &Site| Ok::<_, Error>((call.adopt(site, &manifests, history)?, manifests));
        let (scope, manifests) = blocking(&site, adopt).await?;
        let manifest = scope.manifest.clone();
        let (release, launcher) = (self.release.clone(), self.options.launcher.clone());
        let work = Arc::new(Work { site, release, manifest, watcher, launcher });
        let call = self.clone();
        let examine = move |work: &Work| call.examine(work, &manifests, encoded, kinship, scope);
        let findings = blocking(&work, examine).await?;
        Ok((work, findings))
    }

    async fn history(
        &self,
        site: &Arc<Site>,
        kept: &Arc<Kept>,
        fetched: Option<&Fetched>,
        kinship: Kinship,
    ) -> Result<History, Error> {
        let ships_once = fetched.is_some_and(|it| it.manifest.shipped_once().next().is_some());
        let mut marks = blocking(site, |site| Marks::read(&site.root)).await?;
        let mut installed = None;
        if ships_once || kept.record.parts.installed.is_some() {
            installed = blocking(kept, standing::installed).await;
        }
        let fetcher = Fetcher::new(self.options.client.clone(), self.options.rate.clone());
        let mut standing = match fetched {
            Some(it) => Standing::ask(&fetcher, &mut marks, installed, it.source.clone()).await?,
            None => Standing::of_retired(self.release.clone(), installed),
        };
        if let Some(Fetched { manifest, .. }) = fetched {
            let (known, wanted) = (Vec::from_iter(marks.files.keys().cloned()), manifest.clone());
            let drops_a_mark = move |kept: &Kept| {
                let old = kept.manifest_with_parts().into_iter().flat_map(Manifest::shipped_once);
                let mut marked = known.iter().map(String::as_str).chain(old);
                marked.any(|path| wanted.ships_as_any_file(path))
            };
            if blocking(kept, drops_a_mark).await {
                standing.read_reclaimed(&fetcher, manifest, self.secret()).await?;
            }
        }
        let is_other_game = self.options.replacing && kinship.relation != Relation::SameGame;
        Ok(History { marks, standing, is_other_game })
    }

    /// Gives what the install is to have of the release.
    fn adopt(&self, site: &Site, manifests: &Manifests, history: History) -> Result<Scope, Error> {
        let record = &manifests.kept.record;
        let unknown = || ridgeline_client::Error::NotFound(self.release.clone());
        let whole = manifests.whole().ok_or_else(unknown)?;
        let is_install = record.release.is_some() && !record.is_passing;
        let parts = match self.mode {
            Mode::Repair | Mode::Inspect if manifests.kept.has_chosen_for(&self.release, whole) => {
                record.parts.clone()
            }
            Mode::Download if !is_install && self.options.parts.choices.is_empty() => {
                Selection::all(whole)
            }
            _ => {
                manifests.kept.next_parts(&site.root, &self.release, whole, &self.options.parts)?
            }
        };
        let scope = Scope::of(&site.root, &manifests.kept, whole, parts, history)?;
        if manifests.fetched.is_none() && !manifests.record_lists(&scope.manifest) {
            return Err(unknown().into());
        }
        if site.ignores_case() {
            scope.manifest.check_folded()?;
        }
        Ok(scope)
    }

    /// Surveys the folder, refuses what must be refused, and stages what the disk can lend.
    fn examine(
        &self,
        work: &Work,
        manifests: &Manifests,
        encoded: Option<Arc<Vec<u8>>>,
        kinship: Kinship,
        scope: Scope,
    ) -> Result<Findings, Error> {
        let Work { site, manifest, watcher, .. } = work;
        let kept = &manifests.kept;
        let mut unstored = encoded.filter(|encoded| !kept.is_installed(encoded));
        let has_other_manifest = unstored.is_some();
        let store =
            |new: Option<&Vec<u8>>| new.map_or(Ok(()), |new| site.store_manifests(new, kept));
        // Before the survey, so that a pause during it loses no download.
        let stored = self.mode.commits().then(|| store(unstored.as_deref()));
        if !matches!(stored, Some(Err(_))) {
            unstored = None;
        }
        let old = kept.installed.as_ref().filter(|_| has_other_manifest).and_then(Base::manifest);
        let mut record = scope.record(&kept.record);
        let installed = old.or(manifests.whole()).unwrap_or(manifest);
        let manifests = [&**manifest, installed];
        let mut disk = Disk::list(site, &record, manifest, &scope.links)?;
        if self.mode.commits() {
            for log in UndoLog::all(site)? {
                if let Some(Found::File { .. }) = disk.found.get(log.path()) {
                    log.recover(site)?;
                    disk.look_again(&site.root, log.path())?;
                }
            }
        }
        disk.survey(site, &record, manifests, self.trust == Trust::Stamps, watcher);
        // A cancelled survey takes the files that it has not read for unreadable.
        watcher.check().map_err(at(&site.root))?;
        let game = self.game_after(&record, &disk, manifests, kinship)?;
        let may_be_another = matches!(kinship.relation, Relation::Unstated | Relation::Admitted);
        if may_be_another && !self.options.replacing {
            Arc::make_mut(&mut record).disown_files_changed_by(manifest);
        }
        let mut changes = Changes::plan(&record.rows, &disk, manifest);
        changes.mend_rot_in_place(&record.rows, &disk, manifest);
        changes.ship_once(&scope.once, manifest);

        let mut replaced = Store::read(&site.root)?;
        // With no record, the player's files have been read too.
        let is_own = |path: &str| record.rows.contains_key(path) || manifest.get(path).is_some();
        let own = || {
            disk.found.iter().filter(|(path, _)| is_own(path)).filter_map(|(_, it)| it.content())
        };
        // Staged files are deleted or overwritten only after this, and only by a call that commits.
        let may_have_been_killed = record.is_unfinished || record.release.is_none();
        if may_have_been_killed && self.mode.commits() {
            site.tidy();
            replaced.rescue_staged(site, own())?;
        }
        if self.mode.commits() {
            // These become the player's, and so may change at any time.
            let given = scope.once.staying.iter().filter(|it| kept.record.rows.contains_key(*it));
            replaced.rescue(given.map(|it| site.root.join(it)).filter(|it| it.is_file()), own())?;
            settle_stage(site)?;
        }
        let choose = if self.mode.commits() { Layout::choose_to_fit } else { Layout::choose };
        let mut layout = choose(work, &disk, &changes)?;
        let check = |()| preflight::check(work, &disk, &changes);
        match stored.map_or(Ok(()), |stored| stored.and_then(check)) {
            // What earlier calls have left may be all that is in the way.
            Err(error) if error.status() == Status::DiskFull => {
                site.tidy();
                layout
                    .make_room(work, 0)
                    .and_then(|()| store(unstored.as_deref()))
                    .and_then(check)?
            }
            checked => checked?,
        }
        let mut gaps = None;
        if self.mode != Mode::Inspect {
            let batch = replaced.plan(&changes, &disk, manifest, &layout);
            let kept_bytes = batch.bytes();
            if self.mode.commits() {
                layout.make_room(work, kept_bytes)?;
                if kept_bytes > 0 {
                    replaced.save(batch, &disk.places(&site.root))?;
                }
            }
            let local = Arc::new(Local::new(site.root.clone(), &disk, installed.clone()));
            let (stage, mut lacking) = Stage::plan(work, &layout, local)?;
            let copied_bytes = layers::bytes_copied(work, &changes, &disk);
            lacking.room += copied_bytes;
            lacking.least_room += copied_bytes + kept_bytes;
            gaps = Some((stage, lacking));
        }
        let was_install = record.release.is_some() && !record.is_passing;
        // What is kept of replaced files is of no use without the install's manifest.
        let is_passing = self.mode == Mode::Download && !was_install && replaced.is_empty();
        let lost = old.map_or(Vec::new(), |old| replaced.lost(&disk, old, manifest));
        let before = Before { record: kept.record.clone(), has_other_manifest };
        let Scope { parts, once, .. } = scope;
        Ok(Findings { before, changes, gaps, game, parts, marks: once.marks, is_passing, lost })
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
            Relation::SameGame | Relation::Admitted => true,
            Relation::OtherGame => false,
            Relation::Unstated => resembles(&record.rows, disk, [new, old]),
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
        let Findings { before, changes, game, parts, marks, is_passing, .. } = findings;
        // The game may have been started during the download.
        running::check(work, &changes)?;
        if before.record.release.as_ref() != Some(&self.release) && !changes.actions.is_empty() {
            notice::owe(&work.site.root, &self.release)?;
        }
        let signers = signer.map_or_else(|| before.record.signers.clone(), |key| vec![key]);
        let release = Some(self.release.clone());
        let is_same = before.record.release == release && before.record.signers == signers;
        if !is_same || !changes.actions.is_empty() {
            let can_wait = before.record.release == release && changes.actions.is_empty();
            match marks.write(&work.site.root) {
                Err(error) if can_wait && error.status() == Status::DiskFull => {}
                written => written?,
            }
        }
        let next = Record { release, signers, game, parts, is_passing, ..Record::default() };
        let mut committed = apply::apply(work, changes, &before, next, &prepared, confirm)?;
        committed.warnings.extend(spent.filter_map(|log| log.remove().err()));
        if is_passing {
            committed.warnings.extend(work.site.leave().err());
        }
        Ok(committed)
    }
}

impl Outcome {
    fn after(mut self, Committed { displaced, warnings }: Committed) -> Self {
        self.warnings.extend(warnings.iter().map(Error::to_string));
        Self { displaced, ..self }
    }
}

/// A retired release can be repaired only from what is on the disk.
fn prepare_with_no_download(work: &Work, stage: &Stage, gaps: &Gaps) -> Result<Prepared, Error> {
    let retired =
        |entry| Error::Retired { release: work.release.clone(), path: work.file(entry).0.into() };
    if let Some(entry) = gaps.first {
        return Err(retired(entry));
    }
    stage.copy(work, stage.begin_copying(work))?;
    let (sound, wrong) = stage.check(work)?;
    match wrong.first() {
        Some(entry) => Err(retired(*entry)),
        None => Prepared::new(work, sound, stage),
    }
}
