//! Compares the folder with a release, and refuses what must be refused.

use std::collections::HashSet;
use std::sync::Arc;

use ridgeline_client::Status;
use ridgeline_release::{Chunk, Manifest};

use crate::base::error::{Error, at};
use crate::base::progress::Watcher;
use crate::base::threads::blocking;
use crate::call::context::Call;
use crate::call::options::{Mode, Trust};
use crate::commit::apply::Before;
use crate::commit::in_place::UndoLog;
use crate::commit::replaced::Store;
use crate::fetch::fetcher::Fetcher;
use crate::record::game::Game;
use crate::record::kept::{Base, Kept};
use crate::record::marks::{Marks, Source};
use crate::record::parts::{Choices, Selection};
use crate::record::rows::{Record, Shipped};
use crate::record::site::Site;
use crate::record::syncing::settle_stage;
use crate::stage::{Gaps, Layout, Stage};
use crate::survey::changes::Changes;
use crate::survey::found::{Disk, Found};
use crate::survey::kinship::{Kinship, Relation};
use crate::survey::local::Local;
use crate::survey::resemblance::resembles;
use crate::survey::scope::{History, Scope};
use crate::survey::standing::{self, Standing};
use crate::survey::work::Work;
use crate::survey::{layers, preflight};

/// What a look at the folder has found.
pub(crate) struct Findings {
    pub before: Before,
    pub changes: Changes,
    /// The files to stage, and what the disk cannot lend them. An inspection does not ask.
    pub gaps: Option<(Stage, Gaps)>,
    /// What the install is once they are made.
    pub game: Game,
    pub parts: Selection,
    pub marks: Marks,
    pub is_passing: bool,
    /// What replaced files need of the installed release, and the disk no longer has.
    pub lost: Vec<Chunk>,
    /// Why it keeps copies where it cannot know.
    pub doubts: Vec<String>,
}

/// The wanted release's manifest.
pub(crate) struct Fetched {
    pub manifest: Arc<Manifest>,
    pub encoded: Arc<Vec<u8>>,
    pub source: Source,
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

impl Call {
    /// Compares the folder with the release. If none is `fetched`, that is the one last installed.
    pub async fn look(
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
        let adopt = move |site: &Site| {
            Ok::<_, Error>((call.adopt(site, &manifests, history, kinship.choices)?, manifests))
        };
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
        Ok(History { marks, standing, is_other_game: self.replaces_a_game(kinship) })
    }

    /// Whether the player has said that it is another game, and the studio has not said otherwise.
    fn replaces_a_game(&self, kinship: Kinship) -> bool {
        self.options.replacing && kinship.relation != Relation::SameGame
    }

    /// Gives what the install is to have of the release.
    fn adopt(
        &self,
        site: &Site,
        manifests: &Manifests,
        history: History,
        choices: Choices,
    ) -> Result<Scope, Error> {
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
            _ => manifests.kept.next_parts(
                &site.root,
                &self.release,
                whole,
                &self.options.parts,
                choices,
            )?,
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
        let mut doubts = Vec::new();
        if may_be_another
            && !self.options.replacing
            && Arc::make_mut(&mut record).disown_files_changed_by(manifest)
        {
            doubts.push(format!(
                "the studio has not said that {} is the installed game, so the files that it replaces \
                 or drops are kept",
                self.release
            ));
        }
        doubts.extend(scope.once.doubted.iter().map(|path| {
            format!(
                "{path} is displaced: the release that it goes by has a revoked key, and the studio has \
                 not vouched for it"
            )
        }));
        let mut changes = Changes::plan(&record.rows, &disk, manifest);
        // In an install, such a file is a mod that the release has bundled.
        if self.options.adopting && kept.record.rows.is_empty() && Record::is_absent(&site.root) {
            changes.own_adopted(manifest);
        }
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
        Ok(Findings {
            before,
            changes,
            gaps,
            game,
            parts,
            marks: once.marks,
            is_passing,
            lost,
            doubts,
        })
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
        // The channels of a game that is replaced could otherwise delete its successor with no copy.
        if may_pass && !becomes_a_file && !self.replaces_a_game(kinship) {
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
}
