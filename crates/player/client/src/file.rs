//! A name whose binding is proven.

use std::ops::{Bound, Range, RangeBounds};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use ridgeline_proof::catalogue::EntryProof;
use ridgeline_proof::{Binding, BoundFile, Bulletin, Confirmed, Name, Time, codec};
use ridgeline_wire::Refusal;

use crate::choice::Claim;
use crate::client::Shared;
use crate::effort::Effort;
use crate::error::Fault;
use crate::hearing::Hearing;
use crate::inquiry::{Question, lease_clock};
use crate::keys::Key;
use crate::mirrors::Published;
use crate::withdrawals::Place;
use crate::{Error, Reader};

/// An open file. It holds no content and no connection, and is cheap to clone.
#[derive(Clone, Debug)]
pub struct File {
    pub(crate) shared: Arc<Shared>,
    pub(crate) bound: Arc<BoundFile>,
    pub(crate) key: Arc<Key>,
    /// Where its binding is in the catalogue.
    place: Place,
    /// Where the catalogue ended when that was proved.
    proved_at: Place,
    pub(crate) published: Arc<Published>,
    /// The edge that showed the binding, and whether another has had its chance to deny the name.
    pub(crate) voucher: Option<usize>,
    is_witnessed: Arc<AtomicBool>,
    /// A later binding of the same bytes, once a reader has met one. New readers begin with it.
    pub(crate) successor: Arc<OnceLock<File>>,
}

impl File {
    /// What the catalogue says of the name: its kind, length, digest and key.
    pub fn binding(&self) -> &Binding {
        &self.bound
    }

    /// The length in bytes.
    pub fn len(&self) -> u64 {
        self.bound.length
    }

