//! Holds the manual to the program: its links, its commands, and the generated reference.

#![cfg(all(target_os = "linux", feature = "lab"))]

mod examples;
mod help;
mod page;

use std::fs;
use std::path::Path;

use crate::help::Help;
use crate::page::Page;

const BINARY: &str = env!("CARGO_BIN_EXE_ridgeline");

/// The pages that describe today's program. The journal and the changelog also name older ones.
const MANUAL: [&str; 3] = ["README.md", "SECURITY.md", "docs"];
const OTHER_PAGES: [&str; 4] = ["CHANGELOG.md", "CONTRIBUTING.md", "experiments", "journal"];
/// Folders that an index lists as a whole.
const UNLISTED: [&str; 2] = ["docs/performance", "journal/bugs"];

#[track_caller]
fn assert_none(faults: &[String]) {
    assert!(faults.is_empty(), "\n{}\n", faults.join("\n"));
}

#[test]
fn every_link_leads_to_a_file_and_a_heading() {
    let mut faults = Vec::new();
    for page in Page::all_under(&MANUAL).iter().chain(&Page::all_under(&OTHER_PAGES)) {
        for link in &page.links {
            let is_sound = match &link.anchor {
                _ if !link.file.exists() => false,
                Some(anchor) => Page::read(&link.file).anchors.contains(anchor),
                None => true,
            };
            if !is_sound {
                faults.push(format!("{page} has the broken link {link:?}"));
            }
        }
    }
    assert_none(&faults);
}

#[test]
fn the_indexes_list_every_page() {
    let mut faults = Vec::new();
    for folder in ["docs", "journal"] {
        let index = Page::read(&Path::new(folder).join("README.md"));
        for page in Page::all_under(&[folder]) {
            let is_exempt = page.path == index.path
                || UNLISTED.iter().any(|folder| page.path.starts_with(folder));
            if !is_exempt && !index.links.iter().any(|link| link.file == page.path) {
                faults.push(format!("{index} does not list {page}"));
            }
        }
    }
    assert_none(&faults);
}

#[test]
fn the_reference_of_commands_is_current() {
    let path = "docs/reference/commands.md";
    let current = Help::read(&[]).reference();
    if std::env::var_os("UPDATE_REFERENCE").is_some() {
        fs::write(path, &current).unwrap();
    }
    assert!(
        fs::read_to_string(path).unwrap() == current,
        "{path} is out of date. Run `UPDATE_REFERENCE=1 cargo test --test manual reference`"
    );
}

/// This covers commands in running text, and in the examples that cannot be run.
#[test]
fn every_option_that_follows_a_command_exists() {
    let program = Help::read(&[]);
    let mut faults = Vec::new();
    for page in Page::all_under(&MANUAL) {
        for code in &page.code {
            if let Some(option) = program.unknown_option(code) {
                faults.push(format!("{page} has `{code}`, but that command has no {option}"));
            }
        }
    }
    assert_none(&faults);
    assert_eq!(program.unknown_option("ridgeline key undo ID --until 1h"), Some("--until"));
}

/// One page at a time, since some stop nodes and need their ports again. `PAGE` chooses one.
#[test]
fn the_examples_work() {
    let chosen = std::env::var("PAGE").unwrap_or_default();
    let mut pages = Page::all_under(&["README.md", "docs/guides", "docs/runbooks"]);
    pages.retain(|page| !page.script.is_empty() && page.to_string().contains(&chosen));
    pages.retain(|page| cfg!(feature = "program-tests") || !page.script.contains("start_nginx"));
    assert!(!pages.is_empty(), "no such page has examples");
    let faults: Vec<String> = pages.iter().filter_map(|page| examples::run(page).err()).collect();
    assert_none(&faults);
}
