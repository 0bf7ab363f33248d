//! Chooses the origin group for an upload, and finds the one that stores a name.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Instant;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ridgeline_control::LinkError;
use ridgeline_proof::{Label, Name, Publisher as Account, Tables};
use ridgeline_registry_client::NameState;
use ridgeline_upload::limits::SOUGHT_NAMES_MAX;
use ridgeline_upload::{Request, Success};
use tokio::time::timeout;

use crate::groups::by_group;
use crate::limits::{GROUP_PASSED_OVER, QUESTION_TIME_MAX};
use crate::plan::Plan;
use crate::publisher::Mode;
use crate::upload::Upload;
use crate::{Error, Fault, Origins, Publisher};

impl Plan {
    /// The groups that it may go to, the best first.
    fn groups<'a>(&'a self, account: &'a Account) -> Vec<&'a Label> {
        if let Some(group) = &self.group {
            let adds_names = !self.signs_again() && !self.bindings.is_empty();
            return vec![account.pool.heirs(group).last().filter(|_| adds_names).unwrap_or(group)];
        }
        let Some(first) = self.bindings.first() else { return vec![&account.group] };
        // Builds stay together while there is room, since bytes are shared only inside a group.
        let is_build = self.has_release();
        account.open_groups(&first.name, Some(&first.trees[0].root).filter(|_| !is_build))
    }
}

impl Publisher {
    /// Whether more than one origin group may store `name`, as the account last was.
    pub fn has_choice_of_groups(&self, name: &Name) -> bool {
        let tables = self.heard.tables.lock();
        self.account(&tables).is_ok_and(|account| account.groups_of(name, None).len() > 1)
    }

    /// If the account has several groups, those of `names` that are live. Unlike a new name, such a one
    /// cannot pass over its group.
    pub(crate) async fn tied_to_a_group(&self, names: Vec<Name>) -> Result<HashSet<Name>, Error> {
        let tables = self.heard.tables.lock().clone();
        if self.account(&tables)?.groups().len() == 1 {
            return Ok(HashSet::new());
        }
        let states = self.registry().look_up_to_bind(&names).await?;
        let live = names.into_iter().zip(states).filter(|it| matches!(it.1, NameState::Bound(_)));
        Ok(live.map(|(name, _)| name).collect())
    }

    /// Whether a plan may go to other groups now than it could by the tables `before`.
    pub(crate) async fn has_other_groups(&self, plan: &Plan, before: &Tables) -> bool {
        let Ok(Ok(now)) = timeout(QUESTION_TIME_MAX.min(self.patience), self.own_tables()).await
        else {
            return false;
        };
        let [before, now] =
            [before, &now].map(|tables| Some(plan.groups(self.account(tables).ok()?)));
        before != now
    }

    /// Starts an upload in the first group that is up and has room for it, or else in the last.
    pub(crate) async fn start_upload(
        &self,
        plan: &Arc<Plan>,
        tables: &Tables,
        mode: Mode,
    ) -> Result<Upload, Error> {
        let mut groups = plan.groups(self.account(tables)?);
        if self.terms.may_revive_purged
            && groups.len() > 1
            && let Some(first) = plan.bindings.first()
            && let Some(at) = self.origins().await?.holder_among(&groups, &first.name).await
        {
            groups[..=at].rotate_right(1);
        }
        let failed = self.heard.failed_groups.lock().clone();
        groups.sort_by_cached_key(|group| {
            failed.get(*group).filter(|at| at.elapsed() < GROUP_PASSED_OVER)
        });
        let last = groups.pop().expect("every name has a group");
        for group in groups {
            let mut upload = match Upload::start(self, plan.clone(), (tables, group), mode) {
                Err(Error::NoOrigins(_)) => continue,
                started => started?,
            };
            match upload.store().await {
                Ok(()) => return Ok(upload),
                Err(error @ Error::NoMajority { .. }) => {
                    tracing::debug!(%group, %error, "turning to another origin group");
                }
                Err(error) if mode == Mode::Real => return Err(self.give_up(upload, error).await),
                Err(error) => return Err(error),
            }
            self.heard.failed_groups.lock().insert(group.clone(), Instant::now());
        }
        Upload::start(self, plan.clone(), (tables, last), mode)
    }
}

