//! The operator's ways to begin an [`era`], on the folder of a stopped replica.
//!
//! The two ways back from a lost majority, [`restore`] and [`recover`], differ only in the state that they
//! have at hand. Both ask the origins, and replay the furthest [copy of the log](crate::copies) if that has more.
//! They need the root key's [`EraPermit`], and make the replica the only voter. The others join it once their
//! folders are empty, and delivery resumes with a quorum of seats.

mod choice;
pub(crate) mod cores;
mod losses;
mod origins;
mod replay;
mod verdict;

use std::io::{self, BufReader, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use openraft::LogIdOptionExt;
use ridgeline_control::Identity;
use ridgeline_durable::{if_present, state_file};
use ridgeline_proof::{
    Branch, EraPermit, EraRequest, KeyId, Label, Member, MirrorUrl, Revocation, Role, Seat, Signed,
    SignedSeating, Standing, era, random_bytes,
};
use serde::Serialize;

use self::choice::{Candidate, REPLAYED};
pub use self::losses::ServedAgain;
use self::origins::Origins;
use self::verdict::Findings;
pub use self::verdict::Verdict;
#[cfg(test)]
pub(crate) use self::{origins::Fetched, replay::replay};
use crate::limits::LAST_WORDS_PAUSE;
use crate::raft::founding::first_ledger;
use crate::raft::{Log, seat};
use crate::replica::{cannot_open, open_seeds, own_record};
use crate::serve::carry_ages;
use crate::state::{LEVEL, Ledger, ServedBook, State, move_in, set_aside};

/// Holds the draw of a request for an era, until that is answered.
const DRAW_FILE: &str = "era-draw";
const DRAW_FORMAT: u8 = 1;

/// How to go about a restore or a recovery.
#[derive(Clone, Debug, Default)]
pub struct Terms {
    /// Go back to the state at hand, whatever the origins hold.
    pub rewind: bool,
    /// Origins and cores that are not to be asked or waited for.
    pub without: Vec<Label>,
    /// The replica's seeds, which may name origins that the state at hand does not.
    pub seeds: Vec<Signed<Member>>,
    /// The same for its seating.
    pub seating: Option<SignedSeating>,
}

/// What a replica's state holds.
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
    /// The mirrors that are no longer in force, since a removal may have been lost.
    pub mirrors_taken_off: Vec<MirrorUrl>,
    /// Whether it came from a backup that lacks some or all of the sums of what was served.
    pub lacks_usage: bool,
    /// The other replicas that are not expelled.
    pub other_replicas: Vec<Label>,
    /// The origin whose copy was replayed, if that had more than the state at hand.
    pub replayed_from: Option<Label>,
    /// The origins that were asked and have not answered.
    pub silent_origins: Vec<Label>,
    /// The same for cores.
    pub silent_cores: Vec<Label>,
    /// Whether delivery waits for nothing but those.
    pub awaits_only_cores: bool,
    /// The origins and cores that have heard of more than it has.
    pub nodes_ahead: Vec<Label>,
    /// `None` until an era has begun from it.
    pub verdict: Option<Verdict>,
    /// After a rewind, what delivery waits for the operator to see.
    pub served_again: Option<ServedAgain>,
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
            mirrors_taken_off: Vec::new(),
            lacks_usage: false,
            other_replicas: others.map(|other| other.id.clone()).collect(),
            replayed_from: None,
            silent_origins: Vec::new(),
            silent_cores: Vec::new(),
            awaits_only_cores: false,
            nodes_ahead: Vec::new(),
            verdict: None,
            served_again: None,
        }
    }
}

/// Says how far this replica has got. It asks no origin, and changes nothing that a replica relies on.
pub fn inspect(identity: &Identity, data_dir: &Path) -> io::Result<Summary> {
    let me = own_record(identity)?;
    if !data_dir.is_dir() {
        return Err(no_state(data_dir));
    }
    let log = open_log(data_dir)?;
    let own = apply_own_log(identity, &log, data_dir)?.ok_or_else(|| no_state(data_dir))?;
    Ok(Summary::of(&own.ledger, &me))
}

