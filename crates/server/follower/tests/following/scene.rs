//! A registry's state, parents that pass it on as well as they are told to, and their child.

use std::net::SocketAddr;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use ridgeline_control::{Admission, Credential, Identity, Link, LinkError, Listener, Purpose};
use ridgeline_follower::{Catalogue, Follower, Observer};
use ridgeline_proof::catalogue::compaction::SignedCompaction;
use ridgeline_proof::catalogue::withdrawals::SignedWithdrawals;
use ridgeline_proof::catalogue::{Cosignature, Cosignatures, Entry};
use ridgeline_proof::testing::{
    TestKey, bulletin, member, name, operator, replica, seating, secret,
};
use ridgeline_proof::{
    Attestation, Binding, Bulletin, KeyId, Member, NoncePath, Record, Role, Seat, Seating,
    SignedSeating, Tables, codec,
};
use ridgeline_wire::follow::{
    BindingsReply, CatalogueRequest, Elsewhere, PageRequest, Round, RoundReply, RoundRequest,
    SeatingReply, SparseReply, WithdrawalsReply,
};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep};

const ANY_PORT: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 0);
const TICK: Duration = Duration::from_millis(50);

/// What one replica says.
pub struct State {
    pub signer: Member,
    pub era: u64,
    pub sequence: u64,
    pub tables: Tables,
    pub catalogue: Catalogue,
    pub compaction: Option<SignedCompaction>,
    /// The seating that it certifies under, and the other replicas that sign. With none, the
    /// signer has the only seat.
    pub seats: Option<(SignedSeating, Vec<usize>)>,
    /// Whether its bulletins have a certificate at all.
    pub is_certified: bool,
    /// The other replicas that sign its withdrawals and compactions.
    pub cosigners: Vec<usize>,
    _folder: TempDir,
}

impl State {
    pub fn cosign(&self, statement: &impl Record) -> Option<Cosignatures> {
        let sign = |&at: &usize| Cosignature::sign(&secret(replica(at).id.as_str()), statement);
        Some(Cosignatures(self.cosigners.iter().map(sign).collect()))
    }
}

#[derive(Clone)]
pub struct Registry(Arc<Mutex<State>>);

impl Registry {
    pub fn new() -> Self {
        // A test has dozens of links, and all run at once.
        rlimit::increase_nofile_limit(u64::MAX).unwrap();
        let folder = scratch();
        let mut tables = Tables::default();
        tables.keys = tables.keys.with(key().row).unwrap();
        Self(Arc::new(Mutex::new(State {
            signer: member("registry-0", Role::Registry, ANY_PORT),
            era: 1,
            sequence: 0,
            tables,
            catalogue: Catalogue::open(&folder.path().join("catalogue")).unwrap(),
            compaction: None,
            seats: None,
            is_certified: true,
            cosigners: Vec::new(),
            _folder: folder,
        })))
    }

