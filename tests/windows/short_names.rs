//! Names of a release that are the short names of other files.

use std::fs;

use crate::common::Overlay;
use crate::start;

impl Overlay {
    /// The short name that Wine gives a file of this name.
    fn short_name(&self, name: &str) -> String {
        let folder = format!("short{name}");
        self.write(&format!("{folder}/{name}"), "");
        let listing =
            self.wine(r"C:\windows\system32\cmd.exe", &format!("/c dir /a /x {folder}")).output();
        let listing = String::from_utf8(listing.unwrap().stdout).unwrap();
        listing.split_whitespace().find(|word| word.contains('~')).expect(&listing).into()
    }

    /// Publishes the folder `build` from Linux, where those names are distinct.
    fn release_from_linux(&self, version: u32) {
        self.line(&format!("publish build /studio/{version} --channel /studio/stable")).succeeds();
    }
}

#[test]
fn a_short_name_takes_no_other_file_away() {
    let (overlay, long) = (start(), "textures-high.pak");
    overlay.write("build/game", "1");
    overlay.write(&format!("build/{long}"), "long");
    overlay.release_from_linux(1);
    overlay.windows("update /studio/stable game").succeeds();
    let (installed, short) = (overlay.files("game"), overlay.short_name(long));

    overlay.write(&format!("build/{short}"), "short");
    overlay.release_from_linux(2);
    let outcome = overlay.windows("update /studio/stable game");
    assert_eq!(overlay.files("game"), installed);
    assert!(outcome.fails_with(1).contains(&short));

    // A file may take the short name of one that goes, even with the same content.
    fs::rename(overlay.path("build").join(long), overlay.path("build").join(&short)).unwrap();
    overlay.release_from_linux(3);
    overlay.windows("update /studio/stable game").succeeds();
    assert_eq!(overlay.files("game"), overlay.files("build"));
}

#[test]
fn a_release_cannot_reach_the_installs_own_folder_by_its_short_name() {
    let overlay = start();
    overlay.write("build/game", "the studio's");
    overlay.release_from_linux(1);
    overlay.windows("update /studio/stable game").succeeds();
    let installed = overlay.files("game");

    overlay.write("build/game", "the thief's");
    overlay.write(&format!("build/{}/stage/x/x", overlay.short_name(".ridgeline")), "x");
    overlay.release_from_linux(2);
    overlay.windows("update /studio/stable game").fails_with(1);
    overlay.line("channel set /studio/stable /studio/1").succeeds();
    overlay.windows("update /studio/stable game").succeeds();
    assert_eq!(overlay.files("game"), installed);
}
