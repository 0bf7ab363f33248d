//! All of the state but the catalogue's entries, and the rules for the operator's records.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use ridgeline_proof::catalogue::Head;
use ridgeline_proof::limits::{PAYWALL_BYTES_MAX, PAYWALLS_BYTES_MAX};
use ridgeline_proof::merkle::Frontier;
use ridgeline_proof::{
    Bulletin, Hash, KeyId, KeyRow, Label, Member, Name, Paywall, Publisher, Revocation, Role, Row,
    Signed, Standing, Table, Tables, TablesChanges, UploadId, codec,
};
use ridgeline_registry_client::{Balance, ChangeId, Expiry, Refusal, Restrictions, Usage};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::LEVEL;
use super::recent::Recent;
use super::rules::Reservation;
use super::sections::Sections;
use crate::raft::{LogId, StoredMembership};

/// The state after one entry of the log. It is small, so each entry makes a new one, and a reader
/// never waits for a writer. With the two logs up to their heads, it is a whole snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Ledger {
    pub(crate) era: u64,
    /// `None` on a replica that has no state yet.
    pub(crate) applied: Option<LogId>,
    pub(crate) membership: StoredMembership,
    #[serde(serialize_with = "write_tables", deserialize_with = "read_tables")]
    pub(crate) tables: Tables,
    pub(crate) catalogue: Head,
    balances: Arc<BTreeMap<Label, Balance>>,
    /// How many times each origin has started.
    incarnations: Arc<BTreeMap<Label, u64>>,
    pub(super) claims: Arc<BTreeMap<UploadId, Reservation>>,
    pub(super) recent: Recent,
    #[serde(skip)]
    pub(crate) raised: Raised,
    /// Stored beside the rest too, from level 2 on.
    #[serde(skip)]
    pub(crate) sections: Sections,
}

/// What version 0.2 does not know. It is stored beside the rest, and only once the level is above 0,
/// so that until then a replica of that version can read the state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Raised {
    /// Which rules are in force: see [`super::LEVEL`].
    pub(crate) level: u8,
    /// By folder.
    pub(crate) expiries: Arc<BTreeMap<Name, Expiry>>,
}

/// A ledger as version 0.1 stored it.
#[derive(Deserialize)]
pub(crate) struct LedgerV1 {
    era: u64,
    applied: Option<LogId>,
    membership: StoredMembership,
    #[serde(deserialize_with = "read_tables")]
    tables: Tables,
    catalogue: Head,
    usage: BTreeMap<Label, Usage>,
    recent: Vec<ChangeId>,
}

impl From<LedgerV1> for Ledger {
    fn from(old: LedgerV1) -> Self {
        let LedgerV1 { era, applied, membership, tables, catalogue, usage, recent } = old;
        let balance = |(publisher, live)| (publisher, Balance { live, ..Balance::default() });
        let balances = Arc::new(usage.into_iter().map(balance).collect());
        let recent = Recent::of(false, recent);
        Self { era, applied, membership, tables, catalogue, balances, recent, ..Self::default() }
    }
}

impl Default for Ledger {
    fn default() -> Self {
        Self {
            era: 0,
            applied: None,
            membership: StoredMembership::default(),
            tables: Tables::default(),
            catalogue: Head::of(&Frontier::default()),
            balances: Arc::default(),
            incarnations: Arc::default(),
            claims: Arc::default(),
            recent: Recent::default(),
            raised: Raised::default(),
            sections: Sections::default(),
        }
    }
}

impl Ledger {
    /// Fails if this program does not know the rules of `level`, since it would decide otherwise
    /// than the replicas that do.
    pub(super) fn with(self, raised: Raised) -> io::Result<Self> {
        if raised.level > LEVEL {
            return Err(io::Error::other("the registry follows the rules of a later version"));
        }
        Ok(Self { raised, ..self })
    }

    pub(super) fn with_sections(self, sections: Sections) -> Self {
        Self { sections, ..self }
    }

    pub(crate) fn level(&self) -> u8 {
        self.raised.level
    }

    pub(crate) fn sequence(&self) -> u64 {
        self.applied.as_ref().map_or(0, |id| id.index)
    }

