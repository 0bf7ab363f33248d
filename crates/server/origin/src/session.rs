//! One publisher's upload link. The steps are those of [`ridgeline_upload`].

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use ridgeline_control::{Link, LinkError, LinkReader, LinkWriter};
use ridgeline_proof::{
    Binding, Challenge, GrantedKey, Hash, Label, PayloadHash, Receipt, Time, UploadId,
};
use ridgeline_upload::limits::REQUEST_TREES_MAX;
use ridgeline_upload::{Offered, Put, Ranges, Refused, Reply, Request, Success};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::limits::{OFFERED_KEPT_MAX, REPLIES_PENDING_MAX, REVOKED_LINK_TIME, WORKING_INTERVAL};
use crate::pins::{check_those_here, has_file_of, pin_those_here, read_rows};
use crate::pulling::Pull;
use crate::quota::Spared;
use crate::store::{Borrower, Pin, TreeRow, Wants, span};
use crate::under_way::Carried;
use crate::uploader::{Pending, Uploader, at_once, detached};
use crate::{Replica, building, handovers, purge, questions, seal, spool, transfer};

pub async fn serve(replica: &Replica, mut link: Link, key: GrantedKey) -> Result<(), LinkError> {
    let id = key.id();
    let is_revoked = || replica.follower.view().is_some_and(|view| view.tables.is_revoked(id));
    if is_revoked() {
        link.take_only_short_frames();
    }
    let ((reader, writer), unanswered) = (link.split(), AtomicUsize::new(0));
    let (replies, pending) = mpsc::channel(REPLIES_PENDING_MAX);
    let uploader = &Uploader { replica: replica.clone(), key };
    let (offered, sealed, signed) = Default::default();
    let key = &uploader.key;
    let upload = replica.under_way.add_link(key.publisher());
    let mut session = Session { replica, key, uploader, reader, upload, offered, sealed, signed };
    let reading = async {
        let replies = replies;
        loop {
            let request = session.reader.recv::<Request>().await?;
            unanswered.fetch_add(1, Ordering::Relaxed);
            if !matches!(request, Request::Put(_) | Request::Build { .. } | Request::Pull { .. }) {
                // Only trees overlap, so a publisher that reads no replies piles up no long ones.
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

/// The operator may ask what publishers store, free their unfinished uploads, and purge content.
pub async fn serve_operator(replica: &Replica, mut link: Link) -> Result<(), LinkError> {
    loop {
        let reply = match link.recv::<Request>().await? {
            Request::Offer { upload: None, trees, .. } => questions::lacking(replica, trees).await,
            Request::Manifest { name, root, offset } => {
                questions::manifest(replica, name, root, offset).await
            }
            Request::Purge { publisher, purged, after } => {
                purge::page(replica, publisher, purged, after).await
            }
            Request::Gaps { upload: None, roots } => match check_count(roots.len()) {
                Ok(()) => read_rows(replica, &roots).await.map(questions::gaps),
                Err(refused) => Err(refused),
            },
            Request::Keeps(names) => questions::keeps(replica, names).await,
            Request::Inherited { publisher, from } => {
                handovers::uncopied(replica, publisher, from).await
            }
            Request::Seating => Ok(Success::Seating(replica.follower.latest_seating())),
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
    let (publisher, abandon) = match request {
        Request::Stored(publisher) => (publisher, None),
        Request::Abandon(publisher) => (publisher, Some(Spared::Keep)),
        Request::AbandonSpared(publisher) => (publisher, Some(Spared::Delete)),
        _ => return Err(Refused::NotAllowed),
    };
    replica.catch_up().await?;
    let mut stored = replica.store.summary().usage_of(&publisher).stored();
    if let Some(spared) = abandon {
        // Until then, a tree that a restore spares may still pass for an upload.
        replica.until_compared().await?;
        let abandon = move |replica: &Replica| replica.abandon(&publisher, spared);
        let left = replica.blocking(abandon).await.map_err(disk)?;
        stored.unfinished_bytes = stored.unfinished_bytes.saturating_sub(left);
    }
    Ok(Success::Stored(stored))
}

struct Session<'a> {
    replica: &'a Replica,
    key: &'a GrantedKey,
    /// Those two together.
    uploader: &'a Uploader,
    reader: LinkReader,
    upload: Arc<Carried>,
    /// The bytes that were asked for of each tree of this upload. Another link may bring them first.
    offered: HashMap<Hash, u32>,
    /// The hash of the bindings last sealed, and the leaves that they need of each tree.
    sealed: Option<(Hash, BTreeMap<Hash, Ranges>)>,
    /// The bindings of the last receipt.
    signed: Option<Hash>,
}

impl Session<'_> {
    async fn handle(&mut self, request: Request) -> Result<Pending, LinkError> {
        self.upload.lock().iter_mut().for_each(|(_, asked)| *asked = Time::now());
        let reply = match request {
            Request::Put(put) => return self.put(put).await,
            Request::Build { put, parcel_bytes } => {
                let pin = self.pin();
                return building::begin(self.uploader, &mut self.reader, pin, (put, parcel_bytes))
                    .await;
            }
            Request::Pull { root, from, time_max } => match self.pull(root, from, time_max).await {
                Ok(pending) => return Ok(pending),
                Err(refused) => Err(refused),
            },
            Request::Ballast(_) => Ok(Success::Done),
            Request::Offer { upload, serial, trees } => self.offer(upload, serial, trees).await,
            Request::Weigh { trees, bytes } => self.weigh(trees, bytes).await,
            Request::Seal(bindings) => self.seal(bindings).await,
            Request::Sign(challenge) => self.sign(challenge).await,
            Request::Hashes(roots) => self.hashes(roots).await,
            Request::Stored(_) | Request::Abandon(_) => self.own_account(request).await,
            Request::Manifest { name, root, offset } => match self.uploader.authorize().await {
                Ok(_) if self.key.may_sign(&name) => {
                    questions::manifest(self.replica, name, root, offset).await
                }
                other => Err(other.err().unwrap_or(Refused::NotAllowed)),
            },
            Request::Gaps { upload, roots } => self.gaps(upload, roots).await,
            Request::Weight(roots) => match self.uploader.authorize().await {
                Ok(_) => self.replica.weight(self.key, roots).await,
                Err(refused) => Err(refused),
            },
            Request::Keeps(names) => match self.uploader.authorize().await {
                Ok(own) if names.iter().all(|name| name.publisher() == own.name) => {
                    questions::keeps(self.replica, names).await
                }
                other => Err(other.err().unwrap_or(Refused::NotAllowed)),
            },
            Request::Unused0
            | Request::Inherited { .. }
            | Request::Seating
            | Request::Purge { .. }
            | Request::AbandonSpared(_)
            | Request::Unused1
            | Request::Unused2
            | Request::Unused3 => Err(Refused::NotAllowed),
        };
        Ok(at_once(reply))
    }

    /// Pins the offered trees that are here, and says what is needed for the rest.
    async fn offer(&mut self, upload: Option<UploadId>, serial: u64, trees: Vec<Offered>) -> Reply {
        check_count(trees.len())?;
        self.begin(upload);
        let (account, pin) = (self.uploader.authorize().await?, self.pin().ok());
        if account.serial < serial {
            self.replica.follower.fresh().await.or(Err(Refused::Unavailable))?;
        }
        let roots: Vec<_> = trees.iter().map(|tree| tree.root).collect();
        let rows =
            pin_those_here(self.replica, self.key, &roots, pin.zip(Some(Wants::AllLeaves))).await?;
        let key = self.key.clone();
        let offer = move |replica: &Replica| {
            let borrower = Borrower::Key(&key);
            let need = |(tree, row): (&Offered, Option<TreeRow>)| match is_here(tree, row) {
                true => Ok(None),
                false => replica.store.need(borrower, &tree.sketch, &tree.sources).map(Some),
            };
            trees.iter().zip(rows).map(need).collect::<io::Result<Vec<_>>>().map_err(disk)
        };
        let needs = self.replica.blocking(offer).await?;
        for (root, need) in roots.into_iter().zip(&needs) {
            self.offered.remove(&root);
            if let Some(need) = need
                && upload.is_some()
                && self.offered.len() < OFFERED_KEPT_MAX
            {
                self.offered.insert(root, need.ranges.bytes());
            }
        }
        Ok(Success::Lacking(needs))
    }

    /// Makes the requests that follow part of `upload`.
    fn begin(&mut self, upload: Option<UploadId>) {
        let before =
            std::mem::replace(&mut *self.upload.lock(), upload.map(|id| (id, Time::now())));
        if before.map(|(id, _)| id) != upload {
            self.offered = HashMap::new();
        }
        self.sealed = None;
    }

    async fn gaps(&mut self, upload: Option<UploadId>, roots: Vec<Hash>) -> Reply {
        check_count(roots.len())?;
        self.begin(upload);
        self.uploader.authorize().await?;
        let rows = match upload {
            Some(_) => check_those_here(self.replica, self.key, &roots).await?,
            None => pin_those_here(self.replica, self.key, &roots, None).await?,
        };
        Ok(questions::gaps(rows))
    }

    async fn weigh(&self, trees: u64, bytes: u64) -> Reply {
        let weigh = async |account| {
            self.replica.check_room(&account, self.key, (trees, bytes), &self.offered).await
        };
        self.uploader.by_the_latest_quota(weigh).await?;
        self.replica.check_disk(self.key.publisher(), bytes).map(|()| Success::Done).map_err(disk)
    }

    async fn put(&mut self, put: Put) -> Result<Pending, LinkError> {
        let (uploader, bytes) = (self.uploader, put.sent.ranges.bytes());
        let allowed = async {
            uploader.check_names(&put.layout).await?;
            let charge = uploader.admit(put.root, bytes).await?;
            Ok((self.pin()?, charge))
        };
        let (pin, charge) = match allowed.await {
            Ok(allowed) => allowed,
            Err(refused) => {
                transfer::skip(&mut self.reader, bytes as usize).await?;
                return Ok(at_once(Err(refused)));
            }
        };
        let arrived = match spool::receive(uploader, &mut self.reader, put).await? {
            Ok(arrived) => arrived,
            Err(error) => return Ok(at_once(Err(disk(error)))),
        };
        self.replica.metrics.origin_bytes_uploaded.inc_by(bytes.into());
        Ok(detached(uploader.clone().store(arrived, pin, charge)))
    }

    async fn pull(&self, root: Hash, from: Label, time_max: Duration) -> Result<Pending, Refused> {
        let uploader = self.uploader.clone();
        let pull = Pull { uploader, pin: self.pin()?, root, from, time_max };
        let place = self.replica.intake.queue(self.key).await;
        Ok(detached(async move {
            let _place = place;
            pull.run().await
        }))
    }

    async fn seal(&mut self, bindings: Vec<Binding>) -> Reply {
        self.sealed = None;
        let (_, pin, key) = (self.uploader.authorize().await?, self.pin()?, self.key.clone());
        let check_signatures = move |_: &Replica| {
            seal::check_signatures(&bindings, &key).map(|needed| (bindings, needed))
        };
        let (bindings, needed) = self.replica.blocking(check_signatures).await?;
        let roots = Vec::from_iter(needed.keys().copied());
        // Pinned first, so that no tree can be collected once it has been looked at.
        let rows = pin_those_here(self.replica, self.key, &roots, Some((pin, Wants::SealedLeaves)))
            .await?;
        check_kept(&needed, rows, pin.upload)?;
        let check_content = move |replica: &Replica| {
            for binding in &bindings {
                seal::check_content(binding, |root| outline(replica, root))?;
            }
            Ok::<_, Refused>(Receipt::hash_bindings(&bindings))
        };
        self.sealed = Some((self.replica.blocking(check_content).await?, needed));
        Ok(Success::Done)
    }

    async fn sign(&mut self, challenge: Challenge) -> Reply {
        let (_, Pin { upload, .. }) = (self.uploader.authorize().await?, self.pin()?);
        let (bindings, needed) = self.sealed.clone().ok_or_else(|| invalid("nothing is sealed"))?;
        let mut counted_entries = self.replica.counted_entries();
        // The last receipt was refused, perhaps for an old weight, or by a restored registry that has
        // yet to be heard of.
        if self.signed.replace(bindings) == Some(bindings) {
            self.replica.follower.fresh().await.or(Err(Refused::Unavailable))?;
            if challenge.asks_for_weight() {
                counted_entries = self.replica.count_commits().await.unwrap_or(counted_entries);
            }
        }
        // Read before the rows, so that a receipt from an index that is then lost dies with it.
        let incarnation = self.replica.incarnation().ok_or(Refused::Unavailable)?;
        let is_new = self.replica.is_new();
        let key = self.key.clone();
        let sign = move |replica: &Replica| {
            let rows = replica.store.rows(&Vec::from_iter(needed.keys().copied())).map_err(disk)?;
            let mut weight = None;
            if challenge.asks_for_weight() {
                weight = Some((replica.weight_of(&key, rows.iter().flatten()), counted_entries));
            }
            check_kept(&needed, rows, upload)?;
            replica.metrics.origin_receipts.inc();
            let origin = replica.me.id.clone();
            let receipt = Receipt { origin, incarnation, upload, challenge, bindings, weight };
            let receipt = replica.follower.identity().secret().sign(&receipt);
            Ok(if is_new {
                Success::ReceiptOfNewOrigin(receipt)
            } else {
                Success::Receipt(receipt)
            })
        };
        self.replica.blocking(sign).await
    }

    async fn hashes(&self, roots: Vec<Hash>) -> Reply {
        check_count(roots.len())?;
        self.uploader.authorize().await?;
        let rows = pin_those_here(self.replica, self.key, &roots, None).await?;
        all_here(&roots, rows.iter().map(Option::is_some))?;
        let key = self.key.clone();
        let hashes = move |replica: &Replica| {
            roots.iter().map(|root| hashes_for(replica, &key, root)).collect()
        };
        let hashes: Result<_, Refused> = self.replica.blocking(hashes).await;
        hashes.map(Success::Hashes)
    }

    /// A key that is limited to a folder may not give up the uploads of the publisher's other keys.
    async fn own_account(&self, request: Request) -> Reply {
        let own = self.uploader.authorize().await?.name;
        let is_allowed = match &request {
            Request::Abandon(publisher) => *publisher == own && self.key.folder().is_none(),
            other => matches!(other, Request::Stored(publisher) if *publisher == own),
        };
        if is_allowed { account_for(self.replica, request).await } else { Err(Refused::NotAllowed) }
    }

    fn pin(&self) -> Result<Pin, Refused> {
        let (upload, _) =
            self.upload.lock().ok_or_else(|| invalid("an upload begins with an offer"))?;
        Ok(Pin { upload, key: Some(self.key.id()) })
    }
}

/// Whether nothing need be sent for an offered tree. An offer of no bytes is how a publisher of 0.3.1
/// asks about names that are bound already.
fn is_here(tree: &Offered, row: Option<TreeRow>) -> bool {
    row.is_some_and(|row| match tree.sketch.bytes() {
        0 => row.has(&row.leaves.bound()),
        _ => row.is_whole(),
    })
}

/// Checks that each tree's row has a good copy of the leaves that are needed, and keeps it for `upload`.
fn check_kept(
    needed: &BTreeMap<Hash, Ranges>,
    rows: Vec<Option<TreeRow>>,
    upload: UploadId,
) -> Result<(), Refused> {
    for ((root, leaves), row) in needed.iter().zip(rows) {
        if !row.is_some_and(|row| row.has(leaves) && row.is_pinned_by(upload)) {
            return Err(Refused::Lacking(*root));
        }
    }
    Ok(())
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

/// A tree's payload hashes, with zeros for the files that the key may not read. It must have one that it may.
fn hashes_for(
    replica: &Replica,
    key: &GrantedKey,
    root: &Hash,
) -> Result<Vec<PayloadHash>, Refused> {
    let mut hashes = outline(replica, root)?.hashes.clone();
    if key.folder().is_none() {
        return Ok(hashes);
    }
    let tree = replica.store.describe(root).map_err(disk)?;
    let layout = tree.map(|tree| tree.header.layout).filter(|layout| has_file_of(layout, key));
    for (run, leaves) in layout.ok_or(Refused::Lacking(*root))?.placed_runs() {
        if !key.may_sign(&run.name) {
            hashes[span(leaves)].fill(PayloadHash([0; 32]));
        }
    }
    Ok(hashes)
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
