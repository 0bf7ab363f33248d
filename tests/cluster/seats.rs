//! The switch to seats, and the seatings that the operator's commands sign.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use ridgeline_config::{Config, file, read_seating};
use ridgeline_control::Identity;
use ridgeline_proof::Hash;
use ridgeline_proof::testing::name;
use ridgeline_registry_client::{Change, Refusal, RegistryClient, Reply};
use tokio::runtime::Runtime;

use crate::common::{Overlay, eventually};

/// The seats in a `seats.toml`, if there is one.
fn seats_in(overlay: &Overlay, path: &str) -> Option<Vec<String>> {
    let seating = read_seating(&overlay.path(path), &overlay.config().anchor).unwrap()?;
    Some(seating.seats.iter().map(|seat| seat.id.to_string()).collect())
}

#[test]
fn an_overlay_without_seats_is_switched_once() {
    let overlay = Overlay::start_with(|plan| {
        (plan.origins, plan.cores, plan.edges) = (1, 1, 1);
        plan.seats = false;
    });
    overlay.publish("/studio/a", b"a");
    assert_eq!(overlay.get("/studio/a", &[]).unwrap(), b"a");
    assert_eq!(seats_in(&overlay, "cluster/seats.toml"), None);

    for _ in 0..2 {
        assert_eq!(overlay.line("overlay seat").succeeds()["quorum"], 2);
    }
    // The command now has the seats beside its settings, so it takes only certified bulletins.
    assert_eq!(seats_in(&overlay, "cluster/seats.toml").unwrap().len(), 3);
    assert_eq!(overlay.get("/studio/a", &[]).unwrap(), b"a");
    for id in ["origin-0", "core-0", "edge-0"] {
        let stored = overlay.node(id).unwrap().data_dir.join("seats");
        eventually("the node has stored the seats", || stored.exists());
    }
    let move_unsigned = || {
        let (channel, release) = (name("/studio/stable"), name("/studio/a"));
        overlay.send_unsigned(Change::MoveChannel { channel, release })
    };
    assert!(matches!(move_unsigned(), Reply::Answered(_)));
    overlay.line("overlay seat --signed-changes").succeeds();
    overlay.line("overlay seat").succeeds();
    overlay.publish("/studio/b", b"b");
    overlay.line("channel set /studio/stable /studio/b").succeeds();
    assert!(matches!(move_unsigned(), Reply::Refused(Refusal::Unsigned)));
}

#[test]
fn the_switch_is_refused_while_it_would_stop_delivery() {
    let mut overlay = Overlay::start_with(|plan| plan.seats = false);
    overlay.publish("/studio/a", b"a");
    overlay.kill("origin-1").unwrap();
    overlay.kill("origin-2").unwrap();
    let refusal = overlay.line("overlay seat").fails_with(1);
    assert!(refusal.contains("origin-1") && refusal.contains("origin-2"), "{refusal}");
    assert_eq!(seats_in(&overlay, "cluster/seats-latest.toml"), None);

    let online = fs::read_to_string(overlay.config_path()).unwrap();
    fs::write(overlay.path("cluster/offline.toml"), format!("outbox = 'outbox'\n{online}"))
        .unwrap();
    overlay.line("--config cluster/offline.toml overlay seat").succeeds();
    let submit = "overlay submit cluster/outbox/000001.toml --as cluster/nodes/core-0/node.toml";
    assert!(overlay.line(submit).fails_with(1).contains("origin-1"));
    assert_eq!(overlay.curl("edge-0", "/studio/a", &[]).0, 200);

    // Its host would not have been given this yet.
    fs::remove_file(overlay.path("cluster/nodes/origin-1/seats.toml")).unwrap();
    overlay.revive("origin-1");
    overlay.line(submit).succeeds();
    eventually("it delivers under seats", || overlay.get("/studio/a", &[]).is_ok());
    overlay.kill("origin-1").unwrap();
    overlay.line(submit).succeeds();
}

