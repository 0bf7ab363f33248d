//! A publisher that speaks the upload protocol a step at a time, and records what it is promised.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::slice::from_ref;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use ridgeline_control::{Identity, Link, Purpose, dial};
use ridgeline_proof::testing::{TestKey, label, operator};
use ridgeline_proof::{
    Binding, Challenge, Member, Name, Publisher, Receipt, Revocation, Signed, Time, UploadId,
};
use ridgeline_registry_client::{Commit, Error, Refusal, RegistryClient, Terms};
use ridgeline_upload::{Need, Offered, Purged, Put, Refused, Reply, Request, Success};
use tokio::time::{sleep, timeout};

use super::title::Title;
use crate::Tally;
use crate::hosts::{HOLD, millis, publisher_identity};

/// How long one origin may take over one upload.
const PATIENCE: Duration = Duration::from_secs(4);

/// What the studio has been told.
#[derive(Default)]
pub struct Record {
    pub operations: Tally,
    /// What a majority of the origins must have: for good, or until its hold may end.
    pub kept: BTreeMap<Name, (Title, Option<Time>)>,
    /// The files whose bytes must leave every disk, though their trees stay.
    pub erased: Vec<Title>,
    /// Every name that was ever committed.
    published: BTreeSet<Name>,
}

/// An upload that may still be committed.
pub struct Upload {
    pub id: UploadId,
    title: Title,
    receipts: Vec<Signed<Receipt>>,
}

#[derive(Clone)]
pub struct Studio {
    pub record: Arc<Mutex<Record>>,
    /// The key that is never revoked.
    pub key: TestKey,
    operator: RegistryClient,
    registry: SocketAddr,
    origins: Vec<SocketAddr>,
}

impl Studio {
    /// `members` are the registry and then the origins.
    pub fn new(members: &[Member]) -> Self {
        let mut addresses = members.iter().filter_map(|member| member.addresses.publish);
        let registry = addresses.next().expect("there is a registry");
        let operator = RegistryClient::new(Identity::operator(operator()), vec![registry]);
        let (record, key) = (Arc::default(), TestKey::new("studio", 0));
        Self { record, key, operator, registry, origins: addresses.collect() }
    }

    pub async fn open_account(&self) -> Result<(), Error> {
        let (name, group) = (label("studio"), label("main"));
        let account = Publisher {
            name,
            group,
            quota_bytes: 1 << 40,
            quota_names: 1 << 20,
            serial: 1,
            paywall: None,
            spread: Vec::new(),
            pool: Default::default(),
            salt: None,
        };
        self.operator.set_publisher(operator().sign(&account)).await?;
        self.grant(&self.key).await
    }

    pub async fn grant(&self, key: &TestKey) -> Result<(), Error> {
        self.operator.grant(key.row.grant.clone()).await
    }

    pub async fn revoke(&self, key: &TestKey) -> Result<(), Error> {
        self.operator.revoke(operator().sign(&Revocation { key: key.row.id })).await?;
        self.count("revoke");
        Ok(())
    }

    /// Gets receipts. Now and then one origin of several is left to repair itself.
    pub async fn upload(&self, title: &Title) -> Result<Upload, Error> {
        let id = UploadId(fastrand::u128(..).to_le_bytes());
        let challenge = self.client(&title.key).challenge().await?;
        let mut origins = self.origins.clone();
        if origins.len() > 1 && fastrand::bool() {
            origins.remove(fastrand::usize(..origins.len()));
        }
        let send = |origin| timeout(PATIENCE, self.send(origin, id, title, challenge));
        let receipts = join_all(origins.into_iter().map(send)).await;
        let receipts = receipts.into_iter().flatten().flatten().collect();
        Ok(Upload { id, title: title.clone(), receipts })
    }

    async fn send(
        &self,
        origin: SocketAddr,
        upload: UploadId,
        title: &Title,
        challenge: Challenge,
    ) -> Option<Signed<Receipt>> {
        let link =
            &mut dial(&publisher_identity(&title.key), origin, Purpose::Upload).await.ok()?;
        let Put { root, sketch, sent: whole, .. } = title.put.clone();
        let trees = vec![Offered { root, sketch, sources: Vec::new() }];
        let offer = Request::Offer { upload: Some(upload), serial: 1, trees };
        let Success::Lacking(mut needs) = ask(link, &offer, &[]).await?.ok()? else { return None };
        if let Some(need) = needs.pop()? {
            self.count(if need == whole { "tree sent whole" } else { "tree that borrows" });
            // What it would borrow may go meanwhile.
            sleep(millis(0..400)).await;
            if let Err(Refused::Lacking(_)) = put(link, title, need).await? {
                self.count("borrowed bytes had gone");
                put(link, title, whole).await?.ok()?;
            }
        } else {
            self.count("tree already there");
        }
        let seal = Request::Seal(vec![Binding::clone(&title.file)]);
        ask(link, &seal, &[]).await?.ok()?;
        match ask(link, &Request::Sign(challenge), &[]).await? {
            Ok(Success::Receipt(receipt)) => Some(receipt),
            _ => None,
        }
    }

