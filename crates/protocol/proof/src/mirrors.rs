//! Mirrors: HTTP caches in front of the edges, which the operator lets carry some folders.
//!
//! The orders in force are one row of the table of keys, which no reader of keys is shown. So each
//! bulletin proves the present list, and a removal takes hold as a revocation does. A fifth table
//! would have changed the bulletin, which launchers of 0.5 must decode. See journal/mirrors-record.md.

mod url;

use std::net::IpAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::url::{MirrorUrl, MirrorUrlError};
use crate::limits::{MIRROR_ADDRESSES_MAX, MIRRORS_MAX};
use crate::{
    Hash, Invalid, KeyId, KeyRow, Name, PublicKey, Record, RowProof, Signed, TableHead, Tables,
    codec,
};

/// What the operator says of one URL.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorOrder {
    /// Grows with each addition and removal of its URL, so that an old one cannot be replayed. A word on a
    /// purge has the serial of the last of those.
    pub serial: u64,
    /// The [`Seating::era_number`](crate::Seating::era_number) that it was signed in. A later era may have
    /// lost the orders that came after it.
    pub era: u64,
    /// What is to be done.
    pub action: MirrorAction,
}

/// See [`MirrorOrder`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MirrorAction {
    /// Puts a mirror in force, in place of any with its URL.
    Add(Mirror),
    /// This one carries nothing more. It may have copies of these folders, which a rewind may have forgotten.
    Remove(MirrorUrl, Vec<String>),
    /// This one holds nothing of the folders that it no longer carries.
    Purged(MirrorUrl),
}

impl Record for MirrorOrder {
    const DOMAIN: &'static str = "ridgeline/1 mirror order";
}

impl MirrorOrder {
    /// Which mirror it is about.
    pub fn url(&self) -> &MirrorUrl {
        match &self.action {
            MirrorAction::Add(Mirror { url, .. })
            | MirrorAction::Remove(url, _)
            | MirrorAction::Purged(url) => url,
        }
    }

    /// The mirror that it puts in force, if it does.
    pub fn into_mirror(self) -> Option<Mirror> {
        if let MirrorAction::Add(mirror) = self.action { Some(mirror) } else { None }
    }
}

/// An HTTP cache, and what it may carry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mirror {
    /// Where it is.
    pub url: MirrorUrl,
    /// Each is a name, or `/publisher` for all names.
    pub folders: Vec<String>,
    /// The percentage of launchers that ask it first.
    pub share: u8,
    /// Where it fetches from. Edges know it by these, or by its secret.
    #[serde(deserialize_with = "codec::at_most::<MIRROR_ADDRESSES_MAX, _, _>")]
    pub addresses: Vec<IpAddr>,
    /// The plain hash of the secret that it may show to edges.
    pub secret: Option<Hash>,
}

impl Mirror {
    /// Whether `name` is in one of its folders. A name that needs a ticket is not carried even so.
    pub fn carries(&self, name: &Name) -> bool {
        self.folders.iter().any(|folder| name.is_within(folder))
    }
}

/// The mirrors that the operator has signed and a bulletin lists, oldest first. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Mirrors(Arc<[Mirror]>);

/// What the row holds in place of a grant.
#[derive(Serialize, Deserialize)]
struct Listed {
    /// No grant begins with this byte.
    format: u8,
    #[serde(deserialize_with = "codec::at_most::<MIRRORS_MAX, _, _>")]
    orders: Vec<Signed<MirrorOrder>>,
}

const FORMAT: u8 = 1;

impl Mirrors {
    /// The id of their row. No key hashes to it.
    pub const ROW: KeyId = KeyId(*b"ridgeline mirror");

    /// The row that lists these orders.
    pub fn row(orders: Vec<Signed<MirrorOrder>>) -> KeyRow {
        let grant = Signed::wrapping(codec::encode(&Listed { format: FORMAT, orders }));
        KeyRow { id: Self::ROW, grant, revocation: None }
    }

    /// The orders that are listed in `tables`, unchecked.
    pub fn orders(tables: &Tables) -> Vec<Signed<MirrorOrder>> {
        tables.keys.aside(&Self::ROW).map(orders_in).unwrap_or_default()
    }

    /// Those in a bulletin's tables. It checks a signature for each.
    pub fn of(tables: &Tables, anchor: &PublicKey) -> Self {
        Self::open(&Self::orders(tables), anchor)
    }

    /// Checks an edge's proof of [`Mirrors::ROW`] against the head of a bulletin's keys.
    pub fn check(answer: &[u8], keys: &TableHead, anchor: &PublicKey) -> Result<Self, Invalid> {
        let row = codec::decode::<RowProof<KeyRow>>(answer)?.check(&Self::ROW, keys)?;
        Ok(Self::open(&orders_in(&row), anchor))
    }

