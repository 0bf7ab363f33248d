//! `ridgeline registry`.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, bail, ensure};
use futures_util::FutureExt;
use indicatif::DecimalBytes;
use ridgeline_config::file::{self, Access};
use ridgeline_control::Identity;
use ridgeline_durable::if_present;
#[cfg(unix)]
use ridgeline_node::{DataDir, NodeFile};
use ridgeline_overlay::{ERA_MAX, EraTerms, Operator};
use ridgeline_proof::{EraPermit, EraRequest, Hash, Label, Role};
use ridgeline_publisher::stored_seatings;
#[cfg(unix)]
use ridgeline_registry::recovery::{self, ServedAgain, Summary, Terms, Verdict};
use serde_json::json;

use crate::context::Context;
use crate::output::Report;
#[cfg(unix)]
use crate::output::excerpt;
use crate::registry::{self, failed};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Copy the running registry's state to a file. Needs the root key
    Backup {
        /// A new file, or an earlier backup, which is replaced only once the copy is whole
        file: PathBuf,
    },
    /// Found a new overlay's registry, where its first replica cannot delete its founding.permit
    #[cfg(unix)]
    Found {
        /// The file of a stopped replica whose data folder is empty
        node_file: PathBuf,
    },
    /// Begin again from a backup and all that the origins hold, when no replica's state is left. Needs the root key, or --era
    #[cfg(unix)]
    Restore {
        /// From `registry backup`
        backup: PathBuf,
        /// The file of a stopped replica whose data folder is empty
        node_file: PathBuf,
        #[command(flatten)]
        replay: ReplayArgs,
        #[command(flatten)]
        era: EraArgs,
    },
    /// Begin again from one replica's state and all that the origins hold, when too few replicas are left to start
    #[cfg(unix)]
    Recover {
        /// The file of a stopped replica. Its data folder may be empty
        node_file: PathBuf,
        /// Do it. Without this, only say how far this replica has got
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        replay: ReplayArgs,
        #[command(flatten)]
        era: EraArgs,
    },
    /// After a rewind: let delivery resume. Needs the root key
    Resume,
    /// Has nothing to do, since a restore or a recovery replays what the origins hold
    Redo(super::resume::RedoArgs),
    /// Sign the era that a restore or a recovery has asked for, where the root key is
    BeginEra {
        /// The request that `registry restore` or `recover` wrote
        request: PathBuf,
        /// Where to write the answer, for their --era
        #[arg(short, long, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        terms: TermsArgs,
    },
}

#[derive(clap::Args)]
struct TermsArgs {
    /// Begin an era above this one, which nodes log if the operator's folder has missed a restore
    #[arg(long, value_name = "ERA", value_parser = clap::value_parser!(u64).range(..ERA_MAX))]
    above_era: Option<u64>,
    /// Go on though the operator's folder has missed a change of this node, as when its record is lost
    #[arg(long, value_name = "ID")]
    missed: Vec<Label>,
}

impl TermsArgs {
    fn sign(&self, request: &EraRequest, context: &Context) -> Result<EraPermit> {
        let config = context.config()?;
        let operator = Operator::open(config.clone())?;
        let mut origins = operator.members()?;
        origins.retain(|node| node.role == Role::Origin && !node.is_expelled());
        let mut stored = Vec::new();
        if config.outbox.is_none() {
            let root = Identity::operator(config.root_key()?);
            stored = context.block_on(stored_seatings(&root, &origins).map(Ok))?;
        }
        if stored.is_empty() && request.seen.is_none() {
            tracing::warn!(
                "no origin or core has shown its seats. If the operator's folder is from a backup, first copy in \
                 the latest seats.toml that any node has"
            );
        }
        let above_era = self.above_era.unwrap_or(0);
        operator.begin_era(request, &EraTerms { above_era, stored, missed: self.missed.clone() })
    }
}

