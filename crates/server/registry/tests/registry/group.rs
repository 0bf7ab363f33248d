//! A group of replicas, with a core that exists only as a key, and three origins that only report seatings.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use parking_lot::Mutex;
use prometheus_client::encoding::text::encode;
use ridgeline_control::{Credential, Identity, Link, Purpose, dial};
use ridgeline_durable::if_present;
use ridgeline_metrics::Registry;
use ridgeline_proof::testing::{TestKey, label, member, operator, secret};
use ridgeline_proof::{
    Binding, Bulletin, Challenge, Era, EraPermit, EraRequest, Hash, Label, Member, Nonce,
    Publisher, Receipt, Revocation, Role, Seating, Signed, SignedSeating, Tables, Time, UploadId,
    era, random_bytes,
};
use ridgeline_registry::{Replica, Settings};
use ridgeline_registry_client::{
    Commit, Error, Query, Refusal, RegistryClient, Reply, Request, Terms,
};
use ridgeline_wire::follow::{
    CatalogueRequest, RoundReply, RoundRequest, SeatingReply, SeatingReport,
};
use tempfile::TempDir;
use tokio::task::JoinSet;

pub const UPLOAD: UploadId = UploadId([1; 16]);

pub struct Group {
    running: Vec<Option<(Replica, Registry)>>,
    founders: Vec<Member>,
    /// The operator's latest records of replicas, and the era that it has signed.
    signed: Mutex<(BTreeMap<Label, Member>, Option<Era>)>,
    /// What the origins have stored.
    pub origins_seating: Arc<Mutex<Option<SignedSeating>>>,
    origins: JoinSet<()>,
    /// Each group has its own 127.a.b.0/24, so that tests need not agree on ports.
    network: [u8; 2],
    _network_lock: std::net::TcpListener,
    scratch: TempDir,
    /// The first key of `studio`.
    pub key: TestKey,
}

impl Group {
    /// Starts the replicas, and adds the publisher `studio`.
    pub async fn start(replicas: usize) -> Self {
        // Many groups run in one process, which has 1,024 descriptors unless it asks for more.
        rlimit::increase_nofile_limit(u64::MAX).unwrap();
        let claim = |_| {
            let [a, b] = random_bytes();
            let lock = std::net::TcpListener::bind((Ipv4Addr::new(127, a, b, 254), 7000)).ok()?;
            (1..255).contains(&a).then_some(([a, b], lock))
        };
        let (network, _network_lock) = (0..100).find_map(claim).expect("port 7000 is taken");
        let mut group = Self {
            running: (0..8).map(|_| None).collect(),
            founders: Vec::new(),
            signed: Mutex::default(),
            origins_seating: Arc::default(),
            origins: JoinSet::new(),
            network,
            _network_lock,
            scratch: tempfile::tempdir().unwrap(),
            key: TestKey::new("studio", 0),
        };
        let others = ["origin-0", "origin-1", "origin-2", "core-0", "edge-0"].map(str::to_owned);
        let ids = (0..replicas).map(|at| format!("registry-{at}")).chain(others);
        group.founders = ids.map(|id| group.member(&id)).collect();
        let records = (0..replicas).map(|at| group.replica_record(at));
        group.signed.lock().0.extend(records.map(|record| (record.id.clone(), record)));
        group.start_origins();
        std::fs::write(group.path("permit"), "").unwrap();
        group.start_each(0..replicas);
        group.operator().set_publisher(account("studio", 1, u64::MAX)).await.unwrap();
        group.operator().grant(group.key.row.grant.clone()).await.unwrap();
        group.wait_until_healthy().await;
        group
    }

    /// The origins report to every replica that may run.
    pub fn start_origins(&mut self) {
        for origin in ["origin-0", "origin-1", "origin-2"] {
            for at in 0..self.running.len() {
                let replica = self.replica_record(at).addresses.control;
                let stored = self.origins_seating.clone();
                self.origins.spawn(report_seatings(
                    identity(&self.member(origin)),
                    replica,
                    stored,
                ));
            }
        }
    }

