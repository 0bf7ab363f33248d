//! The segments that a reader has asked for, in order, and the races among edges and mirrors to bring them.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ridgeline_proof::limits::{RUN_SEGMENTS, SEGMENT_BYTES};
use ridgeline_proof::{BoundFile, Time};

use crate::choice::{Condition, Piece, Want, Winner};
use crate::edges::{Edges, Subject};
use crate::error::Fault;
use crate::limits::EARLY_RETRIES_MAX;
use crate::link::{Asked, EdgeLink, Proof, Transport};

/// An ask for segments of one run.
#[derive(Debug)]
pub(crate) struct Pending {
    pub asked: Asked,
    want: Want,
    /// The first segment of the answer.
    began: u32,
    /// Those that have not been verified. Never empty.
    pub segments: Range<u32>,
    /// Whether the answer's proof has been taken.
    pub proved: bool,
    /// The payloads of the first of `segments`, as far as they have been taken from the link.
    pub arrived: Bytes,
    /// The segments at the start of the answer that another ask has brought, and are yet to be dropped.
    pub skipped: u32,
    /// The same ask on another link, from where this one had got to.
    rival: Option<Box<Self>>,
    retries: u32,
}

impl Pending {
    pub fn new(asked: Asked, want: Want, segments: Range<u32>) -> Self {
        let (began, arrived) = (segments.start, Bytes::new());
        let (proved, rival) = (false, None);
        Self { asked, want, began, segments, proved, arrived, skipped: 0, rival, retries: 0 }
    }

    pub fn ask(
        link: &Arc<EdgeLink>,
        file: &Arc<BoundFile>,
        want: Want,
        segments: Range<u32>,
    ) -> Self {
        Self::new(link.ask_for(file, segments.clone(), Proof::Wanted), want, segments)
    }

    /// The same for segments that follow others of their run, whose proof the reader will have.
    fn follow(
        link: &Arc<EdgeLink>,
        file: &Arc<BoundFile>,
        want: Want,
        segments: Range<u32>,
    ) -> Self {
        let asked = link.ask_for(file, segments.clone(), Proof::Held);
        Self { proved: true, ..Self::new(asked, want, segments) }
    }

    /// The segments that are not known to be on their way.
    fn unbegun(&self) -> Range<u32> {
        (self.began + self.asked.begun()).clamp(self.segments.start, self.segments.end)
            ..self.segments.end
    }

    /// Gives up its segments from `end` on.
    fn cut(&mut self, end: u32) {
        self.asked.cut(end - self.began);
        self.segments.end = end;
    }

    /// The segments that have yet to come.
    fn missing(&self) -> Range<u32> {
        (self.began + self.asked.segments()).clamp(self.segments.start, self.segments.end)
            ..self.segments.end
    }

    fn fault(&self) -> Option<Fault> {
        self.asked.outcome()?.err()
    }

    fn may_retry(&self) -> bool {
        self.retries < EARLY_RETRIES_MAX
    }

    fn is_on(&self, link: &Arc<EdgeLink>) -> bool {
        Arc::ptr_eq(&self.asked.link, link)
    }
}

#[derive(Debug)]
pub(crate) struct Window {
    pub pending: VecDeque<Pending>,
    pub subject: Subject,
}

impl Window {
    pub fn new(file: Arc<BoundFile>) -> Self {
        Self { pending: VecDeque::new(), subject: Subject { file, mirrors: None } }
    }

    /// Asks for segments of one run, to follow all others.
    pub fn push(&mut self, link: &Arc<EdgeLink>, want: Want, segments: Range<u32>) {
        let run = |segments: &Range<u32>| segments.start / RUN_SEGMENTS;
        let follows = self.pending.back().is_some_and(|last| run(&last.segments) == run(&segments));
        let ask = if follows { Pending::follow } else { Pending::ask };
        self.pending.push_back(ask(link, &self.subject.file, want, segments));
    }

    /// Each ask's source, id and missing segments, and the source of its rival.
    pub fn describe(&self) -> String {
        let one = |it: &Pending| {
            let rival = it.rival.as_ref().map(|rival| format!(" or {}", rival.asked));
            format!("{:?} of {}{}", it.missing(), it.asked, rival.unwrap_or_default())
        };
        Vec::from_iter(self.pending.iter().map(one)).join(", ")
    }

    /// How many segments have come, and wait for earlier ones.
    pub fn waiting(&self) -> usize {
        self.pending.iter().skip(1).map(|it| it.segments.len() - it.missing().len()).sum()
    }

