//! One publisher's upload link. The steps are those of [`ridgeline_upload`].

use std::collections::HashSet;
use std::future::ready;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use ridgeline_control::{Link, LinkError, LinkReader, LinkWriter};
use ridgeline_proof::{Binding, Challenge, GrantedKey, Hash, Publisher, Receipt, Time, UploadId};
use ridgeline_upload::limits::REQUEST_TREES_MAX;
use ridgeline_upload::{Offered, Put, Refused, Reply, Request, Success};
use ridgeline_wire::Refusal;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::limits::{REPLIES_PENDING_MAX, REVOKED_LINK_TIME, WORKING_INTERVAL};
use crate::pins::{may_use, pin_those_here};
use crate::quota::Charge;
use crate::store::{Arrival, Flaw, Incoming, Pin, TreeRow};
use crate::{Replica, questions, seal, transfer};

/// A reply that may still be waiting for the disk.
type Pending = BoxFuture<'static, Reply>;

pub async fn serve(replica: &Replica, mut link: Link, key: GrantedKey) -> Result<(), LinkError> {
    let id = key.id();
    let is_revoked = || replica.follower.view().is_some_and(|view| view.tables.is_revoked(id));
    if is_revoked() {
        link.take_only_short_frames();
    }
    let ((reader, writer), unanswered) = (link.split(), AtomicUsize::new(0));
    let (replies, pending) = mpsc::channel(REPLIES_PENDING_MAX);
    let (upload, resent, sealed, signed) = Default::default();
    let mut session = Session { replica, reader, key, upload, resent, sealed, signed };
    let reading = async {
        let replies = replies;
        loop {
            let request = session.reader.recv().await?;
            unanswered.fetch_add(1, Ordering::Relaxed);
            if !matches!(request, Request::Put(_)) {
                // Only puts overlap, so a publisher that reads no replies piles up no long ones.
                drop(replies.reserve_many(REPLIES_PENDING_MAX).await);
            }
            replies.send(session.handle(request).await?).await.or(Err(LinkError::Closed))?;
        }
    };
    let writing = write_replies(replica, writer, pending, &unanswered);
    let expelling = async {
        while !is_revoked() {
            sleep(REVOKED_LINK_TIME).await;
        }
        sleep(REVOKED_LINK_TIME).await;
        Err(LinkError::Stranger)
    };
    tokio::select! {
        biased;
        ended = expelling => ended,
        ended = writing => ended,
        ended = reading => ended,
    }
}

/// The operator may ask what publishers store, and free their unfinished uploads.
pub async fn serve_operator(replica: &Replica, mut link: Link) -> Result<(), LinkError> {
    loop {
        let reply = match link.recv().await? {
            Request::Offer { upload: None, trees, .. } => questions::lacking(replica, trees).await,
            Request::Manifest { name, root, offset } => {
                questions::manifest(replica, name, root, offset).await
            }
            Request::Unfinished { publisher, after } => {
                questions::unfinished(replica, publisher, after).await
            }
            request => account_for(replica, request).await,
        };
        link.send(&reply).await?;
    }
}

/// Sends each reply. While a request waits behind work that is moving, it says so now and then, and
/// the publisher can tell a busy origin from a stuck one.
async fn write_replies(
    replica: &Replica,
    mut writer: LinkWriter,
    mut pending: mpsc::Receiver<Pending>,
    unanswered: &AtomicUsize,
) -> Result<(), LinkError> {
    loop {
        let mut next = std::pin::pin!(async { Some(pending.recv().await?.await) });
        let reply = loop {
            let progress = replica.store.progress();
            if let Ok(reply) = timeout(WORKING_INTERVAL, &mut next).await {
                break reply.ok_or(LinkError::Closed)?;
            }
            if unanswered.load(Ordering::Relaxed) > 0 && replica.store.progress() != progress {
                writer.send(&Reply::Ok(Success::Working)).await?;
            }
        };
        if let Err(refused) = &reply {
            replica.metrics.refused(refused.into());
        }
        unanswered.fetch_sub(1, Ordering::Relaxed);
        writer.send(&reply).await?;
    }
}

