//! Mistakes, thieves and rotations, on real processes.

mod expiry;
mod forgotten_secrets;
mod freed;
mod guesses;
mod history;
mod interruptions;
mod keys;
mod leftovers;
mod manifests;
mod moves;
mod neighbours;
mod quotas;
mod remains;
mod replacements;
mod reruns;
pub mod restores;
mod retire;
mod theft;

use std::fs;

use crate::common::{Outcome, Overlay};
use serde_json::Value;

fn start() -> Overlay {
    Overlay::start_with(|plan| (plan.registries, plan.cores, plan.edges) = (1, 1, 1))
}

impl Overlay {
    /// Makes or updates the folder of a machine that has the studio's keys, but not the root key.
    fn export(&self, machine: &str) {
        self.line(&format!("overlay export publisher studio {machine}")).succeeds();
    }

    fn on(&self, machine: &str, words: &str) -> Outcome {
        self.line(&format!("{words} --config {machine}/ridgeline.toml"))
    }

    /// Grants the studio another key, and returns its id.
    fn add_key(&self, options: &str) -> String {
        let added = self.line(format!("key add studio {options}").trim_end()).succeeds();
        added["key_id"].as_str().unwrap().to_owned()
    }

    /// Writes a build of two files, each of which holds the build's name.
    fn build(&self, name: &str) {
        fs::create_dir_all(self.path(name).join("data")).unwrap();
        fs::write(self.path(name).join("game"), name).unwrap();
        fs::write(self.path(name).join("data/level"), name.repeat(10_000)).unwrap();
    }

    /// Brings an install to the channel, and returns the build that it then holds.
    fn installed(&self, channel: &str) -> String {
        self.line(&format!("update {channel} install")).succeeds();
        fs::read_to_string(self.path("install/game")).unwrap()
    }

    fn uploaded(&self) -> f64 {
        let of = |id| self.metrics(id).unwrap().get("origin_bytes_uploaded").unwrap();
        ["origin-0", "origin-1", "origin-2"].map(of).iter().sum()
    }

    fn account(&self) -> Value {
        self.line("publisher list").succeeds()["publishers"][0].take()
    }

    fn names(&self, options: &str) -> Vec<String> {
        let listed = self.line(&format!("ls {options}")).succeeds();
        let name = |row: &Value| row["name"].as_str().unwrap().to_owned();
        listed["names"].as_array().unwrap().iter().map(name).collect()
    }
}