    pub fn stop_origins(&mut self) {
        self.origins.abort_all();
    }

    /// The seating in a replica's folder, which is as old as its seeds.
    pub fn seating_of_seeds(&self) -> SignedSeating {
        let replicas = self.founders.iter().filter(|seed| seed.role == Role::Registry);
        seating_of(None, replicas)
    }

    /// Signs a replica's next record, and the seating that follows from it.
    pub fn sign_record(&self, record: &Member) -> SignedSeating {
        let (records, era) = &mut *self.signed.lock();
        records.insert(record.id.clone(), record.clone());
        seating_of(*era, records.values())
    }

    /// Delivers both, as the operator's commands do.
    pub async fn set_replica(&self, record: &Member) {
        self.operator().offer_seating(self.sign_record(record)).await.unwrap();
        self.operator().set_member(operator().sign(record)).await.unwrap();
    }

    /// The operator's answer to a restore or a recovery.
    pub fn permit(&self) -> impl Fn(&EraRequest) -> std::io::Result<EraPermit> {
        |request| {
            let (records, signed_era) = &mut *self.signed.lock();
            let before = signed_era.map_or(0, |era| era.number).max(request.branch.era);
            *signed_era = Some(Era {
                number: era::after(before, request.draw),
                branch: request.branch,
                replica: request.replica.key,
            });
            let replicas = records.values().map(|record| operator().sign(record)).collect();
            Ok(EraPermit { seating: seating_of(*signed_era, records.values()), replicas })
        }
    }

    /// The first record of a node such as `origin-1`.
    pub fn member(&self, id: &str) -> Member {
        let (role, number) = id.split_once('-').unwrap();
        let (role, [a, b]): (Role, _) = (role.parse().unwrap(), self.network);
        let host = Ipv4Addr::new(127, a, b, 1 + 16 * role as u8 + number.parse::<u8>().unwrap());
        let mut member = member(id, role, SocketAddr::from((host, 7000)));
        member.addresses.publish = Some(SocketAddr::from((host, 7001)));
        member
    }

    pub fn replica_record(&self, at: usize) -> Member {
        self.member(&format!("registry-{at}"))
    }

    pub fn folder(&self, at: usize) -> PathBuf {
        self.path(&format!("registry-{at}"))
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    pub fn try_start(&mut self, at: usize) -> std::io::Result<()> {
        let members = self.founders.iter().map(|member| operator().sign(member)).collect();
        let (me, mut metrics) = (identity(&self.replica_record(at)), Registry::default());
        let permit = (at == 0).then(|| self.path("permit"));
        let settings = Settings { members, permit, seating: Some(self.seating_of_seeds()) };
        let replica = Replica::start(me, &self.folder(at), settings, &mut metrics)?;
        self.running[at] = Some((replica, metrics));
        Ok(())
    }

    pub fn start_each(&mut self, replicas: impl IntoIterator<Item = usize>) {
        replicas.into_iter().for_each(|at| self.try_start(at).unwrap());
    }

    pub fn crash(&mut self, replicas: impl IntoIterator<Item = usize>) {
        replicas.into_iter().for_each(|at| self.running[at] = None);
    }

    /// Crashes the replicas, and removes their seals.
    pub fn reboot(&mut self, replicas: impl IntoIterator<Item = usize>) {
        for at in replicas {
            self.crash([at]);
            let name = Hash::of(self.folder(at).canonicalize().unwrap().as_os_str().as_bytes());
            let user = rustix::process::geteuid().as_raw();
            std::fs::remove_file(format!("/dev/shm/ridgeline-{user}/{name}")).unwrap();
        }
    }

    /// Adds replicas to the seeds of every later start.
    pub fn seed(&mut self, replicas: impl IntoIterator<Item = usize>) {
        replicas.into_iter().for_each(|at| self.founders.push(self.replica_record(at)));
    }

    /// The seeds of every later start say that this replica is expelled.
    pub fn seed_expulsion(&mut self, at: usize) {
        let id = self.replica_record(at).id;
        let seed = self.founders.iter_mut().find(|seed| seed.id == id).unwrap();
        (seed.standing, seed.serial) = (ridgeline_proof::Standing::Expelled, seed.serial + 1);
    }

    /// Leaves the replica nothing but its identity, its seeds and their seating.
    pub fn wipe(&mut self, at: usize) {
        self.crash([at]);
        std::fs::remove_dir_all(self.folder(at)).unwrap();
    }

    pub fn replica(&self, at: usize) -> &Replica {
        &self.running[at].as_ref().expect("it runs").0
    }

    pub fn up(&self) -> Vec<usize> {
        (0..self.running.len()).filter(|&at| self.running[at].is_some()).collect()
    }

    /// One sample, such as `voters` or `requests_total{kind="round"}`.
    pub fn metric(&self, at: usize, series: &str) -> u64 {
        let (mut page, prefix) = (String::new(), format!("registry_{series} "));
        encode(&mut page, &self.running[at].as_ref().expect("it runs").1).unwrap();
        page.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok()).unwrap_or(0)
    }

