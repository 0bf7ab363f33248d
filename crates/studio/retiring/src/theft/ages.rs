//! Tells which names were published before a theft began.

use std::collections::{HashMap, HashSet};

use ridgeline_proof::Name;
use ridgeline_proof::catalogue::{ChannelMove, Entry};
use ridgeline_registry_client::PublishId;

use super::boundary::{Boundary, Dated, Since};
use super::{Evidence, Theft};
use crate::Error;
use crate::inventory::Recorded;

/// When a name was published, beside the start of the theft.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Age {
    Older,
    /// It has no date, or its publish or its release went on after the start.
    Unsure,
    Newer,
}

pub(super) struct Ages<'a> {
    pub(super) boundary: Boundary,
    /// The publishes that bound a name since the start.
    going_on: HashSet<PublishId>,
    /// The releases and files that a stolen key put on a channel for the first time since the start.
    announced: HashSet<&'a Name>,
    /// The publish that ended in the very move that was given as the start.
    opening: Option<PublishId>,
}

impl<'a> Ages<'a> {
    pub(super) fn new(theft: &Theft, evidence: &'a Evidence) -> Result<Self, Error> {
        let boundary = place(theft.since, evidence)?;
        let newer = evidence.inventory.all().filter(|item| item.first >= boundary.start);
        let going_on = newer.map(|item| item.publish.id).collect();
        let mut ages = Self { boundary, going_on, announced: HashSet::new(), opening: None };
        let mut seen = HashSet::new();
        for (position, entry) in &evidence.log {
            let Entry::Channel(ChannelMove { channel, from, to, by }) = entry else { continue };
            seen.extend(from);
            let Some(target) = to.as_ref().filter(|target| seen.insert(target)) else { continue };
            let Some(item) = evidence.inventory.get(target) else { continue };
            if *position < boundary.start || !theft.has(by.key) {
                continue;
            }
            ages.announced.insert(target);
            let ends_its_publish = item.publish.channel.as_ref() == Some(channel);
            if ends_its_publish && theft.since == Since::Entry(*position) {
                ages.opening = Some(item.publish.id);
            }
        }
        Ok(ages)
    }

    pub(super) fn of(&self, item: &Recorded) -> Age {
        if item.first >= self.boundary.start || self.opening == Some(item.publish.id) {
            return Age::Newer;
        }
        let is_undated = item.publish.date.is_none() && item.first >= self.boundary.older;
        // A thief's first trace is often the move that ended a publish, which is a little older.
        let mut releases = item.releases.iter().map(|(release, _)| release);
        let is_announced = self.announced.contains(item.name())
            || releases.any(|name| self.announced.contains(name) && item.may_belong_to(name));
        if is_undated || is_announced || self.going_on.contains(&item.publish.id) {
            Age::Unsure
        } else {
            Age::Older
        }
    }
}

/// A publish has one date, which is that of its first name.
pub(crate) fn place(since: Since, evidence: &Evidence) -> Result<Boundary, Error> {
    let mut publishes = HashMap::new();
    for item in evidence.inventory.all() {
        if let Some(unix_seconds) = item.publish.date {
            let dated = Dated { position: item.first, unix_seconds };
            let known = publishes.entry(item.publish.id).or_insert(dated);
            if dated.position < known.position {
                *known = dated;
            }
        }
    }
    let acts =
        evidence.acts().map(|(position, act)| Dated { position, unix_seconds: act.unix_seconds });
    let mut changes = Vec::from_iter(acts.chain(publishes.into_values()));
    let boundary = since.place(changes.iter().copied())?;
    for change in &evidence.expiry_log {
        changes.push(Dated { position: change.position, unix_seconds: change.by.unix_seconds });
    }
    since.check_steady(&changes)?;
    Ok(boundary)
}