    /// An order that does not open is passed over, since it may be of a later version.
    fn open(orders: &[Signed<MirrorOrder>], anchor: &PublicKey) -> Self {
        Self(orders.iter().filter_map(|order| order.open(anchor).ok()?.into_mirror()).collect())
    }

    /// All of them.
    pub fn iter(&self) -> impl Iterator<Item = &Mirror> {
        self.0.iter()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those that have `name` in a folder.
    pub fn of_name(&self, name: &Name) -> impl Iterator<Item = &Mirror> {
        self.iter().filter(|mirror| mirror.carries(name))
    }

    /// Whether any has `name` in a folder.
    pub fn carry(&self, name: &Name) -> bool {
        self.of_name(name).next().is_some()
    }

    /// The one that a launcher asks first for `name`, if it has drawn this number below 100.
    pub fn first_for(&self, name: &Name, draw: u8) -> Option<&Mirror> {
        let mut taken = 0u8;
        self.iter().filter(|mirror| mirror.carries(name)).find(|mirror| {
            taken = taken.saturating_add(mirror.share);
            draw < taken
        })
    }
}

fn orders_in(row: &KeyRow) -> Vec<Signed<MirrorOrder>> {
    let listed = codec::decode::<Listed>(row.grant.body()).ok();
    listed.filter(|listed| listed.format == FORMAT).map(|listed| listed.orders).unwrap_or_default()
}

#[cfg(all(test, feature = "testing"))]
mod tests {
    use super::*;
    use crate::testing::{TestKey, mirror, mirrors_row, name, operator, secret};

    fn tables_with(row: KeyRow) -> Tables {
        let keys = Tables::default().keys.with_all([TestKey::new("studio", 0).row, row]).unwrap();
        Tables { keys, ..Tables::default() }
    }

    fn proof(tables: &Tables) -> Vec<u8> {
        codec::encode(&tables.keys.prove(&Mirrors::ROW).unwrap())
    }

    #[test]
    fn a_list_holds_only_under_the_table_that_has_it() {
        let anchor = operator().public();
        let cdn = mirror("https://cdn.example", "/studio/game", 0);
        let before = tables_with(mirrors_row(std::slice::from_ref(&cdn)));
        let after = Tables { keys: before.keys.with(mirrors_row(&[])).unwrap(), ..before.clone() };
        let check =
            |shown, current: &Tables| Mirrors::check(&proof(shown), &current.keys.head(), &anchor);
        assert_eq!(check(&before, &before), Ok(Mirrors([cdn].into())));
        assert_eq!(check(&before, &before), Ok(Mirrors::of(&before, &anchor)));
        assert_eq!(check(&after, &after), Ok(Mirrors::default()));
        assert_eq!(check(&before, &after), Err(Invalid::BadPath));
    }

    #[test]
    fn only_the_root_key_names_a_mirror_even_in_a_certified_table() {
        let cdn = mirror("http://a", "/studio", 100);
        let removal = MirrorOrder {
            serial: 1,
            era: 0,
            action: MirrorAction::Remove(cdn.url.clone(), Vec::new()),
        };
        let order = MirrorOrder { action: MirrorAction::Add(cdn), ..removal };
        let orders = vec![secret("registry-0").sign(&order), operator().sign(&removal)];
        assert!(Mirrors::of(&tables_with(Mirrors::row(orders)), &operator().public()).is_empty());
    }

    #[test]
    fn the_row_is_no_key() {
        let row = mirrors_row(&[mirror("http://a", "/studio", 0)]);
        assert!(row.grant.peek_unverified().is_err());
        let keys = tables_with(row).keys;
        assert_eq!((keys.rows().count(), keys.get(&Mirrors::ROW)), (1, None));
    }

    #[test]
    fn shares_are_dealt_among_the_mirrors_of_a_name() {
        let all = [
            mirror("http://a", "/studio/game", 30),
            mirror("http://b", "/studio/other", 50),
            mirror("http://c", "/studio", 0),
            mirror("http://d", "/studio", 20),
        ];
        let mirrors = Mirrors(all.into());
        let firsts = |path: &str| {
            ["a", "b", "c", "d"].map(|host| {
                let chosen = (0..100).filter_map(|draw| mirrors.first_for(&name(path), draw));
                chosen.filter(|mirror| mirror.url.host() == host).count()
            })
        };
        assert_eq!(firsts("/studio/game/1"), [30, 0, 0, 20]);
        assert_eq!(firsts("/studio/games"), [0, 0, 0, 20]);
        assert_eq!(firsts("/studios/game"), [0; 4]);
    }
}