    /// The state, for a change.
    pub fn change(&self) -> MutexGuard<'_, State> {
        let mut state = self.0.lock();
        state.sequence += 1;
        state
    }

    /// Begins the next era with these tables.
    pub fn restore(&self, tables: Tables) {
        let mut state = self.change();
        (state.tables, state.era) = (tables, ridgeline_proof::era::after(state.era, 0));
    }

    pub fn list(&self, member: &Member) {
        let tables = &mut self.change().tables;
        tables.members = tables.members.with(member.clone()).unwrap();
    }

    /// Binds the names with these numbers, at about 200 bytes each. Gives the catalogue's size.
    pub fn publish(&self, numbers: Range<u64>) -> u64 {
        self.publish_under("/fern", numbers)
    }

    pub fn publish_under(&self, folder: &str, numbers: Range<u64>) -> u64 {
        let model = key().sign_file("/fern/model", b"bytes").file;
        let bind =
            |n| Entry::Bind(Binding { name: name(&format!("{folder}/{n}")), ..(*model).clone() });
        let entries = Vec::from_iter(numbers.map(|number| codec::encode(&bind(number)).into()));
        let state = self.change();
        state.catalogue.append(&entries).unwrap();
        state.catalogue.size()
    }

    /// Retires the names with these numbers.
    pub fn retire(&self, numbers: Range<u64>) {
        self.retire_under("/fern", numbers);
    }

    pub fn retire_under(&self, folder: &str, numbers: Range<u64>) {
        let retire = |n| codec::encode(&Entry::Retire(name(&format!("{folder}/{n}")))).into();
        self.change().catalogue.append(&Vec::from_iter(numbers.map(retire))).unwrap();
    }

    fn withdrawals(&self, PageRequest { from, size }: PageRequest) -> WithdrawalsReply {
        let state @ State { signer, catalogue, .. } = &*self.0.lock();
        let signer = (&secret(signer.id.as_str()), operator().sign(signer));
        let withdrawals = catalogue.withdrawals(from, size).ok()?;
        Some(SignedWithdrawals::sign(signer, &withdrawals).with(state.cosign(&withdrawals)))
    }

    fn round(&self, RoundRequest { nonce, have, .. }: RoundRequest) -> Round {
        let State { signer, era, sequence, tables, catalogue, seats, is_certified, .. } =
            &*self.0.lock();
        let (era, catalogue) = (*era, catalogue.head());
        let bulletin = Bulletin { era, catalogue, ..bulletin(nonce, *sequence, tables) };
        let alone =
            Seating { seats: vec![Seat::of(signer)], ..Seating::clone(&seating(era, 1, &[])) };
        let (seating, others) =
            seats.clone().unwrap_or((SignedSeating::sign(&operator(), alone), Vec::new()));
        let others = others.into_iter().map(|at| secret(replica(at).id.as_str()));
        let keys = Vec::from_iter(others.chain([secret(signer.id.as_str())]));
        let certificate = ridgeline_proof::testing::certificate(&bulletin, &seating, &keys);
        let attestation = Attestation {
            certificate: Some(certificate.into()).filter(|_| *is_certified),
            bulletin: secret(signer.id.as_str()).sign(&bulletin),
            replica: operator().sign(signer),
            path: NoncePath::default(),
        };
        Round { attestation, changes: tables.changes_since(&have) }
    }
}

/// A folder in memory. A busy disk could take longer over a sync than a node waits for one.
pub fn scratch() -> TempDir {
    tempfile::tempdir_in("/dev/shm").unwrap()
}

pub fn key() -> TestKey {
    TestKey::new("fern", 0)
}

/// How a parent behaves. The default is honest and near.
#[derive(Clone, Copy, Default)]
pub struct Conduct {
    pub refuses_rounds: bool,
    /// How long it keeps each request for a page.
    pub page_delay: Duration,
    /// It gives no page that begins before this entry, unless that is in a gap of the request.
    pub pages_from: u64,
    /// How long it keeps each question about withdrawals.
    pub withdrawals_delay: Duration,
    /// Bytes a second on each link from it.
    pub rate: Option<u32>,
}

#[derive(Clone)]
pub struct Parent {
    pub member: Member,
    registry: Arc<Mutex<Registry>>,
    teller: Arc<Mutex<Option<Registry>>>,
    conduct: Arc<Mutex<Conduct>>,
    pages_asked: Arc<AtomicU32>,
    pub bindings_asked: Arc<AtomicU32>,
}

