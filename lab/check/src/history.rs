//! The record of a run: what each client sent and got, and when. One JSON object a line.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use ridgeline_proof::{Hash, KeyId, Label, Name};
use serde::{Deserialize, Serialize};

use crate::content::Content;
use crate::game::PROGRAM_BYTES;
use crate::judge::Promise;

const FILE: &str = "history.jsonl";
const HEADER: &str = r#"{"ridgeline_history":1}"#;

/// Microseconds since the run began, on the checker's own clock.
pub type Micros = u64;

/// A span in the history's unit.
pub const fn micros(span: Duration) -> Micros {
    span.as_micros() as Micros
}

/// One operation. It took effect, if at all, after `start`; if acknowledged, before `end`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    /// Read before anything was sent.
    pub start: Micros,
    /// Read after the last byte arrived.
    pub end: Micros,
    /// The operation and its result.
    pub what: What,
}

/// An operation and its result.
#[derive(Clone, Debug, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum What {
    /// One name of a publish.
    Publish { name: Name, content: Content, key: KeyId, by_thief: bool, acked: bool },
    /// A revocation.
    Revoke { key: KeyId, acked: bool },
    /// The owner signs what it published under `old` with `new`.
    Resign { old: KeyId, new: KeyId, acked: bool },
    /// A channel move.
    Move { channel: Name, release: Name, acked: bool },
    /// A publish of a folder, with the folder's fingerprint.
    Ship { release: Name, fingerprint: Hash, acked: bool },
    /// A retire of a release or a file that the registry did not refuse.
    Retire { release: Name, acked: bool },
    /// The witnesses were split throughout. Afterwards the registry had a retire that it could not
    /// acknowledge meanwhile, and that nobody had asked for again.
    SplitRetire { name: Name },
    /// An `update`, or a `get` of a release.
    Install(Install),
    /// A download.
    Read(Read),
    /// A look-up of a channel.
    Resolve { channel: Name, player: Player, found: Result<Name, Failure> },
    /// A raw ask for a segment, and what an honest node sent back.
    Probe { node: Label, name: Name, index: u32, answer: Result<Served, Failure> },
    /// A search of a relay's files, after it answered an ask that was sent at `start`.
    Scan { node: Label, seeds: Vec<u64>, forgeries: u64 },
    /// An order that a mirror carry these folders. With none it is removed.
    MirrorOrder { mirror: Label, folders: Vec<String>, acked: bool },
    /// A launcher's request to a mirror, and whether that had the run. It came after `start`.
    MirrorAsked { mirror: Label, name: Name, had: bool },
    /// An edge has given a mirror bytes of a name.
    MirrorGiven { mirror: Label, name: Name },
    /// A folder was made paid, and that was acknowledged.
    Sale { folder: String },
    /// The beginning of a fault.
    Fault { kind: String, node: Label },
    /// Its end.
    Mended { kind: String, node: Label },
    /// How many false answers an impostor has given.
    Lied { node: Label, answers: u64 },
    /// `node` was stopped or dead throughout, so its kernel could send on without it.
    Absent { node: Label },
    /// Every fault has ended, and the relays have lost their caches.
    Healed,
    /// Something that had to happen in time.
    Demand { promise: Promise, goal: String, met: bool },
}

/// Who asked, and whom.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Player {
    /// Plain HTTP to this honest edge, verifying nothing.
    Http(Label),
    /// The client library, kept to this honest edge.
    Library(Label),
    /// The client library, free to use a dishonest edge, whose refusals may be lies.
    Exposed,
}

/// An explicit failure.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Failure {
    /// "Not found".
    NotFound,
    /// "The key is revoked".
    Revoked,
    /// A timeout, a reset or any other failure, which a fault may cause.
    Unavailable,
}

