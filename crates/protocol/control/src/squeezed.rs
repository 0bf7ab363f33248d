//! A long message, compressed. Those that list thousands of names repeat their folders, keys and roots.
//!
//! Its frame has the top bit of its length set. The body is the message's own length, a zstd frame, and perhaps zeros.

use crate::limits::{SQUEEZE_FACTOR_MAX, SQUEEZED_BYTES};

/// What marks such a frame's length.
pub(crate) const FLAG: u32 = 1 << 31;

/// The body of the frame for a message, if that saves an eighth.
pub fn squeeze(message: &[u8]) -> Option<Vec<u8>> {
    let length = Some(message.len()).filter(|length| SQUEEZED_BYTES.contains(length))?;
    let mut body = (length as u32).to_be_bytes().to_vec();
    body.extend(zstd::bulk::compress(message, 1).ok()?);
    body.resize(body.len().max(length.div_ceil(SQUEEZE_FACTOR_MAX)), 0);
    (body.len() <= length - length / 8).then_some(body)
}

/// The length of the message whose body has this `start` and so many bytes in all. `None` if it cannot be that.
pub(crate) fn plain_length(start: &[u8], body_bytes: usize) -> Option<usize> {
    let length = u32::from_be_bytes(*start.first_chunk()?) as usize;
    let is_allowed = (body_bytes..=body_bytes.saturating_mul(SQUEEZE_FACTOR_MAX)).contains(&length);
    (is_allowed && SQUEEZED_BYTES.contains(&length)).then_some(length)
}

/// Undoes [`squeeze`].
pub fn unsqueeze(body: &[u8]) -> Option<Vec<u8>> {
    let (length, padded) = (plain_length(body, body.len())?, &body[size_of::<u32>()..]);
    let frame = padded.get(..zstd::zstd_safe::find_frame_compressed_size(padded).ok()?)?;
    zstd::bulk::decompress(frame, length).ok().filter(|message| message.len() == length)
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::content;

    use super::*;

    #[test]
    fn a_long_message_shrinks_within_the_limit_and_comes_back() {
        let names: String = (0..4000).map(|at| format!("/studio/game/1.4/maps/{at}.map")).collect();
        for message in [names.into_bytes(), vec![0; 100_000]] {
            let body = squeeze(&message).unwrap();
            assert!((message.len() / SQUEEZE_FACTOR_MAX..message.len() / 8).contains(&body.len()));
            assert_eq!(unsqueeze(&body), Some(message));
        }
        assert_eq!([content(1, 100_000), vec![0; 100]].map(|it| squeeze(&it)), [None, None]);
    }

    #[test]
    fn a_body_that_misstates_its_length_or_grows_too_far_is_refused() {
        let body = squeeze(&[0; 100_000]).unwrap();
        assert_eq!(unsqueeze(&body[..body.len() - 1]), None);
        for length in [99_999_u32, 100_001] {
            let padded = [&length.to_be_bytes(), &body[4..], &[0; 100]].concat();
            assert_eq!(unsqueeze(&padded), None);
        }
    }
}
