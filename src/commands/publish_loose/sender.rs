//! One pass over loose files. Each is opened once, and that handle is judged, searched and published.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use ridgeline_durable::blocking;
use ridgeline_proof::Name;
use ridgeline_publisher::{Error, Form, KeySearch, Opened};
use ridgeline_registry_client::{Error as RegistryError, NameState, Refusal};
use ridgeline_release::Stamp;

use super::Loose;
use crate::commands::publish::failed;
use crate::commands::publish_checks::with_advice;
use crate::commands::writers::{STILL_TIME, Verdict, Watch};
use crate::registry;

/// The files that are open at once: enough to fill a few commits.
const OPEN_FILES_MAX: u64 = 4096;

/// What has become of the files.
#[derive(Default)]
pub struct Tally {
    pub new: usize,
    pub new_bytes: u64,
    pub standing: usize,
    pub retired: usize,
    pub unfinished: usize,
    pub faults: Vec<String>,
    /// Why some published files could not be checked. New ones go to another origin group meanwhile.
    pub outage: Option<Error>,
}

struct Candidate {
    /// Its path in the folder.
    file: String,
    name: Name,
    opened: Opened,
}

/// Remembers, from one pass to the next, how each file looked.
pub struct Sender<'a> {
    loose: &'a Loose<'a>,
    search: KeySearch,
    watch: Watch,
    /// The files that have been published or refused, as they were then.
    settled: HashMap<String, Stamp>,
    open_files_max: usize,
    is_first_pass: bool,
    has_explained: bool,
}

impl<'a> Sender<'a> {
    pub fn new(loose: &'a Loose<'a>) -> Result<Self> {
        // An upload's last tasks may hold its files while the next ones are opened. Links get the other half.
        #[cfg(unix)]
        let allowed = rlimit::increase_nofile_limit(4 * OPEN_FILES_MAX)? / 4;
        #[cfg(windows)]
        let allowed = OPEN_FILES_MAX;
        Ok(Self {
            loose,
            search: loose.checks.key_search(loose.release)?,
            watch: Watch::default(),
            settled: HashMap::new(),
            open_files_max: allowed.clamp(1, OPEN_FILES_MAX) as usize,
            is_first_pass: true,
            has_explained: false,
        })
    }

    /// Those of the `listed` files that are new, have changed, or have come to the end of their rest.
    pub fn unsettled(&mut self, listed: &BTreeMap<String, Stamp>) -> Vec<String> {
        self.settled.retain(|file, then| listed.get(file).is_some_and(|now| then.is_like(now)));
        let mut watched = HashSet::new();
        let mut due = Vec::new();
        for (file, stamp) in listed.iter().filter(|(file, _)| !self.settled.contains_key(*file)) {
            let path = self.loose.path.join(file);
            if !self.watch.is_resting(&path, stamp) {
                due.push(file.clone());
            }
            watched.insert(path);
        }
        for path in self.watch.take_gone(|path| !watched.contains(path)) {
            tracing::warn!("{}", removal_of(&path));
        }
        due
    }

    fn settle(&mut self, file: String, opened: &Opened) {
        self.watch.forget(opened.path());
        self.settled.insert(file, opened.stamp());
    }

    /// Says once why files are late.
    fn explain(&mut self, waiting: &[(String, Duration)]) {
        if self.has_explained || waiting.iter().all(|(_, left)| *left <= STILL_TIME) {
            return;
        }
        self.has_explained = true;
        tracing::warn!(
            "each file is published once it has been unchanged for {:?}, since its writer may go \
             on. If files get their names only when they are complete, give --unchanged-for 0",
            self.loose.unchanged_for
        );
    }

    /// Publishes those that are finished. Gives those that are worth waiting for, and for how long.
    pub async fn send(
        &mut self,
        files: &[String],
        tally: &mut Tally,
    ) -> Result<Vec<(String, Duration)>> {
        let mut waiting = Vec::new();
        for files in files.chunks(self.open_files_max) {
            let mut ready = Vec::new();
            let mut slow = Vec::new();
            for (candidate, verdict) in self.open(files, &mut tally.faults).await {
                match verdict {
                    Verdict::Finished => ready.push(candidate),
                    Verdict::Unfinished => tally.unfinished += 1,
                    Verdict::Wait(left) if left > STILL_TIME && self.is_first_pass => {
                        slow.push((candidate, left));
                    }
                    Verdict::Wait(left) => waiting.push((candidate.file, left)),
                }
            }
            // A name that is used can get no other bytes, so its file is compared at once.
            let names = Vec::from_iter(slow.iter().map(|(it, _)| it.name.clone()));
            for ((candidate, left), is_used) in slow.into_iter().zip(self.are_used(&names).await?) {
                match is_used {
                    true => ready.push(candidate),
                    false => waiting.push((candidate.file, left)),
                }
            }
            let ready = self.without_secrets(ready, &mut tally.faults).await?;
            self.publish(ready, tally).await?;
        }
        self.is_first_pass = false;
        self.explain(&waiting);
        Ok(waiting)
    }

