//! Tells which keys a run of `key resign` replaces. It may succeed only if those can then be revoked.

use ridgeline_proof::{Grant, KeyId, Name, Tables};

use crate::Scope;

/// One run.
pub(crate) struct Replacement<'a> {
    pub(crate) tables: &'a Tables,
    /// The key that signs.
    pub(crate) new: KeyId,
    pub(crate) scope: Scope,
    pub(crate) trusted: &'a [KeyId],
}

impl Replacement<'_> {
    /// The valid keys that it replaces: those that are named, and for [`Scope::OtherKeys`] those for
    /// the same folder. If none is named, then so may be any whose folder overlaps, but a wider one only
    /// if the new key is its folder's first.
    pub(crate) fn keys(&self) -> Vec<KeyId> {
        let Some(new) = self.grant(self.new) else { return Vec::new() };
        let mut others = Vec::new();
        for row in self.tables.keys.rows().filter(|row| row.id != self.new) {
            let grant = self.grant(row.id).filter(|grant| grant.publisher == new.publisher);
            others.extend(grant.map(|grant| (row.id, grant.folder)));
        }
        let is_first = others.iter().all(|(_, folder)| *folder != new.folder);
        others.retain(|(key, folder)| {
            let is_named = self.trusted.contains(key) || self.scope == Scope::Key(*key);
            let may_be_meant =
                reaches(&new.folder, folder) || (is_first && reaches(folder, &new.folder));
            let is_meant = *folder == new.folder || (self.trusted.is_empty() && may_be_meant);
            !self.tables.is_revoked(*key)
                && (is_named || (self.scope == Scope::OtherKeys && is_meant))
        });
        others.into_iter().map(|(key, _)| key).collect()
    }

    /// Whether the new key may sign all that `old` may.
    pub(crate) fn reaches_all_of(&self, old: KeyId) -> bool {
        let grants = self.grant(self.new).zip(self.grant(old));
        grants.is_some_and(|(new, old)| reaches(&new.folder, &old.folder))
    }

    fn grant(&self, key: KeyId) -> Option<Grant> {
        self.tables.keys.get(&key)?.grant.peek_unverified().ok()
    }
}

/// `None` is the whole publisher.
fn reaches(outer: &Option<Name>, inner: &Option<Name>) -> bool {
    let Some(outer) = outer else { return true };
    inner.as_ref().is_some_and(|inner| inner.is_within(outer.as_str()))
}
