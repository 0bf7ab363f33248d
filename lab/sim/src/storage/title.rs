//! A signed file that fits one tree.

use ridgeline_proof::testing::{TestFile, TestKey};
use ridgeline_upload::{Chunk, Layout, Need, Put, Run, Sketch};

#[derive(Clone)]
pub struct Title {
    pub signed: TestFile,
    pub key: TestKey,
    /// As it is sent to an origin that has none of it.
    pub put: Put,
}

impl Title {
    pub fn new(key: &TestKey, name: &str, bytes: &[u8]) -> Self {
        let signed = key.sign_file(name, bytes);
        let file = &signed.file;
        let (name, kind, length, digest) = (file.name.clone(), file.kind, file.length, file.digest);
        let run = Run { name, kind, length, digest, first: 0, count: file.segments() };
        let layout = Layout::try_from(vec![run]).expect("it fits one tree");
        let (mut sketch, mut chunks) = (Sketch::new(&layout, &layout.hash_payloads(bytes)), vec![]);
        Chunk::cut(bytes, true, &mut chunks);
        sketch.set_chunks(0, chunks);
        let sent = Need::whole(sketch.bytes());
        Self {
            put: Put { root: file.trees[0].root, layout, sketch, sent },
            signed,
            key: key.clone(),
        }
    }
}
