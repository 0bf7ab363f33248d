//! Other people's programs against a real edge: curl, wget, aria2, ffmpeg, Chromium, nginx and Varnish.
//! They must be installed, so these tests need the feature `program-tests`.

mod browser;
#[path = "../common/mod.rs"]
mod common;
mod distance;
mod downloaders;
mod far_origin;
mod far_outages;
mod far_registry;
mod lag;
mod launch;
mod link;
mod loss;
mod memory;
mod mirrored;
mod mirrors;
mod peers;
mod replays;
mod video;

use std::process::Command;

use crate::common::Overlay;

/// The smallest cluster.
fn overlay() -> Overlay {
    Overlay::start_with(|plan| {
        (plan.registries, plan.origins, plan.cores, plan.edges) = (1, 1, 1, 1)
    })
}

fn url(overlay: &Overlay, name: &str) -> String {
    format!("http://{}{name}", overlay.node("edge-0").unwrap().http.unwrap())
}

/// A program that runs in the scratch folder and knows of no proxy.
fn program(overlay: &Overlay, name: &str) -> Command {
    let mut command = Command::new(name);
    command.current_dir(overlay.path("")).env("no_proxy", "127.0.0.1,localhost");
    command
}

/// Runs it, and returns what it printed.
#[track_caller]
fn output_of(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    assert!(output.status.success(), "{command:?}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}