    pub async fn wait_until_healthy(&self) {
        eventually(async || {
            self.up().iter().all(|&at| self.replica(at).health().is_ok()).then_some(())
        })
        .await;
    }

    pub async fn wait_for_voters(&self, voters: u64) {
        eventually(async || (self.metric(self.leader().await, "voters") == voters).then_some(()))
            .await;
    }

    pub fn client(&self, identity: Identity) -> RegistryClient {
        let replicas =
            self.up().into_iter().flat_map(|at| self.replica_record(at).addresses.publish);
        RegistryClient::new(identity, replicas.collect())
    }

    pub fn operator(&self) -> RegistryClient {
        self.client(Identity::operator(operator()))
    }

    pub fn publisher(&self, key: &TestKey) -> RegistryClient {
        self.client(key_identity(key))
    }

    /// Grants another key to a publisher that has an account.
    pub async fn grant(&self, publisher: &str, number: u32) -> TestKey {
        let key = TestKey::new(publisher, number);
        self.operator().grant(key.row.grant.clone()).await.unwrap();
        key
    }

    pub async fn revoke(&self, key: &TestKey) {
        self.operator().revoke(operator().sign(&Revocation { key: key.row.id })).await.unwrap();
    }

    /// Commits with receipts from two of the three origins.
    pub async fn commit(&self, key: &TestKey, bindings: &[Binding]) -> Result<(), Error> {
        let client = self.publisher(key);
        let challenge = client.challenge().await?;
        let receipts = ["origin-0", "origin-2"].map(|origin| receipt(origin, challenge, bindings));
        client.commit(UPLOAD, bindings.to_vec(), receipts.into()).await
    }

    /// A commit of `upload` with receipts from two of the three origins.
    pub async fn receipted(&self, upload: UploadId, bindings: &[Binding]) -> Commit {
        let challenge = self.operator().challenge().await.unwrap();
        let sign = |origin| {
            let unsigned = receipt(origin, challenge, bindings).peek_unverified().unwrap();
            secret(origin).sign(&Receipt { upload, ..unsigned })
        };
        Commit {
            upload,
            bindings: bindings.to_vec(),
            receipts: ["origin-0", "origin-2"].map(sign).into(),
        }
    }

    /// Commits names again that the operator has purged.
    pub async fn revive(&self, key: &TestKey, bindings: &[Binding]) {
        let client = self.publisher(key);
        let challenge = client.challenge().await.unwrap();
        let receipts = ["origin-0", "origin-2"].map(|origin| receipt(origin, challenge, bindings));
        let commit =
            Commit { upload: UPLOAD, bindings: bindings.to_vec(), receipts: receipts.into() };
        client
            .publish(commit, Terms { may_revive_purged: true, ..Terms::default() })
            .await
            .unwrap();
    }

