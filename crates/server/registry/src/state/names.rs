//! Reading the state of names from the catalogue and its index.

use std::io::{self, ErrorKind};
use std::ops::Range;

use ridgeline_catalogue::{Catalogue, Fate};
use ridgeline_proof::catalogue::{ChannelMove, Entry};
use ridgeline_proof::{Binding, KeyId, Name};
use ridgeline_registry_client::limits::{BINDINGS_BYTES_MAX, NAMES_MAX, Room};
use ridgeline_registry_client::{Fact, Known, Life, Listing, Log, NameState, Span, Survey, Topic};

use super::index::{Index, Rows};
use super::logs::{Logs, decode_fact};
use super::sheets::{Effect, Mention};
use crate::limits::LOG_PAGE_ENTRIES;

/// The catalogue, the facts and their index, while nothing is being appended.
pub(crate) struct Names<'a> {
    pub(crate) catalogue: &'a Catalogue,
    pub(super) logs: &'a Logs,
    pub(super) rows: Rows,
}

impl<'a> Names<'a> {
    pub(super) fn new(logs: &'a Logs, index: &Index) -> io::Result<Self> {
        Ok(Self { catalogue: &logs.catalogue, logs, rows: index.rows(logs)? })
    }

    /// Reads the names from now on as they were with so many entries and facts.
    pub(crate) fn rewind(&self, entries: u64, facts: u64) {
        self.rows.rewind(entries, facts);
    }

    /// The states of the first names: as many as fit one reply.
    pub(crate) fn look_up(&self, names: &[Name]) -> io::Result<Vec<NameState>> {
        let (mut states, mut room) = (Vec::new(), Room::default());
        for name in names {
            states.push(match self.find(name)? {
                None => NameState::Unknown,
                Some((binding, _)) if !room.take(&binding) => break,
                Some((binding, Life::Live)) => NameState::Bound(binding),
                Some((binding, _)) => NameState::Retired(binding),
            });
        }
        Ok(states)
    }

    pub(crate) fn list(&self, prefix: &str, after: Option<&Name>) -> io::Result<Listing> {
        self.list_since(prefix, u64::MAX, after)
    }

    /// Names that were gone before the entry at `since` may take no room in the page. Which of them
    /// do depends on how this replica's index was built.
    pub(super) fn list_since(
        &self,
        prefix: &str,
        since: u64,
        after: Option<&Name>,
    ) -> io::Result<Listing> {
        let span = Span::Prefix(prefix.to_owned());
        let (bindings, next) = self.page((&span, since), after, |name| self.live(name), |it| it)?;
        Ok(Listing { bindings, next })
    }

    /// The names as they were just before the entry at `entries.end`, but for those that were gone
    /// before the one at `entries.start`.
    pub(crate) fn survey(
        &self,
        span: &Span,
        entries: Range<u64>,
        after: Option<&Name>,
    ) -> io::Result<Survey> {
        let known = |name: &Name| {
            let history = self.history(name, entries.end)?;
            let is_left_out = |it: &Mention| !it.effect.keeps() && it.position < entries.start;
            let first = history.last().map(|first| first.position);
            let found = match history.first().is_some_and(is_left_out) {
                true => None,
                false => self.read(name, &history)?,
            };
            Ok(found.zip(first).map(|((binding, life), first)| Known { binding, first, life }))
        };
        let since = entries.start.min(entries.end);
        let (names, next) = self.page((span, since), after, known, |it| &it.binding)?;
        Ok(Survey { names, next })
    }

    /// Entries below `since` may be left out.
    pub(crate) fn log(
        &self,
        log: Log,
        (span, since): (&Span, u64),
        after: Option<(&Name, u64)>,
    ) -> io::Result<Vec<(u64, Entry)>> {
        let read = |position| Ok((position, self.catalogue.entry(position)?));
        self.rows.log(log, (span, since), after, LOG_PAGE_ENTRIES)?.into_iter().map(read).collect()
    }

