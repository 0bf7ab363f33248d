//! The links to mirrors. One that fails rests, and is tried in the background, as a cache is.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ridgeline_proof::limits::SEGMENT_BYTES;
use ridgeline_proof::{BoundFile, MirrorUrl, Time};

use super::{Edges, State};
use crate::Report;
use crate::caches::{Step, Trust};
use crate::choice::{Mirror, Source, Want};
use crate::error::Fault;
use crate::limits::{
    CACHE_REST_MAX, MIRROR_EARNS_TRUST_IN, MIRROR_PATIENCE_IN_A_CROWD, MIRROR_REST_IN_A_CROWD,
};
use crate::link::{Asked, EdgeLink, Proof, Site, Tally};
use crate::mirrors::Offer;

/// A file, and the mirrors that may be asked for it.
#[derive(Clone, Debug)]
pub(crate) struct Subject {
    pub file: Arc<BoundFile>,
    pub mirrors: Option<Offer>,
}

/// A mirror that has been on offer. It keeps its place, which its link has.
#[derive(Debug)]
pub(super) struct Known {
    url: MirrorUrl,
    trust: Trust,
    link: Option<Arc<EdgeLink>>,
    /// The ask that it is on trial with, and when that must have ended.
    trial: Option<(Asked, Time)>,
    tally: Arc<Tally>,
}

impl Edges {
    /// The link to ask for the start of `segments`, and how many of them. They are in one run, and `most` would
    /// suit the window. `None` if the caller `may_wait`, and all have enough to do.
    pub fn source(
        &self,
        now: Time,
        want: Want,
        subject: &Subject,
        (segments, most): (Range<u32>, u32),
        may_wait: bool,
    ) -> Option<(Arc<EdgeLink>, u32)> {
        let state = &mut *self.current(now);
        let mirror = state.usable_mirror(now, subject, &segments);
        let source = match mirror {
            Some(mirror) => state.choice.source(now, want, mirror, may_wait)?,
            None => Source::Edge(usize::MAX),
        };
        let (Source::Edge(bytes) | Source::Mirror(bytes)) = source;
        let most = (bytes / SEGMENT_BYTES).min(most as usize).min(segments.len()) as u32;
        if let Source::Edge(_) = source {
            let link = state.pick(now, want, &[]);
            if mirror.is_some() {
                state.choice.note_ask(link.edge, u64::from(most) * SEGMENT_BYTES as u64);
            }
            return Some((link, most));
        }
        if let Some(edge) = state.choice.sample(now, want) {
            let sample = segments.start..segments.start + 1;
            state.question(now, edge, |link| link.ask_for(&subject.file, sample, Proof::Wanted));
        }
        let place = mirror.expect("it was chosen").place;
        let takes_all =
            state.mirror_link(place).mirror.as_ref().is_some_and(|it| it.ignores_ranges());
        let count = if takes_all { segments.len() as u32 } else { most };
        Some((state.engage_mirror(now, place, count), count))
    }

    /// A mirror's link, if `segments` should go there from an edge that has `queued` bytes to send before their end.
    pub fn spill(
        &self,
        now: Time,
        subject: &Subject,
        segments: &Range<u32>,
        (edge, queued): (usize, u64),
    ) -> Option<Arc<EdgeLink>> {
        let state = &mut *self.current(now);
        let mirror = state.usable_mirror(now, subject, segments)?;
        let spills = state.choice.spills(now, mirror, edge, queued);
        spills.then(|| state.engage_mirror(now, mirror.place, segments.len() as u32))
    }

    /// Whether several edges in a row have failed to bring content.
    pub fn are_out(&self, now: Time) -> bool {
        self.state.lock().choice.are_edges_out(now)
    }

    /// Whether any edge is known to be full or to have failed.
    pub fn are_wanting(&self) -> bool {
        self.state.lock().choice.are_edges_wanting(Time::now())
    }
}

impl State {
    /// The first mirror on offer that is in use. One that has rested is tried with the start of `segments`.
    fn usable_mirror(
        &mut self,
        now: Time,
        subject: &Subject,
        segments: &Range<u32>,
    ) -> Option<Mirror> {
        let Offer { list, first, draw } = subject.mirrors.as_ref()?;
        let mut urls = Vec::from_iter(list.of_name(&subject.file.name).map(|mirror| &mirror.url));
        let count = urls.len();
        urls.rotate_left(usize::from(*draw) % count);
        urls.sort_by_key(|&url| Some(url) != first.as_ref());
        for url in urls {
            let place = self.place_of(url);
            match self.mirrors[place].trust.next_step(now) {
                Step::Use => return Some(Mirror { place, is_first: Some(url) == first.as_ref() }),
                Step::Try => {
                    let sample = segments.start..segments.start + 1;
                    let asked =
                        self.mirror_link(place).ask_for(&subject.file, sample, Proof::Wanted);
                    self.mirrors[place].trial = Some((asked, now + MIRROR_PATIENCE_IN_A_CROWD));
                }
                Step::PassOver => {}
            }
        }
        None
    }