    pub async fn publish(&self, name: &str) -> Binding {
        let binding = file(&self.key, name, name.as_bytes());
        let commit = || self.commit(&self.key, std::slice::from_ref(&binding));
        let clock = async || self.publisher(&self.key).challenge().await.unwrap().clock;
        let term = || self.up().into_iter().map(|at| self.metric(at, "term")).max();
        let (first_term, before) = (term(), clock().await);
        match commit().await {
            // An election voids the challenge, and a publisher must then get new receipts.
            Err(Error::Refused(ridgeline_registry_client::Refusal::StaleReceipts)) => {
                // Each replica's clock has a random number, which grows with the catalogue.
                let is_another_leader = clock().await.wrapping_sub(before) > u32::MAX.into();
                assert!(is_another_leader || term() > first_term, "there was no election");
                commit().await.unwrap()
            }
            outcome => outcome.unwrap(),
        }
        binding
    }

    /// Opens a link from `core-0`.
    pub async fn follow(&self, at: usize, purpose: Purpose) -> Link {
        let core = identity(&self.member("core-0"));
        dial(&core, self.replica_record(at).addresses.control, purpose).await.unwrap()
    }

    /// Runs one round at one replica, and checks all that comes back.
    pub async fn round(&self, at: usize) -> Option<(Bulletin, Tables)> {
        self.whole_round(at).await.map(|(bulletin, tables, _)| (bulletin, tables))
    }

    /// Also says whether its certificate has revocations that those tables lack.
    async fn whole_round(&self, at: usize) -> Option<(Bulletin, Tables, bool)> {
        let (nonce, request) = round_request();
        let round = self.ask_for_round(at, &request).await?.ok()?;
        let confirmed = round.attestation.check(&operator().public(), &nonce).unwrap();
        assert!(confirmed.seating().is_some());
        let bulletin = *confirmed.bulletin();
        let tables = Tables::default().apply(round.changes, &bulletin.tables).unwrap();
        Some((bulletin, tables, confirmed.certificate().is_some_and(|it| it.adds_revocations())))
    }

    /// `None` if the link fails, as it does while a replica starts over.
    async fn ask_for_round(&self, at: usize, request: &RoundRequest) -> Option<RoundReply> {
        let core = identity(&self.member("core-0"));
        let link = dial(&core, self.replica_record(at).addresses.control, Purpose::Rounds).await;
        link.ok()?.call(request).await.ok()
    }

    /// The first replica to sign a bulletin whose tables have all that its witnesses know of, and that round.
    pub async fn next_round(&self) -> (usize, Bulletin, Tables) {
        eventually(async || {
            for at in self.up() {
                if let Some((bulletin, tables, false)) = self.whole_round(at).await {
                    return Some((at, bulletin, tables));
                }
            }
            None
        })
        .await
    }

    /// The replica that answers requests itself.
    pub async fn leader(&self) -> usize {
        let leads = async |at: usize| {
            let address = self.replica_record(at).addresses.publish?;
            let link = dial(&Identity::operator(operator()), address, Purpose::Registry).await;
            let reply = link.ok()?.call(&Request::Query(Query::Challenge)).await.ok()?;
            matches!(reply, Reply::Answered(_)).then_some(at)
        };
        eventually(async || {
            join_all(self.up().into_iter().map(&leads)).await.into_iter().flatten().next()
        })
        .await
    }

    /// Asks for rounds for longer than two elections take.
    pub async fn assert_no_bulletins(&self) {
        self.assert_no_bulletins_from(self.up()).await;
    }

