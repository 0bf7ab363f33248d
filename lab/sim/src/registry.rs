//! A model of a correct registry and of the origins: one state, with its history.

use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use ridgeline_proof::catalogue::Head;
use ridgeline_proof::limits::SEGMENT_BYTES;
use ridgeline_proof::testing::{TestFile, TestKey, content, label, member, name, operator, secret};
use ridgeline_proof::{
    Attestation, BoundFile, Bulletin, ChannelRow, Hash, KeyId, KeyRow, Member, NameId, NoncePath,
    PublicKey, Publisher, Revocation, Role, Seating, SecretKey, Signed, SignedSeating, Tables,
    TablesHead,
};
use ridgeline_wire::Span;
use ridgeline_wire::follow::{Elsewhere, Round, RoundReply, RoundRequest};

use crate::content::Given;
use crate::limits::{CORES, EDGES, NODES, ORIGINS, REPLICAS};

/// Publishers, each with one file and two keys. The first one's key is never revoked.
pub const PUBLISHERS: usize = 4;

/// What is the same in every run, and dear to make.
pub struct Cast {
    pub members: Vec<Member>,
    pub secrets: Vec<SecretKey>,
    pub credentials: Vec<Signed<Member>>,
    /// By publisher: its file under its first key, and under its second.
    pub editions: Vec<[Edition; 2]>,
    pub tables: Tables,
    pub anchor: PublicKey,
    pub seating: SignedSeating,
}

pub struct Edition {
    pub key: TestKey,
    pub file: Arc<BoundFile>,
    pub signed: TestFile,
}

impl Edition {
    /// The true answer to an ask for `span`.
    pub fn give(&self, span: Span) -> Given {
        let (indexes, proof) = (span.indexes(), self.signed.proofs[span.run() as usize].clone());
        Given {
            key: self.file.key,
            payloads: self.signed.payloads(indexes.clone()),
            indexes,
            proof,
        }
    }
}

pub static CAST: LazyLock<Cast> = LazyLock::new(|| {
    let members: Vec<_> = NODES.map(member_of).collect();
    let editions: Vec<_> = (0..PUBLISHERS).map(|at| [1, 2].map(|key| edition(at, key))).collect();
    let mut tables = Tables::default();
    for row in &members {
        tables.members = tables.members.with(row.clone()).expect("a few rows");
    }
    for [first, _] in &editions {
        let (name, group) = (first.file.name.publisher(), label("main"));
        let account = Publisher {
            name,
            group,
            quota_bytes: u64::MAX,
            quota_names: 9,
            serial: 1,
            paywall: None,
            spread: Vec::new(),
            pool: Default::default(),
            salt: None,
        };
        tables.publishers = tables.publishers.with(account).expect("a few rows");
        tables.keys = tables.keys.with(first.key.row.clone()).expect("a few rows");
    }
    Cast {
        seating: SignedSeating::sign(&operator(), Seating::of(None, 1, &members)),
        secrets: members.iter().map(|member| secret(member.id.as_str())).collect(),
        credentials: members.iter().map(|member| operator().sign(member)).collect(),
        members,
        editions,
        tables,
        anchor: operator().public(),
    }
});

fn member_of(node: usize) -> Member {
    let roles = [(CORES, Role::Core), (EDGES, Role::Edge), (ORIGINS, Role::Origin)];
    let role = roles.into_iter().find(|(nodes, _)| nodes.contains(&node));
    let role = role.map_or(Role::Registry, |(_, role)| role);
    // No socket is ever opened. The port is the node's number.
    let address = SocketAddr::from(([127, 0, 0, 1], node as u16));
    let mut member = member(&format!("{role}-{node}"), role, address);
    member.addresses.udp = Some(address);
    member
}

fn edition(publisher: usize, number: u32) -> Edition {
    let key = TestKey::new(&format!("studio-{publisher}"), number);
    // The first file is more than a run, so that it is spread over parents.
    let length = [70 * SEGMENT_BYTES + 1, 5 * SEGMENT_BYTES, 100, 2 * SEGMENT_BYTES - 1][publisher];
    let bytes = content(publisher as u64, length);
    let signed = key.sign_file(&format!("/studio-{publisher}/patch"), &bytes);
    Edition { key, file: Arc::new(signed.file.clone()), signed }
}

