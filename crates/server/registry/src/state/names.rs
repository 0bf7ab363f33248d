//! Reading the state of names from the catalogue and its index.

use std::io::{self, ErrorKind};

use ridgeline_catalogue::Catalogue;
use ridgeline_proof::catalogue::{ChannelMove, Entry};
use ridgeline_proof::{Binding, KeyId, Name};
use ridgeline_registry_client::limits::{NAMES_MAX, Room};
use ridgeline_registry_client::{Known, Life, Listing, Log, NameState, Span, Survey};

use super::index::{Index, Rows};
use crate::limits::LOG_PAGE_ENTRIES;

/// The catalogue and its index, while nothing is being appended.
pub(crate) struct Names<'a> {
    pub(super) catalogue: &'a Catalogue,
    pub(super) rows: Rows,
}

impl<'a> Names<'a> {
    pub(super) fn new(catalogue: &'a Catalogue, index: &Index) -> io::Result<Self> {
        Ok(Self { catalogue, rows: index.rows(catalogue.size())? })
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
        let span = Span::Prefix(prefix.to_owned());
        let (bindings, next) = self.page(&span, after, |name| self.live(name), |it| it)?;
        Ok(Listing { bindings, next })
    }

    pub(crate) fn survey(&self, span: &Span, after: Option<&Name>) -> io::Result<Survey> {
        self.survey_before(u64::MAX, span, after)
    }

    /// The names as they were just before the entry at `end`.
    pub(crate) fn survey_before(
        &self,
        end: u64,
        span: &Span,
        after: Option<&Name>,
    ) -> io::Result<Survey> {
        let end = end.min(self.catalogue.size());
        let known = |name: &Name| {
            let Some((binding, life)) = self.find_before(name, end)? else { return Ok(None) };
            let first = self.bindings(name, end)?.pop().ok_or_else(mismatch)?;
            Ok(Some(Known { binding, first, life }))
        };
        let (names, next) = self.page(span, after, known, |it| &it.binding)?;
        Ok(Survey { names, next })
    }

    pub(crate) fn log(
        &self,
        log: Log,
        span: &Span,
        after: Option<(&Name, u64)>,
    ) -> io::Result<Vec<(u64, Entry)>> {
        let read = |position| Ok((position, self.catalogue.entry(position)?));
        self.rows.log(log, span, after, LOG_PAGE_ENTRIES)?.into_iter().map(read).collect()
    }

    /// The position of the last entry about a name that comes before `end`.
    pub(crate) fn last_before(&self, name: &Name, end: u64) -> io::Result<Option<u64>> {
        Ok(self.rows.history(name, end)?.next().transpose()?.map(|mention| mention.position))
    }

    /// The last `count` entries of a channel's log, newest first.
    pub(super) fn last_moves(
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
        span: &Span,
        after: Option<&Name>,
        read: impl Fn(&Name) -> io::Result<Option<T>>,
        binding: impl Fn(&T) -> &Binding,
    ) -> io::Result<(Vec<T>, Option<Name>)> {
        let names = self.rows.names(span, after, NAMES_MAX)?;
        let (mut items, mut next, mut room) = (Vec::new(), None, Room::default());
        let is_last = names.len() < NAMES_MAX;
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
    pub(super) fn live(&self, name: &Name) -> io::Result<Option<Binding>> {
        Ok(match self.catalogue.lookup(&name.id(), true)? {
            Some((_, Entry::Bind(binding))) => Some(binding),
            _ => None,
        })
    }

    /// A name's latest binding, unless it has none or has been freed.
    pub(super) fn find(&self, name: &Name) -> io::Result<Option<(Binding, Life)>> {
        self.find_before(name, self.catalogue.size())
    }

    fn find_before(&self, name: &Name, end: u64) -> io::Result<Option<(Binding, Life)>> {
        let is_past = end < self.catalogue.size();
        if !is_past && let Some(binding) = self.live(name)? {
            return Ok(Some((binding, Life::Live)));
        }
        let mut life = None;
        for mention in self.rows.history(name, end)? {
            let position = mention?.position;
            match (self.entry_of(name, position)?, life) {
                (Entry::Free(_), _) => return Ok(None),
                (Entry::Bind(binding), Some(life)) => return Ok(Some((binding, life))),
                (Entry::Bind(binding), None) if is_past => return Ok(Some((binding, Life::Live))),
                (Entry::Hold { by, .. }, None) => life = Some(Life::Held { position, by }),
                (Entry::Retire(_), None) => life = Some(Life::Gone),
                (_, Some(_)) => {}
                (_, None) => return Err(mismatch()),
            }
        }
        life.map_or(Ok(None), |_| Err(mismatch()))
    }

    /// Where a name that [`Names::find`] finds was first bound to its content.
    pub(super) fn first(&self, name: &Name) -> io::Result<u64> {
        self.bindings(name, self.catalogue.size())?.pop().ok_or_else(mismatch)
    }

    /// The keys that have signed a name since it was last freed.
    pub(super) fn signers(&self, name: &Name) -> io::Result<Vec<KeyId>> {
        let signer = |position| match self.entry_of(name, position)? {
            Entry::Bind(binding) => Ok(binding.key),
            _ => Err(mismatch()),
        };
        self.bindings(name, self.catalogue.size())?.into_iter().map(signer).collect()
    }

    /// The positions of a name's bindings before `end` and since it was last freed, newest first.
    fn bindings(&self, name: &Name, end: u64) -> io::Result<Vec<u64>> {
        let mut positions = Vec::new();
        for mention in self.rows.history(name, end)? {
            let mention = mention?;
            if mention.is_binding {
                positions.push(mention.position);
            } else if matches!(self.entry_of(name, mention.position)?, Entry::Free(_)) {
                break;
            }
        }
        Ok(positions)
    }

    fn entry_of(&self, name: &Name, position: u64) -> io::Result<Entry> {
        let entry = self.catalogue.entry(position)?;
        (entry.name() == Some(name)).then_some(entry).ok_or_else(mismatch)
    }
}

fn mismatch() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "the index does not match the catalogue")
}
