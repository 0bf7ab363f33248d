//! Telling a parent that is stuck from one that is only busy.
//!
//! Time alone cannot: under overload every parent is slow, and asking again makes it worse. So a
//! parent that seems stuck is raced by a probe, which asks another for the same run's proof. Asks
//! move only if the probe comes back first. A probe queues like any ask and costs about 2 KB.

use std::time::Duration;

use ridgeline_proof::{Role, Time};

use super::parents::Parent;
use super::{Asked, Fetch, Fetcher, ParentId, Probe};
use crate::limits::{LEAVE_REGION_AFTER, PROBE_EVERY, PROBE_MARGIN};

impl Fetcher {
    /// Drops fetches that nobody waits for, and races parents that seem stuck. Call it every
    /// [`TICK`](crate::limits::TICK) while it [is busy](Fetcher::is_busy).
    pub fn handle_timeout(&mut self, now: Time) {
        let (mut owed, mut longest_wait) = (0, Duration::ZERO);
        for id in (0..self.parents.all.len()).map(ParentId) {
            if self.parent(id).asked.is_empty() {
                continue;
            }
            self.drop_unwanted(now, id);
            self.race(now, id);
            let parent = &self.parents.all[id.0];
            for fetch in parent.asked.values().filter_map(Asked::fetch).chain(&parent.queued) {
                owed += fetch.claim.bytes_left();
                longest_wait = longest_wait.max(parent.patience.queueing(now - fetch.asked_at));
            }
        }
        self.backlog.measure(now, owed, longest_wait);
    }

    /// How many parents are shunned for a forgery.
    pub fn shunned(&self, now: Time) -> usize {
        self.parents.all.iter().filter(|parent| parent.current && parent.forging.holds(now)).count()
    }

    fn drop_unwanted(&mut self, now: Time, id: ParentId) {
        let is_open =
            |(rival, ask): (ParentId, u32)| self.parents.all[rival.0].asked.contains_key(&ask);
        let is_unwanted = |asked: &Asked| match asked {
            Asked::Fetch(fetch) => !fetch.claim.is_wanted(),
            Asked::Probe(Probe { rival: Some(rival), .. }) => !is_open(*rival),
            Asked::Probe(probe) => now - probe.asked_at > LEAVE_REGION_AFTER,
        };
        let asked = self.parents.all[id.0].asked.iter();
        let unwanted = asked.filter(|(_, asked)| is_unwanted(asked)).map(|(ask, _)| *ask);
        unwanted.collect::<Vec<_>>().into_iter().for_each(|ask| drop(self.cancel(id, ask)));
        self.parent(id).queued.retain(|fetch| fetch.claim.is_wanted());
        self.ask_queued(now, id);
    }

    fn race(&mut self, now: Time, id: ParentId) {
        let (parent, role) = (&self.parents.all[id.0], self.me.role);
        let patience = parent.patience;
        let mut fetches =
            parent.asked.iter().filter_map(|(ask, asked)| Some((*ask, asked.fetch()?)));
        let Some((ask, oldest)) = fetches.next() else { return };
        let (stalled, waited) = (now - parent.progress_at, now - oldest.asked_at);
        let is_silent = |parent: &Parent| {
            !parent.asked.is_empty() && now - parent.heard_at >= parent.patience.with_silence(role)
        };
        let seems_stuck = is_silent(parent)
            || stalled.min(waited) >= patience.with_idleness()
            || waited >= patience.with_one_ask();
        if now < parent.next_probe || !seems_stuck {
            return;
        }
        // An idle core of another region wins any race, and would fetch a second copy.
        let mut own =
            self.parents.all.iter().filter(|it| it.current && it.reachable && !it.foreign);
        let far = own.all(is_silent) || stalled >= LEAVE_REGION_AFTER;
        let (file, number) = (oldest.claim.run().file(), oldest.claim.run().number());
        let other = self.parents.choose(now, (file, number), &oldest.tried, |other_id, other| {
            other_id != id
                && other.reachable
                && (far || !other.foreign)
                && !oldest.tried.contains(&other_id)
                && !other.races(id)
        });
        if let Some(other) = other {
            let probe = Probe { rival: Some((id, ask)), ..oldest.probe(now) };
            self.parent(id).next_probe = now + patience.with_silence(role);
            self.send_probe(now, other, probe);
        } else if let Some(Asked::Fetch(stuck)) = self.parent(id).asked.get_mut(&ask) {
            // Those that refused it may have it by now, and this parent may never answer.
            stuck.tried.clear();
        }
    }

    /// A parent that stalled gets no work until it has answered a probe, so that a frozen or
    /// dishonest one does not stall downloads each time that its penalty ends.
    pub(super) fn probe_suspect(&mut self, now: Time, fetch: &Fetch, chosen: ParentId) {
        let is_due = |id, parent: &Parent| {
            id != chosen
                && parent.suspect
                && parent.reachable
                && !parent.stalling.holds(now)
                && now >= parent.next_probe
        };
        if !self.parents.all.iter().any(|parent| parent.suspect) {
            return;
        }
        let run = fetch.claim.run();
        if let Some(id) = self.parents.choose(now, (run.file(), run.number()), &[], is_due) {
            self.parent(id).next_probe = now + PROBE_EVERY;
            self.send_probe(now, id, fetch.probe(now));
        }
    }

