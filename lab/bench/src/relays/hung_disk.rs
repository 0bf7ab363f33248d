//! Players of files that are in memory, while the disk under the edge's cache hangs and others keep
//! asking for what is only there.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ridgeline_proof::Role;
use ridgeline_traffic::cores::Layout;
use ridgeline_traffic::library::Library;
use ridgeline_traffic::load::Order;
use ridgeline_traffic::native;
use ridgeline_traffic::options::{Steps, within};
use ridgeline_traffic::scratch::Janitor;
use ridgeline_traffic::stage::{Stage, Venue};
use ridgeline_traffic::trial::Trial;

use super::{Table, restart};

const MIB: u64 = 1 << 20;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// How long each row is measured for
    #[arg(long, value_name = "N", value_parser = within(1, 60), default_value_t = 5)]
    seconds: usize,
    /// Another build of ridgeline, for the relays to run
    #[arg(long, value_name = "FILE")]
    relay_program: Option<PathBuf>,
}

pub fn run(args: &Args, settings: &[String], step: Steps<'_>) -> Result<Table> {
    step("starting a cluster")?;
    let venue = Venue::from(&Layout::new(1, 0, false)?);
    let venue = Venue { relay_program: args.relay_program.clone(), ..venue };
    let caches = "relay = { memory_mib = 128, disk_mib = 600 }".to_owned();
    let mut stage =
        Stage::start_shaped(venue, Role::Edge, &[&[caches], settings].concat(), |plan| {
            plan.origins = 1;
        })?;
    let disk = Disk::mount(stage.scratch(), &stage.target().data_dir.join("cache"))?;
    restart(&mut stage, &["edge-0"])?;
    let pid = stage.cluster.node("edge-0")?.pid;

    step("publishing")?;
    let window = Duration::from_secs(args.seconds as u64);
    let publish = |label, files, sizes: &[u64], skew, players| {
        let trial = stage.publish(Library::new(label, files, sizes, skew), players, window)?;
        anyhow::Ok(Trial { server: vec![pid], ..trial })
    };
    let stored = publish("stored", 200, &[4 * MIB, 20_000], 0.0, 2)?;
    let hot = publish("hot", 32, &[MIB / 4, MIB], 1.0, 16)?;
    let players = native::players(&stage, Default::default())?;
    stored.warm(&players)?;
    hot.steady(&players, None)?;

    let mut table = Table::default();
    for row in ["working disk", "hung disk"] {
        step(row)?;
        disk.forget_pages()?;
        let frozen = (row == "hung disk").then(|| disk.hang()).transpose()?;
        let others = stored.load(Order::Popular, &players, &[Duration::ZERO; 2])?;
        let (figures, others) = (hot.steady(&players, None)?, others.stop()?);
        drop(frozen);
        let metrics = stage.cluster.metrics("edge-0")?;
        let figures = [
            ("mb_per_s", figures.megabytes_per_second),
            ("p50_ms", figures.p50_ms.unwrap_or(f64::NAN)),
            ("p99_ms", figures.p99_ms.unwrap_or(f64::NAN)),
            ("failed", figures.failed as f64),
            ("stored_files_served", others.finished.len() as f64),
            ("stored_files_failed", others.failed() as f64),
            ("reads_given_up", metrics.sum_where("relay_drops", "reason", "disk_stalled")),
        ];
        table.add(row, &figures);
    }
    stage.cluster.stop("edge-0")?;
    Ok(table)
}

/// A file system on a loop device, whose image lies on a second one. Freezing the second blocks the
/// device's next write, and all that is queued behind it.
struct Disk {
    outer: PathBuf,
    inner: PathBuf,
    _janitors: [Janitor; 2],
}

/// The disk works again when it is dropped.
struct Hang<'a>(&'a Disk);

fn run_on(command: &str, paths: &[&Path]) -> Result<()> {
    let mut words = command.split(' ');
    let mut program = Command::new(words.next().unwrap_or_default());
    let output = program.args(words).args(paths).output();
    let output = output.with_context(|| format!("cannot run {command}"))?;
    ensure!(output.status.success(), "{command}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

impl Disk {
    fn mount(scratch: &Path, inner: &Path) -> Result<Self> {
        let outer = scratch.join("outer");
        std::fs::create_dir(&outer)?;
        let janitors = [
            Janitor::hire("umount --lazy", inner)?,
            Janitor::hire(r#"fsfreeze --unfreeze "$0"; umount --lazy"#, &outer)?,
        ];
        let disk = Self { outer, inner: inner.to_owned(), _janitors: janitors };
        let layers = [(scratch, &disk.outer, 1200), (&disk.outer, &disk.inner, 1000)];
        for (folder, mount_point, mib) in layers {
            let image = folder.join("image");
            File::create(&image)?.set_len(mib * MIB)?;
            run_on("mkfs.ext4 -q", &[&image])?;
            run_on("mount -o loop", &[&image, mount_point])?;
        }
        Ok(disk)
    }

    /// So that reading the cache takes the disk, as it would on a host with no memory to spare.
    fn forget_pages(&self) -> Result<()> {
        rustix::fs::syncfs(File::open(&self.inner)?)?;
        for entry in self.inner.read_dir()? {
            rustix::fs::fadvise(File::open(entry?.path())?, 0, None, rustix::fs::Advice::DontNeed)?;
        }
        Ok(())
    }

    fn hang(&self) -> Result<Hang<'_>> {
        let blocker = File::create(self.inner.join("blocker"))?;
        run_on("fsfreeze --freeze", &[&self.outer])?;
        std::thread::spawn(move || blocker.sync_all());
        Ok(Hang(self))
    }
}

impl Drop for Hang<'_> {
    fn drop(&mut self) {
        let _ = run_on("fsfreeze --unfreeze", &[&self.0.outer]);
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        let _ = run_on("umount --lazy", &[&self.inner, &self.outer]);
    }
}
