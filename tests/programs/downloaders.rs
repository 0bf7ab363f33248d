//! curl and aria2.

use std::fs;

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
