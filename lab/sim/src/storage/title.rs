//! A signed file that fits one tree, which it may share with others.

use std::sync::Arc;

use ridgeline_proof::testing::{TestKey, name};
use ridgeline_proof::{Binding, BoundFile, Hash, Kind, SignedRoot, segment_count};
use ridgeline_upload::{Chunk, Layout, Need, Put, Run, Sketch};

#[derive(Clone)]
pub struct Title {
    pub file: BoundFile,
    pub bytes: Vec<u8>,
    pub key: TestKey,
    /// Its tree, as that is sent to an origin that has none of it.
    pub put: Put,
    /// The payloads of the whole tree.
    pub payloads: Arc<[u8]>,
}

impl Title {
    pub fn new(key: &TestKey, name: &str, bytes: &[u8]) -> Self {
        let [title] = Self::sharing_a_tree(key, [(name.to_owned(), bytes.to_vec())]);
        title
    }

    pub fn sharing_a_tree<const N: usize>(
        key: &TestKey,
        files: [(String, Vec<u8>); N],
    ) -> [Self; N] {
        let run = |(text, bytes): &(String, Vec<u8>)| {
            let length = bytes.len() as u64;
            let count = segment_count(length);
            Run {
                name: name(text),
                kind: Kind::File,
                length,
                digest: Hash::of(bytes),
                first: 0,
                count,
            }
        };
        let layout =
            Layout::try_from(Vec::from_iter(files.iter().map(run))).expect("they fit one tree");
        let payloads = Arc::from_iter(files.iter().flat_map(|(_, bytes)| bytes).copied());
        let hashes = layout.hash_payloads(&payloads);
        let signed = SignedRoot::sign_tree(&key.secret, &layout.tree(&hashes));
        let mut sketch = Sketch::new(&layout, &hashes);
        for (number, (_, bytes)) in files.iter().enumerate() {
            let mut chunks = Vec::new();
            Chunk::cut(bytes, true, &mut chunks);
            sketch.set_chunks(number, chunks);
        }
        let put = Put { root: signed.root, sent: Need::whole(sketch.bytes()), layout, sketch };
        let mut runs = put.layout.placed_runs();
        files.map(|(_, bytes)| {
            let (run, leaves) = runs.next().expect("each file has a run");
            let Run { name, kind, length, digest, .. } = run.clone();
            let trees = vec![signed];
            let binding = Binding {
                name,
                kind,
                length,
                digest,
                key: key.row.id,
                first_leaf: leaves.start,
                trees,
            };
            let file = BoundFile::new(binding).expect("it is well shaped");
            Self { file, bytes, key: key.clone(), put: put.clone(), payloads: payloads.clone() }
        })
    }
}
