//! Fuzzes the decoder that the environment variable `DECODER` names.

#![no_main]

use std::sync::LazyLock;

use ridgeline_sim::decoders::{self, Decoder};

static DECODER: LazyLock<Decoder> = LazyLock::new(|| {
    let name = std::env::var("DECODER").expect("DECODER is set");
    decoders::all().find(|decoder| decoder.name == name).expect("DECODER names a decoder")
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    (DECODER.feed)(bytes);
});