    /// If this refused ask is a probe in a group that may lack the file, the next probe goes elsewhere.
    pub(super) fn note_refused_probe(&mut self, id: ParentId, ask: u32) {
        if let Some(Asked::Probe(probe)) = self.parents.all[id.0].asked.get(&ask)
            && self.parents.is_a_guess(id, &probe.file)
            && let Some((rival, raced)) = probe.rival
            && let Some(Asked::Fetch(stuck)) = self.parent(rival).asked.get_mut(&raced)
        {
            stuck.tried.push(id);
        }
    }

    /// A probe has come back while the ask that it raced is still open.
    pub(super) fn handle_outrun(&mut self, now: Time, (id, ask): (ParentId, u32), since: Time) {
        let parent = &self.parents.all[id.0];
        let Some(fetch) = parent.asked.get(&ask).and_then(Asked::fetch) else { return };
        // A move makes the next parent fetch a second copy, so a near win is not enough.
        let (waited, margin) = (now - fetch.asked_at, (now - since) * PROBE_MARGIN);
        let is_idle = now - parent.progress_at >= parent.patience.with_idleness().max(margin);
        if since - parent.heard_at >= parent.patience.with_silence(self.me.role) || is_idle {
            self.metrics.count_drop("parent_stalled");
            self.avoid(now, id, "has stalled");
            self.avoid_silent_racers(now, id, since);
            self.move_all(now, id, false);
        } else if waited >= parent.patience.with_one_ask().max(margin) {
            self.move_late(now, id, parent.patience.with_one_ask().max(margin));
        }
    }

    /// Passes over the origins that were raced against `stalled` before the winner was, at `since`, and
    /// have not answered either. Otherwise its asks would wait at each of a frozen group in turn.
    fn avoid_silent_racers(&mut self, now: Time, stalled: ParentId, since: Time) {
        for id in (0..self.parents.all.len()).map(ParentId) {
            let parent = &self.parents.all[id.0];
            let is_silent = since - parent.heard_at >= parent.patience.with_silence(self.me.role);
            if parent.member.role == Role::Origin && parent.races(stalled) && is_silent {
                self.avoid(now, id, "has stalled");
            }
        }
    }

    /// Moves the oldest of the asks that have waited this long: one at first, and twice as many each
    /// time that the parent loses again. So one that trickles keeps none for long.
    fn move_late(&mut self, now: Time, id: ParentId, waited: Duration) {
        let parent = self.parent(id);
        let (lost_at, lost) = parent.last_lost;
        let most = if now - lost_at < waited { lost.saturating_mul(2).max(1) } else { 1 };
        parent.last_lost = (now, most);
        let is_late = |asked: &Asked| asked.fetch().is_some_and(|it| now - it.asked_at >= waited);
        let late = parent.asked.iter().filter(|(_, asked)| is_late(asked)).map(|(ask, _)| *ask);
        let late = Vec::from_iter(late.take(most));
        // Those that it has yet to be asked for would each wait as long again.
        let queued = std::mem::take(&mut parent.queued);
        self.avoid(now, id, "is slower than another parent");
        let late = Vec::from_iter(late.into_iter().filter_map(|ask| self.cancel(id, ask)));
        late.iter().for_each(|_| self.metrics.count_drop("parent_late"));
        for mut fetch in late.into_iter().chain(queued) {
            fetch.attempts -= 1;
            self.route(now, fetch);
        }
    }

    pub(super) fn avoid(&mut self, now: Time, id: ParentId, why: &str) {
        let parent = &mut self.parents.all[id.0];
        if parent.avoid(now) {
            tracing::warn!("{} {why}, and is passed over", parent.member.id);
            self.metrics.failovers.inc();
        }
    }

    fn send_probe(&mut self, now: Time, id: ParentId, probe: Probe) {
        self.metrics.probes.inc();
        self.ask(now, id, Asked::Probe(probe));
    }
}

impl Parent {
    /// Whether it has a probe that races an ask of that parent.
    fn races(&self, id: ParentId) -> bool {
        self.asked.values().filter_map(Asked::rival).any(|(rival, _)| rival == id)
    }
}

impl Asked {
    fn rival(&self) -> Option<(ParentId, u32)> {
        if let Self::Probe(probe) = self { probe.rival } else { None }
    }

    fn fetch(&self) -> Option<&Fetch> {
        if let Self::Fetch(fetch) = self { Some(fetch) } else { None }
    }
}

impl Fetch {
    fn probe(&self, now: Time) -> Probe {
        let (file, number) = (self.claim.run().file().clone(), self.claim.run().number());
        Probe { file, number, roots: self.roots.clone(), asked_at: now, rival: None }
    }
}