#[cfg(unix)]
#[derive(clap::Args)]
struct ReplayArgs {
    /// Replay nothing from the origins, and lose every later change but revocations. Delivery then waits for `registry resume`
    #[arg(long)]
    rewind: bool,
    /// Go on without this origin or core, which is gone for good or has lost its disk
    #[arg(long, value_name = "ID")]
    without: Vec<Label>,
}

#[cfg(unix)]
impl ReplayArgs {
    fn terms(self, node: &NodeFile) -> Result<Terms> {
        let Self { rewind, without } = self;
        Ok(Terms { rewind, without, seeds: node.seeds()?, seating: node.seating()? })
    }
}

#[cfg(unix)]
#[derive(clap::Args)]
struct EraArgs {
    /// The answer of `registry begin-era`, if the root key is on another machine
    #[arg(long, value_name = "FILE", conflicts_with_all = ["above_era", "missed"])]
    era: Option<PathBuf>,
    #[command(flatten)]
    terms: TermsArgs,
}

#[cfg(unix)]
impl EraArgs {
    /// The root key's answer, or else an error that says how to get it.
    fn permit(
        &self,
        request: &EraRequest,
        node: &NodeFile,
        context: &Context,
    ) -> io::Result<EraPermit> {
        if let Some(path) = &self.era {
            return file::read_toml(path).map_err(io::Error::other);
        }
        let lack = match context.config().and_then(|config| Ok((config.anchor, config.root_key()?)))
        {
            Ok((anchor, _)) if anchor == node.anchor() => {
                let signed = self.terms.sign(request, context);
                return signed.map_err(|error| io::Error::other(format!("{error:#}")));
            }
            Ok(_) => "the config file is another overlay's".to_owned(),
            Err(error) => format!("{error:#}"),
        };
        let path = node.data_dir().join("era-request.toml");
        let comment = "A request for `ridgeline registry begin-era`. It is not secret.";
        file::write_toml(&path, comment, request, Access::Shared).map_err(io::Error::other)?;
        Err(io::Error::other(format!(
            "nothing was changed, since a new era needs the root key ({lack}). Copy {} to the \
             machine that has it, run `ridgeline registry begin-era era-request.toml -o era.toml` \
             there, and run this again with `--era era.toml`",
            path.display()
        )))
    }
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    match args.action {
        Action::Backup { file } => {
            backup(context, &file).with_context(|| format!("cannot back up to {}", file.display()))
        }
        Action::Resume => super::resume::run(context),
        Action::Redo(args) => super::resume::redo(&args, context),
        Action::BeginEra { request, output, terms } => {
            begin_era(&request, &output, &terms, context)
        }
        #[cfg(unix)]
        Action::Found { node_file } => {
            let node = NodeFile::load(&node_file)?;
            let era = recovery::found(
                &node.identity()?,
                node.data_dir(),
                &node.seeds()?,
                node.seating()?,
            )?;
            // Best effort: a replica that has state also tries, and says so if it cannot.
            let _ = std::fs::remove_file(node.founding_permit());
            let text = format!(
                "Founded the registry, with era {era}. Start every replica. If the others hold a \
                 registry already, this one copies theirs instead."
            );
            Ok(Report::new(text, json!({"era": era})))
        }
        #[cfg(unix)]
        Action::Restore { backup, node_file, replay, era } => {
            let node = NodeFile::load(&node_file)?;
            let identity = node.identity()?;
            let permit = |request: &_| era.permit(request, &node, context);
            let terms = replay.terms(&node)?;
            let restore = || {
                recovery::restore(&identity, node.data_dir(), File::open(&backup)?, &terms, permit)
            };
            let summary =
                restore().with_context(|| format!("cannot restore {}", backup.display()))?;
            Ok(report(&summary, true))
        }
        #[cfg(unix)]
        Action::Recover { node_file, force, replay, era } => {
            let node = NodeFile::load(&node_file)?;
            let identity = node.identity()?;
            let id = &identity.member().context("it is not a node's file")?.id;
            DataDir::check_overlay(node.data_dir(), identity.anchor(), id)?;
            if !force {
                return Ok(report(&recovery::inspect(&identity, node.data_dir())?, false));
            }
            let permit = |request: &_| era.permit(request, &node, context);
            let summary =
                recovery::recover(&identity, node.data_dir(), &replay.terms(&node)?, permit)?;
            // The disk may have moved to a new host, whose replica has another id.
            DataDir::hand_over(node.data_dir(), identity.anchor(), id)?;
            Ok(report(&summary, true))
        }
    }
}

