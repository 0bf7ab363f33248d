//! A name whose binding is proven.

use std::ops::{Bound, Range, RangeBounds};
use std::path::Path;
use std::sync::Arc;

use ridgeline_proof::catalogue::EntryProof;
use ridgeline_proof::{Binding, BoundFile, Bulletin, Name, Time, codec};
use ridgeline_wire::Refusal;

use crate::client::Shared;
use crate::effort::Effort;
use crate::error::Fault;
use crate::inquiry::{Question, lease_clock};
use crate::keys::Key;
use crate::{Error, Reader};

/// An open file. It holds no content and no connection, and is cheap to clone.
#[derive(Clone, Debug)]
pub struct File {
    pub(crate) shared: Arc<Shared>,
    pub(crate) bound: Arc<BoundFile>,
    pub(crate) key: Arc<Key>,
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
        Ok(Reader::new(self.clone(), ranges.into_iter().map(check).collect::<Result<_, _>>()?))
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

    /// Proves a name's binding under a bulletin drawn at or after `since`. Its key may be revoked,
    /// unless we knew that already.
    pub(crate) async fn find(
        effort: &mut Effort<'_>,
        name: &Name,
        since: Time,
    ) -> Result<Self, Error> {
        let shared = effort.shared;
        let found = effort.inquire(Question::Binding(name), since, |bytes, bulletin| {
            let proof: EntryProof = codec::decode(bytes)?;
            let Bulletin { era, catalogue, .. } = bulletin.bulletin();
            let (bound, place) = (proof.check_any(&name.id(), catalogue)?, (*era, proof.position));
            // Of two entries for a name the later holds, whichever edge shows it.
            if bound.is_none() {
                shared.withdrawals.note(name.id(), place);
            }
            let overtaken = shared.withdrawals.overtake(&name.id(), place);
            let bound = bound.filter(|_| !overtaken).ok_or(Fault::Refused(Refusal::NotFound))?;
            let bound = Arc::new(bound);
            let key = shared.keys.get(bound.key);
            // No proof shows that a binding is the latest, so this is only the edge's word.
            if key.is_revoked() {
                return Err(Fault::Refused(Refusal::Revoked));
            }
            shared.progress(Time::now(), bytes.len());
            Ok(Self { shared: shared.clone(), bound, key })
        });
        found.await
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

    /// Takes the name's latest binding, unless the operator has freed the name after a revocation
    /// and it now stands for other bytes.
    pub(crate) async fn find_again(
        &mut self,
        effort: &mut Effort<'_>,
        since: Time,
    ) -> Result<(), Error> {
        let found = match Self::find(effort, &self.bound.name, since).await {
            Err(_) if self.key.is_revoked() => return Err(Error::Revoked(self.bound.name.clone())),
            found => found?,
        };
        if !found.bound.same_content(&self.bound) {
            return Err(Error::Revoked(self.bound.name.clone()));
        }
        *self = found;
        Ok(())
    }
}
