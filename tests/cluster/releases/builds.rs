//! What `publish` refuses or leaves out, to protect the studio.

use std::fs::{self, File};
use std::process::Stdio;

use serde_json::json;

use super::{CHANNEL, Thing, file, listing, make, small};
use crate::common::{Overlay, eventually, noise};

impl Overlay {
    /// A dry run and a real one both give this cause, and no name is added.
    #[track_caller]
    fn assert_refused(&self, arguments: &str, cause: &str) {
        let names = || self.line("ls /studio --all").json["names"].take();
        let before = names();
        for dry in [" --dry-run", ""] {
            let error = self.line(&format!("publish {arguments}{dry}")).fails_with(1);
            assert!(error.contains(cause), "{arguments}{dry}: {error}");
        }
        assert_eq!(names(), before);
    }

    fn paths_of(&self, release: &str) -> Vec<String> {
        self.ridgeline(&["get", release, "-o", &release[1..]]).succeeds();
        listing(&self.path(&release[1..])).into_keys().collect()
    }
}

#[test]
fn no_private_key_is_published_under_any_name() {
    let overlay = small();
    overlay.line("ticket key login.pem").succeeds();
    overlay.line("secret new cluster/content.key").succeeds();
    let everything = walkdir::WalkDir::new(overlay.path("cluster")).into_iter().flatten();
    let keys = everything.filter(|it| it.path().extension().is_some_and(|it| it == "key"));
    let keys: Vec<_> = keys.map(|it| it.into_path()).chain([overlay.path("login.pem")]).collect();
    assert!(keys.len() >= 8, "the root, four nodes, the publisher, login and content: {keys:?}");
    for key in keys {
        let key = Thing::File(fs::read(key).unwrap());
        make(&overlay.path("build"), &[("game", file("1")), ("art/sky.png", key)]);
        overlay.assert_refused("build /studio/1", "sky.png holds a Ridgeline private key");
        overlay.assert_refused("build/art/sky.png /studio/1", "private key");
    }
    overlay.line("publish build /studio/1 --exclude sky.png").succeeds();
    assert_eq!(overlay.paths_of("/studio/1"), ["art", "game"]);
}

#[test]
fn version_control_and_excluded_paths_are_left_out_and_reported() {
    let overlay = small();
    let paths =
        [".git/HEAD", "bin/a.pdb", "bin/logs", "lib/.git", "lib/.svn/db", "logs/1", "z.pdb"];
    make(&overlay.path("build"), &paths.map(|path| (path, file(path))));
    let report = overlay.line("publish build /studio/1").succeeds();
    assert_eq!(overlay.get("/studio/1/.git/HEAD", &[]), Err(3));
    assert_eq!(report["left_out"], json!([".git", "lib/.git", "lib/.svn"]));

    let patterns = "--exclude *.pdb --exclude ./logs --exclude !/.git --exclude *.tpyo";
    let outcome = overlay.line(&format!("publish build /studio/2 {patterns}"));
    assert_eq!(outcome.stderr.matches("decides no path").count(), 1, "{}", outcome.stderr);
    assert!(outcome.stderr.contains("tpyo"));
    assert_eq!(overlay.paths_of("/studio/2"), [".git", ".git/HEAD", "bin", "bin/logs", "lib"]);
    overlay.line("publish build /studio/3 --exclude {a").fails_with(2);
    overlay.line("publish build/z.pdb /studio/3 --exclude *.pdb").fails_with(2);
}

#[test]
fn a_build_with_no_files_needs_a_flag() {
    let overlay = small();
    overlay.release("1", &[("game", file("1"))]);
    make(&overlay.path("empty"), &[("data", Thing::Folder), (".git/HEAD", file("main"))]);
    overlay.assert_refused("empty /studio/2 --channel /studio/stable", "--allow-empty");
    overlay.assert_refused("1 /studio/2 --channel /studio/stable --exclude *", "no files");
    assert_eq!(overlay.update()["release"], "/studio/1");
    overlay.line("publish empty /studio/2 --allow-empty").succeeds();
}

#[test]
fn a_channel_changes_its_kind_only_with_a_flag() {
    let overlay = small();
    overlay.release("1", &[("game", file("1"))]);
    overlay.assert_refused("1/game /studio/file --channel /studio/stable", CHANNEL);
    overlay
        .line("publish 1/game /studio/file --channel /studio/stable --allow-kind-change")
        .succeeds();
    overlay.assert_refused("1 /studio/2 --channel /studio/stable", CHANNEL);
    assert_eq!(overlay.line("channel show /studio/stable").succeeds()["release"], "/studio/file");
}

