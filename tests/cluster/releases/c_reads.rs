//! Reads through one client of the C library, which keeps the manifests of secret releases.

#![expect(unsafe_code, reason = "the C library takes raw pointers")]

use std::ffi::CString;
use std::fs;
use std::process::Command;
use std::ptr::{null, null_mut};

use ridgeline_client::{Client, Config, Status};
use ridgeline_ffi::{
    ridgeline_close, ridgeline_get_in, ridgeline_open, ridgeline_read, ridgeline_read_in,
    ridgeline_set_secret,
};
use ridgeline_install::{Address, Error, Finder, Found};

use super::{Thing, make, small};
use crate::common::{BINARY, eventually, noise, text};

#[test]
fn a_read_after_a_name_was_freed_gives_the_file_that_it_stands_for_now() {
    let (overlay, mut client) = (small(), null_mut());
    overlay.line("secret new secret").succeeds();
    let config = CString::new(text(overlay.config_path())).unwrap();
    let secret = CString::new(fs::read(overlay.path("secret")).unwrap()).unwrap();
    // SAFETY: each pointer is null, a string or room for a pointer, and the client is open.
    unsafe {
        assert_eq!(ridgeline_open(config.as_ptr(), null(), 0, &raw mut client), Status::Ok);
        assert_eq!(ridgeline_set_secret(client.as_ref(), secret.as_ptr()), Status::Ok);
    }
    let read = || {
        let (release, path) = (c"/studio/1".as_ptr(), c"b".as_ptr());
        let mut bytes = vec![0; 1000];
        let buffer = bytes.as_mut_ptr();
        // SAFETY: the client is open, and the buffer has that length.
        let status = unsafe {
            ridgeline_read_in(client.as_ref(), release, path, 0, buffer, 1000, None, null_mut())
        };
        (status == Status::Ok).then_some(bytes).ok_or(status)
    };
    let publish = |folder: &str, files: [(&str, u64); 2]| {
        make(&overlay.path(folder), &files.map(|(path, it)| (path, Thing::File(noise(it, 1000)))));
        overlay.line(&format!("publish {folder} /studio/1 --secret secret")).succeeds();
    };
    publish("evil", [("a", 1), ("b", 2)]);
    assert!(read() == Ok(noise(2, 1000)));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let held = runtime.block_on(async {
        let client = Client::new(Config::of(overlay.config()).unwrap()).unwrap();
        let finder = Finder::new(client, Some(secret.to_str().unwrap().parse().unwrap()));
        let found = finder.find(&Address::new("/studio/1".parse().unwrap(), "b")).await;
        let Ok(Found::File(file)) = found else { panic!("it is no secret file") };
        file
    });

    overlay.revoke_key();
    overlay.line("key add studio").succeeds();
    overlay.line("retire /studio/1 --recursive --now --free").succeeds();
    publish("good", [("b", 3), ("c", 4)]);
    eventually("the edge has heard", || {
        overlay.get("/studio/1", &["--secret", "secret", "--path", "b"]).is_ok()
    });
    eventually("the read succeeds", || {
        read().inspect(|bytes| assert!(*bytes == noise(3, 1000), "another file's bytes")).is_ok()
    });
    // A Rust program may hold on to the old file.
    eventually("its chunks are seen to be another file's", || {
        let read = runtime.block_on(async { held.read(0..1000).unwrap().next().await });
        matches!(read.expect_err("another file's bytes"), Error::Inconsistent(_))
    });
    // SAFETY: no call is using it.
    unsafe { ridgeline_close(client) };
}

#[test]
fn a_secret_file_gives_no_bytes_without_its_secret() {
    let (overlay, mut client) = (small(), null_mut());
    overlay.line("secret new secret").succeeds();
    fs::write(overlay.path("video"), noise(1, 100_000)).unwrap();
    overlay.line("publish video /studio/video --secret secret").succeeds();
    for options in ["-o part --range 0-99", "-o /dev/null --range 0-"] {
        let error = overlay.line(&format!("get /studio/video {options}")).fails_with(1);
        assert!(error.contains("secret"), "{error}");
    }
    let mut get = Command::new(BINARY);
    get.args(["get", "/studio/video", "-o", "-", "--config"]).arg(overlay.config_path());
    let piped = get.output().unwrap();
    assert_eq!((piped.status.code(), piped.stdout.len()), (Some(1), 0));

    let (config, mut bytes) = (CString::new(text(overlay.config_path())).unwrap(), [0; 100]);
    // SAFETY: each pointer is null, a string or room for what is stored there, and the client is open.
    unsafe {
        assert_eq!(ridgeline_open(config.as_ptr(), null(), 0, &raw mut client), Status::Ok);
        let (name, to) = (c"/studio/video".as_ptr(), bytes.as_mut_ptr());
        assert_eq!(
            ridgeline_read(client.as_ref(), name, 0, to, 100, None, null_mut()),
            Status::Error
        );
        ridgeline_close(client);
    }
}

#[test]
fn a_release_and_a_path_are_given_apart() {
    let overlay = small();
    overlay.line("secret new secret").succeeds();
    make(&overlay.path("game"), &[("levels/map", Thing::File(noise(1, 1000)))]);
    overlay.line("publish game /studio/1 --secret secret").succeeds();
    let config = CString::new(text(overlay.config_path())).unwrap();
    let secret = CString::new(fs::read(overlay.path("secret")).unwrap()).unwrap();
    let stored = CString::new(text(&overlay.path("stored"))).unwrap();
    let (release, path) = (c"/studio/1".as_ptr(), c"levels/map".as_ptr());
    let mut client = null_mut();
    let mut bytes = [0; 100];
    let buffer = bytes.as_mut_ptr();
    // SAFETY: each pointer is null, a string or room for what is stored there, and the client is open.
    unsafe {
        assert_eq!(ridgeline_open(config.as_ptr(), null(), 0, &raw mut client), Status::Ok);
        let session = client.as_ref();
        let read =
            |path| ridgeline_read_in(session, release, path, 7, buffer, 100, None, null_mut());
        assert_eq!(read(path), Status::Error);
        assert_eq!(ridgeline_set_secret(session, secret.as_ptr()), Status::Ok);
        assert_eq!(read(path), Status::Ok);
        assert_eq!(read(c"absent".as_ptr()), Status::NotFound);
        let joined = c"/studio/1/levels/map".as_ptr();
        let refused = ridgeline_read(session, joined, 0, buffer, 100, None, null_mut());
        assert_eq!(refused, Status::BadArgument);
        let got = ridgeline_get_in(session, release, path, stored.as_ptr(), None, null_mut());
        assert_eq!(got, Status::Ok);
        // The manifest that it has kept is of no use without the secret.
        assert_eq!(ridgeline_set_secret(session, null()), Status::Ok);
        assert_eq!(read(path), Status::Error);
        ridgeline_close(client);
    }
    assert_eq!(bytes, noise(1, 1000)[7..107]);
    assert_eq!(fs::read(overlay.path("stored")).unwrap(), noise(1, 1000));
}