    /// Returns whether it was acknowledged.
    pub async fn commit(&self, Upload { id, title, receipts }: Upload) -> Result<bool, Error> {
        use Refusal::{Aborted, KeyRevoked, StaleReceipts, TooFewReceipts};
        let binding = Binding::clone(&title.file);
        let commit = Commit { upload: id, bindings: vec![binding], receipts };
        let terms = Terms { may_revive_purged: true, ..Terms::default() };
        match self.client(&title.key).publish(commit, terms).await {
            Err(Error::Refused(
                why @ (Aborted | KeyRevoked(_) | StaleReceipts | TooFewReceipts { .. }),
            )) => {
                self.count(&format!("commit refused: {}", <&str>::from(why)));
                return Ok(false);
            }
            outcome => outcome?,
        }
        self.keep(&title, None, "commit");
        Ok(true)
    }

    pub async fn abort(&self, upload: UploadId) -> Result<(), Error> {
        self.client(&self.key).abort(upload).await.map(|()| self.count("abort"))
    }

    /// As `publisher abort-uploads` does, which also hits the uploads of other races.
    pub async fn abort_all(&self) {
        let abandon = async |&origin: &SocketAddr| {
            let mut link = dial(self.operator.identity(), origin, Purpose::Upload).await.ok()?;
            ask(&mut link, &Request::Abandon(label("studio")), &[]).await
        };
        let _ = timeout(PATIENCE, join_all(self.origins.iter().map(abandon))).await;
        self.count("abort-uploads");
    }

    /// As `retire --now` does after the purge, until all origins say at once that nothing is left.
    pub async fn erase_copies(&self, title: &Title) {
        let purged = Purged {
            file_names: Vec::new(),
            files: vec![(title.file.name.clone(), title.file.digest)],
            folders: Vec::new(),
        };
        let request = Request::Purge { publisher: label("studio"), purged, after: None };
        let ask_once = async |origin| {
            let mut link = dial(self.operator.identity(), origin, Purpose::Upload).await.ok()?;
            ask(&mut link, &request, &[]).await
        };
        let is_done = async |&origin: &SocketAddr| {
            matches!(
                timeout(PATIENCE, ask_once(origin)).await,
                Ok(Some(Ok(Success::Kept { why: None, .. })))
            )
        };
        while join_all(self.origins.iter().map(is_done)).await.contains(&false) {
            sleep(millis(300..700)).await;
        }
    }

    /// Notes that no name has these bytes any more.
    pub fn expect_erased(&self, title: &Title) {
        self.record.lock().erased.push(title.clone());
        self.count("erased from a shared tree");
    }

    pub async fn retire(&self, title: &Title) -> Result<(), Error> {
        self.keep(title, Some(Time::now() + HOLD), "retire");
        self.client(&self.key).retire(from_ref(&title.file.name)).await
    }

    pub async fn undo_retire(&self, title: &Title) -> Result<(), Error> {
        match self.client(&self.key).restore(from_ref(&title.file.name)).await {
            Err(Error::Refused(Refusal::NotHeld(_))) => self.count("undo too late"),
            outcome => outcome.map(|()| self.keep(title, None, "undo"))?,
        }
        Ok(())
    }

    pub async fn retire_now(&self, title: &Title) -> Result<(), Error> {
        let name = &title.file.name;
        self.record.lock().kept.remove(name);
        self.operator.purge(from_ref(name)).await.map(|()| self.count("retire now"))
    }

    pub async fn retire_everything(&self) -> Result<(), Error> {
        self.record.lock().kept.clear();
        let names = Vec::from_iter(self.record.lock().published.clone());
        self.operator.purge(&names).await
    }

    fn client(&self, key: &TestKey) -> RegistryClient {
        RegistryClient::new(publisher_identity(key), vec![self.registry])
    }

    fn keep(&self, title: &Title, until: Option<Time>, operation: &str) {
        let (mut record, name) = (self.record.lock(), &title.file.name);
        record.kept.insert(name.clone(), (title.clone(), until));
        record.published.insert(name.clone());
        record.operations.add(operation, 1);
    }

    pub fn count(&self, operation: &str) {
        self.record.lock().operations.add(operation, 1);
    }
}

async fn put(link: &mut Link, title: &Title, sent: Need) -> Option<Reply> {
    let part = |range: std::ops::Range<u32>| &title.payloads[range.start as _..range.end as _];
    let payloads = sent.ranges.iter().map(part).collect::<Vec<_>>().concat();
    ask(link, &Request::Put(Put { sent, ..title.put.clone() }), &payloads).await
}

/// `None` if the link fails.
async fn ask(link: &mut Link, request: &Request, payloads: &[u8]) -> Option<Reply> {
    link.send(request).await.ok()?;
    if !payloads.is_empty() {
        link.send_bytes(payloads).await.ok()?;
    }
    loop {
        match link.recv().await.ok()? {
            Ok(Success::Working) => {}
            reply => return Some(reply),
        }
    }
}