#[test]
fn exports_get_a_seating_only_once_it_is_in_force() {
    let mut overlay =
        Overlay::start_with(|it| (it.registries, it.origins, it.cores, it.edges) = (1, 1, 1, 1));
    let exported = |overlay: &Overlay| {
        overlay.line("overlay export launcher launcher").succeeds();
        let launcher = Config::load(&overlay.path("launcher/ridgeline.toml")).unwrap();
        launcher.seating().unwrap().unwrap().seats.len()
    };
    let mut layout = overlay.layout();
    layout.push(overlay.new_line("registry-1", "registry"));
    overlay.apply(&layout, &["--yes"]).succeeds();
    assert_eq!(seats_in(&overlay, "cluster/nodes/registry-1/seats.toml").unwrap().len(), 2);
    assert_eq!(exported(&overlay), 1);

    overlay.start_issued("registry-1");
    eventually("both have a seat", || exported(&overlay) == 2);
    assert_eq!(seats_in(&overlay, "cluster/nodes/edge-0/seats.toml").unwrap().len(), 2);

    fs::write(overlay.path("launcher/seats.toml"), "body = 'a slip'").unwrap();
    let refusal = overlay.line("--config launcher/ridgeline.toml get /studio/a -o a").fails_with(1);
    assert!(refusal.contains("seats.toml"), "{refusal}");
}

fn start(registries: usize, origins: usize) -> Overlay {
    Overlay::start_with(|plan| {
        (plan.registries, plan.origins, plan.cores, plan.edges) = (registries, origins, 1, 1);
    })
}

fn wait_for_voters(overlay: &Overlay, voters: f64) {
    let counted = || overlay.metrics("registry-0").unwrap().sum("registry_voters");
    eventually("the voters have changed", || counted() == voters);
}

/// The seats of the latest seating that the registry has been given.
fn offered_seats(overlay: &Overlay) -> Vec<String> {
    let root = Identity::operator(overlay.config().root_key().unwrap());
    let client = RegistryClient::new(root, overlay.config().registries.clone());
    let seats = Runtime::new().unwrap().block_on(client.seats()).unwrap();
    seats.latest().unwrap().seats.iter().map(|seat| seat.id.to_string()).collect()
}

/// What a backup of the operator's folder has of the members and the seats.
struct FolderBackup(Vec<(PathBuf, Vec<u8>)>);

impl FolderBackup {
    fn files(overlay: &Overlay) -> Vec<PathBuf> {
        let mut files = file::list(&overlay.path("cluster/members")).unwrap();
        files.push(overlay.path("cluster/seats.toml"));
        files.push(overlay.path("cluster/seats-latest.toml"));
        files
    }

    fn take(overlay: &Overlay) -> Self {
        let with_bytes = |path: PathBuf| (path.clone(), fs::read(path).unwrap());
        Self(Self::files(overlay).into_iter().map(with_bytes).collect())
    }

    fn put_back(&self, overlay: &Overlay) {
        Self::files(overlay).iter().for_each(|path| fs::remove_file(path).unwrap());
        self.0.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    }
}

#[test]
fn a_node_that_is_added_after_a_growth_does_not_go_by_the_lone_seat() {
    let mut overlay = start(1, 1);
    overlay.add_node("registry-1", "--role registry --region region-0");
    wait_for_voters(&overlay, 2.0);
    overlay.publish("/studio/a", b"a");
    overlay.add_node("edge-1", "--role edge --region region-0");
    assert_eq!(seats_in(&overlay, "cluster/nodes/edge-1/seats.toml").unwrap().len(), 2);
}

#[test]
fn a_folder_that_is_offline_is_told_when_new_seats_have_taken_over() {
    let mut overlay = start(1, 1);
    overlay.take_the_root_key_offline();
    let mut layout = overlay.layout();
    layout.push(overlay.new_line("registry-1", "registry"));
    overlay.apply(&layout, &["--yes"]).succeeds();
    let submit = "overlay submit cluster/outbox/000001.toml --as cluster/nodes/core-0/node.toml";
    overlay.line(submit).succeeds();
    overlay.start_issued("registry-1");
    wait_for_voters(&overlay, 2.0);

    let export = "overlay export launcher launcher";
    assert!(overlay.line(export).stderr.contains("overlay seat --in-force"));
    overlay.line("overlay seat --in-force").succeeds();
    assert!(!overlay.line(export).stderr.contains("overlay seat"));
    for folder in ["launcher", "cluster/nodes/edge-0"] {
        assert_eq!(seats_in(&overlay, &format!("{folder}/seats.toml")).unwrap().len(), 2);
    }
}

