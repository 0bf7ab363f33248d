//! The real client library and a core's rounds, and what they hold the registry to.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use ridgeline_control::{Identity, Link, LinkError, Purpose, dial, within};
use ridgeline_proof::testing::{TestKey, label, operator, secret};
use ridgeline_proof::{
    Binding, Hash, KeyId, Label, Member, Name, Nonce, Publisher, Receipt, Revocation, Seating,
    SignedSeating, Standing, Tables, Time, UploadId,
};
use ridgeline_registry_client::{Error, NameState, Refusal, RegistryClient};
use ridgeline_wire::follow::{
    CatalogueRequest, RoundReply, RoundRequest, SeatingReply, SeatingReport,
};
use tokio::time::sleep;

use crate::Tally;
use crate::hosts::{identity, publisher_identity};

const PATIENCE: Duration = Duration::from_secs(4);

/// What clients have been told.
#[derive(Default)]
pub struct Record {
    pub operations: Tally,
    pub violation: Option<String>,
    /// Tells the writers to stop.
    pub closing: bool,
    /// No witness can be heard sooner, so no local bulletin that rests on another's word is younger.
    pub shortest_round_trip: Duration,
    /// Each with when it was acknowledged.
    revoked: Vec<(KeyId, Time)>,
    /// Whether each name is live. One with a change that was never answered is left out.
    names: BTreeMap<Name, bool>,
    /// Each state, and from when on a client may have been told of it.
    sequences: Vec<(u64, Time)>,
}

impl Record {
    /// Takes note of the latest state that any replica may have acknowledged.
    pub fn reach(&mut self, sequence: u64) {
        if self.sequences.last().is_none_or(|&(last, _)| last < sequence) {
            self.sequences.push((sequence, Time::now()));
        }
    }
}

#[derive(Clone)]
pub struct Clients {
    pub record: Arc<Mutex<Record>>,
    operator: RegistryClient,
    studio: RegistryClient,
    origin: RegistryClient,
    key: Arc<TestKey>,
    /// The operator's latest records.
    replicas: Arc<Mutex<BTreeMap<Label, Member>>>,
    seating: Arc<Mutex<Seating>>,
}

impl Clients {
    pub fn new(replicas: &[Member], origin: &Member, is_far: bool) -> Self {
        let patience = if is_far { ridgeline_registry_client::limits::PATIENCE } else { PATIENCE };
        let key = Arc::new(TestKey::new("studio", 0));
        let addresses =
            Vec::from_iter(replicas.iter().filter_map(|replica| replica.addresses.publish));
        let seating = Arc::new(Mutex::new(Seating::of(None, 1, replicas)));
        let records = replicas.iter().map(|replica| (replica.id.clone(), replica.clone()));
        let replicas = Arc::new(Mutex::new(records.collect()));
        let client = |me| RegistryClient::new(me, addresses.clone()).with_patience(patience);
        let (operator, studio) =
            (client(Identity::operator(operator())), client(publisher_identity(&key)));
        Self {
            record: Arc::default(),
            operator,
            studio,
            origin: client(identity(origin)),
            key,
            replicas,
            seating,
        }
    }

    /// Opens the account, and then writes until the record is closing.
    pub async fn write(self, writer: u32) {
        let (name, group) = (label("studio"), label("main"));
        let account = Publisher {
            name,
            group,
            quota_bytes: u64::MAX,
            quota_names: u64::MAX,
            serial: 1,
            paywall: None,
            spread: Vec::new(),
            pool: Default::default(),
            salt: None,
        };
        while self.operator.set_publisher(operator().sign(&account)).await.is_err()
            || self.operator.grant(self.key.row.grant.clone()).await.is_err()
        {}
        for number in (writer << 16..).take_while(|_| !self.record.lock().closing) {
            let (kind, outcome) = match fastrand::u8(..4) {
                0 => ("revoke", self.revoke(number).await),
                1 => ("retire", self.retire().await),
                _ => ("commit", self.commit(number).await),
            };
            match outcome {
                Ok(()) => self.record.lock().operations.add(kind, 1),
                Err(Error::Unavailable { .. } | Error::Refused(Refusal::StaleReceipts)) => {
                    self.record.lock().operations.add("write failed", 1);
                }
                Err(error) => {
                    self.record.lock().violation = Some(format!("a {kind} was refused: {error}"));
                }
            }
            sleep(Duration::from_millis(fastrand::u64(..400))).await;
        }
    }

