//! zstd and LZMA2 on whole buffers. Decompressing never makes more than the caller allows.

use std::io::{Read, Write};

use lzma_rust2::{Lzma2Options, Lzma2Reader, Lzma2Writer};
use zstd::zstd_safe::{self, CCtx, CParameter, DCtx};

/// A window of 1 GiB covers two of the largest manifests. zstd shrinks it to fit the input.
const WINDOW_LOG: u32 = 30;

/// How far back an LZMA2 stream may refer.
const DICTIONARY_BYTES: u32 = 2 << 20;

/// One zstd frame, which may refer to `prefix` as if that came before it.
pub(crate) fn zstd(prefix: &[u8], plain: &[u8], level: i32) -> Vec<u8> {
    tuned_zstd(prefix, plain, level, &[])
}

/// The same, with some of the level's parameters changed.
pub(crate) fn tuned_zstd(
    prefix: &[u8],
    plain: &[u8],
    level: i32,
    tuning: &[CParameter],
) -> Vec<u8> {
    let mut context = CCtx::create();
    let usual = [
        CParameter::CompressionLevel(level),
        CParameter::WindowLog(WINDOW_LOG),
        CParameter::EnableLongDistanceMatching(true),
    ];
    for parameter in usual.iter().chain(tuning) {
        context.set_parameter(*parameter).expect("the parameter is valid");
    }
    context.ref_prefix(prefix).expect("the context is new");
    let mut frame = Vec::with_capacity(zstd_safe::compress_bound(plain.len()));
    context.compress2(&mut frame, plain).expect("there is room for any frame");
    frame
}

/// Undoes [`zstd`]. `None` unless the result has exactly `length` bytes.
pub(crate) fn unzstd(prefix: &[u8], frame: &[u8], length: usize) -> Option<Vec<u8>> {
    let (mut context, mut plain) = (DCtx::create(), Vec::with_capacity(length));
    context.ref_prefix(prefix).ok()?;
    (context.decompress(&mut plain, frame).ok()? == length).then_some(plain)
}

/// A raw LZMA2 stream.
pub(crate) fn lzma(plain: &[u8]) -> Vec<u8> {
    let mut options = Lzma2Options::with_preset(6);
    // Nothing in a patch's streams is aligned, so positions predict nothing.
    (options.lzma_options.dict_size, options.lzma_options.pb) = (DICTIONARY_BYTES, 0);
    let mut writer = Lzma2Writer::new(Vec::new(), options);
    writer.write_all(plain).and_then(|()| writer.finish()).expect("memory takes any write")
}

/// Undoes [`lzma`]. `None` unless the result has `length` bytes or more, which are cut off.
pub(crate) fn unlzma(stream: &[u8], length: usize) -> Option<Vec<u8>> {
    let mut plain = vec![0; length];
    Lzma2Reader::new(stream, DICTIONARY_BYTES, None).read_exact(&mut plain).ok()?;
    Some(plain)
}