#[test]
fn a_folder_from_a_backup_takes_no_seat_from_a_replica_that_it_lacks() {
    let mut overlay = start(2, 1);
    let backup = FolderBackup::take(&overlay);
    overlay.add_node("registry-2", "--role registry --region region-0");
    wait_for_voters(&overlay, 3.0);
    backup.put_back(&overlay);

    let expulsion = overlay.line("overlay expel registry-1 --force");
    assert!(offered_seats(&overlay).contains(&"registry-2".to_owned()));
    assert!(expulsion.stderr.contains("registry-2"), "{}", expulsion.stderr);
    expulsion.succeeds();
    overlay.line("overlay seat").fails_with(1);

    overlay.line("overlay expel registry-2 --force").succeeds();
    assert_eq!(offered_seats(&overlay), ["registry-0"]);
}

const RESTORE: &str = "registry restore backup cluster/nodes/registry-0/node.toml";

/// Its folder and its backup lack `registry-2`, which still runs. Also gives that replica's record.
fn lose_all_but_an_added_replica() -> (Overlay, Vec<u8>) {
    let mut overlay = start(2, 1);
    let folder = FolderBackup::take(&overlay);
    overlay.line("registry backup backup").succeeds();
    overlay.add_node("registry-2", "--role registry --region region-0");
    // It gets a vote only once the origin has stored its seat.
    wait_for_voters(&overlay, 3.0);
    // A denial takes a new bulletin, so the core has heard of that seat too.
    eventually("the edge has asked", || overlay.get("/studio/none", &[]) == Err(3));
    let record = fs::read(overlay.path("cluster/nodes/registry-2/credential.toml")).unwrap();
    folder.put_back(&overlay);
    ["registry-0", "registry-1"].iter().for_each(|id| overlay.wipe(id));
    (overlay, record)
}

#[test]
fn a_folder_from_a_backup_begins_no_era_without_a_replica_that_it_lacks() {
    let (overlay, record) = lose_all_but_an_added_replica();
    let refusal = overlay.line(RESTORE).fails_with(1);
    assert!(refusal.contains("registry-2 has been added"), "{refusal}");

    fs::write(overlay.path("cluster/members/registry-2.toml"), record).unwrap();
    overlay.line(RESTORE).succeeds();
    assert_eq!(seats_in(&overlay, "cluster/seats-latest.toml").unwrap().len(), 3);
}

#[test]
fn a_replica_whose_record_is_lost_is_a_former_witness_of_the_new_era() {
    let (mut overlay, _) = lose_all_but_an_added_replica();
    overlay.line(&format!("{RESTORE} --missed registry-2")).succeeds();
    let departed = |overlay: &Overlay| {
        let seating = overlay.operator().seating().unwrap().unwrap();
        Vec::from_iter(seating.departed.iter().map(|seat| seat.id.to_string()))
    };
    assert_eq!(departed(&overlay), ["registry-2"]);

    overlay.kill("registry-2").unwrap();
    ["registry-0", "registry-1"].iter().for_each(|id| overlay.restart(id).unwrap());
    let has_two_voters = |it: ridgeline_watch::Metrics| it.sum("registry_voters") == 2.0;
    eventually("the other has joined", || overlay.metrics("registry-0").is_ok_and(has_two_voters));
    overlay.line("overlay stopped registry-2").succeeds();
    assert!(departed(&overlay).is_empty());
    eventually("delivery may resume", || overlay.line("registry redo").code == 0);
    overlay.publish("/studio/a", b"a");
    assert_eq!(overlay.get("/studio/a", &[]).unwrap(), b"a");
}

#[test]
fn nor_does_one_that_reaches_no_origin_begin_an_era_without_it() {
    let (mut overlay, _) = lose_all_but_an_added_replica();
    overlay.kill("origin-0").unwrap();
    assert!(overlay.line(RESTORE).fails_with(1).contains("later changes: origin-0 ("));
}

#[test]
fn nor_does_one_that_is_told_to_do_without_every_origin() {
    let (mut overlay, _) = lose_all_but_an_added_replica();
    overlay.kill("origin-0").unwrap();
    let refusal = overlay.line(&format!("{RESTORE} --rewind --without origin-0")).fails_with(1);
    assert!(refusal.contains("registry-2 has been added"), "{refusal}");
}