    /// One page of the facts that are filed under the names of `span`, and none only at their end.
    pub(crate) fn facts(
        &self,
        topic: Topic,
        span: &Span,
        after: Option<(&Name, u64)>,
    ) -> io::Result<Vec<(u64, Fact)>> {
        let mut page = Vec::new();
        let mut bytes = 0;
        for position in self.rows.facts(topic, span, after, LOG_PAGE_ENTRIES)? {
            let encoded = self.logs.facts.encoded(position)?;
            page.push((position, decode_fact(&encoded)?));
            bytes += encoded.len();
            if bytes >= BINDINGS_BYTES_MAX {
                break;
            }
        }
        Ok(page)
    }

    /// Visits every fact that is filed under a name, oldest first.
    pub(crate) fn visit_facts(
        &self,
        topic: Topic,
        name: &Name,
        mut visit: impl FnMut(Fact),
    ) -> io::Result<()> {
        for position in self.rows.facts(topic, &Span::One(name.clone()), None, usize::MAX)? {
            visit(self.logs.fact(position)?);
        }
        Ok(())
    }

    /// Whether the catalogue has any entry about the name.
    pub(crate) fn mentions(&self, name: &Name) -> io::Result<bool> {
        Ok(!self.rows.history(name, u64::MAX, |_| true)?.is_empty())
    }

    /// That of a name which has an entry before `end`, as it was then.
    pub(crate) fn fate(&self, name: &Name, end: u64) -> io::Result<Fate> {
        match self.rows.history(name, end, |it| it.effect != Effect::Holds)?[..] {
            [only] => Ok(Fate { latest: only.position, held_binding: None }),
            [hold, bound] => Ok(Fate { latest: hold.position, held_binding: Some(bound.position) }),
            _ => Err(mismatch()),
        }
    }

    /// The last `count` entries of a channel's log, newest first.
    pub(crate) fn last_moves(
        &self,
        channel: &Name,
        count: usize,
    ) -> io::Result<Vec<(u64, ChannelMove)>> {
        let read = |position| match self.catalogue.entry(position)? {
            Entry::Channel(moved) if moved.channel == *channel => Ok((position, moved)),
            _ => Err(mismatch()),
        };
        self.rows.last_moves(channel, count)?.into_iter().map(read).collect()
    }

    /// As much of `span` as fits one reply, and the name to go on from.
    fn page<T>(
        &self,
        span: (&Span, u64),
        after: Option<&Name>,
        read: impl Fn(&Name) -> io::Result<Option<T>>,
        binding: impl Fn(&T) -> &Binding,
    ) -> io::Result<(Vec<T>, Option<Name>)> {
        let (names, is_last) = self.rows.names(span, after, NAMES_MAX)?;
        let (mut items, mut next, mut room) = (Vec::new(), None, Room::default());
        for name in names {
            match read(&name)? {
                Some(item) if !room.take(binding(&item)) => return Ok((items, next)),
                item => items.extend(item),
            }
            next = Some(name);
        }
        Ok((items, next.filter(|_| !is_last)))
    }

    /// The binding of a name that is not retired.
    pub(crate) fn live(&self, name: &Name) -> io::Result<Option<Binding>> {
        let latest = self.rows.history(name, u64::MAX, |_| true)?.pop();
        latest.filter(is_binding).map(|it| self.binding(name, it.position)).transpose()
    }

    /// For the name of the entry at `position`: where its last entry before `end` is, if that binds it.
    /// Otherwise `position`.
    pub(crate) fn bound_again(&self, position: u64, end: u64) -> io::Result<u64> {
        let entry = self.catalogue.entry(position).ok();
        let Some(name) = entry.as_ref().and_then(Entry::name) else { return Ok(position) };
        let history = self.rows.history(name, end, |_| true)?;
        Ok(history.first().filter(|it| is_binding(it)).map_or(position, |it| it.position))
    }

