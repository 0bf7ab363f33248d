//! Asking the origins how far their copies reach, and fetching one. Every method blocks.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::net::SocketAddr;
use std::path::Path;

use futures_util::future::join_all;
use ridgeline_control::{Identity, Link, LinkError, Purpose, dial, within};
use ridgeline_proof::catalogue::Head;
use ridgeline_proof::{Label, Member, PublicKey, Role, Seating};
use ridgeline_witness::LOG_COPIES_LEVEL;

use crate::copies::Milestone;
use crate::copies::message::{Description, Later, Request};
use crate::limits::{FETCHED_TAIL_BYTES_MAX, TRANSFER_TIMEOUT, install_timeout};
use crate::transfer::receive_file;

/// An origin, and what it has said. Every signature in that has been checked.
pub(super) struct Asked {
    pub(super) id: Label,
    pub(super) key: PublicKey,
    address: SocketAddr,
    /// Or why it has given none.
    pub(super) answer: Result<Description, String>,
}

/// A copy as it has arrived. Nothing of it has been checked.
pub(crate) struct Fetched {
    pub(crate) checkpoint: Milestone,
    pub(crate) image: File,
    pub(crate) tail: Vec<u8>,
}

/// Where to look for an origin. Its records may differ in both.
type Place = (Label, PublicKey, SocketAddr);

/// The origins that have been asked so far.
pub(super) struct Origins<'a> {
    identity: &'a Identity,
    passed_over: &'a [Label],
    tried: Vec<Place>,
    asked: BTreeMap<Label, Asked>,
}

impl<'a> Origins<'a> {
    pub(super) fn new(identity: &'a Identity, passed_over: &'a [Label]) -> Self {
        Self { identity, passed_over, tried: Vec::new(), asked: BTreeMap::new() }
    }

    pub(super) fn all(&self) -> impl Iterator<Item = &Asked> {
        self.asked.values()
    }

    pub(super) fn answers(&self) -> impl Iterator<Item = (&Asked, &Description)> {
        self.all().filter_map(|origin| Some((origin, origin.answer.as_ref().ok()?)))
    }

    /// Asks the origins among `members` and those of `seating`, and then any that the answers name.
    /// Says whether one of them was new.
    pub(super) fn ask<'m>(
        &mut self,
        members: impl IntoIterator<Item = &'m Member>,
        seating: Option<&Seating>,
    ) -> io::Result<bool> {
        let origins = members.into_iter().filter(|it| it.role == Role::Origin && !it.is_expelled());
        let listed = origins.filter_map(|it| Some((it.id.clone(), it.key, it.addresses.publish?)));
        let mut places = Vec::from_iter(listed.chain(seating.into_iter().flat_map(places_in)));
        let before = self.tried.len();
        loop {
            let first = self.tried.len();
            for place in places.drain(..) {
                let has_answered = self.asked.get(&place.0).is_some_and(|it| it.answer.is_ok());
                if !has_answered
                    && !self.tried.contains(&place)
                    && !self.passed_over.contains(&place.0)
                {
                    self.tried.push(place);
                }
            }
            if self.tried.len() == first {
                return Ok(first > before);
            }
            let describing = self.tried[first..].iter().map(|place| self.describe(place));
            for origin in run(join_all(describing))? {
                let seating = origin.answer.as_ref().ok().and_then(|it| it.seating.as_deref());
                places.extend(seating.into_iter().flat_map(places_in));
                if self.asked.get(&origin.id).is_none_or(|earlier| earlier.answer.is_err()) {
                    self.asked.insert(origin.id.clone(), origin);
                }
            }
        }
    }

    async fn describe(&self, (id, key, address): &Place) -> Asked {
        let anchor = self.identity.anchor();
        let answer = async {
            let mut link = self.open(*key, *address).await?;
            let mut description: Description =
                link.meter().while_moving(TRANSFER_TIMEOUT, link.call(&Request::Describe)).await?;
            description.end.iter().try_for_each(|end| end.check(anchor))?;
            description.seating.iter().try_for_each(|seating| seating.check(anchor))?;
            description.revocations.retain(|row| row.proved_revocation(anchor).is_some());
            Ok::<_, LinkError>(description)
        };
        let answer = answer.await.map_err(|error| error.to_string());
        Asked { id: id.clone(), key: *key, address: *address, answer }
    }

    /// The image waits in a nameless file in `folder`.
    pub(super) fn fetch(&self, origin: &Asked, folder: &Path) -> io::Result<Fetched> {
        let fetch = async {
            let mut link = self.open(origin.key, origin.address).await?;
            // It may first have to finish a checkpoint, and opens its logs.
            let checkpoint = within(6 * TRANSFER_TIMEOUT, link.call(&Request::Fetch)).await?;
            let image = receive_file(&mut link, folder).await?;
            let mut tail = Vec::new();
            let frames = receive_file(&mut link, folder).await?;
            frames.take(FETCHED_TAIL_BYTES_MAX).read_to_end(&mut tail)?;
            Ok::<_, LinkError>(Fetched { checkpoint, image, tail })
        };
        run(fetch)?.map_err(io::Error::other)
    }

    /// What each of those that have answered has followed after `catalogue`, if it says.
    pub(super) fn later_than(&self, catalogue: Head) -> io::Result<Vec<Option<Later>>> {
        let ask = async |(origin, description): (&Asked, &Description)| {
            let mut link = self.open(origin.key, origin.address).await.ok()?;
            // Its own number may be a thief's.
            let entries = description.heard?.catalogue_size.min(2 * catalogue.size);
            let patience = install_timeout(entries);
            tracing::info!("asking {} what came later. `--without` passes over it", origin.id);
            link.meter().while_moving(patience, link.call(&Request::Later(catalogue))).await.ok()
        };
        run(join_all(self.answers().map(&ask)))
    }

    /// To the publish port, which admits a replica on a new host too.
    async fn open(&self, key: PublicKey, address: SocketAddr) -> Result<Link, LinkError> {
        let link = dial(self.identity, address, Purpose::Raft).await?;
        if link.peer().member().is_none_or(|peer| peer.key != key) {
            return Err(LinkError::Stranger);
        }
        if link.level() < LOG_COPIES_LEVEL {
            return Err(io::Error::other("it runs version 0.5, which keeps no copy").into());
        }
        Ok(link)
    }
}

fn places_in(seating: &Seating) -> impl Iterator<Item = Place> {
    seating.origins.iter().filter_map(|it| Some((it.seat.id.clone(), it.seat.key, it.publish?)))
}

/// On a thread of its own, since the caller's may belong to a runtime.
pub(super) fn run<T: Send>(work: impl Future<Output = T> + Send) -> io::Result<T> {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
    let ended = std::thread::scope(|scope| scope.spawn(|| Ok(runtime()?.block_on(work))).join());
    ended.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