    async fn revoke(&self, number: u32) -> Result<(), Error> {
        let row = TestKey::new("studio", number + 1).row;
        self.operator.grant(row.grant).await?;
        self.operator.revoke(operator().sign(&Revocation { key: row.id })).await?;
        self.record.lock().revoked.push((row.id, Time::now()));
        Ok(())
    }

    /// The name is long, so that a narrow link holds its entry back.
    async fn commit(&self, number: u32) -> Result<(), Error> {
        let file = self.key.sign_file(&format!("/studio/{number:0900}"), b"x").file;
        let (bindings, upload) = (vec![Binding::clone(&file)], UploadId([1; 16]));
        let (challenge, hash) = (self.studio.challenge().await?, Receipt::hash_bindings(&bindings));
        let receipt = Receipt {
            weight: None,
            origin: label("origin-0"),
            incarnation: 0,
            upload,
            challenge,
            bindings: hash,
        };
        self.studio.commit(upload, bindings, vec![secret("origin-0").sign(&receipt)]).await?;
        self.record.lock().names.insert(file.name.clone(), true);
        Ok(())
    }

    async fn retire(&self) -> Result<(), Error> {
        let taken = self.record.lock().names.extract_if(.., |_, is_live| *is_live).next();
        let Some((name, _)) = taken else { return Ok(()) };
        self.studio.retire(std::slice::from_ref(&name)).await?;
        let is_live = fastrand::bool() && self.undo_as_the_hold_ends(&name).await?;
        self.record.lock().names.insert(name, is_live);
        Ok(())
    }

    /// Whether the undo came first. If it did, the end of the hold must leave the name alone.
    async fn undo_as_the_hold_ends(&self, name: &Name) -> Result<bool, Error> {
        let undo = async {
            sleep(Duration::from_millis(fastrand::u64(..20))).await;
            self.studio.restore(std::slice::from_ref(name)).await
        };
        let every_hold: Vec<_> = (0..1000).collect();
        let (undone, _) = tokio::join!(undo, self.origin.end_holds(&every_hold));
        let is_late = matches!(undone, Err(Error::Refused(Refusal::NotHeld(_))));
        self.record.lock().operations.add(if is_late { "undo too late" } else { "undo" }, 1);
        if is_late { Ok(false) } else { undone.map(|()| true) }
    }

    /// Takes one replica's vote away and gives it back, again and again.
    pub async fn change_voters(self, mut replicas: Vec<Member>) {
        while !self.record.lock().closing {
            let at = fastrand::usize(..replicas.len());
            for standing in [Standing::Draining, Standing::Active] {
                sleep(Duration::from_millis(fastrand::u64(..5000))).await;
                (replicas[at].standing, replicas[at].serial) = (standing, replicas[at].serial + 1);
                self.clone().set_member(replicas[at].clone()).await;
            }
        }
    }

    pub async fn set_member(self, replica: Member) {
        let seating = {
            let mut replicas = self.replicas.lock();
            replicas.insert(replica.id.clone(), replica.clone());
            let number = replicas.values().map(|replica| replica.serial).sum();
            let mut last = self.seating.lock();
            let next =
                Seating::of(None, number, replicas.values()).with_witnesses(&[], Some(&last));
            *last = next.succeeding(&last, Default::default(), &[]);
            SignedSeating::sign(&operator(), last.clone())
        };
        while let Err(Error::Unavailable { .. }) =
            self.operator.offer_seating(seating.clone()).await
        {}
        while self.operator.set_member(operator().sign(&replica)).await.is_err() {}
        self.record.lock().operations.add("change of voters", 1);
    }