#[test]
fn nor_does_one_that_is_offline() {
    let (overlay, _) = lose_all_but_an_added_replica();
    overlay.take_the_root_key_offline();
    assert!(overlay.line(&format!("--config none {RESTORE}")).fails_with(1).contains("begin-era"));
    let sign = "registry begin-era cluster/data/registry-0/era-request.toml -o era";
    let refusal = overlay.line(sign).fails_with(1);
    assert!(refusal.contains("registry-2 has been added"), "{refusal}");
}

#[test]
fn a_missed_change_of_a_witness_stops_an_era_also_on_new_hosts() {
    use ridgeline_overlay::EraTerms;
    use ridgeline_proof::{Branch, EraRequest, Seat, catalogue};

    let mut overlay = start(3, 4);
    overlay.take_the_root_key_offline();
    let folder = FolderBackup::take(&overlay);
    for (at, (change, id, is_moved)) in [
        ("expel", "origin-3", false),
        ("drain", "registry-2", false),
        ("drain", "registry-2", true),
        ("expel", "registry-2", true),
        ("expel", "origin-3", true),
        ("rotate", "origin-3", true),
    ]
    .into_iter()
    .enumerate()
    {
        for is_stale in [false, true] {
            folder.put_back(&overlay);
            overlay.line(&format!("overlay {change} {id} --force")).succeeds();
            let stored = vec![overlay.operator().seating().unwrap().unwrap()];
            if is_stale {
                folder.put_back(&overlay);
            }
            let mut asker = "registry-0".to_owned();
            if is_moved {
                asker = format!("moved-{at}-{is_stale}");
                let port = overlay.claim_ports().unwrap();
                let place = format!("--region region-0 --host 127.0.0.2 --port {port}");
                overlay.line(&format!("overlay add {asker} --role registry {place}")).succeeds();
                for lost in ["registry-0", "registry-1"] {
                    overlay.line(&format!("overlay expel {lost} --force")).succeeds();
                }
            }
            let members = overlay.operator().members().unwrap();
            let replica = Seat::of(members.iter().find(|it| it.id.as_str() == asker).unwrap());
            let branch =
                Branch { era: 1, sequence: 1, catalogue: catalogue::Head::of(&Default::default()) };
            let request = EraRequest { draw: 0, replica, branch, seen: None };
            let terms = EraTerms { stored, ..EraTerms::default() };
            let refusal = overlay.operator().begin_era(&request, &terms).err();
            let names_it = refusal.map(|it| it.to_string().contains(&format!("date: {id} has")));
            assert_eq!(names_it, is_stale.then_some(true), "{change} {id}, moved: {is_moved}");
        }
    }
}

#[test]
#[should_panic(expected = "known issue: the latest folder is called out of date")]
fn the_latest_folder_begins_an_era_after_a_resume_that_never_came_into_force() {
    let mut overlay = start(3, 1);
    overlay.line("registry backup backup").succeeds();
    overlay.take_the_root_key_offline();
    overlay.line("overlay drain registry-2 --force").succeeds();
    let latest = overlay.path("cluster/seats-latest.toml");
    fs::copy(latest, overlay.path("cluster/seats.toml")).unwrap();
    overlay.line("overlay resume registry-2").succeeds();
    overlay.wipe("registry-0");
    let said = overlay.line(RESTORE).stderr;
    overlay.wipe("registry-0");
    overlay.line(&format!("{RESTORE} --missed registry-2")).succeeds();
    assert!(!said.contains("out of date"), "known issue: the latest folder is called out of date");
}

#[test]
fn a_folder_from_a_backup_begins_no_era_with_a_replica_that_was_expelled_or_its_old_key() {
    let mut overlay = start(3, 1);
    let folder = FolderBackup::take(&overlay);
    overlay.line("registry backup backup").succeeds();
    overlay.take_the_root_key_offline();
    overlay.line("overlay expel registry-2 --force").succeeds();
    overlay.line("overlay rotate registry-1 --force").succeeds();
    let latest = overlay.path("cluster/seats-latest.toml");
    let latest = fs::read(latest).unwrap();
    folder.put_back(&overlay);
    overlay.wipe("registry-0");
    fs::write(overlay.path("cluster/seats.toml"), latest).unwrap();
    let refusal = overlay.line(RESTORE).fails_with(1);
    assert!(refusal.contains("registry-1 has another key, registry-2 has no seat"), "{refusal}");
}

