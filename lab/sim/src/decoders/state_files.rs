//! Small files of state. An input is a file less its checksum, since the fuzzer cannot hash.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use ridgeline_durable::folder_of;
use ridgeline_proof::testing::{name, operator, replica};
use ridgeline_proof::{Hash, KeyId, Revocation, Signed, codec};
use ridgeline_release::{Content, STATE_FOLDER};

use super::{Decoder, message};

pub const ALL: &[Decoder] = &[
    Decoder { name: "seats", samples: || body(SEATS), feed: seats },
    Decoder { name: "replicas", samples: rows, feed: |bytes| replicas("replicas", bytes) },
    Decoder {
        name: "known-replicas",
        samples: || body(KNOWN_REPLICAS),
        feed: |bytes| replicas("known-replicas", bytes),
    },
    Decoder { name: "revocations", samples: || body(REVOCATIONS), feed: revocations },
    Decoder { name: "install-details", samples: details, feed: install_details },
    Decoder { name: "install-record", samples: record, feed: install_record },
    Decoder { name: "install-replaced", samples: replaced, feed: install_replaced },
    Decoder { name: "install-notice", samples: notice, feed: install_notice },
    Decoder { name: "install-undo", samples: undo, feed: install_undo },
    Decoder { name: "install-progress", samples: progress, feed: install_progress },
];

const SEATS: &[u8] = include_bytes!("../../../../tests/fixtures/seats-1");
const KNOWN_REPLICAS: &[u8] = include_bytes!("../../../../tests/fixtures/known-replicas-1");
const REVOCATIONS: &[u8] = include_bytes!("../../../../tests/fixtures/revocations-1");

fn body(file: &[u8]) -> Vec<Vec<u8>> {
    vec![file[size_of::<Hash>()..].into()]
}

/// Reads a folder that has only this file.
fn in_folder(file: &str, body: &[u8], read: impl FnOnce(&Path) -> bool) -> bool {
    let folder = tempfile::tempdir().expect("a temporary folder");
    let path = folder.path().join(file);
    fs::create_dir_all(folder_of(&path)).expect("room for it");
    fs::write(path, [&Hash::of(body).0[..], body].concat()).expect("room for it");
    read(folder.path())
}

fn seats(bytes: &[u8]) -> bool {
    in_folder("seats", bytes, |folder| {
        ridgeline_follower::fuzzing::read_seats(folder, &operator().public())
    })
}

fn rows() -> Vec<Vec<u8>> {
    vec![codec::encode(&(1u8, operator().public(), vec![replica(0)]))]
}

fn replicas(file: &str, bytes: &[u8]) -> bool {
    in_folder(file, bytes, |folder| {
        ridgeline_follower::fuzzing::read_replicas(folder, &operator().public())
    })
}

fn revocations(bytes: &[u8]) -> bool {
    let kept = message::<(u8, BTreeMap<KeyId, Signed<Revocation>>)>(bytes);
    kept.is_some_and(|(_, kept)| kept.values().all(|it| it.peek_unverified().is_ok()))
}

/// The format, each file's time of change, the adopted paths, and the written ones.
fn details() -> Vec<Vec<u8>> {
    vec![codec::encode(&(1_u8, vec![("game", 7_i128)], vec!["mod"], vec!["game"]))]
}

fn install_details(bytes: &[u8]) -> bool {
    let file = format!("{STATE_FOLDER}/install.details");
    in_folder(&file, bytes, ridgeline_install::fuzzing::read_details)
}

/// The format, the release, its signers, the game, two flags, and one row. That has a link of the
/// player's, an incoming folder and a part.
fn record() -> Vec<Vec<u8>> {
    let game = (Some(Hash::of(b"fern")), vec!["/studio/stable"]);
    let row = (Some((1_u8, 1_u8, "target")), Some(0_u8), Some("hd"));
    let signers = vec![KeyId([1; 16])];
    let record = (2_u8, Some("/studio/1"), signers, game, true, false, vec![("a", row)]);
    let parts = (vec![("hd", true)], Some(vec!["hd"]));
    vec![codec::encode(&record), codec::encode(&(&record, parts))]
}

fn install_record(bytes: &[u8]) -> bool {
    in_folder(&format!("{STATE_FOLDER}/record"), bytes, ridgeline_install::fuzzing::read_record)
}

/// The format, one file with its mode and content, and the chunks that are stored.
fn replaced() -> Vec<Vec<u8>> {
    let content = Content::of(&b"my mod"[..]).expect("it is in memory");
    vec![codec::encode(&(1_u8, vec![("mod", false, &content)], &content.chunks))]
}

fn install_replaced(bytes: &[u8]) -> bool {
    let file = format!("{STATE_FOLDER}/replaced/1.list");
    in_folder(&file, bytes, ridgeline_install::fuzzing::read_replaced)
}

/// The format, and the release that is yet to be reported.
fn notice() -> Vec<Vec<u8>> {
    vec![codec::encode(&(1_u8, "/studio/1"))]
}

fn install_notice(bytes: &[u8]) -> bool {
    in_folder(&format!("{STATE_FOLDER}/uncounted"), bytes, ridgeline_install::fuzzing::read_notice)
}

/// The format, the path, the old digest and length, the new length, and the changed sections.
fn undo() -> Vec<Vec<u8>> {
    vec![codec::encode(&(1_u8, Some(("pack", Hash([7; 32]), 5_u64, 6_u64, vec![0_u32]))))]
}

fn install_undo(bytes: &[u8]) -> bool {
    in_folder(&format!("{STATE_FOLDER}/stage/a.undo"), bytes, ridgeline_install::fuzzing::read_undo)
}

/// The format, which download it is, and how many of how many bytes were shown as done.
fn progress() -> Vec<Vec<u8>> {
    vec![codec::encode(&(1_u8, Hash::of(b"update /studio/1"), 2500_u64, 3000_u64))]
}

fn install_progress(bytes: &[u8]) -> bool {
    let read = |root: &Path| ridgeline_install::fuzzing::read_progress(root, &name("/studio/1"));
    in_folder(&format!("{STATE_FOLDER}/progress"), bytes, read)
}
