//! A publisher's account, which the operator signs.

use std::fmt;
use std::sync::Arc;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::limits::PUBLISHERS_MAX;
use crate::{Hash, Label, Name, Pool, Record, Row, SpreadFolder};

/// A publisher's account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Publisher {
    /// The first part of its names.
    pub name: Label,
    /// Its first origin group.
    pub group: Label,
    /// The most bytes that its live names may add up to.
    pub quota_bytes: u64,
    /// The most live names.
    pub quota_names: u64,
    /// Grows with each change, so that an old record cannot be replayed.
    pub serial: u64,
    /// Which of its names need a ticket. A node that knows nothing of this cannot decode an account that
    /// has it, and so serves nothing sooner than serve those names to all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub paywall: Option<Arc<Paywall>>,
    /// The folders that other origin groups store. Nor can an older node decode an account that has any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub spread: Vec<SpreadFolder>,
    /// The groups that it has gained and given up. The same goes for this.
    #[serde(default, skip_serializing_if = "Pool::is_empty")]
    pub pool: Pool,
    /// With it, the table's root proves only the [`PublicAccount`](crate::PublicAccount), and edges show no
    /// more than that. A node of 0.4.0 cannot decode an account that has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub salt: Option<Hash>,
}

/// The folders that need a ticket, and whose tickets count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Paywall {
    /// The public keys of the publisher's login service, as PEM or as a JSON Web Key Set.
    pub keys: String,
    /// Each is a name, or `/publisher` for all names.
    pub folders: Vec<String>,
    /// The folders that this record makes free again. The registry lets none go unless it is listed here.
    pub opened: Vec<String>,
}

impl Paywall {
    /// Whether `name` needs a ticket. A release's blocks and deltas mix the bytes of all its files,
    /// so they need one if any of those files may.
    pub fn covers(&self, name: &Name) -> bool {
        self.folders.iter().any(|folder| {
            name.is_within(folder)
                || folder.rmatch_indices('/').any(|(at, _)| name.is_part_of(&folder[..at]))
        })
    }

    /// A paid folder that has bytes of the release `base`, and does not hold `release`. A delta between
    /// the two would give those bytes away.
    pub fn folder_left(&self, base: &Name, release: &Name) -> Option<&String> {
        self.folders_with(base)
            .find(|folder| !release.is_within(folder))
            .filter(|_| base != release)
    }

    /// Whether a delta from `base` to `release` that was made under the `old` rules may show more than
    /// these allow. One from a free base can hold bytes that only the base has.
    pub fn outdates_delta(&self, old: &Self, base: &Name, release: &Name) -> bool {
        let was_free = old.folders_with(base).next().is_none();
        let mut added = self.folders_with(base).filter(|folder| !old.folders.contains(folder));
        base != release && added.any(|folder| was_free || !release.is_within(folder))
    }

    /// The paid folders that have bytes of `release`.
    pub fn folders_with(&self, release: &Name) -> impl Iterator<Item = &String> {
        let inside = format!("{release}/");
        self.folders.iter().filter(move |it| release.is_within(it) || it.starts_with(&inside))
    }
}

impl Publisher {
    /// Whether version 0.3.1 can decode it.
    pub fn is_plain(&self) -> bool {
        self.paywall.is_none()
            && self.spread.is_empty()
            && self.pool.is_empty()
            && self.salt.is_none()
    }

    /// A folder that needs a ticket under `old`, and that this record leaves out without saying so.
    pub fn forgotten_folder<'a>(&self, old: &'a Self) -> Option<&'a String> {
        let new = self.paywall.clone().unwrap_or_default();
        let mut paid = old.paywall.as_ref()?.folders.iter();
        paid.find(|folder| !new.folders.contains(folder) && !new.opened.contains(folder))
    }
}

impl Record for Publisher {
    const DOMAIN: &'static str = "ridgeline/1 publisher";
}

impl Row for Publisher {
    type Key = Label;
    const DOMAIN: &'static str = "ridgeline/1 publisher row";
    const ROWS_MAX: usize = PUBLISHERS_MAX;

    fn key(&self) -> Label {
        self.name.clone()
    }

    fn leaf(&self, version: u64) -> Hash {
        match self.salt {
            Some(_) => self.public().leaf(version),
            None => crate::table::whole_leaf(version, self),
        }
    }
}

/// What the encoding of an account with a salt begins with.
const SALTED: &str = "#";

/// Rows follow each other in lists, so the optional fields cannot simply be left off. They come first, after
/// an empty text, which no publisher's name is. An account with none of them is encoded as it always was.
impl Serialize for Publisher {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Self::serialize(self, to);
        }
        let fields = (&self.name, &self.group, self.quota_bytes, self.quota_names, self.serial);
        let later = (&self.paywall, &self.spread, &self.pool);
        match self.salt {
            Some(salt) => (SALTED, salt, later, fields).serialize(to),
            None if self.is_plain() => fields.serialize(to),
            None => ("", later, fields).serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for Publisher {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return Self::deserialize(from);
        }
        from.deserialize_tuple(4, BinaryAccount)
    }
}