    /// Plays the origin's part towards one replica, for ever. All calls share what is `stored`.
    pub async fn report_seatings(
        origin: Member,
        replica: SocketAddr,
        stored: Arc<Mutex<Option<SignedSeating>>>,
    ) {
        let origin = identity(&origin);
        let mut kept = None;
        loop {
            let report = async {
                let mut link = match kept.take() {
                    Some(link) => link,
                    None => dial(&origin, replica, Purpose::Catalogue).await?,
                };
                let report = SeatingReport { latest: stored.lock().clone(), is_stored: true };
                let reply: SeatingReply = link.call(&CatalogueRequest::Seating(report)).await?;
                if let Some(seating) = reply {
                    seating.replace_earlier(&mut stored.lock());
                }
                Ok::<_, LinkError>(link)
            };
            kept = within(PATIENCE, report).await.ok();
            sleep(ridgeline_follower::limits::SEATING_PAUSE_UNLEASED).await;
        }
    }

    /// Asks one replica for bulletins, for ever.
    pub async fn follow(self, core: Member, replica: SocketAddr, purpose: Purpose) {
        let (core, mut link) = (identity(&core), None);
        loop {
            let round = async {
                let open = match link.take() {
                    Some(link) => link,
                    None => dial(&core, replica, purpose).await?,
                };
                self.round(open).await
            };
            link = within(PATIENCE, round).await.ok();
            sleep(Duration::from_millis(fastrand::u64(100..900))).await;
        }
    }

    async fn round(&self, mut link: Link) -> Result<Link, LinkError> {
        let nonce = Nonce { value: Hash::of(&fastrand::u64(..).to_le_bytes()), drawn: Time::now() };
        let request =
            RoundRequest { nonce: nonce.value, have: Tables::default().head(), urgent: true };
        let Ok(round) = link.call::<_, RoundReply>(&request).await? else { return Ok(link) };
        let confirmed = match link.purpose() {
            Purpose::LocalRounds => round.attestation.check_local(&operator().public(), &nonce)?,
            _ => round.attestation.check(&operator().public(), &nonce)?,
        };
        let (bulletin, drawn) = (*confirmed.bulletin(), confirmed.drawn());
        let tables = Tables::default().apply(round.changes, &bulletin.tables)?;
        let rests_on_others = confirmed.certificate().is_some_and(|proof| proof.words.len() > 1);
        let is_revoked =
            |key| tables.is_revoked(key) || confirmed.revoked_keys().any(|one| one == key);
        let mut record = self.record.lock();
        record.operations.add(if confirmed.is_local() { "local round" } else { "round" }, 1);
        if confirmed.seating().is_none() {
            record.violation = Some("a bulletin has no certificate".into());
        } else if record.revoked.iter().any(|&(key, at)| at < drawn && !is_revoked(key)) {
            record.violation = Some("broke P4: a bulletin lacks an earlier revocation".into());
        } else if record.sequences.iter().any(|&(seen, at)| at < drawn && bulletin.sequence < seen)
            || rests_on_others
                && confirmed.is_local()
                && nonce.drawn - drawn < record.shortest_round_trip
        {
            record.violation = Some("broke P6: a bulletin is older than it claims".into());
        }
        Ok(link)
    }

    /// Checks that the registry takes a write, and has kept every one that it acknowledged.
    pub async fn read_back(self) -> Result<(), String> {
        let stuck = |error| format!("the healed registry does not work: {error}");
        self.revoke(u32::MAX - 1).await.map_err(stuck)?;
        let (names, live): (Vec<_>, Vec<_>) = self.record.lock().names.clone().into_iter().unzip();
        let states = self.operator.look_up(&names).await.map_err(stuck)?;
        let is_kept = |(state, is_live): (_, bool)| match state {
            NameState::Bound(_) => is_live,
            NameState::Retired(_) => !is_live,
            NameState::Unknown => false,
        };
        let kept = states.into_iter().zip(live).all(is_kept);
        kept.then_some(()).ok_or("broke P2: an acknowledged commit or retire is lost".into())
    }
}