    fn place_of(&mut self, url: &MirrorUrl) -> usize {
        self.mirrors.iter().position(|known| known.url == *url).unwrap_or_else(|| {
            let (url, trust) = (url.clone(), Trust::in_use());
            self.mirrors.push(Known { url, trust, link: None, trial: None, tally: Arc::default() });
            self.mirrors.len() - 1
        })
    }

    fn mirror_link(&mut self, place: usize) -> Arc<EdgeLink> {
        let Known { url, link, tally, .. } = &mut self.mirrors[place];
        if let Some(link) = link.as_ref().filter(|link| link.ended().is_none()) {
            return link.clone();
        }
        tracing::debug!(mirror = url.as_str(), "connecting");
        self.choice.forget_mirror(place);
        self.connections += 1;
        let site =
            Site::new(&self.config, (place, url), &self.roster.proxies, self.throttle.clone());
        link.insert(Arc::new(EdgeLink::to_mirror(&self.config, place, site, tally.clone()))).clone()
    }

    fn engage_mirror(&mut self, now: Time, place: usize, segments: u32) -> Arc<EdgeLink> {
        let link = self.mirror_link(place);
        self.choice.engage_mirror(now, place, u64::from(segments) * SEGMENT_BYTES as u64);
        self.split_line(now);
        link
    }

    pub(super) fn observe_mirrors(&mut self, now: Time) {
        for place in 0..self.mirrors.len() {
            let known = &mut self.mirrors[place];
            let Some(link) = known.link.clone() else { continue };
            self.choice.observe_mirror(now, place, link.traffic(now));
            self.attended = self.attended.max(link.flowed());
            let is_over =
                |(asked, end): &mut (Asked, Time)| asked.outcome().is_some() || now >= *end;
            match known.trial.take_if(is_over).map(|(asked, _)| asked.outcome()) {
                Some(Some(Ok(()))) => known.trust.note_passed(),
                Some(Some(Err(fault))) => self.leave_mirror(now, &link, fault),
                Some(None) => self.leave_mirror(now, &link, Fault::Silent),
                None => {}
            }
        }
    }

    /// Has mirrors and edges each keep to their part of the line.
    pub(super) fn split_line(&self, now: Time) {
        if self.mirrors.is_empty() {
            return;
        }
        let split = self.choice.split(now);
        let sites = self.mirrors.iter().filter_map(|known| known.link.as_ref()?.mirror.as_ref());
        sites.for_each(|site| site.set_pace(split.map(|it| it.mirror)));
        self.datagrams.keep_room(split.map_or(0.0, |it| it.edges));
    }

    /// Rests the mirror, and fails all that is open with it.
    pub(super) fn leave_mirror(&mut self, now: Time, link: &EdgeLink, fault: Fault) {
        if link.close() {
            let known = &mut self.mirrors[link.edge];
            tracing::debug!("leaving the mirror {} for now: {fault}", known.url.as_str());
            known.trust.forgive_after(now, MIRROR_EARNS_TRUST_IN);
            known.trust.note_failure(now);
            if self.choice.split(now).is_some()
                || (self.choice.are_edges_wanting(now) && fault != Fault::Withheld)
            {
                // An error costs a reader little, and a stall has just cost it all of that patience.
                let (least, most) = match fault {
                    Fault::Withheld => (3 * MIRROR_PATIENCE_IN_A_CROWD, CACHE_REST_MAX),
                    _ => (Duration::ZERO, MIRROR_REST_IN_A_CROWD),
                };
                known.trust.bound_rest(now, least, most);
            }
            (known.link, known.trial) = (None, None);
            self.choice.forget_mirror(link.edge);
        }
    }

    /// The payload bytes from each mirror that has sent any.
    pub(super) fn mirror_tallies(&self) -> impl Iterator<Item = (String, u64)> {
        let tally = |known: &Known| (known.url.as_str().to_owned(), known.tally.payload());
        self.mirrors.iter().map(tally).filter(|(_, bytes)| *bytes > 0)
    }

    pub(super) fn add_mirrors_to(&self, report: &mut Report) {
        for known in &self.mirrors {
            report.add(|| known.url.as_str().to_owned(), &known.tally);
        }
    }
}
