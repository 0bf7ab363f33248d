//! The operator's ways to begin an [`era`], on the folder of a stopped replica.
//!
//! The two ways back from a lost majority need the root key's [`EraPermit`], and make the replica the
//! only voter. The others join it once their folders are empty, and delivery resumes with a quorum of seats.

use std::io::{self, BufReader, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use openraft::LogIdOptionExt;
use ridgeline_control::Identity;
use ridgeline_durable::{if_present, state_file};
use ridgeline_proof::{
    Branch, EraPermit, EraRequest, KeyId, Label, Member, Role, Seat, Signed, SignedSeating,
    Standing, era, random_bytes,
};
use serde::Serialize;

use crate::raft::founding::first_ledger;
use crate::raft::{Log, seat};
use crate::replica::{cannot_open, open_seeds, own_record};
use crate::serve::carry_ages;
use crate::state::{LEVEL, Ledger, ServedBook, State};

/// Holds the draw of a request for an era, until that is answered.
const DRAW_FILE: &str = "era-draw";
const DRAW_FORMAT: u8 = 1;

/// What a replica's state holds. Whatever was acknowledged later is lost if it is recovered.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    /// Its era.
    pub era: u64,
    /// The term of its last log entry. Within an era, the higher term is the later state.
    pub term: u64,
    /// The number of that entry, which decides between equal terms.
    pub sequence: u64,
    /// Bindings, retires and aborts.
    pub catalogue_entries: u64,
    /// Keys ever granted.
    pub keys: usize,
    /// The keys that it knows to be revoked.
    pub revoked: Vec<KeyId>,
    /// The folders whose expiry is paused, since a change of it may have been lost.
    pub paused_expiries: usize,
    /// Whether it came from a backup that lacks some or all of the sums of what was served.
    pub lacks_usage: bool,
    /// The other replicas that are not expelled.
    pub other_replicas: Vec<Label>,
}

impl Summary {
    fn of(ledger: &Ledger, me: &Member) -> Self {
        let keys = &ledger.tables.keys;
        let others = ledger.tables.serving_as(Role::Registry).filter(|other| other.id != me.id);
        Self {
            era: ledger.era,
            term: ledger.applied.as_ref().map_or(0, |last| last.leader_id.term),
            sequence: ledger.sequence(),
            catalogue_entries: ledger.catalogue.size,
            keys: keys.rows().count(),
            revoked: keys.rows().filter(|row| row.is_revoked()).map(|row| row.id).collect(),
            paused_expiries: ledger.sections.paused_expiries.len(),
            lacks_usage: false,
            other_replicas: others.map(|other| other.id.clone()).collect(),
        }
    }
}

/// Says what [`recover`] would keep, and changes nothing that a replica relies on.
pub fn inspect(identity: &Identity, data_dir: &Path) -> io::Result<Summary> {
    let me = own_record(identity)?;
    let (_lock, state) = replay(identity, data_dir)?;
    Ok(Summary::of(&state.ledger(), &me))
}

/// Begins a new era from all that this replica has.
pub fn recover(
    identity: &Identity,
    data_dir: &Path,
    permit: impl FnOnce(&EraRequest) -> io::Result<EraPermit>,
) -> io::Result<Summary> {
    let (log, state) = replay(identity, data_dir)?;
    let ledger = state.ledger();
    let summary = begin_era(identity, &log, &state, Ledger::clone(&ledger), permit)?;
    carry_ages(data_dir, &ledger, summary.era);
    Ok(summary)
}

/// Lets an overlay's only replica start after a reboot, in the era that it had. The caller must know
/// that no other was ever issued.
pub fn vouch_for_only_replica(me: &Label, data_dir: &Path) -> io::Result<()> {
    if !data_dir.is_dir() {
        return Ok(());
    }
    Log::open(data_dir).and_then(|log| log.vouch(me, 0)).map_err(cannot_open(data_dir))
}

/// Founds a registry, as a replica with a permit does at its first start. No node that has followed
/// another will follow it, and the replica drops it if the others hold one.
pub fn found(
    identity: &Identity,
    data_dir: &Path,
    seeds: &[Signed<Member>],
    seating: Option<SignedSeating>,
) -> io::Result<u64> {
    let me = own_record(identity)?;
    let ledger = first_ledger(&me, &open_seeds(identity, seeds)?, seating)?;
    let ((log, state), era) = (open_empty(identity, data_dir)?, ledger.era);
    let is_alone = ledger.membership.nodes().count() == 1;
    state.replace(ledger)?;
    // One of several hears from all the others at its start, as any replica without a seal does.
    if is_alone {
        log.vouch(&me.id, 0)?;
    }
    Ok(era)
}

