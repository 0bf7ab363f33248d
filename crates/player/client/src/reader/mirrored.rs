//! A reader's dealings with a mirror, whose asks stand in the same window as those of edges.

use ridgeline_proof::Time;
use ridgeline_proof::limits::RUN_SEGMENTS;

use super::Reader;
use crate::error::Fault;

impl Reader {
    /// Call it before each choice of a source.
    pub(super) fn look_for_mirrors(&mut self) {
        self.window.subject.mirrors = self.file.shared.mirroring.offer(&self.file);
    }

    /// Asks again after the first ask of the window has failed at a mirror. False bytes may be one lying
    /// edge's, so the mirror is left only when the run has no other address. What it says of a name counts
    /// for nothing.
    pub(super) fn recover_from_mirror(&mut self, fault: Fault) {
        let first = &self.window.pending[0];
        let (link, run) = (first.asked.link.clone(), first.segments.start / RUN_SEGMENTS);
        let is_lie = matches!(fault, Fault::Lied(_));
        let site = link.mirror.as_ref().expect("it is a mirror's link");
        if is_lie && site.note_poison(&self.file.bound, run) {
            tracing::debug!(run, "a mirror has false bytes: {fault}");
            self.window.distrust_run(&link, run);
        } else {
            self.file.shared.edges.blame(&link, fault);
            match is_lie {
                true => self.window.distrust(&link),
                false => self.window.distrust_run(&link, run),
            }
        }
        self.look_for_mirrors();
        self.window.recover(Time::now(), &self.file.shared.edges);
    }
}
