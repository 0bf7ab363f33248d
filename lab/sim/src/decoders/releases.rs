//! What a release publishes besides its plain files, and what an install keeps of it.

use ridgeline_install::{Blob, Note, RecordHeader, Subject};
use ridgeline_proof::{Hash, Name, codec};
use ridgeline_release::patch::{self, Step};
use ridgeline_release::{
    Block, Chunk, Content, DeltaHead, DeltaIndex, Entry, Group, Layout, Manifest, Node,
    OptionalPart, Packing, Parts, PatchEntry, Secret, Selection, ancestors, pack_chunk, pack_frame,
    route, total_length, unpack_chunks, unpack_frame,
};

use super::Decoder;

pub const ALL: &[Decoder] = &[
    Decoder {
        name: "release-layout",
        samples: || vec![release().encode().expect("short")],
        feed: layout,
    },
    Decoder { name: "release-parts", samples: divided_manifests, feed: parts },
    Decoder { name: "secret-manifest", samples: secret_manifests, feed: secret_manifest },
    Decoder { name: "secret", samples: || vec![secret().to_text().into()], feed: secret_text },
    Decoder { name: "packed-chunk", samples: packed_chunks, feed: packed_chunk },
    Decoder { name: "frame", samples: || vec![pack_frame(&code(), None)], feed: frame },
    Decoder { name: "patch", samples: patches, feed: patch },
    Decoder { name: "delta-head", samples: delta_heads, feed: delta_head },
    Decoder {
        name: "ancestors",
        samples: || vec![ancestors::encode_with_marks(&[name(), name()], &[[7; 16]])],
        feed: ancestors,
    },
    Decoder {
        name: "reclaimed",
        samples: || vec![ridgeline_release::reclaimed::encode(Hash::ZERO, &[3, 70_000], None)],
        feed: |bytes| ridgeline_release::reclaimed::decode(bytes, Hash::ZERO, None).is_some(),
    },
    Decoder { name: "preload-record", samples: preload_records, feed: preload_record },
    Decoder { name: "preload-note", samples: preload_notes, feed: preload_note },
];

const PATCH_BYTES: u32 = 50;

fn secret() -> Secret {
    Secret::from_bytes([7; 32])
}

fn name() -> Name {
    "/studio/game-1".parse().expect("a name")
}

/// x86 calls of one function from many places.
fn code() -> Vec<u8> {
    (0..200).flat_map(|n: i32| [&[0xe8][..], &(-5 * n).to_le_bytes()].concat()).collect()
}

fn release() -> Manifest {
    let chunks = [90, 0, 70].map(|packed| Chunk { packed, ..Chunk::of(&[packed as u8; 100]) });
    let content = Content { digest: Hash::ZERO, chunks: chunks.into() };
    let entry = Entry { path: "game".into(), node: Node::File { executable: true, content } };
    let blocks = vec![Block { chunks: 3, frame_bytes: 40, framed: vec![1, 1, 1] }];
    let layout = Layout { blocks, ..Layout::default() };
    Manifest::new(vec![entry]).and_then(|it| it.with_layout(layout)).expect("a true manifest")
}

fn layout(bytes: &[u8]) -> bool {
    let Ok(manifest) = Manifest::decode(bytes) else { return false };
    for densest in [Packing::Plain, Packing::Chunks, Packing::Frame] {
        let runs = route(&manifest, densest, |_| true, &|_| false);
        assert!(runs.iter().all(|run| run.range.end <= run.part_length));
        let yielded: u64 = runs.iter().map(|run| total_length(&run.chunks)).sum();
        assert_eq!(yielded, manifest.files().map(|(_, content)| content.length()).sum::<u64>());
    }
    true
}

fn divided_manifests() -> Vec<Vec<u8>> {
    let [name, os] = ["fr", "linux"].map(|text| text.parse().expect("a label"));
    let parts = Parts {
        list: vec![OptionalPart {
            name,
            os: vec![os],
            default: true,
            required: false,
            later: true,
        }],
        groups: vec![Group::default(), Group { parts: vec![0], is_once: true }],
        of_entries: vec![1],
    };
    vec![
        release().with_parts(Some(parts)).and_then(|manifest| manifest.encode()).expect("they fit"),
    ]
}

fn parts(bytes: &[u8]) -> bool {
    let Ok(manifest) = Manifest::decode(bytes) else { return false };
    let names =
        manifest.parts().into_iter().flat_map(|parts| &parts.list).map(|part| part.name.clone());
    let whole = manifest.select(&names.collect(), |_| false).expect("it is all there");
    assert_eq!(whole.entries(), manifest.entries());
    _ = (manifest.part_sizes(), manifest.select(&Default::default(), |_| true));
    true
}

