//! A signed file that fits one tree.

use bytes::Bytes;
use ridgeline_proof::testing::{TestFile, TestKey};
use ridgeline_proof::{Binding, BoundFile, SignedRoot};
use ridgeline_upload::{Chunk, Layout, Need, Put, Run, Sketch};

#[derive(Clone)]
pub struct Title {
    pub signed: TestFile,
    pub key: TestKey,
    /// As it is sent to an origin that has none of it.
    pub put: Put,
    /// Those of the whole tree.
    pub payloads: Bytes,
}

impl Title {
    pub fn new(key: &TestKey, name: &str, bytes: &[u8]) -> Self {
        let [title] = Self::in_one_tree([(key, name, bytes)]);
        title
    }

    /// Files that share a tree, each under its own key.
    pub fn in_one_tree<const N: usize>(files: [(&TestKey, &str, &[u8]); N]) -> [Self; N] {
        let files = files.map(|(key, name, bytes)| (key, key.sign_file(name, bytes)));
        let runs = files.iter().map(|(_, TestFile { file, .. })| {
            let (name, kind, length, digest) =
                (file.name.clone(), file.kind, file.length, file.digest);
            Run { name, kind, length, digest, first: 0, count: file.segments() }
        });
        let layout = Layout::try_from(Vec::from_iter(runs)).expect("they fit one tree");
        let payloads = Bytes::from(files.each_ref().map(|it| &it.1.bytes[..]).concat());
        let hashes = layout.hash_payloads(&payloads);
        let (tree, mut sketch) = (layout.tree(&hashes), Sketch::new(&layout, &hashes));
        for (run, (_, file)) in files.iter().enumerate() {
            let mut chunks = Vec::new();
            Chunk::cut(&file.bytes, true, &mut chunks);
            sketch.set_chunks(run, chunks);
        }
        let sent = Need::whole(sketch.bytes());
        let (put, mut first_leaf) = (Put { root: tree.root(), layout, sketch, sent }, 0);
        files.map(|(key, mut signed)| {
            let trees = vec![SignedRoot::sign_tree(&key.secret, &tree)];
            let binding = Binding { first_leaf, trees, ..(*signed.file).clone() };
            first_leaf += binding.segments();
            signed.file = BoundFile::new(binding).expect("well shaped");
            Self { signed, key: key.clone(), put: put.clone(), payloads: payloads.clone() }
        })
    }
}
