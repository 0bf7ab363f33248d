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
    /// if the new key's folder has no valid key to replace.
    pub(crate) fn keys(&self) -> Vec<KeyId> {
        let Some(new) = self.grant(self.new) else { return Vec::new() };
        let mut others = self.other_valid_keys();
        let has_forerunner = others
            .iter()
            .any(|(key, folder)| *folder == new.folder && self.tables.outranks(self.new, *key));
        others.retain(|(key, folder)| {
            let is_named = self.trusted.contains(key) || self.scope == Scope::Key(*key);
            let may_be_meant =
                reaches(&new.folder, folder) || (!has_forerunner && reaches(folder, &new.folder));
            is_named
                || (self.scope == Scope::OtherKeys && *folder == new.folder)
                || (self.names_no_key() && may_be_meant)
        });
        others.into_iter().map(|(key, _)| key).collect()
    }

    /// Whether any key may be the one to go, so that no other may keep a name in the new key's reach.
    pub(crate) fn names_no_key(&self) -> bool {
        self.scope == Scope::OtherKeys && self.trusted.is_empty()
    }

    /// The valid keys that reach all that the new one does, and that [`Scope::OtherKeys`] leaves in use.
    pub(crate) fn wider_keys_that_stay(&self) -> Vec<KeyId> {
        let new = self.grant(self.new).filter(|_| self.scope == Scope::OtherKeys);
        let Some(new) = new else { return Vec::new() };
        let replaced = self.keys();
        let mut others = self.other_valid_keys();
        others.retain(|(key, folder)| reaches(folder, &new.folder) && !replaced.contains(key));
        others.into_iter().map(|(key, _)| key).collect()
    }

    /// Those of the same publisher, with their folders.
    fn other_valid_keys(&self) -> Vec<(KeyId, Option<Name>)> {
        let Some(new) = self.grant(self.new) else { return Vec::new() };
        let mut others = Vec::new();
        for row in self.tables.keys.rows().filter(|row| row.id != self.new && !row.is_revoked()) {
            let grant = self.grant(row.id).filter(|grant| grant.publisher == new.publisher);
            others.extend(grant.map(|grant| (row.id, grant.folder)));
        }
        others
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