    /// Settles the races that are decided, and starts one for what is late or slow. Only the first
    /// ask on a late link is raced, and for one segment if it is stalled: where the wait is further up, every edge has it too.
    pub fn review(&mut self, now: Time, edges: &Edges) {
        let has_room = edges.has_room(now);
        // Each link that was met, and the bytes that it has to bring first.
        let mut queues = Vec::<(Arc<EdgeLink>, u64)>::new();
        let mut place = 0;
        while place < self.pending.len() {
            self.settle(now, place, edges);
            self.retry_early(now, place, edges);
            let pending = &self.pending[place];
            let (link, mut missing) = (pending.asked.link.clone(), pending.missing());
            place += 1;
            if missing.is_empty() || pending.asked.outcome().is_some() {
                continue;
            }
            let left = (missing.len() * SEGMENT_BYTES) as u64;
            let queue = queues.iter_mut().find(|(other, _)| Arc::ptr_eq(other, &link));
            let behind = queue.map(|(_, bytes)| std::mem::replace(bytes, *bytes + left));
            if self.spill(now, place - 1, behind.unwrap_or(0) + left, edges) {
                // The edge's other asks are no further back than they were.
                queues
                    .iter_mut()
                    .filter(|it| Arc::ptr_eq(&it.0, &link))
                    .for_each(|it| it.1 -= left);
                continue;
            }
            let pending = &mut self.pending[place - 1];
            let mut other = None;
            if behind.is_none() {
                let rival = pending.rival.as_ref().map(|rival| &rival.asked.link);
                other = edges.relieve(
                    now,
                    pending.want,
                    &Vec::from_iter([&link].into_iter().chain(rival)),
                );
                queues.push((link.clone(), left));
            }
            // Ordinary requests travel side by side, so one that seems queued may be nearly here.
            let may_move =
                has_room && !matches!(link.transport(), Some(Transport::Plain | Transport::Mirror));
            if may_move && other.is_none() && pending.rival.is_none() && pending.may_retry() {
                // What has not begun can move at no cost. The rest can only be raced.
                let free = pending.unbegun();
                let free_bytes = ((free.len() * SEGMENT_BYTES) as u64).min(left);
                let piece = match behind {
                    Some(_) if free.is_empty() => continue,
                    None if free.is_empty() => Piece { edge: link.edge, left, behind: 0 },
                    _ => {
                        let behind = behind.unwrap_or(0) + left - free_bytes;
                        Piece { edge: link.edge, left: free_bytes, behind }
                    }
                };
                other = edges.outrun(now, pending.want, piece);
                if let Some(other) = other.take_if(|_| piece.behind > 0) {
                    let mut rest = Pending::ask(&other, &self.subject.file, pending.want, free);
                    rest.retries = pending.retries + 1;
                    place += self.hand_over(place - 1, rest);
                    continue;
                }
            }
            if let Some(other) = other {
                if edges.condition(now, &link) == Condition::Stalled {
                    missing.end = missing.start + 1;
                }
                pending.rival =
                    Some(Pending::ask(&other, &self.subject.file, pending.want, missing).into());
            }
        }
        self.hurry();
    }

    /// Segments that have changed edges stand last in their new edge's queue. Once the reader waits for them,
    /// they pass its own later asks there.
    fn hurry(&self) {
        let mut open = self.pending.iter().skip_while(|pending| pending.missing().is_empty());
        let Some(awaited) = open.next() else { return };
        for ask in [awaited].into_iter().chain(awaited.rival.as_deref()) {
            ask.asked.go_before(open.clone().map(|later| &later.asked));
        }
    }

    /// Moves what an edge has not begun of an ask to a mirror, if the `queued` bytes up to its end would take too long.
    fn spill(&mut self, now: Time, place: usize, queued: u64, edges: &Edges) -> bool {
        let pending = &self.pending[place];
        let link = &pending.asked.link;
        if self.subject.mirrors.is_none() || link.mirror.is_some() {
            return false;
        }
        let free = if edges.are_out(now) { pending.missing() } else { pending.unbegun() };
        if free.is_empty() {
            return false;
        }
        let Some(mirror) = edges.spill(now, &self.subject, &free, (link.edge, queued)) else {
            return false;
        };
        let rest = Pending::ask(&mirror, &self.subject.file, pending.want, free);
        self.pending[place].rival = None;
        self.hand_over(place, rest);
        true
    }

