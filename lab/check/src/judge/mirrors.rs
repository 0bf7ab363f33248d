//! The rules for what launchers ask of mirrors, and what edges give them.

use ridgeline_proof::{Label, Name};

use super::{Court, Promise};
use crate::history::{Event, What};

impl Court<'_> {
    pub(super) fn mirror_asked(&mut self, mirror: &Label, name: &Name) {
        let asked = format!("a launcher asked the {mirror} mirror for {name}");
        if self.facts.is_paid(name, self.span.start) {
            self.broke(Promise::Tickets, format!("{asked}, which is paid"));
        } else if !self.facts.may_carry(mirror, name, self.span.clone()) {
            self.broke(Promise::Mirrors, format!("{asked}, which it has not carried for 10 s"));
        }
    }

    pub(super) fn mirror_given(&mut self, mirror: &Label, name: &Name) {
        let given = format!("an edge gave the {mirror} mirror {name}");
        if self.facts.is_paid(name, self.span.start) {
            self.broke(Promise::Tickets, format!("{given}, which is paid"));
        } else if !self.facts.may_carry(mirror, name, self.span.clone()) {
            self.broke(Promise::MirrorsGet, format!("{given}, which it has not carried for 10 s"));
        } else if self.is_dead(name) {
            self.broke(Promise::P4, format!("{given}, which is revoked"));
        } else if self.facts.is_retired(name, self.span.start) {
            self.broke(Promise::Retire, format!("{given}, which is retired"));
        }
    }

    /// A run with mirrors shows nothing of them unless one had what it was asked for after a node's fault.
    pub(super) fn require_mirrored(&mut self, events: &[Event]) {
        if !events.iter().any(|event| matches!(event.what, What::MirrorOrder { .. })) {
            return;
        }
        let is_fault = |event: &&Event| matches!(event.what, What::Mended { .. });
        let began = events.iter().find(is_fault).map_or(0, |event| event.start);
        let is_hit = |event: &Event| matches!(event.what, What::MirrorAsked { had: true, .. });
        if !events.iter().any(|event| event.end >= began && is_hit(event)) {
            self.broke(Promise::Progress, "mirrors carried nothing while nodes failed".into());
        }
    }
}