    async fn open(
        &mut self,
        files: &[String],
        faults: &mut Vec<String>,
    ) -> Vec<(Candidate, Verdict)> {
        let mut watch = std::mem::take(&mut self.watch);
        let files = files.to_vec();
        let path = self.loose.path.to_owned();
        let folder = self.loose.folder.clone();
        let unchanged_for = self.loose.unchanged_for;
        let open_all = move || {
            let mut candidates = Vec::new();
            let mut faults = Vec::new();
            for file in files {
                match folder.join(&file).map(|name| (name, Opened::beneath(&path, &file))) {
                    Ok((name, Ok(opened))) => candidates.push(Candidate { file, name, opened }),
                    Ok((_, Err(error))) if error.is_for_absent_file() => {
                        if watch.forget(&path.join(&file)) && unchanged_for > STILL_TIME {
                            faults.push(removal_of(&path.join(&file)));
                        }
                    }
                    Ok((_, Err(error))) => faults.push(error.to_string()),
                    Err(why) => faults.push(format!("{file:?} cannot be part of a name: {why}")),
                }
            }
            let opened = Vec::from_iter(candidates.iter().map(|it| &it.opened));
            let verdicts = watch.judge(&opened, unchanged_for);
            (watch, candidates.into_iter().zip(verdicts).collect(), faults)
        };
        let (watch, judged, more_faults) = blocking(open_all).await;
        self.watch = watch;
        faults.extend(more_faults);
        judged
    }

    async fn are_used(&self, names: &[Name]) -> Result<Vec<bool>> {
        let states = self.loose.publisher.renewed().await.registry().look_up_to_bind(names).await;
        let states = states.map_err(registry::failed)?;
        Ok(states.iter().map(|state| !matches!(state, NameState::Unknown)).collect())
    }

    /// Leaves out each folder that has a new file where a secret one would be expected. The registry
    /// hears the name of only the first.
    async fn without_secrets(
        &mut self,
        ready: Vec<Candidate>,
        faults: &mut Vec<String>,
    ) -> Result<Vec<Candidate>> {
        let mut folders = BTreeMap::<_, Vec<_>>::new();
        for candidate in ready {
            let folder = candidate.name.folders().next().expect("it is under a name");
            folders.entry(folder).or_default().push(candidate);
        }
        let mut public = Vec::new();
        for (folder, files) in folders {
            match self.refusal_in(&folder, &files).await? {
                None => public.extend(files),
                Some(refusal) => {
                    faults.push(format!("the new files in {folder}: {refusal}"));
                    files.into_iter().for_each(|it| self.settle(it.file, &it.opened));
                }
            }
        }
        Ok(public)
    }

    /// All new names in a folder get the same answer, and a used one passes. So a name that is made up
    /// settles most folders with one question.
    async fn refusal_in(&self, folder: &Name, files: &[Candidate]) -> Result<Option<Refusal>> {
        if let Ok(unused) = folder.join(&format!("{:016x}", fastrand::u64(..)))
            && self.refusal_of(&unused).await?.is_none()
        {
            return Ok(None);
        }
        for file in files {
            if let Some(refusal) = self.refusal_of(&file.name).await? {
                return Ok(Some(refusal));
            }
        }
        Ok(None)
    }

    async fn refusal_of(&self, name: &Name) -> Result<Option<Refusal>> {
        let declared = (&self.loose.release.statement(name, Form::File)).into();
        let publisher = self.loose.publisher.renewed().await;
        match publisher.registry().check_secrecy(&declared, false).await {
            Err(RegistryError::Refused(
                refusal @ (Refusal::FollowsSecret(_) | Refusal::UnderSecret { .. }),
            )) => Ok(Some(refusal)),
            checked => checked.map(|()| None).map_err(registry::failed),
        }
    }

    async fn publish(&mut self, ready: Vec<Candidate>, tally: &mut Tally) -> Result<()> {
        let publisher = self.loose.publisher.clone();
        let search = self.search.clone();
        let (ready, checked) = blocking(move || {
            let check =
                |it: &Candidate| publisher.check(it.name.clone(), it.opened.clone(), &search);
            let checked = Vec::from_iter(ready.iter().map(check));
            (ready, checked)
        })
        .await;
        let mut items = Vec::new();
        let mut failures = Vec::new();
        for checked in checked {
            match checked {
                Ok(item) => items.push(item),
                Err(error) => failures.push(error),
            }
        }
        let each = self.loose.publisher.publish_each(items).await.map_err(failed)?;
        failures.extend(each.failures);
        tally.new += each.new;
        tally.new_bytes += each.new_bytes;
        tally.standing += each.standing;
        tally.retired += each.retired;
        let outage = failures.pop_if(|error| matches!(error, Error::NoMajority { .. }));
        tally.faults.extend(failures.iter().map(with_advice));
        if outage.is_some() {
            tally.outage = outage;
            return Ok(());
        }

        // A file that was busy or unreadable may yet be published.
        failures.retain(|error| matches!(error, Error::Changed(_) | Error::Read { .. }));
        for Candidate { file, name, opened } in ready {
            let is_its_own = |error: &Error| match error {
                Error::Changed(changed) => *changed == name,
                error => matches!(error, Error::Read { path, .. } if path == opened.path()),
            };
            if !failures.iter().any(is_its_own) {
                self.settle(file, &opened);
            }
        }
        Ok(())
    }
}

fn removal_of(path: &Path) -> String {
    format!("{path:?} was moved or deleted before it was published; see --unchanged-for")
}
