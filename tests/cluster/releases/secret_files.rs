//! Getting single files with a secret: where they are stored, and which names are found.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;

use ridgeline_proof::Hash;

use super::{file, make, small};
use crate::common::Overlay;

/// Where a download to `name` gathers.
pub fn part_of(overlay: &Overlay, name: &str) -> PathBuf {
    overlay.path(&format!(".ridgeline-{:.16}.part", Hash::of(name.as_bytes())))
}

#[test]
fn a_secret_file_is_stored_under_the_lock_and_through_a_link() {
    let overlay = small();
    make(&overlay.path(""), &[("source", file("new")), ("target", file("old"))]);
    overlay.line("secret new one").succeeds();
    overlay.line("publish source /studio/replay --secret one").succeeds();
    symlink("target", overlay.path("link")).unwrap();

    let other = fs::File::create(part_of(&overlay, "target")).unwrap();
    other.lock().unwrap();
    for options in ["-o target", "-o target --range 1-", "-o link"] {
        let get = overlay.line(&format!("get /studio/replay --secret one {options}"));
        assert!(get.fails_with(1).contains("another download is writing it"));
        assert_eq!(fs::read(overlay.path("target")).unwrap(), b"old");
    }
    other.unlock().unwrap();

    overlay.line("get /studio/replay --secret one -o link").succeeds();
    assert!(overlay.path("link").is_symlink() && !part_of(&overlay, "target").exists());
    assert_eq!(fs::read(overlay.path("target")).unwrap(), b"new");
}

#[test]
fn a_secret_release_hides_no_name_that_is_published_under_it() {
    let overlay = small();
    make(&overlay.path(""), &[("game/exe", file("game")), ("add-on/level", file("level"))]);
    overlay.line("secret new one").succeeds();
    overlay.line("secret new two").succeeds();
    overlay.line("publish game /studio/1 --secret one").succeeds();
    overlay.line("publish add-on /studio/1/same --secret one").succeeds();
    overlay.line("publish add-on /studio/1/other --secret two").succeeds();
    overlay.line("publish add-on/level /studio/1/notes --public").succeeds();

    for (name, secret) in
        [("notes", "one"), ("notes", "two"), ("same/level", "one"), ("other/level", "two")]
    {
        let got = overlay.get(&format!("/studio/1/{name}"), &["--secret", secret]);
        assert_eq!(got, Ok(b"level".into()), "{name} with {secret}");
    }
    overlay.line("get /studio/1/other -o whole --secret two").succeeds();
    assert_eq!(overlay.get("/studio/1/absent", &["--secret", "one"]), Err(3));
    assert_eq!(overlay.get("/studio/1/other/absent", &["--secret", "two"]), Err(3));
    assert_eq!(overlay.get("/studio/1/exe", &["--secret", "two"]), Err(1));
}