    /// Whether the length is zero.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Reads one range, which must lie within the file. Only the 16 KiB segments that it touches
    /// are fetched.
    pub fn read(&self, range: impl RangeBounds<u64>) -> Result<Reader, Error> {
        let start = match range.start_bound() {
            Bound::Included(&first) => first,
            Bound::Excluded(&before) => before.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&last) => last.saturating_add(1),
            Bound::Excluded(&end) => end,
            Bound::Unbounded => self.len(),
        };
        self.read_ranges(std::iter::once(start..end))
    }

    /// Reads ranges in the order given, as one stream with no pause between them. A segment that
    /// neighbouring ranges share is fetched once. No chunk spans two ranges.
    pub fn read_ranges(
        &self,
        ranges: impl IntoIterator<Item = Range<u64>>,
    ) -> Result<Reader, Error> {
        let length = self.len();
        let check = |range: Range<u64>| match range.start <= range.end && range.end <= length {
            true => Ok(range),
            false => Err(Error::Range { name: self.bound.name.clone(), range, length }),
        };
        let latest = std::iter::successors(Some(self), |file| file.successor.get()).last();
        Ok(Reader::new(
            latest.unwrap_or(self).clone(),
            ranges.into_iter().map(check).collect::<Result<_, _>>()?,
        ))
    }

    /// Stores the whole file at `path`, as [`Reader::save`] does.
    pub async fn download(&self, path: &Path, progress: impl FnMut(u64, u64)) -> Result<(), Error> {
        self.read(..)?.save(path, progress).await
    }

    /// Waits until its key is proven to be valid, or another valid one to have signed the same
    /// bytes. Call it before releasing bytes that were read a while ago.
    pub async fn check_key(&self) -> Result<(), Error> {
        self.clone().permit(&mut Effort::new(&self.shared)).await
    }

    /// Fails if its name has been retired since it was opened, as of the client's latest bulletin. It asks
    /// about the name only if the catalogue has grown.
    pub async fn check_published(&self) -> Result<(), Error> {
        let effort = &mut Effort::new(&self.shared);
        let confirmed = effort.bulletin(Time::ZERO).await?;
        let Bulletin { era, catalogue, .. } = confirmed.bulletin();
        if (*era, catalogue.size) == self.proved_at {
            return Ok(());
        }
        let name = &self.bound.name;
        let now = Self::find(effort, name, confirmed.drawn()).await?;
        if now.binding().digest != self.binding().digest {
            return Err(Error::NotFound(name.clone()));
        }
        Ok(())
    }

    /// Proves a name's binding under a bulletin drawn at or after `since`. Its key may be revoked,
    /// unless we knew that already.
    pub(crate) async fn find(
        effort: &mut Effort<'_>,
        name: &Name,
        since: Time,
    ) -> Result<Self, Error> {
        let shared = effort.shared;
        let found = effort.inquire(Question::Binding(name), since, |bytes, bulletin| {
            let file = Self::prove(shared, name, bytes, bulletin, None)?;
            shared.progress(Time::now(), bytes.len());
            Ok(file)
        });
        let found = found.await;
        shared.timesheet.lock().note_answer(Time::now());
        let found = found?;
        Ok(Self { voucher: effort.answered_by, ..found })
    }

    /// Checks an edge's answer for `name`, which may not come before the entry that is `known`.
    pub(crate) fn prove(
        shared: &Arc<Shared>,
        name: &Name,
        bytes: &[u8],
        bulletin: &Confirmed,
        known: Option<Place>,
    ) -> Result<Self, Fault> {
        let proof: EntryProof = codec::decode(bytes)?;
        let Bulletin { era, catalogue, .. } = bulletin.bulletin();
        let (bound, place) = (proof.check_any(&name.id(), catalogue)?, (*era, proof.position));
        // Of two entries for a name the later holds, whichever edge shows it.
        if known.is_some_and(|known| known.0 == *era && known > place) {
            return Err(Fault::Superseded);
        }
        if bound.is_none() {
            shared.withdrawals.note(name.id(), place);
        }
        let overtaken = shared.withdrawals.overtake(&name.id(), place);
        let bound = bound.filter(|_| !overtaken).ok_or(Fault::Refused(Refusal::NotFound))?;
        let key = shared.keys.get(bound.key);
        // No proof shows that a binding is the latest, so this is only the edge's word.
        if key.is_revoked() {
            return Err(Fault::Refused(Refusal::Revoked));
        }
        shared.heat.note_binding(&bound);
        let (shared, bound, is_witnessed) = (shared.clone(), Arc::new(bound), Arc::default());
        Ok(Self {
            shared,
            bound,
            key,
            place,
            proved_at: (*era, catalogue.size),
            published: Arc::new(Published::new(bulletin)),
            voucher: None,
            is_witnessed,
            successor: Arc::default(),
        })
    }

    pub(crate) fn is_witnessed(&self) -> bool {
        self.is_witnessed.load(Ordering::Relaxed)
    }

    /// Whether `error` may mean only that an edge showed a binding from before the name was freed.
    /// That binding will not be taken again.
    pub(crate) fn is_outdated(&self, error: &Error) -> bool {
        match error {
            Error::Revoked(_) => self.key.is_revoked(),
            Error::Unavailable { .. } => {
                self.shared.withdrawals.overtake(&self.bound.name_id(), self.place)
            }
            _ => false,
        }
    }

    /// Lets a second edge deny the name, since one alone could show the binding of a retired one.
    /// Another edge that is the `server` of its content has passed up that chance already.
    pub(crate) async fn witness(&self, server: Option<usize>) -> Result<(), Error> {
        let voucher = self.voucher.filter(|&it| server.is_none_or(|server| server == it));
        if let Some(voucher) = voucher.filter(|_| !self.is_witnessed()) {
            let hearing = Hearing::new(Claim::Binding, voucher, Ok(self.clone()));
            let effort = &mut Effort::new(&self.shared);
            Box::pin(self.latest(effort, Some(hearing), Time::ZERO)).await?;
            // With no second word and no content yet, bytes that do not fit may still outdate it.
            if server.is_none() && effort.answered_by.is_none_or(|edge| edge == voucher) {
                return Ok(());
            }
        }
        self.is_witnessed.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// Waits until the file's key is leased. If it is revoked, takes the binding that replaced it.
    pub(crate) async fn permit(&mut self, effort: &mut Effort<'_>) -> Result<(), Error> {
        while !self.key.is_leased(lease_clock(), &self.shared) {
            Box::pin(self.key.refresh(effort, Time::ZERO)).await?;
            if self.key.is_revoked() {
                Box::pin(self.find_again(effort, Time::ZERO)).await?;
            }
        }
        Ok(())
    }

    /// Takes the name's latest binding.
    pub(crate) async fn find_again(
        &mut self,
        effort: &mut Effort<'_>,
        since: Time,
    ) -> Result<(), Error> {
        let found = self.latest(effort, None, since).await?;
        *self = Self { voucher: effort.answered_by, ..found };
        Ok(())
    }

    /// The name's latest binding, unless the operator has freed the name after a revocation and it
    /// now stands for other bytes. It is no progress, since an edge can show it any number of times.
    async fn latest(
        &self,
        effort: &mut Effort<'_>,
        hearing: Option<Hearing<Self>>,
        since: Time,
    ) -> Result<Self, Error> {
        let (name, began) = (&self.bound.name, Time::now());
        let found = effort.pursue(hearing, Question::Binding(name), since, |bytes, bulletin| {
            Self::prove(&self.shared, name, bytes, bulletin, Some(self.place))
        });
        match found.await {
            Ok(found) if found.bound.same_content(&self.bound) => Ok(found),
            Ok(_) if self.is_witnessed() || self.key.is_revoked() => {
                Err(Error::Revoked(name.clone()))
            }
            // Only one edge had shown ours, so it may have been replaced before the name was opened.
            Ok(found) => {
                self.shared.withdrawals.note(name.id(), found.place);
                let cause = format!("{name} now stands for other bytes, so open it again");
                Err(Error::Unavailable { waited: Time::now() - began, cause })
            }
            Err(Error::NotFound(_)) if self.key.is_revoked() => Err(Error::Revoked(name.clone())),
            Err(error) => Err(error),
        }
    }
}
