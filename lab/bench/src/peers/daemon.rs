//! Another project's server, run as a child process in a folder of its own.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ridgeline_traffic::cores;
use ridgeline_traffic::rig::{self, Rig};
use ridgeline_traffic::stage::Stage;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

const START_WITHIN: Duration = Duration::from_secs(60);

/// Looks on `PATH`, and in the `sbin` that an ordinary user's `PATH` lacks.
pub(super) fn find(program: &str) -> Result<PathBuf> {
    let path = std::env::var_os("PATH").unwrap_or_default();
    let folders = std::env::split_paths(&path).chain(["/usr/sbin".into()]);
    folders.map(|folder| folder.join(program)).find(|file| file.is_file()).with_context(|| {
        format!("{program} is not on PATH: install it, or choose other servers with --servers")
    })
}

/// Where a server runs.
#[derive(Clone, Debug)]
pub struct Place {
    /// With none, it may use all.
    pub cores: Vec<usize>,
    /// Its processes or threads that serve.
    pub workers: usize,
    /// Where it listens.
    pub address: SocketAddr,
    /// Words to put before its command.
    pub wrapper: Vec<String>,
}

impl Place {
    /// In the place of the stage's measured relay, on the port that floods are aimed at.
    pub fn measured(stage: &Stage) -> Result<Self> {
        let address = stage.target().udp.context("the relay has no data port")?;
        let wrapper = stage.rig().map(Rig::wrapper).unwrap_or_default();
        Ok(Self {
            cores: stage.server_cores().to_vec(),
            workers: stage.workers(),
            address,
            wrapper,
        })
    }

    /// With the stage's other nodes.
    pub fn upstream(stage: &Stage, cores: &[usize]) -> Result<Self> {
        let host = stage.rig().map_or(Ipv4Addr::LOCALHOST, |_| rig::WORLD);
        let address = TcpListener::bind((host, 0))?.local_addr()?;
        Ok(Self { cores: cores.to_vec(), workers: cores.len(), address, wrapper: Vec::new() })
    }
}

/// Dropping it stops the server and deletes its folder.
pub struct Daemon {
    child: Child,
    folder: TempDir,
}

impl Daemon {
    /// Runs `command` in `folder`. It ends with this thread even if that is killed.
    pub fn start(folder: TempDir, place: &Place, command: &Command) -> Result<Self> {
        let log = File::create(folder.path().join("log"))?;
        let mut tied = Command::new(find("setpriv")?);
        tied.args(["--pdeathsig", "TERM"]).args(&place.wrapper);
        tied.arg(command.get_program()).args(command.get_args());
        tied.current_dir(folder.path()).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        Ok(Self { child: cores::on(&place.cores, || tied.spawn())??, folder })
    }

    /// Waits until `ready` finds something. It is given all that the server has printed.
    pub fn wait_for<T>(&mut self, ready: impl Fn(&str) -> Option<T>) -> Result<T> {
        let started = Instant::now();
        loop {
            let log = fs::read_to_string(self.folder.path().join("log"))?;
            if let Some(found) = ready(&log) {
                return Ok(found);
            }
            let running = self.child.try_wait()?.is_none();
            ensure!(
                running && started.elapsed() < START_WITHIN,
                "it did not start: {}",
                log.trim()
            );
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// Waits until a worker answers on `address`. A listening port alone does not show that.
    pub fn serving(mut self, address: SocketAddr) -> Result<(Self, SocketAddr)> {
        self.wait_for(|_| {
            let mut stream = TcpStream::connect(address).ok()?;
            stream.set_read_timeout(Some(START_WITHIN)).ok()?;
            stream.write_all(b"GET / HTTP/1.0\r\n\r\n").ok()?;
            stream.read_exact(&mut [0]).ok()
        })?;
        Ok((self, address))
    }

    /// Where it keeps its files.
    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    /// The process and its workers.
    pub fn pids(&self) -> Result<Vec<u32>> {
        let pid = self.child.id();
        let children = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children"))?;
        Ok(children.split_whitespace().flat_map(str::parse).chain([pid]).collect())
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        // A child that has not been reaped keeps its id, so the signal cannot reach a stranger.
        if let Ok(None) = self.child.try_wait() {
            let _ = kill_process(Pid::from_child(&self.child), Signal::TERM);
            let _ = self.child.wait();
        }
    }
}

/// A folder for one server, beside Ridgeline's own so that both use the same disk.
pub(super) fn folder_in(scratch: &Path) -> Result<TempDir> {
    Ok(tempfile::tempdir_in(scratch)?)
}
