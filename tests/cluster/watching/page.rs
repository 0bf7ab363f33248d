//! The words and figures of the live page, in Chromium.

use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Deserializer, Value};

use super::browser::Tab;
use super::{Running, kill_the_followers, small_overlay};
use crate::common::{Overlay, eventually};

/// Starts `ridgeline watch`, and opens its page.
pub(super) fn watch(overlay: &Overlay) -> (Running, Tab) {
    let mut command = overlay.command();
    command.args(["watch", "--listen", "127.0.0.1:0", "--json"]).stdout(Stdio::piped());
    let mut watch = Running(command.spawn().unwrap());
    let mut reports = Deserializer::from_reader(watch.0.stdout.as_mut().unwrap()).into_iter();
    let report: Value = reports.next().unwrap().unwrap();
    let mut tab = Tab::open(&overlay.path("profile"), report["url"].as_str().unwrap());
    tab.shows("#verdict", &["Players are being served"]);
    (watch, tab)
}

#[test]
fn the_page_follows_an_outage_and_says_when_it_is_itself_out_of_date() {
    let mut overlay = small_overlay();
    let (watch, mut tab) = watch(&overlay);
    eventually("content shows as goodput", || {
        overlay.curl("edge-0", "/studio/warm", &[]);
        tab.text("#goodput output") != "0 bit/s"
    });
    tab.shows("#goodput figure", &["0 to ", "bit/s", " s ago"]);
    for is_chosen in ["true", "false"] {
        tab.evaluate("$('button[title=core-0]').click()");
        assert_eq!(tab.evaluate("$('button[title=core-0]').ariaPressed"), is_chosen);
    }
    overlay.revoke_key();
    tab.shows("#revocation", &["3 of 3", "revocation 1"]);

    kill_the_followers(&mut overlay);
    overlay.kill("origin-0").unwrap();
    tab.shows("#verdict", &["Players are not being served, since ", "the registry has no leader"]);
    eventually("refusals show as failures", || {
        // A name under the revoked key would be refused only after a round has been tried, in 4 s.
        assert_eq!(overlay.curl("edge-0", "/studio/unknown", &[]).0, 503);
        tab.text("#failed output") != "0 /s"
    });
    assert_eq!(tab.text("#goodput output"), "0 bit/s");
    assert_eq!(tab.text("#revocation output"), "unknown");
    tab.shows("#trouble", &["edge-0", "no lease"]);
    assert_eq!(tab.evaluate("$('#trouble').getBoundingClientRect().bottom < 700"), true);

    kill_process(Pid::from_child(&watch.0), Signal::STOP).unwrap();
    tab.shows("#verdict", &["These figures are ", " s old"]);
    kill_process(Pid::from_child(&watch.0), Signal::CONT).unwrap();
    tab.shows("#verdict", &["Players are not being served"]);
}
