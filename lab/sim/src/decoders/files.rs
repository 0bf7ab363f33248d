//! Names, settings, releases and what lies on a node's disk.

use std::path::{Component, Path};

use ridgeline_config::Config;
use ridgeline_node::NodeFile;
use ridgeline_origin::fuzzing::{read_dispute, read_record, sample_dispute, sample_record};
use ridgeline_proof::{Hash, Name};
use ridgeline_relay::DiskRecord;
use ridgeline_release::{Chunk, ChunkHash, Content, Entry, Header, Manifest, Node};

use super::{Decoder, in_file};
use crate::registry::CAST;

pub const ALL: &[Decoder] = &[
    Decoder { name: "name", samples: || vec!["/studio/patch 1.4/é".into()], feed: name },
    Decoder { name: "settings", samples: settings_files, feed: settings },
    Decoder { name: "node-file", samples: node_files, feed: node_file },
    Decoder { name: "manifest", samples: manifests, feed: manifest },
    Decoder { name: "cache-record", samples: cache_records, feed: cache_record },
    Decoder { name: "origin-record", samples: || vec![sample_record()], feed: read_record },
    Decoder { name: "origin-dispute", samples: || vec![sample_dispute()], feed: read_dispute },
];

fn name(bytes: &[u8]) -> bool {
    let Some(name) = str::from_utf8(bytes).ok().and_then(|text| text.parse::<Name>().ok()) else {
        return false;
    };
    assert_eq!(name.as_str().as_bytes(), bytes);
    assert!(name.as_str().starts_with(&format!("/{}/", name.publisher())));
    assert!(is_plain(&name.as_str()[1..]));
    true
}

fn is_plain(path: &str) -> bool {
    Path::new(path).components().all(|part| matches!(part, Component::Normal(_)))
}

fn settings_files() -> Vec<Vec<u8>> {
    let user = "registries = [\"10.0.0.1:7401\"]\nkeys = \"keys\"\n\
        edges = [{ id = \"e\", region = \"eu\", udp = \"[::1]:1\", http = \"[::1]:2\" }]";
    vec![format!("version = 1\nanchor = \"{}\"\n{user}", CAST.anchor).into()]
}

fn settings(bytes: &[u8]) -> bool {
    toml::from_slice::<Config>(bytes).is_ok()
}

fn node_files() -> Vec<Vec<u8>> {
    vec![
        include_bytes!("../../../../tests/fixtures/node-1.toml").into(),
        include_bytes!("../../../../tests/fixtures/node-2.toml").into(),
    ]
}

fn node_file(bytes: &[u8]) -> bool {
    in_file(bytes, NodeFile::load).is_ok()
}

fn manifests() -> Vec<Vec<u8>> {
    let chunks = vec![Chunk { hash: ChunkHash::of(b"x"), length: 1, packed: 1 }];
    let file = Node::File { executable: true, content: Content { digest: Hash::of(b"x"), chunks } };
    let nodes = [
        ("a", Node::Folder),
        ("a/b", Node::Folder),
        ("a/b/up", Node::Link("../../game".into())),
        ("game", file),
        ("here", Node::Link("a/b".into())),
    ];
    let entries = nodes.map(|(path, node)| Entry { path: path.into(), node });
    vec![Manifest::new(entries.into()).and_then(|it| it.encode()).expect("a true manifest")]
}

fn manifest(bytes: &[u8]) -> bool {
    let has_header = Header::decode(bytes).is_ok();
    let Ok(manifest) = Manifest::decode(bytes) else { return false };
    _ = manifest.check_folded();
    for Entry { path, .. } in manifest.entries() {
        assert!(is_plain(path) && !path.is_empty(), "{path:?} leaves the release");
        assert!(resolve(&manifest, Vec::new(), path, &mut 200).is_some(), "{path:?} leads outside");
    }
    has_header
}

/// Follows `path` from the folder `at` as a file system would, for at most `links` links. `None`
/// if it climbs out of the release.
fn resolve<'a>(
    manifest: &'a Manifest,
    mut at: Vec<&'a str>,
    path: &'a str,
    links: &mut u32,
) -> Option<Vec<&'a str>> {
    if path.starts_with('/') {
        return None;
    }
    for part in path.split('/').filter(|part| !matches!(*part, "" | ".")) {
        if *links == 0 {
            break;
        } else if part == ".." {
            at.pop()?;
            continue;
        }
        at.push(part);
        if let Some(Node::Link(target)) = manifest.get(&at.join("/")) {
            *links -= 1;
            at.pop();
            at = resolve(manifest, at, target, links)?;
        }
    }
    Some(at)
}

fn cache_records() -> Vec<Vec<u8>> {
    // A name, two lookup keys, four segments from the second, and the lengths of the record's parts.
    let lengths = [&200_u16.to_le_bytes()[..], &4096_u32.to_le_bytes(), &69_632_u32.to_le_bytes()];
    let fields = [&[2; 32][..], &[1; 16], &[1, 4], &lengths.concat()].concat();
    vec![[&fields[..], &Hash::of(&fields).0[..4]].concat()]
}

fn cache_record(bytes: &[u8]) -> bool {
    let record = bytes.first_chunk().and_then(DiskRecord::decode);
    record.inspect(|record| assert!(bytes.starts_with(&record.encode()))).is_some()
}
