//! Replicas on disks of their own, which need root.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use crate::common::{Mount, Overlay, eventually, run, text};
use ridgeline_proof::testing::{label, name};
use ridgeline_publisher::Publisher;
use ridgeline_watch::probe::{self, Health};

const REPLICAS: [&str; 3] = ["registry-0", "registry-1", "registry-2"];

/// Every write to the disk hangs, until this is dropped.
struct Frozen<'a>(&'a Mount);

impl<'a> Frozen<'a> {
    fn new(disk: &'a Mount) -> Self {
        run("fsfreeze", &["--freeze", text(&disk.0)]);
        Self(disk)
    }
}

impl Drop for Frozen<'_> {
    fn drop(&mut self) {
        let _ = Command::new("fsfreeze").arg("--unfreeze").arg(&self.0.0).status();
    }
}

/// Gives a replica a new, empty ext4.
fn own_disk(overlay: &mut Overlay, id: &str) -> Mount {
    own_disk_with(overlay, id, &[])
}

/// Gives a replica an ext4 that is made with these options.
fn own_disk_with(overlay: &mut Overlay, id: &str, options: &[&str]) -> Mount {
    let image = overlay.path(&format!("{id}.img"));
    File::create(&image).and_then(|image| image.set_len(200 << 20)).unwrap();
    run("mkfs.ext4", &[options, &["-q", text(&image)]].concat());
    // The folder must stay, or any node that starts meanwhile would sweep its seal away.
    overlay.kill(id).unwrap();
    let folder = overlay.node(id).unwrap().data_dir.clone();
    let disk = Mount::new(folder, &["-o", "loop", text(&image)]);
    overlay.revive(id);
    disk
}

#[test]
fn a_leader_whose_disk_hangs_gives_way_and_says_so() {
    let mut overlay = Overlay::start_with(|it| (it.origins, it.cores, it.edges) = (1, 1, 1));
    overlay.publish("/studio/a", b"a");
    let disks = REPLICAS.map(|id| own_disk(&mut overlay, id));
    let leader = overlay.leader(&REPLICAS);
    let frozen = Frozen::new(&disks[REPLICAS.iter().position(|id| *id == leader).unwrap()]);

    fs::write(overlay.path("b"), "b").unwrap();
    overlay.line("publish b /studio/b").succeeds();
    overlay.revoke_key();
    eventually("the edge refuses the key", || overlay.curl("edge-0", "/studio/a", &[]).0 == 410);
    let health = probe::health(overlay.node(leader).unwrap().admin);
    assert!(matches!(&health, Health::Unhealthy(why) if why.contains("disk")), "{health:?}");

    drop(frozen);
    overlay.wait_until_healthy(leader).unwrap();
}

#[test]
fn a_leader_whose_disk_hangs_beside_a_dead_replica_keeps_the_lead_and_the_leases() {
    let mut overlay = Overlay::start_with(|it| (it.origins, it.cores, it.edges) = (1, 1, 1));
    let disks = REPLICAS.map(|id| own_disk(&mut overlay, id));
    overlay.publish("/studio/a", b"a");
    let leader = overlay.leader(&REPLICAS);
    let place = REPLICAS.iter().position(|id| *id == leader).unwrap();
    overlay.kill(REPLICAS[(place + 1) % 3]).unwrap();
    assert_eq!(overlay.curl("edge-0", "/studio/a", &[]).0, 200);

    let _frozen = Frozen::new(&disks[place]);
    let mut change = overlay.command().args(["publisher", "add", "other"]).spawn().unwrap();
    // The time to notice the hang, and then more than a lease.
    let mut statuses = Vec::new();
    for _ in 0..15 {
        thread::sleep(Duration::from_secs(1));
        statuses.push(overlay.curl("edge-0", "/studio/a", &[]).0);
    }
    let health = probe::health(overlay.node(leader).unwrap().admin);
    change.kill().and_then(|()| change.wait()).unwrap();
    assert!(matches!(&health, Health::Unhealthy(why) if why.contains("disk")), "{health:?}");
    assert_eq!(statuses, [200; 15]);
}

/// Every read of one file by one process hangs, as on a bad sector, until this is dropped.
struct Unreadable(Child);

impl Unreadable {
    fn new(pid: u32, file: &Path) -> Self {
        let mut strace = Command::new("strace");
        strace.args(["-f", "-o", "/dev/null", "--inject=pread64:delay_enter=300s", "-P"]).arg(file);
        let mut strace =
            strace.arg(format!("--attach={pid}")).stderr(Stdio::piped()).spawn().unwrap();
        let mut said = String::new();
        BufReader::new(strace.stderr.as_mut().unwrap()).read_line(&mut said).unwrap();
        let unreadable = Self(strace);
        assert!(said.contains("attached"), "{said}");
        unreadable
    }
}

impl Drop for Unreadable {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn a_leader_whose_catalogue_cannot_be_read_gives_way_and_says_so() {
    let mut overlay = Overlay::start_with(|it| (it.origins, it.cores, it.edges) = (1, 1, 1));
    overlay.publish("/studio/a", b"a");
    let leader = overlay.leader(&REPLICAS);
    let node = overlay.node(leader).unwrap();
    let unreadable = Unreadable::new(node.pid, &node.data_dir.join("catalogue/entries"));