async fn account_for(replica: &Replica, request: Request) -> Reply {
    let (Request::Stored(publisher) | Request::Abandon(publisher)) = &request else {
        return Err(Refused::NotAllowed);
    };
    replica.catch_up().await?;
    let (stored, publisher) =
        (replica.store.summary().usage_of(publisher).stored(), publisher.clone());
    if let Request::Abandon(_) = request {
        replica.blocking(move |replica| replica.abandon(&publisher)).await.map_err(disk)?;
    }
    Ok(Success::Stored(stored))
}

struct Session<'a> {
    replica: &'a Replica,
    reader: LinkReader,
    key: GrantedKey,
    upload: Option<UploadId>,
    /// The offered trees that another link was bringing. A weight includes them.
    resent: HashSet<Hash>,
    /// The hash of the bindings last sealed, and their trees.
    sealed: Option<(Hash, Vec<Hash>)>,
    /// The bindings of the last receipt.
    signed: Option<Hash>,
}

impl Session<'_> {
    async fn handle(&mut self, request: Request) -> Result<Pending, LinkError> {
        let reply = match request {
            Request::Put(put) => return self.put(put).await,
            Request::Offer { upload, serial, trees } => self.offer(upload, serial, trees).await,
            Request::Weigh { trees, bytes } => self.weigh(trees, bytes).await,
            Request::Seal(bindings) => self.seal(bindings).await,
            Request::Sign(challenge) => self.sign(challenge).await,
            Request::Hashes(roots) => self.hashes(roots).await,
            Request::Stored(_) | Request::Abandon(_) => self.own_account(request).await,
            Request::Manifest { name, root, offset } => match self.authorize().await {
                Ok(_) if self.key.may_sign(&name) => {
                    questions::manifest(self.replica, name, root, offset).await
                }
                other => Err(other.err().unwrap_or(Refused::NotAllowed)),
            },
            Request::Unfinished { .. } => Err(Refused::NotAllowed),
        };
        Ok(ready(reply).boxed())
    }

    /// Pins the offered trees that are here, and says what is needed for the rest.
    async fn offer(&mut self, upload: Option<UploadId>, serial: u64, trees: Vec<Offered>) -> Reply {
        check_count(trees.len())?;
        (self.upload, self.sealed) = (upload, None);
        let (account, pin) = (self.authorize().await?, self.pin().ok());
        if account.serial < serial {
            self.replica.follower.fresh().await.or(Err(Refused::Unavailable))?;
        }
        let roots: Vec<_> = trees.iter().map(|tree| tree.root).collect();
        let here = pin_those_here(self.replica, &self.key, &roots, pin).await?;
        self.resent.extend(roots);
        self.replica.retain_admitted(&account.name, &mut self.resent);
        let offer = move |replica: &Replica| {
            let need =
                |tree: &Offered| replica.store.need(&account.name, &tree.sketch, &tree.sources);
            let needs = trees.iter().zip(here).map(|(tree, here)| (!here).then(|| need(tree)));
            needs.map(Option::transpose).collect::<io::Result<_>>().map_err(disk)
        };
        self.replica.blocking(offer).await.map(Success::Lacking)
    }

    async fn weigh(&self, trees: u64, bytes: u64) -> Reply {
        self.check_quota(trees, (bytes, 0), &self.resent).await?;
        self.replica.store.check_room(bytes).map(|()| Success::Done).map_err(disk)
    }

    async fn check_quota(
        &self,
        trees: u64,
        bytes: (u64, u64),
        roots: &HashSet<Hash>,
    ) -> Result<Charge, Refused> {
        let account = self.authorize().await?;
        if let Ok(charge) = self.replica.check_quota(&account, &self.key, trees, bytes, roots) {
            return Ok(charge);
        }
        // The quota may just have been raised, or names retired.
        self.replica.catch_up().await?;
        self.replica.check_quota(&self.authorize().await?, &self.key, trees, bytes, roots)
    }

    async fn put(&mut self, put: Put) -> Result<Pending, LinkError> {
        let (root, bytes) = (put.root, put.sent.ranges.bytes() as usize);
        let (pin, charge) = match self.allow_put(&put).await {
            Ok(allowed) => allowed,
            Err(refused) => {
                // Closing with bytes unread would reset the link, and the refusal with it.
                transfer::receive(&mut self.reader, bytes, |_| Ok(())).await?;
                return Ok(ready(Err(refused)).boxed());
            }
        };
        let shared = put.layout.bytes();
        // A tree that borrows is put together beside the bytes that were sent.
        let room = shared + if bytes < shared { bytes } else { 0 };
        let room = self.replica.intake.admit(&self.key, room).await;
        let mut incoming = Incoming::new(put).ok_or(LinkError::Malformed)?;
        // A thief must not keep the owner's room after the revocation by sending slowly.
        let take = |piece: &[u8]| match self.replica.follower.may_use(Time::now(), self.key.id()) {
            Err(Refusal::Revoked) => Err(LinkError::Stranger),
            _ => {
                incoming.push(piece);
                Ok(())
            }
        };
        transfer::receive(&mut self.reader, bytes, take).await?;
        self.replica.metrics.origin_bytes_uploaded.inc_by(bytes as u64);
        let charge = match self.renew(charge, root, bytes as u64).await {
            Ok(charge) => charge,
            Err(refused) => return Ok(ready(Err(refused)).boxed()),
        };
        let written = self.replica.blocking(move |replica| {
            let _room = room;
            let record = replica.assemble(incoming).map_err(disk)?.map_err(|flaw| match flaw {
                Flaw::Mismatch => Refused::Mismatch(root),
                Flaw::Gone | Flaw::Suspect(_) => Refused::Lacking(root),
            })?;
            replica.metrics.origin_bytes_shared.inc_by((shared - bytes) as u64);
            replica.store.put(record, Arrival::Upload(pin)).map_err(disk)
        });
        // A task of its own, since the tree is stored even if the link ends first.
        let stored = tokio::spawn(async {
            written.await?.done().await.map_err(disk)?;
            charge.settle();
            Ok(Success::Done)
        });
        Ok(async { stored.await.unwrap_or(Err(Refused::Unavailable)) }.boxed())
    }

    async fn allow_put(&self, put: &Put) -> Result<(Pin, Charge), Refused> {
        if !put.layout.runs().iter().all(|run| self.key.may_sign(&run.name)) {
            return Err(Refused::NotAllowed);
        }
        let bytes = put.sent.ranges.bytes().into();
        let charge = self.check_quota(1, (bytes, bytes), &[put.root].into()).await?;
        Ok((self.pin()?, charge))
    }

    async fn renew(&self, charge: Charge, root: Hash, bytes: u64) -> Result<Charge, Refused> {
        match charge.has_lapsed(root, bytes).await.map_err(disk)? {
            true => self.check_quota(1, (bytes, bytes), &[root].into()).await,
            false => Ok(charge),
        }
    }

    async fn seal(&mut self, bindings: Vec<Binding>) -> Reply {
        self.sealed = None;
        let (_, pin, key) = (self.authorize().await?, self.pin()?, self.key.clone());
        let check_signatures = move |_: &Replica| {
            seal::check_signatures(&bindings, &key).map(|roots| (bindings, roots))
        };
        let (bindings, roots) = self.replica.blocking(check_signatures).await?;
        // Pinned first, so that no tree can be collected once it has been looked at.
        all_here(&roots, pin_those_here(self.replica, &self.key, &roots, Some(pin)).await?)?;
        let check_content = move |replica: &Replica| {
            for binding in &bindings {
                seal::check_content(binding, |root| outline(replica, root))?;
            }
            Ok::<_, Refused>(Receipt::hash_bindings(&bindings))
        };
        self.sealed = Some((self.replica.blocking(check_content).await?, roots));
        Ok(Success::Done)
    }

    async fn sign(&mut self, challenge: Challenge) -> Reply {
        let (_, Pin { upload, .. }) = (self.authorize().await?, self.pin()?);
        let (bindings, roots) = self.sealed.clone().ok_or_else(|| invalid("nothing is sealed"))?;
        // The last receipt was refused, perhaps by a restored registry that has yet to be heard of.
        if self.signed.replace(bindings) == Some(bindings) {
            self.replica.follower.fresh().await.or(Err(Refused::Unavailable))?;
        }
        // Read before the rows, so that a receipt from an index that is then lost dies with it.
        let incarnation = self.replica.incarnation().ok_or(Refused::Unavailable)?;
        let sign = move |replica: &Replica| {
            let rows = replica.store.rows(&roots).map_err(disk)?;
            let is_kept = |row: &TreeRow| row.intact().is_some() && row.is_pinned_by(upload);
            all_here(&roots, rows.iter().map(|row| row.as_ref().is_some_and(is_kept)))?;
            replica.metrics.origin_receipts.inc();
            let origin = replica.me.id.clone();
            let receipt = Receipt { origin, incarnation, upload, challenge, bindings };
            Ok(Success::Receipt(replica.follower.identity().secret().sign(&receipt)))
        };
        self.replica.blocking(sign).await
    }

    async fn hashes(&self, roots: Vec<Hash>) -> Reply {
        check_count(roots.len())?;
        self.authorize().await?;
        all_here(&roots, pin_those_here(self.replica, &self.key, &roots, None).await?)?;
        for &root in &roots {
            all_here(&[root], [may_use(self.replica, &self.key, root).await?])?;
        }
        let hashes = move |replica: &Replica| {
            roots.iter().map(|root| Ok(outline(replica, root)?.hashes.clone())).collect()
        };
        let hashes: Result<_, Refused> = self.replica.blocking(hashes).await;
        hashes.map(Success::Hashes)
    }

    /// A key that is limited to a folder may not give up the uploads of the publisher's other keys.
    async fn own_account(&self, request: Request) -> Reply {
        let own = self.authorize().await?.name;
        let is_allowed = match &request {
            Request::Abandon(publisher) => *publisher == own && self.key.folder().is_none(),
            other => matches!(other, Request::Stored(publisher) if *publisher == own),
        };
        if is_allowed { account_for(self.replica, request).await } else { Err(Refused::NotAllowed) }
    }

    fn pin(&self) -> Result<Pin, Refused> {
        let upload = self.upload.ok_or_else(|| invalid("an upload begins with an offer"))?;
        Ok(Pin { upload, key: Some(self.key.id()) })
    }

    /// The publisher's account, if the key is valid and this group stores its names.
    async fn authorize(&self) -> Result<Publisher, Refused> {
        match self.account() {
            // The key or the account may be newer than our last round.
            Err(Refused::NotAllowed) => {
                self.replica.follower.fresh().await.or(Err(Refused::Unavailable))?;
                self.account()
            }
            known => known,
        }
    }

    fn account(&self) -> Result<Publisher, Refused> {
        let follower = &self.replica.follower;
        follower.may_use(Time::now(), self.key.id()).map_err(|refusal| match refusal {
            Refusal::Revoked => Refused::Revoked,
            Refusal::Busy => Refused::NotAllowed,
            _ => Refused::Unavailable,
        })?;
        let view = follower.view().ok_or(Refused::Unavailable)?;
        let account = view.tables.publishers.get(self.key.publisher());
        account.filter(|it| it.group == self.replica.group).cloned().ok_or(Refused::NotAllowed)
    }
}

fn all_here(roots: &[Hash], here: impl IntoIterator<Item = bool>) -> Result<(), Refused> {
    let lacking = roots.iter().zip(here).find(|(_, here)| !here);
    lacking.map_or(Ok(()), |(root, _)| Err(Refused::Lacking(*root)))
}

/// A tree whose hashes cannot be read is marked as damaged, so that the next offer asks for it.
fn outline(replica: &Replica, root: &Hash) -> Result<seal::SharedOutline, Refused> {
    if let Ok(Some(outline)) = replica.store.outline(root, true) {
        return Ok(outline);
    }
    replica.recheck(root).map_err(disk)?;
    Err(Refused::Lacking(*root))
}

pub fn check_count(trees: usize) -> Result<(), Refused> {
    let too_many = || invalid(format_args!("a request may name {REQUEST_TREES_MAX} trees"));
    (trees <= REQUEST_TREES_MAX).then_some(()).ok_or_else(too_many)
}

pub fn invalid(why: impl ToString) -> Refused {
    Refused::Invalid(why.to_string())
}

pub fn disk(error: io::Error) -> Refused {
    Refused::Disk(error.to_string())
}
