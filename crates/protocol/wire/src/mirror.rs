//! The addresses at which an ordinary HTTP cache fetches runs from edges, and players from the cache.
//!
//! The bytes at an address never change. They are the frames that answer an ask for the whole run,
//! so a player verifies them as on any other transport.

use std::fmt::Write;

use ridgeline_proof::limits::{PROOF_BYTES_MAX, RUN_BYTES, RUN_SEGMENTS};
use ridgeline_proof::{BoundFile, Name};

use crate::frame::HEADER_BYTES;
use crate::{BindingTag, Span};

/// What every address starts with. The rest is the name, and then `/TAG-RUN-COPY`.
pub const RUNS_PATH: &str = "/.ridgeline/runs";

/// Where an edge gives its id, and the mirror that it takes the caller for. No publisher's name starts
/// with a dot, so this hides no run.
pub const CHECK_PATH: &str = "/.ridgeline/runs/.check";

/// The header in which a mirror shows its secret to an edge.
pub const SECRET_HEADER: &str = "ridgeline-mirror";

/// The id in a body's frames.
pub const ASK_ID: u32 = 1;

/// The longest body.
pub const BODY_BYTES_MAX: usize = 2 * HEADER_BYTES + PROOF_BYTES_MAX + RUN_BYTES;

/// The addresses of one run. A cache keeps what it was given, so a player that finds false bytes at one
/// asks for the next. They are few, since anyone can make a cache fetch them all.
pub const COPIES: u8 = 4;

/// One run of one binding, with its proof.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RunAddress {
    /// The file.
    pub name: Name,
    /// The run's number in it.
    pub run: u32,
    /// What its proof depends on.
    pub binding: BindingTag,
    /// Below [`COPIES`].
    pub copy: u8,
}

impl RunAddress {
    /// The first address of run `run` of `file`.
    pub fn of(file: &BoundFile, run: u32) -> Self {
        Self { name: file.name.clone(), run, binding: BindingTag::of(file, run), copy: 0 }
    }

    /// The address to ask for if the bytes at this one are false.
    pub fn next_copy(&self) -> Option<Self> {
        let copy = self.copy.checked_add(1).filter(|copy| *copy < COPIES)?;
        Some(Self { copy, ..self.clone() })
    }

    /// All segments that such a run can have.
    pub fn span(&self) -> Span {
        Span::starting(self.run.saturating_mul(RUN_SEGMENTS)..u32::MAX)
    }

    /// The path, which follows the mirror's URL.
    pub fn to_path(&self) -> String {
        let tag = u128::from_be_bytes(self.binding.0);
        format!("{}{tag:032x}-{}-{}", purge_prefix(self.name.as_str()), self.run, self.copy)
    }

    /// The address whose path is exactly `path`. Another spelling would be another copy in a cache, and
    /// one that a purge misses.
    pub fn from_path(path: &str) -> Option<Self> {
        let (name, last) = path.strip_prefix(RUNS_PATH)?.rsplit_once('/')?;
        let mut fields = last.split('-');
        let address = Self {
            name: unescape(name)?.parse().ok()?,
            binding: BindingTag(u128::from_str_radix(fields.next()?, 16).ok()?.to_be_bytes()),
            run: fields.next()?.parse().ok().filter(|run| *run < u32::MAX / RUN_SEGMENTS)?,
            copy: fields.next()?.parse().ok().filter(|copy| *copy < COPIES)?,
        };
        (address.to_path() == path).then_some(address)
    }
}

/// What the addresses of all runs within `path` start with. It is a name, a folder or `/publisher`.
///
/// Caches decode and encode percent signs each in their own way, so other bytes are written `=xx`.
pub fn purge_prefix(path: &str) -> String {
    let mut prefix = RUNS_PATH.to_owned();
    for byte in path.trim_end_matches('/').bytes() {
        if byte.is_ascii_alphanumeric() || b"/._-".contains(&byte) {
            prefix.push(byte.into());
        } else {
            write!(prefix, "={byte:02x}").expect("a string takes anything");
        }
    }
    prefix + "/"
}

fn unescape(text: &str) -> Option<String> {
    let mut parts = text.split('=');
    let mut bytes = parts.next()?.as_bytes().to_vec();
    for part in parts {
        let (digits, rest) = part.split_at_checked(2)?;
        bytes.push(u8::from_str_radix(digits, 16).ok()?);
        bytes.extend(rest.as_bytes());
    }
    String::from_utf8(bytes).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const TAG: &str = "0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a";

    fn address(name: &str) -> RunAddress {
        RunAddress { name: name.parse().unwrap(), run: 17, binding: BindingTag([10; 16]), copy: 0 }
    }

    #[test]
    fn a_path_carries_any_name_under_the_prefixes_of_its_folders() {
        let address = address("/studio/é 1/a=%?*~.pak");
        let path = address.to_path();
        assert_eq!(
            path,
            format!("/.ridgeline/runs/studio/=c3=a9=201/a=3d=25=3f=2a=7e.pak/{TAG}-17-0")
        );
        assert_eq!(RunAddress::from_path(&path), Some(address.clone()));
        assert_eq!(address.span().indexes(), 17 * 64..18 * 64);
        for within in ["/studio", "/studio/", "/studio/é 1", address.name.as_str()] {
            assert!(path.starts_with(&purge_prefix(within)), "{within}");
        }
        assert!(!path.starts_with(&purge_prefix("/studio/é")));
    }

    #[test]
    fn a_run_has_a_few_addresses_and_each_has_one_spelling() {
        let copies = std::iter::successors(Some(address("/studio/a")), RunAddress::next_copy);
        assert_eq!(copies.map(|it| it.copy).collect::<Vec<_>>(), [0, 1, 2, 3]);
        let upper = TAG.to_uppercase();
        for bad in [
            format!("/studio/a/{TAG}-17-4"),
            format!("/studio/a/{TAG}-017-0"),
            format!("/studio/a/{TAG}-+17-0"),
            format!("/studio/a/{TAG}-17-0-"),
            format!("/studio/a/{TAG}-4294967295-0"),
            format!("/studio/a/{upper}-17-0"),
            format!("/studio/=61/{TAG}-17-0"),
            format!("/studio/%61/{TAG}-17-0"),
            format!("/studio//a/{TAG}-17-0"),
            format!("/studio/=c3/{TAG}-17-0"),
            format!("/studio/=é/{TAG}-17-0"),
            format!("/studio/{TAG}-17-0"),
        ] {
            assert_eq!(RunAddress::from_path(&format!("{RUNS_PATH}{bad}")), None, "{bad}");
        }
    }
}
