//! Signed files, and runs filled from them.

use std::ops::Range;
use std::sync::Arc;

use ridgeline_proof::testing::{TestFile, TestKey, content};
use ridgeline_proof::{BoundFile, Time};

use crate::memory::Standing;
use crate::{Cache, Form, Run};

pub const MIB: usize = 1 << 20;

pub struct Sample {
    pub file: Arc<BoundFile>,
    pub signed: TestFile,
}

impl From<TestFile> for Sample {
    fn from(signed: TestFile) -> Self {
        Self { file: Arc::new(signed.file.clone()), signed }
    }
}

impl Sample {
    pub fn new(key: u32, number: u64, length: usize) -> Self {
        TestKey::new("game", key)
            .sign_file(&format!("/game/{number}"), &content(number, length))
            .into()
    }

    /// Puts segments of one run into `cache`, as a fetch does.
    pub fn fill(&self, cache: &Cache, indexes: Range<u32>) -> Arc<Run> {
        let run = cache.get_or_add(Time::ZERO, &self.file, indexes.clone()).unwrap();
        self.complete(&run, indexes);
        run
    }

    /// Makes room for segments of one run, as a read of the disk for a sender of datagrams does.
    pub fn add_framed(&self, cache: &Cache, indexes: Range<u32>) -> Arc<Run> {
        let wanted = (&self.file, indexes);
        cache.get_or_add_for(Time::ZERO, wanted, Standing::Good, Form::Framed).unwrap()
    }

    /// Fills what `run` lacks of these segments.
    pub fn complete(&self, run: &Arc<Run>, indexes: Range<u32>) {
        let number = indexes.start / 64;
        while let Some(mut claim) = run.claim(&indexes) {
            claim
                .prove(&self.signed.roots(number), self.signed.proofs[number as usize].clone())
                .unwrap();
            if !claim.is_in_place() {
                let bytes = self.signed.payloads(claim.rest());
                claim.room().copy_from_slice(&bytes);
            }
            claim.commit(Time::ZERO, usize::MAX).unwrap();
        }
    }
}