fn begin_era(
    request: &Path,
    output: &Path,
    terms: &TermsArgs,
    context: &Context,
) -> Result<Report> {
    let request: EraRequest = file::read_toml(request)?;
    ensure!(!output.exists(), "{} exists already", output.display());
    let permit = terms.sign(&request, context)?;
    let comment = "An era for `ridgeline registry restore` or `recover`. It is not secret.";
    file::write_toml(output, comment, &permit, Access::Shared)?;
    let era = permit.seating.era_number();
    let text = format!(
        "Signed era {era}, which begins from entry {} of {}. The registry must now go on from there: \
         run the same command on that host again, with --era {}.",
        request.branch.sequence,
        request.replica.id,
        output.display()
    );
    Ok(Report::new(text, json!({"era": era, "path": output})))
}

fn backup(context: &Context, path: &Path) -> Result<Report> {
    let client = registry::as_operator(context.config()?)?;
    let folder = std::path::absolute(path)?.with_file_name("");
    ensure!(!path.is_dir(), "it is a folder");
    ensure!(folder.is_dir(), "there is no folder {}", folder.display());
    ensure!(is_replaceable(path)?, "it exists, and is not an earlier backup");
    let mut file = tempfile::NamedTempFile::new_in(&folder)?;
    context.block_on(async { client.backup(&mut file).await.map_err(failed) })?;
    let bytes = file.as_file().metadata()?.len();
    if lacks_usage(file.as_file_mut())? {
        let beside = PathBuf::from([path.as_os_str(), ".without-usage".as_ref()].join("".as_ref()));
        ensure!(is_replaceable(&beside)?, "{} exists, and is no backup", beside.display());
        ridgeline_durable::replace(&beside, file)?;
        bail!(
            "the leader cannot read the figures of `usage`, and its log says why. All else is in {}, \
             which can be restored",
            beside.display()
        );
    }
    if ends_with(file.as_file_mut(), b"ridgeline served partial\n")? {
        tracing::warn!(
            "the figures of `usage` may lack what was served before the leader's disk was new, since \
             a replica that may have more is silent. Back up again once it is back or expelled"
        );
    }
    ridgeline_durable::replace(path, file)?;
    let path = path.to_string_lossy();
    Ok(Report::new(
        format!("{path}: {}", DecimalBytes(bytes)),
        json!({"path": path, "bytes": bytes}),
    ))
}

/// Whether a backup ends with the frame that holds no page of figures: its length, checksum and body.
fn lacks_usage(backup: &mut File) -> io::Result<bool> {
    ends_with(backup, &[&1_u64.to_le_bytes()[..], &Hash::of(&[0]).0, &[0]].concat())
}

fn ends_with(backup: &mut File, wanted: &[u8]) -> io::Result<bool> {
    let mut end = Vec::new();
    backup.seek(SeekFrom::End(-(wanted.len() as i64)))?;
    backup.read_to_end(&mut end)?;
    Ok(end == wanted)
}

/// Whether there is nothing at `path` to lose but an earlier backup, of any version.
fn is_replaceable(path: &Path) -> io::Result<bool> {
    const BEGINNING: &[u8] = b"ridgeline registry image ";
    let Some(found) = if_present(path.metadata())? else { return Ok(true) };
    if !found.is_file() {
        return Ok(false);
    }
    let mut beginning = Vec::new();
    File::open(path)?.take(BEGINNING.len() as u64).read_to_end(&mut beginning)?;
    Ok(beginning.is_empty() || beginning == BEGINNING)
}