/// Begins a new era from all that this replica and the origins have. Its folder may be empty.
pub fn recover(
    identity: &Identity,
    data_dir: &Path,
    terms: &Terms,
    permit: impl FnOnce(&EraRequest) -> io::Result<EraPermit>,
) -> io::Result<Summary> {
    own_record(identity)?;
    let log = open_log(data_dir)?;
    let own = apply_own_log(identity, &log, data_dir)?;
    begin_era(identity, (log, data_dir), own, terms, permit)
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

/// Begins a new era from all that a backup and the origins have, in a folder that has no state.
pub fn restore(
    identity: &Identity,
    data_dir: &Path,
    backup: impl Read,
    terms: &Terms,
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
    let own = Some(Candidate::committed(state, ledger));
    Ok(Summary { lacks_usage, ..begin_era(identity, (log, data_dir), own, terms, permit)? })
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

fn no_state(data_dir: &Path) -> io::Error {
    io::Error::other(format!("{} holds no replica's state", data_dir.display()))
}

/// Applies the whole log, since any entry in it may have been acknowledged. `None` if there is no state.
fn apply_own_log(identity: &Identity, log: &Log, data_dir: &Path) -> io::Result<Option<Candidate>> {
    let state =
        State::open_for_trial(data_dir, *identity.anchor()).map_err(cannot_open(data_dir))?;
    let saved = state.ledger().applied.clone();
    if saved.is_none() {
        return Ok(None);
    }
    log.fit_to(&saved).map_err(cannot_open(data_dir))?;
    let mut hashes = Vec::new();
    for entry in log.entries(saved.next_index()..) {
        // A refusal is an outcome like any other.
        let _ = state.apply(entry)?;
        hashes.push(state.ledger().log_hash());
    }
    let ledger = Ledger::clone(&state.ledger());
    Ok(Some(Candidate { state, ledger, unsure: (saved.next_index(), hashes), origin: None }))
}

/// Asks every origin that any state names, and gives the furthest state.
fn choose(
    identity: &Identity,
    data_dir: &Path,
    mut best: Option<Candidate>,
    terms: &Terms,
    origins: &mut Origins,
) -> io::Result<Candidate> {
    origins.ask(&open_seeds(identity, &terms.seeds)?, terms.seating.as_deref())?;
    let mut has_compared = false;
    loop {
        let mut has_news = !has_compared;
        if let Some(Candidate { ledger, .. }) = &best {
            let seating = ledger.seats().latest().map(|seating| &**seating);
            has_news |= origins.ask(ledger.tables.members.rows(), seating)?;
        }
        if terms.rewind || !has_news {
            let none =
                || format!("{}, and no origin has shown a copy of the log", no_state(data_dir));
            return best.ok_or_else(|| io::Error::other(none()));
        }
        has_compared = true;
        if let Some(further) =
            choice::further_than(best.as_ref(), origins, data_dir, identity.anchor())?
        {
            best = Some(further);
        }
    }
}

/// The furthest state, and all that origins and cores have said of it.
struct Inquiry<'a> {
    chosen: Candidate,
    origins: Origins<'a>,
    findings: Findings,
    /// Witnesses acknowledge a revocation without the log.
    revocations: Vec<Signed<Revocation>>,
    /// The latest that any has shown.
    seating: Option<SignedSeating>,
}

impl<'a> Inquiry<'a> {
    fn hold(
        identity: &'a Identity,
        data_dir: &Path,
        own: Option<Candidate>,
        terms: &'a Terms,
    ) -> io::Result<Self> {
        let mut origins = Origins::new(identity, &terms.without);
        let chosen = choose(identity, data_dir, own, terms, &mut origins)?;
        let ledger = &chosen.ledger;
        let mut cores = Vec::new();
        if choice::proof(ledger, &origins).needs_cores() {
            cores = cores::ask(identity, ledger, &terms.without)?;
        }
        let mut findings = choice::findings(ledger, &origins, &cores, &terms.without);
        findings.wants_rewind = terms.rewind || ledger.holds_back_delivery();

        let witnessed = origins.answers().flat_map(|(_, told)| &told.revocations);
        let mut revocations = Vec::from_iter(witnessed.filter_map(|row| row.revocation.clone()));
        let answers = || cores.iter().filter_map(|(id, told)| Some((id, told.as_ref()?)));
        revocations.extend(answers().flat_map(|(_, told)| told.revocations.clone()));
        let mut completed = ledger.clone();
        revocations.iter().for_each(|signed| completed.take_revocation(signed, identity.anchor()));
        for (id, told) in answers() {
            let is_lost = |key: &KeyId| completed.check_unrevoked(*key).is_ok();
            if told.revoked.iter().any(is_lost) && !findings.ahead.contains(id) {
                findings.ahead.push(id.clone());
            }
        }
        let seatings = origins.answers().map(|(_, told)| &told.seating);
        let seatings = seatings.chain(answers().map(|(_, told)| &told.seating)).flatten();
        let seatings = seatings.filter(|seating| seating.check(identity.anchor()).is_ok());
        let seating = seatings.max_by_key(|seating| seating.rank()).cloned();
        Ok(Self { chosen, origins, findings, revocations, seating })
    }
}

fn begin_era(
    identity: &Identity,
    (log, data_dir): (Log, &Path),
    own: Option<Candidate>,
    terms: &Terms,
    permit: impl FnOnce(&EraRequest) -> io::Result<EraPermit>,
) -> io::Result<Summary> {
    let me = own_record(identity)?;
    let had_state = own.as_ref().is_some_and(|own| own.state.ledger().applied.is_some());
    let mut inquiry = Inquiry::hold(identity, data_dir, own, terms)?;
    let Findings { wants_rewind, has_a_copy, ref ahead, .. } = inquiry.findings;
    if !ahead.is_empty() && has_a_copy && !wants_rewind {
        std::thread::sleep(LAST_WORDS_PAUSE);
        inquiry = Inquiry::hold(identity, data_dir, Some(inquiry.chosen), terms)?;
    }
    let Inquiry { chosen, origins, findings, revocations, seating } = inquiry;
    let Candidate { state, ledger: last, origin, .. } = chosen;
    let unchanged = |why| io::Error::other(format!("nothing was changed, since {why}"));
    let verdict = findings.verdict().map_err(unchanged)?;
    let mut served_again = None;
    if verdict == Verdict::Rewound {
        let told = origins.later_than(last.catalogue)?.into_iter().flatten().collect();
        served_again = Some(ServedAgain::of(&state, &last, told)?);
    }

    let mut ledger = enter_era(identity, data_dir, last.clone(), seating, permit)?;
    revocations.iter().for_each(|signed| ledger.take_revocation(signed, identity.anchor()));
    if let Some(again) = &served_again {
        ledger.hold_back_delivery(findings.lacks_only_cores().then_some(&findings.silent_cores));
        state.keep_freeings(&mut ledger, &again.freed)?;
    }
    let mut mirrors_taken_off = Vec::new();
    if verdict != Verdict::Whole {
        ledger.pause_expiries();
        mirrors_taken_off.extend(ledger.mirrors().in_force().map(|mirror| mirror.url));
        ledger.take_mirrors_off();
    }
    let silent = origins.all().filter(|it| it.answer.is_err());
    let silent =
        silent.filter(|it| ledger.tables.members.get(&it.id).is_none_or(|it| !it.is_expelled()));
    let summary = Summary {
        replayed_from: origin,
        silent_origins: silent.map(|it| it.id.clone()).collect(),
        awaits_only_cores: verdict == Verdict::Rewound && findings.lacks_only_cores(),
        silent_cores: findings.silent_cores,
        nodes_ahead: findings.ahead,
        verdict: Some(verdict),
        served_again,
        mirrors_taken_off,
        ..Summary::of(&ledger, &me)
    };

    if_present(std::fs::remove_file(data_dir.join(DRAW_FILE)))?;
    state.replace(ledger)?;
    drop(state);
    let mut log = log;
    if summary.replayed_from.is_some() {
        drop(log);
        let aside = set_aside(data_dir)?;
        if !had_state {
            std::fs::remove_dir_all(aside)?;
        }
        log = open_log(data_dir)?;
        move_in(&data_dir.join(REPLAYED), data_dir)?;
    }
    carry_ages(data_dir, &last, summary.era);
    log.vouch(&me.id, summary.era).map(|()| summary)
}

/// Has the operator sign an era that begins from `ledger`, and gives its first state.
fn enter_era(
    identity: &Identity,
    data_dir: &Path,
    mut ledger: Ledger,
    seen: Option<SignedSeating>,
    permit: impl FnOnce(&EraRequest) -> io::Result<EraPermit>,
) -> io::Result<Ledger> {
    let me = own_record(identity)?;
    // A backup may be older than this replica's record. If it is newer, its own record stays.
    if ledger.set_member(me.clone()).is_err() && !ledger.tables.admits(&me) {
        return Err(io::Error::other(format!("{} is expelled, or has another key by now", me.id)));
    }
    let branch =
        Branch { era: ledger.era, sequence: ledger.sequence(), catalogue: ledger.catalogue };
    let request = EraRequest { draw: draw(data_dir)?, replica: Seat::of(&me), branch, seen };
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
    ledger.raised.level = LEVEL;
    ledger.put_in_force(seating);
    seat(&mut ledger, &me.id, [me.clone()].into_iter());
    Ok(ledger)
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
