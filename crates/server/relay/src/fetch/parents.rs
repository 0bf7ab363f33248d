//! Which parent to ask for a run, and which to stay away from.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use ridgeline_proof::limits::RUN_SEGMENTS;
use ridgeline_proof::{BoundFile, Hash, Label, Member, Role, Standing, Tables, Time, lab};

use super::receive::Incoming;
use super::{Asked, Fetch, Patience};
use crate::id::tag;
use crate::limits::{AVOID_FIRST, FOUND_TREES_MAX, SHUN_FIRST, STRIKES_KEPT, STRIKES_MAX};

/// A parent's number. It is never reused: the member table bounds how many there can be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ParentId(pub usize);

/// A spell of being passed over, which lengthens when the offence repeats and then is forgotten.
#[derive(Default)]
pub(super) struct Penalty {
    until: Time,
    strikes: u32,
}

impl Penalty {
    pub fn holds(&self, now: Time) -> bool {
        now < self.until
    }

    /// Returns false if a spell is running, since one incident fails many asks.
    fn strike(&mut self, now: Time, first: Duration) -> bool {
        if self.holds(now) || lab::switch("no-shunning") {
            return false;
        }
        if now - self.until > STRIKES_KEPT {
            self.strikes = 0;
        }
        self.until = now + first * 4u32.pow(self.strikes);
        self.strikes = (self.strikes + 1).min(STRIKES_MAX);
        true
    }
}

/// One parent, and what is open with it.
pub(super) struct Parent {
    pub member: Member,
    /// False once it is expelled, or has a new record.
    pub current: bool,
    /// It is a core of another region, and this region has cores of its own.
    pub foreign: bool,
    /// It is in another region. A far origin is raced as soon as a near one, since it makes no copy.
    far: bool,
    seed: u64,
    pub patience: Patience,
    pub reachable: bool,
    /// Its last connection timed out, so asking it would only make readers wait as long again.
    pub silent: bool,
    /// It stalled, and has not shown since that it answers.
    pub suspect: bool,
    pub stalling: Penalty,
    pub forging: Penalty,
    /// Refusals since its last proof.
    pub refusals: u32,
    /// Open asks by id, which is oldest first.
    pub asked: BTreeMap<u32, Asked>,
    /// Fetches that wait for room among the open asks.
    pub queued: VecDeque<Fetch>,
    /// Requests that have yet to be written.
    pub output: Vec<u8>,
    pub incoming: Incoming,
    /// When it last sent anything, or was first asked after a pause.
    pub heard_at: Time,
    /// The same, for something that verified.
    pub progress_at: Time,
    pub next_probe: Time,
    /// When it last lost asks for being late, and how many it could have lost.
    pub last_lost: (Time, usize),
}

impl Parent {
    fn new(member: Member) -> Self {
        Self {
            seed: tag(&[member.id.as_str().as_bytes()]),
            member,
            current: true,
            foreign: false,
            far: false,
            patience: Patience::default(),
            reachable: true,
            silent: false,
            suspect: false,
            stalling: Penalty::default(),
            forging: Penalty::default(),
            refusals: 0,
            asked: BTreeMap::new(),
            queued: VecDeque::new(),
            output: Vec::new(),
            incoming: Incoming::default(),
            heard_at: Time::ZERO,
            progress_at: Time::ZERO,
            next_probe: Time::ZERO,
            last_lost: (Time::ZERO, 0),
        }
    }

    /// Returns whether this is a new incident.
    pub fn avoid(&mut self, now: Time) -> bool {
        let is_new = self.stalling.strike(now, AVOID_FIRST);
        self.suspect |= self.stalling.holds(now);
        is_new
    }

    /// Returns whether this is a new incident.
    pub fn shun(&mut self, now: Time) -> bool {
        self.forging.strike(now, SHUN_FIRST)
    }

    /// Least is best. Even a forger is a last resort: what it sends is checked like all else.
    ///
    /// Faults count before the `rank` of its group. A wrong group refuses at once, while a frozen one
    /// keeps a reader waiting.
    fn disfavour(&self, now: Time, rank: usize) -> impl Ord + use<> {
        let (stalls, draining) =
            (self.suspect || self.stalling.holds(now), self.member.standing == Standing::Draining);
        // Of two that have just stalled, one that has answered since is better.
        let faults = (!self.reachable, self.forging.holds(now), stalls, self.suspect);
        (faults, rank, self.foreign, draining, self.far)
    }
}

/// An edge's parents are the cores. A core's are the origins of each publisher.
#[derive(Default)]
pub(super) struct Parents {
    pub all: Vec<Parent>,
    tables: Tables,
    /// By the root of a file's first tree, the origin group that it was found in.
    found: HashMap<Hash, Label>,
}