    fn settle(&mut self, now: Time, place: usize, edges: &Edges) {
        let pending = &mut self.pending[place];
        let Some(rival) = pending.rival.take() else { return };
        if let Some(fault) = rival.fault() {
            return edges.blame(&rival.asked.link, fault);
        }
        let (reached, rival_reached) = (pending.missing().start, rival.missing().start);
        let winner = Winner::of(reached, rival_reached, (rival.began, rival.segments.end));
        if winner.is_some() {
            edges.count_twice(reached.min(rival_reached).saturating_sub(rival.began));
        }
        let link = pending.asked.link.clone();
        match (winner, pending.fault()) {
            (Some(Winner::First), _) => pending.retries += 1,
            (_, Some(_)) if reached < rival.began => {}
            (None, None) => pending.rival = Some(rival),
            (_, Some(fault)) => {
                edges.blame(&link, fault);
                self.hand_over(place, *rival);
            }
            (Some(Winner::Rival), None) => {
                let is_late = edges.condition(now, &link) != Condition::Fine;
                self.hand_over(place, *rival);
                // An edge that is only slower is left to the trial that it is in.
                if is_late {
                    edges.blame(&link, Fault::Withheld);
                    self.ask_again(now, edges, |pending| pending.is_on(&link));
                }
            }
        }
    }

    /// An edge that is busy for the next stripe is passed over before the reader gets there.
    fn retry_early(&mut self, now: Time, place: usize, edges: &Edges) {
        let pending = &mut self.pending[place];
        let fault = pending.fault().filter(|fault| !fault.is_answer());
        if let Some(fault) = fault.filter(|_| place > 0 && !pending.missing().is_empty())
            && pending.may_retry()
        {
            edges.blame(&pending.asked.link, fault);
            self.ask_for_the_rest(now, place, edges);
        }
    }

    /// Cuts the last ask short, if more than `most` of its segments have yet to begin, and returns those.
    pub fn take_back(&mut self, most: usize) -> Option<Range<u32>> {
        let last = self.pending.back_mut()?;
        let free = Some(last.unbegun()).filter(|free| free.len() > most)?;
        last.cut(free.start);
        last.rival = None;
        self.pending.pop_back_if(|last| last.segments.is_empty());
        Some(free)
    }

    /// Drops all that came on `link`, since some of it is false.
    pub fn distrust(&mut self, link: &Arc<EdgeLink>) {
        self.fail_where(|pending| pending.is_on(link));
    }

    /// The same for one run.
    pub fn distrust_run(&mut self, link: &Arc<EdgeLink>, run: u32) {
        self.fail_where(|it| it.is_on(link) && it.segments.start / RUN_SEGMENTS == run);
    }

    fn fail_where(&mut self, is_false: impl Fn(&Pending) -> bool) {
        for pending in &mut self.pending {
            pending.rival.take_if(|rival| is_false(rival));
            if is_false(pending) {
                pending.asked.fail(Fault::Left);
                pending.arrived.clear();
            }
        }
    }

    /// Asks again for all that has failed.
    pub fn recover(&mut self, now: Time, edges: &Edges) {
        self.ask_again(now, edges, |pending| pending.fault().is_some());
    }

    /// The same, and for all that is queued on `link`. An edge answers in order, so a new ask for the first
    /// segments would otherwise wait behind the whole window.
    pub fn start_over_on(&mut self, link: &Arc<EdgeLink>, now: Time, edges: &Edges) {
        self.ask_again(now, edges, |pending| pending.fault().is_some() || pending.is_on(link));
    }

    fn ask_again(&mut self, now: Time, edges: &Edges, is_lost: impl Fn(&Pending) -> bool) {
        let mut place = 0;
        while let Some(pending) = self.pending.get(place) {
            if !pending.missing().is_empty() && is_lost(pending) {
                place += self.ask_for_the_rest(now, place, edges);
            }
            place += 1;
        }
    }

    fn ask_for_the_rest(&mut self, now: Time, place: usize, edges: &Edges) -> usize {
        let pending = &mut self.pending[place];
        let (want, missing) = (pending.want, pending.missing());
        let rival = pending
            .rival
            .take()
            .filter(|it| it.fault().is_none() && it.segments.contains(&missing.start));
        let ask = || {
            let all = (missing.clone(), RUN_SEGMENTS);
            let (link, _) =
                edges.source(now, want, &self.subject, all, false).expect("it may not wait");
            Pending::ask(&link, &self.subject.file, want, missing)
        };
        let mut rest = rival.map_or_else(ask, |rival| *rival);
        rest.retries = pending.retries + 1;
        self.hand_over(place, rest)
    }

    /// Gives the end of an ask's segments to another link. Returns how many asks come before `rest`.
    fn hand_over(&mut self, place: usize, mut rest: Pending) -> usize {
        let unraced = rest.segments.end..self.pending[place].segments.end;
        if !unraced.is_empty() {
            let more = Pending::ask(&rest.asked.link, &self.subject.file, rest.want, unraced);
            self.pending.insert(place + 1, more);
        }
        let pending = &mut self.pending[place];
        if rest.began > pending.segments.start {
            pending.cut(rest.began);
            self.pending.insert(place + 1, rest);
            return 1;
        }
        // The reader skips what it has had already.
        rest.segments.start = pending.segments.start;
        rest.skipped = rest.segments.start - rest.began;
        *pending = rest;
        0
    }
}