impl Parent {
    /// Starts a parent, and puts it in the table of members.
    pub async fn start(id: &str, role: Role, registry: &Registry) -> Self {
        let path = TcpListener::bind(ANY_PORT).await.unwrap();
        let parent = Self {
            member: member(id, role, path.local_addr().unwrap()),
            registry: Arc::new(Mutex::new(registry.clone())),
            teller: Arc::default(),
            conduct: Arc::default(),
            pages_asked: Arc::default(),
            bindings_asked: Arc::default(),
        };
        registry.list(&parent.member);
        let (mut listener, server) = (listen(&parent.member).await, parent.clone());
        tokio::spawn(async move {
            loop {
                tokio::select! {
                    link = listener.accept() => drop(tokio::spawn(server.clone().answer(link))),
                    Ok((child, _)) = path.accept() => {
                        tokio::spawn(server.clone().carry(child, listener.local_addr()));
                    }
                }
            }
        });
        parent
    }

    pub fn conduct(&self) -> MutexGuard<'_, Conduct> {
        self.conduct.lock()
    }

    /// From now on it passes on what this registry says.
    pub fn follow(&self, registry: &Registry) {
        *self.registry.lock() = registry.clone();
    }

    /// From now on it takes withdrawals, and nothing else, from this registry.
    pub fn take_withdrawals_from(&self, registry: &Registry) {
        *self.teller.lock() = Some(registry.clone());
    }

    pub fn pages_asked(&self) -> u32 {
        self.pages_asked.load(Ordering::Relaxed)
    }

    async fn carry(self, mut child: TcpStream, port: SocketAddr) -> std::io::Result<()> {
        let mut parent = TcpStream::connect(port).await?;
        child.set_nodelay(true).and(parent.set_nodelay(true))?;
        let ((mut asks, mut down), (mut answers, mut up)) = (child.split(), parent.split());
        let answer = async {
            let mut buffer = vec![0; 64 << 10];
            while let length @ 1.. = answers.read(&mut buffer).await? {
                let rate = self.conduct().rate;
                for piece in buffer[..length].chunks(2048) {
                    down.write_all(piece).await?;
                    if let Some(rate) = rate {
                        sleep(Duration::from_secs(piece.len() as u64) / rate).await;
                    }
                }
            }
            Ok(())
        };
        tokio::select! {
            ended = answer => ended,
            ended = tokio::io::copy(&mut asks, &mut up) => ended.map(drop),
        }
    }

    async fn answer(self, mut link: Link) -> Result<(), LinkError> {
        loop {
            let request = link.recv_bytes().await?;
            let (conduct, registry) = (*self.conduct(), self.registry.lock().clone());
            let reply = match link.purpose() {
                Purpose::Catalogue => match codec::decode(&request)? {
                    CatalogueRequest::Page(it) => {
                        self.pages_asked.fetch_add(1, Ordering::Relaxed);
                        sleep(conduct.page_delay).await;
                        let from = it.positions.start;
                        let catalogue = &registry.0.lock().catalogue;
                        let page = catalogue.sparse_page(it.positions, &it.gaps, it.size);
                        let first = it.gaps.first().filter(|gap| gap.start == from);
                        let is_given = first.map_or(from, |gap| gap.end) >= conduct.pages_from;
                        let page = page.ok().filter(|_| is_given);
                        codec::encode::<SparseReply>(&page.ok_or_else(Elsewhere::default))
                    }
                    CatalogueRequest::Compaction { .. } => codec::encode(
                        &registry.0.lock().compaction.as_ref().map(SignedCompaction::first_page),
                    ),
                    CatalogueRequest::Gaps { skipped, .. } => codec::encode(
                        registry.0.lock().compaction.as_ref().unwrap().page_from(skipped),
                    ),
                    CatalogueRequest::Replicas => unreachable!("only version 0.3.1 asks"),
                    CatalogueRequest::Seating(_) => codec::encode::<SeatingReply>(&None),
                    CatalogueRequest::Withdrawals(it) => {
                        sleep(conduct.withdrawals_delay).await;
                        let teller = self.teller.lock().clone().unwrap_or(registry);
                        codec::encode(&teller.withdrawals(it))
                    }
                    CatalogueRequest::Bindings(it) => {
                        self.bindings_asked.fetch_add(1, Ordering::Relaxed);
                        let teller = self.teller.lock().clone().unwrap_or(registry);
                        let catalogue = &teller.0.lock().catalogue;
                        codec::encode(&BindingsReply(catalogue.prove_bindings(&it.names, it.size)))
                    }
                },
                _ if conduct.refuses_rounds => {
                    codec::encode::<RoundReply>(&Err(Elsewhere::default()))
                }
                _ => codec::encode::<RoundReply>(&Ok(registry.round(codec::decode(&request)?))),
            };
            link.send_bytes(&reply).await?;
        }
    }
}

