//! `get` of one file, and `lab check`, in folders where other users may write. These tests need root.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, lchown, symlink};
use std::path::Path;
use std::process::Command;

use ridgeline_client::{Client, Config};
use ridgeline_proof::Hash;

use super::{Thing, file, listing, make, small};
use crate::common::{BINARY, Outcome, Overlay, run, text};

const USER: Option<u32> = Some(61001);

fn set_mode(path: &Path, mode: u32) {
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
}

/// Anyone may write in its folder `shared`. Only root may in `etc`.
fn with_a_shared_folder() -> Overlay {
    let overlay = small();
    overlay.publish("/studio/news", b"news");
    make(&overlay.path(""), &[("shared", Thing::Folder), ("etc/out", file("root's"))]);
    set_mode(&overlay.path("shared"), 0o777);
    overlay
}

#[test]
fn get_gives_its_bytes_to_no_file_that_others_can_read() {
    let overlay = with_a_shared_folder();
    let out = overlay.path("shared/out");
    let part = out.with_file_name(format!(".ridgeline-{:.16}.part", Hash::of(b"out")));
    for (planted, owner, mode) in [(&part, USER, 0o600), (&part, None, 0o644), (&out, USER, 0o666)]
    {
        fs::write(planted, "n").unwrap();
        chown(planted, owner, None).unwrap();
        set_mode(planted, mode);
        let opened = fs::File::open(planted).unwrap();
        let mut get = Command::new("sh");
        get.args(["-c", r#"umask 77; exec "$@""#, "sh", BINARY, "get", "/studio/news", "-o"]);
        Outcome::of(get.arg(&out).env("RIDGELINE_CONFIG", overlay.config_path())).succeeds();
        let found = out.metadata().unwrap();
        assert_eq!((found.uid(), found.mode() & 0o777), (0, 0o600));
        assert_eq!(std::io::read_to_string(opened).unwrap(), "n");
        fs::remove_file(&out).unwrap();
    }
}

#[test]
fn root_gets_no_file_through_another_users_link() {
    let overlay = with_a_shared_folder();
    run("mknod", &[text(&overlay.path("null")), "c", "1", "3"]);
    let before = listing(&overlay.path("etc"));
    for (target, output) in [("etc/out", "link"), ("etc", "link/out"), ("null", "link")] {
        let link = overlay.path("shared/link");
        symlink(overlay.path(target), &link).unwrap();
        lchown(&link, USER, None).unwrap();
        let error = overlay.line(&format!("get /studio/news -o shared/{output}")).fails_with(1);
        assert!(error.contains("another user"), "{error}");
        assert_eq!(listing(&overlay.path("etc")), before);
        fs::remove_file(link).unwrap();
    }
}

#[test]
fn a_folder_that_is_swapped_during_roots_download_does_not_misdirect_it() {
    let overlay = with_a_shared_folder();
    let [folder, away] = ["shared/downloads", "shared/away"].map(|path| overlay.path(path));
    fs::create_dir(&folder).unwrap();
    let swap = |_, _| {
        if !away.exists() {
            fs::rename(&folder, &away)
                .and_then(|()| symlink(overlay.path("etc"), &folder))
                .unwrap();
        }
    };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(Config::of(overlay.config()).unwrap()).unwrap();
        let reader = client.get(&"/studio/news".parse().unwrap()).await.unwrap();
        reader.save(&folder.join("out"), swap).await.unwrap();
    });
    assert_eq!(fs::read(away.join("out")).unwrap(), b"news");
    assert_eq!(fs::read(overlay.path("etc/out")).unwrap(), b"root's");
}

/// With 65,536 ids, the one that stands for the host's root is also a real user's.
#[test]
fn root_of_an_unprivileged_container_installs_in_its_own_folder() {
    let overlay = small();
    overlay.release("1", &[("a", file("1"))]);
    overlay.line("overlay export launcher volume").succeeds();
    run("chown", &["-R", "100000:100000", text(&overlay.path("volume"))]);
    let mut container = Command::new("unshare");
    container.args(["--user", "cat"]).stdin(std::process::Stdio::piped());
    let mut container = container.spawn().unwrap();
    let process = Path::new("/proc").join(container.id().to_string());
    let is_unmapped = || fs::read(process.join("uid_map")).unwrap().is_empty();
    crate::common::eventually("it has a namespace", is_unmapped);
    for map in ["uid_map", "gid_map"] {
        fs::write(process.join(map), "0 100000 65536").unwrap();
    }
    // It may be unable to reach the program by its path.
    let mut update = Command::new("nsenter");
    update.args(["--user", "--target", &container.id().to_string(), "/proc/self/fd/0"]);
    update.args(["update", super::CHANNEL, "game", "--config", "ridgeline.toml"]);
    update.stdin(fs::File::open(BINARY).unwrap()).current_dir(overlay.path("volume"));
    let output = update.output().unwrap();
    container.wait().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(overlay.path("volume/game/a").metadata().unwrap().uid(), 100_000);
}

#[test]
fn a_file_that_root_replaces_in_its_owners_folder_keeps_its_owner_and_mode() {
    let overlay = with_a_shared_folder();
    let out = overlay.path("shared/out");
    fs::write(&out, "old").unwrap();
    set_mode(&out, 0o664);
    run("chown", &["-R", "61001", text(&overlay.path("shared"))]);
    overlay.line("get /studio/news -o shared/out").succeeds();
    let found = out.metadata().unwrap();
    assert_eq!((found.uid(), found.mode() & 0o777), (61001, 0o664));
}

#[test]
fn the_checker_refuses_a_folder_in_which_root_could_install_nothing() {
    let theirs = tempfile::tempdir().unwrap();
    chown(theirs.path(), USER, None).unwrap();
    let mut check = Command::new(BINARY);
    check.args(["--json", "lab", "check", "--seed", "5", "--dir"]).arg(theirs.path().join("runs"));
    let error = Outcome::of(&mut check).fails_with(1);
    assert!(error.contains("Give a folder that only root controls"), "{error}");
}
