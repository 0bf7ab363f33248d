//! Runs a page's examples in one shell, against a local cluster of its own.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};

use crate::BINARY;
use crate::page::Page;

const PRELUDE: &str = include_str!("prelude.sh");

/// A failure has each command that ran, with its output.
pub fn run(page: &Page) -> Result<(), String> {
    // Every other page begins where the README ends.
    let set_up = if page.path == Path::new("README.md") { "" } else { "ship_first_release" };
    let commands: Vec<String> = page.script.lines().map(with_expected_exit).collect();
    let script = format!("{PRELUDE}\n{set_up}\n{}\n", commands.join("\n"));

    let folder = tempfile::tempdir().unwrap();
    let log_path = folder.path().join("examples.log");
    let log = File::create(&log_path).unwrap();
    let programs = Path::new(BINARY).parent().unwrap();
    let status = Command::new("bash")
        .args(["-c", &script])
        .current_dir(&folder)
        .env_clear()
        .env("PATH", format!("{}:{}", programs.display(), std::env::var("PATH").unwrap()))
        .env("HOME", folder.path())
        .env("REPOSITORY", std::env::current_dir().unwrap())
        .stdin(Stdio::null())
        .stdout(log.try_clone().unwrap())
        .stderr(log)
        .status()
        .unwrap();
    if status.success() {
        return Ok(());
    }
    Err(format!("{}\n{page} failed there.\n", fs::read_to_string(log_path).unwrap()))
}

/// A line whose comment is `# exits N` must do just that.
fn with_expected_exit(line: &str) -> String {
    match line.split_once("# exits ") {
        Some((command, code)) => format!("exits {code} {command}"),
        None => line.to_owned(),
    }
}