/// Begins a new era from a backup, in a folder that has no state.
pub fn restore(
    identity: &Identity,
    data_dir: &Path,
    backup: impl Read,
    permit: impl FnOnce(&EraRequest) -> io::Result<EraPermit>,
) -> io::Result<Summary> {
    own_record(identity)?;
    let (log, state) = open_empty(identity, data_dir)?;
    let mut backup = BufReader::new(backup).take(u64::MAX);
    let ledger = state.load_image(&mut backup)?;
    if ledger.tables.keys.rows().any(|row| row.open(identity.anchor()).is_err()) {
        return Err(io::Error::other("the backup is of another overlay"));
    }
    let image_bytes = u64::MAX - backup.limit();
    let lacks_usage = !ServedBook::in_folder(data_dir).restore(backup).map_err(|error| {
        io::Error::other(format!(
            "the part with the figures of `usage`: {error}. The rest is whole. To do without them, \
             restore a copy that is cut with `head -c {image_bytes}`"
        ))
    })?;
    Ok(Summary { lacks_usage, ..begin_era(identity, &log, &state, ledger, permit)? })
}

/// Only for the folder's owner. The replica could not read another user's files, or find the seal.
fn open_log(data_dir: &Path) -> io::Result<Log> {
    let found = data_dir.join("log.redb").metadata().or_else(|_| data_dir.metadata());
    if let Ok(owner) = found.map(|found| found.uid())
        && owner != rustix::process::geteuid().as_raw()
    {
        return Err(io::Error::other(format!(
            "{} belongs to user {owner}. Run this as the user that the replica runs as, who must \
             own it, such as with `runuser -u ridgeline`",
            data_dir.display()
        )));
    }
    Log::open(data_dir).map_err(cannot_open(data_dir))
}

fn open_empty(identity: &Identity, data_dir: &Path) -> io::Result<(Log, State)> {
    let log = open_log(data_dir)?;
    let state = State::open(data_dir, *identity.anchor()).map_err(cannot_open(data_dir))?;
    if state.ledger().applied.is_some() || log.last().is_some() {
        let folder = data_dir.display();
        return Err(io::Error::other(format!(
            "{folder} holds a replica's state; move it away first"
        )));
    }
    Ok((log, state))
}

/// Applies the whole log, since any entry in it may have been acknowledged.
fn replay(identity: &Identity, data_dir: &Path) -> io::Result<(Log, State)> {
    let empty = || io::Error::other(format!("{} holds no replica's state", data_dir.display()));
    if !data_dir.is_dir() {
        return Err(empty());
    }
    let log = open_log(data_dir)?;
    let state =
        State::open_for_trial(data_dir, *identity.anchor()).map_err(cannot_open(data_dir))?;
    let saved = state.ledger().applied.clone();
    saved.as_ref().ok_or_else(empty)?;
    log.fit_to(&saved).map_err(cannot_open(data_dir))?;
    for entry in log.entries(saved.next_index()..) {
        // A refusal is an outcome like any other.
        let _ = state.apply(entry)?;
    }
    Ok((log, state))
}

fn begin_era(
    identity: &Identity,
    log: &Log,
    state: &State,
    mut ledger: Ledger,
    permit: impl FnOnce(&EraRequest) -> io::Result<EraPermit>,
) -> io::Result<Summary> {
    let me = own_record(identity)?;
    // A backup may be older than this replica's record. If it is newer, its own record stays.
    if ledger.set_member(me.clone()).is_err() && !ledger.tables.admits(&me) {
        return Err(io::Error::other(format!("{} is expelled, or has another key by now", me.id)));
    }
    let branch =
        Branch { era: ledger.era, sequence: ledger.sequence(), catalogue: ledger.catalogue };
    let request = EraRequest { draw: draw(state.folder())?, replica: Seat::of(&me), branch };
    let EraPermit { seating, replicas: members } = permit(&request)?;
    if seating.check(identity.anchor()).is_err() {
        return Err(io::Error::other("the era was not signed by this overlay's operator"));
    }
    let is_answer = seating.era.is_some_and(|era| {
        era.branch == branch && era.number % era::DRAWS == request.draw && era.number > branch.era
    });
    if !is_answer || !seating.lists(&me) {
        return Err(io::Error::other("the era was signed for another request; make a new one"));
    }
    let mut members = open_seeds(identity, &members)?;
    // The last active replica cannot leave.
    members.sort_by_key(|member| member.standing != Standing::Active);
    for member in members {
        // The state may have a later record.
        let _ = ledger.set_member(member);
    }
    ledger.era = seating.era_number();
    ledger.await_origins();
    ledger.raised.level = LEVEL;
    ledger.pause_expiries();
    ledger.put_in_force(seating);
    seat(&mut ledger, &me.id, [me.clone()].into_iter());
    let summary = Summary::of(&ledger, &me);
    if_present(std::fs::remove_file(state.folder().join(DRAW_FILE)))?;
    state.replace(ledger)?;
    log.vouch(&me.id, summary.era).map(|()| summary)
}

/// The same until an era has begun, so that an answer from another machine still fits.
fn draw(data_dir: &Path) -> io::Result<u64> {
    let path = data_dir.join(DRAW_FILE);
    if let Some(draw) = state_file::read(&path, DRAW_FORMAT)? {
        return Ok(draw);
    }
    let draw = u64::from_le_bytes(random_bytes()) % era::DRAWS;
    state_file::write(&path, DRAW_FORMAT, &draw).map(|()| draw)
}