fn secret_manifests() -> Vec<Vec<u8>> {
    vec![release().encode().and_then(|it| Manifest::encrypt(&it, &secret())).expect("it is short")]
}

fn secret_manifest(bytes: &[u8]) -> bool {
    Manifest::decrypt(bytes.into(), Some(&secret())).is_ok_and(|plain| layout(&plain))
}

fn secret_text(bytes: &[u8]) -> bool {
    let secret = str::from_utf8(bytes).ok().and_then(|text| text.parse::<Secret>().ok());
    secret
        .inspect(|secret| assert_eq!(secret.to_text().parse().ok().as_ref(), Some(secret)))
        .is_some()
}

/// A chunk's plain length, then its packed bytes.
fn packed_chunks() -> Vec<Vec<u8>> {
    let sample =
        |plain: &[u8]| codec::encode(&(plain.len() as u16, &pack_chunk(plain, None).1[..]));
    vec![sample(&[b'x'; 200]), sample(b"plain")]
}

fn packed_chunk(bytes: &[u8]) -> bool {
    let Ok((length, packed)) = codec::decode::<(u16, &[u8])>(bytes) else { return false };
    let chunk = Chunk { length, packed: packed.len() as u16, ..Chunk::of(&[]) };
    has_length(unpack_chunks(&[chunk], packed, None), length.into())
}

fn frame(bytes: &[u8]) -> bool {
    has_length(unpack_frame(&[Chunk::of(&code())], bytes, None), code().len())
}

fn patches() -> Vec<Vec<u8>> {
    let (source, mut target) = (code(), code());
    target.rotate_left(10);
    target[500] += 1;
    let steps = [Step { take: 0, add: 0, seek: 10 }, Step { take: 990, add: 10, seek: -500 }];
    let stepped = patch::with_steps(&source, &target, &steps).expect("the steps fit");
    vec![stepped, patch::with_zstd(&source, &target, 3)]
}

fn patch(bytes: &[u8]) -> bool {
    has_length(patch::apply(&code(), bytes, code().len()), code().len())
}

fn has_length(made: Option<Vec<u8>>, length: usize) -> bool {
    made.inspect(|made| assert_eq!(made.len(), length)).is_some()
}

fn delta_heads() -> Vec<Vec<u8>> {
    let (source, target) = (Selection::of(&[0, 2]), Selection::of(&[1]));
    let patches = vec![PatchEntry { source, target, length: PATCH_BYTES }];
    let index = DeltaIndex::new(&[], &release().encode().expect("it is short"), patches);
    vec![DeltaHead::new(&index, vec![(0, 5..9)], None).encode()]
}

fn delta_head(bytes: &[u8]) -> bool {
    let Some(index) = DeltaHead::decode(bytes).and_then(|head| head.index(None)) else {
        return false;
    };
    let manifest = index.manifest(&[], 1000).inspect(|made| assert!(made.len() <= 1000));
    let Some(patches) = index.patches([&release(), &release()], 0..PATCH_BYTES.into()) else {
        return false;
    };
    assert!(patches.iter().map(|patch| total_length(&patch.target)).sum::<u64>() <= 300);
    manifest.is_some()
}

fn ancestors(bytes: &[u8]) -> bool {
    let names = ancestors::decode(bytes);
    assert!(size_of_val(ancestors::marks(bytes)) <= bytes.len());
    names
        .inspect(|it| assert_eq!(ancestors::decode(&ancestors::encode(it)).as_ref(), Some(it)))
        .is_some()
}

fn preload_records() -> Vec<Vec<u8>> {
    vec![RecordHeader::new(Hash::of(name().as_str().as_bytes()), 16_384, b"bytes").encode()]
}

fn preload_record(bytes: &[u8]) -> bool {
    RecordHeader::decode(bytes).inspect(|header| assert_eq!(header.encode(), bytes)).is_some()
}

fn preload_notes() -> Vec<Vec<u8>> {
    let blob = Blob { digest: Hash::of(b"bytes"), length: 5 };
    let subject = Subject { name: name(), channel: name(), number: 1, secret: Some(blob.digest) };
    let notes = [
        Note::Release(subject),
        Note::Part(name(), blob),
        Note::Manifest(blob),
        Note::Complete,
        Note::Spared(blob),
    ];
    notes.iter().map(codec::encode).collect()
}

fn preload_note(bytes: &[u8]) -> bool {
    let note = codec::decode::<Note>(bytes).ok();
    note.inspect(|it| assert_eq!(codec::decode(&codec::encode(it)).ok().as_ref(), Some(it)))
        .is_some()
}