#[test]
fn a_channels_name_is_refused_before_any_name_is_committed() {
    let overlay = small();
    overlay.release("1", &[("0", file("1"))]);
    let paths: Vec<_> = (0..5000).map(|n| n.to_string()).collect();
    make(&overlay.path("2"), &paths.iter().map(|it| (&**it, file("2"))).collect::<Vec<_>>());
    overlay.assert_refused("2 /studio/stable", CHANNEL);
    overlay.assert_refused("2/0 /studio/stable/0", CHANNEL);
    overlay.assert_refused("2 /studio/2 --channel /studio/2/7", "/studio/2/7");
    overlay.assert_refused("2 /studio/2 --channel /studio/1", "/studio/1");
    assert_eq!(overlay.curl("edge-0", "/studio/stable/0", &["-L"]), (200, b"1".into()));
}

#[test]
fn names_that_windows_cannot_hold_stop_a_build_with_an_exe_and_warn_in_others() {
    let overlay = small();
    let paths = ["aux.txt", "con/a", "what?.txt", "a:b.txt", "a\\b", "dot.", "space ", "README"];
    for (n, path) in paths.into_iter().enumerate() {
        let (folder, named) = (overlay.path(&n.to_string()), path.split('/').next().unwrap());
        make(&folder, &[(path, file("1")), ("readme", file("2"))]);
        let warned = overlay.line(&format!("publish {n} /studio/linux-{n}"));
        assert!(warned.stderr.contains(&format!("{named:?}")), "{}", warned.stderr);
        warned.succeeds();
        make(&folder, &[("Game.EXE", file("3"))]);
        overlay.assert_refused(&format!("{n} /studio/{n}"), &format!("{named:?}"));
        overlay.line(&format!("publish {n} /studio/{n} --allow-non-windows-names")).succeeds();
    }
}

/// The sparse files would take many minutes to read.
#[test]
fn what_the_listing_shows_is_refused_without_reading_the_build() {
    let overlay = small();
    overlay.release("1", &[("pack", file("1"))]);
    overlay.publish("/studio/file", b"1");
    let build = |folder: &str, path: &str, gib: u64| {
        fs::create_dir(overlay.path(folder)).unwrap();
        File::create(overlay.path(folder).join(path)).unwrap().set_len(gib << 30).unwrap();
    };
    build("huge", "pack", 257);
    build("longer", "pack", 200);
    build("other", "new", 200);
    overlay.assert_refused("huge /studio/2", "a file may have at most");
    overlay.assert_refused("longer /studio/1", "already bound");
    overlay.assert_refused("other /studio/1", "already bound");
    overlay.assert_refused("other /studio/file", "already bound");
    overlay.line("publisher set studio --quota-bytes 100GB").succeeds();
    overlay.assert_refused("other /studio/2", "quota");
    overlay.assert_refused("other/new /studio/2", "quota");
}

#[test]
fn a_file_that_is_added_during_a_publish_fails_it() {
    let mut overlay = Overlay::start_with(|plan| (plan.registries, plan.cores) = (1, 1));
    make(&overlay.path("build"), &[("data/a", Thing::File(noise(1, 100_000)))]);
    // With two origins away, the upload to the third shows that the folder has been listed.
    overlay.kill("origin-1").and_then(|()| overlay.kill("origin-2")).unwrap();
    let mut command = overlay.command();
    command.current_dir(overlay.path("")).stderr(Stdio::piped());
    let publish =
        command.args(["publish", "build", "/studio/1", "--timeout", "60"]).spawn().unwrap();
    eventually("the upload has begun", || {
        overlay.metrics("origin-0").unwrap().sum("origin_bytes_uploaded") > 0.0
    });
    make(&overlay.path("build"), &[("data/late", file("2"))]);
    overlay.restart("origin-1").and_then(|()| overlay.restart("origin-2")).unwrap();
    let output = publish.wait_with_output().unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && error.contains("data/late changed"), "{output:?}");
    assert_eq!(overlay.get("/studio/1/data/a", &[]), Err(3));
}

#[test]
fn a_url_is_refused_as_one() {
    let overlay = small();
    for command in ["publish", "publish --each"] {
        let refusal = overlay.line(&format!("{command} s3://builds/game /studio/1")).fails_with(1);
        assert!(refusal.contains("not a URL"), "{refusal}");
    }
}
