//! The nodes to watch: those in the files, so that a lost registry does not blind its operator, and
//! those that the overlay itself proves.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Result, ensure};
use ridgeline_client::Client;
use ridgeline_config::{Config, listing_order};
use ridgeline_proof::{Label, Member, Publisher};

use crate::context::Context;
use crate::mirror_check::MirrorCheck;

/// How long the edges have to give the table of members. What is already known then stands.
const LEARN_TIME_MAX: Duration = Duration::from_secs(2);

/// Clones share what they learn.
#[derive(Clone)]
pub struct Fleet {
    config: Config,
    /// `None` if the settings lead to no edge.
    client: Option<Client>,
    known: Arc<Mutex<Known>>,
}

#[derive(Default)]
struct Known {
    latest: HashMap<Label, Member>,
    /// Those that the overlay admitted when it was last asked. None if it did not answer.
    admitted: HashMap<Label, Member>,
}

impl Fleet {
    pub fn new(context: &Context) -> Result<Self> {
        let config = context.config()?.clone();
        let members = config.members()?;
        ensure!(
            !members.is_empty(),
            "there is no members folder beside {}: get one with `ridgeline overlay export watcher`",
            context.config_path().display()
        );
        let client = ridgeline_client::Config::of(&config).ok().and_then(|it| Client::new(it).ok());
        let fleet = Self { config, client, known: Arc::default() };
        fleet.add(members);
        Ok(fleet)
    }

    /// Reads the files again, and asks the edges.
    pub async fn learn(&self) {
        self.add(self.config.members().unwrap_or_default());
        let Some(client) = &self.client else { return };
        let answer = tokio::time::timeout(LEARN_TIME_MAX, client.members()).await;
        let members = answer.ok().and_then(Result::ok).unwrap_or_default();
        let admitted = members.iter().filter(|member| !member.is_expelled());
        self.known().admitted = admitted.map(|it| (it.id.clone(), it.clone())).collect();
        self.add(members);
    }

    /// Checks the mirrors that are in force. `None` if no edge says which those are.
    pub async fn mirrors(&self) -> Option<Vec<MirrorCheck>> {
        let client = self.client.as_ref()?;
        let mirrors = tokio::time::timeout(LEARN_TIME_MAX, client.mirrors()).await.ok()?.ok()?;
        Some(MirrorCheck::all(client, &mirrors).await)
    }

    /// A publisher with live names in a group whose origins have all been expelled. This takes the
    /// root key, but no replica's metrics.
    pub async fn stranded_publisher(&self) -> Option<Publisher> {
        let (gone, present): (Vec<_>, Vec<_>) =
            self.members().into_iter().partition(Member::is_expelled);
        let mut emptied = Vec::from_iter(gone.into_iter().filter_map(|it| it.group));
        emptied.retain(|group| present.iter().all(|it| it.group.as_ref() != Some(group)));
        emptied.first()?;
        let registry =
            crate::registry::as_operator(&self.config).ok()?.with_patience(LEARN_TIME_MAX);
        let tables = registry.tables().await.ok()?;
        for account in tables
            .publishers
            .rows()
            .filter(|it| emptied.iter().any(|group| it.groups().contains(group)))
        {
            if registry.usage(account.name.clone()).await.ok()?.names > 0 {
                return Some(account.clone());
            }
        }
        None
    }

    /// The nodes that the operator has expelled, but that the overlay still admits.
    pub fn unexpelled(&self) -> Vec<Label> {
        self.ahead(|latest, _| latest.is_expelled())
    }

    /// The nodes that the operator has given a new key, but whose old one the overlay still admits.
    pub fn unrotated(&self) -> Vec<Label> {
        self.ahead(|latest, admitted| !latest.is_expelled() && latest.key != admitted.key)
    }

    /// The nodes whose latest record `differs` from the one that the overlay admits.
    fn ahead(&self, differs: impl Fn(&Member, &Member) -> bool) -> Vec<Label> {
        let known = self.known();
        let is_ahead =
            |it: &&Member| known.admitted.get(&it.id).is_some_and(|old| differs(it, old));
        let mut ids =
            Vec::from_iter(known.latest.values().filter(is_ahead).map(|it| it.id.clone()));
        ids.sort();
        ids
    }

    /// The latest record of each node, but for an expulsion that is not in force.
    pub fn members(&self) -> Vec<Member> {
        let known = self.known();
        let in_force = |latest: &Member| {
            known
                .admitted
                .get(&latest.id)
                .filter(|_| latest.is_expelled())
                .unwrap_or(latest)
                .clone()
        };
        let mut members = Vec::from_iter(known.latest.values().map(in_force));
        members.sort_by_key(listing_order);
        members
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("nothing panics while it is held")
    }

    fn add(&self, members: Vec<Member>) {
        let known = &mut self.known().latest;
        for member in members {
            if known.get(&member.id).is_none_or(|old| old.serial < member.serial) {
                known.insert(member.id.clone(), member);
            }
        }
    }
}
