//! Reading the records of publishes.
//!
//! From level 2 on, each commit logs a fact that says which entries it appended. An earlier binding
//! has none, and its record is derived from the catalogue, which never changes. So every replica
//! derives the same, and an upgrade or a restore rewrites nothing.

use std::cell::RefCell;
use std::collections::{HashMap, hash_map};
use std::io;
use std::ops::Range;

use ridgeline_proof::catalogue::{Act, Entry};
use ridgeline_proof::{Binding, Kind, Label, Name, UploadId, codec};
use ridgeline_registry_client::limits::{BINDINGS_BYTES_MAX, FOLDERS_PER_NAME, NAMES_MAX};
use ridgeline_registry_client::{
    Committed, Event, Fact, Members, Membership, Placements, PublishId, PublishRecord, Secrecy,
    Span, Statement, Topic, dates_log,
};
use ridgeline_release::{STATE_FOLDER, delta_name, secret_mark_name};

use super::index::Reference;
use super::names::{Names, mismatch};
use crate::limits::LOG_PAGE_ENTRIES;

/// The commit that appended a binding.
#[derive(Clone)]
struct Binder {
    /// All that it appended, as far as is known.
    entries: Range<u64>,
    id: PublishId,
    /// `None` if it logged no fact.
    by: Option<Act>,
    statement: Option<Statement>,
    machine: Option<u64>,
}

impl Binder {
    fn is_for(&self, release: &Name) -> bool {
        self.statement.as_ref().is_some_and(|statement| statement.name == *release)
    }
}

/// What is recorded of a release. It tells what each name under it has to do with it.
pub(crate) struct Release {
    name: Name,
    /// The position of its first binding, and the commit of that. `None` if it is not bound.
    bound: Option<(u64, Binder)>,
    /// The names that its publish listed, by the positions of their first bindings, in order.
    listed: Vec<Range<u64>>,
    /// The commit of the name that was last asked about, which the next is likely to share.
    last: RefCell<Option<Binder>>,
}

impl Release {
    /// For a name under the release, which was first bound to its content at the position `first`.
    pub(crate) fn membership(
        &self,
        names: &Names,
        name: &Name,
        first: u64,
    ) -> io::Result<Membership> {
        if self.bound.is_some() && is_part(&self.name, name) {
            return Ok(Membership::Part);
        }
        let mut last = self.last.borrow_mut();
        last.take_if(|binder| !binder.entries.contains(&first));
        let binder = match &mut *last {
            Some(binder) => binder,
            empty => empty.insert(names.binder(name, first)?),
        };
        let is_for_release = binder.is_for(&self.name);
        let unneeded = if is_for_release { Membership::Leftover } else { Membership::Neighbour };
        let Some((position, publish)) = &self.bound else { return Ok(unneeded) };
        Ok(if first > *position {
            // It can be a file of the release only if it has been freed, and published again.
            match names.was_bound(name, *position)? {
                false => unneeded,
                true if is_for_release => Membership::Own,
                true => Membership::InDoubt,
            }
        } else if binder.id == publish.id {
            Membership::Own
        } else if publish.statement.is_none() {
            Membership::InDoubt
        } else if !covers(&self.listed, first) {
            unneeded
        } else if is_for_release {
            Membership::Own
        } else {
            Membership::Listed
        })
    }
}

