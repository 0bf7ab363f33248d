//! What all the parts of a launch on one machine share: its hosts, their links, and its folders.

use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use ridgeline_traffic::scratch::Scratch;

use crate::cast::{Cast, Host, Kind};
use crate::net::Net;
use crate::options::Args;

pub const PUBLISHER: &str = "studio";
pub const CHANNEL: &str = "/studio/stable";

pub struct Site<'a> {
    pub args: &'a Args,
    pub cast: &'a Cast,
    pub net: Net,
    /// The hosts that are on this machine.
    pub hosts: Vec<&'a Host>,
    pub programs: Programs,
    pub folders: Folders,
}

impl<'a> Site<'a> {
    pub fn own(&self, is_wanted: impl Fn(Kind) -> bool) -> Vec<&'a Host> {
        self.hosts.iter().copied().filter(|host| is_wanted(host.kind)).collect()
    }
}

/// The builds of `ridgeline` that are run. Neither list is empty.
pub struct Programs {
    pub nodes: Vec<PathBuf>,
    pub launchers: Vec<PathBuf>,
}

impl Programs {
    pub fn find(args: &Args) -> Result<Self> {
        let find = |given: &[PathBuf]| {
            if given.is_empty() {
                return Ok(vec![env::current_exe()?]);
            }
            let whole = |path: &PathBuf| {
                path.canonicalize().with_context(|| format!("cannot run {}", path.display()))
            };
            given.iter().map(whole).collect::<Result<_>>()
        };
        Ok(Self { nodes: find(&args.node_programs)?, launchers: find(&args.launchers)? })
    }
}

pub struct Folders {
    scratch: Scratch,
    logs: PathBuf,
}

impl Folders {
    /// With room for what these hosts will store.
    pub fn make(args: &Args, cast: &Cast, hosts: &[&Host]) -> Result<Self> {
        let bytes = hosts.len() as u64 * cast.game.need(None) * 5 / 4;
        let has_room = |folder: &Path| {
            let facts = rustix::fs::statvfs(folder);
            let facts = facts.with_context(|| format!("cannot use {}", folder.display()))?;
            anyhow::Ok(facts.f_bavail * facts.f_frsize >= bytes)
        };
        let parent = match &args.dir {
            Some(given) => given,
            None if has_room(Path::new("/dev/shm")).unwrap_or(false) => Path::new("/dev/shm"),
            None => Path::new("/var/tmp"),
        };
        ensure!(
            has_room(parent)?,
            "{} has no room for {} MB: give another --dir, or --shrink",
            parent.display(),
            bytes / 1_000_000
        );
        let scratch = Scratch::new_in(&parent.canonicalize()?)?;
        let logs = args.logs.clone().unwrap_or_else(|| scratch.path().join("logs"));
        fs::create_dir_all(&logs).with_context(|| format!("cannot make {}", logs.display()))?;
        Ok(Self { scratch, logs })
    }

    pub fn scratch(&self) -> &Path {
        self.scratch.path()
    }

    /// A host's own.
    pub fn home(&self, host: &Host) -> PathBuf {
        self.scratch().join(host.id())
    }

    /// What a launcher is shipped with.
    pub fn launcher(&self) -> PathBuf {
        self.scratch().join("launcher")
    }

    pub fn log(&self, host: &Host) -> PathBuf {
        self.logs.join(format!("{}.log", host.id()))
    }
}
