//! What a delta may tell its readers about the release that it is from.

use ridgeline_release::Secret;

/// Whom edges serve a delta's base to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Anyone.
    Free,
    /// Those who have a ticket for it. A ticket for the next release need not be one.
    Paid,
}

/// How a delta may use the bytes of its base.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BaseUse {
    /// Whoever can read the delta can read the base, so any patch will do.
    Any,
    /// Its readers may lack the base's secret or ticket. A patch may copy bytes that the new release has
    /// too, but may not correct one: the new byte minus the correction is the old byte.
    CopyOnly,
    /// Anyone could read the delta, and learn which parts the secret base has. None is made.
    Forbidden,
}

impl BaseUse {
    /// For a delta between releases that have these secrets.
    pub fn between(base: Option<&Secret>, release: Option<&Secret>) -> Self {
        match (base, release) {
            (None, _) => Self::Any,
            (Some(_), None) => Self::Forbidden,
            (Some(old), Some(new)) if old == new => Self::Any,
            (Some(_), Some(_)) => Self::CopyOnly,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delta_uses_a_base_freely_only_if_its_readers_can_open_that() {
        let [one, two] = ["ab", "cd"].map(|digits| digits.repeat(32).parse::<Secret>().unwrap());
        for (base, release, expected) in [
            (None, None, BaseUse::Any),
            (None, Some(&one), BaseUse::Any),
            (Some(&one), Some(&one), BaseUse::Any),
            (Some(&one), Some(&two), BaseUse::CopyOnly),
            (Some(&one), None, BaseUse::Forbidden),
        ] {
            assert_eq!(BaseUse::between(base, release), expected);
        }
    }
}