impl Origins {
    /// Sorts items by the group that stores their names, and gives each group's origins. Names that are
    /// neither live nor held go to a group that would take them.
    pub(crate) async fn locate<T>(
        &self,
        items: Vec<T>,
        name: fn(&T) -> &Name,
    ) -> Result<Vec<(Self, Vec<T>)>, Error> {
        let mut located = Vec::new();
        for mut rest in by_group(&self.account, items, name) {
            let groups = self.account.groups_of(name(&rest[0]), None);
            let mut failure = None;
            // One that is being emptied is asked before its heir, which may have yet to copy the trees.
            let to_ask = if groups.len() > 1 { &groups[..] } else { &[] };
            for group in to_ask.iter().rev() {
                let Ok(origins) = self.of_group(group) else { continue };
                let names = Vec::from_iter(rest.iter().map(|item| name(item).clone()));
                match origins.keep(&names).await {
                    Ok(kept) => {
                        let mut kept = kept.into_iter();
                        let here =
                            Vec::from_iter(rest.extract_if(.., |_| kept.next() == Some(true)));
                        located.push((origins, here));
                    }
                    Err(error) => failure = Some(error),
                }
            }
            if !rest.is_empty() {
                failure.map_or(Ok(()), Err)?;
                located.push((self.of_group(groups[0])?, rest));
            }
        }
        located.retain(|(_, items)| !items.is_empty());
        Ok(located)
    }

    /// The place of a group that says it holds `name`. A revival there sends and moves nothing.
    async fn holder_among(&self, groups: &[&Label], name: &Name) -> Option<usize> {
        let mut answers = FuturesUnordered::new();
        for (at, group) in groups.iter().enumerate() {
            let Ok(origins) = self.of_group(group) else { continue };
            answers.push(async move { (at, origins.keep(std::slice::from_ref(name)).await) });
        }
        while let Some((at, kept)) = answers.next().await {
            if kept.is_ok_and(|kept| kept == [true]) {
                return Some(at);
            }
        }
        None
    }

    /// Whether this one group stores each name.
    async fn keep(&self, names: &[Name]) -> Result<Vec<bool>, Error> {
        let mut kept = Vec::new();
        for names in names.chunks(SOUGHT_NAMES_MAX) {
            kept.extend(self.first_answer(|at| self.keeps(at, names)).await?);
        }
        Ok(kept)
    }

    async fn keeps(&self, origin: usize, names: &[Name]) -> Result<Vec<bool>, Fault> {
        let mut line = self.lines.open(&self.identity, &self.members[origin]).await?;
        match line.call(&Request::Keeps(names.to_vec()), self.patience).await {
            Ok(Success::Keeps(kept)) if kept.len() == names.len() => Ok(kept),
            other => {
                line.close();
                Err(other.err().unwrap_or(LinkError::Malformed.into()))
            }
        }
    }

    /// Asks all members at once, by their places. One that hangs must not hold up a command.
    pub(crate) async fn first_answer<T, F>(&self, ask: impl Fn(usize) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Fault>>,
    {
        let mut answers = FuturesUnordered::new();
        for at in 0..self.members.len() {
            let answer = ask(at);
            answers.push(async move { (at, answer.await) });
        }
        let mut faults = Vec::new();
        while let Some((at, answer)) = answers.next().await {
            match answer {
                Ok(answer) => return Ok(answer),
                Err(fault) => faults.push((self.members[at].id.clone(), fault)),
            }
        }
        Err(Error::NoMajority { needed: 1, origins: self.members.len(), faults })
    }
}
