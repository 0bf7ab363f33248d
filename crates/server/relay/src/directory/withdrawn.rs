//! The names that were withdrawn lately, in fixed memory. It errs only by naming too many.

use parking_lot::Mutex;
use ridgeline_proof::{NameId, Time};

use crate::limits::{WITHDRAWN_KEPT, WITHDRAWN_SLOTS};

/// Until when the names that share each slot count.
pub(crate) struct Withdrawn(Mutex<Vec<Time>>);

impl Default for Withdrawn {
    fn default() -> Self {
        Self(vec![Time::ZERO; WITHDRAWN_SLOTS].into())
    }
}

impl Withdrawn {
    pub fn note(&self, now: Time, name: NameId) {
        self.0.lock()[slot(name)] = now + WITHDRAWN_KEPT;
    }

    pub fn note_all(&self, now: Time) {
        self.0.lock().fill(now + WITHDRAWN_KEPT);
    }

    pub fn may_have(&self, now: Time, name: NameId) -> bool {
        now < self.0.lock()[slot(name)]
    }
}

fn slot(name: NameId) -> usize {
    u32::from_le_bytes(*name.0.first_chunk().expect("a hash")) as usize % WITHDRAWN_SLOTS
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::name;

    use super::*;

    #[test]
    fn a_withdrawal_counts_for_its_own_name_and_for_a_while() {
        let (withdrawn, now) = (Withdrawn::default(), Time::now());
        let names = ["/game/purged", "/game/live"].map(|path| name(path).id());
        let at = |now| names.map(|name| withdrawn.may_have(now, name));
        withdrawn.note(now, names[0]);
        assert_eq!([at(now), at(now + WITHDRAWN_KEPT)], [[true, false], [false, false]]);
        withdrawn.note_all(now);
        assert_eq!(at(now), [true, true]);
    }
}