#[test]
fn a_restore_finds_an_origin_that_both_the_backup_and_the_folder_lack() {
    let mut overlay = start(1, 1);
    let folder = FolderBackup::take(&overlay);
    overlay.line("registry backup backup").succeeds();
    overlay.add_node("origin-1", "--role origin --region region-0 --group main");
    overlay.publish("/studio/a", b"a");
    let entries = || overlay.metrics("origin-0").unwrap().sum("origin_whole_entries");
    eventually("the first origin has heard", || entries() > 0.0);
    folder.put_back(&overlay);
    overlay.kill("origin-1").unwrap();
    overlay.wipe("registry-0");
    assert!(overlay.line(RESTORE).fails_with(1).contains("origin-1 ("));
}

#[test]
fn status_shows_an_upgraded_overlay_that_still_lacks_seats() {
    let overlay = Overlay::start_with(|plan| plan.seats = false);
    assert_eq!(seats_in(&overlay, "cluster/seats.toml"), None);
    let status = overlay.command().arg("status").output().unwrap();
    let is_told = String::from_utf8_lossy(&status.stdout).contains("overlay seat");
    assert!(is_told, "status does not mention the missing seats");
}

/// Its expulsion names a key that nobody has, and its successor needs its vote.
#[test]
fn a_folder_from_a_backup_expels_a_leader_that_it_lacks() {
    let mut overlay = start(1, 1);
    let backup = FolderBackup::take(&overlay);
    overlay.add_node("registry-1", "--role registry --region region-0");
    wait_for_voters(&overlay, 2.0);
    overlay.line("overlay drain registry-0 --force").succeeds();
    wait_for_voters(&overlay, 1.0);
    overlay.line("overlay resume registry-0").succeeds();
    wait_for_voters(&overlay, 2.0);
    backup.put_back(&overlay);

    overlay.line("overlay expel registry-1 --force").succeeds();
    wait_for_voters(&overlay, 1.0);
    overlay.publish("/studio/a", b"a");
}

#[test]
fn a_folder_from_a_backup_gives_an_expelled_replica_no_seat_again() {
    let overlay = start(4, 1);
    let backup = FolderBackup::take(&overlay);
    overlay.line("overlay expel registry-3 --force").succeeds();
    backup.put_back(&overlay);
    overlay.line("overlay drain registry-1 --force").succeeds();
    overlay.line("overlay expel registry-2 --force").succeeds();
    assert!(!offered_seats(&overlay).contains(&"registry-3".to_owned()));

    overlay.line("overlay expel registry-3 --force").succeeds();
    assert_eq!(offered_seats(&overlay), ["registry-0"]);
}

const SUBMIT: &str =
    "overlay submit cluster/outbox/000001.toml --as cluster/nodes/core-0/node.toml";

#[test]
fn seats_that_were_signed_offline_without_a_replica_are_refused_until_its_record_is_there() {
    let mut overlay = start(2, 1);
    let backup = FolderBackup::take(&overlay);
    overlay.add_node("registry-2", "--role registry --region region-0");
    wait_for_voters(&overlay, 3.0);
    let seats_on_its_host = fs::read(overlay.path("cluster/nodes/registry-2/seats.toml")).unwrap();
    backup.put_back(&overlay);
    overlay.take_the_root_key_offline();

    overlay.line("overlay expel registry-1 --force").succeeds();
    let refusal = overlay.line(SUBMIT).fails_with(1);
    assert!(
        refusal.contains("registry-2") && refusal.contains("records are in force"),
        "{refusal}"
    );
    assert!(offered_seats(&overlay).contains(&"registry-2".to_owned()));

    let record = overlay.path("cluster/nodes/registry-2/credential.toml");
    fs::copy(record, overlay.path("cluster/members/registry-2.toml")).unwrap();
    fs::write(overlay.path("cluster/seats.toml"), seats_on_its_host).unwrap();
    fs::remove_file(overlay.path("cluster/seats-latest.toml")).unwrap();
    overlay.line("overlay sync").succeeds();
    overlay.line(&SUBMIT.replace("000001", "000002")).succeeds();
    assert_eq!(offered_seats(&overlay), ["registry-0", "registry-2"]);
}