    /// A name's latest binding, unless it has none or has been freed.
    pub(crate) fn find(&self, name: &Name) -> io::Result<Option<(Binding, Life)>> {
        let is_last = |it: Mention| matches!(it.effect, Effect::Binds | Effect::Frees);
        self.read(name, &self.rows.history(name, u64::MAX, is_last)?)
    }

    /// What a name stands for after these entries, which are newest first.
    fn read(&self, name: &Name, history: &[Mention]) -> io::Result<Option<(Binding, Life)>> {
        let Some(&Mention { position, effect }) = history.first() else { return Ok(None) };
        let life = match effect {
            Effect::Binds => Life::Live,
            Effect::Holds => match self.entry_of(name, position)? {
                Entry::Hold { by, .. } => Life::Held { position, by },
                _ => return Err(mismatch()),
            },
            Effect::Retires => Life::Gone,
            Effect::Frees | Effect::None => return Ok(None),
        };
        let bound = history.iter().find(|it| is_binding(it)).ok_or_else(mismatch)?;
        Ok(Some((self.binding(name, bound.position)?, life)))
    }

    /// Where a live name was published or last brought back. Signing it again does not count.
    pub(crate) fn live_since(&self, name: &Name) -> io::Result<Option<u64>> {
        let history = self.rows.history(name, u64::MAX, |it| !is_binding(&it))?;
        Ok(history.into_iter().take_while(is_binding).last().map(|it| it.position))
    }

    /// A page of the names under a folder that may be live, and the name to go on from.
    pub(crate) fn under(
        &self,
        folder: &Name,
        after: Option<&Name>,
    ) -> io::Result<(Vec<Name>, Option<Name>)> {
        let span = Span::Prefix(format!("{folder}/"));
        let (names, is_last) = self.rows.names((&span, u64::MAX), after, NAMES_MAX)?;
        let next = names.last().filter(|_| !is_last).cloned();
        Ok((names, next))
    }

    /// Where a name that [`Names::find`] finds was first bound to its content.
    pub(super) fn first(&self, name: &Name) -> io::Result<u64> {
        Ok(self.history(name, u64::MAX)?.pop().ok_or_else(mismatch)?.position)
    }

    /// The keys that have signed a name since it was last freed.
    pub(super) fn signers(&self, name: &Name) -> io::Result<Vec<KeyId>> {
        let bindings = self.history(name, u64::MAX)?.into_iter().filter(is_binding);
        bindings.map(|it| Ok(self.binding(name, it.position)?.key)).collect()
    }

    /// The length of a name's bindings and holds since it was last gone.
    pub(super) fn history_bytes(&self, name: &Name) -> io::Result<u64> {
        let history = self.rows.history(name, u64::MAX, |it| !it.effect.keeps())?;
        let kept = history.into_iter().filter(|it| it.effect.keeps());
        kept.map(|it| Ok(self.catalogue.encoded(it.position)?.len() as u64)).sum()
    }

    /// A name's entries before `end` and since it was last freed, newest first.
    fn history(&self, name: &Name, end: u64) -> io::Result<Vec<Mention>> {
        let mut history = self.rows.history(name, end, |it| it.effect == Effect::Frees)?;
        history.pop_if(|it| it.effect == Effect::Frees);
        Ok(history)
    }

    pub(super) fn binding(&self, name: &Name, position: u64) -> io::Result<Binding> {
        match self.entry_of(name, position)? {
            Entry::Bind(binding) => Ok(binding),
            _ => Err(mismatch()),
        }
    }

    fn entry_of(&self, name: &Name, position: u64) -> io::Result<Entry> {
        let entry = self.catalogue.entry(position)?;
        (entry.name() == Some(name)).then_some(entry).ok_or_else(mismatch)
    }
}

fn is_binding(mention: &Mention) -> bool {
    mention.effect == Effect::Binds
}

pub(super) fn mismatch() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "the index does not match the catalogue")
}