    /// Those of the catalogue and of the log of facts.
    pub(crate) fn heads(&self) -> [Head; 2] {
        [self.catalogue, self.sections.facts]
    }

    pub(crate) fn bulletin(&self, nonces: Hash) -> Bulletin {
        let (era, sequence, catalogue) = (self.era, self.sequence(), self.catalogue);
        Bulletin { nonces, era, sequence, tables: self.tables.head(), catalogue }
    }

    /// What replicas compare. Those that have applied the same entries have the same digest.
    pub(super) fn digest(&self) -> Hash {
        let Self { tables, catalogue, balances, incarnations, claims, .. } = self;
        let mut bytes = codec::encode(&(tables.head(), catalogue, balances, incarnations, claims));
        if self.level() > 0 {
            bytes.extend(codec::encode(&self.raised));
        }
        if self.level() >= 2 {
            // An entry that is refused leaves the digest as it was.
            let sections = Sections { log_hash: Hash::ZERO, ..self.sections.clone() };
            bytes.extend(codec::encode(&sections));
        }
        Hash::of(&bytes)
    }

    pub(crate) fn balance(&self, publisher: &Label) -> Balance {
        self.balances.get(publisher).copied().unwrap_or_default()
    }

    pub(super) fn balance_mut(&mut self, publisher: &Label) -> &mut Balance {
        Arc::make_mut(&mut self.balances).entry(publisher.clone()).or_default()
    }

    pub(crate) fn incarnation(&self, origin: &Label) -> u64 {
        self.incarnations.get(origin).copied().unwrap_or(0)
    }

    pub(super) fn incarnate(&mut self, origin: Label, last: u64) -> Result<(), Refusal> {
        if self.incarnation(&origin) != last {
            return Err(Refusal::OldIncarnation);
        }
        Arc::make_mut(&mut self.incarnations).insert(origin, last + 1);
        Ok(())
    }

    pub(crate) fn has_done(&self, change: ChangeId) -> bool {
        self.recent.contains(change)
    }

    pub(crate) fn key(&self, id: KeyId) -> Result<&KeyRow, Refusal> {
        self.tables.keys.get(&id).ok_or(Refusal::UnknownKey(id))
    }

    pub(crate) fn check_unrevoked(&self, id: KeyId) -> Result<(), Refusal> {
        self.key(id)?.revocation.is_none().then_some(()).ok_or(Refusal::KeyRevoked(id))
    }

    pub(crate) fn account(&self, publisher: &Label) -> Result<&Publisher, Refusal> {
        let unknown = || Refusal::UnknownPublisher(publisher.clone());
        self.tables.publishers.get(publisher).ok_or_else(unknown)
    }

    pub(crate) fn restrictions(&self, publisher: &Label) -> Restrictions {
        let is_own = |id: &&KeyId| {
            let grant = self.tables.keys.get(id).and_then(|row| row.grant.peek_unverified().ok());
            grant.is_some_and(|grant| grant.publisher == *publisher)
        };
        let paused = self.sections.paused_expiries.iter();
        Restrictions {
            add_only_keys: self.sections.add_only_keys.iter().filter(is_own).copied().collect(),
            paused_expiries: paused
                .filter(|folder| folder.publisher() == *publisher)
                .cloned()
                .collect(),
        }
    }

    /// For the state that an era begins from. An expiry may have been lengthened or removed since,
    /// and would then retire what its owner meant to keep.
    pub(crate) fn pause_expiries(&mut self) {
        if self.level() >= 2 {
            self.sections.paused_expiries =
                Arc::new(self.raised.expiries.keys().cloned().collect());
        }
    }

    /// The registry's replicas, of any standing.
    pub(crate) fn replicas(&self) -> impl Iterator<Item = &Member> {
        self.tables.members.rows().filter(|member| member.role == Role::Registry)
    }

