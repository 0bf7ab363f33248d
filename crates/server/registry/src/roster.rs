//! The newest record of each replica, kept away from the data folder.
//!
//! An old or empty disk cannot name the replicas that were added or expelled since, and the seeds
//! are only as new as the operator keeps them. So a replica notes each such change beside its
//! identity, and starts from those notes as it does from its seeds.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io};

use parking_lot::Mutex;
use ridgeline_durable::{blocking, folder_of, state_file, sync_folder};
use ridgeline_proof::{Label, Member, PublicKey, era};
use serde::{Deserialize, Serialize};

use crate::limits::WRITE_HUNG;
use crate::state::Ledger;

const FILE: &str = "replicas";
const FORMAT: u8 = 1;

/// A replica runs on if it cannot read or write this, since its folder may be read-only.
#[derive(Debug)]
pub(crate) struct Roster {
    folder: PathBuf,
    anchor: PublicKey,
    writing: Mutex<()>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Notes {
    /// Another overlay's node may be installed over this one.
    anchor: PublicKey,
    era: u64,
    replicas: BTreeMap<Label, Member>,
}

impl Notes {
    fn add(&mut self, ledger: &Ledger) {
        // A restore may have lost replicas, which nobody could then expel.
        if era::replaces(ledger.era, self.era) {
            self.era = ledger.era;
            self.replicas
                .retain(|id, noted| noted.is_expelled() || ledger.tables.members.get(id).is_some());
        }
        for replica in ledger.replicas() {
            if self.replicas.get(&replica.id).is_none_or(|noted| noted.serial < replica.serial) {
                self.replicas.insert(replica.id.clone(), replica.clone());
            }
        }
    }
}

impl Roster {
    pub(crate) fn new(folder: PathBuf, anchor: PublicKey) -> Self {
        Self { folder, anchor, writing: Mutex::default() }
    }

    /// The replicas that it has noted, and those of `ledger`. Blocks.
    pub(crate) fn replicas(&self, ledger: &Ledger) -> Vec<Member> {
        let mut notes = self.read();
        notes.add(ledger);
        notes.replicas.into_values().collect()
    }

    /// Notes the replicas of `ledger`. A disk that hangs holds the caller up only briefly.
    pub(crate) async fn note(self: &Arc<Self>, ledger: Arc<Ledger>) {
        let roster = self.clone();
        let written = tokio::time::timeout(WRITE_HUNG, blocking(move || roster.write(&ledger)));
        if let Err(error) = written.await.unwrap_or_else(|late| Err(late.into())) {
            tracing::warn!(
                "cannot note the replicas in {}: {error}. Let this replica write there, or after a \
                 lost disk it will know only those in its seeds",
                self.folder.display()
            );
        }
    }

    fn read(&self) -> Notes {
        let found = state_file::read(&self.folder.join(FILE), FORMAT).unwrap_or_else(|error| {
            tracing::warn!("cannot read the replicas noted in {}: {error}", self.folder.display());
            None
        });
        let none = Notes { anchor: self.anchor, era: 0, replicas: BTreeMap::new() };
        found.filter(|found: &Notes| found.anchor == self.anchor).unwrap_or(none)
    }

    fn write(&self, ledger: &Ledger) -> io::Result<()> {
        let _writing = self.writing.lock();
        let before = self.read();
        let mut notes = before.clone();
        notes.add(ledger);
        if notes == before {
            return Ok(());
        }
        if !self.folder.is_dir() {
            fs::create_dir(&self.folder)?;
            sync_folder(folder_of(&self.folder))?;
        }
        state_file::write(&self.folder.join(FILE), FORMAT, &notes)
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::{member, operator, secret};
    use ridgeline_proof::{Role, Standing};

    use super::*;

    fn ledger(era: u64, standings: &[Standing]) -> Ledger {
        let mut ledger = Ledger::default();
        ledger.era = era;
        for (at, &standing) in standings.iter().enumerate() {
            let address = ([127, 0, 0, 1], 7000 + at as u16).into();
            let first = member(&format!("registry-{at}"), Role::Registry, address);
            let serial = first.serial + u64::from(standing != Standing::Active);
            ledger.set_member(Member { standing, serial, ..first }).unwrap();
        }
        ledger
    }

    fn standings(roster: &Roster) -> Vec<Standing> {
        roster.replicas(&Ledger::default()).iter().map(|replica| replica.standing).collect()
    }

    #[test]
    fn an_old_ledger_undoes_nothing_and_a_restore_drops_only_the_replicas_that_it_lost() {
        use Standing::{Active, Expelled};
        let scratch = tempfile::tempdir().unwrap();
        let roster = Roster::new(scratch.path().join("learned"), operator().public());
        let founding = era::FOUNDINGS.start;
        roster.write(&ledger(founding, &[Active, Expelled, Expelled, Active])).unwrap();
        roster.write(&ledger(founding, &[Active, Active])).unwrap();
        assert_eq!(standings(&roster), [Active, Expelled, Expelled, Active]);
        roster.write(&ledger(era::after(founding, 0), &[Active, Active])).unwrap();
        assert_eq!(standings(&roster), [Active, Expelled, Expelled]);
    }

    #[test]
    fn the_first_format_is_read_and_written_as_it_was() {
        let stored = include_bytes!("../../../../tests/fixtures/learned-replicas-1");
        let scratch = tempfile::tempdir().unwrap();
        let roster = Roster::new(scratch.path().to_owned(), operator().public());
        let noted = [Standing::Active, Standing::Draining, Standing::Expelled];
        roster.write(&ledger(era::FOUNDINGS.start, &noted)).unwrap();
        assert_eq!(fs::read(scratch.path().join(FILE)).unwrap(), stored);
        assert_eq!(standings(&roster), noted);
    }

    #[test]
    fn damaged_notes_and_another_overlays_are_replaced() {
        let scratch = tempfile::tempdir().unwrap();
        let [ours, theirs] = [operator(), secret("other")]
            .map(|root| Roster::new(scratch.path().to_owned(), root.public()));
        fs::write(scratch.path().join(FILE), "damaged").unwrap();
        theirs.write(&ledger(1, &[Standing::Expelled; 2])).unwrap();
        assert_eq!(standings(&theirs), [Standing::Expelled; 2]);
        assert_eq!(standings(&ours), []);
        ours.write(&ledger(1, &[Standing::Active])).unwrap();
        assert_eq!(standings(&ours), [Standing::Active]);
    }
}