impl Cast {
    pub fn publisher_of(&self, name: &NameId) -> usize {
        let found = self.editions.iter().position(|[first, _]| first.file.name_id() == *name);
        found.expect("only the cast's names are asked for")
    }
}

pub struct Registry {
    pub leader: Option<usize>,
    pub revocations: Vec<(KeyId, Duration)>,
    tables: Tables,
    /// When each change was acknowledged. Their number is the bulletin's sequence.
    changes: Vec<Duration>,
    /// The tables before each change.
    earlier: Vec<TablesHead>,
    /// By publisher, the sequence at which its file was signed again.
    resigned: [Option<u64>; PUBLISHERS],
}

impl Registry {
    pub fn new() -> Self {
        let (revocations, changes, resigned) = Default::default();
        let (leader, tables) = (Some(REPLICAS.start), CAST.tables.clone());
        Self { leader, revocations, tables, changes, earlier: Vec::new(), resigned }
    }

    /// The number of changes acknowledged before `time`.
    pub fn sequence_at(&self, time: Duration) -> u64 {
        self.changes.partition_point(|&at| at < time) as u64
    }

    pub fn sequence(&self) -> u64 {
        self.changes.len() as u64
    }

    /// What the catalogue binds a publisher's name to, as of `sequence`.
    pub fn edition(&self, publisher: usize, sequence: u64) -> &'static Edition {
        let is_resigned = self.resigned[publisher].is_some_and(|at| at <= sequence);
        &CAST.editions[publisher][usize::from(is_resigned)]
    }

    /// Whether these were the tables at that sequence.
    pub fn has_had(&self, bulletin: &Bulletin) -> bool {
        let earlier = self.earlier.get(bulletin.sequence as usize).copied();
        earlier.unwrap_or_else(|| self.tables.head()) == bulletin.tables
    }

    pub fn is_revoked(&self, key: KeyId) -> bool {
        self.revocations.iter().any(|&(revoked, _)| revoked == key)
    }

    /// Revokes the publisher's key, or else signs its file again, or else moves a channel.
    pub fn change(&mut self, now: Duration, publisher: usize) -> &'static str {
        self.changes.push(now);
        self.earlier.push(self.tables.head());
        let [first, second] = &CAST.editions[publisher];
        let (key, keys) = (first.key.row.id, &self.tables.keys);
        if publisher > 0 && !self.is_revoked(key) {
            let revocation = Some(first.key.secret.sign(&Revocation { key }));
            self.tables.keys =
                keys.with(KeyRow { revocation, ..first.key.row.clone() }).expect("room");
            self.revocations.push((key, now));
            "revoke"
        } else if publisher > 1 && self.resigned[publisher].is_none() {
            self.tables.keys = keys.with(second.key.row.clone()).expect("room");
            self.resigned[publisher] = Some(self.sequence());
            "resign"
        } else {
            let release = name(&format!("/studio-0/{}", self.sequence()));
            let row = ChannelRow { channel: name("/studio-0/stable"), release };
            self.tables.channels = self.tables.channels.with(row).expect("room");
            "move"
        }
    }

    pub fn round(&self, replica: usize, request: &RoundRequest) -> RoundReply {
        if self.leader != Some(replica) {
            return Err(Elsewhere { leader: self.leader.map(|at| CAST.members[at].id.clone()) });
        }
        let bulletin = Bulletin {
            nonces: request.nonce,
            era: 0,
            sequence: self.sequence(),
            tables: self.tables.head(),
            catalogue: Head { size: 0, root: Hash::ZERO },
        };
        let others = REPLICAS.filter(|other| *other != replica).take(CAST.seating.seats.len() / 2);
        let attestation = attest(replica, replica, others, &bulletin);
        Ok(Round { attestation, changes: self.tables.changes_since(&request.have) })
    }
}

/// `bulletin`, signed by one node and shown with the credential of another, or of the same.
pub fn attest(
    signer: usize,
    shown: usize,
    endorsers: impl IntoIterator<Item = usize>,
    bulletin: &Bulletin,
) -> Attestation {
    let keys = endorsers.into_iter().chain([signer]).map(|node| &CAST.secrets[node]);
    let certificate = ridgeline_proof::testing::certificate(bulletin, &CAST.seating, keys);
    Attestation {
        bulletin: CAST.secrets[signer].sign(bulletin),
        replica: CAST.credentials[shown].clone(),
        path: NoncePath::default(),
        certificate: Some(certificate.into()),
    }
}