    overlay.line("ls /studio").succeeds();
    overlay.revoke_key();
    let health = probe::health(node.admin);
    assert!(matches!(&health, Health::Unhealthy(why) if why.contains("disk")), "{health:?}");

    drop(unreadable);
    overlay.wait_until_healthy(leader).unwrap();
}

#[test]
fn a_replica_that_is_drained_while_anothers_disk_hangs_keeps_its_vote() {
    let mut overlay = Overlay::start_with(|it| (it.origins, it.cores, it.edges) = (1, 1, 1));
    let disks = REPLICAS.map(|id| own_disk(&mut overlay, id));
    let leader = overlay.leader(&REPLICAS);
    let leader = REPLICAS.iter().position(|id| *id == leader).unwrap();
    let _frozen = Frozen::new(&disks[(leader + 1) % 3]);
    overlay.line(&format!("overlay drain {} --force", REPLICAS[(leader + 2) % 3])).succeeds();
    thread::sleep(Duration::from_secs(2));
    overlay.revoke_key();
}

#[test]
fn an_undo_is_not_checked_ahead_of_a_move_that_is_stuck_in_the_log() {
    let mut overlay = Overlay::start_with(|it| {
        (it.registries, it.origins, it.cores, it.edges) = (1, 1, 1, 1);
    });
    fs::create_dir(overlay.path("build")).unwrap();
    fs::write(overlay.path("build/a"), "of the release").unwrap();
    overlay.line("publish build /studio/game").succeeds();
    overlay.publish("/studio/live/a", b"stray");
    overlay.kill("registry-0").unwrap();
    let folder = overlay.node("registry-0").unwrap().data_dir.clone();
    let disk = own_disk_with(&mut overlay, "registry-0", &["-d", text(&folder)]);

    let gauge = |name| overlay.metrics("registry-0").unwrap().sum(name);
    eventually("the gauges are set", || gauge("registry_catalogue_entries") > 0.0);
    let entries = gauge("registry_catalogue_entries");
    overlay.line("retire /studio/live/a").succeeds();
    eventually("they count the retire", || gauge("registry_catalogue_entries") > entries);
    let logged = || gauge("registry_log_entries");
    // The commands would each log a fence first, and the move would not be what is stuck.
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let studio = runtime.block_on(Publisher::connect(overlay.config(), &label("studio"))).unwrap();
    let registry = studio.registry();
    let (before, frozen) = (logged(), Frozen::new(&disk));
    thread::scope(|scope| {
        scope.spawn(|| {
            runtime.block_on(registry.move_channel(name("/studio/live"), name("/studio/game")))
        });
        eventually("the move is in the log", || logged() > before);
        scope.spawn(|| runtime.block_on(registry.restore(&[name("/studio/live/a")])));
        // Longer than a leader's log may stand still.
        thread::sleep(Duration::from_secs(13));
        drop(frozen);
    });
    // It is logged behind both.
    overlay.publish("/studio/later", b"later");
    assert_eq!(overlay.curl("edge-0", "/studio/later", &[]).0, 200);
    let (status, body) = overlay.curl("edge-0", "/studio/live/a", &["--location"]);
    assert_eq!((status, str::from_utf8(&body)), (200, Ok("of the release")));
}

#[test]
fn a_disk_that_is_full_at_the_first_start_leaves_a_folder_that_starts_later() {
    let mut overlay = Overlay::start_with(|it| (it.origins, it.cores, it.edges) = (1, 1, 1));
    overlay.wipe("registry-2");
    let disk = Mount::tmpfs(overlay.node("registry-2").unwrap().data_dir.clone(), 16);
    let filler = disk.0.join("filler");
    assert!(fs::write(&filler, vec![1; 17 << 20]).is_err());
    overlay.restart("registry-2").unwrap();
    let failure = overlay.wait_until_healthy("registry-2").unwrap_err().to_string();
    assert!(failure.contains("No space left"), "{failure}");

    fs::remove_file(filler).unwrap();
    overlay.revive("registry-2");
}

#[test]
fn root_is_refused_the_folder_of_another_users_replica() {
    let mut overlay = Overlay::start_with(|it| (it.registries, it.cores, it.edges) = (1, 1, 1));
    overlay.line("registry backup backup").succeeds();
    overlay.kill("registry-0").unwrap();
    let folder = overlay.node("registry-0").unwrap().data_dir.clone();
    let file = overlay.operator().node_file(&"registry-0".parse().unwrap());
    let assert_refused = |arguments: &[&str]| {
        run("chown", &["-R", "65534", text(&folder)]);
        let refusal = overlay.ridgeline(&[arguments, &[text(&file)]].concat()).fails_with(1);
        assert!(refusal.contains("belongs to user 65534"), "{refusal}");
        let roots = Command::new("find").args([text(&folder), "-uid", "0"]).output().unwrap();
        assert_eq!(String::from_utf8_lossy(&roots.stdout), "");
    };
    assert_refused(&["registry", "recover", "--force"]);
    fs::remove_dir_all(&folder).and_then(|()| fs::create_dir(&folder)).unwrap();
    assert_refused(&["registry", "restore", "backup"]);
    assert_refused(&["registry", "found"]);
}