impl Names<'_> {
    /// The record of the publish that first bound a name to its content, whatever its life.
    pub(crate) fn record(&self, name: &Name) -> io::Result<Option<PublishRecord>> {
        if self.find(name)?.is_none() {
            return Ok(None);
        }
        let position = self.first(name)?;
        let binding = self.binding(name, position)?;
        let Binder { id, by, statement, machine, .. } = self.binder(name, position)?;
        let unix_seconds = match by {
            Some(by) => Some(by.unix_seconds),
            None => self.logged_date(name, position)?,
        };
        let secrecy = match &statement {
            Some(statement) => statement.secrecy,
            None => self.derive_secrecy(&binding, position)?,
        };
        let mut later_keys = self.signers(name)?;
        later_keys.retain(|key| *key != binding.key);
        later_keys.dedup();
        later_keys.reverse();
        Ok(Some(PublishRecord {
            later_keys,
            id,
            key: binding.key,
            unix_seconds,
            position,
            machine,
            secrecy,
            statement,
        }))
    }

    /// The records of the first names: as many as fit one reply.
    pub(crate) fn records(&self, names: &[Name]) -> io::Result<Vec<Option<PublishRecord>>> {
        let mut records = Vec::new();
        let mut bytes = 0;
        for name in names {
            let record = self.record(name)?;
            bytes += codec::encode(&record).len();
            records.push(record);
            if bytes >= BINDINGS_BYTES_MAX {
                break;
            }
        }
        Ok(records)
    }

    /// Reads what is recorded of a release, whatever its life, and also if it is not bound.
    pub(crate) fn release(&self, name: &Name) -> io::Result<Release> {
        let mut release = Release {
            name: name.clone(),
            bound: None,
            listed: Vec::new(),
            last: RefCell::default(),
        };
        if self.find(name)?.is_none_or(|(binding, _)| binding.kind != Kind::Release) {
            return Ok(release);
        }
        let position = self.first(name)?;
        let publish = self.binder(name, position)?;
        if let Some(statement) = &publish.statement {
            // What is listed after the release is bound does not count.
            release.listed = self.listed_by(publish.id, &statement.name, position)?;
        }
        release.bound = Some((position, publish));
        Ok(release)
    }

    /// What a publish of `name` had listed when the catalogue had `size` entries, by the positions of the
    /// first bindings, in order.
    pub(super) fn listed_by(
        &self,
        publish: PublishId,
        name: &Name,
        size: u64,
    ) -> io::Result<Vec<Range<u64>>> {
        let mut listed = Vec::new();
        self.visit_facts(Topic::Commits, name, |fact| match fact.event {
            Event::Committed(commit)
                if commit.publish == publish && fact.catalogue_size <= size =>
            {
                listed.extend(commit.listed);
            }
            _ => {}
        })?;
        Ok(merged(listed))
    }

    /// One page of the names under a release.
    pub(crate) fn members(&self, release: &Name, after: Option<&Name>) -> io::Result<Members> {
        let page = self.survey(&Span::Prefix(format!("{release}/")), 0..u64::MAX, after)?;
        let release = self.release(release)?;
        let mut names = Vec::new();
        for known in page.names {
            let membership = release.membership(self, &known.binding.name, known.first)?;
            names.push((known, membership));
        }
        Ok(Members { names, next: page.next })
    }

    /// One page of live and held names, each with the releases above it.
    pub(crate) fn placements(&self, span: &Span, after: Option<&Name>) -> io::Result<Placements> {
        let survey = self.survey(span, u64::MAX..u64::MAX, after)?;
        let mut page = Placements { names: Vec::new(), next: survey.next };
        let mut folders = HashMap::new();
        let mut looks = 0;
        for known in survey.names {
            if looks > NAMES_MAX * FOLDERS_PER_NAME {
                page.next = page.names.last().map(|(last, _)| last.binding.name.clone());
                break;
            }
            let name = &known.binding.name;
            let mut above = Vec::new();
            for folder in name.folders() {
                looks += 1;
                let release = match folders.entry(folder) {
                    hash_map::Entry::Occupied(seen) => seen.into_mut(),
                    hash_map::Entry::Vacant(new) => {
                        let release = self.release(new.key())?;
                        new.insert(release)
                    }
                };
                if release.bound.is_some() {
                    let membership = release.membership(self, name, known.first)?;
                    above.push((release.name.as_str().len(), membership));
                }
            }
            page.names.push((known, above));
        }
        Ok(page)
    }

    /// One page of the bindings of deltas from `base`, and none only at their end.
    pub(crate) fn deltas_from(
        &self,
        base: &Name,
        after: Option<u64>,
    ) -> io::Result<Vec<(u64, Name)>> {
        self.deltas(&base.publisher(), Some(base), after)
    }

    /// The same for a publisher's deltas from nothing.
    pub(super) fn deltas_from_nothing(
        &self,
        publisher: &Label,
        after: Option<u64>,
    ) -> io::Result<Vec<(u64, Name)>> {
        self.deltas(publisher, None, after)
    }

    fn deltas(
        &self,
        publisher: &Label,
        base: Option<&Name>,
        after: Option<u64>,
    ) -> io::Result<Vec<(u64, Name)>> {
        let shortest = format!("/{publisher}/r").parse();
        let delta = shortest.and_then(|release| delta_name(&release, base));
        let delta = delta.expect("a label can begin a name");
        let from = after.map_or(0, |position| position.saturating_add(1));
        let read = |position| match self.catalogue.entry(position)? {
            Entry::Bind(binding) => Ok((position, binding.name)),
            _ => Err(mismatch()),
        };
        let positions =
            self.rows.referring(&Reference::SameBase(&delta), from, LOG_PAGE_ENTRIES)?;
        positions.into_iter().map(read).collect()
    }

    /// Whether a name stood for any content just before this position.
    pub(super) fn was_bound(&self, name: &Name, position: u64) -> io::Result<bool> {
        Ok(!self.survey(&Span::One(name.clone()), 0..position, None)?.names.is_empty())
    }

    /// The fact that accounts for the entry at `position`.
    pub(super) fn cause(&self, position: u64) -> io::Result<Option<Fact>> {
        let fact = self.rows.cause_before(position)?.map(|at| self.logs.fact(at)).transpose()?;
        Ok(fact.filter(|fact| position < fact.catalogue_size + fact.event.entries()))
    }

    fn binder(&self, name: &Name, position: u64) -> io::Result<Binder> {
        if let Some(Fact { catalogue_size, by, event: Event::Committed(commit) }) =
            self.cause(position)?
        {
            let entries = catalogue_size..catalogue_size + commit.entries;
            let Committed { publish: id, statement, machine, .. } = commit;
            return Ok(Binder { entries, id, by: Some(by), statement, machine });
        }
        // The catalogue does not show where a commit begins. Only a shared tree proves that two
        // names came together.
        let binding = self.binding(name, position)?;
        let root = binding.trees.first().ok_or_else(mismatch)?.root;
        let id = PublishId::new(UploadId(std::array::from_fn(|at| root.0[at])), binding.key);
        Ok(Binder { entries: position..position + 1, id, by: None, statement: None, machine: None })
    }

    /// At level 1, a binding followed an entry with its date.
    fn logged_date(&self, name: &Name, position: u64) -> io::Result<Option<u64>> {
        let log = dates_log(&name.publisher());
        let Some(date) = self.rows.last_move_before(&log, position)? else { return Ok(None) };
        match self.catalogue.entry(date)? {
            Entry::Channel(date) => Ok(Some(date.by.unix_seconds)),
            _ => Err(mismatch()),
        }
    }

    /// A secret release has a mark. One of version 0.2.0 has a delta from nothing, and no file.
    fn derive_secrecy(&self, binding: &Binding, position: u64) -> io::Result<Secrecy> {
        let release = &binding.name;
        let has = |part: Option<Name>| match part {
            Some(part) => self.find(&part).map(|found| found.is_some()),
            None => Ok(false),
        };
        let is_secret = binding.kind == Kind::Release
            && (has(secret_mark_name(release).ok())?
                || has(delta_name(release, None).ok())? && !self.has_file(release, position)?);
        Ok(if is_secret { Secrecy::Secret } else { Secrecy::Public })
    }

    /// Whether a name outside the folder of parts was bound before the release. It looks at a page
    /// on each side of that folder, and a miss errs towards secrecy.
    fn has_file(&self, release: &Name, position: u64) -> io::Result<bool> {
        let under = Span::Prefix(format!("{release}/"));
        let past_parts = release.join(&format!("{STATE_FOLDER}/~")).ok();
        for after in [None, past_parts.as_ref()] {
            for name in self.rows.names((&under, 0), after, NAMES_MAX)?.0 {
                if !is_part(release, &name) && self.was_bound(&name, position)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

pub(super) fn is_part(release: &Name, name: &Name) -> bool {
    release.join(STATE_FOLDER).is_ok_and(|parts| name.is_under(&parts))
}

pub(super) fn covers(ranges: &[Range<u64>], position: u64) -> bool {
    let next = ranges.partition_point(|range| range.end <= position);
    ranges.get(next).is_some_and(|range| range.contains(&position))
}

/// Sorts ranges, and joins those that touch.
pub(super) fn merged(mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|next, kept| {
        let touches = next.start <= kept.end;
        if touches {
            kept.end = kept.end.max(next.end);
        }
        touches
    });
    ranges
}