async fn listen(member: &Member) -> Listener {
    let (everyone, metrics) = (Admission::members(|_| true), &mut Default::default());
    Listener::bind(ANY_PORT, identity(member), everyone, metrics).await.unwrap()
}

fn identity(member: &Member) -> Identity {
    let credential = Credential::Node(operator().sign(member));
    Identity::new(operator().public(), secret(member.id.as_str()), credential).unwrap()
}

/// Two cores of one registry, in the order in which [`Child::edge`] prefers them.
pub async fn two_cores(registry: &Registry) -> [Parent; 2] {
    let mut cores = [
        Parent::start("core-0", Role::Core, registry).await,
        Parent::start("core-1", Role::Core, registry).await,
    ];
    let first = ridgeline_follower::rank(b"edge-0", cores.iter().map(|it| &it.member))[0].clone();
    cores.sort_by_key(|core| core.member != first);
    cores
}

/// The follower under test. It stops when it is dropped.
pub struct Child {
    follower: Follower,
    _folder: Option<TempDir>,
}

impl Child {
    pub fn start<'a>(
        me: &Member,
        folder: &Path,
        seeds: impl IntoIterator<Item = &'a Member>,
    ) -> Self {
        let seeds = seeds.into_iter().map(|it| it.addresses.control).collect();
        let follower = Follower::open(identity(me), folder, seeds, &mut Default::default());
        let follower = follower.unwrap();
        follower.start(Arc::new(NoCache)).unwrap();
        Self { follower, _folder: None }
    }

    /// An edge with an empty disk.
    pub fn edge<'a>(seeds: impl IntoIterator<Item = &'a Parent>) -> Self {
        Self::empty(&edge(), seeds.into_iter().map(|it| &it.member))
    }

    pub fn empty<'a>(me: &Member, seeds: impl IntoIterator<Item = &'a Member>) -> Self {
        let folder = scratch();
        let mut child = Self::start(me, folder.path(), seeds);
        child._folder = Some(folder);
        child
    }

    /// A core with an empty disk that serves children of its own, and its record.
    pub async fn core(registry: &Registry, replica: &Parent) -> (Self, Member) {
        let mut listener = listen(&member("core-0", Role::Core, ANY_PORT)).await;
        let me = member("core-0", Role::Core, listener.local_addr());
        registry.list(&me);
        let core = Self::empty(&me, [&replica.member]);
        let follower = core.clone();
        tokio::spawn(async move {
            loop {
                let (link, follower) = (listener.accept().await, follower.clone());
                tokio::spawn(async move { follower.serve(link).await });
            }
        });
        (core, me)
    }
}

pub fn edge() -> Member {
    member("edge-0", Role::Edge, ANY_PORT)
}

impl std::ops::Deref for Child {
    type Target = Follower;

    fn deref(&self) -> &Follower {
        &self.follower
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        self.follower.stop();
    }
}

struct NoCache;

impl Observer for NoCache {
    fn revoked(&self, _: &[KeyId]) {}

    fn appended(&self, _: &[Entry]) {}

    fn rewound(&self) {}
}

/// Whether `condition` comes to hold within so many seconds.
pub async fn within(seconds: u64, mut condition: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + Duration::from_secs(seconds);
    while !condition() {
        if Instant::now() > deadline {
            return false;
        }
        sleep(TICK).await;
    }
    true
}