    pub(super) fn set_publisher(&mut self, account: Publisher) -> Result<(), Refusal> {
        let name = account.name.clone();
        let Balance { live, held, .. } = self.balance(&name);
        let keeps_groups = |old: &Publisher| {
            let is_still_removed = |(group, _)| account.pool.is_removed(group);
            account.pool.continues(&old.pool)
                && (self.level() < 3 || old.pool.removals().all(is_still_removed))
        };
        match self.tables.publishers.get(&name) {
            Some(old) if *old == account => Ok(()),
            Some(old) if old.serial >= account.serial => {
                Err(Refusal::OldSerial { id: name, serial: old.serial })
            }
            _ if !account.pool.is_well_formed() => Err(Refusal::Malformed),
            Some(old) if !keeps_groups(old) && (live + held).names > 0 => {
                Err(Refusal::GroupLeftOut(name))
            }
            Some(old) if old.group != account.group && (live + held).names > 0 => {
                Err(Refusal::GroupInUse(name))
            }
            old => {
                if let Some(folder) = old.and_then(|old| account.forgotten_folder(old)) {
                    return Err(Refusal::PaidFolderLeftOut(folder.clone()));
                }
                if let Some(Paywall { folders, .. }) = account.paywall.as_deref() {
                    self.mirrors()
                        .check_paywall(old.and_then(|old| old.paywall.as_deref()), folders)?;
                }
                self.check_room_for_account(&account)?;
                put(&mut self.tables.publishers, account)
            }
        }
    }

    fn check_room_for_account(&self, account: &Publisher) -> Result<(), Refusal> {
        let length = |row: &Publisher| {
            Some(codec::encode(&(&row.paywall, &row.spread, &row.pool)).len())
                .filter(|_| !row.is_plain())
        };
        let Some(own) = length(account) else { return Ok(()) };
        let others = self.tables.publishers.rows().filter(|row| row.name != account.name);
        let all = own + others.filter_map(length).sum::<usize>();
        if own > PAYWALL_BYTES_MAX || all > PAYWALLS_BYTES_MAX {
            return Err(Refusal::TableFull);
        }
        Ok(())
    }

    pub(super) fn grant(&mut self, row: KeyRow, publisher: &Label) -> Result<(), Refusal> {
        self.account(publisher)?;
        match self.tables.keys.get(&row.id) {
            Some(old) if old.grant != row.grant => Err(Refusal::KeyTaken(row.id)),
            Some(_) => self.check_unrevoked(row.id),
            None => put(&mut self.tables.keys, row),
        }
    }

    pub(super) fn revoke(&mut self, id: KeyId, proof: Signed<Revocation>) -> Result<(), Refusal> {
        match self.key(id)?.clone() {
            KeyRow { revocation: Some(_), .. } => Ok(()),
            row => {
                put(&mut self.tables.keys, KeyRow { revocation: Some(proof), ..row })?;
                self.hand_back_expiries(id);
                Ok(())
            }
        }
    }

    pub(crate) fn set_member(&mut self, member: Member) -> Result<(), Refusal> {
        let id = member.id.clone();
        let is_active = |member: &Member| member.standing == Standing::Active;
        let another_replica = || self.replicas().any(|other| other.id != id && is_active(other));
        match self.tables.members.get(&id) {
            Some(old) if *old == member => Ok(()),
            Some(old) if old.serial >= member.serial => {
                Err(Refusal::OldSerial { id, serial: old.serial })
            }
            Some(old) if (old.role, &old.group) != (member.role, &member.group) => {
                Err(Refusal::RoleFixed(id))
            }
            Some(old)
                if old.role == Role::Registry && !is_active(&member) && !another_replica() =>
            {
                Err(Refusal::LastReplica(id))
            }
            _ => put(&mut self.tables.members, member),
        }
    }
}

pub(super) fn put<R: Row>(table: &mut Table<R>, row: R) -> Result<(), Refusal> {
    *table = table.with(row).ok_or(Refusal::TableFull)?;
    Ok(())
}

fn write_tables<S: Serializer>(tables: &Tables, to: S) -> Result<S::Ok, S::Error> {
    tables.all_rows().serialize(to)
}

fn read_tables<'de, D: Deserializer<'de>>(from: D) -> Result<Tables, D::Error> {
    Tables::default().merge(TablesChanges::deserialize(from)?).map_err(serde::de::Error::custom)
}
