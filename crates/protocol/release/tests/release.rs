//! Cutting files into chunks, and what a manifest refuses.

use std::collections::HashSet;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use ridgeline_proof::testing::content;
use ridgeline_proof::{Hash, codec};
use ridgeline_release::limits::{ENTRIES_MAX, STRETCH_BYTES};
use ridgeline_release::{Chunk, Content, Entry, Manifest, ManifestError, Node, held_runs};

fn entries(paths: &[(&str, Option<&str>)]) -> Vec<Entry> {
    let node = |target: Option<&str>| target.map_or(Node::Folder, |to| Node::Link(to.into()));
    paths.iter().map(|&(path, target)| Entry { path: path.into(), node: node(target) }).collect()
}

/// Decodes what a thief with the key could publish.
fn forged(paths: &[(&str, Option<&str>)]) -> Result<Manifest, ManifestError> {
    Manifest::decode(&[&[1, 0, 0, 0, 1, 0], &codec::encode(&entries(paths))[..]].concat())
}

#[test]
fn no_manifest_reaches_outside_its_folder() {
    assert!(forged(&[("a", None), ("a/b", Some("../c/./d")), ("here", Some("."))]).is_ok());
    assert!(forged(&[("RIDGEL~1.TXT", None), ("RIDGE~1", None)]).is_ok());
    let escapes: &[&[_]] = &[
        &[("..", None)],
        &[("/etc", None)],
        &[("", None)],
        &[("a", None), ("a/..", None)],
        &[("a", None), ("a/.", None)],
        &[("a\0b", None)],
        &[(".Ridgeline", None)],
        &[("RIDGEL~1", None)],
        &[(".ridgeline-local", None)],
        &[("a", None), ("a/.Ridgeline-Local", None)],
        &[("ri3F0a~1", None)],
        &[("a/b", None)],
        &[("a", Some("/etc"))],
        &[("a", Some(".."))],
        &[("a", Some(""))],
        &[("a", None), ("a/b", Some("../../c"))],
        &[("a", Some(".")), ("b", Some("a/.."))],
        &[("a", Some(".")), ("a/b", Some(".."))],
    ];
    for paths in escapes {
        assert!(matches!(forged(paths), Err(ManifestError::Path(..))), "{paths:?}");
    }
    assert_eq!(forged(&[("a", Some(".")), ("a", None)]), Err(ManifestError::Malformed));
}

#[test]
fn a_false_entry_is_refused_before_the_rest_are_read() {
    let claiming = |count: usize| {
        Manifest::decode(&[&[1, 0, 0, 0, 1, 0], &codec::encode(&count)[..], &[0; 1000]].concat())
    };
    assert!(matches!(claiming(ENTRIES_MAX), Err(ManifestError::Path(..))));
    assert_eq!(claiming(ENTRIES_MAX + 1), Err(ManifestError::TooManyEntries(ENTRIES_MAX + 1)));
}

#[test]
fn a_later_format_is_named_as_such() {
    assert_eq!(Manifest::decode(&[4, 0, 0, 0, 0]), Err(ManifestError::Format(4)));
}

#[test]
fn paths_that_differ_only_in_case_or_accents_collide() {
    let check = |a, b| forged(&[(a, None), (b, None)]).unwrap().check_folded();
    assert_eq!(check("Data", "data"), Err(ManifestError::Collision("Data".into(), "data".into())));
    assert!(check("cafe\u{301}", "caf\u{e9}").is_err());
    assert!(check("cafe", "caf\u{e9}").is_ok());
}

#[test]
fn an_insert_changes_only_the_chunks_around_it() {
    let old = content(1, 3 * STRETCH_BYTES);
    let new = [&old[..1000], b"inserted", &old[1000..]].concat();
    let (before, after) = (Content::of(&old[..]).unwrap(), Content::of(&new[..]).unwrap());
    assert_eq!((after.digest, after.length()), (Hash::of(&new), new.len() as u64));
    let known: HashSet<_> = before.chunks.iter().map(|chunk| chunk.hash).collect();
    assert_eq!(after.chunks.iter().filter(|chunk| !known.contains(&chunk.hash)).count(), 1);
}

/// If each chunk cost a pass over its run, this would take 10^11 steps.
#[test]
fn a_file_of_one_byte_chunks_is_routed_in_one_pass() {
    let content = Content { digest: Hash::ZERO, chunks: vec![Chunk::of(b"x"); 1 << 20] };
    let entry = Entry { path: "pad".into(), node: Node::File { content, executable: false } };
    let (manifest, (sender, runs)) = (Manifest::new(vec![entry]).unwrap(), mpsc::channel());
    thread::spawn(move || sender.send(held_runs(&manifest, &|_, _| true)));
    let runs = runs.recv_timeout(Duration::from_secs(20)).expect("it is still routing");
    assert_eq!(Vec::from_iter(runs.iter().map(|run| run.chunks.len())), [1 << 18; 4]);
}

#[cfg(unix)]
#[test]
fn a_listing_sees_a_rewrite_that_keeps_length_and_time_but_not_a_new_link() {
    let [folder, cache] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let path = folder.path().join("a");
    let build = |text: &str| {
        // A disk's clock ticks coarsely.
        std::thread::sleep(std::time::Duration::from_millis(20));
        std::fs::write(&path, text).unwrap();
        std::fs::File::open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    };
    let list = || ridgeline_release::Listing::read(folder.path(), |_, _| false).unwrap();
    build("old");
    let first = list();
    build("new");
    let second = list();
    assert_eq!(first.first_change(&second), Some("a"));
    std::fs::hard_link(&path, cache.path().join("a")).unwrap();
    assert_eq!(second.first_change(&list()), None);
}

#[test]
#[cfg(unix)]
fn a_rewrite_of_a_linked_file_that_keeps_length_and_time_is_seen() {
    use ridgeline_release::{Content, Entry, Listing, Manifest, Node};

    let [folder, cache] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let path = folder.path().join("a");
    let build = |text: &str| {
        std::fs::write(&path, text).unwrap();
        std::fs::File::open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    };
    build("old");
    std::fs::hard_link(&path, cache.path().join("a")).unwrap();
    let listing = Listing::read(folder.path(), |_, _| false).unwrap();
    let node = Node::File { executable: false, content: Content::of(&b"old"[..]).unwrap() };
    let made = Manifest::new(vec![Entry { path: "a".into(), node }]).unwrap();
    assert_eq!(listing.first_rewritten(&made).unwrap(), None);
    build("new");
    assert_eq!(listing.first_rewritten(&made).unwrap(), Some("a"));
}