/// A download, whole or broken off.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    /// The file.
    pub name: Name,
    /// Who asked.
    pub player: Player,
    /// The offset and length asked for, or the whole file.
    pub range: Option<(u64, u64)>,
    /// The hash of every byte that was handed to the player.
    pub digest: Hash,
    /// Its progress. The last mark has the total.
    pub flow: Vec<Mark>,
    /// How it ended.
    pub ending: Result<(), Failure>,
}

/// How far a download had come.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Mark {
    /// When.
    pub at: Micros,
    /// The player had taken exactly so many bytes.
    pub taken: u64,
    /// No more than this had been given to it, counting what waited in its own socket.
    pub given: u64,
}

impl Read {
    /// The number of bytes received.
    pub fn bytes(&self) -> u64 {
        self.flow.last().map_or(0, |mark| mark.taken)
    }
}

/// A command that fills a folder with a release.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Install {
    /// The channel of an update, or the release of a `get`.
    pub asked: Name,
    /// Which of the two it was.
    pub is_update: bool,
    /// Whether it could use a dishonest edge.
    pub is_exposed: bool,
    /// The folder's fingerprint before the command.
    pub before: Hash,
    /// The same afterwards.
    pub after: Hash,
    /// Whether the player's own file was changed or gone.
    pub lost_save: bool,
    /// What it says that it downloaded, which shows whether it used a delta.
    #[serde(default)]
    pub bytes_downloaded: Option<u64>,
    /// What the command said.
    pub ending: Ending,
}

impl Install {
    /// Whether it changed the release for less than the program costs without a delta.
    pub fn is_patched(&self) -> bool {
        self.before != self.after && self.bytes_downloaded.is_some_and(|it| it < PROGRAM_BYTES)
    }
}

/// How an [`Install`] ended.
#[derive(Clone, Debug, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Ending {
    /// With this release.
    Ok(Name),
    /// This name was not found.
    NotFound(Name),
    /// It timed out.
    Unavailable,
    /// The checker killed it.
    Killed,
    /// In a way that no fault explains.
    Error(String),
}

/// A segment as it was seen on a link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Served {
    /// The key that it names.
    pub key: KeyId,
    /// The payload's length.
    pub bytes: u64,
    /// The payload's plain hash.
    pub digest: Hash,
    /// What the checker's own verification made of it, if the checker knew the binding by then.
    pub verdict: Option<Result<(), String>>,
}

/// Collects events from every task of a run.
#[derive(Debug)]
pub struct Recorder {
    began: Instant,
    events: Mutex<Vec<Event>>,
}

impl Recorder {
    /// Starts the run's clock.
    pub fn start() -> Self {
        Self { began: Instant::now(), events: Mutex::default() }
    }

    /// Reads the run's clock.
    pub fn now(&self) -> Micros {
        micros(self.began.elapsed())
    }

    /// Records an operation that began at `start` and has just ended.
    pub fn record(&self, start: Micros, what: What) {
        self.events.lock().push(Event { start, end: self.now(), what });
    }

    /// Records something that takes no time.
    pub fn note(&self, what: What) {
        self.record(self.now(), what);
    }

    /// Writes all events so far into a run's folder.
    pub fn save(&self, dir: &Path) -> Result<()> {
        let mut file = BufWriter::new(File::create(dir.join(FILE))?);
        writeln!(file, "{HEADER}")?;
        for event in self.events.lock().iter() {
            serde_json::to_writer(&mut file, event)?;
            writeln!(file)?;
        }
        Ok(file.flush()?)
    }
}

/// Reads what [`Recorder::save`] wrote.
pub fn load(dir: &Path) -> Result<Vec<Event>> {
    let path = &dir.join(FILE);
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let mut lines = BufReader::new(file).lines();
    let header = lines.next().transpose()?;
    ensure!(header.as_deref() == Some(HEADER), "{} is not a version 1 history", path.display());
    (2..)
        .zip(lines)
        .map(|(number, line)| {
            serde_json::from_str(&line?).with_context(|| format!("{}:{number}", path.display()))
        })
        .collect()
}
