//! The `Range` header (RFC 9110, section 14).

use std::ops::Range;

use crate::limits::RANGES_MAX;

/// The parts of a file of `length` bytes that `header` selects, in the order asked, leaving out
/// those past the end. `None` means that the header is to be ignored.
pub fn select(header: &str, length: u64) -> Option<Vec<Range<u64>>> {
    // No range can select all of an empty file, and a proxy that fetches in slices needs it whole.
    let (unit, list) = header.split_once('=').filter(|_| length > 0)?;
    let specs = list.split(',').map(str::trim).filter(|spec| !spec.is_empty());
    if !unit.eq_ignore_ascii_case("bytes") || !(1..=RANGES_MAX).contains(&specs.clone().count()) {
        return None;
    }
    let Some(mut parts) = specs.map(|spec| part(spec, length)).collect::<Option<Vec<_>>>() else {
        return Some(Vec::new());
    };
    parts.retain(|part| !part.is_empty());
    // Overlapping ranges must not make one request worth many files.
    (parts.iter().map(|part| part.end - part.start).sum::<u64>() <= length).then_some(parts)
}

/// Whether any range of `header` is counted from a byte after the first.
pub(super) fn begins_past_the_start(header: &str) -> bool {
    let Some((unit, list)) = header.split_once('=') else { return false };
    let mut firsts = list.split(',').filter_map(|spec| number(spec.trim().split_once('-')?.0));
    unit.eq_ignore_ascii_case("bytes") && firsts.any(|first| first > 0)
}

fn part(spec: &str, length: u64) -> Option<Range<u64>> {
    match spec.split_once('-')? {
        ("", suffix) => Some(length.saturating_sub(number(suffix)?)..length),
        (first, "") => Some(number(first)?..length),
        (first, last) => {
            let (first, last) = (number(first)?, number(last)?);
            (first <= last).then(|| first..last.saturating_add(1).min(length))
        }
    }
}

/// Digits only. A number too large to hold is past the end of any file.
fn number(text: &str) -> Option<u64> {
    let digits = !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    digits.then(|| text.parse().unwrap_or(u64::MAX))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn pairs(header: &str, length: u64) -> Option<Vec<(u64, u64)>> {
        Some(select(header, length)?.into_iter().map(|part| (part.start, part.end)).collect())
    }

    #[test]
    fn each_form_selects_its_bytes() {
        assert_eq!(pairs("bytes=0-0", 100), Some(vec![(0, 1)]));
        assert_eq!(pairs("Bytes=90-", 100), Some(vec![(90, 100)]));
        assert_eq!(pairs("bytes=-10", 100), Some(vec![(90, 100)]));
        assert_eq!(pairs("bytes=-500", 100), Some(vec![(0, 100)]));
        assert_eq!(pairs("bytes=5-99999999999999999999999", 100), Some(vec![(5, 100)]));
        assert_eq!(pairs("bytes=50-59, 200-,,0-9", 100), Some(vec![(50, 60), (0, 10)]));
    }

    #[test]
    fn bad_ranges_select_nothing() {
        for header in ["bytes=100-", "bytes=-0", "bytes=9-5", "bytes=+1-2", "bytes=-", "bytes=x"] {
            assert_eq!(pairs(header, 100), Some(vec![]), "{header}");
        }
    }

    #[test]
    fn other_units_and_greedy_lists_are_ignored() {
        assert_eq!(pairs("frames=1-2", 100), None);
        assert_eq!(pairs("bytes=0-1048575", 0), None);
        assert_eq!(pairs("bytes=0-,0-", 100), None);
        assert_eq!(pairs(&format!("bytes={}", "1-1,".repeat(RANGES_MAX + 1)), 100), None);
    }

    proptest! {
        #[test]
        fn parts_stay_inside_the_file(list in "[0-9, -]{0,40}", length in 0..1000_u64) {
            for part in select(&format!("bytes={list}"), length).unwrap_or_default() {
                prop_assert!(part.start < part.end && part.end <= length);
            }
        }
    }
}
