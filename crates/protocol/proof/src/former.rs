//! The witnesses of earlier seatings. One that is cut off does not hear that it has left, and goes on
//! giving its word. So a seating lists the earlier panels, and a change must be safe under each.

use serde::{Deserialize, Serialize};

use crate::witnesses::minority;
use crate::{Panel, Places, Rank, Seat, Seating};

/// The witnesses of an earlier seating, by their places in [`Seating::witnesses_and_departed`] of a
/// later one. Those that the operator has declared stopped have no place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerPanel {
    /// That of the earlier seating.
    pub rank: Rank,
    /// How many witnesses it had.
    pub panel: Panel,
    /// Its seats.
    pub seats: Places,
    /// Its origins.
    pub origins: Places,
}

impl FormerPanel {
    /// Whether the witness at this place was one of them.
    pub fn contains(&self, place: usize) -> bool {
        self.seats.contains(place) || self.origins.contains(place)
    }

    /// Whether these could give a lease under the earlier seating, with no honest word of another.
    pub fn can_be_misled_by(&self, unaware: Places) -> bool {
        self.panel.can_be_misled_by(self.among(unaware))
    }

    /// Whether these could acknowledge a change under the earlier seating.
    pub fn acknowledges(&self, holders: Places) -> bool {
        self.panel.acknowledges(self.among(holders))
    }

    /// Whether these could have the last copies of a change that was acknowledged under the earlier seating.
    pub fn may_depend_on(&self, unheard: Places) -> bool {
        self.panel.may_depend_on(self.among(unheard))
    }

    /// Whether these could begin to count under the earlier seating, with others that have gone back to it by
    /// losing their disks. That seating allowed for fewer such losses, if the overlay has grown to the `present` one.
    pub fn can_be_revived_by(&self, unaware: Places, present: Panel) -> bool {
        let Panel { seats, origins, losable_origins } = self.panel;
        let count = |kind: Places| kind.intersection(unaware).count();
        let gone_back = self.panel.first(
            count(self.seats) + minority(seats),
            count(self.origins) + present.losable_origins,
        );
        // One that is unaware may also have missed an earlier growth.
        present.losable_origins > losable_origins
            && Panel::new(seats, origins).starts_from(gone_back)
    }

    /// As many places of each kind in the earlier panel as these had.
    fn among(&self, places: Places) -> Places {
        let count = |kind: Places| kind.intersection(places).count();
        self.panel.first(count(self.seats), count(self.origins))
    }

    /// A panel with no witnesses, which only carries a number. See [`Seating::listed_panels`].
    fn note(losable_origins: usize) -> Self {
        Self {
            rank: Rank::default(),
            panel: Panel::new(0, losable_origins),
            seats: Places::default(),
            origins: Places::default(),
        }
    }

    /// Whether all that is safe under `later` is safe under this.
    fn is_covered_by(&self, later: &Self) -> bool {
        self.panel == later.panel
            && self.seats.intersection(later.seats) == self.seats
            && self.origins.intersection(later.origins) == self.origins
    }
}

impl Seating {
    /// The witnesses, and then those that have left.
    pub fn witnesses_and_departed(&self) -> impl Iterator<Item = &Seat> {
        self.witnesses().chain(&self.departed)
    }

    /// Lists the panels of `last` and those before it, from the `settled` seating on. It leaves out the
    /// departed witnesses that are `stopped` for good.
    pub fn succeeding(mut self, last: &Self, settled: Rank, stopped: &[Seat]) -> Self {
        let mut panels = last.former.clone();
        panels.retain(|former| former.rank >= settled);
        panels.push(last.as_former());

        self.departed.clear();
        for (place, witness) in last.witnesses_and_departed().enumerate() {
            let has_left = self.witness_place(&witness.key).is_none();
            let matters = panels.iter().any(|former| former.contains(place));
            if has_left && matters && !stopped.contains(witness) {
                self.departed.push(witness.clone());
            }
        }
        for former in &mut panels {
            former.seats = self.renumber(last, former.seats);
            former.origins = self.renumber(last, former.origins);
        }

        panels.push(self.as_former());
        self.former.clear();
        for (at, former) in panels[..panels.len() - 1].iter().enumerate() {
            if !panels[at + 1..].iter().any(|later| former.is_covered_by(later)) {
                self.former.push(*former);
            }
        }
        self
    }

    /// The departed witnesses that are enough to hold up changes, unless they hear that they have left.
    pub fn awaited(&self) -> Vec<&Seat> {
        let places = self.panel().size()..self.panel().size() + self.departed.len();
        let departed = Places::from_iter(places.clone());
        let mut open = self.former.clone();
        open.retain(|former| {
            former.can_be_misled_by(departed)
                || former.may_depend_on(departed)
                || former.can_be_revived_by(departed, self.panel())
        });
        let is_awaited = |(place, _): &(usize, _)| open.iter().any(|it| it.contains(*place));
        places.zip(&self.departed).filter(is_awaited).map(|(_, witness)| witness).collect()
    }

    /// The former panels as they are encoded. Shipped launchers must go on reading seatings, so numbers
    /// of losable origins have no field, and travel as panels with no seats, which those ignore. Each
    /// is that of the next panel in the list, and one at the end is the seating's own.
    pub fn listed_panels(&self) -> Vec<FormerPanel> {
        let mut listed = Vec::new();
        for former in &self.former {
            if former.panel.losable_origins > minority(former.panel.origins) {
                listed.push(FormerPanel::note(former.panel.losable_origins));
            }
            listed.push(*former);
        }
        listed.extend(self.losable_origins.map(FormerPanel::note));
        listed
    }

    /// Undoes [`Seating::listed_panels`].
    pub(crate) fn reading_notes(mut self) -> Self {
        let mut note = None;
        for listed in std::mem::take(&mut self.former) {
            if listed.panel.seats == 0 {
                note = Some(listed.panel.origins);
            } else {
                let panel = listed.panel.losing(note.take().unwrap_or(0));
                self.former.push(FormerPanel { panel, ..listed });
            }
        }
        self.losable_origins = note;
        self
    }

    fn as_former(&self) -> FormerPanel {
        let panel = self.panel();
        FormerPanel {
            rank: self.rank(),
            panel,
            seats: (0..panel.seats).collect(),
            origins: (panel.seats..panel.size()).collect(),
        }
    }

    /// The places here of those that have these `places` in `last`.
    fn renumber(&self, last: &Self, places: Places) -> Places {
        let chosen =
            last.witnesses_and_departed().enumerate().filter(|(at, _)| places.contains(*at));
        let find = |old: &Seat| self.witnesses_and_departed().position(|new| new.key == old.key);
        chosen.filter_map(|(_, old)| find(old)).collect()
    }
}
