//! A release has only bytes that were searched for private keys.

use std::fs::{self, File};
use std::io::Write;
use std::thread;

use super::start;
use crate::common::{Outcome, eventually};

/// The command reads its secret before the search, and again before it reads the build. A pipe holds it there.
#[test]
fn a_file_that_is_swapped_after_the_search_is_not_published() {
    use std::os::unix::fs::OpenOptionsExt;

    let overlay = start(&[]);
    overlay.line("secret new real").succeeds();
    let secret = fs::read(overlay.path("real")).unwrap();
    // With a second link, a fixed time and the same length, no stamp shows the change.
    fs::create_dir(overlay.path("build")).unwrap();
    let notes = overlay.path("build/notes");
    let write_notes = |bytes: &[u8]| {
        fs::write(&notes, bytes).unwrap();
        File::open(&notes).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    };
    write_notes(&vec![b'x'; secret.len()]);
    fs::hard_link(&notes, overlay.path("link")).unwrap();
    for pipe in ["secret", "second"] {
        crate::common::run("mkfifo", &[crate::common::text(&overlay.path(pipe))]);
    }
    let mut command = overlay.command();
    command
        .current_dir(overlay.path(""))
        .args("publish build /studio/1 --secret secret".split(' '));
    let publish = thread::spawn(move || Outcome::of(&mut command));
    let mut options = File::options();
    options.write(true).custom_flags(rustix::fs::OFlags::NONBLOCK.bits() as i32);
    let answer = |next: &str, meanwhile: &dyn Fn()| {
        let mut pipe = None;
        eventually("it reads the secret", || {
            pipe = options.open(overlay.path("secret")).ok();
            pipe.is_some()
        });
        meanwhile();
        fs::rename(overlay.path(next), overlay.path("secret")).unwrap();
        pipe.unwrap().write_all(&secret).unwrap();
    };
    answer("second", &|| {});
    answer("real", &|| write_notes(&secret));
    let refused = publish.join().unwrap().fails_with(1);
    assert!(refused.contains("changed"), "{refused}");
    assert_eq!(overlay.listed("names"), 0);
}