#[test]
fn seats_that_were_signed_offline_with_an_expelled_replica_are_refused() {
    let overlay = start(4, 1);
    let backup = FolderBackup::take(&overlay);
    overlay.line("overlay expel registry-3 --force").succeeds();
    backup.put_back(&overlay);
    overlay.take_the_root_key_offline();

    overlay.line("overlay drain registry-2 --force").succeeds();
    overlay.line("overlay expel registry-2 --force").succeeds();
    let refusal = overlay.line(&SUBMIT.replace("000001", "000002")).fails_with(1);
    assert!(refusal.contains("registry-3"), "{refusal}");
    assert!(!offered_seats(&overlay).contains(&"registry-3".to_owned()));
}

#[test]
fn a_folder_that_has_missed_a_restore_unseats_the_replica_that_it_expels() {
    let mut overlay = start(3, 1);
    let backup = FolderBackup::take(&overlay);
    overlay.line("registry backup backup").succeeds();
    let replicas = ["registry-0", "registry-1", "registry-2"];
    replicas.iter().for_each(|id| overlay.wipe(id));
    overlay.line("registry restore backup cluster/nodes/registry-0/node.toml").succeeds();
    replicas.iter().for_each(|id| overlay.restart(id).unwrap());
    overlay.wait_until_healthy("registry-0").unwrap();
    wait_for_voters(&overlay, 3.0);
    backup.put_back(&overlay);

    overlay.line("overlay expel registry-2 --force").succeeds();
    assert_eq!(offered_seats(&overlay), ["registry-0", "registry-1"]);
}

#[test]
fn an_expulsion_is_not_taken_back_because_its_seating_was_refused() {
    let overlay = start(3, 1);
    overlay.line("registry backup backup").succeeds();
    let file = overlay.path("cluster/nodes/registry-0/node.toml");
    let settings = fs::read_to_string(&file).unwrap().replace("data/registry-0", "data/rehearsal");
    fs::write(file.with_file_name("rehearsal.toml"), settings).unwrap();
    overlay.line("registry restore backup cluster/nodes/registry-0/rehearsal.toml").succeeds();

    let refusal = overlay.line("overlay expel registry-2 --force").fails_with(1);
    assert!(overlay.operator().members().unwrap().iter().any(|member| member.is_expelled()));
    assert!(refusal.contains("records are in force"), "{refusal}");
    fs::remove_file(overlay.path("cluster/seats-latest.toml")).unwrap();
    overlay.line("overlay sync").succeeds();
    assert_eq!(offered_seats(&overlay), ["registry-0", "registry-1"]);
}

#[test]
fn after_a_power_cut_the_replicas_start_without_an_origin_that_is_expelled_meanwhile() {
    let mut overlay = start(2, 2);
    overlay.publish("/studio/a", b"a");
    overlay.kill("origin-1").unwrap();
    let replicas = ["registry-0", "registry-1"];
    replicas.iter().for_each(|id| overlay.kill(id).unwrap());
    for id in replicas {
        let folder = overlay.node(id).unwrap().data_dir.canonicalize().unwrap();
        let seal = Hash::of(folder.as_os_str().as_encoded_bytes());
        let user = fs::metadata(&folder).unwrap().uid();
        fs::remove_file(format!("/dev/shm/ridgeline-{user}/{seal}")).unwrap();
        overlay.restart(id).unwrap();
    }
    let log = overlay.path("cluster/logs/registry-0.log");
    eventually("it waits", || fs::read_to_string(&log).unwrap().contains("most origins"));

    overlay.line("overlay expel origin-1 --force").fails_with(5);
    replicas.iter().for_each(|id| overlay.restart(id).unwrap());
    overlay.wait_until_healthy("registry-0").unwrap();
    overlay.line("overlay expel origin-1 --force").succeeds();
    overlay.publish("/studio/b", b"b");
}

#[test]
fn origins_that_were_added_together_all_witness_once_they_have_run() {
    let mut overlay = start(3, 1);
    let added = ["origin-1", "origin-2", "origin-3"];
    for id in added {
        let place =
            format!("--region region-0 --host 127.0.0.1 --port {}", overlay.claim_ports().unwrap());
        overlay.line(&format!("overlay add {id} --role origin --group {id} {place}")).succeeds();
    }
    added.iter().for_each(|id| overlay.start_issued(id));
    eventually("four origins witness", || {
        overlay.line("overlay sync").succeeds();
        overlay.config().seating().unwrap().unwrap().origins.len() == 4
    });
}
