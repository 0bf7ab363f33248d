//! Which content is hot, so that its crowd spreads over the region from the first ask.
//!
//! Releases and what channels point to are taken to be. For any other name, one of the player's own
//! edges says how many others have asked it. Each edge meets an equal part of the region's players, so
//! that is a sample of the whole crowd. Hot content then comes from another edge than the one that said
//! so, and a liar can only send players away.

use std::collections::VecDeque;

use parking_lot::Mutex;
use ridgeline_proof::{Binding, Kind, Name, Time};
use ridgeline_wire::Ask;
use tokio::time::timeout;

use crate::Error;
use crate::choice::{Herd, Stripe, Want};
use crate::client::Shared;
use crate::effort::Effort;
use crate::limits::{HOT_DEMAND, HOT_NAMES_MAX, SILENCE, SILENCE_ROUND_TRIPS};
use crate::link::Asked;

/// The hot names that were used last. All that is under one is hot too.
#[derive(Debug, Default)]
pub(crate) struct Heat(Mutex<VecDeque<Hot>>);

#[derive(Debug)]
struct Hot {
    name: Name,
    is_channel_target: bool,
}

impl Heat {
    pub fn is_hot(&self, name: &Name) -> bool {
        let mut known = self.0.lock();
        let Some(place) = known.iter().position(|hot| name.is_within(hot.name.as_str())) else {
            return false;
        };
        known.make_contiguous()[..=place].rotate_right(1);
        true
    }

    /// What edges are ranked for at the start of a file.
    pub fn first_stripe(&self, name: &Name) -> Stripe {
        if self.is_hot(name) { Stripe::Hot } else { Stripe::of(&name.id(), 0) }
    }

    pub fn note_channel_target(&self, name: &Name) {
        self.note(name, true);
    }

    /// Takes a proved binding. A file that a channel points to may be a playlist, whose pieces are in
    /// its folder.
    pub fn note_binding(&self, Binding { name, kind, .. }: &Binding) {
        if *kind == Kind::Release {
            self.note(name, false);
        } else if self.0.lock().iter().any(|hot| hot.is_channel_target && hot.name == *name)
            && let Some(folder) = name.folders().next()
        {
            self.note(&folder, false);
        }
    }

    fn note(&self, name: &Name, is_channel_target: bool) {
        if !self.is_hot(name) {
            let mut known = self.0.lock();
            known.truncate(HOT_NAMES_MAX - 1);
            known.push_front(Hot { name: name.clone(), is_channel_target });
        }
    }
}

/// The question to an edge of how hot a name is.
#[derive(Debug)]
pub(crate) struct Gauge<'a> {
    shared: &'a Shared,
    name: &'a Name,
    asked: Option<Asked>,
}

impl<'a> Gauge<'a> {
    /// Asks, unless the answer could change nothing.
    pub async fn begin(effort: &Effort<'a>, name: &'a Name) -> Result<Self, Error> {
        let shared = &**effort.shared;
        let mut gauge = Self { shared, name, asked: None };
        if gauge.herd() != Herd::Harmless {
            let link = shared.edges.find_link(Want::Record(Some(Stripe::Hot)));
            gauge.asked = Some(effort.bounded(link).await?.ask(Ask::Demand { name: name.id() }));
        }
        Ok(gauge)
    }

    fn herd(&self) -> Herd {
        self.shared.edges.herd(Time::now(), self.shared.heat.first_stripe(self.name))
    }

    /// Whether even a first ask for content has to wait for the answer.
    pub fn is_urgent(&self) -> bool {
        self.asked.is_some() && self.herd() == Herd::AtOnce
    }

    /// Waits briefly for the answer. Without one the name counts as cold.
    pub async fn wait(&mut self) {
        let Some(mut asked) = self.asked.take() else { return };
        let round_trip = self.shared.edges.read_ahead(Time::now()).round_trip;
        if let Ok(Ok(answer)) =
            timeout(SILENCE + SILENCE_ROUND_TRIPS * round_trip, asked.part()).await
        {
            self.note(&answer);
        }
    }

    /// Takes the answer, if it has come by now.
    pub fn finish(self) {
        if let Some(answer) = self.asked.as_ref().and_then(Asked::peek) {
            self.note(&answer);
        }
    }

    fn note(&self, answer: &[u8]) {
        if answer.first().is_some_and(|&others| others >= HOT_DEMAND) {
            tracing::debug!("{} is in demand", self.name);
            self.shared.heat.note(self.name, false);
        }
    }
}
