//! The rules for `update`, and for `get` of a release.

use ridgeline_proof::Name;

use super::{Court, Promise};
use crate::history::{Ending, Install};

impl Court<'_> {
    pub(super) fn install(&mut self, install: &Install) {
        let Install { asked, before, after, ending, .. } = install;
        if install.lost_save {
            self.broke(Promise::Releases, format!("an update to {asked} lost the player's file"));
        }
        match ending {
            Ending::Ok(release) => self.installed(install, release),
            Ending::NotFound(name) if !install.is_exposed => self.missing(install, name),
            Ending::Error(why) => self.broke(Promise::Releases, format!("{asked} failed: {why}")),
            _ => {}
        }
        if matches!(ending, Ending::NotFound(_) | Ending::Unavailable) && before != after {
            self.broke(Promise::Releases, format!("{asked} failed, and changed the folder"));
        }
    }

    fn installed(&mut self, install: &Install, release: &Name) {
        let Install { asked, is_update, is_exposed, after, .. } = install;
        if !is_exposed && self.facts.retire(release).acked <= self.span.start {
            self.broke(Promise::Retire, format!("the retired {release} was installed"));
        }
        if *is_update && !self.facts.may_point(asked, Some(release), self.span.clone()) {
            self.broke(Promise::P6, format!("an update to {asked} gave the stale {release}"));
        }
        let due = if *is_update { release } else { asked };
        if self.facts.releases.get(due).is_none_or(|(shipped, _)| shipped != after) {
            self.broke(Promise::Releases, format!("{asked} left a folder that is not {due}"));
        }
    }

    /// An honest edge said that `name` does not exist.
    fn missing(&mut self, Install { asked, is_update, .. }: &Install, name: &Name) {
        let (facts, span) = (self.facts, self.span.clone());
        if *is_update && name == asked {
            if !facts.may_point(asked, None, span) {
                self.broke(Promise::P6, format!("the channel {asked} was not found"));
            }
            return;
        }
        let holds = |release: &Name| name.as_str().starts_with(&format!("{release}/"));
        let release = facts.releases.keys().find(|release| holds(release)).unwrap_or(name);
        let acked = facts.releases.get(release).is_some_and(|(_, it)| it.acked <= span.start);
        // An install can lose a race with a retire.
        if facts.may_be_retired(release, span.end) {
            return;
        }
        if release != name {
            self.broke(Promise::Releases, format!("{release} appeared without {name}"));
        } else if acked || *is_update {
            self.broke(Promise::P6, format!("the live {release} was not found"));
        }
    }
}
