//! Asks the origins what a restore or a recovery of the registry has lost.

use std::collections::BTreeSet;
use std::io;

use futures_util::future::join_all;
use ridgeline_control::{Identity, LinkError};
use ridgeline_durable::state_file;
use ridgeline_proof::catalogue::lost::{FirstFormat, KnownAccounts, LostChanges};
use ridgeline_proof::{Hash, Label, Member, Name, Role, SignedSeating, Tables};
use ridgeline_upload::{Request, Success};
use tokio::time::timeout;

use crate::limits::{PATIENCE, QUESTION_TIME_MAX};
use crate::line::{Line, Lines};
use crate::{Fault, Origins};

/// Each origin's answer, in every group. One that has not run through the restore, or has lost its
/// disk, has nothing to say. It takes the `operator`'s identity.
pub async fn lost_changes(
    operator: &Identity,
    tables: &Tables,
    era: u64,
) -> Vec<(Label, Result<Option<LostChanges>, Fault>)> {
    let request = |offset| Request::LostChanges { era, offset };
    let decode =
        |bytes: &[u8]| state_file::decode_or_migrate::<_, FirstFormat>(bytes, LostChanges::FORMAT);
    ask_each(operator, tables, async |line| read_file(line, request, decode).await).await
}

/// The accounts that each origin saw before the restore. It takes the `operator`'s identity.
pub async fn known_accounts(
    operator: &Identity,
    tables: &Tables,
) -> Vec<(Label, Result<Option<KnownAccounts>, Fault>)> {
    let request = |offset| Request::KnownAccounts { offset };
    let decode = |bytes: &[u8]| state_file::decode(bytes, KnownAccounts::FORMAT);
    ask_each(operator, tables, async |line| read_file(line, request, decode).await).await
}

/// The latest seating of each of these origins that answers and has one. The caller must check them. It
/// takes the `operator`'s identity.
pub async fn stored_seatings(operator: &Identity, origins: &[Member]) -> Vec<SignedSeating> {
    let lines = Lines::default();
    let ask = async |origin: &Member| {
        let mut line = lines.open(operator, origin).await.ok()?;
        match line.call(&Request::Seating, QUESTION_TIME_MAX).await {
            Ok(Success::Seating(seating)) => seating,
            _ => None,
        }
    };
    let answers = join_all(origins.iter().map(|it| timeout(2 * QUESTION_TIME_MAX, ask(it)))).await;
    answers.into_iter().flatten().flatten().collect()
}

/// Files that origins store, though no name is bound to their trees.
#[derive(Debug, Default)]
pub struct Unbound {
    /// The name and digest of each.
    pub files: BTreeSet<(Name, Hash)>,
    /// The origins that may have more.
    pub silent: Vec<(Label, Fault)>,
}

impl Origins {
    /// The wanted ones among the files whose publish was lost when `era` began, or before, as long as origins
    /// hold them. Those of unfinished uploads look the same, and are listed too. Only the operator may ask.
    pub async fn unbound(
        &self,
        publisher: &Label,
        era: u64,
        is_wanted: impl Fn(&Name) -> bool,
    ) -> Unbound {
        let ask = async |origin: &Member| {
            let opened = timeout(QUESTION_TIME_MAX, self.lines.open(&self.identity, origin)).await;
            let mut line = opened.or(Err(Fault::Stalled(QUESTION_TIME_MAX)))??;
            // This waits until the origin is in the era. Before that it takes the lost names for live ones.
            line.call(&Request::LostChanges { era, offset: 0 }, PATIENCE).await?;
            let mut wanted = Vec::new();
            let mut after = None;
            loop {
                let request = Request::Unfinished { publisher: publisher.clone(), after };
                let Success::Files { files, next } = line.call(&request, PATIENCE).await? else {
                    return Err(Fault::Link(LinkError::Malformed));
                };
                wanted.extend(files.into_iter().filter(|(name, _)| is_wanted(name)));
                after = next;
                if after.is_none() {
                    return Ok(wanted);
                }
            }
        };
        let mut unbound = Unbound::default();
        let answers = join_all(self.members.iter().map(&ask)).await;
        for (origin, answer) in self.members.iter().zip(answers) {
            match answer {
                Ok(files) => unbound.files.extend(files),
                Err(fault) => unbound.silent.push((origin.id.clone(), fault)),
            }
        }
        unbound
    }
}

async fn read_file<T>(
    line: &mut Line,
    request: impl Fn(u64) -> Request,
    decode: impl Fn(&[u8]) -> io::Result<T>,
) -> Result<Option<T>, Fault> {
    let mut bytes = Vec::new();
    loop {
        match line.call(&request(bytes.len() as u64), PATIENCE).await? {
            Success::Bytes(piece) if piece.is_empty() => break,
            Success::Bytes(piece) => bytes.extend(piece),
            _ => return Err(LinkError::Malformed.into()),
        }
    }
    if bytes.is_empty() {
        return Ok(None);
    }
    Ok(Some(decode(&bytes).map_err(LinkError::from)?))
}

/// Has each origin forget those changes, since the operator does not want them made again.
pub async fn discard_lost_changes(
    operator: &Identity,
    tables: &Tables,
    era: u64,
) -> Vec<(Label, Result<(), Fault>)> {
    ask_each(operator, tables, async |line| {
        line.call(&Request::DiscardLostChanges { era }, PATIENCE).await.map(drop)
    })
    .await
}

async fn ask_each<T>(
    operator: &Identity,
    tables: &Tables,
    ask: impl AsyncFn(&mut Line) -> Result<T, Fault>,
) -> Vec<(Label, Result<T, Fault>)> {
    let lines = Lines::default();
    let ask_one = async |origin: &Member| {
        let opened = timeout(PATIENCE, lines.open(operator, origin)).await;
        let mut line = opened.or(Err(Fault::Stalled(PATIENCE)))??;
        ask(&mut line).await
    };
    let labelled = async |origin: &Member| (origin.id.clone(), ask_one(origin).await);
    join_all(tables.serving_as(Role::Origin).map(labelled)).await
}
