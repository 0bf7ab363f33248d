//! A sorted table of mentions, stored in *sheets* of about a hundred. Each holds only what its name
//! does not share with the one before, so a mention takes about ten bytes.
//!
//! A sheet's key is its first mention. Its value is [`Sheet::settled_at`], and then for each mention
//! the length shared, the rest of the name, and the position with the effect in its low bits.

use std::io::{self, ErrorKind};
use std::ops::{Bound, ControlFlow};

use redb::{AccessGuard, ReadOnlyTable, ReadableTable, Table};
use strum::FromRepr;

use super::index::try_redb;
use crate::limits::{SHEET_BYTES, SHEETS_SKIPPED_MAX};

/// A name, and the position of an entry about it.
pub(super) type Key<'a> = (&'a [u8], u64);
pub(super) type Value = &'static [u8];

/// What an entry does to its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, FromRepr)]
#[repr(u8)]
pub(super) enum Effect {
    Binds,
    Holds,
    Retires,
    Frees,
    /// It is a line of a log.
    None,
}

const EFFECT_BITS: u32 = 3;

impl Effect {
    /// Whether the name is then live or held.
    pub(super) fn keeps(self) -> bool {
        matches!(self, Self::Binds | Self::Holds)
    }
}

/// An entry about a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Mention {
    pub(super) position: u64,
    pub(super) effect: Effect,
}

/// A stored sheet.
struct Sheet<'a> {
    first: Key<'a>,
    /// Its highest position, unless it leaves a name live or held.
    settled_at: Option<u64>,
    mentions: &'a [u8],
}

type Stored<'a> = (AccessGuard<'a, Key<'static>>, AccessGuard<'a, Value>);

impl<'a> Sheet<'a> {
    fn of((key, value): &'a Stored) -> io::Result<Self> {
        let (settled_at, mentions) = postcard::take_from_bytes(value.value()).map_err(malformed)?;
        Ok(Self { first: key.value(), settled_at, mentions })
    }

