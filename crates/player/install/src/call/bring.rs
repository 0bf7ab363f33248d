//! An update, a repair or a download, and what each would take.

use std::sync::Arc;

use futures_util::future::{join, try_join};
use ridgeline_client::File;

use crate::base::error::{Error, at};
use crate::base::limits::PRELOAD_SPENT_ONE_IN;
use crate::base::progress::{Step, Watcher};
use crate::base::threads::{Ask, blocking};
use crate::call::context::{Call, State};
use crate::call::look::Fetched;
use crate::call::options::{Mode, Trust};
use crate::call::{notice, untouched};
use crate::commit::prepare::Prepared;
use crate::commit::replaced::fetch_lost;
use crate::fetch::fetcher::Fetcher;
use crate::fetch::release::Release;
use crate::plan::cheapest::Plan;
use crate::plan::{hotfixed, preloading, supply};
use crate::record::marks::Source;
use crate::record::syncing::sync_disks_for;
use crate::stage::Stage;
use crate::survey::outcome::Outcome;
use crate::survey::work::Work;

impl Call {
    /// Brings the folder to the release, or says what that would take.
    pub async fn bring(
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
        outcome.warnings.append(&mut findings.doubts);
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
        let mut waiting = preload.others.iter().zip(&spent);
        if let Some(oldest) =
            waiting.position(|(log, is_spent)| !is_spent && log.subject().is_some())
        {
            let paths = Vec::from_iter(findings.changes.paths(&work.manifest).map(String::from));
            let (preload, local) = (preload.clone(), gaps.local.clone());
            let room = gaps.room + plan.kept_bytes();
            let spare = move |work: &Work| {
                hotfixed::spare(work, (&preload, &preload.others[oldest]), (&local, &paths), room)
            };
            if let Err(error) = blocking(&work, spare).await {
                outcome.warnings.push(format!("a preload may have to be fetched again: {error}"));
            }
        }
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
        notice::send(&client, &folder, &outcome.release).await;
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
}
