//! curl, wget and aria2.

use std::fs;
use std::io::{self, Read};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;

use ridgeline_overlay::local::Tweak;
use ridgeline_traffic::http::Certificate;

use crate::common::{Overlay, noise};
use crate::{output_of, overlay, program, url};

#[test]
fn aria2_joins_ranges_from_many_connections() {
    let (overlay, bytes) = (overlay(), noise(1, 40_000_001));
    overlay.publish("/studio/pack.bin", &bytes);
    let mut aria2 = program(&overlay, "aria2c");
    output_of(aria2.args(["--no-conf", "-x8", "-s8", "-k1M", &url(&overlay, "/studio/pack.bin")]));
    assert!(fs::read(overlay.path("pack.bin")).unwrap() == bytes);
    assert!(overlay.metrics("edge-0").unwrap().sum_where("http_responses", "status", "206") >= 1.0);
}

#[test]
fn curl_resumes_a_download_over_https() {
    let folder = tempfile::tempdir().unwrap();
    let Certificate { chain, key, .. } = Certificate::issue(folder.path()).unwrap();
    let overlay = Overlay::start_with(|plan| {
        let settings = format!("http = {{ certificate = {chain:?}, private_key = {key:?} }}");
        (plan.https, plan.tweaks) = (true, vec![Tweak::settings("edge", &settings)]);
    });
    let bytes = noise(2, 3_000_000);
    overlay.publish("/studio/pack.bin", &bytes);
    fs::write(overlay.path("pack.bin"), &bytes[..1_234_567]).unwrap();
    let port = overlay.node("edge-0").unwrap().https.unwrap().port();
    let mut curl = program(&overlay, "curl");
    curl.args(["-fsS", "-C", "-", "-O", "-w", "%{size_download}", "--cacert"]).arg(chain);
    let fetched = output_of(curl.arg(format!("https://localhost:{port}/studio/pack.bin")));
    assert_eq!(fetched, (bytes.len() - 1_234_567).to_string());
    assert!(fs::read(overlay.path("pack.bin")).unwrap() == bytes);
}

/// The start of `pack.bin` is here, from a channel that has moved since. Also gives the old file.
fn half_fetched_through_a_channel() -> (Overlay, Vec<u8>) {
    let (overlay, old) = (overlay(), noise(1, 100_000));
    fs::create_dir(overlay.path("build")).unwrap();
    for (version, bytes) in [(1, &old), (2, &noise(2, 100_000))] {
        fs::write(overlay.path("build/pack.bin"), bytes).unwrap();
        overlay
            .line(&format!("publish build /studio/{version} --channel /studio/stable"))
            .succeeds();
    }
    fs::write(overlay.path("pack.bin"), &old[..40_000]).unwrap();
    (overlay, old)
}

#[test]
fn wget_resumes_by_a_releases_name_and_not_through_a_channel() {
    let (overlay, old) = half_fetched_through_a_channel();
    let resume = |name| {
        let mut wget = program(&overlay, "wget");
        let status = wget.args(["--no-config", "-qc", &url(&overlay, name)]).status().unwrap();
        (status.success(), fs::read(overlay.path("pack.bin")).unwrap())
    };
    assert!(resume("/studio/stable/pack.bin") == (false, old[..40_000].to_vec()));
    assert!(resume("/studio/1/pack.bin") == (true, old));
}

#[test]
fn wget_stays_with_its_release_if_the_channel_moves_before_a_retry() {
    let (overlay, _) = half_fetched_through_a_channel();
    fs::remove_file(overlay.path("pack.bin")).unwrap();
    let edge = url(&overlay, "").replace("http://", "");
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = format!("http://{}/studio/stable/pack.bin", proxy.local_addr().unwrap());
    let ((say_cut, cut), (say_moved, moved)) = (mpsc::channel(), mpsc::channel::<()>());
    // It cuts the first connection short, and holds the second until the channel has moved.
    thread::spawn(move || {
        for limit in [40_000, u64::MAX] {
            let (near, far) = (proxy.accept().unwrap().0, TcpStream::connect(&edge).unwrap());
            thread::scope(|scope| {
                scope.spawn(|| io::copy(&mut &near, &mut &far));
                let _ = io::copy(&mut (&far).take(limit), &mut &near);
                let _ = near.shutdown(Shutdown::Both);
            });
            let _ = say_cut.send(());
            let _ = moved.recv();
        }
    });
    let mut wget = program(&overlay, "wget");
    let mut wget = wget.args(["--no-config", "-q", "-t2", "-T60", &address]).spawn().unwrap();
    cut.recv().unwrap();
    overlay.line("channel set /studio/stable /studio/1").succeeds();
    drop(say_moved);
    assert!(wget.wait().unwrap().success());
    assert!(fs::read(overlay.path("pack.bin")).unwrap() == noise(2, 100_000));
}

#[test]
fn curl_joins_no_two_releases_when_it_resumes_through_a_channel() {
    let (overlay, old) = half_fetched_through_a_channel();
    let address = url(&overlay, "/studio/stable/pack.bin");
    program(&overlay, "curl").args(["-fs", "-C", "-", "-O", &address]).status().unwrap();
    let now = fs::read(overlay.path("pack.bin")).unwrap();
    assert!(old.starts_with(&now) || now == noise(2, 100_000), "curl has joined two releases");
}

#[test]
fn aria2_fetches_a_whole_file_through_a_channel_and_resumes_none() {
    let overlay = overlay();
    let bytes = noise(1, 8 << 20);
    overlay.publish("/studio/pack-2", &bytes);
    overlay.line("channel set /studio/pack.bin /studio/pack-2").succeeds();
    let address = url(&overlay, "/studio/pack.bin");
    let fetch = || {
        let mut aria2 = program(&overlay, "aria2c");
        let status =
            aria2.args(["--no-conf", "-q", "-c", "-x4", "-k1M", &address]).status().unwrap();
        (status.success(), fs::read(overlay.path("pack.bin")).unwrap() == bytes)
    };
    assert_eq!(fetch(), (true, true));
    fs::write(overlay.path("pack.bin"), noise(2, 3 << 20)).unwrap();
    assert_eq!(fetch(), (false, false));
}