    fn visit(&self, mut visit: impl FnMut(&[u8], Mention) -> ControlFlow<()>) -> Visited {
        let (mut name, mut rest) = (self.first.0.to_vec(), self.mentions);
        while !rest.is_empty() {
            let (shared, own, both): (usize, &[u8], u64);
            ((shared, own, both), rest) = postcard::take_from_bytes(rest).map_err(malformed)?;
            name.truncate(shared);
            name.extend(own);
            let effect = Effect::from_repr(both as u8 % (1 << EFFECT_BITS));
            let effect = effect.ok_or_else(|| malformed("unknown effect"))?;
            if visit(&name, Mention { position: both >> EFFECT_BITS, effect }).is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}

type Visited = io::Result<ControlFlow<()>>;

/// Adds mentions. Those that are there already change nothing.
pub(super) fn insert(
    table: &mut Table<Key<'static>, Value>,
    mut new: Vec<(&[u8], Mention)>,
) -> io::Result<()> {
    new.sort_unstable();
    let mut rest = &new[..];
    while let Some(&(name, Mention { position, .. })) = rest.first() {
        let (mut old, key) = (Vec::new(), (name, position));
        if let Some(stored) = try_redb(|| Ok(table.range(..=key)?.next_back().transpose()?))? {
            let _ = Sheet::of(&stored)?.visit(|name, mention| {
                old.push((name.to_vec(), mention));
                ControlFlow::Continue(())
            })?;
        }
        let later = (Bound::Excluded(key), Bound::Unbounded);
        let next = try_redb(|| Ok(table.range(later)?.next().transpose()?))?;
        let is_ours = |(name, it): &(&[u8], Mention)| {
            next.as_ref().is_none_or(|(key, _)| (*name, it.position) < key.value())
        };
        let own;
        (own, rest) = rest.split_at(rest.partition_point(is_ours));
        drop(next);
        let mut all: Vec<_> = old.iter().map(|(name, it)| (&name[..], *it)).collect();
        all.extend(own);
        all.sort();
        all.dedup();
        write(table, &all)?;
    }
    Ok(())
}

/// Writes one sheet, or as many equal ones as it takes. The first replaces the one that was there.
fn write(table: &mut Table<Key<'static>, Value>, mentions: &[(&[u8], Mention)]) -> io::Result<()> {
    let bytes = encode(mentions)?;
    let (count, mut rest) = (bytes.len().div_ceil(SHEET_BYTES), mentions);
    let mut put = |sheet: &[(&[u8], Mention)], bytes: &[u8]| {
        try_redb(|| Ok(table.insert((sheet[0].0, sheet[0].1.position), bytes).map(drop)?))
    };
    if count == 1 {
        return put(mentions, &bytes);
    }
    let share = mentions.len().div_ceil(count);
    while !rest.is_empty() {
        // A sheet that ends in the middle of a name might never count as settled.
        let ends_name = |&end: &usize| end == rest.len() || rest[end - 1].0 != rest[end].0;
        let even = share.min(rest.len());
        let sheet;
        (sheet, rest) = rest.split_at((even..=even + share / 4).find(ends_name).unwrap_or(even));
        put(sheet, &encode(sheet)?)?;
    }
    Ok(())
}

fn encode(mentions: &[(&[u8], Mention)]) -> io::Result<Vec<u8>> {
    let mut of_names = mentions.chunk_by(|a, b| a.0 == b.0);
    let is_settled = !of_names.any(|own| own[own.len() - 1].1.effect.keeps());
    let settled_at = mentions.iter().map(|(_, it)| it.position).max().filter(|_| is_settled);
    let mut bytes = postcard::to_extend(&settled_at, Vec::new()).map_err(malformed)?;
    let mut previous = mentions[0].0;
    for &(name, Mention { position, effect }) in mentions {
        let shared = name.iter().zip(previous).take_while(|(a, b)| a == b).count();
        let mention = (shared, &name[shared..], position << EFFECT_BITS | effect as u64);
        (bytes, previous) = (postcard::to_extend(&mention, bytes).map_err(malformed)?, name);
    }
    Ok(bytes)
}

/// A table at one moment.
pub(super) struct Sheets(pub(super) ReadOnlyTable<Key<'static>, Value>);

impl Sheets {
    /// Visits a name's mentions that come before `end`, newest first.
    pub(super) fn visit_back(
        &self,
        (name, end): Key,
        mut visit: impl FnMut(Mention) -> ControlFlow<()>,
    ) -> io::Result<()> {
        for stored in try_redb(|| Ok(self.0.range(..(name, end))?))?.rev() {
            let (stored, mut own) = (try_redb(|| Ok(stored?))?, Vec::new());
            let sheet = Sheet::of(&stored)?;
            let _ = sheet.visit(|other, mention| {
                if (other, mention.position) >= (name, end) {
                    return ControlFlow::Break(());
                }
                own.extend((other == name).then_some(mention));
                ControlFlow::Continue(())
            })?;
            if own.into_iter().rev().try_for_each(&mut visit).is_break() || sheet.first.0 != name {
                break;
            }
        }
        Ok(())
    }

    /// Visits the mentions from `from` on, while their names are `within` and `visit` goes on. It may
    /// pass over those of names that were settled before the position `since`. After passing over
    /// many, it visits one more and stops. Returns whether it came to the end.
    pub(super) fn visit_from(
        &self,
        from: Key,
        within: impl Fn(&[u8]) -> bool,
        since: u64,
        mut visit: impl FnMut(&[u8], Mention) -> ControlFlow<()>,
    ) -> io::Result<bool> {
        let sheets = try_redb(|| {
            let first = self.0.range(..=from)?.next_back();
            Ok(first.into_iter().chain(self.0.range((Bound::Excluded(from), Bound::Unbounded))?))
        })?;
        let mut skipped = 0;
        for stored in sheets {
            let stored = try_redb(|| Ok(stored?))?;
            let (sheet, mut is_past) = (Sheet::of(&stored)?, false);
            let may_skip = sheet.settled_at.is_some_and(|it| it < since)
                && (sheet.first < from || within(sheet.first.0));
            if may_skip && skipped < SHEETS_SKIPPED_MAX {
                skipped += 1;
                continue;
            }
            let visited = sheet.visit(|name, mention| {
                if (name, mention.position) < from {
                    return ControlFlow::Continue(());
                }
                is_past = !within(name);
                if is_past {
                    return ControlFlow::Break(());
                }
                visit(name, mention)?;
                if may_skip { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            })?;
            if visited.is_break() {
                return Ok(is_past);
            }
        }
        Ok(true)
    }
}

fn malformed(cause: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("a sheet is malformed: {}", cause.to_string()))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use redb::backends::InMemoryBackend;
    use redb::{Database, ReadableDatabase, ReadableTableMetadata, TableDefinition};

    use super::*;

    #[test]
    fn sheets_answer_as_a_sorted_map_does() {
        let database = Database::builder().create_with_backend(InMemoryBackend::new()).unwrap();
        let table = TableDefinition::<Key, Value>::new("sheets");
        let (mut random, mut model) = (fastrand::Rng::with_seed(1), BTreeMap::new());
        let names: Vec<_> = (0..3000).map(|it| format!("/{}/{it}", it / 1000)).collect();
        for batch in 0..200 {
            let mut mention = |position| {
                // One name has more mentions than fit a sheet, and all in the first folder are gone.
                let number = if random.bool() { 1500 } else { random.usize(..3000) };
                let effect = Effect::from_repr(random.u8(if number < 1000 { 2..4 } else { 0..4 }));
                (names[number].as_bytes(), Mention { position, effect: effect.unwrap() })
            };
            let new: Vec<_> = (batch * 100..batch * 101 + 1).take(100).map(&mut mention).collect();
            model.extend(new.iter().map(|(name, it)| ((*name, it.position), *it)));
            let write = database.begin_write().unwrap();
            for _ in 0..2 {
                insert(&mut write.open_table(table).unwrap(), new.clone()).unwrap();
            }
            write.commit().unwrap();
        }
        let sheets = Sheets(database.begin_read().unwrap().open_table(table).unwrap());
        assert!(sheets.0.len().unwrap() < model.len() as u64 / 30);

        for name in names.iter().map(String::as_bytes) {
            let (end, mut found) = (random.u64(..25_000), Vec::new());
            let keep = |it| {
                found.push(it);
                ControlFlow::Continue(())
            };
            sheets.visit_back((name, end), keep).unwrap();
            assert!(found.iter().eq(model.range((name, 0)..(name, end)).rev().map(|it| it.1)));
        }
        let visited = |folder: &[u8], since| {
            let mut found = Vec::new();
            let keep = |_: &[u8], it| {
                found.push(it);
                ControlFlow::Continue(())
            };
            assert!(
                sheets.visit_from((folder, 0), |it| it.starts_with(folder), since, keep).unwrap()
            );
            found
        };
        for folder in [&b"/0/"[..], b"/1/", b"/2/", b"/3/"] {
            let all = model.iter().filter(|it| it.0.0.starts_with(folder)).map(|it| it.1);
            assert!(visited(folder, 0).iter().eq(all));
        }
        assert!(visited(b"/0/", u64::MAX).len() < visited(b"/0/", 0).len() / 10);
        assert_eq!(visited(b"/2/", u64::MAX), visited(b"/2/", 0));
    }
}
