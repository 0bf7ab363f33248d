//! `lab peers`, on a few files.

use std::fs;
use std::process::Command;

use crate::common::{BINARY, Outcome};

#[test]
fn the_benchmark_runs_nginx_and_varnish_and_refreshes_a_page() {
    let folder = tempfile::tempdir().unwrap();
    let page = folder.path().join("peers.md");
    fs::write(&page, "Intro\n<!-- begin figures -->\nstale\n<!-- end figures -->\nOutro").unwrap();
    let options = "lab peers --work large,cold-small --servers ridgeline,nginx,nginx-https,varnish \
        --repeats 1 --seconds 1 --shrink 16 --page";
    let mut command = Command::new(BINARY);
    let results = Outcome::of(command.args(options.split_whitespace()).arg(&page)).succeeds();
    let rows = results["rows"].as_array().unwrap();
    assert_eq!(rows.len(), 6);
    assert!(rows.iter().all(|row| row["runs"][0]["failed"] == 0), "{results}");
    let text = fs::read_to_string(&page).unwrap();
    assert!(text.starts_with("Intro") && text.ends_with("Outro") && !text.contains("stale"));
    assert!(text.contains("| Ridgeline / nginx |"), "{text}");
    assert!(fs::read_to_string(page.with_extension("svg")).unwrap().contains(">nginx HTTPS<"));
}