#[cfg(unix)]
fn report(summary: &Summary, done: bool) -> Report {
    let Summary { era, term, sequence, catalogue_entries, keys, revoked, other_replicas, .. } =
        summary;
    let others = other_replicas.iter().map(|id| id.as_str()).collect::<Vec<_>>().join(", ");
    let next = if done && other_replicas.is_empty() {
        "Start the replica.".to_owned()
    } else if done {
        format!(
            "Stop the other replicas ({others}) and move their data folders away. Then start this \
             one, them and the origins. Delivery resumes once most replicas have joined, and they \
             join once all have started. So expel any that is gone for good, with --force, and give \
             the rest their new seeds.toml and seats.toml."
        )
    } else {
        "Nothing was changed. Run this on each replica that is left, and then with --force on the \
         one with the highest era, term and entry, in that order. That adds what the origins hold."
            .to_owned()
    };
    let paused = match summary.paused_expiries {
        0 => "",
        _ => "Expiries are paused. Check them with `expire /PUBLISHER`, and set each again.\n",
    };
    let usage = match summary.lacks_usage {
        true => "The backup lacks figures of `usage`. Copy in an old served.redb to keep them.\n",
        false => "",
    };
    let mut text = format!(
        "Era {era}, term {term}, entry {sequence}: {catalogue_entries} catalogue entries and {keys} \
         keys, of which {} revoked.\n",
        revoked.len()
    );
    if let Some(origin) = &summary.replayed_from {
        text += &format!("That is the copy of the log on {origin}.\n");
    }
    text += &excerpt("These origins did not answer:", &summary.silent_origins);
    text += &excerpt(
        "These cores did not answer, or have crashed and cannot tell:",
        &summary.silent_cores,
    );
    text += &excerpt("These nodes have heard of later changes:", &summary.nodes_ahead);
    text += match summary.verdict {
        None => "",
        Some(Verdict::Whole) => {
            "It has every change that the witnesses acknowledged. Repeat any change of a node, a key or \
             an account that was made while too few of them ran.\n"
        }
        Some(Verdict::NothingKnownLost) => {
            "No origin or core that answered knows of a later change, but one from the registry's last moments \
             may have reached none of them. Check `key list` and `channel list`.\n"
        }
        Some(Verdict::Rewound) if summary.awaits_only_cores => {
            "They may know of later changes. Delivery waits until they are back and know of none, or \
             until you run `registry resume`. One that has crashed cannot tell.\n"
        }
        Some(Verdict::Rewound) => {
            "Whatever came after that entry is lost, apart from revocations that nodes remember. \
             Delivery waits until you run `registry resume`.\n"
        }
    };
    text.extend(summary.served_again.iter().map(describe_losses));
    text += &excerpt(
        "These mirrors are off, since a removal may be lost. Add again those that you want:",
        &summary.mirrors_taken_off,
    );
    Report::new(text + paused + usage + &next, json!({"done": done, "state": summary}))
}

#[cfg(unix)]
fn describe_losses(again: &ServedAgain) -> String {
    let ServedAgain { names, forgotten, channels, paywalls, is_whole, .. } = again;
    let mut text = excerpt(
        "These names had been withdrawn, and would be served again:",
        &Vec::from_iter(names),
    );
    text += &excerpt(
        "These had been published and withdrawn. Nothing keeps a job that is run again from publishing them:",
        &Vec::from_iter(forgotten),
    );
    text += &excerpt("These channels had moved on or been deleted:", &Vec::from_iter(channels));
    text += &excerpt(
        "These publishers' paid folders or ticket keys had changed:",
        &Vec::from_iter(paywalls),
    );
    if !is_whole {
        text += "No origin can tell all that would be served again. Check `ls`, `channel list` and \
                 `publisher list`.\n";
    }
    text
}