    pub async fn assert_no_bulletins_from(&self, replicas: impl AsRef<[usize]>) {
        let began = Instant::now();
        while began.elapsed() < Duration::from_millis(2500) {
            for &at in replicas.as_ref() {
                let reply = self.ask_for_round(at, &round_request().1).await;
                assert!(reply.expect("it answers").is_err(), "registry-{at} signed a bulletin");
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

fn seating_of<'a>(
    era: Option<Era>,
    replicas: impl Iterator<Item = &'a Member> + Clone,
) -> SignedSeating {
    let number = replicas.clone().map(|replica| replica.serial).sum();
    let mut seating = Seating::of(era, number, replicas.clone());
    let expelled = replicas.filter(|replica| replica.is_expelled());
    seating.departed = expelled.map(ridgeline_proof::Seat::of).collect();
    SignedSeating::sign(&operator(), seating)
}

async fn report_seatings(
    origin: Identity,
    replica: SocketAddr,
    stored: Arc<Mutex<Option<SignedSeating>>>,
) {
    loop {
        let mut link = dial(&origin, replica, Purpose::Catalogue).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
        while let Ok(open) = &mut link {
            let report = SeatingReport { latest: stored.lock().clone(), is_stored: true };
            match open.call::<_, SeatingReply>(&CatalogueRequest::Seating(report)).await {
                Ok(Some(seating)) if seating.check(origin.anchor()).is_ok() => {
                    seating.replace_earlier(&mut stored.lock());
                }
                Ok(_) => {}
                Err(error) => link = Err(error),
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

pub fn identity(member: &Member) -> Identity {
    let credential = Credential::Node(operator().sign(member));
    Identity::new(operator().public(), secret(member.id.as_str()), credential).unwrap()
}

pub fn key_identity(key: &TestKey) -> Identity {
    let credential = Credential::Publisher(key.row.grant.clone());
    Identity::new(operator().public(), key.secret.clone(), credential).unwrap()
}

pub fn account(name: &str, serial: u64, quota: u64) -> Signed<Publisher> {
    let (name, group) = (label(name), label("main"));
    operator().sign(&Publisher {
        name,
        group,
        quota_bytes: quota,
        quota_names: quota,
        serial,
        paywall: None,
        spread: Vec::new(),
        pool: Default::default(),
        salt: None,
    })
}

pub fn file(key: &TestKey, name: &str, bytes: &[u8]) -> Binding {
    Binding::clone(&key.sign_file(name, bytes).file)
}

/// Many names under one signed tree, in order. The registry never sees leaves.
pub fn files(key: &TestKey, prefix: &str, count: usize) -> Vec<Binding> {
    let model = file(key, prefix, b"x");
    let named =
        |at| Binding { name: model.name.join(&format!("{at:06}")).unwrap(), ..model.clone() };
    (0..count).map(named).collect()
}

pub fn receipt(origin: &str, challenge: Challenge, bindings: &[Binding]) -> Signed<Receipt> {
    let bindings = Receipt::hash_bindings(bindings);
    secret(origin).sign(&Receipt {
        weight: None,
        origin: label(origin),
        incarnation: 0,
        upload: UPLOAD,
        challenge,
        bindings,
    })
}

pub fn round_request() -> (Nonce, RoundRequest) {
    let nonce = Nonce { value: Hash(random_bytes()), drawn: Time::now() };
    (nonce, RoundRequest { nonce: nonce.value, have: Tables::default().head(), urgent: false })
}

pub fn is_revoked(tables: &Tables, key: &TestKey) -> bool {
    tables.keys.get(&key.row.id).unwrap().revocation.is_some()
}

#[track_caller]
pub fn refusal<T: std::fmt::Debug>(outcome: Result<T, Error>) -> Refusal {
    match outcome {
        Err(Error::Refused(refusal)) => refusal,
        other => panic!("expected a refusal, and got {other:?}"),
    }
}

pub fn copy_folder(from: &Path, to: &Path) {
    std::fs::create_dir_all(to).unwrap();
    for entry in std::fs::read_dir(from).unwrap().map(Result::unwrap) {
        if entry.path().is_dir() {
            copy_folder(&entry.path(), &to.join(entry.file_name()));
        } else {
            // A running replica may delete a file meanwhile, such as `served.partial`.
            if_present(std::fs::copy(entry.path(), to.join(entry.file_name()))).unwrap();
        }
    }
}

pub async fn eventually<T>(mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        if let Some(found) = attempt().await {
            return found;
        }
        assert!(Instant::now() < deadline, "timed out");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
