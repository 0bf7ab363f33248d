//! The private decoders, for fuzzing.

use std::sync::Arc;

use ridgeline_durable::state_file;
use ridgeline_proof::{Hash, KeyRow, SecretKey, codec};

use crate::State;
use crate::memory::{Kept, Length, Memory};
use crate::message::{Holdings, Reply, Request, Want};
use crate::store::{FORMAT, HeadFile};

/// A call, a reply and the file `head` of the witness with this key, which holds `state` and has heard that `row` is revoked.
pub fn samples(secret: &SecretKey, state: State, row: &KeyRow) -> [Vec<u8>; 3] {
    let counted_under = Some(state.head.seating().clone());
    let revocations = Arc::new([(row.id, row.clone())].into());
    let kept = Kept { head: Some(state.head), counted_under, revocations, ..Kept::default() };
    let file = state_file::encode(FORMAT, &HeadFile::of(&kept, [[2; 16], [3; 16]], Hash::ZERO));
    let memory = Memory::new(secret.public(), [1; 8], kept, Some(state.tables));
    let news = memory.news(Some(&Holdings::default()), Length::Any);
    let request = Request { news: news.clone(), recovering: None, want: Want::Word(Hash::ZERO) };
    let word = memory.word(secret, Hash::ZERO);
    let reply = Reply { news, report: memory.report(), word, holds: false };
    [codec::encode(&(7_u64, request)), codec::encode(&(7_u64, reply)), file]
}

/// Whether the bytes are a call, a reply or a witness's file `head`.
pub fn decode(bytes: &[u8]) -> bool {
    codec::decode::<(u64, Request)>(bytes).is_ok()
        || codec::decode::<(u64, Reply)>(bytes).is_ok()
        || state_file::decode::<HeadFile>(bytes, FORMAT).is_ok()
}