impl Parents {
    /// Returns false if the tables say nothing new about parents.
    pub fn update(&mut self, me: &Member, tables: &Tables) -> bool {
        let heads = |tables: &Tables| (tables.members.head(), tables.publishers.head());
        if heads(tables) == heads(&self.tables) {
            return false;
        }
        self.tables = tables.clone();
        let role = match me.role {
            Role::Edge => Role::Core,
            Role::Core => Role::Origin,
            Role::Origin | Role::Registry => return false,
        };
        let rows = || tables.serving_as(role).filter(|row| row.addresses.udp.is_some());
        let has_home = role == Role::Core && rows().any(|row| row.region == me.region);
        self.all.iter_mut().for_each(|parent| parent.current = false);
        for row in rows() {
            let is_it = |known: &Member| known.key == row.key && known.addresses == row.addresses;
            let at = self.all.iter().position(|parent| is_it(&parent.member));
            let at = at.unwrap_or_else(|| {
                self.all.push(Parent::new(row.clone()));
                self.all.len() - 1
            });
            let parent = &mut self.all[at];
            (parent.member, parent.current) = (row.clone(), true);
            parent.far = row.region != me.region;
            parent.foreign = has_home && parent.far;
        }
        true
    }

    /// The best parent for a run among those that `allowed` accepts. A region's relays rank parents
    /// alike, by rendezvous hashing, so each run enters a region once.
    ///
    /// Origins that have been `tried` tell against their whole group, if the file may be in another.
    pub fn choose(
        &self,
        now: Time,
        (file, number): (&BoundFile, u32),
        tried: &[ParentId],
        allowed: impl Fn(ParentId, &Parent) -> bool,
    ) -> Option<ParentId> {
        let key = routing_key(file, number);
        let mut groups = None;
        let mut rank_of = |member: &Member| {
            if member.role == Role::Core {
                return Some(0);
            }
            let groups = groups.get_or_insert_with(|| self.groups_of(file, tried));
            groups.iter().position(|group| Some(*group) == member.group.as_ref())
        };
        let numbered = self.all.iter().enumerate().map(|(at, parent)| (ParentId(at), parent));
        numbered
            .filter(|(id, parent)| parent.current && allowed(*id, parent))
            .filter_map(|(id, parent)| Some((id, parent, rank_of(&parent.member)?)))
            .min_by_key(|(_, parent, rank)| (parent.disfavour(now, *rank), mix(key ^ parent.seed)))
            .map(|(id, ..)| id)
    }

    /// Whether any file may have to come from this origin group.
    pub fn uses_group(&self, group: &Label) -> bool {
        self.tables.uses_group(group)
    }

    /// The origin groups that may have a file, the likeliest first.
    fn groups_of(&self, file: &BoundFile, tried: &[ParentId]) -> Vec<&Label> {
        let Some(account) = self.tables.publishers.get(&file.name.publisher()) else {
            return Vec::new();
        };
        let root = &file.trees[0].root;
        let mut groups = account.groups_of(&file.name, Some(root));
        groups.sort_by_key(|&group| {
            let is_of_group = |id: &&ParentId| self.all[id.0].member.group.as_ref() == Some(group);
            (self.found.get(root) != Some(group), tried.iter().filter(is_of_group).count())
        });
        groups
    }

    /// Whether this parent may lack a file through no fault of its own, since another group may have it.
    pub fn is_a_guess(&self, id: ParentId, file: &BoundFile) -> bool {
        self.all[id.0].member.role == Role::Origin && self.groups_of(file, &[]).len() > 1
    }

    /// Remembers that this parent had a file after others had not.
    pub fn note_found(&mut self, id: ParentId, file: &BoundFile) {
        if self.is_a_guess(id, file)
            && let Some(group) = self.all[id.0].member.group.clone()
        {
            if self.found.len() >= FOUND_TREES_MAX {
                self.found.clear();
            }
            self.found.insert(file.trees[0].root, group);
        }
    }
}

/// Small files that lie side by side in a tree go to one parent, so that they travel together.
/// Runs of a large file go by its digest, so that a parent has them whatever the name.
fn routing_key(file: &BoundFile, number: u32) -> u64 {
    let (hash, part) = match file.runs() {
        1 => (&file.trees[0].root, file.first_leaf / RUN_SEGMENTS),
        _ => (&file.digest, number),
    };
    u64::from_le_bytes(*hash.0.first_chunk().expect("32 bytes")) ^ mix(part.into())
}

/// The finaliser of SplitMix64. Unlike a table's hasher, it is the same in every build.
fn mix(value: u64) -> u64 {
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}