struct BinaryAccount;

impl<'de> Visitor<'de> for BinaryAccount {
    type Value = Publisher;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a publisher's account")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Publisher, A::Error> {
        let short = || A::Error::custom("the account is cut short");
        let first: String = fields.next_element()?.ok_or_else(short)?;
        let salt =
            if first == SALTED { Some(fields.next_element()?.ok_or_else(short)?) } else { None };
        let (paywall, spread, pool, name) = if first.is_empty() || salt.is_some() {
            fields.next_element()?.ok_or_else(short)?
        } else {
            (None, Vec::new(), Pool::default(), first.parse().map_err(A::Error::custom)?)
        };
        let (group, quota_bytes, quota_names, serial) = fields.next_element()?.ok_or_else(short)?;
        Ok(Publisher { name, group, quota_bytes, quota_names, serial, paywall, spread, pool, salt })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    /// An account as version 0.3.1 reads it.
    type Older = (Label, Label, u64, u64, u64);

    fn with(folders: &[&str], opened: &[&str]) -> Publisher {
        let texts = |list: &[&str]| list.iter().map(|text| text.to_string()).collect();
        let paywall = Paywall { keys: "{}".into(), folders: texts(folders), opened: texts(opened) };
        Publisher { paywall: Some(paywall.into()), ..free() }
    }

    fn free() -> Publisher {
        codec::decode(&codec::encode(&("studio", "main", 1u64, 2u64, 3u64))).unwrap()
    }

    /// Stored names depend on these answers, so they must never change.
    #[test]
    fn a_name_goes_by_the_nearest_spread_folder_and_its_next_part() {
        let spread = |folder: &str, groups: &str| SpreadFolder {
            folder: folder.parse().unwrap(),
            groups: groups.chars().map(|group| group.to_string().parse().unwrap()).collect(),
        };
        let spread = vec![
            spread("/studio/r", "abc"),
            spread("/studio/r/finals", "d"),
            spread("/studio/x", ""),
        ];
        let account = Publisher { spread, ..free() };
        let group = |path: String| {
            account.default_group(&format!("/studio/{path}").parse().unwrap()).to_string()
        };
        for rest in ["", "/a", "/.ridgeline/block-0"] {
            let dealt = String::from_iter((0..12).map(|number| group(format!("r/{number}{rest}"))));
            assert_eq!(dealt, "acacbccabcac");
        }
        assert_eq!(
            ["r", "replay", "r/finals/1", "x/1"].map(|path| group(path.into())),
            ["main", "main", "d", "main"]
        );
        assert_eq!(codec::decode(&codec::encode(&account)).as_ref(), Ok(&account));
    }

    #[test]
    fn only_an_account_with_a_paywall_has_a_new_encoding() {
        let paid = with(&["/studio/dlc"], &[]);
        assert!(codec::decode::<Older>(&codec::encode(&free())).is_ok());
        assert!(codec::decode::<Older>(&codec::encode(&paid)).is_err());
        let rows = vec![paid.clone(), free(), paid];
        assert_eq!(codec::decode(&codec::encode(&rows)), Ok(rows));
    }

    #[test]
    fn a_delta_is_outdated_if_its_base_becomes_paid_or_it_leaves_a_new_paid_folder() {
        let [base, release] = ["/s/game/1", "/s/game/2"].map(|name| name.parse().unwrap());
        for (old, new, is_outdated) in [
            (&[][..], &["/s"][..], true),
            (&[], &["/s/game"], true),
            (&[], &["/s/game/1/maps"], true),
            (&[], &["/s/game/2", "/s/game/10"], false),
            (&["/s/game"], &["/s/game", "/s"], false),
            (&["/s/game"], &["/s/game", "/s/game/1"], true),
            (&["/s/game"], &[], false),
        ] {
            let [old, new] = [old, new].map(|folders| with(folders, &[]).paywall.unwrap());
            assert_eq!(new.outdates_delta(&old, &base, &release), is_outdated, "{old:?} {new:?}");
        }
    }

    #[test]
    fn a_folder_is_opened_only_by_name() {
        let old = with(&["/studio/a", "/studio/b"], &[]);
        assert_eq!(free().forgotten_folder(&old).unwrap(), "/studio/a");
        assert_eq!(with(&["/studio/a"], &[]).forgotten_folder(&old).unwrap(), "/studio/b");
        assert_eq!(with(&["/studio/a"], &["/studio/b"]).forgotten_folder(&old), None);
        assert_eq!(old.forgotten_folder(&free()), None);
    }
}
